//! Attacks that forge nothing, and only drop or delay messages.

use std::time::Duration;

use keel_machine::{Instant, Part, Peer};
use keel_proof::PublicKey;
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};
use keel_wire::reads::ToReads;
use keel_wire::reply::{Declined, Reply};

use super::held::Held;
use super::{between_members, shield_accomplice, update_in};
use crate::scene::{Scene, Tactic};

pub(super) struct Silent;

impl Tactic for Silent {
    fn outgoing(&mut self, scene: &mut Scene, _: Peer, _: Message) -> Option<Message> {
        scene.swallow()
    }
}

/// Ignores a tenth of the users. That tenth includes the first user who is seen, so there is a victim however few
/// users there are.
#[derive(Default)]
pub(super) struct Censor {
    tenth: Option<u16>,
}

impl Tactic for Censor {
    fn incoming(&mut self, scene: &mut Scene, _: Peer, message: Message) -> Option<Message> {
        let user = match &message {
            Message::Reads(ToReads::Read(read)) => Some(read.delegation.user),
            other => update_in(other).map(|(_, update)| update.entry.signed.request.author),
        };
        let tenth = user.map(|PublicKey([a, b, ..])| u16::from_le_bytes([a, b]) % 10);
        self.tenth = self.tenth.or(tenth);
        if tenth.is_some() && tenth == self.tenth { scene.swallow() } else { Some(message) }
    }

    fn outgoing(&mut self, scene: &mut Scene, _: Peer, message: Message) -> Option<Message> {
        shield_accomplice(scene, message)
    }
}

/// Keeps proposals from the f nearest honest members. That hurts most, and still leaves a quorum to keep the leader in
/// place.
pub(super) struct Starve;

impl Tactic for Starve {
    fn outgoing(&mut self, scene: &mut Scene, to: Peer, message: Message) -> Option<Message> {
        if let Some((ring, ToMember::Propose { .. } | ToMember::Fetched { .. } | ToMember::Range { .. })) =
            between_members(&message)
            && scene.led_by_accomplice(ring)
            && let Some(committee) = scene.insider.committee(ring)
            && scene.victims(ring).iter().take(committee.faults()).any(|victim| Peer::Server(*victim) == to)
        {
            return scene.swallow();
        }
        shield_accomplice(scene, message)
    }
}

pub(super) struct FalseBusy;

impl Tactic for FalseBusy {
    fn incoming(&mut self, scene: &mut Scene, from: Peer, message: Message) -> Option<Message> {
        let tag = match &message {
            Message::Consensus(
                ToConsensus::Submit { reply_to, .. } | ToConsensus::Offer { reply_to, .. },
            ) => reply_to.tag,
            Message::Reads(ToReads::Read(read)) => read.tag,
            Message::Consensus(ToConsensus::Member { message: ToMember::Forward { .. }, .. }) => {
                return scene.swallow();
            }
            _ => return Some(message),
        };
        scene.send(from, Message::Reply(tag, Reply::Declined(Declined::Busy)));
        scene.swallow()
    }

    fn outgoing(&mut self, scene: &mut Scene, _: Peer, message: Message) -> Option<Message> {
        shield_accomplice(scene, message)
    }
}

/// Delays what one part sends to other servers.
pub(super) struct Slow {
    part: Part,
    held: Held,
}

impl Slow {
    pub fn new(part: Part, delay: Duration) -> Self {
        Self { part, held: Held::new(delay) }
    }
}

impl Tactic for Slow {
    fn outgoing(&mut self, scene: &mut Scene, to: Peer, message: Message) -> Option<Message> {
        let feeds = scene.insider.part == self.part && matches!(to, Peer::Server(_));
        if feeds { self.held.hold(scene, to, message) } else { Some(message) }
    }

    fn release(&mut self, scene: &mut Scene, everything: bool) {
        self.held.release(scene, everything);
    }

    fn deadline(&self) -> Option<Instant> {
        self.held.deadline()
    }
}
