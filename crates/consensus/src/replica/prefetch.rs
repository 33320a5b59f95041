//! What a replica [prefetches](keel_machine::Prefetcher) while the disk is cold.
//!
//! A request is prefetched before it enters the pool, and a block shortly before it is executed. Every dry run uses
//! the final state. That is enough, since the nodes that later blocks have changed are in memory, and the final
//! state has all the others.

use std::sync::Arc;
use std::time::Duration;

use keel_execution::{Executed, Rules, has_upkeep};
use keel_machine::Lookup;
use keel_proof::content::ChunkId;
use keel_proof::state::State;
use keel_proof::{Block, Entry, Hash, Header, Height};
use keel_wire::consensus::{ToConsensus, ToMember};

use super::Replica;
use super::serve_blocks::{FETCH_BYTES, read_inline};
use crate::blocks::orphans::bytes_with_content;
use crate::ctx::{Ctx, Prefetching};
use crate::wal::record::ReplicaRecord;

/// How many entries and blocks a job may take. Twice that are prefetched ahead of execution. With many more, nodes could be evicted before
/// they are used.
const LOOKAHEAD: usize = 512;

/// Upkeep is prefetched for a block this much later than the last. Under any load the real next block comes sooner,
/// and so sweeps less.
const UPKEEP_AHEAD: Duration = Duration::from_millis(250);

/// What a dry run starts from.
struct Base {
    rules: Rules,
    header: Header,
    state: State,
}

impl Replica {
    /// The lookups that handling this message, or proposing its request, will need.
    pub fn lookups_for(&self, ctx: &Ctx, message: &ToConsensus) -> Vec<Lookup> {
        match message {
            _ if !self.is_member() => Vec::new(),
            ToConsensus::Submit { update, .. }
            | ToConsensus::Member { message: ToMember::Forward { update, .. }, .. } => {
                let (base, entry) = (self.base(ctx, self.blocks.last()), update.entry.clone());
                vec![Lookup::new(move |_| base.dry_run(&entry))]
            }
            ToConsensus::Member { message: ToMember::Fetch { header, above }, .. } => {
                self.read_content(*header, *above)
            }
            ToConsensus::Member { message: ToMember::FetchRange { above, up_to }, .. } => self
                .recent_range(*above, *up_to)
                .into_iter()
                .flat_map(|run| run.blocks)
                .map(read_chunks)
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Starts to prefetch the orphans that are next to be executed. A replay does so even from the page cache, since its one
    /// thread would otherwise spend half its time reading and hashing nodes.
    pub(super) fn prefetch_orphans(&mut self, ctx: &mut Ctx) {
        let executing = self.last_executing();
        let is_worthwhile = self.catch_up.is_in_the_past || ctx.context.disk.is_cold();
        if !self.orphans.any_unblocked() && executing.is_none() || !is_worthwhile {
            return;
        }
        for (hash, block) in self.orphans.next_to_prefetch(executing, 2 * LOOKAHEAD) {
            // The block may be of an epoch that has ended since.
            let Some(rules) = self.rules_for(ctx, &block) else { continue };
            let base = Arc::new(Base { rules, ..self.base(ctx, self.blocks.last()) });
            let (orphan, lookups) = (Prefetching::Orphan(self.ring(), hash), base.dry_runs(&block).collect());
            if ctx.prefetcher.start(orphan, 0, lookups, ctx.out).is_none() {
                self.orphans.begin_prefetch(hash);
            }
        }
    }

    pub fn on_orphan_prefetched(&mut self, hash: Hash) {
        self.orphans.end_prefetch(hash);
    }

    /// Starts to prefetch the nodes that the upkeep of the next blocks will read.
    pub(super) fn prefetch_upkeep(&self, ctx: &mut Ctx, last: &Executed) {
        let time = last.header.time + UPKEEP_AHEAD;
        if ctx.context.disk.is_cold() && has_upkeep(&last.header, &last.state, time) {
            let Base { rules, header, state } = self.base(ctx, last);
            let lookup = Lookup::new(move |_| rules.dry_run_upkeep(&header, &state, time));
            ctx.prefetcher.start(Prefetching::Upkeep, 0, vec![lookup], ctx.out);
        }
    }

    /// Prefetches the first blocks of a log that is being replayed, and waits for that. Returns how many records it
    /// covered.
    pub(super) fn prefetch_log(&self, ctx: &Ctx, records: &[ReplicaRecord]) -> usize {
        let (base, mut lookups) = (Arc::new(self.base(ctx, self.blocks.last())), Vec::new());
        let mut covered = 0;
        while lookups.len() < 2 * LOOKAHEAD
            && let Some(record) = records.get(covered)
        {
            covered += 1;
            if let Some(block) = record.block()
                && block.header.height > self.blocks.height()
            {
                lookups.extend(base.dry_runs(block));
                lookups.extend(
                    inline_chunks(block).map(|chunk| Lookup::new(move |disk| _ = disk.keeps(&chunk))),
                );
            }
        }
        ctx.context.disk.prefetch_and_wait(lookups);
        covered
    }

    /// The lookups that read the content of roughly those blocks that will answer a `Fetch`.
    fn read_content(&self, header: Hash, above: Height) -> Vec<Lookup> {
        let (mut lookups, mut bytes, mut next) = (Vec::new(), 0, header);
        while bytes < FETCH_BYTES
            && let Some(block) = self.blocks.block(&next).filter(|block| block.header.height > above).cloned()
        {
            bytes += bytes_with_content(&block);
            next = block.header.parent;
            lookups.push(read_chunks(block));
        }
        lookups
    }

    fn base(&self, ctx: &Ctx, executed: &Executed) -> Base {
        Base { rules: self.rules(ctx), header: executed.header.clone(), state: executed.state.clone() }
    }
}

impl Base {
    fn dry_run(&self, entry: &Entry) {
        self.rules.dry_run(&self.header, &self.state, entry);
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
    Lookup::new(move |disk| block.batch.entries.iter().for_each(|entry| drop(read_inline(disk, entry))))
}

fn inline_chunks(block: &Block) -> impl Iterator<Item = ChunkId> + '_ {
    block.batch.entries.iter().map(|entry| &entry.signed.request).filter_map(|request| {
        Some(ChunkId { project: request.key.project, hash: request.inline_content()?.root })
    })
}
