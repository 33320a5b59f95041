//! Checks durability: from the moment that a user is told "saved", every byte is synced on 2f+1 members' disks. So
//! f faulty members and one lost site leave at least one good copy.

use std::time::Duration;

use keel_machine::Disk;
use keel_proof::content::{ChunkId, Content, DistinctWalk, Visited, split};
use keel_proof::{Committee, Op, Outcome, ProjectId, ServerId};

use super::Suspects;
use super::expiry::may_have_expired;
use super::verdict::{Verdict, require};
use crate::disk::SimulatedDisk;
use crate::history::{Ask, Call, History};

/// The chunks that must be durable because of this call. Empty unless the call is a successful save whose version
/// cannot have expired by `now`.
pub fn saved_chunks(history: &History, call: &Call, now: Duration) -> Vec<ChunkId> {
    let original = history.original(call);
    let (Some(Outcome::Saved(number)), Ask::Save(key, bytes, _), Some(signed)) =
        (call.outcome(), &original.ask, &original.signed)
    else {
        return Vec::new();
    };
    if may_have_expired(history, key, number, now) {
        return Vec::new();
    }
    let hashes = match signed.request().op {
        // An empty file has no bytes to keep, and state transfer stores no chunk for it.
        _ if bytes.is_empty() => Vec::new(),
        Op::Save { content, .. } if content.depth == 0 => vec![content.root],
        _ => split(bytes.clone()).1.iter().map(|chunk| chunk.hash).collect(),
    };
    hashes.into_iter().map(|hash| ChunkId { project: key.project, hash }).collect()
}

/// Checks that 2f+1 members of at least one of the `committees` have synced the chunks. The candidates are the
/// committee that ordered the save, and those that succeeded it. A faulty member counts as having a copy, since
/// the promise allows f of the 2f+1 to be faulty.
pub fn is_durable<'a>(
    chunks: &[ChunkId],
    committees: &[&Committee],
    disk_of: impl Fn(ServerId) -> &'a SimulatedDisk,
    suspects: &Suspects,
) -> Verdict {
    let faulty = |server| suspects.liars.contains(&server) || suspects.damaged.contains(&server);
    let lacks = |server: &ServerId| !faulty(*server) && !chunks.iter().all(|id| disk_of(*server).holds(id));
    let lacking = |committee: &Committee| committee.servers().filter(lacks).collect::<Vec<_>>();
    require(
        committees.iter().any(|committee| lacking(committee).len() <= committee.faults()),
        "saved content is on 2f+1 disks",
        || {
            let by_epoch: Vec<_> =
                committees.iter().map(|committee| (committee.epoch, lacking(committee))).collect();
            format!("{by_epoch:?} lack some of {chunks:?}")
        },
    )
}

/// Checks that a member which is about to sign a receipt has synced all of the content.
pub fn receipt_is_backed_by_disk(
    server: ServerId,
    disk: &SimulatedDisk,
    project: ProjectId,
    content: Content,
) -> Verdict {
    let (synced, visited) =
        (|id| disk.holds(&id).then(|| disk.chunk(&id)).flatten(), &mut Visited::default());
    let whole = DistinctWalk::new(project, content).is_ok_and(|mut walk| {
        while let Some((chunk, size)) = walk.need(visited) {
            if !synced(chunk).is_some_and(|bytes| size.is_some() || walk.open(&bytes).is_ok()) {
                return false;
            }
        }
        true
    });
    require(whole, "a receipt is for synced content", || format!("s{server} vouched for {content:?}"))
}
