//! `keel admin balance`, against real servers under writes.

use keel_client::Recency;
use keel_proof::catalog::project_key;
use keel_proof::{Key, Op, Outcome, Refusal};

use crate::harness::{Cluster, eventually, fails, succeeds};
use crate::writers::Writers;

#[test]
fn a_signed_policy_replaces_a_dead_primary_once_it_is_resumed() {
    let cluster = Cluster::start();
    let keel = |words: &str| cluster.keel(&Vec::from_iter(words.split(' ')));
    let status = || String::from_utf8(keel("status").output().unwrap().stdout).unwrap();
    fails(&mut keel("admin balance pause"), 2, "there is no policy");
    fails(&mut keel("admin balance set --period 0s --yes"), 2, "must be above 0");
    succeeds(&mut keel("admin balance set --period 1s --replace-after 1s --yes"));
    succeeds(&mut keel("admin balance pause"));
    assert!(status().contains("balancing is paused"));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let user = runtime.block_on(async { cluster.profile().connect().unwrap() });
    let project = runtime.block_on(user.client().project("demo")).unwrap().id;
    let fact = runtime.block_on(user.prove(project_key("demo"), Recency::Fresh)).unwrap();
    let ring_refuses_the_old_catalog = || {
        let import = user.prepare(Key::new(project, ""), Op::Import(Box::new(fact.clone()))).unwrap();
        runtime.block_on(user.submit(&import)).unwrap().value == Outcome::Refused(Refusal::Outdated)
    };
    assert!(!ring_refuses_the_old_catalog());

    let mut writers = Writers::start(&cluster);
    cluster.kill(&["bergen-primary"]);
    writers.carry_on();
    assert!(!succeeds(&mut keel("admin balance show")).contains("move from"));
    succeeds(&mut keel("admin balance resume"));
    eventually("the status shows a replacement", || {
        status().lines().any(|line| line.contains("move from bergen-primary") && line.ends_with("done"))
    });
    writers.audit();

    eventually("every ring has replaced it", || !status().contains("under way"));
    eventually("the ring is shown that the catalog's epoch has ended", ring_refuses_the_old_catalog);
    let operator = runtime.block_on(async { keel_admin::Operator::remote(user.clone()) });
    assert_eq!(
        runtime.block_on(operator.survey()).all_drained(operator.directory()),
        [],
        "nobody has drained it"
    );
    succeeds(&mut keel("admin replace bergen-primary --yes"));
    assert!(succeeds(&mut keel("admin balance show")).contains("give no seat to bergen-primary"));
}

#[test]
fn a_server_that_is_drained_after_balancing_has_emptied_it_stays_empty() {
    let mut cluster = crate::site_by_site::Installation::running();
    cluster.add(&["b-2"]);
    succeeds(&mut cluster.order(&[
        "balance",
        "set",
        "--period",
        "1s",
        "--replace-after",
        "5s",
        "--rest",
        "2s",
    ]));
    cluster.stop("b-1", rustix::process::Signal::KILL);
    eventually("balancing has emptied it", || {
        let status = cluster.keel("ann", &["status", "--json"]).output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        let has_left = |ring: &serde_json::Value| !ring["members"].to_string().contains("b-1");
        status["rings"].as_array().is_some_and(|rings| rings.iter().all(has_left))
    });
    succeeds(&mut cluster.order(&["drain", "b-1"]));
    cluster.start("b-1");
    cluster.await_all_well();
    let said = succeeds(&mut cluster.order(&["rebalance"]));
    assert!(said.contains("b-1 was drained, and stays empty"), "{said}");
}

#[test]
fn s6_a_project_that_outgrows_its_ring_stays_whole_and_the_status_asks_for_leave() {
    let mut cluster = crate::site_by_site::Installation::running();
    cluster.add(&["a-2"]);
    succeeds(&mut cluster.order(&["invite", "una"]));
    let keel = |words: &str| succeeds(&mut cluster.keel("una", &Vec::from_iter(words.split(' '))));
    keel("login una.invite");
    keel("project create p");
    for folder in ["data", "results"] {
        std::fs::create_dir_all(cluster.path("in").join(folder)).unwrap();
        (0..20).for_each(|nth| {
            std::fs::write(cluster.path(&format!("in/{folder}/{nth}")), [nth; 1000]).unwrap()
        });
    }
    keel("cp -r in/ keel://p/");
    succeeds(&mut cluster.order(&["balance", "set", "--period", "1s", "--larger-than", "30kB"]));
    cluster.await_status(0, "abandoned; a cut inside a project needs `--split-by-name yes`");
    keel("publish in/ keel://p/ --yes");
    keel("project set p --split-by-name yes --yes");
    eventually("it has split", || succeeds(&mut cluster.admin(&["balance", "show"])).contains("kB: done"));
}

#[test]
fn a_rings_size_leaves_out_dropped_versions_and_what_a_growing_files_versions_share() {
    let cluster = Cluster::start();
    let size = || {
        let status = cluster.keel(&["status", "--json"]).output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        let rings = status["rings"].as_array().unwrap().iter();
        rings.map(|ring| ring["claimed"]["bytes"].as_u64().unwrap()).sum::<u64>()
    };
    // Only under a quota does a save wait for the proof of what it shares.
    crate::projects::Shell::new(&cluster).script(
        "keel project create brief; keel project set brief --keep-versions 0 --yes; keel project set demo --quota 1GB
         mkdir runs; seq 700000 > runs/log
         for n in 1 2 3 4 5; do
           head -c 1000000 /dev/urandom | keel cp - keel://brief/f --yes
           echo $n >> runs/log; keel sync runs keel://demo/runs
         done",
    );
    // The latest versions have 5.8 MB, the log's earlier ends 2.2, the dropped versions 4, and all together 29.
    eventually("the size is 8 MB", || (7_500_000..8_500_000).contains(&size()));
}

#[test]
fn a_rings_size_is_no_more_than_its_members_store() {
    let cluster = Cluster::start();
    crate::projects::Shell::new(&cluster).script(
        "mkdir runs; seq 1500000 > body
         for n in 1 2 3 4 5 6 7 8; do
           (echo header $n; cat body) > runs/data; keel sync runs keel://demo/runs
         done",
    );
    let size = || {
        let status = cluster.keel(&["status", "--json"]).output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        let rings = status["rings"].as_array().unwrap().iter();
        rings.map(|ring| ring["claimed"]["bytes"].as_u64().unwrap()).max().unwrap()
    };
    // Each version has 10.9 MB, and shares all but its first chunk with the others.
    eventually("the size is far below 87 MB", || (10_000_000..40_000_000).contains(&size()));
}
