//! Reading one chunk, or a range of one. Its hash is known already, so any server's bytes will do.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::{ChunkId, Need, Slice};
use keel_proof::{Blob, Hash, Invalid, Key, ProjectId, RingId, ServerId};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::tree::{Span, ToTree};

use crate::core::errand::{Errand, Step, Troubles, Turn};
use crate::core::search::Search;
use crate::core::{Done, Session};
use crate::{Error, Trouble};

/// A hedge moves the bytes twice, so a server gets time to dial its source, and for the bytes ahead
/// in the queue to move at 2 MB a second.
const DIAL_TIME: Duration = Duration::from_millis(300);
const BYTE_NANOS: u64 = 500;
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(4);

pub(crate) struct Fetch {
    session: Session,
    ring: RingId,
    project: ProjectId,
    need: Need,
    search: Search,
    troubles: Troubles,
}

impl Fetch {
    pub fn new(turn: &mut Turn, session: Session, key: &Key, need: Need, queued: u64) -> Result<Self, Error> {
        let ring = turn.knowledge.ring_of(key)?;
        let allowance = DIAL_TIME + Duration::from_nanos(queued.saturating_mul(BYTE_NANOS));
        let search = Search::new(ring, false).allowing(allowance.min(LONGEST_ALLOWANCE));
        Ok(Self { session, ring, project: key.project, need, search, troubles: Troubles::default() })
    }

    fn ask(&self, turn: &mut Turn, server: Option<ServerId>) -> Step {
        let (hash, span) = match &self.need {
            Need::Index(hash) => (*hash, Span { start: 0, end: u64::MAX }),
            Need::Data(piece) => (piece.hash, Span { start: piece.range.start, end: piece.range.end }),
        };
        let (tag, pass, chunk) = (turn.tag, self.session.pass(), ChunkId { project: self.project, hash });
        turn.send(server?, Message::Tree(ToTree::ReadChunk { tag, pass, ring: self.ring, chunk, span }));
        None
    }

    fn verify(&self, slice: Slice) -> Result<Blob, Invalid> {
        match &self.need {
            Need::Index(hash) if Hash::of_bytes(&slice.0) == *hash => Ok(slice.0),
            Need::Index(_) => Err(Invalid::Content),
            Need::Data(piece) => Ok(slice.verify(piece.hash, piece.size, piece.range.clone())?.into_inner()),
        }
    }
}

impl Errand for Fetch {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        let next = self.search.hedge(turn);
        self.ask(turn, next)
    }

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step {
        let trouble = match reply {
            Reply::Slice(slice) => match self.verify(slice) {
                Ok(bytes) => {
                    self.search.found(turn, from);
                    return Some(Ok(Done::Fetched(bytes)));
                }
                Err(why) => why.into(),
            },
            Reply::Declined(declined) => turn.declined(self.ring, declined),
            // The right was proved when the version was read. This server may not have heard of it.
            Reply::Denied { .. } => Trouble::Declined(Declined::NoContent),
            _ => Invalid::Malformed("it is no reply to a read").into(),
        };
        self.troubles.note(turn, from, trouble);
        self.lost(turn, from)
    }

    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        let next = self.search.failed(turn, server);
        self.ask(turn, next)
    }

    fn wake(&self) -> Instant {
        self.search.wake()
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        let tried = self.search.tried(turn);
        self.troubles.account(turn.knowledge, tried).into_failed_read()
    }
}
