//! The trait that every attack implements, and the context that an attack runs in.

use std::time::Duration;

use keel_machine::{Instant, Now, Peer};
use keel_proof::{RingId, ServerId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember};

use crate::observer::Observer;
use crate::rng::SeededRng;
use crate::{Campaign, Tally};

/// An attack, as a filter between the honest machine and the network. By default every message passes.
pub(crate) trait Behaviour: Send {
    /// Returns the message that the honest machine receives in place of this message, if any.
    fn incoming(&mut self, _scene: &mut Ctx, _from: Peer, message: Message) -> Option<Message> {
        Some(message)
    }

    /// Returns the message that the peer receives in place of this message, if any.
    fn outgoing(&mut self, _scene: &mut Ctx, _to: Peer, message: Message) -> Option<Message> {
        Some(message)
    }

    /// Sends the held messages that have waited long enough, or all of them once the campaign is over.
    fn release(&mut self, _scene: &mut Ctx, _everything: bool) {}

    /// How far behind the server's clock the honest machine is told that the time is.
    fn clock_lag(&self) -> Duration {
        Duration::ZERO
    }

    fn deadline(&self) -> Option<Instant> {
        None
    }
}

/// What an attack may look at and do while it handles one message.
pub(crate) struct Ctx<'a> {
    pub now: Now,
    pub observer: &'a Observer,
    pub rng: &'a mut SeededRng,
    pub campaign: &'a Campaign,
    pub tally: &'a Tally,
    pub own: &'a mut OwnMessages,
}

/// The messages that attacks add to the traffic. These pass through no other attack.
#[derive(Default)]
pub(crate) struct OwnMessages {
    pub for_peers: Vec<(Peer, Message)>,
    pub for_machine: Vec<(Peer, Message)>,
}

impl Ctx<'_> {
    pub fn acted(&self) {
        self.tally.count();
    }

    /// Drops a message, and counts that as one act of the attack. It always returns `None`.
    pub fn drop_message(&self) -> Option<Message> {
        self.acted();
        None
    }

    pub fn send(&mut self, to: Peer, message: Message) {
        self.own.for_peers.push((to, message));
    }

    pub fn tell_member(&mut self, to: ServerId, ring: RingId, message: ToMember) {
        if let Some(epoch) = self.observer.committee(ring).map(|committee| committee.epoch) {
            self.send(Peer::Server(to), Message::Consensus(ToConsensus::Member { ring, epoch, message }));
        }
    }

    pub fn colludes(&self, server: ServerId) -> bool {
        server == self.observer.me() || self.campaign.accomplices.contains(&server)
    }

    pub fn led_by_accomplice(&self, ring: RingId) -> bool {
        self.observer.leader(ring).is_some_and(|leader| self.colludes(leader))
    }

    /// The ring's members that are not accomplices, nearest to the home first.
    pub fn victims(&self, ring: RingId) -> Vec<ServerId> {
        self.others(ring).filter(|server| !self.colludes(*server)).collect()
    }

    pub fn accomplices(&self, ring: RingId) -> Vec<ServerId> {
        self.others(ring).filter(|server| self.colludes(*server)).collect()
    }

    fn others(&self, ring: RingId) -> impl Iterator<Item = ServerId> {
        let members = self.observer.committee(ring).into_iter().flat_map(|committee| committee.servers());
        members.filter(|server| *server != self.observer.me())
    }
}
