//! Who may read a chunk. A guest must say where it is in one of her files, since a hash alone could be of any folder.

use keel_machine::admission::KnownUser;
use keel_proof::content::{ChunkId, Need, Walk};
use keel_proof::map::MissingNode;
use keel_proof::state::State;
use keel_proof::{Blob, Key, PublicKey};
use keel_wire::reads::Place;

pub enum ChunkRight {
    Granted(KnownUser),
    Denied,
    /// It depends on this index, which is not on the disk.
    Unknown(ChunkId),
}

pub fn look_up(
    state: &State,
    chunk: ChunkId,
    user: PublicKey,
    place: Option<&Place>,
    read_index: impl Fn(&ChunkId) -> Option<Blob>,
) -> Result<ChunkRight, MissingNode> {
    let project = chunk.project;
    let granted = || KnownUser::in_project(state, project, user).map(ChunkRight::Granted);
    if state.right(project, &user)?.is_some() {
        return granted();
    }
    let Some((guest, place)) = state.guest(project, user)?.zip(place) else { return Ok(ChunkRight::Denied) };
    let content = guest.content(state, &Key::new(project, &place.path), place.root)?;
    let byte = place.offset..place.offset.saturating_add(1);
    let Some(mut walk) = content.and_then(|content| Walk::range(content, byte).ok()) else {
        return Ok(ChunkRight::Denied);
    };
    while let Some(need) = walk.need() {
        match need {
            Need::Data(piece) if piece.hash == chunk.hash => return granted(),
            Need::Data(_) => break,
            Need::Index(hash) if hash == chunk.hash => return granted(),
            Need::Index(hash) => {
                let id = ChunkId { project, hash };
                let Some(index) = read_index(&id) else { return Ok(ChunkRight::Unknown(id)) };
                if walk.open(&index).is_err() {
                    break;
                }
            }
        }
    }
    Ok(ChunkRight::Denied)
}
