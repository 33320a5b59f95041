//! Whether it is worth asking a member again about an update that it has not answered.
//!
//! A connection keeps its order. Until a member has replied to something that was sent later, it has most likely not got
//! to the update yet, and asking again would only put it further behind. Then a few of the updates ask for all of them.

use std::collections::BTreeMap;

use keel_machine::Instant;
use keel_machine::flow::RateLimit;
use keel_proof::ServerId;

const PROBES_A_SECOND: u64 = 20;

#[derive(Default)]
pub(crate) struct Probes(BTreeMap<ServerId, Member>);

#[derive(Default)]
struct Member {
    /// Whatever was sent before this time has been handled, or is lost.
    reached: Instant,
    probes: RateLimit<1000>,
}

impl Probes {
    /// The member has replied to a message of that time, or its link broke then.
    pub fn on_reached(&mut self, member: ServerId, sent: Instant) {
        let reached = &mut self.0.entry(member).or_default().reached;
        *reached = sent.max(*reached);
    }

    pub fn may_ask_again(&mut self, now: Instant, member: ServerId, sent: Instant) -> bool {
        let Member { reached, probes } = self.0.entry(member).or_default();
        let is_probe = *reached < sent && probes.is_open(now);
        probes.spend(now, is_probe.into(), PROBES_A_SECOND);
        is_probe || sent <= *reached
    }
}
