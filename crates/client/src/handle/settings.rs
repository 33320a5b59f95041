//! Changing a project's settings and rights.
//!
//! One request to the project's first ring decides a change. If the project has split, the members of its other
//! rings then apply the first ring's log, and the client only waits for them.

use std::collections::BTreeMap;

use keel_proof::guard::Moment;
use keel_proof::propagation::{CHANGE_PERIOD, QuotaShares};
use keel_proof::room::Limit;
use keel_proof::{
    Found, Invalid, Key, Ledger, Op, Outcome, ProjectId, PublicKey, Query, Refusal, Right, Setting,
};

use super::User;
use crate::{Certified, Error, Recency, Role};

/// The outcome of a conditional change when another change came first.
pub(super) const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Outdated);

/// How often a change is tried while other changes of the same thing come first.
const CHANGE_ATTEMPTS: usize = 32;

/// How often a change waits for its owner's next turn (rule W9). That comes to about four minutes.
const TURN_WAITS: usize = 256;

/// How often a limit is divided while saves keep overtaking the division. Each time, less room is left for them.
pub const DIVISIONS: usize = 16;

pub(super) type Grant = (PublicKey, Option<Right>);

impl User {
    /// Changes these settings, and leaves the others as they are. A quota is divided among the project's rings, even if
    /// it is the same as before.
    pub async fn configure(
        &self,
        project: ProjectId,
        changes: Vec<Setting>,
    ) -> Result<Certified<Outcome>, Error> {
        // A new quota comes with its shares, so that no ring ever has the one without the other.
        let quota = |change: &Setting| if let Setting::Quota(quota) = change { Some(*quota) } else { None };
        let (op, divided_by) = match changes.iter().rev().find_map(quota).flatten() {
            Some(quota) => match self.ledgers(project, Recency::Fresh).await? {
                parts if parts.len() == 1 => (Op::Configure(changes), Some(parts)),
                parts => (Op::ConfigureRings(changes, shares_of(project, quota, &parts)), Some(parts)),
            },
            None => (Op::Configure(changes), None),
        };
        let decided = self.decide(project, op).await?;
        self.await_decision(project, &decided).await?;
        if let Some(parts) = divided_by
            && decided.saved().is_ok()
            && decided.next_part(project).is_some()
        {
            self.divide_quota_again(project, parts).await.map_err(Error::unfinished)?;
        }
        Ok(decided)
    }

    /// Divides the project's quota again, for as long as the figures of the last division prove out of date (rule W14).
    async fn divide_quota_again(
        &self,
        project: ProjectId,
        mut divided_by: Vec<Certified<Ledger>>,
    ) -> Result<(), Error> {
        for _ in 0..DIVISIONS {
            let parts = self.ledgers(project, Recency::Fresh).await?;
            let is_due =
                parts.len() != divided_by.len() || needs_dividing_again(Limit::Quota, &divided_by, &parts);
            let Some(quota) = parts[0].settings.quota.filter(|_| is_due) else { return Ok(()) };
            let op = Op::ConfigureRings(Vec::new(), shares_of(project, quota, &parts));
            let divided = self.submit_change(project, op).await?;
            // Whoever has changed the quota meanwhile has divided it too.
            if divided.value != OVERTAKEN {
                divided.saved()?;
            }
            self.await_rings(project).await?;
            divided_by = parts;
        }
        Err(Error::Refused(Refusal::Overtaken))
    }

    /// Sets users' rights in a project that this user owns. `None` takes a right away.
    ///
    /// In a private project this also shares the project's key, and taking a right away changes that key, which
    /// takes a few seconds. ⚠ In a private project, get each user's public key from that user, and not from the
    /// catalog.
    pub async fn share(&self, project: ProjectId, grants: Vec<Grant>) -> Result<Certified<Outcome>, Error> {
        // A ring cannot tell a group's key from a person's, and would count an owner who can never sign.
        let owners = grants.iter().filter(|(_, right)| *right == Some(Right::Own));
        if self.is_any_a_group(owners.map(|(key, _)| *key).collect()).await? {
            let why = "a group may read or write, but only a person may be an owner";
            return Err(Error::Invalid(Invalid::Malformed(why)));
        }
        if project.is_private() {
            // Nobody holds a group's secret, so its members would have a right and no key.
            let holders =
                grants.iter().filter(|(_, right)| matches!(right, Some(Right::Read | Right::Write)));
            if self.is_any_a_group(holders.map(|(key, _)| *key).collect()).await? {
                let why = "a private project cannot be shared with a group; share it with each person";
                return Err(Error::Invalid(Invalid::Malformed(why)));
            }
            return Box::pin(self.change_holders(project, &grants, Role::Owner)).await;
        }
        let decided = self.decide(project, Op::Share { grants }).await?;
        self.await_decision(project, &decided).await?;
        Ok(decided)
    }

    /// If the first ring has made a change, waits until the project's other rings have it.
    pub async fn await_decision(
        &self,
        project: ProjectId,
        decided: &Certified<Outcome>,
    ) -> Result<(), Error> {
        if decided.value.is_applied() && decided.next_part(project).is_some() {
            self.await_rings(project).await.map_err(Error::unfinished)?;
        }
        Ok(())
    }

    /// Who has which right, in each of the project's rings. The rings differ only while a change is under way.
    pub async fn members(
        &self,
        project: ProjectId,
        recency: Recency,
    ) -> Result<Vec<BTreeMap<PublicKey, Right>>, Error> {
        let (mut next_ring, mut rings) = (Some(Key::new(project, "")), Vec::new());
        while let Some(key) = next_ring.take() {
            let (here, provenance) = self.members_at(&key, recency).await?.split();
            next_ring = provenance.next_part(project);
            rings.push(here);
        }
        Ok(rings)
    }

    /// The grants in the ring that holds `key`. The evidence is that of the last page.
    async fn members_at(
        &self,
        key: &Key,
        recency: Recency,
    ) -> Result<Certified<BTreeMap<PublicKey, Right>>, Error> {
        let (mut from, mut grants) = (PublicKey([0; 32]), BTreeMap::new());
        loop {
            let (reading, provenance) =
                self.ask(key, Query::Members { key: key.clone(), from }, None, recency).await?;
            let Found::Members { members, next } = reading.found else {
                unreachable!("members were looked up")
            };
            grants.extend(members);
            match next {
                Some(next) => from = next,
                None => return Ok(provenance.with(grants)),
            }
        }
    }

    /// Submits a change to the project's first ring.
    pub async fn decide(&self, project: ProjectId, op: Op) -> Result<Certified<Outcome>, Error> {
        self.submit_change(project, op).await.map_err(Error::unfinished_if_unknown)
    }

    /// Submits a change to the project's first ring, with a guard if it can have one (rule W8).
    ///
    /// The first attempt has seen nothing, so it needs no read. A refusal's certificate is what the next has seen.
    pub(super) async fn submit_change(
        &self,
        project: ProjectId,
        op: Op,
    ) -> Result<Certified<Outcome>, Error> {
        let (mut seen, mut attempts) = (Moment::default(), 1..CHANGE_ATTEMPTS);
        let mut waits = 0..TURN_WAITS;
        loop {
            let op = if op.subjects().is_some() { op.clone().guarded(seen) } else { op.clone() };
            let update = self.prepare(Key::new(project, ""), op)?;
            let outcome = self.submit(&update).await?;
            match outcome.value {
                Outcome::Refused(Refusal::Overtaken) if attempts.next().is_some() => {}
                Outcome::Refused(Refusal::TooOften) if waits.next().is_some() => {
                    // The request's id makes the pause random. With a pause of one period, a change that had just missed
                    // a turn to another of the owner's commands would miss every later turn too.
                    tokio::time::sleep(CHANGE_PERIOD * u32::from(update.request().id().0.0[0]) / 256).await;
                    attempts = 1..CHANGE_ATTEMPTS;
                }
                _ => return Ok(outcome),
            }
            seen = Moment::of(&outcome.certificate.header);
        }
    }
}

/// Divides a quota among the rings whose ledgers these are.
fn shares_of(project: ProjectId, quota: u64, parts: &[Certified<Ledger>]) -> QuotaShares {
    let held = Vec::from_iter(parts.iter().map(|part| part.bytes()));
    let starts = parts.iter().map(|part| part.certificate.header.range.start.clone());
    let paths = starts.map(|start| start.max(Key::new(project, "")).path);
    QuotaShares { quota, shares: paths.zip(divide_quota(quota, &held)).collect() }
}

/// Divides a quota among rings that hold these numbers of bytes. Each ring gets what it holds, and an equal share
/// of the rest. If the rings already hold more than the quota, it is divided in proportion. The bytes that
/// rounding leaves go to the first rings, so that the shares add up to the quota.
pub fn divide_quota(quota: u64, held: &[u64]) -> impl Iterator<Item = u64> {
    let total: u128 = held.iter().copied().map(u128::from).sum();
    let rounded_down = held.iter().map(move |bytes| match u128::from(quota).checked_sub(total) {
        Some(room) => bytes + room as u64 / held.len() as u64,
        None => (u128::from(*bytes) * u128::from(quota) / total) as u64,
    });
    let mut left = quota - rounded_down.clone().sum::<u64>();
    rounded_down.zip(held).map(move |(share, bytes)| {
        // No ring may have room while the project has none.
        let extra = left.min((total < quota.into() || share < *bytes).into());
        left -= extra;
        share + extra
    })
}

/// Rule W14: whether one ring holds more than its share of a limit while another may still grow. The limit was divided by
/// the ledgers `before`, and every ring had that division when `after` was read.
pub fn needs_dividing_again(limit: Limit, before: &[Certified<Ledger>], after: &[Certified<Ledger>]) -> bool {
    let held = before.iter().map(|part| part.bytes()).fold(0, u64::saturating_add);
    // Room that is moving between two rings shows in neither's ledger, so it counts that the division had any to give.
    let had_room = |part: &Ledger| match limit {
        Limit::Quota => part.settings.quota > Some(held),
        Limit::Cap => part.cap.bytes > Some(held),
    };
    after.iter().any(|part| part.share(limit).is_some_and(|share| share < part.bytes()))
        && after.iter().any(|part| had_room(part) || part.room(limit) > 0)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_parts_of_a_quota_add_up_to_it() {
        let divide = |quota, held| Vec::from_iter(super::divide_quota(quota, held));
        assert_eq!(divide(100, &[120]), [100]);
        assert_eq!(divide(100, &[0, 9, 50]), [14, 23, 63]);
        assert_eq!(divide(100, &[0, 50, 51]), [0, 50, 50]);
        assert_eq!(divide(100, &[0, u64::MAX, u64::MAX]), [0, 50, 50]);
    }
}
