//! An entry's *weight*: what it costs a ring, as one number, so that queues and windows can share out work rather
//! than requests.
//!
//! The unit is the cost of one byte of inline content. A small save takes a member about 50 µs, which is a weight
//! of 8 KiB.

use keel_proof::call::{Action, Call};
use keel_proof::limits::METADATA_BYTES;
use keel_proof::provided::folder_names;
use keel_proof::{Entry, Op, Request};

use crate::admit::encoded_size;

/// The weight of what every entry needs: a signature check, an outcome and one change to the map.
pub const ENTRY_WEIGHT: usize = 8 * 1024;

/// The weight of checking one receipt's signature.
const RECEIPT_WEIGHT: usize = 4 * 1024;

/// The weight of moving one file: two changes to the map, and a copy of metadata that the request does not carry.
const MOVE_WEIGHT: usize = ENTRY_WEIGHT + METADATA_BYTES;

/// The weight of one metadata label. Each is decoded into its own allocation, in every copy of the request and of
/// its version. A save with 400 labels takes as long as 25 small saves.
const LABEL_WEIGHT: usize = 512;

/// What a label counts as towards the end of its batch. ⚠ Stored blocks are replayed by this figure, so it never changes.
const LABEL_WEIGHT_IN_A_BATCH: usize = 128;

/// The weight of looking up a call's token, and of recording it at a random place in the map.
const TOKEN_WEIGHT: usize = ENTRY_WEIGHT / 2;

/// The weight of a guard, which is a lookup at a random place in the map.
const GUARD_WEIGHT: usize = ENTRY_WEIGHT / 2;

/// The weight of looking for a file that has a new folder's name. It is near the place of the save.
const FOLDER_WEIGHT: usize = 256;

/// So many of a path's folders are part of [`ENTRY_WEIGHT`], since few saves make more than one.
const USUAL_FOLDERS: usize = 8;

/// The weight of each byte of an operation whose work grows with its size. Such an operation has a key to grant, a
/// record to publish or a signature to check for every few dozen bytes. A `Share` of 1,900 keys takes as long as
/// 250 small saves.
const WEIGHT_PER_BYTE: usize = 32;

/// A publication weighs as many saves as it has changes, up to this many. More would fill the leader's window, and hold
/// up other projects for a whole round.
const PUBLISHED_SAVES: usize = 64;

pub fn weight(entry: &Entry) -> usize {
    weight_with(entry, LABEL_WEIGHT)
}

/// The weight that counts against a batch's limit, on which all members must agree.
pub(crate) fn weight_in_a_batch(entry: &Entry) -> usize {
    weight_with(entry, LABEL_WEIGHT_IN_A_BATCH)
}

fn weight_with(entry: &Entry, per_label: usize) -> usize {
    let request = &entry.signed.request;
    let per_byte = match request.op.plain() {
        // Most of these requests' bytes are metadata, which is only stored.
        Op::Save { .. }
        | Op::Delete { .. }
        | Op::Call(_)
        | Op::Move(_)
        | Op::Stage(_)
        | Op::Lease(_)
        | Op::DeleteFiles(_) => 1,
        // The ring also notes when each key's right was decided.
        Op::Guarded(_) => 2 * WEIGHT_PER_BYTE,
        _ => WEIGHT_PER_BYTE,
    };
    let content = request.inline_content().map_or(0, |content| content.size as usize);
    let moved = if let Op::Move(moves) = request.op.plain() { moves.len() } else { 0 };
    let deleted = if let Op::DeleteFiles(files) = &request.op { files.len() } else { 0 };
    let published = if let Op::Publish(publish) = request.op.plain() { publish.changes as usize } else { 0 };
    let call = if let Op::Call(call) = request.op.plain() { weight_of_call(call) } else { 0 };
    ENTRY_WEIGHT
        + call
        + weight_of_guards(request)
        + moved * MOVE_WEIGHT
        + deleted * ENTRY_WEIGHT
        + published.min(PUBLISHED_SAVES) * ENTRY_WEIGHT
        + content
        + request.metadata().map_or(0, |metadata| metadata.len() * per_label)
        + encoded_size(entry) * per_byte
        + entry.receipts.len() * RECEIPT_WEIGHT
}

/// The [`weight`], with every change of a publication counted. It decides which thread executes the entry.
pub fn weight_of_execution(entry: &Entry) -> usize {
    let published =
        if let Op::Publish(publish) = entry.signed.request.op.plain() { publish.changes as usize } else { 0 };
    weight(entry) + published.saturating_sub(PUBLISHED_SAVES) * ENTRY_WEIGHT
}

fn weight_of_guards(request: &Request) -> usize {
    let Op::Provided(provided) = &request.op else { return 0 };
    let folders = request.made_paths().flat_map(|path| folder_names(path).skip(USUAL_FOLDERS));
    provided.guards.len() * GUARD_WEIGHT + folders.count() * FOLDER_WEIGHT
}

/// What a call costs beyond a save.
fn weight_of_call(Call { token, alias, action }: &Call) -> usize {
    let action = match action {
        // Like a move, each of these changes the map in two more places, and reads or copies stored metadata.
        Action::RollBack { .. }
        | Action::SavePart { .. }
        | Action::AbortUpload(_)
        | Action::CompleteFromPart { .. }
        | Action::Save { completes: Some(_), .. } => MOVE_WEIGHT,
        _ => 0,
    };
    token.iter().chain(alias).count() * TOKEN_WEIGHT + action
}
