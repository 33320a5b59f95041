//! What S3 is shown of Keel's history.

use keel_client::Recency;
use keel_proof::catalog::project_key;
use keel_proof::removal::{FreezeProof, History};
use keel_proof::{Key, Op};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_shows_no_history_while_it_is_being_deleted() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let (gateway, owner) = (Gateway::start(&shell, ""), cluster.profile().connect().unwrap());
    for (line, status) in [("PUT /reef", 200), ("PUT /reef/a", 200), ("DELETE /reef/a", 204)] {
        assert_eq!(gateway.status(line, &[], ""), status);
    }
    // The catalog commits the removal, and the project's ring has yet to hear of it.
    let project = owner.project("reef", Recency::Fresh).await.unwrap().id;
    let submit =
        async |key, op| owner.submit(&owner.prepare(key, op).unwrap()).await.unwrap().saved().unwrap();
    submit(Key::new(project, ""), Op::Freeze(History::Keep)).await;
    let ledger = owner.ledgers(project, Recency::Fresh).await.unwrap()[0].certificate_and_proof();
    let right = owner.prove_right(project).await.unwrap().certificate_and_proof();
    submit(project_key("reef"), Op::Close(Box::new(FreezeProof { project, ledger, right }))).await;

    assert!(!gateway.ask("GET /", &[], "").1.contains("reef"));
    let (_, page) = gateway.ask("GET /reef?versions=", &[], "");
    assert!(page.contains("NoSuchBucket"), "{page}");
}
