//! A leader that is as slow as it can be without being deposed.
//!
//! - It delays all of its messages in the rings that it leads: the proposals, and the votes that would reveal
//!   them.
//! - Unless the delay is fixed, it lengthens the delay until members complain, and then stays just below that. A
//!   member that forwards a request twice is about to complain, so from then on the delay grows slowly, unless the
//!   attack is `RashLeader`.
//! - While searching, it also withholds every request that no other member has shown it, since no member's timer
//!   runs for such a request. It orders the request as soon as a member forwards or announces it.
//! - Its accomplices never complain, and ignore a request that a client asks them to witness.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Peer};
use keel_proof::{RequestId, RingId};
use keel_wire::Message;
use keel_wire::consensus::{Intent, ToConsensus, ToMember};

use super::delay_queue::DelayQueue;
use super::messages::{between_members, drop_complaint_about_accomplice, update_in};
use crate::ctx::{Behaviour, Ctx};

/// How fast the delay grows at first: so slowly that the delay has not grown much more by the time the first complaint
/// arrives.
const FIRST_GROWTH_PER_S: Duration = Duration::from_millis(100);
/// How fast the delay grows after a complaint. The limit is probed again, in case that complaint had a passing cause.
const LATER_GROWTH_PER_S: Duration = Duration::from_millis(5);
/// For this long after the delay was shortened, complaints are taken to be about the earlier delay.
const COMPLAINT_LAG: Duration = Duration::from_millis(500);
/// How long the leader withholds a request that no member forwards, and remembers a request that a member did forward.
const MEMORY: Duration = Duration::from_secs(10);

pub(super) struct SlowLeader {
    fixed: Option<Duration>,
    rash: bool,
    rings: BTreeMap<RingId, Throttle>,
    requests: BTreeMap<RequestId, Seen>,
    swept: Instant,
}

struct Seen {
    came: Instant,
    /// The client's message, which is withheld until a member forwards the request.
    withheld: Option<(Peer, Message)>,
    forwarded_by: Vec<Peer>,
}

/// The delay in one ring, and the state of the search for the longest delay.
struct Throttle {
    held: DelayQueue,
    grown: Instant,
    warned: bool,
    retreated: Option<Instant>,
}

impl Behaviour for SlowLeader {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        if let Message::Consensus(ToConsensus::Submit { reply_to, intent: Intent::Witness { .. }, .. }) =
            &message
            && ctx.led_by_accomplice(reply_to.ring)
        {
            return ctx.drop_message();
        }
        if self.fixed.is_some() {
            return Some(message);
        }
        if let Some((ring, ToMember::Complain(_))) = between_members(&message)
            && let Some(throttle) = self.rings.get_mut(&ring)
            && ctx.observer.leads(ring)
        {
            throttle.retreat(ctx);
        }
        if let Some((ring, ToMember::Have(requests))) = between_members(&message)
            && ctx.observer.leads(ring)
        {
            for request in requests {
                let withheld = self.requests.get_mut(&request.id).and_then(|seen| seen.withheld.take());
                ctx.own.for_machine.extend(withheld);
            }
        }
        match update_in(&message) {
            Some((ring, update)) if ctx.observer.leads(ring) => {
                self.withhold_request(ctx, ring, update.entry.signed.request.id(), from, message)
            }
            _ => Some(message),
        }
    }

    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, message: Message) -> Option<Message> {
        let message = drop_complaint_about_accomplice(ctx, message)?;
        let Some((ring, _)) = between_members(&message).filter(|(ring, _)| ctx.observer.leads(*ring)) else {
            return Some(message);
        };
        let held = DelayQueue::new(self.fixed.unwrap_or_default());
        let now = ctx.now.instant;
        let throttle =
            self.rings.entry(ring).or_insert(Throttle { held, grown: now, warned: false, retreated: None });
        if self.fixed.is_none() {
            throttle.grow(now);
        }
        throttle.held.hold(ctx, to, message)
    }

    fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        for (ring, throttle) in &mut self.rings {
            throttle.held.release(ctx, everything || !ctx.observer.leads(*ring));
        }
        let now = ctx.now.instant;
        if everything || now.since(self.swept) > MEMORY / 10 {
            self.swept = now;
            let old = self.requests.extract_if(.., |_, seen| everything || now.since(seen.came) > MEMORY);
            ctx.own.for_machine.extend(old.filter_map(|(_, seen)| seen.withheld));
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.rings.values().filter_map(|throttle| throttle.held.deadline()).min()
    }
}

impl SlowLeader {
    pub fn new(fixed: Option<Duration>) -> Self {
        Self {
            fixed,
            rash: false,
            rings: BTreeMap::new(),
            requests: BTreeMap::new(),
            swept: Instant::default(),
        }
    }

    pub fn rash() -> Self {
        Self { rash: true, ..Self::new(None) }
    }

    fn withhold_request(
        &mut self,
        ctx: &mut Ctx,
        ring: RingId,
        id: RequestId,
        from: Peer,
        message: Message,
    ) -> Option<Message> {
        let fresh = Seen { came: ctx.now.instant, withheld: None, forwarded_by: Vec::new() };
        let seen = self.requests.entry(id).or_insert(fresh);
        if !matches!(message, Message::Consensus(ToConsensus::Submit { .. })) {
            let again = seen.forwarded_by.contains(&from);
            self.rings.entry(ring).and_modify(|throttle| throttle.warned |= again && !self.rash);
            if !again {
                seen.forwarded_by.push(from);
            }
            ctx.own.for_machine.extend(seen.withheld.take());
        } else if seen.forwarded_by.is_empty() {
            seen.withheld = Some((from, message));
            return ctx.drop_message();
        }
        Some(message)
    }
}

impl Throttle {
    fn grow(&mut self, now: Instant) {
        let per_s = if self.warned { LATER_GROWTH_PER_S } else { FIRST_GROWTH_PER_S };
        // The delay does not grow for time in which we were idle or not leading, since that time tested nothing.
        let tested = now.since(self.grown).min(COMPLAINT_LAG);
        self.held.delay += per_s.mul_f64(tested.as_secs_f64());
        self.grown = now;
    }

    fn retreat(&mut self, ctx: &mut Ctx) {
        let now = ctx.now.instant;
        self.warned = true;
        if self.retreated.is_none_or(|retreated| now.since(retreated) > COMPLAINT_LAG) {
            self.held.delay = self.held.delay.mul_f64(0.8);
            self.retreated = Some(now);
        }
        self.held.release(ctx, true);
    }
}
