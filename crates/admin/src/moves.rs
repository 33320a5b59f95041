//! Carrying out a change of members, until every joiner votes and has all its ring's content.
//!
//! The joiners do the work, and the servers that they copy from set the pace. This job only hands out the proven
//! orders, watches the progress, and tells the catalog of each new epoch.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use futures_util::future::join;
use keel_proof::{Command, Epoch, Op, ProvenOrder, RingId, ServerId, Time};
use keel_wire::admin::{Activity, Copying, Holdings, Instruction};

use crate::searches::{AllHoldings, Searches};
use crate::{Authority, Error, Move, Operator, RingSurvey, Survey, Transport};

pub(crate) const POLL: Duration = Duration::from_millis(500);

/// A joiner that refuses its proven order is asked again for this long, since it may only be busy or behind.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(5);

/// A job gives up when no joiner has made progress for this long. The joiners go on without it.
pub(crate) const STALL_PATIENCE: Duration = Duration::from_secs(300);

/// One joiner's progress, as the joiner reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub ring: RingId,
    pub server: ServerId,
    pub stage: Stage,
    /// The total size that the joiner has to copy.
    pub bytes: u64,
}

/// What a joiner or a member is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Silent,
    /// The server has not been given a proven order yet.
    Idle,
    Copying(Copying),
    CatchingUp,
    /// The server is checking that it has the content of every version.
    Checking,
    /// The server lacks the content of this many versions.
    Lacking(u64),
    AwaitingEpoch,
    Fenced,
    Voting,
}

/// The members that one ring should end up with.
#[derive(Clone)]
pub(crate) struct Goal {
    pub ring: RingId,
    pub members: Vec<ServerId>,
    pub joiners: Vec<ServerId>,
    pub bytes: u64,
    pub means: Means,
}

/// How the joiners get their seats.
#[derive(Clone)]
pub(crate) enum Means {
    Handover(Box<ProvenOrder>),
    /// The joiners are members already, from this epoch on. The instruction has the order that begins it.
    Recovery(Epoch, Box<Instruction>),
}

impl Goal {
    /// Whether a recovered ring has entered a later epoch already, whose members automatic balancing may have
    /// changed.
    fn is_superseded(&self, ring: &RingSurvey) -> bool {
        matches!(self.means, Means::Recovery(epoch, _) if ring.committee().epoch > epoch)
    }
}

impl Progress {
    /// The time that the copy will still take, at its rate so far.
    pub fn time_left(&self) -> Option<Duration> {
        let Stage::Copying(Copying { bytes, millis }) = self.stage else { return None };
        let left = u128::from(self.bytes.saturating_sub(bytes)) * u128::from(millis);
        Some(Duration::from_millis(left.checked_div(bytes.into())?.try_into().ok()?))
    }

    /// A joiner counts as making progress when it reports a milestone for the first time: a new stage, or one more
    /// MiB of a copy.
    fn milestone(&self, holdings: &AllHoldings) -> (RingId, ServerId, Discriminant<Stage>, Option<u64>) {
        (self.ring, self.server, discriminant(&self.stage), self.found(holdings))
    }
}

impl Survey {
    pub fn stage(&self, ring: RingId, server: ServerId, holdings: Option<&Holdings>) -> Stage {
        let surveyed = &self.rings[&ring];
        let Some(seat) = surveyed.seats.get(&server) else {
            return if self.voting.contains_key(&server) { Stage::Idle } else { Stage::Silent };
        };
        let copy = holdings.and_then(|holdings| holdings.rings.iter().find(|held| held.ring == ring)?.copy);
        match (seat.activity, seat.inventory) {
            (Activity::Retired, _) => Stage::Idle,
            (Activity::Copying, _) => copy.map_or(Stage::CatchingUp, Stage::Copying),
            _ if seat.epoch < surveyed.committee().epoch => Stage::CatchingUp,
            (Activity::CatchingUp, _) => Stage::CatchingUp,
            (Activity::Fenced, _) => Stage::Fenced,
            (_, None) => copy.map_or(Stage::Checking, Stage::Copying),
            (_, Some(counted)) if counted.awaited() > 0 => Stage::Lacking(counted.lacking),
            (Activity::AwaitingEpoch, _) => Stage::AwaitingEpoch,
            (_, Some(counted)) if counted.epoch < surveyed.epoch_chain.unchanged_since(seat.epoch) => {
                Stage::Checking
            }
            (Activity::Voting, _) => Stage::Voting,
        }
    }
}

impl<T: Transport> Operator<T> {
    /// Runs until every move is done, or the joiners stall. It calls `progress` with all the joiners after each
    /// survey.
    pub async fn carry_out(
        &self,
        authority: &dyn Authority,
        moves: &[Move],
        mut progress: impl FnMut(&[Progress]),
    ) -> Result<(), Error> {
        for step in 0..=moves.iter().map(|planned| planned.step).max().unwrap_or(0) {
            let mut due = Vec::from_iter(moves.iter().filter(|planned| planned.step == step).cloned());
            // An order names the move before it, which nobody can know ahead. So each step is signed when it is due.
            if step > 0 {
                self.follow_on(&mut due).await?;
            }
            let commands = due.iter().map(|planned| Command::ChangeMembers(planned.member_change.clone()));
            let proven_orders = self.proven_orders(authority, commands)?;
            let goal = |(Move { member_change, bytes, .. }, proven_order): (&Move, ProvenOrder)| Goal {
                ring: member_change.ring,
                members: member_change.to.iter().map(|next_member| next_member.server).collect(),
                joiners: member_change.joiners().map(|next_member| next_member.server).collect(),
                bytes: *bytes,
                means: Means::Handover(Box::new(proven_order)),
            };
            self.drive_to_goals(
                authority,
                &Vec::from_iter(due.iter().zip(proven_orders).map(goal)),
                &mut progress,
            )
            .await?;
        }
        Ok(())
    }

    /// Binds these moves to the members that their rings got in the step before.
    async fn follow_on(&self, moves: &mut [Move]) -> Result<(), Error> {
        let survey = self.survey().await;
        for Move { member_change, .. } in moves {
            let overtaken = Error::Overtaken(member_change.ring);
            let Some(ring) = survey.rings.get(&member_change.ring) else { return Err(overtaken) };
            member_change.seating = ring.committee().seating();
            if !member_change.is_for(ring.committee()) {
                return Err(overtaken);
            }
        }
        Ok(())
    }

    /// Drives these rings to their goals.
    pub(crate) async fn drive_to_goals(
        &self,
        authority: &dyn Authority,
        goals: &[Goal],
        mut show: impl FnMut(&[Progress]),
    ) -> Result<(), Error> {
        let joiners = Vec::from_iter(BTreeSet::from_iter(goals.iter().flat_map(|goal| goal.joiners.clone())));
        let (mut announced, mut refused_since, mut searches) =
            (BTreeMap::new(), BTreeMap::new(), Searches::default());
        let (mut milestones, mut progressed) = (HashSet::new(), self.transport.now());
        let mut introductions = self.directory.introductions();
        loop {
            let (survey, holdings) = join(self.survey(), self.holdings(&joiners)).await;
            let (mut all, mut unreached) = (Vec::new(), None);
            for goal @ &Goal { ring, bytes, .. } in goals {
                // A child ring is known only from its members' answers, and perhaps none of them has answered.
                let Some(surveyed) = survey.rings.get(&ring) else {
                    unreached = Some(ring);
                    continue;
                };
                // No member may have counted the ring's bytes when the job was planned.
                let bytes = bytes.max(surveyed.bytes());
                let has_left =
                    |server| goal.is_superseded(surveyed) && surveyed.committee().member(server).is_err();
                let progress = goal.joiners.iter().filter(|server| !has_left(**server)).map(|&server| {
                    let stage = survey.stage(ring, server, holdings.get(&server).map(|(held, _)| held));
                    Progress { ring, server, stage, bytes }
                });
                let progress: Vec<_> = progress.collect();
                let urged = self.hand_out_order(goal, surveyed, &progress).await;
                if !self.tolerate_refusal(urged, refused_since.entry(ring).or_default())? {
                    unreached = Some(ring);
                }
                all.extend(progress);
            }
            show(&all);
            let reached = unreached.is_none();
            let catalog = &survey.rings[&RingId::CATALOG];
            if catalog.has_certified() && catalog.has_quorum() {
                for introduction in std::mem::take(&mut introductions) {
                    self.publish_introduction(authority, introduction).await?;
                }
            }
            // Announce every ring, including those that an earlier run moved. But skip a ring whose new epoch has
            // not certified a header yet, since it would refuse all reads.
            for (id, ring) in survey.rings.iter().filter(|(_, ring)| ring.has_certified()) {
                let epoch = ring.committee().epoch;
                let open = reached || catalog.has_certified() && catalog.has_quorum();
                if open && announced.insert(*id, epoch) != Some(epoch) {
                    self.announce_patiently(ring).await?;
                }
            }
            if reached && all.iter().all(|progress| progress.stage == Stage::Voting) {
                return Ok(());
            }
            let now = self.transport.now();
            searches.note(now, &all, &holdings);
            if all.iter().filter(|progress| milestones.insert(progress.milestone(&holdings))).count() > 0 {
                progressed = now;
            }
            let has_stalled = now.since(progressed) > STALL_PATIENCE;
            if reached && (has_stalled || searches.have_failed(now, &all)) {
                self.require_content(&all)?;
            }
            if has_stalled {
                return Err(self.stalled(&all, unreached));
            }
            self.transport.pause(POLL).await;
        }
    }

    /// Users can reach a new server only once the catalog lists it.
    async fn publish_introduction(
        &self,
        authority: &dyn Authority,
        introduction: &ProvenOrder,
    ) -> Result<(), Error> {
        let order = self.renewed(authority, introduction)?.order;
        match self.submit_patiently(Op::Order(Box::new(order))).await {
            // The catalog has these records already, or others in their place, which `keel status` reports.
            Err(keel_client::Error::Refused(_)) => Ok(()),
            result => Ok(result?),
        }
    }

    fn stalled(&self, all: &[Progress], unreached: Option<RingId>) -> Error {
        let mut waiting = all.iter().filter(|progress| progress.stage != Stage::Voting);
        // A joiner that is ready waits for the other joiners of its ring.
        let slowest =
            waiting.clone().find(|joiner| joiner.stage != Stage::AwaitingEpoch).or_else(|| waiting.next());
        let Some(&Progress { ring, server, .. }) = slowest else {
            let what = "its new members to certify a header".into();
            return Error::Stuck { ring: unreached.unwrap_or_default(), what };
        };
        let (name, seconds) = (self.directory.server_name(server), STALL_PATIENCE.as_secs());
        Error::Stuck {
            ring,
            what: format!("{name}, which has made no progress in {seconds} s (see `keel status`)"),
        }
    }

    /// Hands the proven order to the joiners, if they still need it. Returns whether the ring has certified a
    /// header with its new members.
    async fn hand_out_order(
        &self,
        goal: &Goal,
        ring: &RingSurvey,
        progress: &[Progress],
    ) -> Result<bool, Error> {
        if let Means::Recovery(epoch, instruction) = &goal.means
            && (ring.committee().epoch < *epoch || !ring.has_certified())
        {
            // A member reports the new epoch before it has synced the order, so a power cut can take that back.
            let lacks_it = |server: &ServerId| ring.seats.get(server).is_none_or(|seat| seat.epoch < *epoch);
            let laggards = Vec::from_iter(goal.members.iter().copied().filter(lacks_it));
            // A quorum has taken the order already, and a liar may be the only one left to refuse it.
            _ = self.instruct(&laggards, instruction).await;
            return Ok(false);
        }
        if goal.is_superseded(ring) || ring.committee().servers().eq(goal.members.iter().copied()) {
            return Ok(ring.has_certified());
        }
        let Means::Handover(proven_order) = &goal.means else { return Ok(false) };
        let applies = proven_order
            .member_change()
            .is_some_and(|change| change.applies_to(ring.committee(), self.transport.now()));
        if !applies && ring.has_quorum() {
            return Err(Error::Overtaken(goal.ring));
        }
        if ring.has_quorum() && ring.committee().appointment != proven_order.order.appointment {
            return Err(Error::OtherAdministrators(goal.ring));
        }
        // Tell every joiner that answers, and not only the idle ones. A former member that missed its own removal
        // does not look idle, and needs the epoch changes too.
        let awake = progress.iter().filter(|joiner| joiner.stage != Stage::Silent);
        let joiners = Vec::from_iter(awake.map(|joiner| joiner.server));
        let (proven_order, epoch_changes) = (ProvenOrder::clone(proven_order), ring.epoch_changes());
        self.instruct(
            &joiners,
            &Instruction { ring: goal.ring, proven_order, epoch_changes, prepared: None },
        )
        .await?;
        Ok(false)
    }

    /// Ignores a refusal until the refusals have gone on for [`REFUSAL_PATIENCE`].
    fn tolerate_refusal(&self, urged: Result<bool, Error>, since: &mut Option<Time>) -> Result<bool, Error> {
        let (now, is_refused) = (self.transport.now(), matches!(urged, Err(Error::Refused { .. })));
        *since = since.or(Some(now)).filter(|_| is_refused);
        if since.is_some_and(|since| now.since(since) < REFUSAL_PATIENCE) { Ok(false) } else { urged }
    }

    pub(crate) fn require_content(&self, all: &[Progress]) -> Result<(), Error> {
        for &Progress { ring, server, stage, .. } in all {
            if let Stage::Lacking(versions) = stage {
                return Err(Error::Lacking { ring, server: self.directory.server_name(server), versions });
            }
        }
        Ok(())
    }
}
