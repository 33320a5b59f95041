//! A server's seats, and how each comes to be opened: from the disk, from the directory, or by a split.
//!
//! A seat is never closed. One whose ring has gone on without us keeps little but its lineage.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use keel_machine::Snapshot;
use keel_proof::{Lineage, RingId, Succession};

use crate::blocks::chain::trim_recent;
use crate::record::SeatRecord;
use crate::seat::{Bequest, Seat};
use crate::step::Step;

pub(crate) struct Seats(BTreeMap<RingId, Seat>);

impl Seats {
    /// Replays each ring's log on top of its checkpoint. `newborn` is as in [`Self::hand_down`].
    pub fn recover(
        step: &mut Step,
        snapshots: &[Snapshot],
        logs: BTreeMap<RingId, Vec<SeatRecord>>,
        newborn: &mut Vec<Snapshot>,
    ) -> Self {
        let checkpointed = |it: &Snapshot| (it.ring(), Seat::new(step, it.lineage.clone(), Some(it)));
        let mut seats = Self(snapshots.iter().map(checkpointed).collect());
        seats.open_founded(step);
        // An offshoot's log may build on a state that its parent's log leads to.
        let mut logs: Vec<_> =
            logs.into_iter().map(|(ring, log)| (logged_lineage(step, ring, &log), ring, log)).collect();
        logs.sort_by_key(|(lineage, ..)| lineage.as_ref().map(|lineage| lineage.ancestors().len()));
        for lineage in logs.iter().filter_map(|(lineage, ..)| lineage.clone()) {
            seats.0.entry(lineage.ring()).or_insert_with(|| Seat::new(step, lineage, None));
        }
        for (_, ring, log) in logs {
            if let Some(seat) = seats.open(step, ring) {
                seat.recover(step, log);
            }
            seats.hand_down(step, newborn);
        }
        seats
    }

    pub fn iter(&self) -> impl Iterator<Item = &Seat> {
        self.0.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Seat> {
        self.0.values_mut()
    }

    pub fn get_mut(&mut self, ring: RingId) -> Option<&mut Seat> {
        self.0.get_mut(&ring)
    }

    /// Does nothing if we have no seat in this ring.
    pub fn visit(&mut self, ring: RingId, visit: impl FnOnce(&mut Seat)) {
        self.0.entry(ring).and_modify(visit);
    }

    /// Our seat in this ring, which is opened now if the directory knows the ring.
    pub fn open(&mut self, step: &mut Step, ring: RingId) -> Option<&mut Seat> {
        Some(match self.0.entry(ring) {
            Entry::Occupied(seat) => seat.into_mut(),
            Entry::Vacant(vacant) => {
                vacant.insert(Seat::new(step, step.context.directory.lineage(ring)?, None))
            }
        })
    }

    pub fn open_founded(&mut self, step: &mut Step) {
        let context = step.context;
        for committee in context.directory.rings.values().filter(|it| it.member(context.me).is_ok()) {
            self.open(step, committee.ring);
        }
    }

    /// Opens a seat in an offshoot that we have not heard of, if these successions lead to it.
    pub fn open_offshoot(&mut self, step: &mut Step, ring: RingId, successions: &[Succession]) {
        if let Entry::Vacant(vacant) = self.0.entry(ring)
            && ring != ring.founded()
            && let Ok(lineage) = step.context.directory.trace(&step.context.verifier, ring, successions)
        {
            vacant.insert(Seat::new(step, lineage, None)).introduce(step);
        }
    }

    /// Gives offshoots what their parents' seats have left for them, and adds their first states to `newborn`.
    pub fn hand_down(&mut self, step: &mut Step, newborn: &mut Vec<Snapshot>) {
        let left = |(ring, seat): (&RingId, &mut Seat)| {
            Some((*ring, seat.take_bequests())).filter(|(_, it)| !it.is_empty())
        };
        while let Some((parent, bequests)) = self.0.iter_mut().find_map(left) {
            for bequest in bequests {
                match bequest {
                    Bequest::Lineage { lineage, in_touch } if !self.0.contains_key(&lineage.ring()) => {
                        let mut seat = Seat::new(step, lineage, None);
                        seat.begin_offshoot(step, &self.0[&parent], in_touch);
                        self.0.insert(seat.ring(), seat);
                    }
                    Bequest::Lineage { .. } => {}
                    Bequest::State(snapshot) => {
                        if self.get_mut(snapshot.ring()).is_some_and(|seat| seat.inherit(step, &snapshot)) {
                            newborn.push(snapshot);
                        }
                    }
                }
            }
        }
    }

    /// Bounds the memory of all the seats' recent blocks together.
    pub fn trim_recent_blocks(&mut self) {
        trim_recent(self.iter_mut().map(Seat::chain_mut).collect());
    }

    /// Whether we want no seat, and every ring that knew our present key has gone on without us.
    pub fn have_retired(&self, step: &Step) -> bool {
        let sat_in = || self.iter().filter(|seat| seat.sat_under_this_key(step));
        !self.iter().any(Seat::wants_a_seat) && sat_in().next().is_some() && sat_in().all(Seat::has_left)
    }
}

/// For an offshoot, the lineage up to its first epoch. Its log replays the rest.
fn logged_lineage(step: &Step, ring: RingId, log: &[SeatRecord]) -> Option<Lineage> {
    let inherited = log.iter().filter_map(|record| match record {
        SeatRecord::Succession(succession) if succession.ring() != Ok(ring) => Some(succession.clone()),
        _ => None,
    });
    step.context.directory.trace(&step.context.verifier, ring, &Vec::from_iter(inherited)).ok()
}
