//! What a ring's members sign and agree on: headers, votes, certificates and changes of epoch.

pub(crate) mod committee;
pub(crate) mod cut;
pub(crate) mod epoch_chain;
pub(crate) mod evidence;
pub(crate) mod fresh;
mod handover;
pub(crate) mod header;
pub(crate) mod quorum_cert;
pub(crate) mod receipt;
pub(crate) mod statement;
pub(crate) mod testimony;
