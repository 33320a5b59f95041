//! One correct history, and an altered copy of it for every check.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use keel_client::Error;
use serde_json::{Value, json};

use super::broken;
use crate::check::Promise::*;
use crate::check::judge;
use crate::check::tolerance::Tolerance;
use crate::formats::history::History;

const TOLERANCE: Tolerance = Tolerance { slack_us: 0, lag_us: Some(1000) };

/// An operation on the file `a`, unless `more` says otherwise. Content is a single digit.
fn line(user: u32, op: &str, start_us: i64, outcome: &str, version: u64, content: u8, more: Value) -> Value {
    let mut line = json!({
        "phase": "run", "op": op, "user": user, "site": "boston", "project": 1, "home": "boston", "f": 1,
        "path": "a", "due_us": start_us, "start_us": start_us, "end_us": start_us + 10, "outcome": outcome,
        "version": version, "size": 100, "hash": format!("{content:016}"), "request": format!("{op} {start_us}"),
    });
    amend(&mut line, more);
    line
}

fn amend(line: &mut Value, changes: Value) {
    line.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
}

fn truth() -> Vec<(&'static str, Value)> {
    let none = || json!({});
    let audit = |version: u64| json!({"phase": "audit", "asked": version});
    let page = |listed: Value| json!({"path": "", "listed": listed, "last_page": true});
    vec![
        ("create", line(1, "create", 0, "ok", 1, 1, none())),
        ("lagging absent", line(2, "read", 20, "absent", 0, 0, none())),
        ("save", line(1, "save", 100, "ok", 2, 2, none())),
        ("lagging read", line(2, "read", 120, "ok", 1, 1, none())),
        ("fresh", line(3, "fresh_read", 140, "ok", 2, 2, none())),
        ("own read", line(1, "read", 160, "ok", 2, 2, none())),
        ("range", line(4, "read_range", 170, "ok", 2, 9, json!({"offset": 10, "size": 50}))),
        ("same range", line(5, "read_range", 175, "ok", 2, 9, json!({"offset": 10, "size": 50}))),
        ("old version", line(1, "read_version", 180, "ok", 1, 1, json!({"asked": 1}))),
        ("list", line(1, "list", 185, "ok", 0, 0, page(json!([["a", 2]])))),
        ("save_if", line(3, "save_if", 200, "ok", 3, 3, json!({"if_version": 2}))),
        ("conflict", line(4, "save_if", 220, "conflict", 3, 4, json!({"if_version": 2}))),
        ("refused", line(5, "save", 240, "refused", 0, 5, none())),
        ("unknown seen", line(6, "save", 260, "unknown", 0, 6, none())),
        ("unknown unseen", line(7, "save", 280, "unknown", 0, 7, none())),
        ("unknown unapplied", line(7, "save_if", 290, "unknown", 0, 8, json!({"if_version": 1}))),
        ("before unknown", line(8, "fresh_read", 300, "ok", 3, 3, none())),
        ("after unknown", line(8, "fresh_read", 400, "ok", 4, 6, none())),
        ("delete", line(1, "delete", 500, "ok", 6, 0, none())),
        ("second delete", line(2, "delete", 520, "absent", 6, 0, none())),
        ("empty list", line(1, "list", 540, "ok", 0, 0, page(json!([])))),
        ("late read", line(9, "read", 5000, "absent", 6, 0, none())),
        ("missing", line(9, "read_missing", 5000, "absent", 0, 0, json!({"path": "b"}))),
        ("audit 1", line(0, "read_version", 9000, "ok", 1, 1, audit(1))),
        ("audit 2", line(0, "read_version", 9000, "ok", 2, 2, audit(2))),
        ("audit 3", line(0, "read_version", 9000, "ok", 3, 3, audit(3))),
        ("audit 6", line(0, "read_version", 9000, "absent", 6, 0, audit(6))),
    ]
}

fn doctored(target: &str, changes: Value) -> String {
    let mut lines = truth();
    amend(&mut lines.iter_mut().find(|(name, _)| *name == target).unwrap().1, changes);
    lines.iter().map(|(_, line)| format!("{line}\n")).collect()
}

fn hash(content: u8) -> String {
    format!("{content:016}")
}

#[test]
fn the_true_history_keeps_every_promise() {
    assert_eq!(broken(&doctored("save", json!({})), TOLERANCE), BTreeSet::new());
}

#[test]
fn every_doctored_history_is_caught() {
    let cases = [
        (OneOrder, "save", json!({"start_us": -50, "end_us": -40})),
        (OneOrder, "save", json!({"version": null})),
        (NoConflictingVersions, "refused", json!({"outcome": "ok", "version": 3, "start_us": 195})),
        (NoConflictingVersions, "fresh", json!({"hash": hash(1)})),
        (NoConflictingVersions, "fresh", json!({"outcome": "absent"})),
        (NeverBackward, "own read", json!({"version": 1, "hash": hash(1)})),
        (NeverBackward, "own read", json!({"outcome": "absent", "version": 0})),
        (NeverBackward, "old version", json!({"outcome": "absent", "version": 0})),
        (NeverBackward, "list", json!({"listed": [["a", 1]]})),
        (NeverBackward, "list", json!({"listed": []})),
        (NothingForged, "fresh", json!({"hash": hash(99)})),
        (NothingForged, "fresh", json!({"size": 99})),
        (NothingForged, "after unknown", json!({"hash": hash(99)})),
        (NothingForged, "lagging read", json!({"version": 3, "hash": hash(3)})),
        (NothingForged, "unknown seen", json!({"start_us": 450, "end_us": 460})),
        (NothingForged, "old version", json!({"version": 2, "hash": hash(2)})),
        (NothingForged, "range", json!({"offset": 60})),
        (NothingForged, "range", json!({"offset": 0, "size": 100})),
        (NothingForged, "same range", json!({"hash": hash(99)})),
        (NothingForged, "range", json!({"wrong": "byte 7 differs"})),
        (NothingForged, "list", json!({"listed": [["a", 2], ["z", 1]]})),
        (NothingForged, "missing", json!({"outcome": "ok", "version": 1})),
        (NothingForged, "after unknown", json!({"outcome": "absent"})),
        (AtMostOnce, "save_if", json!({"if_version": 1})),
        (AtMostOnce, "save_if", json!({"request": "save 100"})),
        (AtMostOnce, "after unknown", json!({"hash": hash(3)})),
        (AtMostOnce, "after unknown", json!({"hash": hash(8)})),
        (AtMostOnce, "unknown unseen", json!({"outcome": "refused"})),
        (AtMostOnce, "unknown unseen", json!({"start_us": 600, "end_us": 610})),
        (AtMostOnce, "late read", json!({"version": u64::MAX})),
        (HonestOutcomes, "conflict", json!({"if_version": 3})),
        (HonestOutcomes, "conflict", json!({"version": 1})),
        (HonestOutcomes, "conflict", json!({"op": "save", "if_version": null})),
        (HonestOutcomes, "second delete", json!({"version": 0})),
        (HonestOutcomes, "after unknown", json!({"hash": hash(5)})),
        (HonestOutcomes, "after unknown", json!({"hash": hash(4)})),
        (HonestOutcomes, "unknown seen", json!({"error": Error::NotSent.to_string()})),
        (AtMostOnce, "unknown unseen", json!({"error": Error::NotSent.to_string()})),
        (FreshReads, "fresh", json!({"version": 1, "hash": hash(1)})),
        (FreshReads, "before unknown", json!({"user": 9, "start_us": 420, "end_us": 430})),
        (BoundedStaleness, "late read", json!({"outcome": "ok", "version": 3, "hash": hash(3)})),
        (NothingLost, "audit 2", json!({"outcome": "absent", "version": 0})),
        (NothingLost, "audit 2", json!({"outcome": "failed", "version": null})),
        (NothingLost, "audit 6", json!({"phase": "run"})),
    ];
    for (promise, target, changes) in cases {
        let found = broken(&doctored(target, changes.clone()), TOLERANCE);
        assert!(found.contains(&promise), "{target} with {changes} broke {found:?}, not {promise:?}");
    }
}

#[test]
fn an_audit_with_no_answer_fails_the_run_but_shows_no_loss() {
    let failed = |error: Error| {
        let changes = json!({"outcome": "failed", "version": null, "error": error.to_string()});
        broken(&doctored("audit 2", changes), TOLERANCE)
    };
    assert_eq!(failed(Error::Unavailable(Default::default())), BTreeSet::from([AuditAnswered]));
    assert_eq!(failed(Error::Gone(keel_proof::VersionNumber(2))), BTreeSet::from([NothingLost]));
}

#[test]
fn clock_slack_excuses_another_users_clock_but_not_ones_own() {
    let slack = Tolerance { slack_us: 100, ..TOLERANCE };
    let stale = || json!({"version": 1, "hash": hash(1)});
    assert_eq!(broken(&doctored("fresh", stale()), slack), BTreeSet::new());
    assert_eq!(broken(&doctored("own read", stale()), slack), BTreeSet::from([NeverBackward]));
}

#[test]
fn a_breach_names_its_lines_across_folders_and_compression() {
    let folders = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
    let lines = doctored("fresh", json!({"version": 1, "hash": hash(1)}));
    let (first, rest) = lines.split_at(lines.match_indices('\n').nth(2).unwrap().0 + 1);
    fs::write(folders[0].path().join("history.jsonl"), first).unwrap();
    let file = fs::File::create(folders[1].path().join("history-b.jsonl.gz")).unwrap();
    GzEncoder::new(file, Compression::fast()).write_all(rest.as_bytes()).unwrap();

    let history = History::load(&folders.each_ref().map(|folder| folder.path().into())).unwrap();
    let text = judge(&history, TOLERANCE).explain(&history);
    assert!(text.contains("history-b.jsonl.gz:2: run fresh_read of 1/a by 3"), "{text}");
    assert!(text.contains("history.jsonl:3: run save of 1/a by 1"), "{text}");
}
