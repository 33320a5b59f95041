//! Up to which time this server is known to have had every file's latest bytes, in all its rings (rule F10).

use std::collections::BTreeMap;

use keel_machine::{Fallback, Snapshot};
use keel_proof::{RingId, Time};

use super::expiries::Expiries;
use crate::backfill::Backfill;
use crate::ctx::Ctx;

/// The last finding about each ring. A ring that is in doubt has none.
#[derive(Default)]
pub struct Wholeness(BTreeMap<RingId, Finding>);

#[derive(Clone, Copy)]
enum Finding {
    /// It has lacked nothing since this time, but for what the backfill is gathering.
    WholeSince(Time),
    Lacking(Lack),
}

/// What was found in one state that lacks some content.
#[derive(Clone, Copy)]
pub struct Lack {
    /// The state's time. A later state may have made any of that content a file's latest.
    pub at: Time,
    /// The time of the newest version that is a file's latest, and is not whole.
    pub newest: Option<Time>,
}

/// What decides which fallbacks may go.
#[derive(Clone, Copy)]
pub struct Horizon {
    /// Every ring's content has been checked up to this time.
    pub checked_to: Time,
    /// The newest [`Lack::newest`].
    pub newest_lacking: Option<Time>,
    pub is_full: bool,
}

impl Horizon {
    /// Whether the version that took this one's place is known to be whole, under whatever name. A save cannot have
    /// replaced a later one, so bytes that are lost for good hold back only what was there before them.
    pub fn clears(&self, fallback: &Fallback) -> bool {
        fallback.expired <= self.checked_to && !self.holds_for_a_lack(fallback)
    }

    pub fn holds_for_a_lack(&self, fallback: &Fallback) -> bool {
        self.newest_lacking.is_some_and(|newest| fallback.version.time <= newest)
    }
}

impl Wholeness {
    pub fn doubt(&mut self, ring: RingId) {
        self.0.remove(&ring);
    }

    pub fn on_whole(&mut self, ring: RingId, time: Time) {
        let since = match self.0.get(&ring) {
            Some(Finding::WholeSince(since)) => time.min(*since),
            _ => time,
        };
        self.0.insert(ring, Finding::WholeSince(since));
    }

    pub fn on_lacking(&mut self, ring: RingId, lack: Lack) {
        self.0.insert(ring, Finding::Lacking(lack));
    }

    /// For a pass of this ring. A file may have been moved to any other that this server is a member of.
    pub fn horizon(&self, ring: RingId, expiries: &Expiries, ctx: &Ctx, backfill: &Backfill) -> Horizon {
        let mut checked_to = backfill.oldest().map_or(Time(u64::MAX), |it| Time(it.0.saturating_sub(1)));
        let mut newest_lacking = None;
        let mut whole_since = Time(0);
        for snapshot in expiries.snapshots().filter(|it| it.ring() == ring || takes_files(it, ctx)) {
            let time = snapshot.certificate.header.time;
            match self.0.get(&snapshot.ring()) {
                None => checked_to = Time(0),
                Some(Finding::WholeSince(since)) => {
                    checked_to = checked_to.min(time);
                    whole_since = whole_since.max(*since);
                }
                Some(Finding::Lacking(lack)) => {
                    checked_to = checked_to.min(lack.at);
                    newest_lacking = newest_lacking.max(lack.newest);
                }
            }
        }
        // A ring may have become whole because the file that it lacked was moved to another, which has yet to be checked.
        if checked_to < whole_since {
            checked_to = Time(0);
        }
        Horizon { checked_to, newest_lacking, is_full: ctx.local_chunks.disk.nearly_full() }
    }
}

fn takes_files(snapshot: &Snapshot, ctx: &Ctx) -> bool {
    snapshot.ring() != RingId::CATALOG
        && snapshot.epoch_chain.committee().member(ctx.seats.me).is_ok()
        && !ctx.seats.is_displaced(snapshot.ring())
        && !keel_machine::is_unused(&snapshot.certificate.header, &snapshot.state)
}
