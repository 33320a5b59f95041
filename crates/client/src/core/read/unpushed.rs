//! The headers that this client has just had from a ring's members, and that the site's secondaries probably lack.
//!
//! A save or a fresh read raises its user's floor to such a header. A secondary would hold her next read until it had
//! been pushed that header, so that read goes to the site's member. The member's answer to a plain read is not noted
//! here. Otherwise a user who keeps reading a busy ring would never return to the secondary.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Era, Header, Height};
use keel_wire::reads::PUSH_PACE;

/// By then a header has been pushed to the site's secondaries.
const PUSHED_AFTER: Duration = PUSH_PACE.saturating_add(Duration::from_millis(10));

#[derive(Default)]
pub(crate) struct Unpushed {
    /// The highest header that a secondary has shown, or should have by now.
    pushed: (Era, Height),
    /// Rising headers, each with the time by which it should be pushed.
    headers: VecDeque<(Instant, (Era, Height))>,
}

impl Unpushed {
    /// Notes the header of a save or of a fresh read.
    pub fn note(&mut self, now: Instant, header: &Header) {
        self.expire(now);
        if (header.era, header.height) > self.highest() {
            self.headers.push_back((now + PUSHED_AFTER, (header.era, header.height)));
        }
    }

    /// Notes the header under which a secondary has answered.
    pub fn note_pushed(&mut self, header: &Header) {
        self.pushed = self.pushed.max((header.era, header.height));
    }

    pub fn contains(&mut self, now: Instant, floor: (Era, Height)) -> bool {
        self.expire(now);
        self.pushed < floor && floor <= self.highest()
    }

    fn highest(&self) -> (Era, Height) {
        self.headers.back().map_or(self.pushed, |(_, header)| self.pushed.max(*header))
    }

    fn expire(&mut self, now: Instant) {
        while let Some((_, header)) = self.headers.pop_front_if(|(due, _)| *due <= now) {
            self.pushed = self.pushed.max(header);
        }
    }
}
