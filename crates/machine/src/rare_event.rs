//! The things that a server does seldom or never in a healthy cluster.

use std::fmt;

use strum::EnumMessage;

/// A path that operators want to see in logs and metrics, and that tests want to know was taken.
///
/// A variant's name in snake case is its label in `keel_events_total`. Its comment is its line in the log.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::EnumMessage,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum RareEvent {
    // Leaders
    /// Complained of a leader that certifies nothing.
    ComplainedNoProgress,
    /// Complained of a leader that is silent or has resigned.
    ComplainedLeaderGone,
    /// Complained of a leader that is late with a request.
    ComplainedLeaderLate,
    /// Complained of a leader that broke the protocol.
    ComplainedLeaderCheated,
    /// Complained of a leader that says it is busy and does little work.
    ComplainedLowThroughput,
    /// Complained of a leader of which f+1 other members have long complained.
    ComplainedWithOthers,
    /// Resigned as leader.
    Resigned,
    /// Deposed a leader.
    DeposedLeader,
    /// Joined a view on seeing a quorum of its votes.
    JoinedViewByVotes,
    /// Voted again for a handover, in a later view.
    VotedAgainForHandover,

    /// The wall clock jumped ahead, and is not believed yet. Check this server's time source.
    ClockJumped,

    // Proof of faults
    /// Kept evidence that a member signed conflicting statements.
    KeptEvidence,
    /// Saw a certificate that conflicts with the final chain.
    SawForkedCertificate,
    /// Saw a state whose chain of epochs conflicts with the known chain.
    SawForkedEpochs,

    // Catching up
    /// Fetched missing blocks from another member.
    FetchedBlocks,
    /// Fetched a block that turned out to be invalid.
    FetchedInvalidBlock,
    /// Found the ring's state damaged on disk.
    FoundStateDamaged,
    /// Began to replay the blocks of a long absence, from the other members' disks.
    ReplayedBlocks,
    /// Caught up by copying the ring's state.
    CaughtUpByCopy,
    /// Began to copy a ring's state.
    CopiedState,
    /// A secondary took its first header of a ring, or one whose blocks it had wanted to replay.
    SkippedBlocks,
    /// Gave up on the server that a state was being copied from.
    DroppedCopySource,
    /// Stopped copying a state, since the disk is almost full. The copy goes on once space has been freed.
    CopyWaitsForRoom,
    /// Stopped executing updates until a late checkpoint is stored. This server's disk is too slow for its load.
    WaitedForCheckpoint,
    /// Found that no member has a chunk which a copied state needs.
    NoMemberHasChunk,
    /// Found a node of the Merkle map missing or damaged.
    LostMapNode,

    // Keys and epochs
    /// Started without a vote log.
    StartedWithoutVoteLog,
    /// Began to wait for more answers, since the members' disks may be old. `keel status` says which servers to start.
    WaitedForSilentServers,
    /// Went on without some of those servers, since no other showed that its disk is old.
    WentOnWithoutSilentServers,
    /// Found that the disk was rolled back: peers hold later votes of this member, or the machine's memory counted them.
    FoundDiskRolledBack,
    /// Looked through a state that its ring has gone on without. Any saves that only it had are in the folder `data/set-aside`.
    SetStateAside,
    /// Came back with a voting key that the ring has retired.
    CameBackWithRetiredKey,
    /// Asked the ring to accept a new voting key.
    AskedForNewKey,
    /// Erased the voting key of a past epoch of the catalog.
    ErasedCatalogKey,
    /// Erased the voting key, having left every ring.
    ErasedKeyOnRetiring,
    /// Entered a new epoch.
    EnteredEpoch,
    /// Stopped voting in this epoch, on the administrators' order.
    WasFenced,
    /// Asked to join the ring.
    AskedToJoin,
    /// Left the ring.
    LeftRing,
    /// Started a ring that split off from another.
    SplitOff,

    // The tree of secondaries
    /// Left a parent in the tree that skipped blocks.
    LeftSkippingParent,
    /// Left a parent in the tree that lagged behind the ring.
    LeftTrailingParent,

    // Content
    /// Found a damaged chunk.
    ChunkDamaged,
    /// Gave up on a member that was slow to send a chunk.
    ChunkOverdue,
    /// Collected a chunk that no version needs.
    ChunkCollected,
    /// Deleted the content of a ring that this server has left.
    DeletedRingContent,
    /// Dropped the unfinished uploads of a ring that this server has left.
    DroppedUnfinishedUploads,
    /// Found that another member cannot show a chunk which it must keep.
    MemberFailedChallenge,

    // The network
    /// Dropped a message that its link had no room for.
    DroppedMessage,
    /// Dropped a read or an update that had waited for longer than its client would.
    DroppedStaleRead,
    /// Dropped an answer to a read, which the link had no room for in time.
    DroppedStaleAnswer,
}

impl RareEvent {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    pub fn label(self) -> &'static str {
        self.into()
    }
}

impl fmt::Display for RareEvent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.get_documentation().unwrap_or(self.label()))
    }
}
