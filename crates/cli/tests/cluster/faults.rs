//! Servers die under writes. Saves go on, and nothing that was confirmed is lost.

use std::fs;

use crate::harness::{Cluster, RING, eventually};
use crate::writers::Writers;

#[test]
fn saves_outlive_a_killed_leader_and_its_successor() {
    let cluster = Cluster::start();
    let mut writers = Writers::start(&cluster);
    for leader in &RING[..2] {
        writers.carry_on();
        cluster.kill(&[leader]);
    }
    writers.audit();
}

#[test]
fn every_saved_version_outlives_the_death_of_every_process() {
    let mut cluster = Cluster::start();
    let mut writers = Writers::start(&cluster);
    for _ in 0..3 {
        writers.carry_on();
        cluster.crash_and_resume();
    }
    writers.audit();
}

#[test]
fn a_member_that_lost_its_disk_comes_back_and_votes() {
    let mut cluster = Cluster::start();
    let mut writers = Writers::start(&cluster);
    writers.carry_on();
    let wiped = RING[0];
    cluster.kill(&[wiped]);
    fs::remove_dir_all(cluster.server(wiped).join("data")).unwrap();
    writers.carry_on();
    cluster.restart(wiped);
    let profile = cluster.profile();
    let voting_again = format!("voting ring={} epoch=1", profile.directory().rings_for(profile.site(), 2)[0]);
    let log = cluster.server(wiped).join("server.log");
    eventually("its new key is admitted", || fs::read_to_string(&log).unwrap().contains(&voting_again));

    // Only five of the seven are left, so every save now needs its vote.
    cluster.kill(&RING[1..3]);
    writers.audit();
}
