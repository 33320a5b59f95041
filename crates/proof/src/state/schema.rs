//! What lives where in the map. Every value is in borsh.
//!
//! | section | key | value |
//! |---|---|---|
//! | ring | a [`Note`] | whatever the rules keep there |
//! | outcomes | expiry, request id | `Outcome` |
//! | keys | key | `KnownKey` |
//! | memberships | user | `Groups` |
//! | a project's rights | user | `Right` |
//! | a project's rights | nothing | `Closure`, if it has ever been closed |
//! | a project's files | path | the latest `Version`, unless the next section has it |
//! | a project's deleted names | path | the latest `Version`, which is a delete |
//! | the catalog's open layout | path | a copy of the latest `Version`, for each record of the layout |
//! | one of the catalog's open records | path | a copy of the latest `Version` of one project's record, or of its removal |
//! | a project's overlaps | path, count | `Overlap` |
//! | a project's history | path, falling count | an earlier `Version` |
//! | a project's history lengths | path | how many versions the file's history has, unless none |
//! | a project's erasures | path | `Erasures`, if an owner has erased a version of the file |
//! | a project's ledger | nothing | `Ledger` |
//! | a project's ledger | `takeovers` | every `Takeover`, oldest first |
//! | a project's ledger | `moved` | the time of the last move |
//! | a project's ledger | `cleared` | the id of the request that last cleared a name |
//! | a project's ledger | `kept` | nothing; present while a frozen ring has no owner's leave to erase |
//! | a project's uploads | path, upload id | `Upload` |
//! | a project's upload parts | path, upload id, part number | a `Version` with the part's number |
//! | a project's keyring | position | an entry, as opaque bytes |
//! | a project's ledger | `vouchers` | for each member, the digest of the change that it vouches for |
//! | a project's ledger | `rights` | a checksum of the changes to its rights since it first split |
//! | a project's changes | number | `ProjectChange` |
//! | a project's applied changes | request id | nothing |
//! | a project's decisions | digest of a `Subject` | the `Moment` of its last change |
//! | a project's decisions | `pace`, owner | until when that owner's changes have used up their allowance |
//! | a project's decisions | `books` | `Books` |
//! | a project's decisions | `room`, limit | `Transfers`, under the first rules only |
//! | a project's pinned versions | path, falling count | a `Version` that only snapshots keep |
//! | a project's staged changes | folder, publication, the rest of the path | a `Version` with the count 1 |
//! | a project's snapshots | 0, name | `Snapshot` |
//! | a project's snapshots | 1, height, name | nothing |
//! | a project's snapshots | 2, a removed snapshot's name | nothing |
//! | a project's snapshots | 3, name, 0, folder | `Cited` |
//! | a project's publications | nothing | every open `Publication` |
//! | a project's grants | user | her grants, and their `GrantsEnd` |
//! | a project's leases | 0 | how many it has |
//! | a project's leases | path, kind, author, holder | `Lease` |
//! | ends of grants | last loss, when it is due, project, user | `GrantsEnd` |
//! | chores | when it is due, project, kind | `Chore` |
//! | sweeps | when it is due, project | `Sweep` |
//! | calls | period, hash of author, file and token | `Effect` |
//! | watermarks | project | `Watermark` |
//! | watermarks | `members` | the epoch of the catalog since which a membership must have been shown |
//! | watermarks | `loss` | `Loss` |
//! | watermarks | `confirmed`, project | `Confirmed` |
//! | news | number | the number, and `News` |
//! | news by record | the record's path | the number of its entry |
//! | terms | nothing | the present term's first height and view, and how many terms have ended |
//! | terms | falling first height | an ended term's first height, name and last height |
//! | lost removals | group, user | the `Membership` that the catalog lists, and that this ring has seen ended |
//! | register | project | `RegisteredProject` |
//!
//! Notes, memberships, books, publications and takeovers can grow without a limit, so they are stored as `long_values`.
//!
//! Rights have a section of their own because a user without a right is shown the proof of that, which must reveal no
//! files.

use crate::first_rules::Limit;
use crate::group::Inviter;
use crate::upload::UploadId;
use crate::{Hash, ProjectId, PublicKey, RequestKey, ServerId, Time, VersionNumber};

pub(super) const RING: &[u8] = &[0];
pub(super) const OUTCOMES: &[u8] = &[1];
pub(super) const KEYS: &[u8] = &[2];
const PROJECT: u8 = 3;
pub(super) const SWEEPS: &[u8] = &[4];
pub(super) const CALLS: &[u8] = &[5];
pub(super) const MEMBERSHIPS: &[u8] = &[6];
pub(super) const WATERMARKS: &[u8] = &[7];
pub(super) const NEWS: &[u8] = &[8];
pub(super) const NEWS_BY_RECORD: &[u8] = &[9];
pub(super) const LOST_REMOVALS: &[u8] = &[10];
pub(super) const TERMS: &[u8] = &[11];
pub(super) const REGISTER: &[u8] = &[12];
pub(super) const CHORES: &[u8] = &[13];
pub(super) const GRANT_ENDS: &[u8] = &[14];
const OPEN_RECORD: u8 = 128;

/// Keys in a project's ledger section.
pub(super) const TAKEOVERS: &[u8] = b"takeovers";
pub(super) const CLEARED: &[u8] = b"cleared";
pub(super) const KEPT: &[u8] = b"kept";
pub(super) const MOVED: &[u8] = b"moved";
pub(super) const RIGHTS_CHECKSUM: &[u8] = b"rights";
pub(super) const VOUCHERS: &[u8] = b"vouchers";

/// Keys in the section of watermarks. The last is followed by a project's id.
pub(super) const MEMBERS_SINCE: &[u8] = b"members";
pub(super) const LOSS: &[u8] = b"loss";
pub(super) const CONFIRMED: &[u8] = b"confirmed";

/// The prefix of the owners' keys in a project's section of decisions.
pub(super) const PACE: &[u8] = b"pace";

/// A key in a project's section of decisions.
pub(super) const BOOKS: &[u8] = b"books";

/// A key above every key in a project's sections: a user's key is shorter, and no path has the byte 255.
pub(super) const PAST_ALL: &[u8] = &[u8::MAX; 33];

#[derive(Clone, Copy)]
pub(super) enum Part {
    Rights = 0,
    Files = 1,
    History = 2,
    Ledger = 3,
    Uploads = 4,
    UploadParts = 5,
    Keyring = 6,
    HistoryLengths = 7,
    Changes = 8,
    AppliedChanges = 9,
    Decisions = 10,
    Deleted = 11,
    Pinned = 12,
    Staged = 13,
    Snapshots = 14,
    Publications = 15,
    Overlaps = 16,
    Erasures = 17,
    Grants = 18,
    Leases = 19,
}

/// The parts whose values are versions, in the order in which the collector walks them. A version moves only to a later
/// one, so the walk cannot miss it (rules N2 and U4). Deletes may move back, but have no content. The collector notes
/// each rollback, which may take a pinned version back.
pub(super) const PARTS_WITH_VERSIONS: [Part; 6] =
    [Part::Staged, Part::Files, Part::History, Part::UploadParts, Part::Pinned, Part::Deleted];

impl Part {
    fn is_among(part: u8, parts: &[Self]) -> bool {
        parts.iter().any(|other| *other as u8 == part)
    }
}

/// The keys of execution's own bookkeeping. No query reads a note.
#[derive(Clone, Copy, Debug, borsh::BorshSerialize)]
pub enum Note {
    /// The newest committee of the catalog that the ring has been shown.
    Catalog,
    /// When a server may next change its voting key.
    Rekeys(ServerId),
    /// How many owners a project has.
    Owners(ProjectId),
    /// When a server last said that it was ready to join, and with what key.
    Joiner(ServerId),
    /// The sizes of all the versions that the ring has ever dropped, as a sum that wraps around.
    Released,
    /// In the catalog: a member's voting keys, one for each epoch.
    NextKeys(ServerId),
    /// The enrolled user who founded a project.
    Founder(ProjectId),
    /// In the catalog: a member's latest observation, and its time.
    Observation(ServerId),
    /// In the catalog: what the balancer remembers between observations.
    Balancer,
    /// In the catalog: the last version of a group's record that the administrators published, and its time.
    GroupOrder(PublicKey),
    /// The times that the ring has lived through, once its time has leapt.
    Timeline,
    /// For each member, the digest of the catalog's committee that it vouches for.
    CatalogVouchers,
    /// In the catalog: how often this manager has been dismissed from this group.
    Dismissals(Inviter),
    /// In the catalog: that count, as it was when the manager invited the name with this hash.
    Invited(Hash),
    /// Under the first rules only: a project's [`crate::first_rules::Cuts`].
    Cuts(ProjectId),
    /// The appointments that the ring has lately given up, each with the steady time at which it did.
    Retired,
    /// The last recovery of the catalog for which the ring has begun to read the catalog's log again.
    Reread,
    /// The room that the ring has lately held in a project, each with the steady time until which it does.
    Holds(ProjectId),
    /// Under the first rules only: present from a share that leaves the ring no room, until a writer asks for a hold.
    Overdrawn(ProjectId, Limit),
    /// The digests of the latest orders that the ring was shown while their signers were in office.
    Foretold,
    /// In the catalog: the only project that may have the name with this hash (rule N8).
    KeptName(Hash),
    /// For each member, the digest of the lost times that it vouches for.
    LossVouchers,
    /// The long steps of the ring's time that were no leaps, each with the steady time at its end (rule H5).
    Gaps,
    /// In the catalog: the members who have asked it to keep a name, by the hash of the name and their ring.
    NameVouchers(Hash),
    /// In the catalog: a ticket or a key with which a person can add no device, by the hash of both.
    Spent(Hash),
    /// Where a few of the ring's latest updates fell (rule S8).
    Updates,
    /// In the catalog: each ring's lowest recent rate, and where it is moving to.
    Placing,
    /// Whether the ring's last upkeep left some undone (rule X13).
    Backlog,
}

impl Note {
    /// For the name whose record has this path.
    pub fn kept_name(path: &str) -> Self {
        Self::KeptName(Hash::of("keel/kept-name/1", &path))
    }

    pub fn spent(person: PublicKey, key: PublicKey) -> Self {
        Self::Spent(Hash::of("keel/spent/1", &(person, key)))
    }

    pub fn invited(name: &str) -> Self {
        Self::Invited(Hash::of("keel/invited/1", &name))
    }
}

pub(super) fn section(project: ProjectId, part: Part) -> [u8; 18] {
    let mut name = [PROJECT; 18];
    name[1..17].copy_from_slice(&project.0.to_be_bytes());
    name[17] = part as u8;
    name
}

/// ⚠ The name follows that of the catalog's files, so a search for it visits no node that earlier rules' proofs lack.
pub(super) fn open_layout() -> Vec<u8> {
    [&section(ProjectId::CATALOG, Part::Files)[..], &[0]].concat()
}

/// Proofs show the names of other sections, so the path is hashed.
pub(super) fn open_record(path: &str) -> Vec<u8> {
    [&[OPEN_RECORD][..], &Hash::of("keel/open-record/1", &path).0].concat()
}

/// The project, if this section is one of a project's.
pub(super) fn project_of(section: &[u8]) -> Option<ProjectId> {
    let [PROJECT, id @ .., _] = section else { return None };
    Some(ProjectId(u128::from_be_bytes(id.try_into().ok()?)))
}

/// Where a path's entries begin, if this is a section whose keys are in the order of the paths.
pub(super) fn place_of(path: &str, section: &[u8]) -> Option<Vec<u8>> {
    match section.last().copied()? {
        part if Part::is_among(part, &[Part::Files, Part::Deleted, Part::HistoryLengths, Part::Erasures]) => {
            Some(path.into())
        }
        part if Part::is_among(
            part,
            &[Part::History, Part::Uploads, Part::UploadParts, Part::Pinned, Part::Staged, Part::Overlaps],
        ) =>
        {
            Some(history_prefix(path))
        }
        _ => None,
    }
}

/// The project, if this section's values are versions.
pub(super) fn versions_of(section: &[u8]) -> Option<ProjectId> {
    let [PROJECT, id @ .., part] = section else { return None };
    let project = ProjectId(u128::from_be_bytes(id.try_into().ok()?));
    Part::is_among(*part, &PARTS_WITH_VERSIONS).then_some(project)
}

pub(super) fn outcome_key(request: &RequestKey) -> [u8; 40] {
    let mut key = [0; 40];
    key[..8].copy_from_slice(&expiry_key(request.expires));
    key[8..].copy_from_slice(&request.id.0.0);
    key
}

pub(super) fn transfers_key(limit: Limit) -> Vec<u8> {
    [&b"room"[..], &[limit as u8]].concat()
}

pub(super) fn expiry_key(expires: Time) -> [u8; 8] {
    expires.0.to_be_bytes()
}

/// The prefix of the keys of one file's earlier versions, which no other file's keys share. UTF-8 has no byte 255. So
/// adding one to each byte keeps the paths in order, and frees 0 to end the path.
pub(super) fn history_prefix(path: &str) -> Vec<u8> {
    path.bytes().map(|byte| byte + 1).chain([0]).collect()
}

pub(super) fn history_key(path: &str, number: VersionNumber) -> Vec<u8> {
    let mut key = history_prefix(path);
    key.extend((!number.count()).to_be_bytes());
    key
}

pub(super) fn upload_key(path: &str, id: UploadId) -> Vec<u8> {
    [&history_prefix(path)[..], &id.begun.0.to_be_bytes(), &id.request.to_be_bytes()].concat()
}

pub(super) fn part_key(path: &str, upload: UploadId, number: u16) -> Vec<u8> {
    [&upload_key(path, upload)[..], &number.to_be_bytes()].concat()
}

pub(super) fn path_in_history(key: &[u8]) -> Option<String> {
    String::from_utf8(key.iter().map_while(|byte| byte.checked_sub(1)).collect()).ok()
}

pub(super) fn sweep_key(due: Time, project: ProjectId) -> Vec<u8> {
    [&expiry_key(due)[..], &project.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is in the Merkle map: if this fails, members of two versions would find different roots.
    #[test]
    fn the_bytes_of_every_note() {
        use Note::*;
        for note in [
            Catalog,
            Rekeys(ServerId(9)),
            Owners(ProjectId(9)),
            Joiner(ServerId(9)),
            Released,
            NextKeys(ServerId(9)),
            Founder(ProjectId(9)),
            Observation(ServerId(9)),
            Balancer,
            GroupOrder(PublicKey([9; 32])),
            Timeline,
            CatalogVouchers,
            Dismissals(Inviter { group: PublicKey([9; 32]), manager: PublicKey([9; 32]) }),
            Invited(Hash([9; 32])),
            Cuts(ProjectId(9)),
            Retired,
            Reread,
            Holds(ProjectId(9)),
            Overdrawn(ProjectId(9), Limit::Cap),
            Foretold,
            KeptName(Hash([9; 32])),
            LossVouchers,
            Gaps,
            NameVouchers(Hash([9; 32])),
            Spent(Hash([9; 32])),
            Updates,
            Placing,
            Backlog,
        ] {
            let pinned = match note {
                Catalog => vec![0],
                Rekeys(_) => vec![1, 9, 0, 0, 0],
                Owners(_) => [&[2, 9][..], &[0; 15]].concat(),
                Joiner(_) => vec![3, 9, 0, 0, 0],
                Released => vec![4],
                NextKeys(_) => vec![5, 9, 0, 0, 0],
                Founder(_) => [&[6, 9][..], &[0; 15]].concat(),
                Observation(_) => vec![7, 9, 0, 0, 0],
                Balancer => vec![8],
                GroupOrder(_) => [&[9][..], &[9; 32]].concat(),
                Timeline => vec![10],
                CatalogVouchers => vec![11],
                Dismissals(_) => [&[12][..], &[9; 64]].concat(),
                Invited(_) => [&[13][..], &[9; 32]].concat(),
                Cuts(_) => [&[14, 9][..], &[0; 15]].concat(),
                Retired => vec![15],
                Reread => vec![16],
                Holds(_) => [&[17, 9][..], &[0; 15]].concat(),
                Overdrawn(..) => [&[18, 9][..], &[0; 15], &[1]].concat(),
                Foretold => vec![19],
                KeptName(_) => [&[20][..], &[9; 32]].concat(),
                LossVouchers => vec![21],
                Gaps => vec![22],
                NameVouchers(_) => [&[23][..], &[9; 32]].concat(),
                Spent(_) => [&[24][..], &[9; 32]].concat(),
                Updates => vec![25],
                Placing => vec![26],
                Backlog => vec![27],
            };
            assert_eq!(crate::encode(&note), pinned);
        }
    }
}
