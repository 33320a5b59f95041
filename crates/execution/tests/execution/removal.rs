//! A project is removed from all its rings or from none, whatever its clients show the catalog and the rings.

use std::time::Duration;

use keel_proof::catalog::{Project, Record};
use keel_proof::removal::{FreezeProof, History, Progress, Removal};
use keel_proof::*;

use crate::ring::*;

const FROZEN: Outcome = Outcome::Refused(Refusal::Frozen);
const NO_PROJECT: Outcome = Outcome::Refused(Refusal::NoProject);
const READER: u32 = 32;

impl Ring {
    pub(crate) fn first_key(&self) -> Key {
        self.rules.committee.range.start.clone().max(file(""))
    }

    pub(crate) fn freeze(&mut self) -> Outcome {
        self.run(OWNER, self.first_key(), Op::Freeze(History::Erase))
    }

    pub(crate) fn touch(&mut self) -> Outcome {
        self.run(OWNER, file(&format!("{}a", self.first_key().path)), save(Condition::Always, b"x"))
    }

    pub(crate) fn proof(&self, author: u32) -> Box<FreezeProof> {
        Box::new(FreezeProof {
            project: project().id,
            ledger: self.evidence(&Query::Ledger(self.first_key())),
            right: self.evidence(&Query::Right(project().id, public(author))),
        })
    }

    pub(crate) fn remove(&mut self, author: u32, ring: &Ring) -> Outcome {
        self.run(author, name(), Op::Remove(ring.proof(author)))
    }

    pub(crate) fn cancel(&mut self, author: u32, ring: &Ring) -> Outcome {
        self.run(author, name(), Op::CancelRemoval(ring.proof(author)))
    }

    pub(crate) fn decision(&self) -> Op {
        Op::Import(self.fact(&Record::Removal(Removal::begin(project().id, 0))).into())
    }

    pub(crate) fn follow(&mut self, catalog: &Ring) -> Outcome {
        self.run(GUEST, self.first_key(), catalog.decision())
    }

    pub(crate) fn lists_the_project(&self) -> bool {
        self.tip.state.latest(&name()).unwrap().unwrap().content.is_some()
    }

    pub(crate) fn announce(&mut self, ring: &Ring) {
        let op = Op::Announce { ring: RingId(1), epoch_changes: ring.epoch_changes.clone() };
        assert_eq!(self.run(GUEST, name(), op), DONE);
    }
}

pub(crate) fn name() -> Key {
    catalog::project_key(&project().name)
}

/// The catalog, and the halves of an empty project in which the guest may write.
pub(crate) fn split_project() -> [Ring; 3] {
    let (mut catalog, mut lower) = (Ring::catalog(), Ring::with_project());
    let grants = vec![(public(GUEST), Some(Right::Write)), (public(READER), Some(Right::Read))];
    assert_eq!(lower.run(OWNER, file(""), Op::Share { grants }), DONE);
    assert_eq!(lower.split(Some("m")), DONE);
    let mut upper = lower.child_ring();
    catalog.announce(&lower);
    [&mut lower, &mut upper].into_iter().for_each(|half| half.idle(1));
    [catalog, lower, upper]
}

#[test]
fn a_project_is_removed_only_when_it_is_empty_and_for_good() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    (0..200).for_each(|_| _ = ring.touch());
    assert_eq!(ring.freeze(), Outcome::Refused(Refusal::NotEmpty));
    ring.run(OWNER, file("a"), Op::Delete { condition: Condition::Always });
    let careful = Op::Freeze(History::MustBeEmpty);
    assert_eq!(ring.run(OWNER, file(""), careful), Outcome::Refused(Refusal::HasHistory));
    assert_eq!([ring.freeze(), catalog.remove(OWNER, &ring), ring.follow(&catalog)], [DONE; 3]);

    ring.wait(Duration::from_secs(40 * 24 * 3600));
    ring.idle(1);
    let contents = ring.tip.state.contents(&ring.tip.header.range, &Default::default(), 999);
    assert_eq!(contents, Ok((Vec::new(), None)));
    assert_eq!(ring.tip.state.right(project().id, &public(OWNER)), Ok(None));
    assert_eq!(ring.import(Ring::catalog().fact(&Record::Project(project()))), OUTDATED);
    assert_eq!(ring.touch(), NO_PROJECT);

    // The name is free, and the id is not.
    assert_eq!(catalog.run(OWNER, name(), create(&Record::Project(project()))), INVALID);
    let next = Project::new(RingId(1), "survey", SiteId(0), 1, public(GUEST), 0);
    assert_eq!(catalog.run(GUEST, name(), create(&Record::Project(next))), saved(3));
}

#[test]
fn a_frozen_ring_refuses_every_change() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.freeze(), DONE);
    assert_eq!(ring.touch(), FROZEN);
    assert_eq!(ring.run(OWNER, file(""), Op::Configure(Vec::new())), FROZEN);
    assert_eq!(ring.split(Some("m")), DONE);
    assert_eq!(ring.child_ring().touch(), FROZEN);
}

#[test]
fn the_catalog_commits_only_when_frozen_rings_cover_the_project() {
    let [mut catalog, mut lower, mut upper] = split_project();
    assert_eq!(upper.freeze(), DONE);
    assert_eq!([catalog.remove(OWNER, &upper), catalog.remove(OWNER, &lower)], [INVALID; 2]);
    assert_eq!(lower.freeze(), DONE);
    assert_eq!(
        [catalog.remove(OWNER, &lower), catalog.remove(OWNER, &lower), lower.follow(&catalog)],
        [DONE; 3]
    );
    assert!(catalog.lists_the_project());
    assert_eq!(lower.touch(), FROZEN);

    assert_eq!([catalog.remove(OWNER, &upper), catalog.cancel(GUEST, &upper)], [DONE; 2]);
    assert!(!catalog.lists_the_project());
    for half in [&mut lower, &mut upper] {
        assert_eq!([half.follow(&catalog), half.follow(&catalog), half.touch()], [DONE, DONE, NO_PROJECT]);
    }
}

#[test]
fn a_freeze_that_was_cancelled_never_counts_again() {
    let [mut catalog, mut lower, mut upper] = split_project();
    assert_eq!([lower.freeze(), upper.freeze(), catalog.remove(OWNER, &lower)], [DONE; 3]);
    let old_proof = lower.proof(OWNER);
    assert_eq!(
        [catalog.cancel(GUEST, &lower), lower.follow(&catalog), lower.touch()],
        [DONE, DONE, saved(1)]
    );

    let cancelled = Outcome::Refused(Refusal::Cancelled);
    assert_eq!(catalog.remove(OWNER, &upper), cancelled);
    assert_eq!(catalog.run(OWNER, name(), Op::Remove(old_proof)), cancelled);
    assert_eq!(
        [upper.follow(&catalog), upper.freeze(), catalog.remove(OWNER, &upper)],
        [DONE, DONE, INVALID]
    );
    assert!(catalog.lists_the_project());
}

#[test]
fn an_old_cancellation_thaws_no_later_freeze() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    assert_eq!([ring.freeze(), catalog.cancel(OWNER, &ring), ring.follow(&catalog)], [DONE; 3]);
    assert_eq!([ring.freeze(), ring.follow(&catalog), ring.touch()], [DONE, DONE, FROZEN]);
}

#[test]
fn only_an_owner_commits_a_removal_and_only_a_writer_cancels_one() {
    let [mut catalog, mut lower, _] = split_project();
    assert_eq!(lower.freeze(), DONE);
    assert_eq!([catalog.remove(GUEST, &lower), catalog.cancel(READER, &lower)], [DENIED; 2]);
    assert_eq!(catalog.run(GUEST, name(), Op::Remove(lower.proof(OWNER))), DENIED);
    let another_name = catalog::user_key(&public(GUEST));
    assert_eq!(catalog.run(OWNER, another_name, Op::Remove(lower.proof(OWNER))), NO_PROJECT);
}

#[test]
fn the_catalog_believes_a_freeze_only_in_a_rings_announced_epoch() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    assert_eq!(ring.freeze(), DONE);
    let retired = ring.proof(OWNER);
    assert_eq!(ring.rekey(40), DONE);
    ring.idle(1);
    assert_eq!(catalog.remove(OWNER, &ring), OUTDATED);
    catalog.announce(&ring);
    assert_eq!(catalog.run(OWNER, name(), Op::Remove(retired)), OUTDATED);
    assert_eq!(catalog.remove(OWNER, &ring), DONE);
}

#[test]
fn the_catalogs_word_alone_erases_nothing() {
    let (mut catalog, mut forged) = (Ring::catalog(), Ring::with_project());
    assert_eq!([forged.freeze(), catalog.remove(OWNER, &forged)], [DONE; 2]);
    let mut ring = Ring::with_project();
    assert_eq!([ring.touch(), ring.follow(&catalog), ring.touch()], [saved(1), INVALID, saved(2)]);
}

/// After a recovery the catalog's word closes a project. It still takes an owner's new freeze to erase it.
#[test]
fn a_ring_whose_recovery_drops_a_freeze_can_finish_the_removal() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let kept = ring.tip.clone();
    assert_eq!([ring.freeze(), catalog.remove(OWNER, &ring)], [DONE; 2]);
    let next = ring.rules.committee.successor(View(0));
    ring.rules.committee = next.recovering_from(kept.header.hash()).into();
    ring.tip = kept;
    ring.idle(3);
    let is_kept = |ring: &Ring| {
        let query = Query::Standing(file(""), public(OWNER));
        ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0 != Found::Standing(None)
    };
    assert_eq!([ring.follow(&catalog), ring.follow(&catalog), ring.touch()], [DONE, DONE, NO_PROJECT]);
    assert_eq!(
        catalog.repair(Record::Removal(Removal {
            attempt: 1,
            progress: Progress::Committed,
            project: project().id
        })),
        DONE
    );
    assert_eq!(ring.follow(&catalog), DONE);
    assert!(is_kept(&ring), "the catalog's word alone has erased it");
    assert_eq!(
        [
            ring.freeze(),
            catalog.repair(Record::Removal(Removal {
                attempt: 2,
                progress: Progress::Committed,
                project: project().id
            }))
        ],
        [DONE; 2]
    );
    assert_eq!(ring.follow(&catalog), DONE);
    assert!(!is_kept(&ring));
}

#[test]
fn a_ring_that_still_counts_its_other_halfs_files_does_not_say_that_it_has_files() {
    for path in ["a", "z"] {
        let mut lower = Ring::with_project();
        lower.put(path, 1);
        assert_eq!(lower.split(Some("m")), DONE);
        let upper = lower.child_ring();
        let (mut full, mut empty) = if path == "a" { (lower, upper) } else { (upper, lower) };
        empty.time = empty.tip.header.time;
        assert_eq!(empty.freeze(), Outcome::Refused(Refusal::Shedding));
        empty.beat(1);
        assert_eq!([empty.freeze(), full.freeze()], [DONE, Outcome::Refused(Refusal::NotEmpty)]);
    }
}
