//! Passing the chunks of unfinished uploads from a server that has left a ring to the ring's members.
//!
//! No version refers to these chunks yet, so a new member's state transfer does not include them. The client may be
//! unable to send them again, for example if it reads from a pipe. So the leaving server asks every member to take
//! each chunk, until a quorum has it. Nothing here was confirmed as saved, so the leaving server gives up once the
//! members make no progress.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Instant, Notice, RareEvent};
use keel_proof::content::ChunkId;
use keel_proof::{Committee, ServerId};
use keel_wire::chunks::Transfer;

use crate::fetch::transfer;

const AT_ONCE: usize = 512;
const ASK_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Handoff {
    /// Each chunk with the servers that have said that they hold it.
    pending: BTreeMap<ChunkId, BTreeSet<ServerId>>,
    asks_at: Instant,
    gives_up_at: Instant,
    has_given_up: bool,
}

impl Handoff {
    pub fn has_room(&self) -> bool {
        self.pending.len() < AT_ONCE
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn add(&mut self, now: Instant, chunk: ChunkId) {
        if self.pending.is_empty() {
            self.gives_up_at = now + PATIENCE;
        }
        self.pending.entry(chunk).or_default();
    }

    pub fn on_taken(&mut self, member: ServerId, chunk: ChunkId) {
        self.pending.entry(chunk).and_modify(|holders| _ = holders.insert(member));
    }

    /// Repeats the requests, and returns the chunks that may now be deleted.
    pub fn poll(&mut self, now: Instant, committee: &Committee, out: &mut Vec<Action>) -> Vec<ChunkId> {
        let is_taken = |_: &ChunkId, holders: &mut BTreeSet<_>| {
            self.has_given_up
                || committee.servers().filter(|member| holders.contains(member)).count() >= committee.quorum()
        };
        let taken = Vec::from_iter(self.pending.extract_if(.., is_taken).map(|(chunk, _)| chunk));
        if !taken.is_empty() {
            self.gives_up_at = now + PATIENCE;
        }
        if self.pending.is_empty() || now < self.asks_at {
            return taken;
        }
        if self.gives_up_at <= now {
            out.push(Action::Notice(Notice::Rare(committee.ring, RareEvent::DroppedUnfinishedUploads)));
            self.has_given_up = true;
        }
        self.asks_at = now + ASK_EVERY;
        for (chunk, holders) in &self.pending {
            let lacking = committee.servers().filter(|member| !holders.contains(member));
            out.extend(lacking.map(|member| transfer(member, committee.ring, *chunk, Transfer::Take)));
        }
        taken
    }
}
