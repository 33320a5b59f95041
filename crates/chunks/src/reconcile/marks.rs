//! Rule X10: for each ring, a stored header up to which all saved content is on this disk.
//!
//! A mark is set by a whole copy, and moves to each checkpoint while the member lacks nothing. The store voids it when it
//! loses a chunk. After a start or any other gap, only what was saved since is [checked](super::recheck).

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::{Action, Disk, Instant, Snapshot, Write};
use keel_proof::state::Bookmark;
use keel_proof::{Block, Header, RingId, Time, encode};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub header: Header,
    pub tally: Tally,
    pub audit: Audit,
}

/// The number and size of a ring's versions. They only rise between two passes.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub versions: u64,
    pub bytes: u64,
}

/// Where the ring's full passes stand.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Audit {
    /// By the ring's time.
    pub due: Time,
    /// How far the walk of a pass had come, if one was under way.
    pub place: Option<Bookmark>,
    /// The ring's total of released bytes when the last pass began, and the bytes that it counted.
    pub last: Option<(u64, u64)>,
}

pub struct Marks {
    disk: Arc<dyn Disk>,
    /// The disk's [losses](Disk::losses), of which everything below knows.
    losses: u64,
    /// `None` for a ring that is known to have no mark.
    marks: BTreeMap<RingId, Option<Mark>>,
    /// The rings that have lacked nothing since they were checked, but for what the backfill is gathering.
    whole: BTreeMap<RingId, Whole>,
}

struct Whole {
    tally: Tally,
    /// A checkpoint that waits for the backfill, and since when.
    next: Option<(Mark, Instant)>,
}

impl Tally {
    pub fn add(&mut self, bytes: u64) {
        self.versions += 1;
        self.bytes = self.bytes.saturating_add(bytes);
    }
}

impl Mark {
    /// For the lab, which builds states offline: the note for a state whose content it has written.
    pub fn note_for(header: &Header, versions: u64, bytes: u64, audit_due: Time) -> keel_proof::Blob {
        let audit = Audit { due: audit_due, ..Audit::default() };
        encode(&Self { header: header.clone(), tally: Tally { versions, bytes }, audit }).into()
    }

    /// Whether only blocks lie between the two. A recovery may bring back versions whose content we have collected, and a
    /// split changes the tally.
    fn may_lead_to(&self, Snapshot { epoch_chain, certificate, .. }: &Snapshot) -> bool {
        self.header.height <= certificate.header.height
            && self.header.range == epoch_chain.committee().range
            && epoch_chain.since(self.header.epoch).iter().all(|change| change.recovery_order().is_none())
    }
}

impl Marks {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { losses: disk.losses(), disk, marks: BTreeMap::new(), whole: BTreeMap::new() }
    }

    /// The disk's count of losses. A check shows nothing if that has risen since the check began.
    pub fn losses(&mut self) -> u64 {
        let losses = self.disk.losses();
        if std::mem::replace(&mut self.losses, losses) != losses {
            self.marks.values_mut().for_each(|mark| *mark = None);
            self.whole.clear();
        }
        losses
    }

    /// The ring's mark, if a check can go on from it to this state.
    pub fn before(&mut self, snapshot: &Snapshot) -> Option<Mark> {
        self.losses();
        let read = || borsh::from_slice(&self.disk.whole(snapshot.ring())?).ok();
        self.marks.entry(snapshot.ring()).or_insert_with(read).clone().filter(|it| it.may_lead_to(snapshot))
    }

    pub fn on_whole(&mut self, ring: RingId, tally: Tally, losses: u64) {
        if self.losses() == losses {
            self.whole.entry(ring).or_insert(Whole { tally, next: None }).tally = tally;
        }
    }

    /// Lets a check go on from here until the next checkpoint. This is not stored, since its last blocks may not be durable.
    pub fn remember(&mut self, ring: RingId, mark: Mark) {
        if self.whole.contains_key(&ring) {
            self.marks.entry(ring).or_default().get_or_insert(mark);
        }
    }

    pub fn on_blocks(&mut self, ring: RingId, blocks: &[Arc<Block>]) {
        let Some(whole) = self.whole.get_mut(&ring) else { return };
        let entries = blocks.iter().flat_map(|block| &block.batch.entries);
        entries.filter_map(|entry| entry.signed.request.content()).for_each(|it| whole.tally.add(it.size));
    }

    /// The mark stays where it is until the ring has been checked again.
    pub fn on_gap(&mut self, ring: RingId) {
        self.whole.remove(&ring);
    }

    pub fn void(&mut self, ring: RingId, out: &mut Vec<Action>) {
        self.on_gap(ring);
        if self.marks.insert(ring, None).is_none_or(|mark| mark.is_some()) {
            out.push(Action::Write(Write::NotWhole(ring)));
        }
    }

    /// `filling` is when the oldest of the ring's saves that the backfill still gathers became final.
    pub fn on_checkpoint(
        &mut self,
        now: Instant,
        ring: RingId,
        (header, audit): (Header, Audit),
        filling: Option<Instant>,
        out: &mut Vec<Action>,
    ) {
        let losses = self.losses();
        let Some(whole) = self.whole.get_mut(&ring) else { return };
        let latest = Mark { header, tally: whole.tally, audit };
        let ready = match filling {
            None => {
                whole.next = None;
                Some(latest)
            }
            Some(oldest) => {
                let gathered = whole.next.take_if(|(_, since)| *since < oldest);
                whole.next.get_or_insert((latest, now));
                gathered.map(|(mark, _)| mark)
            }
        };
        ready.into_iter().for_each(|mark| self.set(ring, mark, losses, out));
    }

    pub fn set(&mut self, ring: RingId, mark: Mark, losses: u64, out: &mut Vec<Action>) {
        if self.losses() == losses {
            out.push(Action::Write(Write::Whole(ring, encode(&mark).into(), losses)));
            self.marks.insert(ring, Some(mark));
        }
    }
}
