//! A closed project keeps its versions and answers nobody, until an owner has it restored or erased (rule W18).

use std::time::Duration;

use keel_execution::Executed;
use keel_proof::catalog::{Project, Record, Restoration};
use keel_proof::removal::{History, Progress, Removal, Settlement};
use keel_proof::*;

use crate::removal::{name, split_project};
use crate::ring::*;

const NO_PROJECT: Outcome = Outcome::Refused(Refusal::NoProject);
const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Overtaken);

impl Ring {
    fn keep(&mut self) -> Outcome {
        self.run(OWNER, self.first_key(), Op::Freeze(History::Keep))
    }

    fn close(&mut self, ring: &Ring) -> Outcome {
        self.run(OWNER, name(), Op::Close(ring.proof(OWNER)))
    }

    fn settlement(&self, author: u32, restores: Option<Project>) -> Op {
        let standing = self.evidence(&Query::Standing(self.first_key(), public(author)));
        Op::Settle(Box::new(Settlement { project: project().id, standing, restores }))
    }

    fn old_versions(&self) -> u64 {
        self.tip.state.ledger(project().id).unwrap().old_versions
    }

    fn confirms(&self, record: &Option<Project>) -> bool {
        let standing = self.tip.state.change().standing(project().id, &public(OWNER)).unwrap();
        standing.unwrap().confirms(record.as_ref().unwrap())
    }

    /// Loses all that followed `kept`, and reads the catalog's log until it has reopened.
    fn go_back_to(&mut self, kept: Executed, catalog: &mut Ring) {
        self.tip = kept;
        self.recover_lossily();
        catalog.announce(self);
        self.read_all_news_of(catalog);
    }

    fn leave_a_deleted_file(&mut self) {
        assert_eq!(self.touch(), saved(1));
        let key = file(&format!("{}a", self.first_key().path));
        assert_eq!(self.run(OWNER, key, Op::Delete { condition: Condition::Always }), saved(2));
    }
}

fn restored(name: &str, closed_in: u64) -> Option<Project> {
    let restored = Some(Restoration { first_name: project().name, closed_in });
    Some(Project { name: name.into(), restored, ..project() })
}

/// The catalog, and the halves of a closed project, each of which keeps one old version.
fn closed_project() -> [Ring; 3] {
    let [mut catalog, mut lower, mut upper] = split_project();
    for half in [&mut lower, &mut upper] {
        half.leave_a_deleted_file();
        assert_eq!(half.keep(), DONE);
    }
    assert_eq!([catalog.close(&lower), catalog.close(&upper)], [DONE; 2]);
    assert_eq!([lower.follow(&catalog), upper.follow(&catalog)], [DONE; 2]);
    [catalog, lower, upper]
}

#[test]
fn a_closed_project_answers_nobody_and_comes_back_as_it_was() {
    let [mut catalog, mut lower, mut upper] = closed_project();
    let closing = catalog.decision();
    assert!(!catalog.lists_the_project());
    for half in [&mut lower, &mut upper] {
        assert_eq!([half.touch(), half.keep(), half.follow(&catalog)], [NO_PROJECT, NO_PROJECT, DONE]);
        assert_eq!(half.tip.state.right(project().id, &public(OWNER)), Ok(None));
    }
    assert_eq!(catalog.run(OWNER, name(), create(&Record::Project(project()))), INVALID);

    assert_eq!(catalog.run(OWNER, name(), lower.settlement(OWNER, restored("survey", 0))), DONE);
    assert!(catalog.lists_the_project());
    for half in [&mut lower, &mut upper] {
        assert_eq!([half.follow(&catalog), half.run(GUEST, half.first_key(), closing.clone())], [DONE; 2]);
        assert_eq!(half.tip.state.right(project().id, &public(GUEST)), Ok(Some(Right::Write)));
        assert_eq!((half.old_versions(), half.touch()), (1, saved(3)));
    }
    let last_owner_leaves = Op::Share { grants: vec![(public(OWNER), None)] };
    assert_eq!(lower.run(OWNER, file(""), last_owner_leaves), INVALID);
}

#[test]
fn a_closed_projects_versions_go_when_its_limit_says_and_no_sooner() {
    let [_, mut ring, _] = closed_project();
    for (days, kept) in [(29, 1), (5, 0)] {
        ring.wait(Duration::from_secs(days * 24 * 3600));
        ring.idle(3);
        assert_eq!(ring.old_versions(), kept);
    }
    let contents = ring.tip.state.contents(&ring.tip.header.range, &Default::default(), 999);
    assert_eq!(contents, Ok((Vec::new(), None)));
}

#[test]
fn only_an_owner_restores_a_project_and_only_under_one_free_name() {
    let [mut catalog, ring, _] = closed_project();
    let [as_guest, as_owner] = [GUEST, OWNER].map(|author| ring.settlement(author, restored("survey", 0)));
    assert_eq!(catalog.run(GUEST, name(), as_guest), DENIED);
    assert!(matches!(catalog.run(GUEST, name(), as_owner.clone()), DENIED | INVALID));

    let theirs = Project::new(RingId(1), "survey", SiteId(0), 1, public(GUEST), 0);
    assert_eq!(catalog.run(GUEST, name(), create(&Record::Project(theirs.clone()))), saved(3));
    assert_eq!(catalog.run(OWNER, name(), as_owner), OVERTAKEN);
    let hijack = Project { name: "mine".into(), ..theirs };
    let hijack = Project { restored: restored("", 0).unwrap().restored, ..hijack };
    for record in [Some(hijack), Some(project()), restored("old", 1), restored("Not A Name", 0)] {
        assert_eq!(catalog.run(OWNER, name(), ring.settlement(OWNER, record)), INVALID);
    }
    let settle = |catalog: &mut Ring, to| catalog.run(OWNER, name(), ring.settlement(OWNER, restored(to, 0)));
    assert_eq!([settle(&mut catalog, "old"), settle(&mut catalog, "older")], [DONE, OVERTAKEN]);

    // A plain claim cannot give a project a second name.
    let second = Record::Project(restored("second", 0).unwrap());
    assert_eq!(catalog.run(OWNER, second.key(), create(&second)), DENIED);
}

#[test]
fn a_closed_project_is_restored_or_erased_and_never_both() {
    for erasure_is_first in [true, false] {
        let [mut catalog, mut lower, mut upper] = closed_project();
        assert_eq!(lower.run(GUEST, file(""), Op::Freeze(History::Erase)), NO_PROJECT);
        assert_eq!([lower.freeze(), upper.freeze(), lower.follow(&catalog)], [DONE; 3]);
        let mut both = [restored("survey", 0), None].map(|record| lower.settlement(OWNER, record));
        both.rotate_left(erasure_is_first.into());
        assert_eq!(both.map(|op| catalog.run(OWNER, name(), op)), [DONE, OVERTAKEN]);
        assert_eq!(catalog.lists_the_project(), !erasure_is_first);
        for half in [&mut lower, &mut upper] {
            assert_eq!(half.follow(&catalog), DONE);
            let expected = if erasure_is_first { (0, NO_PROJECT) } else { (1, saved(3)) };
            assert_eq!((half.old_versions(), half.touch()), expected);
        }
    }
}

#[test]
fn the_catalogs_word_alone_erases_no_closed_project() {
    let [mut catalog, mut ring, _] = closed_project();
    assert_eq!([catalog.run(OWNER, name(), ring.settlement(OWNER, None)), ring.follow(&catalog)], [DONE; 2]);
    assert_eq!(ring.old_versions(), 1);
    let restore = ring.settlement(OWNER, restored("survey", 1));
    assert_eq!(
        [catalog.run(OWNER, name(), restore), ring.follow(&catalog), ring.touch()],
        [DONE, DONE, saved(3)]
    );
}

#[test]
fn a_freeze_that_keeps_versions_lets_no_commit_erase_them() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    ring.leave_a_deleted_file();
    // The owner's leave to erase was for an attempt that has been cancelled.
    assert_eq!([ring.freeze(), catalog.cancel(OWNER, &ring), ring.follow(&catalog)], [DONE; 3]);
    assert_eq!([ring.keep(), catalog.remove(OWNER, &ring), ring.follow(&catalog)], [DONE; 3]);
    assert_eq!((ring.old_versions(), ring.touch()), (1, NO_PROJECT));
    // Leave that comes after the decision needs another, or a restoration could be under way.
    assert_eq!([ring.freeze(), ring.follow(&catalog)], [DONE; 2]);
    assert_eq!(ring.old_versions(), 1);
}

#[test]
fn a_closed_project_splits_into_closed_halves() {
    let [mut catalog, mut lower, _] = closed_project();
    assert_eq!(lower.split(Some("b")), DONE);
    let mut middle = lower.child_ring();
    catalog.announce(&lower);
    [&mut lower, &mut middle].into_iter().for_each(|part| part.idle(3));
    assert_eq!(middle.touch(), NO_PROJECT);
    assert_eq!(catalog.run(OWNER, name(), lower.settlement(OWNER, restored("survey", 0))), DONE);
    assert_eq!([middle.follow(&catalog), middle.touch()], [DONE, saved(1)]);
}

fn close_and_restore(catalog: &mut Ring, ring: &mut Ring, record: &Option<Project>) -> Executed {
    assert_eq!([ring.keep(), catalog.close(ring), ring.follow(catalog)], [DONE; 3]);
    let closed = ring.tip.clone();
    let restore = ring.settlement(OWNER, record.clone());
    assert_eq!([catalog.run(OWNER, name(), restore), ring.follow(catalog)], [DONE; 2]);
    closed
}

/// The catalog's log has only the latest decision, which says nothing of a closing.
#[test]
fn w18_a_ring_that_has_lost_a_closing_and_a_restoration_confirms_only_the_new_name() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let (kept, renamed) = (ring.tip.clone(), restored("atoll", 0));
    close_and_restore(&mut catalog, &mut ring, &renamed);
    ring.go_back_to(kept, &mut catalog);
    assert_eq!([ring.confirms(&Some(project())), ring.confirms(&renamed)], [false, true]);
    assert!(ring.touch().is_applied());
}

#[test]
fn w18_a_ring_that_has_lost_a_restored_project_altogether_confirms_only_the_new_name() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let renamed = restored("atoll", 0);
    close_and_restore(&mut catalog, &mut ring, &renamed);
    let mut ring = Ring::new(RingId(1));
    ring.go_back_to(ring.tip.clone(), &mut catalog);
    assert_eq!(ring.import(catalog.fact(&Record::Project(renamed.clone().unwrap()))), DONE);
    assert_eq!([ring.confirms(&Some(project())), ring.confirms(&renamed)], [false, true]);
}

#[test]
fn w18_a_ring_that_has_lost_a_restoration_and_the_next_closing_confirms_one_name() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let second = restored("atoll", 0);
    let kept = close_and_restore(&mut catalog, &mut ring, &second);
    assert_eq!(ring.keep(), DONE);
    assert_eq!(catalog.run(OWNER, catalog::project_key("atoll"), Op::Close(ring.proof(OWNER))), DONE);
    ring.go_back_to(kept, &mut catalog);
    let closed_in = ring.tip.state.change().closure(project().id).unwrap().unwrap().attempt;
    let third = restored("lagoon", closed_in);
    let restore = ring.settlement(OWNER, third.clone());
    assert_eq!([catalog.run(OWNER, name(), restore), ring.follow(&catalog)], [DONE; 2]);
    assert_eq!([ring.confirms(&second), ring.confirms(&third)], [false, true]);
}

#[test]
fn w18_the_catalogs_word_alone_renames_no_project() {
    let (mut catalog, mut twin, mut ring) = (Ring::catalog(), Ring::with_project(), Ring::with_project());
    let renamed = restored("atoll", 0);
    close_and_restore(&mut catalog, &mut twin, &renamed);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.import(catalog.fact(&Record::Project(renamed.clone().unwrap()))), DONE);
    assert_eq!([ring.confirms(&Some(project())), ring.confirms(&renamed)], [true, false]);
}

/// A certificate of this decision, by whoever has the catalog's keys.
fn forged(attempt: u64, progress: Progress) -> Op {
    let (mut catalog, record) =
        (Ring::catalog(), Record::Removal(Removal { project: project().id, attempt, progress }));
    let mut state = catalog.tip.state.change();
    let version = Version { metadata: record.to_metadata(), ..state.latest(&name()).unwrap().unwrap() };
    state.add_version(&record.key(), None, &version).unwrap();
    catalog.set_state(state.finish().unwrap());
    catalog.decision()
}

fn recovered_ring() -> Ring {
    let mut ring = Ring::with_project();
    ring.go_back_to(ring.tip.clone(), &mut Ring::catalog());
    ring
}

/// A restoration needs a later attempt.
#[test]
fn w18_a_forged_decision_cannot_use_up_a_projects_attempts() {
    let mut ring = recovered_ring();
    assert_eq!(ring.run(GUEST, file(""), forged(u64::MAX, Progress::Closed)), INVALID);
    assert!(ring.touch().is_applied());
}

// Known issue KR12.
#[test]
#[should_panic(expected = "the project was closed")]
fn a_forged_decision_closes_no_project_of_a_ring_that_has_reopened() {
    let mut ring = recovered_ring();
    ring.run(GUEST, file(""), forged(0, Progress::Closed));
    assert!(ring.touch().is_applied(), "the project was closed");
}

// Known issue KR11.
#[test]
#[should_panic(expected = "the name can never be removed")]
fn a_project_that_is_restored_with_one_part_erased_can_be_removed_again() {
    let [mut catalog, mut lower, mut upper] = split_project();
    let kept = lower.tip.clone();
    assert_eq!([lower.freeze(), upper.freeze()], [DONE; 2]);
    assert_eq!(
        [catalog.remove(OWNER, &lower), catalog.remove(OWNER, &upper), upper.follow(&catalog)],
        [DONE; 3]
    );
    lower.go_back_to(kept, &mut catalog);
    assert_eq!(catalog.run(OWNER, name(), lower.settlement(OWNER, restored("survey", 0))), DONE);
    assert_eq!([lower.follow(&catalog), upper.follow(&catalog), lower.freeze()], [DONE; 3]);
    assert_eq!(upper.freeze(), DONE, "the name can never be removed");
}

/// An old block of the catalog holds a proof of the remover's right, with only the nodes that the first rules visited.
#[test]
fn a_removal_under_the_first_rules_replays() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    let grants = (100..400).map(|user| (public(user), Some(Right::Read))).collect();
    assert_eq!([ring.run(OWNER, file(""), Op::Share { grants }), ring.freeze()], [DONE; 2]);
    let mut proof = ring.proof(OWNER);
    let old = ring.evidence(&Query::RightUnderFirstRules(project().id, public(OWNER)));
    assert_ne!(proof.right.1, old.1);
    proof.right = old;
    let mut catalog = Ring::catalog_under(Ruleset::V0);
    assert_eq!([catalog.run(OWNER, name(), Op::Remove(proof)), ring.follow(&catalog)], [DONE; 2]);
    assert_eq!(ring.touch(), NO_PROJECT);
}

#[test]
fn n8_a_ring_has_the_catalog_keep_a_name_that_earlier_rules_freed() {
    for members in [1, 2] {
        let mut ring = Ring::with_project_under(Ruleset::NEWEST);
        let mut catalog = Ring::catalog_under(Ruleset::NEWEST);
        ring.leave_a_deleted_file();
        let keep = |project| Op::KeepName(project, Some(project.born_in()));
        assert_eq!(catalog.run(IDENTITY, name(), keep(project().id)), OVERTAKEN);
        assert_eq!([ring.keep(), catalog.close(&ring), ring.follow(&catalog)], [DONE; 3]);

        let other = Project::new(project().id.born_in(), "survey", project().home, 1, public(OWNER), 77);
        assert_eq!(catalog.run(IDENTITY, name(), keep(other.id)), OVERTAKEN);
        assert_eq!(catalog.run(OWNER, name(), keep(project().id)), DENIED);
        assert_eq!(catalog.run(IDENTITY, name(), Op::KeepName(project().id, None)), DENIED);
        for member in (0..members).chain([0]).rev() {
            catalog.run(IDENTITY + member, name(), keep(project().id));
        }
        let created = catalog.run(OWNER, name(), create(&Record::Project(other)));
        assert_eq!(created, if members == 2 { Outcome::Refused(Refusal::ProjectNameKept) } else { saved(3) });
    }
}
