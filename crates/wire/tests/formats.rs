//! The bytes of the messages that every save and read takes. If one of these fails, this version cannot talk
//! to the last: add a variant instead.

use keel_proof::*;
use keel_wire::consensus::{ReplyTo, ToConsensus, ToMember, Vote};
use keel_wire::reads::{Held, Read, Span, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

/// `fields` are in hex, and `07*32` stands for a byte 32 times.
#[track_caller]
fn assert_bytes(message: Message, fields: &str) {
    let expand = |field: &str| {
        let (byte, times) = field.split_once('*').unwrap_or((field, "1"));
        vec![u8::from_str_radix(byte, 16).unwrap(); times.parse().unwrap()]
    };
    let bytes: Vec<u8> = fields.split_whitespace().flat_map(expand).collect();
    assert_eq!(encode(&message), bytes);
    assert_eq!(borsh::from_slice::<Message>(&bytes).unwrap(), message);
}

#[test]
fn awaiting_an_outcome() {
    let reply_to = ReplyTo { tag: Tag(1), ring: RingId(2), epoch: Epoch(3), mark: None };
    let request = RequestKey { expires: Time(4), id: RequestId(Hash([5; 32])) };
    let message = Message::Consensus(ToConsensus::Await { reply_to, request, early: true });
    assert_bytes(message, "00 01  01 00*7 02 00*7 03 00*7 00  04 00*7 05*32  01");
}

#[test]
fn a_vote() {
    let vote_target =
        VoteTarget { position: Position { view: View(3), height: Height(4) }, header: Hash([5; 32]) };
    let batch_signature = BatchSignature { path: MerklePath::default(), signature: Signature([6; 64]) };
    let message = ToMember::Vote(Vote { phase: Phase::Commit, vote_target, batch_signature });
    let message = Message::Consensus(ToConsensus::Member { ring: RingId(1), epoch: Epoch(2), message });
    assert_bytes(message, "00 03  01 00*7 02 00*7  01 01  03 00*7 04 00*7 05*32  00*4 06*64");
}

#[test]
fn a_fresh_read() {
    let read = Read {
        tag: Tag(1),
        delegation: Delegation { user: PublicKey([2; 32]), signature: Signature([3; 64]) },
        ring: RingId(4),
        epoch: Epoch(5),
        floor: keel_wire::reads::Floor::at(Height(6)),
        not_before: Time(7),
        nonce: Some(Hash([8; 32])),
        query: Query::Latest(Key::new(ProjectId(9), "a")),
        span: Some(Span { start: 10, end: 11 }),
        patience_ms: 12,
        held: Held { header: Some((Epoch(13), Height(14))), nodes: vec![map::NodeId::of(&Hash([15; 32]))] },
    };
    assert_bytes(
        Message::Reads(ToReads::Read(Box::new(read))),
        "01 00  01 00*7 02*32 03*64  04 00*7 05 00*7  00*8 06 00*7 00*4  07 00*7  01 08*32  00 09 00*15 01 00*3 61
         01 0a 00*7 0b 00*7  0c 00  01 0d 00*7 0e 00*7  01 00*3 0f*16",
    );
}

#[test]
fn declining() {
    let message = Message::Reply(Tag(1), Reply::Declined(Declined::Behind(Some(Time(2)))));
    assert_bytes(message, "03  01 00*7  06 01 01 02 00*7");
}
