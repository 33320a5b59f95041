//! Heartbeats. One message tells another primary of our progress in every ring that we share with it.

use std::collections::BTreeMap;

use keel_machine::{Action, Peer};
use keel_proof::{Hash, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{Progress, ToConsensus, ToMember};

use crate::ctx::Ctx;
use crate::replicas::{Replicas, Source};

pub(crate) fn send(ctx: &mut Ctx, replicas: &Replicas) {
    let mut heartbeats = BTreeMap::<ServerId, Vec<Progress>>::new();
    for replica in replicas.iter().filter(|replica| replica.is_member()) {
        let progress = replica.progress(ctx);
        replica
            .audience(ctx.instant())
            .for_each(|server| heartbeats.entry(server).or_default().push(progress));
    }
    for (server, rings) in heartbeats {
        let heartbeat = ToConsensus::Heartbeat(rings, ctx.delay.echo_for(ctx.instant(), server));
        ctx.out.push(Action::Send(Peer::Server(server), Message::Consensus(heartbeat)));
    }
}

/// Passes a heartbeat to each of its rings. A heartbeat for a ring that we do not know opens a replica, which is
/// how a server that lost its disk finds the rings that it joined after the founding.
pub(crate) fn hear(ctx: &mut Ctx, replicas: &mut Replicas, from: ServerId, rings: Vec<Progress>) {
    let mut unknown = None;
    for progress in rings {
        match replicas.open(ctx, progress.ring) {
            Some(replica) => replica.on_heartbeat(ctx, from, progress),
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
