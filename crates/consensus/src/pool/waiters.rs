//! The clients that are waiting for a request's outcome.

use std::collections::{BTreeMap, BTreeSet};

use keel_machine::Link;
use keel_proof::{RequestKey, Time};
use keel_wire::consensus::ReplyTo;

/// At this many waiters, those of the connection with the most are dropped. That client will ask again.
const WAITERS: usize = 50_000;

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
        if self.count >= WAITERS
            && let Some((&greediest, _)) = self.by_link.iter().max_by_key(|(_, requests)| requests.len())
        {
            self.drop_link(greediest);
        }
        let waiters = self.by_request.entry(request).or_insert_with(|| Vec::with_capacity(1));
        if let Some(known) = waiters.iter_mut().find(|known| known.link == waiter.link) {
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
        for request in self.by_link.remove(&link).unwrap_or_default() {
            let waiters = self.by_request.get_mut(&request).expect("the two indexes agree");
            waiters.retain(|waiter| waiter.link != link);
            if waiters.is_empty() {
                self.by_request.remove(&request);
            }
            self.count -= 1;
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
