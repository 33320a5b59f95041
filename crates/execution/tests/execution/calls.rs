//! What S3 needs of a ring: calls that apply once, versioning, rollbacks and uploads.

use std::time::Duration;

use keel_proof::call::{Action, CALL_RETENTION, Call, Effect};
use keel_proof::content::Content;
use keel_proof::upload::UploadId;
use keel_proof::*;

use crate::ring::*;

const DAY: u64 = 24 * 3600;
const DELETE: Action = Action::Delete { condition: Condition::Always };
const ERASED: Outcome = Outcome::Applied(Effect::Erased { was_delete: false });
const NO_UPLOAD: Outcome = Outcome::Refused(Refusal::NoUpload);

fn call(token: Option<&str>, action: Action) -> Op {
    Op::Call(Box::new(Call { token: token.map(|token| Hash::of("test", token)), alias: None, action }))
}

fn saving(size: usize, completes: Option<UploadId>) -> Action {
    let (condition, content) = (Condition::Always, Content::of_chunk(&vec![7; size]));
    Action::Save { condition, content, metadata: Metadata::new(), completes }
}

fn part(upload: UploadId, number: u16, size: usize) -> Action {
    Action::SavePart { upload, number, content: Content::of_chunk(&vec![7; size]), metadata: Metadata::new() }
}

fn roll_back(latest: u64, to: u64) -> Action {
    Action::RollBack { latest: VersionNumber(latest), to: VersionNumber(to) }
}

fn repeated(outcome: Outcome) -> Outcome {
    let Outcome::Applied(effect) = outcome else { panic!("{outcome:?}") };
    Outcome::Repeated(effect)
}

impl Ring {
    fn with_writer() -> Self {
        let mut ring = Self::with_project();
        ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
        ring
    }

    fn act(&mut self, path: &str, action: Action) -> Outcome {
        self.run(OWNER, file(path), call(None, action))
    }

    fn attempt(&mut self, token: &str, action: Action) -> Outcome {
        self.run(OWNER, file("a"), call(Some(token), action))
    }

    pub fn set(&mut self, setting: Setting) {
        assert_eq!(self.act("", Action::Configure(setting)), Outcome::Applied(Effect::Configured));
    }

    fn latest(&self, path: &str) -> Version {
        self.tip.state.latest(&file(path)).unwrap().unwrap()
    }

    fn begin(&mut self, path: &str) -> UploadId {
        match self.act(path, Action::BeginUpload { metadata: Metadata::new() }) {
            Outcome::Applied(Effect::UploadBegun(id)) => id,
            outcome => panic!("{outcome:?}"),
        }
    }

    /// The sizes of all the content that the collector would keep, in rising order.
    fn kept_sizes(&self) -> Vec<u64> {
        let everything = KeyRange::born_in(RingId(1));
        let (contents, _) = self.tip.state.contents(&everything, &Default::default(), 99_999).unwrap();
        let mut sizes = Vec::from_iter(contents.iter().map(|(_, content)| content.size));
        sizes.sort_unstable();
        sizes
    }
}

#[test]
fn the_attempts_of_a_call_have_one_effect_even_if_the_first_found_nothing_to_do() {
    let mut ring = Ring::with_project();
    let calls = [("delete", DELETE), ("erase", Action::Erase(VersionNumber(1))), ("save", saving(1, None))];
    let firsts = calls.clone().map(|(token, action)| ring.attempt(token, action));
    ring.put("a", 2);
    assert_eq!(calls.map(|(token, action)| ring.attempt(token, action)), firsts.map(repeated));
    assert_eq!(ring.numbers("a"), [2, 1]);

    let mut draft = ring.draft();
    let [first, second] =
        [(); 2].map(|()| draft.push(ring.entry(OWNER, file("a"), call(Some("race"), DELETE))).unwrap());
    assert_eq!(second, repeated(first));
}

#[test]
fn a_token_is_spent_only_for_its_author_and_its_file() {
    let mut ring = Ring::with_writer();
    for (author, path) in [(GUEST, "a"), (OWNER, "a"), (OWNER, "b")] {
        assert!(ring.run(author, file(path), call(Some("same"), saving(1, None))).is_applied());
    }
}

#[test]
fn a_cancelled_call_never_applies_but_one_that_was_recalled_or_in_conflict_may() {
    let mut ring = Ring::with_project();
    let cancelled = ring.attempt("late", Action::Cancel);
    assert_eq!(ring.attempt("late", saving(1, None)), repeated(cancelled));

    assert_eq!(ring.attempt("again", Action::Recall), OUTDATED);
    let conflict = ring.attempt("again", Action::Delete { condition: Condition::Version(VersionNumber(9)) });
    assert!(matches!(conflict, Outcome::Conflict { .. }));
    let saved = ring.attempt("again", saving(1, None));
    assert_eq!([Action::Recall, Action::Cancel].map(|ask| ring.attempt("again", ask)), [repeated(saved); 2]);
}

#[test]
fn a_cancellation_spends_a_token_but_only_a_success_spends_an_alias() {
    let mut ring = Ring::with_project();
    let mut attempt = |token: &str, action| {
        let [token, alias] = [token, "alias"].map(|name| Some(Hash::of("test", name)));
        ring.run(OWNER, file("a"), Op::Call(Box::new(Call { token, alias, action })))
    };
    let cancelled = attempt("first", Action::Cancel);
    assert_eq!(attempt("first", saving(1, None)), repeated(cancelled));
    let saved = attempt("second", saving(1, None));
    assert!(matches!(saved, Outcome::Applied(Effect::Version { .. })));
    assert_eq!(attempt("third", saving(1, None)), repeated(saved));
}

#[test]
fn a_delete_that_was_meant_for_an_unversioned_project_makes_no_marker() {
    let (mut ring, delete) =
        (Ring::with_project(), Action::DeleteUnversioned { condition: Condition::Always });
    ring.put("a", 1);
    assert!(ring.act("a", delete.clone()).is_applied());
    ring.set(Setting::Versioning(Versioning::Enabled));
    ring.put("a", 1);
    assert_eq!(ring.act("a", delete), OUTDATED);
}

#[test]
fn a_call_weighs_more_for_its_token_and_for_the_stored_records_that_it_changes() {
    let mut ring = Ring::with_project();
    let mut weigh =
        |token, action| keel_execution::weight(&ring.entry(OWNER, file("a"), call(token, action)));
    let plain = weigh(None, DELETE);
    assert!(weigh(Some("token"), DELETE) > plain + 1024);
    for action in [roll_back(2, 1), part(UploadId::default(), 1, 0), saving(0, Some(UploadId::default()))] {
        assert!(weigh(None, action) > plain + limits::METADATA_BYTES);
    }
}

#[test]
fn a_call_is_remembered_for_an_hour_by_both_halves_of_a_split_and_then_forgotten() {
    let mut lower = Ring::with_project();
    let first = lower.attempt("token", saving(1, None));
    assert_eq!(lower.split(Some("a")), DONE);
    let (mut upper, time) = (lower.child_ring(), lower.time);
    upper.beat(CALL_RETENTION.as_secs());
    assert_eq!(upper.attempt("token", saving(1, None)), repeated(first));

    let name = Hash::of("keel/call/1", &(public(OWNER), file("a"), Hash::of("test", "token")));
    let is_stored = |ring: &Ring| ring.tip.state.change().effect(&name, time).unwrap().is_some();
    assert!(is_stored(&upper));
    upper.beat(CALL_RETENTION.as_secs() / 2);
    assert!(!is_stored(&upper));
}

#[test]
fn only_an_owner_sets_versioning_or_removes_a_version_and_versioning_is_never_unset() {
    let mut ring = Ring::with_writer();
    let versioning = |state| Action::Configure(Setting::Versioning(state));
    ring.set(Setting::Versioning(Versioning::Enabled));
    (0..2).for_each(|_| _ = ring.put("a", 1));
    for action in [versioning(Versioning::Suspended), roll_back(2, 1), Action::Erase(VersionNumber(1))] {
        assert_eq!(ring.run(GUEST, file("a"), call(None, action)), DENIED);
    }
    assert_eq!(ring.act("", versioning(Versioning::Never)), INVALID);
}

#[test]
fn each_version_notes_the_state_that_it_was_made_in_and_the_files_null_version() {
    let mut ring = Ring::with_project();
    let noted =
        |ring: &Ring| (ring.latest("a").stack.versioning, ring.latest("a").null_version().map(|it| it.0));
    assert_eq!(ring.act("a", DELETE), Outcome::Applied(Effect::Nothing));
    ring.put("a", 1);
    assert_eq!(noted(&ring), (Versioning::Never, Some(1)));
    ring.set(Setting::Versioning(Versioning::Enabled));
    (0..2).for_each(|_| _ = ring.act("a", DELETE));
    assert_eq!((ring.numbers("a"), noted(&ring)), (vec![3, 2, 1], (Versioning::Enabled, Some(1))));
    ring.set(Setting::Versioning(Versioning::Suspended));
    ring.put("a", 1);
    // The null version that was replaced does not come back when its successor is removed.
    assert_eq!(ring.act("a", roll_back(4, 3)), ERASED);
    assert_eq!(noted(&ring), (Versioning::Enabled, Some(4)));
}

#[test]
fn a_rollback_evicts_nothing_takes_no_room_and_never_reuses_a_number() {
    let mut ring = Ring::with_project();
    ring.set(Setting::KeepVersions(Some(2)));
    [40, 20, 10].into_iter().for_each(|size| _ = ring.put("a", size));
    ring.set(Setting::Quota(Some(1)));
    assert_eq!([ring.act("a", roll_back(3, 2)), ring.act("a", roll_back(4, 1))], [ERASED; 2]);
    ring.set(Setting::Quota(None));
    ring.idle(2);
    assert_eq!((ring.numbers("a"), ring.latest("a").size()), (vec![5, 1], 40));
    let Ledger { files, live_bytes, old_versions, old_bytes, .. } = ring.ledger();
    assert_eq!((files, live_bytes, old_versions, old_bytes), (1, 40, 0, 0));
    assert_eq!(ring.tip.state.released_bytes(), Ok(30));

    assert_eq!([ring.put("a", 1), ring.put("a", 2)], [saved(6), saved(7)]);
    assert_eq!((ring.numbers("a"), ring.ledger().bytes()), (vec![7, 6, 1], 43));
    ring.put("a", 3);
    assert_eq!((ring.numbers("a"), ring.ledger().bytes()), (vec![8, 7, 6], 6));
}

#[test]
fn a_version_that_is_current_again_counts_towards_no_limit_and_shields_no_other() {
    let mut ring = Ring::with_project();
    (0..5).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.act("a", roll_back(5, 1)), ERASED);
    ring.set(Setting::KeepVersions(Some(2)));
    ring.beat(1);
    assert_eq!(ring.numbers("a"), [6, 4, 3, 1]);
}

/// What is kept under a limit of one old version, once version 1 has been current again after version 2.
fn kept_after_a_rollback(ruleset: Ruleset, is_limited_first: bool) -> Vec<u64> {
    let mut ring = Ring::with_project_under(ruleset);
    (0..3).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.act("a", roll_back(3, 1)), ERASED);
    ring.set(Setting::KeepVersions(is_limited_first.then_some(1)));
    assert!(ring.act("a", DELETE).is_applied());
    ring.set(Setting::KeepVersions(Some(1)));
    ring.beat(1);
    ring.numbers("a")
}

#[test]
fn the_limit_on_versions_drops_the_one_that_was_current_longest_ago() {
    for is_limited_first in [true, false] {
        assert_eq!(kept_after_a_rollback(Ruleset::NEWEST, is_limited_first), [5, 1]);
    }
}

#[test]
fn e5_the_second_rules_drop_the_lowest_number() {
    for is_limited_first in [true, false] {
        assert_eq!(kept_after_a_rollback(Ruleset::V1, is_limited_first), [5, 2]);
    }
}

#[test]
fn a_version_that_was_restored_under_earlier_rules_keeps_its_place() {
    let mut ring = Ring::with_project_under(Ruleset::V1);
    (0..3).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.act("a", roll_back(3, 1)), ERASED);
    ring.beat(1);
    (0..2).for_each(|_| _ = ring.put("a", 1));
    let raise = Op::RaiseRules { epoch: Epoch(0), ruleset: Ruleset::FIRST_LEVEL };
    assert_eq!(ring.run(IDENTITY, file(""), raise), DONE);
    for (limit, kept) in [(2, &[6, 5, 1][..]), (1, &[6, 5])] {
        ring.set(Setting::KeepVersions(Some(limit)));
        ring.beat(1);
        assert_eq!(ring.numbers("a"), kept);
    }
}

#[test]
fn n2_a_restored_version_is_held_only_by_snapshots_from_before_it_was_replaced() {
    for (saves_before, erased) in [(0, Outcome::Refused(Refusal::InSnapshot)), (1, DONE)] {
        let mut ring = Ring::with_project();
        (0..2).for_each(|_| _ = ring.put("a", 1));
        assert_eq!(ring.act("a", roll_back(2, 1)), ERASED);
        (0..saves_before).for_each(|_| _ = ring.put("a", 1));
        ring.snapshot("paper");
        (0..2).for_each(|_| _ = ring.put("a", 1));
        assert_eq!(ring.run(OWNER, file("a"), Op::Erase(VersionNumber(1))), erased);
    }
}

#[test]
fn an_erasure_does_not_prolong_the_version_before_it() {
    let mut ring = Ring::with_project();
    (0..2).for_each(|_| _ = ring.put("a", 1));
    ring.beat(29 * DAY);
    ring.put("a", 1);
    assert_eq!(ring.act("a", Action::Erase(VersionNumber(2))), ERASED);
    assert_eq!(ring.numbers("a"), [3, 1]);
    ring.beat(DAY);
    assert_eq!(ring.numbers("a"), [3]);
}

#[test]
fn a_sweep_spares_a_restored_version_that_its_own_batch_has_replaced() {
    for (ruleset, kept) in [(Ruleset::NEWEST, &[5, 1][..]), (Ruleset::V1, &[5, 2])] {
        let mut ring = Ring::with_project_under(ruleset);
        (0..3).for_each(|_| _ = ring.put("a", 1));
        assert_eq!(ring.act("a", roll_back(3, 1)), ERASED);
        ring.wait(Duration::from_secs(30 * DAY));
        ring.put("a", 1);
        assert_eq!(ring.numbers("a"), kept);
    }
}

#[test]
fn a_rollback_is_a_conflict_unless_both_its_versions_are_as_it_says() {
    let mut ring = Ring::with_project();
    (0..3).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.act("a", Action::Erase(VersionNumber(2))), ERASED);
    let conflict = Outcome::Conflict { latest: VersionNumber(3), live: true };
    assert_eq!([ring.act("a", roll_back(2, 1)), ring.act("a", roll_back(3, 2))], [conflict; 2]);
    assert_eq!([ring.act("a", roll_back(3, 1)), ring.act("a", roll_back(4, 1))], [ERASED, INVALID]);
    assert_eq!(ring.act("a", roll_back(4, 0)), ERASED);
    assert_eq!((ring.ledger().files, ring.kept_sizes()), (0, vec![]));
    assert_eq!((ring.put("a", 1), ring.numbers("a")), (saved(6), vec![6]));
}

#[test]
fn a_version_that_is_current_again_is_neither_erased_nor_expired_until_it_is_replaced() {
    let mut ring = Ring::with_project();
    (0..2).for_each(|_| _ = ring.put("a", 1));
    ring.put("b", 1);
    ring.put("b", 1);
    assert_eq!(ring.act("a", roll_back(2, 1)), ERASED);
    assert_eq!(ring.act("a", Action::Erase(VersionNumber(1))), Outcome::Refused(Refusal::Latest));
    (0..3).for_each(|_| ring.beat(40 * DAY));
    assert_eq!((ring.numbers("a"), ring.numbers("b")), (vec![3, 1], vec![2]));
    ring.put("a", 1);
    ring.beat(29 * DAY);
    assert_eq!(ring.numbers("a"), [4, 1]);
    ring.beat(DAY);
    assert_eq!(ring.numbers("a"), [4]);
}

#[test]
fn a_version_that_was_restored_past_others_ages_from_when_it_was_replaced_again() {
    let mut ring = Ring::with_project();
    (0..3).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.act("a", roll_back(3, 1)), ERASED);
    ring.beat(29 * DAY);
    ring.put("a", 1);
    ring.beat(25 * DAY);
    assert_eq!(ring.numbers("a").last(), Some(&1));
    ring.beat(6 * DAY);
    assert_eq!(ring.numbers("a"), [5]);
}

#[test]
fn a_restored_version_ages_from_its_second_replacement_under_the_second_rules_too() {
    let mut ring = Ring::with_project_under(keel_proof::Ruleset::V1);
    (0..3).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.act("a", roll_back(3, 1)), ERASED);
    ring.beat(29 * DAY);
    ring.put("a", 1);
    ring.beat(25 * DAY);
    assert_eq!(ring.numbers("a").last(), Some(&1));
}

#[test]
fn an_upload_is_completed_from_a_part_only_by_its_author_and_while_the_part_is_unchanged() {
    let mut ring = Ring::with_writer();
    let upload = ring.begin("a");
    let [replaced, latest] = [1, 2].map(|size| {
        assert!(ring.act("a", part(upload, 1, size)).is_applied());
        let found = ring.look_up(Query::Parts { key: file("a"), upload, from: 1, limit: 1 });
        let Found::Parts(Some(mut page)) = found else { panic!() };
        let Version { content, metadata, request, .. } = page.parts.remove(0);
        let (condition, content) = (Condition::Always, content.unwrap());
        Action::CompleteFromPart { condition, content, metadata, upload, number: 1, saved_by: request }
    });
    assert_eq!(ring.act("a", replaced), Outcome::Refused(Refusal::Outdated));
    assert_eq!(ring.run(GUEST, file("a"), call(None, latest.clone())), DENIED);
    assert!(ring.act("a", latest.clone()).is_applied());
    assert_eq!(ring.act("a", latest), Outcome::Refused(Refusal::Outdated));
    assert_eq!(ring.kept_sizes(), [2]);
}

#[test]
fn only_its_author_adds_to_an_upload_or_completes_it_and_an_owner_may_abort_it() {
    let mut ring = Ring::with_writer();
    let upload = ring.begin("a");
    for action in [part(upload, 1, 1), saving(1, Some(upload)), Action::AbortUpload(upload)] {
        assert_eq!(ring.run(GUEST, file("a"), call(None, action)), DENIED);
    }
    for aborter in [GUEST, OWNER] {
        let begun = ring.run(GUEST, file("a"), call(None, Action::BeginUpload { metadata: Metadata::new() }));
        let Outcome::Applied(Effect::UploadBegun(theirs)) = begun else { panic!("{begun:?}") };
        assert_eq!(ring.act("a", part(theirs, 1, 1)), DENIED);
        assert!(ring.run(aborter, file("a"), call(None, Action::AbortUpload(theirs))).is_applied());
    }
}

#[test]
fn a_quota_limits_the_number_of_uploads_and_of_empty_parts() {
    let mut ring = Ring::with_project();
    ring.set(Setting::Quota(Some(1)));
    let upload = ring.begin("a");
    let mut draft = ring.draft();
    for number in 1..400 {
        draft.push(ring.entry(OWNER, file("a"), call(None, part(upload, number, 0)))).unwrap();
    }
    ring.commit(draft);
    let (mut draft, begin) = (ring.draft(), Action::BeginUpload { metadata: Metadata::new() });
    for _ in 0..600 {
        assert!(draft.push(ring.entry(OWNER, file("b"), call(None, begin.clone()))).unwrap().is_applied());
    }
    ring.commit(draft);
    let refused = [begin, part(upload, 400, 0)].map(|action| ring.act("a", action));
    assert_eq!(refused, [Outcome::Refused(Refusal::Quota); 2]);
    assert!(ring.act("a", part(upload, 1, 0)).is_applied());
    assert!(ring.act("a", saving(0, Some(upload))).is_applied());
    assert_eq!(ring.ledger().upload_records, 600);
}

#[test]
fn an_upload_ends_once_in_a_completion_or_an_abort() {
    let mut ring = Ring::with_project();
    let (completed, aborted) = (ring.begin("a"), ring.begin("a"));
    assert_eq!(ring.act("b", saving(1, Some(completed))), NO_UPLOAD);
    assert!(ring.act("a", saving(1, Some(completed))).is_applied());
    assert!(ring.act("a", Action::AbortUpload(aborted)).is_applied());
    for upload in [completed, aborted] {
        for late in [saving(1, Some(upload)), Action::AbortUpload(upload), part(upload, 1, 1)] {
            assert_eq!(ring.act("a", late), NO_UPLOAD);
        }
    }
    assert_eq!(ring.numbers("a"), [1]);
}

#[test]
fn parts_are_kept_and_counted_until_their_own_upload_ends_and_completing_needs_no_more_room() {
    let mut ring = Ring::with_project();
    let [before, upload, after] = [(); 3].map(|()| {
        ring.wait(Duration::from_secs(1));
        ring.begin("a")
    });
    let mut draft = ring.draft();
    let parts = (1..=900).map(|number| part(upload, number, 1));
    for action in parts.chain([part(before, 10_000, 9), part(before, 10_000, 2), part(after, 1, 3)]) {
        if draft.is_closed() {
            ring.commit(draft);
            draft = ring.draft();
        }
        assert!(draft.push(ring.entry(OWNER, file("a"), call(None, action))).unwrap().is_applied());
    }
    ring.commit(draft);
    assert_eq!((ring.kept_sizes().len(), ring.ledger().bytes()), (902, 905));
    let Found::Parts(Some(page)) = ring.look_up(Query::Parts { key: file("a"), upload, from: 891, limit: 9 })
    else {
        panic!()
    };
    assert_eq!((page.parts.len(), page.next), (9, Some(900)));

    ring.set(Setting::Quota(Some(905)));
    assert_eq!(ring.act("a", part(upload, 901, 1)), Outcome::Refused(Refusal::Quota));
    assert_eq!(ring.act("a", part(upload, 10_001, 0)), INVALID);
    assert!(ring.act("a", saving(900, Some(upload))).is_applied());
    assert_eq!((ring.kept_sizes(), ring.ledger().bytes()), (vec![2, 3, 900], 905));
    ring.act("a", Action::AbortUpload(after));
    assert_eq!((ring.kept_sizes(), ring.ledger().bytes()), (vec![2, 900], 902));
}

#[test]
fn an_upload_and_a_restoration_go_with_their_file_in_a_split() {
    let mut lower = Ring::with_project();
    for (path, size) in [("a", 1), ("z", 10)] {
        let upload = lower.begin(path);
        lower.act(path, part(upload, 1, size));
        (0..2).for_each(|_| _ = lower.put(path, 2 * size));
        assert_eq!(lower.act(path, roll_back(2, 1)), ERASED);
    }
    assert_eq!(lower.split(Some("m")), DONE);
    let mut upper = lower.child_ring();
    for (half, from, path, size, next) in
        [(&mut lower, "", "a", 1, Some("m")), (&mut upper, "m", "z", 10, None)]
    {
        half.idle(3);
        let query = Query::Uploads { prefix: file(""), from: (from.into(), UploadId::default()) };
        let Found::Uploads(page) = half.look_up(query) else { panic!() };
        assert_eq!(Vec::from_iter(page.uploads.iter().map(|(path, _)| path)), [path]);
        assert_eq!(page.next.map(|(path, _)| path).as_deref(), next);
        assert_eq!((half.kept_sizes(), half.counted().bytes()), (vec![size, 2 * size, 2 * size], 3 * size));
        assert_eq!(half.counted().upload_records, 2);
    }
}

#[test]
fn no_mix_of_changes_drops_a_version_that_the_limit_on_versions_has_room_for() {
    const PATHS: [&str; 3] = ["a", "aa", "b"];
    let (mut ring, mut limit) = (Ring::with_project(), u64::MAX);
    // The versions in a file's history, newest first.
    let history = |ring: &Ring, path| ring.numbers(path).split_off(1);
    PATHS.iter().for_each(|path| _ = ring.put(path, 1));
    let mut last_current = std::collections::BTreeMap::new();
    for step in 0..1500u64 {
        last_current.extend(PATHS.map(|path| ((path, ring.latest(path).original_number().0), step)));
        let [kind, at, pick, ..] = Hash::of("dice", &step).0;
        let (path, other) = (PATHS[usize::from(at) % 3], PATHS[usize::from(at / 3) % 3]);
        let (latest, before) = (ring.latest(path), PATHS.map(|path| history(&ring, path)));
        let old = history(&ring, path).get(usize::from(pick % 4)).copied().unwrap_or(0);
        match (kind % 12, latest.content) {
            (0, _) => _ = ring.act(path, Action::Erase(VersionNumber(old))),
            (1 | 2, _) => _ = ring.act(path, roll_back(latest.number.0, old)),
            (3, _) => _ = ring.act(path, DELETE),
            (4, _) => {
                limit = u64::from(pick % 6);
                ring.set(Setting::KeepVersions(Some(limit)));
            }
            (5, Some(content)) if other != path => {
                let (from, to, replaces) = (path.into(), other.into(), ring.latest(other).number);
                let moved = Move { from, version: latest.number, content, to, replaces, path_tag: None };
                assert!(matches!(ring.run(OWNER, file(other), Op::Move(vec![moved])), Outcome::Saved(_)));
            }
            _ => _ = ring.put(path, 1),
        }
        ring.idle(2);
        for (path, before) in PATHS.into_iter().zip(before) {
            let (kept, current) = (history(&ring, path), ring.latest(path).original_number().0);
            assert_eq!(ring.tip.state.change().history_length(&file(path)).unwrap(), kept.len() as u64);
            let count = kept.iter().filter(|number| **number != current).count() as u64;
            assert!(count <= limit, "step {step}: {kept:?}");
            assert!(
                ring.latest(path).content.is_none() || ring.numbers(path).contains(&current),
                "step {step}"
            );
            // Only an erasure or a rollback may take a version while there is room.
            let has_lost = before.iter().any(|number| !kept.contains(number));
            assert!(!has_lost || count == limit || kind % 12 < 3, "step {step}: {before:?} to {kept:?}");
            let when = |number: &u64| last_current[&(path, *number)];
            let last_lost = before.iter().filter(|number| !kept.contains(number)).map(when).max();
            assert!(
                kind % 12 < 3 || kept.iter().all(|it| Some(when(it)) > last_lost),
                "step {step}: {kept:?}"
            );
        }
    }
    assert_eq!(ring.split(Some("aa")), DONE);
    for (mut half, paths) in [(ring.child_ring(), &PATHS[1..]), (ring, &PATHS[..1])] {
        half.idle(10);
        for path in PATHS {
            let length = if paths.contains(&path) { history(&half, path).len() as u64 } else { 0 };
            assert_eq!(half.tip.state.change().history_length(&file(path)).unwrap(), length, "{path}");
        }
    }
}
