//! Placing whole rings. One group of primaries fills before the next is used, since each group in use pays for its own
//! ticks, syncs and blocks. A ring moves as a whole, so that groups go on sharing no packet and no signature.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keel_proof::balance::{Limits, Reason, median};
use keel_proof::{NextMember, Server, ServerId, SiteId};

use super::{FULL_RING, LEAST_GAP, Plan, Ring, SPARE_BYTES, Seat, total};

/// No ring sets out while a split is this many periods away, or less. Its halves may be the better ones to move.
const SPLIT_AWAITED_PERIODS: u32 = 2;

/// Moving a ring to a group: for each seat that would change, its place, and who would take it.
type Joiners<'a> = Vec<(usize, &'a Server)>;

/// Each primary's weight, once all moving rings have arrived.
struct Weights(BTreeMap<ServerId, Weight>);

#[derive(Clone, Copy)]
struct Weight {
    total: u64,
    /// How much of that may be due to surges.
    doubt: u64,
    seats: u64,
}

impl<'a> Plan<'a> {
    pub(super) fn move_rings(&mut self) {
        self.destinations.retain(|ring, _| self.rings.contains_key(ring));
        let (groups, open) = (self.situation.directory.groups(), self.open_groups());
        let may_set_out = open > 1 && !self.awaits_split();
        while may_set_out
            && self.destinations.len() + self.under_way(&[Reason::DeadServer]) < self.limits.at_once as usize
            && let Some((ring, joiners)) = self.best_move(&groups, open)
        {
            let joiner_at = |place| joiners.iter().find(|(at, _)| *at == place);
            let members = ring.committee.next_members().into_iter().enumerate();
            let members =
                members.map(|(place, member)| joiner_at(place).map_or(member, |(_, it)| (*it).into()));
            self.destinations.insert(ring.id, members.collect());
        }
        for (id, destination) in self.destinations.clone() {
            if let Some(ring) = self.rings.get(&id) {
                self.take_next_step(ring, &destination);
            }
        }
    }

    /// The rate above which a ring splits. Once several groups are in use, no placing can even out a ring that takes more than
    /// one group's share.
    pub(super) fn most_updates(&self) -> u32 {
        let (limit, open) = (self.limits.ring_updates_per_s, self.open_groups() as u64);
        if open == 1 {
            limit
        } else {
            (self.lasting_updates() / open).clamp((limit / 2).into(), limit.into()) as u32
        }
    }

    fn lasting_updates(&self) -> u64 {
        self.rings.values().map(|ring| u64::from(ring.lasting_rate)).sum()
    }

    /// How many groups the lasting load needs, of those that there are.
    fn open_groups(&self) -> usize {
        let bytes = self.rings.values().map(|ring| ring.load().bytes);
        let work = self.lasting_updates() * FULL_RING / u64::from(self.limits.ring_updates_per_s);
        let size = bytes.fold(0, u64::saturating_add).saturating_mul(FULL_RING) / self.full_bytes;
        let all = self.situation.directory.groups().values().map(Vec::len).max().unwrap_or(1);
        Limits::groups_for(work.max(size)).min(all)
    }

    /// The bytes that weigh as much as a full ring: the policy's limit, or a third of a small disk. That disk is the median of
    /// those of the catalog's members, so no f of them can choose it.
    pub(super) fn bytes_of_a_full_ring(&self) -> u64 {
        let disk = |server: ServerId| {
            let rings = self.rings.values().filter(|ring| ring.committee.member(server).is_ok());
            let held = rings.map(|ring| ring.load().bytes);
            held.fold(self.agreed.free_bytes(server), u64::saturating_add)
        };
        let usual = median(self.situation.catalog.servers().map(disk)).unwrap_or(u64::MAX);
        self.limits.ring_bytes.min((usual / 3).max(SPARE_BYTES))
    }

    /// The move that takes the most from a wide gap, among those from the most loaded primaries.
    fn best_move(
        &self,
        groups: &BTreeMap<SiteId, Vec<&'a Server>>,
        open: usize,
    ) -> Option<(&'a Ring<'a>, Joiners<'a>)> {
        let weights = self.weights();
        let movable = self.rings.values().filter(|ring| self.may_set_out(ring));
        let moves = movable.flat_map(|ring| (0..open).map(move |group| (ring, group)));
        let gains = moves.filter_map(|(ring, group)| {
            let mut joiners = self.other_members_in(groups, group, ring);
            // This is the cheaper check, and rules out nearly all.
            self.gain(&weights, ring, &joiners)?;
            joiners.retain(|(_, joiner)| self.may_take_seat(joiner.id, ring));
            Some((self.gain(&weights, ring, &joiners)?, Reverse(group), ring, joiners))
        });
        let (_, _, ring, joiners) = gains.max_by_key(|(gain, group, ring, _)| (*gain, *group, ring.id))?;
        Some((ring, joiners))
    }

    /// Whether a split has just been ordered, has left halves that are yet to be measured, or will soon be ordered.
    fn awaits_split(&self) -> bool {
        let (now, patience) = (self.situation.now, self.limits.period() * SPLIT_AWAITED_PERIODS);
        let most_updates = self.most_updates();
        self.rings.values().any(|ring| {
            let history = ring.history;
            let is_new = ring.open.is_none_or(|open| now.since(open.time) < patience);
            let is_splitting = matches!(self.reason_of(ring), Some(Reason::TooBusy | Reason::TooLarge));
            let is_pausing = !history.splits.is_over(now) && history.splits.is_over(now + patience);
            let is_in_doubt = !history.is_measured() || self.reason_to_split(ring, most_updates).is_some();
            is_splitting && is_new || is_pausing && is_in_doubt
        })
    }

    fn may_set_out(&self, ring: &Ring) -> bool {
        (ring.lasting_rate > 0 || ring.load().bytes > 0)
            && ring.history.resting.is_empty()
            && !self.destinations.contains_key(&ring.id)
            && self.is_settled(ring)
            && !ring.committee.servers().any(|server| self.agreed.is_silent(server))
    }

    /// The group's primaries at this ring's sites, but for those that are its members already (rule B2).
    fn other_members_in(
        &self,
        groups: &BTreeMap<SiteId, Vec<&'a Server>>,
        group: usize,
        ring: &Ring,
    ) -> Joiners<'a> {
        let members = ring.committee.members.iter().enumerate();
        let joiners = members.filter_map(|(place, member)| {
            let here = groups.get(&member.site)?;
            let joiner = *here.get(group.checked_rem(here.len())?)?;
            Some((place, joiner)).filter(|(_, joiner)| joiner.id != member.server)
        });
        joiners.collect()
    }

    fn may_take_seat(&self, server: ServerId, ring: &Ring) -> bool {
        !self.agreed.has_long_history(server) && self.may_join(server, ring)
    }

    /// Rule B5: by how much this move lowers the sum of the squares of the primaries' weights. `None` unless it narrows a wide
    /// gap. A ring that is small beside both the gap and the leavers' other seats is not worth its epochs.
    fn gain(&self, Weights(weights): &Weights, ring: &Ring, joiners: &Joiners) -> Option<u128> {
        let (mut moved, mut high, mut low, mut doubt, mut seats) = (0u64, 0u64, 0u64, 0u64, 0u64);
        let mut gain = 0i128;
        for (place, joiner) in joiners {
            let leaver = *weights.get(&ring.committee.members.get(*place)?.server)?;
            let joiner = *weights.get(&joiner.id)?;
            let weight = self.weight(ring, *place);
            moved = moved.saturating_add(weight);
            high = high.saturating_add(leaver.total);
            low = low.saturating_add(joiner.total);
            doubt += leaver.doubt + joiner.doubt;
            seats += leaver.seats;
            let narrowed = i128::from(leaver.total) - i128::from(joiner.total) - i128::from(weight);
            gain = gain.saturating_add(narrowed.saturating_mul(weight.into()));
        }
        let count = joiners.len() as u64;
        let gap = high.checked_sub(low).filter(|gap| *gap >= (LEAST_GAP * count).max(high / 8).max(doubt))?;
        let least = high.checked_div(seats)?.saturating_mul(count).min(gap / 8);
        u128::try_from(gain).ok().filter(|gain| *gain > 0 && (least..=gap / 4 * 3).contains(&moved))
    }

    fn weights(&self) -> Weights {
        let weigh = |(server, seats): (ServerId, Vec<Seat>)| {
            (server, Weight { total: total(&seats), doubt: self.doubt(&seats), seats: seats.len() as u64 })
        };
        Weights(self.seats_by_server().into_iter().map(weigh).collect())
    }

    /// Orders the next seats of a moving ring, the leader's first. A seat that its joiner may no longer take stays.
    fn take_next_step(&mut self, ring: &Ring, destination: &[NextMember]) {
        if !self.is_settled(ring) {
            return;
        }
        let directory = self.situation.directory;
        let mut steps = Vec::new();
        for member in &ring.committee.members {
            let next = destination.iter().find(|next| next.site == member.site);
            let joiner = next.and_then(|next| directory.servers.get(&next.server));
            steps.extend(
                joiner.filter(|it| self.may_take_seat(it.id, ring)).map(|joiner| (member.server, joiner)),
            );
        }
        if steps.is_empty() {
            self.destinations.remove(&ring.id);
        }
        for (leaver, joiner) in steps {
            if self.joiners(ring).count() < ring.most_leavers() && self.is_free_to_copy(joiner.id) {
                self.reseat(ring, leaver, joiner, Reason::UnevenLoad);
            }
        }
    }
}
