//! An order that proves its own authority, for when the catalog cannot be asked.
//!
//! A cluster's id commits to its founding administrators. A proven order opens that commitment, and then
//! shows each change of administrators since. So it can be checked knowing only the id.
//!
//! ⚠ A list of changes cannot show that it is complete. So each committee names the latest change of administrators
//! that it knows of, and a proven order must include that change. A long list may be *abridged*: it then leaves out its
//! oldest changes, and convinces only those who know one of the rest.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::balance::DecisionProof;
use crate::catalog::Record;
use crate::limits::FEWEST_ROTATIONS;
use crate::{
    Administrators, ClusterId, Command, Committee, Hash, Header, Invalid, MemberChange, Order, Reservation,
    Verified, Verifier, VersionNumber,
};
use crate::{Anchor, Directory, Epoch, RingId, Ruleset};

/// The founding document, with all but the administrators reduced to a hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FoundingSummary {
    pub administrators: Administrators,
    pub layout: Hash,
}

/// An order, with the proof that its signers were the cluster's administrators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenOrder {
    pub founding_summary: FoundingSummary,
    /// The orders that confirmed new administrators, oldest first (rule O4).
    pub rotations: Vec<Order>,
    pub order: Order,
    /// If the order is a policy: the catalog's decision under that policy. The decision's command is then the one to
    /// apply.
    pub decision: Option<Box<DecisionProof>>,
}

impl FoundingSummary {
    pub fn cluster(&self) -> ClusterId {
        ClusterId(Hash::of("keel/founding/1", self))
    }
}

impl ProvenOrder {
    pub fn new(founding_summary: FoundingSummary, rotations: Vec<Order>, order: Order) -> Self {
        Self { founding_summary, rotations, order, decision: None }
    }

    pub fn command(&self) -> &Command {
        self.decision.as_ref().map_or(&self.order.command, |decision| &decision.command)
    }

    /// The catalog's header that proves the decision, if the catalog decided this.
    pub fn catalog_header(&self) -> Option<&Header> {
        self.decision.as_ref().map(|decision| &decision.certificate.header)
    }

    /// Whether this verified proven order is consistent with `known`, a committee of the catalog. A decision must not
    /// come from an earlier epoch, or from a fork before `known`, because whoever has stolen the keys of an ended
    /// epoch can certify any number of later epochs.
    ///
    /// ⚠ The policy's committee is no root of trust. The decision's proof must begin at `known`, or pass through it.
    pub fn agrees_with(&self, known: &Committee) -> bool {
        let (Some(decision), Some(policy)) = (&self.decision, self.order.policy()) else {
            return true;
        };
        // A policy ends with its administrators, so others who have recovered the catalog decide nothing under it.
        decision.stays_under(self.order.appointment) && decision.committees(&policy).contains(known)
    }

    /// The committee of the catalog that this order's proof claims to lead to.
    pub fn deciders(&self) -> Option<Committee> {
        self.decision.as_ref()?.committees(&self.order.policy()?).pop()
    }

    /// Rule E7: the anchor that this verified order gives the ring. It only moves on, so a ring has at most one such epoch
    /// for each of the catalog's.
    pub fn anchor_after(&self, current: &Committee) -> Result<Anchor, Invalid> {
        let is_later = |it: &Committee| it.epoch > current.anchor.map_or(Epoch(0), |anchor| anchor.epoch);
        let deciders = self.deciders().filter(|_| *self.command() == Command::MoveAnchor(current.ring));
        let anchor = deciders.filter(is_later).map(|it| Anchor::new(&self.order, &it));
        anchor.ok_or(Invalid::Malformed("the order does not move the ring's anchor on"))
    }

    /// Rule E7: whether this ring believes the committee at which the order's proof begins.
    pub fn is_anchored_in(&self, ring: &Committee) -> bool {
        self.decision.as_ref().and_then(|decision| decision.start()).is_none_or(|start| {
            ring.ruleset > Ruleset::V0
                && (ring.anchor == Some(Anchor::new(&self.order, &start))
                    || ring.ring == RingId::CATALOG && *ring == start)
        })
    }

    /// Whether a joiner that holds `held` should use this proven order instead. Anyone can hand out an old decision, which
    /// the ring would refuse. So a decision displaces only an earlier decision, and never the administrators' order.
    pub fn supersedes(&self, held: &Self) -> bool {
        match (self.catalog_header(), held.catalog_header()) {
            // Each member of the catalog brings its own proof of the same decision. Within an epoch, only a later and
            // different decision is worth taking.
            (Some(new), Some(old)) if new.epoch == old.epoch => {
                new.height > old.height && self.command() != held.command()
            }
            (Some(new), Some(old)) => new.epoch > old.epoch,
            (Some(_), None) => false,
            (None, _) => self.order != held.order,
        }
    }

    /// Whether this change of administrators is one that the order does not know, so that its signers are retired.
    pub fn is_retired_by(&self, appointment: Option<Hash>) -> bool {
        appointment != self.order.appointment && lacks(&self.rotations, appointment)
    }

    /// Rule O5: whether the last of the `known` administrators have consented to this verified order, which is under a rival of
    /// their appointment. Either that appoints them again, or a threshold of them have signed the order since.
    pub(crate) fn has_consent_of(&self, known: &[Order]) -> bool {
        let Some((_, ours)) = known.last().and_then(Order::appointed) else { return false };
        let is_rival = known
            .iter()
            .all(|it| it.appointment != self.order.appointment && it.planned < self.order.planned);
        Order::appoint_again(&self.rotations, known)
            || is_rival && Verifier::default().order(self.order.cluster, ours, &self.order).is_ok()
    }

    /// The changes of administrators, and then the order itself.
    pub(crate) fn with_its_rotations(&self) -> Vec<Order> {
        [&self.rotations[..], std::slice::from_ref(&self.order)].concat()
    }

    /// Whether a ring under these rules can read the order's changes of administrators.
    pub fn is_readable_under(&self, ruleset: Ruleset) -> bool {
        ruleset >= Ruleset::V3 || !Order::are_abridged(&self.rotations)
    }

    pub fn reservation(&self) -> Option<&Reservation> {
        if let Command::Reserve(reservation) = self.command() { Some(reservation) } else { None }
    }

    pub fn member_change(&self) -> Option<&MemberChange> {
        if let Command::ChangeMembers(member_change) = self.command() { Some(member_change) } else { None }
    }
}

const OTHER_ADMINISTRATORS: Invalid = Invalid::Malformed("the order was signed under other administrators");

const OUT_OF_PLACE: Invalid = Invalid::Malformed("a change of administrators is out of place");

fn lacks(rotations: &[Order], appointment: Option<Hash>) -> bool {
    appointment.is_some_and(|known| rotations.iter().all(|rotation| rotation.digest() != known))
}

impl Order {
    /// The administrators whom this order appoints, with the version of the record that it replaces.
    pub fn appointed(&self) -> Option<(VersionNumber, &Administrators)> {
        let Command::Publish(records) = &self.command else { return None };
        records.iter().find_map(|(replaces, record)| match record {
            Record::Administrators(administrators) => Some((*replaces, administrators)),
            _ => None,
        })
    }

    /// Whether these changes of administrators begin later than the founders' own.
    pub fn are_abridged(rotations: &[Self]) -> bool {
        rotations.first().is_some_and(|first| first.appointment.is_some())
    }

    /// Rule O5: a list for a ring that has kept a lost change has that first, and then all the changes since the founders.
    pub fn split_off_lost(rotations: &[Self]) -> (Option<&Self>, &[Self]) {
        match rotations {
            [lost, first, ..] if first.appointment.is_none() => (Some(lost), &rotations[1..]),
            _ => (None, rotations),
        }
    }

    /// Rule O5: whether `rotations` lack the last of the `known` ones, and one of them that is dated later appoints none but
    /// its administrators, with no lower threshold. Whatever is ordered from there on has their consent.
    pub fn appoint_again(rotations: &[Self], known: &[Self]) -> bool {
        let Some((lost, (_, ours))) = known.last().and_then(|it| Some((it, it.appointed()?))) else {
            return false;
        };
        let later = rotations.iter().filter(|it| it.planned > lost.planned);
        lacks(rotations, Some(lost.digest()))
            && (later.filter_map(Self::appointed))
                .any(|(_, it)| it.keys.is_subset(&ours.keys) && it.threshold >= ours.threshold)
    }
}

impl Verifier {
    /// Returns the command that a proven order proves. `appointment` is the latest change of administrators that the caller
    /// knows of, as in [`crate::Committee::appointment`].
    pub fn proven_order<'a>(
        &self,
        cluster: ClusterId,
        appointment: Option<Hash>,
        proven_order: &'a ProvenOrder,
    ) -> Result<Verified<&'a Command>, Invalid> {
        let begins_at_policy = proven_order.decision.as_ref().is_none_or(|it| it.start().is_none());
        self.anchored_order(cluster, appointment, proven_order, begins_at_policy)
    }

    /// As [`Self::proven_order`], for a ring with this committee. A decision's proof may begin at its anchor.
    pub fn order_for<'a>(
        &self,
        ring: &Committee,
        proven_order: &'a ProvenOrder,
    ) -> Result<Verified<&'a Command>, Invalid> {
        if !proven_order.is_readable_under(ring.ruleset) {
            return Err(OTHER_ADMINISTRATORS);
        }
        self.anchored_order(ring.cluster, ring.appointment, proven_order, proven_order.is_anchored_in(ring))
    }

    /// As [`Self::proven_order`], for a server that may not know the ring. A decision's proof may begin anywhere, if it
    /// ends in a committee of the catalog that the server knows.
    pub fn order_under<'a>(
        &self,
        directory: &Directory,
        appointment: Option<Hash>,
        proven_order: &'a ProvenOrder,
    ) -> Result<Verified<&'a Command>, Invalid> {
        let is_known =
            proven_order.deciders().zip(directory.layouts().last()).is_some_and(|(theirs, ours)| {
                ours.catalog().committee_at(theirs.epoch).is_some_and(|it| **it == theirs)
            });
        if is_known {
            self.anchored_order(directory.cluster, appointment, proven_order, true)
        } else {
            self.proven_order(directory.cluster, appointment, proven_order)
        }
    }

    fn anchored_order<'a>(
        &self,
        cluster: ClusterId,
        appointment: Option<Hash>,
        proven_order: &'a ProvenOrder,
        is_anchored: bool,
    ) -> Result<Verified<&'a Command>, Invalid> {
        if !is_anchored {
            return Err(Invalid::Malformed("a decision's proof begins at an unknown committee"));
        }
        if proven_order.founding_summary.cluster() != cluster {
            return Err(Invalid::Cluster);
        }
        let signers = self.rotations(
            cluster,
            &proven_order.founding_summary.administrators,
            appointment,
            &proven_order.rotations,
        )?;
        if proven_order.order.appointment != proven_order.rotations.last().map(Order::digest) {
            return Err(OTHER_ADMINISTRATORS);
        }
        let command = if let Command::FoundingPolicy { .. } = proven_order.order.command {
            if !proven_order.founding_summary.commits_to(&proven_order.order) {
                return Err(Invalid::Malformed("the cluster was not founded with this policy"));
            }
            Verified(&proven_order.order.command)
        } else {
            self.order(cluster, &signers, &proven_order.order)?
        };
        match &proven_order.decision {
            Some(decision) => self.decision(proven_order, decision),
            None => Ok(command),
        }
    }

    /// Rule O5: verifies that a ring may go from the lost change to the last of `rotations`.
    ///
    /// ⚠ Retired keys can sign any series from the founders. But each change is signed by those whom it appoints too, so the
    /// ring's own administrators have consented to the repetition.
    pub fn repetition(
        &self,
        ring: &Committee,
        founders: &Administrators,
        lost: &Order,
        rotations: &[Order],
    ) -> Result<(), Invalid> {
        if ring.ruleset < Ruleset::V4
            || ring.appointment != Some(lost.digest())
            || !Order::appoint_again(rotations, std::slice::from_ref(lost))
        {
            return Err(OTHER_ADMINISTRATORS);
        }
        self.rotations(ring.cluster, founders, None, rotations).map(drop)
    }

    /// Verifies a series of changes of administrators, and returns the last administrators. The series must include the
    /// change that `appointment` names, and begin with the founders if that names none.
    pub fn rotations<'a>(
        &self,
        cluster: ClusterId,
        founders: &'a Administrators,
        appointment: Option<Hash>,
        rotations: &'a [Order],
    ) -> Result<Verified<&'a Administrators>, Invalid> {
        if lacks(rotations, appointment) {
            return Err(Invalid::Malformed("these administrators have been replaced"));
        }
        let (mut administrators, mut previous, mut generation, mut rest) = (founders, None, 0, rotations);
        // Each change names the digest of the one before, so the known one proves the first.
        if let Some((first, later)) = rotations.split_first()
            && appointment.is_some()
            && Order::are_abridged(rotations)
        {
            // ⚠ Whoever relays an order can shorten its list, and rings keep that for those who know only an earlier change.
            let (replaces, appointed) =
                first.appointed().filter(|_| rotations.len() >= FEWEST_ROTATIONS).ok_or(OUT_OF_PLACE)?;
            self.order(cluster, appointed, first)?;
            (administrators, previous, generation, rest) =
                (appointed, Some(first.digest()), replaces.count(), later);
        }
        for (generation, rotation) in (generation + 1..).zip(rest) {
            self.order(cluster, administrators, rotation)?;
            // Each change must name the change before it. Otherwise it could be kept for later, or shown again, while
            // its signers are still or again in office.
            if rotation.appointment != previous.replace(rotation.digest()) {
                return Err(OTHER_ADMINISTRATORS);
            }
            let next = rotation.appointed().filter(|(replaces, _)| replaces.count() == generation);
            (_, administrators) = next.ok_or(OUT_OF_PLACE)?;
            self.order(cluster, administrators, rotation)?;
        }
        Ok(Verified(administrators))
    }
}
