//! What an administrator checks before signing an order that someone else has made (rule O3).
//!
//! ⚠ Whoever made the order may be dishonest, and nobody can tell a true voting key or header from a false one by
//! looking at it. So orders travel with their *grounds*: proofs that the signer can verify with no network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_execution::Rules;
use keel_proof::catalog::Record;
use keel_proof::limits::{MOVE_LIFETIME, ORDER_LIFETIME};
use keel_proof::map::MemoryNodes;
use keel_proof::{
    Command, Committee, Directory, Endorsement, EpochChain, EpochChange, Header, Member, NextMember,
};
use keel_proof::{
    Epoch, Era, Order, Position, QuorumCert, Reservation, RingId, ServerId, SignedTestimony, Testimony, Time,
    Verified, Verifier,
};

use crate::rotation::Layouts;
use crate::{Operator, RingSurvey, Transport, words};

/// How far the clocks of two administrators' machines may differ.
pub(crate) const CLOCK_SLACK: Duration = Duration::from_secs(60);

/// How far a recovery's era may be ahead of its date, since each attempt needs a new one.
const ERA_SLACK: u64 = 1000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Grounds {
    /// The changes of administrators, oldest first, and then the revocations that a recovery's signers have kept (rule O5).
    kept: Vec<Order>,
    endorsements: Vec<Endorsement>,
    rings: BTreeMap<RingId, RingGrounds>,
    layouts: Layouts,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct RingGrounds {
    epoch_changes: Vec<EpochChange>,
    /// The highest headers that the ring's servers hold.
    quorums: Vec<Arc<QuorumCert>>,
    testimonies: BTreeMap<ServerId, SignedTestimony>,
}

/// Why an order should not be signed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error(
        "it is dated {0}, which is yet to come, so it could undo later orders; check both machines' clocks"
    )]
    DatedAhead(String),
    #[error("it has expired; have the command run again")]
    Expired,
    #[error("it would be valid for longer than an order of its kind may be")]
    TooLong,
    #[error("it is not for the administrators who are in office")]
    OtherAdministrators,
    /// An honest order can lack a proof, if the only server that could give it is silent.
    #[error("nothing proves {0}")]
    Unproven(String),
    #[error(
        "too few members confirm this recovery, so it may drop saves or give the ring a second successor. It lacks the \
         word of {0}. If you know for yourself that they are lost, name them with --lost"
    )]
    Unconfirmed(String),
    #[error(
        "it passes over members to whom the ring may have handed over, and would drop what they have saved"
    )]
    SkipsAnEpoch,
    #[error(
        "it appoints administrators, and the file does not prove that the catalog has published their nomination; have \
         `keel admin rotate` run again"
    )]
    NotNominated,
    #[error(
        "its administrators were replaced by a `keel admin rotate` of {0}, which is kept beside your key. If the catalog has \
         lost that, run `keel admin recover` from your own profile. If it was never finished, run `keel admin rotate` again"
    )]
    Retired(String),
    #[error(
        "you signed a `keel admin rotate` of {0}, and this recovery would undo that. Have a later signer of it run `keel \
         admin recover`. If you know that it never got all its signatures, sign with `keel admin sign --unproven`"
    )]
    PerhapsRetired(String),
}

impl<T: Transport> Operator<T> {
    /// Gathers the grounds for these orders. It surveys the cluster only if they name voting keys.
    pub async fn grounds(&self, orders: &[Order]) -> Grounds {
        let kept = self.directory.rotations.values().cloned().collect();
        let rings = BTreeSet::from_iter(orders.iter().flat_map(|order| rings_with_keys_in(&order.command)));
        let layouts = Layouts::for_orders(&self.directory, orders);
        if rings.is_empty() {
            return Grounds { kept, layouts, ..Grounds::default() };
        }
        let survey = self.survey().await;
        let named = survey.rings.iter().filter(|(id, _)| rings.contains(id));
        let rings = named.map(|(id, ring)| (*id, RingGrounds::of(ring))).collect();
        Grounds { kept, endorsements: survey.endorsements, rings, layouts }
    }
}

/// The rings for which a command names voting keys.
fn rings_with_keys_in(command: &Command) -> Vec<RingId> {
    let ring_of = |(_, record): &(_, Record)| match record {
        Record::Ring(plan) => Some(plan.ring),
        Record::Policy(_) => Some(RingId::CATALOG),
        _ => None,
    };
    match command {
        Command::Publish(records) => records.iter().filter_map(ring_of).collect(),
        Command::Recover { next, .. } => vec![next.ring],
        Command::Reserve(reservation) => vec![reservation.next.ring],
        _ => Vec::new(),
    }
}

impl RingGrounds {
    fn of(ring: &RingSurvey) -> Self {
        let held = ring.seats.values().flat_map(|seat| {
            [
                seat.held_lock.clone(),
                seat.earlier_lock.clone(),
                seat.certificate.as_ref().map(|certificate| certificate.as_quorum()),
            ]
        });
        Self {
            epoch_changes: ring.epoch_changes(),
            quorums: held
                .flatten()
                .chain(ring.seats.values().flat_map(|seat| seat.reserved_votes.clone()))
                .map(Verified::into_inner)
                .collect(),
            testimonies: (ring.seats.iter())
                .filter_map(|(server, seat)| Some((*server, seat.testimony?)))
                .collect(),
        }
    }
}

impl Grounds {
    /// The changes that lead to the administrators who are to sign. [`Self::check`] verifies them.
    pub fn rotations(&self) -> &[Order] {
        &self.kept[..self.kept.iter().take_while(|it| it.appointed().is_some()).count()]
    }

    /// None is verified.
    pub fn revocations(&self) -> &[Order] {
        &self.kept[self.rotations().len()..]
    }

    /// Adds the revocations and the orders on privacy among these, for whoever runs the recovery.
    pub fn add_revocations(&mut self, orders: Vec<Order>) {
        for order in orders {
            if order.is_repeated() && order.appointed().is_none() && !self.kept.contains(&order) {
                self.kept.push(order);
            }
        }
    }

    /// Adds the layouts whose records the orders restore.
    pub fn add_layouts(&mut self, layouts: Vec<keel_proof::LayoutProof>) {
        self.layouts.0.extend(layouts);
    }

    /// Checks all that a person cannot check by reading the order. `directory` is the signer's own, and may be old.
    pub fn check(&self, directory: &Directory, now: Time, order: &Order) -> Result<(), Objection> {
        check_dates(now, order)?;
        let (verifier, founders) = (&Verifier::default(), &directory.founding.administrators);
        if order.appointment != self.rotations().last().map(Order::digest)
            || verifier
                .rotations(directory.cluster, founders, directory.appointment(), self.rotations())
                .is_err()
                && !directory.is_appointed_again_by(self.rotations())
        {
            return Err(Objection::OtherAdministrators);
        }
        self.layouts.check(directory, order)?;
        let check = Check { grounds: self, directory, verifier };
        let next = match &order.command {
            Command::Recover { next, .. } => Some(&**next),
            Command::Reserve(it) => Some(&it.next),
            _ => None,
        };
        // An era or an epoch from the far future would outrank every later recovery (rule F6).
        let latest = Era(order.planned.since(directory.founding.time).as_secs() / 60 + ERA_SLACK);
        if let Some(next) = next.filter(|next| next.recovered_from.is_some()) {
            proven(
                next.era <= latest.max(Era(check.ended_by(next)?.1.era.0 + ERA_SLACK))
                    && *next == next.in_era(next.era),
                || format!("that it is time for era {}", next.era),
            )?;
        }
        match &order.command {
            Command::Publish(records) => records.iter().try_for_each(|(_, record)| check.record(record)),
            Command::Recover { last, next, position } => check.recovery(last, *position, next),
            Command::Reserve(it) => check.recovery(&it.last, it.position, &it.next),
            Command::Reconcile(it) => {
                check.restored(it.repairs.iter().flat_map(|it| it.versions.iter().flatten()))
            }
            Command::ChangeMembers(_)
            | Command::Fence { .. }
            | Command::Split(_)
            | Command::SetOwner(_)
            | Command::MoveAnchor(_)
            | Command::FoundingPolicy { .. }
            | Command::ConfirmPlainProjects { .. }
            | Command::RaiseLevel(_)
            | Command::SetCap(_) => Ok(()),
        }
    }

    /// Checks that the fenced members confirm a step of a recovery, as they do to `keel admin recover` (rules F3 and F4).
    /// `lost` are those that the signer knows to be lost. Returns the members whose word the signer must do without,
    /// which are none if a quorum confirms.
    ///
    /// ⚠ Whoever made the file may have left out any member's word.
    pub fn check_testimonies(
        &self,
        directory: &Directory,
        order: &Order,
        lost: &[ServerId],
    ) -> Result<Vec<ServerId>, Objection> {
        let (last, next, position) = match &order.command {
            Command::Recover { last, next, position } => (&**last, &**next, *position),
            // A tentative reservation binds nobody to its successor.
            Command::Reserve(it) if it.is_firm => (&it.last, &it.next, it.position),
            _ => return Ok(Vec::new()),
        };
        let verifier = &Verifier::default();
        let check = Check { grounds: self, directory, verifier };
        let (chain, ended) = check.ended_by(next)?;
        let successor = Reservation::successor_of(last, next);
        let agrees = |it: &Testimony| match &order.command {
            Command::Reserve(ours) => {
                it.promised == Some(ours.rank()) && it.reserved.is_none_or(|it| it == successor)
            }
            _ => it.reserved == Some(successor),
        };
        let (mut witnesses, mut listed, mut missing) = (0, 0, Vec::new());
        for member in &ended.members {
            let signed = self.rings.get(&next.ring).and_then(|ring| ring.testimonies.get(&member.server));
            let testimony = signed.filter(|it| it.is_by(verifier, member, &ended)).map(|it| it.testimony);
            match testimony.filter(|it| it.held <= position).filter(agrees) {
                Some(testimony) if testimony.voting == member.voting => {
                    witnesses += 1;
                    listed += usize::from(directory.lists(member));
                }
                Some(_) => {}
                None => missing.push(member.server),
            }
        }
        // Rule O5.
        if listed < ended.quorum() {
            check.epoch_chain(next.ring)?;
        }
        if check.precedes(last, &chain, &ended) {
            // Rule F6. The order drops whatever has been saved since that header, which any member since may have.
            let since = chain.committees().iter().filter(|it| (last.epoch..ended.epoch).contains(&it.epoch));
            let leavers = since.flat_map(|it| it.servers()).filter(|it| ended.member(*it).is_err());
            missing = BTreeSet::from_iter(leavers.chain(missing)).into_iter().collect();
        } else if witnesses >= ended.quorum() {
            // Any 2f+1 members include an honest signer of every save. Among fewer, the only signers may be liars.
            missing.clear();
        }
        // Rule F6. The order would drop whatever a later epoch has saved.
        let later =
            directory.newest_committee(next.ring).filter(|it| it.epoch > ended.epoch && **it != *next);
        if let Some(later) = later.filter(|_| next.recovered_from.is_some()) {
            missing = BTreeSet::from_iter(later.servers().chain(missing)).into_iter().collect();
        }
        let is_named = |server: &ServerId| lost.contains(server) || directory.departed.contains_key(server);
        match Vec::from_iter(missing.iter().copied().filter(|server| !is_named(server))) {
            unnamed if unnamed.is_empty() => Ok(missing),
            unnamed => Err(Objection::Unconfirmed(directory.server_names(unnamed))),
        }
    }
}

fn check_dates(now: Time, order: &Order) -> Result<(), Objection> {
    let lifetime =
        if matches!(order.command, Command::ChangeMembers(_)) { MOVE_LIFETIME } else { ORDER_LIFETIME };
    if order.planned > now + CLOCK_SLACK {
        Err(Objection::DatedAhead(words::date(order.planned)))
    } else if order.has_expired(now) {
        Err(Objection::Expired)
    } else if order.expires().is_some_and(|expires| expires > order.planned + lifetime) {
        Err(Objection::TooLong)
    } else {
        Ok(())
    }
}

struct Check<'a> {
    grounds: &'a Grounds,
    directory: &'a Directory,
    verifier: &'a Verifier,
}

impl Check<'_> {
    fn record(&self, record: &Record) -> Result<(), Objection> {
        match record {
            Record::Ring(plan) => {
                plan.members.iter().try_for_each(|member| self.voting_key(plan.ring, member))
            }
            Record::Policy(policy) => {
                let chain = self.epoch_chain(RingId::CATALOG)?;
                let is_true =
                    chain.committee_at(policy.catalog.epoch).is_some_and(|it| **it == policy.catalog);
                proven(is_true, || "that the voting keys in the policy are the catalog's".into())
            }
            _ => Ok(()),
        }
    }

    /// Rule W21: the catalog must have had each lasting record that a reconciliation writes.
    fn restored<'a>(&self, records: impl Iterator<Item = &'a Record>) -> Result<(), Objection> {
        let verify = |proof| self.directory.verify_earlier(self.verifier, proof).ok();
        let layouts = Vec::from_iter(self.grounds.layouts.0.iter().cloned().filter_map(verify));
        records.filter(|record| record.is_lasting()).try_for_each(|record| {
            let shows = |had: Record| match (&had, record) {
                (Record::Server(first), Record::Departure(second)) => second.repeats(first),
                _ => had == *record,
            };
            let had_it = layouts.iter().any(|layout| layout.records().any(shows));
            proven(had_it, || format!("that the catalog ever had this record {}", record.key().path))
        })
    }

    /// `last` must have been prepared at `position` or later.
    fn recovery(&self, last: &Header, position: Option<Position>, next: &Committee) -> Result<(), Objection> {
        let (ring, (chain, ended)) = (next.ring, self.ended_by(next)?);
        // Rule F5. Members that hold only the handover would confirm this, whatever the next epoch has saved.
        if last.handover.is_some() && last.epoch == ended.epoch && next.recovered_from.is_some() {
            return Err(Objection::SkipsAnEpoch);
        }
        let prepared = self.position_of(ring, last, &ended);
        // Rule F6: an earlier epoch went on past this one's start, or no state is left of that start.
        let has_passed_it =
            chain.has_lost(last.epoch, last.height) && last.height > self.start_of(&chain, &ended).height;
        let stands_in = (has_passed_it || next.is_provisional && self.precedes(last, &chain, &ended))
            && chain
                .committee_at(last.epoch)
                .is_some_and(|signers| self.position_of(ring, last, signers).is_some());
        proven(
            prepared.is_some() && prepared >= position
                || position.is_none() && (self.start_of(&chain, &ended) == *last || stands_in),
            || format!("that ring {ring} ever had the header {}", last.hash()),
        )?;
        // An order that completes a handover names no keys of its own. It must name those that the header does.
        if next.recovered_from.is_none() {
            let halves = ended.halves(&next.range.end, next.first_view).filter(|[lower, _]| lower == next);
            let successors = halves.map_or_else(|| vec![next.clone()], Vec::from);
            return proven(last.handover == Some(Header::digest_of_successors(&successors)), || {
                format!("that ring {ring} was handing over to these members")
            });
        }
        let level = ended.ruleset.max(keel_proof::Ruleset::FIRST_LEVEL);
        proven(next.ruleset <= level && next.tail == ended.tail, || {
            format!("that ring {ring} is at this level")
        })?;
        proven(next.anchor == ended.anchor, || format!("that ring {ring} has this anchor"))?;
        let mut new = next.members.iter().filter(|member| !ended.members.contains(member));
        new.try_for_each(|member| self.voting_key(ring, member))
    }

    /// The ring's epoch chain, and the committee that `next` follows.
    fn ended_by(&self, next: &Committee) -> Result<(EpochChain, Arc<Committee>), Objection> {
        let ring = next.ring;
        let chain =
            self.epoch_chain(ring).or_else(|objection| self.without_a_rotation(ring).ok_or(objection))?;
        let ended = chain.committees().iter().rfind(|ended| next.succeeds(ended.epoch));
        let ended = ended.cloned().ok_or_else(|| {
            Objection::Unproven(format!("that ring {ring} has had the epoch before {}", next.epoch))
        })?;
        Ok((chain, ended))
    }

    /// Rule O5: the catalog's epoch chain, if retired administrators have recovered it.
    ///
    /// ⚠ They can forge that. It is grounds only for another recovery, which a quorum of listed servers must confirm.
    fn without_a_rotation(&self, ring: RingId) -> Option<EpochChain> {
        let grounds = self.grounds.rings.get(&ring).filter(|_| ring == RingId::CATALOG)?;
        let chain = self.directory.trace(self.verifier, ring, &grounds.epoch_changes).ok()?;
        self.directory.is_before_a_lost_rotation(&chain).then_some(chain)
    }

    /// The highest position at which this committee is proven to have prepared the header.
    fn position_of(&self, ring: RingId, last: &Header, committee: &Committee) -> Option<Position> {
        let prepares_it = |quorum: &&Arc<QuorumCert>| {
            quorum.header == *last && self.verifier.quorum(committee, Arc::clone(quorum)).is_ok()
        };
        let quorums = self.grounds.rings.get(&ring).into_iter().flat_map(|grounds| &grounds.quorums);
        quorums.filter(prepares_it).map(|quorum| quorum.position()).max()
    }

    /// Whether the header is from before the one that this committee's epoch builds on.
    fn precedes(&self, header: &Header, chain: &EpochChain, committee: &Arc<Committee>) -> bool {
        header.epoch < committee.epoch && header.height < self.start_of(chain, committee).height
    }

    /// The header that this committee's epoch builds on.
    fn start_of(&self, chain: &EpochChain, committee: &Arc<Committee>) -> Header {
        if let Some(before) = committee.epoch.0.checked_sub(1) {
            return chain.since(Epoch(before))[0].last_header().clone();
        }
        let (directory, committee) = (Arc::new(self.directory.clone()), Arc::clone(committee));
        Rules { directory, committee, verifier: self.verifier.clone() }
            .genesis(Arc::new(MemoryNodes::default()))
            .header
    }

    /// A server that the directory does not list has no name to hide behind. It is shown with both of its keys.
    fn voting_key(&self, ring: RingId, member: &Member) -> Result<(), Objection> {
        let listed = self.directory.servers.get(&member.server).map(NextMember::from);
        let endorses = |it: &Endorsement| {
            (it.identity, it.voting.of(ring)) == (member.identity, member.voting)
                && it.is_valid(self.verifier)
        };
        proven(listed != Some((*member).into()) || self.grounds.endorsements.iter().any(endorses), || {
            format!(
                "that the voting key {} is {}'s",
                member.voting,
                self.directory.server_name(member.server)
            )
        })
    }

    fn epoch_chain(&self, ring: RingId) -> Result<EpochChain, Objection> {
        let epoch_changes = self.grounds.rings.get(&ring).map_or(&[][..], |grounds| &grounds.epoch_changes);
        // Stolen keys could make a chain, but not one that agrees with the catalog's announcement.
        let agrees = |chain: &EpochChain| {
            let announced = self.directory.announcements.get(&ring).map(|announced| &announced.committee);
            // `check_testimonies` has the signer name the members of a later epoch that a recovery would drop.
            announced.is_none_or(|announced| {
                chain.agrees_with(announced) || chain.committee().epoch < announced.epoch
            })
        };
        // Nothing announces the catalog's own epochs, but the layout's proof has them.
        let known =
            self.directory.layouts().last().map(|it| it.catalog()).filter(|_| ring == RingId::CATALOG);
        let is_no_fork = |chain: &EpochChain| known.is_none_or(|known| !chain.conflicts_with(known));
        let chain =
            self.directory.trace(self.verifier, ring, epoch_changes).ok().filter(agrees).filter(is_no_fork);
        chain.ok_or_else(|| Objection::Unproven(format!("which members ring {ring} has had")))
    }
}

fn proven(holds: bool, what: impl FnOnce() -> String) -> Result<(), Objection> {
    if holds { Ok(()) } else { Err(Objection::Unproven(what())) }
}
