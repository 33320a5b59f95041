//! Taking, listing and removing a project's snapshots.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::catalog::project_key;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::snapshot::{Snapshot, SnapshotId, TakeSnapshot, Timing, check_name};
use keel_proof::{Era, Found, Key, Op, ProjectId, Query, Refusal, RequestId, RingId};

use super::{Client, Pick, User};
use crate::{Certified, Error, Recency};

/// So many of the longest names fit in any request.
const NAMES_AT_ONCE: usize = 256;

/// The request that took each confirmed snapshot which has been looked up. A name is never used twice, so they do not go stale.
#[derive(Default)]
pub(super) struct SnapshotIds(parking_lot::Mutex<BTreeMap<ProjectId, BTreeMap<String, RequestId>>>);

/// A snapshot that has just been taken.
#[derive(Clone, Debug)]
pub struct TakenSnapshot {
    pub snapshot: Snapshot,
    /// Each ring's part is of one instant. This says whether they are sure to be of the same one.
    pub is_one_instant: bool,
}

#[derive(Clone, Debug)]
pub struct ListedSnapshot {
    pub snapshot: Snapshot,
    /// Whether every ring of the project has it, and took it in time. If not, it is being taken or removed, its taking was
    /// cut short, or a recovery has lost part of it.
    pub is_whole: bool,
}

impl Client {
    pub(super) fn forget_snapshot_ids(&self, project: ProjectId) {
        self.0.snapshot_ids.0.lock().remove(&project);
    }
}

impl User {
    /// Names the present state of a project that this user owns. The snapshot has every save that ended before this
    /// call, and none that begins after it. If the call fails, it may leave a snapshot that is not whole.
    pub async fn take_snapshot(&self, project: ProjectId, name: &str) -> Result<TakenSnapshot, Error> {
        check_name(name).map_err(Error::Invalid)?;
        let address = self.address_of(project, name);
        if self.known_snapshots().contains_key(&address) {
            return Err(Error::Refused(Refusal::SnapshotNameUsed));
        }
        let parts = self.ledgers(project, Recency::Fresh).await?;
        // A later ring may have a snapshot that a recovery of the first has lost.
        let listed = if parts.len() > 1 {
            self.snapshots(project, Recency::NEVER_BACKWARD).await?
        } else {
            Vec::new()
        };
        if let Some(used) = listed.iter().find(|it| it.snapshot.id.name == name) {
            return Err(if used.is_whole {
                Error::Refused(Refusal::SnapshotNameUsed)
            } else {
                Error::IncompleteSnapshot
            });
        }
        let headers = parts.iter().map(|part| &part.certificate.header);
        let mut eras =
            Vec::from_iter(headers.map(|header| (header.range.first_key(project).path, header.era)));
        eras.dedup_by_key(|(_, era)| *era);
        let decided =
            self.decide(project, Op::TakeSnapshot(TakeSnapshot { name: name.into(), eras }.into())).await?;
        decided.saved()?;
        self.await_decision(project, &decided).await.or_else(unless_a_ring_only_differs)?;
        let taken = self.confirm_snapshot(project, name).await.map_err(Error::unfinished)?;
        self.pin_snapshot(&address, taken.snapshot.id.request);
        Ok(taken)
    }

    /// It has the project's name, since a recovery may lose the project too.
    fn address_of(&self, project: ProjectId, snapshot: &str) -> String {
        match self.found_as(project) {
            Some(name) => format!("{name}@{snapshot}"),
            None => format!("~{:x}@{snapshot}", project.0),
        }
    }

    /// Rule N9: the snapshot of this name, unless the user has known another at its address.
    pub(super) async fn open_snapshot(&self, project: ProjectId, name: &str) -> Result<SnapshotId, Error> {
        let ((id, is_confirmed), address) =
            (self.snapshot_id(project, name).await?, self.address_of(project, name));
        match self.known_snapshots().get(&address) {
            Some(known) if *known != id.request => return Err(Error::SnapshotReplaced),
            None if is_confirmed => self.pin_snapshot(&address, id.request),
            _ => {}
        }
        Ok(id)
    }

    /// Rule N9: tells each recovered ring which snapshots this user has known, so that nobody can take another at the address
    /// of one that is lost. Returns the names of the projects that are lost too, which the catalog now keeps.
    pub async fn retire_lost_snapshots(&self) -> Result<Vec<String>, Error> {
        let (known, mut kept, mut all) = (self.known_snapshots(), Vec::new(), Ok(()));
        for name in BTreeSet::from_iter(known.keys().filter_map(|address| Some(address.split_once('@')?.0))) {
            let project = self.means(name);
            let retire = async {
                if !name.starts_with('~') && self.keep_lost_name(name, project).await? {
                    kept.push(name.into());
                }
                if let Some(project) = project {
                    self.retire_known_snapshots(name, project).await?;
                }
                Ok(())
            };
            all = all.and(retire.await);
        }
        all.map(|()| kept)
    }

    /// Returns whether the name was free. If the user has forgotten its project, it is kept for none.
    async fn keep_lost_name(&self, name: &str, project: Option<ProjectId>) -> Result<bool, Error> {
        let key = project_key(name);
        let record = self.stat(&key, Pick::Latest, Recency::Fresh).await?;
        if record.certificate.header.era == Era(0) || record.as_ref().is_some_and(|it| it.content.is_some()) {
            return Ok(false);
        }
        let op = Op::KeepName(project.unwrap_or(ProjectId::CATALOG), None);
        match self.submit_once(&self.prepare(key, op)?).await?.saved() {
            Err(Error::Refused(Refusal::Denied | Refusal::Overtaken)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Tells the project's ring, if it has been recovered, which snapshots this user has known under the project's name.
    pub(super) async fn retire_known_snapshots(&self, name: &str, project: ProjectId) -> Result<(), Error> {
        let (known, first) = (self.known_snapshots(), Key::new(project, ""));
        let names = Vec::from_iter(
            known.keys().filter_map(|it| it.strip_prefix(name)?.strip_prefix('@')).map(String::from),
        );
        for names in names.chunks(NAMES_AT_ONCE) {
            match self.ledger_at(&first, Recency::NEVER_BACKWARD).await {
                Ok(ledger) if ledger.certificate.header.era > Era(0) => {}
                Ok(_) | Err(Error::Denied | Error::Refused(Refusal::Unconfirmed) | Error::NoRing) => break,
                Err(error) => return Err(error),
            }
            let update = self.prepare(first.clone(), Op::RetireSnapshotNames(names.into()))?;
            match self.submit_once(&update).await?.saved() {
                Ok(_) | Err(Error::Refused(Refusal::Denied | Refusal::NoProject)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Rule N7. ⚠ Only the call that took the snapshot may do this, since no other knows that the parts were taken in time.
    async fn confirm_snapshot(&self, project: ProjectId, name: &str) -> Result<TakenSnapshot, Error> {
        let TakenSnapshot { mut snapshot, is_one_instant } = self.review_snapshot(project, name).await?;
        if snapshot.timing == Timing::Unconfirmed {
            let op = Op::ConfirmSnapshot { snapshot: snapshot.id.clone().into(), is_one_instant };
            let confirmed = self.submit(&self.prepare(Key::new(project, ""), op)?).await?;
            confirmed.saved()?;
            // The snapshot is whole by now. A ring that has just gone down learns so when it is back.
            _ = self.await_decision(project, &confirmed).await;
            snapshot.timing = if is_one_instant { Timing::OneInstant } else { Timing::InTurn };
        }
        Ok(TakenSnapshot {
            is_one_instant: snapshot.timing.is_one_instant().unwrap_or(is_one_instant),
            snapshot,
        })
    }

    /// Rule N4. Once every ring has the snapshot, it is the project's present state if no ring has changed a file since.
    async fn review_snapshot(&self, project: ProjectId, name: &str) -> Result<TakenSnapshot, Error> {
        let in_ring = async |key: &Key| {
            let page = self.snapshots_from(key, name, 1, Recency::NEVER_BACKWARD).await?;
            let missing = Error::SnapshotMissing(page.certificate.header.ring);
            let (next, found) =
                (page.next_part(project), page.value.0.into_iter().find(|it| it.id.name == name));
            found.map(|snapshot| (snapshot, next)).ok_or(missing)
        };
        let (snapshot, next) = in_ring(&Key::new(project, "")).await?;
        let parts = if next.is_some() { self.ledgers(project, Recency::Fresh).await? } else { Vec::new() };
        let mut is_one_instant = true;
        for part in parts {
            let (here, _) = in_ring(&part.certificate.header.range.first_key(project)).await?;
            if here.id != snapshot.id {
                return Err(Error::SnapshotMissing(part.certificate.header.ring));
            }
            is_one_instant &= part.snapshots.written <= here.height;
        }
        Ok(TakenSnapshot { snapshot, is_one_instant })
    }

    /// Removes a snapshot from every ring that has it. The versions that only it kept go soon afterwards.
    pub async fn remove_snapshot(&self, project: ProjectId, name: &str) -> Result<(), Error> {
        if self.snapshots(project, Recency::Fresh).await?.iter().all(|it| it.snapshot.id.name != name) {
            return Err(Error::Refused(Refusal::NoSnapshot));
        }
        let decided = self.decide(project, Op::RemoveSnapshot(name.into())).await?;
        decided.saved()?;
        self.client.forget_snapshot_ids(project);
        self.await_decision(project, &decided).await
    }

    /// The snapshots that any of the project's rings has, oldest first.
    pub async fn snapshots(
        &self,
        project: ProjectId,
        recency: Recency,
    ) -> Result<Vec<ListedSnapshot>, Error> {
        let (mut found, mut rings) = (BTreeMap::<SnapshotId, (Snapshot, usize)>::new(), 0);
        let mut next = Some((Key::new(project, ""), String::new()));
        while let Some((key, from)) = next {
            let ((snapshots, rest), page) =
                self.snapshots_from(&key, &from, PAGE_ITEMS, recency).await?.split();
            snapshots.into_iter().for_each(|it| found.entry(it.id.clone()).or_insert((it, 0)).1 += 1);
            rings += usize::from(rest.is_none());
            next = rest.map(|from| (key, from)).or_else(|| Some((page.next_part(project)?, String::new())));
        }
        let listed = |(snapshot, count): (Snapshot, _)| ListedSnapshot {
            is_whole: count == rings && snapshot.timing != Timing::Unconfirmed,
            snapshot,
        };
        let mut all = Vec::from_iter(found.into_values().map(listed));
        all.sort_by_key(|it| it.snapshot.time);
        // Rule N9. An earlier release, or another profile of this key, may have taken it.
        for ListedSnapshot { snapshot, .. } in
            all.iter().filter(|it| it.is_whole && it.snapshot.author == self.key())
        {
            let address = self.address_of(project, &snapshot.id.name);
            if !self.known_snapshots().contains_key(&address) {
                self.pin_snapshot(&address, snapshot.id.request);
            }
        }
        Ok(all)
    }

    /// The snapshot that has this name, and whether it is confirmed.
    pub(super) async fn snapshot_id(
        &self,
        project: ProjectId,
        name: &str,
    ) -> Result<(SnapshotId, bool), Error> {
        check_name(name).map_err(Error::Invalid)?;
        let ids = &self.client.0.snapshot_ids.0;
        if let Some(request) = ids.lock().get(&project).and_then(|ids| ids.get(name).copied()) {
            return Ok((SnapshotId { name: name.into(), request }, true));
        }
        let id_in = |found: &Found| {
            let Found::Snapshots { snapshots, .. } = found else { unreachable!("snapshots were looked up") };
            let first = snapshots.first().filter(|first| first.id.name == name)?;
            Some((first.id.clone(), first.timing != Timing::Unconfirmed))
        };
        let key = Key::new(project, "");
        let query = Query::Snapshots { key: key.clone(), from: name.into(), limit: 1 };
        let (reading, first) =
            self.ask_nearby(&key, query, None, |found| matches!(id_in(found), Some((_, true)))).await?;
        // A recovery may have taken it, or its confirmation, from the first ring alone.
        let mut next = first.next_part(project).filter(|_| first.certificate.header.era > Era(0));
        let mut found = id_in(&reading.found);
        while let Some(key) = next.filter(|_| !matches!(found, Some((_, true)))) {
            let query = Query::Snapshots { key: key.clone(), from: name.into(), limit: 1 };
            let (reading, later) = self.send(&key, query, None, Recency::Fresh).await?;
            found = id_in(&reading.found).filter(|(_, is_confirmed)| *is_confirmed).or(found);
            next = later.next_part(project);
        }
        let (id, is_confirmed) = found.ok_or(Error::Refused(Refusal::NoSnapshot))?;
        if is_confirmed {
            ids.lock().entry(project).or_default().insert(name.into(), id.request);
        }
        Ok((id, is_confirmed))
    }

    /// Rule N7: fails unless the snapshot's author has confirmed it. `ring` has the part that is wanted.
    pub(super) async fn require_confirmed(
        &self,
        project: ProjectId,
        id: &SnapshotId,
        ring: RingId,
    ) -> Result<(), Error> {
        let (named, is_confirmed) = self.snapshot_id(project, &id.name).await?;
        if is_confirmed && named == *id { Ok(()) } else { Err(Error::SnapshotMissing(ring)) }
    }

    async fn snapshots_from(
        &self,
        key: &Key,
        from: &str,
        limit: u32,
        recency: Recency,
    ) -> Result<Certified<(Vec<Snapshot>, Option<String>)>, Error> {
        let query = Query::Snapshots { key: key.clone(), from: from.into(), limit };
        let (reading, provenance) = self.ask(key, query, None, recency).await?;
        let Found::Snapshots { snapshots, next } = reading.found else {
            unreachable!("snapshots were looked up")
        };
        Ok(provenance.with((snapshots, next)))
    }
}

/// After that error every ring has come to the request. The review shows whether each took its part.
pub(super) fn unless_a_ring_only_differs(error: Error) -> Result<(), Error> {
    match error {
        Error::Unfinished(why) if matches!(*why, Error::RingDiffers(_)) => Ok(()),
        other => Err(other),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn n7_a_ring_that_differs_does_not_keep_a_snapshot_from_its_review() {
        let errors = [Error::RingDiffers, Error::RingLacksChange].map(|it| it(RingId::CATALOG).unfinished());
        assert_eq!(errors.map(|it| unless_a_ring_only_differs(it).is_ok()), [true, false]);
    }
}
