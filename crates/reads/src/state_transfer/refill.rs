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
        self.unsent.extend(contents);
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

    pub fn on_refilled(&mut self, Refilled { began, taken, is_synced, bytes }: Refilled) {
        if began == self.began {
            (self.taken, self.bytes_kept) = (taken, self.bytes_kept.saturating_add(bytes));
            self.synced = if is_synced { taken } else { self.synced };
        }
    }
}
