//! The steps that bind the members: the fence (rule F1), and the two reservations (rule F4).

use keel_proof::{ProvenOrder, Reservation, ServerId};
use keel_wire::admin::{Activity, Instruction};

use super::step::Step;
use super::{Detour, Proposal, Recovery};
use crate::{Error, Operator, Question, RingSurvey, Transport};

impl<T: Transport> Operator<T> {
    /// Rule F1. Sends an order that fences to every member, since one that is named as lost may be running. A member
    /// that `has_rival` does not count, and the step fails if it cannot do without those.
    pub(super) async fn fence(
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

    /// Rule F4: one phase of Paxos. Its order may have taken hours to sign, so the members' reports are judged anew.
    ///
    /// ⚠ Any set of enough members will do. If one member's report could stop the step, a liar could hide a
    /// reservation whenever we choose, and show it here.
    pub(super) async fn reserve(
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
}
