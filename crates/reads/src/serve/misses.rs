//! The reads at a secondary that need nodes which it does not hold.
//!
//! Such a read keeps the state in which it began, since a newer one may lack nodes again by the time that these come.

use keel_machine::{Link, Snapshot};
use keel_proof::{Blob, Freshness, Hash, Header};
use keel_wire::reads::{Held, Read, Wanted};
use keel_wire::reply::Declined;

use super::reader::Reader;
use super::{ChunkRead, Reads, accepts};
use crate::ctx::Ctx;
use crate::trails::on_a_trail;

/// A read fetches at most this often. The parent may no longer have had its state, and the next try is in our newest.
const MOST_FETCHES: u8 = 3;

pub struct Miss {
    snapshot: Snapshot,
    read: Missed,
}

enum Missed {
    Read(Reader, Option<Freshness>),
    Chunk(Link, ChunkRead),
}

impl Miss {
    /// The root of the state, and what to ask for.
    pub fn wanted(&self) -> (Hash, Wanted) {
        let wanted = match &self.read {
            Missed::Read(reader, _) => {
                let mut read = reader.read.clone();
                read.held = Held::default();
                Wanted::ForRead(read)
            }
            Missed::Chunk(_, read) => Wanted::ForChunk(read.chunk, read.delegation.user, read.place.clone()),
        };
        (self.snapshot.state.root(), wanted)
    }

    pub fn decline(self, ctx: &mut Ctx, why: Declined) {
        match self.read {
            Missed::Read(reader, _) => reader.decline(ctx, why),
            Missed::Chunk(link, read) => ctx.decline(link, read.tag, why),
        }
    }
}

/// A read that is tried again in a later state may have come to a split, or to a recovery.
fn is_for(read: &Read, header: &Header) -> bool {
    read.query.within(&header.range) && accepts(read, header)
}

impl Reads {
    /// A lookup in this state has missed a node.
    pub(super) fn on_miss(
        &mut self,
        ctx: &mut Ctx,
        snapshot: &Snapshot,
        mut reader: Reader,
        freshness: Option<Freshness>,
    ) {
        if let Some(trail) = reader.trail.take() {
            ctx.store_nodes(trail.take_used());
        }
        if !ctx.is_cache() {
            self.fail(ctx, reader.link, reader.read.tag);
        } else if reader.fetches >= MOST_FETCHES || !is_for(&reader.read, &snapshot.certificate.header) {
            reader.decline(ctx, Declined::Behind(None));
        } else {
            reader.fetches += 1;
            self.misses.push(Miss { snapshot: snapshot.clone(), read: Missed::Read(reader, freshness) });
        }
    }

    pub(super) fn on_chunk_miss(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, link: Link, read: ChunkRead) {
        if ctx.is_cache() {
            self.misses.push(Miss { snapshot: snapshot.clone(), read: Missed::Chunk(link, read) });
        } else {
            self.fail(ctx, link, read.tag);
        }
    }

    /// Gives the read a place in the reserve. False if its reader has had her share.
    pub fn make_room_for(&mut self, miss: &mut Miss) -> bool {
        match &mut miss.read {
            Missed::Read(reader, _) => reader.place.is_some() || self.find_place(&miss.snapshot, reader),
            Missed::Chunk(..) => false,
        }
    }

    /// Goes on with a read. Returns whether the nodes were enough, unless it will try again.
    pub fn on_fetched(
        &mut self,
        ctx: &mut Ctx,
        newest: Option<&Snapshot>,
        miss: Miss,
        nodes: Vec<Blob>,
    ) -> Option<bool> {
        let Some(newest) = newest.filter(|_| !nodes.is_empty()) else {
            miss.decline(ctx, Declined::Behind(None));
            return Some(false);
        };
        let (snapshot, trail) = on_a_trail(&miss.snapshot, nodes);
        match miss.read {
            Missed::Chunk(link, read) => {
                let is_whole = read.look_up_right(ctx, &snapshot).is_ok();
                if is_whole {
                    self.on_chunk_read(ctx, &snapshot, link, read);
                } else {
                    ctx.decline(link, read.tag, Declined::Behind(None));
                }
                ctx.store_nodes(trail.take_used());
                Some(is_whole)
            }
            Missed::Read(mut reader, freshness) => {
                reader.trail = Some(trail);
                let is_last_try = reader.fetches >= MOST_FETCHES;
                match self.try_to_answer(ctx, (&snapshot, None), reader, freshness) {
                    None => Some(true),
                    Some((reader, freshness)) => {
                        // Attestations are of one epoch, which a later state may have left.
                        let next = if freshness.is_some() { &miss.snapshot } else { newest };
                        self.on_miss(ctx, next, reader, freshness);
                        if is_last_try { Some(false) } else { None }
                    }
                }
            }
        }
    }
}
