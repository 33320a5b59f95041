//! The administrators give a project an owner.

use std::time::Duration;

use keel_proof::catalog::Project;
use keel_proof::*;

use crate::ring::*;

impl Ring {
    /// An order, good for a minute, that makes the guest an owner.
    pub fn takeover_of(&self, project: Project, signers: &[u32]) -> Op {
        self.takeover_through(GUEST, project, signers)
    }

    fn takeover_through(&self, submitter: u32, project: Project, signers: &[u32]) -> Op {
        let command = SetOwner {
            project,
            owner: public(GUEST),
            expires: self.time + Duration::from_secs(60),
            submitter: public(submitter),
        };
        let order = Order::new(self.rules.committee.cluster, Command::SetOwner(command));
        let order = signers.iter().fold(order, |order, signer| order.signed_by(&key(*signer)));
        let founding_summary = self.rules.directory.founding.founding_summary();
        Op::SetOwner(Box::new(ProvenOrder::new(founding_summary, Vec::new(), order)))
    }

    pub fn guests_right(&self) -> Option<Right> {
        self.tip.state.right(project().id, &public(GUEST)).unwrap()
    }

    fn owners_given(&self) -> Vec<PublicKey> {
        let (found, _) = self.tip.state.prove(&self.tip.header.range, &Query::Takeovers(file(""))).unwrap();
        let Found::Takeovers(takeovers) = found else { panic!("{found:?}") };
        takeovers.iter().map(|takeover| takeover.owner).collect()
    }
}

#[test]
fn a_takeover_needs_the_threshold_and_applies_to_its_own_project_alone() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(GUEST, file(""), ring.takeover_of(project(), &[ADMINISTRATORS[0], GUEST])), DENIED);
    let another = Project::new(RingId(1), "another", SiteId(0), 1, public(OWNER), 0);
    let renamed = Project { name: "harmless".into(), ..project() };
    for project in [another, renamed] {
        assert_eq!(ring.run(GUEST, file(""), ring.takeover_of(project, &ADMINISTRATORS)), INVALID);
    }
    assert_eq!((ring.guests_right(), ring.owners_given()), (None, Vec::new()));
    assert_eq!(ring.run(GUEST, file(""), ring.takeover_of(project(), &ADMINISTRATORS[..2])), DONE);
    assert_eq!((ring.guests_right(), ring.owners_given()), (Some(Right::Own), vec![public(GUEST)]));
}

#[test]
fn a_takeover_applies_once_and_its_note_stays() {
    let mut ring = Ring::with_project();
    let order = ring.takeover_of(project(), &ADMINISTRATORS);
    assert_eq!(ring.run(GUEST, file(""), order.clone()), DONE);
    assert_eq!(ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), None)] }), DONE);
    ring.run(GUEST, file(""), order);
    assert_eq!((ring.guests_right(), ring.owners_given()), (None, vec![public(GUEST)]));
}

#[test]
fn a_takeover_that_was_held_back_expires() {
    let mut ring = Ring::with_project();
    let order = ring.takeover_of(project(), &ADMINISTRATORS);
    ring.wait(Duration::from_secs(61));
    assert_eq!(ring.run(GUEST, file(""), order), OUTDATED);
}

#[test]
fn a_takeover_founds_no_project() {
    let mut ring = Ring::new(RingId(1));
    let outcome = ring.run(GUEST, file(""), ring.takeover_of(project(), &ADMINISTRATORS));
    assert_eq!(outcome, Outcome::Refused(Refusal::NoProject));
}

#[test]
fn a_revoked_key_is_given_no_right_by_an_owner_or_by_the_administrators() {
    let (mut ring, mut catalog) = (Ring::with_project(), Ring::catalog());
    assert_eq!(
        [catalog.publish(&[(1, user(GUEST, true))]), ring.import(catalog.fact(&user(GUEST, true)))],
        [DONE; 2]
    );
    assert_eq!(ring.run(OWNER, file(""), ring.takeover_through(OWNER, project(), &ADMINISTRATORS)), INVALID);
    let share = |right| Op::Share { grants: vec![(public(GUEST), right)] };
    assert_eq!(
        [Some(Right::Read), None].map(|right| ring.run(OWNER, file(""), share(right))),
        [INVALID, DONE]
    );
}

#[test]
fn a_project_notes_more_takeovers_than_one_value_of_the_map_can_hold() {
    let mut ring = Ring::with_project();
    for _ in 0..1000 {
        ring.wait(Duration::from_millis(1));
        assert_eq!(ring.run(GUEST, file(""), ring.takeover_of(project(), &ADMINISTRATORS)), DONE);
    }
    assert_eq!(ring.owners_given().len(), 1000);
}
