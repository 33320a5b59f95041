//! The records of the vote log. Replaying a record twice changes nothing, so a checkpoint may log a record again.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::Recovered;
use keel_proof::{
    Blob, Block, Directory, EpochChange, Evidence, Height, ProvenOrder, QuorumCert, RingId, SecretKey,
    VotingKeys, encode,
};

use crate::blocks::block_tree::Held;
use crate::fences::Fences;
use crate::pbft::{self, VoteState};
use crate::signer::keyring::Seeds;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// The seeds of the voting keys. They live here so that the keys and the votes are lost together.
    Key(Seeds),
    Replica(RingId, ReplicaRecord),
    /// The epochs in which the administrators have stopped this server from voting.
    Fences(Fences),
}

/// A record that belongs to one ring.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ReplicaRecord {
    /// A block that the member holds. The block's content was written just before this record.
    Block(Arc<Block>),
    VoteState(VoteState),
    /// A lock, or a certificate.
    QuorumCert(Arc<QuorumCert>),
    /// One more link of the ring's epoch chain.
    EpochChange(EpochChange),
    /// Proof that another member has lied.
    Evidence(Box<Evidence>),
    /// The order that lets this server join the ring, while it copies the ring's state.
    Joining(Box<ProvenOrder>),
    /// A reservation that the member has taken (rule F4).
    Reservation(Box<ProvenOrder>),
    InTouch(InTouch),
    /// The votes for the header of a reservation that the member has taken.
    ReservedVotes(Arc<QuorumCert>),
    /// A certified block that the member has replayed without some of its content (rule R7).
    PartialBlock(Arc<Block>),
}

/// The member had finished rule R1 in this ring, when its log had this [`keel_machine::Provenance`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct InTouch {
    /// Unused. It keeps its place in the stored bytes.
    pub retired: Option<u64>,
    pub streak: Option<u64>,
    /// The height of its final header.
    pub height: Height,
}

impl ReplicaRecord {
    pub fn of_block(held: &Held) -> Self {
        let block = Arc::clone(&held.block);
        if held.is_partial { Self::PartialBlock(block) } else { Self::Block(block) }
    }

    pub fn block(&self) -> Option<&Arc<Block>> {
        match self {
            Self::Block(block) | Self::PartialBlock(block) => Some(block),
            _ => None,
        }
    }
}

impl From<pbft::Record> for ReplicaRecord {
    fn from(record: pbft::Record) -> Self {
        match record {
            pbft::Record::State(state) => Self::VoteState(state),
            pbft::Record::Lock(lock) => Self::QuorumCert(lock),
        }
    }
}

/// A recovered log, with its records grouped by ring.
#[derive(Default)]
pub(crate) struct Log {
    pub keys: Option<Seeds>,
    pub fences: Fences,
    pub replicas: BTreeMap<RingId, Vec<ReplicaRecord>>,
}

impl Log {
    /// Decodes a recovered log. If any record does not decode, the whole log counts as empty, because the
    /// unreadable record could be a vote. A real server never gets that far: it refuses to start unless
    /// [`can_read_log`] holds.
    pub fn read(records: &[Blob]) -> Self {
        let mut log = Self::default();
        for bytes in records {
            match borsh::from_slice(bytes) {
                Ok(Record::Key(seeds)) => log.keys = Some(seeds),
                Ok(Record::Replica(ring, record)) => log.replicas.entry(ring).or_default().push(record),
                Ok(Record::Fences(fences)) => log.fences = fences,
                Err(_) => return Self::default(),
            }
        }
        log
    }
}

/// Whether this version of Keel can decode every record of a recovered log.
pub fn can_read_log(records: &[Blob]) -> bool {
    records.iter().all(|bytes| borsh::from_slice::<Record>(bytes).is_ok())
}

/// A ring whose records cannot be replayed, because neither the directory nor a checkpoint says how it was founded.
pub fn unknown_ring_in_log(directory: &Directory, recovered: &Recovered) -> Option<RingId> {
    let is_known = |ring: &RingId| {
        directory.rings.contains_key(&ring.founded())
            || recovered.snapshots.iter().any(|it| it.ring() == *ring)
    };
    // Decode only the variant's tag and the ring, since the rest of a record may be large.
    let ring_of = |record: &Blob| RingId::deserialize(&mut record.strip_prefix(&[1])?).ok();
    recovered.records.iter().filter_map(ring_of).find(|ring| !is_known(ring))
}

/// The record that a newly founded primary's log must start with.
pub fn first_record(voting: &VotingKeys<SecretKey>) -> Blob {
    encode(&Record::Key(voting.into())).into()
}

/// The voting keys in an encoded record. Empty for any record but the one that holds them.
pub fn keys_in(record: &[u8]) -> Vec<SecretKey> {
    // Check the variant's tag first, to avoid decoding the other records, which may be large.
    let Some((0, seeds)) = record.split_first() else { return Vec::new() };
    borsh::from_slice::<Seeds>(seeds).map(|seeds| seeds.keys()).unwrap_or_default()
}

/// For the lab, which builds states offline: this log, if all its votes in one ring were those for the lock's header.
pub fn log_after_voting(records: &[Blob], lock: &Arc<QuorumCert>) -> Vec<Blob> {
    let QuorumCert { view, ref header, .. } = **lock;
    let stays = |record: &&Blob| match borsh::from_slice(record) {
        Ok(Record::Replica(ring, it)) => ring != header.ring || matches!(it, ReplicaRecord::EpochChange(_)),
        _ => true,
    };
    let (tip, prepared) = (Some(header.into()), Some(lock.position()));
    let vote_state = VoteState { epoch: header.epoch, view, tip, prepared, fenced: false };
    let votes = [ReplicaRecord::QuorumCert(Arc::clone(lock)), ReplicaRecord::VoteState(vote_state)];
    let votes = votes.map(|record| encode(&Record::Replica(header.ring, record)).into());
    records.iter().filter(stays).cloned().chain(votes).collect()
}

#[cfg(test)]
mod tests {
    use keel_proof::{Epoch, Hash, Position, View};

    use super::*;
    use crate::blocks::BlockId;

    /// If this test fails, old logs can no longer be read: raise the data folder's format along with the change.
    /// The types that a record takes from other crates are pinned by the tests of `keel-wire`.
    #[test]
    fn the_bytes_of_every_record() {
        let (tip, prepared) = (
            BlockId { height: Height(3), hash: Hash([4; 32]) },
            Position { view: View(5), height: Height(6) },
        );
        let vote_state = VoteState {
            epoch: Epoch(1),
            view: View(2),
            tip: Some(tip),
            prepared: Some(prepared),
            fenced: true,
        };
        assert_eq!(encode(&vote_state), encode(&(1u64, 2u64, 1u8, 3u64, [4u8; 32], 1u8, 5u64, 6u64, 1u8)));
        let [rings, catalog] = [7, 8].map(|byte| SecretKey::from_seed([byte; 32]));
        assert_eq!(
            *first_record(&VotingKeys { rings, catalog }),
            *encode(&(0u8, 0u32, [7u8; 32], [8u8; 32]))
        );
        let with_an_older = encode(&(0u8, vec![[6u8; 32]], [7u8; 32], [8u8; 32]));
        assert_eq!(Vec::from_iter(keys_in(&with_an_older).iter().map(|key| key.seed()[0])), [6, 7, 8]);

        let mut fences = Fences::default();
        let order = ProvenOrder::deserialize(&mut &[0; 1024][..]).unwrap();
        fences.add(RingId(9), Epoch(1), order.clone());
        assert_eq!(encode(&Record::Fences(fences)), encode(&(2u8, 1u32, 9u64, 1u64, order)));

        // Each kind, with every field zero.
        let zeros = |tag: u8| [&encode(&(1u8, 9u64, tag))[..], &[0; 1024]].concat();
        let kinds = (0..).map_while(|tag| Record::deserialize(&mut &*zeros(tag)).ok()).map(|record| {
            let kind = match &record {
                Record::Key(_) | Record::Fences(_) => "of no ring",
                Record::Replica(ring, _) if *ring != RingId(9) => "of another ring",
                Record::Replica(_, ReplicaRecord::Block(_) | ReplicaRecord::PartialBlock(_)) => "block",
                Record::Replica(_, ReplicaRecord::VoteState(_)) => "vote state",
                Record::Replica(_, ReplicaRecord::QuorumCert(_)) => "quorum",
                Record::Replica(_, ReplicaRecord::EpochChange(_)) => "epoch change",
                Record::Replica(_, ReplicaRecord::Evidence(_)) => "evidence",
                Record::Replica(_, ReplicaRecord::Joining(_)) => "joining",
                Record::Replica(_, ReplicaRecord::Reservation(_) | ReplicaRecord::ReservedVotes(_)) => {
                    "reservation"
                }
                Record::Replica(_, ReplicaRecord::InTouch(_)) => "in touch",
            };
            (kind, encode(&record).len())
        });
        let pinned = [
            ("block", 231),
            ("vote state", 29),
            ("quorum", 232),
            ("epoch change", 238),
            ("evidence", 266),
            ("joining", 102),
            ("reservation", 102),
            ("in touch", 20),
            ("reservation", 232),
            ("block", 231),
        ];
        assert_eq!(Vec::from_iter(kinds), pinned);
    }
}
