//! A ring's newest certified state, and the recent blocks that led to it.
//!
//! A push from a parent is checked from its certificate backward before any block is executed, so a lying parent
//! costs only a signature check. Then the blocks are executed, and must end in the certified root.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keel_execution::{Error, Rules};
use keel_machine::{Context, Instant, Snapshot};
use keel_proof::{
    Block, Certificate, Committee, Epoch, EpochChain, EpochChange, Hash, Header, Height, Invalid, Op,
    Verified,
};
use keel_wire::reads::{Push, Tip};
use keel_wire::{BLOCK_MEMORY, PUSH_MEMORY};

/// How long blocks are kept: long enough to resend a lost push, or to bring a copied state up to the present.
const WINDOW: Duration = Duration::from_secs(15);
const WINDOW_BYTES: usize = 128 << 20;

/// A push grows to `PUSH_BYTES`, and then to the end of its segment. The two limits together must fit in a frame.
const PUSH_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: usize = 6 << 20;

/// The same for the decoded push, which a child refuses beyond [`PUSH_MEMORY`]. A segment may take [`BLOCK_MEMORY`], and
/// the tip has the rest.
const PUSH_DECODED: usize = (PUSH_MEMORY - BLOCK_MEMORY) / 2;

pub struct Chain {
    pub snapshot: Snapshot,
    /// The recent blocks, oldest first. They have no gap, and end in the snapshot's header.
    window: VecDeque<Segment>,
    window_bytes: usize,
    last_weighty: Height,
}

/// One or more consecutive blocks, and the certificate of the last.
struct Segment {
    arrived: Instant,
    /// The blocks' size on the wire, by a decoder's count, and in memory.
    bytes: usize,
    decoded_bytes: usize,
    held_bytes: usize,
    blocks: Vec<Arc<Block>>,
    certificate: Certificate,
}

/// How a push relates to our chain. Only `Advance` is always verified. The other cases may rest on the sender's
/// word.
pub enum Pushed {
    Stale,
    /// The push ends in the header that we hold.
    Level,
    /// The push's blocks begin past our header, so an earlier push was lost.
    Gap,
    /// No blocks lead from our header to the pushed one. We are too far behind, or a recovery has dropped our
    /// header.
    OutOfReach,
    /// The new state, the blocks that led to it, and the first state of each ring that split off on the way.
    Advance(Snapshot, Vec<Arc<Block>>, Vec<Snapshot>),
}

impl Chain {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { snapshot, window: VecDeque::new(), window_bytes: 0, last_weighty: Height(0) }
    }

    pub fn header(&self) -> &Header {
        &self.snapshot.certificate.header
    }

    /// The height of the last block that did more than save and delete, such as to end a right.
    pub fn last_weighty(&self) -> Height {
        self.last_weighty
    }

    /// The newest certificate, with the epoch changes that a peer who knows `epoch` needs to verify it.
    pub fn tip(&self, epoch: Epoch) -> Tip {
        self.tip_at(&self.snapshot.certificate, epoch)
    }

    fn tip_at(&self, certificate: &Certificate, known: Epoch) -> Tip {
        let is_needed =
            |it: &&EpochChange| it.ends().is_ok_and(|ended| ended < epoch_after(&certificate.header));
        let epoch_changes =
            self.snapshot.epoch_chain.page(known).iter().take_while(is_needed).cloned().collect();
        Tip { epoch_changes, certificate: certificate.clone() }
    }

    /// Moves to a new snapshot, whose header is the last of `blocks`. If the blocks do not build on our header,
    /// the older blocks are dropped. Heights cannot tell that, since a recovery may put another header at ours.
    pub fn advance(&mut self, now: Instant, snapshot: Snapshot, blocks: Vec<Arc<Block>>) {
        let bytes = blocks.iter().map(|block| borsh::object_length(block).unwrap_or(0)).sum();
        let builds_on_ours = match blocks.first() {
            Some(first) => first.header.parent == self.header().hash(),
            None => snapshot.certificate.header == *self.header(),
        };
        if let Some(weighty) = blocks.iter().rfind(|block| !is_plain(block)) {
            self.last_weighty = weighty.header.height;
        }
        let decoded_bytes = keel_wire::memory_bytes(&blocks);
        let fits = bytes <= SEGMENT_BYTES && decoded_bytes <= BLOCK_MEMORY;
        if !builds_on_ours || !fits {
            self.forget_blocks();
        }
        if !blocks.is_empty() && fits {
            let certificate = (*snapshot.certificate).clone();
            let held_bytes = blocks.iter().map(|block| block.memory_bytes()).sum();
            self.window.push_back(Segment {
                arrived: now,
                bytes,
                decoded_bytes,
                held_bytes,
                blocks,
                certificate,
            });
            self.window_bytes += held_bytes;
        }
        while let Some(oldest) = self.window.front()
            && (now.since(oldest.arrived) > WINDOW || self.window_bytes > WINDOW_BYTES)
        {
            self.forget_oldest_blocks();
        }
        self.snapshot = snapshot;
    }

    /// The memory that the recent blocks take. See [`Block::memory_bytes`].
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

    /// The next push for a child that holds this height, and its approximate size in bytes.
    pub fn push_after(&self, held: Option<Height>) -> (Push, usize) {
        let reaches =
            |held: &Height| self.window.front().is_some_and(|s| s.blocks[0].header.height <= held.next());
        let (mut blocks, mut bytes, mut certificate) = (Vec::new(), 0, &*self.snapshot.certificate);
        if let Some(held) = held.filter(reaches) {
            let first = self.window.partition_point(|segment| segment.certificate.header.height <= held);
            let mut decoded_bytes = 0;
            for segment in self.window.range(first..) {
                blocks.extend(segment.blocks.iter().filter(|block| block.header.height > held).cloned());
                bytes += segment.bytes;
                decoded_bytes += segment.decoded_bytes;
                if bytes >= PUSH_BYTES || decoded_bytes >= PUSH_DECODED {
                    certificate = &segment.certificate;
                    break;
                }
            }
        }
        let known = blocks.first().map_or(certificate.header.epoch, |first| self.epoch_before(&first.header));
        let more = certificate.header.height < self.header().height;
        (Push { blocks, tip: self.tip_at(certificate, known), more }, bytes)
    }

    /// The epoch that a server must know if it holds this header's parent. A handover names the next epoch, but the
    /// header that a recovery builds on does not.
    fn epoch_before(&self, header: &Header) -> Epoch {
        let mut committees = self.snapshot.epoch_chain.committees().iter().rev();
        let before =
            committees.find(|it| it.epoch <= header.epoch && it.recovered_from != Some(header.parent));
        before.map_or(Epoch(0), |committee| committee.epoch)
    }

    /// Verifies a push, and executes its blocks. The chain itself is not changed.
    pub fn check(&self, context: &Context, push: Push) -> Result<Pushed, Error> {
        let (ours, theirs) = (&self.snapshot.certificate, &push.tip.certificate);
        let height = ours.header.height;
        let later_epoch = theirs.header.epoch > ours.header.epoch;
        if later_epoch && theirs.header.height <= height {
            return Ok(Pushed::OutOfReach);
        }
        if progress(&theirs.header) < progress(&ours.header) {
            return Ok(Pushed::Stale);
        }
        // A later view may certify a header again, and fresh reads then need that certificate.
        if theirs.header.height == height && theirs.view <= ours.view {
            return Ok(Pushed::Level);
        }
        let mut blocks = push.blocks;
        blocks.retain(|block| block.header.height > height);
        if theirs.header.height > height
            && blocks.first().is_none_or(|first| first.header.height != height.next())
        {
            return Ok(if blocks.is_empty() { Pushed::OutOfReach } else { Pushed::Gap });
        }
        // A parent omits the epochs that began below our height. That happens if a recovery dropped our header.
        if skips_epochs(&self.snapshot.epoch_chain, &push.tip) {
            return Ok(Pushed::OutOfReach);
        }
        // A former member or joiner may know of later epochs than its state has reached. A header of an epoch that has
        // ended is then old, and no lie. If the parent only cut its push short, a resend would end there again.
        if epoch_after(&theirs.header) < self.snapshot.epoch_chain.committee().epoch {
            return Ok(if push.more { Pushed::OutOfReach } else { Pushed::Stale });
        }
        let (epoch_chain, certificate) = verify_tip(context, &self.snapshot.epoch_chain, push.tip)?;
        if builds_on(&blocks, &certificate.header)? != self.header().hash() {
            let elsewhere = Invalid::Malformed("pushed blocks do not follow our header");
            return if later_epoch { Ok(Pushed::OutOfReach) } else { Err(elsewhere.into()) };
        }
        let (mut parent, mut state) = (self.header(), self.snapshot.state.clone());
        let mut child_rings = Vec::new();
        for epoch in blocks.chunk_by(|block, next| block.header.epoch == next.header.epoch) {
            let committee = Arc::clone(committee_of(&epoch_chain, &epoch[0].header)?);
            let rules =
                Rules { directory: context.directory.clone(), committee, verifier: context.verifier.clone() };
            state = rules.replay_all(parent, &state, epoch)?;
            parent = &epoch[epoch.len() - 1].header;
            child_rings.extend(Snapshot::of_child_ring(context, &epoch_chain, parent, &state));
        }
        Ok(Pushed::Advance(Snapshot { epoch_chain, certificate, state }, blocks, child_rings))
    }
}

/// Verifies a tip, and returns its certificate with the epoch chain that belongs in its [`Snapshot`]. `known` must
/// not be ahead of the tip.
pub fn verify_tip(
    Context { verifier, directory, .. }: &Context,
    known: &EpochChain,
    tip: Tip,
) -> Result<(EpochChain, Verified<Certificate>), Invalid> {
    let mut epoch_chain = known.clone();
    epoch_chain.follow(verifier, directory, &tip.epoch_changes)?;
    let certificate =
        verifier.certificate(committee_of(&epoch_chain, &tip.certificate.header)?, tip.certificate)?;
    let expected = epoch_after(&certificate.header);
    match epoch_chain.committee().epoch {
        found if found == expected => Ok((epoch_chain, certificate)),
        found => Err(Invalid::Epoch { expected, found }),
    }
}

/// Whether a tip omits epoch changes that `known` lacks. That need not be a lie: the tip may answer a request from
/// before our restart, when we knew of more epochs than our disk held.
pub fn skips_epochs(known: &EpochChain, tip: &Tip) -> bool {
    let mut reached = known.committee().epoch;
    for epoch_change in &tip.epoch_changes {
        if let (Ok(needed), Ok(ended)) = (epoch_change.needs(), epoch_change.ends())
            && needed <= reached
        {
            reached = reached.max(ended.next());
        }
    }
    epoch_after(&tip.certificate.header) > reached
}

/// Rule E8: extends `known` by a tip's full page, which need not reach its certificate. Returns whether that was news.
pub fn take_page(
    Context { verifier, directory, .. }: &Context,
    known: &mut EpochChain,
    tip: &Tip,
) -> Result<bool, Invalid> {
    let (before, page) = (known.committee().epoch, &tip.epoch_changes);
    if EpochChange::is_full_page(page) && page[0].needs()? <= before {
        known.follow(verifier, directory, page)?;
    }
    Ok(known.committee().epoch > before)
}

/// Whether a block has nothing but saves and deletes. Those change one file each, and nobody's right.
pub fn is_plain(block: &Block) -> bool {
    let mut ops = block.batch.entries.iter().map(|entry| entry.signed.request.op.unordered());
    ops.all(|op| matches!(op, Op::Save { .. } | Op::Delete { .. }))
}

/// The order of headers. A recovery may go back in height, but only in a later epoch.
pub fn progress(header: &Header) -> (Epoch, Height) {
    (header.epoch, header.height)
}

/// The epoch of the block that follows this header, unless the ring is recovered.
pub fn epoch_after(header: &Header) -> Epoch {
    if header.handover.is_some() { header.epoch.next() } else { header.epoch }
}

fn committee_of<'a>(epoch_chain: &'a EpochChain, header: &Header) -> Result<&'a Arc<Committee>, Invalid> {
    let unknown = Invalid::Epoch { expected: epoch_chain.committee().epoch, found: header.epoch };
    epoch_chain.committee_at(header.epoch).ok_or(unknown)
}

/// Checks that the blocks lead to the certified header. Returns the hash of the header before the first block.
fn builds_on(blocks: &[Arc<Block>], certified: &Header) -> Result<Hash, Invalid> {
    let mut expected = certified.hash();
    for block in blocks.iter().rev() {
        if block.header.hash() != expected || block.batch.hash() != block.header.batch {
            return Err(Invalid::Malformed("pushed blocks do not lead to their certificate"));
        }
        expected = block.header.parent;
    }
    Ok(expected)
}
