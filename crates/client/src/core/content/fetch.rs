//! Reading one chunk, or a range of one. The chunk's hash is already known, so any server may supply the bytes.

use std::time::Duration;

use keel_proof::content::{CHUNK_BYTES, ChunkId, Need, Piece, Slice};
use keel_proof::{Blob, Hash, Invalid, Key, ProjectId, PublicKey, RingId, ServerId};
use keel_wire::Message;
use keel_wire::reads::{Place, Span, ToReads};
use keel_wire::reply::{Declined, Reply};

use crate::core::introduction;
use crate::core::operation::Done;
use crate::core::read::hedged_request::{HedgedRequest, Question};
use crate::core::session::Session;
use crate::core::task::Ctx;
use crate::{Error, PrivacyError, ServerError};

/// What an index is taken to weigh, since its size is not known in advance.
const INDEX_BYTES: u64 = 16 * 1024;

pub(crate) struct Fetch {
    session: Session,
    ring: RingId,
    project: ProjectId,
    need: Need,
    place: Option<Box<Place>>,
}

impl Fetch {
    pub fn hedged_request(
        ctx: &Ctx,
        session: Session,
        key: &Key,
        need: Need,
        within: Option<(Hash, u64)>,
    ) -> Result<HedgedRequest<Self>, Error> {
        let ring = ctx.cluster_view.ring_of(key)?;
        let bytes = match &need {
            Need::Index(_) => INDEX_BYTES,
            Need::Data(piece) => piece.range.end.saturating_sub(piece.range.start).min(2 * CHUNK_BYTES),
        };
        let place = within.map(|(root, offset)| Box::new(Place { path: key.path.clone(), root, offset }));
        let fetch = Self { session, ring, project: key.project, need, place };
        Ok(HedgedRequest::new(fetch, ring, false).of_chunk(bytes))
    }

    /// Such a piece is asked for with no end, so that an honest server's answer has the chunk's hash.
    fn is_whole_and_private(&self, piece: &Piece) -> bool {
        self.project.is_private() && piece.range == (0..piece.size)
    }

    /// The inner error blames no server. In a private project a chunk's size is only its writer's word, and an
    /// honest slice does not verify against a false size.
    fn judge_slice(&self, ctx: &Ctx, slice: Slice) -> Result<Result<Blob, Error>, Invalid> {
        match (self.verify(ctx, slice.clone()), &self.need) {
            (Err(why), Need::Data(piece)) if self.is_whole_and_private(piece) => {
                if Hash::of_bytes(&slice.0) == piece.hash {
                    Ok(Err(PrivacyError::Malformed.into()))
                } else {
                    Err(why)
                }
            }
            (Err(_), Need::Data(_)) if self.project.is_private() => Ok(Err(Error::Invalid(Invalid::Content))),
            (verified, _) => verified.map(Ok),
        }
    }

    fn verify(&self, ctx: &Ctx, slice: Slice) -> Result<Blob, Invalid> {
        match &self.need {
            Need::Index(hash) if Hash::of_bytes(&slice.0) == *hash => Ok(slice.0),
            Need::Index(_) => Err(Invalid::Content),
            Need::Data(piece) => ctx.cluster_view.hashed.verify(&slice, piece),
        }
    }
}

impl Question for Fetch {
    fn user(&self) -> PublicKey {
        self.session.user()
    }

    fn message(&mut self, ctx: &Ctx, _: Duration) -> Message {
        let (hash, span) = match &self.need {
            Need::Index(hash) => (*hash, Span { start: 0, end: u64::MAX }),
            Need::Data(piece) if self.is_whole_and_private(piece) => {
                (piece.hash, Span { start: 0, end: u64::MAX })
            }
            Need::Data(piece) => (piece.hash, Span { start: piece.range.start, end: piece.range.end }),
        };
        let (tag, delegation, chunk) =
            (ctx.tag, self.session.delegation(), ChunkId { project: self.project, hash });
        Message::Reads(ToReads::ReadChunk {
            tag,
            delegation,
            ring: self.ring,
            chunk,
            span,
            place: self.place.clone(),
        })
    }

    fn ping(&self, ctx: &Ctx) -> Option<Message> {
        let epoch = ctx.cluster_view.committee(self.ring).epoch;
        Some(introduction(self.session.delegation(), self.ring, epoch, self.project))
    }

    fn judge(
        &mut self,
        ctx: &mut Ctx,
        _: ServerId,
        reply: Reply,
    ) -> Result<Result<Done, Error>, ServerError> {
        match reply {
            Reply::Slice(slice) => Ok(self.judge_slice(ctx, slice)?.map(Done::Fetched)),
            Reply::Declined(declined) => Err(ctx.declined(self.ring, declined)),
            // The right was proved when the version was read. This server may not have heard of it.
            Reply::Denied { .. } => Err(ServerError::Declined(Declined::NoContent)),
            _ => Err(Invalid::Malformed("it is no reply to a read").into()),
        }
    }
}
