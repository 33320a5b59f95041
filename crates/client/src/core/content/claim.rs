//! Gathering receipts for some content from a quorum of the ring.
//!
//! If the content is one chunk, it goes to the entry member at the same time, and is pushed on from
//! there. When that is late, it is sent to each member directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::Content;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::{Blob, Key, Receipt, ServerId, Time};
use keel_wire::depot;
use keel_wire::reply::{Declined, Reply};

use super::canvass::Canvass;
use super::relays::Shape;
use crate::core::errand::{Errand, Step, Turn};
use crate::core::{Done, Session};
use crate::{Error, Trouble};

/// What a byte may take to be sent, relayed and synced before it is late: 5 MB a second.
const BYTE_TIME: Duration = Duration::from_nanos(200);

pub(crate) struct Claim {
    canvass: Canvass,
    content: Content,
    /// If the content is one chunk, which the members may not have.
    bytes: Option<Blob>,
    /// The members that have said that the bytes arrived.
    holders: BTreeSet<ServerId>,
    /// Those that could get a chunk from nobody.
    wanting: BTreeSet<ServerId>,
    receipts: BTreeMap<ServerId, Receipt>,
}

impl Claim {
    pub fn new(
        turn: &mut Turn,
        session: Session,
        key: &Key,
        content: Content,
        bytes: Option<Blob>,
    ) -> Result<Self, Error> {
        let canvass = Canvass::new(turn, session, key, Shape::Tree)?;
        let (holders, wanting, receipts) = Default::default();
        Ok(Self { canvass, content, bytes, holders, wanting, receipts })
    }

    fn put(&self, turn: &mut Turn, to: ServerId, relays: &[depot::Relay]) {
        if let Some(bytes) = self.bytes.clone() {
            self.canvass.send(turn, to, depot::Step::Put { bytes, relays: relays.to_vec() });
        }
    }

    fn on_receipt(&mut self, turn: &mut Turn, from: ServerId, receipt: Receipt) -> Step {
        if let Err(trouble) = self.check(turn, from, &receipt) {
            self.canvass.note(turn, from, trouble);
            return None;
        }
        self.receipts.insert(from, receipt);
        let enough = self.receipts.len() == self.canvass.committee.quorum();
        enough.then(|| Ok(Done::Claimed(self.receipts.values().cloned().collect())))
    }

    /// One receipt that the ring would not take spoils the update, so it must outlast any request.
    fn check(&self, turn: &Turn, from: ServerId, receipt: &Receipt) -> Result<(), Trouble> {
        let Canvass { committee, project, .. } = &self.canvass;
        if receipt.server != from || receipt.epoch != committee.epoch {
            return Err(Trouble::Retired);
        }
        turn.knowledge.verifier().receipt(committee, *project, self.content, Time(0), receipt)?;
        match (turn.now.time + REQUEST_LIFETIME).since(receipt.expires) {
            Duration::ZERO => Ok(()),
            short => Err(Trouble::Stale(short)),
        }
    }

    fn on_declined(&mut self, turn: &mut Turn, from: ServerId, why: Declined) -> Step {
        self.holders.remove(&from);
        if why == Declined::NoContent && self.bytes.is_none() {
            self.wanting.insert(from);
        }
        self.canvass.declined(turn, from, why);
        let committee = &self.canvass.committee;
        let is_lost =
            committee.servers().filter(|server| self.wanting.contains(server)).count() >= committee.quorum();
        if is_lost || self.canvass.is_hopeless() {
            Some(Err(self.give_up(turn)))
        } else {
            self.failed(turn, from)
        }
    }

    /// The first round rests on the entry member.
    fn failed(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        let stuck = self.canvass.rounds == 1 && server == self.canvass.way.entry;
        if stuck || self.canvass.is_outdated(turn) { self.advance(turn) } else { None }
    }
}

impl Errand for Claim {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        if self.canvass.is_outdated(turn) {
            self.receipts.clear();
        } else if self.canvass.rounds == 1 && self.bytes.is_some() {
            self.canvass.blame(turn, |server| self.receipts.contains_key(&server));
        }
        self.canvass.next_round(turn, |_| false);
        let Canvass { committee, way, rounds, .. } = &self.canvass;
        if *rounds == 1 {
            self.put(turn, way.entry, &way.relays);
        }
        for server in committee.servers().filter(|server| !self.receipts.contains_key(server)) {
            if *rounds > 1 && !self.holders.contains(&server) && !turn.knowledge.is_down(server) {
                self.put(turn, server, &[]);
            }
            let source = way.source_of(server);
            self.canvass.send(turn, server, depot::Step::Claim { content: self.content, source });
        }
        let size = self.bytes.as_ref().map_or(0, |bytes| bytes.len() as u32);
        let usual = way.quorum_time + BYTE_TIME * size + turn.knowledge.save_slack.allowed();
        let from = if *rounds == 1 { turn.now.instant } else { self.canvass.after_a_pause(turn) };
        self.canvass.wake = from + usual;
        None
    }

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step {
        match reply {
            Reply::Receipt(receipt) => self.on_receipt(turn, from, receipt),
            Reply::Stock { .. } => {
                self.holders.insert(from);
                None
            }
            Reply::Declined(why) => self.on_declined(turn, from, why),
            _ => None,
        }
    }

    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        self.failed(turn, server)
    }

    fn wake(&self) -> Instant {
        self.canvass.wake
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        self.canvass.failure(turn, |server| self.receipts.contains_key(&server))
    }
}
