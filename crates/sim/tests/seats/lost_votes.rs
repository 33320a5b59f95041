//! A member erases its voting keys only when a ring shows it a vote of its own that its log of that ring has lost.
//! It then erases them for every ring.
//!
//! A child ring's early epochs are its parent's, and a new replica remembers no vote. Two attacks show such a
//! replica a vote that it cast in the parent ring, which anyone can take from a certificate.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keel_client::core::Recency;
use keel_machine::RareEvent;
use keel_proof::{
    BatchSignature, EpochChange, Phase, QuorumCert, RingId, ServerId, SiteId, Split, Time, View,
};
use keel_proof::{
    Certificate, Command, Condition, Epoch, FoundingSummary, Hash, Header, Key, Order, Outcome, ProvenOrder,
};
use keel_sim::{Ask, Detail, Node, Shape, Sim, Told, key};
use keel_wire::admin::Instruction;
use keel_wire::consensus::{SyncInfo, ToConsensus, ToMember, Vote};
use keel_wire::{Message, Tag};

use crate::{JOB, RING, proven_order, secs};

fn save_in(sim: &mut Sim, project: usize, path: &str) -> Option<Outcome> {
    let file = Key::new(sim.projects[project], path);
    sim.call(0, Ask::Save(file, vec![1; 100].into(), Condition::Always)).outcome()
}

fn vote_of(quorum: &QuorumCert, server: ServerId) -> Option<Vote> {
    let (_, batch_signature) = quorum.votes.iter().find(|(by, _)| *by == server)?;
    Some(Vote {
        phase: quorum.phase,
        vote_target: quorum.vote_target(),
        batch_signature: batch_signature.clone(),
    })
}

/// A message that shows a member its own vote from the parent's epoch, addressed to the child ring.
fn show_parents_vote(child_ring: RingId, epoch_changes: Vec<EpochChange>, vote: Vote) -> Message {
    let sync_info = SyncInfo {
        nonce: Hash::default(),
        epoch_changes,
        certificate: None,
        lock: None,
        your_votes: vec![vote],
        your_view_change: None,
        is_in_touch: true,
        reservation: None,
    };
    let message = ToMember::SyncInfo(Box::new(sync_info));
    Message::Consensus(ToConsensus::Member { ring: child_ring, epoch: Epoch(0), message })
}

/// Asserts that two minutes later no server has erased a key, and that both projects can be saved to.
#[track_caller]
fn assert_unharmed(sim: &mut Sim) {
    sim.run_for(secs(120));
    assert_eq!(sim.rare.get(&RareEvent::FoundDiskRolledBack), None);
    assert_eq!(sim.rare.get(&RareEvent::AskedForNewKey), None);
    assert!(save_in(sim, 0, "z").is_some() && save_in(sim, 1, "unrelated").is_some());
}

#[derive(Default)]
struct Seen {
    handover: Option<(View, Header)>,
    commits: BTreeMap<ServerId, BatchSignature>,
    /// Any vote of each member, as the liar has received it.
    votes: BTreeMap<ServerId, Vote>,
}

fn one_liar_at_a_split(faults: usize, seed: u64) {
    let mut sim = Sim::new(seed, Shape { projects: 2, ..Shape::tolerating(faults) }, Detail::Nothing);
    assert!(save_in(&mut sim, 0, "a").is_some() && save_in(&mut sim, 1, "unrelated").is_some());
    let (liar, committee, at) = (sim.leader(RING), sim.committee(RING).clone(), sim.file("m"));
    let honest = Vec::from_iter(sim.members(RING).into_iter().filter(|it| *it != liar));
    let (seen, starved) = (Rc::new(RefCell::new(Seen::default())), honest[2 * faults..].to_vec());

    // Only the liar's own messages are dropped. It shows the handover to just 2f others and withholds its commit
    // vote, so it is the first to have the certificate.
    let log = Rc::clone(&seen);
    sim.lose(move |from, to, message| {
        let Message::Consensus(ToConsensus::Member { ring: RING, message, .. }) = message else {
            return false;
        };
        let (Node::Server(from), Node::Server(to), seen) = (from, to, &mut *log.borrow_mut()) else {
            return false;
        };
        match message {
            ToMember::Propose { view, full_block } if full_block.block.header.handover.is_some() => {
                seen.handover = Some((*view, full_block.block.header.clone()));
                starved.contains(&to)
            }
            ToMember::Vote(vote) if from == liar || to == liar => {
                seen.votes.entry(from).or_insert(vote.clone());
                let ends = seen
                    .handover
                    .as_ref()
                    .is_some_and(|(_, header)| header.hash() == vote.vote_target.header);
                if ends && vote.phase == Phase::Commit {
                    seen.commits.insert(from, vote.batch_signature.clone());
                }
                from == liar && ends && vote.phase == Phase::Commit
            }
            _ => from == liar && seen.handover.is_some(),
        }
    });
    sim.run_for(secs(2));
    let place = at.clone();
    let _job = sim.operate(async move |operator| {
        let split = operator.plan_split(&operator.survey().await, RING, Some(place))?;
        operator.split(&vec![key("administrator", 0)], &[split]).await?.remove(0)
    });
    // Runs until those commit votes have reached the liar.
    let height = |seen: &Seen| seen.handover.as_ref().map(|(_, header)| header.height);
    assert!(sim.run_until(JOB, |sim| height(&seen.borrow()) == Some(sim.final_position(liar, RING).height)));

    let Seen { handover, commits, votes } = seen.take();
    seen.borrow_mut().handover = handover.clone();
    let (view, header) = handover.unwrap();
    let quorum = QuorumCert { phase: Phase::Commit, view, header, votes: commits.into_iter().collect() };
    let successors = committee.halves(&at, view).unwrap().to_vec();
    let child_ring = successors[1].ring;
    let order = Split {
        ring: RING,
        range: committee.range.clone(),
        at: Some(at),
        by_name: false,
        expires: Time(u64::MAX),
    };
    let (certificate, split) =
        (Certificate(Arc::new(quorum)), Some(proven_order(&sim, Command::Split(order))));
    let split = EpochChange::Handover { certificate, successors, order: split };
    for victim in honest {
        sim.forge(
            liar,
            Node::Server(victim),
            show_parents_vote(child_ring, vec![split.clone()], votes[&victim].clone()),
        );
    }
    sim.run_for(secs(1));
    sim.reconnect();
    assert_unharmed(&mut sim);
}

#[test]
fn one_lying_member_cannot_make_the_others_erase_their_keys_at_a_split() {
    for faults in [1, 2] {
        (1..=5).for_each(|seed| one_liar_at_a_split(faults, seed));
    }
}

/// No primary is faulty here, and there is no race: a ring was moved, and later split.
#[test]
fn a_secondary_cannot_make_a_rings_past_members_erase_their_keys() {
    let shape = Shape { projects: 2, spares: (0..4).map(SiteId).collect(), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    let founders = sim.members(RING);
    // Any reader can take these votes from certificates.
    let mut votes = BTreeMap::new();
    for user in (0..4).cycle().take(12) {
        save_in(&mut sim, 0, "a");
        let read = sim.call(user, Ask::read(sim.file("a"), Recency::Fresh));
        let Some(Told::Found(found, _)) = read.told() else { panic!("{read:?}") };
        votes.extend(founders.iter().filter_map(|it| Some((*it, vote_of(&found.certificate, *it)?))));
    }

    let (leavers, at) = (founders.clone(), sim.file("m"));
    let job = sim.operate(async move |operator| {
        let administrator = vec![key("administrator", 0)];
        for leaver in leavers {
            let mut moves = operator.plan_replacement(&operator.survey().await, &[leaver]).unwrap();
            moves.retain(|it| it.member_change.ring == RING);
            let spare = moves[0].member_change.joiners().count();
            assert_eq!(spare, 1);
            operator.carry_out(&administrator, &moves, |_| {}).await.unwrap();
        }
        let split = operator.plan_split(&operator.survey().await, RING, Some(at)).unwrap();
        let child_ring = operator.split(&administrator, &[split]).await.unwrap().remove(0).unwrap().upper;
        // The epoch chain is public too: any server gives it to anyone.
        (child_ring, operator.survey().await.rings[&child_ring].epoch_chain.since(Epoch(0)).to_vec())
    });
    let (child_ring, epoch_changes) = sim.finish(&job, JOB * 5).unwrap();
    assert_unharmed(&mut sim);

    // The attacker sends an unsigned order, in the hope that the victims start replicas of the child ring.
    let cluster = sim.directory.cluster;
    let order = Order::new(cluster, Command::Fence { ring: child_ring, epoch: Epoch(0) });
    let founding_summary =
        FoundingSummary { administrators: sim.directory.administrators.clone(), layout: Hash::default() };
    let proven_order = ProvenOrder::new(founding_summary, Vec::new(), order);
    let instruction = Instruction { ring: child_ring, proven_order, epoch_changes, prepared: None };
    for victim in &founders {
        sim.inject_from_user(
            1,
            *victim,
            Message::Consensus(ToConsensus::AdminOrder(Tag(u64::MAX / 8), Box::new(instruction.clone()))),
        );
    }
    sim.run_for(secs(1));
    let secondary = ServerId(4);
    for (victim, vote) in votes {
        sim.forge(secondary, Node::Server(victim), show_parents_vote(child_ring, Vec::new(), vote));
    }
    assert_unharmed(&mut sim);
}

/// Whether this server's key in the ring is still the one that it was founded with.
fn has_first_key(sim: &Sim, ring: RingId, server: ServerId) -> bool {
    sim.committee(ring).member(server).unwrap().voting == key("voting", server.0).public()
}

/// A member is restored from a backup, and has lost votes in two rings. One ring shows it a lost vote. In the
/// other ring no member has received those votes.
#[test]
fn a_member_that_one_ring_shows_a_lost_vote_signs_nothing_more_under_its_old_key_in_any_ring() {
    let mut sim = Sim::new(1, Shape { projects: 2, ..Shape::tolerating(1) }, Detail::Faults);
    let (restored, other) = (ServerId(2), RingId(2));
    assert!(save_in(&mut sim, 0, "a").is_some() && save_in(&mut sim, 1, "a").is_some());

    // The member prepares headers in the other ring, and none of those votes arrives.
    sim.lose(move |from, to, message| match message {
        Message::Consensus(ToConsensus::Member { ring, message, .. }) if *ring == other => {
            from == Node::Server(restored)
                || to == Node::Server(restored) && matches!(message, ToMember::Vote(_))
        }
        _ => false,
    });
    sim.run_for(secs(1));
    let backup = sim.back_up(restored);
    sim.run_for(secs(2));
    assert!(save_in(&mut sim, 0, "b").is_some() && save_in(&mut sim, 1, "b").is_some());
    sim.roll_back(&backup);
    sim.reconnect();

    // Until the member is admitted again, it is one absent member in each ring.
    let votes = Rc::new(RefCell::new(0));
    let counted = Rc::clone(&votes);
    sim.lose(move |from, _, message| match message {
        Message::Consensus(ToConsensus::Member { message, .. }) if from == Node::Server(restored) => {
            *counted.borrow_mut() += usize::from(matches!(message, ToMember::Vote(_)));
            matches!(message, ToMember::Forward { .. })
        }
        _ => false,
    });
    sim.start(restored);
    assert!(sim.run_until(JOB, |sim| sim.rare.contains_key(&RareEvent::FoundDiskRolledBack)));
    votes.take();
    sim.run_for(secs(5));
    assert!(save_in(&mut sim, 0, "c").is_some() && save_in(&mut sim, 1, "c").is_some());
    assert_eq!(votes.take(), 0);
    let survey = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&survey, JOB).unwrap();
    assert!(
        survey.rings.values().all(|ring| ring.keyless(&[]) == [restored]),
        "a recovery would trust its memory"
    );

    sim.reconnect();
    // Time for two checkpoints, which remove the old key's record.
    sim.run_for(secs(25));
    assert!(!has_first_key(&sim, RING, restored) && !has_first_key(&sim, other, restored));
    assert!(!sim.has_on_disk(restored, &key("voting", restored.0)));
    sim.kill(ServerId(3));
    assert!(save_in(&mut sim, 0, "d").is_some() && save_in(&mut sim, 1, "d").is_some());
    assert_eq!(sim.check(), Ok(()));
}

#[test]
fn a_member_votes_in_no_ring_until_each_of_its_rings_could_have_shown_a_lost_vote() {
    assert!(!votes_while_the_catalog_is_silent_for(secs(5)), "it votes with an old disk");
}

/// The member cannot tell this from a catalog without a quorum, which must not stop the ring. So it is one of the f.
#[test]
fn a_member_whose_lost_vote_is_shown_late_harms_nothing_and_then_gives_up_its_keys() {
    assert!(votes_while_the_catalog_is_silent_for(secs(20)), "one silent ring stops the others");
}

/// Nobody has the votes that the member lost in the ring, and the catalog's answers are late.
fn votes_while_the_catalog_is_silent_for(silence: Duration) -> bool {
    let (mut sim, member) = (crate::cluster(1, []), ServerId(3));
    crate::save(&mut sim, 0, 100);
    let backup = sim.back_up(member);
    sim.lose(move |from, _, message| {
        from == Node::Server(member) && crate::between_members(message).is_some()
    });
    crate::save(&mut sim, 0, 100);
    sim.run_for(secs(3));
    sim.roll_back(&backup);
    sim.reconnect();
    sim.lose(move |_, to, message| {
        to == Node::Server(member)
            && matches!(
                message,
                Message::Consensus(
                    ToConsensus::Member { ring: RingId::CATALOG, .. } | ToConsensus::Followed { .. }
                )
            )
    });
    let has_voted = Rc::new(std::cell::Cell::new(false));
    let seen = Rc::clone(&has_voted);
    sim.lose(move |from, _, message| {
        let is_vote = matches!(crate::between_members(message), Some(ToMember::Vote(_)));
        seen.set(seen.get() || is_vote && from == Node::Server(member));
        false
    });
    sim.start(member);
    sim.run_for(silence);
    sim.reconnect();
    sim.run_for(secs(5));
    assert_eq!(sim.rare.get(&RareEvent::FoundDiskRolledBack), Some(&1));
    crate::save(&mut sim, 0, 100);
    assert_eq!(sim.check(), Ok(()));
    has_voted.get()
}
