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

/// How many connections are sampled to find an account that holds too many.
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
    is_behind: bool,
}

impl Default for Clients {
    fn default() -> Self {
        Self { connected: RwLock::default(), most: AtomicUsize::new(16 * 1024), pool: Arc::default() }
    }
}

impl Clients {
    /// Adds a connection, and returns its outbox. A full table makes room, so this is `None` only if the table has no
    /// places at all.
    ///
    /// Connections cost nothing to open, so one stranger or user could otherwise take them all. So an account that holds
    /// over a third of the table's places loses one. A sponsor may well have many users, so its users count as one account
    /// only when the table is nearly full. When it is full, the largest holder loses one, whatever its share.
    ///
    /// ⚠ A share of the connections proves nothing while places are free. A crowd of honest clients is one account until a
    /// busy server has read their introductions, and each that is closed dials again.
    pub(super) fn admit(
        &self,
        link: Link,
        path: Option<Path>,
        lease: Lease,
        account: impl Fn(Link) -> Account,
    ) -> Option<Arc<Outbox>> {
        let (count, most) = (self.count(), self.most.load(Relaxed));
        if count > (most / 3).max(SAMPLE) {
            let hoard = self.largest_holder(link, count >= most / 4 * 3, &account);
            if let Some((_, oldest)) = hoard.filter(|(held, _)| held * count / SAMPLE > most / 3) {
                self.remove(oldest);
            }
        }
        let mut connected = self.connected.write();
        while connected.len() >= most {
            drop(connected);
            self.remove(self.largest_holder(link, true, &account)?.1);
            connected = self.connected.write();
        }
        let outbox = Arc::new(welcoming(Outbox::sharing(&self.pool), path.as_ref()));
        connected.insert(
            link.number,
            Client { link, _lease: lease, outbox: Arc::clone(&outbox), path, is_behind: false },
        );
        Some(outbox)
    }

    /// How many connections of a sample its largest holder has, and the one to close: the oldest of the holder's user
    /// who has the most. All unknown clients are one holder.
    fn largest_holder(
        &self,
        new: Link,
        by_sponsor: bool,
        account: impl Fn(Link) -> Account,
    ) -> Option<(usize, Link)> {
        let sample = {
            let connected = self.connected.read();
            // The table's order is random, and the sample starts further on for each new connection.
            let starts = connected.len().saturating_sub(SAMPLE).max(1);
            let start = (new.number as usize).wrapping_mul(SAMPLE) % starts;
            Vec::from_iter(connected.values().skip(start).take(SAMPLE).map(|client| client.link))
        };
        let mut held = BTreeMap::<Option<PublicKey>, BTreeMap<Option<PublicKey>, Vec<Link>>>::new();
        for link in sample {
            let user = if let Account::User(user) = account(link) { Some(user) } else { None };
            let holder = user.map(|user| if by_sponsor { user.sponsor } else { user.key });
            held.entry(holder).or_default().entry(user.map(|user| user.key)).or_default().push(link);
        }
        let counted = held.into_values().map(|users| (users.values().map(Vec::len).sum(), users));
        let (count, users) = counted.max_by_key(|(count, _)| *count)?;
        Some((count, users.into_values().max_by_key(Vec::len)?.into_iter().min()?))
    }

    pub(super) fn remove(&self, link: Link) {
        self.connected.write().remove(&link.number);
    }

    /// Notes that this connection is from a build of an earlier level than ours.
    pub(super) fn mark_behind(&self, link: Link) {
        if let Some(client) = self.connected.write().get_mut(&link.number) {
            client.is_behind = true;
        }
    }

    pub fn is_behind(&self, link: Link) -> bool {
        self.connected.read().get(&link.number).is_some_and(|client| client.is_behind)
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

#[cfg(test)]
mod tests {
    use keel_machine::admission::KnownUser;
    use tokio::sync::oneshot::{self, error::TryRecvError};

    use super::*;

    #[test]
    fn a_crowd_of_newcomers_keeps_its_connections_up_to_a_third_of_the_table() {
        let clients = Clients::default();
        clients.limit(15_000, 0);
        let connect = |number| {
            let link = Link { number, key: PublicKey([0; 32]) };
            clients.admit(link, None, oneshot::channel().0, |_| Account::Newcomers);
        };
        (0..5000).for_each(connect);
        assert_eq!(clients.count(), 5000);
        (5000..6000).for_each(connect);
        assert_eq!(clients.count(), 5001);
    }

    #[test]
    fn a_full_table_makes_room_at_the_cost_of_its_largest_holders() {
        const HONEST: u64 = 0;
        let (clients, key) = (Clients::default(), |number| PublicKey([number as u8; 32]));
        clients.limit(1000, 0);
        // None of the ten sponsors has a third. The honest user has a right in a project of one of them.
        let account = |link: Link| {
            let user = if link.number == HONEST { 255 } else { link.number % 10 };
            Account::User(KnownUser { key: key(user), sponsor: key(link.number % 10) })
        };
        let connect = |number| {
            let (lease, closed) = oneshot::channel();
            assert!(clients.admit(Link { number, key: key(number) }, None, lease, account).is_some());
            closed
        };
        let mut honest = connect(HONEST);
        (1..5000).for_each(|number| drop(connect(number)));
        assert!(clients.count() <= 1000);
        assert_eq!(honest.try_recv(), Err(TryRecvError::Empty));
    }
}
