//! The voting keys, and the batch signer through which every statement is signed.

pub(crate) mod batch_signer;
pub(crate) mod catalog_key;
pub(crate) mod keyring;
pub(crate) mod presigned_commit;
