//! Rule L10: credit, refusals and a save's one deadline.

use std::time::Duration;

use keel_client::core::Operation;
use keel_client::{Error, SignedUpdate};
use keel_proof::ServerId;
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::{Declined, Reply, Wait};
use keel_wire::{Message, Tag};

use crate::ring::{HOME, Ring, owner, save_op};
use crate::stage::{PATIENCE, Stage};
use crate::updates::{LEADER, MEMBERS, answer, order, witnessed};

const SECOND: Duration = Duration::from_secs(1);

fn busy_for(full_for: Duration) -> Reply {
    Reply::Declined(Declined::Busy(Wait::new(SECOND, full_for)))
}

fn overloaded() -> Reply {
    busy_for(20 * SECOND)
}

fn staged(is_gateway: bool) -> (Ring, Stage) {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.core.cluster_view().is_gateway = is_gateway;
    stage.pass_time(30 * SECOND);
    (ring, stage)
}

impl Stage {
    fn save_another(&mut self, ring: &Ring) -> SignedUpdate {
        let (op, bytes) = (save_op(b"one"), b"one".to_vec().into());
        let prepared = self.session.prepare(self.now.time, self.tag.0, ring.key("a"), op, bytes).unwrap();
        self.start_another(Operation::Update(prepared.clone()));
        prepared
    }

    /// For this long, these members give this reply to whatever they are sent. Returns who was sent anything.
    fn replying(&mut self, members: &[u32], reply: &Reply, time: Duration) -> Vec<u32> {
        let (until, last, mut all) = (self.now.instant + time, self.tag, Vec::new());
        while self.now.instant < until {
            for (to, message) in self.sent() {
                all.push(to.0);
                if let Message::Consensus(
                    ToConsensus::Submit { reply_to, .. } | ToConsensus::Offer { reply_to, .. },
                ) = message
                    && members.contains(&to.0)
                {
                    self.tag = reply_to.tag;
                    self.reply(to, reply.clone());
                }
            }
            self.pass_time(SECOND / 10);
        }
        self.tag = last;
        all
    }
}

#[test]
fn a_save_that_the_members_have_kept_is_not_offered_to_them_again_before_their_time() {
    let (ring, mut stage) = staged(false);
    stage.save(&ring);
    let kept = Reply::Kept(Wait::new(3 * SECOND, Duration::ZERO));
    assert_eq!(stage.replying(&MEMBERS, &kept, 3 * SECOND), [0, 10]);
}

#[test]
fn a_kept_save_whose_answer_is_lost_is_asked_for_again_when_the_members_time_is_up() {
    let (ring, mut stage) = staged(false);
    for _ in 0..20 {
        stage.save_another(&ring);
        stage.replying(&MEMBERS, &Reply::Kept(Wait::new(3 * SECOND, Duration::ZERO)), SECOND);
        let asked = stage.replying(&[], &overloaded(), Duration::from_millis(2500));
        assert!(!asked.is_empty(), "the save was not asked for again");
        stage.core.cancel(stage.tag);
        stage.sent();
    }
}

/// By then the client's own pauses have grown.
#[test]
fn a_save_that_was_kept_twice_is_asked_for_again_when_the_second_time_is_up() {
    let (ring, mut stage) = staged(false);
    for _ in 0..20 {
        stage.save_another(&ring);
        stage.replying(&MEMBERS, &Reply::Kept(Wait::new(3 * SECOND, Duration::ZERO)), 4 * SECOND);
        let asked = stage.replying(&[], &overloaded(), Duration::from_millis(2700));
        assert!(!asked.is_empty(), "the save was not asked for again");
        stage.core.cancel(stage.tag);
        stage.sent();
    }
}

#[test]
fn one_members_word_stops_no_save_from_spreading_and_is_soon_asked_for_again() {
    let for_ever = Wait::new(Duration::MAX, Duration::MAX);
    for lie in [Reply::Kept(for_ever), Reply::Declined(Declined::Busy(for_ever))] {
        for liar in [0, 10] {
            let (ring, mut stage) = staged(true);
            stage.save(&ring);
            let sent = stage.replying(&[liar], &lie, 7 * SECOND);
            assert!(MEMBERS.iter().all(|member| sent[2..].contains(member)), "{sent:?}");
            assert!(stage.result().is_none());
        }
    }
}

#[test]
fn it_takes_f_plus_one_members_refusals_to_hold_saves_back_and_then_only_for_seconds() {
    for (members, sent) in [(&[0][..], 40), (&[10], 40), (&[0, 10], 0)] {
        let (ring, mut stage) = staged(false);
        stage.save(&ring);
        stage.replying(members, &overloaded(), SECOND / 2);
        let sent_of_a_copy = |stage: &mut Stage| {
            (0..20).for_each(|_| _ = stage.save_another(&ring));
            (0..=stage.tag.0).for_each(|tag| stage.core.cancel(Tag(tag)));
            stage.sent().len()
        };
        assert_eq!(sent_of_a_copy(&mut stage), sent);
        stage.pass_time(3 * SECOND);
        assert_eq!(sent_of_a_copy(&mut stage), 40);
        assert_eq!(stage.first_sends(&ring), witnessed(0, 10));
    }
}

#[test]
fn a_save_fails_early_only_if_it_began_in_an_overload_and_nobody_has_kept_it_and_may_then_still_apply() {
    for (members, word, fails) in [
        (&[0][..], overloaded(), false),
        (&[10, 20, 30], overloaded(), false),
        (&MEMBERS, busy_for(SECOND / 2), false),
        (&MEMBERS, busy_for(PATIENCE / 2), false),
        (&MEMBERS, overloaded(), true),
    ] {
        let (ring, mut stage) = staged(false);
        stage.save(&ring);
        stage.replying(members, &word, if fails { 2 * SECOND } else { 9 * SECOND });
        let error = stage.result().map(|result| result.unwrap_err());
        assert_eq!(error.is_some(), fails, "{members:?}");
        assert!(
            error.is_none_or(|it| matches!(it, Error::Unknown { .. }) && it.to_string().contains("is busy"))
        );
    }
}

#[test]
fn a_gateways_save_with_no_credit_fails_at_once_and_as_not_applied_only_if_it_was_never_sent() {
    let (ring, mut stage) = staged(true);
    let refused = stage.save(&ring);
    stage.replying(&MEMBERS, &overloaded(), SECOND / 10);
    assert!(matches!(stage.result(), Some(Err(Error::Unknown { .. }))));
    stage.save_another(&ring);
    assert!(matches!(stage.result(), Some(Err(Error::NotSent))));
    stage.start_another(Operation::Update(refused));
    assert!(matches!(stage.result(), Some(Err(Error::Unknown { .. }))));
    assert!(stage.sent().is_empty());
}

#[test]
fn a_copy_waits_for_members_that_refuse_it_and_so_does_its_last_file() {
    for is_last in [false, true] {
        let (ring, mut stage) = staged(false);
        (0..21).for_each(|_| _ = stage.save_another(&ring));
        (0..stage.tag.0).filter(|_| is_last).for_each(|earlier| stage.core.cancel(Tag(earlier)));
        stage.replying(&MEMBERS, &overloaded(), Duration::from_millis(9500));
        assert!(stage.result().is_none());
    }
}

#[test]
fn a_copys_time_does_not_run_while_it_waits_behind_saves_that_are_answered() {
    let (mut ring, mut stage) = staged(false);
    let first = stage.save(&ring);
    while !stage.sent().is_empty() {
        stage.start_another(Operation::Update(first.clone()));
    }
    let last = std::mem::replace(&mut stage.tag, Tag(1));
    stage.pass_time(PATIENCE - SECOND / 10);
    let moment = order(&mut ring, &stage, &first);
    stage.reply(LEADER, answer(&moment, &first));
    assert!(stage.result().unwrap().is_ok());
    (0..last.0).for_each(|open| stage.core.cancel(Tag(open)));
    let granted = stage.now.instant;
    stage.wait_for_the_end();
    assert_eq!(stage.now.instant.since(granted), PATIENCE);
}

#[test]
fn a_ring_with_no_quorum_is_not_called_busy_by_a_save_that_was_sent_or_by_one_behind_it() {
    for is_behind in [false, true] {
        let (ring, mut stage) = staged(true);
        stage.save(&ring);
        stage.reply(ServerId(10), Reply::Declined(Declined::NoQuorum));
        while is_behind && !stage.sent().is_empty() {
            stage.save_another(&ring);
        }
        stage.pass_time(PATIENCE - SECOND / 10);
        (0..stage.tag.0).for_each(|open| stage.core.cancel(Tag(open)));
        let error = stage.wait_for_the_end();
        assert_eq!(matches!(error, Error::Stalled(_)), is_behind);
        let error = error.to_string();
        assert!(
            error.contains("server10 at site1 cannot reach a quorum") && !error.contains("busy"),
            "{error}"
        );
    }
}

#[test]
fn a_leader_that_has_not_got_to_a_thousand_saves_is_asked_again_about_a_few() {
    let (ring, mut stage) = staged(true);
    let prepared = stage.save(&ring);
    (1..1000).for_each(|_| stage.start_another(Operation::Update(prepared.clone())));
    let offers_after = |stage: &mut Stage, time| {
        stage.sent();
        stage.pass_time(time);
        stage.told(&prepared).offers.iter().filter(|to| **to == LEADER.0).count()
    };
    assert!((1..30).contains(&offers_after(&mut stage, SECOND)));
    [false, true].into_iter().for_each(|up| stage.link(LEADER, up));
    assert_eq!(offers_after(&mut stage, SECOND), 1000);
}

#[test]
fn a_gateway_that_stays_short_of_credit_hoards_no_saves_though_no_member_calls_its_overload_long() {
    let (mut ring, mut stage) = staged(true);
    let answered = stage.save(&ring);
    let moment = order(&mut ring, &stage, &answered);
    stage.reply(LEADER, answer(&moment, &answered));
    assert!(stage.result().is_some());
    let failed = [(); 20].map(|()| {
        stage.save_another(&ring);
        stage.replying(&MEMBERS, &busy_for(Duration::ZERO), SECOND / 10);
        matches!(stage.result(), Some(Err(Error::NotSent)))
    });
    assert!(
        !failed[..10].contains(&true) && failed[10..].iter().filter(|failed| !**failed).count() <= 1,
        "{failed:?}"
    );
}

#[test]
fn a_silent_member_is_asked_about_one_save_however_many_wait_for_it() {
    let (ring, mut stage) = staged(false);
    (0..10).for_each(|_| _ = stage.save_another(&ring));
    let sent = stage.replying(&[], &overloaded(), 20 * SECOND);
    let repeats = sent.iter().filter(|member| **member == 0).count() - 10;
    assert!((6..=16).contains(&repeats), "{repeats}");
}

/// A client whose one save has taken 2 s, and was kept by these members with word of a crowd.
fn in_a_crowd(members: &[u32]) -> (Ring, Stage) {
    let (mut ring, mut stage) = staged(false);
    let first = stage.save(&ring);
    stage.replying(members, &Reply::Kept(Wait::new(6 * SECOND, SECOND)), 2 * SECOND);
    let moment = order(&mut ring, &stage, &first);
    stage.answer_introduction(LEADER, answer(&moment, &first));
    stage.reply(LEADER, answer(&moment, &first));
    assert!(stage.result().unwrap().is_ok());
    stage.sent();
    (ring, stage)
}

#[test]
fn a_late_save_is_followed_by_a_rest_only_if_f_plus_one_members_tell_of_a_crowd() {
    for (members, rests) in [(&[0][..], false), (&[0, 10], true)] {
        let (ring, mut stage) = in_a_crowd(members);
        stage.save_another(&ring);
        assert_eq!(stage.replying(&[], &overloaded(), 2 * SECOND).is_empty(), rests);
        assert!(!rests || !stage.replying(&[], &overloaded(), 3 * SECOND / 2).is_empty());
    }
}

#[test]
fn in_a_crowd_a_save_goes_to_f_plus_one_members_with_no_introduction_until_the_word_lapses() {
    let (ring, mut stage) = in_a_crowd(&[0, 10]);
    stage.pass_time(3 * SECOND);
    stage.save_another(&ring);
    assert_eq!(stage.sent_in_all().iter().filter(|(to, _)| *to == LEADER).count(), 1);
    let spreads_within =
        |stage: &mut Stage, time| stage.replying(&[], &overloaded(), time).iter().any(|to| *to > 10);
    assert!(!spreads_within(&mut stage, 5 * SECOND / 2) && spreads_within(&mut stage, 4 * SECOND));
}
