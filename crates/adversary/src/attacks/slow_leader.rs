//! A leader that is as slow as it dares.
//!
//! - It holds back all that it says in the rings it leads: proposals, and the votes that would betray them.
//! - Unless the delay is fixed, it lengthens it until members complain, and then stays just below that.
//! - While searching it also sits on every request that no other member has shown it, since no clock runs
//!   on those, and takes one up the moment that a member forwards it.
//! - Its accomplices never complain.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Peer};
use keel_proof::{RequestId, RingId};
use keel_wire::Message;
use keel_wire::ring::{ToMember, ToRing};

use super::held::Held;
use super::{between_members, shield_accomplice, update_in};
use crate::scene::{Scene, Tactic};

/// Slow enough that the first complaint arrives before the delay has grown much more.
const FIRST_GROWTH_PER_S: Duration = Duration::from_millis(100);
/// Once a limit is known, it is probed again in case it was a hiccup.
const LATER_GROWTH_PER_S: Duration = Duration::from_millis(5);
/// The complaints that come this soon after a retreat are about the delay before it.
const AFTERMATH: Duration = Duration::from_millis(500);
/// How long it sits on a request that nobody forwards, and remembers one that somebody did.
const MEMORY: Duration = Duration::from_secs(10);

pub(super) struct SlowLeader {
    fixed: Option<Duration>,
    rings: BTreeMap<RingId, Throttle>,
    /// Requests by when they came. The message is there while no member has forwarded it.
    requests: BTreeMap<RequestId, (Instant, Option<(Peer, Message)>)>,
    swept: Instant,
}

struct Throttle {
    held: Held,
    grown: Instant,
    retreated: Option<Instant>,
}

impl Tactic for SlowLeader {
    fn incoming(&mut self, scene: &mut Scene, from: Peer, message: Message) -> Option<Message> {
        if self.fixed.is_some() {
            return Some(message);
        }
        if let Some((ring, ToMember::Complain(_))) = between_members(&message)
            && let Some(throttle) = self.rings.get_mut(&ring)
            && scene.insider.leads(ring)
        {
            throttle.retreat(scene);
        }
        match update_in(&message) {
            Some((ring, update)) if scene.insider.leads(ring) => {
                self.sit_on(scene, update.entry.signed.request.id(), from, message)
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
        let throttle = self.rings.entry(ring).or_insert(Throttle { held, grown: now, retreated: None });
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
            let old = self.requests.extract_if(.., |_, (came, _)| everything || now.since(*came) > MEMORY);
            scene.own.for_machine.extend(old.filter_map(|(_, (_, unseen))| unseen));
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.rings.values().filter_map(|throttle| throttle.held.deadline()).min()
    }
}

impl SlowLeader {
    pub fn new(fixed: Option<Duration>) -> Self {
        Self { fixed, rings: BTreeMap::new(), requests: BTreeMap::new(), swept: Instant::default() }
    }

    fn sit_on(&mut self, scene: &mut Scene, id: RequestId, from: Peer, message: Message) -> Option<Message> {
        let now = scene.now.instant;
        let submitted = matches!(message, Message::Ring(ToRing::Submit { .. }));
        let forwarded_before = self.requests.get(&id).is_some_and(|(_, unseen)| unseen.is_none());
        if submitted && !forwarded_before {
            self.requests.entry(id).or_insert((now, None)).1 = Some((from, message));
            return scene.swallow();
        }
        scene.own.for_machine.extend(self.requests.insert(id, (now, None)).and_then(|(_, unseen)| unseen));
        Some(message)
    }
}

impl Throttle {
    fn grow(&mut self, now: Instant) {
        let per_s = if self.retreated.is_some() { LATER_GROWTH_PER_S } else { FIRST_GROWTH_PER_S };
        // Time spent out of office, or idle, tested nothing.
        let tested = now.since(self.grown).min(AFTERMATH);
        self.held.delay += per_s.mul_f64(tested.as_secs_f64());
        self.grown = now;
    }

    fn retreat(&mut self, scene: &mut Scene) {
        let now = scene.now.instant;
        if self.retreated.is_none_or(|retreated| now.since(retreated) > AFTERMATH) {
            self.held.delay = self.held.delay.mul_f64(0.8);
            self.retreated = Some(now);
        }
        self.held.release(scene, true);
    }
}
