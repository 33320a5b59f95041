//! Which rings need a recovery, who has survived in each, and who its next members are. Planning changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::{Committee, Epoch, EpochChain, Member, RingId, Server, ServerId, View};

use super::Recovery;
use super::shown::{fenced_members, highest_firm, lost_predecessor};
use super::step::{PATIENCE, POLL};
use crate::plan::Planner;
use crate::{Error, Operator, RingSurvey, Survey, Transport, Watched};

impl<T: Transport> Operator<T> {
    /// Plans the recovery of every ring that has stopped saving, that has no quorum without the servers in `lost`,
    /// or that has a fenced member. This changes nothing.
    pub async fn plan_recovery(
        &self,
        first: &Survey,
        lost: &[ServerId],
    ) -> BTreeMap<RingId, Result<Recovery, Error>> {
        let (started, mut plans) = (self.transport.now(), self.plan_rings(first, lost).await);
        // A silent member may only be starting, and an operator who then names it as lost may lose saves.
        while plans.values().any(|plan| matches!(plan, Err(Error::Unaccounted { .. })))
            && self.transport.now().since(started) < PATIENCE
        {
            self.transport.pause(POLL).await;
            plans = self.plan_rings(&self.survey().await, lost).await;
        }
        plans
    }

    async fn plan_rings(
        &self,
        first: &Survey,
        lost: &[ServerId],
    ) -> BTreeMap<RingId, Result<Recovery, Error>> {
        let directory = &self.directory;
        // Rule W21: a restored ring may name a server by an id that it no longer has.
        let has_another_id = |member: &&Member| {
            let is_known = |it: &&Server| lost.contains(&it.id) || first.voting.contains_key(&it.id);
            let mut known = directory.servers.values().filter(is_known).chain(directory.departed.values());
            !directory.servers.contains_key(&member.server) && known.any(|it| it.identity == member.identity)
        };
        let members = first.rings.values().flat_map(|ring| &ring.committee().members);
        let unused = members.filter(has_another_id).map(|member| &member.server);
        let lost = &Vec::from_iter(lost.iter().chain(directory.departed.keys()).chain(unused).copied());
        let needs_the_lost = |ring: &RingSurvey| {
            let committee = ring.committee();
            // A member without its key does not count, since only a quorum can give it a new one.
            let left = ring.survivors(lost).len() + first.unaware_members(ring, lost).len();
            committee.servers().any(|server| lost.contains(&server)) && left < committee.quorum()
        };
        // Only a recovery lets a fenced member vote again.
        let is_due = |ring: &RingSurvey| {
            needs_the_lost(ring) || self.has_lost_a_rotation(ring) || !fenced_members(ring, lost).is_empty()
        };
        let mut watched = BTreeSet::new();
        let mut unwatched = |survey: &Survey| {
            let others = survey.rings.iter().filter(|(_, ring)| !is_due(ring)).map(|(id, _)| *id);
            Vec::from_iter(others.filter(|id| watched.insert(*id)))
        };
        let Watched { mut survey, mut stopped, .. } = self.watch(first, &unwatched(first), lost).await;
        // A later survey may clear a ring that was due, or find a new ring, on the word of a liar who alone knows of a
        // handover. Such a ring must show that it saves, like any other.
        while let rings @ [_, ..] = &unwatched(&survey)[..] {
            let again = self.watch(&survey, rings, lost).await;
            stopped.extend(again.stopped);
            survey = again.survey;
        }
        if !stopped.is_empty() || survey.rings.values().any(is_due) {
            self.ask_followers(&mut survey, lost).await;
        }
        let mut planner = Planner::new(&self.directory, &survey, lost);
        let due = survey.rings.iter().filter(|(id, ring)| stopped.contains_key(id) || is_due(ring));
        due.map(|(id, ring)| (*id, self.plan_ring(&mut planner, &survey, ring, lost))).collect()
    }

    /// Rule O5: whether this is the catalog, and only a recovery can give it our administrators. Either retired ones have
    /// recovered it, or it lacks a change that someone has kept.
    pub fn has_lost_a_rotation(&self, ring: &RingSurvey) -> bool {
        let committee = ring.committee();
        // Retired keys could make the epoch up, and have one liar show it.
        let is_in_it = |it: &&Member| {
            self.directory.lists(it)
                && ring.seats.get(&it.server).is_some_and(|seat| seat.epoch == committee.epoch)
        };
        let lacks_one = committee.ring == RingId::CATALOG
            && self.directory.is_ahead_of_the_catalog()
            && self.directory.has_retired_administrators_of(committee);
        (lacks_one || self.directory.is_before_a_lost_rotation(&ring.epoch_chain))
            && committee.members.iter().filter(is_in_it).count() >= committee.quorum()
    }

    fn plan_ring(
        &self,
        planner: &mut Planner,
        survey: &Survey,
        found: &RingSurvey,
        lost: &[ServerId],
    ) -> Result<Recovery, Error> {
        // Rule O5. That chain may be true, and have saves which a recovery of ours would drop.
        let doubters =
            self.directory.server_names(found.rivals.keys().copied().filter(|it| !lost.contains(it)));
        if !doubters.is_empty() {
            return Err(Error::RivalCatalog(doubters));
        }
        let old = found.committee();
        let (ring, mut keyless) = (old.ring, found.keyless(lost));
        let survivors = [found.survivors(lost), survey.unaware_members(found, lost)].concat();
        let silent_in = |committee: &Committee| {
            let is_silent = |server: &ServerId| !lost.contains(server) && !survey.voting.contains_key(server);
            Vec::from_iter(committee.servers().filter(is_silent))
        };
        let account_for = |committee: &Committee, present: usize| match silent_in(committee) {
            silent if present < committee.quorum() && !silent.is_empty() => {
                Err(Error::Unaccounted { ring, silent: self.directory.server_names(silent) })
            }
            _ => Ok(()),
        };
        account_for(old, survivors.len())?;
        let silent = silent_in(old);
        // The ring may have split off since its members' backups. They then copy it from a follower.
        // One that was added since may have no copy left, and its site's new projects need it.
        let is_added =
            old.epoch == Epoch(0) && self.directory.founding.rings.iter().all(|it| it.ring != ring);
        if survivors.is_empty() && keyless.is_empty() && (is_added || !found.followed.is_empty()) {
            keyless.extend(old.servers().filter(|it| !lost.contains(it) && survey.voting.contains_key(it)));
        }
        if survivors.is_empty() && keyless.is_empty() {
            let removed = old.servers().filter(|server| self.directory.departed.contains_key(server));
            return Err(match self.directory.server_names(removed) {
                none if none.is_empty() => Error::NoSurvivor(ring),
                removed => Error::OnlyRemoved { ring, removed },
            });
        }
        old.servers()
            .filter(|server| !survivors.contains(server) && !keyless.contains(server))
            .for_each(|gone| planner.unseat(ring, gone));
        // If too few sites are left, the ring goes on with a smaller f. But never shrink a ring in which a quorum
        // answers. It may only be stalled, and if liars have stopped it, a smaller ring could not withstand them.
        let is_present = |server: &ServerId| !lost.contains(server) && !silent.contains(server);
        let may_shrink = old.servers().filter(is_present).count() < old.quorum();
        let absentees = if may_shrink { Vec::new() } else { planner.restore(ring) };
        // Rule W21: a seat in the new era would let a removed server in again.
        let removed = absentees.iter().copied().filter(|it| self.directory.departed.contains_key(it));
        let removed = self.directory.server_names(removed);
        if !removed.is_empty() {
            return Err(Error::SeatOfRemoved { ring, removed });
        }
        planner.grow(ring, old.members.len());
        let members =
            planner.next_members(ring).into_iter().map(|next_member| match old.member(next_member.server) {
                Ok(member) if absentees.contains(&next_member.server) => *member,
                _ => next_member.voting_with(survey.voting[&next_member.server].of(ring)),
            });
        let mut next = Committee {
            members: members.collect(),
            appointment: self.directory.appointment().or(old.appointment),
            ..old.successor(View(0))
        };
        next.check_shape().map_err(|_| Error::TooFewSites(ring))?;
        next.first_view = first_view(found, &survivors, &next);
        let (lost, answered) = (lost.to_vec(), survey.voting.keys().copied().collect());
        let is_unfit = |server: &ServerId| {
            old.member(*server).is_err()
                && (survey.is_stalled(*server)
                    || survey.is_full(*server)
                    || !survey.has_room(*server, [ring]))
        };
        let mut plan = Recovery {
            unfit: next.servers().filter(is_unfit).collect(),
            found: found.clone(),
            survivors,
            keyless,
            lost,
            answered,
            absentees,
            drops_an_epoch: false,
            next,
        };
        let announced = self.directory.newest_committee(ring).filter(|it| it.epoch > old.epoch);
        if let Some(announced) = announced.filter(|_| plan.successors().is_empty()) {
            account_for(announced, 0)?;
            plan.drops_an_epoch = true;
        }
        // A leaver may have the only copy of what the epoch builds on.
        if let Some(earlier) = lost_predecessor(found).filter(|_| plan.witnesses() == 0) {
            account_for(earlier, 0)?;
        }
        // A later committee may be saving out of our sight: one that a handover names, or an earlier recovery.
        for later in plan.successors() {
            account_for(later, plan.survivors_in(later).len())?;
        }
        if let Some(outdated) = highest_firm(found).filter(|firm| plan.outdates(found, firm)) {
            let is_present =
                |server: &ServerId| plan.answered.contains(server) && !plan.lost.contains(server);
            account_for(&outdated.next, outdated.next.servers().filter(is_present).count())?;
        }
        Ok(plan)
    }

    /// Rule F5: plans the recovery of each committee that has followed the fenced one by a handover.
    pub(super) async fn plan_successors(
        &self,
        plan: &Recovery,
        epoch_chain: &EpochChain,
    ) -> Vec<Result<Recovery, Error>> {
        let (mut survey, fenced) = (self.survey().await, plan.found.committee().epoch);
        self.ask_followers(&mut survey, &plan.lost).await;
        let mut planner = Planner::new(&self.directory, &survey, &plan.lost);
        let child_rings = epoch_chain.child_rings(fenced).map(|child_ring| child_ring.ring());
        let plan_later = |ring| {
            let found = survey.rings.get(&ring).filter(|found| found.committee().epoch > fenced);
            let found = found
                .ok_or_else(|| Error::Stuck { ring, what: "its members to report a handover".into() })?;
            if found.committee().recovered_from.is_some() {
                return Err(Error::Rival(ring));
            }
            let later = self.plan_ring(&mut planner, &survey, found, &plan.lost)?;
            // The operator has agreed only to the risk that the first plan showed.
            if later.witnesses() == 0 && plan.witnesses() > 0 { Err(Error::Riskier(ring)) } else { Ok(later) }
        };
        [plan.next.ring].into_iter().chain(child_rings).map(plan_later).collect()
    }
}

/// The new epoch's first view. Its leader is the survivor that is nearest the home site, since a new member must
/// first copy the ring. If a quorum survived and still saved nothing, the leader that most of the survivors follow
/// is skipped.
fn first_view(found: &RingSurvey, survivors: &[ServerId], next: &Committee) -> View {
    let old = found.committee();
    let followers = |leader: &ServerId| {
        let seats = survivors.iter().filter_map(|survivor| found.seats.get(survivor));
        seats.filter(|seat| old.leader(seat.view).server == *leader).count()
    };
    let failed = old.servers().max_by_key(followers).filter(|_| survivors.len() >= old.quorum());
    let first = next.servers().position(|server| survivors.contains(&server) && Some(server) != failed);
    View(first.unwrap_or(0) as u64)
}
