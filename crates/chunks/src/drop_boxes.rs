//! The bound on what a drop box's holders may upload, saved or not (rule W29). A project need not have a quota.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::grant::LEAST_DROPPED_BYTES;
use keel_proof::{ProjectId, PublicKey};

#[derive(Default)]
pub struct DropBoxes(BTreeMap<(ProjectId, PublicKey), Allowance>);

struct Allowance {
    bytes: u64,
    ends: Instant,
}

/// One link, and what it may still add.
pub struct DropBox {
    pub project: ProjectId,
    pub key: PublicKey,
    pub room: u64,
}

impl DropBoxes {
    /// Counts a chunk, if it fits. In each `lease`, a box may send three times the room that it had, since uploads can fail.
    pub fn take(&mut self, now: Instant, lease: Duration, drop_box: &DropBox, size: u64) -> bool {
        self.0.retain(|_, allowance| allowance.ends > now);
        let fresh = Allowance { bytes: drop_box.room.saturating_mul(3), ends: now + lease };
        let allowance = self.0.entry((drop_box.project, drop_box.key)).or_insert(fresh);
        let Some(left) = allowance.bytes.checked_sub(size.max(LEAST_DROPPED_BYTES)) else { return false };
        allowance.bytes = left;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w29_a_box_sends_a_few_times_its_room_until_those_chunks_can_be_collected() {
        let mut boxes = DropBoxes::default();
        let lease = Duration::from_secs(60);
        let full = DropBox { project: ProjectId(9), key: PublicKey([1; 32]), room: 10_000 };
        let other = DropBox { key: PublicKey([2; 32]), ..full };
        let start = Instant::default();
        assert_eq!([0; 4].map(|_| boxes.take(start, lease, &full, 10_000)), [true, true, true, false]);
        assert!(!boxes.take(start, lease, &full, 1));
        assert!(boxes.take(start, lease, &other, 10_000));
        assert!(boxes.take(start + lease, lease, &full, 10_000));
    }
}
