//! Recovery: bringing back a ring that has no quorum. `docs/protocol.md` argues why these rules are safe.
//!
//! 1. Fence every member that answers (rule F1), so that nothing more can be saved in this epoch.
//! 2. Choose the highest header that anyone proves (rule F3). A saved update has 2f+1 signers, and each of them
//!    holds the update's header or a later one. So if one honest signer survives, nothing saved is lost.
//! 3. Wait until f+1 survivors hold the chosen header, since the one that showed it may be a liar.
//! 4. Have the survivors agree on the epoch's one successor, which is that header and the next members (rule F4).
//! 5. Only then sign the order that names them, and send it.
//!
//! ⚠ Whoever has seen a signed order can send it. So each order is signed only once the step before it is done.
//!
//! A member that has lost its key may still hold the highest header, so it takes part in every step. But it may
//! have forgotten a vote, so it does not count as a surviving signer.
//!
//! Rule F5: if the chosen header is a handover, someone may have its certificate, and the next epoch may have saved.
//! So the order only completes that handover, and each committee that it names is then recovered in its turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keel_execution::Rules;
use keel_proof::map::MemoryNodes;
use keel_proof::{Command, Committee, Epoch, Header, Member, ProvenOrder, QuorumCert, RingId, ServerId};
use keel_proof::{EpochChain, EpochChange, Era, Reservation, Verified, View};
use keel_wire::admin::{Activity, Instruction};

use crate::moves::{Goal, Means};
use crate::plan::Planner;
use crate::survey::Seat;
use crate::{Authority, Error, Operator, Progress, Question, RingSurvey, Stage, Survey, Transport, Watched};

const POLL: Duration = Duration::from_millis(200);

/// How long the survivors have for one step, such as syncing a fence or fetching a few blocks.
const PATIENCE: Duration = Duration::from_secs(30);

/// The plan for recovering one ring.
#[derive(Clone)]
pub struct Recovery {
    /// The survey that the plan is based on.
    pub found: RingSurvey,
    /// The members that still have their keys, and so remember their votes. Some may not have heard of the epoch.
    pub survivors: Vec<ServerId>,
    /// The members that have some of the ring's data, but not their voting key.
    pub keyless: Vec<ServerId>,
    /// The servers that were named as lost, or have been removed from the cluster. They are not waited for.
    pub lost: Vec<ServerId>,
    /// The primaries that answered the survey.
    pub answered: Vec<ServerId>,
    /// The missing members that keep their seats, because no other server can take those seats and the ring must
    /// not shrink.
    pub absentees: Vec<ServerId>,
    /// Whether the catalog knows of a later epoch than any server that answers, so that its saves are dropped (rule F6).
    pub drops_an_epoch: bool,
    /// The committee that the recovery will name.
    pub next: Committee,
}

/// A ring that saves again.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub ring: RingId,
    /// The header that the ring goes on from. For a child ring that had certified nothing, it is the parent's header.
    pub last: Header,
    /// How many of its versions have lost their bytes, in a recovery that said that saves may be lost.
    pub lacking: u64,
    /// Whether saves may have been lost, so that it serves only after [`Operator::reconcile`].
    pub is_provisional: bool,
}

/// The successor that one run proposes for an epoch.
struct Proposal {
    reservation: Reservation,
    /// The highest firm reservation that was known when it was chosen. Those up to this one have been allowed for.
    seen: Option<Reservation>,
}

/// A proposal, with the order for its next step.
type Signed = (Proposal, ProvenOrder);

/// Why a ring's recovery did not go straight on to its next step.
enum Detour {
    Failed(Error),
    /// The fenced epoch has ended, as this epoch chain proves.
    Ended(EpochChain),
    /// A server has shown saves above the chosen header while an order was being signed.
    Outdated,
}

impl From<Error> for Detour {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Recovery {
    /// How many signers of any saved update are certain to be among the survivors. Nothing is lost if one of those
    /// is honest. If this is 0, the latest saves may have been known only to the lost members.
    pub fn witnesses(&self) -> usize {
        if self.drops_an_epoch {
            return 0;
        }
        let later = self.successors().iter().map(|later| witnesses(later, &self.survivors_in(later)));
        later.fold(witnesses(self.found.committee(), &self.survivors), usize::min)
    }

    /// The members that the ring's data is taken from.
    pub fn holders(&self) -> Vec<ServerId> {
        [&self.survivors[..], &self.keyless].concat()
    }

    /// The highest header found so far. Fencing may find a higher one.
    pub fn highest(&self) -> Option<Header> {
        let held = highest_proven(&[&self.found], |_| true).map(|lock| lock.header.clone());
        held.or_else(|| self.found.certificate().map(|certificate| certificate.header.clone()))
    }

    /// The members that show that an earlier run has fenced them.
    pub fn fenced(&self) -> Vec<ServerId> {
        fenced_members(&self.found, &self.lost)
    }

    /// The next members, if an earlier run has settled them. They then take the place of [`Self::next`].
    pub fn reserved(&self) -> Option<&Committee> {
        self.binding(&self.found).map(|firm| &firm.next).filter(|next| next.recovered_from.is_some())
    }

    /// Rule F6: the highest header that the servers have certified past the start of an epoch that has prepared nothing.
    /// They no longer have the state at that start. It takes f+1 of them, or all that have any state.
    fn passed_start(&self) -> Option<Header> {
        let RingSurvey { epoch_chain, seats, .. } = &self.found;
        let shown = seats.iter().filter(|(server, _)| !self.lost.contains(server));
        let (passed, others): (Vec<_>, Vec<_>) = (shown
            .filter_map(|(_, seat)| Some(&seat.certificate.as_ref()?.header)))
        .partition(|it| it.range == self.next.range && epoch_chain.has_lost(it.epoch, it.height));
        let is_credible = passed.len() > self.found.committee().faults() || others.is_empty();
        passed.into_iter().max_by_key(|it| (it.epoch, it.height)).filter(|_| is_credible).cloned()
    }

    /// The committees that the highest header names, if it is a handover.
    fn successors(&self) -> &[Committee] {
        let highest = highest_proven(&[&self.found], |_| true);
        highest.and_then(|highest| named_by(&highest.header, &self.found)).unwrap_or_default()
    }

    /// The members of a handover's committee that answered, and have the keys that it names.
    fn survivors_in(&self, later: &Committee) -> Vec<ServerId> {
        let has_key = |Member { server, voting, .. }: &&Member| {
            self.survivors.contains(server)
                || !self.lost.contains(server)
                    && self.found.seats.get(server).is_some_and(|seat| seat.voting == *voting)
        };
        later.members.iter().filter(has_key).map(|member| member.server).collect()
    }

    /// Whether these are all the holders, or a quorum of survivors. Any 2f+1 survivors include an honest signer of
    /// every saved update. So we need not wait for more, and a liar among the rest cannot hold us up.
    fn are_enough(&self, done: &[ServerId]) -> bool {
        self.holders().iter().all(|server| done.contains(server))
            || done.iter().filter(|server| self.survivors.contains(server)).count()
                >= self.found.committee().quorum()
    }

    /// Rule F1: whether the fence may stop at these members. A survivor that has lost its key since the plan was
    /// made may have forgotten a vote or a reservation, so it is no part of a quorum.
    fn are_enough_to_fence(&self, now: &RingSurvey, done: &[ServerId]) -> bool {
        let has_its_key = |server: &ServerId| {
            let named = now.committee().member(*server).map(|member| member.voting);
            now.seats.get(server).is_none_or(|seat| named == Ok(seat.voting))
        };
        // Of those that answer and do not obey, only f can be liars. So the others are worth waiting for.
        let unfenced = now
            .committee()
            .servers()
            .filter(|server| now.seats.contains_key(server) && !done.contains(server));
        unfenced.count() <= now.committee().faults()
            && (self.holders().iter().all(|server| done.contains(server))
                || self.are_enough(&Vec::from_iter(done.iter().copied().filter(has_its_key))))
    }

    /// Rule F4: the reservation whose order may have been sent, so that its successor must be used again.
    fn binding<'a>(&self, now: &'a RingSurvey) -> Option<&'a Reservation> {
        highest_firm(now).filter(|firm| !self.outdates(now, firm))
    }

    /// Whether these reports show that going on from this reservation would drop saves. If enough members had
    /// survived when it was made, a header that is only prepared was never saved.
    fn outdates(&self, now: &RingSurvey, reservation: &Reservation) -> bool {
        let counts = |server| reservation.may_lose_saves && self.holders().contains(&server);
        highest_proven(&[&self.found, now], counts).is_some_and(|highest| {
            Some(highest.position()) > reservation.position && highest.header != reservation.last
        })
    }

    fn instruction(&self, proven_order: ProvenOrder) -> Instruction {
        let epoch_changes = self.found.epoch_changes();
        Instruction { ring: self.next.ring, proven_order, epoch_changes, prepared: None }
    }

    /// The members that answered the survey, whether or not they are named as lost.
    fn running(&self) -> Vec<ServerId> {
        self.found.committee().servers().filter(|server| self.answered.contains(server)).collect()
    }
}

fn witnesses(committee: &Committee, survivors: &[ServerId]) -> usize {
    // The fence waits for no more than a quorum.
    survivors.len().min(committee.quorum()).saturating_sub(committee.faults())
}

/// A member's word is not enough, or a liar could have a working ring stopped.
fn fenced_members(ring: &RingSurvey, lost: &[ServerId]) -> Vec<ServerId> {
    let is_fenced = |server: &ServerId| {
        !lost.contains(server) && ring.is(*server, Activity::Fenced) && ring.seats[server].shows_fence
    };
    ring.committee().servers().filter(is_fenced).collect()
}

/// The highest header of the newest epoch that any server proves to be certified, or that a server whose lock
/// `counts` holds and proves to be prepared. A member that has lost its log but not its state has only a certificate.
fn highest_proven(
    surveys: &[&RingSurvey],
    counts: impl Fn(ServerId) -> bool,
) -> Option<Verified<Arc<QuorumCert>>> {
    let shown = surveys
        .iter()
        .flat_map(|ring| ring.seats.iter().flat_map(|(server, seat)| held_by(ring, seat, counts(*server))));
    let followed = surveys.iter().flat_map(|ring| ring.followed.values().map(|it| it.as_quorum()));
    followed.chain(shown).max_by_key(|quorum| quorum.position())
}

/// The highest header of the newest epoch that this server holds.
fn held_by(ring: &RingSurvey, seat: &Seat, with_lock: bool) -> Option<Verified<Arc<QuorumCert>>> {
    let lock = seat.held_lock.clone().filter(|_| with_lock);
    [lock, seat.certificate.as_ref().map(|certificate| certificate.as_quorum())]
        .into_iter()
        .flatten()
        .filter(|quorum| quorum.header.epoch == ring.committee().epoch)
        .max_by_key(|quorum| quorum.position())
}

/// The committees that a handover names, as some server reports them. The header has only their hash.
fn named_by<'a>(header: &Header, ring: &'a RingSurvey) -> Option<&'a [Committee]> {
    ring.seats.values().map(|seat| &seat.successors[..]).find(|successors| names(header, successors))
}

fn names(header: &Header, successors: &[Committee]) -> bool {
    header.handover == (!successors.is_empty()).then(|| Header::digest_of_successors(successors))
}

fn reservations(ring: &RingSurvey) -> impl Iterator<Item = &Reservation> {
    ring.seats.values().flat_map(|seat| &seat.reservations)
}

fn highest_firm(ring: &RingSurvey) -> Option<&Reservation> {
    reservations(ring).filter(|reservation| reservation.is_firm).max_by_key(|firm| firm.rank())
}

/// What one step of a recovery waits for.
struct Step<'a> {
    instruction: Instruction,
    /// The servers that are asked until the step ends.
    awaited: &'a [ServerId],
    /// More servers, which are asked again only if they answer the first time.
    others: &'a [ServerId],
    /// The wait, in the words of an error.
    what: &'a str,
}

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
        let lost = &Vec::from_iter(lost.iter().chain(self.directory.departed.keys()).copied());
        let needs_the_lost = |ring: &RingSurvey| {
            let committee = ring.committee();
            // A member without its key does not count, since only a quorum can give it a new one.
            let left = ring.survivors(lost).len() + first.unaware_members(ring, lost).len();
            committee.servers().any(|server| lost.contains(&server)) && left < committee.quorum()
        };
        // Only a recovery lets a fenced member vote again.
        let is_due = |ring: &RingSurvey| needs_the_lost(ring) || !fenced_members(ring, lost).is_empty();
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

    fn plan_ring(
        &self,
        planner: &mut Planner,
        survey: &Survey,
        found: &RingSurvey,
        lost: &[ServerId],
    ) -> Result<Recovery, Error> {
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
        if survivors.is_empty() && keyless.is_empty() && !found.followed.is_empty() {
            keyless.extend(old.servers().filter(|it| !lost.contains(it) && survey.voting.contains_key(it)));
        }
        if survivors.is_empty() && keyless.is_empty() {
            return Err(Error::NoSurvivor(ring));
        }
        old.servers()
            .filter(|server| !survivors.contains(server) && !keyless.contains(server))
            .for_each(|gone| planner.unseat(ring, gone));
        // If too few sites are left, the ring goes on with a smaller f. But never shrink a ring in which a quorum
        // answers. It may only be stalled, and if liars have stopped it, a smaller ring could not withstand them.
        let is_present = |server: &ServerId| !lost.contains(server) && !silent.contains(server);
        let may_shrink = old.servers().filter(is_present).count() < old.quorum();
        let absentees = if may_shrink { Vec::new() } else { planner.restore(ring) };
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
        let mut plan = Recovery {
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

    /// Runs until the rings save again and their new members have all their content. One ring's failure does not
    /// hold up the others. A ring that turns out to be splitting gives one result for each half.
    pub async fn recover(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
        progress: impl FnMut(&[Progress]),
    ) -> Result<Vec<Result<Recovered, Error>>, Error> {
        self.recover_passing_over(authority, plans, &[], progress).await
    }

    /// As [`Self::recover`], with the rings that a [reconciliation](Self::reconcile) may pass over.
    pub async fn recover_passing_over(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
        passed_over: &[RingId],
        mut progress: impl FnMut(&[Progress]),
    ) -> Result<Vec<Result<Recovered, Error>>, Error> {
        let (mut due, mut results, mut goals) = (plans.to_vec(), Vec::new(), Vec::new());
        // A survivor may have been down when the new servers were introduced. If not, a refusal does no harm.
        for proven_order in self.directory.introductions() {
            _ = self.send_introduction(&self.renewed(authority, proven_order)?).await;
        }
        while !due.is_empty() {
            let plans = std::mem::take(&mut due);
            for (plan, ended) in plans.iter().zip(self.end_epochs(authority, &plans).await?) {
                match ended {
                    Ok((recovered, goal)) => {
                        results.push(Ok(recovered));
                        goals.push(goal);
                    }
                    Err(Detour::Failed(error)) => results.push(Err(error)),
                    Err(Detour::Outdated) => due.push(plan.clone()),
                    Err(Detour::Ended(epoch_chain)) => {
                        for later in self.plan_successors(plan, &epoch_chain).await {
                            later.map_or_else(|error| results.push(Err(error)), |later| due.push(later));
                        }
                    }
                }
            }
        }
        if goals.is_empty() {
            return Ok(results);
        }
        // The rings must not wait for all their content before they reopen.
        if results.iter().flatten().any(|recovered| recovered.is_provisional) {
            let quorums =
                Vec::from_iter(goals.iter().map(|goal| Goal { joiners: Vec::new(), ..goal.clone() }));
            self.drive_to_goals(authority, &quorums, |_| {}).await?;
            self.reconcile(authority, passed_over).await?;
        }
        let mut latest = Vec::new();
        let show = |all: &[Progress]| {
            latest = all.to_vec();
            progress(all);
        };
        match self.drive_to_goals(authority, &goals, show).await {
            // A follower has versions without their bytes. The rings save, and the operator has agreed to the loss.
            Err(Error::Lacking { .. }) if plans.iter().any(|plan| plan.witnesses() == 0) => {}
            driven => driven?,
        }
        for recovered in results.iter_mut().flatten() {
            let joiners = latest.iter().filter(|it| it.ring == recovered.ring);
            let lacking =
                joiners.map(|it| if let Stage::Lacking(versions) = it.stage { versions } else { 0 });
            recovered.lacking = lacking.max().unwrap_or(0);
        }
        Ok(results)
    }

    /// Steps 1 to 5, for all the rings at once, so that the administrators sign one file for each step.
    async fn end_epochs(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
    ) -> Result<Vec<Result<(Recovered, Goal), Detour>>, Error> {
        let fence =
            |plan: &Recovery| Command::Fence { ring: plan.next.ring, epoch: plan.found.committee().epoch };
        let fences = self.proven_orders(authority, plans.iter().map(fence))?;
        let mut proposals =
            join_all(plans.iter().zip(&fences).map(|(plan, fence)| self.choose_successor(plan, fence))).await;
        for is_firm in [false, true] {
            let signed = self.sign_each(authority, proposals, |reservation| {
                Command::Reserve(Box::new(Reservation { is_firm, ..reservation.clone() }))
            })?;
            let reserved = plans.iter().zip(signed).map(async |(plan, signed)| {
                let (proposal, proven_order) = signed?;
                self.reserve(plan, &proposal, proven_order).await.map(|()| proposal)
            });
            proposals = join_all(reserved).await;
        }
        let signed = self.sign_each(authority, proposals, Reservation::recovery)?;

        // The reservations may have expired while that was signed, so a survey takes the last look.
        let survey = self.survey().await;
        let end = async |plan: &Recovery, signed: Result<Signed, Detour>| {
            let (Proposal { reservation, .. }, proven_order) = signed?;
            match survey.rings.get(&plan.next.ring) {
                Some(now) if now.committee().epoch >= plan.next.epoch => {
                    Err(Detour::Ended(now.epoch_chain.clone()))
                }
                Some(now) if plan.outdates(now, &reservation) => Err(Detour::Outdated),
                _ => self.begin_epoch(plan, reservation, proven_order).await,
            }
        };
        let ended = plans.iter().zip(signed).zip(fences).map(async |((plan, signed), fence)| {
            let ended = end(plan, signed).await;
            if let Err(Detour::Ended(epoch_chain)) = &ended {
                self.spread(plan, epoch_chain, fence).await?;
            }
            ended
        });
        Ok(join_all(ended).await)
    }

    /// Has one order signed for each ring whose recovery is still going on.
    fn sign_each(
        &self,
        authority: &dyn Authority,
        proposals: Vec<Result<Proposal, Detour>>,
        command: impl Fn(&Reservation) -> Command,
    ) -> Result<Vec<Result<Signed, Detour>>, Error> {
        let commands = proposals.iter().flatten().map(|proposal| command(&proposal.reservation));
        let mut signed = self.proven_orders(authority, commands)?.into_iter();
        let mut with_order = |proposal| (proposal, signed.next().expect("each command has been signed"));
        Ok(proposals.into_iter().map(|proposal| proposal.map(&mut with_order)).collect())
    }

    /// Steps 1 to 3.
    async fn choose_successor(&self, plan: &Recovery, fence: &ProvenOrder) -> Result<Proposal, Detour> {
        let (found, committee) = (&plan.found, plan.found.committee());
        let fenced = self.fence(plan, plan.instruction(fence.clone()), |_, _| false).await?;
        // A lock above a reservation that loses nothing was never saved. Survivors that fetched it could no longer
        // prove the reserved header to the signers.
        let settled = plan.binding(&fenced).filter(|firm| !firm.may_lose_saves);
        let counts = |server| {
            let mut locks =
                [found, &fenced].into_iter().filter_map(|it| it.seats.get(&server)?.held_lock.as_ref());
            settled.is_none_or(|firm| locks.all(|lock| Some(lock.position()) <= firm.position))
        };
        let highest = highest_proven(&[found, &fenced], counts);
        let (highest, now) = match self.fetch_header(plan, fence, &fenced, highest.as_ref()).await {
            Ok(now) => (highest, now),
            // A liar that is named as lost may show a header and withhold its block. If no holder has that header
            // and nobody has its certificate, we go on without it.
            Err(Detour::Failed(stuck @ Error::Stuck { .. })) => {
                let fenced = self.fence(plan, plan.instruction(fence.clone()), |_, _| false).await?;
                let held = highest_proven(&[found, &fenced], |server| plan.holders().contains(&server));
                if held.as_ref().map(|it| it.position()) >= highest.map(|it| it.position()) {
                    return Err(stuck.into());
                }
                let now = self.fetch_header(plan, fence, &fenced, held.as_ref()).await?;
                (held, now)
            }
            Err(detour) => return Err(detour),
        };
        let last = highest.as_ref().map(|it| it.header.clone()).or_else(|| plan.passed_start());
        let last = last.unwrap_or_else(|| self.start_of_epoch(found));
        let successors = highest.as_ref().and_then(|it| named_by(&it.header, &now)).unwrap_or_default();
        // Both halves of a split have the same members.
        if let Some(later) = successors.first() {
            self.fence_successors(plan, fence, later).await?;
        }
        let ours = || Reservation {
            attempt: 0,
            is_firm: false,
            next: successors.first().cloned().unwrap_or_else(|| self.in_new_era(plan, fence, &now, &last)),
            last: last.clone(),
            position: highest.as_ref().map(|it| it.position()),
            may_lose_saves: plan.drops_an_epoch || witnesses(committee, &plan.survivors) == 0,
        };
        let mut chosen = plan.binding(&now).cloned().unwrap_or_else(ours);
        // A run that repeats the last attempt needs the same orders, whose signatures it may have already.
        chosen.attempt = reservations(&now).max_by_key(|taken| taken.rank()).map_or(0, |taken| {
            taken.attempt.saturating_add(u32::from(taken.successor() != chosen.successor()))
        });
        let announced = self.directory.announcements.get(&committee.ring).map(|it| &it.committee);
        if chosen.next.recovered_from.is_some()
            && !plan.drops_an_epoch
            && announced
                .is_some_and(|announced| announced.epoch > committee.epoch && *announced != chosen.next)
        {
            return Err(Error::BehindTheCatalog(committee.ring).into());
        }
        Ok(Proposal { reservation: chosen, seen: highest_firm(&now).cloned() })
    }

    /// Rule T1: the planned committee, as the one that goes on from `last` in an era that no other history has.
    fn in_new_era(&self, plan: &Recovery, fence: &ProvenOrder, now: &RingSurvey, last: &Header) -> Committee {
        let is_provisional = plan.next.is_provisional
            || plan.drops_an_epoch
            || witnesses(plan.found.committee(), &plan.survivors) == 0;
        let least = Committee { is_provisional, ..plan.next.recovering_from(last.hash()) };
        let in_era = |era| least.in_era(era);
        // A run that repeats the last attempt needs the same orders, whose signatures it may have already.
        let repeated = reservations(now).max_by_key(|taken| taken.rank()).map(|taken| &taken.next);
        if let Some(repeated) = repeated.filter(|it| **it == in_era(it.era)) {
            return repeated.clone();
        }
        let announced = self.directory.announcements.values().map(|it| &it.committee);
        let announced = announced.chain(self.directory.newest_committee(least.ring));
        let family = announced.filter(|it| it.ring.founded() == least.ring.founded());
        let seen = reservations(now).map(|taken| &taken.next).chain(family).map(|it| Era(it.era.0 + 1));
        // The date tells apart two recoveries that know nothing of each other. A fence's stays the same while it is valid.
        let minutes = fence.order.planned.since(self.directory.founding.time).as_secs() / 60;
        in_era(seen.fold(least.era.max(Era(minutes)), Era::max))
    }

    /// Rule F1. Sends an order that fences to every member, since one that is named as lost may be running. A member
    /// that `has_rival` does not count, and the step fails if it cannot do without those.
    async fn fence(
        &self,
        plan: &Recovery,
        instruction: Instruction,
        has_rival: impl Fn(&RingSurvey, ServerId) -> bool,
    ) -> Result<RingSurvey, Detour> {
        let (committee, holders) = (plan.found.committee(), plan.holders());
        let (members, asked) = (Vec::from_iter(committee.servers()), instruction.proven_order.clone());
        let has_obeyed = |now: &RingSurvey, server| {
            now.is(server, Activity::Fenced)
                && !has_rival(now, server)
                && asked.reservation().is_none_or(|ours| {
                    let mut taken = now.seats[&server].reservations.iter();
                    taken.any(|it| it.rank() == ours.rank() && it.is_firm >= ours.is_firm)
                })
        };
        let is_futile = |now: &RingSurvey| {
            let (rivals, rest): (Vec<_>, Vec<_>) =
                members.iter().partition(|server| has_rival(now, **server));
            rivals.len() > committee.faults() || !plan.are_enough(&rest)
        };
        let is_over =
            |now: &RingSurvey, done: &[ServerId]| is_futile(now) || plan.are_enough_to_fence(now, done);
        let what = "to be fenced (name with --lost any that is faulty)";
        let step = Step { instruction, awaited: &holders, others: &members, what };
        let now = self.repeat_in_epoch(plan, step, has_obeyed, is_over).await?;
        if is_futile(&now) { Err(Error::Rival(committee.ring).into()) } else { Ok(now) }
    }

    /// Step 3. Returns the holders' latest reports.
    async fn fetch_header(
        &self,
        plan: &Recovery,
        fence: &ProvenOrder,
        fenced: &RingSurvey,
        highest: Option<&Verified<Arc<QuorumCert>>>,
    ) -> Result<RingSurvey, Detour> {
        // An epoch that has prepared nothing builds on its handover, which perhaps only a leaver holds.
        let start = match plan.found.epoch_chain.since(Epoch(0)).last() {
            Some(EpochChange::Handover { certificate, .. }) => Some(certificate.header.height),
            _ => None,
        };
        if highest.is_none() && start.is_none() {
            return Ok(fenced.clone());
        }
        let holders = plan.holders();
        let holds = |now: &RingSurvey, server| {
            now.seats.get(&server).is_some_and(|seat| {
                let Some(highest) = highest else {
                    return seat.certificate.as_ref().map(|it| it.header.height) >= start;
                };
                held_by(now, seat, true).is_some_and(|lock| lock.position() >= highest.position())
                    && (highest.header.handover.is_none() || names(&highest.header, &seat.successors))
            })
        };
        let has_shown = |server: &ServerId| {
            let followed = plan.found.followed.get(server).map(|certificate| certificate.position());
            holds(fenced, *server)
                || holds(&plan.found, *server)
                || highest.is_some_and(|highest| followed >= Some(highest.position()))
        };
        let sources = self.directory.server_names(self.directory.servers.keys().copied().filter(has_shown));
        let what =
            format!("to fetch the highest header from {sources} (name with --lost any that is faulty)");
        let needed = holders.len().min(plan.found.committee().faults() + 1);
        let is_enough = |_: &RingSurvey, done: &[ServerId]| {
            done.iter().filter(|server| holders.contains(server)).count() >= needed
        };
        let instruction =
            Instruction { prepared: highest.map(|it| Arc::clone(it)), ..plan.instruction(fence.clone()) };
        let step = Step { instruction, awaited: &holders, others: &plan.running(), what: &what };
        let mut now = self.repeat_in_epoch(plan, step, holds, is_enough).await?;
        for (server, seat) in &fenced.seats {
            now.seats.entry(*server).or_insert_with(|| seat.clone());
        }
        Ok(now)
    }

    /// Rule F2. Someone may have the certificate of the handover that names this committee, so fence enough of its
    /// members that it can certify nothing more.
    async fn fence_successors(
        &self,
        plan: &Recovery,
        fence: &ProvenOrder,
        later: &Committee,
    ) -> Result<(), Detour> {
        let mut awaited = plan.survivors_in(later);
        let is_silent = |server: &ServerId| !plan.lost.contains(server) && !plan.answered.contains(server);
        awaited.extend(later.servers().filter(is_silent));
        let is_enough = |_: &RingSurvey, done: &[ServerId]| {
            awaited.iter().all(|server| done.contains(server)) || done.len() >= later.quorum()
        };
        let (others, what) =
            (Vec::from_iter(later.servers()), "to be fenced (name with --lost any that is faulty)");
        let step =
            Step { instruction: plan.instruction(fence.clone()), awaited: &awaited, others: &others, what };
        self.repeat_in_epoch(plan, step, |now, server| now.is(server, Activity::Fenced), is_enough)
            .await
            .map(drop)
    }

    /// Rule F4: one phase of Paxos. Its order may have taken hours to sign, so the members' reports are judged anew.
    ///
    /// ⚠ Any set of enough members will do. If one member's report could stop the step, a liar could hide a
    /// reservation whenever we choose, and show it here.
    async fn reserve(
        &self,
        plan: &Recovery,
        Proposal { reservation: ours, seen }: &Proposal,
        proven_order: ProvenOrder,
    ) -> Result<(), Detour> {
        let has_rival = |now: &RingSurvey, server| {
            let binds = |firm: &Reservation| {
                firm.is_firm
                    && firm.successor() != ours.successor()
                    && Some(firm.rank()) > seen.as_ref().map(Reservation::rank)
                    && !plan.outdates(now, firm)
            };
            let mut taken = now.seats.get(&server).into_iter().flat_map(|seat| &seat.reservations);
            taken.any(|taken| taken.rank() > ours.rank() || binds(taken))
        };
        let reserved = self.fence(plan, plan.instruction(proven_order.clone()), has_rival).await?;
        if plan.outdates(&reserved, ours) {
            return Err(Detour::Outdated);
        }
        if proven_order.reservation().is_some_and(|it| it.is_firm) {
            let followers = Vec::from_iter(self.directory.vouchers(plan.next.ring).flatten().copied());
            self.ask_each(&followers, &Question::Reserve(Box::new(proven_order))).await;
        }
        Ok(())
    }

    /// Sends the recovery order, until a quorum of the next committee has entered its epoch. If the order only
    /// completes a handover, that committee has yet to be recovered.
    async fn begin_epoch(
        &self,
        plan: &Recovery,
        Reservation { last, next, .. }: Reservation,
        proven_order: ProvenOrder,
    ) -> Result<(Recovered, Goal), Detour> {
        if next.recovered_from.is_none() {
            let (mut epoch_chain, recovery) = (plan.found.epoch_chain.clone(), Box::new(proven_order));
            let extended = epoch_chain.extend(&self.verifier, &[EpochChange::Recovery(recovery)]);
            extended.map_err(|why| Error::Signing(why.to_string()))?;
            return Err(Detour::Ended(epoch_chain));
        }
        let Recovery { found, survivors, absentees, answered, lost, .. } = plan;
        let members: Vec<_> = next.servers().collect();
        let follows = |now: &RingSurvey, server| {
            members.contains(&server) && now.seats.get(&server).is_some_and(|seat| seat.epoch >= next.epoch)
        };
        let is_enough = |_: &RingSurvey, entered: &[ServerId]| entered.len() >= next.quorum();
        // Whoever has a replica is told, since an earlier run may have fenced it.
        let others = [plan.running(), found.seats.keys().copied().collect()].concat();
        let (instruction, what) = (plan.instruction(proven_order), "to enter the new epoch");
        self.repeat_until(
            found,
            Step { instruction: instruction.clone(), awaited: &members, others: &others, what },
            follows,
            is_enough,
        )
        .await?;
        let is_joiner = |server: &ServerId| {
            answered.contains(server) && [survivors, absentees, lost].iter().all(|it| !it.contains(server))
        };
        let (joiners, means) =
            (next.servers().filter(is_joiner).collect(), Means::Recovery(next.epoch, instruction.into()));
        let goal = Goal { ring: next.ring, members, joiners, bytes: found.bytes(), means };
        Ok((Recovered { ring: next.ring, last, lacking: 0, is_provisional: next.is_provisional }, goal))
    }

    /// Shows the members that the fenced epoch has ended. Otherwise a liar could show that to the operator alone.
    async fn spread(
        &self,
        plan: &Recovery,
        epoch_chain: &EpochChain,
        fence: ProvenOrder,
    ) -> Result<(), Error> {
        let epoch_changes = epoch_chain.since(Epoch(0)).to_vec();
        // An order that we have just signed goes as such, and opens a replica at a joiner that has none.
        let instruction = match epoch_changes.last() {
            Some(EpochChange::Recovery(order)) => Instruction {
                epoch_changes: epoch_changes[..epoch_changes.len() - 1].to_vec(),
                ..plan.instruction(*order.clone())
            },
            _ => Instruction { epoch_changes, ..plan.instruction(fence) },
        };
        let follows = |now: &RingSurvey, server| {
            now.seats.get(&server).is_some_and(|seat| seat.epoch >= epoch_chain.committee().epoch)
        };
        let others = [plan.running(), plan.found.seats.keys().copied().collect()].concat();
        let what = "to complete a handover (name with --lost any that is faulty)";
        let step = Step { instruction, awaited: &plan.holders(), others: &others, what };
        self.repeat_until(&plan.found, step, follows, |_, done| plan.are_enough(done)).await.map(drop)
    }

    /// Rule F5: plans the recovery of each committee that has followed the fenced one by a handover.
    async fn plan_successors(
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

    /// As [`Self::repeat_until`], for a step that makes sense only while the fenced epoch has not ended.
    async fn repeat_in_epoch(
        &self,
        plan: &Recovery,
        step: Step<'_>,
        wanted: impl Fn(&RingSurvey, ServerId) -> bool,
        is_enough: impl Fn(&RingSurvey, &[ServerId]) -> bool,
    ) -> Result<RingSurvey, Detour> {
        let has_ended = |now: &RingSurvey| now.committee().epoch > plan.found.committee().epoch;
        let now = self
            .repeat_until(&plan.found, step, wanted, |now, done| has_ended(now) || is_enough(now, done))
            .await?;
        if has_ended(&now) { Err(Detour::Ended(now.epoch_chain)) } else { Ok(now) }
    }

    /// Repeats a step's instruction until the servers whose reports satisfy `wanted` are enough for `is_enough`.
    async fn repeat_until(
        &self,
        found: &RingSurvey,
        Step { instruction, awaited, others, what }: Step<'_>,
        wanted: impl Fn(&RingSurvey, ServerId) -> bool,
        is_enough: impl Fn(&RingSurvey, &[ServerId]) -> bool,
    ) -> Result<RingSurvey, Error> {
        let (started, mut reports) = (self.transport.now(), BTreeMap::new());
        let mut servers = Vec::from_iter(BTreeSet::from_iter(awaited.iter().chain(others).copied()));
        loop {
            reports.extend(self.instruct(&servers, &instruction).await?);
            servers.retain(|server| awaited.contains(server) || reports.contains_key(server));
            let now = self.combine_reports(found.epoch_chain.clone(), &reports);
            let (done, lagging): (Vec<_>, Vec<_>) = servers.iter().partition(|server| wanted(&now, **server));
            if is_enough(&now, &done) {
                return Ok(now);
            }
            if self.transport.now().since(started) > PATIENCE {
                return Err(Error::Stuck {
                    ring: instruction.ring,
                    what: format!("{} {what}", self.directory.server_names(lagging)),
                });
            }
            self.transport.pause(POLL).await;
        }
    }

    /// The header that the ring's newest epoch builds on.
    fn start_of_epoch(&self, ring: &RingSurvey) -> Header {
        ring.epoch_chain
            .since(Epoch(0))
            .last()
            .map(|epoch_change| epoch_change.last_header().clone())
            .unwrap_or_else(|| {
                let committee = Arc::clone(ring.epoch_chain.committee());
                let rules = Rules {
                    directory: Arc::clone(&self.directory),
                    committee,
                    verifier: self.verifier.clone(),
                };
                rules.genesis(Arc::new(MemoryNodes::default())).header
            })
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
