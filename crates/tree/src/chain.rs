//! A ring's newest certified state, and the recent blocks that led to it.
//!
//! A push is checked from its certificate backward before any of it is executed, so a liar costs a
//! signature check and no more. Then the blocks are executed, and must end in the root that it certifies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Context, Instant, Snapshot};
use keel_proof::{
    Block, Certificate, Committee, Epoch, Hash, Head, Height, Invalid, Lineage, Verified, Verifier,
};
use keel_rules::{Error, Rules};
use keel_wire::tree::{Push, Tip};

/// Long enough to mend a lost message, or to bridge from a copied state to the present.
const WINDOW: Duration = Duration::from_secs(15);
const WINDOW_BYTES: usize = 32 << 20;

/// A push grows to this, and then to the next certificate. Together they must fit in a frame.
const PUSH_BYTES: usize = 512 << 10;
const STRETCH_BYTES: usize = 6 << 20;

pub struct Chain {
    pub snapshot: Snapshot,
    /// Oldest first, with no gap, ending in the snapshot's head.
    window: VecDeque<Stretch>,
    window_bytes: usize,
}

/// At least one block, and the certificate of the last.
struct Stretch {
    arrived: Instant,
    /// As encoded, and as held.
    bytes: usize,
    held_bytes: usize,
    blocks: Vec<Arc<Block>>,
    certificate: Certificate,
}

/// What a push means to a chain. All but `Advance` may rest on the sender's word alone.
pub enum Pushed {
    Stale,
    /// It ends in the head that we hold.
    Level,
    /// Its blocks begin past our head: some were lost on the way.
    Gap,
    /// No blocks lead there from our head. We are too far behind, or the ring was recovered from an earlier one.
    OutOfReach,
    /// With the first snapshot of each ring that split off on the way.
    Advance(Snapshot, Vec<Arc<Block>>, Vec<Snapshot>),
}

impl Chain {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { snapshot, window: VecDeque::new(), window_bytes: 0 }
    }

    pub fn head(&self) -> &Head {
        &self.snapshot.certificate.head
    }

    /// The newest head, for a peer that knows `epoch`.
    pub fn tip(&self, epoch: Epoch) -> Tip {
        self.tip_at(&self.snapshot.certificate, epoch)
    }

    fn tip_at(&self, certificate: &Certificate, known: Epoch) -> Tip {
        let unknown = epoch_after(&certificate.head).0.saturating_sub(known.0) as usize;
        let successions = self.snapshot.lineage.since(known).iter().take(unknown).cloned().collect();
        Tip { successions, certificate: certificate.clone() }
    }

    /// `blocks` end in the snapshot's head. Unless they begin at ours, the window starts anew.
    pub fn advance(&mut self, now: Instant, snapshot: Snapshot, blocks: Vec<Arc<Block>>) {
        let bytes = blocks.iter().map(|block| borsh::object_length(block).unwrap_or(0)).sum();
        let begins =
            blocks.first().map_or(snapshot.certificate.head.height.next(), |first| first.head.height);
        if begins != self.head().height.next() || bytes > STRETCH_BYTES {
            self.forget_blocks();
        }
        if !blocks.is_empty() && bytes <= STRETCH_BYTES {
            let certificate = (*snapshot.certificate).clone();
            let held_bytes = blocks.iter().map(|block| block.held_bytes()).sum();
            self.window.push_back(Stretch { arrived: now, bytes, held_bytes, blocks, certificate });
            self.window_bytes += held_bytes;
        }
        while let Some(oldest) = self.window.front()
            && (now.since(oldest.arrived) > WINDOW || self.window_bytes > WINDOW_BYTES)
        {
            self.forget_oldest_blocks();
        }
        self.snapshot = snapshot;
    }

    /// See [`Block::held_bytes`].
    pub fn block_bytes(&self) -> usize {
        self.window_bytes
    }

    pub fn forget_oldest_blocks(&mut self) {
        self.window_bytes -= self.window.pop_front().map_or(0, |oldest| oldest.held_bytes);
    }

    pub fn forget_blocks(&mut self) {
        self.window.clear();
        self.window_bytes = 0;
    }

    /// The next push for a child that holds this height, and about its size.
    pub fn push_after(&self, held: Option<Height>) -> (Push, usize) {
        let reaches =
            |held: &Height| self.window.front().is_some_and(|s| s.blocks[0].head.height <= held.next());
        let (mut blocks, mut bytes, mut certificate) = (Vec::new(), 0, &*self.snapshot.certificate);
        if let Some(held) = held.filter(reaches) {
            let first = self.window.partition_point(|stretch| stretch.certificate.head.height <= held);
            for stretch in self.window.range(first..) {
                blocks.extend(stretch.blocks.iter().filter(|block| block.head.height > held).cloned());
                bytes += stretch.bytes;
                if bytes >= PUSH_BYTES {
                    certificate = &stretch.certificate;
                    break;
                }
            }
        }
        let known = blocks.first().map_or(certificate.head.epoch, |first| self.epoch_before(&first.head));
        let more = certificate.head.height < self.head().height;
        (Push { blocks, tip: self.tip_at(certificate, known), more }, bytes)
    }

    /// The epoch that whoever holds this head's parent must know. A handover tells of the next epoch, but
    /// the head that a recovery builds on does not.
    fn epoch_before(&self, head: &Head) -> Epoch {
        let recovered = |epoch: &Epoch| {
            self.snapshot
                .lineage
                .committee_at(*epoch)
                .is_some_and(|next| next.recovered_from == Some(head.parent))
        };
        (0..=head.epoch.0).rev().map(Epoch).find(|epoch| !recovered(epoch)).unwrap_or_default()
    }

    pub fn check(&self, context: &Context, push: Push) -> Result<Pushed, Error> {
        let (ours, theirs) = (&self.snapshot.certificate, &push.tip.certificate);
        let height = ours.head.height;
        let later_epoch = theirs.head.epoch > ours.head.epoch;
        if later_epoch && theirs.head.height <= height {
            return Ok(Pushed::OutOfReach);
        }
        if progress(&theirs.head) < progress(&ours.head) {
            return Ok(Pushed::Stale);
        }
        // A later view may certify a head again, and fresh reads then need that certificate.
        if theirs.head.height == height && theirs.view <= ours.view {
            return Ok(Pushed::Level);
        }
        let mut blocks = push.blocks;
        blocks.retain(|block| block.head.height > height);
        if theirs.head.height > height
            && blocks.first().is_none_or(|first| first.head.height != height.next())
        {
            return Ok(if blocks.is_empty() { Pushed::OutOfReach } else { Pushed::Gap });
        }
        // A parent leaves out the epochs that began below our height, as one does whose recovery dropped our head.
        if skips_epochs(&self.snapshot.lineage, &push.tip) {
            return Ok(Pushed::OutOfReach);
        }
        let (lineage, certificate) = verify_tip(&context.verifier, &self.snapshot.lineage, push.tip)?;
        if builds_on(&blocks, &certificate.head)? != self.head().hash() {
            let elsewhere = Invalid::Malformed("pushed blocks do not follow our head");
            return if later_epoch { Ok(Pushed::OutOfReach) } else { Err(elsewhere.into()) };
        }
        let (mut parent, mut state) = (self.head(), self.snapshot.state.clone());
        let mut offshoots = Vec::new();
        for epoch in blocks.chunk_by(|block, next| block.head.epoch == next.head.epoch) {
            let committee = Arc::clone(committee_of(&lineage, &epoch[0].head)?);
            let rules =
                Rules { directory: context.directory.clone(), committee, verifier: context.verifier.clone() };
            state = rules.replay_all(parent, &state, epoch)?;
            parent = &epoch[epoch.len() - 1].head;
            offshoots.extend(Snapshot::of_offshoot(context, &lineage, parent, &state));
        }
        Ok(Pushed::Advance(Snapshot { lineage, certificate, state }, blocks, offshoots))
    }
}

/// Verifies a tip, and gives the lineage that goes with it in a [`Snapshot`]. `known` must not be ahead of it.
pub fn verify_tip(
    verifier: &Verifier,
    known: &Lineage,
    tip: Tip,
) -> Result<(Lineage, Verified<Certificate>), Invalid> {
    let mut lineage = known.clone();
    lineage.extend(verifier, &tip.successions)?;
    let certificate =
        verifier.certificate(committee_of(&lineage, &tip.certificate.head)?, tip.certificate)?;
    let expected = epoch_after(&certificate.head);
    match lineage.committee().epoch {
        found if found == expected => Ok((lineage, certificate)),
        found => Err(Invalid::Epoch { expected, found }),
    }
}

/// Whether a tip leaves out successions that `known` lacks. That is no lie: it may answer what we asked
/// before a restart, when we knew of more epochs than our disk did.
pub fn skips_epochs(known: &Lineage, tip: &Tip) -> bool {
    let head = &tip.certificate.head;
    let needed = (head.epoch.0 as usize).saturating_add(head.handover.is_some().into());
    needed > known.committee().epoch.0 as usize + tip.successions.len()
}

/// Orders heads. A recovery that lost some may go back in height, but only in a later epoch.
pub fn progress(head: &Head) -> (Epoch, Height) {
    (head.epoch, head.height)
}

/// The epoch of the block that follows this head, unless the ring is recovered.
pub fn epoch_after(head: &Head) -> Epoch {
    if head.handover.is_some() { head.epoch.next() } else { head.epoch }
}

fn committee_of<'a>(lineage: &'a Lineage, head: &Head) -> Result<&'a Arc<Committee>, Invalid> {
    let unknown = Invalid::Epoch { expected: lineage.committee().epoch, found: head.epoch };
    lineage.committee_at(head.epoch).ok_or(unknown)
}

/// Checks that the blocks lead to the certified head, and gives the hash of the head before them.
fn builds_on(blocks: &[Arc<Block>], certified: &Head) -> Result<Hash, Invalid> {
    let mut expected = certified.hash();
    for block in blocks.iter().rev() {
        if block.head.hash() != expected || block.batch.hash() != block.head.batch {
            return Err(Invalid::Malformed("pushed blocks do not lead to their certificate"));
        }
        expected = block.head.parent;
    }
    Ok(expected)
}
