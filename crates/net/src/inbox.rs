//! What a server gives the network to receive its messages.

use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::{Link, Peer};
use keel_proof::ServerId;
use keel_wire::Message;

/// A message that has arrived.
pub struct Arrival {
    pub from: Peer,
    /// Boxed, since it is large and is moved often on its way.
    pub message: Box<Message>,
    pub wire_bytes: usize,
    /// See [`Message::memory_bytes`].
    pub memory_bytes: usize,
}

/// A message that the inbox cannot take yet. Its connection is not read until the inbox has taken it, and the
/// account's other messages of that lane wait behind it.
pub struct Deferred {
    pub arrival: Arrival,
    pub payer: Account,
    /// When to offer it again. `None` if it waits for room, which may come at any time.
    pub wait: Option<Duration>,
}

/// Where a server's incoming messages go. It is called on the threads that own the sockets, and must not block.
pub trait Inbox: Send + Sync + 'static {
    /// Takes one message, or gives it back.
    fn deliver(&self, arrival: Arrival) -> Option<Deferred>;

    /// The calling thread has delivered all that it will in this pass. If it `is_full`, it has no time for work that
    /// another thread could do.
    fn flush(&self, _is_full: bool) {}

    /// The account that is charged for this peer's connection and frames.
    fn account(&self, peer: Peer) -> Account {
        match peer {
            Peer::Server(server) => Account::Server(server),
            Peer::Client(_) => Account::Strangers,
        }
    }

    /// The account that is charged for this message.
    fn payer(&self, arrival: &Arrival) -> Account {
        self.account(arrival.from)
    }

    /// A client has connected. Nothing has been read from it yet.
    fn opened(&self, _: Link) {}

    /// A client's connection closed, after its last message was delivered.
    fn gone(&self, _: Link) {}

    /// The connection that brought this server's votes has ended, and no other has taken its place.
    fn closed(&self, _: ServerId) {}
}

/// The simplest inbox, which takes every message at once.
impl<F: Fn(Peer, Message) + Send + Sync + 'static> Inbox for F {
    fn deliver(&self, Arrival { from, message, .. }: Arrival) -> Option<Deferred> {
        self(from, *message);
        None
    }
}
