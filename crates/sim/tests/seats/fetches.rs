//! Whatever a quorum has prepared can be fetched and built on (rule H4), from whoever holds it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use keel_execution::Rules;
use keel_machine::RareEvent;
use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::{BatchSignature, Blob, Block, Claim, Condition, Entry, Epoch, Hash, Height, Op, Phase};
use keel_proof::{Request, ServerId, SiteId, View};
use keel_sim::{Ask, Capacity, Detail, Node, START_TIME, Shape, Sim, SiteLink, key};
use keel_wire::Message;
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember, Vote};
use keel_wire::reads::{ToMirror, ToReads};

use crate::{JOB, LARGE, RING, audit, between_members, cluster, keep_saving, save, saved, secs, servers};

#[track_caller]
fn recover(sim: &mut Sim, lost: &[ServerId]) {
    recover_within(sim, lost, JOB);
}

#[track_caller]
fn recover_within(sim: &mut Sim, lost: &[ServerId], limit: Duration) {
    let lost = lost.to_vec();
    let job = sim.operate(async move |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &lost).await;
        let plans: Vec<_> = plans.into_values().collect::<Result<_, _>>()?;
        let results = operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await?;
        results.into_iter().collect::<Result<Vec<_>, _>>()
    });
    sim.finish(&job, limit).expect("the recovery ends").unwrap();
    sim.confirm_members();
}

fn to_member(message: ToMember) -> Message {
    Message::Consensus(ToConsensus::Member { ring: RING, epoch: Epoch(0), message })
}

/// The site of server 3 is lost, and server 2 prepares but never commits. So the lock moves on, and nothing is
/// certified.
fn without_commits_for(time: Duration) -> Sim {
    let mut sim = cluster(1, [2, 3]);
    sim.cut_power(ServerId(3));
    sim.lose(|from, to, message| {
        [from, to].contains(&Node::Server(ServerId(2)))
            && matches!(between_members(message), Some(ToMember::Vote(vote)) if vote.phase == Phase::Commit)
    });
    sim.run_for(time);
    sim
}

fn highest_lock(sim: &mut Sim) -> Height {
    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, JOB).expect("the survey ends");
    survey.rings[&RING]
        .seats
        .values()
        .filter_map(|seat| Some(seat.held_lock.as_ref()?.header.height))
        .max()
        .unwrap()
}

#[test]
fn a_recovered_ring_builds_on_a_header_that_is_far_past_the_last_certificate() {
    let mut sim = without_commits_for(secs(300));
    assert!(highest_lock(&mut sim).0 > sim.final_position(ServerId(0), RING).height.0 + 512);
    recover(&mut sim, &servers([2, 3]));
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

#[test]
fn a_chain_that_nobody_certifies_grows_by_only_one_block_in_each_view() {
    let mut sim = without_commits_for(secs(300));
    let before = highest_lock(&mut sim);
    sim.run_for(secs(100));
    let grown = highest_lock(&mut sim).0 - before.0;
    assert!(grown < 100, "{grown} blocks in 100 s");
    sim.reconnect();
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

/// The leader sends two members one last block and its prepare vote, and falls silent. The block has 1,000 refused
/// saves of "1 byte", which all name a chunk of 1 MiB that the members keep. The third member must fetch it.
#[test]
fn a_block_can_be_fetched_whatever_chunks_its_refused_saves_name() {
    let mut sim = cluster(1, []);
    let (liar, file) = (sim.leader(RING), Blob::from(sim.rng.bytes(1024 * 1024)));
    let call = sim.ask(0, Ask::Save(sim.file("file"), file.clone(), Condition::Always));
    saved(&mut sim, call);
    sim.run_for(secs(3));

    // The liar's state is computed from the blocks that pass on the network.
    let blocks = Rc::new(RefCell::new(Vec::<Arc<Block>>::new()));
    let seen = Rc::clone(&blocks);
    sim.lose(move |_, _, message| {
        let full_blocks = match between_members(message) {
            Some(ToMember::Range { full_blocks, .. }) => full_blocks,
            Some(ToMember::Propose { full_block, .. }) => std::slice::from_ref(full_block),
            _ => &[],
        };
        seen.borrow_mut().extend(full_blocks.iter().map(|full| full.block.clone()));
        false
    });
    sim.run_for(secs(2));
    let all = ToMember::FetchRange { above: Height(0), up_to: Height(u64::MAX) };
    sim.forge(liar, Node::Server(ServerId(0)), to_member(all));
    sim.run_for(Duration::from_millis(600));
    sim.cut_power(liar);
    let (directory, committee) = (Arc::clone(&sim.directory), Arc::new(sim.committee(RING).clone()));
    let rules = Rules { directory, committee, verifier: Default::default() };
    let mut tip = rules.genesis(Arc::new(MemoryNodes::default()));
    while let Some(block) = blocks.borrow().iter().find(|block| block.header.parent == tip.header.hash()) {
        tip = rules.replay(&tip.header, &tip.state, block).unwrap();
    }

    let (now, author) = (START_TIME + sim.now(), key("nobody", 0));
    let mut draft = rules.draft(&tip.header, &tip.state, View(0), now);
    for nonce in 0..1000 {
        let content = Content { size: 1, root: Hash::of_bytes(&file), depth: 0 };
        let op = Op::Save { condition: Condition::Always, content, metadata: Default::default() };
        let (cluster, expires) = (sim.directory.cluster, now + secs(60));
        let request = Request { cluster, author: author.public(), expires, nonce, key: sim.file("x"), op };
        draft.push(Entry { signed: request.sign(&author), receipts: Vec::new() }).unwrap();
    }
    let block = Arc::new(draft.finish().unwrap().0);
    let (height, vote_target) = (block.header.height, block.header.vote_target(View(0)));
    let statement = rules.committee.statement(Claim::Vote(Phase::Prepare, vote_target));
    let batch_signature = BatchSignature::alone(&key("voting", liar.0), &statement);
    let full_block = FullBlock { block, contents: Vec::new() };
    let propose = to_member(ToMember::Propose { view: View(0), full_block });
    let vote = to_member(ToMember::Vote(Vote { phase: Phase::Prepare, vote_target, batch_signature }));
    for member in [0, 2].map(|id| Node::Server(ServerId(id))) {
        sim.forge(liar, member, propose.clone());
        sim.forge(liar, member, vote.clone());
    }
    sim.run_for(secs(1));
    let latest = save(&mut sim, 0, 100);
    let is_theirs = |block: &Arc<Block>| block.header.hash() == vote_target.header;
    assert!(blocks.borrow().iter().any(is_theirs) && sim.final_position(ServerId(3), RING).height >= height);
    audit(&mut sim, latest);
}

/// Server 3 is down for a moment. Meanwhile the leader confirms groups of 3.3 MB to their user, and keeps its commit votes
/// from the other members. It then falls silent, and server 3 comes back. Returns the liar.
fn leave_a_long_chain_uncertified(sim: &mut Sim, groups: usize) -> ServerId {
    let (liar, restarted) = (sim.leader(RING), ServerId(3));
    sim.kill(restarted);
    sim.run_for(secs(1));
    sim.lose(move |from, _, message| {
        from == Node::Server(liar)
            && match between_members(message) {
                Some(ToMember::Vote(vote)) => vote.phase == Phase::Commit,
                Some(ToMember::SyncInfo(_) | ToMember::Complain(_)) => true,
                _ => false,
            }
    });
    for group in 0..groups {
        let ask = |nth| {
            let (key, bytes) = (sim.file(&format!("{group}/{nth}")), sim.rng.bytes(64 * 1024).into());
            sim.ask(1, Ask::Save(key, bytes, Condition::Always))
        };
        Vec::from_iter((0..50).map(ask)).into_iter().for_each(|call| _ = saved(sim, call));
    }
    sim.cut_power(liar);
    sim.reconnect();
    sim.start(restarted);
    liar
}

#[test]
fn a_prepared_chain_is_fetched_though_it_is_larger_than_the_room_for_orphans() {
    let mut sim = cluster(1, [1]);
    leave_a_long_chain_uncertified(&mut sim, 24);
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

/// The liar stays up. It answers each fetch with the true headers, and with no content or with far too much.
#[test]
fn a_prepared_chain_is_fetched_though_a_liar_sends_junk_under_its_headers() {
    for junk in [0, 3 << 20].map(|bytes| vec![Blob::from(vec![0; bytes]); 2]) {
        let shape = Shape { orphan_bytes: 4 << 20, ..Shape::tolerating(1) };
        let mut sim = Sim::new(1, shape, Detail::Faults);
        let junk = Vec::from_iter(junk.into_iter().map(keel_wire::Inline::from));
        let liar = leave_a_long_chain_uncertified(&mut sim, 6);
        let answers = Rc::new(RefCell::new(Vec::new()));
        let (caught, mark) = (Rc::clone(&answers), junk.clone());
        sim.lose(move |from, to, message| match between_members(message) {
            _ if from != Node::Server(liar) => false,
            Some(ToMember::Fetched { header, full_blocks }) => {
                let is_true = full_blocks.first().is_some_and(|first| first.contents != mark);
                caught.borrow_mut().extend(is_true.then(|| (to, *header, full_blocks.clone())));
                is_true
            }
            Some(ToMember::Fetch { .. } | ToMember::GetSyncInfo { .. }) => false,
            _ => !matches!(message, Message::Consensus(ToConsensus::Heartbeat { .. })),
        });
        sim.start(liar);
        let (began, mut lies) = (sim.now(), 0);
        let call = sim.ask(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always));
        while sim.history.call(call).outcome().is_none() {
            assert!(sim.now() - began < secs(10), "no save, after {lies} lies");
            sim.run_for(Duration::from_millis(5));
            for (to, header, mut full_blocks) in answers.take() {
                full_blocks.iter_mut().for_each(|full_block| full_block.contents.clear());
                full_blocks[0].contents.clone_from(&junk);
                sim.forge(liar, to, to_member(ToMember::Fetched { header, full_blocks }));
                lies += 1;
            }
        }
        assert!(lies > 0);
    }
}

/// A full answer takes 1.7 s on this link, and the whole chain 11 s. Some answers come twice.
#[test]
fn a_prepared_chain_is_fetched_over_a_narrow_link() {
    let shape = Shape { links: Some(Capacity::default()), ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    leave_a_long_chain_uncertified(&mut sim, 4);
    sim.degrade(SiteId(3), Some(SiteLink { mbit_s: Some(10), loss_percent: 0.0 }));
    let began = sim.now();
    sim.run_until(secs(300), |sim| sim.has_voted_since(ServerId(3), began));
    assert!(sim.now() - began < secs(60), "{:?}", sim.now() - began);
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

#[test]
fn a_recovery_goes_on_from_a_prepared_chain_that_is_larger_than_the_room_for_orphans() {
    let mut sim = cluster(1, [1, 3]);
    let lost = [leave_a_long_chain_uncertified(&mut sim, 24), ServerId(3)];
    sim.cut_power(lost[1]);
    recover(&mut sim, &lost);
    let latest = save(&mut sim, 0, 100);
    audit(&mut sim, latest);
}

/// A survivor that has restarted cannot finish rule R1, since too few members are left to answer.
#[test]
fn a_survivor_that_has_restarted_gives_its_state_to_one_that_is_behind() {
    let mut sim = cluster(1, [1, 2]);
    let (intact, lost, behind) = (ServerId(0), servers([1, 2]), ServerId(3));
    save(&mut sim, 0, 100);
    sim.kill(behind);
    keep_saving(&mut sim, &[100, LARGE], |sim| sim.now() > secs(25));
    let number = save(&mut sim, 0, 100);
    let height = sim.final_position(intact, RING).height;
    sim.run_for(secs(2));
    lost.iter().chain([&intact]).for_each(|server| sim.cut_power(*server));
    // No follower helps out. And the survivor's checkpoint would not do, since under load it may have dropped the blocks
    // that follow that.
    sim.lose(move |from, _, message| {
        let Message::Reads(ToReads::Mirror { ring, message: ToMirror::Pinned(tip) }) = message else {
            return false;
        };
        assert!((from, *ring) != (Node::Server(intact), RING) || tip.certificate.header.height >= height);
        from != Node::Server(intact)
    });
    [intact, behind].into_iter().for_each(|server| sim.start(server));
    recover(&mut sim, &lost);
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

/// Server 3 is replaced while server 0 is down, and servers 1 and 2 are lost as the handover is certified. So only the
/// leaver has the last blocks. If it has restarted after a long absence of server 0, it has only a state to give.
#[test]
fn a_leaver_gives_the_new_members_the_blocks_or_the_state_that_nobody_else_has() {
    for (absence, leaver_restarts) in [(0, false), (0, true), (25, false), (25, true)] {
        let mut sim = cluster(1, [3, 1, 2]);
        let (behind, lost, leaver, joiner) = (ServerId(0), servers([1, 2]), ServerId(3), sim.shape.spare(0));
        sim.kill(behind);
        keep_saving(&mut sim, &[100, LARGE], |sim| sim.now() > secs(absence));
        let number = save(&mut sim, 1, 100);
        sim.operate(async move |operator| {
            let mut moves = operator.plan_replacement(&operator.survey().await, &[leaver])?;
            moves.retain(|planned| planned.member_change.ring == RING);
            operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
        });
        assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&leaver)));
        sim.operate(async |_| {});
        lost.iter().for_each(|server| sim.cut_power(*server));
        if leaver_restarts {
            sim.run_for(secs(12));
            sim.kill(leaver);
            sim.start(leaver);
        }
        if leaver_restarts && absence > 0 {
            sim.wipe(joiner);
            sim.start(joiner);
        }
        let copies = sim.rare.get(&RareEvent::CopiedState).copied();
        let copied = sim.rare.get(&RareEvent::CaughtUpByCopy).copied().unwrap_or(0);
        sim.start(behind);
        sim.run_for(secs(5));
        if leaver_restarts && absence > 0 {
            // Server 0 copies both rings, and the joiner one. Before a fence they ask no follower.
            assert!(
                sim.run_until(JOB, |sim| sim.rare.get(&RareEvent::CaughtUpByCopy) >= Some(&(copied + 3)))
            );
        }
        if absence == 0 && !leaver_restarts {
            assert_eq!(sim.rare.get(&RareEvent::CopiedState).copied(), copies, "a few blocks need no copy");
        }
        recover(&mut sim, &lost);
        assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
        audit(&mut sim, number.next());
    }
}

/// The survivor that is behind takes over a minute to copy the ring, and the recovery needs it.
#[test]
fn a_recovery_waits_for_a_slow_copy_that_moves() {
    let shape = Shape {
        links: Some(Capacity::default()),
        spares: vec![SiteId(1), SiteId(2)],
        ..Shape::tolerating(1)
    };
    let mut sim = Sim::new(1, shape, Detail::Faults);
    let (lost, behind) = (servers([1, 2]), ServerId(3));
    sim.kill(behind);
    keep_saving(&mut sim, &[40_000], |sim| sim.now() > secs(25));
    let number = save(&mut sim, 0, 100);
    sim.run_for(secs(12));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.degrade(SiteId(3), Some(SiteLink { mbit_s: Some(1), loss_percent: 0.0 }));
    sim.start(behind);
    let began = sim.now();
    recover_within(&mut sim, &lost, secs(300));
    assert!(sim.now() - began > secs(40), "the copy is slow");
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
}
