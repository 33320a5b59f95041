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

const ENABLED: &str = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

/// Of `gap`, snapshots keep versions 1 and 2, and 3 has expired. `whole` has lost none.
const GAP_AND_WHOLE: &str = "keel project set demo --keep-versions 1 --yes
    save() { for file; do echo $((n += 1)) | keel cp - keel://demo/$file; done; }
    save gap whole; keel snapshot create demo one; save gap whole; keel snapshot create demo two
    save gap gap gap whole whole";

fn ids_after(gateway: &Gateway, file: &str, marker: &str) -> String {
    let key = if marker.is_empty() { "" } else { file };
    let line = format!("GET /demo?key-marker={key}&prefix={file}&version-id-marker={marker}&versions=");
    elements(&gateway.ask(&line, &[], "").1, "VersionId").join(" ")
}

#[test]
fn the_history_has_no_snapshots_version_below_one_that_has_expired() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.status("PUT /demo?versioning=", &[], ENABLED), 200);
    shell.script(GAP_AND_WHOLE);
    assert_eq!(["", "4"].map(|marker| ids_after(&gateway, "gap", marker)), ["5 4", ""]);
    assert_eq!(["", "2"].map(|marker| ids_after(&gateway, "whole", marker)), ["4 3 2 1", "1"]);
}

#[test]
fn keels_history_has_one_unreadable_version_in_each_gap() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script(&format!("{GAP_AND_WHOLE}; save gap late late late late"));
    let read = |file, id| gateway.status(&format!("GET /demo/{file}?versionId={id}"), &[], "");
    assert_eq!(
        ["", "5", "3"].map(|marker| ids_after(&gateway, "gap", marker)),
        ["6 5 3 2 1", "3 2 1", "2 1"]
    );
    assert_eq!([5, 3, 2, 1].map(|id| read("gap", id)), [200, 410, 200, 200]);
    assert_eq!(["", "3", "1"].map(|marker| ids_after(&gateway, "late", marker)), ["4 3 1", "1", ""]);
    assert_eq!(read("late", 1), 410);
    assert_eq!(["", "2"].map(|marker| ids_after(&gateway, "whole", marker)), ["4 3 2 1", "1"]);
}

#[test]
fn versioning_is_not_set_where_it_would_hide_the_history() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    shell.script(
        "keel admin split --at demo/m --yes; for n in 1 2; do echo $n | keel cp - keel://demo/z; done",
    );
    for state in [ENABLED, &ENABLED.replace("Enabled", "Suspended")] {
        let (status, why) = gateway.ask("PUT /demo?versioning=", &[], state);
        assert!(status == 409 && why.contains("InvalidBucketState"), "{why}");
    }
    assert_eq!(ids_after(&gateway, "z", ""), "2 1");
}

#[test]
fn deleting_a_version_makes_none_current_that_the_listing_had_left_out() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    let gateway = Gateway::start(&shell, "");
    assert_eq!(gateway.status("PUT /demo?versioning=", &[], ENABLED), 200);
    shell.script(
        "save() { for file; do n=$((n + 1)); echo $n | keel cp - keel://demo/$file; done; }
         keel project set demo --keep-versions 0 --yes; save gap whole; keel snapshot create demo paper; save gap gap whole",
    );
    assert_eq!(gateway.status("DELETE /demo/gap?versionId=3", &[], ""), 204);
    assert_eq!(gateway.status("DELETE /demo/whole?versionId=2", &[], ""), 204);
    assert_eq!(gateway.status("HEAD /demo/gap", &[], ""), 404);
    assert_eq!(shell.run("cat keel://demo@paper/gap keel://demo/whole"), "1\n2\n");
}
