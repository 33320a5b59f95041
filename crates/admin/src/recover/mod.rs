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
//! have forgotten a vote, so it does not count as a surviving signer. Nor does one that has its votes, and has lost
//! what it voted for.
//!
//! Rule F5: if the chosen header is a handover, someone may have its certificate, and the next epoch may have saved.
//! So the order only completes that handover, and each committee that it names is then recovered in its turn.

mod choose;
mod content;
mod deliver;
mod fence;
mod lapse;
mod layout;
mod losses;
mod plan;
mod recovery;
mod shown;
mod step;

use futures_util::future::join_all;
use keel_proof::{Command, EpochChain, Header, ProvenOrder, Refusal, Reservation, RingId};

use crate::moves::Goal;
use crate::{Authority, Error, Operator, Progress, Transport};
pub use content::Joiners;
pub use recovery::{Bytes, Recovery};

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

impl<T: Transport> Operator<T> {
    /// Runs until the rings save again and their new members have all their content. One ring's failure does not
    /// hold up the others. A ring that turns out to be splitting gives one result for each half.
    ///
    /// ⚠ Call [`Self::await_lapse`] first, unless the missing servers' machines have been powered off.
    pub async fn recover(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
        progress: impl FnMut(&[Progress]),
    ) -> Result<Vec<Result<Recovered, Error>>, Error> {
        let mut joiners = Joiners::default();
        let mut results = self.seat_successors(authority, plans, &mut joiners).await?;
        // The rings must not wait for all their content before they reopen.
        if results.iter().flatten().any(|recovered| recovered.is_provisional) {
            self.reconcile(authority, &[]).await?;
        }
        let may_lose_saves = plans.iter().any(|plan| plan.witnesses() == 0);
        let is_excused = |ring| may_lose_saves || joiners.warned.contains(&ring);
        let lacking = self.await_content(authority, &joiners.goals, is_excused, progress).await?;
        for recovered in results.iter_mut().flatten() {
            recovered.lacking = lacking.get(&recovered.ring).copied().unwrap_or(0);
        }
        Ok(results)
    }

    /// The first part of [`Self::recover`], which ends once the rings have quorums. The caller then [reconciles](Self::reconcile)
    /// them, and [waits](Self::finish_recoveries) for the `joiners`.
    pub async fn seat_successors(
        &self,
        authority: &dyn Authority,
        plans: &[Recovery],
        joiners: &mut Joiners,
    ) -> Result<Vec<Result<Recovered, Error>>, Error> {
        let (mut due, mut results, mut goals) = (plans.to_vec(), Vec::new(), Vec::new());
        self.hand_out_layout(authority, plans).await?;
        while !due.is_empty() {
            let plans = std::mem::take(&mut due);
            let endings = self.end_epochs(authority, &plans).await?;
            let has_failed = endings.iter().any(|ended| matches!(ended, Err(Detour::Failed(_))));
            let after = if has_failed { Some(self.survey().await) } else { None };
            for (plan, ended) in plans.iter().zip(endings) {
                match ended {
                    // Its parent has taken its keys back.
                    Err(_) if after.as_ref().is_some_and(|it| it.has_displaced(plan.found.committee())) => {}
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
        let quorums = Vec::from_iter(goals.iter().map(|goal| Goal { joiners: Vec::new(), ..goal.clone() }));
        joiners.goals.extend(goals);
        joiners.warned.extend(plans.iter().filter(|it| it.bytes() == Bytes::Unproven).map(|it| it.next.ring));
        let is_provisional = results.iter().flatten().any(|recovered| recovered.is_provisional);
        match self.drive_to_goals(authority, &quorums, |_| {}).await {
            // The catalog takes no announcement of a ring that it has lost. The reconciliation restores and announces it.
            Err(Error::Catalog(keel_client::Error::Refused(Refusal::Invalid))) if is_provisional => {}
            driven => driven?,
        }
        let changes_administrators = |plan: &Recovery| {
            plan.next.ring == RingId::CATALOG && plan.next.appointment != plan.found.committee().appointment
        };
        if plans.iter().any(changes_administrators) && quorums.iter().any(|it| it.ring == RingId::CATALOG) {
            self.restore_administrators().await?;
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
}
