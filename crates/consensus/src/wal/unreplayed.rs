//! The blocks and certificates that a start found in the log, and could not replay, because a node of the map or a chunk could
//! not be read. That may pass, and may have happened to every member. So they stay in the log, and are tried again,
//! until the ring's state is past them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Pinned, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Block, Hash, Height, Phase, QuorumCert, RingId};

use super::record::ReplicaRecord;
use crate::blocks::orphans::Origin;
use crate::ctx::Ctx;
use crate::replicas::Replicas;

/// How often they are tried again. A ring that works is past them sooner.
pub(crate) const REPLAY_SPACING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Unreplayed(BTreeMap<RingId, BTreeMap<(Height, Hash), Logged>>);

struct Logged {
    block: Arc<Block>,
    is_partial: bool,
    certificate: Option<Arc<QuorumCert>>,
}

impl Unreplayed {
    /// All of the log's blocks, before it is replayed.
    pub fn of(logs: &BTreeMap<RingId, Vec<ReplicaRecord>>) -> Self {
        Self(logs.iter().map(|(ring, log)| (*ring, blocks_in(log))).collect())
    }

    /// Drops the blocks that a replica holds, has passed, or will never need.
    pub fn drop_replaced(&mut self, replicas: &Replicas) {
        for replica in replicas.iter() {
            let Some(blocks) = self.0.get_mut(&replica.ring()) else { continue };
            blocks.retain(|(height, hash), Logged { block, .. }| {
                *height > replica.blocks().height()
                    && !replica.blocks().holds(hash)
                    && !replica.epoch_chain().has_lost(block.header.epoch, *height)
                    && replica.wants_a_seat()
            });
        }
    }

    pub fn try_again(&mut self, ctx: &mut Ctx, replicas: &mut Replicas) {
        self.drop_replaced(replicas);
        for (ring, blocks) in &self.0 {
            for Logged { block, is_partial, certificate } in blocks.values() {
                let origin = if *is_partial { Origin::Certified } else { Origin::Vouched };
                replicas.visit(*ring, |replica| {
                    replica.replay_late(ctx, Arc::clone(block), origin, certificate.clone())
                });
            }
        }
    }

    pub fn has_certified(&self, ring: RingId) -> bool {
        self.0.get(&ring).is_some_and(|blocks| blocks.values().any(|it| it.certificate.is_some()))
    }

    /// Pins the blocks' content, as a replay would have.
    pub fn pins(&self) -> impl Iterator<Item = Action> {
        self.0.iter().flat_map(|(ring, blocks)| {
            blocks.values().map(|Logged { block, .. }| {
                let requests = block.batch.entries.iter().map(|entry| &entry.signed.request);
                let chunks = requests.filter_map(|it| {
                    Some(ChunkId { project: it.key.project, hash: it.inline_content()?.root })
                });
                Action::Write(Write::Pin(*ring, block.header.time, Pinned::Chunks(chunks.collect())))
            })
        })
    }

    pub fn log_again(&self, ctx: &mut Ctx, ring: RingId) {
        for Logged { block, is_partial, certificate } in
            self.0.get(&ring).into_iter().flat_map(BTreeMap::values)
        {
            let record = if *is_partial { ReplicaRecord::PartialBlock } else { ReplicaRecord::Block };
            ctx.log(ring, record(Arc::clone(block)));
            certificate.iter().for_each(|it| ctx.log(ring, ReplicaRecord::QuorumCert(Arc::clone(it))));
        }
    }
}

fn blocks_in(log: &[ReplicaRecord]) -> BTreeMap<(Height, Hash), Logged> {
    let certificates = BTreeMap::from_iter(log.iter().filter_map(|record| match record {
        ReplicaRecord::QuorumCert(quorum) if quorum.phase == Phase::Commit => {
            Some((quorum.header.hash(), quorum))
        }
        _ => None,
    }));
    let logged = |record: &ReplicaRecord| {
        let block = record.block()?;
        let hash = block.header.hash();
        let is_partial = matches!(record, ReplicaRecord::PartialBlock(_));
        let certificate = certificates.get(&hash).copied().cloned();
        Some(((block.header.height, hash), Logged { block: Arc::clone(block), is_partial, certificate }))
    };
    log.iter().filter_map(logged).collect()
}
