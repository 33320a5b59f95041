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
