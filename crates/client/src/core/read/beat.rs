//! The one rule by which a read is tried again, once a walk along its route has failed.
//!
//! The read asks one server at each *beat*. The time from one request to the next is the read's age, within bounds. Of
//! any f+2 beats, f+1 go to the members that were asked longest ago, and one to another server. So an honest member is asked
//! within f+2 beats of the ring's return, whatever the others do, and whatever has happened before.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, ServerId};

const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Beat {
    /// When the first request and the last were sent.
    sent: Option<(Instant, Instant)>,
    count: usize,
    /// The servers that have refused, lied or lost their link, each with whether it has been asked since.
    refusers: Vec<(ServerId, bool)>,
}

impl Beat {
    pub fn on_request(&mut self, now: Instant, server: ServerId) {
        self.sent = Some((self.sent.map_or(now, |(first, _)| first), now));
        self.refusers.iter_mut().for_each(|(refuser, is_asked)| *is_asked |= *refuser == server);
    }

    pub fn on_refusal(&mut self, server: ServerId) {
        self.refusers.retain(|(refuser, _)| *refuser != server);
        self.refusers.push((server, false));
    }

    fn due(&self) -> Instant {
        self.sent
            .map_or(Instant::default(), |(first, last)| last + last.since(first).clamp(SHORTEST, LONGEST))
    }

    /// When to try again. If no server could be reached at the last beat, that is soon.
    pub fn next(&self, now: Instant) -> Instant {
        if now < self.due() { self.due() } else { now + SHORTEST / 2 }
    }

    /// The latest time for the next beat, while the last request is unanswered.
    pub fn latest(&self) -> Instant {
        self.sent.map_or(Instant::default(), |(_, last)| last + LONGEST)
    }

    /// The server to ask, if a beat is due. `open` are those within reach, nearest first, with when each was last asked.
    pub fn choose(
        &mut self,
        now: Instant,
        committee: &Committee,
        open: Vec<(ServerId, Option<Instant>)>,
    ) -> Option<ServerId> {
        let is_for_member = !self.count.is_multiple_of(committee.faults() + 2);
        let rank = |(server, asked): &(ServerId, Option<Instant>)| {
            let is_member = committee.member(*server).is_ok();
            // Any number of secondaries may be silent, as those beyond a cut are. So those that reply come first.
            let is_silent = !is_member && asked.is_some() && !self.refusers.contains(&(*server, false));
            (is_member != is_for_member, is_silent, *asked)
        };
        let (server, _) = open.into_iter().min_by_key(rank).filter(|_| self.due() <= now)?;
        self.count += 1;
        Some(server)
    }
}
