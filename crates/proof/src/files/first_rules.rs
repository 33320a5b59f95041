//! How a split project's limits were divided under [`Ruleset::V0`](crate::Ruleset::V0). Only old blocks need this.
//!
//! Whoever set a limit named each ring's share of it. A ring kept the rest of the limit in its ledger's `reserved`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::Fact;
use crate::room::PartName;
use crate::{Certificate, Hash, Ledger, Proof};

/// How much of a project's quota each of its rings may use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuotaShares {
    /// The quota that was divided.
    pub quota: u64,
    /// Each ring's share, by the project's first path in that ring.
    pub shares: Vec<(String, u64)>,
}

/// One of the two limits on what a project stores. Each is divided among its rings separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Limit {
    /// The owners'.
    Quota,
    /// The administrators'.
    Cap,
}

/// The room under one limit that a ring has given and taken since the limit was last divided.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfers {
    /// The id of the request that divided it. Room that was given under another division counts for nothing.
    pub division: Hash,
    /// The bytes that have gone from the first part to the second.
    pub totals: BTreeMap<(PartName, PartName), u64>,
}

/// Has a ring give its free room to another, except for `keep` bytes. So writers who ask at once move it once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GiveRoom {
    pub limit: Limit,
    pub keep: u64,
    /// The catalog's announcement of the other ring. Room that was given to no ring would be lost.
    pub to: Fact,
}

/// Has a ring take the room that another has given it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TakeRoom {
    pub limit: Limit,
    /// The catalog's announcement of the other ring's epoch.
    pub from: Fact,
    /// That ring's answer to [`crate::Query::Transfers`].
    pub transfers: (Certificate, Proof),
}

/// The splits by which a ring, and the rings that it split from, have cut a project in two, oldest first.
///
/// A half learns only by shedding what the other half holds, and it may hear of a division long after the split. So it
/// keeps the figures from which each split's shares follow, and corrects its share when one of them changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cuts(Vec<Cut>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Cut {
    path: String,
    /// What the ring counted when it split, less what it has since found that earlier splits had given away.
    held: u64,
    /// How much of that went to the other half, as far as it has been shed.
    given: u64,
    /// The share of each [`Limit`] that the halves divide. `None` if a later division gave each its own.
    shares: [Option<u64>; 2],
}

impl Cut {
    /// This half's part of a share: what it holds, and half of the room. If there is no room, it is in proportion.
    fn part_of(&self, share: u64) -> u64 {
        let ours = self.held.saturating_sub(self.given);
        match share.checked_sub(self.held) {
            Some(room) => ours + room / 2,
            None => (u128::from(share) * u128::from(ours) / u128::from(self.held)) as u64,
        }
    }
}

impl Cuts {
    /// Notes a split at this path, and gives up half of the room under each limit.
    pub fn split(&mut self, path: String, ledger: &mut Ledger) {
        let cut =
            Cut { path, held: ledger.bytes(), given: 0, shares: Limit::BOTH.map(|it| ledger.share_of(it)) };
        for limit in Limit::BOTH {
            let share = ledger.share_of(limit).unwrap_or(0);
            ledger.cede(limit, share - cut.part_of(share));
        }
        self.0.push(cut);
    }

    /// The share that a new division gives the ring which begins at `first`. Splits that the division did not know of
    /// divide it as if they had come after it.
    pub fn divide(&mut self, limit: Limit, division: &QuotaShares, first: &str) -> u64 {
        let begun = division.shares.iter().filter(|(path, _)| path.as_str() <= first);
        let (start, mut share) = begun.max().map_or(("", 0), |(path, share)| (path, *share));
        let end = division.shares.iter().map(|(path, _)| path.as_str()).filter(|path| *path > start).min();
        for cut in &mut self.0 {
            let is_unknown = cut.path.as_str() > start && end.is_none_or(|end| cut.path.as_str() < end);
            cut.shares[limit as usize] = is_unknown.then_some(share);
            if is_unknown {
                share = cut.part_of(share);
            }
        }
        share
    }

    /// Gives up the room of bytes that the ring which begins at `first` no longer counts, since a split gave them away.
    /// `is_below` says whether their file is below a path.
    pub fn shed(&mut self, ledger: &mut Ledger, bytes: u64, first: &str, is_below: impl Fn(&str) -> bool) {
        let is_ours = |cut: &&mut Cut| is_below(&cut.path) == (first < cut.path.as_str());
        let mut lost = [0; 2];
        for (age, cut) in self.0.iter_mut().skip_while(is_ours).enumerate() {
            let before = cut.shares.map(|share| share.map_or(0, |share| cut.part_of(share)));
            if age == 0 {
                cut.given = cut.given.saturating_add(bytes);
            } else {
                cut.held = cut.held.saturating_sub(bytes);
            }
            for limit in Limit::BOTH.map(|limit| limit as usize) {
                let Some(share) = cut.shares[limit].map(|it| it.saturating_sub(lost[limit])) else {
                    continue;
                };
                cut.shares[limit] = Some(share);
                lost[limit] = before[limit].saturating_sub(cut.part_of(share));
            }
        }
        Limit::BOTH.into_iter().for_each(|limit| ledger.cede(limit, lost[limit as usize]));
    }
}

impl Limit {
    pub const BOTH: [Self; 2] = [Self::Quota, Self::Cap];
}

impl Transfers {
    pub fn total(&self, from: PartName, to: PartName) -> u64 {
        self.totals.get(&(from, to)).copied().unwrap_or(0)
    }
}

impl Ledger {
    /// This ring's part of a limit, if that is set.
    pub fn share_of(&self, limit: Limit) -> Option<u64> {
        match limit {
            Limit::Quota => Some(self.settings.quota?.saturating_sub(self.settings.reserved)),
            Limit::Cap => Some(self.cap.bytes?.saturating_sub(self.cap.reserved)),
        }
    }

    /// The lesser of this ring's parts of the two limits.
    pub fn least_share(&self) -> Option<u64> {
        Limit::BOTH.into_iter().filter_map(|limit| self.share_of(limit)).min()
    }

    /// How much of a limit belongs to the project's other rings.
    pub fn reserved_mut(&mut self, limit: Limit) -> &mut u64 {
        match limit {
            Limit::Quota => &mut self.settings.reserved,
            Limit::Cap => &mut self.cap.reserved,
        }
    }

    /// Lowers this ring's part of a limit.
    fn cede(&mut self, limit: Limit, bytes: u64) {
        *self.reserved_mut(limit) = self.reserved_mut(limit).saturating_add(bytes);
    }
}
