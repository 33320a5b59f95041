//! Rule E6: what a handover may change, and on whose order.
//!
//! ⚠ An attacker with 2f+1 keys of a ring can certify any handover. So by themselves the members change only their
//! voting keys. Seats, ranges, administrators, the level and the anchor concern other rings' servers too.

use crate::{
    Command, Committee, Invalid, Member, MemberChange, NextMember, Order, ProvenOrder, Ruleset, Verifier,
};

const UNORDERED_LEVEL: &str = "no order raises a handover's level";

impl Verifier {
    /// Checks that these committees may follow `current` in a handover that carries this order.
    pub(crate) fn handover(
        &self,
        current: &Committee,
        successors: &[Committee],
        order: Option<&ProvenOrder>,
    ) -> Result<(), Invalid> {
        match (successors, order) {
            ([next], _) if (next.cluster, &next.range) == (current.cluster, &current.range) => {
                if current.ruleset == Ruleset::V0 {
                    require(next.ruleset <= Ruleset::FIRST_LEVEL, UNORDERED_LEVEL)?;
                    return require(order.is_none(), "under the first rules, only a split carries its order");
                }
                self.whole_ring(current, next, order)
            }
            ([_, upper], Some(order)) => {
                let command = self.order_for(current, order)?.into_inner();
                let is_ordered = matches!(command, Command::Split(split) if split.is_for(current));
                require(is_ordered, "the administrators did not order this split")?;
                let halves = current.halves(&upper.range.start, upper.first_view);
                require(halves.is_some_and(|it| it == successors), "a split's halves do not make up its ring")
            }
            _ => Err(Invalid::Malformed(
                "a handover must keep its ring's range, unless the administrators order a split",
            )),
        }
    }

    fn whole_ring(
        &self,
        current: &Committee,
        next: &Committee,
        order: Option<&ProvenOrder>,
    ) -> Result<(), Invalid> {
        let mut has_its_seats =
            next.next_members() == current.next_members() && next.seating() == current.seating();
        let (mut appointment, mut anchor) = (current.appointment, current.anchor);
        let mut level = current.ruleset.max(Ruleset::FIRST_LEVEL);
        let all = order.map_or_else(Vec::new, ProvenOrder::with_its_rotations);
        if let (Some(order), (Some(lost), rotations)) = (order, Order::split_off_lost(&all)) {
            require(order.founding_summary.cluster() == current.cluster, "the order is of another cluster")?;
            require(order.decision.is_none(), "no policy appoints administrators")?;
            self.repetition(current, &order.founding_summary.administrators, lost, rotations)?;
            appointment = Some(order.order.digest());
        } else if let Some(order) = order {
            match self.order_for(current, order)?.into_inner() {
                Command::ChangeMembers(change) => {
                    // A policy lets the catalog move seats, and not add enough of them to outvote the members.
                    let may_resize = order.decision.is_none() || next.members.len() == current.members.len();
                    has_its_seats = may_resize && seats(change, current, next);
                }
                Command::MoveAnchor(_) => anchor = Some(order.anchor_after(current)?),
                Command::RaiseLevel(ordered) => {
                    require(*ordered == current.ruleset.next() && *ordered == next.ruleset, UNORDERED_LEVEL)?;
                    level = *ordered;
                }
                _ => {
                    let founders = &order.founding_summary.administrators;
                    self.rotations(current.cluster, founders, current.appointment, &all)?;
                    appointment = Some(order.order.digest());
                }
            }
        }
        require(next.ruleset <= level, UNORDERED_LEVEL)?;
        require(has_its_seats, "no order gives a handover's members their seats")?;
        require(next.appointment == appointment, "no order appoints a handover's administrators")?;
        require(next.anchor == anchor, "nothing proves a handover's anchor")
    }
}

/// Whether this order leads from one committee's seats to the other's. A member that stays keeps its site and identity.
fn seats(change: &MemberChange, current: &Committee, next: &Committee) -> bool {
    let seat = |to: &NextMember| current.member(to.server).map_or(*to, |it: &Member| (*it).into());
    change.is_for(current) && change.to.iter().map(seat).eq(next.next_members())
}

fn require(holds: bool, flaw: &'static str) -> Result<(), Invalid> {
    holds.then_some(()).ok_or(Invalid::Malformed(flaw))
}
