//! Admission: the check that every message from the network passes before any signature is checked or any part sees
//! the message.
//!
//! - `table` says who may send each kind of message, how large it may be, and whether it must answer a request of
//!   ours.
//! - `accounts` says which account is charged for a message, and when that account's next message may be read.
//!
//! Admission learns by observing the parts' actions: the requests that they send, the epochs that they certify, the
//! users that they recognise or find revoked, and the peers that they report. It may learn of an epoch later than the
//! consensus part does. So it refuses only what it knows to be wrong, and consensus still checks membership before it
//! counts a vote.

mod accounts;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_proof::{Directory, EpochChain, Invalid, PublicKey, RingId, Role, ServerId};
use keel_wire::Message;

pub use self::accounts::Account;
use self::accounts::Accounts;
use self::table::{Row, Sender, Topic};
pub use crate::peer::KnownUser;
use crate::{Action, Event, Instant, Link, Notice, Peer};

/// How long after a request its answers are admitted. By then every part has given up waiting.
const ANSWER_TIME: Duration = Duration::from_secs(60);

/// The processor time that it takes to receive, decode and queue a message, with some to spare.
const PER_MESSAGE: Duration = Duration::from_micros(10);
const PER_BYTE: Duration = Duration::from_nanos(5);

/// The extra charge for a [rationed](Row::is_rationed) message. It limits a sponsor, and all her users together, to 100 kB a second at each
/// server, which is about 3,000 changed rights.
const PER_RATIONED_BYTE: Duration = Duration::from_micros(2);

/// The most that one message is charged for its handling. That is timed by the clock, which goes on while the process
/// is paused or its disk hangs, and no sender may be made to pay for those.
pub const LONGEST_HANDLING: Duration = Duration::from_millis(100);

/// The largest message that can be charged to [`Account::Newcomers`].
const CHEAP_BYTES: usize = 8 * 1024;

/// Whether this kind of message waits among the strangers' unless its connection already has a known user.
pub fn is_costly(message: &Message) -> bool {
    !Row::of(message).deferred_work.is_zero()
}

pub struct Admission {
    directory: Arc<Directory>,
    epoch_chains: BTreeMap<RingId, EpochChain>,
    /// For each server and topic that we have asked about, until when answers are admitted.
    expected: BTreeMap<(ServerId, Topic), Instant>,
    accounts: Accounts,
}

/// Why a message was not admitted.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    /// No honest peer sends this. The caller reports it as a [`Notice::Misbehaved`], which counts against the peer.
    Offence(Invalid),
    /// An honest server may send this if it is behind or ahead of us, or if we have restarted since we asked.
    Unexpected,
}

impl Admission {
    pub fn new(directory: Arc<Directory>) -> Self {
        let mut accounts = Accounts::default();
        accounts.set_directory(&directory);
        Self { directory, epoch_chains: BTreeMap::new(), expected: BTreeMap::new(), accounts }
    }

    /// The account that is charged for this peer's connection, and for its frames until they are decoded.
    pub fn account(&self, now: Instant, peer: Peer) -> Account {
        self.accounts.of(now, peer)
    }

    /// The account that is charged for this message.
    pub fn payer(&self, now: Instant, peer: Peer, message: &Message, bytes: usize) -> Account {
        match self.account(now, peer) {
            Account::Newcomers if bytes > CHEAP_BYTES || is_costly(message) => Account::Strangers,
            // An owner can make any number of keys, so they share one ration. They cannot use up the sponsor's own.
            Account::User(user) if user.key != user.sponsor && Row::of(message).is_rationed => {
                Account::User(KnownUser { key: PublicKey([0; 32]), ..user })
            }
            account => account,
        }
    }

    /// The earliest time at which the account's next message may be read.
    pub fn opens(&self, account: Account) -> Instant {
        self.accounts.opens(account)
    }

    /// Whether the account has a limit on processor time. If so, the driver must time its messages, and
    /// [charge](Self::charge) for them.
    pub fn is_limited(&self, now: Instant, account: Account) -> bool {
        self.accounts.allowance(now, account).is_some()
    }

    /// Charges the account for receiving a message of this many bytes, and judges the message by the table.
    pub fn admit(
        &mut self,
        now: Instant,
        (from, account): (Peer, Account),
        message: &Message,
        bytes: usize,
    ) -> Result<(), Refusal> {
        let row = Row::of(message);
        match from {
            Peer::Client(link) => {
                self.accounts.heard(link);
                self.charge(now, (from, account), row.deferred_work);
                if row.is_rationed && matches!(account, Account::User(_)) {
                    self.accounts.charge_deferred(now, account, PER_RATIONED_BYTE * bytes as u32);
                }
            }
            Peer::Server(_) => self.accounts.charge_deferred(now, account, row.deferred_work),
        }
        self.charge(now, (from, account), PER_MESSAGE + PER_BYTE * bytes as u32);
        self.check_sender(from, row.sender)?;
        if bytes > row.most_bytes {
            return Err(Refusal::Offence(Invalid::Malformed("a message is too large for its kind")));
        }
        match (from, row.answers) {
            (Peer::Server(server), Some(topic)) if !self.expects(now, server, topic) => {
                Err(Refusal::Unexpected)
            }
            _ => Ok(()),
        }
    }

    /// Charges the account for the processor time that a part spent on an admitted message.
    pub fn charge(&mut self, now: Instant, (from, account): (Peer, Account), cost: Duration) {
        self.accounts.charge(now, from, account, cost.min(LONGEST_HANDLING));
    }

    /// Records a new connection. It counts as its user's from now on, even if it never completes a message.
    pub fn opened(&mut self, link: Link) {
        self.accounts.heard(link);
    }

    pub fn gone(&mut self, link: Link) {
        self.accounts.gone(link);
    }

    /// Whether the action must be shown to [`Self::observe`]. False only if that would ignore the action.
    pub fn is_concerned_by(action: &Action) -> bool {
        match action {
            Action::Send(_, message) | Action::Broadcast(_, message) => Row::of(message).asks.is_some(),
            Action::Write(_) => false,
            _ => true,
        }
    }

    /// Learns from an action of any part. Call this before the action is carried out, so that an answer cannot
    /// arrive before admission expects it.
    pub fn observe(&mut self, now: Instant, action: &Action) {
        match action {
            Action::Send(Peer::Server(to), message) => self.expect_answers(now, &[*to], message),
            Action::Broadcast(to, message) => self.expect_answers(now, to, message),
            Action::Tell(_, Event::Directory(directory)) => {
                self.accounts.set_directory(directory);
                self.directory = Arc::clone(directory);
            }
            Action::Tell(_, Event::Certified { snapshot, .. }) => {
                self.epoch_chains.insert(snapshot.ring(), snapshot.epoch_chain.clone());
            }
            Action::Tell(_, Event::Behind { epoch_chain, .. }) => {
                self.epoch_chains.insert(epoch_chain.ring(), epoch_chain.clone());
            }
            Action::Notice(Notice::Recognised { link, user }) => self.accounts.recognise(*link, *user),
            Action::Notice(Notice::Revoked(keys)) => self.accounts.revoke(keys),
            Action::Notice(Notice::Misbehaved { peer, .. }) => self.accounts.note_offence(now, *peer),
            _ => {}
        }
    }

    fn expect_answers(&mut self, now: Instant, from: &[ServerId], question: &Message) {
        if let Some(topic) = Row::of(question).asks {
            self.expected.extend(from.iter().map(|server| ((*server, topic), now + ANSWER_TIME)));
        }
    }

    fn expects(&self, now: Instant, server: ServerId, topic: Topic) -> bool {
        self.expected.get(&(server, topic)).is_some_and(|until| now < *until)
    }

    fn check_sender(&self, from: Peer, allowed: Sender) -> Result<(), Refusal> {
        let wrong_role = Refusal::Offence(Invalid::Malformed("a message from the wrong kind of peer"));
        let Peer::Server(server) = from else {
            return if matches!(allowed, Sender::Client) { Ok(()) } else { Err(wrong_role) };
        };
        match (allowed, self.directory.servers.get(&server).ok_or(Refusal::Unexpected)?.role) {
            (Sender::Server, _) | (Sender::Secondary, Role::Secondary) | (Sender::Primary, Role::Primary) => {
                Ok(())
            }
            (Sender::Member(ring, epoch), Role::Primary) => {
                let committee =
                    self.epoch_chains.get(&ring).and_then(|epoch_chain| epoch_chain.committee_at(epoch));
                let is_outsider = committee.is_some_and(|committee| committee.member(server).is_err());
                if is_outsider { Err(Refusal::Unexpected) } else { Ok(()) }
            }
            _ => Err(wrong_role),
        }
    }
}
