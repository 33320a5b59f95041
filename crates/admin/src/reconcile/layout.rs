//! Rule W21: giving the catalog back the sites, servers, rings and removals that it has lost.
//!
//! A profile and each server keep the catalog's proof of such a record, so nobody's word is taken for one.

use std::collections::BTreeMap;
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

impl Operator<Remote> {
    /// Restores what this profile proves, or a primary, or one of these servers that the profile does not list. Returns
    /// whether the catalog has changed. It does nothing if the catalog cannot be read.
    pub async fn restore_layout(
        &self,
        authority: &dyn Authority,
        unlisted: &[Server],
    ) -> Result<bool, Error> {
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
            return Ok(false);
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
    /// Has the catalog write the lasting records of these layouts that it lacks. Returns whether there were any.
    pub(super) async fn restore_from(
        &self,
        authority: &dyn Authority,
        survey: &mut Survey,
        layouts: &[Arc<ProvenLayout>],
    ) -> Result<bool, Error> {
        let (catalog, mut records) = (&survey.rings[&RingId::CATALOG], Records::default());
        if layouts.is_empty()
            || !(catalog.has_quorum() && catalog.has_certified())
            || self
                .add_listing(catalog, Height(0), Key::new(ProjectId::CATALOG, LAYOUT), &mut records)
                .await
                .is_err()
        {
            return Ok(false);
        }
        let mut published =
            Directory::new((*self.directory.founding).clone()).expect("the founding was checked");
        records.all().for_each(|record| published.amend(record.clone()));
        let lost = lost_records(published.clone(), layouts);
        if lost.is_empty() {
            return Ok(false);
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
        // A catalog from an earlier release's backups raises its rules by itself.
        self.resurvey(survey, |it| it.rings[&RingId::CATALOG].committee().ruleset >= Ruleset::THIRD).await;
        self.submit_repairs(&survey.rings[&RingId::CATALOG], orders).await.map(|()| true)
    }
}

/// The records to write, the removals first. Of a record's versions, a removal counts, or else the latest.
fn lost_records(mut published: Directory, layouts: &[Arc<ProvenLayout>]) -> Vec<Record> {
    let versions = layouts.iter().flat_map(|layout| layout.versions());
    let mut proven =
        Vec::from_iter(versions.filter_map(|it| Some((it.number, Record::from_metadata(&it.metadata)?))));
    proven.sort_by_cached_key(|(number, record)| {
        (!matches!(record, Record::Departure(_)), std::cmp::Reverse((record.key(), *number)))
    });
    let mut lost = Vec::new();
    for (_, record) in proven {
        if published.lacks(&record) {
            published.amend(record.clone());
            lost.push(record);
        }
    }
    lost
}
