//! Rule O5: the changes of administrators, revocations and orders on privacy that this server has seen. It shows them to a recovery, which
//! may find a catalog that has lost them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use keel_machine::{Action, Context, Notice};
use keel_proof::{Directory, Hash, Order, PublicKey, Time};
use keel_wire::FRAME_BYTES;

/// Room for over 10,000 revocations.
const ANSWER_BYTES: usize = FRAME_BYTES / 4 * 3;

#[derive(Default)]
pub struct KeptOrders(BTreeMap<Hash, Order>);

impl KeptOrders {
    pub fn new(orders: Vec<Order>) -> Self {
        Self(orders.into_iter().map(|order| (order.digest(), order)).collect())
    }

    /// Keeps this order, if a recovery would repeat it and it is by the administrators in office.
    pub fn keep_if_repeated(&mut self, context: &Context, order: &Order, out: &mut Vec<Action>) {
        let Context { verifier, directory, .. } = context;
        if order.is_repeated()
            && order.appointment == directory.appointment()
            && verifier.order(directory.cluster, &directory.administrators, order).is_ok()
        {
            self.keep(order, out);
        }
    }

    /// The directory's own file does not only grow, since an operator may replace it.
    pub fn keep_rotations(&mut self, directory: &Directory, out: &mut Vec<Action>) {
        directory.rotations.values().for_each(|order| self.keep(order, out));
    }

    fn keep(&mut self, order: &Order, out: &mut Vec<Action>) {
        if let Entry::Vacant(entry) = self.0.entry(order.digest()) {
            out.push(Action::Notice(Notice::Kept(Box::new(entry.insert(order.clone()).clone()))));
        }
    }

    /// Whether the latest change of administrators names this key. The catalog may have lost it.
    pub fn appoint(&self, key: &PublicKey) -> bool {
        let changes = self.0.values().filter_map(|order| Some((order.planned, order.appointed()?.1)));
        changes.max_by_key(|(date, _)| *date).is_some_and(|(_, appointed)| appointed.keys.contains(key))
    }

    /// The changes of administrators, and then any other orders from this date on, the latest first.
    pub fn since(&self, directory: &Directory, date: Option<Time>) -> Vec<Order> {
        let unkept = directory.rotations.values().filter(|it| !self.0.contains_key(&it.digest()));
        let mut orders = Vec::from_iter(self.0.values().chain(unkept));
        orders.retain(|it| it.appointed().is_some() || date.is_some_and(|date| it.planned >= date));
        orders.sort_by_key(|it| std::cmp::Reverse((it.appointed().is_some(), it.planned)));
        let (mut shown, mut bytes) = (Vec::new(), 0);
        for order in orders {
            bytes += keel_proof::encode(order).len();
            if bytes > ANSWER_BYTES {
                break;
            }
            shown.push(order.clone());
        }
        shown
    }
}
