//! Saves and reads files in Keel, and verifies every answer.

pub mod core;

mod certified;
mod error;

pub use crate::core::{Prepared, Recency};
pub use certified::Certified;
pub use error::{Account, Class, Error, Trouble, Witness};
