//! Bringing one ring's decisions to the other rings, and waiting until they have them. See
//! [`keel_proof::propagation`].
//!
//! The rings' members do all of this by themselves. A command only speeds it up, and learns when it may say that
//! its change is done.

use std::time::Duration;

use keel_proof::catalog::Project;
use keel_proof::propagation::{News, Watermarks};
use keel_proof::reconciliation::{Register, Registered};
use keel_proof::{Answer, Found, Key, KeyRange, Op, ProjectId, Query, Refusal, Ruleset};
use tokio::time::{Instant, sleep};

use super::{UPDATE_PATIENCE, User};
use crate::{Certified, Error, Recency};

/// The pause between two looks at a ring that has yet to apply a change.
pub(super) const PAUSE: Duration = Duration::from_millis(100);

/// How often something is read from the catalog again, because its epoch had ended when a ring was to import it.
pub(super) const REREADS: usize = 16;

/// A server that shows an old copy of a log can hide its newest entries for this long.
const LATELY: Recency = Recency::Within(Duration::from_secs(5));

impl User {
    /// How far the ring that holds this key has got in the catalog's log, and in that of the key's project.
    pub async fn watermarks(&self, key: &Key, recency: Recency) -> Result<Certified<Watermarks>, Error> {
        let (reading, provenance) = self.ask(key, Query::Watermarks(key.clone()), None, recency).await?;
        let Found::Watermarks(watermarks) = reading.found else { unreachable!("watermarks were looked up") };
        Ok(provenance.with(watermarks))
    }

    /// The projects whose claims the ring of this key has registered, from the first page of its register (rule W17).
    pub async fn registered_claims(&self, key: &Key) -> Result<Vec<Project>, Error> {
        let query = Query::Register { key: key.clone(), part: Register::Projects, from: Vec::new() };
        let (reading, _) = self.ask(key, query, None, Recency::Fresh).await?;
        let Found::Register { entries, .. } = reading.found else {
            unreachable!("the register was looked up")
        };
        let claim = |entry| if let Registered::Project(project) = entry { project.claim } else { None };
        Ok(entries.into_iter().filter_map(claim).map(|(_, claim)| claim).collect())
    }

    /// Reads a ring's watermarks until they are as wanted, or the time is up. Returns the last that it read.
    pub async fn await_watermarks(
        &self,
        key: &Key,
        patience: Duration,
        is_wanted: impl Fn(&Watermarks) -> bool,
    ) -> Result<Certified<Watermarks>, Error> {
        let until = Instant::now() + patience;
        loop {
            let reached = self.watermarks(key, Recency::Fresh).await?;
            if is_wanted(&reached) || until <= Instant::now() {
                return Ok(reached);
            }
            sleep(PAUSE).await;
        }
    }

    /// Waits until each of the project's rings has applied every change that this user has seen in the first.
    pub async fn await_rings(&self, project: ProjectId) -> Result<(), Error> {
        let first = self.watermarks(&Key::new(project, ""), Recency::NEVER_BACKWARD).await?;
        let has_all = |reached: &Watermarks| reached.project.number >= first.project.number;
        let (mut next, mut differing) = (first.next_part(project), None);
        while let Some(key) = next {
            let reached =
                self.await_watermarks(&key, self.patience.unwrap_or(UPDATE_PATIENCE), has_all).await?;
            if !has_all(&reached) {
                return Err(Error::RingLacksChange(reached.certificate.header.ring));
            }
            if reached.project.differs {
                differing.get_or_insert(reached.certificate.header.ring);
            }
            next = reached.next_part(project);
        }
        differing.map_or(Ok(()), |ring| Err(Error::RingDiffers(ring)))
    }

    /// Whether the catalog's log has anything that a new ring must learn. A recovery only ends what a ring had before.
    pub async fn has_news_for_a_new_ring(&self) -> Result<bool, Error> {
        let catalog = Key::new(ProjectId::CATALOG, "");
        let (reading, _) = self.ask(&catalog, Query::News { after: 0 }, None, Recency::Fresh).await?;
        let Found::News(page) = reading.found else { unreachable!("news was looked up") };
        // The log keeps only its last recovery, so the first page is enough.
        Ok(page.iter().any(|(_, news)| !matches!(news, News::Recovered(_))))
    }

    /// Brings all that the catalog has decided so far into every ring that holds part of this range.
    pub async fn import_all_news(&self, range: &KeyRange) -> Result<(), Error> {
        let catalog = Key::new(ProjectId::CATALOG, "");
        let end = self.watermarks(&catalog, Recency::Fresh).await?.news;
        if end == 0 {
            return Ok(());
        }
        let (mut key, mut rereads) = (range.start.clone(), 0..REREADS);
        while range.contains(&key) {
            let mut reached = self.watermarks(&key, Recency::Fresh).await?;
            while reached.news < end {
                let (ring, after) = (reached.certificate.header.ring, reached.news);
                let imported = self.import_news(&key, after).await;
                // She may have just ended her own key. The ring's members bring the news in any case.
                if matches!(imported, Err(Error::NotEnrolled)) {
                    let patience = self.patience.unwrap_or(UPDATE_PATIENCE);
                    reached = self.await_watermarks(&key, patience, |it| it.news > after).await?;
                    if reached.news == after {
                        return Err(Error::RingLacksChange(ring));
                    }
                    continue;
                }
                // After a recovery of the catalog, a page may have sent the ring back to the log's start (rule W11).
                if matches!(imported, Ok(Some(_)) | Err(Error::Refused(Refusal::Outdated))) {
                    reached = self.watermarks(&key, Recency::NEVER_BACKWARD).await?;
                }
                if reached.news != after {
                    continue;
                }
                if matches!(imported, Err(Error::Refused(Refusal::Outdated))) {
                    // The ring knows of a later epoch of the catalog than the page's. A fresh read raises our floor
                    // to that epoch, so that no server can show us the same page again.
                    rereads.next().ok_or(Error::RingLacksChange(ring))?;
                    sleep(PAUSE).await;
                    self.watermarks(&catalog, Recency::Fresh).await?;
                } else {
                    imported?.ok_or(Error::RingLacksChange(ring))?;
                }
            }
            key = reached.certificate.header.range.end.clone();
        }
        Ok(())
    }

    /// Imports the page of the catalog's log that follows the entry `after` into the ring that holds this key.
    /// Returns the number of the page's last entry, or `None` if the page is empty.
    pub async fn import_news(&self, key: &Key, after: u64) -> Result<Option<Certified<u64>>, Error> {
        let (found, page) = self.read_log(ProjectId::CATALOG, Query::News { after }).await?;
        let Found::News(entries) = found else { unreachable!("news was looked up") };
        let Some((last, _)) = entries.last() else { return Ok(None) };
        let (certificate, proof) = page.certificate_and_proof();
        let mut answer = Answer { epoch_changes: self.client.catalog_epoch_changes(), certificate, proof };
        for op in answer.take_early_epoch_changes() {
            self.submit_once(&self.prepare(key.clone(), op)?).await?.saved()?;
        }
        let op = Op::ImportNews { after, answer: Box::new(answer) };
        let outcome = self.submit_once(&self.prepare(key.clone(), op)?).await?;
        outcome.saved()?;
        Ok(Some(outcome.split().1.with(*last)))
    }

    /// As a member of the ring that holds this key, vouches for the change that follows the entry `after` in the
    /// log of the key's project. Returns whether there is such a change that the ring's rules know.
    pub async fn vouch_for_next_change(&self, key: &Key, after: u64, rules: Ruleset) -> Result<bool, Error> {
        let (found, _) =
            self.read_log(key.project, Query::NextChange { project: key.project, after }).await?;
        let Found::NextChange(Some(change)) = found else { return Ok(false) };
        if !change.is_known_under(rules) {
            return Ok(false);
        }
        match self.submit_once(&self.prepare(key.clone(), Op::Vouch { after, change })?).await?.saved() {
            // Enough other members were quicker.
            Ok(_) | Err(Error::Refused(Refusal::Outdated)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Reads from a project's log. If its ring has stopped, a copy of any age will do, since what the ring decided
    /// before that must still reach the others.
    async fn read_log(&self, log: ProjectId, query: Query) -> Result<(Found, Certified<()>), Error> {
        let key = Key::new(log, "");
        let (reading, provenance) = match self.ask(&key, query.clone(), None, LATELY).await {
            Err(_) => self.ask(&key, query, None, Recency::NEVER_BACKWARD).await?,
            Ok(answer) => answer,
        };
        Ok((reading.found, provenance))
    }
}
