//! What one ring's code may use while it handles an input: the time, the topology, the state that all rings share,
//! and the list of outputs.

use std::time::Duration;

use keel_machine::admission::KnownUser;
use keel_machine::flow::{BanList, LIAR_BAN};
use keel_machine::{Action, Instant, Link, Notice, Now, Peer, RareEvent, Snapshot, Ticket, Write};
use keel_proof::{Blob, Hash, Invalid, RingId, Role, ServerId};
use keel_wire::reads::{ToMirror, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::budget::Budget;
use crate::crowd::Crowd;
use crate::prefetch::Prefetches;
use crate::serve::answers::{Answers, Recipient};
use crate::topology::Topology;

pub struct Ctx<'a> {
    pub now: Now,
    pub ring: RingId,
    pub topology: &'a Topology,
    pub shared: &'a mut Shared,
    pub out: &'a mut Vec<Action>,
}

/// The state that all of a server's rings share.
#[derive(Default)]
pub struct Shared {
    pub budget: Budget,
    pub answers: Answers,
    pub crowd: Crowd,
    /// The servers that were recently caught lying, in any ring.
    pub liars: BanList,
    /// Whether one of them is new since the last poll.
    pub has_new_liar: bool,
    /// Whether the reads part runs on the server's loop, and that is busy enough to have a [tick](keel_machine::Tick).
    pub has_tick: bool,
    /// Whether this server wakes so late that its readers would do better elsewhere (rule L14).
    pub is_ailing: bool,
    pub prefetches: Prefetches,
    pub room: Room,
    /// Whether a push waits for more of that.
    pub is_room_awaited: bool,
    /// The most memory for one ring's pushes that wait, if the server has little.
    pub push_bytes: Option<usize>,
    /// How many fills have begun.
    pub fills: u64,
    last_ticket: Ticket,
}

/// How many more updates the followed rings may execute before they wait for a checkpoint (rule X5).
#[derive(Clone, Copy, Default)]
pub struct Room {
    pub updates: usize,
    /// Whether a checkpoint or a job is under way. Otherwise there is nothing to wait for, however large a push is.
    pub is_growing: bool,
}

impl Shared {
    pub fn new(uplink: keel_machine::Uplink) -> Self {
        Self { answers: Answers::new(uplink), ..Self::default() }
    }
}

impl Ctx<'_> {
    /// Whether we hold only part of the ring's map. Every server needs all of the catalog's.
    pub fn is_cache(&self) -> bool {
        self.topology.role == Role::Secondary && self.ring != RingId::CATALOG
    }

    pub fn after(&self, wait: Duration) -> Instant {
        self.now.instant + wait
    }

    pub fn passed(&self, moment: Instant) -> bool {
        self.now.instant >= moment
    }

    /// The next of this server's beats with this period. Timers that fall on beats share a waking, whatever their ring.
    /// Each server's beats have a phase of their own.
    pub fn next_beat(&self, period: Duration) -> Instant {
        let past = (self.now.instant.0 + self.topology.phase).as_nanos() % period.as_nanos();
        self.after(period - Duration::from_nanos(past as u64))
    }

    /// A pseudo-random duration up to `most`, which differs between servers.
    pub fn jitter(&self, most: Duration) -> Duration {
        let drawn = Hash::of("keel/tree/jitter", &(self.topology.context.entropy, self.ring, self.now.time));
        most * u32::from(drawn.0[0]) / 255
    }

    pub fn send(&mut self, to: ServerId, message: ToMirror) {
        self.broadcast(vec![to], message);
    }

    pub fn broadcast(&mut self, to: Vec<ServerId>, message: ToMirror) {
        let message = Message::Reads(ToReads::Mirror { ring: self.ring, message });
        self.out.push(match to[..] {
            [only] => Action::Send(Peer::Server(only), message),
            _ => Action::Broadcast(to, message),
        });
    }

    /// For a reply that carries a proof or content. A secondary's link carries no votes, so only a primary paces these.
    pub fn answer(&mut self, to: Recipient, reply: Reply) {
        match self.topology.role {
            Role::Primary => self.shared.answers.send(self.now.instant, self.ring, to, reply, self.out),
            Role::Secondary => self.reply(to.link, to.tag, reply),
        }
    }

    pub fn reply(&mut self, link: Link, tag: Tag, reply: Reply) {
        self.out.push(Action::Send(Peer::Client(link), Message::Reply(tag, reply)));
    }

    pub fn decline(&mut self, link: Link, tag: Tag, why: Declined) {
        self.reply(link, tag, Reply::Declined(why));
    }

    pub fn checkpoint(&mut self, snapshot: Snapshot) -> Ticket {
        self.shared.last_ticket.0 += 1;
        self.out.push(Action::Checkpoint(self.shared.last_ticket, vec![snapshot]));
        self.shared.last_ticket
    }

    /// Stores fetched nodes, if the disk can take them (rules X3 and X5).
    pub fn store_nodes(&mut self, nodes: Vec<(Hash, Blob)>) {
        let disk = &self.topology.context.disk;
        if !nodes.is_empty() && !disk.is_exhausted() && !disk.is_stuck() {
            self.out.push(Action::Write(Write::Nodes(self.ring, nodes)));
        }
    }

    /// Records and reports that a server lied.
    pub fn blame(&mut self, server: ServerId, why: Invalid) {
        self.shared.has_new_liar |= !self.is_liar(server);
        self.shared.liars.ban(self.now.instant, server, LIAR_BAN);
        self.out.push(Action::Notice(Notice::Misbehaved { peer: Peer::Server(server), why }));
    }

    /// Tells admission control that this connection belongs to a known user.
    pub fn recognise(&mut self, link: Link, user: KnownUser) {
        self.out.push(Action::Notice(Notice::Recognised { link, user }));
    }

    pub fn is_liar(&self, server: ServerId) -> bool {
        self.shared.liars.contains(self.now.instant, server)
    }

    pub fn rare(&mut self, what: RareEvent) {
        self.out.push(Action::Notice(Notice::Rare(self.ring, what)));
    }
}
