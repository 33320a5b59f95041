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
//!
//! Whoever ignores the rate fills her [`room`], and is not read.

mod connection;
mod listener;
mod room;
mod usage;

use std::collections::BTreeMap;
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::admission::{Account, KnownUser};
use keel_machine::flow::Rate;
use keel_machine::inbound::stamps::Lateness;
use keel_machine::{Action, Instant, Link};
use keel_proof::{ProjectId, PublicKey, RingId};

use self::connection::{Connection, send};
use self::listener::{Cause, Listener, Signal};
use self::room::{Bystanders, Room};
use self::usage::{Totals, Usage};

/// The lateness that the rate aims for. It is more than a leader can add without being replaced (rule L4).
const TARGET: Duration = Duration::from_millis(160);

/// Without a surge, updates must be late for this long before there is a rate. It ends once they have been prompt for as long.
const LASTING: Duration = Duration::from_millis(1500);

/// The target is at least the time in which our rings certify this weight. So a delay that no load causes, such as a slow
/// network's, cannot drive the rate to nothing.
const LEAST_BACKLOG: f64 = 96.0 * ENTRY_WEIGHT as f64;

/// A pool with less than this shows no overload.
const LONG_BACKLOG: f64 = 256.0 * ENTRY_WEIGHT as f64;

/// A sponsor's users in one ring.
pub(crate) type Group = (RingId, PublicKey);

#[derive(Default)]
pub(crate) struct FairRate {
    groups: BTreeMap<Group, Usage>,
    rings: BTreeMap<RingId, Ring>,
    connections: BTreeMap<Link, Connection>,
    rooms: BTreeMap<(RingId, Account), Room>,
    bystanders: Bystanders,
    totals: Totals,
    /// How many updates a second leave our pools with an outcome.
    settled: Rate,
    /// The most updates a second that were sent in a surge, and that were settled, since updates were last prompt.
    most_sent: f64,
    most_settled: f64,
    is_any_room_crowded: bool,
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
    /// How long we hold an update while no room is crowded.
    usual: Option<Duration>,
    has_a_quorum: bool,
    /// When an update last left its pool with an outcome.
    moved: Instant,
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

impl FairRate {
    pub fn on_certified(&mut self, now: Instant, spending: Spending) {
        let Spending { ring, project, user, weight } = spending;
        self.groups.entry((ring, user.sponsor)).or_default().on_certified(now, (project, user.key), weight);
    }

    /// An update that we held has its outcome.
    pub fn on_settled(
        &mut self,
        now: Instant,
        spending: Spending,
        sender: Option<Account>,
        held_for: Duration,
    ) {
        let usage = self.groups.entry((spending.ring, spending.user.sponsor)).or_default();
        usage.on_settled(now, spending.weight, held_for);
        let ring = self.rings.entry(spending.ring).or_default();
        ring.moved = now;
        self.settled.add(now, 1);
        let Some(sender) = sender else { return };
        let room = self.rooms.entry((spending.ring, sender)).or_default();
        room.on_settled(now, spending.weight);
        if !room.is_crowded() {
            let usual = ring.usual.get_or_insert(held_for.min(ring.on_time));
            self.bystanders.on_settled(held_for, *usual);
            if !self.is_any_room_crowded {
                *usual = (*usual * 31 + held_for) / 32;
            }
        }
    }

    /// Whether to read an update for a ring, whose pool holds this much from the connection's sender, and this much else.
    /// A ring that stands still would hold up the connection's updates to all others.
    pub fn has_room(
        &mut self,
        now: Instant,
        link: Link,
        group: (RingId, Account),
        (held, rest): (usize, usize),
    ) -> bool {
        self.connections.entry(link).or_default().sender = Some(group.1);
        let ring = self.rings.entry(group.0).or_default();
        if held + rest == 0 {
            ring.moved = now;
        }
        now.since(ring.moved) > LASTING
            || self.rooms.entry(group).or_default().is_open(now, ring.on_time, held, rest)
    }

    /// From now on the update's connection is told of the rate. Returns its sender.
    pub fn on_update(
        &mut self,
        now: Instant,
        link: Link,
        spending: Spending,
        out: &mut Vec<Action>,
    ) -> Option<Account> {
        let Spending { ring, project, user, .. } = spending;
        let group = (ring, user.sponsor);
        self.groups.entry(group).or_default();
        let connection = self.connections.entry(link).or_default();
        out.extend(connection.on_update(now, group, project, user.key).map(|word| send(link, word)));
        connection.sender
    }

    /// Whether some connection has a rate for this ring.
    pub fn limits(&self, ring: RingId) -> bool {
        self.rings.get(&ring).is_some_and(|ring| ring.is_limited)
    }

    /// Whether we name a rate in any ring.
    pub fn is_limiting(&self) -> bool {
        self.rings.values().any(|ring| ring.is_limited)
    }

    pub fn on_stamps(&mut self, now: Instant, lateness: Lateness) {
        self.stamps.common = (self.stamps.common + lateness.common) / 2;
        self.stamps.links.extend(lateness.links);
        // A load that has risen is no surge once the rings have caught up with it.
        let sent = lateness.surge_per_s.map_or(0.0, f64::from);
        if sent > 2.0 * self.settled.per_second(now) {
            self.most_sent = self.most_sent.max(sent);
            self.last_surge = Some(now);
        }
    }

    pub fn on_gone(&mut self, link: Link) {
        self.connections.remove(&link);
    }

    /// Looks at one ring, whose members now allow a block this long, and whose pool holds this weight of each sponsor.
    pub fn look_at(
        &mut self,
        now: Instant,
        id: RingId,
        on_time: Duration,
        has_a_quorum: bool,
        held: impl Fn(PublicKey) -> usize,
    ) {
        let is_swamped = self.is_surge(now) || self.most_sent > 2.0 * self.most_settled;
        let ring = self.rings.entry(id).or_default();
        (ring.has_a_quorum, ring.looked) = (has_a_quorum, now);
        let passed = now.since(self.looked);
        // Members allow for the delay that they measure. Noise causes that, and so does a load far beyond what they carry.
        if is_swamped && !ring.on_time.is_zero() {
            ring.on_time = on_time.clamp(ring.on_time, ring.on_time + passed / 128);
        } else {
            ring.on_time = on_time;
        }
        let groups = self.groups.range_mut((id, PublicKey([0; 32]))..=(id, PublicKey([u8::MAX; 32])));
        for ((_, sponsor), usage) in groups {
            usage.look(now, held(*sponsor), ring.on_time, fading(passed, LASTING));
        }
    }

    /// Computes every connection's rates, once each ring has been looked at, and pushes those that have changed much.
    pub fn adjust(&mut self, now: Instant, out: &mut Vec<Action>) {
        let passed = now.since(std::mem::replace(&mut self.looked, now));
        self.adjust_rooms(now, passed);
        if self.is_strained(now) {
            self.most_settled = self.most_settled.max(self.settled.per_second(now));
            self.adjust_listeners(now, out);
        } else {
            (self.most_sent, self.most_settled) = (0.0, 0.0);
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

    fn adjust_rooms(&mut self, now: Instant, passed: Duration) {
        let lateness = self.bystanders.look(passed, self.rooms.values().any(Room::can_shrink));
        self.is_any_room_crowded = self.rooms.values().any(Room::is_crowded);
        self.rooms.retain(|(ring, _), room| {
            let Some(ring) = self.rings.get(ring) else { return false };
            room.adjust(now, passed, ring.on_time, lateness);
            !room.is_idle(now)
        });
    }

    /// Whether any connection has a rate, or may come to need one.
    fn is_strained(&self, now: Instant) -> bool {
        let is_late = |lateness: Duration| lateness + self.stamps.common > TARGET / 2;
        self.is_surge(now)
            || self.groups.values().any(|usage| usage.part.is_some() || is_late(usage.lateness))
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
        // So there are no more words than updates.
        let spacing = (self.connections.len() * ENTRY_WEIGHT) as f64 / self.totals.all.max(LEAST_BACKLOG);
        let mut parts = BTreeMap::<_, (f64, f64)>::new();
        for (link, connection) in &mut self.connections {
            for listener in &mut connection.listeners {
                let Some(signal) = signals.get(&listener.group) else { continue };
                let room = connection.sender.and_then(|sender| self.rooms.get(&(listener.group.0, sender)));
                let is_counted = room.is_some_and(|room| room.has_spilled(now));
                let on_the_way = if is_counted { self.stamps.common } else { self.stamps.of(*link) };
                listener.adjust(now, passed, &Signal { lateness: signal.lateness + on_the_way, ..*signal });
                if listener.rate.is_some() {
                    let (sum, count) = parts.entry(listener.group).or_default();
                    (*sum, *count) = (*sum + listener.part, *count + 1.0);
                }
            }
            connection.push(now, *link, Duration::from_secs_f64(spacing).min(LASTING), out);
        }
        self.rings.values_mut().for_each(|ring| ring.is_limited = false);
        for (group, usage) in &mut self.groups {
            usage.part = parts.get(group).map(|(sum, count)| sum / count);
            if usage.part.is_some() {
                self.rings.entry(group.0).or_default().is_limited = true;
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
        let cause = match usage.part {
            _ if !ring.has_a_quorum => Cause::Stall,
            _ if is_surge => Cause::Surge,
            Some(part) => Cause::Overload(part),
            None => Cause::Unknown,
        };
        let most_target = match (is_surge, self.totals.held > LONG_BACKLOG) {
            (true, _) => TARGET,
            (false, true) => LASTING,
            (false, false) => Duration::MAX,
        };
        let target = least_target.clamp(TARGET, most_target);
        Signal { lateness, target, fair: self.totals.fair_for(now, usage), cause }
    }

    fn forget(&mut self, now: Instant) {
        let passed = now.since(std::mem::replace(&mut self.faded, now));
        self.rings.retain(|_, ring| ring.looked == now);
        self.groups.retain(|(ring, _), usage| {
            (usage.fade(passed) || usage.held > 0 || usage.part.is_some()) && self.rings.contains_key(ring)
        });
        self.connections.retain(|_, connection| connection.forget(now));
        let mut sharers = BTreeMap::<_, u32>::new();
        let listeners = self.connections.values().flat_map(|connection| &connection.listeners);
        for Listener { group, project, last_update: (author, _), .. } in
            listeners.filter(|it| it.is_active(now))
        {
            *sharers.entry((group.0, *project, *author)).or_default() += 1;
        }
        for listener in self.connections.values_mut().flat_map(|connection| &mut connection.listeners) {
            let user = (listener.group.0, listener.project, listener.last_update.0);
            listener.sharers = sharers.get(&user).copied().unwrap_or(1);
        }
    }
}

/// What is left of a figure after this time, if it halves in `half_life`.
fn fading(passed: Duration, half_life: Duration) -> f64 {
    (-passed.div_duration_f64(half_life)).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;

    const RING: RingId = RingId(1);
    const ON_TIME: Duration = Duration::from_millis(200);

    fn user(nth: u8) -> KnownUser {
        KnownUser::alone(PublicKey([nth; 32]))
    }

    /// How many saves user 1 may have in a pool that holds one of another's.
    fn room(rate: &mut FairRate, now: Instant) -> Option<usize> {
        let (link, sender) = (Link { number: 1, key: user(1).key }, (RING, Account::User(user(1))));
        (1..9999).find(|saves| !rate.has_room(now, link, sender, (saves * ENTRY_WEIGHT, ENTRY_WEIGHT)))
    }

    /// For 3 s, user 2's saves take this long, while user 1 keeps her room full or sends nothing.
    fn pass(rate: &mut FairRate, now: &mut Instant, wait: Duration, is_full: bool) {
        let spending = Spending { ring: RING, project: ProjectId(1), user: user(2), weight: ENTRY_WEIGHT };
        for _ in 0..30 {
            *now = *now + Duration::from_millis(100);
            rate.on_settled(*now, spending, Some(Account::User(user(2))), wait);
            if is_full {
                room(rate, *now);
            }
            rate.look_at(*now, RING, ON_TIME, true, |_| 0);
            rate.adjust(*now, &mut Vec::new());
        }
    }

    #[test]
    fn a_full_room_shrinks_while_bystanders_are_late_and_holds_nothing_up_in_a_ring_that_stands_still() {
        let (mut rate, mut now) = (FairRate::default(), Instant::default());
        let phases = [(1, false), (1, true), (2, true), (1, false)].map(|(times, is_full)| {
            pass(&mut rate, &mut now, ON_TIME * times, is_full);
            room(&mut rate, now)
        });
        assert_eq!(phases, [512, 512, 32, 512].map(Some));
        assert_eq!(room(&mut rate, now + 2 * LASTING), None);
    }
}
