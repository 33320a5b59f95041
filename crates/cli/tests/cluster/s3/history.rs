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

#[test]
fn a_listed_id_stays_with_its_version() {
    let cluster = Cluster::start();
    let gateway = Gateway::start(&Shell::new(&cluster), "");
    let ids = |query: &str| {
        let (_, page) = gateway.ask(&format!("GET /demo?{query}&versions="), &[], "");
        Vec::from_iter(
            page.split("<VersionId>").skip(1).map(|rest| rest.split_once('<').unwrap().0.to_owned()),
        )
    };
    let by_id = |method, id: &str| gateway.ask(&format!("{method} /demo/a?versionId={id}"), &[], "");
    assert_eq!(["sunday", "monday"].map(|day| gateway.status("PUT /demo/a", &[], day)), [200; 2]);
    let listed = ids("prefix=a");
    assert_eq!(gateway.status("PUT /demo/a", &[], "tuesday"), 200);
    assert_eq!(by_id("GET", &listed[0]).1, "monday");
    assert_eq!(ids(&format!("key-marker=a&prefix=a&version-id-marker={}", listed[0])), listed[1..]);
    assert_eq!([by_id("DELETE", &listed[0]).0, gateway.status("HEAD /demo/a", &[], "")], [400, 200]);
    assert_eq!([by_id("DELETE", &ids("prefix=a")[0]).0, gateway.status("HEAD /demo/a", &[], "")], [400, 200]);
    assert_eq!([by_id("DELETE", "null").0, gateway.status("HEAD /demo/a", &[], "")], [204, 404]);
    assert_eq!(by_id("GET", "3").1, "tuesday");
}

#[test]
fn the_history_has_no_snapshots_version_below_one_that_has_expired() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let ids = |query: String| {
        elements(&gateway.ask(&format!("GET /demo?{query}&versions="), &[], "").1, "VersionId").join(" ")
    };
    shell.run("project set demo --keep-versions 1 --yes");
    for name in ["plain", "versioned"] {
        shell.script(&format!(
            "save() {{ for file; do echo $((n += 1)) | keel cp - keel://demo/{name}/$file; done; }}
            save gap whole; keel snapshot create demo {name}-1; save gap whole; keel snapshot create demo {name}-2
            save gap gap gap whole whole"
        ));
        assert_eq!(ids(format!("prefix={name}%2Fgap")), "5 4");
        assert_eq!(ids(format!("key-marker={name}%2Fgap&prefix={name}%2Fgap&version-id-marker=4")), "");
        assert_eq!(ids(format!("prefix={name}%2Fwhole")), "4 3 2 1");
        assert_eq!(ids(format!("key-marker={name}%2Fwhole&prefix={name}%2Fwhole&version-id-marker=2")), "1");
        let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        assert_eq!(gateway.status("PUT /demo?versioning=", &[], enabled), 200);
    }
}

#[test]
fn deleting_a_version_makes_none_current_that_the_listing_had_left_out() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    assert_eq!(gateway.status("PUT /demo?versioning=", &[], enabled), 200);
    shell.script(
        "save() { for file; do n=$((n + 1)); echo $n | keel cp - keel://demo/$file; done; }
         keel project set demo --keep-versions 0 --yes; save gap whole; keel snapshot create demo paper; save gap gap whole",
    );
    assert_eq!(gateway.status("DELETE /demo/gap?versionId=3", &[], ""), 204);
    assert_eq!(gateway.status("DELETE /demo/whole?versionId=2", &[], ""), 204);
    assert_eq!(gateway.status("HEAD /demo/gap", &[], ""), 404);
    assert_eq!(shell.run("cat keel://demo@paper/gap keel://demo/whole"), "1\n2\n");
}
