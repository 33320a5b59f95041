//! Rule W20: an old version does not count the start that it shares with the file's next kept version.
//!
//! The latest version counts in full, so by induction every kept chunk is counted. When a version is dropped, its
//! predecessor shares with its successor the shorter of the two starts. That costs the predecessor no more than the
//! dropped version counted, so dropping never needs room.

use std::collections::BTreeMap;

use keel_proof::map::MissingNode;
use keel_proof::overlap::Overlap;
use keel_proof::{Key, Ledger, Request, Version, VersionNumber};

use crate::execution::Execution;

/// Past this a project gets no more overlaps, so that the sums from which they are taken never saturate under a quota.
const MOST_SHARED_BYTES: u64 = 1 << 62;

/// What this request proves that `previous` shares with the version that it makes. A restoration's bytes are counted
/// by the old version that it stands for.
pub(crate) fn proven(request: &Request, previous: Option<&Version>, version: &Version) -> Option<Overlap> {
    let start = request.common_start()?;
    let previous = previous.filter(|it| it.content == Some(start.old) && !it.is_restoration())?;
    Some(Overlap { of: previous.number, with: version.number, bytes: start.saving(version.content?) })
}

impl Execution {
    /// The overlaps to write once one is added and these versions are dropped. Only `ledger` is changed.
    pub(crate) fn plan_overlaps(
        &self,
        ledger: &mut Ledger,
        key: &Key,
        added: Option<Overlap>,
        dropped: impl Iterator<Item = VersionNumber> + Clone,
    ) -> Result<Vec<Overlap>, MissingNode> {
        if ledger.shared_bytes == 0 && added.is_none() {
            return Ok(Vec::new());
        }
        let mut near = BTreeMap::new();
        for number in dropped.clone() {
            near.extend(self.state.overlaps(key, number)?.into_iter().flatten().map(|it| (it.of, it)));
        }
        let others = ledger.shared_bytes.saturating_sub(near.values().map(|it| it.bytes).sum());
        near.extend(added.filter(|_| others < MOST_SHARED_BYTES).map(|it| (it.of, it)));
        for number in dropped {
            let own = near.get(&number).copied().unwrap_or_default();
            for overlap in near.values_mut() {
                if overlap.of == number {
                    overlap.bytes = 0;
                } else if overlap.with == number {
                    (overlap.with, overlap.bytes) = (own.with, overlap.bytes.min(own.bytes));
                }
            }
        }
        ledger.shared_bytes = others + near.values().map(|it| it.bytes).sum::<u64>();
        Ok(near.into_values().collect())
    }

    /// Rewrites the overlaps of a version that is no longer kept anywhere.
    pub(crate) fn end_overlaps(
        &mut self,
        ledger: &mut Ledger,
        key: &Key,
        dropped: &Version,
    ) -> Result<(), MissingNode> {
        let overlaps = self.plan_overlaps(ledger, key, None, [dropped.number].into_iter())?;
        overlaps.iter().try_for_each(|overlap| self.state.set_overlap(key, overlap))
    }
}
