//! What the S3 gateway and the web site share: their options, an HTTP listener, a budget of memory, and the secrets
//! with which users authenticate.

mod budget;
mod listener;
mod options;
mod secret;
mod tls;

pub use budget::{Budget, FREE_BYTES, Part, Share};
pub use listener::{Listener, Peer, keep_connection, keep_connection_within};
pub use options::{Options, cannot_serve};
pub use secret::{new_secret, secret};
pub use tls::Tls;

type AnyError = Box<dyn std::error::Error + Send + Sync>;
