//! The accounts that peers' messages are charged to, and how much processor time each account may use.
//!
//! Servers and known users have no fixed limit. They share each part's thread fairly, so a heavy user who is alone
//! can have all of it. Anyone can make new keys and connections, so all unknown clients share three limited
//! accounts.
//!
//! A project's owner can give rights to any number of keys. So users are grouped by their project's founder, whom
//! the administrators enrolled, and a shared resource is divided first among groups and then within each group.
//! A client that connects with the key of an administrator or of a primary is a known user from its handshake on.
//! A key has one account, however many founders have given it a right. A revoked key has none.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::{Directory, PublicKey, ServerId};

use crate::flow::{BanList, RateLimit};
use crate::peer::KnownUser;
use crate::{Instant, Link, Peer};

/// The processor time a second that a limited account may use, normally and while it is throttled.
const ALLOWANCE: Duration = Duration::from_millis(200);
const THROTTLED_ALLOWANCE: Duration = Duration::from_millis(10);
const BURST_MS: u64 = 500;

/// How long a peer stays throttled after an offence. A throttled member still has enough time to vote in a quiet
/// ring.
const THROTTLE: Duration = Duration::from_secs(10);

/// How many offences a second a server may commit without being throttled. A ring with more than f liars can make
/// honest servers disagree on what is valid, a few times a second. That must not slow those servers in their other
/// rings.
const TOLERATED_OFFENCES: u64 = 100;

/// The processor time that a connection may use as a newcomer: enough to look up a project and to show a right in
/// it.
const NEWCOMER_BUDGET: Duration = Duration::from_millis(2);

/// At least this many of the most recently active connection keys are remembered with their users, so that a client
/// that reconnects is recognised at once.
const KNOWN_KEYS: usize = 16 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Account {
    Server(ServerId),
    /// Charged for every connection that shows this user's delegation. A connection that several users share is
    /// charged to the first of them.
    User(KnownUser),
    /// The cheap messages of unknown connections that have cost little so far. With this separate account, the
    /// first messages of a real user do not wait behind a flood from strangers.
    Newcomers,
    /// All other messages of clients that are not known users.
    Strangers,
    /// Clients' connections that lately sent something invalid.
    Offenders,
}

impl Account {
    /// The account that stands for this account's group. All users of one sponsor form a group, which gets one fair
    /// share. Any other account is a group by itself.
    pub fn group(self) -> Self {
        match self {
            Self::User(user) => Self::User(KnownUser::alone(user.sponsor)),
            other => other,
        }
    }
}

/// An open connection of a client.
#[derive(Default)]
struct Connection {
    /// Kept for as long as the connection is open, however many other keys come and go.
    user: Option<KnownUser>,
    /// The last other user that it has shown, who is charged for it if `user` is revoked.
    next_user: Option<KnownUser>,
    used_as_newcomer: Duration,
}

#[derive(Default)]
pub(super) struct Accounts {
    /// The keys of the administrators and the primaries.
    listed: BTreeSet<PublicKey>,
    /// The keys that the catalog has revoked. They are kept, since a ring that has not heard of that yet still
    /// recognises them.
    revoked: BTreeSet<PublicKey>,
    /// The user behind each connection key. When `users` is full, it replaces `earlier_users` and starts empty.
    users: BTreeMap<PublicKey, KnownUser>,
    earlier_users: BTreeMap<PublicKey, KnownUser>,
    /// Ordered by the connection's key first, so that those which share one can be found.
    open: BTreeMap<(PublicKey, u64), Connection>,
    /// The one account of each user who has open connections, and their number. It is that of the first of them.
    connected: BTreeMap<PublicKey, (KnownUser, usize)>,
    offences: BTreeMap<ServerId, RateLimit<BURST_MS>>,
    throttled: BanList<Peer>,
    limits: BTreeMap<Account, RateLimit<BURST_MS>>,
}

impl Accounts {
    pub fn set_directory(&mut self, directory: &Directory) {
        let primaries = directory.primaries().map(|server| server.identity);
        let listed = directory.administrators.keys.iter().copied().chain(primaries).collect();
        let before = std::mem::replace(&mut self.listed, listed);
        // A revoked key is recognised for as long as it is listed, so it may have an account still.
        let unlisted = before.difference(&self.listed).filter(|key| self.revoked.contains(key));
        self.revoke(&Vec::from_iter(unlisted.copied()));
    }

    pub fn of(&self, now: Instant, peer: Peer) -> Account {
        match peer {
            Peer::Server(server) => Account::Server(server),
            Peer::Client(_) if self.throttled.contains(now, peer) => Account::Offenders,
            Peer::Client(link) => match self.user_of(link) {
                Some(user) => Account::User(user),
                None if self
                    .open
                    .get(&by_key(link))
                    .is_none_or(|connection| connection.used_as_newcomer < NEWCOMER_BUDGET) =>
                {
                    Account::Newcomers
                }
                None => Account::Strangers,
            },
        }
    }

    fn user_of(&self, link: Link) -> Option<KnownUser> {
        if self.listed.contains(&link.key) {
            return Some(KnownUser::alone(link.key));
        }
        let remembered = || {
            let user = self.users.get(&link.key).or_else(|| self.earlier_users.get(&link.key))?;
            Some(self.connected.get(&user.key).map_or(*user, |(user, _)| *user))
        };
        self.open.get(&by_key(link)).and_then(|connection| connection.user).or_else(remembered)
    }

    pub fn recognise(&mut self, link: Link, user: KnownUser) {
        // An administrator stays one even if her key is revoked as a user's.
        let is_revoked = self.revoked.contains(&user.key) && !self.listed.contains(&user.key);
        if is_revoked || self.listed.contains(&link.key) {
            return;
        }
        let (shown, user) = (user, self.user_of(link).unwrap_or(user));
        if shown.key != user.key {
            self.open.entry(by_key(link)).and_modify(|connection| connection.next_user = Some(shown));
        }
        self.assign(link, user);
        if !self.users.contains_key(&link.key) {
            // The other connections with this key are now the user's too, even if they never complete a message.
            let others = self.open.range((link.key, 0)..=(link.key, u64::MAX));
            for link in Vec::from_iter(others.map(|(&(key, number), _)| Link { number, key })) {
                self.assign(link, user);
            }
        }
        if self.users.len() >= KNOWN_KEYS {
            self.earlier_users = std::mem::take(&mut self.users);
        }
        self.users.entry(link.key).or_insert(user);
    }

    /// Takes these users' accounts away. Their connections stay open, as those of unknown clients. One that another
    /// user has shared passes to that user, whose saves would otherwise wait among the revoked user's flood.
    pub fn revoke(&mut self, keys: &[PublicKey]) {
        if keys.is_empty() {
            return;
        }
        self.revoked.extend(keys);
        let is_revoked = |user: &KnownUser| self.revoked.contains(&user.key);
        self.users.retain(|_, user| !is_revoked(user));
        self.earlier_users.retain(|_, user| !is_revoked(user));
        self.connected.retain(|_, (user, _)| !is_revoked(user));
        let mut shared = Vec::new();
        for (&(key, number), connection) in &mut self.open {
            if connection.user.take_if(|user| is_revoked(user)).is_some() {
                shared.extend(connection.next_user.take().map(|user| (Link { number, key }, user)));
            }
        }
        shared.into_iter().for_each(|(link, user)| self.recognise(link, user));
    }

    /// Gives an open connection its user, unless it has one.
    fn assign(&mut self, link: Link, user: KnownUser) {
        if let Some(connection) =
            self.open.get_mut(&by_key(link)).filter(|connection| connection.user.is_none())
        {
            let (first, connections) = self.connected.entry(user.key).or_insert((user, 0));
            *connections += 1;
            connection.user = Some(*first);
        }
    }

    /// Records that a connection is open. A closed connection may still be charged or blamed afterwards, but only
    /// open ones have an entry, so nothing leaks.
    pub fn heard(&mut self, link: Link) {
        if self.open.entry(by_key(link)).or_default().user.is_none()
            && !self.listed.contains(&link.key)
            && let Some(user) = self.user_of(link)
        {
            self.assign(link, user);
        }
    }

    pub fn gone(&mut self, link: Link) {
        if let Some(user) = self.open.remove(&by_key(link)).and_then(|connection| connection.user)
            && let Entry::Occupied(mut connected) = self.connected.entry(user.key)
        {
            connected.get_mut().1 -= 1;
            if connected.get().1 == 0 {
                connected.remove();
            }
        }
        self.throttled.lift(Peer::Client(link));
    }

    pub fn note_offence(&mut self, now: Instant, peer: Peer) {
        let is_too_much = match peer {
            Peer::Client(link) => self.open.contains_key(&by_key(link)),
            Peer::Server(server) => {
                let offences = self.offences.entry(server).or_default();
                let is_tolerated = offences.is_open(now);
                offences.spend(now, is_tolerated.into(), TOLERATED_OFFENCES);
                !is_tolerated
            }
        };
        if is_too_much {
            self.throttled.ban(now, peer, THROTTLE);
        }
    }

    /// The processor time a second that the account may use, or `None` if it has no limit.
    pub fn allowance(&self, now: Instant, account: Account) -> Option<Duration> {
        match account {
            Account::Server(server) => {
                self.throttled.contains(now, Peer::Server(server)).then_some(THROTTLED_ALLOWANCE)
            }
            Account::User(_) => None,
            Account::Newcomers | Account::Strangers => Some(ALLOWANCE),
            Account::Offenders => Some(THROTTLED_ALLOWANCE),
        }
    }

    pub fn charge(&mut self, now: Instant, peer: Peer, account: Account, cost: Duration) {
        if let (Peer::Client(link), Account::Newcomers) = (peer, account) {
            // This message made its sender a known user. Do not charge the newcomers' account, or many users who
            // connect at once would have to wait for its allowance.
            if self.user_of(link).is_some() {
                return;
            }
            self.open.entry(by_key(link)).and_modify(|connection| connection.used_as_newcomer += cost);
        }
        if let Some(allowance) = self.allowance(now, account) {
            self.spend(now, account, cost, allowance);
        }
    }

    /// Charges for work that a message causes later. The fair sharing of a thread does not see such work, so even
    /// servers and known users have a limit on it.
    pub fn charge_deferred(&mut self, now: Instant, account: Account, work: Duration) {
        if self.limits.len() > KNOWN_KEYS {
            self.limits.retain(|_, limit| !limit.is_open(now));
        }
        self.spend(now, account, work, self.allowance(now, account).unwrap_or(ALLOWANCE));
    }

    fn spend(&mut self, now: Instant, account: Account, cost: Duration, allowance: Duration) {
        self.limits.entry(account).or_default().spend(
            now,
            cost.as_nanos() as u64,
            allowance.as_nanos() as u64,
        );
    }

    pub fn opens(&self, account: Account) -> Instant {
        self.limits.get(&account).map(RateLimit::opens).unwrap_or_default()
    }
}

fn by_key(link: Link) -> (PublicKey, u64) {
    (link.key, link.number)
}
