//! The clients that are waiting for a request's outcome.

use std::collections::{BTreeMap, BTreeSet};

use keel_machine::Link;
use keel_proof::{RequestKey, Time};
use keel_wire::consensus::ReplyTo;

/// At this many waiters, each connection that has its share or more loses its older half, which mostly wait for
/// requests that were refused. A client that still waits will ask again.
const WAITERS: usize = 50_000;

/// A caller may send a request again while its first call is open. This many such calls of one connection are answered.
const CALLS_A_LINK: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    pub link: Link,
    pub reply_to: ReplyTo,
    /// Whether the client also wants our commit vote as soon as it is cast, to assemble the certificate itself.
    pub early: bool,
}

#[derive(Default)]
pub(crate) struct Waiters {
    by_request: BTreeMap<RequestKey, Vec<Waiter>>,
    by_link: BTreeMap<Link, BTreeSet<RequestKey>>,
    count: usize,
}

impl Waiters {
    pub fn add(&mut self, request: RequestKey, waiter: Waiter) {
        if self.count >= WAITERS {
            let share = self.by_link.values().map(BTreeSet::len).sum::<usize>() / self.by_link.len();
            let greedy = self.by_link.iter().filter(|(_, requests)| requests.len() >= share);
            for (link, count) in Vec::from_iter(greedy.map(|(link, requests)| (*link, requests.len()))) {
                self.drop_oldest(link, count.div_ceil(2));
            }
        }
        let waiters = self.by_request.entry(request).or_insert_with(|| Vec::with_capacity(1));
        let is_full = waiters.iter().filter(|known| known.link == waiter.link).count() >= CALLS_A_LINK;
        let is_replaced = |known: &&mut Waiter| {
            known.link == waiter.link && (is_full || known.reply_to.tag == waiter.reply_to.tag)
        };
        if let Some(known) = waiters.iter_mut().find(is_replaced) {
            *known = Waiter { early: known.early || waiter.early, ..waiter };
        } else {
            waiters.push(waiter);
            self.by_link.entry(waiter.link).or_default().insert(request);
            self.count += 1;
        }
    }

    pub fn of(&self, request: &RequestKey) -> &[Waiter] {
        self.by_request.get(request).map_or(&[], Vec::as_slice)
    }

    pub fn requests(&self) -> Vec<RequestKey> {
        self.by_request.keys().copied().collect()
    }

    pub fn take(&mut self, request: &RequestKey) -> Vec<Waiter> {
        let waiters = self.by_request.remove(request).unwrap_or_default();
        for waiter in &waiters {
            self.by_link.entry(waiter.link).and_modify(|requests| _ = requests.remove(request));
        }
        self.count -= waiters.len();
        waiters
    }

    pub fn drop_link(&mut self, link: Link) {
        self.drop_oldest(link, usize::MAX);
        self.by_link.remove(&link);
    }

    fn drop_oldest(&mut self, link: Link, count: usize) {
        let Some(requests) = self.by_link.get_mut(&link) else { return };
        for request in std::iter::from_fn(|| requests.pop_first()).take(count) {
            let waiters = self.by_request.get_mut(&request).expect("the two indexes agree");
            self.count -= waiters.extract_if(.., |waiter| waiter.link == link).count();
            if waiters.is_empty() {
                self.by_request.remove(&request);
            }
        }
    }

    pub fn drop_expired(&mut self, time: Time) {
        while let Some((&request, _)) =
            self.by_request.first_key_value().filter(|(first, _)| first.expires < time)
        {
            self.take(&request);
        }
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{Epoch, Hash, PublicKey, RequestId, RingId};
    use keel_wire::Tag;

    use super::*;

    #[test]
    fn two_calls_of_one_connection_both_wait_for_a_request_and_a_flood_of_them_is_bounded() {
        let (mut waiters, link) = (Waiters::default(), Link { number: 1, key: PublicKey([0; 32]) });
        let request = RequestKey { expires: Time(0), id: RequestId(Hash::default()) };
        let call = |tag| {
            let reply_to = ReplyTo { tag: Tag(tag), ring: RingId(1), epoch: Epoch(0), mark: None };
            Waiter { link, reply_to, early: false }
        };
        [1, 2, 1].into_iter().for_each(|tag| waiters.add(request, call(tag)));
        assert_eq!(Vec::from_iter(waiters.of(&request).iter().map(|it| it.reply_to.tag.0)), [1, 2]);
        (3..100).for_each(|tag| waiters.add(request, call(tag)));
        assert_eq!(waiters.count, CALLS_A_LINK);
        waiters.drop_link(link);
        assert_eq!(waiters.count, 0);
    }
}
