//! The chain of epochs that leads from a ring's founding to its present members.
//!
//! At a split the chain branches. The ring goes on with the lower keys, and its *child ring* with the upper.
//! A child ring's epoch chain is its parent's up to the split, so its epochs and heights carry on from there.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{EPOCH_PAGE_BYTES, RING_MEMBERS};
use crate::{
    Certificate, Command, Committee, Epoch, Header, Height, Invalid, ProvenOrder, ServerId, Verified,
    Verifier,
};
use crate::{Directory, KeyRange, Order, RingId, Ruleset, Time};

/// How one epoch gave way to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochChange {
    /// The old members certified a last header that names their successors.
    Handover {
        certificate: Certificate,
        successors: Vec<Committee>,
        /// The order for whatever the members may not change by themselves (rule E6).
        order: Option<Box<ProvenOrder>>,
    },
    /// The ring had no quorum, and the administrators named its last header and next members. If that header is a
    /// handover, their order takes the place of its certificate, and names the same first successor (rule F5).
    Recovery(Box<ProvenOrder>),
}

/// A ring's chain of epochs: each committee, and the proof that it followed the committee before. Every link has been
/// verified. Clones are cheap.
#[derive(Clone, Debug)]
pub struct EpochChain {
    committees: Arc<Vec<Arc<Committee>>>,
    epoch_changes: Arc<Vec<EpochChange>>,
}

impl EpochChange {
    /// Rule E8: as many of these as one message carries.
    pub fn first_page(all: &[Self]) -> &[Self] {
        let mut bytes = 0;
        let fills_it = |it: &Self| {
            bytes += it.size();
            bytes >= EPOCH_PAGE_BYTES
        };
        all.iter().position(fills_it).map_or(all, |last| &all[..=last])
    }

    /// The newest of these that fit in a page without filling it.
    pub fn last_page(all: &[Self]) -> &[Self] {
        let mut bytes = 0;
        let fills_it = |it: &Self| {
            bytes += it.size();
            bytes >= EPOCH_PAGE_BYTES
        };
        all.iter().rposition(fills_it).map_or(all, |before| &all[before + 1..])
    }

    /// Whether more may follow these, so that their receiver must ask again.
    pub fn is_full_page(page: &[Self]) -> bool {
        page.iter().map(Self::size).sum::<usize>() >= EPOCH_PAGE_BYTES
    }

    fn size(&self) -> usize {
        borsh::object_length(self).expect("counting bytes cannot fail")
    }

    /// The header that the old epoch ended in, and that the new one builds on.
    ///
    /// # Panics
    /// On a recovery that no [`EpochChain`] would take.
    pub fn last_header(&self) -> &Header {
        match self {
            Self::Handover { certificate, .. } => &certificate.header,
            Self::Recovery(proven_order) => {
                recovery(&proven_order.order.command).expect("a verified recovery").0
            }
        }
    }

    /// The administrators' order, if this is a recovery.
    pub fn recovery_order(&self) -> Option<&ProvenOrder> {
        if let Self::Recovery(proven_order) = self { Some(proven_order) } else { None }
    }

    /// Rule N5: the times whose saves this may have dropped, if it is a recovery under rules that did not note them. Under
    /// the first rules, nothing says whether a recovery dropped any.
    pub fn unnoted_loss(&self) -> Option<(Time, Time)> {
        let order = &self.recovery_order()?.order;
        let (last, next) = recovery(&order.command).ok()?;
        let may_lose = next.is_provisional || next.ruleset == Ruleset::V0;
        let is_unnoted = next.recovered_from.is_some() && next.ruleset < Ruleset::V2;
        (may_lose && is_unnoted && last.time < order.planned).then_some((last.time, order.planned))
    }

    /// The ring whose epoch this epoch change claims to end.
    pub fn ring(&self) -> Result<RingId, Invalid> {
        match self {
            Self::Handover { certificate, .. } => Ok(certificate.header.ring),
            Self::Recovery(proven_order) => Ok(recovery(&proven_order.order.command)?.1.ring),
        }
    }

    /// The first committee of the child ring, if this epoch change claims to be a split.
    pub fn child_ring(&self) -> Option<Committee> {
        match self {
            Self::Handover { successors, .. } => successors.get(1).cloned(),
            Self::Recovery(proven_order) => {
                let (last, lower) = recovery(&proven_order.order.command).ok()?;
                let is_split = lower.recovered_from.is_none() && lower.range != last.range;
                is_split.then(|| Committee {
                    ring: last.ring.child_ring(&last.range),
                    range: KeyRange { start: lower.range.end.clone(), end: last.range.end.clone() },
                    ..lower.clone()
                })
            }
        }
    }

    /// The epoch that one must know of to verify this epoch change.
    pub fn needs(&self) -> Result<Epoch, Invalid> {
        match self {
            Self::Handover { certificate, .. } => Ok(certificate.header.epoch),
            Self::Recovery(proven_order) => Ok(recovery(&proven_order.order.command)?.0.epoch),
        }
    }

    /// The highest epoch that this epoch change claims to end. A recovery ends every epoch below its own (rule F6).
    pub fn ends(&self) -> Result<Epoch, Invalid> {
        match self {
            Self::Handover { certificate, .. } => Ok(certificate.header.epoch),
            Self::Recovery(proven_order) => {
                Ok(Epoch(recovery(&proven_order.order.command)?.1.epoch.0.saturating_sub(1)))
            }
        }
    }
}

fn recovery(command: &Command) -> Result<(&Header, &Committee), Invalid> {
    match command {
        Command::Recover { last, next, .. } => Ok((last, next)),
        _ => Err(Invalid::Malformed("a recovery rests on some other order")),
    }
}

/// Whether `next` recovers the whole of the `current` ring from the header `last`. That may be from before a split, which
/// the recovery then drops (rule F6).
fn goes_on_from(last: &Header, current: &Committee, next: &Committee) -> bool {
    // A child ring that has certified nothing goes on from a header of its parent.
    (last.ring.founded(), next.cluster) == (current.ring.founded(), current.cluster)
        && (next.range == current.range
            || next.era > current.era && last.epoch < current.epoch && next.range == last.range)
        && next.range.covers(&current.range)
        && last.epoch <= current.epoch
        && next.recovered_from == Some(last.hash())
}

/// Rule F5: whether `last` hands the whole of the `current` ring over to exactly `next`.
fn is_handed_over_by(last: &Header, current: &Committee, next: &Committee) -> bool {
    (last.ring, last.epoch) == (current.ring, current.epoch)
        && last.handover == Some(Header::digest_of_successors(std::slice::from_ref(next)))
        && next.cluster == current.cluster
        && next.range == current.range
}

/// Rule F5: whether these are the halves of the `current` ring, and exactly those that `last` names.
fn is_split_by(last: &Header, current: &Committee, halves: [Committee; 2]) -> bool {
    (last.ring, last.epoch) == (current.ring, current.epoch)
        && last.handover == Some(Header::digest_of_successors(&halves))
        && current.halves(&halves[0].range.end, halves[0].first_view) == Some(halves)
}

impl EpochChain {
    /// `root` is trusted: it must come from the founding document or the catalog. A server's epoch chains
    /// begin at the founding, and a client's may begin at the epoch that the catalog last announced.
    pub fn new(root: Arc<Committee>) -> Self {
        Self { committees: Arc::new(vec![root]), epoch_changes: Arc::default() }
    }

    pub fn first_epoch(&self) -> Epoch {
        self.committees[0].epoch
    }

    /// Every committee, oldest first. Their epochs rise, and leap at a recovery.
    pub fn committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    /// The newest committee known.
    pub fn committee(&self) -> &Arc<Committee> {
        self.committees.last().expect("an epoch chain starts with its founders")
    }

    pub fn ring(&self) -> RingId {
        self.committee().ring
    }

    /// The epoch chain of each ring that split off from this one in epoch `since` or later, as it was at that split.
    /// One whose split a recovery has dropped is left out.
    pub fn child_rings(&self, since: Epoch) -> impl Iterator<Item = Self> {
        let first = self.epoch_changes.len() - self.since(since).len();
        (first..self.epoch_changes.len()).filter(|at| self.committees[*at].ring == self.ring()).filter_map(
            |at| {
                let founders = Arc::new(self.epoch_changes[at].child_ring()?);
                if self.committees[at + 1..].iter().any(|later| later.displaces(&founders)) {
                    return None;
                }
                let committees = self.committees[..=at].iter().cloned().chain([founders]).collect();
                Some(Self {
                    committees: Arc::new(committees),
                    epoch_changes: self.epoch_changes[..=at].to_vec().into(),
                })
            },
        )
    }

    /// Whether this header is above the end of its epoch or a later one. It is then lost to a recovery, or was forged.
    pub fn has_lost(&self, epoch: Epoch, height: Height) -> bool {
        self.cut_below(epoch, height).is_some()
    }

    /// The earliest epoch change that leaves out this header. A recovery overrules the changes since its own header's epoch.
    pub fn cut_below(&self, epoch: Epoch, height: Height) -> Option<&EpochChange> {
        let (mut cut, mut built_on) = (None, Epoch(u64::MAX));
        for epoch_change in self.since(epoch).iter().rev() {
            let last = epoch_change.last_header();
            if epoch_change.ends().is_ok_and(|ended| ended < built_on) {
                built_on = last.epoch;
                cut = Some(epoch_change).filter(|_| last.height < height || last.epoch < epoch).or(cut);
            }
        }
        cut
    }

    /// Whether this chain has the committee, or a recovery that displaces it (rule F6).
    ///
    /// ⚠ A chain that was traced from the founding may have an order by administrators whom this committee has retired.
    pub fn agrees_with(&self, committee: &Committee) -> bool {
        let mut orders = self.since(committee.epoch).iter().filter_map(EpochChange::recovery_order);
        let is_signed =
            |order| Verifier::default().proven_order(committee.cluster, committee.appointment, order).is_ok();
        self.committee_at(committee.epoch).is_some_and(|ours| **ours == *committee)
            || self.committee().era > committee.era && orders.next_back().is_some_and(is_signed)
    }

    /// Whether the chain that reaches further neither has the other's newest committee, nor displaces it.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (low, high) =
            if self.committee().epoch < other.committee().epoch { (self, other) } else { (other, self) };
        low.committee().epoch >= high.first_epoch() && !high.takes_the_place_of(low)
    }

    /// As [`Self::agrees_with`], but the recovery may be under a rival of the other's appointment, if the other's administrators
    /// have consented (rule O5).
    fn takes_the_place_of(&self, other: &Self) -> bool {
        let theirs = other.committee();
        let mut orders = self.since(theirs.epoch).iter().filter_map(EpochChange::recovery_order);
        self.agrees_with(theirs)
            || self.committee().era > theirs.era
                && orders.next_back().is_some_and(|it| it.has_consent_of(&other.rotations()))
    }

    /// The changes of administrators up to the newest committee's appointment. None if the chain begins after the last.
    pub fn rotations(&self) -> Vec<Order> {
        let shown_by = |change: &EpochChange| {
            let proven = match change {
                EpochChange::Handover { order, .. } => order.as_ref()?,
                EpochChange::Recovery(order) => order,
            };
            let all = proven.with_its_rotations();
            let (_, all) = Order::split_off_lost(&all);
            let last = all.iter().position(|it| Some(it.digest()) == self.committee().appointment)?;
            Some(all[..=last].to_vec())
        };
        self.epoch_changes.iter().find_map(shown_by).unwrap_or_default()
    }

    /// Rule E11: the order under which this ring went on to this level.
    pub fn order_for_level(&self, level: Ruleset) -> Option<&ProvenOrder> {
        self.epoch_changes.iter().rev().find_map(|change| match change {
            EpochChange::Handover { order: Some(order), .. }
                if *order.command() == Command::RaiseLevel(level) =>
            {
                Some(&**order)
            }
            _ => None,
        })
    }

    /// The servers that were members and are no longer, the latest to leave first. Just after they leave, they may
    /// have the only copy of the ring's last blocks and content. The list is cut short, but has room for the leavers
    /// of a handover and of two recoveries.
    pub fn former_members(&self) -> Vec<ServerId> {
        let mut listed = BTreeSet::from_iter(self.committee().servers());
        let all = self.committees.iter().rev().flat_map(|committee| committee.servers());
        all.filter(|server| listed.insert(*server)).take(3 * RING_MEMBERS).collect()
    }

    /// The last epoch in which this server was a member of the ring, or of a ring that it split off from.
    pub fn last_epoch_with(&self, server: ServerId) -> Option<Epoch> {
        self.committees
            .iter()
            .rfind(|committee| committee.member(server).is_ok())
            .map(|committee| committee.epoch)
    }

    /// Rule M3: whether this ring may still need the copy of its content that `server` has. It does until 2f+1 of its
    /// members have read back everything from before an epoch that is later than that server's last. `read_back` is
    /// what each member says.
    ///
    /// A server's copy may go only once no ring needs it, and that includes each ring that has split off since.
    pub fn needs_copy_of(&self, server: ServerId, read_back: impl Fn(ServerId) -> Option<Epoch>) -> bool {
        let (committee, Some(last)) = (self.committee(), self.last_epoch_with(server)) else { return false };
        last == committee.epoch
            || committee.servers().filter(|member| read_back(*member) > Some(last)).count()
                < committee.quorum()
    }

    /// Whether some member has left between the beginnings of these two epochs.
    pub fn has_departure(&self, from: Epoch, to: Epoch) -> bool {
        let mut steps = self.committees.windows(2).filter(|pair| (from..to).contains(&pair[0].epoch));
        steps.any(|pair| pair[0].servers().any(|server| pair[1].member(server).is_err()))
    }

    /// The first of the epochs up to this one that all have the same servers and the same range.
    pub fn unchanged_since(&self, epoch: Epoch) -> Epoch {
        let Some(last) = self.committee_at(epoch) else { return epoch };
        let earlier = self.committees.iter().rev().skip_while(|committee| committee.epoch > epoch);
        let alike =
            earlier.take_while(|before| before.range == last.range && before.servers().eq(last.servers()));
        alike.last().map_or(epoch, |committee| committee.epoch)
    }

    /// The rings that this one split off from, its parent first.
    pub fn ancestors(&self) -> Vec<RingId> {
        let mut rings: Vec<_> = self.committees.iter().rev().map(|committee| committee.ring).collect();
        rings.dedup();
        rings.split_off(1)
    }

    /// Follows epoch changes through whichever splits lead to `ring`.
    pub fn trace(
        self,
        verifier: &Verifier,
        ring: RingId,
        epoch_changes: &[EpochChange],
    ) -> Result<Self, Invalid> {
        self.trace_page(verifier, epoch_changes)?.turn_to(ring)
    }

    /// As [`Self::trace`], for epoch changes that may end in an ancestor of the ring.
    pub fn trace_page(mut self, verifier: &Verifier, epoch_changes: &[EpochChange]) -> Result<Self, Invalid> {
        for epoch_change in epoch_changes {
            if epoch_change.ends()? >= self.committee().epoch {
                self = self.turn_to(epoch_change.ring()?)?;
                self.extend(verifier, std::slice::from_ref(epoch_change))?;
            }
        }
        Ok(self)
    }

    /// Returns this epoch chain if it is of `ring`. Otherwise returns the epoch chain of the child ring that the last
    /// epoch change split off, which must be `ring`.
    fn turn_to(self, ring: RingId) -> Result<Self, Invalid> {
        if self.ring() == ring {
            return Ok(self);
        }
        let last = Epoch(self.committee().epoch.0.saturating_sub(1));
        let child_ring = self.child_rings(last).find(|child_ring| child_ring.ring() == ring);
        child_ring.ok_or(Invalid::Ring { expected: self.ring(), found: ring })
    }

    pub fn committee_at(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        self.committees.get(self.committees.binary_search_by_key(&epoch, |committee| committee.epoch).ok()?)
    }

    /// The epoch changes that lead from `epoch` to the present. The first of them ended `epoch`, even if that is one
    /// which this chain never had.
    pub fn since(&self, epoch: Epoch) -> &[EpochChange] {
        &self.epoch_changes[self.committees[1..].partition_point(|committee| committee.epoch <= epoch)..]
    }

    /// Rule E8: what one message tells a peer that knows this epoch.
    pub fn page(&self, epoch: Epoch) -> &[EpochChange] {
        EpochChange::first_page(self.since(epoch))
    }

    /// Verifies and appends the epoch changes that are new. If one is invalid, the epoch changes before it are kept.
    pub fn extend(&mut self, verifier: &Verifier, epoch_changes: &[EpochChange]) -> Result<(), Invalid> {
        // The changes before such an order are the ancestor's, and do not follow our committee.
        for (at, epoch_change) in epoch_changes.iter().enumerate() {
            if let Some(ancestor) = self.taken_back_by(verifier, epoch_change) {
                *self = ancestor.trace(verifier, self.ring(), &epoch_changes[at..])?;
                return Ok(());
            }
        }
        for epoch_change in epoch_changes {
            if let Some(next) = verifier.epoch_change(self.committee(), epoch_change)? {
                Arc::make_mut(&mut self.committees).push(Arc::new(next.into_inner()));
                Arc::make_mut(&mut self.epoch_changes).push(epoch_change.clone());
            }
        }
        Ok(())
    }

    /// Rule O5: the chain that these changes lead to, if retired administrators have signed the first, and ours or later
    /// ones have recovered the ring since.
    pub fn past_a_lost_rotation(&self, verifier: &Verifier, epoch_changes: &[EpochChange]) -> Option<Self> {
        self.by_retired_keys(verifier, epoch_changes).filter(|chain| chain.takes_the_place_of(self))
    }

    /// Rule O5: as [`Self::extend`], but passes a recovery by retired administrators if ours have recovered the ring since, or
    /// if the changes lead to a committee that the catalog has announced under its present ones.
    pub fn follow(
        &mut self,
        verifier: &Verifier,
        directory: &Directory,
        epoch_changes: &[EpochChange],
    ) -> Result<(), Invalid> {
        let Err(why) = self.extend(verifier, epoch_changes) else { return Ok(()) };
        let announced = directory.announcements.get(&self.ring()).map(|it| &it.committee);
        let announced =
            announced.filter(|it| it.era > self.committee().era && it.appointment == directory.appointment());
        let is_vouched_for = |chain: &Self| {
            chain.takes_the_place_of(self) || chain.committees.iter().any(|it| Some(&**it) == announced)
        };
        *self = self.by_retired_keys(verifier, epoch_changes).filter(is_vouched_for).ok_or(why)?;
        Ok(())
    }

    /// Rule O5: the committee that this chain's last recovery seated, if the other ring's administrators have consented to
    /// that, and it cannot check some recovery since the `known` epoch.
    pub fn recovered_again(&self, known: Epoch, ring: &Self) -> Option<&Arc<Committee>> {
        let mut orders = self.since(known).iter().filter_map(EpochChange::recovery_order);
        let is_retired = |order: &ProvenOrder| order.is_retired_by(ring.committee().appointment);
        let last = orders.clone().next_back().filter(|_| orders.any(is_retired))?;
        let (_, next) = recovery(last.command()).ok()?;
        self.committee_at(next.epoch).filter(|_| !is_retired(last) || last.has_consent_of(&ring.rotations()))
    }

    /// The chain that these changes lead to from our last committee under the signers of the first.
    ///
    /// ⚠ Retired keys can forge such a chain.
    pub fn by_retired_keys(&self, verifier: &Verifier, epoch_changes: &[EpochChange]) -> Option<Self> {
        let ours = self.committee();
        let first = epoch_changes.iter().position(|it| it.ends().is_ok_and(|ended| ended >= ours.epoch))?;
        let retired = epoch_changes[first].recovery_order()?.order.appointment;
        let last =
            self.committees.iter().rposition(|it| it.appointment == retired && it.ring == ours.ring)?;
        let mut chain = Self {
            committees: self.committees[..=last].to_vec().into(),
            epoch_changes: self.epoch_changes[..last].to_vec().into(),
        };
        chain.extend(verifier, &epoch_changes[first..]).ok()?;
        Some(chain)
    }

    /// Rule F6: the chain of the ancestor that this order recovers from before our split. A later split of that ring
    /// makes a child ring with our id again.
    fn taken_back_by(&self, verifier: &Verifier, epoch_change: &EpochChange) -> Option<Self> {
        let (ours, order) = (self.committee(), epoch_change.recovery_order()?);
        let (_, next) = recovery(order.command())
            .ok()
            .filter(|(_, next)| next.epoch > ours.epoch && next.displaces(ours))?;
        let last = self.committees.iter().rposition(|committee| committee.ring == next.ring)?;
        verifier.proven_order(ours.cluster, ours.appointment, order).ok()?;
        Some(Self {
            committees: self.committees[..=last].to_vec().into(),
            epoch_changes: self.epoch_changes[..last].to_vec().into(),
        })
    }
}

impl Verifier {
    /// Rule E3. The committee that follows `current`, or `None` if the epoch change ended an earlier epoch.
    pub fn epoch_change(
        &self,
        current: &Committee,
        epoch_change: &EpochChange,
    ) -> Result<Option<Verified<Committee>>, Invalid> {
        let next = self.successor(current, epoch_change)?;
        if let (Some(_), EpochChange::Handover { successors, order, .. }) = (&next, epoch_change) {
            self.handover(current, successors, order.as_deref())?;
        }
        Ok(next.map(Verified))
    }

    /// As [`Self::epoch_change`], but believes a handover's signers about what they were ordered to do.
    pub(crate) fn successor(
        &self,
        current: &Committee,
        epoch_change: &EpochChange,
    ) -> Result<Option<Committee>, Invalid> {
        if epoch_change.ends()? < current.epoch {
            return Ok(None);
        }
        let successors = match epoch_change {
            EpochChange::Handover { certificate, successors, .. } => {
                let certificate = self.certificate(current, certificate.clone())?;
                if certificate.header.handover != Some(Header::digest_of_successors(successors)) {
                    return Err(Invalid::Malformed("a handover names other successors"));
                }
                successors.as_slice()
            }
            EpochChange::Recovery(proven_order) => {
                let (last, next) = recovery(
                    self.proven_order(current.cluster, current.appointment, proven_order)?.into_inner(),
                )?;
                let fits = match epoch_change.child_ring() {
                    _ if !proven_order.is_readable_under(current.ruleset) => false,
                    Some(upper) => is_split_by(last, current, [next.clone(), upper]),
                    None if next.recovered_from.is_none() => is_handed_over_by(last, current, next),
                    // Otherwise a recovery could give retired administrators their say back.
                    None if next.appointment != proven_order.order.appointment => false,
                    None => goes_on_from(last, current, next),
                };
                if !fits {
                    return Err(Invalid::Malformed("a recovery does not fit its ring"));
                }
                std::slice::from_ref(next)
            }
        };
        // Rule F6. The check of eras below lets only a recovery leap.
        let follows = |next: &Committee| next.epoch == current.epoch.next() || next.era > current.era;
        let next = successors.iter().find(|next| next.ring == current.ring && follows(next));
        let next = next.ok_or(Invalid::Malformed("a handover does not continue its ring"))?;
        next.check_shape()?;
        // Rule E11. A recovery may not have heard of the handover that raised the level, and then drops it.
        let built_on = epoch_change.last_header().ruleset.max(Ruleset::FIRST_LEVEL);
        if next.ruleset < current.ruleset.min(built_on) {
            return Err(Invalid::Malformed("a ring goes back to earlier rules"));
        }
        // Rule T1. Members could otherwise give themselves an era that outranks every recovery.
        let begins_an_era = epoch_change.recovery_order().is_some()
            && next.recovered_from.is_some()
            && next.ruleset > Ruleset::V0;
        if next.era.cmp(&current.era) != if begins_an_era { Ordering::Greater } else { Ordering::Equal } {
            return Err(Invalid::Malformed("a recovery must begin a later era, and nothing else may"));
        }
        Ok(Some(next.clone()))
    }
}
