//! What can be asked of a ring's state, and the one form that every answer takes.
//!
//! Rule Q1: an answer is a certificate and the nodes of the Merkle map that a lookup visits. The client verifies the
//! answer by running the same lookup over those nodes.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::first_rules::{Limit, Transfers};
use crate::grant::Grant;
use crate::map::Node;
use crate::propagation::{News, ProjectChange, Watermarks};
use crate::reconciliation::{Register, Registered};
use crate::removal::Standing;
use crate::room::Account;
use crate::snapshot::{At, Cited, Snapshot};
use crate::upload::{PartsPage, UploadId, UploadsPage};
use crate::{
    Blob, Certificate, EpochChange, Invalid, Key, KeyRange, Outcome, ProjectId, PublicKey, RequestKey, Right,
};
use crate::{Directory, Ledger, Takeover, Verified, Version, VersionNumber, state};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Latest(Key),
    Version(Key, VersionNumber),
    /// A page of a file's versions, newest first, from the version below `before`. A page may be short without being
    /// the last.
    History {
        key: Key,
        before: Option<VersionNumber>,
        limit: u32,
    },
    /// The live files whose path starts with `prefix.path`, from the path `from` on. With a delimiter,
    /// all those that share the next part of their path appear as one folder.
    List {
        prefix: Key,
        from: String,
        delimiter: Option<String>,
        /// Whether to list the files whose latest version is a delete, too.
        deleted: bool,
        limit: u32,
    },
    Outcome(RequestKey),
    /// A user's right in a project, whether it is the user's own or a group's.
    Right(ProjectId, PublicKey),
    /// The ledger of the key's project. The path only picks the ring.
    Ledger(Key),
    /// Each time that the administrators gave the key's project an owner, oldest first. The path only picks the ring.
    Takeovers(Key),
    /// One unfinished upload of a file, with its parts from the number `from` on.
    Parts {
        key: Key,
        upload: UploadId,
        from: u16,
        limit: u32,
    },
    /// The unfinished uploads of the files whose path starts with `prefix.path`, from this path and id on.
    Uploads {
        prefix: Key,
        from: (String, UploadId),
    },
    /// A page of the users and groups that have a right in the key's project, from this one on. The path only picks
    /// the ring.
    Members {
        key: Key,
        from: PublicKey,
    },
    /// A page of a project's keyring, from this position on. The path only picks the ring. The first ring decides
    /// the keyring, and the others have copies.
    Keyring {
        key: Key,
        from: u64,
    },
    /// How far the ring has got in the catalog's log, and in that of the key's project. The path only picks the ring.
    Watermarks(Key),
    /// A page of the catalog's log.
    News {
        after: u64,
    },
    /// One entry of a split project's log. Only the project's first ring may answer.
    NextChange {
        project: ProjectId,
        after: u64,
    },
    /// Retired for `Account`. Old blocks hold answers to it.
    Transfers(Key, Limit),
    /// Like `List`, but each file is as it was at `moment`, which is that of an earlier header (rule Q5). A file
    /// whose version of that moment is no longer kept is listed as it is now.
    ListAt {
        prefix: Key,
        from: String,
        delimiter: Option<String>,
        deleted: bool,
        limit: u32,
        moment: state::Moment,
    },
    /// What a member may know of the key's project, even while it is closed. The path only picks the ring.
    Standing(Key, PublicKey),
    /// `Right` as the first rules proved it, with no regard to closing. Their blocks hold such proofs.
    RightUnderFirstRules(ProjectId, PublicKey),
    /// The ring's ledger and books under the limit of the key's project. The path only picks the ring.
    Account(Key),
    /// The times that the ring has lived through (rule H5). The key picks the ring, and the project that one must be able to read.
    Timeline(Key),
    /// A page of the ring's register. The key only picks the ring.
    Register {
        key: Key,
        part: Register,
        from: Vec<u8>,
    },
    /// The version that was a file's latest in an earlier state.
    Earlier(Key, At),
    /// Like `List`, in an earlier state. It never shows a later version in place of one that has gone.
    ListEarlier {
        prefix: Key,
        from: String,
        delimiter: Option<String>,
        deleted: bool,
        limit: u32,
        at: At,
    },
    /// A page of the snapshots of the key's project, from this name on. The path only picks the ring.
    Snapshots {
        key: Key,
        from: String,
        limit: u32,
    },
    /// The citation of one folder of a snapshot. Only the project's first ring may answer.
    Cited {
        project: ProjectId,
        snapshot: String,
        folder: String,
    },
    /// A page of the files that have changed since an earlier state (rule Y1).
    Feed(Box<state::FeedQuery>),
    /// Whether the members of the key's project may use their rights (rule W24). The path only picks the ring.
    IsConfirmed(Key),
    /// Whether the user has a right that she may not use, by that rule. It proves a refusal to a member.
    IsSuspended(ProjectId, PublicKey),
    /// A page of the grants in the key's project, from this holder on. The path only picks the ring.
    Grants {
        key: Key,
        from: PublicKey,
    },
    /// The projects in which the reader has a right, from this key on. No proof answers it (rule Q11).
    OwnProjects(Key),
    /// The grants that one key may use in the key's project: her own, and her groups'. The path only picks the ring.
    GrantsOf(Key, PublicKey),
    /// A page of one path's leases, an exclusive one first (rule X12).
    Leases(Key),
    /// `Latest`, as this link's key is shown it. A server answers that key's `Latest` so (rule W29).
    LatestForLink(Key, PublicKey),
    /// `List` or `ListAt` of live files, as this link's key is shown it (rule W29).
    ListForLink {
        prefix: Key,
        from: String,
        delimiter: Option<String>,
        limit: u32,
        moment: Option<state::Moment>,
        link: PublicKey,
    },
}

/// The result of a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Found {
    /// The result of `Latest` or `Version`. A delete is a version too.
    Version(Option<Version>),
    /// The versions, and the numbers of those among them that only snapshots keep.
    History(Vec<Version>, Vec<VersionNumber>),
    /// `next` is the `from` of the following page. A page may be short, or empty, and not the last.
    Page {
        items: Vec<Listed>,
        next: Option<String>,
    },
    Outcome(Option<Outcome>),
    Right(Option<Right>),
    /// A result of `Version`: that version was saved once, and has expired or been erased since.
    Gone(VersionNumber),
    Ledger(Ledger),
    Takeovers(Vec<Takeover>),
    /// The users and groups with a right, including revoked users. `next` is the `from` of the following page.
    Members {
        members: Vec<(PublicKey, Right)>,
        /// Those of them whom the ring knows to be revoked.
        revoked: Vec<PublicKey>,
        /// Those of them that are devices which were added, each with its person.
        devices: Vec<(PublicKey, PublicKey)>,
        next: Option<PublicKey>,
    },
    /// `None` if there is no such upload, or it has ended.
    Parts(Option<PartsPage>),
    Uploads(UploadsPage),
    Keyring {
        entries: Vec<Blob>,
        has_more: bool,
        /// Rule W24.
        are_members_confirmed: bool,
    },
    Watermarks(Watermarks),
    /// Each entry with its number.
    News(Vec<(u64, News)>),
    NextChange(Option<ProjectChange>),
    Transfers(Transfers),
    Account(Box<Account>),
    Timeline(state::Timeline),
    /// A result of `ListAt`: a file's version of that moment is no longer kept, and files have been moved since. The
    /// page could show half of a move. Or of `ListForLink`: no page that fits could end at a name which the link may see.
    Torn,
    /// `None` for someone who is no member, or if the project has been erased.
    Standing(Option<Standing>),
    /// `next` is the `from` of the following page.
    Register {
        entries: Vec<Registered>,
        next: Option<Vec<u8>>,
    },
    /// A result of `Earlier` or `ListEarlier`: this ring has no such snapshot, or not yet.
    NoSnapshot,
    /// A result of the same: the version that this file had at that time may no longer be kept.
    NotKept(String),
    /// `next` is the `from` of the following page.
    Snapshots {
        snapshots: Vec<Snapshot>,
        next: Option<String>,
    },
    Cited(Option<Cited>),
    Feed(state::FeedPage),
    /// The result of `IsConfirmed` or `IsSuspended`.
    Holds(bool),
    /// Each with its holder. `next` is the `from` of the following page.
    Grants {
        grants: Vec<(PublicKey, Grant)>,
        next: Option<PublicKey>,
    },
    /// All that any of f+1 members has named, each with a name that may be the project's. They have looked up to `next`.
    OwnProjects {
        projects: Vec<(ProjectId, Option<String>)>,
        next: Key,
    },
    /// With the timeline, which tells which of them have lapsed.
    Leases(Vec<crate::lease::Lease>, state::Timeline),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Listed {
    File { path: String, version: Version },
    Folder { path: String },
}

/// The encoded nodes of the Merkle map that one lookup visits.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Proof(pub Vec<Blob>);

/// The decoded nodes share one buffer.
impl BorshDeserialize for Proof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Blob::deserialize_many(reader).map(Self)
    }
}

/// A server's answer to a query or an update, with all that the client needs to verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    /// The epoch changes from the epoch that the client knew to the newest that the server knows.
    pub epoch_changes: Vec<EpochChange>,
    pub certificate: Certificate,
    pub proof: Proof,
}

impl Query {
    /// The key that decides which ring to ask. `None` for an outcome, which is asked of the ring that has its
    /// request's file.
    pub fn key(&self) -> Option<Key> {
        match self {
            Self::Latest(key)
            | Self::Version(key, _)
            | Self::Earlier(key, _)
            | Self::Snapshots { key, .. }
            | Self::History { key, .. }
            | Self::Ledger(key)
            | Self::Takeovers(key)
            | Self::Leases(key)
            | Self::Standing(key, _)
            | Self::Transfers(key, _)
            | Self::Account(key)
            | Self::Timeline(key)
            | Self::Keyring { key, .. }
            | Self::Grants { key, .. }
            | Self::GrantsOf(key, _)
            | Self::LatestForLink(key, _)
            | Self::Members { key, .. }
            | Self::Watermarks(key)
            | Self::IsConfirmed(key)
            | Self::OwnProjects(key)
            | Self::Register { key, .. }
            | Self::Parts { key, .. } => Some(key.clone()),
            Self::List { prefix, from, .. }
            | Self::ListAt { prefix, from, .. }
            | Self::ListForLink { prefix, from, .. }
            | Self::ListEarlier { prefix, from, .. }
            | Self::Uploads { prefix, from: (from, _) } => {
                Some(Key::new(prefix.project, from.max(&prefix.path)))
            }
            Self::Right(project, _)
            | Self::IsSuspended(project, _)
            | Self::RightUnderFirstRules(project, _)
            | Self::Cited { project, .. }
            | Self::NextChange { project, .. } => Some(Key::new(*project, "")),
            Self::Feed(query) => Some(query.key()),
            Self::News { .. } => Some(Key::new(ProjectId::CATALOG, "")),
            Self::Outcome(_) => None,
        }
    }

    /// The project that the query is about. `None` for an outcome or for watermarks, which show none of its
    /// files or users.
    pub fn project(&self) -> Option<ProjectId> {
        match self {
            Self::Latest(key)
            | Self::Version(key, _)
            | Self::Earlier(key, _)
            | Self::Snapshots { key, .. }
            | Self::Ledger(key)
            | Self::Takeovers(key)
            | Self::Leases(key)
            | Self::Standing(key, _)
            | Self::Transfers(key, _)
            | Self::Account(key)
            | Self::Timeline(key)
            | Self::Keyring { key, .. }
            | Self::Grants { key, .. }
            | Self::GrantsOf(key, _)
            | Self::LatestForLink(key, _)
            | Self::Members { key, .. } => Some(key.project),
            Self::History { key, .. } | Self::List { prefix: key, .. } | Self::ListAt { prefix: key, .. } => {
                Some(key.project)
            }
            Self::Parts { key, .. }
            | Self::Uploads { prefix: key, .. }
            | Self::ListForLink { prefix: key, .. }
            | Self::ListEarlier { prefix: key, .. } => Some(key.project),
            Self::Right(project, _)
            | Self::IsSuspended(project, _)
            | Self::RightUnderFirstRules(project, _)
            | Self::Cited { project, .. }
            | Self::NextChange { project, .. } => Some(*project),
            Self::Feed(query) => Some(query.prefix.project),
            Self::News { .. } => Some(ProjectId::CATALOG),
            Self::Outcome(_) | Self::Watermarks(_) | Self::IsConfirmed(_) | Self::Register { .. } => None,
            Self::OwnProjects(_) => None,
        }
    }

    /// The project in which `user` needs the right to read, or `None` if the query needs no right. Anyone may ask for
    /// their own right, and for the outcome of a request whose id they know. An administrator may ask how much a
    /// project holds, and a primary for the changes and the credit that it must bring into its own rings.
    pub fn guarded_project(&self, user: &PublicKey, directory: &Directory) -> Option<ProjectId> {
        match self {
            _ if self.result_without_a_right(user).is_some() => None,
            Self::Ledger(_) if directory.administrators.keys.contains(user) => None,
            Self::NextChange { .. } | Self::Account(_)
                if directory.primaries().any(|server| server.identity == *user) =>
            {
                None
            }
            _ => self.project(),
        }
    }

    /// If `user` asks for their own right, the result that says that they have none. A denial stands for it (rule Q9).
    pub fn result_without_a_right(&self, user: &PublicKey) -> Option<Found> {
        match self {
            Self::Right(_, whose) if whose == user => Some(Found::Right(None)),
            Self::Standing(_, whose) if whose == user => Some(Found::Standing(None)),
            _ => None,
        }
    }

    /// Rule W29: what a server runs in its place for a link. For any other key the two have the same result.
    pub fn for_link(&self, link: PublicKey) -> Option<Self> {
        let moment = if let Self::ListAt { moment, .. } = self { Some(*moment) } else { None };
        match self.clone() {
            Self::Latest(key) => Some(Self::LatestForLink(key, link)),
            Self::List { prefix, from, delimiter, deleted: false, limit }
            | Self::ListAt { prefix, from, delimiter, deleted: false, limit, .. } => {
                Some(Self::ListForLink { prefix, from, delimiter, limit, moment, link })
            }
            _ => None,
        }
    }

    /// Whether it asks for one version of one file. Only the proof of such a query may leave out nodes.
    pub fn is_of_one_version(&self) -> bool {
        matches!(self, Self::Latest(_) | Self::Version(..))
    }

    /// Whether a ring with this range may answer the query. Without this check, a ring that gave a file away in a
    /// split could prove it absent.
    pub fn within(&self, range: &KeyRange) -> bool {
        match self {
            Self::Latest(key)
            | Self::Version(key, _)
            | Self::Earlier(key, _)
            | Self::Snapshots { key, .. }
            | Self::History { key, .. }
            | Self::Ledger(key)
            | Self::Takeovers(key)
            | Self::Leases(key)
            | Self::Standing(key, _)
            | Self::Transfers(key, _)
            | Self::Account(key)
            | Self::Timeline(key)
            | Self::Keyring { key, .. }
            | Self::Grants { key, .. }
            | Self::GrantsOf(key, _)
            | Self::LatestForLink(key, _)
            | Self::Members { key, .. }
            | Self::Watermarks(key)
            | Self::IsConfirmed(key)
            | Self::OwnProjects(key)
            | Self::Register { key, .. }
            | Self::Parts { key, .. } => range.contains(key),
            Self::List { prefix, from, .. }
            | Self::ListAt { prefix, from, .. }
            | Self::ListForLink { prefix, from, .. }
            | Self::ListEarlier { prefix, from, .. }
            | Self::Uploads { prefix, from: (from, _) } => {
                range.contains(&Key::new(prefix.project, from.max(&prefix.path)))
            }
            Self::Outcome(_) => true,
            Self::Right(project, _)
            | Self::IsSuspended(project, _)
            | Self::RightUnderFirstRules(project, _) => range.meets(*project),
            Self::Cited { project, .. } | Self::NextChange { project, .. } => {
                range.contains(&Key::new(*project, ""))
            }
            Self::Feed(query) => range.contains(&query.key()),
            Self::News { .. } => range.contains(&Key::new(ProjectId::CATALOG, "")),
        }
    }
}

/// A query's result, the nodes that its lookup visited, and what the proof shows of the header's past.
pub type LookedUp = (Verified<Found>, Vec<Arc<Node>>, state::Past);

impl Verified<Certificate> {
    /// Verifies the proof against this certificate's root, and returns the query's result. A query outside the
    /// header's range is invalid.
    pub fn lookup(&self, query: &Query, proof: &Proof) -> Result<Verified<Found>, Invalid> {
        let (found, _, past) = self.lookup_holding(query, proof, &[])?;
        if past.has_nodes() { Err(Invalid::Proof) } else { Ok(found) }
    }

    /// Like [`Self::lookup`], for a proof that leaves out the `held` nodes, which the client has cached. It also
    /// returns every node that the lookup visited. The proof may go on with nodes of the list of terms (rule T4).
    pub fn lookup_holding(
        &self,
        query: &Query,
        proof: &Proof,
        held: &[Arc<Node>],
    ) -> Result<LookedUp, Invalid> {
        state::verify(&self.header, query, proof, held)
            .map(|(found, visited, past)| (Verified(found), visited, past))
    }
}
