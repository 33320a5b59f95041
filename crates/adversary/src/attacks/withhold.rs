//! Attacks that forge nothing, and only drop or delay messages.

use std::time::Duration;

use keel_machine::{Instant, Part, Peer};
use keel_proof::{Phase, PublicKey};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::ToReads;
use keel_wire::reply::{Declined, Reply};

use super::delay_queue::DelayQueue;
use super::messages::{between_members, drop_complaint_about_accomplice, update_in};
use crate::ctx::{Behaviour, Ctx};

pub(super) struct Silent;

impl Behaviour for Silent {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, _: Message) -> Option<Message> {
        ctx.drop_message()
    }
}

/// Ignores a tenth of the users. That tenth includes the first user who is seen, so there is a victim however few
/// users there are.
#[derive(Default)]
pub(super) struct Censor {
    tenth: Option<u16>,
}

impl Behaviour for Censor {
    fn incoming(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        let user = match &message {
            Message::Reads(ToReads::Read(read)) => Some(read.delegation.user),
            other => update_in(other).map(|(_, update)| update.entry.signed.request.author),
        };
        let tenth = user.map(|PublicKey([a, b, ..])| u16::from_le_bytes([a, b]) % 10);
        self.tenth = self.tenth.or(tenth);
        if tenth.is_some() && tenth == self.tenth { ctx.drop_message() } else { Some(message) }
    }

    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        drop_complaint_about_accomplice(ctx, message)
    }
}

/// Keeps proposals from the f nearest honest members. That hurts most, and still leaves a quorum to keep the leader in
/// place.
pub(super) struct Starve;

impl Behaviour for Starve {
    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, message: Message) -> Option<Message> {
        if let Some((ring, ToMember::Propose { .. } | ToMember::Fetched { .. } | ToMember::Range { .. })) =
            between_members(&message)
            && ctx.led_by_accomplice(ring)
            && let Some(committee) = ctx.observer.committee(ring)
            && ctx.victims(ring).iter().take(committee.faults()).any(|victim| Peer::Server(*victim) == to)
        {
            return ctx.drop_message();
        }
        drop_complaint_about_accomplice(ctx, message)
    }
}

/// Still answers clients, so their saves are confirmed by certificates that no other member has.
pub(super) struct WithholdCommits;

impl Behaviour for WithholdCommits {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        match between_members(&message) {
            Some((_, ToMember::Vote(vote))) if vote.phase == Phase::Commit => ctx.drop_message(),
            Some((_, ToMember::SyncInfo(_) | ToMember::Range { .. })) => ctx.drop_message(),
            _ => drop_complaint_about_accomplice(ctx, message),
        }
    }
}

pub(super) struct FalseBusy;

impl Behaviour for FalseBusy {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        let tag = match &message {
            Message::Consensus(
                ToConsensus::Submit { reply_to, .. } | ToConsensus::Offer { reply_to, .. },
            ) => reply_to.tag,
            Message::Reads(ToReads::Read(read)) => read.tag,
            Message::Consensus(ToConsensus::Member { message: ToMember::Forward { .. }, .. }) => {
                return ctx.drop_message();
            }
            _ => return Some(message),
        };
        ctx.send(from, Message::Reply(tag, Reply::Declined(Declined::Busy)));
        ctx.drop_message()
    }

    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        drop_complaint_about_accomplice(ctx, message)
    }
}

/// Delays what one part sends to other servers.
pub(super) struct Slow {
    part: Part,
    held: DelayQueue,
}

impl Slow {
    pub fn new(part: Part, delay: Duration) -> Self {
        Self { part, held: DelayQueue::new(delay) }
    }
}

impl Behaviour for Slow {
    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, message: Message) -> Option<Message> {
        let feeds = ctx.observer.part == self.part && matches!(to, Peer::Server(_));
        if feeds { self.held.hold(ctx, to, message) } else { Some(message) }
    }

    fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        self.held.release(ctx, everything);
    }

    fn deadline(&self) -> Option<Instant> {
        self.held.deadline()
    }
}
