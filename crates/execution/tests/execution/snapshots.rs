//! Rules N1 to N6: a snapshot never changes, keeps its versions, and counts them once.

#![expect(clippy::result_large_err, reason = "a test compares what was found")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::call::{Action, Call};
use keel_proof::content::Content;
use keel_proof::removal::History;
use keel_proof::snapshot::{At, Cite, SnapshotId, TakeSnapshot};
use keel_proof::state::Bookmark;
use keel_proof::*;

use crate::ring::*;

pub type Files = BTreeMap<String, Content>;

const IN_SNAPSHOT: Outcome = Outcome::Refused(Refusal::InSnapshot);
const DELETE: Op = Op::Delete { condition: Condition::Always };

fn take(name: &str, era: Era) -> Op {
    Op::TakeSnapshot(TakeSnapshot { name: name.into(), eras: vec![(String::new(), era)] }.into())
}

pub fn roll_back(latest: u64, to: u64) -> Op {
    let action = Action::RollBack { latest: VersionNumber(latest), to: VersionNumber(to) };
    Op::Call(Call { token: None, alias: None, action }.into())
}

pub fn sized(files: &[(&str, usize)]) -> Files {
    files.iter().map(|(path, size)| (path.to_string(), Content::of_chunk(&vec![7; *size]))).collect()
}

impl Ring {
    pub fn snapshot(&mut self, name: &str) -> SnapshotId {
        let entry = self.entry(OWNER, file(""), take(name, self.rules.committee.era));
        let request = entry.signed.request.id();
        assert_eq!(self.submit(entry), DONE);
        SnapshotId { name: name.into(), request }
    }

    /// This ring's files, in small pages. Each is also looked up by itself.
    pub fn files_at(&self, at: &At) -> Result<Files, Found> {
        let (range, mut files) = (&self.tip.header.range, Files::new());
        let mut page = Some(range.first_key(project().id).path);
        while let Some(from) = page.filter(|from| range.contains(&file(from))) {
            let (prefix, at) = (file(""), at.clone());
            let query = Query::ListEarlier {
                prefix,
                from,
                delimiter: None,
                deleted: false,
                limit: 2,
                at: at.clone(),
            };
            let Found::Page { items, next } = self.look_up(query.clone()) else {
                return Err(self.look_up(query));
            };
            for item in items {
                let Listed::File { path, version } = item else { panic!() };
                assert_eq!(
                    self.look_up(Query::Earlier(file(&path), at.clone())),
                    Found::Version(Some(version.clone()))
                );
                files.insert(path, version.content.unwrap());
            }
            page = next;
        }
        Ok(files)
    }

    fn files_in(&self, snapshot: &SnapshotId) -> Result<Files, Found> {
        self.files_at(&At::Snapshot(snapshot.clone()))
    }

    pub fn present_files(&self) -> Files {
        let from = self.tip.header.range.first_key(project().id).path;
        let query = Query::List { prefix: file(""), from, delimiter: None, deleted: false, limit: 1000 };
        let Found::Page { items, .. } = self.look_up(query) else { panic!() };
        let file = |item| {
            if let Listed::File { path, version } = item { Some((path, version.content?)) } else { None }
        };
        items.into_iter().filter_map(file).collect()
    }

    /// What the collector keeps.
    pub fn kept_contents(&self) -> Vec<Content> {
        let kept = self.tip.state.contents(&self.tip.header.range, &Bookmark::default(), usize::MAX);
        kept.unwrap().0.into_iter().map(|(_, content)| content).collect()
    }

    /// Goes on from this earlier tip in the next era.
    pub fn lose_all_since(&mut self, tip: keel_execution::Executed) {
        let next = self.rules.committee.successor(VIEW).recovering_from(tip.header.hash());
        self.rules.committee = Committee { era: Era(self.rules.committee.era.0 + 1), ..next }.into();
        self.tip = tip;
        self.idle(1);
    }
}

/// Every save has its own size, so the ledger must equal the sum of the distinct contents that are kept.
#[test]
fn n2_no_run_of_changes_alters_a_snapshot_or_counts_a_version_twice() {
    let (mut pinned, mut refused) = (0, 0);
    for seed in 0..24_u64 {
        let (mut ring, mut snapshots) = (Ring::with_project(), BTreeMap::<SnapshotId, Files>::new());
        let mut draws = (0_u64..).map(|n| u64::from(Hash::of("test", &(seed, n)).0[0]));
        let mut below = |count: u64| draws.next().unwrap() % count;
        let (mut bookmark, mut marked) = (Bookmark::default(), BTreeSet::new());
        for block in 0..160 {
            let (mut draft, mut taken, mut restored) = (ring.draft(), Vec::new(), Vec::new());
            for step in 0..=below(3) {
                let (path, name) = (["a", "a/b", "c"][below(3) as usize], format!("s{block}-{step}"));
                let latest = ring.tip.state.latest(&file(path)).unwrap().map_or(0, |it| it.number.0);
                let (old, doomed) =
                    (latest.saturating_sub(1 + below(4)), snapshots.keys().nth(below(4) as usize));
                let op = match below(16) {
                    0 => take(&name, Era(0)),
                    1 => Op::RemoveSnapshot(doomed.map_or(name.clone(), |it| it.name.clone())),
                    2 => Op::Configure(vec![
                        Setting::KeepVersions([None, Some(0), Some(1), Some(3)][below(4) as usize]),
                        Setting::KeepSeconds([None, Some(2), Some(20)][below(3) as usize]),
                    ]),
                    3 | 4 => Op::Erase(VersionNumber(old)),
                    5..=7 => roll_back(latest, old),
                    8 | 9 => DELETE,
                    _ => save(Condition::Always, &vec![7; 1 + 3 * block + step as usize]),
                };
                let entry = ring.entry(OWNER, file(path), op.clone());
                let request = entry.signed.request.id();
                marked.extend(entry.signed.request.content());
                match (op, draft.push(entry).unwrap()) {
                    (Op::TakeSnapshot(_), DONE) => taken.push(SnapshotId { name, request }),
                    (Op::RemoveSnapshot(name), DONE) => snapshots.retain(|id, _| id.name != name),
                    (Op::Call(_), Outcome::Applied(_)) => restored.push((file(path), VersionNumber(old))),
                    (_, outcome) => refused += u64::from(outcome == IN_SNAPSHOT),
                }
            }
            ring.commit(draft);
            // Rule U4.
            let state = ring.tip.state.change();
            marked.extend(
                restored.iter().filter_map(|(key, to)| state.old_version(key, *to).unwrap()?.content),
            );
            ring.wait(Duration::from_millis(400));
            snapshots.extend(taken.into_iter().map(|id| (id, ring.present_files())));
            for (id, files) in &snapshots {
                assert_eq!(ring.files_in(id).as_ref(), Ok(files), "seed {seed}, block {block}");
            }
            let kept = BTreeSet::from_iter(ring.kept_contents());
            let (bytes, ledger) = (kept.iter().map(|it| it.size).sum::<u64>(), ring.counted());
            // A restoration may outlast its version while it waits to be unpinned.
            assert!(ledger.bytes() == bytes || ledger.snapshots.passes_due > 0, "seed {seed}, block {block}");
            pinned += ledger.snapshots.pinned_versions;

            let (walked, rest) = ring.tip.state.contents(&ring.tip.header.range, &bookmark, 2).unwrap();
            marked.extend(walked.into_iter().map(|(_, content)| content));
            if rest.is_none() {
                let marked = std::mem::take(&mut marked);
                assert!(
                    snapshots.values().flat_map(Files::values).all(|it| marked.contains(it)),
                    "seed {seed}"
                );
            }
            bookmark = rest.unwrap_or_default();
        }
        for id in snapshots.into_keys() {
            assert_eq!(ring.run(OWNER, file(""), Op::RemoveSnapshot(id.name)), DONE);
        }
        ring.idle(3);
        let totals = ring.counted().snapshots;
        assert_eq!(
            [totals.count, totals.pinned_versions, totals.pinned_bytes, totals.passes_due.into()],
            [0; 4]
        );
    }
    assert!(pinned > 1000 && refused > 100, "{pinned}, {refused}");
}

#[test]
fn n1_only_an_owner_takes_or_removes_a_snapshot_and_no_name_is_used_twice() {
    let (mut ring, used) = (Ring::with_project(), Outcome::Refused(Refusal::SnapshotNameUsed));
    ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
    let (v1, remove) = (ring.snapshot("v1"), || Op::RemoveSnapshot("v1".into()));
    assert_eq!([take("v2", Era(0)), remove()].map(|op| ring.run(GUEST, file(""), op)), [DENIED; 2]);
    assert_eq!(
        ring.run(OWNER, file(""), Op::Freeze(History::Erase)),
        Outcome::Refused(Refusal::HasSnapshots)
    );
    let outcomes =
        [take("v1", Era(0)), remove(), take("v1", Era(0)), remove()].map(|op| ring.run(OWNER, file(""), op));
    assert_eq!(outcomes, [used, DONE, used, Outcome::Refused(Refusal::NoSnapshot)]);
    assert_eq!(ring.files_in(&v1), Err(Found::NoSnapshot));
    for name in ["", "V1", "a/b", "a\0", "09:00", &"x".repeat(64)] {
        let entry = ring.entry(OWNER, file(""), take(name, Era(0)));
        assert!(matches!(ring.rejection(entry), Invalid::Malformed(_)));
    }
}

#[test]
fn n1_a_snapshot_takes_the_same_few_edits_for_any_project_and_adds_none_to_a_save() {
    let edits = |ring: &mut Ring, op| {
        let (mut draft, entry) = (ring.draft(), ring.entry(OWNER, file("0"), op));
        Work::of(|| _ = draft.push(entry).unwrap()).map_edits
    };
    let [mut small, mut large] = [1, 2000].map(|files| Ring::holding((0..files).map(|n| n.to_string())));
    assert_eq!(edits(&mut small, take("v", Era(0))), edits(&mut large, take("v", Era(0))));
    let plain = edits(&mut large, save(Condition::Always, b"new"));
    (0..100).for_each(|n| _ = large.snapshot(&n.to_string()));
    assert!(plain > 0 && edits(&mut large, save(Condition::Always, b"new")) == plain);
}

#[test]
fn n2_a_version_of_the_first_rules_is_right_in_a_snapshot() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    [("a", 1), ("a", 2), ("b", 3), ("c", 4)].into_iter().for_each(|(path, size)| _ = ring.put(path, size));
    ring.run(OWNER, file("b"), DELETE);
    let early = ring.entry(OWNER, file(""), take("v1", Era(0)));
    assert!(matches!(ring.rejection(early), Invalid::Malformed(_)));
    assert_eq!(ring.run(IDENTITY, file(""), Op::RaiseRules { epoch: Epoch(0), ruleset: Ruleset::V1 }), DONE);
    let v1 = ring.snapshot("v1");
    [("a", 10), ("b", 20)].into_iter().for_each(|(path, size)| _ = ring.put(path, size));
    assert_eq!(ring.files_in(&v1), Ok(sized(&[("a", 2), ("c", 4)])));
    ring.set(Setting::KeepSeconds(Some(0)));
    ring.idle(3);
    assert_eq!((ring.files_in(&v1), ring.counted().bytes()), (Ok(sized(&[("a", 2), ("c", 4)])), 36));
    assert!(matches!(ring.look_up(Query::Version(file("a"), VersionNumber(2))), Found::Version(Some(_))));
}

#[test]
fn n2_no_erasure_is_reported_of_a_version_that_a_snapshot_keeps() {
    let mut ring = Ring::with_project();
    ring.put("a", 1);
    assert_eq!(ring.run(OWNER, file(""), take("v1", Era(0))), DONE);
    (2..=3).for_each(|size| _ = ring.put("a", size));
    let [first, second] = [1, 2].map(|number| ring.run(OWNER, file("a"), Op::Erase(VersionNumber(number))));
    assert_eq!((first, second.is_applied(), ring.counted().bytes()), (IN_SNAPSHOT, true, 4));
}

#[test]
fn n2_pinned_bytes_count_towards_the_quota_and_fail_no_delete() {
    let mut ring = Ring::with_project();
    [Setting::KeepVersions(Some(0)), Setting::Quota(Some(15))].into_iter().for_each(|it| ring.set(it));
    ring.put("a", 10);
    ring.snapshot("v1");
    assert_eq!(ring.put("a", 9), Outcome::Refused(Refusal::Quota));
    ring.set(Setting::Quota(Some(9)));
    assert_eq!(ring.run(OWNER, file("a"), DELETE), saved(2));
    assert_eq!(ring.run(OWNER, file("a"), Op::Erase(VersionNumber(1))), IN_SNAPSHOT);
    assert_eq!(ring.tip.state.released_bytes(), Ok(0));
    ring.run(OWNER, file(""), Op::RemoveSnapshot("v1".into()));
    ring.idle(1);
    assert_eq!((ring.tip.state.released_bytes(), ring.put("a", 9)), (Ok(10), saved(3)));
}

#[test]
fn n2_a_removal_during_a_pass_has_the_versions_behind_it_looked_at_again() {
    let mut ring = Ring::holding((0..1500).map(|n| n.to_string()));
    let [_, v2] = ["v1", "v2"].map(|name| ring.snapshot(name));
    ring.set(Setting::KeepVersions(Some(0)));
    for some in Vec::from_iter(0..1500).chunks(500) {
        let mut draft = ring.draft();
        some.iter().for_each(|n| _ = draft.push(ring.entry(OWNER, file(&n.to_string()), DELETE)).unwrap());
        ring.commit(draft);
    }
    ring.run(OWNER, file(""), Op::RemoveSnapshot("v1".into()));
    ring.idle(1);
    assert_eq!(ring.files_in(&v2).unwrap().len(), 1500);
    ring.run(OWNER, file(""), Op::RemoveSnapshot("v2".into()));
    ring.idle(4);
    assert_eq!(ring.counted().snapshots.pinned_versions, 0);
}

#[test]
fn n4_both_halves_of_a_split_keep_a_snapshot_and_take_the_next() {
    let mut lower = Ring::with_project();
    lower.set(Setting::KeepVersions(Some(0)));
    [("a", 1), ("z", 2)].into_iter().for_each(|(path, size)| _ = lower.put(path, size));
    let v1 = lower.snapshot("v1");
    [("a", 10), ("z", 20)].into_iter().for_each(|(path, size)| _ = lower.put(path, size));
    lower.split(Some("m"));
    let mut upper = lower.child_ring();
    let v2 = lower.snapshot("v2");
    upper.follow_log_of(&lower);
    assert_eq!(
        (lower.put("a", 100), upper.put("z", 200), upper.watermark().differs),
        (saved(3), saved(3), false)
    );
    for (ring, path, size) in [(&mut lower, "a", 1), (&mut upper, "z", 2)] {
        ring.idle(3);
        assert_eq!(
            [&v1, &v2].map(|id| ring.files_in(id)),
            [size, 10 * size].map(|it| Ok(sized(&[(path, it)])))
        );
        assert_eq!(ring.counted().bytes(), 111 * size as u64);
    }
    lower.run(OWNER, file(""), Op::RemoveSnapshot("v1".into()));
    upper.follow_log_of(&lower);
    upper.idle(2);
    assert_eq!((upper.files_in(&v1), upper.counted().bytes()), (Err(Found::NoSnapshot), 220));
}

fn halves() -> [Ring; 2] {
    let mut lower = Ring::with_project();
    lower.put("z", 1);
    lower.split(Some("m"));
    let mut halves = [lower.child_ring(), lower];
    halves.iter_mut().for_each(|ring| ring.idle(1));
    halves.reverse();
    halves
}

#[test]
fn n4_a_ring_that_is_still_under_the_first_rules_takes_no_snapshot() {
    let mut lower = Ring::with_project_under(Ruleset::V0);
    lower.put("z", 1);
    lower.split(Some("m"));
    let mut upper = lower.child_ring();
    let raise = |ring: &mut Ring| {
        let op = Op::RaiseRules { epoch: ring.rules.committee.epoch, ruleset: Ruleset::V1 };
        let key = ring.rules.committee.range.first_key(project().id);
        assert_eq!(ring.run(IDENTITY, key, op), DONE);
    };
    raise(&mut lower);
    let v1 = lower.snapshot("v1");
    upper.follow_log_of(&lower);
    // This version is born at 0, like the one that it replaces.
    upper.put("z", 2);
    assert_eq!((upper.files_in(&v1), upper.watermark().differs), (Err(Found::NoSnapshot), true));

    raise(&mut upper);
    let v2 = lower.snapshot("v2");
    upper.follow_log_of(&lower);
    upper.put("z", 3);
    assert_eq!((upper.files_in(&v2), upper.watermark().differs), (Ok(sized(&[("z", 2)])), false));
}

#[test]
fn n4_a_ring_that_has_lost_a_snapshot_does_not_take_it_again() {
    let [mut lower, mut upper] = halves();
    let (before, entry) =
        ([lower.tip.clone(), upper.tip.clone()], lower.entry(OWNER, file(""), take("v1", Era(0))));
    let v1 = SnapshotId { name: "v1".into(), request: entry.signed.request.id() };
    assert_eq!((upper.put("z", 2), lower.submit(entry.clone())), (saved(2), DONE));
    upper.follow_log_of(&lower);
    assert_eq!(upper.files_in(&v1), Ok(sized(&[("z", 2)])));

    upper.lose_all_since(before[1].clone());
    upper.follow_log_of(&lower);
    assert_eq!(upper.files_in(&v1), Err(Found::NoSnapshot));
    lower.lose_all_since(before[0].clone());
    assert_eq!(lower.submit(entry), OUTDATED);
}

#[test]
fn n4_a_name_that_the_first_ring_has_lost_never_mixes_two_snapshots() {
    let [mut lower, mut upper] = halves();
    let before = lower.tip.clone();
    let [v1, _] = ["v1", "other"].map(|name| lower.snapshot(name));
    upper.follow_log_of(&lower);
    let files = upper.files_in(&v1).unwrap();
    upper.put("z", 2);
    lower.lose_all_since(before);
    let eras = vec![(String::new(), Era(1)), ("m".into(), Era(0))];
    let entry =
        lower.entry(OWNER, file(""), Op::TakeSnapshot(TakeSnapshot { name: "v1".into(), eras }.into()));
    let again = SnapshotId { name: "v1".into(), request: entry.signed.request.id() };
    assert_eq!((lower.submit(entry), upper.files_in(&again)), (DONE, Err(Found::NoSnapshot)));
    assert_eq!(lower.run(OWNER, file(""), Op::RemoveSnapshot("other".into())), DONE);
    upper.follow_log_of(&lower);
    assert_eq!((upper.files_in(&again), upper.counted().snapshots.count), (Err(Found::NoSnapshot), 1));
    assert_eq!(upper.files_in(&v1), Ok(files));
}

#[test]
fn n4_the_removal_of_a_snapshot_that_the_first_ring_lacks_uses_up_its_name() {
    let [mut lower, _] = halves();
    assert_eq!(lower.run(OWNER, file(""), Op::RemoveSnapshot("lost".into())), DONE);
    let take = TakeSnapshot { name: "lost".into(), eras: vec![(String::new(), Era(0))] };
    let outcome = lower.run(OWNER, file(""), Op::TakeSnapshot(take.into()));
    assert_eq!(outcome, Outcome::Refused(Refusal::SnapshotNameUsed));
}

#[test]
fn n5_a_read_at_a_time_gives_that_version_or_an_error() {
    let (mut ring, mut times) = (Ring::with_project(), Vec::new());
    for size in 1..=40 {
        times.push(At::Time(ring.time));
        ring.wait(Duration::from_secs(1));
        ring.put("d/a", size);
    }
    let expected = |size: usize| Ok(sized(&[("d/a", size)][..size.min(1)]));
    assert!(times.iter().enumerate().all(|(size, at)| ring.files_at(at) == expected(size)));
    assert_eq!(
        [1, 17].map(|number| ring.run(OWNER, file("d/a"), Op::Erase(VersionNumber(number)))),
        [DONE; 2]
    );
    for (size, at) in times.iter().enumerate() {
        let is_known = ![0, 1, 16, 17].contains(&size);
        assert_eq!(
            ring.files_at(at),
            if is_known { expected(size) } else { Err(Found::NotKept("d/a".into())) }
        );
        assert_eq!(
            matches!(ring.look_up(Query::Earlier(file("d/a"), at.clone())), Found::Version(_)),
            is_known
        );
    }
    let (from, delimiter, at) = (String::new(), Some("/".into()), times[17].clone());
    let top =
        ring.look_up(Query::ListEarlier { prefix: file(""), from, delimiter, deleted: false, limit: 9, at });
    assert_eq!(top, Found::NotKept("d/a".into()));
}

#[test]
fn n5_a_folder_is_listed_at_a_time_only_if_a_kept_version_shows_that_it_existed() {
    let mut ring = Ring::with_project();
    ring.put("d/old", 1);
    let at = At::Time(ring.time);
    ring.wait(Duration::from_secs(1));
    let list = Query::ListEarlier {
        prefix: file(""),
        from: String::new(),
        delimiter: Some("/".into()),
        deleted: false,
        limit: 9,
        at,
    };
    let only_d = Found::Page { items: vec![Listed::Folder { path: "d/".into() }], next: None };
    for path in ["d/new", "e/new", "c/new"] {
        ring.put(path, 1);
        ring.put(path, 2);
        assert_eq!(ring.run(OWNER, file(path), Op::Erase(VersionNumber(1))), DONE);
        let expected = if path == "d/new" { only_d.clone() } else { Found::NotKept(path.into()) };
        assert_eq!(ring.look_up(list.clone()), expected);
    }
}

#[test]
fn n5_nothing_is_read_at_a_time_whose_saves_a_recovery_may_have_lost() {
    for is_provisional in [false, true] {
        let mut ring = Ring::with_project();
        ring.put("a", 1);
        let before = ring.time;
        ring.idle(1);
        let (last, next) = (ring.tip.header.clone(), ring.rules.committee.successor(View(0)));
        ring.rules.committee = Committee { is_provisional, ..next.recovering_from(last.hash()) }.into();
        ring.time = last.time + Duration::from_secs(9);
        ring.idle(2);
        let between = ring.files_at(&At::Time(last.time + Duration::from_secs(5)));
        assert_eq!(matches!(between, Err(Found::NotKept(_))), is_provisional, "{between:?}");
        for time in [before, ring.time] {
            assert_eq!(ring.files_at(&At::Time(time)), Ok(sized(&[("a", 1)])));
        }
    }
}

#[test]
fn n5_a_version_that_was_saved_under_wrong_clocks_is_not_placed_by_its_date() {
    let (mut ring, hours) = (Ring::with_project(), |count: u64| Duration::from_secs(count * 3600));
    let start = ring.time;
    for (size, hour) in [(1, 0), (2, 100), (3, 5)] {
        ring.time = start + hours(hour);
        ring.put(if size == 3 { "b" } else { "a" }, size);
        ring.idle(2);
    }
    assert_eq!(ring.files_at(&At::Time(start + hours(2))), Err(Found::NotKept("a".into())));
    assert_eq!(ring.files_at(&At::Time(start + hours(5))), Ok(sized(&[("a", 2), ("b", 3)])));
}

#[test]
fn n6_only_an_owner_cites_a_folder_and_only_once() {
    let mut ring = Ring::with_project();
    ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
    let v1 = ring.snapshot("v1");
    let cite = |snapshot: &SnapshotId, files| {
        Op::Cite(
            Cite { snapshot: snapshot.clone(), folder: "d/".into(), files, digest: Hash::default() }.into(),
        )
    };
    let files = |ring: &Ring| {
        let query = Query::Cited { project: project().id, snapshot: "v1".into(), folder: "d/".into() };
        let Found::Cited(cited) = ring.look_up(query) else { panic!() };
        cited.map(|cited| cited.files)
    };
    let lost = SnapshotId { request: RequestId(Hash::default()), ..v1.clone() };
    assert_eq!(ring.run(GUEST, file(""), cite(&v1, 1)), DENIED);
    assert_eq!(ring.run(OWNER, file(""), cite(&lost, 2)), Outcome::Refused(Refusal::NoSnapshot));
    assert_eq!(
        ([3, 4].map(|count| ring.run(OWNER, file(""), cite(&v1, count))), files(&ring)),
        ([DONE; 2], Some(3))
    );
    ring.run(OWNER, file(""), Op::RemoveSnapshot("v1".into()));
    assert_eq!(files(&ring), None);
}

#[test]
fn n7_a_split_projects_snapshot_is_cited_only_once_its_author_has_confirmed_it() {
    let [mut lower, _] = halves();
    lower.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Own))] });
    let v1 = lower.snapshot("v1");
    let cite = Cite { snapshot: v1.clone(), folder: String::new(), files: 1, digest: Hash::default() };
    let confirm = |is_one_instant| Op::ConfirmSnapshot { snapshot: v1.clone().into(), is_one_instant };
    assert_eq!(lower.run(GUEST, file(""), confirm(true)), DENIED);
    assert_eq!(
        lower.run(OWNER, file(""), Op::Cite(cite.clone().into())),
        Outcome::Refused(Refusal::NoSnapshot)
    );
    for op in [confirm(false), confirm(true), Op::Cite(cite.into())] {
        assert_eq!(lower.run(OWNER, file(""), op), DONE);
    }
    let stored = lower.tip.state.change().snapshot(project().id, "v1").unwrap().unwrap();
    assert_eq!(stored.timing.is_one_instant(), Some(false));
}

#[test]
fn w23_a_ring_attests_only_what_it_has_and_only_to_a_reader() {
    let mut ring = Ring::with_project();
    ring.run(OWNER, file("a"), save(Condition::Always, b"one"));
    let cite = Cite { snapshot: ring.snapshot("v1"), folder: "d/".into(), files: 1, digest: Hash::default() };
    ring.run(OWNER, file(""), Op::Cite(cite.into()));
    let query = Query::Cited { project: project().id, snapshot: "v1".into(), folder: "d/".into() };
    let Found::Cited(Some(cited)) = ring.look_up(query) else { panic!() };
    let of =
        |folder: &str| Attested::Cited { snapshot: "v1".into(), folder: folder.into(), cited: cited.clone() };
    let version = ring.tip.state.latest(&file("a")).unwrap().unwrap();
    ring.run(OWNER, file("a"), save(Condition::Always, b"two"));
    for (author, path, attested, outcome) in [
        (OWNER, "a", Attested::Version(version.clone()), DONE),
        (GUEST, "a", Attested::Version(version.clone()), DENIED),
        (OWNER, "b", Attested::Version(version.clone()), OUTDATED),
        (OWNER, "a", Attested::Version(Version { content: None, ..version }), OUTDATED),
        (OWNER, "", of("d/"), DONE),
        (OWNER, "", of("e/"), OUTDATED),
    ] {
        assert_eq!(ring.run(author, file(path), Op::Attest(attested.into())), outcome);
    }
}

#[test]
fn n5_two_members_and_nobody_else_tell_a_ring_of_a_loss_under_earlier_rules() {
    let mut ring = Ring::with_project();
    ring.put("a", 1);
    let (start, end) = (ring.time, ring.time + Duration::from_secs(1));
    ring.beat(2);
    for (author, outcome, is_read) in
        [(OWNER, DENIED, true), (IDENTITY, DONE, true), (IDENTITY, DONE, true), (IDENTITY + 1, DONE, false)]
    {
        assert_eq!(ring.run(author, file(""), Op::VouchForLoss(start, end)), outcome);
        assert_eq!(ring.files_at(&At::Time(start)).is_ok(), is_read);
    }
    assert_eq!(ring.files_at(&At::Time(end)), Ok(sized(&[("a", 1)])));
}

#[test]
fn n2_a_rollback_makes_a_pinned_version_current_and_the_next_save_pins_it_again() {
    let mut ring = Ring::with_project();
    ring.set(Setting::KeepVersions(Some(0)));
    ring.put("a", 10);
    let v1 = ring.snapshot("v1");
    assert_eq!(ring.run(OWNER, file("a"), DELETE), saved(2));
    assert!(ring.run(OWNER, file("a"), roll_back(2, 1)).is_applied());
    let totals = |it: Ledger| (it.bytes(), it.old_versions, it.snapshots.pinned_versions);
    assert_eq!((ring.present_files(), totals(ring.counted())), (sized(&[("a", 10)]), (10, 0, 0)));
    assert_eq!((ring.put("a", 1), totals(ring.counted())), (saved(4), (11, 0, 1)));
    assert_eq!(ring.files_in(&v1), Ok(sized(&[("a", 10)])));
}
