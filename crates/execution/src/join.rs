//! Changing a ring's members. Servers that have copied the ring's data take seats in it, under a proven order.
//!
//! Each joiner signs its own request, and the last joiner's request ends the epoch (rule M1). So the handover
//! cannot be proposed before all the joiners are ready.
//!
//! Rule M5: at most f members leave at once. A joiner trails the ring a little, so an honest signer of the last
//! blocks and receipts must stay, for the joiner to fetch them from.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::state::Note;
use keel_proof::{
    Committee, Epoch, Hash, Member, NextMember, OfferedKey, ProvenOrder, Refusal, Request, Time, View,
};

use crate::execution::{Execution, Step, require};

/// How long a joiner's request counts. A joiner asks every second, so one that has stopped asking may be down, or
/// behind again.
pub const READY_FOR: Duration = Duration::from_secs(5);

/// The note that a joiner has asked for its seat, while other joiners have not.
#[derive(BorshSerialize, BorshDeserialize)]
struct Ready {
    member: Member,
    time: Time,
}

impl Execution {
    pub(crate) fn join(
        &mut self,
        request: &Request,
        proven_order: &ProvenOrder,
        epoch: Epoch,
        offer: &OfferedKey,
    ) -> Step {
        let current = &*self.rules.committee;
        self.verify_proven_order(proven_order)?;
        let member_change = proven_order.member_change().ok_or(Refusal::Invalid)?;
        let joiner = if member_change.keeps_members() && proven_order.decision.is_none() {
            // Rule F8. Nobody joins, so a member asks for the seat that it has.
            *current.members.iter().find(|member| member.identity == request.author).ok_or(Refusal::Denied)?
        } else {
            let joiner = member_change.joiners().find(|joiner| joiner.identity == request.author);
            joiner.ok_or(Refusal::Denied)?.voting_with(self.possessed_key(request, offer)?)
        };
        // A server that has been removed may have been stolen, with an order for it still open.
        require(!self.state.is_revoked(&joiner.identity)?, Refusal::Denied)?;
        let time = self.time_for(proven_order);
        require(epoch == current.epoch && member_change.applies_to(current, time), Refusal::Outdated)?;
        require(member_change.leavers().count() <= current.faults(), Refusal::Invalid)?;
        // A policy lets the catalog move seats, and not add enough of them to outvote the members.
        let keeps_size = member_change.to.len() == current.members.len();
        require(keeps_size || proven_order.decision.is_none(), Refusal::Invalid)?;

        let mut members = Vec::new();
        for next_member in &member_change.to {
            match if next_member.server == joiner.server { Some(joiner) } else { self.ready(*next_member)? } {
                Some(member) => members.push(member),
                None => {
                    let ready = Ready { member: joiner, time: self.time };
                    return Ok(self.state.set_note(Note::Joiner(joiner.server), &ready)?);
                }
            }
        }
        let seated = Some(Hash::of("keel/seating/1", &self.parent));
        let mut next = Committee { seated, members, ..current.successor(self.view) };
        require(next.check_shape().is_ok(), Refusal::Invalid)?;

        // Pick the next epoch's first leader: the present leader if it stays, and otherwise the staying member that
        // is nearest the home site. A joiner would be a bad choice. It is the last to learn that the epoch has
        // begun, and would be deposed before its first block.
        let first_to_stay = next.members.iter().find(|member| current.member(member.server).is_ok());
        let staying_leader = next.member(current.leader(self.view).server).ok();
        let leader = staying_leader.or(first_to_stay).or(next.members.first()).ok_or(Refusal::Invalid)?;
        let mut views = (0..next.members.len() as u64).map(|ahead| View(self.view.0.saturating_add(ahead)));
        next.first_view = views.find(|view| next.leader(*view) == leader).unwrap_or(self.view);
        self.hand_over(vec![next], proven_order)
    }

    /// This server's entry in the next committee. `None` unless the server is a member already, or has lately asked
    /// to join.
    fn ready(&self, next_member: NextMember) -> Step<Option<Member>> {
        if let Ok(member) = self.rules.committee.member(next_member.server) {
            return Ok(Some(*member));
        }
        let ready = self.state.note::<Ready>(Note::Joiner(next_member.server))?;
        // A note from before the ring's time fell back (rule H5) may be of any age.
        let recent =
            ready.filter(|ready| ready.time <= self.time && self.time.since(ready.time) <= READY_FOR);
        Ok(recent
            .map(|ready| ready.member)
            .filter(|member| *member == next_member.voting_with(member.voting)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These bytes are in the Merkle map. If they change, two versions of Keel compute different roots.
    #[test]
    fn the_bytes_of_a_ready_joiner() {
        let bytes = [&[0; 70][..], &1u64.to_le_bytes()].concat();
        assert_eq!(borsh::from_slice::<Ready>(&bytes).unwrap().time, Time(1));
    }
}
