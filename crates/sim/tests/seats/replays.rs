//! An administrators' order to move a seat must apply once.

use std::cell::RefCell;
use std::rc::Rc;

use keel_proof::{Command, Entry, Epoch, OfferedKey, Op, Request, ServerId, SiteId, encode};
use keel_sim::{Detail, START_TIME, Shape, Sim, key};
use keel_wire::admin::Instruction;
use keel_wire::consensus::{Intent, ReplyTo, ToConsensus, Update};
use keel_wire::{Message, Tag};

use crate::{RING, replace, secs};

const OLD: ServerId = ServerId(3);

/// The seat goes from server 3 to the spare, and back. Returns the spare, and the two orders. Each is in a block of
/// the ring, so every member and every secondary has it.
fn there_and_back() -> (Sim, ServerId, Vec<Instruction>) {
    // As in a real founding, the ring's members are in order of their distance from its home, which is site 1.
    let round_trips_ms = Some(vec![vec![], vec![90], vec![60, 30], vec![60, 60, 60]]);
    let shape = Shape { spares: vec![SiteId(3)], round_trips_ms, ..Shape::tolerating(1) };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    let (spare, orders) = (sim.shape.spare(0), Rc::new(RefCell::new(Vec::<Instruction>::new())));
    let seen = Rc::clone(&orders);
    sim.lose(move |_, _, message| {
        if let Message::Consensus(ToConsensus::AdminOrder(_, it)) = message
            && matches!(&it.proven_order.order.command, Command::ChangeMembers(change) if change.ring == RING)
            && seen.borrow().iter().all(|known| known.proven_order != it.proven_order)
        {
            seen.borrow_mut().push(Instruction::clone(it));
        }
        false
    });
    replace(&mut sim, vec![OLD]);
    replace(&mut sim, vec![spare]);
    sim.run_for(secs(60));
    assert!(sim.members(RING).contains(&OLD) && !sim.members(RING).contains(&spare));
    assert_eq!(sim.committee(RING).epoch, Epoch(2));
    let orders = orders.borrow().clone();
    (sim, spare, orders)
}

/// Any connection may send this. The server needs no right of the sender.
fn replay(sim: &mut Sim, to: ServerId, order: &Instruction) {
    sim.inject_from_user(
        2,
        to,
        Message::Consensus(ToConsensus::AdminOrder(Tag(u64::MAX >> 8), order.clone().into())),
    );
}

#[test]
fn a_server_that_was_replaced_cannot_take_its_seat_back() {
    let (mut sim, replaced, orders) = there_and_back();
    for _ in 0..10 {
        replay(&mut sim, replaced, &orders[0]);
        sim.run_for(secs(1));
    }
    assert!(
        !sim.members(RING).contains(&replaced),
        "with no new order, the members are {:?}",
        sim.members(RING)
    );
}

#[test]
fn nobody_can_make_honest_servers_end_epoch_after_epoch() {
    let (mut sim, spare, orders) = there_and_back();
    for _ in 0..3000 {
        replay(&mut sim, spare, &orders[0]);
        replay(&mut sim, OLD, &orders[1]);
        sim.run_for(secs(1) / 5);
    }
    let job = sim.operate(async |operator| operator.survey().await);
    let survey = sim.finish(&job, secs(10)).unwrap();
    let bytes = encode(&survey.rings[&RING].epoch_chain.since(Epoch(0)).to_vec()).len();
    assert_eq!(
        sim.committee(RING).epoch,
        Epoch(2),
        "after 10 minutes, the chain of epochs takes {bytes} bytes"
    );
}

/// The server is switched off. Whoever has its `identity.key` sends one request, as an ordinary client.
#[test]
fn the_identity_key_of_a_replaced_server_is_worth_nothing() {
    let (mut sim, replaced, orders) = there_and_back();
    sim.cut_power(replaced);
    let (identity, thiefs) = (key("identity", replaced.0), key("thief", 0));
    let (epoch, voting) = (Epoch(2), OfferedKey::new(&thiefs, identity.public()));
    let request = Request {
        cluster: sim.directory.cluster,
        author: identity.public(),
        expires: START_TIME + sim.now() + secs(30),
        nonce: 0,
        key: sim.range(RING).start.clone(),
        op: Op::Join { proven_order: orders[0].proven_order.clone().into(), epoch, voting },
    };
    let entry = Entry { signed: request.sign(&identity), receipts: Vec::new() };
    let (reply_to, update) = (
        ReplyTo { tag: Tag(u64::MAX >> 8), ring: RING, epoch, mark: None },
        Update { entry, content: Default::default() },
    );
    let submit =
        ToConsensus::Submit { reply_to, update, intent: Intent::Order, patience_ms: u16::MAX, sent_ms: 0 };
    sim.inject_from_user(2, sim.leader(RING), Message::Consensus(submit));
    sim.run_for(secs(5));
    let is_seated = sim.committee(RING).members.iter().any(|member| member.voting == thiefs.public());
    assert!(!is_seated, "the thief's key votes, and server 3 is out: {:?}", sim.members(RING));
}
