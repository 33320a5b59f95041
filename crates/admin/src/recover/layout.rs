//! Telling the survivors of the servers that were added while they were away. They would refuse those servers' links,
//! and the catalog that lists them may be the very ring that has stopped.

use std::collections::BTreeSet;

use keel_proof::catalog::Record;
use keel_proof::{Command, ServerId, VersionNumber};

use super::Recovery;
use crate::{Authority, Error, Operator, Transport};

impl<T: Transport> Operator<T> {
    /// It takes an order. If the catalog's proof were enough, anyone with the keys of one of its past epochs could give a
    /// server a false layout.
    pub(super) async fn hand_out_layout(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
    ) -> Result<(), Error> {
        let mut orders = Vec::new();
        for introduction in self.directory.introductions() {
            orders.push(self.renewed(authority, introduction)?);
        }
        let unknown =
            self.unknown_members(plans).await.into_iter().filter_map(|id| self.directory.servers.get(&id));
        let listed =
            unknown.filter(|server| !self.directory.is_unpublished(&Record::Server((*server).clone())));
        let (sites, servers): (BTreeSet<_>, Vec<_>) =
            listed.map(|it| (it.site, Record::Server(it.clone()))).unzip();
        let is_founded = |id| self.directory.founding.sites.iter().any(|site| site.id == id);
        let sites = self.directory.sites.values().filter(|it| sites.contains(&it.id) && !is_founded(it.id));
        // A server refuses an order that differs from a record which it has, so each record has its own.
        let records = sites.cloned().map(Record::Site).chain(servers);
        orders.extend(
            self.proven_orders(authority, records.map(|it| Command::Publish(vec![(VersionNumber(0), it)])))?,
        );
        for order in &orders {
            _ = self.send_introduction(order).await;
        }
        Ok(())
    }

    /// The next members that some holder of their ring does not know.
    async fn unknown_members(&self, plans: &[Recovery]) -> BTreeSet<ServerId> {
        let is_founder =
            |id: &ServerId| self.directory.founding.servers.iter().any(|server| server.id == *id);
        let next = plans.iter().flat_map(|plan| plan.reserved().unwrap_or(&plan.next).servers());
        let mut added = BTreeSet::from_iter(next.filter(|server| !is_founder(server)));
        if !added.is_empty() {
            let holders = BTreeSet::from_iter(plans.iter().flat_map(Recovery::holders));
            let holdings = self.holdings(&Vec::from_iter(holders)).await;
            added.retain(|server| holdings.values().any(|(held, _)| !held.primaries.contains(server)));
        }
        added
    }
}
