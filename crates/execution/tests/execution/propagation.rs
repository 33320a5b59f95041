//! How a ring applies the catalog's log, and the log of a split project's first ring.

use keel_proof::catalog::Record;
use keel_proof::group::{Group, Membership};
use keel_proof::guard::Moment;
use keel_proof::limits::PAGE_NEWS;
use keel_proof::propagation::{CHANGE_BURST, CHANGE_PERIOD, ProjectChange, Watermark};
use keel_proof::*;

use crate::ring::*;

const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Overtaken);

impl Ring {
    fn found(&self, query: Query) -> Found {
        self.tip.state.prove(&self.tip.header.range, &query).unwrap().0
    }

    pub fn cap_at(&self, path: &str) -> Cap {
        let Found::Ledger(ledger) = self.found(Query::Ledger(file(path))) else { panic!() };
        ledger.cap
    }

    pub fn watermark(&self) -> Watermark {
        self.tip.state.watermarks(project().id).unwrap().project
    }

    pub fn news_watermark(&self) -> u64 {
        self.tip.state.watermarks(project().id).unwrap().news
    }

    pub fn change_after(&self, after: u64) -> Option<ProjectChange> {
        let Found::NextChange(change) = self.found(Query::NextChange { project: project().id, after }) else {
            panic!()
        };
        change
    }

    pub fn vouch(&mut self, author: u32, after: u64, change: &ProjectChange) -> Outcome {
        self.run(
            author,
            self.rules.committee.range.start.clone().max(file("")),
            Op::Vouch { after, change: change.clone() },
        )
    }

    /// Two members vouch for this change as the next.
    fn take(&mut self, change: &ProjectChange) {
        let after = self.watermark().number;
        assert_eq!([0, 1].map(|member| self.vouch(IDENTITY + member, after, change)), [DONE; 2]);
    }

    pub fn follow_log_of(&mut self, first: &Self) {
        while let Some(change) = first.change_after(self.watermark().number) {
            self.take(&change);
        }
    }

    /// The request that imports this catalog's page after this entry.
    pub fn news_after(&self, after: u64) -> Op {
        let (certificate, proof) = self.evidence(&Query::News { after });
        Op::ImportNews {
            after,
            answer: Answer { epoch_changes: self.epoch_changes.clone(), certificate, proof }.into(),
        }
    }

    /// A guarded change by someone who has seen the ring's last header.
    fn planned(&mut self, author: u32, op: Op) -> Entry {
        self.entry(author, file(""), op.guarded(Moment::of(&self.tip.header)))
    }

    fn decide(&mut self, author: u32, op: Op) -> Outcome {
        let entry = self.planned(author, op);
        self.submit(entry)
    }

    fn share_with_guest(&mut self, right: Option<Right>) {
        assert_eq!(self.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), right)] }), DONE);
    }
}

fn share(user: u32, right: Option<Right>) -> Op {
    Op::Share { grants: vec![(public(user), right)] }
}

fn halves() -> [Ring; 2] {
    let mut first = Ring::with_project();
    assert_eq!(first.split(Some("m")), DONE);
    let second = first.child_ring();
    [first, second]
}

fn guest_in_lab(is_member: bool) -> Record {
    Record::Membership(Membership { group: Group::key_of("lab"), user: public(GUEST), is_member })
}

/// A catalog with a group, and a ring whose project is shared with that group.
fn lab() -> [Ring; 2] {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    let group = Record::Group(Group { name: "lab".into(), managers: [].into(), invitations: 0 });
    assert_eq!(catalog.publish(&[(0, group)]), DONE);
    let grants = vec![(Group::key_of("lab"), Some(Right::Read))];
    assert_eq!(ring.run(OWNER, file(""), Op::Share { grants }), DONE);
    [catalog, ring]
}

#[test]
fn a_later_ring_applies_each_kind_of_change_in_the_first_rings_order() {
    let [mut first, mut second] = halves();
    let takeover = first.takeover_of(project(), &ADMINISTRATORS);
    assert_eq!(second.run(GUEST, file("m"), takeover.clone()), INVALID);
    assert_eq!(first.run(GUEST, file(""), takeover), DONE);
    let changes = [
        Op::AppendToKeyring { position: 0, entry: Blob::default(), grants: vec![(public(OWNER), None)] },
        Op::Configure(vec![Setting::KeepVersions(Some(2))]),
        Op::Configure(vec![Setting::Quota(Some(10))]),
    ];
    assert_eq!(changes.map(|op| first.run(GUEST, file(""), op)), [DONE; 3]);

    // By now the order has expired, and it still applies.
    second.wait(std::time::Duration::from_secs(3600));
    second.follow_log_of(&first);
    assert_eq!(second.watermark(), first.watermark());
    for (ring, path) in [(&first, ""), (&second, "m")] {
        let members = ring.found(Query::Members { key: file(path), from: PublicKey([0; 32]) });
        assert_eq!(
            members,
            Found::Members {
                members: vec![(public(GUEST), Right::Own)],
                revoked: vec![],
                devices: vec![],
                next: None
            }
        );
        let Found::Ledger(ledger) = ring.found(Query::Ledger(file(path))) else { panic!() };
        assert_eq!((ledger.settings.keep_versions, ledger.limit()), (Some(2), Some(10)));
        assert_eq!(ledger.share.unwrap().recount.number, first.watermark().number);
    }
}

#[test]
fn a_change_needs_the_word_of_more_than_f_members() {
    let [mut first, mut second] = halves();
    [Some(Right::Write), Some(Right::Read)].into_iter().for_each(|right| first.share_with_guest(right));
    let next = first.change_after(0).unwrap();
    let later = first.change_after(next.number).unwrap();
    assert_eq!(second.vouch(OWNER, 0, &later), DENIED);
    // The liar leaves a change out, and says so twice.
    let outcomes =
        [(3, &later), (3, &later), (0, &next)].map(|(n, change)| second.vouch(IDENTITY + n, 0, change));
    assert_eq!((outcomes, second.guests_right()), ([DONE; 3], None));
    assert_eq!((second.vouch(IDENTITY + 1, 0, &next), second.guests_right()), (DONE, Some(Right::Write)));
}

#[test]
fn a_delayed_copy_of_settings_or_rights_never_replaces_a_newer_one() {
    let [mut first, mut second] = halves();
    [Some(Right::Write), None].into_iter().for_each(|right| first.share_with_guest(right));
    second.follow_log_of(&first);
    let old = first.change_after(0).unwrap();
    assert_eq!([2, 3].map(|member| second.vouch(IDENTITY + member, 0, &old)), [OUTDATED; 2]);
    assert_eq!((second.guests_right(), second.watermark()), (None, first.watermark()));
}

/// Honest members vouch for whatever a stolen first ring certifies.
#[test]
fn a_stolen_first_ring_can_neither_make_up_a_change_nor_repeat_one() {
    let mut first = Ring::with_project();
    let share = || Op::Share { grants: vec![(public(GUEST), Some(Right::Own))] };
    let before_the_split = first.entry(OWNER, file(""), share());
    assert_eq!([first.submit(before_the_split.clone()), first.split(Some("m"))], [DONE; 2]);
    let (mut second, after_it) = (first.child_ring(), first.entry(OWNER, file(""), share()));
    assert_eq!(first.submit(after_it.clone()), DONE);
    first.share_with_guest(None);
    second.follow_log_of(&first);

    let by_the_thief = first.entry(GUEST, file(""), share()).signed;
    let forged = SignedRequest { request: first.request(OWNER, file(""), share()), ..by_the_thief.clone() };
    let elsewhere = first.entry(OWNER, Key::new(ProjectId(project().id.0 + 2), ""), share()).signed;
    for signed in [before_the_split.signed, after_it.signed, by_the_thief, forged, elsewhere] {
        let number = second.watermark().number + 1;
        let last = first.change_after(first.watermark().number - 1).unwrap();
        second.take(&ProjectChange { number, request: encode(&signed).into(), ..last });
        assert_eq!((second.guests_right(), second.watermark()), (None, Watermark { number, differs: true }));
    }
}

#[test]
fn a_revocation_that_arrives_first_does_not_stop_a_change_that_was_decided_before_it() {
    let ([mut first, mut second], mut catalog) = (halves(), Ring::catalog());
    let grants = vec![(public(GUEST), Some(Right::Read)), (public(32), Some(Right::Own))];
    assert_eq!(first.run(OWNER, file(""), Op::Share { grants }), DONE);
    assert_eq!(catalog.publish(&[(1, user(OWNER, true)), (1, user(GUEST, true))]), DONE);
    assert_eq!(second.run(GUEST, file("m"), catalog.news_after(0)), DONE);
    second.follow_log_of(&first);
    let rights = [OWNER, GUEST, 32].map(|user| second.tip.state.right(project().id, &public(user)).unwrap());
    assert_eq!(rights, [None, None, Some(Right::Own)]);
}

#[test]
fn a_change_after_a_recovery_reaches_a_ring_that_has_applied_changes_which_were_lost() {
    let ([mut first, mut second], [mut recovered, _]) = (halves(), halves());
    [Some(Right::Read), Some(Right::Write)].into_iter().for_each(|right| first.share_with_guest(right));
    second.follow_log_of(&first);
    assert_eq!(recovered.rekey(50), DONE);
    recovered.wait(std::time::Duration::from_secs(1));
    recovered.share_with_guest(None);
    second.follow_log_of(&recovered);
    assert_eq!(second.guests_right(), None);
}

#[test]
fn a_share_that_was_held_up_does_not_undo_a_later_removal() {
    // The removal may follow a second `share`, or find nothing to remove.
    for rights in [&[Some(Right::Write), None][..], &[None]] {
        let mut ring = Ring::with_project();
        let held_up = ring.planned(OWNER, share(GUEST, Some(Right::Write)));
        let of_another = ring.planned(OWNER, share(32, Some(Right::Write)));
        for right in rights {
            ring.wait(std::time::Duration::from_secs(1));
            assert_eq!(ring.decide(OWNER, share(GUEST, *right)), DONE);
        }
        let outcomes = [held_up, of_another].map(|entry| ring.submit(entry));
        assert_eq!(ring.guests_right(), None, "the late share has undone the removal");
        assert_eq!(outcomes, [OVERTAKEN, DONE]);
    }
}

#[test]
fn a_change_that_was_held_up_undoes_no_later_setting_and_no_takeover() {
    let [mut first, mut second] = halves();
    let keep = |count| Op::Configure(vec![Setting::KeepVersions(count)]);
    let held_up = [keep(Some(0)), share(GUEST, None)].map(|op| first.planned(OWNER, op));
    let takeover = first.takeover_of(project(), &ADMINISTRATORS);
    assert_eq!([first.run(GUEST, file(""), takeover), first.decide(GUEST, keep(Some(5)))], [DONE; 2]);
    assert_eq!(held_up.map(|entry| first.submit(entry)), [OVERTAKEN; 2]);
    second.follow_log_of(&first);
    assert_eq!(second.watermark(), first.watermark());
}

#[test]
fn a_change_of_a_group_that_was_held_up_undoes_neither_a_managers_later_one_nor_an_order() {
    for is_by_order in [false, true] {
        let (mut catalog, anywhere) = (Ring::catalog(), Key::new(ProjectId::CATALOG, ""));
        let group = Group { name: "lab".into(), managers: [public(OWNER)].into(), invitations: 0 };
        assert_eq!(
            [Record::Group(group), guest_in_lab(false)].map(|it| catalog.publish(&[(0, it)])),
            [DONE; 2]
        );
        let [add, remove] = [true, false].map(|is_member| {
            let membership = Membership { group: Group::key_of("lab"), user: public(GUEST), is_member };
            let op = Op::SetMember(membership).guarded(Moment::of(&catalog.tip.header));
            catalog.entry(OWNER, anywhere.clone(), op)
        });
        let removed =
            if is_by_order { catalog.publish(&[(1, guest_in_lab(false))]) } else { catalog.submit(remove) };
        assert_eq!([removed, catalog.submit(add)], [DONE, OVERTAKEN]);
    }
}

#[test]
fn a_guard_lets_no_owner_keep_her_right_and_tells_a_stranger_nothing() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.decide(OWNER, share(GUEST, Some(Right::Own))), DONE);
    assert_eq!(ring.run(32, file(""), share(GUEST, None).guarded(Moment::default())), DENIED);
    let removal = ring.planned(OWNER, share(GUEST, None));
    assert_eq!([ring.decide(GUEST, share(GUEST, Some(Right::Own))), ring.submit(removal)], [DONE; 2]);
}

#[test]
fn a_project_that_has_gone_to_a_child_ring_can_be_changed_again() {
    let mut parent = Ring::with_project();
    assert_eq!([parent.rekey(50), parent.decide(OWNER, share(GUEST, Some(Right::Read)))], [DONE; 2]);
    assert_eq!(parent.split(Some("")), DONE);
    let mut child = parent.child_ring();
    child.commit(child.draft());
    assert_eq!(child.decide(OWNER, share(GUEST, None)), DONE);
}

#[test]
fn an_owner_who_changes_a_split_project_too_often_only_has_to_wait() {
    let ([mut first, _], mut whole) = (halves(), Ring::with_project());
    let applied =
        |ring: &mut Ring| (0..50).filter(|_| ring.decide(OWNER, share(GUEST, None)) == DONE).count();
    assert_eq!([applied(&mut first), applied(&mut whole)], [CHANGE_BURST as usize, 50]);
    first.wait(CHANGE_PERIOD);
    assert_eq!(applied(&mut first), 1);
}

#[test]
fn an_owner_cannot_put_off_her_removal_from_the_later_rings() {
    let [mut first, mut second] = halves();
    first.share_with_guest(Some(Right::Own));
    (0..200).for_each(|_| _ = first.run(GUEST, file(""), Op::Configure(Vec::new())));
    first.share_with_guest(None);
    // Each round takes the members a read and a request, and all of her changes took the first ring no time.
    for _ in 0..100 {
        first.change_after(second.watermark().number).inspect(|change| second.take(change));
    }
    assert_eq!(second.guests_right(), None, "her removal waits behind her own changes");
}

#[test]
fn a_ring_says_that_it_differs_from_a_recovered_first_ring_for_as_long_as_it_does() {
    let ([mut first, mut second], [mut recovered, _]) = (halves(), halves());
    [&mut first, &mut recovered].into_iter().for_each(|ring| ring.share_with_guest(Some(Right::Own)));
    // The recovery loses the guest's removal, so she is an owner again, but only in the first ring.
    first.share_with_guest(None);
    second.follow_log_of(&first);
    assert_eq!(recovered.rekey(50), DONE);
    recovered.wait(std::time::Duration::from_secs(1));

    let lift = || Op::Configure(vec![Setting::KeepSeconds(None)]);
    let share = |user, right| Op::Share { grants: vec![(public(user), right)] };
    let steps = [
        (OWNER, share(32, Some(Right::Read)), true),
        (GUEST, lift(), true),
        // The rights are alike now, but the second ring still drops old versions.
        (OWNER, share(GUEST, None), true),
        (OWNER, lift(), false),
    ];
    for (step, (author, op, differs)) in steps.into_iter().enumerate() {
        assert_eq!(recovered.run(author, file(""), op), DONE);
        second.follow_log_of(&recovered);
        assert_eq!(second.watermark(), Watermark { differs, ..recovered.watermark() }, "step {step}");
    }
}

#[test]
fn rings_that_split_off_at_any_point_of_the_log_come_to_the_first_rings_result() {
    let [mut first, mut last] = halves();
    first.share_with_guest(Some(Right::Write));
    assert_eq!(first.split(Some("f")), DONE);
    let mut middle = first.child_ring();
    first.share_with_guest(Some(Right::Read));
    for (ring, path) in [(&mut middle, "f"), (&mut last, "m")] {
        while let Some(change) = first.change_after(ring.watermark().number) {
            let op = Op::Vouch { after: ring.watermark().number, change };
            assert_eq!([0, 1].map(|member| ring.run(IDENTITY + member, file(path), op.clone())), [DONE; 2]);
        }
        assert_eq!(ring.watermark(), first.watermark());
    }
}

#[test]
fn the_largest_change_of_a_split_project_can_be_passed_on() {
    let [mut first, mut second] = halves();
    let share =
        |count| Op::Share { grants: (0..count).map(|n| (public(100 + n), Some(Right::Read))).collect() };
    assert_eq!([1900, 1863].map(|count| first.run(OWNER, file(""), share(count))), [INVALID, DONE]);
    let change = first.change_after(0).unwrap();
    for member in 0..2 {
        let op = Op::Vouch { after: 0, change: change.clone() };
        assert_eq!(second.run(IDENTITY + member, file(&"m".repeat(1024)), op), DONE);
    }
    assert_eq!(second.watermark(), first.watermark());
}

#[test]
fn replaying_an_order_adds_nothing_to_the_log() {
    let [mut first, _] = halves();
    let order = first.takeover_of(project(), &ADMINISTRATORS);
    let ends = [(); 2].map(|()| (first.run(GUEST, file(""), order.clone()), first.watermark()).1);
    assert_eq!(ends[0], ends[1]);
}

#[test]
fn an_old_page_of_news_undoes_nothing_and_no_page_may_be_skipped() {
    let [mut catalog, mut ring] = lab();
    assert_eq!(catalog.publish(&[(0, guest_in_lab(true))]), DONE);
    let old = catalog.news_after(0);
    assert_eq!(catalog.publish(&[(1, guest_in_lab(false)), (0, user(32, true))]), DONE);
    assert_eq!(ring.run(GUEST, file(""), catalog.news_after(2)), OUTDATED);
    assert_eq!((ring.run(GUEST, file(""), old.clone()), ring.guests_right()), (DONE, Some(Right::Read)));
    assert_eq!([catalog.news_after(1), old].map(|page| ring.run(GUEST, file(""), page)), [DONE; 2]);
    assert_eq!((ring.guests_right(), ring.news_watermark()), (None, catalog.news_watermark()));
}

#[test]
fn a_record_that_changes_again_and_again_takes_one_entry_of_the_news() {
    let [mut catalog, mut ring] = lab();
    for version in 0..=2 * PAGE_NEWS as u64 {
        assert_eq!(catalog.publish(&[(version, guest_in_lab(version % 2 == 0))]), DONE);
    }
    assert_eq!(catalog.publish(&[(1, user(GUEST, true))]), DONE);
    assert_eq!(ring.run(GUEST, file(""), catalog.news_after(0)), DONE);
    assert_eq!((ring.guests_right(), ring.news_watermark()), (None, catalog.news_watermark()));
}

#[test]
fn a_long_log_of_news_is_imported_in_pages_that_fit_in_a_request() {
    let (mut catalog, mut ring) = (Ring::catalog(), Ring::with_project());
    for users in Vec::from_iter((100..1100).map(|number| (0, user(number, true)))).chunks(50) {
        assert_eq!(catalog.publish(users), DONE);
    }
    for _ in 0..1000_usize.div_ceil(PAGE_NEWS) {
        assert_eq!(ring.run(GUEST, file(""), catalog.news_after(ring.news_watermark())), DONE);
    }
    assert!((100..1100).all(|number| ring.tip.state.change().is_revoked(&public(number)).unwrap()));
}

// Known issue KH20d.
#[test]
#[should_panic(expected = "their removal waits behind")]
fn an_owner_with_many_keys_cannot_put_off_their_removal_from_the_later_rings() {
    let [mut first, mut second] = halves();
    let all = |right| Op::Share { grants: (100..110).map(|key| (public(key), right)).collect() };
    assert_eq!(first.run(OWNER, file(""), all(Some(Right::Own))), DONE);
    (0..200).for_each(|turn| _ = first.run(100 + turn % 10, file(""), Op::Configure(Vec::new())));
    assert_eq!(first.run(OWNER, file(""), all(None)), DONE);
    for _ in 0..100 {
        first.change_after(second.watermark().number).inspect(|change| second.take(change));
    }
    assert_eq!(second.watermark(), first.watermark(), "their removal waits behind their own changes");
}
