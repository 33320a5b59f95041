//! Rule O5: leaving revocations with the servers, and taking the union of what they and the signers have kept.

use std::collections::BTreeMap;

use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::{Epoch, EpochChain, Hash, Order, RingId, Rotations, Time};
use keel_wire::reply::Reply;

use crate::{Operator, Question, Transport};

impl<T: Transport> Operator<T> {
    /// Has every server that answers keep this order, if a recovery would repeat it.
    pub(crate) async fn leave_with_servers(&self, order: &Order) {
        if order.is_repeated() {
            let servers = Vec::from_iter(self.directory.servers.keys().copied());
            self.ask_each(&servers, &Question::Keep(order.clone().into())).await;
        }
    }

    /// Each server's changes of administrators, and its other orders from this date on. None is verified.
    pub(crate) async fn kept_by_servers(&self, date: Time) -> Vec<Vec<Order>> {
        let servers = Vec::from_iter(self.directory.servers.keys().copied());
        let asker = (self.directory.level() >= keel_proof::Ruleset::V4).then(|| self.transport.delegation());
        let question = Question::Kept(date, asker);
        let replies = self.ask_each(&servers, &question).await.into_iter();
        replies
            .filter_map(|(_, heard)| match heard.reply {
                Reply::KeptOrders(orders) => Some(orders),
                _ => None,
            })
            .collect()
    }

    /// The directory's changes of administrators, and the later ones that any server or the signers have kept.
    ///
    /// Of two that end one appointment, one was abandoned or forged. The word of an honest server then decides, or else the
    /// signers' own files, and then the later date.
    pub async fn latest_rotations(&self, own: &[Order]) -> Vec<Order> {
        let shown = self.kept_by_servers(Time(u64::MAX)).await;
        let known = Rotations::new(&self.directory, shown.iter().flatten().chain(own));
        let faults = self.directory.newest_committee(RingId::CATALOG).map_or(1, |it| it.faults());
        let rank = |order: &&Order| {
            let has_it = |orders: &[Order]| orders.iter().any(|it| it.digest() == order.digest());
            (shown.iter().filter(|it| has_it(it)).count() > faults, has_it(own), order.planned)
        };
        let mut rotations = Vec::from_iter(self.directory.rotations.values().cloned());
        while let Some(next) = known.ending(rotations.last().map(Order::digest)).max_by_key(rank) {
            rotations.push(next.clone());
        }
        rotations
    }

    /// The signers' own orders, and those that this catalog may have lost and some server has kept. Each has all its
    /// signatures, and the oldest is first.
    pub async fn signed_orders(&self, own: &[Order], catalog: &EpochChain) -> Vec<Order> {
        let losses = losses(catalog);
        // An order applies within a day of its date.
        let earliest = losses.iter().map(|(time, _)| *time).min().unwrap_or(Time(u64::MAX));
        let shown = self.kept_by_servers(earliest - ORDER_LIFETIME).await.concat();
        let known = Rotations::new(&self.directory, shown.iter().chain(own));
        // ⚠ Whoever steals retired keys can sign a revocation under their appointment, with any date.
        let may_be_lost = |order: &&Order| {
            losses.iter().any(|(_, in_office)| known.leads_to(*in_office, order.appointment))
        };
        let mut signed = BTreeMap::new();
        let kept = shown.iter().filter(|order| order.is_repeated()).filter(may_be_lost);
        for order in own.iter().chain(kept) {
            let place = (order.planned, order.digest());
            if !signed.contains_key(&place) && known.is_signed(order) {
                signed.insert(place, order.clone());
            }
        }
        signed.into_values().collect()
    }
}

/// For each recovery that may have lost saves: the time that it went back to, and the appointment that the ring had then.
fn losses(chain: &EpochChain) -> Vec<(Time, Option<Hash>)> {
    let mut losses = Vec::new();
    for (change, next) in chain.since(Epoch(0)).iter().zip(&chain.committees()[1..]) {
        if change.recovery_order().is_some() && next.is_provisional {
            let last = change.last_header();
            losses.push((last.time, chain.committee_at(last.epoch).unwrap_or(next).appointment));
        }
    }
    losses
}
