//! A project that outgrows its ring, against real servers under writes.

use std::process::Command;

use keel_client::{Pick, Recency};
use keel_proof::{Hash, Key, Right, SecretKey};

use crate::harness::{Cluster, eventually, fails, succeeds};
use crate::projects::Shell;
use crate::writers::Writers;

#[test]
fn a_project_splits_under_writes_and_stays_one_project() {
    let mut cluster = Cluster::start();
    let source = cluster.folder().join("source");
    std::fs::write(&source, "text").unwrap();
    for path in ["dir/a", "dir/z", "zebra"] {
        succeeds(cluster.keel(&["cp"]).arg(&source).arg(format!("keel://demo/{path}")));
    }
    let mut writers = Writers::start(&cluster);
    writers.carry_on();
    let names = |cluster: &Cluster| {
        let listing = succeeds(&mut cluster.keel(&["ls", "keel://demo/"]));
        Vec::from_iter(listing.lines().filter_map(|line| Some(line.split_whitespace().last()?.to_owned())))
    };
    let before = names(&cluster);

    assert!(succeeds(&mut cluster.keel(&["admin", "split", "--larger-than", "1TB"])).contains("No ring"));
    fails(&mut cluster.keel(&["admin", "split", "0", "--yes"]), 2, "it is the catalog");
    let said = succeeds(&mut cluster.keel(&["admin", "split", "--at", "demo/dir/m", "--yes"]));
    assert!(said.contains("begins at demo/dir/m"), "{said}");
    writers.carry_on();
    succeeds(&mut cluster.keel(&["project", "set", "demo", "--split-by-name", "yes"]));
    let said = succeeds(&mut cluster.keel(&["admin", "split", "--busier-than", "0", "--yes"]));
    assert!(said.contains("begins at demo/file-"), "{said}");
    writers.carry_on();
    assert_eq!(names(&cluster), before);

    cluster.crash_and_resume();
    writers.carry_on();
    assert!(succeeds(&mut cluster.keel(&["admin", "replace", "hamburg", "--yes"])).contains("Done"));
    cluster.kill(&["hamburg-primary"]);
    writers.audit();
    assert_eq!(names(&cluster), before);
    rights_and_the_ledger_span_every_ring(&cluster);
    certificates_reach_every_ring(&cluster);
    a_quota_is_divided_among_the_rings(&cluster);
}

#[test]
fn a_user_who_began_between_two_splits_exports_certificates_of_every_ring() {
    let cluster = Cluster::start();
    let (owner, latecomer) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.run(&format!("share demo {}", latecomer.profile.key().public()));
    for path in ["a", "f", "z"] {
        owner.run(&format!("cp keel://demo/hello.txt keel://demo/{path}"));
    }
    for at in ["e", "g"] {
        owner.run(&format!("admin split --at demo/{at} --yes"));
        latecomer.run("cat keel://demo/z");
    }
    for path in ["a", "f", "z"] {
        latecomer.run(&format!("certificate export keel://demo/{path} {path}.cert"));
        latecomer.run(&format!("certificate check {path}.cert"));
    }
}

#[test]
fn a_split_shows_no_name_to_someone_who_is_no_member() {
    let cluster = Cluster::start();
    let (owner, stranger) = (Shell::new(&cluster), Shell::stranger(&cluster));
    owner.script("keel rm keel://demo/hello.txt; mkdir f; touch $(seq -f f/jones%g 100 299)");
    owner.run("cp -r f keel://demo/patients");
    stranger.fails("ls keel://demo/patients/", 6, "");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let user = runtime.block_on(async { stranger.profile.connect().unwrap() });
    let project = runtime.block_on(user.client().look_up_project("demo", Recency::Fresh)).unwrap().unwrap();
    let ring = user.client().directory().ring_of(&Key::new(project.id, "")).unwrap();
    let is_shown = || {
        runtime.block_on(user.client().refresh_layout()).unwrap();
        format!("{:?}", user.client().directory()).contains("patients/")
    };
    let split = format!("admin split {} --yes", ring.0);
    owner.fails(&split, 5, "--split-by-name yes");
    assert!(!is_shown(), "a stranger was shown a folder");
    owner.script("keel admin balance set --split-by-name yes --yes; keel admin balance pause");
    owner.run(&split);
    eventually("the stranger knows of the split that the policy allows", is_shown);
}

fn a_quota_is_divided_among_the_rings(cluster: &Cluster) {
    let used = || {
        let shown = succeeds(&mut cluster.keel(&["project", "show", "demo", "--json"]));
        serde_json::from_str::<serde_json::Value>(&shown).unwrap()["used_bytes"].as_u64().unwrap()
    };
    let save_three = || {
        for address in ["keel://demo/dir/a", "keel://demo/zebra", "keel://demo/dir/a"] {
            succeeds(&mut cluster.keel(&["cp", "source", address]));
        }
    };
    // Their names count too if the writers have used up a ring's free part (rule W19).
    let before = used();
    save_three();
    let held = used();
    assert!(held >= before + 12);
    succeeds(&mut cluster.keel(&["project", "set", "demo", "--quota", &format!("{}B", 2 * held - before)]));
    // There is room for exactly these saves again, so they need that of the middle ring too.
    save_three();
    for address in ["keel://demo/dir/a", "keel://demo/dir/z", "keel://demo/zebra"] {
        fails(&mut cluster.keel(&["cp", "source", address]), 6, "quota");
    }
    let shown = succeeds(&mut cluster.keel(&["project", "show", "demo"]));
    assert!(shown.contains("room for 0 B, 0 B, 0 B"), "{shown}");
}

fn certificates_reach_every_ring(cluster: &Cluster) {
    for address in ["keel://demo/dir/a", "keel://demo/dir/z", "keel://demo/zebra"] {
        succeeds(&mut cluster.keel(&["certificate", "export", address, "proof"]));
        succeeds(&mut cluster.keel(&["certificate", "check", "proof", "--local", "source"]));
        let mut python = Command::new("python3");
        python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec/verify_certificate.py"));
        python.arg(cluster.folder().join("proof")).arg(cluster.profile().directory().cluster.to_string());
        assert!(succeeds(&mut python).contains(&Hash::of_bytes(b"text").to_string()));
    }
    let verified = succeeds(&mut cluster.keel(&["verify", "-r", "keel://demo"]));
    assert_eq!(verified.matches("signed by").count(), 3, "{verified}");
}

fn rights_and_the_ledger_span_every_ring(cluster: &Cluster) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let owner = runtime.block_on(async { cluster.profile().connect().unwrap() });
    let guest = owner.client().user(SecretKey::from_seed([7; 32]));
    let project = runtime.block_on(owner.client().project("demo")).unwrap().id;
    for right in [Some(Right::Read), None] {
        runtime.block_on(owner.share(project, vec![(guest.key(), right)])).unwrap().saved().unwrap();
        for key in ["dir/a", "dir/z", "zebra"].map(|path| Key::new(project, path)) {
            let read = runtime.block_on(guest.stat(&key, Pick::Latest, Recency::Fresh));
            assert_eq!(read.is_ok(), right.is_some(), "{key:?}");
        }
    }
    let listed = succeeds(&mut cluster.keel(&["ls", "-r", "keel://demo/"])).lines().count() as u64;
    eventually("each ring counts its own files", || {
        runtime.block_on(owner.ledger(project, Recency::Fresh)).unwrap().files == listed
    });
}
