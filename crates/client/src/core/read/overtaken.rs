//! Reads that our site's member answered before the secondary that was asked first.
//!
//! A secondary that is merely busy answers soon afterwards, and is then not counted as having missed the read.
//! Otherwise a busy moment would move its readers to the member, where saves would wait behind them.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{RingId, ServerId};
use keel_wire::Tag;

/// How long after the member a secondary may answer without penalty.
const GRACE: Duration = Duration::from_millis(40);

/// The late servers, each with the end of its grace, oldest first. Only hedged reads add entries, so there are few.
#[derive(Default)]
pub(crate) struct Overtaken(VecDeque<(Instant, LateServer)>);

pub(crate) struct LateServer {
    pub tag: Tag,
    pub server: ServerId,
    pub ring: RingId,
    pub fresh: bool,
}

impl Overtaken {
    pub fn note(&mut self, now: Instant, late_server: LateServer) {
        self.0.push_back((now + GRACE, late_server));
    }

    pub fn answered(&mut self, server: ServerId, tag: Tag) {
        self.0.retain(|(_, late_server)| (late_server.server, late_server.tag) != (server, tag));
    }

    /// The next server whose grace has ended without an answer.
    pub fn next_missed(&mut self, now: Instant) -> Option<LateServer> {
        self.0.pop_front_if(|(due, _)| *due <= now).map(|(_, late_server)| late_server)
    }
}
