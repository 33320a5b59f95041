//! What a server gives the network to receive its messages.

use keel_machine::admission::Account;
use keel_machine::{Link, Peer};
use keel_wire::Message;

/// Where a server's incoming messages go.
pub trait Inbox: Send + Sync + 'static {
    /// Delivers one message. Nothing more is read from the connection until this returns. `bytes` is the size on
    /// the wire.
    fn deliver(&self, from: Peer, message: Message, bytes: usize) -> impl Future<Output = ()> + Send;

    /// As [`Self::deliver`] for each of these messages, which a server sent in one write.
    fn deliver_together(
        &self,
        from: Peer,
        messages: Vec<(Message, usize)>,
    ) -> impl Future<Output = ()> + Send {
        async move {
            for (message, bytes) in messages {
                self.deliver(from, message, bytes).await;
            }
        }
    }

    /// A client's connection has paused, for whatever reason. An inbox that batches messages must now pass them on.
    fn flush(&self, _: Link) {}

    /// The account that is charged for this peer's connection and frames.
    fn account(&self, peer: Peer) -> Account {
        match peer {
            Peer::Server(server) => Account::Server(server),
            Peer::Client(_) => Account::Strangers,
        }
    }

    /// A client has connected. Nothing has been read from it yet.
    fn opened(&self, _: Link) {}

    /// A client's connection closed, after its last message was delivered.
    fn gone(&self, link: Link);
}
