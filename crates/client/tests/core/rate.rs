//! Rule L10: how saves keep to a rate, and a save's one deadline.

use std::time::Duration;

use keel_client::core::{Operation, Session};
use keel_client::{Error, SignedUpdate};
use keel_proof::{ProjectId, ServerId};
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::ring::{HOME, Ring, owner, save_op, secret};
use crate::stage::{PATIENCE, Stage};
use crate::updates::{LEADER, MEMBERS, answer, order, witnessed};

const SECOND: Duration = Duration::from_secs(1);

/// About ten of these saves a second, and one every ten seconds.
const BRISK: u32 = 85_000;
const CRAWL: u32 = 850;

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

impl Stage {
    fn name(&mut self, ring: &Ring, members: &[u32], weight_per_s: u32) {
        for member in members {
            let word = Reply::Rate { ring: ring.project.born_in(), project: ring.project, weight_per_s };
            self.reply(ServerId(*member), word);
        }
    }

    /// A client that has saved to the project, has nothing open, and has heard this rate from these members.
    fn limited(is_gateway: bool, members: &[u32], weight_per_s: u32) -> (Ring, Self) {
        let (ring, mut stage) = staged(is_gateway);
        stage.save(&ring);
        stage.name(&ring, members, u32::MAX - 1);
        stage.core.cancel(stage.tag);
        stage.pass_time(SECOND / 100);
        stage.name(&ring, members, weight_per_s);
        stage.sent();
        (ring, stage)
    }

    /// How many saves reach the leader in this time, if each ends as soon as it is sent.
    fn sends_in(&mut self, time: Duration) -> usize {
        let (until, mut count) = (self.now.instant + time, 0);
        while self.now.instant < until {
            for (to, message) in self.sent() {
                if let (LEADER, Message::Consensus(ToConsensus::Submit { reply_to, .. })) = (to, message) {
                    self.core.cancel(reply_to.tag);
                    count += 1;
                }
            }
            self.pass_time(SECOND / 100);
        }
        count
    }
}

#[test]
fn it_takes_f_plus_one_members_to_hold_saves_to_a_rate() {
    for (members, sent) in [(&[0][..], 100..101), (&[10], 100..101), (&[0, 99], 100..101), (&[0, 10], 28..34)]
    {
        let (ring, mut stage) = Stage::limited(false, members, BRISK);
        (0..100).for_each(|_| _ = stage.save_another(&ring));
        let count = stage.sends_in(3 * SECOND);
        assert!(sent.contains(&count), "{members:?}: {count}");
    }
}

#[test]
fn a_liar_cannot_lower_an_honest_members_rate_nor_raise_that_of_two() {
    for (honest, lie) in [(&[10][..], 1), (&[10, 20], u32::MAX), (&[10, 20], u32::MAX - 1), (&[10, 20], 0)] {
        let (ring, mut stage) = Stage::limited(false, honest, BRISK);
        stage.name(&ring, &[0], lie);
        (0..100).for_each(|_| _ = stage.save_another(&ring));
        assert!((28..34).contains(&stage.sends_in(3 * SECOND)));
    }
}

/// A project of the same ring, since no check of the client's needs it to exist.
fn neighbour(ring: &Ring) -> Ring {
    let mut neighbour = ring.fork();
    neighbour.project = ProjectId::new(ring.project.born_in(), "neighbour", &owner().public(), 0);
    neighbour
}

#[test]
fn a_members_word_holds_for_other_projects_until_it_names_those() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], BRISK);
    let neighbour = neighbour(&ring);
    (0..300).for_each(|_| _ = stage.save_another(&neighbour));
    assert!((8..13).contains(&stage.sends_in(SECOND)));
    stage.name(&neighbour, &[10], u32::MAX);
    assert!(stage.sends_in(SECOND) > 280);
    (0..100).for_each(|_| _ = stage.save_another(&ring));
    assert!((8..13).contains(&stage.sends_in(SECOND)));
}

#[test]
fn a_users_projects_in_one_ring_share_what_she_may_have_open() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], BRISK);
    for project in [&ring, &neighbour(&ring)] {
        (0..100).for_each(|_| _ = stage.save_another(project));
    }
    let sent = stage.replying(&[], &Reply::Declined(Declined::Busy), 19 * SECOND / 10);
    assert!((5..=8).contains(&sent.iter().filter(|to| **to == 0).count()), "{sent:?}");
}

#[test]
fn a_save_that_a_rate_explains_is_retried_ever_more_seldom() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], CRAWL);
    stage.timeout = 30 * SECOND;
    stage.save_another(&ring);
    let mut to_the_leader = 0;
    for _ in 0..5 {
        stage.name(&ring, &[0, 10], CRAWL);
        let sent = stage.replying(&[], &Reply::Declined(Declined::Busy), 5 * SECOND);
        to_the_leader += sent.iter().filter(|to| **to == 0).count();
    }
    assert_eq!(to_the_leader, 5);
}

#[test]
fn a_rate_ends_when_it_is_lifted_when_its_connection_ends_or_when_it_is_not_repeated() {
    let endings: [fn(&Ring, &mut Stage); 3] = [
        |ring, stage| stage.name(ring, &[10], 0),
        |_, stage| stage.core.on_closed(stage.now, ServerId(10)),
        |_, stage| stage.pass_time(9 * SECOND),
    ];
    for end in endings {
        let (ring, mut stage) = Stage::limited(false, &[0, 10], 1);
        stage.timeout = 3 * PATIENCE;
        (0..20).for_each(|_| _ = stage.save_another(&ring));
        assert_eq!(stage.sends_in(SECOND), 1);
        end(&ring, &mut stage);
        assert_eq!(stage.sends_in(SECOND / 10), 19);
    }
}

#[test]
fn what_has_waited_for_a_rate_is_not_sent_all_at_once_when_that_ends() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], CRAWL);
    (0..100).for_each(|_| _ = stage.save_another(&ring));
    assert_eq!(stage.sends_in(SECOND), 1);
    stage.name(&ring, &[0, 10], 0);
    let rounds = [(); 4].map(|()| stage.sends_in(SECOND / 100));
    assert!(rounds[0] == 1 && rounds.is_sorted() && (4..20).contains(&rounds[3]), "{rounds:?}");
}

#[test]
fn lines_that_are_new_to_a_rate_do_not_all_send_at_once() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], CRAWL);
    for nth in 0..100 {
        let user = secret("user", nth);
        stage.session = Session::new(user, ring.directory.cluster, &secret("link", 0).public());
        stage.save_another(&ring);
    }
    assert!((1..30).contains(&stage.sends_in(SECOND)));
}

#[test]
fn no_more_is_open_than_the_rate_sends_in_a_round() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], BRISK);
    (0..100).for_each(|_| _ = stage.save_another(&ring));
    let sent = stage.replying(&[], &Reply::Declined(Declined::Busy), 19 * SECOND / 10);
    assert!((5..=8).contains(&sent.iter().filter(|to| **to == 0).count()), "{sent:?}");
}

#[test]
fn a_save_is_retried_later_only_if_f_plus_one_members_have_said_why_it_is_late() {
    for (members, spreads) in [(&[0][..], true), (&[0, 10], false)] {
        let (ring, mut stage) = Stage::limited(false, members, BRISK);
        stage.save_another(&ring);
        stage.sent();
        let busy = Reply::Declined(Declined::Busy);
        assert_eq!(!stage.replying(&[], &busy, 19 * SECOND / 10).is_empty(), spreads);
        let sent = stage.replying(&[], &busy, 6 * SECOND);
        assert!(MEMBERS.iter().all(|member| sent.contains(member)), "{sent:?}");
    }
}

#[test]
fn one_members_refusal_stops_no_save_from_spreading() {
    for liar in [0, 10] {
        let (ring, mut stage) = staged(true);
        stage.save(&ring);
        let sent = stage.replying(&[liar], &Reply::Declined(Declined::Busy), 7 * SECOND);
        assert!(MEMBERS.iter().all(|member| sent[2..].contains(member)), "{sent:?}");
        assert!(stage.result().is_none());
    }
}

#[test]
fn a_rate_that_too_few_members_name_brings_in_one_more_witness() {
    let (ring, mut stage) = Stage::limited(false, &[10], BRISK);
    let prepared = stage.save_another(&ring);
    assert_eq!(stage.told(&prepared).witnesses, [10, 20]);
    stage.name(&ring, &[20], BRISK);
    assert_eq!(stage.first_sends(&ring), witnessed(0, 10));
}

#[test]
fn a_gateways_save_with_no_turn_fails_at_once_and_as_not_applied_only_if_it_was_never_sent() {
    let (ring, mut stage) = Stage::limited(true, &[0, 10], CRAWL);
    stage.pass_time(SECOND);
    let sent = stage.save_another(&ring);
    assert_eq!(stage.sends_in(SECOND / 10), 1);
    stage.save_another(&ring);
    assert!(matches!(stage.result(), Some(Err(Error::NotSent))));
    stage.start_another(Operation::Update(sent));
    assert!(matches!(stage.result(), Some(Err(Error::Unknown { .. }))));
    assert!(stage.sent().is_empty());
}

#[test]
fn a_gateways_save_sits_out_a_rate_that_ends_within_a_second() {
    for is_lifted in [false, true] {
        let (ring, mut stage) = Stage::limited(true, &[0, 10], CRAWL);
        (0..2).for_each(|_| _ = stage.save_another(&ring));
        assert_eq!(stage.sends_in(SECOND * 9 / 10), 1);
        if is_lifted {
            stage.name(&ring, &[0, 10], 0);
        }
        assert_eq!(stage.sends_in(SECOND / 5), usize::from(is_lifted));
        assert_eq!(matches!(stage.result(), Some(Err(Error::NotSent))), !is_lifted);
    }
}

#[test]
fn any_other_save_waits_for_its_turn_and_is_not_saved_if_none_comes() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], CRAWL / 2);
    stage.timeout = PATIENCE * 9 / 10;
    (0..2).for_each(|_| _ = stage.save_another(&ring));
    assert_eq!(stage.sends_in(8 * SECOND), 1);
    assert!(stage.result().is_none() && stage.core.cluster_view().has_waited_for_a_rate);
    assert!(matches!(stage.wait_for_the_end(), Error::NotSent) && stage.sent().is_empty());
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
fn a_gateway_opens_64_saves_and_then_two_more_for_each_outcome() {
    let (mut ring, mut stage) = staged(true);
    let first = stage.save_another(&ring);
    let first_tag = stage.tag;
    (0..200).for_each(|_| _ = stage.save_another(&ring));
    let to_the_leader = |stage: &mut Stage| stage.sent().iter().filter(|(to, _)| *to == LEADER).count();
    assert_eq!(to_the_leader(&mut stage), 64);
    stage.tag = first_tag;
    let moment = order(&mut ring, &stage, &first);
    stage.reply(LEADER, answer(&moment, &first));
    stage.pass_time(SECOND / 100);
    assert_eq!(to_the_leader(&mut stage), 1 + 2);
}

#[test]
fn a_gateway_that_has_kept_under_its_rate_may_send_a_few_saves_together() {
    let (ring, mut stage) = Stage::limited(true, &[0, 10], BRISK / 10);
    stage.pass_time(5 * SECOND);
    (0..3).for_each(|_| _ = stage.save_another(&ring));
    assert!(stage.result().is_none());
    assert_eq!(stage.sends_in(SECOND / 10), 3);
}

#[test]
fn a_members_later_words_end_those_that_it_no_longer_corrects() {
    let (ring, mut stage) = Stage::limited(false, &[0, 10], CRAWL);
    let neighbour = neighbour(&ring);
    stage.save_another(&neighbour);
    stage.sends_in(4 * SECOND);
    stage.name(&neighbour, &[0, 10], BRISK);
    (0..100).for_each(|_| _ = stage.save_another(&ring));
    assert!((8..16).contains(&stage.sends_in(SECOND)));
}
