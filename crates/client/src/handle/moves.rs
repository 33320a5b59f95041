//! Moving files within a ring.

use futures_util::future::try_join_all;
use keel_proof::content::Content;
use keel_proof::limits::{ENTRY_BYTES, GUARDS, MOVED_FILES, PATH_BYTES};
use keel_proof::provided::Guard;
use keel_proof::{Hash, Key, Move, Op, Outcome, ProjectId, RequestKey, RingId, encode};

use super::{Client, User};

use crate::{Certified, Error, Kind, Pick, Recency};

/// The bytes of moves in one request. The rest is room for the request's own key, author and signature, and for its guards.
const MOVE_BYTES: usize = ENTRY_BYTES - 2 * PATH_BYTES - GUARD_BYTES;
const GUARD_BYTES: usize = 3 * PATH_BYTES;

impl Client {
    /// The ring that holds this key, as far as this client knows. A fresh read of the key brings that up to date.
    pub fn ring_of(&self, key: &Key) -> Result<RingId, Error> {
        self.driver().cluster_view(|cluster_view| cluster_view.ring_of(key))
    }
}

impl User {
    /// Moves all of these files or none, in one request. One ring must hold all their paths, and they must fit:
    /// see [`moves_that_fit`]. Each comes with its file's kind, since another's link first gets a label.
    ///
    /// These guards must hold, and the request `after` must have applied.
    pub async fn move_provided(
        &self,
        project: ProjectId,
        moves: Vec<(Move, Kind)>,
        guards: Vec<Guard>,
        after: Option<RequestKey>,
    ) -> Result<Certified<Outcome>, Error> {
        let prepare = |(mut next, kind)| async move {
            if kind == Kind::Link {
                self.label_before_move(project, &mut next).await?;
            }
            self.name_stored_content(project, &mut next).await.map(|()| next)
        };
        let moves = try_join_all(moves.into_iter().map(prepare)).await?;
        let key = Key::new(project, moves.first().map_or("", |first| &first.to));
        self.submit(&self.prepare(key, Op::Move(moves).after(after).provided(guards))?).await
    }

    /// Replaces the move's content with its stored form, which is all that the ring knows of a private file, and
    /// gives such a file the tag for its new path.
    async fn name_stored_content(&self, project: ProjectId, next: &mut Move) -> Result<(), Error> {
        if !project.is_private() {
            return Ok(());
        }
        let from = Key::new(project, &next.from);
        let found = self.stat_stored(&from, Pick::Latest, Recency::NEVER_BACKWARD).await?;
        if let Some(stored) =
            found.value.as_ref().filter(|it| it.number == next.version && it.content.is_some())
        {
            next.path_tag = Some(self.retag(&from, stored, &next.to).await?);
        }
        // If the latest version is not the one to be moved, the ring reports a conflict before it looks at the
        // content.
        next.content = found.value.and_then(|latest| latest.content).unwrap_or(Content::of_chunk(&[]));
        Ok(())
    }
}

/// Whether any request of moves has room for these guards.
pub fn guards_fit(guards: &[Guard]) -> bool {
    guards.len() <= GUARDS && encode(&guards).len() <= GUARD_BYTES
}

/// How many of the first of these moves one request can carry.
pub fn moves_that_fit(moves: impl IntoIterator<Item = Move>) -> usize {
    let mut bytes = 0;
    let fits = |next: &Move| {
        bytes += encode(&Move { path_tag: Some(Hash::default()), ..next.clone() }).len();
        bytes <= MOVE_BYTES
    };
    moves.into_iter().take(MOVED_FILES).take_while(fits).count()
}
