//! Whether it is worth asking a member again about an update that it has not answered.
//!
//! A connection keeps its order. Until a member has replied to something that was sent later, it has most likely not got
//! to the update yet, and asking again would only put it further behind. Then a few of the updates ask for all of them.
//! While the member says nothing, only one does, since thousands of other clients may be asking too. In case that one has
//! ended, another takes over once the silence has doubled.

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
    /// Since the member's last reply: when the first message that was probed had been sent, and the time of the last probe.
    unanswered: Option<(Instant, Instant)>,
}

impl Probes {
    /// The member has replied to a message of that time, or its link broke then.
    pub fn on_reached(&mut self, member: ServerId, sent: Instant) {
        let Member { reached, unanswered, .. } = self.0.entry(member).or_default();
        (*reached, *unanswered) = (sent.max(*reached), None);
    }

    /// The member has said that it keeps an update.
    pub fn on_kept(&mut self, member: ServerId) {
        self.0.entry(member).or_default().unanswered = None;
    }

    pub fn may_ask_again(&mut self, now: Instant, member: ServerId, sent: Instant) -> bool {
        let Member { reached, probes, unanswered } = self.0.entry(member).or_default();
        let is_its_turn =
            unanswered.is_none_or(|(first, last)| sent == last || now.since(last) >= last.since(first));
        let is_probe = *reached < sent && probes.is_open(now) && is_its_turn;
        if is_probe {
            unanswered.get_or_insert((sent, now)).1 = now;
        }
        probes.spend(now, is_probe.into(), PROBES_A_SECOND);
        is_probe || sent <= *reached
    }
}
