//! Heartbeats. One message tells another primary of our progress in every ring that we share with it.
//!
//! Most primaries of a large cluster are in no ring that has a project. Between two that share no other ring, a heartbeat
//! counts for [`REST`] longer, and is sent that much less often.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Part, Peer};
use keel_proof::{Hash, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{Progress, Pulse, ToConsensus, ToMember};

use crate::ctx::Ctx;
use crate::pacemaker::Health;
use crate::replica::Replica;
use crate::replicas::{Replicas, Source};
use crate::timers::HEARTBEAT;

const REST: Duration = Duration::from_millis(900);

/// `rested` is when every peer was last sent one.
pub(crate) fn send(ctx: &mut Ctx, replicas: &Replicas, rested: &mut Instant) {
    let is_for_all = ctx.instant().since(*rested) >= REST + HEARTBEAT / 2;
    if is_for_all {
        *rested = ctx.instant();
    }
    let seats = || replicas.iter().filter(|replica| replica.is_member());
    let awake = seats().filter(|replica| is_for_all || !replica.may_rest(ctx));
    let due = BTreeSet::from_iter(awake.flat_map(|replica| replica.audience(ctx.instant())));
    let mut heartbeats = BTreeMap::<ServerId, Vec<Progress>>::new();
    for replica in seats().filter(|_| !due.is_empty()) {
        let progress = replica.progress(ctx);
        replica
            .audience(ctx.instant())
            .filter(|server| due.contains(server))
            .for_each(|server| heartbeats.entry(server).or_default().push(progress));
    }
    let led = replicas.iter().filter(|replica| !ctx.is_overloaded() && replica.owes_a_pulse(ctx.now.instant));
    ctx.vitals.pulsed = led.flat_map(Replica::others).collect();
    for (server, rings) in heartbeats {
        send_to(ctx, server, rings);
    }
    advise_readers(ctx, replicas);
}

/// Rule L11: counts the time for which we did not run when a heartbeat was due. An overload explains that only if it found
/// us well, since our stalls may otherwise have caused it.
pub(crate) fn note_stall(ctx: &mut Ctx, replicas: &Replicas, stall: Duration) {
    let stall = if ctx.is_overloaded() { Duration::ZERO } else { stall };
    let mut seats = replicas.iter().filter(|replica| replica.is_member());
    let is_explained = ctx.rate.is_limiting() && seats.all(|seat| seat.own_health(ctx) == Health::Well);
    ctx.vitals.on_own_beat(stall, is_explained);
}

/// Rule L14: sends the readers away once we ail among the members of every ring, and has them back once we are well in any.
fn advise_readers(ctx: &mut Ctx, replicas: &Replicas) {
    let seats = replicas.iter().filter(|replica| replica.is_member());
    let least = if ctx.vitals.sends_readers_away { Health::Doubtful } else { Health::Ailing };
    let mut healths = seats.map(|replica| replica.health_for_readers(ctx)).peekable();
    let ails = healths.peek().is_some() && healths.all(|health| health >= least);
    if std::mem::replace(&mut ctx.vitals.sends_readers_away, ails) != ails {
        ctx.out.push(Action::Tell(Part::Reads, Event::Ailing(ails)));
    }
}

/// Sends the pulses that the last heartbeats promised.
pub(crate) fn pulse(ctx: &mut Ctx) {
    for server in ctx.vitals.pulsed.clone() {
        send_to(ctx, server, Vec::new());
    }
}

fn send_to(ctx: &mut Ctx, server: ServerId, rings: Vec<Progress>) {
    let pulse = Pulse {
        lateness_us: ctx.vitals.own_lateness().as_micros() as u32,
        is_quick: ctx.vitals.pulsed.contains(&server),
        ..ctx.delay.echo_for(ctx.instant(), server)
    };
    ctx.out
        .push(Action::Send(Peer::Server(server), Message::Consensus(ToConsensus::Heartbeat(rings, pulse))));
}

/// Passes a heartbeat to each of its rings. A heartbeat for a ring that we do not know opens a replica, which is
/// how a server that lost its disk finds the rings that it joined after the founding.
pub(crate) fn hear(ctx: &mut Ctx, replicas: &mut Replicas, from: ServerId, rings: Vec<Progress>) {
    let is_unused = |it: &Progress| replicas.get(it.ring).is_some_and(Replica::is_unused);
    let rest = if rings.iter().all(is_unused) { REST } else { Duration::ZERO };
    let mut unknown = None;
    for progress in rings {
        match replicas.open(ctx, progress.ring) {
            Some(replica) => replica.on_heartbeat(ctx, from, progress, rest),
            None => unknown = Some(progress.ring),
        }
    }
    // The directory cannot prove that a child ring exists, so ask the sender for the ring's epoch chain.
    if let Some(ring) = unknown.filter(|ring| *ring != ring.founded()) {
        let message = ToMember::GetSyncInfo { nonce: Hash::default() };
        let inquiry =
            ToConsensus::Member { ring, epoch: replicas.traced_by(Source::Primary(from), ring), message };
        ctx.out.push(Action::Send(Peer::Server(from), Message::Consensus(inquiry)));
    }
}
