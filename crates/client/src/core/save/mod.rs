//! An update, from the signed request to its certified outcome. Start with [`update`].

pub(crate) mod introduction;
mod ramp;
pub(crate) mod tally;
pub(crate) mod turns;
pub(crate) mod update;
pub(crate) mod witnesses;
pub(crate) mod words;
