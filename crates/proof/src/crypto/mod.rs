//! Hashes, keys and signatures.

pub(crate) mod batch_signature;
pub(crate) mod batch_verify;
pub(crate) mod hash;
pub(crate) mod hash_many;
pub(crate) mod keys;
pub(crate) mod passed;
pub(crate) mod possession;
pub(crate) mod work;
