//! The headers under which reads were recently answered.
//!
//! A new certificate costs a reader 2f+1 signature checks, and most files do not change from one header to the
//! next. So a read names the header that its client has already verified. The answer is proved under that header if
//! the newest header gives the same answer, so no save becomes visible any later.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::{Instant, Snapshot};
use keel_proof::{Epoch, Height};

/// How long a header may still be used after it was last known to be the newest. It also bounds the states that are
/// kept.
const KEPT: Duration = Duration::from_millis(250);

/// The headers' snapshots, oldest first, each with the time at which it was last known to be the newest.
#[derive(Default)]
pub struct RecentHeaders(VecDeque<(Instant, Snapshot)>);

impl RecentHeaders {
    pub fn get(&self, named: (Epoch, Height)) -> Option<&Snapshot> {
        self.0.iter().rev().map(|(_, snapshot)| snapshot).find(|snapshot| name_of(snapshot) == named)
    }

    pub fn note(&mut self, now: Instant, newest: &Snapshot) {
        match self.0.back_mut() {
            Some((at, last)) if name_of(last) == name_of(newest) => *at = now,
            _ => self.0.push_back((now, newest.clone())),
        }
    }

    pub fn expire(&mut self, now: Instant) {
        while self.0.pop_front_if(|(at, _)| now.since(*at) >= KEPT).is_some() {}
    }
}

/// What identifies a header: a ring certifies only one at each height of an epoch.
pub fn name_of(snapshot: &Snapshot) -> (Epoch, Height) {
    (snapshot.certificate.header.epoch, snapshot.certificate.header.height)
}
