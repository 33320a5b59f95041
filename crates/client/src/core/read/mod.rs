//! A read, from the choice of a server to the verified answer. Start with [`query`].

mod beat;
mod busy;
mod denials;
pub(crate) mod hedged_request;
pub(crate) mod newest;
pub(crate) mod overtaken;
pub(crate) mod proof_cache;
pub(crate) mod query;
pub(crate) mod route;
pub(crate) mod spread;
pub(crate) mod unpushed;
