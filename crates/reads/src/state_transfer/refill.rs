//! Hands the contents of a copied state to the chunks part, which fetches and syncs them.

use keel_machine::{Action, Event, Instant, Part, RefillOrder, Refilled};
use keel_proof::content::Content;
use keel_proof::{EpochChain, ProjectId};

use crate::ctx::Ctx;

/// The walk of the map waits while the chunks part has yet to take up this many contents.
const QUEUE: u64 = 8192;

#[derive(Default)]
pub struct Refill {
    began: Instant,
    is_recovering: bool,
    unsent: Vec<(ProjectId, Content)>,
    /// How many contents have been added, how many of those have been taken up, and how many are synced.
    added: u64,
    taken: u64,
    synced: u64,
    bytes_kept: u64,
    lacks_any: bool,
    /// The number and size of the versions that the present walk has listed.
    listed: (u64, u64),
}

impl Refill {
    pub fn new(began: Instant, is_recovering: bool) -> Self {
        Self { began, is_recovering, ..Self::default() }
    }

    pub fn bytes_kept(&self) -> u64 {
        self.bytes_kept
    }

    pub fn add(&mut self, contents: Vec<(ProjectId, Content)>) {
        self.added += contents.len() as u64;
        self.listed.0 += contents.len() as u64;
        self.listed.1 = contents.iter().map(|(_, it)| it.size).fold(self.listed.1, u64::saturating_add);
        self.unsent.extend(contents);
    }

    pub fn begin_walk(&mut self) {
        self.listed = (0, 0);
    }

    /// The number and size of the listed versions, if all their chunks are synced.
    pub fn whole(&self) -> Option<(u64, u64)> {
        Some(self.listed).filter(|_| self.is_done() && !self.lacks_any)
    }

    pub fn has_room(&self) -> bool {
        self.added < self.taken + QUEUE
    }

    pub fn is_done(&self) -> bool {
        self.synced == self.added
    }

    pub fn poll(&mut self, ctx: &mut Ctx, epoch_chain: &EpochChain) {
        if !self.unsent.is_empty() {
            let Self { began, is_recovering, added: number, .. } = *self;
            let (epoch_chain, contents) = (epoch_chain.clone(), std::mem::take(&mut self.unsent));
            let order = RefillOrder { began, number, epoch_chain, is_recovering, contents };
            ctx.out.push(Action::Tell(Part::Chunks, Event::Refill(order.into())));
        }
    }

    pub fn on_refilled(&mut self, Refilled { began, taken, is_synced, lacks_any, bytes }: Refilled) {
        if began == self.began {
            self.lacks_any |= lacks_any;
            (self.taken, self.bytes_kept) = (taken, self.bytes_kept.saturating_add(bytes));
            self.synced = if is_synced { taken } else { self.synced };
        }
    }
}
