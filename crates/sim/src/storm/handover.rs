//! A handover at its worst moment: large files have just been saved on the leaver's receipts, and the joiner and f
//! members are slow to get them. Random faults seldom line up like this.
//!
//! Each deletion is checked as it happens, so a leaver that lets go too soon breaks a promise at once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keel_proof::{Condition, Key, RingId, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

use crate::check::{Verdict, require};
use crate::{Ask, Node, SeededRng, Sim, key};

const RING: RingId = RingId(1);
const FILES: usize = 4;
const PATIENCE: Duration = Duration::from_secs(120);

/// Replaces one member. Meanwhile the slow members may lag, the ring may split, and servers may restart.
pub fn hand_over(sim: &mut Sim, rng: &mut SeededRng) -> Verdict {
    let joiner = sim.shape.spare(0);
    let is_replaced = |server: &ServerId| sim.directory.servers[server].site == sim.shape.spares[0];
    let (leavers, stayers): (Vec<_>, Vec<_>) = sim.members(RING).into_iter().partition(is_replaced);
    let (leaver, stayers) = (leavers[0], rng.shuffled(stayers));
    let (slow, holders) = stayers.split_at(sim.shape.faults);
    sim.trace_fault(format_args!("s{leaver} is replaced, while {slow:?} and the joiner get no content"));

    // The joiner gets ready, and its request is held back until the files are saved.
    let may_join = Rc::new(Cell::new(false));
    let (joins, starved) = (Rc::clone(&may_join), nodes(&[slow, &[joiner]].concat()));
    sim.lose(move |from, to, message| match between_members(message) {
        Some(ToMember::Forward { .. }) => from == Node::Server(joiner) && !joins.get(),
        _ => matches!(message, Message::Chunks(_)) && starved.contains(&to),
    });
    sim.operate(async move |operator| {
        let moves = operator.plan_replacement(&operator.survey().await, &[leaver])?;
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    sim.run_for(Duration::from_secs(6));
    let answers = rng.percent(40).then(|| make_lag(sim, slow));
    sim.run_for(rng.millis(0..2500));
    let user = rng.below(sim.auditor());
    let save = |nth| Ask::Save(file(sim, nth), rng.bytes(70_000).into(), Condition::Always);
    let calls = Vec::from_iter((0..FILES).map(save)).into_iter().map(|save| sim.ask(user, save));
    Vec::from_iter(calls).into_iter().for_each(|call| _ = sim.wait(call));
    may_join.set(true);
    sim.run_until(PATIENCE, |sim| !sim.members(RING).contains(&leaver));
    sim.run_for(rng.millis(0..1500));
    answers.inspect(|answers| answers.set(rng.below(3)));

    for _ in 0..rng.below(4) {
        if rng.percent(50) {
            split(sim, rng);
        } else {
            let server = rng.pick(&[leaver, leaver, joiner, slow[0], holders[0]]);
            sim.cut_power(server);
            sim.run_for(rng.millis(0..2000));
            sim.start(server);
        }
        sim.run_for(rng.millis(0..4000));
    }
    sim.run_for(rng.millis(5_000..45_000));

    // Now only the leaver gives the files to those who lack them.
    sim.reconnect();
    let withholders = nodes(holders);
    sim.lose(move |from, _, message| matches!(message, Message::Chunks(_)) && withholders.contains(&from));
    let is_done = sim.run_until(PATIENCE, |sim| sim.check_current_members_hold_saves().is_ok());
    sim.reconnect();
    require(is_done, "a leaver hands its content over", || {
        format!("the members did not get it from s{leaver}")
    })
}

/// Keeps blocks from these members, but for as many answers to their fetches as the result allows.
fn make_lag(sim: &mut Sim, members: &[ServerId]) -> Rc<Cell<usize>> {
    let answers = Rc::new(Cell::new(0usize));
    let (left, laggards) = (Rc::clone(&answers), nodes(members));
    sim.lose(move |_, to, message| match between_members(message) {
        _ if !laggards.contains(&to) => false,
        Some(ToMember::Propose { .. }) => true,
        Some(ToMember::Fetched { .. }) => left.replace(left.get().saturating_sub(1)) == 0,
        _ => matches!(message, Message::Reads(_)),
    });
    answers
}

/// Has the operator split the ring of one of the files, at that file. The job may fail.
fn split(sim: &mut Sim, rng: &mut SeededRng) {
    // A cut at the first file leaves a lower half that lacks nothing.
    let at = file(sim, rng.pick(&[0, 0, 0, 1, FILES - 1]));
    let ring = sim.rings().into_iter().find(|ring| sim.range(*ring).contains(&at)).unwrap_or(RING);
    sim.trace_fault(format_args!("the operator splits ring {ring} at {at:?}"));
    sim.operate(async move |operator| {
        let split = operator.plan_split(&operator.survey().await, ring, Some(at))?;
        operator.split(&vec![key("administrator", 0)], &[split]).await
    });
}

fn file(sim: &Sim, nth: usize) -> Key {
    sim.file(&format!("large{nth}"))
}

fn nodes(servers: &[ServerId]) -> Vec<Node> {
    servers.iter().copied().map(Node::Server).collect()
}

fn between_members(message: &Message) -> Option<&ToMember> {
    match message {
        Message::Consensus(ToConsensus::Member { ring: RING, message, .. }) => Some(message),
        _ => None,
    }
}
