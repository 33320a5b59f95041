//! Lies about who is fit to lead (rules L11, L12 and L14).

use keel_machine::Peer;
use keel_proof::View;
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::{ToMirror, ToReads};
use keel_wire::reply::Reply;

use super::messages::between_members;
use crate::ctx::{Behaviour, Ctx};

/// Claims never to be late, promises no pulses, and never resigns.
pub(super) struct FeignHealth;

/// Claims to be as late as can be, doubts every leader in favour of itself, and tells clients that theirs is replaced.
/// It sends its readers and secondaries away, too.
pub(super) struct FeignSickness;

impl Behaviour for FeignHealth {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, mut message: Message) -> Option<Message> {
        if let Message::Consensus(ToConsensus::Heartbeat(_, pulse)) = &mut message {
            (pulse.lateness_us, pulse.is_quick) = (0, false);
            ctx.acted();
        }
        match between_members(&message) {
            Some((ring, ToMember::Complain(_))) if ctx.observer.leads(ring) => ctx.drop_message(),
            _ => Some(message),
        }
    }
}

impl Behaviour for FeignSickness {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        if let Message::Consensus(ToConsensus::Submit { reply_to, .. }) = &message {
            (0..3).for_each(|_| ctx.send(from, Message::Reply(reply_to.tag, Reply::LeaderReplaced)));
        }
        match &message {
            Message::Reads(ToReads::Read(read)) => {
                ctx.send(from, Message::Reply(read.tag, Reply::Crowded(read.ring)));
            }
            &Message::Reads(ToReads::Mirror { ring, .. }) => {
                ctx.send(from, Message::Reads(ToReads::Mirror { ring, message: ToMirror::Farewell }));
            }
            _ => {}
        }
        Some(message)
    }

    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, mut message: Message) -> Option<Message> {
        if let (Peer::Server(to), Message::Consensus(ToConsensus::Heartbeat(rings, pulse))) =
            (to, &mut message)
        {
            pulse.lateness_us = u32::MAX;
            for progress in rings {
                let Some(committee) = ctx.observer.committee(progress.ring) else { continue };
                let mut views = (1..=committee.members.len() as u64)
                    .map(|ahead| View(progress.view.0.saturating_add(ahead)));
                if let Some(ours) = views.find(|view| committee.leader(*view).server == ctx.observer.me()) {
                    ctx.tell_member(to, progress.ring, ToMember::Doubt(ours));
                }
            }
            ctx.acted();
        }
        Some(message)
    }
}
