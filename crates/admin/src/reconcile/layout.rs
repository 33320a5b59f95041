//! Rule W21: giving the catalog back the sites, servers, rings and removals that it has lost.
//!
//! A profile and each server keep the catalog's proof of such a record, so nobody's word is taken for one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::future::join_all;
use keel_proof::catalog::{LAYOUT, Record, reconciled_key};
use keel_proof::reconciliation::{Reconciled, Reconciliation, Repair};
use keel_proof::{
    Command, Directory, Hash, Height, Key, ProjectId, ProvenLayout, RingId, Ruleset, Server, ServerId,
};
use keel_wire::reply::Reply;

use super::REPAIRS_AN_ORDER;
use super::repairs::Records;
use crate::{Authority, Error, Heard, Operator, Question, Remote, Survey, Transport};

/// A server keeps one layout for each loss that has not been mended, and the newest. A liar could show any number.
const MOST_LAYOUTS: u8 = 8;

#[derive(Debug, Default)]
pub struct Restored {
    /// Whether the catalog got any record back.
    pub has_changed: bool,
    /// The servers whose removals stay lost, since a ring has given them a seat again or needs their copies.
    pub still_needed: BTreeSet<ServerId>,
}

#[derive(Default)]
struct Shown {
    layouts: Vec<Arc<ProvenLayout>>,
    /// The ids that servers have for themselves in the layouts which they showed. Each runs under the lowest of its own.
    own_ids: BTreeSet<ServerId>,
}

impl Operator<Remote> {
    /// Restores what this profile proves, or a primary, or one of these servers that the profile does not list. It
    /// does nothing if the catalog cannot be read.
    pub async fn restore_layout(
        &self,
        authority: &dyn Authority,
        unlisted: &[Server],
    ) -> Result<Restored, Error> {
        let shown = self.shown_layouts(&Vec::from_iter(self.directory.primaries()), unlisted).await;
        let layouts = [self.directory.layouts(), &shown.layouts].concat();
        if !layouts.iter().flat_map(|layout| layout.records()).any(|record| record.is_lasting()) {
            return Ok(Restored::default());
        }
        self.restore_from(authority, &mut self.survey().await, &layouts, &shown.own_ids).await
    }

    /// The rings that the catalog has lost, and that this profile or a primary proves.
    pub(crate) async fn lost_rings(&self, survey: &Survey) -> BTreeSet<RingId> {
        let running =
            Vec::from_iter(self.directory.primaries().filter(|it| survey.voting.contains_key(&it.id)));
        let (directory, shown) = (&self.directory, self.shown_layouts(&running, &[]).await);
        let records = directory.layouts().iter().chain(&shown.layouts).flat_map(|layout| layout.records());
        let lost = records.filter(|it| directory.lacks(it) || directory.lost().contains(&it.key()));
        lost.filter_map(|it| ring_of(&it)).collect()
    }

    /// What the unlisted primaries prove, and the listed ones too if a recovery may have lost some of the catalog.
    async fn shown_layouts(&self, listed: &[&Server], unlisted: &[Server]) -> Shown {
        let known = self.directory.digest_of_ids();
        let of_unlisted =
            async |server| (server, self.layouts_of(known, |ask| self.ask_unlisted(server, ask)).await);
        let mut answers = join_all(unlisted.iter().map(of_unlisted)).await;
        let catalog = self.directory.trace(
            &self.verifier,
            RingId::CATALOG,
            &self.user().client().catalog_epoch_changes(),
        );
        let committees = catalog.iter().flat_map(|chain| chain.committees());
        if let Some(loss) = committees.rev().find(|committee| committee.is_provisional) {
            let of = |server: ServerId| {
                self.layouts_of(known, move |ask| async move {
                    self.transport.ask(vec![(server, ask)]).await.pop()?
                })
            };
            let mut shown = join_all(listed.iter().map(|server| of(server.id))).await;
            shown.iter_mut().for_each(|layouts| layouts.retain(|layout| layout.as_of().0 < loss.epoch));
            answers.extend(listed.iter().copied().zip(shown));
        }
        let mut shown = Shown::default();
        for (server, layouts) in answers {
            shown.own_ids.extend(layouts.iter().flat_map(|it| it.records()).filter_map(|it| match it {
                Record::Server(it) if it.identity == server.identity => Some(it.id),
                _ => None,
            }));
            shown.layouts.extend(layouts);
        }
        shown
    }

    /// A server's proven layouts, unless its directory has the `known` digest.
    async fn layouts_of<F: Future<Output = Option<Heard>>>(
        &self,
        known: Hash,
        ask: impl Fn(Question) -> F,
    ) -> Vec<Arc<ProvenLayout>> {
        let mut layouts = Vec::new();
        for nth in 0..MOST_LAYOUTS {
            let reply = ask(Question::Layout { known, nth }).await.map(|heard| heard.reply);
            let Some(Reply::Layout(Some(proof))) = reply else { break };
            layouts.extend(self.directory.verify_earlier(&self.verifier, proof).map(Arc::new));
        }
        layouts
    }
}

impl<T: Transport> Operator<T> {
    /// Has the catalog write the lasting records of these layouts that it lacks.
    pub(super) async fn restore_from(
        &self,
        authority: &dyn Authority,
        survey: &mut Survey,
        layouts: &[Arc<ProvenLayout>],
        own_ids: &BTreeSet<ServerId>,
    ) -> Result<Restored, Error> {
        let (catalog, mut records) = (&survey.rings[&RingId::CATALOG], Records::default());
        if layouts.is_empty()
            || !(catalog.has_quorum() && catalog.has_certified())
            || self
                .add_listing(catalog, Height(0), Key::new(ProjectId::CATALOG, LAYOUT), &mut records)
                .await
                .is_err()
        {
            return Ok(Restored::default());
        }
        let mut published =
            Directory::new((*self.directory.founding).clone()).expect("the founding was checked");
        records.all().for_each(|record| published.amend(record.clone()));
        let is_needed = |survey: &Survey, server: ServerId| {
            // A recovery takes a server for lost if this profile knows of its removal.
            let has_a_copy = self.directory.servers.contains_key(&server)
                && survey.rings.values().any(|ring| ring.needs_copy_of(server, crate::release::NO_DENIALS));
            published.servers.contains_key(&server) && (survey.seats_of(server) > 0 || has_a_copy)
        };
        let (proven, second_ids) = (layouts.iter().flat_map(|layout| layout.records()), second_ids(layouts));
        let leavers =
            BTreeSet::from_iter(proven.filter_map(|it| leaver(&it)).filter(|it| !second_ids.contains(it)));
        let still_needed = BTreeSet::from_iter(leavers.iter().copied().filter(|it| is_needed(survey, *it)));
        let lost = lost_records(published.clone(), layouts, &still_needed, own_ids);
        if lost.is_empty() {
            return Ok(Restored { has_changed: false, still_needed });
        }
        // The catalog has lost the names of those rings' projects too. A provisional one has yet to read every ring.
        let rings = lost.iter().filter_map(ring_of);
        let unread = (rings.clone().next().is_some() && !catalog.committee().is_provisional).then(|| {
            let passed_over = published.passed_over().chain(rings).collect();
            records.repair(reconciled_key().path, vec![Some(Record::Reconciled(Reconciled { passed_over }))])
        });
        let repairs =
            Vec::from_iter(unread.into_iter().chain(lost.iter().filter_map(|it| records.put(it.clone()))));
        let (era, now) = (catalog.committee().era, self.transport.now());
        let order = |some: &[Repair]| {
            self.directory.order(now, Command::Reconcile(Reconciliation { era, repairs: some.to_vec() }))
        };
        let proves_one = |layout: &&Arc<ProvenLayout>| layout.records().any(|record| lost.contains(&record));
        let proofs =
            BTreeMap::from_iter(layouts.iter().filter(proves_one).map(|it| (it.as_of(), it.proof())));
        let orders = repairs.chunks(REPAIRS_AN_ORDER).map(order).collect();
        let orders = authority.sign_on(orders, proofs.into_values().collect())?;
        // They may have been given seats while this waited for its signatures.
        *survey = self.survey().await;
        if lost
            .iter()
            .filter_map(leaver)
            .any(|it| leavers.contains(&it) && published.servers.contains_key(&it) && survey.seats_of(it) > 0)
        {
            return Err(Error::Changed("layout/servers".into()));
        }
        // A catalog from an earlier release's backups raises its rules by itself.
        self.resurvey(survey, |it| it.rings[&RingId::CATALOG].committee().ruleset >= Ruleset::V2).await;
        self.submit_repairs(&survey.rings[&RingId::CATALOG], orders).await?;
        Ok(Restored { has_changed: true, still_needed })
    }
}

fn leaver(record: &Record) -> Option<ServerId> {
    if let Record::Departure(server) = record { Some(server.id) } else { None }
}

fn ring_of(record: &Record) -> Option<RingId> {
    if let Record::Ring(plan) = record { Some(plan.ring) } else { None }
}

/// The ids that these layouts have removed only because they [repeat](Server::repeats) another.
fn second_ids(layouts: &[Arc<ProvenLayout>]) -> BTreeSet<ServerId> {
    let mut ids = BTreeSet::new();
    for records in layouts.iter().map(|layout| Vec::from_iter(layout.records())) {
        let is_second = |it: &Server| {
            records.iter().any(|first| matches!(first, Record::Server(first) if it.repeats(first)))
        };
        ids.extend(
            records
                .iter()
                .filter(|it| matches!(it, Record::Departure(it) if is_second(it)))
                .filter_map(leaver),
        );
    }
    ids
}

/// The records to write, the removals first. Of a record's versions, a removal counts, or else the latest.
///
/// A server that has been listed again gets its first id back only if it runs under that. Its second id is then removed.
fn lost_records(
    mut published: Directory,
    layouts: &[Arc<ProvenLayout>],
    staying: &BTreeSet<ServerId>,
    own_ids: &BTreeSet<ServerId>,
) -> Vec<Record> {
    let (versions, second_ids) = (layouts.iter().flat_map(|layout| layout.versions()), second_ids(layouts));
    let mut proven =
        Vec::from_iter(versions.filter_map(|it| Some((it.number, Record::from_metadata(&it.metadata)?))));
    proven.sort_by_cached_key(|(number, record)| {
        let turn = leaver(record).map_or(1, |it| if second_ids.contains(&it) { 2 } else { 0 });
        (turn, std::cmp::Reverse((record.key(), *number)))
    });
    let mut lost = Vec::new();
    for (_, record) in &proven {
        let is_wanted = match record {
            Record::Departure(server) => !staying.contains(&server.id),
            Record::Server(server) => {
                let is_in_use = |it: &Server| it.repeats(server) && !second_ids.contains(&it.id);
                !second_ids.contains(&server.id)
                    && (own_ids.contains(&server.id) || !published.servers.values().any(is_in_use))
            }
            _ => true,
        };
        if is_wanted && published.lacks(record) {
            published.amend(record.clone());
            lost.push(record.clone());
        }
    }
    let is_second = |it: &&Server| published.servers.values().any(|first| it.repeats(first));
    lost.extend(published.servers.values().filter(is_second).cloned().map(Record::Departure));
    lost
}
