//! An update, from the signed request to its certified outcome. Start with [`update`].

pub(crate) mod introduction;
pub(crate) mod queued;
pub(crate) mod tally;
pub(crate) mod update;
pub(crate) mod window;
pub(crate) mod witnesses;
