//! Groups: what their managers may do, and what right a member has.

use std::time::Duration;

use keel_proof::catalog::{Fact, Invitation, Record, invitation_key};
use keel_proof::group::{Group, INVITATION_LIFETIME, Inviter, Membership};
use keel_proof::reconciliation::{Register, Registered};
use keel_proof::*;

use crate::ring::*;

const MANAGER: u32 = 40;
const NEWCOMER: u32 = 41;
const TICKETS: [u32; 3] = [50, 51, 52];

fn lab(managers: &[u32], invitations: u32) -> Record {
    Record::Group(Group {
        name: "lab".into(),
        managers: managers.iter().copied().map(public).collect(),
        invitations,
    })
}

fn membership(user: u32, is_member: bool) -> Membership {
    Membership { group: Group::key_of("lab"), user: public(user), is_member }
}

impl Ring {
    /// A catalog in which the lab's manager has two invitations.
    fn with_lab() -> Self {
        let mut catalog = Self::catalog();
        assert_eq!(catalog.publish(&[(0, user(MANAGER, false)), (0, lab(&[MANAGER], 2))]), DONE);
        catalog
    }

    fn ask_catalog(&mut self, author: u32, op: Op) -> Outcome {
        self.run(author, Key::new(ProjectId::CATALOG, ""), op)
    }

    fn invitation(&self, manager: u32, ticket: u32) -> Invitation {
        let inviter = Some(Inviter { group: Group::key_of("lab"), manager: public(manager) });
        Invitation {
            ticket: public(ticket),
            name: "ada@lab".into(),
            expires: self.time + INVITATION_LIFETIME,
            inviter,
            appointment: None,
        }
    }

    fn enrol(&mut self, ticket: u32, offer: OfferedKey) -> Outcome {
        self.run(ticket, invitation_key("ada@lab"), Op::Enrol(offer))
    }

    /// A catalog in which the newcomer is ada@lab, and has a second invitation that is still open.
    fn with_spare_invitation() -> Self {
        let mut catalog = Self::with_lab();
        assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);
        assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), DONE);
        assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DONE);
        catalog
    }

    fn invite(&mut self, manager: u32, ticket: u32) -> Outcome {
        self.ask_catalog(manager, Op::Invite(self.invitation(manager, ticket).into()))
    }

    /// The manager puts the guest into the lab, or out of it.
    fn guest_in_lab(&mut self, is_member: bool) -> Fact {
        assert_eq!(self.ask_catalog(MANAGER, Op::SetMember(membership(GUEST, is_member))), DONE);
        self.fact(&Record::Membership(membership(GUEST, is_member)))
    }

    fn share_with_lab(&mut self, right: Right) {
        assert_eq!(
            self.run(OWNER, file(""), Op::Share { grants: vec![(Group::key_of("lab"), Some(right))] }),
            DONE
        );
    }

    fn right_of(&self, user: u32) -> Option<Right> {
        self.tip.state.right(project().id, &public(user)).unwrap()
    }
}

#[test]
fn a_manager_invites_no_more_users_than_were_allowed_and_they_join_the_group() {
    let mut catalog = Ring::with_lab();
    assert_eq!(
        TICKETS.map(|ticket| catalog.invite(MANAGER, ticket)),
        [DONE, DONE, Outcome::Refused(Refusal::Quota)]
    );
    assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER, TICKETS[1])), DONE);
    let mut ring = Ring::with_project();
    ring.share_with_lab(Right::Read);
    assert_eq!(ring.import(catalog.fact(&Record::Membership(membership(NEWCOMER, true)))), DONE);
    assert_eq!(ring.right_of(NEWCOMER), Some(Right::Read));
}

#[test]
fn an_invitation_that_was_held_up_does_not_undo_a_later_withdrawal() {
    let mut catalog = Ring::with_lab();
    let [held_up, again] = [0, 1].map(|index| catalog.invitation(MANAGER, TICKETS[index]));
    let planned = |catalog: &Ring, it: Invitation| {
        Op::Invite(it.into()).guarded(guard::Moment::of(&catalog.tip.header))
    };
    let held_up = planned(&catalog, held_up);
    for invitation in [again.clone(), again.ended()] {
        assert_eq!(catalog.ask_catalog(MANAGER, planned(&catalog, invitation)), DONE);
    }
    assert_eq!(catalog.ask_catalog(MANAGER, held_up), Outcome::Refused(Refusal::Overtaken));
}

#[test]
fn a_managers_invitation_is_bound_to_the_group_and_to_a_month_and_replaces_no_other() {
    let mut catalog = Ring::with_lab();
    assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);
    let sound = catalog.invitation(MANAGER, TICKETS[1]);
    let named = |name: &str| (Invitation { name: name.into(), ..sound.clone() }, INVALID);
    let names = ["ada", "ada@other", "ada@other@lab", "@lab", "\u{430}da@lab"].map(named);
    for (invitation, refusal) in names.into_iter().chain([
        (Invitation { expires: sound.expires + Duration::from_secs(1), ..sound.clone() }, INVALID),
        (Invitation { ticket: PublicKey([0; 32]), ..sound.clone() }, INVALID),
        (Invitation { ticket: public(TICKETS[0]), ..sound.clone() }, DENIED),
        (Invitation { inviter: None, ..sound.clone() }, DENIED),
    ]) {
        assert_eq!(catalog.ask_catalog(MANAGER, Op::Invite(invitation.into())), refusal);
    }
    assert_eq!(
        [GUEST, MANAGER].map(|author| catalog.ask_catalog(author, Op::Invite(sound.clone().into()))),
        [DENIED, DONE]
    );
}

#[test]
fn a_dismissed_or_revoked_manager_has_no_say_and_no_open_invitation() {
    for change in [(2, lab(&[], 9)), (1, user(MANAGER, true))] {
        let mut catalog = Ring::with_lab();
        assert_eq!([catalog.invite(MANAGER, TICKETS[0]), catalog.publish(&[change])], [DONE; 2]);
        assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DENIED);
        assert_eq!(catalog.ask_catalog(MANAGER, Op::SetMember(membership(GUEST, true))), DENIED);
        assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), DENIED);
    }
}

#[test]
fn an_invitation_enrols_only_a_key_that_agrees_to_it() {
    let mut catalog = Ring::with_lab();
    assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);
    let someone_elses = OfferedKey { key: public(NEWCOMER), ..offer(MANAGER, TICKETS[0]) };
    let offers = [someone_elses, offer(NEWCOMER, TICKETS[1]), offer(NEWCOMER, TICKETS[0])];
    assert_eq!(offers.map(|it| catalog.enrol(TICKETS[0], it)), [INVALID, INVALID, DONE]);
}

#[test]
fn a_new_invitation_ends_the_names_earlier_one() {
    let mut catalog = Ring::with_lab();
    assert_eq!([TICKETS[0], TICKETS[1]].map(|ticket| catalog.invite(MANAGER, ticket)), [DONE; 2]);
    assert_eq!(
        [TICKETS[0], TICKETS[1]].map(|ticket| catalog.enrol(ticket, offer(NEWCOMER, ticket))),
        [OUTDATED, DONE]
    );
}

#[test]
fn revoking_or_removing_a_user_ends_her_spare_invitation() {
    let left = membership(NEWCOMER, false);
    type Change<'a> = &'a dyn Fn(&mut Ring) -> Outcome;
    let changes: [(Change, _); 4] = [
        (&|catalog| catalog.publish(&[(1, user(NEWCOMER, true))]), OUTDATED),
        (&|catalog| catalog.publish(&[(1, Record::Membership(left))]), OUTDATED),
        (&|catalog| catalog.ask_catalog(MANAGER, Op::SetMember(left)), OUTDATED),
        (&|catalog| catalog.publish(&[(1, user(GUEST, true))]), DONE),
    ];
    for (change, outcome) in changes {
        let mut catalog = Ring::with_spare_invitation();
        assert_eq!(change(&mut catalog), DONE);
        assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER + 1, TICKETS[1])), outcome);
    }
}

#[test]
fn a_manager_withdraws_the_groups_invitation_with_no_allowance_left() {
    let mut catalog = Ring::with_spare_invitation();
    let withdrawal = Op::Invite(catalog.invitation(MANAGER, TICKETS[1]).ended().into());
    assert_eq!(
        [GUEST, MANAGER].map(|author| catalog.ask_catalog(author, withdrawal.clone())),
        [DENIED, DONE]
    );
    assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER + 1, TICKETS[1])), OUTDATED);
}

#[test]
fn a_manager_who_is_appointed_again_gets_no_invitation_back() {
    let mut catalog = Ring::with_lab();
    assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);
    assert_eq!(
        [(2, lab(&[], 1)), (3, lab(&[MANAGER], 1))].map(|change| catalog.publish(&[change])),
        [DONE; 2]
    );
    assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), OUTDATED);
    catalog.wait(Duration::from_secs(1));
    assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DONE);
    assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER, TICKETS[1])), DONE);
}

#[test]
fn a_dismissal_ends_only_the_earlier_invitations_whatever_the_clocks_showed() {
    for is_invited_under_wrong_clocks in [true, false] {
        let mut catalog = Ring::with_lab();
        let right = catalog.time;
        assert!(catalog.set_clocks(right + INVITATION_LIFETIME * 12));
        assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);
        assert!(!is_invited_under_wrong_clocks || catalog.set_clocks(right));
        assert_eq!([(2, lab(&[], 1)), (3, lab(&[MANAGER], 1))].map(|it| catalog.publish(&[it])), [DONE; 2]);
        assert!(catalog.set_clocks(right + Duration::from_secs(1)));
        assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), OUTDATED);
        assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DONE);
        assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER, TICKETS[1])), DONE);
    }
}

#[test]
fn an_expired_invitation_does_not_revive_when_the_clocks_fall_back() {
    let mut catalog = Ring::with_lab();
    let during = catalog.time + INVITATION_LIFETIME * 2;
    assert!(catalog.set_clocks(during + INVITATION_LIFETIME));
    assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);
    catalog.wait(INVITATION_LIFETIME + Duration::from_secs(2));
    assert!(catalog.set_clocks(during));
    assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), OUTDATED);
    assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DONE);
    assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER, TICKETS[1])), DONE);
}

#[test]
fn the_administrators_invitation_is_theirs_alone_and_ends_with_their_office() {
    let mut catalog = Ring::with_lab();
    let managers = catalog.invitation(MANAGER, TICKETS[0]);
    let theirs = Invitation { inviter: None, ..managers.clone() };
    let successors = Invitation { appointment: Some(Hash::default()), ..theirs.clone() };
    assert_eq!(
        [managers.clone(), successors, theirs.clone()]
            .map(|it| catalog.publish(&[(0, Record::Invitation(it.into()))])),
        [INVALID, INVALID, DONE]
    );
    assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DENIED);
    assert_eq!(catalog.ask_catalog(MANAGER, Op::Invite(managers.ended().into())), DENIED);

    let administrators = Administrators { keys: [public(ADMINISTRATORS[0])].into(), threshold: 1 };
    assert_eq!(catalog.publish(&[(1, Record::Administrators(administrators))]), DONE);
    assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), OUTDATED);
    let renewed = Invitation { appointment: catalog.directory().appointment(), ..theirs };
    assert_eq!(catalog.order(&ADMINISTRATORS[..1], &[(1, Record::Invitation(renewed.into()))]), DONE);
    assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), DONE);
}

#[test]
fn a_managers_invitations_outdate_no_order_and_an_order_still_applies_once() {
    let mut catalog = Ring::with_lab();
    let [dismissal, renewal] = [[(1, lab(&[], 0))], [(2, lab(&[MANAGER], 9))]];
    assert_eq!([catalog.invite(MANAGER, TICKETS[0]), catalog.publish(&dismissal)], [DONE; 2]);
    assert_eq!([catalog.publish(&dismissal), catalog.publish(&renewal)], [OUTDATED; 2]);
    assert_eq!(catalog.invite(MANAGER, TICKETS[1]), DENIED);
}

#[test]
fn an_order_that_leaves_the_allowance_alone_gives_back_no_invitation() {
    for (allowance, third) in [(2, Outcome::Refused(Refusal::Quota)), (1, DONE)] {
        let mut catalog = Ring::with_lab();
        assert_eq!([0, 1].map(|nth| catalog.invite(MANAGER, TICKETS[nth])), [DONE; 2]);
        assert_eq!(catalog.publish(&[(1, lab(&[MANAGER, GUEST], allowance))]), DONE);
        assert_eq!(catalog.invite(MANAGER, TICKETS[2]), third);
    }
}

#[test]
fn no_group_is_named_like_a_mail_domain() {
    let group = Group { name: "example.edu".into(), managers: [public(MANAGER)].into(), invitations: 1 };
    assert_eq!(Ring::catalog().publish(&[(0, Record::Group(group))]), INVALID);
}

#[test]
fn a_member_has_the_groups_right_until_removed_and_an_old_proof_does_not_bring_it_back() {
    let (mut catalog, mut ring) = (Ring::with_lab(), Ring::with_project());
    ring.share_with_lab(Right::Write);
    let (joined, left) = (catalog.guest_in_lab(true), catalog.guest_in_lab(false));
    for (fact, outcome) in [(&joined, saved(1)), (&left, DENIED), (&joined, DENIED)] {
        assert_eq!(ring.import(fact.clone()), DONE);
        assert_eq!(ring.run(GUEST, file("a"), save(Condition::Always, b"1")), outcome);
    }
    assert_eq!(ring.right_of(GUEST), None);
}

#[test]
fn a_group_makes_nobody_an_owner_and_gives_a_revoked_member_nothing() {
    let (mut catalog, mut ring) = (Ring::with_lab(), Ring::with_project());
    ring.share_with_lab(Right::Own);
    assert_eq!(ring.import(catalog.guest_in_lab(true)), DONE);
    assert_eq!(ring.run(GUEST, file(""), Op::Share { grants: vec![(public(OWNER), None)] }), DENIED);
    assert_eq!(ring.right_of(GUEST), Some(Right::Write));
    assert_eq!(
        [catalog.publish(&[(1, user(GUEST, true))]), ring.import(catalog.fact(&user(GUEST, true)))],
        [DONE; 2]
    );
    assert_eq!(ring.right_of(GUEST), None);
}

impl Ring {
    /// Imports pages until the ring is level with the catalog, as its members do.
    pub(crate) fn read_all_news_of(&mut self, catalog: &Self) {
        while self.news_watermark() < catalog.news_watermark() {
            assert_eq!(self.run(GUEST, file(""), catalog.news_after(self.news_watermark())), DONE);
        }
    }
}

#[test]
fn a_recovery_of_the_catalog_ends_no_membership_that_it_kept_and_brings_back_none_that_had_ended() {
    let cases: [(&[bool], &[bool], bool); 4] = [
        (&[true], &[], true),
        (&[true], &[false, true], true),
        (&[true], &[false], false),
        (&[true, false], &[true], false),
    ];
    for (past, lost, is_member) in cases {
        let ([mut catalog, recovered], mut ring) = (catalog_and_recovered(past), Ring::with_project());
        ring.share_with_lab(Right::Write);
        lost.iter().for_each(|is_member| _ = catalog.guest_in_lab(*is_member));
        ring.read_all_news_of(&catalog);
        ring.read_all_news_of(&recovered);
        assert_eq!(ring.right_of(GUEST).is_some(), is_member, "after {past:?}, and the lost {lost:?}");
    }
}

#[test]
fn a_ring_that_is_level_with_a_reconciled_catalog_has_each_member_whom_the_catalog_lists() {
    let ([mut catalog, mut recovered], mut ring) = (catalog_and_recovered(&[true]), Ring::with_project());
    let mut unaware = Ring::with_project();
    [&mut ring, &mut unaware].into_iter().for_each(|ring| ring.share_with_lab(Right::Write));
    catalog.guest_in_lab(false);
    ring.read_all_news_of(&catalog);
    ring.read_all_news_of(&recovered);
    assert_eq!(ring.register(Register::LostRemovals), [Registered::LostRemoval(membership(GUEST, true))]);
    assert_eq!(recovered.repair(Record::Membership(membership(GUEST, false))), DONE);
    for ring in [&mut ring, &mut unaware] {
        ring.read_all_news_of(&recovered);
        assert_eq!((ring.right_of(GUEST), ring.register(Register::LostRemovals)), (None, Vec::new()));
    }
}

#[test]
fn a_ring_shows_a_removal_that_the_catalog_lost_until_a_manager_decides_again() {
    for is_member in [false, true] {
        let ([mut catalog, mut recovered], mut ring) = (catalog_and_recovered(&[true]), Ring::with_project());
        let lost = |ring: &Ring| ring.tip.state.watermarks(project().id).unwrap().lost_removal;
        ring.share_with_lab(Right::Write);
        catalog.guest_in_lab(false);
        ring.read_all_news_of(&catalog);
        assert_eq!(lost(&ring), None);
        ring.read_all_news_of(&recovered);
        assert_eq!((lost(&ring), ring.right_of(GUEST)), (Some(membership(GUEST, true)), None));
        recovered.guest_in_lab(is_member);
        ring.read_all_news_of(&recovered);
        assert_eq!((lost(&ring), ring.right_of(GUEST).is_some()), (None, is_member));
    }
}

// Known issue LH3b.
#[test]
#[should_panic(expected = "any key is shown a member")]
fn q13_a_rings_watermarks_name_nobody() {
    let ([mut catalog, recovered], mut ring) = (catalog_and_recovered(&[true]), Ring::with_project());
    catalog.guest_in_lab(false);
    ring.read_all_news_of(&catalog);
    ring.read_all_news_of(&recovered);
    let query = Query::Watermarks(file(""));
    let proof = encode(&ring.evidence(&query).1);
    let names_her = proof.windows(32).any(|it| it == public(GUEST).0);
    assert!(query.project().is_some() || !names_her, "any key is shown a member");
}

/// Two catalogs with one past. The second stands for the first after a recovery that lost its later changes.
fn catalog_and_recovered(past: &[bool]) -> [Ring; 2] {
    let [catalog, recovered] = [(); 2].map(|()| {
        let mut catalog = Ring::with_lab();
        past.iter().for_each(|is_member| _ = catalog.guest_in_lab(*is_member));
        catalog
    });
    [catalog, recover(recovered)]
}

/// The administrators recover this catalog at its last header.
fn recover(mut recovered: Ring) -> Ring {
    let (ended, last) = (recovered.rules.committee.clone(), recovered.tip.header.clone());
    let next = Committee { ruleset: ended.ruleset, ..ended.successor(VIEW).recovering_from(last.hash()) };
    let order = Order::new(
        ended.cluster,
        Command::Recover { last: last.into(), next: next.clone().into(), position: None },
    );
    let order = order.signed_by(&key(ADMINISTRATORS[0])).signed_by(&key(ADMINISTRATORS[1]));
    let summary = recovered.rules.directory.founding.founding_summary();
    recovered.epoch_changes.push(EpochChange::Recovery(ProvenOrder::new(summary, Vec::new(), order).into()));
    recovered.rules.committee = next.into();
    recovered.wait(Duration::from_secs(1));
    recovered.commit(recovered.draft());
    recovered
}

#[test]
fn a_change_of_membership_reaches_a_ring_that_has_applied_changes_which_the_catalog_lost() {
    let cases: [(&[bool], &[bool]); 4] =
        [(&[], &[true]), (&[true], &[false, true]), (&[true, false], &[true]), (&[true], &[false])];
    for (past, lost) in cases {
        let ([mut catalog, mut recovered], mut ring) = (catalog_and_recovered(past), Ring::with_project());
        ring.share_with_lab(Right::Write);
        lost.iter().for_each(|is_member| _ = catalog.guest_in_lab(*is_member));
        assert_eq!(ring.run(GUEST, file(""), catalog.news_after(0)), DONE);

        let is_member = lost.last() == Some(&false);
        recovered.guest_in_lab(is_member);
        assert_eq!(ring.run(GUEST, file(""), recovered.news_after(0)), DONE);
        assert_eq!(ring.right_of(GUEST).is_some(), is_member, "after {past:?}, and the lost {lost:?}");
    }
}

#[test]
fn a_removal_from_a_group_that_the_catalog_lost_holds_until_a_manager_decides_otherwise() {
    let ([mut catalog, mut recovered], mut ring) = (catalog_and_recovered(&[true]), Ring::with_project());
    ring.share_with_lab(Right::Write);
    assert_eq!(ring.import(catalog.guest_in_lab(false)), DONE);
    assert_eq!(recovered.publish(&[(0, user(NEWCOMER, true))]), DONE);
    assert_eq!(ring.import(recovered.fact(&Record::Membership(membership(GUEST, true)))), DONE);
    assert_eq!(ring.run(GUEST, file(""), recovered.news_after(0)), DONE);
    assert_eq!(ring.right_of(GUEST), None);
}

/// `status` compares only the watermarks.
#[test]
fn a_ring_that_is_level_with_a_recovered_catalog_has_no_member_whom_the_catalog_lacks() {
    let ([mut catalog, mut recovered], mut ring) = (catalog_and_recovered(&[]), Ring::with_project());
    ring.share_with_lab(Right::Write);
    catalog.guest_in_lab(true);
    assert_eq!(ring.run(GUEST, file(""), catalog.news_after(0)), DONE);
    assert_eq!(recovered.publish(&[(0, user(NEWCOMER, true))]), DONE);
    ring.read_all_news_of(&recovered);
    assert_eq!(ring.right_of(GUEST), None, "she still has the group's right");
}

#[test]
fn a_recovery_of_the_catalog_that_loses_every_group_ends_their_memberships() {
    let (mut catalog, mut ring) = (Ring::with_lab(), Ring::with_project());
    ring.share_with_lab(Right::Write);
    catalog.guest_in_lab(true);
    ring.read_all_news_of(&catalog);
    assert_eq!(ring.right_of(GUEST), Some(Right::Write));
    ring.read_all_news_of(&recover(Ring::catalog()));
    assert_eq!(ring.right_of(GUEST), None, "she still has the group's right");
}

#[test]
fn a_jump_of_the_clocks_neither_revives_a_dismissed_managers_invitation_nor_ends_a_later_one() {
    for invites_during_the_jump in [true, false] {
        let mut catalog = Ring::with_lab();
        let (true_time, second) = (catalog.time, Duration::from_secs(1));
        let dismiss = |catalog: &mut Ring| {
            let version = catalog.tip.state.latest(&lab(&[], 0).key()).unwrap().unwrap().number.0;
            let changes = [(version, lab(&[], 1)), (version + 1, lab(&[MANAGER], 1))];
            assert_eq!(changes.map(|change| catalog.publish(&[change])), [DONE; 2]);
        };
        let invite = |catalog: &mut Ring| assert_eq!(catalog.invite(MANAGER, TICKETS[0]), DONE);

        catalog.time = true_time + Duration::from_secs(365 * 24 * 3600);
        if invites_during_the_jump {
            invite(&mut catalog)
        } else {
            dismiss(&mut catalog)
        }
        catalog.time = true_time + 60 * second;
        assert_eq!(catalog.publish(&[(0, user(60, false))]), DONE);
        catalog.wait(second);
        if invites_during_the_jump {
            dismiss(&mut catalog)
        } else {
            invite(&mut catalog)
        }
        let expected = if invites_during_the_jump { OUTDATED } else { DONE };
        assert_eq!(catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0])), expected);
    }
}

/// What becomes of an invitation from before a rotation, and of one from after it, in a catalog that was recovered first.
fn enrolments_around_a_rotation(ruleset: Ruleset) -> [Outcome; 2] {
    [false, true].map(|is_invited_afterwards| {
        let mut catalog = recover(Ring::catalog_under(ruleset));
        let invite = |catalog: &mut Ring| {
            let appointment = catalog.directory().rotations.values().last().map(Order::digest);
            let invitation =
                Invitation { inviter: None, appointment, ..catalog.invitation(MANAGER, TICKETS[0]) };
            assert_eq!(catalog.publish(&[(0, Record::Invitation(invitation.into()))]), DONE);
        };
        if !is_invited_afterwards {
            invite(&mut catalog);
        }
        let successors = Administrators { keys: [20, 21, 23].map(public).into(), threshold: 2 };
        assert_eq!(catalog.publish(&[(1, Record::Administrators(successors))]), DONE);
        if is_invited_afterwards {
            invite(&mut catalog);
        }
        catalog.enrol(TICKETS[0], offer(NEWCOMER, TICKETS[0]))
    })
}

#[test]
fn only_the_present_administrators_invitations_work_after_a_recovery_too() {
    assert_eq!(enrolments_around_a_rotation(Ruleset::NEWEST), [OUTDATED, DONE]);
}

#[test]
fn e5_enrolments_under_the_second_rules_replay_as_they_ran() {
    assert_eq!(enrolments_around_a_rotation(Ruleset::V1), [DONE, OUTDATED]);
}

#[test]
fn w27_only_a_manager_of_the_group_that_enrolled_her_ends_a_person() {
    let (mut catalog, mut ring) = (Ring::with_spare_invitation(), Ring::with_project());
    catalog.guest_in_lab(true);
    ring.share_with_lab(Right::Read);
    let end = |person| Op::EndPerson(public(person));
    assert_eq!(
        [catalog.ask_catalog(MANAGER, end(GUEST)), catalog.ask_catalog(GUEST, end(NEWCOMER))],
        [DENIED; 2]
    );
    ring.read_all_news_of(&catalog);
    assert_eq!([GUEST, NEWCOMER].map(|it| ring.right_of(it)), [Some(Right::Read); 2]);
    assert_eq!(catalog.ask_catalog(MANAGER, end(NEWCOMER)), DONE);
    ring.read_all_news_of(&catalog);
    assert_eq!([GUEST, NEWCOMER].map(|it| ring.right_of(it)), [Some(Right::Read), None]);
    assert_eq!(catalog.enrol(TICKETS[1], offer(NEWCOMER + 1, TICKETS[1])), OUTDATED);
}
