//! Changing a project's settings and rights.
//!
//! One request to the project's first ring decides a change. If the project has split, the members of its other
//! rings then apply the first ring's log, and the client only waits for them.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::guard::Moment;
use keel_proof::propagation::CHANGE_PERIOD;
use keel_proof::{Found, Invalid, Key, Op, Outcome, ProjectId, PublicKey, Query, Refusal, Right, Setting};

use super::{PlaceOfRight, User};
use crate::{AddedKeys, Certified, Error, Recency};

/// The outcome of a conditional change when another change came first.
pub(super) const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Outdated);

/// How often a change is tried while other changes of the same thing come first.
const CHANGE_ATTEMPTS: usize = 32;

/// How often a change waits for its owner's next turn (rule W9). That comes to about four minutes.
const TURN_WAITS: usize = 256;

pub(super) type Grant = (PublicKey, Option<Right>);

/// What one ring has of a project's members.
#[derive(Default)]
pub(super) struct Members {
    pub rights: BTreeMap<PublicKey, Right>,
    /// Those among them whom the ring knows to be revoked.
    pub revoked: BTreeSet<PublicKey>,
    /// The person of each that is a device which was added.
    pub devices: BTreeMap<PublicKey, PublicKey>,
}

impl User {
    /// Changes these settings, and leaves the others as they are. Naming the quota of a split project has its rings
    /// counted again, and this waits for that.
    pub async fn configure(
        &self,
        project: ProjectId,
        changes: Vec<Setting>,
    ) -> Result<Certified<Outcome>, Error> {
        let names_the_quota = changes.iter().any(|change| matches!(change, Setting::Quota(_)));
        let decided = self.decide(project, Op::Configure(changes)).await?;
        self.await_decision(project, &decided).await?;
        if names_the_quota && decided.value.is_applied() && decided.next_part(project).is_some() {
            self.await_recount(project).await.map_err(Error::unfinished)?;
        }
        Ok(decided)
    }

    /// Sets users' rights in a project that this user owns. `None` takes a right away.
    ///
    /// In a private project this also shares the project's key, and taking a right away changes that key, which
    /// takes a few seconds. ⚠ In a private project, get each user's public key from that user, and not from the
    /// catalog. A member who brought in other keys is removed only if `grants` names each of those too.
    pub async fn share(&self, project: ProjectId, grants: Vec<Grant>) -> Result<Certified<Outcome>, Error> {
        // A ring cannot tell a group's key from a person's, and would count an owner who can never sign.
        let owners = grants.iter().filter(|(_, right)| *right == Some(Right::Own));
        if self.is_any_a_group(owners.map(|(key, _)| *key).collect()).await? {
            let why = "a group may read or write, but only a person may be an owner";
            return Err(Error::Invalid(Invalid::Malformed(why)));
        }
        if grants.iter().any(|(_, right)| right.is_some_and(Right::is_a_guests)) {
            return Err(Error::Invalid(Invalid::Malformed("the right to add is given by a grant")));
        }
        if project.is_private() {
            // Nobody holds a group's secret, so its members would have a right and no key.
            let holders =
                grants.iter().filter(|(_, right)| matches!(right, Some(Right::Read | Right::Write)));
            if self.is_any_a_group(holders.map(|(key, _)| *key).collect()).await? {
                let why = "a private project cannot be shared with a group; share it with each person";
                return Err(Error::Invalid(Invalid::Malformed(why)));
            }
            let grants = Box::pin(self.with_their_other_devices(project, grants)).await?;
            return Box::pin(self.change_holders(project, &grants, None)).await;
        }
        let decided = self.decide(project, Op::Share { grants: grants.clone() }).await?;
        let made = if decided.value.is_applied() { grants } else { Vec::new() };
        let noted = self.note_rights(PlaceOfRight::Project(project), made, &decided.certificate.header).await;
        self.await_decision(project, &decided).await?;
        noted.map(|()| decided)
    }

    /// Takes one user's right away, as [`Self::share`] does. `added_keys` says what becomes of the keys that she brought
    /// into a private project.
    pub async fn unshare(
        &self,
        project: ProjectId,
        user: PublicKey,
        added_keys: Option<AddedKeys>,
    ) -> Result<Certified<Outcome>, Error> {
        if project.is_private() {
            let grants = Box::pin(self.with_their_other_devices(project, vec![(user, None)])).await?;
            return Box::pin(self.change_holders(project, &grants, added_keys)).await;
        }
        if added_keys == Some(AddedKeys::Remove) {
            let why = "nothing was changed: only a private project records who brought a key in; unshare each key by itself";
            return Err(Error::Invalid(Invalid::Malformed(why)));
        }
        self.share(project, vec![(user, None)]).await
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
            rings.push(here.rights);
        }
        Ok(rings)
    }

    /// Whoever has a right in the ring that decides rights. No other ring is needed.
    pub async fn access_in_first_ring(&self, project: ProjectId) -> Result<BTreeSet<PublicKey>, Error> {
        Ok(self.rights_in_first_ring(project).await?.into_keys().collect())
    }

    /// As [`Self::access_in_first_ring`], with each one's own right.
    pub async fn rights_in_first_ring(
        &self,
        project: ProjectId,
    ) -> Result<BTreeMap<PublicKey, Right>, Error> {
        Ok(self.members_at(&Key::new(project, ""), Recency::Fresh).await?.value.rights)
    }

    /// The members in the ring that holds `key`. The evidence is that of the last page.
    pub(super) async fn members_at(&self, key: &Key, recency: Recency) -> Result<Certified<Members>, Error> {
        let mut from = PublicKey([0; 32]);
        let mut all = Members::default();
        loop {
            let (reading, provenance) =
                self.ask(key, Query::Members { key: key.clone(), from }, None, recency).await?;
            let Found::Members { members, revoked, devices, next } = reading.found else {
                unreachable!("members were looked up")
            };
            all.rights.extend(members);
            all.revoked.extend(revoked);
            all.devices.extend(devices);
            match next {
                Some(next) => from = next,
                None => return Ok(provenance.with(all)),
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
