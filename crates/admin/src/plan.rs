//! Choosing which seats to move. Making a plan changes nothing.
//!
//! Between sites, the rule is the same as at the founding: a ring's members are at the sites nearest its home.
//! Within a site, the primaries should store about the same number of bytes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::limits::MOVE_LIFETIME;
use keel_proof::{Directory, MemberChange, NextMember, RingId, Server, ServerId, SiteId, Time};
use keel_wire::admin::{Activity, Handicap};

use crate::{Error, Operator, Survey, Transport};

/// An order to move lasts for one to two of these periods, since copying a large ring takes days. Its expiry is a
/// multiple of the period, so a job that is run again asks for exactly the orders that were signed the first time.
const PROVEN_ORDER_PERIOD: Duration = Duration::from_secs(MOVE_LIFETIME.as_secs() / 2);

/// Every seat counts as this many bytes beyond its ring's size, for the work of agreement.
const SEAT_WEIGHT: u64 = 1 << 30;

/// Two loads are even enough if they differ by less than the greater load divided by this.
const EVEN_ENOUGH: u64 = 10;

/// One planned handover.
#[derive(Clone, Debug)]
pub struct Move {
    /// Its `seating` is that of the survey, which holds only for a ring's first move.
    pub member_change: MemberChange,
    /// How many moves of the same ring come before this one.
    pub step: usize,
    /// The size that each joiner has to copy, as the members report it.
    pub bytes: u64,
}

/// The seats as they would be after the moves chosen so far.
pub(crate) struct Planner<'a> {
    directory: &'a Directory,
    survey: &'a Survey,
    /// The servers that get no new seat.
    barred: &'a [ServerId],
    /// The servers that get a new seat only if no other server can take it.
    spared: Vec<ServerId>,
    rings: BTreeMap<RingId, Vec<NextMember>>,
}

impl<T: Transport> Operator<T> {
    /// Plans to move every seat of these servers, which may be running or gone. A seat stays at its site if it can.
    /// A server that has been drained is the last choice, since it may be about to be removed.
    pub fn plan_replacement(&self, survey: &Survey, leavers: &[ServerId]) -> Result<Vec<Move>, Error> {
        let mut planner = Planner::new(&self.directory, survey, leavers);
        planner.spared.extend(survey.drained(&self.directory));
        for (&ring, surveyed) in &survey.rings {
            for leaver in
                surveyed.committee().members.iter().filter(|member| leavers.contains(&member.server))
            {
                if !surveyed.has_quorum() {
                    return Err(Error::NoQuorum(ring));
                }
                planner.unseat(ring, leaver.server);
                let none = || Error::NoJoiner { ring, leaver: self.directory.server_name(leaver.server) };
                planner.fill(ring, Some(leaver.site)).ok_or_else(none)?;
            }
        }
        Ok(planner.into_moves(self.transport.now()))
    }

    /// Plans to replace removed members, to restore the size of rings that a recovery shrank, to grow the catalog with
    /// the cluster, to bring each ring as near its home as possible,
    /// and to even out each site. The servers in `barred` get no new seat, and those in `spared` only one that would
    /// otherwise stay empty.
    pub fn plan_rebalance(&self, survey: &Survey, barred: &[ServerId], spared: &[ServerId]) -> Vec<Move> {
        let (both, mut planner) = ([barred, spared].concat(), Planner::new(&self.directory, survey, barred));
        planner.spared.extend(spared);
        planner.rings.retain(|ring, _| survey.rings[ring].has_quorum());
        for ring in Vec::from_iter(planner.rings.keys().copied()) {
            planner.barred = barred;
            planner.replace_unlisted(ring);
            planner.grow(ring, self.directory.intended_size(ring));
            planner.barred = &both;
            while planner.come_nearer(ring).is_some() {}
        }
        for site in self.directory.sites.keys() {
            while planner.even_out(*site).is_some() {}
        }
        planner.into_moves(self.transport.now())
    }
}

impl Survey {
    /// Whether a server seems to have room for all of these rings. Those that it has begun to copy count as fitting,
    /// unless it says that they do not.
    pub fn has_room(&self, server: ServerId, rings: impl IntoIterator<Item = RingId>) -> bool {
        let mut bytes = 0u64;
        for ring in rings.into_iter().filter_map(|ring| self.rings.get(&ring)) {
            match ring.seats.get(&server).filter(|seat| seat.activity != Activity::Retired) {
                Some(seat) if seat.inventory.is_some_and(|counted| counted.lacks_room) => return false,
                Some(_) => {}
                None => bytes = bytes.saturating_add(ring.bytes()),
            }
        }
        self.room.get(&server).is_none_or(|room| bytes <= *room)
    }

    /// Whether a server says, in any ring, that its disk hangs.
    pub fn is_stalled(&self, server: ServerId) -> bool {
        let mut seats = self.rings.values().filter_map(|ring| ring.seats.get(&server));
        seats.any(|seat| seat.handicap == Some(Handicap::DiskStalled))
    }

    /// Whether a server is down to its disk's reserve, and so would take no upload even for an empty ring.
    pub fn is_full(&self, server: ServerId) -> bool {
        self.room.get(&server) == Some(&0)
    }
}

impl<'a> Planner<'a> {
    pub fn new(directory: &'a Directory, survey: &'a Survey, barred: &'a [ServerId]) -> Self {
        let rings = survey.rings.iter().map(|(id, ring)| (*id, ring.committee().next_members())).collect();
        Self { directory, survey, barred, spared: Vec::new(), rings }
    }

    /// The ring's planned members, nearest the home site first.
    pub fn next_members(&self, ring: RingId) -> Vec<NextMember> {
        self.in_order(ring, self.rings[&ring].clone())
    }

    fn in_order(&self, ring: RingId, mut next_members: Vec<NextMember>) -> Vec<NextMember> {
        next_members.sort_by_key(|next_member| self.directory.distance_from_home(ring, next_member.site));
        next_members
    }

    pub fn unseat(&mut self, ring: RingId, server: ServerId) {
        self.rings.entry(ring).or_default().retain(|next_member| next_member.server != server);
    }

    /// Replaces each member that is not in the cluster, if another server can take its seat.
    fn replace_unlisted(&mut self, ring: RingId) {
        let members = self.rings[&ring].clone();
        for lost in members.into_iter().filter(|member| !self.directory.servers.contains_key(&member.server))
        {
            self.unseat(ring, lost.server);
            if self.fill(ring, Some(lost.site)).is_none() {
                self.rings.entry(ring).or_default().push(lost);
            }
        }
    }

    /// Adds members until there are `size`, or no server is left. It then cuts the ring down to the nearest size of
    /// 3f+1.
    pub fn grow(&mut self, ring: RingId, size: usize) {
        while self.rings[&ring].len() < size && self.fill(ring, None).is_some() {}
        let next_members = self.rings.entry(ring).or_default();
        next_members.truncate(next_members.len().saturating_sub(1) / 3 * 3 + 1);
    }

    /// Brings the ring back to its surveyed size. A seat that no other server can take goes back to its
    /// former member. Returns those former members.
    pub fn restore(&mut self, ring: RingId) -> Vec<ServerId> {
        let mut former = self.survey.rings[&ring].committee().next_members();
        let size = former.len();
        while self.rings[&ring].len() < size && self.fill(ring, None).is_some() {}
        let next_members = self.rings.entry(ring).or_default();
        former.retain(|gone| next_members.iter().all(|next_member| next_member.site != gone.site));
        former.sort_by_key(|gone| self.barred.contains(&gone.server));
        former.truncate(size - next_members.len());
        next_members.extend(&former);
        former.iter().map(|next_member| next_member.server).collect()
    }

    /// Adds the best server from a site where the ring has no member. Within a site, a server that is already
    /// copying the ring is preferred. A server whose disk hangs or has no room is the last choice, but is not ruled out: a ring's size
    /// counts shared chunks twice, so the ring may fit after all.
    fn fill(&mut self, ring: RingId, wanted: Option<SiteId>) -> Option<()> {
        let taken = |site| self.rings[&ring].iter().any(|it| self.directory.is_one_site(it.site, site));
        let seats = &self.survey.rings[&ring].seats;
        let idle =
            |server: &Server| seats.get(&server.id).is_none_or(|seat| seat.activity == Activity::Retired);
        let joiner = self.available().filter(|server| !taken(server.site)).min_by_key(|server| {
            (
                self.survey.is_stalled(server.id),
                !self.has_room(server.id, ring),
                self.survey.is_full(server.id),
                self.spared.contains(&server.id),
                Some(server.site) != wanted,
                self.directory.distance_from_home(ring, server.site),
                idle(server),
                self.load(server.id),
            )
        })?;
        self.seat(ring, joiner);
        Some(())
    }

    /// Whether the server has room for this ring, beside the others that it is planned to join.
    fn has_room(&self, server: ServerId, ring: RingId) -> bool {
        self.survey.has_room(server, self.rings_of(server).filter(|other| *other != ring).chain([ring]))
    }

    fn seat(&mut self, ring: RingId, server: &Server) {
        self.rings.entry(ring).or_default().push(server.into());
    }

    /// Replaces the farthest member with a nearer server, if there is one.
    fn come_nearer(&mut self, ring: RingId) -> Option<()> {
        let farthest = self.next_members(ring).pop()?;
        self.fill(ring, None)?;
        let joiner = *self.rings[&ring].last()?;
        let distance = |member: NextMember| self.directory.distance_from_home(ring, member.site);
        let nearer = distance(joiner) < distance(farthest) && self.has_room(joiner.server, ring);
        self.unseat(ring, if nearer { farthest.server } else { joiner.server });
        nearer.then_some(())
    }

    /// Moves one ring from the site's fullest server to its emptiest. It picks the ring whose size is nearest to
    /// half the gap, so that no data has to move twice.
    fn even_out(&mut self, site: SiteId) -> Option<()> {
        let here: Vec<_> = self.available().filter(|server| server.site == site).collect();
        let fullest = here.iter().max_by_key(|server| self.load(server.id))?.id;
        let emptiest = here.iter().min_by_key(|server| self.load(server.id))?;
        let gap = self.load(fullest) - self.load(emptiest.id);
        let helps =
            |ring: &RingId| gap > self.load(fullest) / EVEN_ENOUGH && self.weight(*ring) <= gap / 4 * 3;
        let fit = |ring: &RingId| (self.weight(*ring).abs_diff(gap / 2), Reverse(*ring));
        let ring = self
            .rings_of(fullest)
            .filter(helps)
            .filter(|ring| self.has_room(emptiest.id, *ring))
            .min_by_key(fit)?;
        self.unseat(ring, fullest);
        self.seat(ring, emptiest);
        Some(())
    }

    /// The primaries that answered the survey and are not barred.
    fn available(&self) -> impl Iterator<Item = &'a Server> + use<'a> {
        let Self { directory, survey, barred, .. } = *self;
        directory
            .primaries()
            .filter(move |server| survey.voting.contains_key(&server.id) && !barred.contains(&server.id))
    }

    fn rings_of(&self, server: ServerId) -> impl Iterator<Item = RingId> {
        let sits = move |next_members: &Vec<NextMember>| {
            next_members.iter().any(|next_member| next_member.server == server)
        };
        self.rings.iter().filter(move |(_, next_members)| sits(next_members)).map(|(ring, _)| *ring)
    }

    fn load(&self, server: ServerId) -> u64 {
        self.rings_of(server).map(|ring| self.weight(ring)).fold(0, u64::saturating_add)
    }

    fn weight(&self, ring: RingId) -> u64 {
        self.survey.rings[&ring].bytes().saturating_add(SEAT_WEIGHT)
    }

    fn into_moves(self, now: Time) -> Vec<Move> {
        let period = PROVEN_ORDER_PERIOD.as_micros() as u64;
        let expires = Time((now.0 / period + 2) * period);
        let mut moves = Vec::new();
        for &ring in self.rings.keys() {
            let surveyed = &self.survey.rings[&ring];
            let mut from: Vec<_> = surveyed.committee().servers().collect();
            for (step, to) in self.steps(ring).into_iter().enumerate() {
                let from =
                    std::mem::replace(&mut from, to.iter().map(|next_member| next_member.server).collect());
                moves.push(Move {
                    member_change: MemberChange {
                        ring,
                        seating: surveyed.committee().seating(),
                        from,
                        to,
                        expires,
                    },
                    step,
                    bytes: surveyed.bytes(),
                });
            }
        }
        moves
    }

    /// The ring's members after each handover. A ring first grows, and then replaces one member at a time, starting
    /// with the members that do not answer.
    fn steps(&self, ring: RingId) -> Vec<Vec<NextMember>> {
        let (mut now, wanted) = (self.survey.rings[&ring].committee().next_members(), &self.rings[&ring]);
        let mut leavers: Vec<_> =
            now.iter().filter(|next_member| !wanted.contains(next_member)).copied().collect();
        leavers.sort_by_key(|leaver| self.survey.voting.contains_key(&leaver.server));
        let growth = (now.len() < wanted.len()).then_some(None);
        let step = |leaver: Option<NextMember>| {
            now.retain(|next_member| Some(*next_member) != leaver);
            let mut free: Vec<_> =
                wanted.iter().filter(|member| now.iter().all(|other| other.site != member.site)).collect();
            free.sort_by_key(|joiner| leaver.is_none_or(|leaver| leaver.site != joiner.site));
            now.extend(free.into_iter().take(wanted.len() - now.len()));
            self.in_order(ring, now.clone())
        };
        growth.into_iter().chain(leavers.into_iter().map(Some)).map(step).collect()
    }
}
