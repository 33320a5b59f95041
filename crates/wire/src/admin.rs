//! What an operator's tools say to a server, and what it reports back.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::state::Timeline;
use keel_proof::{
    Certificate, Committee, Epoch, EpochChange, Evidence, Height, OfferedKey, ProvenOrder, PublicKey,
    QuorumCert, RingId, ServerId, Signature, SignedTestimony, Time, View, VotingKeys,
};

/// An order of the administrators for one ring, with what the server may need to learn before it can obey.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    pub ring: RingId,
    pub proven_order: ProvenOrder,
    /// The ring's changes of epoch since its founding.
    pub epoch_changes: Vec<EpochChange>,
    /// In a recovery: the prepared header that the operator has chosen, which the server is to fetch.
    pub prepared: Option<Arc<QuorumCert>>,
}

/// A page of a report has at most this many epoch changes and seats together.
pub const PAGE_ITEMS: usize = 128;

/// A page also ends once its items have this many bytes.
pub const PAGE_BYTES: usize = 1024 * 1024;

/// Where a page of a report begins. A report has the epoch changes first, and then the seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Cursor {
    /// At the change that ends this epoch of this ring.
    EpochChange(Epoch, RingId),
    Seat(RingId),
}

/// One page of a primary's answer to an operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The voting keys that the server would use in a new epoch.
    pub voting: VotingKeys<OfferedKey>,
    /// The signature of the server's [`keel_proof::Endorsement`] of those keys.
    pub endorsement: Signature,
    /// The epoch changes of the server's rings and their ancestors. Each comes once, in the order of the epochs, and so
    /// after the one that it follows. The answer to an order has only the newest.
    pub epoch_changes: Vec<EpochChange>,
    pub seats: Vec<SeatReport>,
    pub doubts: Vec<Doubt>,
    /// Where the next page begins, if there is one.
    pub next: Option<Cursor>,
}

/// One server's unsigned report on how another server has answered its challenges for content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Doubt {
    pub server: ServerId,
    /// How many challenges the other server has failed since it last passed many in a row.
    pub failed: u64,
    /// Set if the other server has left many challenges in a row unanswered, or answered them only with excuses: the ring
    /// of the latest. That counts against it only if it claims to vote there.
    pub evasive: Option<RingId>,
}

/// A server's report on one ring. The quorums and evidence can be verified, and the rest is the server's
/// own word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatReport {
    pub ring: RingId,
    /// The key that the server signs with in the newest epoch, or else the key that the server offers.
    pub voting: PublicKey,
    /// The ring's newest epoch that the server knows of.
    pub epoch: Epoch,
    /// The certificate of the server's final header.
    pub certificate: Option<Certificate>,
    /// The server's held lock: the highest prepared header of this epoch that it also holds. A recovery chooses
    /// among these (rule F3).
    pub held_lock: Option<Arc<QuorumCert>>,
    /// If the server has lost a state of this epoch, or cannot read it: how far it may have voted to commit (rule F3).
    pub lost: Option<keel_proof::Position>,
    /// The committees that `held_lock` names, if it is a handover. The header has only their hash.
    pub successors: Vec<Committee>,
    /// The highest reservation that the server has taken in this epoch, and the highest firm one (rule F4). They are
    /// synced if the server says that it is fenced.
    pub reservations: Vec<ProvenOrder>,
    /// The votes for those reservations' headers, if the server held them when it took the reservations.
    pub reserved_votes: Vec<Arc<QuorumCert>>,
    pub evidence: Vec<Evidence>,
    pub view: View,
    pub activity: Activity,
    /// `None` while the server is still comparing its chunks with the ring's versions.
    pub inventory: Option<Inventory>,
    pub handicap: Option<Handicap>,
    /// How many requests the server has seen certified since it started.
    pub updates: u64,
    /// Whether the present leader has lately held back a guaranteed request for seconds, and has not certified it since.
    pub is_censored: bool,
    /// The other members from which the server has had no heartbeat lately, or none that shows any progress.
    pub unheard: Vec<ServerId>,
    /// If it leads the ring and its link has lately been full: the Mbit/s that the link had for its proposals.
    pub full_link_mbit_s: Option<u32>,
    /// The members from which the server has had no prepare vote while the ring went on for seconds. It lists itself too
    /// if it has cast none, or none since it started.
    pub absent: Vec<ServerId>,
    /// If it is fenced: its signed word on that, for the administrators who sign the recovery (rule O3).
    pub testimony: Option<SignedTestimony>,
    /// If it is fenced: the order that fenced it.
    pub fence: Option<Box<ProvenOrder>>,
    /// The times that the ring has had, by which it judges whether an order has expired (rule H5).
    pub timeline: Timeline,
    /// If 2f members have answered since its start, and that is not enough: the members and followers that have not
    /// (rule R1).
    pub awaited: Vec<ServerId>,
    /// How many members a save needs in the newest epoch.
    pub quorum: u32,
}

/// Why a member does not count, even if it votes. It counts only if it could sign any save now, and has all its content.
/// Whatever tells an operator that a ring is safe goes by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Handicap {
    DiskExhausted,
    DiskStalled,
    DiskNearlyFull,
    /// It has not compared its chunks with the ring's versions since it started, skipped blocks, or failed to fetch one.
    ContentUnchecked,
    ContentLacking,
    /// It is still fetching saves that became final seconds ago.
    ContentBehind,
    /// More than f members say that it has failed or ignored their storage challenges.
    ContentDoubted,
    CutOff,
}

impl Handicap {
    /// What follows the member's name.
    pub fn in_words(self) -> &'static str {
        match self {
            Self::DiskExhausted => "is out of disk space, and takes no save",
            Self::DiskStalled => "has a disk that takes seconds for each write, or finishes none",
            Self::DiskNearlyFull => "is down to its disk's reserve, and takes no upload",
            Self::ContentUnchecked => "is checking that it has all content",
            Self::ContentLacking => "lacks some content",
            Self::ContentBehind => "is still fetching the content of recent saves",
            Self::ContentDoubted => "has failed the other members' checks of its content",
            Self::CutOff => "is cut off from the other members",
        }
    }
}

/// What a member found when it last compared its chunks with a ring's versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The comparison covered every version that was saved before this epoch.
    pub epoch: Epoch,
    /// The versions that were saved before this epoch have also been read back, and matched their hashes. A member
    /// does that only after another has left.
    pub read_back: Epoch,
    /// The sizes of all versions together. In a report it is the sum of the ring's ledgers instead.
    pub bytes: u64,
    /// The number of versions for which the member could not get every chunk.
    pub lacking: u64,
    /// Whether the member's disk was too full for some of those chunks.
    pub lacks_room: bool,
    /// If every server that may have those chunks has denied them: the member's height before it asked (rule M7).
    pub denied_at: Option<keel_proof::Height>,
}

impl Inventory {
    /// The versions whose bytes may yet come from some server.
    pub fn awaited(&self) -> u64 {
        if self.denied_at.is_some() { 0 } else { self.lacking }
    }

    pub fn lost(&self) -> u64 {
        self.lacking - self.awaited()
    }

    /// The epoch before which the member vouches for all content, as rule M3 asks.
    pub fn has_content_before(&self) -> Option<Epoch> {
        (self.lacking == 0).then_some(self.read_back.min(self.epoch))
    }
}

/// What any server, primary or secondary, says that it holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub clock: Time,
    /// The space by which it admits content.
    pub space: Option<Space>,
    pub fullest_disk: Option<Space>,
    /// How many dropped histories it keeps in `data/set-aside` (rule F6).
    pub set_aside: u32,
    pub rings: Vec<HeldRing>,
    /// The primaries in its directory, which are those that it takes links from.
    pub primaries: Vec<ServerId>,
    /// The server's [`crate::RELEASE`].
    pub release: String,
    /// The level of the server's build.
    pub level: keel_proof::Ruleset,
    /// The users who have lately come with a build of an earlier level. Only an administrator is told.
    pub old_clients: Vec<PublicKey>,
}

/// The size and free space, in bytes, of the file system that holds a server's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Space {
    pub free: u64,
    pub total: u64,
}

impl Space {
    /// The free space that new content may take. The rest is a reserve of 2 GiB, or a tenth of a smaller disk, for
    /// the log, the state and the rewriting of packs.
    pub fn room(self) -> u64 {
        self.free.saturating_sub(self.reserve())
    }

    /// Whether only a quarter of the reserve is left, which not even the content inside blocks may take.
    pub fn is_exhausted(self) -> bool {
        self.free <= self.reserve() / 4
    }

    /// Whether a copy of a state may write more nodes. A copy that the server can do without leaves half the reserve,
    /// so that the server's other rings go on. One that `is_needed` leaves only enough to keep the server running.
    pub fn has_room_for_state(self, is_needed: bool) -> bool {
        self.free > if is_needed { self.last_margin() } else { self.reserve() / 2 }
    }

    /// The end of the reserve, on which the log and the index live.
    pub fn last_margin(self) -> u64 {
        self.reserve() / 32
    }

    pub fn reserve(self) -> u64 {
        (self.total / 10).min(2 << 30)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldRing {
    pub ring: RingId,
    /// The height and time of the header that the server answers reads from, if there is such a header.
    pub served: Option<(Height, Time)>,
    /// That header's certificate, from which a recovery may go on (rule F3).
    pub certificate: Option<Certificate>,
    pub copy: Option<Copying>,
}

/// A served header that is older than this is stale, since a ring certifies a header every second.
pub const STALE: Duration = Duration::from_secs(10);

/// Why a server cannot answer a ring's reads from a recent header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staleness {
    NoHeader,
    Old(Duration),
}

impl HeldRing {
    /// Both the server's own health page and the cluster's status go by this.
    pub fn staleness(&self, now: Time) -> Option<Staleness> {
        match self.served {
            None => Some(Staleness::NoHeader),
            Some((_, stamp)) => (now.since(stamp) > STALE).then(|| Staleness::Old(now.since(stamp))),
        }
    }
}

/// How far a copy of a ring's content has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Copying {
    pub bytes: u64,
    pub millis: u64,
}

/// What a primary is doing in one ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Activity {
    Voting,
    /// Waiting for the answers to its SYNC after a start (rule R1), or fetching the blocks that it missed.
    CatchingUp,
    /// Copying the ring's state and content.
    Copying,
    /// Caught up, and waiting for an epoch that admits its key.
    AwaitingEpoch,
    /// The server will never vote in this epoch again, and has synced that to its log.
    Fenced,
    /// The server is not a member, and is not trying to join.
    Retired,
}
