//! The messages.

use keel_proof::content::Slice;
use keel_proof::map::NodeId;
use keel_proof::{Epoch, Proof, Query, ServerId};
use keel_wire::admin::{Activity, Instruction};
use keel_wire::depot::*;
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::*;
use keel_wire::tree::*;
use keel_wire::{Lane, Message};

use crate::Pins;
use crate::samples::*;

pub fn pin(pins: &mut Pins) {
    pins.variants([
        Message::Ring(ToRing::Survey(TAG)),
        Message::Tree(ToTree::Survey(TAG)),
        Message::Depot(ToDepot::Response(TAG, Response::NotYet)),
        Message::Reply(TAG, Reply::Declined(Declined::Busy)),
    ]);
    pins.variants([Lane::Votes, Lane::Batches, Lane::Bulk]);
    to_ring(pins);
    to_tree(pins);
    to_depot(pins);
    replies(pins);
}

fn to_ring(pins: &mut Pins) {
    let progress = Progress {
        ring: RING,
        epoch: EPOCH,
        view: VIEW,
        certified: HEIGHT,
        fit: true,
        busy: false,
        link_is_full: false,
        delay_ms: 9,
        stocked: Some(Epoch(1)),
    };
    let instruction =
        Instruction { ring: RING, mandate: *mandate(), successions: successions(), prepared: Some(quorum()) };
    pins.variants([
        ToRing::Submit { asker: ASKER, update: update(), intent: Intent::Witness(keel_proof::SiteId(3)) },
        ToRing::Await { asker: ASKER, request: REQUEST, early: true },
        ToRing::Attest { ring: RING, nonce: HASH },
        ToRing::Member { ring: RING, epoch: EPOCH, message: ToMember::Complain(VIEW) },
        ToRing::Pulse(vec![progress], Echo { mine: 7, yours: Some(8) }),
        ToRing::Survey(TAG),
        ToRing::Obey(TAG, Box::new(instruction)),
        ToRing::Offer { asker: ASKER, request: REQUEST, author: keel_proof::PublicKey([5; 32]) },
    ]);
    pins.variants([
        ToMember::Propose { view: VIEW, parcel: parcel() },
        ToMember::Vote(vote()),
        ToMember::Forward { update: update(), guaranteed: true },
        ToMember::Complain(VIEW),
        ToMember::ViewChange { signed: view_change(), lock: Some(quorum()) },
        ToMember::NewView(NewView {
            view: VIEW,
            changes: vec![(SERVER, view_change())],
            base: Some(quorum()),
        }),
        ToMember::Fetch { head: HASH, above: HEIGHT },
        ToMember::Fetched { head: HASH, parcels: vec![parcel()] },
        ToMember::Inquire { nonce: HASH },
        ToMember::Standing(Box::new(standing())),
        ToMember::Hearsay(vec![(SERVER, vote())]),
        ToMember::Evidence(Box::new(evidence())),
        ToMember::Holding(vec![REQUEST]),
        ToMember::Wanted(vec![REQUEST]),
        ToMember::FetchRange { above: HEIGHT, up_to: HEIGHT },
        ToMember::Range { above: HEIGHT, parcels: vec![parcel()], certificate: Some(certificate()) },
    ]);
}

fn to_tree(pins: &mut Pins) {
    let (tag, pass, ring, epoch, query) = (TAG, PASS, RING, EPOCH, Query::Latest(key()));
    let read = Read {
        tag,
        pass,
        ring,
        epoch,
        floor: HEIGHT,
        not_before: TIME,
        nonce: Some(HASH),
        query,
        span: Some(SPAN),
        patience_ms: 1000,
        held: Held { head: Some((EPOCH, HEIGHT)), nodes: vec![NodeId::of(&HASH)] },
    };
    pins.variants([
        ToTree::Read(Box::new(read)),
        ToTree::ReadChunk { tag, pass, ring, chunk: CHUNK, span: SPAN },
        ToTree::Attested { ring, epoch, nonce: HASH, attestation: attestation() },
        ToTree::Holder { ring, message: ToHolder::Pin(EPOCH) },
        ToTree::Survey(TAG),
    ]);
    pins.variants([
        ToHolder::Follow { held: Some(HEIGHT), mend: true, idle: false },
        ToHolder::Push(Push { blocks: vec![block()], tip: tip(), more: true }),
        ToHolder::Compare(EPOCH),
        ToHolder::Compared(tip()),
        ToHolder::Pin(EPOCH),
        ToHolder::Pinned(tip()),
        ToHolder::FetchNodes { root: HASH, hashes: vec![HASH] },
        ToHolder::Nodes { root: HASH, nodes: vec![(HASH, blob())] },
        ToHolder::FetchChunks(Purpose::Copy, vec![CHUNK]),
        ToHolder::Chunks(Purpose::Copy, vec![(CHUNK, Some(blob()))]),
        ToHolder::Hurry(HEIGHT),
        ToHolder::Farewell,
    ]);
    pins.variants([Purpose::Read, Purpose::Copy, Purpose::Stream]);
}

fn to_depot(pins: &mut Pins) {
    let uploader = Uploader { tag: TAG, pass: PASS, ring: RING, epoch: EPOCH, project: PROJECT };
    let (claim, relay) =
        (Step::Claim { content: CONTENT, source: Some(SERVER) }, Relay { from: SERVER, to: ServerId(1) });
    pins.variants([
        ToDepot::Upload(uploader, claim.clone()),
        ToDepot::Member { ring: RING, chunk: CHUNK, message: Transfer::Lack },
        ToDepot::Challenge(TAG, Challenge { ring: RING, chunk: CHUNK, offset: 1, saved: TIME }),
        ToDepot::Response(TAG, Response::NotYet),
    ]);
    pins.variants([
        Step::Offer { hashes: vec![HASH], source: Some(SERVER) },
        Step::Put { bytes: blob(), relays: vec![relay] },
        claim,
    ]);
    pins.variants([
        Transfer::Push { bytes: blob(), relays: vec![relay] },
        Transfer::Want { wait: true },
        Transfer::Here(blob()),
        Transfer::Lack,
        Transfer::Coming,
        Transfer::Take,
        Transfer::Taken,
    ]);
    pins.variants([Response::Slice(Slice(blob())), Response::Lack(HEIGHT), Response::NotYet]);
}

fn replies(pins: &mut Pins) {
    pins.variants([
        Reply::Answer { answer: answer(), freshness: freshness(), slice: Some(Slice(blob())) },
        Reply::Vote { view: VIEW, head: Box::new(head()), seal: seal(), proof: Proof(vec![blob()]) },
        Reply::Denied { answer: answer(), freshness: freshness() },
        Reply::Slice(Slice(blob())),
        Reply::Stock { held: vec![HASH], lacking: vec![CLUSTER.0] },
        Reply::Receipt(receipt()),
        Reply::Declined(Declined::Busy),
        Reply::Report(Box::new(report())),
        Reply::Holdings(holdings()),
        Reply::Abridged {
            certificate: Some(answer().certificate),
            proof: Proof(vec![blob()]),
            slice: Some(Slice(blob())),
        },
        Reply::Crowded(RING),
        Reply::Outcomes(keel_wire::outcomes::Outcomes {
            certificate: answer().certificate,
            nodes: Proof(vec![blob()]),
            proofs: vec![(TAG, vec![0])],
        }),
    ]);
    pins.variants([
        Declined::Busy,
        Declined::Behind(Some(TIME)),
        Declined::NoQuorum,
        Declined::NotHere(successions()),
        Declined::NoContent,
        Declined::Full,
        Declined::NotWriter,
        Declined::Invalid(EPOCH, "why".into()),
        Declined::Lacking,
        Declined::LeaderIsBusy,
    ]);
    use Activity::*;
    pins.variants([Voting, Rejoining, Copying, AwaitingEpoch, Fenced, Retired]);
}
