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

impl Operator<Remote> {
    /// Restores what this profile proves, or a primary, or one of these servers that the profile does not list. It
    /// does nothing if the catalog cannot be read.
    pub async fn restore_layout(
        &self,
        authority: &dyn Authority,
        unlisted: &[Server],
    ) -> Result<Restored, Error> {
        let (known, own) = (self.directory.digest_of_ids(), self.directory.layouts());
        let of_unlisted =
            unlisted.iter().map(|it| self.layouts_of(known, move |ask| self.ask_unlisted(it, ask)));
        let mut layouts = [own, &join_all(of_unlisted).await.concat()].concat();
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
            let shown = join_all(self.directory.primaries().map(|server| of(server.id))).await.concat();
            layouts.extend(shown.into_iter().filter(|layout| layout.as_of().0 < loss.epoch));
        }
        if !layouts.iter().flat_map(|layout| layout.records()).any(|record| record.is_lasting()) {
            return Ok(Restored::default());
        }
        self.restore_from(authority, &mut self.survey().await, &layouts).await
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
                && survey.rings.values().any(|ring| ring.needs_copy_of(server));
            published.servers.contains_key(&server) && (survey.seats_of(server) > 0 || has_a_copy)
        };
        let proven = layouts.iter().flat_map(|layout| layout.records());
        let still_needed =
            BTreeSet::from_iter(proven.filter_map(|it| leaver(&it)).filter(|it| is_needed(survey, *it)));
        let lost = lost_records(published.clone(), layouts, &still_needed);
        if lost.is_empty() {
            return Ok(Restored { has_changed: false, still_needed });
        }
        // The catalog has lost the names of those rings' projects too. A provisional one has yet to read every ring.
        let rings =
            lost.iter().filter_map(|it| if let Record::Ring(plan) = it { Some(plan.ring) } else { None });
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
            .any(|it| published.servers.contains_key(&it) && survey.seats_of(it) > 0)
        {
            return Err(Error::Changed("layout/servers".into()));
        }
        // A catalog from an earlier release's backups raises its rules by itself.
        self.resurvey(survey, |it| it.rings[&RingId::CATALOG].committee().ruleset >= Ruleset::THIRD).await;
        self.submit_repairs(&survey.rings[&RingId::CATALOG], orders).await?;
        Ok(Restored { has_changed: true, still_needed })
    }
}

fn leaver(record: &Record) -> Option<ServerId> {
    if let Record::Departure(server) = record { Some(server.id) } else { None }
}

/// The records to write, the removals first. Of a record's versions, a removal counts, or else the latest.
fn lost_records(
    mut published: Directory,
    layouts: &[Arc<ProvenLayout>],
    staying: &BTreeSet<ServerId>,
) -> Vec<Record> {
    let versions = layouts.iter().flat_map(|layout| layout.versions());
    let mut proven =
        Vec::from_iter(versions.filter_map(|it| Some((it.number, Record::from_metadata(&it.metadata)?))));
    proven.sort_by_cached_key(|(number, record)| {
        (!matches!(record, Record::Departure(_)), std::cmp::Reverse((record.key(), *number)))
    });
    let mut lost = Vec::new();
    for (_, record) in proven {
        if published.lacks(&record) && leaver(&record).is_none_or(|it| !staying.contains(&it)) {
            published.amend(record.clone());
            lost.push(record);
        }
    }
    lost
}
