//! How many late reads may be asked a second time.
//!
//! A hedge gets a read past one slow server. When all are slow it only adds to their work, which makes more
//! reads late. So hedges are paid for out of a share of the reads begun, and a general slowdown uses that up.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;

/// In reads begun.
const PRICE: u32 = 16;
const RESERVE: u32 = 64 * PRICE;

/// A server that is merely busy says something in this time, so it costs nothing to leave one that does not.
const SILENCE: Duration = Duration::from_millis(150);

/// No read is held back for longer, or a server could keep it by answering others.
const LONGEST_HOLD: Duration = Duration::from_secs(1);

pub(crate) struct Hedges {
    credit: u32,
    heard: BTreeMap<ServerId, Instant>,
}

impl Hedges {
    pub fn new() -> Self {
        Self { credit: RESERVE, heard: BTreeMap::new() }
    }

    pub fn earn(&mut self) {
        self.credit = (self.credit + 1).min(RESERVE);
    }

    pub fn heard(&mut self, now: Instant, server: ServerId) {
        self.heard.insert(server, now);
    }

    /// Whether a read that was `asked` of this server, and was `due` by now, may go to another. `patience`
    /// stretches both free ways out, for a read that has found other servers late too.
    pub fn grant(
        &mut self,
        now: Instant,
        server: ServerId,
        asked: Instant,
        due: Instant,
        patience: u32,
    ) -> bool {
        let quiet_since = self.heard.get(&server).map_or(asked, |heard| asked.max(*heard));
        now.since(quiet_since) >= SILENCE * patience
            || now.since(due) >= LONGEST_HOLD * patience
            || self.credit.checked_sub(PRICE).map(|left| self.credit = left).is_some()
    }
}
