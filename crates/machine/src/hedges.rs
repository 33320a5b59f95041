//! How many late questions may be put to a second server.
//!
//! A hedge gets a read past one slow server. When all are slow it only adds to their work, which makes more
//! reads late. So hedges are paid for out of a share of the questions asked, and a general slowdown uses that up.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::ServerId;

use crate::Instant;

/// In questions asked.
pub(crate) const PRICE: u32 = 16;
const RESERVE: u32 = 64 * PRICE;

/// A server that is merely busy says something in this time, so it costs nothing to leave one that does not.
const SILENCE: Duration = Duration::from_millis(150);

/// One that owes an answer and says nothing for this long is not waited for at all.
const MUTENESS: Duration = Duration::from_millis(500);

/// No question is held back for longer, or a server could keep it by answering others.
const LONGEST_HOLD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Hedges {
    spent: u32,
    lines: BTreeMap<ServerId, Line>,
}

#[derive(Default)]
struct Line {
    heard: Instant,
    /// The first question since then.
    asked: Option<Instant>,
}

impl Hedges {
    /// How soon to ask again for a hedge that was refused.
    pub const RETRY: Duration = Duration::from_millis(50);

    pub fn earn(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    pub fn heard(&mut self, now: Instant, server: ServerId) {
        self.lines.insert(server, Line { heard: now, asked: None });
    }

    /// Notes a question to this server. Returns whether its answer is worth waiting for.
    pub fn asks(&mut self, now: Instant, server: ServerId) -> bool {
        now.since(*self.lines.entry(server).or_default().asked.get_or_insert(now)) < MUTENESS
    }

    /// Whether a question that was `asked` of this server, and was `due` by now, may go to another. `patience`
    /// stretches both free ways out, for one that has found other servers late too.
    pub fn grant(
        &mut self,
        now: Instant,
        server: ServerId,
        asked: Instant,
        due: Instant,
        patience: u32,
    ) -> bool {
        let quiet_since = self.lines.get(&server).map_or(asked, |line| asked.max(line.heard));
        if now.since(quiet_since) >= SILENCE * patience || now.since(due) >= LONGEST_HOLD * patience {
            return true;
        }
        let affordable = self.spent + PRICE <= RESERVE;
        self.spent += if affordable { PRICE } else { 0 };
        affordable
    }
}
