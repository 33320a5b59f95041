//! Getting one chunk of a large file onto a quorum of the ring.
//!
//! It is offered to the entry member, and sent only if that member lacks it: so an upload resumes, and
//! an edited file sends only what is new. The others are then told where to pull it from. The bytes are
//! kept until 2f+1 members say that they hold them, since any f may have thrown them away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::Chunk;
use keel_proof::{Key, ServerId};
use keel_wire::depot;
use keel_wire::reply::{Declined, Reply};

use super::canvass::Canvass;
use super::detours::Passage;
use super::relays::Shape;
use crate::Error;
use crate::core::errand::{Errand, Step, Turn};
use crate::core::{Done, Session};

/// For the entry member to answer an offer, on a link that may have to be dialled.
const OFFER_TIME: Duration = Duration::from_millis(1500);

/// For the bytes to move. Members work around a silent relay by themselves in less.
const MOVE_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Stock {
    canvass: Canvass,
    chunk: Chunk,
    stage: Stage,
    began: Instant,
    /// With when each said so.
    holders: BTreeMap<ServerId, Instant>,
    /// Those that were behind when it began to spread, or could get it from nobody, and will not fetch it unless asked again.
    behind: BTreeSet<ServerId>,
    /// Whether this round will have waited in vain for the bytes to move, and how many have.
    waiting: bool,
    overdue: u32,
}

#[derive(PartialEq, Eq)]
enum Stage {
    Offered,
    Put,
    Spreading,
}

impl Stock {
    pub fn new(turn: &mut Turn, session: Session, key: &Key, chunk: Chunk) -> Result<Self, Error> {
        let canvass = Canvass::new(turn, session, key, Shape::Chain)?;
        let ((holders, behind), began) = (Default::default(), turn.now.instant);
        Ok(Self { canvass, chunk, stage: Stage::Offered, began, holders, behind, waiting: false, overdue: 0 })
    }

    fn offer(&self, turn: &mut Turn, to: ServerId) {
        let source = self.canvass.way.source_of(to);
        self.canvass.send(turn, to, depot::Step::Offer { hashes: vec![self.chunk.hash], source });
    }

    fn offer_to_the_rest(&self, turn: &mut Turn) {
        let rest = self.canvass.way.relays.iter().filter(|relay| !self.holders.contains_key(&relay.to));
        rest.for_each(|relay| self.offer(turn, relay.to));
    }

    fn on_stock(&mut self, turn: &mut Turn, from: ServerId, held: bool) -> Step {
        if held {
            self.holders.entry(from).or_insert(turn.now.instant);
        }
        let committee = &self.canvass.committee;
        if committee.servers().filter(|server| self.holders.contains_key(server)).count()
            >= committee.quorum()
        {
            self.note_passage(turn, from);
            return Some(Ok(Done::Stocked));
        }
        if from != self.canvass.way.entry {
            return None;
        }
        if held && self.stage != Stage::Spreading {
            self.stage = Stage::Spreading;
            self.behind.clear();
            self.offer_to_the_rest(turn);
        } else if self.stage == Stage::Offered {
            self.stage = Stage::Put;
            self.canvass.send(
                turn,
                from,
                depot::Step::Put { bytes: self.chunk.bytes.clone(), relays: Vec::new() },
            );
        } else {
            return None;
        }
        self.waiting = true;
        self.canvass.wake = turn.now.instant + MOVE_TIME * (1 + self.overdue);
        if self.cannot_spread(turn) {
            self.hurry(turn);
        }
        None
    }

    /// A chunk that needed more rounds has had its relays blamed already.
    fn note_passage(&self, turn: &mut Turn, last: ServerId) {
        let (Canvass { committee, way, rounds: 1, .. }, now) = (&self.canvass, turn.now.instant) else {
            return;
        };
        let reached = |server| self.holders.get(&server).unwrap_or(&now).since(self.began);
        let (bytes, slowest) = (self.chunk.bytes.len() as u64, way.slowest_hop(last, reached));
        let detours = turn.knowledge.detours.entry(committee.ring).or_default();
        detours.note(now, committee.faults(), Passage { began: self.began, bytes, slowest });
    }

    /// Whether too many members are down or behind for this round to reach a quorum.
    fn cannot_spread(&self, turn: &Turn) -> bool {
        let committee = &self.canvass.committee;
        let lacking = committee.servers().filter(|server| !self.holders.contains_key(server));
        let absent = lacking.filter(|server| self.behind.contains(server) || turn.knowledge.is_down(*server));
        self.stage == Stage::Spreading && absent.count() > committee.faults()
    }

    fn hurry(&mut self, turn: &mut Turn) {
        self.waiting = false;
        self.canvass.wake = self.canvass.wake.min(self.canvass.after_a_pause(turn));
    }
}

impl Errand for Stock {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        if self.canvass.rounds > 0 && !self.canvass.is_outdated(turn) {
            self.canvass.blame(turn, |server| self.holders.contains_key(&server));
        }
        self.overdue += u32::from(std::mem::take(&mut self.waiting));
        // Whoever says that they hold it has had the chance to pass it on.
        self.canvass.next_round(turn, |server| self.holders.contains_key(&server));
        self.stage = Stage::Offered;
        self.offer(turn, self.canvass.way.entry);
        // One of f+1 holders is honest. With fewer, the rest would search in vain, and be waiting for a silent
        // member when the chunk does arrive.
        if self.holders.len() > self.canvass.committee.faults() {
            self.offer_to_the_rest(turn);
        }
        self.canvass.wake = turn.now.instant + OFFER_TIME;
        None
    }

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step {
        match reply {
            Reply::Stock { held, .. } => return self.on_stock(turn, from, held.contains(&self.chunk.hash)),
            Reply::Declined(why) => {
                self.behind.extend(matches!(why, Declined::Behind(_) | Declined::NoContent).then_some(from));
                self.canvass.declined(turn, from, why);
            }
            _ => {}
        }
        let stuck = from == self.canvass.way.entry || self.cannot_spread(turn);
        if stuck || self.canvass.is_blocked() || self.canvass.is_outdated(turn) {
            self.hurry(turn);
        }
        self.canvass.is_hopeless().then(|| Err(self.give_up(turn)))
    }

    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        if server == self.canvass.way.entry || self.cannot_spread(turn) {
            self.hurry(turn);
        }
        None
    }

    fn wake(&self) -> Instant {
        self.canvass.wake
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        self.canvass.failure(turn, |server| self.holders.contains_key(&server))
    }
}
