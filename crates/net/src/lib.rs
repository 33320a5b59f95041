//! Links: length-framed [`Message`](keel_wire::Message)s over mutual TLS with pinned keys.
//!
//! - Each [`Lane`](keel_wire::Lane) has a link of its own, so a vote never queues behind content.
//! - Servers send only on links that they dialled. A client is answered on the link that it dialled.
//! - Sending never waits, and is best effort. Receiving waits, which slows the sender through TCP.
//! - Whatever a peer does, it costs a bounded amount of memory and a bounded number of sockets. Memory,
//!   sockets and threads are shared among [accounts](keel_machine::admission::Account) and not among connections.
//!
//! An [`Endpoint`] dials; that is all a client needs. A server's [`Network`] also accepts.

mod accept;
mod buffers;
mod bulk_runtime;
mod clock;
mod congestion;
mod dial;
mod endpoint;
mod error;
mod frame;
mod hello;
mod inbox;
mod network;
mod outbox;
mod padding;
mod per_key;
mod places;
pub mod probe;
mod probe_rtt;
mod read_ahead;
mod socket;
mod stripes;
mod tcp_info;
#[cfg(test)]
mod tests;
mod tls;
mod traffic;
mod wan;

pub use buffers::Buffers;
pub use bulk_runtime::{BULK_THREAD, HANDSHAKE_THREAD};
pub use clock::{now, rest, sleep_until};
pub use congestion::congestion_control;
pub use dial::LinkEvent;
pub use endpoint::{Endpoint, Meter, entropy, random_key};
pub use error::LinkError;
pub use frame::Frame;
pub use hello::{Dialer, Refusal};
pub use inbox::Inbox;
pub use network::Network;
pub use per_key::PerKey;
pub use places::{Claim, Place, Places};
pub use socket::listen;
pub use stripes::Dialled;
pub use wan::{Direction, Queueing, Wan, monotonic_now, stamp_frames};
