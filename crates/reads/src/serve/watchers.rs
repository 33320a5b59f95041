//! Holds the fresh reads of watchers that would find nothing (rule Y3).
//!
//! Each waits until something has changed for it, or until the next beat, and then joins a round like any fresh read. All
//! rings and servers have the same beats, so their rounds share packets and signatures too.

use std::time::Duration;

use keel_machine::{Instant, Snapshot};
use keel_proof::map::MissingNode;
use keel_proof::{Found, Hash, Query};
use keel_wire::reads::{Read, WATCH_BEAT};

use super::reader::Reader;
use crate::ctx::Ctx;

/// However busy the ring is, its watchers are looked at only this often.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Nor may those looks take more than about a twentieth of the time.
const PAUSE_A_WATCHER: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Watchers {
    readers: Vec<Reader>,
    beat: Instant,
    /// The root under which all were last found to have no news, and when they may be looked at again.
    looked_at: Hash,
    rests_until: Instant,
    has_new_root: bool,
}

impl Watchers {
    pub fn count(&self) -> usize {
        self.readers.len()
    }

    /// Gives the reader back, unless it may wait and would find nothing.
    pub fn hold(&mut self, ctx: &Ctx, snapshot: &Snapshot, reader: Reader) -> Option<Reader> {
        if !has_no_news(ctx, snapshot, &reader.read) {
            return Some(reader);
        }
        if self.readers.is_empty() {
            let past_beat = Duration::from_micros(ctx.now.time.0 % WATCH_BEAT.as_micros() as u64);
            (self.beat, self.looked_at) = (ctx.after(WATCH_BEAT - past_beat), snapshot.state.root());
        }
        self.readers.push(reader);
        None
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.readers.is_empty() {
            None
        } else if self.has_new_root {
            Some(self.beat.min(self.rests_until))
        } else {
            Some(self.beat)
        }
    }

    /// The readers whose wait is over. Without a current state, that is all of them.
    pub fn poll(&mut self, ctx: &Ctx, snapshot: Option<&Snapshot>) -> Vec<Reader> {
        let Some(snapshot) = snapshot.filter(|_| !self.readers.is_empty() && !ctx.passed(self.beat)) else {
            return std::mem::take(&mut self.readers);
        };
        self.has_new_root = snapshot.state.root() != self.looked_at;
        if !self.has_new_root || !ctx.passed(self.rests_until) {
            return Vec::new();
        }
        (self.looked_at, self.has_new_root) = (snapshot.state.root(), false);
        self.rests_until = ctx.after(LOOK_EVERY.max(PAUSE_A_WATCHER * self.readers.len() as u32));
        self.readers.extract_if(.., |reader| !has_no_news(ctx, snapshot, &reader.read)).collect()
    }
}

/// False if that cannot be told at once.
///
/// ⚠ Also for a reader with no right, since the time of the answer would tell her of changes.
fn has_no_news(ctx: &Ctx, Snapshot { certificate, state, .. }: &Snapshot, read: &Read) -> bool {
    let (Query::Feed(query), header) = (&read.query, &certificate.header) else { return false };
    let look_up = || -> Result<bool, MissingNode> {
        let (project, user) = (query.prefix.project, read.delegation.user);
        let is_reader = state.right(project, &user)?.is_some();
        let guest = if is_reader { None } else { state.guest(project, user)? };
        if !is_reader && guest.is_none() {
            return Ok(false);
        }
        let (found, _) = state.prove(&header.range, &read.query)?;
        if let Some(guest) = guest
            && !guest.may_learn(state, header.time, &read.query, &found)?
        {
            return Ok(false);
        }
        Ok(matches!(found, Found::Feed(page) if page.is_empty_for(header, query)))
    };
    query.may_wait
        && read.query.within(&header.range)
        && ctx.topology.context.disk.if_in_memory(look_up) == Some(Ok(true))
}
