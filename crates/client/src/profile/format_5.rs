//! Reads a profile of Keel 0.1, which kept what it had seen in the files `memory` and `private-projects`.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::catalog::{Announcement, Record};
use keel_proof::state::Mark;
use keel_proof::{Command, Committee, Cut, Directory, Document, Epoch, EpochChange, Era, Height, KeyRange};
use keel_proof::{RingId, Term, Time, Unreadable, View};

use super::memory::Memory;
use super::{cannot_read, shelf, unreadable};
use crate::Error;
use crate::core::{Floor, Floors};
use crate::handle::Records;
use crate::private::trust::Trust;

const MEMORY: &str = "memory";
const TRUST: &str = "private-projects";

/// What those files hold, in today's form.
pub(super) struct Earlier {
    pub floors: Option<Floors>,
    pub memory: Option<Memory>,
    pub trust: Option<Trust>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OldMemory<F = OldFloor> {
    floors: BTreeMap<RingId, F>,
    epoch_changes: BTreeMap<RingId, (Epoch, Vec<EpochChange>)>,
    records: Records,
    /// No longer used.
    rechecked: BTreeMap<(keel_proof::ProjectId, RingId), Epoch>,
    confirmation_due: Time,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OldFloor {
    epoch: Epoch,
    height: Height,
    view: View,
    /// The epoch and the name of the last recovery before it.
    recovery: Option<(Epoch, u64)>,
    committees: [Option<(RingId, u64)>; 8],
    /// Set if the user had seen two histories.
    forked: Option<Epoch>,
}

impl Document for OldMemory {
    const KIND: &'static str = Memory::KIND;
    const FORMAT: u32 = 5;
}

/// Keel 0.1 also read format 4, and left it so until the profile was next used. Its floors end at `recovery`.
type OlderMemory = OldMemory<(Epoch, Height, View, Option<(Epoch, u64)>)>;

impl Document for OlderMemory {
    const KIND: &'static str = Memory::KIND;
    const FORMAT: u32 = 4;
}

impl OldMemory {
    fn of_format_4_or_5(text: &[u8]) -> Result<Self, Unreadable> {
        let Ok(older) = OlderMemory::from_text(text) else { return Self::from_text(text) };
        let OldMemory { floors, epoch_changes, records, rechecked, confirmation_due } = older;
        let floor = |(ring, (epoch, height, view, recovery))| {
            (ring, OldFloor { epoch, height, view, recovery, committees: [None; 8], forked: None })
        };
        let floors = floors.into_iter().map(floor).collect();
        Ok(Self { floors, epoch_changes, records, rechecked, confirmation_due })
    }
}

impl Earlier {
    /// ⚠ Read this before the files that replace it, since another process may be converting the profile.
    pub fn read(folder: &Path, directory: &Directory) -> Result<Self, Error> {
        let old = document(&folder.join(MEMORY), OldMemory::of_format_4_or_5)?;
        let trust = document(&folder.join(TRUST), Trust::from_text)?;
        let floors = old.as_ref().map(|old| old.floors(directory));
        let memory = old.map(|OldMemory { epoch_changes, records, confirmation_due, .. }| {
            let in_first_era = |(ring, (epoch, changes))| (ring, ((Era(0), epoch), changes));
            let epoch_changes = epoch_changes.into_iter().map(in_first_era).collect();
            Memory { epoch_changes, records, confirmation_due }
        });
        Ok(Self { floors, memory, trust })
    }

    pub fn exists(&self) -> bool {
        self.memory.is_some() || self.trust.is_some()
    }

    pub fn remove(folder: &Path) -> io::Result<()> {
        [MEMORY, TRUST, "lock"].iter().try_for_each(|name| shelf::remove(&folder.join(name)))
    }
}

fn document<T: Document>(path: &Path, parse: fn(&[u8]) -> Result<T, Unreadable>) -> Result<Option<T>, Error> {
    match std::fs::read(path) {
        Ok(bytes) => parse(&bytes).map(Some).map_err(|why| unreadable(path, T::KIND, why)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(cannot_read(path)(error)),
    }
}

impl OldMemory {
    /// All that a ring did under the first rules is its term 0.
    fn floors(&self, directory: &Directory) -> Floors {
        let mut floors = Floors::default();
        for (&ring, old) in &self.floors {
            let announcements = Vec::from_iter(self.announcements(ring, directory));
            let followed = self.epoch_changes.get(&ring).map_or(&[][..], |(_, changes)| changes);
            let announced_cuts = announcements.iter().flat_map(|it| it.cuts.iter().copied());
            let mut cuts = followed.iter().filter_map(EpochChange::cut).chain(announced_cuts);
            let is_dropped = old.forked.is_some() || cuts.any(|cut| old.is_dropped_by(cut));
            let (epoch, term) = if is_dropped { (Epoch(0), Floor::DROPPED) } else { (old.epoch, Term(0)) };
            // A ring's range only shrinks, and a header of its latest covers no key of another ring.
            let announced = announcements.iter().map(|it| it.committee.clone());
            let committees = followed.iter().flat_map(successors).chain(announced);
            let latest = committees.filter(|it| it.ring == ring).max_by_key(|it| it.epoch);
            floors.raise(Floor {
                range: latest.map_or_else(|| KeyRange::born_in(ring.founded()), |it| it.range),
                era: Era(0),
                epoch,
                mark: Mark { term, height: old.height },
                time: Time(0),
                ancestors: Vec::new(),
            });
        }
        floors
    }

    fn announcements<'a>(
        &'a self,
        ring: RingId,
        directory: &'a Directory,
    ) -> impl Iterator<Item = &'a Announcement> {
        let remembered = self.records.all().filter_map(|record| match record {
            Record::Announcement(announcement) => Some(&**announcement),
            _ => None,
        });
        remembered.chain(directory.announcements.values()).filter(move |it| it.committee.ring == ring)
    }
}

impl OldFloor {
    fn is_dropped_by(&self, cut: Cut) -> bool {
        let is_on_another_branch = cut.epoch == self.epoch.next() && cut.view < self.view;
        let is_bypassed = |(since, name): (Epoch, u64)| {
            cut.name.is_some_and(|it| (cut.epoch, it) != (since, name)) && since <= cut.epoch
        };
        if cut.epoch > self.epoch {
            cut.height < self.height || is_on_another_branch
        } else {
            self.recovery.is_some_and(is_bypassed)
        }
    }
}

fn successors(epoch_change: &EpochChange) -> Vec<Committee> {
    match epoch_change {
        EpochChange::Handover { successors, .. } => successors.clone(),
        EpochChange::Recovery(order) => match order.command() {
            Command::Recover { next, .. } => {
                [(**next).clone()].into_iter().chain(epoch_change.child_ring()).collect()
            }
            _ => Vec::new(),
        },
    }
}
