//! The fair rate: the weight a second that each user may send to a project while its ring is overloaded (rule L10).
//!
//! There is none until updates are late. Then it is computed, and not searched for:
//!
//! 1. Each sponsor may have what the heaviest one now gets certified, in any of our rings.
//! 2. That is divided by the number of the sponsor's heavy users.
//! 3. And it is multiplied by the target over the updates' lateness, from their sending to their certificate.
//!
//! Every member computes this from the updates that it holds, and a client keeps to a rate only on the word of f+1. So no
//! liar can name one, and a change of leader does not lose it.

mod listener;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::admission::KnownUser;
use keel_machine::inbound::stamps::Lateness;
use keel_machine::{Action, Instant, Link, Peer};
use keel_proof::{ProjectId, PublicKey, RingId};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use self::listener::{Cause, Listener, Signal};
use self::usage::{Totals, Usage};

/// The lateness that the rate aims for. It is more than a leader can add without being replaced (rule L4).
const TARGET: Duration = Duration::from_millis(160);

/// Without a surge, updates must be late for this long before there is a rate. It ends once they have been prompt for as long.
const LASTING: Duration = Duration::from_millis(1500);

/// The target is at least the time in which our rings certify this weight. So a delay that no load causes, such as a slow
/// network's, cannot drive the rate to nothing.
const LEAST_BACKLOG: f64 = 96.0 * ENTRY_WEIGHT as f64;

/// A pool with less than this shows no overload, and refuses nobody for one.
const LONG_BACKLOG: f64 = 256.0 * ENTRY_WEIGHT as f64;

/// A connection's last update, and its last offence, are remembered for this many times [`LASTING`].
const MEMORY: u32 = 40;

/// A sponsor's users in one ring.
pub(crate) type Group = (RingId, PublicKey);

#[derive(Default)]
pub(crate) struct FairRate {
    groups: BTreeMap<Group, Usage>,
    rings: BTreeMap<RingId, Ring>,
    listeners: BTreeMap<Link, Vec<Listener>>,
    totals: Totals,
    stamps: Lateness,
    last_surge: Option<Instant>,
    looked: Instant,
    adjusted: Instant,
    faded: Instant,
}

#[derive(Default)]
struct Ring {
    /// How long a block should take.
    on_time: Duration,
    has_a_quorum: bool,
    looked: Instant,
    is_limited: bool,
}

/// A writer's update.
#[derive(Clone, Copy)]
pub(crate) struct Spending {
    pub ring: RingId,
    pub project: ProjectId,
    pub user: KnownUser,
    pub weight: usize,
}

/// What becomes of a client's update.
pub(crate) enum Verdict {
    Take,
    Refuse,
    /// Refuse it, and read little more of its connection, which ignores the rate.
    Blame,
}

impl FairRate {
    pub fn on_certified(&mut self, now: Instant, spending: Spending) {
        let Spending { ring, project, user, weight } = spending;
        self.groups.entry((ring, user.sponsor)).or_default().on_certified(now, (project, user.key), weight);
    }

    /// An update that we held has its outcome.
    pub fn on_settled(&mut self, now: Instant, spending: Spending, held_for: Duration) {
        let usage = self.groups.entry((spending.ring, spending.user.sponsor)).or_default();
        usage.on_settled(now, spending.weight, held_for);
    }

    /// Judges an update of whose author the pool holds `held` already. Its connection is told of the rate from now on.
    pub fn on_update(
        &mut self,
        now: Instant,
        link: Link,
        spending: Spending,
        held: usize,
        out: &mut Vec<Action>,
    ) -> Verdict {
        let Spending { ring, project, user, weight } = spending;
        let (group, on_the_way) = ((ring, user.sponsor), self.stamps.of(link));
        let is_hoarding = self.is_hoarding(now, group, held);
        self.groups.entry(group).or_default();
        let listeners = self.listeners.entry(link).or_default();
        let listener = match listeners.iter().position(|it| (it.group, it.project) == (group, project)) {
            Some(at) => &mut listeners[at],
            None => listeners.push_mut(Listener::new(now, group, project, user.key)),
        };
        listener.last_update = (user.key, now);
        out.extend(listener.reply(now).map(|rate| word(link, listener, rate)));
        let is_at_it_again = listener.offended.is_some() && held as f64 > LEAST_BACKLOG / 4.0;
        if !is_hoarding && !is_at_it_again {
            Verdict::Take
        } else if listener.on_refused(now, weight, on_the_way) {
            Verdict::Blame
        } else {
            Verdict::Refuse
        }
    }

    /// Whether a user's sponsor has seconds of work in the pool, long after the rate was named, and `held` is her part of
    /// that or more. A client that keeps to the rate sends nothing then.
    pub fn is_hoarding(&self, now: Instant, group: Group, held: usize) -> bool {
        self.groups.get(&group).is_some_and(|usage| {
            usage.limited_since.is_some_and(|since| now.since(since) > LASTING)
                && usage.held as f64 > LONG_BACKLOG.max(self.totals.heaviest * LASTING.as_secs_f64())
                && 2.0 * held as f64 * usage.heavy_users() > usage.held as f64
        })
    }

    pub fn on_stamps(&mut self, now: Instant, lateness: Lateness) {
        self.stamps.common = (self.stamps.common + lateness.common) / 2;
        self.stamps.links.extend(lateness.links);
        if lateness.is_surge {
            self.last_surge = Some(now);
        }
    }

    pub fn on_gone(&mut self, link: Link) {
        self.listeners.remove(&link);
    }

    /// Looks at one ring, whose members now allow a block this long, and whose pool holds this weight of each sponsor.
    pub fn look_at(
        &mut self,
        now: Instant,
        id: RingId,
        allowed: Duration,
        has_a_quorum: bool,
        held: impl Fn(PublicKey) -> usize,
    ) {
        let is_surge = self.is_surge(now);
        let ring = self.rings.entry(id).or_default();
        (ring.has_a_quorum, ring.looked) = (has_a_quorum, now);
        let passed = now.since(self.looked);
        // Busy members allow for the delay that the load causes. Taking that as given would only cause more.
        let is_loaded = (ring.is_limited || is_surge) && !ring.on_time.is_zero();
        ring.on_time = if is_loaded { allowed.min(ring.on_time + passed / 128) } else { allowed };
        let groups = self.groups.range_mut((id, PublicKey([0; 32]))..=(id, PublicKey([u8::MAX; 32])));
        for ((_, sponsor), usage) in groups {
            usage.look(now, held(*sponsor), ring.on_time, fading(passed, LASTING));
        }
    }

    /// Computes every connection's rates, once each ring has been looked at, and pushes those that have changed much.
    pub fn adjust(&mut self, now: Instant, out: &mut Vec<Action>) {
        let passed = now.since(std::mem::replace(&mut self.looked, now));
        if self.is_strained(now) {
            self.adjust_listeners(now, out);
        }
        self.stamps.common = self.stamps.common.mul_f64(fading(passed, TARGET * 2));
        self.stamps.links.retain(|_, late| {
            *late = late.mul_f64(fading(passed, TARGET));
            *late > self.stamps.common.max(TARGET / 8)
        });
        if now.since(self.faded) >= LASTING / 2 {
            self.forget(now);
        }
    }

    /// Whether any connection has a rate, or may come to need one.
    fn is_strained(&self, now: Instant) -> bool {
        let is_late = |lateness: Duration| lateness + self.stamps.common > TARGET / 2;
        self.is_surge(now)
            || self.groups.values().any(|usage| usage.limited_since.is_some() || is_late(usage.lateness))
            || self.stamps.links.values().any(|late| *late > TARGET / 2)
    }

    fn is_surge(&self, now: Instant) -> bool {
        self.last_surge.is_some_and(|at| now.since(at) < LASTING)
    }

    fn adjust_listeners(&mut self, now: Instant, out: &mut Vec<Action>) {
        let passed = now.since(std::mem::replace(&mut self.adjusted, now));
        self.totals = Totals::of(now, self.groups.values());
        let signals = self
            .groups
            .iter()
            .filter_map(|(group, usage)| Some((*group, self.signal(now, self.rings.get(&group.0)?, usage))));
        let signals = BTreeMap::from_iter(signals);
        let mut limited = BTreeSet::new();
        for (link, listeners) in &mut self.listeners {
            for listener in &mut *listeners {
                let Some(signal) = signals.get(&listener.group) else { continue };
                listener.adjust(
                    now,
                    passed,
                    &Signal { lateness: signal.lateness + self.stamps.of(*link), ..*signal },
                );
                if listener.rate.is_some() {
                    limited.insert(listener.group);
                }
            }
            let has_a_rate = listeners.iter().any(|listener| listener.rate.is_some());
            for listener in listeners {
                listener.is_beside_a_rate = has_a_rate;
                out.extend(listener.push(now).map(|rate| word(*link, listener, rate)));
            }
        }
        self.rings.values_mut().for_each(|ring| ring.is_limited = false);
        for (group, usage) in &mut self.groups {
            if limited.contains(group) {
                usage.limited_since.get_or_insert(now);
                self.rings.entry(group.0).or_default().is_limited = true;
            } else {
                usage.limited_since = None;
            }
        }
    }

    /// What one sponsor's rates are computed from, but for the time that each connection's updates spend on their way.
    fn signal(&self, now: Instant, ring: &Ring, usage: &Usage) -> Signal {
        let least_target = Duration::from_secs_f64(LEAST_BACKLOG / self.totals.all.max(1.0));
        // Rings that were idle have shown nothing of what they can carry, so a surge is given time.
        let is_surge = self.is_surge(now) && least_target < LASTING;
        let mut lateness = usage.lateness;
        if is_surge && self.totals.held > LONG_BACKLOG {
            lateness = lateness.max(usage.foreseen(now, ring.on_time));
        }
        let cause = if !ring.has_a_quorum {
            Cause::Stall
        } else if is_surge || usage.limited_since.is_some() {
            Cause::Load
        } else {
            Cause::Unknown
        };
        let most_target = match (is_surge, self.totals.held > LONG_BACKLOG) {
            (true, _) => TARGET,
            (false, true) => LASTING,
            (false, false) => Duration::MAX,
        };
        let target = least_target.clamp(TARGET, most_target);
        Signal { lateness, target, fair: self.totals.heaviest / usage.heavy_users(), cause }
    }

    fn forget(&mut self, now: Instant) {
        let passed = now.since(std::mem::replace(&mut self.faded, now));
        let is_remembered = |at: Instant| now.since(at) < LASTING * MEMORY;
        self.rings.retain(|_, ring| ring.looked == now);
        self.groups.retain(|(ring, _), usage| {
            (usage.fade(passed) || usage.held > 0 || usage.limited_since.is_some())
                && self.rings.contains_key(ring)
        });
        let mut sharers = BTreeMap::<_, u32>::new();
        self.listeners.retain(|_, listeners| {
            listeners.retain(|listener| is_remembered(listener.last_update.1));
            for Listener { group, project, last_update: (author, at), offended, .. } in &mut *listeners {
                offended.take_if(|at| !is_remembered(*at));
                if now.since(*at) < LASTING * 2 {
                    *sharers.entry((group.0, *project, *author)).or_default() += 1;
                }
            }
            !listeners.is_empty()
        });
        for listener in self.listeners.values_mut().flatten() {
            let user = (listener.group.0, listener.project, listener.last_update.0);
            listener.sharers = sharers.get(&user).copied().unwrap_or(1);
        }
    }
}

/// What is left of a figure after this time, if it halves in `half_life`.
fn fading(passed: Duration, half_life: Duration) -> f64 {
    (-passed.div_duration_f64(half_life)).exp2()
}

fn word(link: Link, listener: &Listener, weight_per_s: u32) -> Action {
    let rate = Reply::Rate { ring: listener.group.0, project: listener.project, weight_per_s };
    Action::Send(Peer::Client(link), Message::Reply(Tag(0), rate))
}
