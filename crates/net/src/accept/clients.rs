//! The connections of clients, by which replies find their way back.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use keel_machine::Link;
use parking_lot::RwLock;

use super::welcoming;
use crate::Frame;
use crate::outbox::{Outbox, Pool};
use crate::wan::Path;

pub(crate) struct Clients {
    connected: RwLock<HashMap<u64, Client>>,
    most: AtomicUsize,
    pool: Arc<Pool>,
}

struct Client {
    outbox: Arc<Outbox>,
    path: Option<Path>,
}

impl Default for Clients {
    fn default() -> Self {
        Self { connected: RwLock::default(), most: AtomicUsize::new(16 * 1024), pool: Arc::default() }
    }
}

impl Clients {
    /// `None` if there is no room.
    pub(super) fn admit(&self, link: Link, path: Option<Path>) -> Option<Arc<Outbox>> {
        let mut connected = self.connected.write();
        if connected.len() >= self.most.load(Relaxed) {
            return None;
        }
        let outbox = Arc::new(welcoming(Outbox::sharing(&self.pool), path.as_ref()));
        connected.insert(link.number, Client { outbox: Arc::clone(&outbox), path });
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
