//! Choosing the next splits and moves. These rules hold for every choice:
//!
//! - B1. A ring keeps its size, and has at most one member at a site.
//! - B2. The seat of a live server stays at its site. Only a dead server's seat may go to another site.
//! - B3. At most f seats of a ring move at once, and only while 2f+1 members have all the ring's content.
//! - B4. A seat goes only to a primary that answers, has room, and is neither excepted by the policy nor backing
//!   off.
//! - B5. A move for load narrows a wide gap between two groups. So with a steady load, the moves come to an end.
//! - B6. No split or move for load adds an epoch to a server whose epoch chains are reported as long. Only Keel 0.1
//!   reported that, and its blocks must replay.

mod groups;
mod single_seats;

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::balance::{Change, Decision, Limits, Reason, Status};
use keel_proof::{
    Committee, Member, MemberChange, NextMember, RingId, Ruleset, Server, ServerId, SiteId, Split,
};

use super::agreed::Agreed;
use super::balancer::{Balancer, Situation};

/// The weight of a seat whose ring is at one of the policy's limits.
const FULL_RING: u64 = 1000;
/// The weight of a seat in an empty, idle ring.
const IDLE_RING: u64 = 10;
/// The home member's share of a ring's work counts this many times, since it leads and sends each update to all the
/// others.
const LEADER_FACTOR: u64 = 2;

/// Two servers are even enough if their weights differ by less than this, or by less than an eighth.
const LEAST_GAP: u64 = FULL_RING / 4;

/// How many rings one server may be copying at once.
const JOINS_AT_ONCE: usize = 2;
/// A joiner needs this much free space, plus twice the size of the rings that it is copying.
const SPARE_BYTES: u64 = 256 << 20;

/// A decision to split expires after this many periods. A ring with a single file cannot split, and the open decision
/// must not keep its seats from moving.
const SPLIT_PERIODS: u32 = 5;
/// A move expires after this many periods, plus the time to copy the ring at [`FIRST_COPY`] bytes a second.
const MOVE_PERIODS: u32 = 30;
/// The copy rate that a move is expected to reach. A lying joiner can hold up a move until it expires, and only
/// expiry tells a slow joiner from a liar. So the rate starts high, and halves with each move of the ring that
/// expires, down to [`SLOWEST_COPY`].
const FIRST_COPY: u64 = 16_000_000;
const SLOWEST_COPY: u64 = 1_000_000;

pub(super) struct Plan<'a> {
    situation: Situation<'a>,
    limits: &'a Limits,
    committees: &'a BTreeMap<RingId, &'a Committee>,
    agreed: &'a Agreed<'a>,
    history: &'a Balancer,
    /// Each ring's members once the open moves, and those chosen so far, are done.
    seats: BTreeMap<RingId, Vec<NextMember>>,
    chosen: BTreeMap<RingId, Reason>,
    destinations: BTreeMap<RingId, Vec<NextMember>>,
    /// The bytes that weigh [`FULL_RING`].
    full_bytes: u64,
}

impl<'a> Plan<'a> {
    pub fn new(
        situation: Situation<'a>,
        committees: &'a BTreeMap<RingId, &'a Committee>,
        agreed: &'a Agreed<'a>,
        history: &'a Balancer,
    ) -> Self {
        let seats_of =
            |committee: &&Committee| match history.open.get(&committee.ring).map(|decision| &decision.change)
            {
                Some(Change::Seat(member_change)) => (committee.ring, member_change.to.clone()),
                _ => (committee.ring, committee.next_members()),
            };
        let (seats, limits) = (committees.values().map(seats_of).collect(), &situation.policy.limits);
        let destinations = history.placing.destinations.clone();
        Self {
            situation,
            limits,
            committees,
            agreed,
            history,
            seats,
            chosen: BTreeMap::new(),
            destinations,
            full_bytes: limits.ring_bytes,
        }
    }

    /// Returns the new decisions, and where each moving ring is to end.
    pub fn decide(mut self) -> (Vec<Decision>, BTreeMap<RingId, Vec<NextMember>>) {
        if self.places_whole_rings() {
            self.full_bytes = self.bytes_of_a_full_ring();
        }
        self.replace_dead_members();
        // A split copies nothing, and leaves smaller rings to move.
        self.split();
        if self.places_whole_rings() {
            self.move_rings();
        } else {
            while self.move_one_seat().is_some() {}
        }
        (self.chosen.iter().map(|(ring, reason)| self.decision(*ring, *reason)).collect(), self.destinations)
    }

    fn places_whole_rings(&self) -> bool {
        self.situation.catalog.ruleset >= Ruleset::V3
    }

    /// Replaces dead members. A repair does not wait for moves for load: those do not count against its limit, and
    /// it replaces its ring's open decision.
    fn replace_dead_members(&mut self) {
        for (&ring, committee) in self.committees {
            let is_dead = |server| self.history.is_dead(server) && self.agreed.is_silent(server);
            let dead = Vec::from_iter(committee.members.iter().filter(|member| is_dead(member.server)));
            if dead.is_empty()
                || self.reason_of(ring) == Some(Reason::DeadServer)
                || self.agreed.load(committee).is_none()
                || !self.has_place(&[Reason::DeadServer])
            {
                continue;
            }
            let planned = self.seats.insert(ring, committee.next_members()).expect("every ring has seats");
            for leaver in dead {
                if self.joiners(ring).count() < self.most_leavers(ring)
                    && let Some(joiner) = self.replacement(ring, leaver.site)
                {
                    self.reseat(ring, leaver.server, joiner, Reason::DeadServer);
                }
            }
            if self.chosen.contains_key(&ring) {
                self.destinations.remove(&ring);
            } else {
                self.seats.insert(ring, planned);
            }
        }
    }

    /// The least loaded server at the dead member's site, or else at the free site that is nearest the ring's home.
    fn replacement(&self, ring: RingId, site: SiteId) -> Option<&'a Server> {
        let members = self.seats[&ring].iter().copied().chain(self.committees[&ring].next_members());
        let taken = Vec::from_iter(members.map(|member| member.site));
        let seats = self.seats_by_server();
        let directory = self.situation.directory;
        let suitable = directory.primaries().filter(|server| {
            (server.site == site || !taken.contains(&server.site)) && self.may_join(server.id, ring)
        });
        let rank = |server: &&Server| (server.site != site, directory.distance_from_home(ring, server.site));
        let best = Vec::from_iter(suitable);
        let nearest = best.iter().map(rank).min()?;
        // If the nearest servers are all busy copying, wait for them. That is no reason to put the seat further
        // away.
        let free =
            best.into_iter().filter(|server| rank(server) == nearest && self.is_free_to_copy(server.id));
        free.min_by_key(|server| total(&seats[&server.id]))
    }

    /// Why this ring should split, if it should. `most_updates` is a rate.
    fn reason_to_split(&self, ring: RingId, most_updates: u32) -> Option<Reason> {
        let history = &self.history.rings[&ring];
        let has_lasted = !self.places_whole_rings() || self.history.lasting_rate(ring) > most_updates;
        if has_lasted && history.load().updates_per_s.saturating_sub(history.doubt()) > most_updates {
            Some(Reason::TooBusy)
        } else if history.load().bytes > self.full_bytes {
            Some(Reason::TooLarge)
        } else {
            None
        }
    }

    fn split(&mut self) {
        const SPLITS: [Reason; 2] = [Reason::TooBusy, Reason::TooLarge];
        let most_updates =
            if self.places_whole_rings() { self.most_updates() } else { self.limits.ring_updates_per_s };
        for (&ring, committee) in self.committees {
            let history = &self.history.rings[&ring];
            let Some(reason) = self.reason_to_split(ring, most_updates) else { continue };
            let could_take_a_half = |server: &Server| {
                let is_neighbour = |member: &Member| member.site == server.site && member.server != server.id;
                committee.members.iter().any(is_neighbour) && !self.situation.policy.excepts(server)
            };
            if self.is_settled(ring)
                && !self.destinations.contains_key(&ring)
                && history.splits.is_over(self.situation.now)
                && self.has_place(&SPLITS)
                && self.committees.len() + self.under_way(&SPLITS) < self.limits.most_rings as usize
                && !self.committees.contains_key(&ring.child_ring(&committee.range))
                && self.situation.directory.primaries().any(could_take_a_half)
            {
                self.chosen.insert(ring, reason);
            }
        }
    }

    /// Whether the ring may be split or moved because of its load. The catalog never may.
    fn is_settled(&self, ring: RingId) -> bool {
        ring != RingId::CATALOG
            && self.reason_of(ring).is_none()
            && self.agreed.load(self.committees[&ring]).is_some()
            && !self.committees[&ring].servers().any(|server| self.agreed.has_long_history(server))
    }

    /// Rule B4.
    fn may_join(&self, server: ServerId, ring: RingId) -> bool {
        let rings = self.rings_joined_by(server).chain([ring]);
        let bytes = rings.map(|ring| self.history.rings[&ring].load().bytes).fold(0, u64::saturating_add);
        !self.situation.directory.servers.get(&server).is_some_and(|it| self.situation.policy.excepts(it))
            && self.committees[&ring].member(server).is_err()
            && !self.history.is_dead(server)
            && (self.agreed.is_heard(server) || !self.places_whole_rings())
            && self.history.servers[&server].failures.is_over(self.situation.now)
            && self.agreed.free_bytes(server) >= bytes.saturating_mul(2).saturating_add(SPARE_BYTES)
    }

    fn is_free_to_copy(&self, server: ServerId) -> bool {
        self.rings_joined_by(server).count() < JOINS_AT_ONCE
    }

    fn rings_joined_by(&self, server: ServerId) -> impl Iterator<Item = RingId> {
        let open = self.history.open.keys().filter(|ring| !self.chosen.contains_key(ring));
        open.chain(self.chosen.keys())
            .copied()
            .filter(move |ring| self.joiners(*ring).any(|joiner| joiner == server))
    }

    fn joiners(&self, ring: RingId) -> impl Iterator<Item = ServerId> {
        let servers = self.seats[&ring].iter().map(|next_member| next_member.server);
        servers.filter(move |server| self.committees[&ring].member(*server).is_err())
    }

    /// Rule B3.
    fn most_leavers(&self, ring: RingId) -> usize {
        if self.history.rings[&ring].moves_singly { 1 } else { self.committees[&ring].faults() }
    }

    fn reason_of(&self, ring: RingId) -> Option<Reason> {
        self.chosen.get(&ring).copied().or_else(|| self.history.open.get(&ring).map(|open| open.reason))
    }

    fn under_way(&self, reasons: &[Reason]) -> usize {
        let open = self.history.open.iter().filter(|(ring, _)| !self.chosen.contains_key(ring));
        let all = open.map(|(_, open)| &open.reason).chain(self.chosen.values());
        all.filter(|reason| reasons.contains(reason)).count()
    }

    fn has_place(&self, reasons: &[Reason]) -> bool {
        self.under_way(reasons) < self.limits.at_once as usize
    }

    fn reseat(&mut self, ring: RingId, leaver: ServerId, joiner: &Server, reason: Reason) {
        let joiner = NextMember::from(joiner);
        let swap =
            |next_member: &NextMember| if next_member.server == leaver { joiner } else { *next_member };
        let mut seats = Vec::from_iter(self.seats[&ring].iter().map(swap));
        seats.sort_by_key(|next_member| self.situation.directory.distance_from_home(ring, next_member.site));
        self.seats.insert(ring, seats);
        self.chosen.insert(ring, reason);
    }

    /// Each primary's seats, with their weights.
    fn seats_by_server(&self) -> BTreeMap<ServerId, Vec<(RingId, u64)>> {
        let mut seats =
            BTreeMap::from_iter(self.situation.directory.primaries().map(|server| (server.id, Vec::new())));
        for (ring, next_members) in &self.seats {
            let next_members = self.destinations.get(ring).unwrap_or(next_members);
            for (place, next_member) in next_members.iter().enumerate() {
                seats.entry(next_member.server).or_default().push((*ring, self.weight(*ring, place)));
            }
        }
        seats
    }

    /// How much of the weight of these seats may be due to surges.
    fn doubt(&self, seats: &[(RingId, u64)]) -> u64 {
        let updates: u64 = seats.iter().map(|(ring, _)| u64::from(self.history.rings[ring].doubt())).sum();
        updates * FULL_RING / u64::from(self.limits.ring_updates_per_s)
    }

    /// The weight of the seat at this place in the ring's committee.
    fn weight(&self, ring: RingId, place: usize) -> u64 {
        let load = self.history.rings[&ring].load();
        let work = u64::from(load.updates_per_s) * FULL_RING / u64::from(self.limits.ring_updates_per_s);
        let size = load.bytes.saturating_mul(FULL_RING) / self.full_bytes;
        size.saturating_add(IDLE_RING + work * if place == 0 { LEADER_FACTOR } else { 1 })
    }

    fn decision(&self, ring: RingId, reason: Reason) -> Decision {
        let (committee, load, time) =
            (self.committees[&ring], self.history.rings[&ring].load(), self.situation.now);
        let copy_rate = (FIRST_COPY >> self.history.rings[&ring].expired_moves.min(63)).max(SLOWEST_COPY);
        let after = |periods: u32| time + self.limits.period() * periods;
        let change = match reason {
            Reason::TooBusy | Reason::TooLarge => Change::Split(Split {
                ring,
                range: committee.range.clone(),
                at: None,
                by_name: false,
                expires: after(SPLIT_PERIODS),
            }),
            Reason::UnevenLoad | Reason::DeadServer => Change::Seat(MemberChange {
                ring,
                seating: committee.seating(),
                from: committee.servers().collect(),
                to: self.seats[&ring].clone(),
                expires: after(MOVE_PERIODS) + Duration::from_secs(load.bytes / copy_rate),
            }),
        };
        Decision { change, reason, load, time, status: Status::Open }
    }
}

fn total(seats: &[(RingId, u64)]) -> u64 {
    seats.iter().map(|(_, weight)| *weight).fold(0, u64::saturating_add)
}
