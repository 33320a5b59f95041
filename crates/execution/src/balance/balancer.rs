//! What the catalog remembers between reports, and how its decisions end.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::balance::{Change, Decision, Limits, Load, Observation, Policy, Status};
use keel_proof::{
    Committee, Directory, MemberChange, RingId, Ruleset, ServerId, SiteId, Split, Time, extension,
};

use super::agreed::Agreed;
use super::placing::Placing;
use super::plan::{Plan, Ring};

/// Extra lifetime for a report. A survey waits some seconds for a server that does not answer, and the report may
/// then wait for a new leader.
const REPORT_SLACK: Duration = Duration::from_secs(10);

/// Rates are averaged over about this many periods, so that a burst or a lull moves nothing.
const AVERAGED_PERIODS: u32 = 6;

/// A rate is a *surge* if it is over this many times the average, plus a quarter of the policy's limit. It is left out of
/// the average until it has lasted for [`SURGE_PERIODS`]. Even the shortest may be in the measurements of two periods.
const SURGE_FACTOR: u64 = 3;
const SURGE_PERIODS: u32 = 3;

/// The most times that a wait is doubled.
const DOUBLINGS: u8 = 20;

/// Each period of this length that a server has been free to take seats, and has not failed, undoes one doubling.
const FORGIVEN_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);

/// The part of the catalog's state that balancing reads.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub directory: &'a Directory,
    pub catalog: &'a Committee,
    pub policy: &'a Policy,
    pub now: Time,
}

/// The balancer's memory, which is stored in the catalog's state.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Balancer {
    last_step: Time,
    pub(super) rings: BTreeMap<RingId, RingHistory>,
    servers: BTreeMap<ServerId, ServerHistory>,
    /// The decisions that are being carried out. A ring has at most one.
    pub(super) open: BTreeMap<RingId, Decision>,
    /// It has a note of its own, which earlier rules lack.
    #[borsh(skip)]
    pub(super) placing: Placing,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RingHistory {
    /// A moving average of the agreed rates, in thousandths of an update a second.
    rate: u64,
    bytes: u64,
    measured: Measured,
    /// The wait before the ring's next split. Splitting cannot be undone, and does not help a ring whose updates
    /// all go to a few files.
    pub splits: Backoff,
    /// For each site where the ring's seat has lately moved, until when that seat may not move again.
    pub resting: BTreeMap<SiteId, Time>,
    /// Set when a move has expired. The next move then changes one seat, so that another failure shows which server
    /// is at fault.
    pub moves_singly: bool,
    /// How many of the ring's moves have expired. Each one gives later moves more time to copy the ring.
    pub expired_moves: u8,
    /// Since when each measurement has been a surge. It is set only from [`Ruleset::V2`] on.
    surging_since: Option<Time>,
}

impl BorshSerialize for RingHistory {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.rate, self.bytes, self.measured, self.splits, &self.resting).serialize(writer)?;
        extension::write(&self.moves_singly.then_some(()), self.surging_since, writer)?;
        self.expired_moves.serialize(writer)
    }
}

impl BorshDeserialize for RingHistory {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (rate, bytes, measured, splits, resting) = BorshDeserialize::deserialize_reader(reader)?;
        let (singly, surging_since) = extension::read::<(), _>(reader)?;
        let (moves_singly, expired_moves) = (singly.is_some(), u8::deserialize_reader(reader)?);
        Ok(Self { rate, bytes, measured, splits, resting, moves_singly, expired_moves, surging_since })
    }
}

/// How far a ring's average rate can be believed.
#[derive(Clone, Copy, Debug, Default)]
struct Measured {
    /// False for each half of a split until it is measured. Until then it is assumed to have half the load.
    at_all: bool,
    /// A moving average of how far the agreed rates were from the average, in its unit. It is 0 under the first rules.
    swing: u64,
}

impl BorshSerialize for Measured {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        extension::write(&self.at_all.then_some(()), self.swing, writer)
    }
}

impl BorshDeserialize for Measured {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        extension::read::<(), _>(reader).map(|(at_all, swing)| Self { at_all: at_all.is_some(), swing })
    }
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct ServerHistory {
    silent_since: Option<Time>,
    /// Whether the server has been silent for as long as the policy allows.
    is_dead: bool,
    /// A server that died and came back, or that failed to take a seat, gets no seat for a while. So it cannot keep
    /// seats moving.
    failures: Backoff,
}

/// A wait that doubles each time.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Backoff {
    doublings: u8,
    until: Time,
}

impl Backoff {
    pub fn is_over(&self, now: Time) -> bool {
        self.until <= now
    }

    fn begin(&mut self, now: Time, first_wait: Duration) {
        self.until = now + first_wait.saturating_mul(1 << self.doublings);
        self.doublings = (self.doublings + 1).min(DOUBLINGS);
    }

    /// As [`Self::begin`], after forgetting old failures. Otherwise years of restarts would add up to a wait of weeks.
    fn begin_after_failure(&mut self, now: Time, first_wait: Duration) {
        let forgiven = now.since(self.until).as_secs() / FORGIVEN_AFTER.as_secs();
        self.doublings = self.doublings.saturating_sub(forgiven.try_into().unwrap_or(u8::MAX));
        self.begin(now, first_wait);
    }
}

impl RingHistory {
    /// The ring's last known load. It is kept while the ring cannot be measured, as between epochs, so that the
    /// ring's servers do not look idle.
    pub fn load(&self) -> Load {
        Load { updates_per_s: (self.rate / 1000) as u32, bytes: self.bytes }
    }

    pub fn is_measured(&self) -> bool {
        self.measured.at_all
    }

    /// By how many updates a second [`Self::load`] may be off, because the rate comes in surges.
    pub fn doubt(&self) -> u32 {
        (self.measured.swing / 1000) as u32
    }

    /// Adds a measurement, which covers the time that has `elapsed`, to the moving average.
    fn take_in(&mut self, measured: Load, elapsed: Duration, situation: Situation) {
        let Situation { catalog, policy: Policy { limits, .. }, now, .. } = situation;
        let (span, new) =
            ((limits.period() * AVERAGED_PERIODS).as_micros(), u64::from(measured.updates_per_s) * 1000);
        let is_surge = catalog.ruleset >= Ruleset::V2
            && new > SURGE_FACTOR * self.rate + u64::from(limits.ring_updates_per_s) * 1000 / 4;
        (self.bytes, self.surging_since) =
            (measured.bytes, is_surge.then(|| self.surging_since.unwrap_or(now)));
        if self.surging_since.is_some_and(|since| now.since(since) < limits.period() * SURGE_PERIODS) {
            return;
        }
        let blend = |old: u64, new: u64| {
            let part = elapsed.as_micros().min(span);
            ((u128::from(old) * (span - part) + u128::from(new) * part) / span) as u64
        };
        let Measured { at_all, swing } = self.measured;
        if at_all && catalog.ruleset > Ruleset::V0 {
            // Only falls count, and twice, so that a load which has risen for good is believed as soon as ever.
            self.measured.swing = blend(swing, 2 * self.rate.saturating_sub(new));
        }
        // A half's first measurement replaces the guess, unless a surge explains the difference.
        let is_wrong = !at_all && new.abs_diff(self.rate) >= 3 * swing;
        self.rate = if is_wrong { new } else { blend(self.rate, new) };
        self.measured.at_all = true;
    }
}

impl Balancer {
    /// Takes each member's latest observation, with its time. Returns the decisions that have ended, followed by
    /// the new decisions.
    pub fn step(&mut self, situation: Situation, observations: &[(Time, Observation)]) -> Vec<Decision> {
        let Situation { catalog, policy, now, .. } = situation;
        let lifetime = policy.limits.period() * 2 + REPORT_SLACK;
        let recent = observations.iter().filter(|(time, _)| now.since(*time) <= lifetime);
        let Some(agreed) = Agreed::of(catalog, recent.map(|(_, report)| report).collect()) else {
            return Vec::new();
        };
        if now < self.last_step {
            self.end_waits();
        }
        let elapsed = now.since(std::mem::replace(&mut self.last_step, now));
        if elapsed > lifetime {
            // There were no reports for a while, so nobody knows whether the silent servers stayed silent.
            self.servers.values_mut().for_each(|server| server.silent_since = None);
        }
        let committees = situation.directory.committees(catalog);
        for server in situation.directory.primaries() {
            self.track_silence(server.id, &agreed, &policy.limits, now);
        }
        let mut decisions = self.close_decisions(situation, &committees, &agreed);
        for committee in committees.values() {
            let history = self.rings.entry(committee.ring).or_default();
            history.resting.retain(|_, until| now < *until);
            let Some(load) = agreed.load(committee) else { continue };
            history.take_in(load, elapsed, situation);
            if catalog.ruleset >= Ruleset::V3 {
                let troughs = self.placing.troughs.entry(committee.ring).or_default();
                troughs.take_in(load.updates_per_s, now, policy.limits.period() * SURGE_PERIODS);
                // A load that has lasted is believed at once.
                history.rate = history.rate.max(u64::from(troughs.lasting()) * 1000);
            }
        }
        if !policy.paused {
            let joined = committees.iter().filter_map(|(id, it)| Some((*id, Ring::of(it, self)?)));
            let rings = BTreeMap::from_iter(joined);
            let (new, destinations) = Plan::new(situation, &rings, &agreed, self).decide();
            self.placing.destinations = destinations;
            for decision in new {
                self.open.insert(decision.change.ring(), decision.clone());
                decisions.push(decision);
            }
        }
        decisions
    }

    /// The catalog's time has fallen (rule H5), so these waits could last until a time that it has taken back.
    fn end_waits(&mut self) {
        for server in self.servers.values_mut() {
            (server.silent_since, server.is_dead, server.failures.until) = (None, false, Time(0));
        }
        for ring in self.rings.values_mut() {
            (ring.resting, ring.splits.until, ring.surging_since) = Default::default();
        }
    }

    fn track_silence(&mut self, server: ServerId, agreed: &Agreed, limits: &Limits, now: Time) {
        let history = self.servers.entry(server).or_default();
        if agreed.is_heard(server) {
            history.silent_since = None;
        } else if agreed.is_silent(server) {
            history.silent_since.get_or_insert(now);
        }
        let is_dead =
            history.silent_since.zip(limits.replace_after()).is_some_and(|(since, wait)| since + wait <= now);
        if std::mem::replace(&mut history.is_dead, is_dead) && !is_dead {
            history.failures.begin_after_failure(now, limits.rest());
        }
    }

    fn close_decisions(
        &mut self,
        situation: Situation,
        committees: &BTreeMap<RingId, &Committee>,
        agreed: &Agreed,
    ) -> Vec<Decision> {
        let mut closed = Vec::new();
        for (ring, decision) in std::mem::take(&mut self.open) {
            let status = match (committees.get(&ring), &decision.change) {
                // A recovery has dropped the split that made this ring (rule F6).
                (None, _) => Status::Abandoned,
                (Some(committee), Change::Split(split)) => self.follow_split(situation, split, committee),
                (Some(committee), Change::Seat(change)) => {
                    self.follow_move(situation, change, committee, agreed)
                }
            };
            if status == Status::Open {
                self.open.insert(ring, decision);
            } else {
                closed.push(Decision { status, ..decision });
            }
        }
        closed
    }

    fn follow_split(&mut self, situation: Situation, split: &Split, committee: &Committee) -> Status {
        if split.applies_to(committee, situation.now) {
            return Status::Open;
        }
        let history = self.rings.entry(split.ring).or_default();
        history.splits.begin(situation.now, situation.policy.limits.period());
        if split.is_for(committee) {
            return Status::Abandoned;
        }
        (history.rate, history.bytes) = (history.rate / 2, history.bytes / 2);
        history.measured = Measured { at_all: false, swing: history.measured.swing / 2 };
        let upper = history.clone();
        let child = split.ring.child_ring(&split.range);
        self.rings.insert(child, upper);
        if let Some(half) = self.placing.troughs.get(&split.ring).map(|troughs| troughs.halved()) {
            self.placing.troughs.extend([(split.ring, half.clone()), (child, half)]);
        }
        Status::Done
    }

    fn follow_move(
        &mut self,
        situation: Situation,
        member_change: &MemberChange,
        committee: &Committee,
        agreed: &Agreed,
    ) -> Status {
        let (now, rest) = (situation.now, situation.policy.limits.rest());
        let joiners = Vec::from_iter(member_change.joiners());
        let joiner_is_dead = joiners.iter().any(|joiner| self.is_dead(joiner.server));
        let history = self.rings.entry(member_change.ring).or_default();
        if committee.servers().eq(member_change.to.iter().map(|next_member| next_member.server)) {
            history.resting.extend(joiners.iter().map(|joiner| (joiner.site, now + rest)));
            history.moves_singly = false;
            return Status::Done;
        }
        let was_overtaken = !member_change.is_for(committee);
        if was_overtaken || joiner_is_dead {
            self.placing.destinations.remove(&member_change.ring);
            return Status::Abandoned;
        }
        if now <= member_change.expires {
            return Status::Open;
        }
        history.moves_singly = true;
        history.expired_moves = history.expired_moves.saturating_add(1);
        // Blame a lone joiner, unless the ring itself is in trouble, or balancing is paused so that nobody handed
        // out the order.
        if let [joiner] = joiners[..]
            && agreed.load(committee).is_some()
            && !situation.policy.paused
        {
            self.servers.entry(joiner.server).or_default().failures.begin_after_failure(now, rest);
        }
        Status::Abandoned
    }

    /// Whether an open decision can still give this server a seat.
    pub(crate) fn is_seating(&self, server: ServerId, now: Time) -> bool {
        self.open.values().any(|decision| match &decision.change {
            Change::Seat(change) => now <= change.expires && change.joiners().any(|it| it.server == server),
            Change::Split(_) => false,
        })
    }

    /// Whether the server must wait before it gets another seat.
    pub(super) fn is_backing_off(&self, server: ServerId, now: Time) -> bool {
        self.servers.get(&server).is_some_and(|history| !history.failures.is_over(now))
    }

    pub(super) fn is_dead(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|history| history.is_dead)
    }
}
