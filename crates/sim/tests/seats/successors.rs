//! An epoch has one successor, which keeps every save, however recoveries are interrupted, repeated or misdirected.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use keel_admin::{Authority, Error as JobError, Move, Objection, Recovered};
use keel_client::core::Recency;
use keel_proof::RingId;
use keel_proof::catalog::Record;
use keel_proof::{Administrators, Directory, Epoch, EpochChange, ServerId, SiteId, VersionNumber};
use keel_proof::{Command, Condition, Hash, Order, Outcome, Phase, ProvenOrder, Reservation};
use keel_sim::{Ask, Detail, Node, Shape, Sim, Told, key};
use keel_wire::admin::{Activity, Instruction};
use keel_wire::consensus::{SyncInfo, ToConsensus, ToMember};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::recoveries::{Archive, begin_recovering_all, lose_recovery_orders, recover};
use crate::{JOB, RING, audit, between_members, cluster, save, secs, servers};

/// The ring is 1, 2, 3 and 0. The joiner replaces server 3, so the ring does not grow.
const LIAR: ServerId = ServerId(1);
const STAYER: ServerId = ServerId(2);

fn save_text(sim: &mut Sim, user: usize, text: &str) -> Option<Outcome> {
    sim.call(user, Ask::Save(sim.file("file"), text.as_bytes().to_vec().into(), Condition::Always)).outcome()
}

/// Servers 0 and 3 vote for the handover, and are cut off from the other servers before its certificate reaches
/// them. The liar, server 2 and the joiner then save version 2 in the next epoch. Returns the joiner.
fn save_in_the_next_epoch(sim: &mut Sim) -> ServerId {
    assert_eq!(save_text(sim, 0, "one"), Some(Outcome::Saved(VersionNumber(1))));
    let is_cut_off = |node| matches!(node, Node::Server(ServerId(0 | 3)));
    let mut handover = None::<Hash>;
    sim.lose(move |from, to, message| match between_members(message) {
        Some(ToMember::Propose { full_block, .. }) if full_block.block.header.handover.is_some() => {
            handover = Some(full_block.block.header.hash());
            false
        }
        Some(ToMember::Vote(vote)) if Some(vote.vote_target.header) == handover => {
            vote.phase == Phase::Commit && is_cut_off(to)
        }
        _ => {
            let between_servers = matches!((from, to), (Node::Server(_), Node::Server(_)));
            handover.is_some() && between_servers && is_cut_off(from) != is_cut_off(to)
        }
    });
    sim.operate(async |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[ServerId(3)])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&ServerId(3))));
    sim.operate(async |_| {});
    assert_eq!(save_text(sim, 2, "two, saved in epoch 1"), Some(Outcome::Saved(VersionNumber(2))));
    sim.shape.spare(0)
}

/// The liar is destroyed, and so is the site of server 2. That is f faults and a site. The joiner has version 2 on
/// its disk, and is restarting.
#[test]
fn a_recovery_from_a_handover_waits_for_the_joiner_and_keeps_what_the_next_epoch_saved() {
    let spares = [3, 1, 2].map(SiteId).into();
    let mut sim =
        Sim::new(1, Shape { spares, secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Nothing);
    let (joiner, lost) = (save_in_the_next_epoch(&mut sim), [LIAR, STAYER]);
    [LIAR, STAYER, joiner].into_iter().for_each(|server| sim.cut_power(server));
    sim.reconnect();
    sim.run_for(secs(3));
    let refused = recover(&mut sim, &lost);
    assert!(matches!(refused, Err(JobError::Unaccounted { ring: RING, .. })), "{refused:?}");
    let job = sim.operate(async move |operator| {
        operator.plan_recovery(&operator.survey().await, &[LIAR, STAYER, joiner]).await.remove(&RING)
    });
    assert_eq!(sim.finish(&job, JOB).unwrap().unwrap().unwrap().witnesses(), 0, "saves may be lost");

    sim.start(joiner);
    sim.run_for(secs(3));
    recover(&mut sim, &lost).unwrap();
    assert!(matches!(save_text(&mut sim, 0, "another"), Some(Outcome::Saved(it)) if it.count() == 3));
    let (version, range) = (Some(VersionNumber(2)), 0..u64::MAX);
    let ask = Ask::Read { key: sim.file("file"), version, range, recency: Recency::Fresh };
    let Some(Told::Found(_, bytes)) = sim.call(3, ask).told().cloned() else { panic!("the read fails") };
    assert_eq!(String::from_utf8_lossy(&bytes), "two, saved in epoch 1");
}

/// The network heals only once the last messages are lost, so nothing but the survivors' locks shows the next epoch.
#[test]
fn a_recovery_waits_for_the_joiner_of_a_handover_that_is_only_prepared() {
    let spares = [3, 1, 2].map(SiteId).into();
    let mut sim =
        Sim::new(1, Shape { spares, secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Nothing);
    let joiner = save_in_the_next_epoch(&mut sim);
    [LIAR, STAYER, joiner].into_iter().for_each(|server| sim.cut_power(server));
    sim.run_for(secs(3));
    sim.reconnect();
    let job = sim.operate(async |operator| {
        let survey = operator.survey().await;
        assert_eq!(survey.rings[&RING].committee().epoch, Epoch(0));
        operator.plan_recovery(&survey, &[LIAR, STAYER]).await.remove(&RING).unwrap().map(drop)
    });
    let refused = sim.finish(&job, JOB).unwrap();
    assert!(matches!(refused, Err(JobError::Unaccounted { ring: RING, .. })), "{refused:?}");
}

/// Nothing is lost, and the operator names nobody. Server 2 and the joiner are only beyond a partition. The liar
/// runs as two copies, one for each side.
#[test]
fn a_recovery_during_a_partition_does_not_fork_the_ring() {
    let shape = Shape {
        spares: [3, 2].map(SiteId).into(),
        secondaries: Vec::new(),
        twins: vec![LIAR],
        ..Shape::tolerating(1)
    };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    assert_eq!(save_text(&mut sim, 0, "one"), Some(Outcome::Saved(VersionNumber(1))));
    let (joiner, spare) = (sim.shape.spare(0), sim.shape.spare(1));

    // As above, and the liar's second copy gets no commit vote for the handover either.
    let near = [0, 3, spare.0].map(|id| Node::Server(ServerId(id)));
    let near = [&near[..], &[Node::User(0), Node::User(sim.auditor())]].concat();
    let far = [Node::Server(STAYER), Node::Server(joiner), Node::User(2)];
    let voted = Rc::new(Cell::new(0));
    let counted = Rc::clone(&voted);
    let mut handover = None::<Hash>;
    sim.lose(move |_, to, message| match between_members(message) {
        Some(ToMember::Propose { full_block, .. }) if full_block.block.header.handover.is_some() => {
            handover = Some(full_block.block.header.hash());
            false
        }
        Some(ToMember::Vote(vote))
            if Some(vote.vote_target.header) == handover && vote.phase == Phase::Commit =>
        {
            counted.set(counted.get() + u32::from(to == Node::Server(STAYER)));
            to != Node::Server(STAYER)
        }
        _ => false,
    });
    sim.operate(async |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[ServerId(3)])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(JOB, |_| voted.get() >= 3));
    sim.operate(async |_| {});
    sim.split_twins(&near);
    sim.cut(&near, &far);
    sim.cut(&far, &near);
    sim.run_for(Duration::from_secs(5));

    let job = sim.operate(async |operator| {
        let mut plans = operator.plan_recovery(&operator.survey().await, &[]).await;
        let plan = plans.remove(&RING).unwrap()?;
        operator.recover(&vec![key("administrator", 0)], &[plan], |_| {}).await?.remove(0)
    });
    _ = sim.finish(&job, JOB).expect("the job ends");
    let outcomes = [save_text(&mut sim, 0, "near"), save_text(&mut sim, 2, "far")];
    assert!(outcomes[0].is_none() || outcomes[0] != outcomes[1], "two users were told {outcomes:?}");
}

fn activities(sim: &mut Sim, server: ServerId) -> Vec<Activity> {
    let job = sim.operate(async move |operator| {
        Vec::from_iter(
            operator.survey().await.rings.values().filter_map(|ring| Some(ring.seats.get(&server)?.activity)),
        )
    });
    sim.finish(&job, JOB).expect("the job ends")
}

/// Members that have just started reach no survivor, and the followers have restarted and forgotten the reservation.
fn resume_out_of_reach(sim: &mut Sim) {
    sim.isolate(&[Node::Server(ServerId(0))]);
    servers([4, 5]).into_iter().for_each(|follower| sim.kill(follower));
    servers([4, 5]).into_iter().for_each(|follower| sim.start(follower));
    sim.run_for(keel_consensus::SILENCE + secs(1));
}

/// Three members are down. A recovery fences the fourth and has its orders signed, and is then interrupted, before
/// or after the survivor has taken its reservation. The three come back, and save. If the survivor has a reservation,
/// they can do so only while it is out of their reach. Returns the latest version.
fn save_after_an_interrupted_recovery(sim: &mut Sim, archive: &Archive, is_reserved: bool) -> VersionNumber {
    let lost = servers(1..4);
    save(sim, 0, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    let sent = lose_recovery_orders(sim);
    sim.lose(move |_, _, message| {
        matches!(message, Message::Consensus(ToConsensus::AdminOrder(_, it))
            if !is_reserved && matches!(it.proven_order.order.command, Command::Reserve(_)))
    });
    begin_recovering_all(sim, archive, &lost);
    assert!(sim.run_until(JOB, |_| archive.proposals() == 2 && (!is_reserved || sent.borrow().len() == 2)));
    sim.operate(async |_| {});
    sim.run_for(secs(1));
    sim.reconnect();
    lost.iter().for_each(|server| sim.start(*server));
    if is_reserved {
        resume_out_of_reach(sim);
    }
    save(sim, 1, 100);
    let latest = save(sim, 1, 100);
    sim.reconnect();
    latest
}

#[test]
fn an_order_that_was_signed_before_later_saves_is_not_used_again() {
    for is_reserved in [false, true] {
        let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
        let latest = save_after_an_interrupted_recovery(&mut sim, &archive, is_reserved);
        sim.cut_power(ServerId(3));
        let job = begin_recovering_all(&mut sim, &archive, &servers([3]));
        assert_eq!(sim.finish(&job, JOB).expect("the job ends").unwrap().len(), 2);
        assert_eq!(save(&mut sim, 2, 100).count(), latest.count() + 1);
        audit(&mut sim, latest.next());
    }
}

#[test]
fn a_recovery_that_is_run_again_frees_a_fenced_member_of_a_ring_that_has_resumed() {
    let mut sim = cluster(1, 1..4);
    let latest = save_after_an_interrupted_recovery(&mut sim, &Archive::default(), false);
    assert_eq!(activities(&mut sim, ServerId(0)), [Activity::Fenced; 2]);
    recover(&mut sim, &[]).unwrap();
    assert_eq!(activities(&mut sim, ServerId(0)), [Activity::Voting; 2]);
    assert_eq!(save(&mut sim, 2, 100).count(), latest.count() + 1);
    audit(&mut sim, latest.next());
}

/// Server 0 has an empty disk, and has not been given a new key. So the ring saves only while server 3, which is named
/// as a liar, chooses to vote.
#[test]
fn a_ring_whose_quorum_needs_a_named_member_in_place_of_a_keyless_one_is_recovered() {
    let (mut sim, keyless) = (cluster(1, [3]), ServerId(0));
    save(&mut sim, 0, 100);
    sim.lose(move |from, to, _| from == Node::Server(keyless) && matches!(to, Node::Server(_)));
    sim.wipe(keyless);
    sim.start(keyless);
    let number = save(&mut sim, 1, 100);
    let job = sim.operate(async |operator| {
        operator.plan_recovery(&operator.survey().await, &[ServerId(3)]).await.remove(&RING)
    });
    let plan = sim.finish(&job, JOB).unwrap().expect("the ring is left to the liar").unwrap();
    sim.reconnect();
    let job = sim.operate(async move |operator| {
        operator.recover(&vec![key("administrator", 0)], &[plan], |_| {}).await?.remove(0)
    });
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    sim.cut_power(ServerId(3));
    assert_eq!(save(&mut sim, 1, 100).count(), number.count() + 1);
}

#[test]
fn a_liar_that_says_it_is_fenced_gets_no_working_ring_recovered() {
    plan_while_a_liar_says_it_is_fenced(cluster(1, []), None);
}

#[test]
fn a_fence_by_administrators_who_were_never_published_gets_no_working_ring_recovered() {
    let (sim, usurper) = (cluster(1, []), key("administrator", 9));
    let Directory { founding, .. } = &*sim.directory;
    let nominees = Administrators { keys: [usurper.public()].into(), threshold: 1 };
    let record = Record::Nomination(keel_proof::catalog::Nomination { appointment: None, nominees });
    let rotate = Command::Publish(vec![(VersionNumber(1), record)]);
    let given_up = sim.directory.order(founding.time - keel_proof::limits::ORDER_LIFETIME, rotate);
    let given_up = given_up.signed_by(&key("administrator", 0)).signed_by(&usurper);
    let fence = sim.directory.order(founding.time, Command::Fence { ring: RING, epoch: Epoch(0) });
    let fence = Order { appointment: Some(given_up.digest()), ..fence }.signed_by(&usurper);
    let fence = ProvenOrder::new(founding.founding_summary(), vec![given_up], fence);
    plan_while_a_liar_says_it_is_fenced(sim, Some(fence.into()));
}

fn plan_while_a_liar_says_it_is_fenced(mut sim: Sim, fence: Option<Box<ProvenOrder>>) {
    let liar = ServerId(3);
    save(&mut sim, 0, 100);
    let lies = Rc::new(RefCell::new(Vec::new()));
    let unsent = Rc::clone(&lies);
    sim.lose(move |from, to, message| match message {
        Message::Reply(tag, Reply::Report(report))
            if from == Node::Server(liar)
                && report.seats.iter().any(|seat| seat.activity != Activity::Fenced) =>
        {
            let mut lie = report.clone();
            for seat in &mut lie.seats {
                (seat.activity, seat.fence) = (Activity::Fenced, fence.clone());
            }
            unsent.borrow_mut().push((to, Message::Reply(*tag, Reply::Report(lie))));
            true
        }
        _ => false,
    });
    let job = sim.operate(async |operator| operator.plan_recovery(&operator.survey().await, &[]).await);
    let began = sim.now();
    let plans = loop {
        assert!(sim.now() < began + JOB);
        lies.take().into_iter().for_each(|(to, lie)| sim.forge(liar, to, lie));
        if let Some(plans) = sim.finish(&job, Duration::from_millis(10)) {
            break plans;
        }
    };
    save(&mut sim, 0, 100);
    assert!(plans.values().all(Result::is_err), "a working ring is to be fenced");
}

/// Holds up the orders that follow the fence, as slow administrators do, until the flag is set.
fn sign_slowly(sim: &mut Sim) -> Rc<Cell<bool>> {
    let is_signed = Rc::new(Cell::new(false));
    let signed = Rc::clone(&is_signed);
    sim.lose(move |_, _, message| {
        matches!(message, Message::Consensus(ToConsensus::AdminOrder(_, it))
            if !signed.get() && !matches!(it.proven_order.order.command, Command::Fence { .. }))
    });
    is_signed
}

#[test]
fn members_that_are_named_as_lost_and_answer_are_fenced() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    crate::make_owner(&mut sim, 1);
    let number = save(&mut sim, 0, 100);
    let is_signed = sign_slowly(&mut sim);
    let job = begin_recovering_all(&mut sim, &archive, &servers(1..4));
    assert!(sim.run_until(JOB, |_| archive.proposals() == 2));
    let during = crate::begin_save(&mut sim, 1, 100);
    sim.run_for(secs(5));
    assert_eq!(sim.history.call(during).outcome(), None, "the ring saves after the fence");
    is_signed.set(true);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert_eq!(crate::saved(&mut sim, during).count(), number.count() + 1);
    sim.confirm_members();
    audit(&mut sim, number.next());
}

/// The one member that is not named has missed the last save.
#[test]
fn a_recovery_keeps_what_only_the_members_that_are_named_as_lost_prove() {
    let mut sim = cluster(1, 0..3);
    save(&mut sim, 0, 100);
    sim.cut_power(ServerId(3));
    let number = save(&mut sim, 0, 100);
    servers([1, 2]).iter().for_each(|server| sim.cut_power(*server));
    let job = sim.operate(async |operator| operator.survey().await);
    let saved = sim.finish(&job, JOB).unwrap().rings[&RING].certificate().unwrap().header.height;
    // No follower speaks up, and it can fetch nothing until the recovery asks it to fetch that save.
    sim.lose(|_, _, message| matches!(message, Message::Reply(_, Reply::Holdings(_))));
    let mut is_asked = false;
    sim.lose(move |_, to, message| {
        let is_for_it = to == Node::Server(ServerId(3));
        is_asked |= is_for_it
            && matches!(message, Message::Consensus(ToConsensus::AdminOrder(_, it)) if it.ring == RING && it.prepared.as_ref().is_some_and(|chosen| chosen.header.height >= saved));
        is_for_it && !is_asked && between_members(message).is_some()
    });
    sim.start(ServerId(3));
    sim.run_for(secs(2));
    recover(&mut sim, &servers(0..3)).unwrap();
    assert_eq!(save(&mut sim, 1, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

#[test]
fn a_recovery_keeps_what_members_save_that_come_back_while_its_order_is_signed() {
    let (mut sim, archive, lost) = (cluster(1, 1..4), Archive::default(), servers(1..4));
    save(&mut sim, 0, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    // The job is not polled while the signatures are gathered, as in the real command.
    let (signer, named, is_signed) = (archive.clone(), lost.clone(), sign_slowly(&mut sim));
    let signed = Rc::clone(&is_signed);
    let job = sim.operate(async move |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &named).await;
        let plans = Vec::from_iter(plans.into_values().flatten());
        let mut recovery = pin!(operator.recover(&signer, &plans, |_| {}));
        poll_fn(|context| {
            assert!(recovery.as_mut().poll(context).is_pending());
            if signer.proposals() == 0 { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        while !signed.get() {
            operator.survey().await;
        }
        recovery.await?.into_iter().collect::<Result<Vec<_>, _>>()
    });
    assert!(sim.run_until(JOB, |_| archive.proposals() > 0));
    lost.iter().for_each(|server| sim.start(*server));
    let number = save(&mut sim, 1, 100);
    sim.run_for(secs(1));
    is_signed.set(true);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert_eq!(archive.recoveries().len(), 2, "an order was signed that would drop the save");
    sim.confirm_members();
    assert_eq!(save(&mut sim, 2, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

/// Two administrators answer one outage, and give different names as lost. Each has her orders signed. The first
/// then either ends her recovery, or has its order lost on the way.
#[test]
fn of_two_recoveries_at_once_only_one_sends_its_order() {
    for first_ends in [true, false] {
        let (mut sim, archives) = (cluster(1, [1, 1, 2, 2]), [Archive::default(), Archive::default()]);
        let number = save(&mut sim, 0, 100);
        servers([1, 2]).iter().for_each(|server| sim.cut_power(*server));
        let named = [[0, 2], [1, 3]]
            .map(|spares| [servers([1, 2]), spares.map(|nth| sim.shape.spare(nth)).into()].concat());
        let (sent, may_reserve) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
        let (noted, opened) = (Rc::clone(&sent), Rc::clone(&may_reserve));
        sim.lose(move |_, _, message| match message {
            Message::Consensus(ToConsensus::AdminOrder(_, it)) if it.ring == RING => {
                match it.proven_order.command() {
                    Command::Recover { next, .. } => {
                        let successor = Hash::of("successor", next);
                        assert!(
                            noted.replace(Some(successor)).is_none_or(|old| old == successor),
                            "two orders are sent"
                        );
                        !first_ends
                    }
                    Command::Reserve(_) => !opened.get(),
                    _ => false,
                }
            }
            _ => false,
        });
        let job = sim.operate(async move |operator| {
            let plan = async |lost: &[ServerId]| {
                [operator.plan_recovery(&operator.survey().await, lost).await.remove(&RING).unwrap().unwrap()]
            };
            let plans = [plan(&named[0]).await, plan(&named[1]).await];
            let mut second = pin!(operator.recover(&archives[1], &plans[1], |_| {}));
            poll_fn(|context| {
                assert!(second.as_mut().poll(context).is_pending());
                if archives[1].proposals() == 0 { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
            operator.survey().await;
            may_reserve.set(true);
            let mut first = pin!(operator.recover(&archives[0], &plans[0], |_| {}));
            poll_fn(|context| {
                assert!(first.as_mut().poll(context).is_pending());
                if sent.get().is_none() { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
            operator.survey().await;
            second.await.unwrap().remove(0)
        });
        let second = sim.finish(&job, JOB).expect("the job ends");
        assert!(matches!(second, Err(JobError::Rival(RING))), "{second:?}");
        sim.reconnect();
        recover(&mut sim, &servers([1, 2])).unwrap();
        assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
        audit(&mut sim, number.next());
    }
}

/// Three members are destroyed, and the fourth was down during the last save. The spares follow the catalog, and the
/// secondaries both rings.
#[test]
fn a_recovery_goes_on_from_what_only_followers_prove() {
    let (mut sim, lost, behind) = (cluster(1, 0..3), servers(0..3), ServerId(3));
    save(&mut sim, 0, 100);
    sim.cut_power(behind);
    let number = save(&mut sim, 0, 100);
    sim.run_for(secs(3));
    let rings = [RingId::CATALOG, RING];
    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, JOB).unwrap();
    let saved = rings.map(|ring| survey.rings[&ring].certificate().unwrap().header.height);
    sim.run_for(secs(2));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.start(behind);
    sim.run_for(secs(5));

    // Nobody has the last save's content, and the job ends by saying so. Its number must not be given out again.
    let archive = Archive::default();
    let job = begin_recovering_all(&mut sim, &archive, &lost);
    let ended = sim.finish(&job, secs(300)).expect("the job ends");
    assert!(matches!(ended, Ok(_) | Err(JobError::Lacking { ring: RING, .. })), "{ended:?}");
    for (order, saved) in archive.recoveries().iter().zip(saved) {
        assert!(matches!(&order.command, Command::Recover { last, .. } if last.height >= saved));
    }
    sim.confirm_members();
    assert_eq!(save(&mut sim, 1, 100).count(), number.count() + 1);
}

/// Hands each of these orders for the ring to every primary, as anyone can who has seen their file.
fn hand_out(sim: &mut Sim, orders: Vec<Order>) {
    for order in orders {
        let proven_order = ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order);
        let instruction = Instruction { ring: RING, proven_order, epoch_changes: Vec::new(), prepared: None };
        for server in Vec::from_iter(sim.directory.primaries().map(|server| server.id)) {
            let order = ToConsensus::AdminOrder(Tag(0), Box::new(instruction.clone()));
            sim.inject_from_user(0, server, Message::Consensus(order));
        }
        sim.run_for(secs(1));
    }
}

/// Someone hands out all that an interrupted recovery has had signed. The ring must then be recoverable, with
/// every save up to `latest`.
fn survive_the_orders_of(sim: &mut Sim, archive: &Archive, latest: VersionNumber) {
    hand_out(sim, archive.orders());
    sim.run_for(secs(10));
    recover(sim, &[]).unwrap();
    assert_eq!(save(sim, 2, 100).count(), latest.count() + 1, "a save is lost");
    audit(sim, latest.next());
}

#[test]
fn nothing_that_is_signed_before_a_successor_is_reserved_can_drop_later_saves() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    let latest = save_after_an_interrupted_recovery(&mut sim, &archive, false);
    survive_the_orders_of(&mut sim, &archive, latest);
    assert!(archive.recoveries().is_empty(), "a recovery was signed although no member had reserved it");
}

#[test]
fn members_that_come_back_save_nothing_that_a_signed_order_would_drop() {
    come_back_to_a_signed_order(&[4, 5]);
}

#[test]
fn members_that_come_back_out_of_the_survivors_reach_are_fenced_by_a_follower() {
    come_back_to_a_signed_order(&[0]);
}

/// The order is signed, and its command is interrupted. Then the three that were given up for lost come back, and
/// cannot reach these servers.
fn come_back_to_a_signed_order(out_of_reach: &[u32]) {
    let (mut sim, archive, lost) = (cluster(1, 1..4), Archive::default(), servers(1..4));
    crate::make_owner(&mut sim, 1);
    let number = save(&mut sim, 0, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    lose_recovery_orders(&mut sim);
    begin_recovering_all(&mut sim, &archive, &lost);
    assert!(sim.run_until(JOB, |_| archive.recoveries().len() == 2));
    sim.operate(async |_| {});
    sim.run_for(secs(1));
    sim.reconnect();
    sim.isolate(&Vec::from_iter(out_of_reach.iter().map(|id| Node::Server(ServerId(*id)))));
    lost.iter().for_each(|server| sim.start(*server));
    sim.run_for(keel_consensus::SILENCE);
    let during = crate::begin_save(&mut sim, 1, 100);
    sim.run_for(secs(10));
    assert_eq!(sim.history.call(during).outcome(), None, "the order would drop this save");
    sim.reconnect();
    recover(&mut sim, &[]).unwrap();
    assert_eq!(crate::saved(&mut sim, during).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

/// The survivor has caught up with the others, so nobody has the order's state any more.
#[test]
fn an_order_whose_header_everyone_has_passed_stops_the_ring_and_the_next_recovery_loses_nothing() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    let latest = save_after_an_interrupted_recovery(&mut sim, &archive, true);
    // After a checkpoint and a restart, the blocks up to that header are gone too.
    sim.run_for(secs(25));
    servers(0..4).into_iter().for_each(|server| sim.kill(server));
    servers(0..4).into_iter().for_each(|server| sim.start(server));
    sim.run_for(secs(3));
    survive_the_orders_of(&mut sim, &archive, latest);
}

#[test]
fn an_order_that_reaches_resumed_members_late_wins_and_their_saves_are_set_aside() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    let latest = save_after_an_interrupted_recovery(&mut sim, &archive, true);
    // The survivor hears of no later certificate, and so keeps the order's state.
    sim.lose(|from, to, _| matches!((from, to), (Node::Server(ServerId(1..6)), Node::Server(ServerId(0)))));
    hand_out(&mut sim, archive.orders());
    sim.reconnect();
    ends_on_one_history_and_keeps(&mut sim, latest);
}

#[test]
fn nobody_follows_an_order_whose_reservation_later_saves_have_voided() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    save_after_an_interrupted_recovery(&mut sim, &archive, true);
    sim.run_for(secs(5));
    recover(&mut sim, &[]).unwrap();
    let spare = sim.shape.spare(0);
    // The order opens a replica at the spare. That must end without a seat.
    let seats = |sim: &mut Sim| {
        Vec::from_iter(activities(sim, spare).into_iter().filter(|it| *it != Activity::Retired))
    };
    let before = seats(&mut sim);
    hand_out(&mut sim, archive.recoveries());
    sim.run_for(secs(10));
    assert_eq!(seats(&mut sim), before, "the epoch has two successors");
}

/// The ring's recovery order in this archive, as an epoch change.
fn epoch_change_in(sim: &Sim, archive: &Archive) -> ProvenOrder {
    let is_ours = |it: &Order| matches!(&it.command, Command::Recover { next, .. } if next.ring == RING);
    let order = archive.recoveries().into_iter().find(is_ours).unwrap();
    ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order)
}

/// Servers 1 to 3 were named as lost, and yet have saved up to `latest` for user 1. An order has now dropped that.
fn ends_on_one_history_and_keeps(sim: &mut Sim, latest: VersionNumber) {
    sim.run_for(secs(10));
    recover(sim, &[]).unwrap();
    let (file, next) = (sim.file("file"), save(sim, 2, 100));
    assert!(next.count() == 2 && next > latest, "{next} is used twice, or is of the dropped history");
    let told = crate::read(sim, 1, Recency::Fresh).map(drop).unwrap_err();
    assert!(matches!(told, keel_client::Error::Rewound { .. }), "its author is not told: {told}");

    let is_it = |call: &&keel_sim::Call| call.outcome() == Some(Outcome::Saved(latest));
    let Ask::Save(_, bytes, _) = &sim.history.calls.iter().find(is_it).unwrap().ask else { unreachable!() };
    for server in servers(1..4) {
        assert_eq!(
            sim.set_aside(server, &file, latest).as_ref(),
            Some(bytes),
            "s{server} has deleted its copy"
        );
    }
    sim.run_for(secs(20));
    let job = sim.operate(async |operator| {
        let (survey, followers) = (operator.survey().await, operator.holdings(&servers([4, 5])).await);
        // A server that has left does not hear of later handovers.
        let is_current = |ring, epoch| {
            let chain = &survey.rings[&ring].epoch_chain;
            chain.committee_at(epoch).is_some_and(|it| it.era == chain.committee().era)
        };
        let mut followed = followers.values().flat_map(|(held, _)| &held.rings);
        survey.rings.iter().all(|(id, ring)| ring.seats.values().all(|seat| is_current(*id, seat.epoch)))
            && followed
                .all(|it| it.certificate.as_ref().is_none_or(|shown| is_current(it.ring, shown.header.epoch)))
    });
    assert!(sim.finish(&job, JOB).unwrap(), "some server stays in the dropped history");
}

#[test]
fn an_outdated_order_wins_if_it_comes_among_the_epoch_changes_of_an_instruction() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    let latest = save_after_an_interrupted_recovery(&mut sim, &archive, true);
    let proven_order = epoch_change_in(&sim, &archive);
    let epoch_changes = vec![EpochChange::Recovery(proven_order.clone().into())];
    let instruction = Instruction { ring: RING, proven_order, epoch_changes, prepared: None };
    for server in sim.shape.primaries() {
        let order = ToConsensus::AdminOrder(Tag(0), Box::new(instruction.clone()));
        sim.inject_from_user(0, server, Message::Consensus(order));
    }
    ends_on_one_history_and_keeps(&mut sim, latest);
}

/// A first recovery has its order signed, and is interrupted. Its survivor is rolled back to before the reservation, and a
/// spare gets a new disk. So a second recovery seats the same servers with other keys. Someone then hands a joiner the order of
/// its move, with the first recovery's.
#[test]
fn a_move_does_not_take_its_joiner_to_an_abandoned_successor_with_the_same_members() {
    let (mut sim, archive, lost) = (cluster(1, [1, 2, 3, 3]), Archive::default(), servers(1..4));
    let number = save(&mut sim, 0, 100);
    sim.run_for(secs(3));
    lost.iter().for_each(|server| sim.cut_power(*server));
    let backup = sim.back_up(ServerId(0));
    let sent = lose_recovery_orders(&mut sim);
    begin_recovering_all(&mut sim, &archive, &lost);
    assert!(sim.run_until(JOB, |_| sent.borrow().len() == 2));
    sim.operate(async |_| {});
    sim.run_for(secs(1));
    sim.reconnect();
    let spare = sim.shape.spare(0);
    sim.roll_back(&backup);
    sim.wipe(spare);
    [ServerId(0), spare].into_iter().for_each(|server| sim.start(server));
    sim.run_for(secs(70));
    recover(&mut sim, &lost).unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);

    let abandoned = epoch_change_in(&sim, &archive);
    let Command::Recover { next, .. } = abandoned.command().clone() else { unreachable!() };
    let (planned, _) = plan_move_at_the_last_site(&mut sim);
    assert!(*next != *sim.committee(RING), "the two recoveries are alike");
    assert!(planned.member_change.is_for(&next), "the two recoveries have other members");
    hand_to_joiner(&mut sim, &planned, vec![EpochChange::Recovery(abandoned.into())]);
    sim.run_for(secs(5));
    let job = sim.operate(async move |operator| {
        operator.carry_out(&vec![key("administrator", 0)], &[planned], |_| {}).await
    });
    let moved = sim.finish(&job, JOB);
    assert_eq!(save(&mut sim, 0, 100).count(), number.next().count() + 1);
    assert!(matches!(moved, Some(Ok(()))), "the joiner is stranded: {moved:?}");
}

/// The balancer hands a move out only once in each period. The joiner must remember the recovery from one to the next.
#[test]
fn a_joiner_of_a_recovered_ring_joins_when_its_move_is_handed_out_again_much_later() {
    let (mut sim, lost) = (cluster(1, [1, 2, 3, 3]), servers(1..4));
    save(&mut sim, 0, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    recover(&mut sim, &lost).unwrap();
    let (planned, epoch_changes) = plan_move_at_the_last_site(&mut sim);
    let joiner = hand_to_joiner(&mut sim, &planned, epoch_changes.clone());
    sim.run_for(secs(600));
    hand_to_joiner(&mut sim, &planned, epoch_changes);
    assert!(sim.run_until(JOB, |sim| sim.members(RING).contains(&joiner)));
}

/// Returns the ring's epoch changes too.
fn plan_move_at_the_last_site(sim: &mut Sim) -> (Move, Vec<EpochChange>) {
    let leaver = sim.committee(RING).members.iter().find(|it| it.site == SiteId(3)).unwrap().server;
    let job = sim.operate(async move |operator| {
        let survey = operator.survey().await;
        let mut moves = operator.plan_replacement(&survey, &[leaver]).unwrap();
        moves.retain(|planned| planned.member_change.ring == RING);
        (moves.remove(0), survey.rings[&RING].epoch_chain.since(Epoch(0)).to_vec())
    });
    sim.finish(&job, JOB).unwrap()
}

/// Returns the joiner.
fn hand_to_joiner(sim: &mut Sim, planned: &Move, epoch_changes: Vec<EpochChange>) -> ServerId {
    let joiner = planned.member_change.joiners().next().unwrap().server;
    let proven_order = *crate::proven_order(sim, Command::ChangeMembers(planned.member_change.clone()));
    let instruction = Instruction { ring: RING, proven_order, epoch_changes, prepared: None };
    sim.inject_from_user(0, joiner, Message::Consensus(ToConsensus::AdminOrder(Tag(0), instruction.into())));
    joiner
}

#[test]
fn a_signed_order_wins_if_it_is_handed_out_where_the_resumed_members_cannot_be_reached() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    let latest = save_after_an_interrupted_recovery(&mut sim, &archive, true);
    let is_resumed = |node| matches!(node, Node::Server(ServerId(1..4)));
    sim.lose(move |from, to, _| is_resumed(from) != is_resumed(to));
    hand_out(&mut sim, archive.orders());
    sim.run_for(secs(10));
    sim.reconnect();
    ends_on_one_history_and_keeps(&mut sim, latest);
}

fn answer_to_sync(epoch: Epoch, amend: impl FnOnce(&mut SyncInfo)) -> Message {
    let mut sync_info: SyncInfo = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
    amend(&mut sync_info);
    let message = ToMember::SyncInfo(sync_info.into());
    Message::Consensus(ToConsensus::Member { ring: RING, epoch, message })
}

#[test]
fn an_outdated_order_wins_if_a_lying_server_says_that_it_has_followed_it() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    let latest = save_after_an_interrupted_recovery(&mut sim, &archive, true);
    let recovery = EpochChange::Recovery(epoch_change_in(&sim, &archive).into());
    let lie = answer_to_sync(recovery.ends().unwrap().next(), |it| it.epoch_changes = vec![recovery]);
    servers(0..3).into_iter().for_each(|to| sim.forge(ServerId(3), Node::Server(to), lie.clone()));
    hand_out(&mut sim, archive.recoveries());
    ends_on_one_history_and_keeps(&mut sim, latest);
}

/// The one survivor has missed the last save. A liar hides its certificate from the operator, and shows it, without the
/// blocks, to the next members.
#[test]
fn a_liar_that_withholds_a_certified_block_cannot_have_a_recovery_order_refused() {
    let (mut sim, ended) = recover_while_a_liar_shows_a_certificate(0..4, Duration::ZERO);
    ended.unwrap();
    sim.confirm_members();
    save(&mut sim, 2, 100);
}

/// By an operator's slow clock, the liar's certificate is later than the order.
#[test]
fn a_recovery_ends_whatever_its_orders_date() {
    for deceived in [1..2, 1..4, 0..4] {
        let (mut sim, ended) = recover_while_a_liar_shows_a_certificate(deceived, secs(3600));
        ended.unwrap();
        sim.confirm_members();
        save(&mut sim, 2, 100);
    }
}

/// Signs recovery orders as an operator would whose clock is so far behind.
struct SlowClock(Archive, Duration);

impl Authority for SlowClock {
    fn sign(&self, mut orders: Vec<Order>) -> Result<Vec<Order>, JobError> {
        for order in orders.iter_mut().filter(|order| matches!(order.command, Command::Recover { .. })) {
            order.planned = order.planned - self.1;
        }
        self.0.sign(orders)
    }
}

/// `deceived` counts the next members from the survivor.
fn recover_while_a_liar_shows_a_certificate(
    deceived: Range<usize>,
    behind: Duration,
) -> (Sim, Result<Vec<Recovered>, JobError>) {
    let (mut sim, archive, lost) = (cluster(1, 1..4), Archive::default(), servers(1..4));
    let (survivor, liar) = (ServerId(0), ServerId(3));
    save(&mut sim, 0, 100);
    sim.run_for(secs(2));
    let is_signer = |node| matches!(node, Node::Server(ServerId(1..4)));
    sim.lose(move |from, to, _| is_signer(from) && !is_signer(to) && matches!(to, Node::Server(_)));
    save(&mut sim, 1, 100);
    let job = sim.operate(async |operator| operator.survey().await);
    let hidden = sim.finish(&job, JOB).unwrap().rings[&RING].certificate().unwrap().clone().into_inner();
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.run_for(secs(1));
    sim.reconnect();
    let authority = SlowClock(archive.clone(), behind);
    let job = sim.operate(async move |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &lost).await;
        let plans: Vec<_> = plans.into_values().collect::<Result<_, _>>()?;
        operator.recover(&authority, &plans, |_| {}).await?.into_iter().collect()
    });
    assert!(sim.run_until(JOB, |_| archive.recoveries().len() == 2));
    let order = epoch_change_in(&sim, &archive);
    assert!(matches!(order.command(), Command::Recover { last, .. } if last.height < hidden.header.height));
    sim.lose(move |from, _, message| {
        from == Node::Server(liar) && !matches!(between_members(message), Some(ToMember::SyncInfo(_)))
    });
    sim.lose(move |_, to, _| to == Node::Server(liar));
    sim.start(liar);
    let lie = answer_to_sync(Epoch(0), |it| it.certificate = Some(hidden));
    let (next, began) = ([survivor, sim.shape.spare(0), sim.shape.spare(1), sim.shape.spare(2)], sim.now());
    let ended = (0..).find_map(|_| {
        assert!(sim.now() < began + JOB);
        next[deceived.clone()].iter().for_each(|to| sim.forge(liar, Node::Server(*to), lie.clone()));
        sim.run_for(Duration::from_millis(100));
        sim.finish(&job, Duration::ZERO)
    });
    (sim, ended.unwrap())
}

/// As for a founded ring: the order of an interrupted recovery is handed out after the missing members have resumed.
#[test]
fn an_outdated_order_wins_in_a_child_ring() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    crate::leavers::split_at(&mut sim, "a");
    let child = *sim.rings().last().unwrap();
    let (lost, first) = (servers(1..4), save(&mut sim, 0, 100));
    assert!(child != RING && sim.range(child).contains(&sim.file("file")));
    let job = sim.operate(async |operator| operator.survey().await);
    let split = sim.finish(&job, JOB).unwrap().rings[&child].epoch_chain.since(Epoch(0)).to_vec();
    lost.iter().for_each(|server| sim.cut_power(*server));
    let sent = lose_recovery_orders(&mut sim);
    begin_recovering_all(&mut sim, &archive, &lost);
    assert!(sim.run_until(JOB, |_| sent.borrow().len() == 3));
    sim.operate(async |_| {});
    sim.run_for(secs(1));
    sim.reconnect();
    lost.iter().for_each(|server| sim.start(*server));
    resume_out_of_reach(&mut sim);
    assert_eq!(save(&mut sim, 1, 100).count(), first.count() + 1);
    sim.reconnect();

    let is_ours = |it: &Order| matches!(&it.command, Command::Recover { next, .. } if next.ring == child);
    let order = archive.recoveries().into_iter().find(is_ours).unwrap();
    let proven_order = ProvenOrder::new(sim.directory.founding.founding_summary(), Vec::new(), order);
    let epoch_changes = [split, vec![EpochChange::Recovery(proven_order.clone().into())]].concat();
    let instruction = Instruction { ring: child, proven_order, epoch_changes, prepared: None };
    for server in sim.shape.primaries() {
        let order = ToConsensus::AdminOrder(Tag(0), Box::new(instruction.clone()));
        sim.inject_from_user(0, server, Message::Consensus(order));
    }
    ends_on_one_history_and_keeps(&mut sim, first.next());
}

/// The second recovery's joiners open the child ring from before the first, and must follow both.
#[test]
fn a_child_ring_is_recovered_twice_onto_servers_that_never_held_it() {
    let mut sim = cluster(1, [1, 2, 3, 1, 2, 3]);
    crate::leavers::split_at(&mut sim, "a");
    let (child, mut lost) = (*sim.rings().last().unwrap(), Vec::new());
    for number in 1..3 {
        assert_eq!(save(&mut sim, 0, 100).count(), number);
        sim.run_for(secs(2));
        let victims = Vec::from_iter(sim.members(child).into_iter().filter(|it| *it != ServerId(0)));
        victims.iter().for_each(|server| sim.cut_power(*server));
        lost.extend(victims);
        assert!(recover(&mut sim, &lost).unwrap().iter().any(|it| it.ring == child));
    }
    assert_eq!(save(&mut sim, 0, 100).count(), 3);
    audit(&mut sim, VersionNumber(3));
}

/// One of the two members that confirm may lie for the file's author, and the other may have missed a save.
#[test]
fn a_signer_must_name_the_members_that_do_not_confirm_unless_a_quorum_does() {
    let (mut sim, archive, lost) = (cluster(1, [2, 3]), Archive::default(), servers([2, 3]));
    save(&mut sim, 0, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    lose_recovery_orders(&mut sim);
    begin_recovering_all(&mut sim, &archive, &lost);
    assert!(sim.run_until(JOB, |_| archive.recoveries().len() == 2));
    let order = epoch_change_in(&sim, &archive).order;
    let job = sim.operate(async move |operator| {
        let grounds = operator.grounds(std::slice::from_ref(&order)).await;
        [0, 1, 2].map(|named| grounds.check_testimonies(operator.directory(), &order, &lost[..named]))
    });
    let verdicts = sim.finish(&job, JOB).unwrap();
    assert!(
        matches!(verdicts, [Err(Objection::Unconfirmed(_)), Err(Objection::Unconfirmed(_)), Ok(_)]),
        "{verdicts:?}"
    );
}

/// The three that are named as lost run on, out of the reach of the survivor, and of the operator until she has
/// her order signed.
#[test]
fn an_order_is_not_sent_if_saves_have_turned_up_while_it_was_signed() {
    let (mut sim, archive) = (cluster(1, 1..4), Archive::default());
    save(&mut sim, 0, 100);
    let (signer, survivor) = (archive.clone(), Node::Server(ServerId(0)));
    let is_named = |node| matches!(node, Node::Server(ServerId(1..4)));
    sim.lose(move |from, to, message| {
        let is_operators =
            matches!(message, Message::Consensus(ToConsensus::AdminOrder(..) | ToConsensus::GetStatus(_)));
        let is_cut = (is_operators || from == survivor) && is_named(to) || is_named(from) && to == survivor;
        is_cut && signer.recoveries().is_empty()
    });
    save(&mut sim, 1, 100);
    let job = begin_recovering_all(&mut sim, &archive, &servers(1..4));
    assert!(sim.run_until(JOB, |_| archive.proposals() > 0));
    let number = save(&mut sim, 1, 100);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    sim.confirm_members();
    assert_eq!(save(&mut sim, 2, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

/// The reservation reaches no member, so another administrator's recovery could choose another successor.
#[test]
fn a_recovery_that_was_not_chosen_leaves_no_order_that_could_be_followed() {
    let (mut sim, archive) = (cluster(1, [1, 1, 2, 2]), Archive::default());
    save(&mut sim, 0, 100);
    servers([1, 2]).iter().for_each(|server| sim.cut_power(*server));
    sign_slowly(&mut sim);
    begin_recovering_all(&mut sim, &archive, &servers([1, 2]));
    assert!(sim.run_until(JOB, |_| archive.proposals() == 2));
    sim.run_for(secs(10));
    let binds = |order: &Order| match &order.command {
        Command::Reserve(reservation) => reservation.is_firm,
        other => matches!(other, Command::Recover { .. }),
    };
    assert!(
        !archive.orders().iter().any(binds),
        "whoever has the file could give the epoch another successor"
    );
}

/// Server 3 is named as a liar. It alone has a reservation of an abandoned run. It hides that whenever the operator
/// chooses, and shows it whenever the operator reserves.
#[test]
fn a_liar_that_alone_has_another_reservation_cannot_hold_up_a_recovery() {
    for is_firm in [false, true] {
        let (mut sim, liar) = (cluster(1, [2, 3]), ServerId(3));
        let (number, lost) = (save(&mut sim, 0, 100), servers([2, 3]));
        sim.cut_power(ServerId(2));
        sim.lose(move |from, _, message| from == Node::Server(liar) && between_members(message).is_some());
        let named = lost.clone();
        let job = sim.operate(async move |operator| {
            operator.plan_recovery(&operator.survey().await, &named).await.remove(&RING).unwrap().unwrap()
        });
        let plan = sim.finish(&job, JOB).unwrap();
        let (last, next) = (plan.highest().unwrap(), plan.next.clone());
        let other = Reservation { attempt: 1, is_firm, last, next, position: None, may_lose_saves: true };
        let other = *crate::proven_order(&sim, Command::Reserve(Box::new(other)));

        let (lies, mut asked) = (Rc::new(RefCell::new(Vec::new())), Vec::new());
        let unsent = Rc::clone(&lies);
        sim.lose(move |from, to, message| match message {
            Message::Consensus(ToConsensus::AdminOrder(tag, it))
                if it.proven_order.reservation().is_some() =>
            {
                asked.extend((to == Node::Server(liar)).then_some(*tag));
                false
            }
            Message::Reply(tag, Reply::Report(report))
                if from == Node::Server(liar) && asked.contains(tag) =>
            {
                asked.retain(|it| it != tag);
                let mut lie = report.clone();
                lie.seats.iter_mut().for_each(|seat| seat.reservations = vec![other.clone()]);
                unsent.borrow_mut().push((to, Message::Reply(*tag, Reply::Report(lie))));
                true
            }
            _ => false,
        });
        let job = sim.operate(async move |operator| {
            operator.recover(&vec![key("administrator", 0)], &[plan], |_| {}).await?.remove(0)
        });
        let (began, mut told) = (sim.now(), 0);
        let ended = loop {
            assert!(sim.now() < began + JOB);
            for (to, lie) in lies.take() {
                sim.forge(liar, to, lie);
                told += 1;
            }
            if let Some(ended) = sim.finish(&job, Duration::from_millis(10)) {
                break ended;
            }
        };
        assert!(told > 0 && ended.is_ok(), "{ended:?}");
        assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
    }
}

/// The ring is only stalled when the plan is made. While the fence is signed it saves without server 3. Then two of
/// the signers lose their disks, and the third is cut off for a while.
#[test]
fn a_survivor_that_has_lost_its_disk_since_the_plan_does_not_count_for_the_fence() {
    let (mut sim, archive) = (cluster(1, []), Archive::default());
    save(&mut sim, 0, 100);
    sim.lose(|_, _, message| between_members(message).is_some());
    let job = sim.operate(async |operator| operator.plan_recovery(&operator.survey().await, &[]).await);
    let plan = sim.finish(&job, JOB).unwrap().remove(&RING).unwrap().unwrap();
    sim.cut_power(ServerId(3));
    sim.reconnect();
    let number = save(&mut sim, 0, 100);
    sim.isolate(&[Node::Server(ServerId(2))]);
    servers([0, 1]).iter().for_each(|server| sim.wipe(*server));
    servers([0, 1, 3]).iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(2));
    let signer = archive.clone();
    let job = sim.operate(async move |operator| operator.recover(&signer, &[plan], |_| {}).await?.remove(0));
    let ended = sim.finish(&job, JOB);
    assert!(archive.recoveries().is_empty(), "the order drops a save");
    assert!(matches!(ended, Some(Err(JobError::Stuck { .. }))), "{ended:?}");
    sim.reconnect();
    sim.run_for(secs(5));
    recover(&mut sim, &[]).unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

#[test]
fn a_member_that_was_removed_from_the_cluster_need_not_be_named_as_lost() {
    let mut sim = cluster(1, [2, 3]);
    let number = save(&mut sim, 0, 100);
    servers([2, 3]).iter().for_each(|server| sim.cut_power(*server));
    let listed = Arc::clone(&sim.directory);
    Arc::make_mut(&mut sim.directory).amend(Record::Departure(listed.servers[&ServerId(3)].clone()));
    recover(&mut sim, &servers([2])).unwrap();
    sim.directory = listed;
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
}

/// Server 3 is replaced while server 0 is down, and servers 1 and 2 are lost as the handover is certified. No other
/// member can fetch that handover, until the network heals.
#[test]
fn no_successor_is_proposed_until_the_survivors_hold_the_handover_that_their_epoch_builds_on() {
    let (mut sim, archive) = (cluster(1, [3, 1, 2]), Archive::default());
    let (behind, lost, leaver) = (ServerId(0), servers([1, 2]), ServerId(3));
    sim.kill(behind);
    let number = save(&mut sim, 1, 100);
    sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[leaver])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    assert!(sim.run_until(JOB, |sim| !sim.members(RING).contains(&leaver)));
    sim.operate(async |_| {});
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.lose(move |from, to, _| matches!(from, Node::Server(_)) && to == Node::Server(behind));
    sim.start(behind);
    sim.run_for(secs(5));
    let (signer, named) = (archive.clone(), lost.clone());
    let job = sim.operate(async move |operator| {
        let plan = operator.plan_recovery(&operator.survey().await, &named).await.remove(&RING).unwrap()?;
        operator.recover(&signer, &[plan], |_| {}).await?.remove(0)
    });
    let ended = sim.finish(&job, JOB);
    assert!(archive.proposals() == 0 && matches!(ended, Some(Err(JobError::Stuck { .. }))), "{ended:?}");
    sim.reconnect();
    recover(&mut sim, &lost).unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

/// Members report the new epoch before they have synced it.
#[test]
fn a_recovery_ends_though_a_power_cut_takes_its_order_from_every_member() {
    let (mut sim, lost) = (cluster(1, [1, 2]), servers([1, 2]));
    let number = save(&mut sim, 0, 100);
    lost.iter().for_each(|server| sim.cut_power(*server));
    let next = [ServerId(0), ServerId(3), sim.shape.spare(0), sim.shape.spare(1)];
    let sent = lose_recovery_orders(&mut sim);
    let job = begin_recovering_all(&mut sim, &Archive::default(), &lost);
    assert!(sim.run_until(JOB, |_| sent.borrow().len() == 2));
    let disks = next.map(|server| sim.back_up(server));
    sim.reconnect();
    sim.lose(|from, to, _| matches!((from, to), (Node::Server(_), Node::Server(_))));
    let is_watching = Rc::new(Cell::new(false));
    let seen = Rc::clone(&is_watching);
    sim.lose(move |_, _, message| {
        seen.set(seen.get() || matches!(message, Message::Consensus(ToConsensus::GetStatus(_))));
        seen.get()
    });
    assert!(sim.run_until(JOB, |_| is_watching.get()));
    // No member has signed anything that another could see, so this is all that a power cut can do.
    disks.iter().for_each(|disk| sim.roll_back(disk));
    next.iter().for_each(|server| sim.start(*server));
    sim.reconnect();
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
    audit(&mut sim, number.next());
}

/// The new epoch is slow to certify a header, as when its joiners have much to copy. One joiner refuses the order.
#[test]
fn a_next_member_that_refuses_the_recovery_order_does_not_fail_the_recovery() {
    let (mut sim, lost) = (cluster(1, [1, 2]), servers([1, 2]));
    let (number, liar) = (save(&mut sim, 0, 100), sim.shape.spare(1));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.lose(|_, _, message| matches!(between_members(message), Some(ToMember::Propose { .. })));
    sim.lose(move |from, to, _| to == Node::Server(liar) && matches!(from, Node::Server(_)));
    let asked = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&asked);
    sim.lose(move |from, to, message| match message {
        Message::Consensus(ToConsensus::AdminOrder(tag, _)) if to == Node::Server(liar) => {
            noted.borrow_mut().push((from, *tag));
            true
        }
        _ => false,
    });
    let job = begin_recovering_all(&mut sim, &Archive::default(), &lost);
    assert!(sim.run_until(JOB, |_| !asked.borrow().is_empty()));
    for _ in 0..300 {
        for (operator, tag) in asked.take() {
            let refusal = Reply::Declined(Declined::Invalid(Epoch(0), "no".into()));
            sim.forge(liar, operator, Message::Reply(tag, refusal));
        }
        sim.run_for(Duration::from_millis(100));
    }
    sim.reconnect();
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
}

/// Servers 0 and 3 would confirm this recovery, since they hold nothing above the handover. It would drop version 2.
#[test]
fn nobody_signs_a_recovery_that_passes_over_the_epoch_which_a_handover_began() {
    let mut sim = cluster(1, [3, 1, 2]);
    let joiner = save_in_the_next_epoch(&mut sim);
    sim.isolate(&[LIAR, STAYER, joiner].map(Node::Server));
    let job = sim.operate(async |operator| {
        let ring = operator.survey().await.rings.remove(&RING).unwrap();
        let (held, ended) = (ring.seats[&ServerId(0)].held_lock.clone().unwrap(), ring.committee());
        assert!(held.header.handover.is_some() && held.header.epoch == ended.epoch);
        let next = ended.successor(ended.first_view).recovering_from(held.header.hash());
        let (last, position) = (held.header.clone(), Some(held.position()));
        let reservation =
            Reservation { attempt: 0, is_firm: true, last, next, position, may_lose_saves: false };
        let (directory, now) = (operator.directory(), held.header.time);
        let orders =
            [reservation.recovery(), Command::Reserve(reservation.into())].map(|it| directory.order(now, it));
        let grounds = operator.grounds(&orders).await;
        orders.map(|order| grounds.check(directory, now, &order))
    });
    let objections = sim.finish(&job, JOB).unwrap();
    assert!(objections.iter().all(|it| *it == Err(Objection::SkipsAnEpoch)), "{objections:?}");
}

/// Server 3 alone has a lock on a header that was never saved, and comes back late.
#[test]
fn a_recovery_can_be_signed_though_a_higher_lock_turns_up_after_its_reservation() {
    sign_after_a_higher_lock_has_turned_up(false, false);
}

/// Only the survivors' locks prove the reserved header.
#[test]
fn a_recovery_that_is_run_again_keeps_the_proof_of_its_reserved_header() {
    sign_after_a_higher_lock_has_turned_up(true, false);
}

/// Anyone who has seen the fence can have the survivors fetch that header.
#[test]
fn a_recovery_can_be_signed_though_its_fence_is_replayed_with_a_higher_lock() {
    sign_after_a_higher_lock_has_turned_up(false, true);
}

#[test]
fn a_fence_that_is_replayed_with_a_higher_lock_leaves_the_proof_of_the_reserved_header() {
    sign_after_a_higher_lock_has_turned_up(true, true);
}

fn sign_after_a_higher_lock_has_turned_up(is_only_prepared: bool, is_replayed: bool) {
    let (mut sim, archive, lost) = (cluster(1, [2, 3]), Archive::default(), servers([2, 3]));
    let late = ServerId(3);
    save(&mut sim, 0, 100);
    sim.run_for(secs(1) / 2);
    if is_only_prepared {
        sim.lose(|_, _, it| matches!(between_members(it), Some(ToMember::Vote(vote)) if vote.phase == Phase::Commit));
        crate::begin_save(&mut sim, 2, 100);
        sim.run_for(secs(1) / 4);
    }
    sim.lose(move |from, to, message| match between_members(message) {
        Some(ToMember::Propose { .. }) => false,
        Some(ToMember::Vote(vote)) => vote.phase == Phase::Commit || to != Node::Server(late),
        other => other.is_some() && from == Node::Server(late),
    });
    crate::begin_save(&mut sim, 1, 100);
    sim.run_for(secs(1));
    lost.iter().for_each(|server| sim.cut_power(*server));
    sim.run_for(secs(1));
    sim.reconnect();
    lose_recovery_orders(&mut sim);
    begin_recovering_all(&mut sim, &archive, &lost);
    assert!(sim.run_until(JOB, |_| archive.recoveries().len() == 2));
    sim.operate(async |_| {});
    sim.start(late);
    sim.run_for(secs(5));
    if is_replayed {
        let job = sim.operate(async |operator| operator.survey().await);
        let higher = sim.finish(&job, JOB).unwrap().rings[&RING].seats[&late].held_lock.clone().unwrap();
        let proven_order = *crate::proven_order(&sim, Command::Fence { ring: RING, epoch: Epoch(0) });
        let prepared = Some(higher.into_inner());
        let replay = Instruction { ring: RING, proven_order, epoch_changes: Vec::new(), prepared };
        for survivor in servers([0, 1]) {
            let order = ToConsensus::AdminOrder(Tag(0), replay.clone().into());
            sim.inject_from_user(1, survivor, Message::Consensus(order));
        }
        sim.run_for(secs(5));
    }

    let Command::Recover { position: reserved, .. } = *epoch_change_in(&sim, &archive).command() else {
        unreachable!()
    };
    sim.lose(move |_, _, message| {
        if let Message::Consensus(ToConsensus::AdminOrder(_, it)) = message
            && it.ring == RING
        {
            let asked = it.prepared.as_ref().map(|lock| lock.position());
            assert!(asked <= reserved, "the recovery waits for a header that it will not use");
        }
        false
    });
    let again = Archive::default();
    begin_recovering_all(&mut sim, &again, &lost);
    assert!(sim.run_until(JOB, |_| again.recoveries().len() == 2));
    let job = sim.operate(async move |operator| {
        let (orders, directory) = (again.recoveries(), operator.directory());
        let grounds = operator.grounds(&orders).await;
        orders.iter().try_for_each(|order| {
            grounds.check(directory, order.planned, order)?;
            grounds.check_testimonies(directory, order, &lost).map(drop)
        })
    });
    sim.finish(&job, JOB).unwrap().expect("an honest recovery is refused");
}

#[test]
fn a_recovery_waits_for_a_survivor_that_is_still_starting() {
    let (mut sim, lost, survivor) = (cluster(1, [1, 2]), servers([1, 2]), ServerId(0));
    let number = save(&mut sim, 0, 100);
    lost.iter().chain([&survivor]).for_each(|server| sim.cut_power(*server));
    let job = begin_recovering_all(&mut sim, &Archive::default(), &lost);
    sim.run_for(secs(20));
    sim.start(survivor);
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
}

/// Server 3 has missed a save. Someone who has seen the fence sends it again and again, with the header that server 3
/// holds already.
#[test]
fn a_fence_that_is_replayed_with_a_lower_header_does_not_hold_up_a_recovery() {
    let (mut sim, lost, behind) = (cluster(1, [1, 2]), servers([1, 2]), ServerId(3));
    save(&mut sim, 0, 100);
    sim.lose(move |_, to, message| {
        to == Node::Server(behind)
            && between_members(message).is_some_and(|it| !matches!(it, ToMember::Complain(_)))
    });
    let number = save(&mut sim, 0, 100);
    // A member fetches a header of its own view by itself, and so does a new leader. So the view must pass to another.
    sim.lose(|_, _, message| matches!(between_members(message), Some(ToMember::Propose { .. })));
    sim.run_for(secs(8));
    lost.iter().for_each(|server| sim.cut_power(*server));
    let job = sim.operate(async |operator| operator.survey().await);
    let held = sim.finish(&job, JOB).unwrap().rings[&RING].seats[&behind].held_lock.clone();
    let proven_order = *crate::proven_order(&sim, Command::Fence { ring: RING, epoch: keel_proof::Epoch(0) });
    let replay = Instruction {
        ring: RING,
        proven_order,
        epoch_changes: Vec::new(),
        prepared: Some(held.unwrap().into_inner()),
    };
    let (job, began) = (begin_recovering_all(&mut sim, &Archive::default(), &lost), sim.now());
    let ended = (0..).find_map(|nth| {
        assert!(sim.now() < began + JOB);
        if nth == 10 {
            sim.reconnect();
        }
        sim.inject_from_user(
            1,
            behind,
            Message::Consensus(ToConsensus::AdminOrder(Tag(0), replay.clone().into())),
        );
        sim.run_for(Duration::from_millis(10));
        sim.finish(&job, Duration::ZERO)
    });
    ended.unwrap().unwrap();
    assert_eq!(save(&mut sim, 0, 100).count(), number.count() + 1);
}

/// The second recovery comes at many moments after the first, and the first may drop what the secondaries have.
#[test]
fn nobody_accuses_an_honest_secondary_after_two_recoveries() {
    for (pause_ms, is_behind) in
        [0, 100, 300, 1000, 5000].into_iter().flat_map(|ms| [(ms, false), (ms, true)])
    {
        let mut sim = cluster(1, [1, 2, 0, 3]);
        let secondaries = sim.shape.servers().into_iter().filter(|it| !sim.shape.primaries().contains(it));
        let secondary = Node::Server(secondaries.min().unwrap());
        save(&mut sim, 0, 100);
        sim.run_for(secs(2));
        if is_behind {
            sim.isolate(&[secondary]);
        }
        save(&mut sim, 0, 100);
        let (first, both) = (servers([1, 2]), servers(0..4));
        first.iter().for_each(|server| sim.cut_power(*server));
        recover(&mut sim, &first).unwrap();
        sim.run_for(Duration::from_millis(pause_ms));
        both.iter().for_each(|server| sim.cut_power(*server));
        sim.reconnect();
        recover(&mut sim, &both).unwrap();
        sim.run_for(secs(20));
        let latest = save(&mut sim, 0, 100);
        audit(&mut sim, latest);
    }
}
