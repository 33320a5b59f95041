//! The cryptography of private projects, without IO. `docs/use/private-projects.md` has the design and its threat model.
//!
//! The [`keyring`] says who holds a project's keys, which the [`cipher`] uses. Content is encrypted in the
//! [`encoder`], and metadata in an [`envelope`]. [`trust`] is what a profile remembers, so that servers cannot
//! take back what they have shown.

pub(crate) mod cipher;
pub(crate) mod encoder;
pub(crate) mod envelope;
pub(crate) mod keyring;
pub(crate) mod trust;

mod chunker;
mod error;
mod overhead;
#[cfg(test)]
mod tests;
mod wrap;

pub use error::PrivacyError;
pub use keyring::{Fingerprint, Holder, Role};
pub use overhead::Overhead;
