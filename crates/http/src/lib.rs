//! What the S3 gateway and the web site share: an HTTP listener, and the secrets with which users authenticate.

mod listener;
mod secret;

pub use listener::{Listener, Tls};
pub use secret::{new_secret, secret};
