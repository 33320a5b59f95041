//! Links: length-framed [`Message`](keel_wire::Message)s over mutual TLS with pinned keys.
//!
//! - Each [`Lane`](keel_wire::Lane) has a link of its own, so a vote never queues behind content.
//! - Servers send only on links that they dialled. A client is answered on the link that it dialled.
//! - Sending never waits, and is best effort. Receiving waits, which slows the sender through TCP.
//! - Whatever a peer does, it costs a bounded amount of memory and a bounded number of sockets. Memory,
//!   sockets and threads are shared among [accounts](keel_machine::admission::Account) and not among connections.
//!
//! An [`Endpoint`] dials; that is all a client needs. A server's [`Network`] also accepts.
//! A client's connections are tasks of tokio's, and a server's belong to the [`Sockets`] of a few threads.

mod accept;
mod address;
mod buffers;
mod bulk_runtime;
mod clock;
mod congestion;
mod deframer;
mod dial;
mod endpoint;
mod error;
mod frame;
mod hello;
mod inbox;
mod level;
mod listener;
mod names;
mod network;
mod outbox;
mod padding;
mod per_key;
mod places;
pub mod probe;
mod probe_rtt;
mod session;
mod socket;
mod sockets;
mod stream;
mod stripes;
mod tcp_info;
#[cfg(test)]
mod tests;
mod tls;
mod traffic;
mod unlisted;
mod wan;

pub use address::{Address, Host};
pub use buffers::Buffers;
pub use bulk_runtime::BULK_THREAD;
pub use clock::{now, sleep_until};
pub use congestion::congestion_control;
pub use dial::LinkEvent;
pub use endpoint::{Endpoint, Meter, entropy, random_key};
pub use error::LinkError;
pub use frame::Frame;
pub use hello::{Dialer, Refusal};
pub use inbox::{Arrival, Deferred, Inbox};
pub use level::{MADE_UP_VARIABLE, build_level};
pub use listener::{Listener, listen, listen_as};
pub use network::Network;
pub use places::{Claim, Place, Places};
pub use sockets::{Bell, HELPER_THREAD, Sockets};
pub use stripes::Dialled;
pub use wan::{Direction, Queueing, Wan, monotonic_now, stamp_frames};
