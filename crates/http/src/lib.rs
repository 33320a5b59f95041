//! What the S3 gateway and the web site share: their options, an HTTP listener, and the secrets with which users
//! authenticate.

mod listener;
mod options;
mod secret;
mod tls;

pub use listener::{Listener, keep_connection};
pub use options::{Options, cannot_serve};
pub use secret::{new_secret, renew_secret, secret};
pub use tls::Tls;
