//! The limits that every party must agree on, because a request or a batch beyond one is invalid.

use std::time::Duration;

/// Content up to this size rides in its batch. Larger content goes ahead, by chunks and receipts.
pub const INLINE_BYTES: u64 = 64 * 1024;

/// As in S3, so that every object key is a valid path.
pub const PATH_BYTES: usize = 1024;

/// The names and values of one version's metadata, together.
pub const METADATA_BYTES: usize = 4096;

/// A signed request with its receipts, content aside.
pub const ENTRY_BYTES: usize = 64 * 1024;

/// One entry of a private project's keyring. A change of key wraps the new key for every member in one entry.
pub const KEYRING_ENTRY_BYTES: usize = 48 * 1024;

/// The files that one request may move.
pub const MOVED_FILES: usize = 256;

/// Keeps the execution of one batch to a few tens of milliseconds.
pub const BATCH_ENTRIES: usize = 1024;

/// A batch with its content. It must fit in one frame.
pub const BATCH_BYTES: usize = 2 * 1024 * 1024;

/// The names in a page of a listing, or the versions in a page of a history.
pub const PAGE_ITEMS: u32 = 1000;

/// A page ends once its proof is this large, however few items it has.
pub const PAGE_PROOF_BYTES: usize = 1024 * 1024;

/// A request may expire at most this far past the header that takes it, which bounds the outcomes kept.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(120);

/// How long past its expiry a request's outcome can still be asked for.
pub const OUTCOME_RETENTION: Duration = Duration::from_secs(300);

/// A member votes only for a header stamped within this much of its own clock.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(3);

/// How many epochs ahead a member of the catalog names its keys.
pub const KEYS_AHEAD: usize = 8;

/// The signatures on one order of the administrators.
pub const ORDER_SIGNATURES: usize = 64;

/// f = 3. Eight sites allow f = 2.
pub const RING_MEMBERS: usize = 10;
