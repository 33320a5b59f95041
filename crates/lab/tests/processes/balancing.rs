//! Clusters that balance themselves, with no operator.

use keel_lab::formats::run_info::{Balancing, RunInfo};

use crate::bench::{Bench, succeed};

const BRISK: &str = "[balance]\nperiod_s = 1\nrest_s = 60";

fn run(bench: &Bench) -> (Balancing, RunInfo) {
    succeed(&mut bench.run("run"));
    let info = bench.info("run");
    let balancing = info.balancing.clone().unwrap();
    assert!(balancing.is_settled, "{balancing:?}");
    assert!(balancing.rings.iter().all(|ring| ring.voting == 4), "{balancing:?}");
    (balancing, info)
}

#[test]
fn a_project_that_outgrows_its_ring_spreads_over_both_primaries_of_each_site() {
    // The project has 1.2 MB at first and gains little, so its ring splits once however fast this machine is.
    let (balancing, _) = run(&Bench::new(&format!(
        "projects = 1\nfiles = 300\nduration_s = 6\ncluster.primaries_per_site = 2
        traffic = [{{ op = 'save', per_s = 30, size = {{ median = 16 }} }}, {{ op = 'read', per_s = 60, recent = 0.5 }}]
        {BRISK}\nring_bytes = 1000000\nsplit_by_name = true"
    )));
    let upper = balancing.rings.iter().find(|ring| ring.ring.contains('-')).expect("a ring has split");
    let lower =
        balancing.rings.iter().find(|ring| upper.ring.starts_with(&format!("{}-", ring.ring))).unwrap();
    assert!(lower.members.iter().all(|member| !upper.members.contains(member)), "{balancing:?}");
    assert!(balancing.decided.len() <= 5, "a split, and one move at each site: {balancing:?}");
}

#[test]
fn the_rings_of_a_destroyed_site_regain_all_their_members() {
    let bench = Bench::new(&format!(
        "duration_s = 6\ntraffic = [{{ op = 'save', per_s = 40, at_home = 0.5 }}, {{ op = 'read', per_s = 80, recent = 0.5 }}]
        fault = [{{ at_s = 0.5, do = 'kill', target = {{ site = 'b' }} }}]
        {BRISK}\nreplace_after_s = 1"
    ));
    let sites = "sites = { a = {}, b = {}, c = {}, d = {}, e = {} }
        [round_trip_ms]
        a = { b = 20, c = 20, d = 20, e = 30 }\nb = { c = 20, d = 20, e = 30 }\nc = { d = 20, e = 30 }\nd = { e = 30 }";
    std::fs::write(bench.path("sites.toml"), sites).unwrap();
    let (balancing, _) = run(&bench);
    assert!(balancing.rings.iter().all(|ring| !ring.members.contains(&"b-p0".into())), "{balancing:?}");
    assert!(balancing.decided.iter().any(|decided| decided.ring == "0"), "the catalog sat at b too");
}

#[test]
fn a_member_of_the_catalog_that_lies_about_load_and_silence_moves_nothing() {
    // The only project's leader is a member of the catalog, and each site has a second primary that could take its
    // seats.
    let (balancing, info) = run(&Bench::new(&format!(
        "projects = 1\ncluster.primaries_per_site = 2\ntraffic = [{{ op = 'save', per_s = 20 }}]
        fault = [{{ at_s = 0, do = 'false_load', target = {{ role = 'leader' }} }}]
        {BRISK}\nreplace_after_s = 1"
    )));
    assert!(balancing.rings[0].members.contains(&info.faults[0].servers[0]), "{:?}", info.faults);
    assert!(balancing.decided.is_empty(), "{balancing:?}");
}
