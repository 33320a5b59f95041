//! How the rings of a split project share its limit, which is the lesser of its quota and its cap.
//!
//! Each ring has a *share* of the limit. What it does not store of that is its *credit*. A *recount* voids all credit, and
//! the project's first ring then divides the limit by what the rings have counted (rule W14).
//!
//! A ring gives credit to another by raising a running total. The other is shown that total, and takes what it has not
//! taken before. So the shares never add up to more, and anyone can finish a move that was cut short (rule W10).

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::Fact;
use crate::{Certificate, Era, Hash, Header, Key, KeyRange, Ledger, ProjectId, Proof, RequestKey, Time};

/// How long a ring holds room for a request that does not come.
pub const HOLD: Duration = Duration::from_secs(10);

/// Names a ring's part of a project, by its first path. After any splits, exactly one ring has that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PartName(Hash);

/// Names a recount by its entry in the project's log. The default is that of a project's first split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recount {
    pub number: u64,
    pub time: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// The ring may spend its credit.
    Open,
    /// The ring may not grow. The first ring waits for the others' counts, and they wait until it is out of debt.
    Closed,
    /// The ring was recovered, and may have lost anything. It waits for a recount that begins after that (rule W15).
    InDoubt,
}

/// One ring's part of a split project's limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub recount: Recount,
    pub standing: Standing,
    /// What the ring stores, plus its credit. Only the first ring's credit can be negative, which is a *debt*.
    pub bytes: i128,
}

/// What a ring stored when it applied a recount. That includes what it had yet to shed of earlier splits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Count {
    /// The ring's range then. The count also stands for the rings that have split off since, which have none.
    pub range: KeyRange,
    pub bytes: u64,
}

/// The credit that has gone between a ring and one other since the recount.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    pub given: i128,
    pub taken: i128,
}

/// What a ring keeps beside its [`Share`], and a save need not read.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Books {
    pub count: Option<Count>,
    pub routes: BTreeMap<PartName, Route>,
    /// The credit of the ring that last split off, which finds it here in its first block (rule W13).
    pub for_child: u64,
    /// In the first ring, until a recount ends: each count that it was shown, with the part that follows that count's range.
    pub counts: BTreeMap<PartName, (u64, Option<PartName>)>,
    /// In the first ring: for each part that was in doubt, the latest era for which it has begun a recount.
    pub heard: BTreeMap<PartName, Era>,
}

/// A ring's answer to [`crate::Query::Account`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub ledger: Ledger,
    pub books: Books,
}

/// What the members of a later ring that is not open do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settling {
    /// Show their ring's account to the first ring.
    Report,
    /// Have their ring give its credit to the first ring, which is in debt.
    Pay,
    /// Show the first ring's account to their own.
    Learn,
}

/// Has a ring give its credit to another, except for `keep` bytes. So writers who ask at once move it once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GiveCredit {
    pub keep: u64,
    /// The catalog's announcement of the other ring. Credit that was given to no ring would be lost.
    pub to: Fact,
}

/// Shows a ring the account of another of the project's rings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShowAccount {
    /// The catalog's announcement of the other ring's epoch.
    pub from: Fact,
    /// That ring's answer to [`crate::Query::Account`].
    pub account: (Certificate, Proof),
}

/// Has a ring keep free room for one request, which no other request may use and no other ring is given (rule W12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldRoom {
    pub request: RequestKey,
    pub bytes: u64,
}

impl PartName {
    pub fn at(first: &Key) -> Self {
        Self(Hash::of("keel/part/1", first))
    }

    /// The first ring's part.
    pub fn first(project: ProjectId) -> Self {
        Self::at(&Key::new(project, ""))
    }
}

impl Count {
    /// The part of the project that follows this count's range, if any does.
    pub fn next_part(&self, project: ProjectId) -> Option<PartName> {
        (self.range.end.project == project).then(|| PartName::at(&self.range.end))
    }
}

impl Books {
    pub fn route(&self, other: PartName) -> Route {
        self.routes.get(&other).copied().unwrap_or_default()
    }

    /// Whether the first ring has begun a recount since this part entered this era.
    pub fn has_heard(&self, part: PartName, era: Era) -> bool {
        self.heard.get(&part).is_some_and(|heard| *heard >= era)
    }
}

impl Account {
    /// The next step for the later ring that has certified this account under `header`. `None` if it is open, or must
    /// wait for the project's log, for another ring, or for room to be freed.
    pub fn settling(&self, project: ProjectId, header: &Header, first: &Self) -> Option<Settling> {
        let (ours, here) = (self.ledger.share?, header.range.part_name(project));
        if ours.standing == Standing::InDoubt && !first.books.has_heard(here, header.era) {
            return Some(Settling::Report);
        }
        let theirs = first.ledger.share?;
        let is_paying = self.books.route(PartName::first(project)).given > first.books.route(here).taken;
        match (ours.standing, theirs.standing) {
            (Standing::Open, _) => None,
            _ if ours.recount != theirs.recount => None,
            (Standing::InDoubt, _) => Some(Settling::Learn),
            (_, Standing::Open) if first.ledger.credit() >= 0 => Some(Settling::Learn),
            (_, Standing::Open) if self.ledger.credit() > 0 => Some(Settling::Pay),
            (_, Standing::Open) => is_paying.then_some(Settling::Report),
            _ => (self.books.count.is_some() && !first.books.counts.contains_key(&here))
                .then_some(Settling::Report),
        }
    }

    /// The limit less all that the project stores, by the accounts of all its rings in their order. `None` while a
    /// recount is under way. Credit that moves while the accounts are read is counted once.
    pub fn free_room<'a>(all: impl IntoIterator<Item = &'a Self>) -> Option<i128> {
        let mut all = all.into_iter().peekable();
        let first = all.peek()?.ledger.share.filter(|first| first.standing == Standing::Open)?;
        all.try_fold(0, |sum: i128, Self { ledger, books }| {
            ledger
                .share
                .filter(|share| share.recount == first.recount && share.standing != Standing::InDoubt)?;
            let lent = books.routes.values().map(|route| route.given.saturating_sub(route.taken));
            Some(lent.fold(sum.saturating_add(ledger.credit()), i128::saturating_add))
        })
    }
}

impl KeyRange {
    /// The project's first key in this range, if the range has part of the project.
    pub fn first_key(&self, project: ProjectId) -> Key {
        self.start.clone().max(Key::new(project, ""))
    }

    pub fn part_name(&self, project: ProjectId) -> PartName {
        PartName::at(&self.first_key(project))
    }
}
