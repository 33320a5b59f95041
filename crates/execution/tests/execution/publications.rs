//! Rules U1 to U4: a publication makes all its changes in one block, or none.

use std::time::Duration;

use keel_proof::content::Content;
use keel_proof::limits::{OPEN_PUBLICATIONS, PUBLICATION_IDLE, PUBLISHED_CHANGES};
use keel_proof::publication::{Publish, Stage};
use keel_proof::state::Bookmark;
use keel_proof::*;

use crate::ring::*;
use crate::snapshots::sized;

const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Overtaken);
const SPANS_RINGS: Outcome = Outcome::Refused(Refusal::SpansRings);

fn stage(publication: RequestId, size: Option<usize>) -> Op {
    let content = size.map(|size| Content::of_chunk(&vec![7; size]));
    Op::Stage(Stage { publication, content, metadata: Metadata::new() }.into())
}

fn publish(publication: RequestId, changes: u32) -> Op {
    Op::Publish(Publish { publication, changes, era: Era(0) })
}

impl Ring {
    fn with_a_release() -> Self {
        Self::with_a_release_under(Ruleset::NEWEST)
    }

    fn with_a_release_under(ruleset: Ruleset) -> Self {
        let mut ring = Self::with_project_under(ruleset);
        ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
        [("d/a", 1), ("d/b", 2)].into_iter().for_each(|(path, size)| _ = ring.put(path, size));
        ring
    }

    pub fn begin_publication(&mut self, author: u32, folder: &str) -> RequestId {
        let entry = self.entry(author, file(folder), Op::BeginPublication);
        let id = entry.signed.request.id();
        assert_eq!(self.submit(entry), DONE);
        id
    }

    /// Stages a new `d/a` and `d/z`, and the delete of `d/b`.
    fn stage_next_release(&mut self) -> RequestId {
        let id = self.begin_publication(OWNER, "d/");
        for (path, size) in [("d/a", Some(10)), ("d/b", None), ("d/z", Some(20))] {
            assert_eq!(self.run(OWNER, file(path), stage(id, size)), DONE);
        }
        id
    }
}

#[test]
fn u3_nothing_shows_until_everything_does() {
    let mut ring = Ring::with_a_release();
    ring.set(Setting::KeepVersions(Some(0)));
    let (old, id) = (ring.present_files(), ring.stage_next_release());
    assert_eq!([stage(id, None), publish(id, 3)].map(|op| ring.run(GUEST, file("d/c"), op)), [DENIED; 2]);
    assert_eq!(ring.run(GUEST, file("d/"), Op::AbandonPublication(id)), DONE);
    assert_eq!(["d/a", "e"].map(|path| ring.run(OWNER, file(path), stage(id, None))), [INVALID; 2]);
    assert_eq!([2, 4].map(|count| ring.run(OWNER, file("d/"), publish(id, count))), [OUTDATED; 2]);
    assert_eq!((ring.present_files(), ring.counted().bytes()), (old, 33));

    let (moment, updates) = (ring.moment(), ring.tip.header.updates);
    assert_eq!([0, 1].map(|_| ring.run(OWNER, file("d/"), publish(id, 3))), [DONE, OVERTAKEN]);
    assert_eq!(ring.present_files(), sized(&[("d/a", 10), ("d/z", 20)]));
    assert_eq!((ring.numbers("d/a"), ring.counted().bytes(), ring.kept_contents().len()), (vec![2], 30, 2));
    assert_eq!(ring.tip.header.updates, updates + 1);
    let later_page = Query::ListAt {
        prefix: file("d/"),
        from: "d/b".into(),
        delimiter: None,
        deleted: false,
        limit: 9,
        moment,
    };
    assert_eq!(ring.look_up(later_page), Found::Torn);
}

#[test]
fn u3_a_change_that_is_staged_in_the_same_block_is_not_left_out() {
    let mut ring = Ring::with_a_release_under(Ruleset::V2);
    let (id, mut draft) = (ring.stage_next_release(), ring.draft());
    let outcomes =
        [stage(id, Some(5)), publish(id, 4)].map(|op| draft.push(ring.entry(OWNER, file("d/c"), op)));
    assert_eq!(outcomes, [Ok(DONE), Ok(OUTDATED)]);
    ring.commit(draft);
    assert_eq!((ring.run(OWNER, file("d/"), publish(id, 4)), ring.present_files().len()), (DONE, 3));
}

#[test]
fn e5_under_ruleset_3_a_publication_that_is_asked_for_early_is_asked_for_again() {
    let mut ring = Ring::with_a_release_under(Ruleset::V3);
    let (id, mut draft) = (ring.stage_next_release(), ring.draft());
    let outcomes =
        [stage(id, Some(5)), publish(id, 4)].map(|op| draft.push(ring.entry(OWNER, file("d/c"), op)));
    assert_eq!(outcomes, [Ok(DONE), Ok(OUTDATED)]);
    ring.commit(draft);
    assert_eq!(ring.run(OWNER, file("d/c"), publish(id, 4)), DONE);
}

#[test]
fn u3_a_publication_that_is_asked_for_early_makes_every_change_or_none() {
    let mut ring = Ring::with_a_release();
    let (id, mut draft) = (ring.stage_next_release(), ring.draft());
    let outcomes = [publish(id, 4), stage(id, Some(5)), publish(id, 4)]
        .map(|op| draft.push(ring.entry(OWNER, file("d/c"), op)));
    assert_eq!(outcomes, [Ok(OUTDATED), Ok(DONE), Ok(DONE)]);
    ring.commit(draft);
    assert_eq!(ring.present_files(), sized(&[("d/a", 10), ("d/c", 5), ("d/z", 20)]));
    assert_eq!(ring.counted().live_bytes, 35);
}

#[test]
fn u2_of_two_that_share_no_name_only_one_wins() {
    for folder in ["d/", "", "d/sub/"] {
        let mut ring = Ring::with_a_release();
        let (mine, theirs) = (ring.stage_next_release(), ring.begin_publication(GUEST, folder));
        ring.run(GUEST, file("d/sub/new"), stage(theirs, Some(4)));
        assert_eq!(ring.run(GUEST, file(folder), publish(theirs, 1)), DONE);
        assert_eq!((ring.run(OWNER, file("d/"), publish(mine, 3)), ring.counted().bytes()), (OVERTAKEN, 7));
    }
}

#[test]
fn u2_any_write_in_the_folder_ends_a_publication_and_no_other_does() {
    let action = call::Action::RollBack { latest: VersionNumber(1), to: VersionNumber(0) };
    let (new, roll_back) =
        (save(Condition::Always, b""), Op::Call(call::Call { token: None, alias: None, action }.into()));
    for (path, op, outcome) in
        [("d/new", new.clone(), OVERTAKEN), ("d/a", roll_back, OVERTAKEN), ("d2", new, DONE)]
    {
        let mut ring = Ring::with_a_release();
        let (id, mut draft) = (ring.stage_next_release(), ring.draft());
        assert!(draft.push(ring.entry(OWNER, file(path), op)).unwrap().is_applied());
        assert_eq!(draft.push(ring.entry(OWNER, file("d/"), publish(id, 3))), Ok(outcome));
        ring.commit(draft);
    }
}

#[test]
fn u1_staged_bytes_count_until_their_publication_ends() {
    let endings: [fn(&mut Ring, RequestId); 4] = [
        |ring, id| _ = ring.run(OWNER, file("d/"), Op::AbandonPublication(id)),
        |ring, _| _ = ring.begin_publication(OWNER, "d/"),
        |ring, _| (0..OPEN_PUBLICATIONS).for_each(|n| _ = ring.begin_publication(GUEST, &n.to_string())),
        |ring, _| ring.beat(120),
    ];
    for end in endings {
        let mut ring = Ring::with_a_release();
        ring.set(Setting::Quota(Some(35)));
        let id = ring.stage_next_release();
        assert_eq!(ring.run(OWNER, file("d/c"), stage(id, Some(3))), Outcome::Refused(Refusal::Quota));
        ring.beat((PUBLICATION_IDLE - Duration::from_secs(60)).as_secs());
        assert_eq!(ring.counted().bytes(), 33);
        end(&mut ring, id);
        assert_eq!(
            (ring.counted().bytes(), ring.kept_contents().len(), ring.tip.state.released_bytes()),
            (3, 2, Ok(30))
        );
        assert_eq!(ring.run(OWNER, file("d/"), publish(id, 3)), OVERTAKEN);
    }
}

#[test]
fn u3_a_split_refuses_only_the_publications_whose_folder_it_divides() {
    for (at, is_upper, outcome, bytes) in
        [("e", false, DONE, 33), ("d", true, DONE, 33), ("d/m", false, SPANS_RINGS, 3)]
    {
        let mut lower = Ring::with_a_release();
        let id = lower.stage_next_release();
        lower.split(Some(at));
        let mut halves = [lower.child_ring(), lower];
        halves.iter_mut().for_each(|ring| ring.idle(2));
        assert_eq!(halves[usize::from(!is_upper)].run(OWNER, file("d/"), publish(id, 3)), outcome);
        assert_eq!(halves[usize::from(!is_upper)].run(GUEST, file("d/"), Op::BeginPublication), outcome);
        halves.iter_mut().for_each(|ring| ring.beat(PUBLICATION_IDLE.as_secs()));
        assert_eq!(halves.iter().map(|ring| ring.counted().bytes()).sum::<u64>(), bytes);
    }
}

#[test]
fn u3_a_publication_does_not_outlive_a_recovery() {
    let mut ring = Ring::with_a_release();
    let (empty, id) = (ring.begin_publication(GUEST, "e/"), ring.stage_next_release());
    ring.lose_all_since(ring.tip.clone());
    assert_eq!(ring.run(GUEST, file("e/"), publish(empty, 0)), OVERTAKEN);
    // Rule T6: its versions would claim that their bytes were stored in the new era.
    assert_eq!(
        ring.run(OWNER, file("d/"), Op::Publish(Publish { publication: id, changes: 3, era: Era(1) })),
        OVERTAKEN
    );
}

#[test]
fn u4_a_walk_misses_no_content_whenever_it_is_published() {
    for published_at in 0..6 {
        let mut ring = Ring::with_a_release();
        let (id, mut marked, mut next) = (ring.stage_next_release(), Vec::new(), Some(Bookmark::default()));
        for step in 0.. {
            if step == published_at {
                assert_eq!(ring.run(OWNER, file("d/"), publish(id, 3)), DONE);
            }
            let Some(bookmark) = next else { break };
            let (walked, rest) = ring.tip.state.contents(&ring.tip.header.range, &bookmark, 1).unwrap();
            marked.extend(walked.into_iter().map(|(_, content)| content));
            next = rest;
        }
        assert!(ring.kept_contents().iter().all(|content| marked.contains(content)), "{published_at}");
    }
}

#[test]
fn u3_a_publication_is_bounded_and_a_large_one_ends_its_block() {
    for (label_bytes, expected) in [(0, PUBLISHED_CHANGES..=PUBLISHED_CHANGES), (4000, 3900..=4100)] {
        let mut ring = Ring::with_project();
        let (publication, mut count, mut outcome) = (ring.begin_publication(OWNER, ""), 0, DONE);
        let metadata = Metadata::from([("label".into(), vec![0; label_bytes].into())]);
        let op = Op::Stage(Stage { publication, content: Some(Content::of_chunk(b"")), metadata }.into());
        while outcome == DONE {
            let mut draft = ring.draft();
            while !draft.is_closed() && outcome == DONE {
                outcome = draft.push(ring.entry(OWNER, file(&count.to_string()), op.clone())).unwrap();
                count += u32::from(outcome == DONE);
            }
            ring.commit(draft);
            assert!(count <= *expected.end());
        }
        assert!(
            outcome == Outcome::Refused(Refusal::TooMuchToPublish) && expected.contains(&count),
            "{count}"
        );
        let (mut draft, entry) = (ring.draft(), ring.entry(OWNER, file(""), publish(publication, count)));
        assert!(keel_execution::weight(&entry) > 64 * keel_execution::ENTRY_WEIGHT);
        assert_eq!(draft.push(entry), Ok(DONE));
        assert!(draft.is_closed());
    }
}
