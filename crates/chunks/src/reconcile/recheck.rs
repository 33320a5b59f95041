//! The check of what a ring has saved since its [mark](super::marks). The final blocks on our disk say what that is.

use keel_machine::{Action, Disk, Instant, PrefetchClass, Snapshot};
use keel_proof::content::{ChunkId, Content};
use keel_proof::{Epoch, Hash, Header, Height, ProjectId, RingId};
use keel_wire::admin::Inventory;

use super::marks::{Mark, Tally};
use crate::aside::Aside;
use crate::ctx::Ctx;
use crate::refill::Refill;

pub struct Recheck {
    /// The header up to which the blocks have been read. Those after `target` are left to the backfill.
    reached: (Height, Hash),
    pub target: Header,
    epoch: Epoch,
    read_back: Epoch,
    pub tally: Tally,
    /// The disk's losses at the beginning.
    pub losses: u64,
    read: Option<Aside<Option<Piece>>>,
    refill: Refill,
}

struct Piece {
    reached: (Height, Hash),
    contents: Vec<(ProjectId, Content)>,
}

pub enum Progress {
    UnderWay,
    Whole(Inventory),
    /// A block is not on the disk, or nobody has some content. That may have expired, which only a full pass can tell.
    Failed,
}

impl Recheck {
    pub fn new(mark: &Mark, snapshot: &Snapshot, read_back: Epoch, losses: u64) -> Self {
        Self {
            reached: (mark.header.height, mark.header.hash()),
            target: snapshot.certificate.header.clone(),
            epoch: snapshot.epoch(),
            read_back,
            tally: mark.tally,
            losses,
            read: None,
            refill: Refill::new(PrefetchClass::Bulk),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.refill.deadline()
    }

    pub fn poll(&mut self, now: Instant, ring: RingId, ctx: &mut Ctx, out: &mut Vec<Action>) -> Progress {
        if let Some(piece) = Aside::finish(&mut self.read) {
            let Some(Piece { reached, contents }) = piece else { return Progress::Failed };
            self.reached = reached;
            contents.iter().for_each(|(_, content)| self.tally.add(content.size));
            self.refill.add(contents);
        }
        let Some(latest) = ctx.seats.get(ring).cloned() else { return Progress::Failed };
        self.refill.poll(now, &latest.epoch_chain, ctx, out);
        let report = std::mem::take(&mut self.refill.report);
        if report.lacking > 0 || report.has_malformed || ctx.local_chunks.disk.losses() != self.losses {
            return Progress::Failed;
        }
        let (from, to) = (self.reached, self.target.height);
        if from.0 < to {
            if self.read.is_none() && self.refill.has_room() {
                self.read =
                    Some(Aside::start(PrefetchClass::Bulk, out, move |disk| read(disk, &latest, from, to)));
            }
            Progress::UnderWay
        } else if from.1 != self.target.hash() {
            Progress::Failed
        } else if self.refill.is_idle() {
            let Self { epoch, read_back, tally, .. } = *self;
            Progress::Whole(Inventory { epoch, read_back, bytes: tally.bytes, ..Inventory::default() })
        } else {
            Progress::UnderWay
        }
    }
}

/// Reads some of the blocks after a header. `None` unless the next is its child, or if we lack the content of an erased
/// version. That must not be fetched, unless a full pass finds that it was moved to another name first.
fn read(disk: &dyn Disk, latest: &Snapshot, from: (Height, Hash), to: Height) -> Option<Piece> {
    let mut piece = Piece { reached: from, contents: Vec::new() };
    for run in disk.runs_above(latest.ring(), from.0) {
        for (nth, block) in run.blocks.iter().take_while(|block| block.header.height <= to).enumerate() {
            if block.header.parent != piece.reached.1 {
                return None;
            }
            piece.reached = (block.header.height, block.header.hash());
            for save in run.saves(nth) {
                let root = ChunkId { project: save.key.project, hash: save.content.root };
                if !disk.keeps(&root)
                    && save.may_be_erased_in(&latest.state, &latest.certificate.header.range)
                {
                    return None;
                }
                piece.contents.push((root.project, save.content));
            }
        }
    }
    Some(piece).filter(|piece| piece.reached != from)
}
