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
mod ring;
mod single_seats;

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::balance::{Change, Decision, Limits, Reason, Status};
use keel_proof::{Member, MemberChange, NextMember, RingId, Ruleset, Server, ServerId, SiteId, Split};

pub(super) use ring::Ring;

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

/// A seat in this ring, with its weight.
type Seat<'a> = (&'a Ring<'a>, u64);
type SeatsByServer<'a> = BTreeMap<ServerId, Vec<Seat<'a>>>;

pub(super) struct Plan<'a> {
    situation: Situation<'a>,
    limits: &'a Limits,
    rings: &'a BTreeMap<RingId, Ring<'a>>,
    agreed: &'a Agreed<'a>,
    history: &'a Balancer,
    /// The members that the moves chosen so far give to their rings.
    reseated: BTreeMap<RingId, Vec<NextMember>>,
    chosen: BTreeMap<RingId, Reason>,
    destinations: BTreeMap<RingId, Vec<NextMember>>,
    /// The bytes that weigh [`FULL_RING`].
    full_bytes: u64,
}

impl<'a> Plan<'a> {
    pub fn new(
        situation: Situation<'a>,
        rings: &'a BTreeMap<RingId, Ring<'a>>,
        agreed: &'a Agreed<'a>,
        history: &'a Balancer,
    ) -> Self {
        let limits = &situation.policy.limits;
        let destinations = history.placing.destinations.clone();
        Self {
            situation,
            limits,
            rings,
            agreed,
            history,
            reseated: BTreeMap::new(),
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
        let decisions =
            self.rings.values().filter_map(|ring| Some(self.decision(ring, *self.chosen.get(&ring.id)?)));
        (decisions.collect(), self.destinations)
    }

    /// The ring's members once its open move, or the one chosen so far, is done.
    fn seats<'s>(&'s self, ring: &'s Ring) -> &'s [NextMember] {
        self.reseated.get(&ring.id).unwrap_or(&ring.planned_seats)
    }

    fn places_whole_rings(&self) -> bool {
        self.situation.catalog.ruleset >= Ruleset::V3
    }

    /// Replaces dead members. A repair does not wait for moves for load: those do not count against its limit, and
    /// it replaces its ring's open decision.
    fn replace_dead_members(&mut self) {
        for ring in self.rings.values() {
            let committee = ring.committee;
            let is_dead = |server| self.history.is_dead(server) && self.agreed.is_silent(server);
            let dead = Vec::from_iter(committee.members.iter().filter(|member| is_dead(member.server)));
            if dead.is_empty()
                || self.reason_of(ring) == Some(Reason::DeadServer)
                || self.agreed.load(committee).is_none()
                || !self.has_place(&[Reason::DeadServer])
            {
                continue;
            }
            self.reseated.insert(ring.id, committee.next_members());
            for leaver in dead {
                if self.joiners(ring).count() < ring.most_leavers()
                    && let Some(joiner) = self.replacement(ring, leaver.site)
                {
                    self.reseat(ring, leaver.server, joiner, Reason::DeadServer);
                }
            }
            if self.chosen.contains_key(&ring.id) {
                self.destinations.remove(&ring.id);
            } else {
                self.reseated.remove(&ring.id);
            }
        }
    }

    /// The least loaded server at the dead member's site, or else at the free site that is nearest the ring's home.
    fn replacement(&self, ring: &Ring, site: SiteId) -> Option<&'a Server> {
        let members = self.seats(ring).iter().copied().chain(ring.committee.next_members());
        let taken = Vec::from_iter(members.map(|member| member.site));
        let seats = self.seats_by_server();
        let directory = self.situation.directory;
        let suitable = directory.primaries().filter(|server| {
            (server.site == site || !taken.contains(&server.site)) && self.may_join(server.id, ring)
        });
        let rank =
            |server: &&Server| (server.site != site, directory.distance_from_home(ring.id, server.site));
        let best = Vec::from_iter(suitable);
        let nearest = best.iter().map(rank).min()?;
        // If the nearest servers are all busy copying, wait for them. That is no reason to put the seat further
        // away.
        let free =
            best.into_iter().filter(|server| rank(server) == nearest && self.is_free_to_copy(server.id));
        free.min_by_key(|server| total(seats_of(&seats, server.id)))
    }

    /// Why this ring should split, if it should. `most_updates` is a rate.
    fn reason_to_split(&self, ring: &Ring, most_updates: u32) -> Option<Reason> {
        let history = ring.history;
        let has_lasted = !self.places_whole_rings() || ring.lasting_rate > most_updates;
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
        for ring in self.rings.values() {
            let committee = ring.committee;
            let Some(reason) = self.reason_to_split(ring, most_updates) else { continue };
            let could_take_a_half = |server: &Server| {
                let is_neighbour = |member: &Member| member.site == server.site && member.server != server.id;
                committee.members.iter().any(is_neighbour) && !self.situation.policy.excepts(server)
            };
            if self.is_settled(ring)
                && !self.destinations.contains_key(&ring.id)
                && ring.history.splits.is_over(self.situation.now)
                && self.has_place(&SPLITS)
                && self.rings.len() + self.under_way(&SPLITS) < self.limits.most_rings as usize
                && !self.rings.contains_key(&ring.id.child_ring(&committee.range))
                && self.situation.directory.primaries().any(could_take_a_half)
            {
                self.chosen.insert(ring.id, reason);
            }
        }
    }

    /// Whether the ring may be split or moved because of its load. The catalog never may.
    fn is_settled(&self, ring: &Ring) -> bool {
        ring.id != RingId::CATALOG
            && self.reason_of(ring).is_none()
            && self.agreed.load(ring.committee).is_some()
            && !ring.committee.servers().any(|server| self.agreed.has_long_history(server))
    }

    /// Rule B4.
    fn may_join(&self, server: ServerId, ring: &Ring) -> bool {
        let copied = self.rings_joined_by(server).map(|ring| ring.load().bytes);
        let bytes = copied.fold(ring.load().bytes, u64::saturating_add);
        !self.situation.directory.servers.get(&server).is_some_and(|it| self.situation.policy.excepts(it))
            && ring.committee.member(server).is_err()
            && !self.history.is_dead(server)
            && (self.agreed.is_heard(server) || !self.places_whole_rings())
            && !self.history.is_backing_off(server, self.situation.now)
            && self.agreed.free_bytes(server) >= bytes.saturating_mul(2).saturating_add(SPARE_BYTES)
    }

    fn is_free_to_copy(&self, server: ServerId) -> bool {
        self.rings_joined_by(server).count() < JOINS_AT_ONCE
    }

    fn rings_joined_by(&self, server: ServerId) -> impl Iterator<Item = &'a Ring<'a>> {
        let open = self.history.open.keys().filter(|ring| !self.chosen.contains_key(ring));
        open.chain(self.chosen.keys())
            .filter_map(|ring| self.rings.get(ring))
            .filter(move |ring| self.joiners(ring).any(|joiner| joiner == server))
    }

    fn joiners<'s>(&'s self, ring: &'s Ring) -> impl Iterator<Item = ServerId> {
        let servers = self.seats(ring).iter().map(|next_member| next_member.server);
        servers.filter(move |server| ring.committee.member(*server).is_err())
    }

    fn reason_of(&self, ring: &Ring) -> Option<Reason> {
        self.chosen.get(&ring.id).copied().or(ring.open.map(|open| open.reason))
    }

    fn under_way(&self, reasons: &[Reason]) -> usize {
        let open = self.history.open.iter().filter(|(ring, _)| !self.chosen.contains_key(ring));
        let all = open.map(|(_, open)| &open.reason).chain(self.chosen.values());
        all.filter(|reason| reasons.contains(reason)).count()
    }

    fn has_place(&self, reasons: &[Reason]) -> bool {
        self.under_way(reasons) < self.limits.at_once as usize
    }

    fn reseat(&mut self, ring: &Ring, leaver: ServerId, joiner: &Server, reason: Reason) {
        let joiner = NextMember::from(joiner);
        let swap =
            |next_member: &NextMember| if next_member.server == leaver { joiner } else { *next_member };
        let mut seats = Vec::from_iter(self.seats(ring).iter().map(swap));
        seats.sort_by_key(|next_member| {
            self.situation.directory.distance_from_home(ring.id, next_member.site)
        });
        self.reseated.insert(ring.id, seats);
        self.chosen.insert(ring.id, reason);
    }

    /// Each primary's seats, with their weights.
    fn seats_by_server(&self) -> SeatsByServer<'a> {
        let mut seats =
            BTreeMap::from_iter(self.situation.directory.primaries().map(|server| (server.id, Vec::new())));
        for ring in self.rings.values() {
            let next_members = self.destinations.get(&ring.id).map_or(self.seats(ring), Vec::as_slice);
            for (place, next_member) in next_members.iter().enumerate() {
                seats.entry(next_member.server).or_default().push((ring, self.weight(ring, place)));
            }
        }
        seats
    }

    /// How much of the weight of these seats may be due to surges.
    fn doubt(&self, seats: &[Seat]) -> u64 {
        let updates: u64 = seats.iter().map(|(ring, _)| u64::from(ring.history.doubt())).sum();
        updates * FULL_RING / u64::from(self.limits.ring_updates_per_s)
    }

    /// The weight of the seat at this place in the ring's committee.
    fn weight(&self, ring: &Ring, place: usize) -> u64 {
        let load = ring.load();
        let work = u64::from(load.updates_per_s) * FULL_RING / u64::from(self.limits.ring_updates_per_s);
        let size = load.bytes.saturating_mul(FULL_RING) / self.full_bytes;
        size.saturating_add(IDLE_RING + work * if place == 0 { LEADER_FACTOR } else { 1 })
    }

    fn decision(&self, ring: &Ring, reason: Reason) -> Decision {
        let committee = ring.committee;
        let load = ring.load();
        let time = self.situation.now;
        let copy_rate = (FIRST_COPY >> ring.history.expired_moves.min(63)).max(SLOWEST_COPY);
        let after = |periods: u32| time + self.limits.period() * periods;
        let change = match reason {
            Reason::TooBusy | Reason::TooLarge => Change::Split(Split {
                ring: ring.id,
                range: committee.range.clone(),
                at: None,
                by_name: false,
                expires: after(SPLIT_PERIODS),
            }),
            Reason::UnevenLoad | Reason::DeadServer => Change::Seat(MemberChange {
                ring: ring.id,
                seating: committee.seating(),
                from: committee.servers().collect(),
                to: self.seats(ring).to_vec(),
                expires: after(MOVE_PERIODS) + Duration::from_secs(load.bytes / copy_rate),
            }),
        };
        Decision { change, reason, load, time, status: Status::Open }
    }
}

fn seats_of<'s, 'a>(seats: &'s SeatsByServer<'a>, server: ServerId) -> &'s [Seat<'a>] {
    seats.get(&server).map_or(&[], Vec::as_slice)
}

fn total(seats: &[Seat]) -> u64 {
    seats.iter().map(|(_, weight)| *weight).fold(0, u64::saturating_add)
}
