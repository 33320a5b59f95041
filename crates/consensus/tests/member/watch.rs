//! How the member judges a leader whose heartbeats claim all along that it is fit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Notice};
use keel_proof::Phase::Commit;
use keel_proof::catalog::{Record, User};
use keel_proof::content::{Content, split};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{
    Blob, Certificate, Claim, Command, Condition, Entry, Epoch, Hash, Header, Height, Metadata,
};
use keel_proof::{Key, OfferedKey, Op, Order, Receipt, ServerId, SiteId, VersionNumber, View};
use keel_wire::Message;
use keel_wire::consensus::{Intent, Progress, Pulse, SyncInfo, ToConsensus, ToMember, Update};

use crate::peers::{RING, SPARE, futile, key};
use crate::stage::{MOMENT, Stage};

/// A member whose grace period after its start is over.
pub fn settled() -> (Stage, Header) {
    let mut stage = Stage::new(3);
    let mut tip = stage.block_of(&stage.peers.genesis.clone(), 0, vec![stage.peers.enrolment()]);
    certify(&mut stage, &tip);
    lead(&mut stage, &mut tip, Duration::from_secs(3));
    (stage, tip)
}

/// The leader gets blocks of its own requests certified, on time.
pub fn lead(stage: &mut Stage, tip: &mut Header, time: Duration) {
    let until = stage.now.time + time;
    while stage.now.time < until {
        *tip = stage.child(tip, 0);
        stage.propose(0, tip);
        stage.votes(&[0, 1, 2], Commit, 0, tip);
    }
}

/// The leader gets a whole window of its own requests certified at once.
fn flood(stage: &mut Stage, tip: &mut Header) {
    *tip = stage.block_of(tip, 0, vec![futile(); 400]);
    certify(stage, tip);
}

pub fn certify(stage: &mut Stage, tip: &Header) {
    stage.hear(
        0,
        ToMember::Propose { view: View(0), full_block: stage.peers.full_block(&tip.hash()).unwrap() },
    );
    for voter in stage.others() {
        stage.hear(voter, ToMember::Vote(stage.peers.vote(voter, Commit, 0, tip)));
    }
}

pub fn request(stage: &mut Stage) -> Entry {
    stage.peers.entry(1, stage.now.time, futile())
}

#[test]
fn a_heartbeat_that_is_due_is_timed_like_a_request() {
    let (mut stage, _) = settled();
    assert_eq!(stage.complaint(), None);
    stage.run_for(Duration::from_secs(2));
    assert_eq!(stage.complaint(), Some(View(1)));
}

#[test]
fn a_vote_is_repeated_while_its_view_has_certified_nothing() {
    let mut stage = Stage::new(3);
    stage.begin_view(1, None);
    let [a] = stage.chain(1);
    stage.propose(1, &a);
    assert!(stage.prepared(1, &a));
    stage.actions.retain(|action| matches!(action, Action::Tell(..)));
    stage.run_for(Duration::from_secs(3));
    assert!(stage.prepared(1, &a), "the vote was sent only once");
}

/// Member 1 is alone in view 1. To take it in, the member asks for its leader's next view, which is view 4.
#[test]
fn a_stray_is_taken_in_only_under_a_leader_that_is_fit() {
    for is_fit in [true, false] {
        let (mut stage, mut tip) = settled();
        let progress = |tip: &Header, view, fit| Progress {
            ring: RING,
            epoch: Epoch(0),
            view: View(view),
            certified: tip.height,
            fit,
            busy: false,
            delay_ms: 0,
            has_content_before: None,
            is_nearly_full: false,
        };
        stage.heartbeat(1, progress(&tip, 1, true));
        lead(&mut stage, &mut tip, Duration::from_millis(1200));
        assert_eq!(stage.complaint(), None);
        for step in 0..16 {
            // The member stalls, and so restarts the timers by which it would have complained of the leader.
            if step == 12 {
                let stall = Duration::from_millis(300);
                (stage.now.instant, stage.now.time) = (stage.now.instant + stall, stage.now.time + stall);
            }
            stage.heartbeat(0, progress(&tip, 0, is_fit || step < 8));
            stage.heartbeat(1, progress(&tip, 1, true));
            stage.heartbeat(2, progress(&tip, 0, true));
            tip = stage.child(&tip, 0);
            certify(&mut stage, &tip);
            stage.run_alone(Duration::from_millis(50));
        }
        assert_eq!(stage.said().any(|said| *said == ToMember::Complain(View(4))), is_fit);
    }
}

#[test]
fn a_censored_request_is_complained_of_and_relayed_to_every_member() {
    let (mut stage, mut tip) = settled();
    let censored = request(&mut stage);
    stage.submit(censored);
    lead(&mut stage, &mut tip, Duration::from_secs(1));
    assert_eq!(stage.complaint(), Some(View(1)));
    assert!(stage.prepared(0, &tip), "it keeps voting");
    assert!(stage.actions.iter().any(|action| matches!(
        action,
        Action::Broadcast(to, Message::Consensus(ToConsensus::Member { message: ToMember::Forward { .. }, .. }))
            if to.len() == 3
    )));
}

/// The first relay gives the other members a sample to time the leader on. The later relays repeat that sample, which
/// the network may have lost.
#[test]
fn a_request_is_relayed_when_it_is_forwarded_and_again_when_it_is_overdue() {
    let relays = |stage: &Stage| {
        let is_relay = |action: &&Action| {
            matches!(
                action,
                Action::Broadcast(to, Message::Consensus(ToConsensus::Member { message: ToMember::Forward { .. }, .. }))
                    if to.len() == 3
            )
        };
        stage.actions.iter().filter(is_relay).count()
    };
    let (mut stage, mut tip) = settled();
    let censored = request(&mut stage);
    stage.submit(censored);
    assert_eq!(relays(&stage), 1);
    lead(&mut stage, &mut tip, Duration::from_secs(1));
    assert!(relays(&stage) > 1);
}

/// A member makes three requests. The first two take up its guarantees, and are served.
fn leave_a_best_effort_request(stage: &mut Stage, tip: &mut Header) -> Entry {
    let [first, second, left] = [(); 3].map(|()| request(stage));
    [&first, &second, &left].into_iter().for_each(|it| stage.submit_as(it.clone(), Intent::Forward));
    *tip = stage.peers.build_of(tip, 0, stage.now.time, vec![first, second]);
    certify(stage, tip);
    left
}

#[test]
fn a_leader_owes_no_room_to_a_members_junk_that_nobody_has_guaranteed() {
    // Nobody is enrolled, so no member may write.
    let mut stage = Stage::new(3);
    let mut tip = stage.peers.genesis.clone();
    lead(&mut stage, &mut tip, Duration::from_secs(3));
    for _ in 0..8 {
        // Each is served just before it would be promoted (rule L8).
        let left = leave_a_best_effort_request(&mut stage, &mut tip);
        lead(&mut stage, &mut tip, Duration::from_millis(1500));
        tip = stage.peers.build_of(&tip, 0, stage.now.time, vec![left]);
        certify(&mut stage, &tip);
    }
    assert_eq!(stage.complaint(), None);
}

#[test]
fn l2_a_best_effort_request_is_guaranteed_once_it_is_relayed_and_the_share_has_room() {
    let (mut stage, mut tip) = settled();
    let left = leave_a_best_effort_request(&mut stage, &mut tip);
    let is_guaranteed = |stage: &Stage| {
        stage
            .said()
            .any(|it| matches!(it, ToMember::Forward { update, guaranteed: true } if update.entry == left))
    };
    assert!(!is_guaranteed(&stage));
    let update = Update { entry: left.clone(), content: Default::default() };
    stage.hear(2, ToMember::Forward { update, guaranteed: true });
    assert!(is_guaranteed(&stage));
}

/// The leader leaves its oldest junk overdue. It renews the rest faster than the member may relay it.
#[test]
fn overdue_requests_take_turns_to_be_relayed_however_the_leader_renews_its_junk() {
    let (mut stage, mut tip) = settled();
    let junk = stage.peers.entry(0, stage.now.time, futile());
    stage.submit(junk);
    let censored = request(&mut stage);
    stage.submit(censored.clone());
    let mut renewed = Vec::new();
    for _ in 0..5 {
        let (began, before) = (stage.now.instant, stage.actions.len());
        for author in [2, 3, 99].repeat(10) {
            renewed.push(stage.peers.entry(author, stage.now.time, futile()));
            stage.submit(renewed[renewed.len() - 1].clone());
            stage.run_for(MOMENT / 3);
            // So few wait that they fit in the member's share, since it relays what it guarantees first.
            let served = renewed.drain(..renewed.len().saturating_sub(2)).collect();
            tip = stage.peers.build_of(&tip, 0, stage.now.time, served);
            certify(&mut stage, &tip);
        }
        let relayed = Vec::from_iter(stage.actions[before..].iter().filter_map(|action| match action {
            Action::Broadcast(
                _,
                Message::Consensus(ToConsensus::Member { message: ToMember::Forward { update, .. }, .. }),
            ) => Some(&update.entry),
            _ => None,
        }));
        assert!(relayed.iter().filter(|entry| ***entry == censored).count() >= 2, "it lost its turn");
        assert!(relayed.len() as u128 <= 2 + stage.now.instant.since(began).as_millis() / 100);
    }
}

/// The member then asks to lead itself.
#[test]
fn it_stops_no_clock_that_all_the_others_trail() {
    for censors in [true, false] {
        let (mut stage, mut tip) = settled();
        stage.claimed_height = Some(Height(0));
        if censors {
            let censored = request(&mut stage);
            stage.submit(censored);
            lead(&mut stage, &mut tip, Duration::from_secs(1));
        } else {
            stage.run_for(Duration::from_secs(2));
        }
        assert_eq!(stage.complaint(), Some(View(3)));
    }
}

#[test]
fn a_request_that_the_leader_may_refuse_starts_no_clock() {
    let (mut stage, mut tip) = settled();
    let mut forged = request(&mut stage);
    forged.signed.request.nonce += 1;
    let all_but_expired = stage.peers.entry(1, stage.now.time - Duration::from_secs(58), futile());
    [forged, all_but_expired].into_iter().for_each(|entry| stage.submit(entry));
    lead(&mut stage, &mut tip, Duration::from_secs(2));
    assert_eq!(stage.complaint(), None);
}

/// An order that replaces this version of the administrators' record. Only version 1 can be replaced.
fn order(stage: &Stage, replaces: u64) -> Op {
    let directory = &stage.peers.rules.directory;
    let record = Record::Administrators(directory.administrators.clone());
    let order = Order::new(directory.cluster, Command::Publish(vec![(VersionNumber(replaces), record)]));
    Op::Order(Box::new(order.signed_by(&key("administrator", 0))))
}

/// How many requests the member has forwarded within its guaranteed share. It may also relay one of them.
fn guaranteed_forwards(stage: &Stage) -> usize {
    let requests = stage.said().filter_map(|said| match said {
        ToMember::Forward { update, guaranteed: true } => Some(update.entry.signed.request.id()),
        _ => None,
    });
    BTreeSet::from_iter(requests).len()
}

/// Otherwise whoever finds one old order could use it to get a share of the ring for any number of keys.
#[test]
fn an_order_earns_its_bearer_a_share_only_until_it_is_carried_out() {
    for (replaces, guaranteed) in [(0, 2), (1, 4)] {
        let (mut stage, mut tip) = settled();
        for (bearer, replaces) in (80..90).map(|it| (it, 0)).chain((90..100).map(|it| (it, replaces))) {
            let borne = stage.peers.entry(bearer, stage.now.time, order(&stage, replaces));
            stage.submit(borne);
        }
        assert_eq!(guaranteed_forwards(&stage), guaranteed);
        lead(&mut stage, &mut tip, Duration::from_secs(1));
        assert_eq!(stage.complaint(), Some(View(1)));
    }
}

#[test]
fn a_revoked_user_has_no_account_of_her_own_in_the_pool() {
    for (revoked, guaranteed) in [(false, 4), (true, 2)] {
        let (mut stage, tip) = settled();
        let user = Record::User(User { key: key("identity", 50).public(), name: "una".into(), revoked });
        let publish = Command::Publish(vec![(VersionNumber(0), user)]);
        let order =
            Order::new(stage.peers.rules.directory.cluster, publish).signed_by(&key("administrator", 0));
        let tip = stage.block_of(&tip, 0, vec![Op::Order(Box::new(order))]);
        certify(&mut stage, &tip);
        stage.run_for(MOMENT / 3);
        for author in [99, 99, 50, 50] {
            let entry = stage.peers.entry(author, stage.now.time, futile());
            stage.submit(entry);
        }
        assert_eq!(guaranteed_forwards(&stage), guaranteed);
    }
}

#[test]
fn even_a_request_that_can_only_be_refused_is_timed() {
    let (mut stage, mut tip) = settled();
    let useless = stage.peers.entry(99, stage.now.time, order(&stage, 0));
    stage.submit(useless);
    lead(&mut stage, &mut tip, Duration::from_secs(1));
    assert_eq!(stage.complaint(), Some(View(1)));
}

#[test]
fn no_flood_of_useless_requests_crowds_out_one_that_changes_something() {
    let (mut stage, _) = settled();
    for bearer in 100..400 {
        let useless = stage.peers.entry(bearer, stage.now.time, order(&stage, 0));
        stage.submit(useless);
    }
    let (before, due) =
        (guaranteed_forwards(&stage), stage.peers.entry(99, stage.now.time, order(&stage, 1)));
    stage.submit(due);
    assert_eq!(guaranteed_forwards(&stage), before + 1);
}

/// The leader keeps the member's guaranteed share full of its own requests, serves those in time, and works hard.
#[test]
fn a_leader_cannot_censor_an_order_by_using_up_the_guaranteed_share() {
    let (mut stage, mut tip) = settled();
    stage.all_say_busy = true;
    for round in 0..12 {
        let grants = (0..100).map(|user| (key("user", user).public(), None)).collect();
        let heavy = stage.peers.entry(0, stage.now.time, Op::Share { grants });
        stage.submit(heavy.clone());
        if round == 0 {
            let censored = stage.peers.entry(99, stage.now.time, order(&stage, 1));
            stage.submit_as(censored, Intent::Witness { site: SiteId(0), leader: keel_proof::ServerId(0) });
        }
        stage.run_for(MOMENT / 3);
        tip = stage.peers.build_of(&tip, 0, stage.now.time, vec![heavy]);
        certify(&mut stage, &tip);
        flood(&mut stage, &mut tip);
    }
    assert_eq!(stage.complaint(), Some(View(1)));
}

/// How long the same leader can censor this request before the member complains.
fn time_behind_a_full_share(request: impl FnOnce(&mut Stage) -> Entry) -> Duration {
    let (mut stage, mut tip) = settled();
    stage.all_say_busy = true;
    let (mut censored, began) = (Some(request(&mut stage)), stage.now.instant);
    while stage.complaint().is_none() && stage.now.instant.since(began) < Duration::from_secs(5) {
        let grants = vec![(key("user", 0).public(), None); 1000];
        let heavy = stage.peers.entry(0, stage.now.time, Op::Share { grants });
        stage.submit(heavy.clone());
        censored.take().into_iter().for_each(|censored| stage.submit(censored));
        stage.run_for(MOMENT / 3);
        tip = stage.peers.build_of(&tip, 0, stage.now.time, vec![heavy]);
        certify(&mut stage, &tip);
        flood(&mut stage, &mut tip);
    }
    stage.now.instant.since(began)
}

#[test]
fn no_hard_work_lets_a_leader_hold_a_request_back_for_long() {
    let time = time_behind_a_full_share(request);
    assert!((Duration::from_secs(2)..Duration::from_secs(3)).contains(&time), "{time:?}");
}

#[test]
fn a_leader_whose_accomplice_fills_the_share_cannot_serve_only_what_is_guaranteed() {
    let (mut stage, mut tip) = settled();
    stage.all_say_busy = true;
    let mut waiting = Vec::new();
    // A user makes 80 requests a second, and the leader serves only those that the member guarantees.
    for _ in 0..300 {
        if stage.complaint().is_some() {
            break;
        }
        let grants = vec![(key("user", 0).public(), None); 1000];
        let mut entries = vec![stage.peers.entry(0, stage.now.time, Op::Share { grants })];
        stage.submit(entries[0].clone());
        for _ in 0..8 {
            let entry = request(&mut stage);
            waiting.push((stage.now.instant, entry.clone()));
            stage.submit(entry);
        }
        stage.run_for(MOMENT / 3);
        let is_guaranteed = |(_, entry): &mut (_, Entry)| {
            stage.said().any(
                |said| matches!(said, ToMember::Forward { update, guaranteed: true } if update.entry == *entry),
            )
        };
        entries.extend(waiting.extract_if(.., is_guaranteed).map(|(_, entry)| entry));
        let is_late = |(sent, _): &(_, _)| stage.now.instant.since(*sent) > Duration::from_secs(10);
        assert!(!waiting.iter().any(is_late), "the leader keeps its place while saves wait");
        tip = stage.peers.build_of(&tip, 0, stage.now.time, entries);
        certify(&mut stage, &tip);
        flood(&mut stage, &mut tip);
    }
}

#[test]
fn a_joiners_request_needs_no_room_in_the_share() {
    let time = time_behind_a_full_share(|stage| {
        let voting = OfferedKey::new(&key("voting", SPARE), key("identity", SPARE).public());
        let join = Op::Join { proven_order: stage.peers.member_change().into(), epoch: Epoch(0), voting };
        stage.peers.entry(SPARE, stage.now.time, join)
    });
    assert!(time < Duration::from_secs(1), "{time:?}");
}

#[test]
fn a_leader_that_does_little_must_also_serve_what_is_not_guaranteed() {
    for served in [2, 3] {
        let (mut stage, mut tip) = settled();
        let requests = [(); 3].map(|()| request(&mut stage));
        requests.iter().for_each(|entry| stage.submit(entry.clone()));
        tip = stage.peers.build_of(&tip, 0, stage.now.time, requests[..served].to_vec());
        certify(&mut stage, &tip);
        for _ in 0..30 {
            stage.run_for(MOMENT / 3);
            tip = stage.child(&tip, 0);
            certify(&mut stage, &tip);
        }
        assert_eq!(stage.complaint().is_none(), served == 3);
    }
}

#[test]
fn a_leader_that_does_little_may_not_wait_for_a_request_to_be_promoted() {
    let (mut stage, mut tip) = settled();
    for _ in 0..2 {
        let requests = [(); 3].map(|()| request(&mut stage));
        requests.iter().for_each(|entry| stage.submit(entry.clone()));
        for step in 0..=20 {
            let served = match step {
                0 => &requests[..2],
                20 => &requests[2..],
                _ => &[],
            };
            tip = stage.peers.build_of(&tip, 0, stage.now.time, served.to_vec());
            certify(&mut stage, &tip);
            stage.run_for(MOMENT / 3);
        }
    }
    assert_eq!(stage.complaint(), Some(View(1)));
}

/// One save of large content, with receipts that are about to expire, and again with fresh receipts.
fn save_and_renewal(stage: &mut Stage) -> [Entry; 2] {
    let content = Content { size: INLINE_BYTES + 1, root: Hash::default(), depth: 0 };
    let save = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
    let mut request = stage.peers.entry(1, stage.now.time, save).signed.request;
    request.key = Key::new(request.key.project, "large");
    let signed = request.sign(&key("identity", 1));
    [Duration::from_millis(1), Duration::from_secs(60)].map(|life| {
        let (project, expires) = (signed.request.key.project, stage.now.time + life);
        let batch_signature =
            |by| stage.peers.batch_signature(by, Claim::Receipt { project, content, expires });
        let receipt = |by| Receipt {
            server: ServerId(by),
            epoch: Epoch(0),
            expires,
            batch_signature: batch_signature(by),
        };
        Entry { signed: signed.clone(), receipts: (0..3).map(receipt).collect() }
    })
}

/// The leader must refuse the first copy, so its writer could otherwise make an honest leader late at will.
#[test]
fn a_request_with_renewed_receipts_is_timed_from_its_renewal() {
    let (mut stage, mut tip) = settled();
    for _ in 0..10 {
        let [expiring, renewed] = save_and_renewal(&mut stage);
        stage.submit(expiring);
        stage.run_for(MOMENT / 3);
        stage.submit(renewed.clone());
        stage.run_for(MOMENT / 3);
        tip = stage.peers.build_of(&tip, 0, stage.now.time, vec![renewed]);
        certify(&mut stage, &tip);
    }
    assert_eq!(stage.complaint(), None);
}

/// The member leads, and its window is full, so the first copy expires in its queue.
#[test]
fn a_leader_takes_renewed_receipts_from_the_member_that_times_it() {
    let mut stage = leading_with_a_full_window();
    let [expiring, renewed] = save_and_renewal(&mut stage);
    stage.submit(expiring);
    stage.run_for(MOMENT / 3);
    assert!(proposes_if_forwarded(&mut stage, &renewed, true));
}

#[test]
fn a_member_whose_every_tick_is_late_still_complains_of_a_leader_that_certifies_nothing() {
    let (mut stage, _) = settled();
    stage.run_in_steps(Duration::from_secs(7), Duration::from_millis(700));
    assert!(stage.complaint().is_some());
}

#[test]
fn so_does_one_that_hears_the_others_only_now_and_then() {
    for gap_ms in [1400, 2000] {
        let (mut stage, _) = settled();
        for _ in 0..3 {
            stage.run_alone(Duration::from_millis(gap_ms));
            stage.run_for(MOMENT / 6);
        }
        assert!(stage.complaint().is_some());
    }
}

/// The leader is silent, and keeps the other two members so busy that their heartbeats are rare and never come
/// together.
#[test]
fn a_member_complains_of_a_silent_leader_if_a_quorum_is_heard_only_in_turns() {
    for (heard, complains) in [([1, 2], true), ([1, 1], false)] {
        let (mut stage, tip) = settled();
        let progress = Progress {
            ring: RING,
            epoch: Epoch(0),
            view: View(0),
            certified: tip.height,
            fit: true,
            busy: false,
            delay_ms: 0,
            has_content_before: None,
            is_nearly_full: false,
        };
        for member in heard.repeat(8) {
            stage.run_alone(Duration::from_millis(500));
            stage.heartbeat(member, progress);
        }
        assert_eq!(stage.complaint().is_some(), complains);
    }
}

#[test]
fn a_leader_that_has_sent_an_invalid_block_gets_no_more_executed() {
    let (mut stage, tip) = settled();
    let header = stage.child(&tip, 0);
    for height in 1..=5 {
        let mut full_block = stage.peers.full_block(&header.hash()).unwrap();
        Arc::make_mut(&mut full_block.block).header.height = Height(header.height.0 + height);
        stage.hear(0, ToMember::Propose { view: View(0), full_block });
    }
    let blamed = stage.actions.iter().filter(|it| matches!(it, Action::Notice(Notice::Misbehaved { .. })));
    assert_eq!(blamed.count(), 1);
}

fn hear_an_invalid_block(stage: &mut Stage, parent: &Header) {
    let header = stage.child(parent, 0);
    let mut full_block = stage.peers.full_block(&header.hash()).unwrap();
    Arc::make_mut(&mut full_block.block).header.root = Hash::default();
    stage.hear(0, ToMember::Propose { view: View(0), full_block });
    stage.run_for(MOMENT);
    assert_eq!(stage.complaint(), Some(View(1)));
}

#[test]
fn what_is_held_against_a_leader_ends_with_its_epoch() {
    let (mut stage, tip) = settled();
    hear_an_invalid_block(&mut stage, &tip);
    let successors = vec![stage.peers.rules.committee.successor(View(1))];
    let last = Header { handover: Some(Header::digest_of_successors(&successors)), ..stage.child(&tip, 0) };
    let certificate = Certificate(stage.peers.quorum(&[0, 1, 2], Commit, 0, &last));
    let epoch_changes = vec![keel_proof::EpochChange::Handover { certificate, successors, order: None }];
    stage.answer(&[2], keel_wire::consensus::SyncInfo { epoch_changes, ..stage.sync_info() });
    assert!(stage.noticed(keel_machine::RareEvent::EnteredEpoch));
    stage.actions.clear();
    stage.run_for(MOMENT * 2);
    assert!(!stage.noticed(keel_machine::RareEvent::ComplainedLeaderCheated));
}

/// Otherwise it would find them missing one by one, each a round trip later, and never catch up with a busy ring.
#[test]
fn a_cheats_later_blocks_are_fetched_together_once_they_are_certified() {
    let (mut stage, mut tip) = settled();
    hear_an_invalid_block(&mut stage, &tip);
    stage.blocks_are_withheld = true;
    tip = stage.child(&tip, 0);
    for _ in 0..5 {
        tip = stage.child(&tip, 0);
        stage.propose(0, &tip);
    }
    stage.votes(&[0, 1, 2], Commit, 0, &tip);
    stage.run_for(Duration::from_millis(700));
    let is_it =
        |message: &ToMember| matches!(message, ToMember::Fetch { header, .. } if *header == tip.hash());
    assert!(stage.said().any(is_it));
}

/// The leader keeps the ring full with requests of its own, and says that it is busy.
#[test]
fn within_a_users_fair_share_being_busy_stops_no_clock() {
    let (mut stage, mut tip) = settled();
    stage.all_say_busy = true;
    let censored = request(&mut stage);
    flood(&mut stage, &mut tip);
    stage.submit(censored);
    for _ in 0..12 {
        stage.run_for(MOMENT / 3);
        flood(&mut stage, &mut tip);
    }
    assert_eq!(stage.complaint(), Some(View(1)));
}

/// So serving one honest member serves them all.
#[test]
fn a_starved_member_gets_its_certificates_from_any_other() {
    let (mut served, tip) = settled();
    served.hear(1, ToMember::GetSyncInfo { nonce: Hash::default() });
    let Some(ToMember::SyncInfo(relayed)) = served.said().next_back() else { panic!("no answer") };
    assert_eq!(relayed.certificate.as_ref().map(|certificate| &certificate.header), Some(&tip));

    let mut starved = Stage::new(3);
    let [_, a2] = starved.chain(0);
    starved.actions.clear();
    starved.claimed_height = Some(Height(2));
    starved.run_for(MOMENT);
    let certificate = Some(Certificate(starved.peers.quorum(&[0, 1, 2], Commit, 0, &a2)));
    starved.answer(&[1], SyncInfo { certificate, ..starved.sync_info() });
    starved.run_for(MOMENT);
    assert_eq!(starved.final_header(), Some(a2));
}

#[test]
fn a_deposed_leader_is_passed_over() {
    let mut stage = Stage::new(2);
    stage.begin_view(3, None);
    stage.run_for(Duration::from_secs(3));
    assert_eq!(stage.complaint(), Some(View(5)), "server 0 would lead view 4");
}

#[test]
fn a_busy_leader_is_forwarded_only_the_guaranteed_share() {
    let (mut stage, mut tip) = settled();
    stage.all_say_busy = true;
    stage.run_for(MOMENT / 3);
    flood(&mut stage, &mut tip);
    for _ in 0..5 {
        let copy = request(&mut stage);
        stage.submit(copy);
    }
    assert_eq!(guaranteed_forwards(&stage), 2);
    assert!(!stage.said().any(|said| matches!(said, ToMember::Forward { guaranteed: false, .. })));
}

/// Rule L2. Each save fits in the least share, and two do not. One user may have two small requests guaranteed.
#[test]
fn a_request_is_guaranteed_only_if_all_of_it_fits_in_the_share() {
    for (bytes, guaranteed) in [(1, 2), (INLINE_BYTES as usize, 1)] {
        let (mut stage, _) = settled();
        let bytes = Blob::from(vec![1; bytes]);
        for _ in 0..2 {
            let (content, _) = split(bytes.clone());
            let save = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
            let mut request = stage.peers.entry(1, stage.now.time, save).signed.request;
            request.key = Key::new(request.key.project, "inline");
            let entry = Entry { signed: request.sign(&key("identity", 1)), receipts: Vec::new() };
            stage.submit_update(Update { entry, content: bytes.clone().into() }, Intent::Order);
        }
        assert_eq!(guaranteed_forwards(&stage), guaranteed);
    }
}

/// Otherwise a leader could say that it is busy, and ignore every request that no member forwards.
#[test]
fn a_leader_may_say_that_it_is_busy_only_while_it_works_hard() {
    for works_hard in [false, true] {
        let (mut stage, mut tip) = settled();
        stage.all_say_busy = true;
        for _ in 0..30 {
            stage.run_for(MOMENT / 3);
            tip = stage.block_of(&tip, 0, vec![futile(); if works_hard { 100 } else { 1 }]);
            certify(&mut stage, &tip);
        }
        assert_eq!(stage.complaint().is_none(), works_hard);
    }
}

#[test]
fn requests_that_anyone_can_make_up_are_no_hard_work() {
    let (mut stage, mut tip) = settled();
    stage.all_say_busy = true;
    for _ in 0..30 {
        stage.run_for(MOMENT / 3);
        let junk = (0..100).map(|_| stage.peers.entry(99, stage.now.time, futile())).collect();
        tip = stage.peers.build_of(&tip, 0, stage.now.time, junk);
        certify(&mut stage, &tip);
    }
    assert_eq!(stage.complaint(), Some(View(1)));
}

#[test]
fn a_member_that_is_served_well_joins_f_plus_1_that_go_on_complaining() {
    for (others, starved, joins) in
        [(&[1][..], &[1, 2][..], false), (&[1, 2], &[1], false), (&[1, 2], &[1, 2], true)]
    {
        let (mut stage, mut tip) = settled();
        for round in 0..10 {
            assert!(round > 2 || stage.complaint().is_none());
            starved.iter().for_each(|member| stage.hear(*member, ToMember::Starved));
            stage.complain(others, 1);
            if stage.complaint().is_none() {
                lead(&mut stage, &mut tip, MOMENT);
            }
        }
        assert_eq!(stage.complaint().is_some(), joins);
    }
}

/// Such requests are no hard work, so they would get an honest leader deposed if they could fill its window.
#[test]
fn neither_a_member_nor_a_stranger_can_make_a_leader_busy_with_junk() {
    let mut stage = Stage::new(0);
    let grants = vec![(key("user", 0).public(), None); 1000];
    for author in [1, 99].repeat(10) {
        let junk = stage.peers.entry(author, stage.now.time, Op::Share { grants: grants.clone() });
        proposes_if_forwarded(&mut stage, &junk, true);
    }
    assert!(!stage.actions.iter().any(|action| {
     matches!(action, Action::Send(_, Message::Consensus(ToConsensus::Heartbeat(rings, _))) if rings[0].busy)
  }));
    let proposed = stage.said().filter_map(|said| match said {
        ToMember::Propose { full_block, .. } => Some(full_block.block.batch.entries.len()),
        _ => None,
    });
    assert_eq!(proposed.sum::<usize>(), 1);
}

#[test]
fn neither_saying_busy_nor_working_hard_earns_a_leader_more_time() {
    let time_to_complain = |says_busy, entries_a_block| {
        let (mut stage, mut tip) = settled();
        stage.all_say_busy = says_busy;
        let mut certify_a_block = |stage: &mut Stage| {
            tip = stage.block_of(&tip, 0, vec![futile(); entries_a_block]);
            certify(stage, &tip);
            stage.run_in_steps(Duration::from_millis(20), Duration::from_millis(20));
        };
        (0..30).for_each(|_| certify_a_block(&mut stage));
        let (censored, began) = (request(&mut stage), stage.now.instant);
        stage.submit(censored);
        while stage.complaint().is_none() {
            assert!(stage.now.instant.since(began) < Duration::from_secs(1));
            certify_a_block(&mut stage);
        }
        stage.now.instant.since(began)
    };
    let usual = time_to_complain(false, 1);
    assert_eq!(
        [time_to_complain(true, 1), time_to_complain(false, 50), time_to_complain(true, 50)],
        [usual; 3]
    );
}

/// These members' heartbeats echo the member's clock this late.
fn echo_late(stage: &mut Stage, members: &[u32], lateness: Duration) {
    let yours = Some(stage.now.instant.0.saturating_sub(lateness).as_micros() as u64);
    for member in members {
        stage.receive(
            *member,
            ToConsensus::Heartbeat(Vec::new(), Pulse { mine: u64::MAX, yours, ..Pulse::default() }),
        );
    }
}

/// How long the leader can censor a request before the member complains, while some members' echoes take this long, and some
/// members say that they measure a delay of a second.
fn time_to_complain(late_echoes: &[u32], echoes_take: Duration, say_delayed: &[u32]) -> Duration {
    let (mut stage, mut tip) = settled();
    let (censored, began) = (request(&mut stage), stage.now.instant);
    stage.say_delayed = say_delayed.to_vec();
    stage.submit(censored);
    while stage.complaint().is_none() && stage.now.instant.since(began) < Duration::from_secs(10) {
        echo_late(&mut stage, late_echoes, echoes_take);
        tip = stage.child(&tip, 0);
        certify(&mut stage, &tip);
        stage.run_for(MOMENT / 3);
    }
    stage.now.instant.since(began)
}

#[test]
fn f_liars_cannot_stretch_the_bound_with_their_echoes() {
    assert_eq!(time_to_complain(&[0], Duration::MAX, &[]), time_to_complain(&[], Duration::ZERO, &[]));
}

#[test]
fn the_word_of_f_members_does_not_stretch_the_bound_and_that_of_one_more_does() {
    let [usual, of_f, of_more] =
        [&[][..], &[0], &[0, 1]].map(|say| time_to_complain(&[], Duration::ZERO, say));
    assert_eq!(of_f, usual);
    assert!((Duration::from_secs(1)..=Duration::from_secs(2)).contains(&(of_more - usual)), "{of_more:?}");
}

/// A save takes two round trips, and may wait for the block before its own.
#[test]
fn a_slow_network_gives_a_censor_four_round_trips_and_no_more() {
    let usual = time_to_complain(&[], Duration::ZERO, &[]);
    for round_trip in [250, 1250].map(Duration::from_millis) {
        let more = time_to_complain(&[0, 1, 2], round_trip, &[]) - usual;
        assert!((round_trip..=round_trip * 4).contains(&more), "{more:?} for {round_trip:?}");
    }
}

/// For this long, the leader certifies only blocks of its own. With `is_delayed`, every echo takes a second.
fn lead_with_delay(stage: &mut Stage, tip: &mut Header, is_delayed: bool, time: Duration) {
    for _ in 0..time.div_duration_f64(MOMENT / 3) as u32 {
        echo_late(stage, if is_delayed { &[0, 1, 2] } else { &[] }, Duration::from_secs(1));
        *tip = stage.child(tip, 0);
        certify(stage, tip);
        stage.run_for(MOMENT / 3);
    }
}

/// A member that has been overloaded for 5 s.
fn overloaded() -> (Stage, Header) {
    let (mut stage, mut tip) = settled();
    stage.say_delayed = vec![1, 2];
    lead_with_delay(&mut stage, &mut tip, true, Duration::from_secs(5));
    (stage, tip)
}

#[test]
fn a_leader_may_be_busy_with_little_work_only_until_the_members_overload_has_faded() {
    let (mut stage, mut tip) = overloaded();
    stage.all_say_busy = true;
    lead_with_delay(&mut stage, &mut tip, true, Duration::from_secs(10));
    assert_eq!(stage.complaint(), None);
    stage.say_delayed.clear();
    lead_with_delay(&mut stage, &mut tip, false, Duration::from_secs(6));
    assert_eq!(stage.complaint(), Some(View(1)));
}

/// The member leads, and nobody votes.
pub fn leading_with_a_full_window() -> Stage {
    let mut stage = Stage::leading_users();
    for _ in 0..500 {
        let entry = request(&mut stage);
        stage.submit(entry);
    }
    stage.run_for(MOMENT);
    stage
}

fn proposes_if_forwarded(stage: &mut Stage, entry: &Entry, guaranteed: bool) -> bool {
    let update = Update { entry: entry.clone(), content: Default::default() };
    stage.hear(1, ToMember::Forward { update, guaranteed });
    stage.run_for(MOMENT);
    stage.said().any(|message| {
        matches!(message, ToMember::Propose { full_block, .. } if full_block.block.batch.entries.contains(entry))
    })
}

#[test]
fn a_light_user_is_in_the_first_block_for_which_a_heavy_user_leaves_room() {
    let blocks = |stage: &Stage| {
        Vec::from_iter(stage.said().filter_map(|said| match said {
            ToMember::Propose { full_block, .. } if !full_block.contents.is_empty() => {
                Some(full_block.block.clone())
            }
            _ => None,
        }))
    };
    let mut stage = leading_with_a_full_window();
    let (in_flight, light) = (blocks(&stage), stage.peers.entry(2, stage.now.time, futile()));
    stage.submit(light.clone());
    stage.votes(&[1, 2, 3], Commit, 0, &in_flight.last().unwrap().header);
    assert!(blocks(&stage)[in_flight.len()].batch.entries[..2].contains(&light));
}

#[test]
fn a_guaranteed_request_needs_no_room_in_flight() {
    let mut stage = leading_with_a_full_window();
    let proposed = [false, true].map(|guaranteed| {
        let entry = request(&mut stage);
        proposes_if_forwarded(&mut stage, &entry, guaranteed)
    });
    assert_eq!(proposed, [false, true]);
}

/// No time passes, so the leader cannot know yet that it is busy.
#[test]
fn a_leader_with_a_long_queue_asks_for_no_more_requests() {
    for (queued, asks) in [(10, true), (300, false)] {
        let mut stage = Stage::leading_users();
        for _ in 0..queued {
            let entry = request(&mut stage);
            stage.submit(entry);
        }
        let lacking = request(&mut stage).signed.request.request_key();
        stage.hear(1, ToMember::Have(vec![lacking]));
        assert_eq!(
            stage.said().any(|said| *said == ToMember::Wanted(vec![lacking])),
            asks,
            "{queued} queued"
        );
    }
}

#[test]
fn nor_does_a_leader_that_the_members_excuse() {
    for (say_delayed, asks) in [(vec![1], true), (vec![1, 2], false)] {
        let mut stage = Stage::leading_users();
        stage.say_delayed = say_delayed;
        stage.run_for(MOMENT);
        let lacking = request(&mut stage).signed.request.request_key();
        stage.hear(1, ToMember::Have(vec![lacking]));
        assert_eq!(stage.said().any(|said| *said == ToMember::Wanted(vec![lacking])), asks);
    }
}

#[test]
fn a_witness_names_what_the_leader_neglects_and_sends_it_once_if_asked() {
    let (mut stage, _) = settled();
    let requests = [(); 5].map(|()| request(&mut stage));
    requests.iter().for_each(|entry| {
        stage.submit_as(entry.clone(), Intent::Witness { site: SiteId(0), leader: keel_proof::ServerId(0) })
    });
    assert_eq!(guaranteed_forwards(&stage), 0);
    stage.run_for(MOMENT / 3);
    let named = Vec::from_iter(stage.said().flat_map(|said| match said {
        ToMember::Have(requests) => requests.clone(),
        _ => Vec::new(),
    }));
    assert_eq!((guaranteed_forwards(&stage), named.len()), (2, 3));

    stage.actions.clear();
    for reply_to in [1, 0, 0] {
        stage.hear(reply_to, ToMember::Wanted(named.clone()));
    }
    assert_eq!(stage.said().filter(|said| matches!(said, ToMember::Forward { .. })).count(), 3);
}

fn witness(stage: &mut Stage, entry: &Entry) {
    stage.submit_as(entry.clone(), Intent::Witness { site: SiteId(0), leader: keel_proof::ServerId(0) });
}

fn times_named(stage: &Stage, entry: &Entry) -> usize {
    let request = entry.signed.request.request_key();
    stage.said().filter(|said| matches!(said, ToMember::Have(named) if named.contains(&request))).count()
}

/// The first id may have come before the client's copy, and a leader that works hard then asks for nothing.
#[test]
fn a_witness_that_named_a_request_at_once_names_it_again_when_its_proposal_is_due() {
    let (mut stage, _) = settled();
    // The leader neglects two requests, which are all that their author may have guaranteed.
    for entry in [request(&mut stage), request(&mut stage)] {
        witness(&mut stage, &entry);
    }
    stage.run_for(MOMENT / 3);
    let entry = request(&mut stage);
    witness(&mut stage, &entry);
    assert_eq!(times_named(&stage, &entry), 1);
    stage.run_for(MOMENT / 3);
    assert_eq!(times_named(&stage, &entry), 2);
}

/// The member leads, and nobody votes. The others have no delay of their own.
#[test]
fn a_leader_that_lags_alone_hands_over_once_an_honest_member_complains() {
    for (step_ms, complainers, hands_over) in
        [(50, &[1, 2][..], false), (400, &[1], false), (400, &[1, 2], true)]
    {
        let (mut stage, step) = (Stage::leading_users(), Duration::from_millis(step_ms));
        complainers.iter().for_each(|member| stage.hear(*member, ToMember::Complain(View(1))));
        stage.run_in_steps(Duration::from_millis(400), step);
        assert_eq!(stage.complaint().is_some(), hands_over, "{step:?}, {complainers:?}");
    }
}

/// Whether the member fetches blocks while some echoes take half a second, and proposals trail their certificates by a second.
fn fetches_trailing_blocks(late_echoes: &[u32], proposals_go_on: bool) -> bool {
    let (mut stage, mut tip) = settled();
    let mut on_their_way = std::collections::VecDeque::new();
    let sync_info = stage.sync_info();
    stage.actions.clear();
    for step in 0..60 {
        echo_late(&mut stage, late_echoes, Duration::from_millis(500));
        tip = stage.child(&tip, 0);
        on_their_way.push_back(stage.peers.full_block(&tip.hash()).unwrap());
        for voter in stage.others() {
            stage.hear(voter, ToMember::Vote(stage.peers.vote(voter, Commit, 0, &tip)));
        }
        let one_arrives = if step < 20 { step % 2 == 0 } else { proposals_go_on };
        if one_arrives {
            stage.hear(0, ToMember::Propose { view: View(0), full_block: on_their_way.pop_front().unwrap() });
        }
        let certificate = Some(Certificate(stage.peers.quorum(&[0, 1, 2], Commit, 0, &tip)));
        stage.hear(1, ToMember::SyncInfo(Box::new(SyncInfo { certificate, ..sync_info.clone() })));
        stage.run_for(MOMENT / 3);
    }
    stage.said().any(|said| matches!(said, ToMember::Fetch { .. }))
}

#[test]
fn a_member_that_measures_a_delay_does_not_fetch_the_blocks_that_are_on_their_way() {
    assert!(!fetches_trailing_blocks(&[0, 1, 2], true));
}

#[test]
fn it_fetches_them_if_only_the_leader_is_slow_or_once_proposals_stop() {
    assert!(fetches_trailing_blocks(&[0], true) && fetches_trailing_blocks(&[0, 1, 2], false));
}
