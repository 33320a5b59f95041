//! Ending the provisional epochs that a recovery begins if it may have lost saves (rules W16 and W17).
//!
//! 1. Restore the [layout], and announce each ring, so that the catalog takes no freeze from a history that was dropped.
//! 2. Bring each ring level with the catalog's log. It then takes nothing from a history that the catalog has dropped.
//! 3. Only then read its register.
//! 4. Have the administrators order the catalog to write what it lacks, and to reopen.
//! 5. Bring the log to each ring again. That closes the projects which have lost their names, and reopens the ring.
//!
//! The job keeps nothing, so it can be run again from any step.

mod layout;
mod repairs;

pub use layout::Restored;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use keel_proof::catalog::{Record, project_key, reconciled_key, removals_key};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::reconciliation::{Reconciled, Reconciliation, Register, Registered, Repair};
use keel_proof::{
    Answer, Command, Committee, Epoch, Found, Header, Height, Key, Listed, Op, Order, ProjectId, PublicKey,
    Query, Refusal, RingId, Time,
};
use keel_wire::reads::Read;
use keel_wire::reply::Reply;

use self::repairs::{Records, path_of, repairs, unsigned_revocations};
use crate::moves::POLL;
use crate::{Authority, Error, Operator, Question, RingSurvey, Survey, Transport};

/// How long a ring has for one step. One that was recovered a moment ago may still be finding its leader.
const PATIENCE: Duration = Duration::from_secs(10);

/// This many repairs fit in one request, even if each name has had several projects.
const REPAIRS_AN_ORDER: usize = 25;

/// What a reconciliation has left to do.
#[derive(Debug, Default)]
pub struct Outstanding {
    /// The rings whose registers the catalog still needs.
    pub unread: BTreeSet<RingId>,
    /// The rings that are still provisional. The catalog may be one.
    pub provisional: BTreeSet<RingId>,
    /// The users whom some ring has revoked, and the catalog has not.
    pub unsigned: BTreeSet<PublicKey>,
}

impl<T: Transport> Operator<T> {
    /// Does nothing unless a ring is provisional, or has been passed over. The catalog reopens without the registers of
    /// the rings in `passed_over`, if those cannot be read.
    pub async fn reconcile(
        &self,
        authority: &dyn Authority,
        passed_over: &[RingId],
    ) -> Result<Outstanding, Error> {
        let (mut survey, mut outstanding) = (self.survey().await, Outstanding::default());
        let due = self.due(&survey);
        if due.is_empty() {
            return Ok(outstanding);
        }
        let is_saving = |survey: &Survey, ring: &RingId| {
            survey.rings.get(ring).is_some_and(|ring| ring.has_quorum() && ring.has_certified())
        };
        let awaited = || due.iter().filter(|ring| !passed_over.contains(ring)).chain([&RingId::CATALOG]);
        if survey.rings[&RingId::CATALOG].committee().is_provisional && !self.directory.layouts().is_empty() {
            self.resurvey(&mut survey, |survey| is_saving(survey, &RingId::CATALOG)).await;
            self.restore_from(authority, &mut survey, self.directory.layouts(), &BTreeSet::new()).await?;
        }
        self.resurvey(&mut survey, |survey| awaited().all(|ring| is_saving(survey, ring))).await;
        if is_saving(&survey, &RingId::CATALOG) {
            let catalog = &survey.rings[&RingId::CATALOG];
            let rings = due.iter().filter(|ring| **ring != RingId::CATALOG);
            let readable =
                rings.clone().filter(|ring| is_saving(&survey, ring)).map(|ring| &survey.rings[ring]);
            let read = async |ring: &RingSurvey| {
                Some((ring.committee().clone(), self.register_of(catalog, ring).await.ok()?))
            };
            let registers = Vec::from_iter(join_all(readable.map(read)).await.into_iter().flatten());
            let read = Vec::from_iter(registers.iter().map(|(committee, _)| committee.ring));
            outstanding.unread = rings.filter(|ring| !read.contains(ring)).copied().collect();
            if !catalog.committee().is_provisional
                || outstanding.unread.iter().all(|it| passed_over.contains(it))
            {
                outstanding.unsigned =
                    self.repair(authority, catalog, &registers, &outstanding.unread).await?;
                survey = self.reopen(&read).await;
            }
        }
        outstanding.provisional = provisional(&survey).collect();
        Ok(outstanding)
    }

    /// The rings that have a part in the reconciliation.
    fn due(&self, survey: &Survey) -> BTreeSet<RingId> {
        if survey.rings[&RingId::CATALOG].committee().is_provisional {
            // A child ring is known only from its members' answers, or from an announcement.
            let announced = self.directory.announcements.values().map(|it| &it.committee);
            let living = announced.filter(|it| !survey.has_displaced(it)).map(|it| it.ring);
            survey.rings.keys().copied().chain(living).collect()
        } else {
            let child_rings = survey.rings.keys().copied().filter(|ring| self.is_passed_over(*ring));
            provisional(survey).chain(self.directory.passed_over()).chain(child_rings).collect()
        }
    }

    /// The catalog may not have known of a ring's child rings when it passed that ring over.
    fn is_passed_over(&self, ring: RingId) -> bool {
        self.directory.passed_over().any(|it| it == ring || it == ring.founded())
    }

    /// Step 4. Returns [`Outstanding::unsigned`].
    async fn repair(
        &self,
        authority: &dyn Authority,
        catalog: &RingSurvey,
        registers: &[(Committee, Vec<Registered>)],
        unread: &BTreeSet<RingId>,
    ) -> Result<BTreeSet<PublicKey>, Error> {
        let &Committee { era, is_provisional, .. } = catalog.committee();
        let entries = Vec::from_iter(registers.iter().flat_map(|(_, entries)| entries));
        let mut records = self.records_of_users(catalog, &entries).await?;
        if entries.iter().any(|entry| matches!(entry, Registered::Project(_))) {
            self.add_names(catalog, &mut records).await?;
        }
        let mut repairs = repairs(&records, is_provisional, registers);
        let reconciled = |passed_over| Record::Reconciled(Reconciled { passed_over });
        if is_provisional {
            repairs.push(records.repair(reconciled_key().path, vec![Some(reconciled(unread.clone()))]));
        } else if let Some(Record::Reconciled(Reconciled { passed_over })) =
            records.get(&reconciled_key().path)
        {
            let mut left = passed_over.clone();
            left.retain(|ring| {
                unread.contains(ring) || self.directory.passed_over().all(|known| known != *ring)
            });
            left.extend(unread.iter().filter(|ring| self.is_passed_over(**ring)));
            repairs.extend(records.put(reconciled(left)));
        }
        let order = |some: &[Repair]| Command::Reconcile(Reconciliation { era, repairs: some.to_vec() });
        let signed = self.proven_orders(authority, repairs.chunks(REPAIRS_AN_ORDER).map(order))?;
        self.submit_repairs(catalog, signed.into_iter().map(|it| it.order).collect()).await?;
        Ok(unsigned_revocations(&records, &entries))
    }

    /// A recovered catalog takes no order until it has its administrators' records again.
    pub async fn restore_administrators(&self) -> Result<(), Error> {
        Ok(self.submit_patiently(Op::Appoint(self.directory.carried_rotations())).await?)
    }

    async fn submit_repairs(&self, catalog: &RingSurvey, orders: Vec<Order>) -> Result<(), Error> {
        if catalog.committee().is_provisional {
            self.restore_administrators().await?;
        }
        for order in orders {
            match self.submit_patiently(Op::Order(order.into())).await {
                Err(keel_client::Error::Refused(Refusal::Outdated)) => return Err(Error::Outdated),
                result => result?,
            }
        }
        Ok(())
    }

    /// Step 5. Returns the last survey.
    async fn reopen(&self, rings: &[RingId]) -> Survey {
        let is_open = |survey: &Survey, ring: &RingId| {
            survey.rings.get(ring).is_some_and(|it| !it.committee().is_provisional && it.has_certified())
        };
        let mut survey = self.survey().await;
        self.resurvey(&mut survey, |survey| is_open(survey, &RingId::CATALOG)).await;
        // If this fails, the ring's members import the log by themselves.
        let (catalog, surveyed) =
            (&survey.rings[&RingId::CATALOG], rings.iter().filter_map(|it| survey.rings.get(it)));
        join_all(surveyed.map(|ring| self.bring_level(catalog, ring))).await;
        self.resurvey(&mut survey, |survey| rings.iter().all(|ring| is_open(survey, ring))).await;
        survey
    }

    /// Surveys again until the survey is as wanted, or the time is up.
    async fn resurvey(&self, survey: &mut Survey, is_wanted: impl Fn(&Survey) -> bool) {
        let patience = self.transport.now() + PATIENCE;
        while !is_wanted(survey) && self.transport.now() < patience {
            self.transport.pause(POLL).await;
            *survey = self.survey().await;
        }
    }

    /// Steps 1 to 3, for one ring.
    async fn register_of(&self, catalog: &RingSurvey, ring: &RingSurvey) -> Result<Vec<Registered>, Error> {
        // The directory may list announcements that the catalog has lost.
        let mut unannounced = (*self.directory).clone();
        unannounced.announcements.retain(|_, _| !catalog.committee().is_provisional);
        for op in unannounced.unannounced(&ring.epoch_chain) {
            self.submit_patiently(op).await?;
        }
        let (level, key, mut register) =
            (self.bring_level(catalog, ring).await?, &ring.committee().range.start, Vec::new());
        // Otherwise the catalog has lost nothing, or has read this ring since.
        let may_lack_names = catalog.committee().is_provisional || self.is_passed_over(ring.committee().ring);
        let parts = [Register::Revocations, Register::LostRemovals].into_iter();
        for part in parts.chain(may_lack_names.then_some(Register::Projects)) {
            let mut page = Some(Vec::new());
            while let Some(from) = page {
                let query = Query::Register { key: key.clone(), part, from };
                let (Found::Register { entries, next }, _) = self.read(ring, level, query).await? else {
                    unreachable!("the register was looked up")
                };
                register.extend(entries);
                page = next;
            }
        }
        Ok(register)
    }

    /// Imports the catalog's log into a ring. Returns a height from which on the ring has all of it.
    async fn bring_level(&self, catalog: &RingSurvey, ring: &RingSurvey) -> Result<Height, Error> {
        let key = &ring.committee().range.start;
        let (end, floor) = self.watermark(catalog, Height(0)).await?;
        // The ring's watermark may be from a history that the catalog has dropped, so one page is imported in any case.
        let (mut after, mut patience) = (0, self.transport.now() + PATIENCE);
        loop {
            let (_, mut answer) = self.read(catalog, floor, Query::News { after }).await?;
            let mut ops = answer.take_early_epoch_changes();
            ops.push(Op::ImportNews { after, answer: answer.into() });
            let mut imported = None;
            for op in ops {
                imported = match self.transport.submit_to(key.clone(), op).await {
                    // The ring has gone back to the log's start, or the catalog has begun another epoch.
                    Err(keel_client::Error::Refused(Refusal::Outdated)) => None,
                    result => Some(result?),
                };
            }
            let (reached, height) = self.watermark(ring, imported.unwrap_or_default()).await?;
            if imported.is_some() && reached >= end {
                return Ok(height);
            } else if reached != after {
                (after, patience) = (reached, self.transport.now() + PATIENCE);
            } else if self.transport.now() > patience {
                return Err(Error::Stuck {
                    ring: ring.committee().ring,
                    what: "it to read the catalog's log".into(),
                });
            }
        }
    }

    /// A ring's watermark in the catalog's log, and the height of the header that shows it.
    async fn watermark(&self, ring: &RingSurvey, floor: Height) -> Result<(u64, Height), Error> {
        match self.read(ring, floor, Query::Watermarks(ring.committee().range.start.clone())).await? {
            (Found::Watermarks(it), answer) => Ok((it.news, answer.certificate.header.height)),
            _ => unreachable!("watermarks were looked up"),
        }
    }

    /// Adds the catalog's names and removals, as they were at one moment.
    async fn add_names(&self, catalog: &RingSurvey, records: &mut Records) -> Result<(), Error> {
        let (end, mut floor) = self.watermark(catalog, Height(0)).await?;
        for prefix in [project_key(""), removals_key()] {
            floor = self.add_listing(catalog, floor, prefix, records).await?;
        }
        // Each removal and restoration is in the log. A provisional catalog makes none.
        let is_steady = catalog.committee().is_provisional || self.watermark(catalog, floor).await?.0 == end;
        if is_steady { Ok(()) } else { Err(Error::Changed(removals_key().path)) }
    }

    /// Adds the catalog's records under this prefix. Returns the height of the last page.
    async fn add_listing(
        &self,
        catalog: &RingSurvey,
        mut floor: Height,
        prefix: Key,
        records: &mut Records,
    ) -> Result<Height, Error> {
        let mut page = Some(String::new());
        while let Some(from) = page {
            let query = Query::List {
                prefix: prefix.clone(),
                from,
                delimiter: None,
                deleted: true,
                limit: PAGE_ITEMS,
            };
            let (Found::Page { items, next }, answer) = self.read(catalog, floor, query).await? else {
                unreachable!("a page was looked up")
            };
            for item in items {
                if let Listed::File { path, version } = item {
                    records.insert(path, &version);
                }
            }
            (page, floor) = (next, answer.certificate.header.height);
        }
        Ok(floor)
    }

    /// The catalog's records of the users whom these entries speak of, and its record of reconciliations.
    async fn records_of_users(
        &self,
        catalog: &RingSurvey,
        entries: &[&Registered],
    ) -> Result<Records, Error> {
        let paths = entries.iter().copied().filter_map(path_of).chain([reconciled_key().path]);
        let (paths, mut records) = (Vec::from_iter(BTreeSet::from_iter(paths)), Records::default());
        for some in paths.chunks(REPAIRS_AN_ORDER) {
            let latest =
                |path| self.read(catalog, Height(0), Query::Latest(Key::new(ProjectId::CATALOG, path)));
            for (path, (found, _)) in some.iter().zip(try_join_all(some.iter().map(latest)).await?) {
                if let Found::Version(Some(version)) = found {
                    records.insert(path.clone(), &version);
                }
            }
        }
        Ok(records)
    }

    /// Asks every member, and returns the highest answer that is no lower than `floor`, nor than what the survey saw. The
    /// answer has the ring's epoch changes since its founding. No user's floor is involved, since that may be lost.
    pub(crate) async fn read(
        &self,
        ring: &RingSurvey,
        floor: Height,
        query: Query,
    ) -> Result<(Found, Answer), Error> {
        let (committee, patience) = (ring.committee(), self.transport.now() + PATIENCE);
        let floor = floor.max(ring.certificate().map(|it| it.header.height).unwrap_or_default());
        let read = Read {
            tag: keel_wire::Tag(0),
            delegation: self.transport.delegation(),
            ring: committee.ring,
            epoch: committee.epoch,
            floor: keel_wire::reads::Floor::at(floor),
            not_before: Time(0),
            nonce: None,
            query: query.clone(),
            span: None,
            patience_ms: 1000,
            held: Default::default(),
        };
        let verify = |Answer { epoch_changes, certificate, proof }| {
            let mut chain = ring.epoch_chain.clone();
            chain.extend(&self.verifier, &epoch_changes).ok()?;
            let Header { epoch, height, .. } = certificate.header;
            let signers =
                chain.committee_at(epoch).filter(|it| it.era == committee.era && epoch >= committee.epoch)?;
            let verified =
                self.verifier.certificate(signers, certificate.clone()).ok().filter(|_| height >= floor)?;
            let found = verified.lookup(&query, &proof).ok()?.into_inner();
            Some((
                height,
                (found, Answer { epoch_changes: chain.since(Epoch(0)).to_vec(), certificate, proof }),
            ))
        };
        let (members, question) = (Vec::from_iter(committee.servers()), Question::Read(read.into()));
        while self.transport.now() < patience {
            let replies = self.ask_each(&members, &question).await.into_iter();
            let mut answers = BTreeMap::from_iter(replies.filter_map(|(_, heard)| match heard.reply {
                Reply::Answer { answer, .. } => verify(answer),
                _ => None,
            }));
            if let Some((_, highest)) = answers.pop_last() {
                return Ok(highest);
            }
            self.transport.pause(POLL).await;
        }
        let what = "a member to answer a read, which needs an enrolled user's or an administrator's key";
        Err(Error::Stuck { ring: committee.ring, what: what.into() })
    }
}

fn provisional(survey: &Survey) -> impl Iterator<Item = RingId> {
    survey.rings.iter().filter(|(_, ring)| ring.committee().is_provisional).map(|(id, _)| *id)
}
