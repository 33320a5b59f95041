//! Changing the administrators.
//!
//! ⚠ The change ends an epoch of every ring. Retired administrators' keys could still sign a recovery of an earlier
//! epoch, but nobody who knows of a later epoch would follow it.
//!
//! Two checks protect the change. It must continue the chain of orders that the ring knows, so a forged catalog is
//! not enough. And the catalog must have published it, so that all rings take the same one of two that were confirmed.

use std::time::Duration;

use keel_proof::catalog::{Record, rotation_key};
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
    pub(crate) fn appoint(&mut self, id: RequestId, request: &Request, rotations: &[Order]) -> Step {
        let (current, founders) = (&self.rules.committee, &self.rules.directory.founding.administrators);
        let appointment = rotations.last().map(Order::digest);
        if appointment == current.appointment {
            return self.list_rotations(id, request, rotations);
        }
        require(appointment == self.published_appointment(Generation::after(rotations))?, Refusal::Outdated)?;
        let verdict =
            self.rules.verifier.rotations(current.cluster, founders, current.appointment, rotations);
        verdict.map_err(|_| Refusal::Denied)?;
        let next = Committee { appointment, ..current.successor(self.view) };
        let retired = [self.lately_retired()?, vec![(current.appointment, self.steady_time())]].concat();
        let (last, earlier) = rotations.split_last().ok_or(Refusal::Denied)?;
        let founding = self.rules.directory.founding.founding_summary();
        self.hand_over(vec![next], &ProvenOrder::new(founding, earlier.to_vec(), last.clone()))?;
        Ok(self.state.set_note(Note::Retired, &retired)?)
    }

    /// In a catalog that was recovered under these administrators, writes the records of theirs that it lacks. Until
    /// then it takes none of their orders.
    fn list_rotations(&mut self, id: RequestId, request: &Request, rotations: &[Order]) -> Step {
        if self.rules.committee.ring != RingId::CATALOG || !self.follows(Ruleset::SECOND) {
            return Ok(());
        }
        let listed = self.published_directory()?;
        let Some(lacking) = rotations.get(listed.rotations.len()..).filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        let founders = &listed.founding.administrators;
        let verdict =
            self.rules.verifier.rotations(listed.cluster, founders, listed.appointment(), rotations);
        verdict.map_err(|_| Refusal::Denied)?;
        let mut records = Vec::new();
        for (generation, order) in (listed.rotations.len() as u64 + 1..).zip(lacking) {
            let (_, administrators) = order.appointed().ok_or(Refusal::Invalid)?;
            records.push(Record::Administrators(administrators.clone()));
            records.push(Record::Rotation { generation, order: encode(order).into() });
        }
        require(records.iter().all(fits), Refusal::Invalid)?;
        records.iter().try_for_each(|record| self.publish(id, request, record))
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
