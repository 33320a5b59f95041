//! An update, from the signed request to its certified outcome. Start with [`update`].

pub(crate) mod introduction;
pub(crate) mod probes;
pub(crate) mod tally;
pub(crate) mod update;
pub(crate) mod witnesses;
