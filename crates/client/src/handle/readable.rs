//! The projects in which a user has a right (rule Q11). Each ring names its own, and only those are then checked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use keel_proof::catalog::{Project, RINGS, Record, is_plain_name};
use keel_proof::{Found, Key, KeyRange, ProjectId, Query, RingId};

use super::User;
use crate::{Certified, Error, Recency};

/// The wait for a ring that has failed to answer once already.
const SECOND_PATIENCE: Duration = Duration::from_secs(3);

/// A liar can make each page end early. After so many, each project that is left is asked about by itself.
const MOST_PAGES: usize = 64;

/// For more names than these, the catalog is listed.
const MOST_LOOKUPS: usize = 256;

const CHECKS_AT_ONCE: usize = 1024;

/// The result of [`User::readable`].
#[derive(Default)]
pub struct Readable {
    /// Sorted by name.
    pub projects: Vec<Project>,
    /// The projects in which she may have a right too, each with the reason why that is not known.
    pub unknown: Vec<(Project, Error)>,
    /// The rings that are down, each with the age of the last state that it could tell of.
    pub stopped: BTreeMap<RingId, Duration>,
}

/// What rings have said of the user's projects. It lacks none, but a liar may have added some.
#[derive(Default)]
struct Leads {
    named: BTreeSet<(ProjectId, Option<String>)>,
    /// The ranges of which too few members have spoken.
    silent: Vec<KeyRange>,
    stopped: BTreeMap<RingId, Duration>,
}

impl Leads {
    fn add(&mut self, more: Self) {
        self.named.extend(more.named);
        self.silent.extend(more.silent);
        self.stopped.extend(more.stopped);
    }

    fn is_silent_on(&self, project: ProjectId) -> bool {
        self.silent.iter().any(|range| range.contains(&Key::new(project, "")))
    }
}

impl User {
    /// The projects in which this user has a right, by herself or through a group.
    pub async fn readable(&self, recency: Recency) -> Result<Readable, Error> {
        let mut leads = Leads::default();
        self.adopt_visitors_floors();
        let mut known = BTreeSet::from_iter(self.client.directory().rings.keys().copied());
        known.remove(&RingId::CATALOG);
        let ask =
            |rings: BTreeSet<RingId>| join_all(rings.into_iter().map(|ring| self.leads_in(ring, recency)));
        // Without the catalog there is no list, so the rings are not waited for then.
        let (founded, of_known) = tokio::try_join!(self.founded_rings(recency), ask(known.clone()).map(Ok))?;
        for more in of_known.into_iter().chain(ask(&founded - &known).await) {
            leads.add(more);
        }
        let hasty = self.briefly();
        let mut checks = Vec::new();
        for project in self.projects_among(&leads, recency).await? {
            let user = if leads.is_silent_on(project.id) { &hasty } else { self };
            // The ring's fresh word has raised her floor.
            let has_spoken =
                recency == Recency::Fresh && leads.stopped.is_empty() && !leads.is_silent_on(project.id);
            let recency = if has_spoken { Recency::NEVER_BACKWARD } else { recency };
            checks.push(async move { (user.right(project.id, recency).await, project) });
        }
        let mut readable = Readable { stopped: leads.stopped, ..Readable::default() };
        for (right, project) in stream::iter(checks).buffered(CHECKS_AT_ONCE).collect::<Vec<_>>().await {
            match right {
                Ok(Some(_)) => readable.projects.push(project),
                // A project that has taken the name of the user's private one is not hers.
                Ok(None) | Err(Error::Privacy(_)) => {}
                Err(error) => readable.unknown.push((project, error)),
            }
        }
        Ok(readable)
    }

    async fn founded_rings(&self, recency: Recency) -> Result<BTreeSet<RingId>, Error> {
        let mut rings = BTreeSet::new();
        for record in self.records_under(RINGS.into(), recency).await?.all() {
            if let Record::Ring(plan) = record {
                rings.insert(plan.ring);
            }
        }
        rings.remove(&RingId::CATALOG);
        Ok(rings)
    }

    /// Asks a founded ring, and each that has split from it.
    async fn leads_in(&self, founded: RingId, recency: Recency) -> Leads {
        let range = KeyRange::born_in(founded);
        let mut leads = Leads::default();
        let mut key = range.start.clone();
        let mut pages = 0;
        while range.contains(&key) && pages < MOST_PAGES {
            match self.page_of_leads(&key, recency, &mut leads).await {
                Ok(next) => {
                    pages += usize::from(next < self.end_of_ring(&key, &range));
                    key = next;
                }
                Err(_) => {
                    let end = self.end_of_ring(&key, &range);
                    leads.silent.push(KeyRange { start: key, end: end.clone() });
                    key = end;
                }
            }
        }
        if range.contains(&key) {
            leads.silent.push(KeyRange { start: key, end: range.end });
        }
        leads
    }

    /// Returns the key at which the next page begins. A ring without a quorum can give nobody a right, so its last state will do.
    async fn page_of_leads(&self, key: &Key, recency: Recency, leads: &mut Leads) -> Result<Key, Error> {
        let has_stopped = self.client.ring_of(key).is_ok_and(|ring| leads.stopped.contains_key(&ring));
        let wanted = match recency {
            _ if has_stopped => self.word_from(key, Recency::NEVER_BACKWARD).await,
            Recency::Newest => self.briefly().fresh_word_from(key).await,
            Recency::Fresh => self.fresh_word_from(key).await,
            _ => self.word_from(key, recency).await,
        };
        let word = match wanted {
            Ok(word) => word,
            Err(_) => {
                let last = self.briefly().word_from(key, Recency::NEVER_BACKWARD).await?;
                leads.stopped.insert(last.certificate.header.ring, last.age);
                last
            }
        };
        let Found::OwnProjects { projects, next } = word.value else {
            unreachable!("projects were asked for")
        };
        leads.named.extend(projects);
        Ok(next)
    }

    /// A member's own fresh round would come after the dial to it. So one server finds the ring's latest header meanwhile,
    /// and the members' word counts if they have reached that.
    async fn fresh_word_from(&self, key: &Key) -> Result<Certified<Found>, Error> {
        let latest = self.ask(key, Query::IsConfirmed(key.clone()), None, Recency::Fresh);
        let ((_, latest), word) =
            tokio::try_join!(latest, self.word_from(key, Recency::NEVER_BACKWARD).map(Ok))?;
        let latest = &latest.certificate.header;
        let has_reached = |word: &Certified<Found>| {
            let header = &word.certificate.header;
            (header.ring, header.era) == (latest.ring, latest.era) && header.height >= latest.height
        };
        match word {
            Ok(word) if has_reached(&word) => Ok(word),
            _ => self.word_from(key, Recency::NEVER_BACKWARD).await,
        }
    }

    async fn word_from(&self, key: &Key, recency: Recency) -> Result<Certified<Found>, Error> {
        let (reading, provenance) = self.ask(key, Query::OwnProjects(key.clone()), None, recency).await?;
        Ok(provenance.with(reading.found))
    }

    /// Where the ring that holds this key ends, as far as the client knows.
    fn end_of_ring(&self, key: &Key, founded: &KeyRange) -> Key {
        let known = self.client.ring_of(key).map(|ring| self.client.committee(ring).range.end.clone());
        known.ok().filter(|end| end > key).unwrap_or_else(|| founded.end.clone())
    }

    /// The records of the projects that may be hers, sorted by name. The catalog is listed only if the rings' names fall short.
    async fn projects_among(&self, leads: &Leads, recency: Recency) -> Result<Vec<Project>, Error> {
        let ids = BTreeSet::from_iter(leads.named.iter().map(|(project, _)| *project));
        let names = BTreeSet::from_iter(leads.named.iter().filter_map(|(_, name)| name.as_deref()));
        if leads.silent.is_empty() && names.len() <= MOST_LOOKUPS {
            // A liar's name may be none that can be looked up.
            let found = try_join_all(names.into_iter().map(|name| self.listed_project(name, recency))).await;
            let found = found.unwrap_or_default().into_iter().flatten();
            let projects = Vec::from_iter(found.filter(|project| ids.contains(&project.id)));
            if ids.iter().all(|id| projects.iter().any(|project| project.id == *id)) {
                return Ok(projects);
            }
        }
        let mut projects = match self.projects(recency).await {
            Err(Error::NotEnrolled) => self.projects_known_to_a_guest(leads, recency).await?,
            all => all?,
        };
        projects.retain(|project| ids.contains(&project.id) || leads.is_silent_on(project.id));
        Ok(projects)
    }

    /// Rule Q13: she may only look names up, so these are the rings' names and those that she has used.
    async fn projects_known_to_a_guest(
        &self,
        leads: &Leads,
        recency: Recency,
    ) -> Result<Vec<Project>, Error> {
        let mut names = BTreeSet::from_iter(self.client.known_projects().into_iter().map(|it| it.name));
        names.extend(leads.named.iter().filter_map(|(_, name)| name.clone().filter(|it| is_plain_name(it))));
        let mut lookups = Vec::new();
        for name in &names {
            lookups.push(self.listed_project(name, recency));
        }
        let found: Vec<_> = stream::iter(lookups).buffered(MOST_LOOKUPS).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    fn briefly(&self) -> Self {
        self.with_patience(self.patience.map_or(SECOND_PATIENCE, |own| own.min(SECOND_PATIENCE)))
    }
}
