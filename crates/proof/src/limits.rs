//! The limits that every party must agree on, because a request or a batch beyond one is invalid.

use std::time::Duration;

/// Content up to this size travels with its block. Larger content is uploaded first, and its request carries
/// receipts.
pub const INLINE_BYTES: u64 = 64 * 1024;

/// The longest path. It is S3's limit, so that every object key is a valid path.
pub const PATH_BYTES: usize = 1024;

/// The largest query that a server answers. It holds a prefix, a start and a delimiter that are each as long as a path.
pub const QUERY_BYTES: usize = 4096;

/// The names and values of one version's metadata, together.
pub const METADATA_BYTES: usize = 4096;

/// The largest signed request with its receipts, not counting its content.
pub const ENTRY_BYTES: usize = 64 * 1024;

/// One entry of a private project's keyring. A change of key wraps the new key for every member in one entry.
pub const KEYRING_ENTRY_BYTES: usize = 48 * 1024;

/// A request that changes a split project's rights or settings. The project's other rings get it inside another
/// request, and the first ring keeps it as one value of its map.
pub const PROJECT_CHANGE_BYTES: usize = 62 * 1024;

/// The entries in a page of the catalog's log. The page's proof must fit in a request.
pub const PAGE_NEWS: usize = 64;

/// The files that one request may move.
pub const MOVED_FILES: usize = 256;

/// The files that one request may delete.
pub const DELETED_FILES: usize = 256;

/// The guards of one update.
pub const GUARDS: usize = 32;

/// The most names that one update may give to both a file and a folder, counted once for each of its paths.
pub const PAIRS: usize = 512;

/// The files that one publication may save or delete. Every project of the ring waits while they are written.
pub const PUBLISHED_CHANGES: u32 = 21_000;

/// The paths and versions, with their metadata, that one publication may write. The versions that it replaces count too.
pub const PUBLISHED_RECORD_BYTES: u64 = 16 * 1024 * 1024;

/// The publications that one project may have open in a ring, and as many bundles. One more ends the one that has been idle longest.
pub const OPEN_PUBLICATIONS: usize = 64;

/// A publication ends this long after its last request.
pub const PUBLICATION_IDLE: Duration = Duration::from_secs(24 * 3600);

/// The most requests in a batch, which keeps its execution to a few tens of milliseconds.
pub const BATCH_ENTRIES: usize = 1024;

/// A batch with its content. It must fit in one frame.
pub const BATCH_BYTES: usize = 2 * 1024 * 1024;

/// The names in a page of a listing, or the versions in a page of a history.
pub const PAGE_ITEMS: u32 = 1000;

/// A page ends once its proof is this large, however few items it has.
pub const PAGE_PROOF_BYTES: usize = 1024 * 1024;

/// Rule R1: a vote log stops being sound this long after its server has stopped. A recovery that gives up a quorum waits for that.
pub const SOUND_FOR: Duration = Duration::from_secs(60);

/// A request may expire at most this long after the time of the header that includes it. That bounds the outcomes
/// that a ring keeps (rule X1).
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(120);

/// How long past its expiry a request's outcome can still be asked for.
pub const OUTCOME_RETENTION: Duration = Duration::from_secs(300);

/// A member prepares a header only if its time is within this much of the member's clock (rule H3).
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(3);

/// A header that is stamped more than this after its parent is a leap (rule H5). It is the longest that an outcome is
/// kept, and longer than a receipt lasts.
pub const LEAP: Duration = REQUEST_LIFETIME.saturating_add(OUTCOME_RETENTION);

/// How many epochs ahead a member of the catalog names its keys.
pub const KEYS_AHEAD: usize = 8;

/// The most signatures on one order of the administrators.
pub const ORDER_SIGNATURES: usize = 64;

/// How long an order is valid, which leaves time for administrators on other machines to sign it.
pub const ORDER_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// How long an order to move a seat may be valid, since copying a large ring takes days.
pub const MOVE_LIFETIME: Duration = Duration::from_secs(60 * 24 * 3600);

/// The most members of a ring, which is f = 3.
pub const RING_MEMBERS: usize = 10;

/// A message's epoch changes end with the first that takes them to this size (rule E8).
pub const EPOCH_PAGE_BYTES: usize = 1 << 20;

/// The largest order that a handover carries. It must fit in the request that announces the handover, beside a
/// certificate and two committees.
pub const HANDOVER_ORDER_BYTES: usize = ENTRY_BYTES / 4 * 3;

/// How much of that the changes of administrators may take. Each has at most [`METADATA_BYTES`], so nine always fit.
pub const CARRIED_ROTATION_BYTES: usize = HANDOVER_ORDER_BYTES - 10 * 1024;

/// An order that leaves out the oldest changes of administrators carries at least this many.
pub const FEWEST_ROTATIONS: usize = 8;
