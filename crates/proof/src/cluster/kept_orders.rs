//! Rule O5: the orders that no restore may undo. Those change the administrators, revoke a user, or make new projects private.
//!
//! Each proves itself from the founding document on, so it does not matter who has kept it.

use std::collections::BTreeMap;

use crate::catalog::{Record, User};
use crate::{Administrators, ClusterId, Command, Directory, Document, Hash, Order, Verifier};

impl Document for Order {
    const KIND: &'static str = "order";
    const FORMAT: u32 = 1;
}

impl Administrators {
    /// Whether any two orders must share a signer.
    pub fn is_majority(&self) -> bool {
        2 * usize::from(self.threshold) > self.keys.len()
    }
}

impl Order {
    /// The users whom this order revokes.
    pub fn revoked(&self) -> impl Iterator<Item = &User> {
        let records = if let Command::Publish(records) = &self.command { &records[..] } else { &[] };
        records.iter().filter_map(|(_, record)| match record {
            Record::User(user) if user.revoked => Some(user),
            _ => None,
        })
    }

    /// Whether this order says if new projects are private. One that ends that is kept too, or a recovery would undo it.
    pub fn sets_privacy(&self) -> bool {
        let Command::Publish(records) = &self.command else { return false };
        records.iter().any(|(_, record)| matches!(record, Record::PrivateByDefault(_)))
    }

    /// Whether a recovery that finds this order lost gives it again.
    pub fn is_repeated(&self) -> bool {
        self.revoked().next().is_some() || self.sets_privacy()
    }

    /// Whether signers and servers keep this order.
    pub fn is_kept(&self) -> bool {
        self.appointed().is_some() || self.is_repeated()
    }

    /// Which change of administrators this is, counted from 1.
    pub fn generation(&self) -> Option<u64> {
        self.appointed().map(|(replaces, _)| replaces.count())
    }
}

/// The changes of administrators that have all their signatures. Two may end one appointment, if one of them was abandoned
/// or lost.
pub struct Rotations {
    cluster: ClusterId,
    founders: Administrators,
    verifier: Verifier,
    by_digest: BTreeMap<Hash, Order>,
}

impl Rotations {
    /// Those that the directory knows, and those among these orders.
    pub fn new<'a>(directory: &Directory, orders: impl IntoIterator<Item = &'a Order>) -> Self {
        let mut rotations = Self {
            cluster: directory.cluster,
            founders: directory.founding.administrators.clone(),
            verifier: Verifier::default(),
            by_digest: directory.all_rotations().map(|it| (it.digest(), it)).collect(),
        };
        let mut candidates = Vec::from_iter(orders.into_iter().filter(|it| it.appointed().is_some()));
        // Anyone can pad an order with signatures.
        candidates.sort_by_key(|it| (it.generation(), it.signatures.len()));
        for order in candidates {
            if !rotations.by_digest.contains_key(&order.digest()) && rotations.is_confirmed(order) {
                rotations.by_digest.insert(order.digest(), order.clone());
            }
        }
        rotations
    }

    fn is_confirmed(&self, order: &Order) -> bool {
        let Some((replaces, successors)) = order.appointed() else { return false };
        let previous = order.appointment.and_then(|it| self.by_digest.get(&it)?.generation());
        replaces.count() == previous.unwrap_or(0) + 1
            && self.is_signed(order)
            && self.verifier.order(self.cluster, successors, order).is_ok()
    }

    /// Whether a threshold of the administrators whom the order names have signed it. They may be retired.
    pub fn is_signed(&self, order: &Order) -> bool {
        self.named_by(order).is_some_and(|it| self.verifier.order(self.cluster, it, order).is_ok())
    }

    /// Whether any of them has. More may have signed another copy.
    pub fn is_begun(&self, order: &Order) -> bool {
        let any_one = self.named_by(order).map(|it| Administrators { threshold: 1, ..it.clone() });
        any_one.is_some_and(|it| self.verifier.order(self.cluster, &it, order).is_ok())
    }

    fn named_by(&self, order: &Order) -> Option<&Administrators> {
        match order.appointment {
            None => Some(&self.founders),
            Some(digest) => self.by_digest.get(&digest).and_then(Order::appointed).map(|(_, it)| it),
        }
    }

    pub fn ending(&self, appointment: Option<Hash>) -> impl Iterator<Item = &Order> {
        self.by_digest.values().filter(move |it| it.appointment == appointment)
    }

    /// Whether `later` is this appointment, or has succeeded it.
    pub fn leads_to(&self, appointment: Option<Hash>, later: Option<Hash>) -> bool {
        let previous = |it: &Option<Hash>| Some(self.by_digest.get(it.as_ref()?)?.appointment);
        std::iter::successors(Some(later), previous).any(|it| it == appointment)
    }
}
