//! How often an idle ring certifies an empty block, so that readers can tell it from a stale answer.

use std::time::Duration;

use keel_proof::state::State;
use keel_proof::{Directory, Header, RingId, ServerId, Time};

pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

/// The interval of a ring with no project, which has no readers. Most rings of a large cluster begin so. After a gap of
/// over 5 s, each block would begin a term.
const UNUSED_BLOCK_INTERVAL: Duration = Duration::from_secs(4);

/// The time between the turns of two groups' unused rings. It is that of the heartbeats, whose waking the blocks share.
const TURN: Duration = Duration::from_millis(100);

/// The longest that a ring waits to follow this header, whose state is given, with another.
pub fn idle_block_interval(header: &Header, state: &State) -> Duration {
    // A cache may not hold the nodes that would tell.
    if has_had_no_update(header) && state.has_projects() != Ok(true) {
        UNUSED_BLOCK_INTERVAL
    } else {
        IDLE_BLOCK_INTERVAL
    }
}

/// The time until this leader's next empty block. Those blocks fall on the clock's multiples of their interval, so that
/// many rings share syncs, signatures and packets.
///
/// Different groups share none of that, but may share a machine. So the unused rings of each group take their own turn.
pub fn until_idle_block(directory: &Directory, leader: ServerId, time: Time, interval: Duration) -> Duration {
    wait(|| group_of(directory, leader), time, interval)
}

fn wait(group: impl FnOnce() -> u32, time: Time, interval: Duration) -> Duration {
    let turn = if interval == UNUSED_BLOCK_INTERVAL { TURN * group() } else { Duration::ZERO };
    let past = Duration::from_micros((time + turn).0 % interval.as_micros() as u64);
    (interval - past).max(IDLE_BLOCK_INTERVAL / 2)
}

/// A group has the primaries that have the same rank at their sites.
fn group_of(directory: &Directory, primary: ServerId) -> u32 {
    let site = directory.servers.get(&primary).map(|server| server.site);
    directory.primaries().filter(|server| Some(server.site) == site && server.id < primary).count() as u32
}

/// Whether this is a ring for projects that has never had one.
pub fn is_unused(header: &Header, state: &State) -> bool {
    has_had_no_update(header) && state.has_projects() == Ok(false)
}

fn has_had_no_update(header: &Header) -> bool {
    header.ring != RingId::CATALOG && header.updates == 0 && header.handover.is_none()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_group_has_its_own_turn_for_unused_rings_and_all_share_the_seconds() {
        let waits =
            |interval| BTreeSet::from_iter((0..32).map(|group| wait(|| group, Time(8_000_000), interval)));
        assert_eq!([UNUSED_BLOCK_INTERVAL, IDLE_BLOCK_INTERVAL].map(|it| waits(it).len()), [32, 1]);
    }
}
