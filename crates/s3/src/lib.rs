//! An S3 gateway. It is a Keel client: it verifies every answer for tools that cannot, and signs with its users'
//! keys. So it must run on a machine that those users trust.
//!
//! A request passes through three folders in turn:
//!
//! - `front` speaks HTTP and TLS, authenticates the user, and refuses what must not be ignored.
//! - `api` has S3's operations, each with its parameters, its reply and its errors.
//! - `bucket` maps S3's concepts onto a project: objects, versions, conditions and unfinished uploads.
//!
//! Beside a cache of verified bytes, the gateway's only state is its users' floors, which it keeps in their profiles.
//! So any number of gateways may serve one bucket, and any may be killed.

mod api;
mod bucket;
mod checksum;
mod failure;
mod front;
mod serving;

pub use front::{AccessKey, Gateway, PublicFolder, REGION};
pub use keel_http::{Options, Tls};
pub use serving::Serving;

/// What the fuzzers call. It is no part of this crate's interface.
#[doc(hidden)]
pub mod fuzzed {
    pub use crate::api::{resume::Resume, seal::Seals};
}

/// The sizes of the parts that a version with this metadata was uploaded in, if the gateway noted them.
pub fn part_sizes(metadata: &keel_proof::Metadata) -> Option<Vec<u64>> {
    bucket::Labels(metadata.clone()).part_sizes()
}
