//! Errands: a member gathers the others' receipts for a client that has no connection to them yet (rule X3).
//!
//! The client also asks each member itself, once it has connected. So an errand that is dropped costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Link, Peer};
use keel_proof::limits::RING_MEMBERS;
use keel_proof::{Receipt, ServerId, Signature, Time};
use keel_wire::chunks::{Errand, Relay, ToChunks};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::seats::Seats;

/// How far an errand's time may be from the ring's.
const LIFETIME: Duration = Duration::from_secs(10);

/// The most errands that are remembered, of either kind.
const MOST: usize = 16 * 1024;

#[derive(Default)]
pub struct Errands {
    /// Those that we run, each with its client and the members that have yet to answer.
    running: BTreeMap<Tag, (Link, Tag, BTreeSet<ServerId>)>,
    /// Those that we have run or answered. Each is taken once, so that a courier cannot use up its user's requests.
    taken: BTreeSet<(Time, Tag)>,
}

impl Errands {
    /// Returns whether the errand is new, and recent enough that it cannot have been forgotten.
    pub fn take(&mut self, errand: &Errand, seats: &Seats) -> bool {
        let Some(now) = seats.time(errand.ring) else { return false };
        for (_, tag) in self.taken.extract_if(..(now - 2 * LIFETIME, Tag(0)), |_| true) {
            self.running.remove(&tag);
        }
        (now - LIFETIME..now + LIFETIME).contains(&errand.time)
            && self.taken.len() < MOST
            && self.taken.insert((errand.time, errand.tag()))
    }

    /// Asks each member that the relays lead to, for this client.
    pub fn run(
        &mut self,
        (link, tag): (Link, Tag),
        errand: Errand,
        signature: Signature,
        relays: &[Relay],
        seats: &Seats,
        out: &mut Vec<Action>,
    ) {
        if !self.take(&errand, seats) {
            return;
        }
        let mut asked = BTreeSet::new();
        for &Relay { from: source, to } in relays.iter().take(RING_MEMBERS) {
            if to != seats.me && seats.shares(to, errand.ring, errand.project) && asked.insert(to) {
                let message = ToChunks::Errand { errand: Box::new(errand), signature, source };
                out.push(Action::Send(Peer::Server(to), Message::Chunks(message)));
            }
        }
        self.running.insert(errand.tag(), (link, tag, asked));
    }

    /// Passes a member's first answer on. The client verifies it.
    pub fn on_receipt(&mut self, from: ServerId, errand: Tag, receipt: Receipt, out: &mut Vec<Action>) {
        if let Some((link, tag, asked)) = self.running.get_mut(&errand)
            && receipt.server == from
            && asked.remove(&from)
        {
            out.push(Action::Send(Peer::Client(*link), Message::Reply(*tag, Reply::Receipt(receipt))));
        }
    }
}
