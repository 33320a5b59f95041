//! How each message is taken apart. A new kind of message, or a new field, does not compile until it is listed here.

use std::any::Any;
use std::sync::Arc;

use borsh::BorshDeserialize;
use keel_proof::content::{ChunkId, Content, Slice};
use keel_proof::map::NodeId;
use keel_proof::state::Mark;
use keel_proof::{
    Answer, Attestation, Blob, Block, Certificate, Entry, Epoch, Evidence, Freshness, Hash, Header,
};
use keel_proof::{
    BatchSignature, Delegation, Height, Order, ProjectId, Proof, ProvenOrder, PublicKey, Query, QuorumCert,
    Receipt, RequestKey, RingId,
};
use keel_proof::{EpochChange, ServerId, SignedRequest, Time, View};
use keel_proof::{Era, Term};
use keel_wire::admin::{Cursor, Holdings, Instruction, Report};
use keel_wire::chunks::{Challenge, Errand, Relay, Response, Step, ToChunks, Transfer, Uploader};
use keel_wire::consensus::{
    FullBlock, Intent, NewView, Progress, Pulse, ReplyTo, SyncInfo, ToConsensus, ToMember, Update,
    ViewChange, Vote,
};
use keel_wire::outcomes::Outcomes;
use keel_wire::reads::{Fetch, Floor, Pace, Share, Wanted, Wish};
use keel_wire::reads::{Held, Purpose, Push, Read, Span, Tip, ToMirror, ToReads};
use keel_wire::reply::{CarriedVote, Declined, Reply};
use keel_wire::{Message, Tag};

/// How many items of a list are visited, at most.
const ITEMS: usize = 8;

/// A message, or any part of one.
pub trait Piece: Any + Clone + PartialEq + BorshDeserialize {
    /// Whether this is one of the enums that together say what kind a message is.
    const NAMES_A_KIND: bool = false;

    /// False for numbers, and for anything that is signed or hashed as a whole.
    const HAS_PARTS: bool = true;

    fn visit_parts(&mut self, _: &mut impl Visitor) {}

    /// Replaces the contents of a list with this many all-zero items. An option gets at most one.
    fn refill(&mut self, _items: usize) {}
}

pub trait Visitor {
    fn visit<T: Piece>(&mut self, piece: &mut T);

    /// Called before the fields of an enum that [names a kind](Piece::NAMES_A_KIND).
    fn kind(&mut self, _variant: &'static str) {}
}

/// The value whose bytes are all zero.
pub fn blank<T: Piece>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).expect("zeros decode as any piece")
}

/// The number of indivisible pieces in a message.
pub fn count_pieces(message: &mut Message) -> u64 {
    struct Counter(u64);
    impl Visitor for Counter {
        fn visit<T: Piece>(&mut self, piece: &mut T) {
            self.0 += u64::from(!T::HAS_PARTS);
            piece.visit_parts(self);
        }
    }
    let mut counter = Counter(0);
    message.visit_parts(&mut counter);
    counter.0
}

macro_rules! kinds {
    ($($name:ident { $($variant:ident $(($($item:ident),*))? $({$($field:ident),*})?),* $(,)? })*) => {
        #[cfg(test)]
        pub const VARIANTS: &[&str] = &[$($(concat!(stringify!($name), "::", stringify!($variant))),*),*];

        $(impl Piece for $name {
            const NAMES_A_KIND: bool = true;

            fn visit_parts(&mut self, visitor: &mut impl Visitor) {
                match self {
                    $(Self::$variant $(($($item),*))? $({$($field),*})? => {
                        visitor.kind(concat!(stringify!($name), "::", stringify!($variant)));
                        $($(visitor.visit($item);)*)?
                        $($(visitor.visit($field);)*)?
                    })*
                }
            }
        })*
    };
}

macro_rules! structures {
    ($($name:ident {$($field:ident),*})*) => {
        $(impl Piece for $name {
            fn visit_parts(&mut self, visitor: &mut impl Visitor) {
                let Self {$($field),*} = self;
                $(visitor.visit($field);)*
            }
        })*
    };
}

macro_rules! wholes {
    ($($name:ty),* $(,)?) => {
        $(impl Piece for $name {
            const HAS_PARTS: bool = false;
        })*
    };
}

kinds! {
    Message { Consensus(message), Reads(message), Chunks(message), Reply(tag, reply) }
    ToConsensus {
        Submit { reply_to, update, intent, patience_ms, sent_ms },
        Offer { reply_to, request, author, project, patience_ms },
        Await { reply_to, request, early },
        Attest { ring, nonce },
        Member { ring, epoch, message },
        Heartbeat(rings, pulse),
        GetStatus(tag),
        GetMoreStatus(tag, cursor),
        GetLayout { tag, known, nth },
        Carried { reply_to, request, update },
        Seen(certificate),
        AdminOrder(tag, instruction),
        Followed { ring, nonce, tip, reservation },
    }
    ToMember {
        Propose { view, full_block },
        Vote(vote),
        Forward { update, guaranteed },
        Complain(view),
        Doubt(view),
        Starved,
        MadeUp,
        ViewChange { signed, lock },
        NewView(new_view),
        Fetch { header, above },
        Fetched { header, full_blocks },
        GetSyncInfo { nonce },
        SyncInfo(sync_info),
        RelayedVotes(votes),
        Have(requests),
        Wanted(requests),
        FetchRange { above, up_to },
        Range { above, full_blocks, certificate },
        Evidence(evidence),
        GetPast(mark),
        Past { certificate, proof },
    }
    ToReads {
        Read(read),
        ReadChunk { tag, delegation, ring, chunk, span, place },
        Countersign { ring, lookup },
        Countersigned { ring, digest, signature },
        Attested { ring, epoch, nonce, attestation },
        Mirror { ring, message },
        GetStatus(tag),
        GetSyncInfo { ring, epoch, nonce },
        Reserve(tag, proven_order),
        Carry { reply_to, update },
        Carried(tag, vote),
        ShowLayout(proof),
        Keep(tag, order),
        GetKept(tag, since),
        GetKeptAs(tag, since, delegation),
    }
    ToMirror {
        Follow { held, mend, idle, wish },
        Push(push),
        Compare(epoch),
        Compared(tip),
        Pin(epoch),
        Pinned(tip),
        FetchNodes { root, hashes },
        Nodes { root, nodes },
        FetchChunks(purpose, chunks),
        Chunks(purpose, chunks),
        Hurry(height),
        Farewell,
        Fetch(fetch),
        Fetched { number, purpose, nodes },
    }
    ToChunks {
        Upload(uploader, step),
        Member { ring, chunk, message },
        Challenge(tag, challenge),
        Response(tag, response),
        Errand { errand, signature, source },
        Receipt(tag, receipt),
    }
    Step { Offer { hashes, source }, Put { relays, bytes }, GetReceipt { content, source, age_ms }, RunErrand { errand, signature, relays } }
    Transfer { Push { bytes, relays }, Want { wait }, Here(bytes), Lack, Coming, Take, Taken, Refill, Expect, SentBy(guest) }
    Response { Slice(slice), Lack(height), NotYet }
    Reply {
        Answer { answer, freshness, slice },
        Vote { view, header, batch_signature, proof },
        Denied { answer, freshness },
        Unconfirmed { answer, freshness },
        OwnProjects { answer, freshness, own },
        Countersigned { answer, freshness, countersigned, slice },
        Slice(slice),
        HeldChunks { held, lacking },
        Receipt(receipt),
        Declined(why),
        Report(report),
        Holdings(holdings),
        Layout(proof),
        KeptOrders(orders),
        Abridged { certificate, proof, slice },
        LeaderReplaced,
        Carried(vote),
        Crowded(ring),
        Outcomes(outcomes),
        Rate { ring, project, weight_per_s },
    }
    Declined { Busy, Lacking, Behind(time), NoQuorum, NotHere(epoch_changes), NoContent, Full, OverQuota, Provisional, NotWriter, Invalid(epoch, why) }
}

structures! {
    Fetch { number, purpose, root, wanted }
    Wish { share, pace }
    Answer { epoch_changes, certificate, proof }
    ReplyTo { tag, ring, epoch, mark }
    Challenge { ring, chunk, offset, saved, is_doubted }
    CarriedVote { voter, view, header, batch_signature, proof }
    Entry { signed, receipts }
    Floor { era, height, marks }
    Held { header, nodes }
    Mark { term, height }
    Instruction { ring, proven_order, epoch_changes, prepared }
    NewView { view, changes, base }
    Outcomes { certificate, nodes, proofs }
    FullBlock { block, contents }
    Progress { ring, epoch, view, certified, fit, busy, delay_ms, has_content_before, is_nearly_full }
    Pulse { mine, yours, lateness_us, is_quick }
    Push { blocks, tip, more }
    Read { tag, delegation, ring, epoch, floor, not_before, nonce, query, span, patience_ms, held }
    Relay { from, to }
    SyncInfo { nonce, epoch_changes, certificate, lock, your_votes, your_view_change, is_in_touch, reservation }
    Tip { epoch_changes, certificate }
    Update { entry, content }
    Uploader { tag, delegation, ring, epoch, project, file }
}

wholes! {
    Pace, Share, Wanted, keel_proof::state::OwnProjects, keel_wire::reads::Place,
    keel_proof::countersigned::Countersigned, keel_proof::countersigned::ProvenLookup,
    bool, u8, u16, u32, u64, String, Intent, PublicKey, Attestation, Blob, Block, ChunkId, Content, Cursor, Epoch, Era, Term, Evidence, Freshness, Hash, Header,
    Height, Holdings, Order, ProvenOrder, NodeId, Delegation, ProjectId, Proof, Purpose, Query, QuorumCert, Receipt, Report, RequestKey, RingId,
    Errand, keel_wire::Inline, keel_proof::LayoutProof, keel_proof::Signature, BatchSignature, ServerId, SignedRequest, Slice, Span, EpochChange, Tag, Time, View, ViewChange, Vote,
}

/// A certificate is visited as its `QuorumCert`, so that the forger can put a lock in its place, and the reverse.
impl Piece for Certificate {
    fn visit_parts(&mut self, visitor: &mut impl Visitor) {
        visitor.visit(&mut self.0);
    }
}

impl<T: Piece> Piece for Vec<T> {
    fn visit_parts(&mut self, visitor: &mut impl Visitor) {
        self.iter_mut().take(ITEMS).for_each(|item| visitor.visit(item));
    }

    fn refill(&mut self, items: usize) {
        *self = vec![blank(); items];
    }
}

impl<T: Piece> Piece for Option<T> {
    fn visit_parts(&mut self, visitor: &mut impl Visitor) {
        self.iter_mut().for_each(|item| visitor.visit(item));
    }

    fn refill(&mut self, items: usize) {
        *self = (items > 0).then(blank);
    }
}

impl<T: Piece> Piece for Box<T> {
    const HAS_PARTS: bool = T::HAS_PARTS;

    fn visit_parts(&mut self, visitor: &mut impl Visitor) {
        (**self).visit_parts(visitor);
    }
}

impl<T: Piece> Piece for Arc<T> {
    const HAS_PARTS: bool = T::HAS_PARTS;

    fn visit_parts(&mut self, visitor: &mut impl Visitor) {
        if T::HAS_PARTS {
            Arc::make_mut(self).visit_parts(visitor);
        }
    }
}

impl<A: Piece, B: Piece> Piece for (A, B) {
    fn visit_parts(&mut self, visitor: &mut impl Visitor) {
        visitor.visit(&mut self.0);
        visitor.visit(&mut self.1);
    }
}
