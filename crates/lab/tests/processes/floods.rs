//! One attacker floods every server. These tests require only that other users are served. The benchmarks measure
//! their waits.

use crate::bench::{Bench, succeed};

/// The load includes files that need one large frame.
const LOAD: &str = "duration_s = 6
    traffic = [
        { op = 'save', per_s = 20 },
        { op = 'create', per_s = 3, size = { median = 262144 } },
        { op = 'read', per_s = 50 },
    ]";

const MEMORY_SETTING: u64 = 1 << 30;

fn assert_every_save_succeeded(bench: &Bench) {
    for operation in bench.history("run").iter().filter(|it| it["phase"] == "run" && it["op"] != "read") {
        assert_eq!(operation["outcome"], "ok", "{operation}");
    }
}

/// Runs a flood, asserts that it did no harm, and returns the run's remarks.
fn withstand(workload: &str, settings: &[&str]) -> Vec<String> {
    let bench = Bench::new(LOAD);
    let mut run = bench.run("run");
    run.arg(format!("{}/../../lab/workloads/{workload}.toml", env!("CARGO_MANIFEST_DIR")));
    succeed(run.args(settings.iter().flat_map(|setting| ["--set", setting])));
    assert_every_save_succeeded(&bench);
    let info = bench.info("run");
    for server in info.resources.iter().filter(|it| it.role != "clients") {
        assert!(server.peak_memory_bytes <= MEMORY_SETTING, "{}: {}", server.name, server.peak_memory_bytes);
    }
    assert!(!info.remarks.iter().any(|remark| remark.contains("taken for a liar")), "{:?}", info.remarks);
    info.remarks
}

#[test]
fn a_stranger_who_never_finishes_a_frame_stops_no_upload() {
    let flood = "flood = { only = 'unfinished_frames', connections = 48, megabytes_s = 100 }";
    assert!(withstand("flood-by-stranger", &[flood]).iter().any(|it| it.ends_with("unfinished_frames")));
}

#[test]
fn a_user_who_floods_under_many_keys_stops_no_save() {
    withstand("flood-by-guests", &["flood = { guests = 20, connections = 20, megabytes_s = 0.3 }"]);
}

/// Fails unless the leader is replaced, since it proposes nothing to the end of the run.
#[test]
fn a_silent_leader_is_replaced_though_it_keeps_members_busy() {
    let bench = Bench::new(LOAD);
    let fault = "fault = [{ at_s = 1, do = 'costly_blocks', target = { role = 'leader' } }]";
    succeed(bench.run("run").args(["--set", fault]));
    assert_every_save_succeeded(&bench);
}

#[test]
fn no_flood_by_any_role_stops_a_save_or_gets_an_honest_server_blamed() {
    for role in ["stranger", "user", "secondary", "member"] {
        withstand(&format!("flood-by-{role}"), &["flood = { connections = 4, megabytes_s = 0.3 }"]);
    }
}
