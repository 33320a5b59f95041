//! The checker passes a true record, and names the rule that each false one breaks.

use serde_json::{Value, json};

use super::check::check;
use super::record::{Ask, Condition, Event, Record, Version, all_paths, paths_in, url};

fn line(path: &str, version: u64, size: u64) -> Value {
    json!({ "url": url(path), "version": version, "size": size, "atomic": true })
}

fn settings(quota: Option<u64>, takeovers: usize) -> Value {
    json!({ "quota": quota, "keep_seconds": 2_592_000, "takeovers": vec![(); takeovers] })
}

/// Commands that run one after the other. The command line serves as a name.
fn true_record() -> Record {
    let save = |path: &str, size, condition| Ask::Save(vec![(path.into(), size, condition)]);
    let read = || Ask::Read(vec!["a/0".into()]);
    let bundle =
        |folder| Vec::from_iter(paths_in(folder).iter().zip(1..).map(|(it, size)| line(it, 1, size)));
    let files = paths_in("p/0").into_iter().zip(1..).map(|(it, size)| (it, size, Condition::Always));
    let pairs = paths_in("p/0").into_iter().zip(paths_in("p/1"));
    let commands = [
        ("first save", save("a/0", 10, Condition::Absent), Some(0), vec![line("a/0", 1, 10)]),
        ("killed save", save("a/0", 11, Condition::Always), None, vec![]),
        ("outcome", Ask::Outcome("a/0".into(), 11), Some(0), vec![line("a/0", 2, 11)]),
        ("refused save", save("a/0", 12, Condition::Version(1)), Some(4), vec![]),
        ("sync", save("a/0", 13, Condition::AbsentOrOneOf(vec![11])), Some(0), vec![line("a/0", 3, 13)]),
        ("stat", read(), Some(0), vec![line("a/0", 3, 13)]),
        ("stat --max-stale", read(), Some(0), vec![line("a/0", 3, 13)]),
        ("du", Ask::Total(paths_in("a")), Some(0), vec![json!({ "bytes": 13 })]),
        ("verify", Ask::Verify("a/0".into(), 10), Some(7), vec![json!({ "bytes": 13 })]),
        ("save bundle", Ask::Save(files.collect()), Some(0), bundle("p/0")),
        ("killed mv", Ask::Move(pairs.collect(), Condition::Always), None, vec![]),
        ("ls", Ask::ReadBundle, Some(0), bundle("p/1")),
        ("set", Ask::Set("quota", json!(5)), Some(0), vec![]),
        ("set-owner", Ask::SetOwner, Some(0), vec![]),
        ("show", Ask::ShowSettings, Some(0), vec![settings(Some(5), 1)]),
        ("unshare", Ask::Set("right", Value::Null), Some(0), vec![]),
        ("guest", Ask::AsGuest(&["read", "write", "own"], read().into()), Some(6), vec![]),
        ("killed rm", Ask::RemoveProject("spare".into()), None, vec![]),
        ("use one half", Ask::UseProject("spare".into()), Some(3), vec![]),
        ("use the other", Ask::UseProject("spare".into()), Some(3), vec![]),
    ];
    let events = commands.into_iter().zip(1..).map(|((line, ask, code, lines), tick)| Event {
        line: line.into(),
        start: 2 * tick,
        end: 2 * tick + 1,
        ask,
        code,
        lines,
        ..Event::default()
    });
    let history = |path: &str| match (path, path[path.len() - 1..].parse::<u64>().unwrap() + 1) {
        ("a/0", _) => vec![Some(10), Some(11), Some(13)],
        (_, size) if path.starts_with("p/0") => vec![Some(size), None],
        (_, size) if path.starts_with("p/1") => vec![Some(size)],
        _ => vec![],
    };
    let histories =
        all_paths().into_iter().map(|path| (path.clone(), history(&path).into_iter().map(version).collect()));
    Record { events: events.collect(), histories: histories.collect() }
}

fn version(size: Option<u64>) -> Version {
    Version { size, author: String::new() }
}

fn event<'a>(record: &'a mut Record, name: &str) -> &'a mut Event {
    record.events.iter_mut().find(|event| event.line == name).unwrap()
}

fn history<'a>(record: &'a mut Record, path: &str) -> &'a mut Vec<Version> {
    record.histories.get_mut(path).unwrap()
}

#[track_caller]
fn assert_breaks(rule: &str, doctor: impl FnOnce(&mut Record)) {
    let mut record = true_record();
    doctor(&mut record);
    let broken = check(&record).unwrap_err();
    assert!(broken.rule.contains(rule), "{broken}");
}

#[test]
fn a_true_record_passes_and_so_does_a_stale_read_of_another_profile() {
    let mut record = true_record();
    check(&record).unwrap();
    let stale = event(&mut record, "stat --max-stale");
    (stale.profile, stale.lines) = ("another".into(), vec![line("a/0", 1, 10)]);
    check(&record).unwrap();
}

#[test]
fn false_reads_are_caught() {
    assert_breaks("stale", |it| event(it, "stat --max-stale").lines = vec![line("a/0", 2, 11)]);
    assert_breaks("stale", |it| {
        let fresh = event(it, "stat");
        (fresh.profile, fresh.lines) = ("another".into(), vec![line("a/0", 2, 11)]);
    });
    assert_breaks("stale", |it| (event(it, "stat").code, event(it, "stat").lines) = (Some(3), vec![]));
    assert_breaks("one number", |it| event(it, "stat").lines = vec![line("a/0", 3, 99)]);
    assert_breaks("nobody saved", |it| event(it, "stat").lines[0]["damaged"] = true.into());
    assert_breaks("total", |it| event(it, "du").lines[0]["bytes"] = 11.into());
    assert_breaks("verdict", |it| event(it, "verify").code = Some(0));
    assert_breaks("no reason", |it| event(it, "stat").code = Some(101));
    assert_breaks("part of a move", |it| event(it, "ls").lines[0] = line("p/0/0", 1, 1));
}

#[test]
fn false_updates_are_caught() {
    assert_breaks("is lost", |it| history(it, "a/0")[0].size = Some(99));
    assert_breaks("is lost", |it| history(it, "a/0")[0].author = "another".into());
    assert_breaks("broke its condition", |it| {
        event(it, "sync").ask = Ask::Save(vec![("a/0".into(), 13, Condition::AbsentOrOneOf(vec![10]))]);
    });
    // The killed save applies twice, and then the refused save applies.
    assert_breaks("accounts for", |it| history(it, "a/0").push(version(Some(11))));
    assert_breaks("accounts for", |it| history(it, "a/0").push(version(Some(12))));
    assert_breaks("said not to", |it| {
        (event(it, "outcome").code, event(it, "outcome").lines) = (Some(3), vec![])
    });
    assert_breaks("never true", |it| {
        event(it, "refused save").ask = Ask::Save(vec![("a/0".into(), 12, Condition::Always)]);
    });
}

#[test]
fn false_settings_rights_and_removals_are_caught() {
    assert_breaks("undone", |it| event(it, "show").lines = vec![settings(None, 1)]);
    assert_breaks("takeover", |it| event(it, "show").lines = vec![settings(Some(5), 0)]);
    assert_breaks("undone", |it| {
        (event(it, "guest").code, event(it, "guest").lines) = (Some(0), vec![line("a/0", 3, 13)])
    });
    assert_breaks("neither whole nor gone", |it| event(it, "use the other").code = Some(0));
    assert_breaks("refused removal", |it| event(it, "killed rm").code = Some(4));
}
