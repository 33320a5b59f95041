//! The table of clients' connections, through which replies are sent.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use keel_machine::Link;
use keel_machine::admission::Account;
use keel_proof::PublicKey;
use parking_lot::RwLock;

use super::connection::{Lease, welcoming};
use crate::Frame;
use crate::outbox::{Outbox, Pool};
use crate::wan::Path;

/// Above this many connections, or a third of the limit, an account that holds a large part of them starts to lose
/// them.
const CROWD: usize = 2048;
/// How many connections are sampled to find such an account.
const SAMPLE: usize = 32;

pub(crate) struct Clients {
    connected: RwLock<HashMap<u64, Client>>,
    most: AtomicUsize,
    pool: Arc<Pool>,
}

struct Client {
    link: Link,
    _lease: Lease,
    outbox: Arc<Outbox>,
    path: Option<Path>,
}

impl Default for Clients {
    fn default() -> Self {
        Self { connected: RwLock::default(), most: AtomicUsize::new(16 * 1024), pool: Arc::default() }
    }
}

impl Clients {
    /// If there are many connections, and one account holds over a third of a sample, closes that account's oldest
    /// in the sample.
    ///
    /// Connections cost nothing to open, so one stranger or user could otherwise take them all. A sponsor may well
    /// have many users, so its users count as one account only when the table is nearly full.
    pub(super) fn displace_a_hoarder(&self, new: Link, account: impl Fn(Link) -> Account) {
        let (sample, is_nearly_full) = {
            let connected = self.connected.read();
            if connected.len() <= CROWD.min(self.most.load(Relaxed) / 3).max(SAMPLE) {
                return;
            }
            // The table's order is random, and the sample starts further on for each new connection.
            let start = (new.number as usize).wrapping_mul(SAMPLE) % (connected.len() - SAMPLE);
            let sample =
                Vec::from_iter(connected.values().skip(start).take(SAMPLE).map(|client| client.link));
            (sample, connected.len() >= self.most.load(Relaxed) / 4 * 3)
        };
        let mut held = BTreeMap::<Option<PublicKey>, Vec<Link>>::new();
        for link in sample {
            let holder = match account(link) {
                Account::User(user) => Some(if is_nearly_full { user.sponsor } else { user.key }),
                _ => None,
            };
            held.entry(holder).or_default().push(link);
        }
        let hoard = held.into_values().max_by_key(Vec::len).filter(|links| links.len() > SAMPLE / 3);
        if let Some(oldest) = hoard.into_iter().flatten().min() {
            self.remove(oldest);
        }
    }

    /// Adds a connection, and returns its outbox. `None` if the table is full.
    pub(super) fn admit(&self, link: Link, path: Option<Path>, lease: Lease) -> Option<Arc<Outbox>> {
        let mut connected = self.connected.write();
        if connected.len() >= self.most.load(Relaxed) {
            return None;
        }
        let outbox = Arc::new(welcoming(Outbox::sharing(&self.pool), path.as_ref()));
        connected.insert(link.number, Client { link, _lease: lease, outbox: Arc::clone(&outbox), path });
        Some(outbox)
    }

    pub(super) fn remove(&self, link: Link) {
        self.connected.write().remove(&link.number);
    }

    pub fn send(&self, to: Link, frame: Frame) -> bool {
        self.connected.read().get(&to.number).is_some_and(|client| {
            let due = client
                .path
                .as_ref()
                .map_or_else(|| Some(Instant::now()), |path| path.arrival_of_reply(frame.size()));
            due.is_some_and(|due| client.outbox.push(frame, due))
        })
    }

    pub fn limit(&self, most: usize, reply_bytes: usize) {
        self.most.store(most, Relaxed);
        self.pool.limit(reply_bytes);
    }

    pub fn count(&self) -> usize {
        self.connected.read().len()
    }
}
