//! The plan for one ring, and what follows from it: who must take part, and which saves are safe.

use keel_proof::{Committee, Header, Height, Member, ProvenOrder, Reservation, RingId, ServerId, Time};
use keel_wire::admin::{Activity, Instruction};

use super::shown::{
    fenced_members, has_lost_state, held_by, highest_firm, highest_proven, lost_predecessor, named_by,
};
use crate::{Error, RingSurvey};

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
    /// The new members whose disks hang or lack room. No other server can take their seats.
    pub unfit: Vec<ServerId>,
    /// Whether the catalog knows of a later epoch than any server that answers, so that its saves are dropped (rule F6).
    pub drops_an_epoch: bool,
    /// The committee that the recovery will name.
    pub next: Committee,
}

/// What shows that the members which are left have the bytes of the versions that they keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bytes {
    /// f+1 survivors lacked none when they last looked.
    Counted,
    /// Too few members have looked since they started. But enough have always had their seats and keys, and so their receipts' bytes.
    Presumed,
    Unproven,
}

impl Recovery {
    /// Rule F3. A member takes its seat, or a new key, with the ring's state. It may fetch the content for days after that.
    pub fn bytes(&self) -> Bytes {
        let (committee, seats) = (self.found.committee(), &self.found.seats);
        let has_all = |server: &ServerId| {
            let counted = seats.get(server).and_then(|seat| seat.inventory);
            counted.is_some_and(|it| it.lacking == 0 && it.epoch == committee.epoch)
        };
        let is_presumed = |server: &ServerId| {
            let named = committee.member(*server).ok();
            self.found.epoch_chain.committees().iter().all(|it| it.member(*server).ok() == named)
                && seats.get(server).is_none_or(|seat| seat.activity == Activity::CatchingUp)
        };
        // ⚠ One count is not enough, since it says nothing of later saves. Among f+1 members, one gave a receipt for each.
        let (counted, others): (Vec<_>, Vec<_>) = self.survivors.iter().copied().partition(has_all);
        if committee.ring == RingId::CATALOG || self.highest().is_none() || counted.len() > committee.faults()
        {
            Bytes::Counted
        } else if counted.len() + others.into_iter().filter(is_presumed).count() > committee.faults() {
            Bytes::Presumed
        } else {
            Bytes::Unproven
        }
    }

    /// How many signers of any saved update are certain to be among the survivors, and to hold it still. Nothing is lost
    /// if one of those is honest. If this is 0, the latest saves may have been known only to the lost members.
    pub fn witnesses(&self) -> usize {
        let later = self.successors().iter().map(|later| witnesses(later, &self.survivors_in(later)));
        later.fold(self.witnesses_by(&self.found), usize::min)
    }

    /// [`Self::witnesses`] in the fenced epoch alone, without those that these later reports rule out.
    pub(super) fn witnesses_by(&self, now: &RingSurvey) -> usize {
        let mut all = self.found.clone();
        all.seats.extend(now.seats.clone());
        // An epoch in which nobody has voted still builds on the saves before it.
        let start = all.epoch_changes().last().map(|it| it.last_header().height).unwrap_or_default();
        let is_shown = self.survivors.iter().all(|server| all.seats.contains_key(server));
        let has_no_state =
            is_shown && all.followed.is_empty() && all.certificate().is_none() && self.highest().is_none();
        if self.drops_an_epoch || has_no_state && start > Height(0) {
            return 0;
        }
        if is_shown && lost_predecessor(&all).is_some() {
            return 0;
        }
        let is_witness = |server: &ServerId| {
            let key_in = |ring: &RingSurvey| Some(ring.seats.get(server)?.voting);
            let named = all.committee().member(*server).ok().map(|member| member.voting);
            let has_lost_key = key_in(&self.found) == named && key_in(&all) != named;
            !has_lost_key && !has_lost_state(&all, &self.lost, *server)
        };
        witnesses(all.committee(), &Vec::from_iter(self.survivors.iter().copied().filter(is_witness)))
    }

    /// Whether these later reports leave no witness. That is an error unless the plan, to which the operator agreed, said so.
    pub(super) fn may_lose_saves(&self, now: &RingSurvey) -> Result<bool, Error> {
        match self.witnesses_by(now) {
            0 if self.witnesses() > 0 => Err(Error::FewerWitnesses(self.next.ring)),
            left => Ok(left == 0),
        }
    }

    /// The survivors that may have signed saves which they have lost since, and which nobody else shows.
    pub fn stateless(&self) -> Vec<ServerId> {
        let has_lost = |server: &ServerId| has_lost_state(&self.found, &self.lost, *server);
        self.survivors.iter().copied().filter(has_lost).collect()
    }

    /// The time of the highest header that a member holds in a sound state. If there is no witness, every later save is at
    /// risk, since a follower seldom has the bytes.
    pub fn held_until(&self) -> Option<Time> {
        let seats = self.holders().into_iter().filter_map(|server| self.found.seats.get(&server));
        let held = seats.filter(|seat| seat.lost.is_none()).filter_map(|seat| {
            held_by(&self.found, seat, true).or(seat.certificate.as_ref().map(|it| it.as_quorum()))
        });
        held.max_by_key(|it| (it.header.epoch, it.position())).map(|it| it.header.time)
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
    pub(super) fn passed_start(&self) -> Option<Header> {
        let RingSurvey { epoch_chain, seats, .. } = &self.found;
        let shown = seats.iter().filter(|(server, _)| !self.lost.contains(server));
        let (passed, others): (Vec<_>, Vec<_>) = (shown
            .filter_map(|(_, seat)| Some(&seat.certificate.as_ref()?.header)))
        .partition(|it| it.range == self.next.range && epoch_chain.has_lost(it.epoch, it.height));
        let is_credible = passed.len() > self.found.committee().faults() || others.is_empty();
        passed.into_iter().max_by_key(|it| (it.epoch, it.height)).filter(|_| is_credible).cloned()
    }

    /// The committees that the highest header names, if it is a handover.
    pub(super) fn successors(&self) -> &[Committee] {
        let highest = highest_proven(&[&self.found], |_| true);
        highest.and_then(|highest| named_by(&highest.header, &self.found)).unwrap_or_default()
    }

    /// The members of a handover's committee that answered, and have the keys that it names.
    pub(super) fn survivors_in(&self, later: &Committee) -> Vec<ServerId> {
        let has_key = |Member { server, voting, .. }: &&Member| {
            self.survivors.contains(server)
                || !self.lost.contains(server)
                    && self.found.seats.get(server).is_some_and(|seat| seat.voting == *voting)
        };
        later.members.iter().filter(has_key).map(|member| member.server).collect()
    }

    /// Whether these are all the holders, or a quorum of survivors. Any 2f+1 survivors include an honest signer of
    /// every saved update. So we need not wait for more, and a liar among the rest cannot hold us up.
    pub(super) fn are_enough(&self, done: &[ServerId]) -> bool {
        self.holders().iter().all(|server| done.contains(server))
            || done.iter().filter(|server| self.survivors.contains(server)).count()
                >= self.found.committee().quorum()
    }

    /// Rule F1: whether the fence may stop at these members. A survivor that has lost its key since the plan was
    /// made may have forgotten a vote or a reservation, so it is no part of a quorum.
    pub(super) fn are_enough_to_fence(&self, now: &RingSurvey, done: &[ServerId]) -> bool {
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
    pub(super) fn binding<'a>(&self, now: &'a RingSurvey) -> Option<&'a Reservation> {
        highest_firm(now).filter(|firm| !self.outdates(now, firm))
    }

    /// Whether these reports show that going on from this reservation would drop saves. If enough members had
    /// survived when it was made, a header that is only prepared was never saved.
    pub(super) fn outdates(&self, now: &RingSurvey, reservation: &Reservation) -> bool {
        let counts = |server| reservation.may_lose_saves && self.holders().contains(&server);
        highest_proven(&[&self.found, now], counts).is_some_and(|highest| {
            Some(highest.position()) > reservation.position && highest.header != reservation.last
        })
    }

    pub(super) fn instruction(&self, proven_order: ProvenOrder) -> Instruction {
        let epoch_changes = self.found.epoch_changes();
        Instruction { ring: self.next.ring, proven_order, epoch_changes, prepared: None }
    }

    /// The members that answered the survey, whether or not they are named as lost.
    pub(super) fn running(&self) -> Vec<ServerId> {
        self.found.committee().servers().filter(|server| self.answered.contains(server)).collect()
    }
}

fn witnesses(committee: &Committee, survivors: &[ServerId]) -> usize {
    // The fence waits for no more than a quorum.
    survivors.len().min(committee.quorum()).saturating_sub(committee.faults())
}
