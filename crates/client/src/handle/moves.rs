//! Moving files within a ring.

use keel_proof::limits::{ENTRY_BYTES, MOVED_FILES, PATH_BYTES};
use keel_proof::{Key, Move, Op, Outcome, ProjectId, RingId, encode};

use super::{Client, User};
use crate::{Certified, Error};

/// Leaves room for the request's own key, author and signature.
const MOVE_BYTES: usize = ENTRY_BYTES - 2 * PATH_BYTES;

impl Client {
    /// The ring that holds this key, as far as this client knows. It knows once the key has been read fresh.
    pub fn ring_of(&self, key: &Key) -> Result<RingId, Error> {
        self.driver().knowledge(|knowledge| knowledge.ring_of(key))
    }
}

impl User {
    /// Moves all of these files or none, in one request. One ring must hold all their paths, and they must fit:
    /// see [`moves_that_fit`].
    pub async fn move_files(
        &self,
        project: ProjectId,
        moves: Vec<Move>,
    ) -> Result<Certified<Outcome>, Error> {
        let key = Key::new(project, moves.first().map_or("", |first| &first.to));
        self.submit(&self.prepare(key, Op::Move(moves))?).await
    }
}

/// How many of the first of these moves one request can carry.
pub fn moves_that_fit(moves: impl IntoIterator<Item = Move>) -> usize {
    let mut bytes = 0;
    let fits = |next: &Move| {
        bytes += encode(next).len();
        bytes <= MOVE_BYTES
    };
    moves.into_iter().take(MOVED_FILES).take_while(fits).count()
}
