//! Figures that can be worked out by hand.

use super::*;
use crate::formats::history::{Op, Outcome, Record};
use crate::formats::run_info::{BoundFault, ContentSent, Echo, LeaderChange};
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
            size: Some(1000),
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

fn info(workload: &str) -> RunInfo {
    let text = format!("duration_s = 40\nwarmup_s = 5\nfaults_tolerated = 1\n{workload}");
    let workload = Workload::parse([("test.toml", text.as_str())], &Topology::tidewater()).unwrap();
    RunInfo { workload: Some(workload), ..RunInfo::default() }
}

#[test]
fn a_late_echo_moves_no_bar_on_links_that_lose_or_queue_packets() {
    let echo = Echo { from: "bergen".into(), to: "hamburg".into(), at_us: 0, round_trip_us: 255_000 };
    for table in ["network.loss_percent = 1", "network.site_mbit_s = 10"] {
        let info = RunInfo { echoes: vec![echo.clone()], ..info(table) };
        assert_eq!(report(&saves("hamburg", |_| Some(70)), &info, None).conditions.network.allowance_ms, 0.0);
    }
}

#[test]
fn goodput_counts_a_save_when_it_is_answered() {
    let lines = saves("hamburg", |due| (due < 20_000).then_some(5000));
    let goodput = report(&lines, &info(""), None).goodput;
    assert_eq!((goodput.whole.saves_per_s, goodput.whole.bytes_per_s), (50.0, 50_000.0));
    assert_eq!([0, 5, 20, 25].map(|start| goodput.each_5_s[&start].bytes_per_s), [0.0, 1e5, 1e5, 0.0]);
}

#[test]
fn copies_include_what_is_sent_after_the_end_and_not_the_warm_up() {
    let sent = |second| ContentSent { second, by_clients: 100_000, by_servers: 300_000 };
    let info = RunInfo { content_sent: (-5..50).map(sent).collect(), ..info("") };
    let copies = report(&saves("hamburg", |_| Some(70)), &info, None).copies.unwrap();
    assert_eq!((copies.least, copies.whole.all, copies.whole.by_clients), (4, 5.0, 1.25));
    assert!(copies.each_5_s.values().all(|period| period.all == 4.0));
}

#[test]
fn recovery_ends_where_five_quick_seconds_begin() {
    let after_s = |slow_until_ms, until_us| {
        let lines =
            saves("hamburg", |due| Some(if (20_000..slow_until_ms).contains(&due) { 75 } else { 70 }));
        let faults = vec![BoundFault { until_us, ..fault(FaultKind::Pause, "bergen") }];
        report(&lines, &RunInfo { faults, ..info("") }, None).recovery.first().map(|each| each.after_s)
    };
    assert_eq!(after_s(22_000, Some(22_000_000)), Some(0.0));
    assert_eq!(after_s(29_500, Some(22_000_000)), Some(7.5));
    assert_eq!(after_s(36_000, Some(22_000_000)), Some(f64::INFINITY));
    assert_eq!(after_s(22_000, None), None);
}

#[test]
fn leaders_replaced_before_the_run_are_counted_apart() {
    let change = |(view, at_us)| LeaderChange { at_us, ring: 1, epoch: 0, view, leader: String::new() };
    let changes = [(1, -9_000_000), (2, -8_000_000), (2, -7_900_000), (3, -1_000_000), (4, 1)];
    let info = RunInfo { leader_changes: changes.map(change).into(), ..info("") };
    let told = report(&saves("hamburg", |_| Some(70)), &info, None).conditions;
    let phases = [told.preload_leader_changes, told.warmup_leader_changes, told.leader_changes];
    assert_eq!(phases.map(|changes| changes.len()), [2, 1, 1]);
}

#[test]
fn a_report_explains_the_words_that_it_uses_and_no_others() {
    let report = report(&saves("hamburg", |_| Some(70)), &RunInfo::default(), None);
    let glossary = super::glossary::of(&super::tables::of(&report));
    let explains = |word: &str| glossary.rows.iter().any(|row| row[0] == word);
    assert!(["excess", "p99", "carried", "goodput"].into_iter().all(explains) && !explains("shaper"));
}
