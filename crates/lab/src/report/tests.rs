//! Figures that can be worked out by hand.

use super::*;
use crate::formats::history::{Op, Outcome, Record};
use crate::formats::run_info::{BoundFault, Echo};
use crate::formats::workload::{FaultKind, Workload};

/// Saves to a ring in hamburg with f = 1, every 10 ms for 40 s. `wait_ms` is `None` for no answer.
fn saves(site: &str, wait_ms: impl Fn(i64) -> Option<i64>) -> Vec<u8> {
    let mut lines = Vec::new();
    for due_ms in (0..40_000).step_by(10) {
        let (due_us, wait) = (due_ms * 1000, wait_ms(due_ms));
        let record = Record {
            op: Op::Create,
            site: site.into(),
            home: "hamburg".into(),
            f: 1,
            path: format!("{site}{due_ms}").into(),
            due_us,
            start_us: due_us,
            end_us: due_us + wait.unwrap_or(30_000) * 1000,
            outcome: if wait.is_some() { Outcome::Ok } else { Outcome::Unknown },
            version: Some(1),
            ..Record::default()
        };
        record.write_line(&mut lines).unwrap();
    }
    lines
}

fn report(lines: &[u8], info: &RunInfo, from_s: Option<f64>) -> Report {
    Report::of(&History::parse("history.jsonl", lines).unwrap(), info, &Args { from_s, ..Args::default() })
        .unwrap()
}

fn fault(kind: FaultKind, site: &str) -> BoundFault {
    let (servers, site) = (vec![site.into()], Some(site.into()));
    BoundFault { index: 0, kind, servers, site, at_us: 20_000_000, until_us: None, acted: 0, caught: 0 }
}

#[test]
fn excess_is_the_wait_less_the_path_of_each_site() {
    let topology = Topology::tidewater();
    let from_tokyo =
        topology.path_ms(topology.site("tokyo").unwrap(), topology.site("hamburg").unwrap(), 1) as i64;
    let lines = [saves("hamburg", |_| Some(70)), saves("tokyo", |_| Some(from_tokyo + 9))].concat();
    let report = report(&lines, &RunInfo::default(), None);
    let excess = report.waits.small_save_excess.unwrap().whole;
    let worst = excess.worst_site.unwrap();
    assert_eq!((excess.all.p50, worst.name.as_str(), worst.percentiles.p99), (4.0, "tokyo", 9.0));
    assert!(report.carried.holds && report.promises_kept);
}

#[test]
fn a_stall_is_found_and_a_window_leaves_it_out() {
    let lines = saves("hamburg", |due| Some(if (5000..7000).contains(&due) { 7070 - due } else { 70 }));
    let whole = report(&lines, &RunInfo::default(), None);
    assert_eq!((whole.stall.unwrap().ms, whole.carried.holds), (2010.0, false));
    let later = report(&lines, &RunInfo::default(), Some(8.0));
    assert_eq!((later.stall.unwrap().ms, later.carried.holds), (70.0, true));
}

#[test]
fn a_growing_queue_is_not_carried() {
    let report = report(&saves("hamburg", |due| Some(70 + due / 400)), &RunInfo::default(), None);
    assert!(report.carried.why_not[0].contains("grew"));
}

#[test]
fn no_answer_is_an_infinite_wait_except_at_a_killed_site() {
    let lines = saves("bergen", |due| (due < 20_000).then_some(90));
    let most = |kind| {
        let info = RunInfo { faults: vec![fault(kind, "bergen")], ..RunInfo::default() };
        report(&lines, &info, None).waits.small_save_wait.unwrap().whole.all.max
    };
    assert_eq!((most(FaultKind::CutOff), most(FaultKind::Kill)), (f64::INFINITY, 90.0));
}

#[test]
fn a_late_echo_moves_the_bars_and_an_idle_attack_voids_the_run() {
    let attack = "duration_s = 40\n[[fault]]\nat_s = 20\ndo = 'lie'\ntarget = { site = 'tokyo' }";
    let info = RunInfo {
        workload: Some(Workload::parse([("lie.toml", attack)], &Topology::tidewater()).unwrap()),
        echoes: vec![Echo { from: "bergen".into(), to: "hamburg".into(), at_us: 0, round_trip_us: 55_000 }],
        faults: vec![fault(FaultKind::Lie, "tokyo")],
        ..RunInfo::default()
    };
    let report = report(&saves("hamburg", |_| Some(70)), &info, None);
    assert_eq!(report.conditions.network.allowance_ms, 15.0);
    assert_eq!(report.conditions.void, ["fault 0 (lie) never acted"]);
    assert!(page::of(&report, &tables::of(&report)).contains("The run is void"));
}
