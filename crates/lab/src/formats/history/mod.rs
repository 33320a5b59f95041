//! A history: one line of JSON for every operation, as its client saw it.
//!
//! The load writes [`Record`]s. The checker and the report read them back as a [`History`].

mod load;
mod operation;
mod record;

pub use load::History;
pub use operation::{Details, NameId, Operation};
pub use record::{Name, Op, Outcome, Phase, Record, ShortHash};
