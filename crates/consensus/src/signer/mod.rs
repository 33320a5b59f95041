//! The voting keys, and the one way in which they sign.

pub(crate) mod batch_signer;
pub(crate) mod catalog_key;
pub(crate) mod keyring;
pub(crate) mod presigned_commit;
