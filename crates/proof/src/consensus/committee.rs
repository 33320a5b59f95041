//! A ring during one epoch: its range of file keys, its 3f+1 members, and who leads which view.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{PATH_BYTES, RING_MEMBERS};
use crate::{
    Claim, ClusterId, Epoch, Hash, Invalid, Key, KeyRange, NextMember, PublicKey, RingId, SecretKey,
    ServerId, Signature, SiteId, Statement, Verifier, View,
};
use crate::{Era, Ruleset, Tail, extension};

/// An era is a minute, and no ring hands over so often. Epochs then fit in 32 bits for 81 years (rule W1).
pub(crate) const EPOCHS_AN_ERA: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub server: ServerId,
    pub site: SiteId,
    /// The server's permanent key, with which it signs the request for a new voting key.
    pub identity: PublicKey,
    /// The key that signs the member's statements. It is stored in the vote log, and is lost with that log.
    pub voting: PublicKey,
}

/// A primary's voting keys. The key for the catalog is separate, because it serves for only one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotingKeys<K = PublicKey> {
    pub rings: K,
    pub catalog: K,
}

/// A server's signature on its voting keys. With it, an administrator who cannot ask the server can still check whose
/// keys an order names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub identity: PublicKey,
    pub voting: VotingKeys,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    pub cluster: ClusterId,
    pub ring: RingId,
    pub epoch: Epoch,
    pub range: KeyRange,
    /// Views carry on across epochs, so that a handover does not bring back a deposed leader.
    pub first_view: View,
    /// After a recovery, the header that this epoch builds on. Otherwise it builds on a handover.
    pub recovered_from: Option<Hash>,
    pub ruleset: Ruleset,
    /// It is 0 under [`Ruleset::V0`].
    pub era: Era,
    /// The digest of the order that appointed the administrators, or `None` under the founders. The administrators
    /// whom that order replaced have no say in this epoch.
    pub appointment: Option<Hash>,
    /// Set by a recovery that may have lost saves, until the ring and the catalog agree again (rules W16 and W17).
    pub is_provisional: bool,
    /// What [`Self::seating`] was when the last handover ended. Read it through that method.
    pub seated: Option<Hash>,
    /// A committee of the catalog that this ring's chain has proved. A decision's proof may begin there (rule E7).
    pub anchor: Option<Anchor>,
    /// The home member first, and then the order in which the others lead.
    pub members: Vec<Member>,
    pub tail: Tail,
}

/// Names one committee of the catalog, as proved from one policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub epoch: Epoch,
    pub digest: Hash,
}

impl Anchor {
    /// The digest covers the order that published the policy, so a new policy voids every anchor.
    pub fn new(policy: &crate::Order, catalog: &Committee) -> Self {
        Self { epoch: catalog.epoch, digest: Hash::of("keel/anchor/1", &(policy.digest(), catalog)) }
    }
}

impl BorshSerialize for Committee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            cluster,
            ring,
            epoch,
            range,
            first_view,
            recovered_from,
            ruleset,
            era,
            appointment,
            is_provisional,
            seated,
            anchor,
            members,
            tail,
        } = self;
        (cluster, ring, epoch, range, first_view).serialize(writer)?;
        extension::write_with_tail(recovered_from, (*ruleset, *era), tail, writer)?;
        extension::write(appointment, *is_provisional, writer)?;
        extension::write(seated, *anchor, writer)?;
        members.serialize(writer)
    }
}

impl BorshDeserialize for Committee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (cluster, ring, epoch, range, first_view) = BorshDeserialize::deserialize_reader(reader)?;
        let (recovered_from, (ruleset, era), tail) = extension::read_with_tail(reader)?;
        let (appointment, is_provisional) = extension::read(reader)?;
        let (seated, anchor) = extension::read(reader)?;
        let members = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            cluster,
            ring,
            epoch,
            range,
            first_view,
            recovered_from,
            ruleset,
            era,
            appointment,
            is_provisional,
            seated,
            anchor,
            members,
            tail,
        })
    }
}

impl VotingKeys {
    pub fn of(&self, ring: RingId) -> PublicKey {
        if ring == RingId::CATALOG { self.catalog } else { self.rings }
    }
}

impl Endorsement {
    pub fn new(identity: &SecretKey, voting: VotingKeys) -> Self {
        Self { identity: identity.public(), voting, signature: identity.sign(&Self::digest(voting)) }
    }

    pub fn is_valid(&self, verifier: &Verifier) -> bool {
        verifier.signature(&self.identity, &Self::digest(self.voting), &self.signature).is_ok()
    }

    fn digest(voting: VotingKeys) -> Hash {
        Hash::of("keel/endorsement/1", &voting)
    }
}

impl VotingKeys<SecretKey> {
    /// Makes both keys. Neither may be derivable from the other, since they are erased at different times.
    pub fn make(mut key_for: impl FnMut(&'static str) -> SecretKey) -> Self {
        Self { rings: key_for("voting"), catalog: key_for("catalog") }
    }

    pub fn public(&self) -> VotingKeys {
        VotingKeys { rings: self.rings.public(), catalog: self.catalog.public() }
    }
}

impl Committee {
    /// How many members may lie: f.
    pub fn faults(&self) -> usize {
        self.members.len().saturating_sub(1) / 3
    }

    pub fn quorum(&self) -> usize {
        2 * self.faults() + 1
    }

    pub fn leader(&self, view: View) -> &Member {
        &self.members[(view.0 % self.members.len() as u64) as usize]
    }

    pub fn member(&self, server: ServerId) -> Result<&Member, Invalid> {
        self.members.iter().find(|member| member.server == server).ok_or(Invalid::Stranger(server))
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.members.iter().map(|member| member.server)
    }

    /// The members in the form that a [`MemberChange`](crate::MemberChange) lists them in.
    pub fn next_members(&self) -> Vec<NextMember> {
        self.members.iter().copied().map(NextMember::from).collect()
    }

    /// Names the move or the recovery that gave the ring its members, or is `None` while it has its founders. New keys,
    /// new administrators and splits leave it as it is. It hashes a header, so nobody can know it ahead.
    pub fn seating(&self) -> Option<Hash> {
        self.recovered_from.or(self.seated)
    }

    /// This committee as the one that a recovery begins on the header `last`, in the first era that it may have.
    pub fn recovering_from(&self, last: Hash) -> Self {
        let era = Era(self.era.0.max(self.epoch.0 / EPOCHS_AN_ERA).saturating_add(1));
        let ruleset = self.ruleset.max(Ruleset::FIRST_LEVEL);
        Self { recovered_from: Some(last), ruleset, ..self.in_era(era) }
    }

    /// Rule F6: this committee in a later era. Its epoch leaps with the era, and so passes any handover that the recovery
    /// has not heard of. It keeps its last two digits, which tell the epoch that it ends.
    pub fn in_era(&self, era: Era) -> Self {
        let epoch = era.0.saturating_mul(EPOCHS_AN_ERA).saturating_add(self.epoch.0 % EPOCHS_AN_ERA);
        Self { era, epoch: Epoch(epoch), ..self.clone() }
    }

    /// Whether this committee was planned as the successor of that epoch.
    pub fn succeeds(&self, ended: Epoch) -> bool {
        self.epoch > ended && (self.epoch.0 - ended.0) % EPOCHS_AN_ERA == 1
    }

    /// Rule F6: whether this committee shows that a recovery has dropped the split which made another ring.
    ///
    /// ⚠ Only that ring's first key counts. Later splits may divide its other keys, and so may its own.
    pub fn displaces(&self, other: &Self) -> bool {
        self.ring != other.ring && self.era > other.era && self.range.contains(&other.range.start)
    }

    /// The same ring in its next epoch, for the caller to amend.
    pub fn successor(&self, first_view: View) -> Self {
        let (epoch, seated) = (self.epoch.next(), self.seating());
        Self { epoch, first_view, recovered_from: None, seated, ..self.clone() }
    }

    /// Both halves of a split, in the next epoch: this ring below `at`, and its child ring from there on.
    /// `None` if either would have no keys, or if `at` is too long for a path.
    pub fn halves(&self, at: &Key, first_view: View) -> Option<[Self; 2]> {
        let (mut lower, mut upper) = (self.successor(first_view), self.successor(first_view));
        (lower.range.end, upper.range.start) = (at.clone(), at.clone());
        upper.ring = self.ring.child_ring(&self.range);
        (self.range.start < *at && *at < self.range.end && at.path.len() <= PATH_BYTES)
            .then_some([lower, upper])
    }

    pub fn statement(&self, claim: Claim) -> Statement {
        Statement { cluster: self.cluster, ring: self.ring, epoch: self.epoch, era: self.era, claim }
    }

    /// Refuses a committee whose size, sites or keys would make its quorums unsafe, or that this build cannot read.
    /// It reads the level after its own, though it cannot execute that (rule E11).
    pub fn check_shape(&self) -> Result<(), Invalid> {
        fn distinct<T: Ord>(members: &[Member], by: impl Fn(&Member) -> T) -> bool {
            members.iter().map(by).collect::<BTreeSet<_>>().len() == members.len()
        }
        if self.ruleset > Ruleset::NEWEST.next() {
            return Err(Invalid::Ruleset(self.ruleset));
        }
        let members = &self.members;
        let flaw = if self.ruleset == Ruleset::V0 && (self.era != Era(0) || self.is_provisional) {
            "the first rules have no eras"
        } else if self.ruleset <= Ruleset::FIRST_LEVEL && !self.tail.is_empty() {
            "a committee has fields that its rules do not"
        } else if members.len() % 3 != 1 || !(4..=RING_MEMBERS).contains(&members.len()) {
            "a ring needs 3f+1 members: 4, 7 or 10"
        } else if !distinct(members, |member| member.site) || !distinct(members, |member| member.server) {
            "two members of a ring are at one site"
        } else if !distinct(members, |member| member.voting) || members.iter().any(|m| m.voting.is_weak()) {
            "a member's voting key is weak or shared"
        } else {
            return Ok(());
        };
        Err(Invalid::Malformed(flaw))
    }

    /// Checks that `signers` are 2f+1 members, in rising order so that none is counted twice.
    pub fn check_signers(&self, signers: impl IntoIterator<Item = ServerId>) -> Result<(), Invalid> {
        let (mut found, mut last) = (0, None);
        for server in signers {
            self.member(server)?;
            if last.replace(server).is_some_and(|last| last >= server) {
                return Err(Invalid::RepeatedSigner(server));
            }
            found += 1;
        }
        let needed = self.quorum();
        if found < needed { Err(Invalid::TooFewSigners { found, needed }) } else { Ok(()) }
    }
}
