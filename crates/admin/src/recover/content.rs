//! The end of a recovery: waiting until the new members have all content. The rings save meanwhile.

use std::collections::BTreeMap;

use keel_proof::{Command, Epoch, RingId, ServerId};
use keel_wire::admin::Instruction;

use crate::moves::{Goal, Means};
use crate::{Authority, Error, Operator, Progress, RingSurvey, Stage, Survey, Transport};

/// The new members that a run has seated.
#[derive(Default)]
pub struct Joiners {
    pub(super) goals: Vec<Goal>,
    /// The rings whose plans said that the bytes of some saves may be lost.
    pub(super) warned: Vec<RingId>,
}

impl<T: Transport> Operator<T> {
    /// Waits for these, and for those that earlier runs have seated in the rings that this one `covers`. Returns how many versions
    /// have lost their bytes, for each ring that has any.
    pub async fn finish_recoveries(
        &self,
        authority: &dyn Authority,
        Joiners { mut goals, mut warned }: Joiners,
        covers: impl Fn(RingId) -> bool,
        lost: &[ServerId],
        progress: impl FnMut(&[Progress]),
    ) -> Result<BTreeMap<RingId, u64>, Error> {
        let survey = self.survey().await;
        let rings = survey.rings.values().filter(|ring| covers(ring.committee().ring) && ring.has_quorum());
        for goal in rings.filter_map(|ring| unfinished(&survey, ring, lost)) {
            if goals.iter().all(|ours| ours.ring != goal.ring) {
                if survivors_lack_content(&survey.rings[&goal.ring], &goal) {
                    warned.push(goal.ring);
                }
                goals.push(goal);
            }
        }
        let said_so = |goal: &&Goal| {
            let (Means::Recovery(first, _), Some(ring)) = (&goal.means, survey.rings.get(&goal.ring)) else {
                return false;
            };
            ring.epoch_chain.committees().iter().any(|it| it.epoch >= *first && it.is_provisional)
        };
        warned.extend(goals.iter().filter(said_so).map(|goal| goal.ring));
        self.await_content(authority, &goals, |ring| warned.contains(&ring), progress).await
    }

    pub(super) async fn await_content(
        &self,
        authority: &dyn Authority,
        goals: &[Goal],
        may_lose_saves: impl Fn(RingId) -> bool,
        mut progress: impl FnMut(&[Progress]),
    ) -> Result<BTreeMap<RingId, u64>, Error> {
        if goals.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut latest = Vec::new();
        let show = |all: &[Progress]| {
            latest = all.to_vec();
            progress(all);
        };
        match self.drive_to_goals(authority, goals, show).await {
            Err(Error::Lacking { .. }) => {}
            driven => driven?,
        }
        let survey = self.survey().await;
        for progress in &mut latest {
            if let Some(lost @ 1..) = survey.rings.get(&progress.ring).map(|it| it.lost_by(progress.server)) {
                progress.stage = Stage::Lacking(lost);
            }
        }
        // A ring with versions that have no bytes saves all the same. That is a failure unless the operator has agreed to it.
        self.require_content(&Vec::from_iter(latest.iter().copied().filter(|it| !may_lose_saves(it.ring))))?;
        let mut lacking = BTreeMap::new();
        for Progress { ring, stage, .. } in latest {
            if let Stage::Lacking(versions) = stage {
                lacking.entry(ring).and_modify(|most| *most = versions.max(*most)).or_insert(versions);
            }
        }
        Ok(lacking)
    }
}

/// Whether f+1 members that this recovery has kept lack content too. A plan warns of that, and no wait can mend it.
fn survivors_lack_content(ring: &RingSurvey, goal: &Goal) -> bool {
    let Means::Recovery(first, _) = goal.means else { return false };
    let Some(ended) = ring.epoch_chain.committees().iter().rfind(|it| it.epoch < first) else { return false };
    let survivors = ring.committee().members.iter().filter(|member| ended.members.contains(member));
    let inventories = survivors.filter_map(|member| ring.seats.get(&member.server)?.inventory);
    inventories.filter(|inventory| inventory.lacking > 0).count() > ended.faults()
}

/// The goal of the recovery that gave the ring its present members, unless all its joiners that answer have reached it.
fn unfinished(survey: &Survey, ring: &RingSurvey, lost: &[ServerId]) -> Option<Goal> {
    let (present, changes) = (ring.committee(), ring.epoch_chain.since(Epoch(0)));
    let at = changes.iter().rposition(|change| change.recovery_order().is_some())?;
    let (order, ended) = (changes[at].recovery_order()?, &ring.epoch_chain.committees()[at]);
    let Command::Recover { next, .. } = order.command() else { return None };
    let is_awaited = |server: &ServerId| {
        let is_done = matches!(survey.stage(present.ring, *server, None), Stage::Silent | Stage::Voting);
        !lost.contains(server) && (!is_done || ring.lost_by(*server) > 0)
    };
    let new = next.members.iter().filter(|member| !ended.members.contains(member));
    let joiners = Vec::from_iter(new.map(|member| member.server).filter(is_awaited));
    let instruction = Instruction {
        ring: next.ring,
        proven_order: order.clone(),
        epoch_changes: changes[..at].to_vec(),
        prepared: None,
    };
    (present.seating() == next.seating() && !joiners.is_empty()).then(|| Goal {
        ring: present.ring,
        members: present.servers().collect(),
        joiners,
        bytes: ring.bytes(),
        means: Means::Recovery(next.epoch, instruction.into()),
    })
}
