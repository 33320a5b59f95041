//! Telling the servers how the fenced epoch has ended.

use keel_proof::{Epoch, EpochChain, EpochChange, ProvenOrder, Reservation, ServerId};
use keel_wire::admin::Instruction;

use super::step::Step;
use super::{Detour, Recovered, Recovery};
use crate::moves::{Goal, Means};
use crate::{Error, Operator, RingSurvey, Transport};

impl<T: Transport> Operator<T> {
    /// Sends the recovery order, until a quorum of the next committee has entered its epoch. If the order only
    /// completes a handover, that committee has yet to be recovered.
    pub(super) async fn begin_epoch(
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
    pub(super) async fn spread(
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
}
