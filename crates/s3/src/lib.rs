//! An S3 gateway. It is a Keel client: it verifies every answer for tools that cannot, and signs with its
//! users' keys. So it belongs on their own machine or in their own lab.
//!
//! A request passes through three folders in turn:
//!
//! - `front` speaks HTTP and TLS, finds out who is asking, and refuses what must not be ignored.
//! - `api` has S3's operations, each with its parameters, its reply and its errors.
//! - `bucket` lays S3's ideas over a project: objects, versions, conditions and unfinished uploads.
//!
//! The gateway keeps nothing but what its users have seen, in their profiles. So any number may serve one
//! bucket, and each may be killed.

mod api;
mod bucket;
mod checksum;
mod failure;
mod front;

pub use front::{AccessKey, Gateway, Options, REGION};
pub use keel_http::Tls;
