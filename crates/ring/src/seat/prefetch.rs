//! What a seat [prefetches](keel_machine::Prefetcher) while the disk is cold.
//!
//! A request is prefetched before it enters the pool, and a block shortly before it is executed. Every dry run is
//! on the final state: the nodes that later blocks have changed are in memory, and it has all the others.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Lookup, Peer};
use keel_proof::content::ChunkId;
use keel_proof::state::State;
use keel_proof::{Block, Entry, Hash, Head, Height, RingId};
use keel_rules::{Executed, Rules, has_upkeep};
use keel_wire::ring::{ToMember, ToRing};

use super::Seat;
use super::catch_up::FETCH_BYTES;
use crate::blocks::orphans::bytes_with_content;
use crate::record::SeatRecord;
use crate::step::Step;

/// How many entries and blocks are prefetched ahead of execution. Many more could be evicted before their turn.
const LOOKAHEAD: usize = 512;

/// Upkeep is prefetched for a block this much later than the last. Under any load, the next block sweeps less.
const UPKEEP_AHEAD: Duration = Duration::from_millis(250);

/// What waits for a prefetch.
pub(crate) enum Prefetching {
    Message(Peer, Box<ToRing>),
    Orphan(RingId, Hash),
    /// Nothing waits for upkeep.
    Upkeep,
}

/// What a dry run starts from.
struct Base {
    rules: Rules,
    head: Head,
    state: State,
}

impl Seat {
    /// What handling this message, or proposing its request, will read.
    pub fn lookups_for(&self, step: &Step, message: &ToRing) -> Vec<Lookup> {
        match message {
            _ if !self.is_member() => Vec::new(),
            ToRing::Submit { update, .. }
            | ToRing::Member { message: ToMember::Forward { update, .. }, .. } => {
                let (base, entry) = (self.base(step, self.chain.last()), update.entry.clone());
                vec![Lookup::new(move |_| base.dry_run(&entry))]
            }
            ToRing::Member { message: ToMember::Fetch { head, above }, .. } => {
                self.read_content(*head, *above)
            }
            ToRing::Member { message: ToMember::FetchRange { above, up_to }, .. } => {
                self.range(*above, *up_to).0.into_iter().map(read_chunks).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Starts to prefetch the orphans that are next to be executed.
    pub(super) fn prefetch_orphans(&mut self, step: &mut Step) {
        if !self.orphans.any_unblocked() || !step.context.disk.is_cold() {
            return;
        }
        let base = Arc::new(self.base(step, self.chain.last()));
        for (hash, block) in self.orphans.next_to_prefetch(LOOKAHEAD) {
            let (orphan, lookups) = (Prefetching::Orphan(self.ring(), hash), base.dry_runs(&block).collect());
            if step.prefetcher.start(orphan, 0, lookups, step.out).is_none() {
                self.orphans.begin_prefetch(hash);
            }
        }
    }

    pub fn on_orphan_prefetched(&mut self, hash: Hash) {
        self.orphans.end_prefetch(hash);
    }

    /// Starts to prefetch what the blocks after this one will sweep or forget.
    pub(super) fn prefetch_upkeep(&self, step: &mut Step, last: &Executed) {
        let time = last.head.time + UPKEEP_AHEAD;
        if step.context.disk.is_cold() && has_upkeep(&last.head, &last.state, time) {
            let Base { rules, head, state } = self.base(step, last);
            let lookup = Lookup::new(move |_| rules.dry_run_upkeep(&head, &state, time));
            step.prefetcher.start(Prefetching::Upkeep, 0, vec![lookup], step.out);
        }
    }

    /// Prefetches the first blocks of a log that is being replayed, and waits. Gives how many records that covered.
    pub(super) fn prefetch_log(&self, step: &Step, records: &[SeatRecord]) -> usize {
        let (base, mut lookups) = (Arc::new(self.base(step, self.chain.last())), Vec::new());
        let mut covered = 0;
        while lookups.len() < 2 * LOOKAHEAD
            && let Some(record) = records.get(covered)
        {
            covered += 1;
            if let SeatRecord::Block(block) = record
                && block.head.height > self.chain.height()
            {
                lookups.extend(base.dry_runs(block));
                lookups.extend(
                    inline_chunks(block).map(|chunk| Lookup::new(move |disk| _ = disk.keeps(&chunk))),
                );
            }
        }
        step.context.disk.prefetch_and_wait(lookups);
        covered
    }

    /// Reads the content of about the blocks that answer a `Fetch`.
    fn read_content(&self, head: Hash, above: Height) -> Vec<Lookup> {
        let (mut lookups, mut bytes, mut next) = (Vec::new(), 0, head);
        while bytes < FETCH_BYTES
            && let Some(block) = self.chain.block(&next).filter(|block| block.head.height > above).cloned()
        {
            bytes += bytes_with_content(&block);
            next = block.head.parent;
            lookups.push(read_chunks(block));
        }
        lookups
    }

    fn base(&self, step: &Step, executed: &Executed) -> Base {
        Base { rules: self.rules(step), head: executed.head.clone(), state: executed.state.clone() }
    }
}

impl Base {
    fn dry_run(&self, entry: &Entry) {
        self.rules.dry_run(&self.head, &self.state, entry);
    }

    /// One lookup for each entry, so that they run side by side.
    fn dry_runs<'a>(self: &'a Arc<Self>, block: &'a Arc<Block>) -> impl Iterator<Item = Lookup> + 'a {
        (0..block.batch.entries.len()).map(|index| {
            let (base, block) = (Arc::clone(self), Arc::clone(block));
            Lookup::new(move |_| base.dry_run(&block.batch.entries[index]))
        })
    }
}

fn read_chunks(block: Arc<Block>) -> Lookup {
    Lookup::new(move |disk| inline_chunks(&block).for_each(|id| drop(disk.chunk(&id))))
}

fn inline_chunks(block: &Block) -> impl Iterator<Item = ChunkId> + '_ {
    block.batch.entries.iter().map(|entry| &entry.signed.request).filter_map(|request| {
        Some(ChunkId { project: request.key.project, hash: request.inline_content()?.root })
    })
}
