//! Reading projects, users and the layout from the catalog. Records are cached, so that existing projects keep
//! working while the catalog has no quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::catalog::{self, Fact, Project, Record};
use keel_proof::{Answer, Condition, Epoch, Invalid, Key, Listed, ProjectId, RingId};
use keel_proof::{Delegation, KeyRange, Op, ProvenLayout, Refusal, SecretKey};
use keel_proof::{Directory, EpochChange, Version, VersionNumber};

use super::propagation::{PAUSE, REREADS};
use super::{Client, Pick, User};
use crate::driver::lock;
use crate::{Certified, Error, Paging, Recency};

/// The timeout for reading the layout. It is enough to dial and ask a few servers, and short so that no operation
/// hangs on the catalog.
const LAYOUT_PATIENCE: Duration = Duration::from_secs(3);

/// Verified catalog records by path.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Records(BTreeMap<String, Known>);

/// One version of a record.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Known {
    number: VersionNumber,
    /// The epoch that the catalog's last recovery before this version was read began, or 0. Numbers are comparable only
    /// between two recoveries.
    recovery: Epoch,
    /// `None` for a delete.
    record: Option<Record>,
}

impl Known {
    fn new(version: &Version, recovery: Epoch) -> Self {
        Self { number: version.number, recovery, record: Record::from_metadata(&version.metadata) }
    }

    /// A version that was read after a recovery of the catalog replaces any from before.
    fn is_newer_than(&self, other: &Self) -> bool {
        match (&self.record, &other.record) {
            (Some(Record::Announcement(ours)), Some(Record::Announcement(theirs)))
                if ours.committee.epoch != theirs.committee.epoch =>
            {
                ours.committee.epoch > theirs.committee.epoch
            }
            // ⚠ Retired keys may have been stolen since, so an older version must not bring them back.
            (Some(Record::Administrators(_)), _) | (_, Some(Record::Administrators(_))) => {
                (self.number, self.recovery) > (other.number, other.recovery)
            }
            // A removal is final, so it is the later of the two whatever their numbers.
            (Some(Record::Departure(ours)), Some(Record::Server(theirs)))
            | (Some(Record::Server(ours)), Some(Record::Departure(theirs)))
                if ours.identity == theirs.identity =>
            {
                matches!(self.record, Some(Record::Departure(_)))
            }
            _ => (self.recovery, self.number) > (other.recovery, other.number),
        }
    }
}

/// The epoch that the last of these recoveries up to `epoch` began, or 0.
///
/// ⚠ A handover does not count. The catalog's members can certify one by themselves, and only the administrators can
/// order a recovery.
fn last_recovery(epoch_changes: &[EpochChange], epoch: Epoch) -> Epoch {
    let recoveries = epoch_changes.iter().filter_map(EpochChange::cut).map(|cut| cut.epoch);
    recoveries.filter(|began| *began <= epoch).max().unwrap_or_default()
}

impl Records {
    /// Keeps the newer version of each record.
    pub fn merge(&mut self, other: Self) {
        for (path, new) in other.0 {
            if self.0.get(&path).is_none_or(|known| new.is_newer_than(known)) {
                self.0.insert(path, new);
            }
        }
    }

    fn of<'a>(versions: impl IntoIterator<Item = &'a Version>, recovery: Epoch) -> Self {
        let entry = |version: &Version| {
            let known = Known::new(version, recovery);
            Some((known.record.as_ref()?.key().path, known))
        };
        Self(versions.into_iter().filter_map(entry).collect())
    }

    pub(crate) fn of_layout(layout: &ProvenLayout) -> Self {
        Self::of(layout.versions(), last_recovery(layout.catalog().since(Epoch(0)), layout.as_of().0))
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Record> {
        self.0.values().filter_map(|known| known.record.as_ref())
    }

    /// The projects whose ids match their names. That check stops a lying catalog from giving one project two
    /// names.
    pub(super) fn projects(&self) -> impl Iterator<Item = &Project> {
        self.all().filter_map(|record| match record {
            Record::Project(project) if project.check().is_ok() => Some(project),
            _ => None,
        })
    }

    /// The version that deleted this record, if that is the latest one known.
    fn removal(&self, path: &str) -> Option<VersionNumber> {
        self.0.get(path).filter(|known| known.record.is_none()).map(|known| known.number)
    }

    /// Forgets a version that was known before a fresh read, if that read shows that the catalog lacks it. A recovery
    /// has then dropped it, and it would hide each later version with a number that is no higher.
    fn forget_if_lost(&mut self, path: &str, known: &Known, fresh: Option<&Version>) {
        let is_lost = fresh.is_none_or(|version| {
            let record = || Record::from_metadata(&version.metadata);
            version.number < known.number || (version.number == known.number && record() != known.record)
        });
        if is_lost && self.0.get(path) == Some(known) {
            self.0.remove(path);
        }
    }

    fn project(&self, name: &str) -> Option<Project> {
        match &self.0.get(&catalog::project_key(name).path)?.record {
            Some(Record::Project(project)) if project.name == name && project.check().is_ok() => {
                Some(project.clone())
            }
            _ => None,
        }
    }
}

impl Client {
    /// The catalog's epoch changes, as far as this client knows them.
    pub fn catalog_epoch_changes(&self) -> Vec<EpochChange> {
        self.driver().cluster_view(|cluster_view| {
            cluster_view.ring(RingId::CATALOG).epoch_chain.since(Epoch(0)).to_vec()
        })
    }

    /// Verifies and adopts epoch changes that were obtained some other way.
    pub fn follow(&self, ring: RingId, epoch_changes: &[EpochChange]) -> Result<(), Invalid> {
        self.driver().cluster_view(|cluster_view| cluster_view.follow(ring, epoch_changes))
    }

    /// Asks the catalog even if the name is cached, since the project may have been removed or created again.
    pub async fn look_up_project(&self, name: &str, recency: Recency) -> Result<Option<Project>, Error> {
        self.catalogs_project(name, recency).await?;
        Ok(self.known_project(name))
    }

    /// Looks a name up, and caches the answer. Returns the project in that answer, whatever the cache had.
    pub(super) async fn catalogs_project(
        &self,
        name: &str,
        recency: Recency,
    ) -> Result<Option<ProjectId>, Error> {
        Ok(self.look_up_as(self.visitor(), name, recency).await?.value)
    }

    async fn look_up_as(
        &self,
        visitor: User,
        name: &str,
        recency: Recency,
    ) -> Result<Certified<Option<ProjectId>>, Error> {
        let key = catalog::project_key(name);
        let known = lock(&self.0.records).0.get(&key.path).cloned();
        let found = visitor.stat(&key, Pick::Latest, recency).await?;
        if let Some(known) = known.filter(|_| recency == Recency::Fresh) {
            lock(&self.0.records).forget_if_lost(&key.path, &known, found.value.as_ref());
            lock(&self.0.refuted).remove(name);
        }
        let news = self.record_in(key.path, &found);
        let project = news.project(name).map(|project| project.id);
        self.learn(news);
        Ok(found.split().1.with(project))
    }

    /// The record at this path, or its delete, in an answer of the catalog.
    pub(super) fn record_in(&self, path: String, found: &Certified<Option<Version>>) -> Records {
        let known = found.value.as_ref().map(|version| Known::new(version, self.recovery_before(found)));
        Records(known.map(|known| (path, known)).into_iter().collect())
    }

    /// The catalog's last recovery before this answer of its was certified.
    fn recovery_before<T>(&self, answer: &Certified<T>) -> Epoch {
        self.driver().cluster_view(|cluster_view| {
            let epoch_changes = cluster_view.ring(RingId::CATALOG).epoch_chain.since(Epoch(0));
            last_recovery(epoch_changes, answer.certificate.header.epoch)
        })
    }

    /// The projects that had their names when those were last looked up.
    pub fn known_projects(&self) -> Vec<Project> {
        lock(&self.0.records).projects().cloned().collect()
    }

    /// The project that had this name when the name was last looked up, unless its ring has refuted that since.
    pub fn known_project(&self, name: &str) -> Option<Project> {
        let known = lock(&self.0.records).project(name);
        known.filter(|known| lock(&self.0.refuted).get(name) != Some(known))
    }

    /// Stops believing this record until the catalog is next read fresh. Removing it would not do, since the profile and
    /// old copies of the catalog still have it.
    pub(super) fn refute(&self, record: Project) {
        lock(&self.0.refuted).insert(record.name.clone(), record);
    }

    /// Called when a project's ring has denied us, which also happens once a project is removed. If the project was
    /// removed, this updates the cached name and returns an error that says so. The operation is not retried, since
    /// a new project with that name may be someone else's.
    pub(super) async fn check_not_removed(&self, id: ProjectId) -> Result<(), Error> {
        let name = lock(&self.0.records)
            .projects()
            .find(|project| project.id == id)
            .map(|project| project.name.clone());
        let Some(name) = name else { return Ok(()) };
        match tokio::time::timeout(LAYOUT_PATIENCE, self.look_up_project(&name, Recency::Fresh)).await {
            Ok(Ok(None)) => Err(Error::no_project(&name)),
            Ok(Ok(Some(new))) if new.id != id => Err(Error::NotFound(format!(
                "the project {name:?} that you knew was removed, and the name now belongs to a new one, created by {:.8}",
                new.owner
            ))),
            _ => Ok(()),
        }
    }

    /// The condition for a claim that applies only if the name was free when it was last looked up, and has stayed so.
    pub fn while_still_free(&self, name: &str) -> Condition {
        // A name that has been claimed is never at version 0 again.
        let removal = lock(&self.0.records).removal(&catalog::project_key(name).path);
        Condition::Version(removal.unwrap_or(VersionNumber(0)))
    }

    /// Whether the project that has this name, or had it last, is known not to be the first of that name.
    pub(super) fn is_reused(&self, name: &str) -> bool {
        lock(&self.0.records)
            .0
            .get(&catalog::project_key(name).path)
            .is_some_and(|known| known.number.count() > 1)
    }

    pub(super) fn name_of(&self, project: ProjectId) -> Option<String> {
        lock(&self.0.names).get(&project).cloned()
    }

    fn note_names(&self, records: &Records) {
        lock(&self.0.names).extend(records.projects().map(|project| (project.id, project.name.clone())));
    }

    /// Everyone whom the administrators have enrolled.
    pub async fn users(&self, recency: Recency) -> Result<Vec<catalog::User>, Error> {
        let records = self.visitor().roster(catalog::USERS, recency).await?;
        let users = records.into_iter().filter_map(|record| match record {
            Record::User(user) => Some(user),
            _ => None,
        });
        Ok(users.collect())
    }

    /// Reads the current sites, servers and rings. The client does this by itself when it meets one that it does
    /// not know.
    pub async fn refresh_layout(&self) -> Result<(), Error> {
        Box::pin(self.read_layout(Recency::Fresh)).await.map(drop)
    }

    /// Reads the layout, and falls back to a copy of any age. Returns whether the copy was as recent as `wanted`.
    pub(super) async fn read_layout(&self, wanted: Recency) -> Result<bool, Error> {
        let brief = || self.visitor().with_patience(LAYOUT_PATIENCE);
        let (layout, recent) = match brief().proven_layout(wanted).await {
            Ok(layout) => (layout, true),
            Err(_) => tokio::select! {
                layout = async { brief().proven_layout(Recency::NEVER_BACKWARD).await } => (layout?, false),
                Some(layout) = self.layout_of_recalled_servers() => (layout, false),
            },
        };
        self.learn_with(Records::of_layout(&layout), Some(layout));
        Ok(recent)
    }

    /// Adds servers that the catalog cannot list yet: see [`Directory::introduce`].
    pub fn introduce(&self, proven_order: &keel_proof::ProvenOrder) -> Result<(), Error> {
        let _records = lock(&self.0.records);
        let mut new = (*self.directory()).clone();
        new.introduce(&keel_proof::Verifier::default(), proven_order).map_err(Error::Invalid)?;
        self.driver().cluster_view(|cluster_view| cluster_view.amend(Arc::new(new)));
        Ok(())
    }

    pub(crate) fn records(&self) -> Records {
        lock(&self.0.records).clone()
    }

    /// Caches verified records. If they change the layout, the directory is updated, and changed servers are
    /// redialled.
    pub(crate) fn learn(&self, news: Records) {
        self.learn_with(news, None);
    }

    /// As [`Self::learn`]. The directory keeps the layout's proof, for the files that are made from it.
    fn learn_with(&self, news: Records, layout: Option<ProvenLayout>) {
        let amends = news.0.keys().any(|path| path.starts_with(catalog::LAYOUT));
        self.note_names(&news);
        let mut records = lock(&self.0.records);
        records.merge(news);
        if amends {
            let old = self.directory();
            let mut new = (*old).clone();
            if let Some(layout) = layout {
                new.adopt(Arc::new(layout));
            }
            records.all().for_each(|record| new.amend(record.clone()));
            let moved = old.servers.values().filter(|server| new.servers.get(&server.id) != Some(server));
            let moved: Vec<_> = moved.map(|server| server.id).collect();
            self.driver().cluster_view(|cluster_view| cluster_view.amend(Arc::new(new)));
            moved.into_iter().for_each(|server| self.driver().hang_up(server));
        }
    }

    /// Says that this client's calls come from callers who know nothing of each other. If a ring is overloaded, an update
    /// whose turn is far off then fails at once, as [`Error::NotSent`]. Otherwise it waits.
    pub fn act_as_gateway(&self) {
        self.driver().cluster_view(|cluster_view| cluster_view.is_gateway = true);
    }

    /// Whether an update has had to wait for seconds, because its ring is overloaded. A program can tell its user so.
    pub fn has_waited_for_a_rate(&self) -> bool {
        self.driver().cluster_view(|cluster_view| cluster_view.has_waited_for_a_rate)
    }

    /// Sets how long a lookup in the catalog may take. All users share those, so [`User::with_patience`] does not apply.
    pub fn set_catalog_patience(&self, patience: Option<Duration>) {
        *lock(&self.0.visitor_patience) = patience;
    }

    /// A user who acts for no person, for reading the catalog. It gives up a floor that a recovery has dropped.
    pub(super) fn visitor(&self) -> User {
        User {
            holder: None,
            person: self.0.visitor.user(),
            start: None,
            mode: None,
            tree: None,
            opened: None,
            is_relaying: false,
            may_expose: Arc::default(),
            profile: Arc::default(),
            client: self.clone(),
            session: self.0.visitor.clone(),
            patience: *lock(&self.0.visitor_patience),
            private: Arc::default(),
        }
    }
}

impl User {
    /// All projects. It is read with this user's floor, so it lacks no change that the user has made or seen.
    pub async fn projects(&self, recency: Recency) -> Result<Vec<Project>, Error> {
        self.adopt_visitors_floors();
        let mut records = self.records_under(catalog::project_key("").path, recency).await?;
        if recency != Recency::Fresh {
            records.merge(self.unlisted_news(&records).await?);
        }
        self.client.note_names(&records);
        Ok(records.projects().cloned().collect())
    }

    /// As [`Self::projects`]. A key that may not list the catalog is given those in which it has a right.
    pub async fn visible_projects(&self, recency: Recency) -> Result<Vec<Project>, Error> {
        match self.projects(recency).await {
            Err(Error::NotEnrolled) => {
                let readable = Box::pin(self.readable(recency)).await?;
                readable.unknown.into_iter().next().map_or(Ok(readable.projects), |(_, why)| Err(why))
            }
            all => all,
        }
    }

    /// From now on this user and her client read the catalog with this administrator's right.
    pub fn read_catalog_as(&self, administrator: &SecretKey) {
        let delegation =
            Delegation::new(administrator, self.client.directory().cluster, &self.client.endpoint().key());
        self.session.read_catalog_as(delegation);
        self.client.0.visitor.read_catalog_as(delegation);
    }

    /// This key as a new user, who has seen nothing. It reads the catalog with the same right as this one.
    pub fn without_floors(&self, key: SecretKey) -> User {
        let user = self.client.user(key);
        user.session.read_catalog_as(self.session.delegation_in(Some(ProjectId::CATALOG)));
        user
    }

    /// Names are looked up in the client's own session.
    pub(super) fn adopt_visitors_floors(&self) {
        self.client.0.visitor.floors().iter().for_each(|floor| self.session.raise(floor.clone()));
    }

    /// The entry of [`Self::projects`] with this name, for a user who has just read the catalog with that recency.
    pub(super) async fn listed_project(
        &self,
        name: &str,
        recency: Recency,
    ) -> Result<Option<Project>, Error> {
        let key = catalog::project_key(name);
        let found = self.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?;
        let mut records = self.client.record_in(key.path.clone(), &found);
        let known = lock(&self.client.0.records).0.get(&key.path).cloned();
        if let Some(known) = known.filter(|_| recency != Recency::Fresh) {
            records.merge(Records(BTreeMap::from([(key.path, known)])));
        }
        self.client.note_names(&records);
        Ok(records.project(name))
    }

    /// The newest known record of each project's name that was looked up, and that `listed` lacks or has older. An
    /// earlier command's lookups left their records in the profile, but no floor.
    async fn unlisted_news(&self, listed: &Records) -> Result<Records, Error> {
        let (mut news, projects) = (self.client.records(), catalog::project_key("").path);
        news.0.retain(|path, known| {
            path.starts_with(&projects)
                && listed.0.get(path).map_or(known.record.is_some(), |it| known.is_newer_than(it))
        });
        // A listing leaves out deletes, so the project may have been removed since the lookup.
        for path in Vec::from_iter(news.0.keys().cloned()) {
            let key = Key::new(ProjectId::CATALOG, &path);
            let found = self.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?;
            news.merge(self.client.record_in(path, &found));
        }
        Ok(news)
    }

    /// The enrolment of this user's person, if there is one. It counts as revoked if this device has ended.
    pub async fn enrolment(&self, recency: Recency) -> Result<Option<catalog::User>, Error> {
        let (record, devices) = tokio::try_join!(
            self.record(catalog::user_key(&self.person()), recency),
            self.devices_of(self.person(), recency)
        )?;
        let Some(Record::User(user)) = record else { return Ok(None) };
        Ok(Some(catalog::User { revoked: user.revoked || !devices.live.contains(&self.key()), ..user }))
    }

    /// The catalog's record at this key.
    pub async fn record(&self, key: Key, recency: Recency) -> Result<Option<Record>, Error> {
        let found = self.stat(&key, Pick::Latest, recency).await?;
        Ok(found.as_ref().and_then(|version| Record::from_metadata(&version.metadata)))
    }

    /// The catalog's record at this key, with its proof.
    pub async fn prove(&self, key: Key, recency: Recency) -> Result<Fact, Error> {
        let found = self.stat(&key, Pick::Latest, recency).await?;
        self.fact(key, found)
    }

    /// Imports a catalog record into every ring that holds part of this range.
    ///
    /// A ring refuses a proof from an epoch of the catalog that has ended. The record is then read again, as it is now.
    pub async fn import(&self, mut fact: Fact, into: &KeyRange) -> Result<(), Error> {
        let (key, mut rereads) = (Key::new(ProjectId::CATALOG, &fact.path), 0..REREADS);
        loop {
            match self.import_once(fact, into).await {
                Err(Error::Refused(Refusal::Outdated)) if rereads.next().is_some() => {
                    tokio::time::sleep(PAUSE).await;
                    fact = self.prove(key.clone(), Recency::Fresh).await?;
                }
                ended => return ended,
            }
        }
    }

    async fn import_once(&self, fact: Fact, into: &KeyRange) -> Result<(), Error> {
        for op in fact.into_imports() {
            self.submit_across(into, op).await?.saved()?;
        }
        Ok(())
    }

    /// Tells every ring that holds part of this range who the administrators now are. Do this for the catalog's own
    /// ring first, since the other rings rely on the catalog.
    pub async fn appoint(&self, into: &KeyRange) -> Result<(), Error> {
        self.client.refresh_layout().await?;
        let is_catalog = into.meets(ProjectId::CATALOG);
        let epochs = if is_catalog { Vec::new() } else { self.client.catalog_epoch_changes() };
        let appoint = Op::Appoint(self.client.directory().carried_rotations());
        // These requests are rationed, and a ring seldom lacks more than the newest change.
        let newest = Vec::from_iter(epochs.last().cloned());
        match self.appoint_after(into, newest, appoint.clone()).await {
            Err(Error::Refused(_)) if epochs.len() > 1 => self.appoint_after(into, epochs, appoint).await,
            result => result,
        }
    }

    async fn appoint_after(
        &self,
        into: &KeyRange,
        epochs: Vec<keel_proof::EpochChange>,
        appoint: Op,
    ) -> Result<(), Error> {
        for op in catalog::in_runs(epochs).into_iter().map(Op::FollowCatalog).chain([appoint]) {
            self.submit_across(into, op).await?.saved()?;
        }
        Ok(())
    }

    /// Tells the catalog of every epoch of this ring that this client knows.
    pub(super) async fn announce(&self, ring: RingId) -> Result<(), Error> {
        self.client.refresh_layout().await?;
        let epoch_chain =
            self.client.driver().cluster_view(|cluster_view| cluster_view.ring(ring).epoch_chain.clone());
        for op in self.client.directory().unannounced(&epoch_chain) {
            self.submit_once(&self.prepare(Key::new(ProjectId::CATALOG, ""), op)?).await?.saved()?;
        }
        Ok(())
    }

    async fn proven_layout(&self, recency: Recency) -> Result<ProvenLayout, Error> {
        let prefix = Key::new(ProjectId::CATALOG, catalog::LAYOUT);
        let (mut pages, mut from) = (Vec::new(), Some(String::new()));
        while let Some(start) = from {
            let page = self.list(&prefix, Paging::starting_at(&start), recency).await?;
            from = page.value.next;
            pages.push((page.certificate, page.proof));
        }
        let catalog = self
            .client
            .driver()
            .cluster_view(|cluster_view| cluster_view.ring(RingId::CATALOG).epoch_chain.clone());
        ProvenLayout::from_pages(catalog, pages).map_err(Error::Invalid)
    }

    /// The sites, servers and rings as they are now. Unlike [`Client::refresh_layout`], it settles for no older copy.
    pub async fn fresh_directory(&self) -> Result<Arc<Directory>, Error> {
        let layout = self.proven_layout(Recency::Fresh).await?;
        self.client.learn_with(Records::of_layout(&layout), Some(layout));
        Ok(self.client.directory())
    }

    pub(super) async fn records_under(&self, prefix: String, recency: Recency) -> Result<Records, Error> {
        let prefix = Key::new(ProjectId::CATALOG, prefix);
        let (mut records, mut from) = (Records::default(), Some(String::new()));
        while let Some(start) = from {
            let page = self.list(&prefix, Paging::starting_at(&start), recency).await?;
            let versions = page.items.iter().filter_map(|item| match item {
                Listed::File { version, .. } => Some(version),
                Listed::Folder { .. } => None,
            });
            records.merge(Records::of(versions, self.client.recovery_before(&page)));
            from = page.value.next;
        }
        Ok(records)
    }

    pub(super) fn fact(&self, key: Key, found: Certified<Option<Version>>) -> Result<Fact, Error> {
        // A guest's answer has signatures in place of a proof.
        if found.proof.0.is_empty() {
            return Err(Error::NotEnrolled);
        }
        let epoch_changes = self.client.catalog_epoch_changes();
        let answer =
            Answer { epoch_changes, certificate: found.certificate.into_inner(), proof: found.proof };
        Ok(Fact { path: key.path, answer })
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::catalog::Announcement;

    use super::*;

    fn zeroed<T: BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    #[test]
    fn a_record_from_after_a_recovery_replaces_a_lost_one_with_a_higher_number() {
        let known =
            |number, epoch| Known { number: VersionNumber(number), recovery: Epoch(epoch), record: None };
        let (lost, later) = (known(3, 0), known(1, 1));
        assert!(later.is_newer_than(&lost) && !lost.is_newer_than(&later));
    }

    #[test]
    fn a_recovery_of_the_catalog_brings_back_no_retired_keys() {
        let announced = |epoch| {
            let mut announcement: Announcement = zeroed();
            announcement.committee.epoch = Epoch(epoch);
            Record::Announcement(announcement.into())
        };
        for (lost, kept) in [
            (Record::Administrators(zeroed()), Record::Administrators(zeroed())),
            (Record::Departure(zeroed()), Record::Server(zeroed())),
            (announced(5), announced(4)),
        ] {
            let lost = Known { number: VersionNumber(2), recovery: Epoch(0), record: Some(lost) };
            let kept = Known { number: VersionNumber(1), recovery: Epoch(1), record: Some(kept) };
            assert!(lost.is_newer_than(&kept) && !kept.is_newer_than(&lost));
        }
    }

    #[test]
    fn a_servers_removal_is_final_on_either_side_of_a_recovery() {
        let known = |number, recovery, record| Known {
            number: VersionNumber(number),
            recovery: Epoch(recovery),
            record: Some(record),
        };
        // The server's address has changed since its removal was lost, or had changed in what was lost.
        for (removed_in, listed_in) in [(0, 1), (1, 0)] {
            let removed = known(2, removed_in, Record::Departure(zeroed()));
            let listed = known(3, listed_in, Record::Server(zeroed()));
            assert!(removed.is_newer_than(&listed) && !listed.is_newer_than(&removed));
        }
        // The catalog has lost all of that server, and has given its id to another.
        let another = keel_proof::Server { identity: keel_proof::PublicKey([1; 32]), ..zeroed() };
        let (removed, listed) =
            (known(2, 0, Record::Departure(zeroed())), known(1, 1, Record::Server(another)));
        assert!(listed.is_newer_than(&removed) && !removed.is_newer_than(&listed));
    }
}
