//! Step 2, execute. A member checks a block's requests and content, finds the same root, and logs it.
//!
//! Proposed and fetched blocks take the same road: they wait as orphans until their parent is held.

use std::sync::Arc;

use keel_machine::{Action, Peer, Pinned, Write};
use keel_proof::content::{ChunkId, Content};
use keel_proof::{Blob, Block, Entry, Hash, Invalid};
use keel_rules::{Error, Executed};
use keel_wire::ring::Parcel;

use super::{Seat, rules};
use crate::blocks::Tip;
use crate::blocks::chain::Held;
use crate::blocks::orphans::{Origin, Orphan};
use crate::record::SeatRecord;
use crate::step::Step;

/// A seat stops executing after this many entries and blocks. All of a server's seats may have blocks waiting, and
/// every vote waits for a poll of them all.
const WORK_PER_POLL: usize = 32;

/// Bounds the memory that a leader can fill with blocks that never become final, whether it proposes
/// them or has them fetched.
const TRUST_WEIGHT: usize = 128 * 1024 * 1024;

impl Seat {
    pub(super) fn receive(&mut self, hash: Hash, parcel: Parcel, origin: Origin) {
        if self.chain.holds(&hash) {
            self.catch_up.revisit = true;
        } else if parcel.block.head.height > self.chain.height() {
            let parent_is_held = self.chain.holds(&parcel.block.head.parent);
            self.orphans.insert(hash, parcel, origin, parent_is_held);
        }
    }

    pub(super) fn execute_ready(&mut self, step: &mut Step) {
        if std::mem::take(&mut self.catch_up.revisit) {
            self.agree(step, |pbft, ctx| pbft.prepare(ctx));
        }
        let mut work = 0;
        while work < WORK_PER_POLL
            && let Some((hash, orphan)) = self.next_to_execute(step)
        {
            work += 1 + orphan.parcel.block.batch.entries.len();
            // A leader that has sent one invalid block could keep us busy with more.
            if orphan.origin == Origin::Proposed && self.pacemaker.leader_has_cheated() {
                continue;
            }
            let vouched = orphan.origin == Origin::Vouched;
            if !vouched && self.chain.weight_on_trust(self.pbft.view()) > TRUST_WEIGHT {
                continue;
            }
            let checked = self.execute(step, &orphan.parcel.block, vouched).map(|executed| {
                executed.and_then(|executed| {
                    check_contents(&orphan, &executed).map(|()| executed).map_err(Error::from)
                })
            });
            match checked {
                Some(Ok(executed)) => self.hold(step, hash, orphan.parcel, executed, vouched),
                Some(Err(Error::Invalid(why)))
                    if orphan.origin == Origin::Proposed
                        && orphan.parcel.block.batch.view == self.pbft.view() =>
                {
                    self.pacemaker.on_invalid_proposal();
                    step.blame(Peer::Server(self.pbft.leader()), why);
                }
                Some(Err(Error::Invalid(_))) => self.on_bad_block(step),
                Some(Err(Error::Missing(_))) => self.on_damage(step),
                None => {}
            }
        }
    }

    fn next_to_execute(&mut self, step: &mut Step) -> Option<(Hash, Orphan)> {
        self.prefetch_orphans(step);
        self.orphans.take_ready()
    }

    /// `None` if the block cannot be executed here and now.
    pub(super) fn execute(
        &self,
        step: &Step,
        block: &Block,
        vouched: bool,
    ) -> Option<Result<Executed, Error>> {
        let parent = self.chain.executed(&block.head.parent).filter(|_| !self.catch_up.is_damaged())?;
        // An epoch that a recovery ended has no handover to stop its chain from growing.
        let end =
            self.lineage.since(block.head.epoch).first().map(|succession| succession.last_head().height);
        let committee = self
            .lineage
            .committee_at(block.head.epoch)
            .filter(|_| end.is_none_or(|end| block.head.height <= end))?;
        let rules = rules(step, committee);
        Some(if vouched {
            rules.replay(&parent.head, &parent.state, block)
        } else {
            rules.check(&parent.head, &parent.state, block)
        })
    }

    /// Logs an executed block with its content, and acts on whatever was waiting for it.
    pub(super) fn hold(
        &mut self,
        step: &mut Step,
        hash: Hash,
        parcel: Parcel,
        executed: Executed,
        vouched: bool,
    ) {
        let Parcel { block, contents } = parcel;
        pin(step, &block, &executed);
        self.prefetch_upkeep(step, &executed);
        for (index, chunk, _) in saved_inline(&block, &executed) {
            step.out.push(Action::Write(Write::Chunk(chunk, contents[index].clone())));
        }
        step.log(self.ring(), SeatRecord::Block(block.clone()));
        let tip = Tip { height: block.head.height, hash };
        if self.pbft.is_proposed(tip) {
            self.catch_up.fed(step.instant(), block.head.time);
        }
        self.chain.hold(hash, Held::new(block, executed, (!vouched).then_some(self.pbft.view())));
        self.orphans.parent_is_held(hash);
        self.agree(step, |pbft, ctx| pbft.on_block_held(ctx, tip));
        self.finalize_known(step);
    }

    /// A block with its content read back from the disk. What was not saved is left empty.
    pub(super) fn parcel(&self, step: &Step, block: &Arc<Block>) -> Parcel {
        let content = |entry: &Entry| -> Option<Blob> {
            let request = &entry.signed.request;
            step.context
                .disk
                .chunk(&ChunkId { project: request.key.project, hash: request.inline_content()?.root })
        };
        let contents = block.batch.entries.iter().map(|entry| content(entry).unwrap_or_default()).collect();
        Parcel { block: block.clone(), contents }
    }
}

/// The content that must ride with a block: its entry's index, its chunk, and what the request says of it.
pub(super) fn saved_inline<'a>(
    block: &'a Block,
    executed: &'a Executed,
) -> impl Iterator<Item = (usize, ChunkId, Content)> + 'a {
    block.batch.entries.iter().zip(&executed.outcomes).enumerate().filter_map(
        |(index, (entry, (_, outcome)))| {
            let request = &entry.signed.request;
            let content = request.inline_content().filter(|_| outcome.is_applied())?;
            Some((index, ChunkId { project: request.key.project, hash: content.root }, content))
        },
    )
}

/// ⚠ Before the content is written: the disk may have the same bytes already, on their way to being collected.
pub(super) fn pin(step: &mut Step, block: &Block, executed: &Executed) {
    let chunks: Vec<_> = saved_inline(block, executed).map(|(_, chunk, _)| chunk).collect();
    if !chunks.is_empty() {
        step.out.push(Action::Write(Write::Pin(block.head.ring, block.head.time, Pinned::Chunks(chunks))));
    }
}

fn check_contents(orphan: &Orphan, executed: &Executed) -> Result<(), Invalid> {
    let Parcel { block, contents } = &orphan.parcel;
    let whole = saved_inline(block, executed).all(|(index, _, content)| {
        contents.get(index).is_some_and(|bytes| Content::of_chunk(bytes) == content)
    });
    if whole { Ok(()) } else { Err(Invalid::Content) }
}
