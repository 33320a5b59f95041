//! Changing the administrators.
//!
//! ⚠ The change ends an epoch of every ring. Retired administrators' keys could still sign a recovery of an earlier
//! epoch, but nobody who knows of a later epoch would follow it.
//!
//! Two checks protect the change. It must continue the chain of orders that the ring knows, so a forged catalog is
//! not enough. And the catalog must have published it, so that all rings take the same one of two that were confirmed.

use std::time::Duration;

use keel_proof::catalog::{Record, rotation_key};
use keel_proof::limits::FEWEST_ROTATIONS;
use keel_proof::state::Note;
use keel_proof::{
    Committee, Hash, Order, ProvenOrder, Refusal, Request, RequestId, RingId, Ruleset, Time, VersionNumber,
    encode,
};

use crate::catalog::fits;
use crate::execution::{Execution, Step, require};

/// How long a project's later ring has, after a change of administrators, to apply what the first ring took from the
/// retired ones. It needs about a second.
const CATCHING_UP: Duration = Duration::from_secs(600);

/// How often the administrators have been replaced. It cannot be made from a bare number, which might include an era
/// (rule T2).
#[derive(Clone, Copy)]
pub(crate) struct Generation(u64);

impl Generation {
    pub(crate) const FOUNDERS: Self = Self(0);

    pub(crate) fn after(rotations: &[Order]) -> Self {
        Self(rotations.len() as u64)
    }

    /// The generation in this version of the administrators' record. The founders are its first version.
    pub(crate) fn of_record(number: VersionNumber) -> Self {
        Self(number.count().saturating_sub(1))
    }
}

impl Execution {
    /// Ends the epoch, with the last of these orders as the next committee's appointment. If the ring has that
    /// appointment already, this succeeds and ends no epoch.
    pub(crate) fn appoint(&mut self, id: RequestId, request: &Request, listed: &[Order]) -> Step {
        let current = &self.rules.committee;
        let may_have_kept_one = self.all_clients_know(Ruleset::V4) && current.ring != RingId::CATALOG;
        let (lost, rotations) =
            if may_have_kept_one { Order::split_off_lost(listed) } else { (None, listed) };
        let appointment = rotations.last().map(Order::digest);
        if appointment == current.appointment {
            return self.list_rotations(id, request, rotations);
        }
        let generation = Generation((self.left_out_of(rotations) + rotations.len()) as u64);
        require(appointment == self.published_appointment(generation)?, Refusal::Outdated)?;
        match lost {
            None => self.verify_rotations(current.appointment, rotations)?,
            Some(lost) => {
                let founders = &self.rules.directory.founding.administrators;
                let verdict = self.rules.verifier.repetition(current, founders, lost, rotations);
                require(verdict.is_ok(), Refusal::Denied)?;
            }
        }
        let next = Committee { appointment, ..current.successor(self.view) };
        let retired = [self.lately_retired()?, vec![(current.appointment, self.steady_time())]].concat();
        let (last, earlier) = listed.split_last().ok_or(Refusal::Denied)?;
        let founding = self.rules.directory.founding.founding_summary();
        self.hand_over(vec![next], &ProvenOrder::new(founding, earlier.to_vec(), last.clone()))?;
        Ok(self.state.set_note(Note::Retired, &retired)?)
    }

    /// In a catalog that was recovered under these administrators, writes the records of theirs that it lacks. Until
    /// then it takes none of their orders.
    fn list_rotations(&mut self, id: RequestId, request: &Request, rotations: &[Order]) -> Step {
        if self.rules.committee.ring != RingId::CATALOG || !self.follows(Ruleset::V1) {
            return Ok(());
        }
        let listed = self.published_directory()?;
        let known = listed.rotations.len().saturating_sub(self.left_out_of(rotations));
        let Some(lacking) = rotations.get(known..).filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        self.verify_rotations(listed.appointment(), rotations)?;
        let mut records = Vec::new();
        for (generation, order) in (listed.rotations.len() as u64 + 1..).zip(lacking) {
            let (_, administrators) = order.appointed().ok_or(Refusal::Invalid)?;
            records.push(Record::Administrators(administrators.clone()));
            records.push(Record::Rotation { generation, order: encode(order).into() });
        }
        require(records.iter().all(fits), Refusal::Invalid)?;
        records.iter().try_for_each(|record| self.publish(id, request, record))
    }

    /// How many changes of administrators these claim to leave out.
    fn left_out_of(&self, rotations: &[Order]) -> usize {
        let first = rotations.first().filter(|_| self.follows(Ruleset::V3));
        first.and_then(Order::generation).map_or(0, |generation| generation.saturating_sub(1) as usize)
    }

    fn verify_rotations(&self, known: Option<Hash>, rotations: &[Order]) -> Step {
        // The handover's order is the last of these, and carries the others.
        let may_be_abridged = self.follows(Ruleset::V3) && rotations.len() > FEWEST_ROTATIONS;
        require(may_be_abridged || !Order::are_abridged(rotations), Refusal::Denied)?;
        let founders = &self.rules.directory.founding.administrators;
        let verdict = self.rules.verifier.rotations(self.rules.committee.cluster, founders, known, rotations);
        require(verdict.is_ok(), Refusal::Denied)
    }

    /// The appointments that the ring gave up within [`CATCHING_UP`], each with the time at which it did.
    pub(crate) fn lately_retired(&self) -> Step<Vec<(Option<Hash>, Time)>> {
        let mut retired: Vec<(_, Time)> = self.state.note(Note::Retired)?.unwrap_or_default();
        retired.retain(|(_, time)| self.steady_time() <= *time + CATCHING_UP);
        Ok(retired)
    }

    /// The digest of the order that the catalog has published for this generation of administrators. The catalog
    /// reads it from its own record. Any other ring takes it from the newest catalog committee that it knows.
    pub(crate) fn published_appointment(&self, Generation(generation): Generation) -> Step<Option<Hash>> {
        if self.rules.committee.ring != RingId::CATALOG {
            return Ok(self.state.note::<Committee>(Note::Catalog)?.and_then(|catalog| catalog.appointment));
        }
        let Some(Record::Rotation { order, .. }) = self.record(&rotation_key(generation))? else {
            return Ok(None);
        };
        Ok(borsh::from_slice(&order).ok().as_ref().map(Order::digest))
    }
}
