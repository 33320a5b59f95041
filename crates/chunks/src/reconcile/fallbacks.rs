//! The step of a pass between its walk and its sweep. If the walk has found content missing, it looks whether that is any
//! file's latest. It then forgets the [fallbacks](Fallback) that may go, and marks the chunks of the rest (rule F10).

use keel_machine::{Disk, Fallback, Snapshot, Write, is_whole};
use keel_proof::content::ChunkId;
use keel_proof::map::MissingNode;
use keel_proof::state::Bookmark;
use keel_proof::{Hash, RingId, Time};

use super::wholeness::{Horizon, Lack};
use crate::by_size::PIECE_VERSIONS;

/// How many fallbacks one read reviews.
const PAGE: usize = 256;

/// What is read next.
#[derive(Clone)]
pub enum Stage {
    /// This state's versions, from here. ⚠ In a later state, a file could have moved behind the bookmark.
    Finding(Snapshot, Bookmark, Option<Time>),
    /// The fallbacks whose ids follow this.
    Reviewing(Option<Hash>),
}

/// What one read has found.
#[derive(Default)]
pub struct Findings {
    pub writes: Vec<Write>,
    pub needed: Vec<ChunkId>,
    pub spared: Spared,
    pub lack: Option<Lack>,
    /// `None` after the last read.
    pub next: Option<Stage>,
}

/// The fallbacks that a pass has spared, and that a full disk would give up.
#[derive(Clone, Copy, Default)]
pub struct Spared {
    bytes: u64,
    /// The size of those that only wait for the rings to be checked, and up to which time.
    unchecked_bytes: u64,
    unchecked_to: Time,
}

impl Spared {
    pub fn add(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.unchecked_bytes = self.unchecked_bytes.saturating_add(other.unchecked_bytes);
        self.unchecked_to = self.unchecked_to.max(other.unchecked_to);
    }

    pub fn is_any(&self) -> bool {
        self.bytes > 0
    }

    /// Whether the disk needs their room, or over `least` bytes of them have been cleared since.
    pub fn can_go(&self, horizon: &Horizon, least: u64) -> bool {
        horizon.is_full || self.unchecked_bytes > least && self.unchecked_to <= horizon.checked_to
    }

    fn of(fallback: &Fallback, horizon: &Horizon) -> Self {
        let bytes = fallback.version.size();
        if horizon.is_full || horizon.clears(fallback) {
            Self::default()
        } else if horizon.holds_for_a_lack(fallback) {
            Self { bytes, ..Self::default() }
        } else {
            Self { bytes, unchecked_bytes: bytes, unchecked_to: fallback.expired }
        }
    }
}

impl Stage {
    pub fn first(snapshot: &Snapshot, lacks_content: bool) -> Self {
        if lacks_content {
            Self::Finding(snapshot.clone(), Bookmark::default(), None)
        } else {
            Self::Reviewing(None)
        }
    }

    /// Whether a read would find nothing to do.
    pub fn is_idle(&self, disk: &dyn Disk) -> bool {
        matches!(self, Self::Reviewing(after) if disk.fallbacks_after(*after, 1).is_some_and(|it| it.is_empty()))
    }

    /// For a pass of `ring`, which is among the `seats`. Returns `None` if something cannot be read, so that the pass must not sweep.
    pub fn read(
        &self,
        disk: &dyn Disk,
        ring: RingId,
        seats: &[Snapshot],
        horizon: &Horizon,
    ) -> Option<Findings> {
        match self {
            Self::Finding(snapshot, from, newest) => find(disk, snapshot, from, *newest).ok(),
            Self::Reviewing(after) => review(disk, ring, seats, *after, horizon),
        }
    }
}

fn find(
    disk: &dyn Disk,
    snapshot: &Snapshot,
    from: &Bookmark,
    mut newest: Option<Time>,
) -> Result<Findings, MissingNode> {
    let Snapshot { epoch_chain, certificate, state } = snapshot;
    let (versions, rest) = state.versions(&epoch_chain.committee().range, from, PIECE_VERSIONS)?;
    for (key, version) in versions {
        if Some(version.time) > newest
            && version.content.is_some_and(|it| !is_whole(disk, key.project, it))
            && state.latest(&key)?.is_some_and(|latest| latest.number == version.number)
        {
            newest = Some(version.time);
        }
    }
    let Some(rest) = rest else {
        let lack = Some(Lack { at: certificate.header.time, newest });
        return Ok(Findings { lack, next: Some(Stage::Reviewing(None)), ..Findings::default() });
    };
    Ok(Findings { next: Some(Stage::Finding(snapshot.clone(), rest, newest)), ..Findings::default() })
}

fn review(
    disk: &dyn Disk,
    ring: RingId,
    seats: &[Snapshot],
    after: Option<Hash>,
    horizon: &Horizon,
) -> Option<Findings> {
    let own = seats.iter().find(|it| it.ring() == ring)?;
    let page = disk.fallbacks_after(after, PAGE)?;
    let next = page.get(PAGE - 1).map(|last| Stage::Reviewing(Some(last.id())));
    let mut findings = Findings { next, ..Findings::default() };
    for mut fallback in page {
        if !own.epoch_chain.committee().range.meets(fallback.key.project) {
            // It is for another ring's passes to judge, unless the server has left that ring.
            if !fallback.has_bytes(disk) {
                findings.writes.push(Write::DropFallback(fallback.id()));
            }
            continue;
        }
        let seat = seats.iter().find(|it| it.epoch_chain.committee().range.contains(&fallback.key));
        if !is_needed(&fallback, seat, disk, horizon).ok()? {
            findings.writes.push(Write::DropFallback(fallback.id()));
            continue;
        }
        findings.needed.extend(fallback.chunks(disk));
        // The ring may have taken back a leap of its time (rule H5).
        let time = seat.unwrap_or(own).certificate.header.time;
        if fallback.expired > time {
            fallback.expired = time;
            findings.writes.push(Write::KeepFallback(fallback.clone().into()));
        }
        findings.spared.add(Spared::of(&fallback, horizon));
    }
    Some(findings)
}

/// A full disk keeps only the fallbacks of the very files that it lacks, or deleting files would free nothing.
fn is_needed(
    fallback: &Fallback,
    seat: Option<&Snapshot>,
    disk: &dyn Disk,
    horizon: &Horizon,
) -> Result<bool, MissingNode> {
    let (key, is_cleared) = (&fallback.key, horizon.clears(fallback));
    if is_cleared && horizon.newest_lacking.is_none() || !fallback.has_bytes(disk) {
        return Ok(false);
    }
    let is_held = !is_cleared && !horizon.is_full;
    let Some(Snapshot { state, .. }) = seat else { return Ok(is_held) };
    if state.is_erased(key, fallback.version.number)? {
        return Ok(false);
    }
    let latest = state.latest(key)?.and_then(|it| it.content);
    Ok(is_held || latest.is_some_and(|it| !is_whole(disk, key.project, it)))
}
