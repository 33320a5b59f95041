//! `keel status` says that all is well only if it is, and its metrics say the same.

use std::fs;

use rustix::process::Signal;

use crate::harness::{eventually, succeeds};
use crate::operations::{export_status, scrape};
use crate::site_by_site::Installation;

#[test]
fn a_ring_whose_recovery_waits_for_a_signature_is_not_saving_by_the_metrics_either() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "b-2", "c-2"]);
    ["a-1", "b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let mut job = cluster.begin(&["recover", "--lost", "a-1,b-1,c-1"]);
    let waits = || {
        let status = cluster.keel("cy", &["status"]).output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        status.contains("its recovery is not finished") && !status.contains("nothing is being saved")
    };
    // The fences and the reservations come first. The last file is the one that opens the rings.
    let mut file = job.next_file().unwrap();
    while !waits() {
        succeeds(cluster.keel("bo", &["admin", "sign", "--yes", "--lost", "a-1,b-1,c-1"]).arg(&file));
        file = job.next_file().unwrap();
    }
    eventually("the rings certify, and serve nobody", waits);
    let (_exporter, address) = export_status(&cluster);
    eventually("it has looked", || scrape(&address).contains("keel_status_ring_saving"));
    let metrics = scrape(&address);
    assert!(metrics.contains("keel_status_ring_saving{ring=\"1\"} 0"), "{metrics}");
    assert!(metrics.contains("keel_status_exit_code 5"), "{metrics}");
}

#[test]
fn a_secondary_that_has_no_header_needs_attention() {
    let mut cluster = Installation::running();
    cluster.prepare("a-s", &["--secondary"]);
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    // It will know of no server that still runs.
    fs::copy(cluster.path("keel-servers/a-s/founding.keel"), cluster.path("old.keel")).unwrap();
    let new = ["a-2", "b-2", "c-2", "d-2"];
    new.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    new.iter().for_each(|name| cluster.install(name));
    let old = ["a-1", "b-1", "c-1", "d-1"];
    for name in old {
        eventually("it is drained", || cluster.order(&["drain", name]).output().unwrap().status.success());
    }
    for name in old {
        succeeds(&mut cluster.order(&["remove", name]));
        cluster.stop(name, Signal::KILL);
    }
    fs::copy(cluster.path("old.keel"), cluster.path("keel-servers/a-s/founding.keel")).unwrap();
    cluster.install("a-s");
    cluster.await_status(8, "a-s has no header yet");
}

#[test]
fn a_server_that_is_excepted_is_named_as_why_no_repair_comes_until_it_is_included_again() {
    let mut cluster = Installation::running();
    cluster.add(&["b-2"]);
    succeeds(&mut cluster.order(&["balance", "set", "--period", "1s", "--replace-after", "1h"]));
    succeeds(&mut cluster.order(&["drain", "b-2"]));
    cluster.stop("b-1", Signal::KILL);
    cluster.await_status(8, "balancing cannot replace b-1: b-2 is excepted by the policy");
    cluster.start("b-1");
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["rebalance", "--include", "b-2"]));
    assert!(!succeeds(&mut cluster.admin(&["balance", "show"])).contains("give no seat"));
}
