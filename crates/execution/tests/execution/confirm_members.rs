//! Rule W24: after a recovery that may have lost saves, a project is shared with nobody until its members are confirmed.

use std::time::Duration;

use keel_proof::catalog::{Project, Record};
use keel_proof::guard::Moment;
use keel_proof::snapshot::TakeSnapshot;
use keel_proof::*;

use crate::ring::*;

const UNCONFIRMED: Outcome = Outcome::Refused(Refusal::Unconfirmed);
const STRANGER: u32 = 32;

fn private() -> Project {
    let plain = Project::new(RingId(1), "trial", SiteId(0), 1, public(OWNER), 0);
    Project { id: plain.id.into_private(), ..plain }
}

fn share_with_guest() -> Op {
    Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] }
}

fn shared() -> Ring {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), share_with_guest()), DONE);
    ring
}

fn halves() -> [Ring; 2] {
    let mut first = shared();
    assert_eq!(first.split(Some("m")), DONE);
    let mut second = first.child_ring();
    first.idle(1);
    second.idle(1);
    [first, second]
}

fn confirmation(first: &Ring, second: &Ring) -> Op {
    Op::ConfirmMembers { eras: vec![(String::new(), first.era()), ("m".into(), second.era())] }
}

impl Ring {
    fn era(&self) -> Era {
        self.rules.committee.era
    }

    /// A lossy recovery, and the handover that reopens the ring.
    fn lose_and_reopen(&mut self) {
        self.recover_lossily();
        self.stand_in_for_a_recent_block();
        self.rules.committee = Committee { is_provisional: false, ..(*self.rules.committee).clone() }.into();
        self.idle(1);
    }

    /// Founds the project by a claim of this time.
    fn found_by_claim(&mut self, project: &Project, time: Time) {
        let (mut catalog, record) = (Self::catalog(), Record::Project(project.clone()));
        catalog.time = time;
        assert_eq!(catalog.run(OWNER, record.key(), create(&record)), saved(1));
        let first = Key::new(project.id, "");
        assert_eq!(self.run(OWNER, first.clone(), Op::Import(catalog.fact(&record).into())), DONE);
        assert_eq!(self.run(OWNER, first, share_with_guest()), DONE);
    }

    fn guest_has_her_right(&self, project: ProjectId) -> bool {
        self.tip.state.right(project, &public(GUEST)).unwrap().is_some()
    }

    fn confirm(&mut self, author: u32, project: ProjectId, era: Era) -> Outcome {
        self.run(author, Key::new(project, ""), Op::ConfirmMembers { eras: vec![(String::new(), era)] })
    }

    fn confirm_plain(&mut self, era: Era, signers: &[u32]) -> Outcome {
        let command = Command::ConfirmPlainProjects { ring: self.rules.committee.ring, era };
        let order = self.rules.directory.order(self.time, command);
        let order = signers.iter().fold(order, |order, signer| order.signed_by(&key(*signer)));
        let order = ProvenOrder::new(self.rules.directory.founding.founding_summary(), Vec::new(), order);
        self.run(STRANGER, self.rules.committee.range.start.clone(), Op::ConfirmPlainProjects(order.into()))
    }
}

#[test]
fn w24_only_owners_have_rights_and_no_snapshot_is_taken_until_an_owner_confirms_for_the_new_era() {
    let (mut ring, id) = (shared(), project().id);
    assert!(ring.guest_has_her_right(id));
    ring.lose_and_reopen();
    let take =
        Op::TakeSnapshot(TakeSnapshot { name: "v1".into(), eras: vec![(String::new(), ring.era())] }.into());
    assert!(!ring.guest_has_her_right(id));
    assert_eq!(ring.run(GUEST, file("a"), save(Condition::Always, b"x")), UNCONFIRMED);
    assert_eq!(ring.run(STRANGER, file("a"), save(Condition::Always, b"x")), DENIED);
    assert_eq!(ring.run(OWNER, file(""), take.clone()), UNCONFIRMED);
    assert!(ring.touch().is_applied());

    assert_eq!(
        [ring.confirm(GUEST, id, ring.era()), ring.confirm(OWNER, id, Era(0))],
        [UNCONFIRMED, OUTDATED]
    );
    assert!(!ring.guest_has_her_right(id));
    assert_eq!(ring.confirm(OWNER, id, ring.era()), DONE);
    assert!(ring.run(GUEST, file("a"), save(Condition::Always, b"x")).is_applied());
    assert_eq!(ring.run(OWNER, file(""), take), DONE);

    ring.lose_and_reopen();
    assert!(!ring.guest_has_her_right(id));
}

#[test]
fn w24_a_recovery_that_loses_nothing_closes_nothing_and_opens_nothing() {
    for has_lost_before in [false, true] {
        let mut ring = shared();
        if has_lost_before {
            ring.lose_and_reopen();
        }
        ring.rules.committee =
            ring.rules.committee.successor(VIEW).recovering_from(ring.tip.header.hash()).into();
        ring.idle(1);
        assert_eq!(ring.guest_has_her_right(project().id), !has_lost_before);
    }
}

#[test]
fn w24_the_administrators_confirm_plain_projects_only_and_a_private_one_takes_no_content() {
    let (mut ring, secret) = (shared(), Key::new(private().id, "a"));
    ring.found_by_claim(&private(), ring.time);
    ring.lose_and_reopen();
    assert_eq!(ring.confirm_plain(ring.era(), &ADMINISTRATORS[..1]), DENIED);
    assert_eq!(ring.confirm_plain(Era(0), &ADMINISTRATORS), OUTDATED);
    assert!(!ring.guest_has_her_right(project().id));
    assert_eq!(ring.confirm_plain(ring.era(), &ADMINISTRATORS), DONE);
    assert_eq!([project().id, secret.project].map(|it| ring.guest_has_her_right(it)), [true, false]);
    assert_eq!(ring.run(OWNER, secret.clone(), save(Condition::Always, b"x")), UNCONFIRMED);
    assert_eq!(ring.confirm(OWNER, secret.project, ring.era()), DONE);
    assert!(ring.run(GUEST, secret, save(Condition::Always, b"x")).is_applied());

    ring.lose_and_reopen();
    assert!(!ring.guest_has_her_right(project().id));
}

#[test]
fn w24_a_project_that_is_founded_afterwards_waits_only_if_it_was_claimed_before() {
    for is_claimed_before in [false, true] {
        let mut ring = shared();
        let before = ring.time;
        ring.lose_and_reopen();
        ring.wait(Duration::from_secs(1));
        ring.found_by_claim(&private(), if is_claimed_before { before } else { ring.time });
        assert_eq!(ring.guest_has_her_right(private().id), !is_claimed_before);
    }
}

#[test]
fn w24_the_loss_in_a_first_ring_closes_the_later_ones_and_only_an_owner_opens_them() {
    let ([mut first, mut second], id) = (halves(), project().id);
    first.lose_and_reopen();
    second.follow_log_of(&first);
    assert!(!second.guest_has_her_right(id));
    for ring in [&mut first, &mut second] {
        assert_eq!(ring.confirm_plain(ring.era(), &ADMINISTRATORS), DONE);
        assert!(!ring.guest_has_her_right(id));
    }
    let confirmation = confirmation(&first, &second);
    assert_eq!(first.run(OWNER, file(""), confirmation), DONE);
    second.follow_log_of(&first);
    assert!(first.guest_has_her_right(id) && second.guest_has_her_right(id));
    assert!(!second.watermark().differs);
}

#[test]
fn w24_a_later_ring_is_not_opened_by_a_confirmation_from_before_its_loss() {
    let ([mut first, mut second], id) = (halves(), project().id);
    let early = confirmation(&first, &second);
    assert_eq!(first.run(OWNER, file(""), early), DONE);
    second.lose_and_reopen();
    second.follow_log_of(&first);
    assert!(first.guest_has_her_right(id) && !second.guest_has_her_right(id));
    let late = confirmation(&first, &second);
    assert_eq!(first.run(OWNER, file(""), late), DONE);
    second.follow_log_of(&first);
    assert!(second.guest_has_her_right(id));
}

/// NR1.
#[test]
fn w24_a_recovery_key_makes_no_owner_until_the_members_are_confirmed() {
    let (mut ring, catalog) = (shared(), Ring::catalog());
    let grants = vec![(public(STRANGER), Some(Right::Recover))];
    assert_eq!(ring.run(OWNER, file(""), Op::Share { grants }), DONE);
    ring.lose_and_reopen();
    let recover = Op::Recover { owner: public(GUEST), enrolment: catalog.fact(&user(GUEST, false)).into() };
    assert_eq!(ring.run(STRANGER, file(""), recover.clone()), UNCONFIRMED);
    assert_eq!(ring.confirm(OWNER, project().id, ring.era()), DONE);
    assert_eq!(ring.run(STRANGER, file(""), recover), DONE);
}

#[test]
fn w8_no_earlier_decision_is_repeated_over_a_keyrings_entry() {
    let mut ring = shared();
    let before = guard::Moment::of(&ring.tip.header);
    let grants = Vec::from([OWNER, GUEST].map(|user| (public(user), Some(Right::Own))));
    assert_eq!(
        ring.run(OWNER, file(""), Op::AppendToKeyring { position: 0, entry: vec![1].into(), grants }),
        DONE
    );
    assert_eq!(
        ring.run(OWNER, file(""), share_with_guest().guarded(before)),
        Outcome::Refused(Refusal::Overtaken)
    );
    // An owner does not hold off her own removal in that way.
    assert_eq!(
        ring.run(GUEST, file(""), Op::Share { grants: vec![(public(OWNER), None)] }.guarded(before)),
        DONE
    );
}

#[test]
fn w8_a_repeated_lowering_keeps_its_date_and_a_gift_since_still_stands() {
    const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Overtaken);
    for (ruleset, of_the_later) in [(Ruleset::V3, OVERTAKEN), (Ruleset::V4, DONE)] {
        let mut ring = Ring::with_project_under(ruleset);
        assert_eq!(ring.run(OWNER, file(""), share_with_guest()), DONE);
        let epoch = ring.rules.committee.epoch;
        let lost = |height| Moment { epoch, height: Height(height) };
        ring.lose_and_reopen();
        let mut set = |right, seen| {
            ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), right)] }.guarded(seen))
        };
        assert_eq!(set(Some(Right::Read), lost(100)), DONE);
        assert_eq!(set(None, lost(99)), OVERTAKEN);
        assert_eq!(set(None, lost(101)), of_the_later);
        if of_the_later == DONE {
            assert_eq!(set(Some(Right::Write), lost(200)), DONE);
            assert_eq!(set(None, lost(300)), OVERTAKEN);
        }
    }
}
