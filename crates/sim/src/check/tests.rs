//! Shows that the checkers can fail. Each test alters a correct history, and expects the matching violation.

use std::time::Duration;

use keel_client::core::Recency;
use keel_proof::{Condition, Found, Op, Outcome, Setting, VersionNumber};

use super::{history, numbers};
use crate::{Ask, CallId, Detail, Shape, Sim, Told};

const PLAIN: Recency = Recency::Within(Duration::MAX);

/// User 0 lists the empty project, saves a file twice, and reads it after each save.
struct Story {
    sim: Sim,
    saves: Vec<CallId>,
    reads: Vec<CallId>,
    empty_list: CallId,
}

impl Story {
    fn new() -> Self {
        let mut sim = Sim::new(0, Shape::tolerating(1), Detail::Nothing);
        let (file, mut saves, mut reads) = (sim.file("a"), Vec::new(), Vec::new());
        let empty_list = call(&mut sim, 0, Ask::List(file.project, PLAIN));
        for text in ["first", "second"] {
            saves.push(call(
                &mut sim,
                0,
                Ask::Save(file.clone(), text.as_bytes().to_vec().into(), Condition::Always),
            ));
            reads.push(call(&mut sim, 0, Ask::read(file.clone(), PLAIN)));
        }
        assert_eq!(sim.check(), Ok(()));
        Self { sim, saves, reads, empty_list }
    }

    fn told(&mut self, id: CallId) -> &mut Told {
        self.sim.history.calls[id.0].ended.as_mut().unwrap().1.as_mut().unwrap()
    }

    fn set_outcome(&mut self, id: CallId, outcome: Outcome) {
        let Told::Outcome(told) = self.told(id) else { panic!("not an update") };
        told.value = outcome;
    }

    /// Makes a new call, and replaces its answer with the answer to the call `old`.
    fn replay(&mut self, old: CallId, user: usize, ask: Ask) {
        let new = call(&mut self.sim, user, ask);
        *self.told(new) = self.told(old).clone();
    }

    /// The promise that the checkers find broken, if any.
    fn broken(&self) -> Option<&'static str> {
        history(&self.sim.history).err().map(|violation| violation.promise)
    }
}

fn call(sim: &mut Sim, user: usize, ask: Ask) -> CallId {
    let id = sim.ask(user, ask);
    sim.wait(id);
    id
}

#[test]
fn two_saves_with_one_number() {
    let mut story = Story::new();
    story.set_outcome(story.saves[1], Outcome::Saved(VersionNumber(1)));
    assert_eq!(story.broken(), Some("one order of versions"));
}

#[test]
fn only_a_file_at_risk_may_have_a_count_twice_and_only_in_two_eras() {
    for (number, is_at_risk, holds) in
        [(1, true, false), (1_000_000_001, false, false), (1_000_000_001, true, true)]
    {
        let mut story = Story::new();
        story.set_outcome(story.saves[1], Outcome::Saved(VersionNumber(number)));
        assert_eq!(numbers(&story.sim.history, |_| is_at_risk).is_ok(), holds);
    }
}

#[test]
fn altered_bytes() {
    let mut story = Story::new();
    let Told::Found(_, bytes) = story.told(story.reads[0]) else { panic!("not a read") };
    *bytes = b"firsT".to_vec().into();
    assert_eq!(story.broken(), Some("only genuine data"));
}

#[test]
fn a_retry_that_applies_again_or_is_told_otherwise() {
    for outcome in
        [Outcome::Saved(VersionNumber(3)), Outcome::Conflict { latest: VersionNumber(2), live: true }]
    {
        let mut story = Story::new();
        let retry = call(&mut story.sim, 0, Ask::Retry(story.saves[0]));
        assert_eq!(story.broken(), None);
        story.set_outcome(retry, outcome);
        assert_eq!(story.broken(), Some("at most once"));
    }
}

#[test]
fn a_save_whose_condition_did_not_hold() {
    for wrong in [Condition::Absent, Condition::Version(VersionNumber(0))] {
        let mut story = Story::new();
        let Ask::Save(_, _, condition) = &mut story.sim.history.calls[story.saves[1].0].ask else { panic!() };
        *condition = wrong;
        assert_eq!(story.broken(), Some("conditions hold"));
    }
}

#[test]
fn an_old_answer_to_its_own_user_or_to_a_fresh_read() {
    let fresh = "fresh reads and updates see every save";
    for (user, recency, broken) in
        [(0, PLAIN, Some("never backward")), (1, Recency::Fresh, Some(fresh)), (1, PLAIN, None)]
    {
        let mut story = Story::new();
        story.replay(story.reads[0], user, Ask::read(story.sim.file("a"), recency));
        assert_eq!(story.broken(), broken);

        let mut story = Story::new();
        story.replay(story.empty_list, user, Ask::List(story.sim.projects[0], recency));
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_saved_version_said_not_to_exist() {
    let mut story = Story::new();
    let (key, version) = (story.sim.file("a"), Some(VersionNumber(2)));
    let read = call(&mut story.sim, 0, Ask::Read { key, version, range: 0..0, recency: PLAIN });
    let Told::Found(found, _) = story.told(read) else { panic!("not a read") };
    found.value = Found::Version(None);
    assert_eq!(story.broken(), Some("never backward"));
}

#[test]
fn a_version_said_to_be_gone_before_the_limits_allow() {
    let early = Some("no version expires early");
    // Only user 0 is an owner.
    for (user, keep_seconds, keep_versions, broken) in [
        (0, None, Some(0), None),
        (1, None, Some(0), early),
        (0, None, Some(1), early),
        (0, Some(60), None, early),
    ] {
        let mut story = Story::new();
        let (key, settings) = (
            story.sim.file("a"),
            vec![Setting::KeepSeconds(keep_seconds), Setting::KeepVersions(keep_versions)],
        );
        call(&mut story.sim, user, Ask::Administer(key.clone(), Op::Configure(settings)));
        let version = Some(VersionNumber(1));
        let read = call(&mut story.sim, 0, Ask::Read { key, version, range: 0..0, recency: PLAIN });
        let Told::Found(found, _) = story.told(read) else { panic!("not a read") };
        found.value = Found::Gone(VersionNumber(1));
        assert_eq!(story.broken(), broken);
    }
}
