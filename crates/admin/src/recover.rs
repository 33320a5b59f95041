//! Recovery: bringing back a ring that has no quorum.
//!
//! 1. Fence the survivors (rules F1 and F2), so that nothing more can be saved in this epoch.
//! 2. Choose the highest held lock that any of them proves (rule F3). A saved update has 2f+1 signers, and each of
//!    them holds the update's header or a later one. So if one honest signer survives, nothing saved is lost.
//! 3. Wait until f+1 survivors hold the chosen header, since the one that showed it may be a liar.
//! 4. Only then sign the order that names that header and the next members.
//!
//! A member that has lost its key may still hold the highest header, so it takes part in every step. But it may
//! have forgotten a vote, so it does not count as a surviving signer.
//!
//! Rule F4: an epoch must have only one successor, or clients would follow different chains for ever. So a recovery
//! order that was signed before is used again. And a recovery that goes on from a handover skips the epoch that the
//! handover named.
//!
//! Rule F5: if the chosen header is a split, some client or server may be in both halves already. So the first
//! order only completes that split, and each half is then recovered as a ring that has certified nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keel_execution::Rules;
use keel_proof::map::MemoryNodes;
use keel_proof::{
    Command, Committee, Epoch, Hash, Header, Member, ProvenOrder, PublicKey, QuorumCert, RingId, ServerId,
};
use keel_proof::{EpochChange, Verified, View};
use keel_wire::admin::{Activity, Instruction};

use crate::moves::{Goal, Means};
use crate::plan::Planner;
use crate::{Authority, Error, Operator, Progress, RingSurvey, Survey, Transport, Watched};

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
    /// The servers that are copying the ring's data to join it, which a handover may have named as members.
    pub joiners: Vec<ServerId>,
    /// The missing members that keep their seats, because no other server can take those seats and the ring must
    /// not shrink.
    pub absentees: Vec<ServerId>,
    /// The committee that the recovery will name.
    pub next: Committee,
}

/// A ring that saves again.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub ring: RingId,
    /// The header that the ring goes on from. For a child ring that had certified nothing, it is the parent's header.
    pub last: Header,
}

/// The header that a fenced epoch ends in.
struct Chosen {
    last: Header,
    /// The committees that the header names, if it is a handover of that epoch.
    successors: Vec<Committee>,
}

/// How a fenced epoch ended.
enum Ended {
    Recovered(Box<Header>, Goal),
    /// The epoch ended in a split, and both halves still have to be recovered.
    Split(Vec<Recovery>),
}

impl Recovery {
    /// How many signers of any saved update are certain to be among the survivors. Nothing is lost if one of those
    /// is honest. If this is 0, the latest saves may have been known only to the lost members.
    pub fn witnesses(&self) -> usize {
        let committee = self.found.committee();
        // The fence waits for no more than a quorum.
        self.survivors.len().min(committee.quorum()).saturating_sub(committee.faults())
    }

    /// The members that the ring's data is taken from.
    pub fn holders(&self) -> Vec<ServerId> {
        [&self.survivors[..], &self.keyless].concat()
    }

    /// The highest header found so far. Fencing may find a higher one.
    pub fn highest(&self) -> Option<Header> {
        let held = highest_held(&self.found, &self.holders()).map(|lock| lock.header.clone());
        held.or_else(|| self.found.certificate().map(|certificate| certificate.header.clone()))
    }
}

/// The highest header of the newest epoch that any of these servers holds and proves to be prepared. A member that
/// has lost its log but not its state has no held lock, so its certificate counts too.
fn highest_held(ring: &RingSurvey, among: &[ServerId]) -> Option<Verified<Arc<QuorumCert>>> {
    let seats = among.iter().filter_map(|server| ring.seats.get(server));
    let headers = seats.flat_map(|seat| {
        [seat.held_lock.clone(), seat.certificate.as_ref().map(|certificate| certificate.as_quorum())]
    });
    headers
        .flatten()
        .filter(|quorum| quorum.header.epoch == ring.committee().epoch)
        .max_by_key(|quorum| quorum.position())
}

impl<T: Transport> Operator<T> {
    /// Plans the recovery of every ring that has stopped saving, or that has no quorum without the servers in
    /// `lost`. This changes nothing.
    pub async fn plan_recovery(
        &self,
        first: &Survey,
        lost: &[ServerId],
    ) -> BTreeMap<RingId, Result<Recovery, Error>> {
        let needs_the_lost = |ring: &RingSurvey| {
            let committee = ring.committee();
            let left = committee
                .servers()
                .filter(|server| !lost.contains(server) && first.voting.contains_key(server));
            committee.servers().any(|server| lost.contains(&server)) && left.count() < committee.quorum()
        };
        let others = first.rings.iter().filter(|(_, ring)| !needs_the_lost(ring)).map(|(id, _)| *id);
        let Watched { survey, stopped, .. } = self.watch(first, &Vec::from_iter(others), lost).await;
        let mut planner = Planner::new(&self.directory, &survey, lost);
        let due = survey.rings.iter().filter(|(id, ring)| stopped.contains_key(id) || needs_the_lost(ring));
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
        let (ring, keyless) = (old.ring, found.keyless(lost));
        let survivors = [found.survivors(lost), survey.unaware_members(found, lost)].concat();
        let silent: Vec<_> = old
            .servers()
            .filter(|server| !lost.contains(server) && !survey.voting.contains_key(server))
            .collect();
        if survivors.len() < old.quorum() && !silent.is_empty() {
            return Err(Error::Unaccounted { ring, silent: self.directory.server_names(silent) });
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
        let is_joining = |server: &ServerId| {
            old.member(*server).is_err() && !lost.contains(server) && !found.is(*server, Activity::Retired)
        };
        let joiners = found.seats.keys().copied().filter(is_joining).collect();
        Ok(Recovery { found: found.clone(), survivors, keyless, joiners, absentees, next })
    }

    /// Runs until the rings save again and their new members have all their content. One ring's failure does not
    /// hold up the others. A ring that turns out to be splitting gives one result for each half.
    pub async fn recover(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
        progress: impl FnMut(&[Progress]),
    ) -> Result<Vec<Result<Recovered, Error>>, Error> {
        let (mut plans, mut results, mut goals) = (plans.to_vec(), Vec::new(), Vec::new());
        while !plans.is_empty() {
            for ended in self.end_epochs(authority, &std::mem::take(&mut plans)).await? {
                match ended {
                    Ok(Ended::Recovered(last, goal)) => {
                        results.push(Ok(Recovered { ring: goal.ring, last: *last }));
                        goals.push(goal);
                    }
                    Ok(Ended::Split(halves)) => plans.extend(halves),
                    Err(error) => results.push(Err(error)),
                }
            }
        }
        if !goals.is_empty() {
            self.drive_to_goals(&goals, progress).await?;
        }
        Ok(results)
    }

    /// Steps 1 to 4, for all the rings at once, so that the administrators sign only twice.
    async fn end_epochs(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
    ) -> Result<Vec<Result<Ended, Error>>, Error> {
        let fence =
            |plan: &Recovery| Command::Fence { ring: plan.next.ring, epoch: plan.found.committee().epoch };
        let fences = self.proven_orders(authority, plans.iter().map(fence))?;
        let headers =
            join_all(plans.iter().zip(fences).map(|(plan, fence)| self.choose_header(plan, fence))).await;

        let mut signed: Vec<_> =
            authority.recoveries().into_iter().flat_map(|order| self.proven_order(order)).collect();
        let chosen =
            plans.iter().zip(&headers).filter(|(plan, _)| epoch_changes_for(plan, &signed).is_empty());
        let commands: Vec<_> =
            chosen.flat_map(|(plan, last)| last.iter().flat_map(|header| commands(plan, header))).collect();
        signed.extend(self.proven_orders(authority, commands)?);

        let end = async |(plan, header): (&Recovery, Result<Chosen, Error>)| {
            header?;
            let mut proven_orders = epoch_changes_for(plan, &signed);
            if EpochChange::Recovery(Box::new(proven_orders[0].clone())).child_ring().is_some() {
                self.complete_split(plan, proven_orders.remove(0)).await
            } else {
                self.begin_epoch(plan, proven_orders).await
            }
        };
        Ok(join_all(plans.iter().zip(headers).map(end)).await)
    }

    /// Steps 1 to 3.
    async fn choose_header(&self, plan: &Recovery, proven_order: ProvenOrder) -> Result<Chosen, Error> {
        let (Recovery { found, survivors, .. }, holders) = (plan, &plan.holders());
        let committee @ &Committee { ring, epoch, .. } = found.committee();
        let mut instruction =
            Instruction { ring, proven_order, epoch_changes: found.epoch_changes(), prepared: None };
        let is_fenced =
            |now: &RingSurvey, server| now.is(server, Activity::Fenced) && now.committee().epoch == epoch;
        // Any 2f+1 survivors include an honest signer of every saved update. So we need not wait for more, and a
        // liar among the rest cannot hold this up.
        let is_enough = |fenced: &[ServerId]| {
            fenced.len() == holders.len()
                || fenced.iter().filter(|server| survivors.contains(server)).count() >= committee.quorum()
        };
        let what = "to be fenced (name with --lost any that is faulty)";
        let fenced = self.repeat_until(found, holders, &instruction, what, is_fenced, is_enough).await?;

        let Some(highest) = highest_held(&fenced, holders) else {
            return Ok(Chosen { last: self.start_of_epoch(found), successors: Vec::new() });
        };
        // Rule F2. Someone may have this handover's certificate, so fence everyone who could be part of a quorum in
        // the next epoch.
        if highest.header.handover.is_some() {
            let everyone = [&holders[..], &plan.joiners].concat();
            self.repeat_until(found, &everyone, &instruction, what, is_fenced, |done| done == everyone)
                .await?;
        }
        instruction.prepared = Some(Arc::clone(&highest));
        let are_named = |successors: &[Committee]| {
            highest.header.handover
                == (!successors.is_empty()).then(|| Header::digest_of_successors(successors))
        };
        let holds = |now: &RingSurvey, server| {
            highest_held(now, &[server]).is_some_and(|lock| lock.position() >= highest.position())
                && (highest.header.handover.is_none() || are_named(&now.seats[&server].successors))
        };
        let sources =
            self.directory.server_names(holders.iter().copied().filter(|server| holds(&fenced, *server)));
        let what =
            format!("to fetch the highest header from {sources} (name with --lost any that is faulty)");
        let needed = holders.len().min(committee.faults() + 1);
        let held = self
            .repeat_until(found, holders, &instruction, &what, holds, |done| done.len() >= needed)
            .await?;
        let successors =
            held.seats.into_values().map(|seat| seat.successors).find(|committees| are_named(committees));
        Ok(Chosen { last: highest.header.clone(), successors: successors.unwrap_or_default() })
    }

    /// Rule F5: completes the split. Returns a plan for each half, with the members that were planned for the whole
    /// ring.
    async fn complete_split(&self, plan: &Recovery, proven_order: ProvenOrder) -> Result<Ended, Error> {
        let (Recovery { found, next, .. }, holders) = (plan, plan.holders());
        let child_ring = next.ring.child_ring(&next.range);
        let instruction = Instruction {
            ring: next.ring,
            proven_order,
            epoch_changes: found.epoch_changes(),
            prepared: None,
        };
        let follows =
            |now: &RingSurvey, server| now.seats.get(&server).is_some_and(|seat| seat.epoch >= next.epoch);
        let what = "to complete a split (name with --lost any that is faulty)";
        self.repeat_until(found, &holders, &instruction, what, follows, |done| done == holders).await?;
        let mut survey = self.survey().await;
        let half = |ring| {
            let found =
                survey.rings.remove(&ring).filter(|surveyed| surveyed.committee().epoch == next.epoch);
            let found =
                found.ok_or_else(|| Error::Stuck { ring, what: "its members to report a split".into() })?;
            let (members, appointment) = (next.members.clone(), next.appointment);
            let next = Committee { members, appointment, ..found.committee().successor(next.first_view) };
            Ok(Recovery { found, next, ..plan.clone() })
        };
        [next.ring, child_ring].into_iter().map(half).collect::<Result<_, _>>().map(Ended::Split)
    }

    /// Sends the signed recovery order, until a quorum of the next committee has entered its epoch.
    async fn begin_epoch(
        &self,
        plan: &Recovery,
        mut proven_orders: Vec<ProvenOrder>,
    ) -> Result<Ended, Error> {
        let Recovery { found, survivors, absentees, .. } = plan;
        let proven_order = proven_orders.pop().expect("it has been signed");
        let Command::Recover { last, next } = proven_order.order.command.clone() else {
            unreachable!("it is a recovery")
        };
        let mut epoch_changes = found.epoch_changes();
        epoch_changes
            .extend(proven_orders.into_iter().map(|skipped| EpochChange::Recovery(Box::new(skipped))));
        let instruction = Instruction { ring: next.ring, proven_order, epoch_changes, prepared: None };

        let members: Vec<_> = next.servers().collect();
        let mut told = members.clone();
        told.extend(plan.holders().iter().filter(|server| !members.contains(server)));
        let follows = |now: &RingSurvey, server| {
            members.contains(&server) && now.seats.get(&server).is_some_and(|seat| seat.epoch >= next.epoch)
        };
        let is_enough = |entered: &[ServerId]| entered.len() >= next.quorum();
        self.repeat_until(found, &told, &instruction, "to enter the new epoch", follows, is_enough).await?;
        let joiners = next
            .servers()
            .filter(|server| !survivors.contains(server) && !absentees.contains(server))
            .collect();
        let means = Means::Recovery(next.epoch);
        Ok(Ended::Recovered(last, Goal { ring: next.ring, members, joiners, bytes: found.bytes(), means }))
    }

    /// Repeats an instruction until the servers whose reports satisfy `wanted` are enough for `is_enough`. `what`
    /// describes the wait in an error.
    async fn repeat_until(
        &self,
        found: &RingSurvey,
        servers: &[ServerId],
        instruction: &Instruction,
        what: &str,
        wanted: impl Fn(&RingSurvey, ServerId) -> bool,
        is_enough: impl Fn(&[ServerId]) -> bool,
    ) -> Result<RingSurvey, Error> {
        let (started, mut reports) = (self.transport.now(), BTreeMap::new());
        loop {
            reports.extend(self.instruct(servers, instruction).await?);
            let now = self.combine_reports(found.epoch_chain.clone(), &reports);
            let (done, lagging): (Vec<_>, Vec<_>) = servers.iter().partition(|server| wanted(&now, **server));
            if is_enough(&done) {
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

/// The commands that take a ring from its fenced epoch to its next members.
///
/// If `last` is a handover, someone may have its certificate, and so be in the next epoch already. The first
/// command then gives that epoch to members that do not exist, and a second command ends it. Everyone can follow
/// the second, whether or not they saw the handover (rule F4). If `last` is a split, one command completes that
/// split (rule F5).
fn commands(plan: &Recovery, Chosen { last, successors }: &Chosen) -> Vec<Command> {
    if let [lower, _] = &successors[..] {
        return vec![Command::Recover { last: Box::new(last.clone()), next: Box::new(lower.clone()) }];
    }
    let mut epochs = vec![Committee { recovered_from: Some(last.hash()), ..plan.next.clone() }];
    if last.handover.is_some() && last.epoch == plan.found.committee().epoch {
        epochs.push(Committee { epoch: plan.next.epoch.next(), ..epochs[0].clone() });
        epochs[0].members.iter_mut().zip(0..).for_each(|(member, nth)| *member = nobody(*member, nth));
    }
    epochs
        .into_iter()
        .map(|next| Command::Recover { last: Box::new(last.clone()), next: Box::new(next) })
        .collect()
}

/// A member whose key nobody has.
fn nobody(member: Member, nth: u32) -> Member {
    let key = PublicKey(Hash::of("keel/nobody/1", &nth).0);
    Member { server: ServerId(u32::MAX - nth), identity: key, voting: key, ..member }
}

/// The signed orders that continue the plan's ring from its fenced epoch, in sequence.
fn epoch_changes_for(plan: &Recovery, signed: &[ProvenOrder]) -> Vec<ProvenOrder> {
    let beginning = |epoch: Epoch| {
        signed.iter().find(|proven_order| {
            matches!(&proven_order.order.command, Command::Recover { next, .. } if (next.ring, next.epoch) == (plan.next.ring, epoch))
        })
    };
    [plan.next.epoch, plan.next.epoch.next()].into_iter().map_while(beginning).cloned().collect()
}
