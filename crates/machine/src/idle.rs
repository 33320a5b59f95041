//! How often an idle ring certifies an empty block, so that readers can tell it from a stale answer.

use std::time::Duration;

use keel_proof::state::State;
use keel_proof::{Header, RingId};

pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

/// The interval of a ring with no project, which has no readers. Most rings of a large cluster begin so. After a gap of
/// over 5 s, each block would begin a term.
const UNUSED_BLOCK_INTERVAL: Duration = Duration::from_secs(4);

/// The longest that a ring waits to follow this header, whose state is given, with another.
pub fn idle_block_interval(header: &Header, state: &State) -> Duration {
    // A cache may not hold the nodes that would tell.
    if has_had_no_update(header) && state.has_projects() != Ok(true) {
        UNUSED_BLOCK_INTERVAL
    } else {
        IDLE_BLOCK_INTERVAL
    }
}

/// Whether this is a ring for projects that has never had one.
pub fn is_unused(header: &Header, state: &State) -> bool {
    has_had_no_update(header) && state.has_projects() == Ok(false)
}

fn has_had_no_update(header: &Header) -> bool {
    header.ring != RingId::CATALOG && header.updates == 0 && header.handover.is_none()
}
