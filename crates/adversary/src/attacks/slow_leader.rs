//! A leader that is as slow as it can be without being deposed.
//!
//! - It holds back all that it says in the rings it leads: proposals, and the votes that would betray them.
//! - Unless the delay is fixed, it lengthens it until members complain, and then stays just below that.
//!   A member that forwards a request twice is losing patience, so from then on it goes gently, unless it is rash.
//! - While searching it also sits on every request that no other member has shown it, since no clock runs
//!   on those, and takes one up the moment that a member forwards or names it.
//! - Its accomplices never complain, and do nothing for a request that they are the witness of.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Peer};
use keel_proof::{RequestId, RingId};
use keel_wire::Message;
use keel_wire::consensus::{Intent, ToConsensus, ToMember};

use super::held::Held;
use super::{between_members, shield_accomplice, update_in};
use crate::scene::{Scene, Tactic};

/// How fast the delay grows at first: so slowly that the delay has not grown much more by the time the first complaint
/// arrives.
const FIRST_GROWTH_PER_S: Duration = Duration::from_millis(100);
/// How fast the delay grows after a complaint. The limit is probed again, in case that complaint had a passing cause.
const LATER_GROWTH_PER_S: Duration = Duration::from_millis(5);
/// For this long after the delay was shortened, complaints are taken to be about the earlier delay.
const AFTERMATH: Duration = Duration::from_millis(500);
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
    /// The client's message, while no member has forwarded it.
    sat_on: Option<(Peer, Message)>,
    forwarded_by: Vec<Peer>,
}

struct Throttle {
    held: Held,
    grown: Instant,
    warned: bool,
    retreated: Option<Instant>,
}

impl Tactic for SlowLeader {
    fn incoming(&mut self, scene: &mut Scene, from: Peer, message: Message) -> Option<Message> {
        if let Message::Consensus(ToConsensus::Submit { reply_to, intent: Intent::Witness(_), .. }) = &message
            && scene.led_by_accomplice(reply_to.ring)
        {
            return scene.swallow();
        }
        if self.fixed.is_some() {
            return Some(message);
        }
        if let Some((ring, ToMember::Complain(_))) = between_members(&message)
            && let Some(throttle) = self.rings.get_mut(&ring)
            && scene.insider.leads(ring)
        {
            throttle.retreat(scene);
        }
        if let Some((ring, ToMember::Have(requests))) = between_members(&message)
            && scene.insider.leads(ring)
        {
            for request in requests {
                let sat_on = self.requests.get_mut(&request.id).and_then(|seen| seen.sat_on.take());
                scene.own.for_machine.extend(sat_on);
            }
        }
        match update_in(&message) {
            Some((ring, update)) if scene.insider.leads(ring) => {
                self.sit_on(scene, ring, update.entry.signed.request.id(), from, message)
            }
            _ => Some(message),
        }
    }

    fn outgoing(&mut self, scene: &mut Scene, to: Peer, message: Message) -> Option<Message> {
        let message = shield_accomplice(scene, message)?;
        let Some((ring, _)) = between_members(&message).filter(|(ring, _)| scene.insider.leads(*ring)) else {
            return Some(message);
        };
        let held = Held::new(self.fixed.unwrap_or_default());
        let now = scene.now.instant;
        let throttle =
            self.rings.entry(ring).or_insert(Throttle { held, grown: now, warned: false, retreated: None });
        if self.fixed.is_none() {
            throttle.grow(now);
        }
        throttle.held.hold(scene, to, message)
    }

    fn release(&mut self, scene: &mut Scene, everything: bool) {
        for (ring, throttle) in &mut self.rings {
            throttle.held.release(scene, everything || !scene.insider.leads(*ring));
        }
        let now = scene.now.instant;
        if everything || now.since(self.swept) > MEMORY / 10 {
            self.swept = now;
            let old = self.requests.extract_if(.., |_, seen| everything || now.since(seen.came) > MEMORY);
            scene.own.for_machine.extend(old.filter_map(|(_, seen)| seen.sat_on));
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

    fn sit_on(
        &mut self,
        scene: &mut Scene,
        ring: RingId,
        id: RequestId,
        from: Peer,
        message: Message,
    ) -> Option<Message> {
        let fresh = Seen { came: scene.now.instant, sat_on: None, forwarded_by: Vec::new() };
        let seen = self.requests.entry(id).or_insert(fresh);
        if !matches!(message, Message::Consensus(ToConsensus::Submit { .. })) {
            let again = seen.forwarded_by.contains(&from);
            self.rings.entry(ring).and_modify(|throttle| throttle.warned |= again && !self.rash);
            seen.forwarded_by.extend((!again).then_some(from));
            scene.own.for_machine.extend(seen.sat_on.take());
        } else if seen.forwarded_by.is_empty() {
            seen.sat_on = Some((from, message));
            return scene.swallow();
        }
        Some(message)
    }
}

impl Throttle {
    fn grow(&mut self, now: Instant) {
        let per_s = if self.warned { LATER_GROWTH_PER_S } else { FIRST_GROWTH_PER_S };
        // The delay does not grow for time in which we were idle or not leading, since that time tested nothing.
        let tested = now.since(self.grown).min(AFTERMATH);
        self.held.delay += per_s.mul_f64(tested.as_secs_f64());
        self.grown = now;
    }

    fn retreat(&mut self, scene: &mut Scene) {
        let now = scene.now.instant;
        self.warned = true;
        if self.retreated.is_none_or(|retreated| now.since(retreated) > AFTERMATH) {
            self.held.delay = self.held.delay.mul_f64(0.8);
            self.retreated = Some(now);
        }
        self.held.release(scene, true);
    }
}
