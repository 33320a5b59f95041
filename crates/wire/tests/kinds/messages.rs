//! The messages.

use keel_proof::content::Slice;
use keel_proof::map::NodeId;
use keel_proof::{Epoch, Proof, Query, ServerId};
use keel_wire::admin::Cursor;
use keel_wire::admin::{Activity, Instruction};
use keel_wire::chunks::*;
use keel_wire::consensus::*;
use keel_wire::reads::*;
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Lane, Message};

use crate::Pins;
use crate::samples::*;

pub fn pin(pins: &mut Pins) {
    pins.variants([
        Message::Consensus(ToConsensus::GetStatus(TAG)),
        Message::Reads(ToReads::GetStatus(TAG)),
        Message::Chunks(ToChunks::Response(TAG, Response::NotYet)),
        Message::Reply(TAG, Reply::Declined(Declined::Busy)),
    ]);
    pins.variants([Lane::Votes, Lane::Batches, Lane::Bulk]);
    to_ring(pins);
    to_tree(pins);
    to_chunks(pins);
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
        delay_ms: 9,
        has_content_before: Some(Epoch(1)),
        is_nearly_full: true,
    };
    let instruction = Instruction {
        ring: RING,
        proven_order: *proven_order(),
        epoch_changes: epoch_changes(),
        prepared: Some(quorum()),
    };
    pins.variants([
        ToConsensus::Submit {
            reply_to: REPLY_TO,
            update: update(),
            intent: Intent::Witness { site: keel_proof::SiteId(3), leader: keel_proof::ServerId(2) },
            patience_ms: u16::MAX,
            sent_ms: 0,
        },
        ToConsensus::Await { reply_to: REPLY_TO, request: REQUEST, early: true },
        ToConsensus::Attest { ring: RING, nonce: HASH },
        ToConsensus::Member { ring: RING, epoch: EPOCH, message: ToMember::Complain(VIEW) },
        ToConsensus::Heartbeat(
            vec![progress],
            Pulse { mine: 7, yours: Some(8), lateness_us: 9, is_quick: true },
        ),
        ToConsensus::GetStatus(TAG),
        ToConsensus::AdminOrder(TAG, Box::new(instruction)),
        ToConsensus::Offer {
            reply_to: REPLY_TO,
            request: REQUEST,
            author: keel_proof::PublicKey([5; 32]),
            project: keel_proof::ProjectId(6),
            patience_ms: 7,
        },
        ToConsensus::GetMoreStatus(TAG, Cursor::Seat(RING)),
        ToConsensus::Followed {
            ring: RING,
            nonce: HASH,
            tip: Some(tip()),
            reservation: Some(proven_order()),
        },
        ToConsensus::GetLayout { tag: TAG, known: HASH, nth: 1 },
        ToConsensus::Seen(certificate()),
        ToConsensus::Carried { reply_to: REPLY_TO, request: REQUEST, update: Some(update()) },
    ]);
    pins.variants([Cursor::EpochChange(EPOCH, RING), Cursor::Seat(RING)]);
    pins.variants([
        ToMember::Propose { view: VIEW, full_block: full_block() },
        ToMember::Vote(vote()),
        ToMember::Forward { update: update(), guaranteed: true },
        ToMember::Complain(VIEW),
        ToMember::ViewChange { signed: view_change(), lock: Some(quorum()) },
        ToMember::NewView(NewView {
            view: VIEW,
            changes: vec![(SERVER, view_change())],
            base: Some(quorum()),
        }),
        ToMember::Fetch { header: HASH, above: HEIGHT },
        ToMember::Fetched { header: HASH, full_blocks: vec![full_block()] },
        ToMember::GetSyncInfo { nonce: HASH },
        ToMember::SyncInfo(Box::new(sync_info())),
        ToMember::RelayedVotes(vec![(SERVER, vote())]),
        ToMember::Evidence(Box::new(evidence())),
        ToMember::Have(vec![REQUEST]),
        ToMember::Wanted(vec![REQUEST]),
        ToMember::FetchRange { above: HEIGHT, up_to: HEIGHT },
        ToMember::Range { above: HEIGHT, full_blocks: vec![full_block()], certificate: Some(certificate()) },
        ToMember::Starved,
        ToMember::GetPast(keel_proof::state::Mark { term: keel_proof::Term(7), height: HEIGHT }),
        ToMember::Past { certificate: certificate(), proof: Proof(vec![blob()]) },
        ToMember::Doubt(VIEW),
        ToMember::MadeUp,
    ]);
}

fn to_tree(pins: &mut Pins) {
    let (tag, delegation, ring, epoch, query) = (TAG, DELEGATION, RING, EPOCH, Query::Latest(key()));
    let read = Read {
        tag,
        delegation,
        ring,
        epoch,
        floor: keel_wire::reads::Floor::at(HEIGHT),
        not_before: TIME,
        nonce: Some(HASH),
        query,
        span: Some(SPAN),
        patience_ms: 1000,
        held: Held { header: Some((EPOCH, HEIGHT)), nodes: vec![NodeId::of(&HASH)] },
    };
    let place = Some(Box::new(keel_wire::reads::Place { path: "path".into(), root: HASH, offset: 9 }));
    let lookup = Box::new(keel_proof::countersigned::ProvenLookup {
        header: header(),
        query: read.query.clone(),
        proof: Proof(vec![blob()]),
    });
    pins.variants([
        ToReads::Read(Box::new(read.clone())),
        ToReads::ReadChunk { tag, delegation, ring, chunk: CHUNK, span: SPAN, place: place.clone() },
        ToReads::Attested { ring, epoch, nonce: HASH, attestation: attestation() },
        ToReads::Mirror { ring, message: ToMirror::Pin(EPOCH) },
        ToReads::GetStatus(TAG),
        ToReads::GetSyncInfo { ring, epoch, nonce: HASH },
        ToReads::Reserve(TAG, proven_order()),
        ToReads::ShowLayout(Box::new(keel_proof::LayoutProof {
            epoch_changes: Vec::new(),
            pages: Vec::new(),
        })),
        ToReads::Keep(TAG, Box::new(proven_order().order)),
        ToReads::GetKept(TAG, TIME),
        ToReads::Carry { reply_to: REPLY_TO, update: update() },
        ToReads::Carried(TAG, carried_vote()),
        ToReads::Countersign { ring, lookup },
        ToReads::Countersigned { ring, digest: HASH, signature: SIGNATURE },
        ToReads::GetKeptAs(TAG, TIME, DELEGATION),
    ]);
    let right = Wanted::ForChunk(CHUNK, DELEGATION.user, place);
    pins.variants([
        ToMirror::Follow { held: Some(HEIGHT), mend: true, idle: false, wish: Wish::EVERYTHING },
        ToMirror::Push(Push { blocks: vec![block()], tip: tip(), more: true }),
        ToMirror::Compare(EPOCH),
        ToMirror::Compared(tip()),
        ToMirror::Pin(EPOCH),
        ToMirror::Pinned(tip()),
        ToMirror::FetchNodes { root: HASH, hashes: vec![HASH] },
        ToMirror::Nodes { root: HASH, nodes: vec![(HASH, blob())] },
        ToMirror::FetchChunks(Purpose::Stream, vec![CHUNK]),
        ToMirror::Chunks(Purpose::Stream, vec![(CHUNK, Some(blob()))]),
        ToMirror::Hurry(HEIGHT),
        ToMirror::Farewell,
        ToMirror::Fetch(Box::new(Fetch {
            number: 1,
            purpose: Purpose::Read,
            root: HASH,
            wanted: right.clone(),
        })),
        ToMirror::Fetched { number: 1, purpose: Purpose::Stream, nodes: vec![blob()] },
    ]);
    let address = keel_proof::map::Address { hash: HASH, path: vec![1, 2] };
    pins.variants([Wanted::ForRead(Box::new(read)), right, Wanted::Nodes(vec![address])]);
    pins.variants([Share::Headers, Share::Blocks]);
    pins.variants([Pace::Slow, Pace::Prompt]);
    pins.variants([Purpose::Read, Purpose::Stream]);
}

fn to_chunks(pins: &mut Pins) {
    let uploader =
        Uploader { tag: TAG, delegation: DELEGATION, ring: RING, epoch: EPOCH, project: PROJECT, file: 0 };
    let (claim, relay) = (
        Step::GetReceipt { content: CONTENT, source: Some(SERVER), age_ms: 7 },
        Relay { from: SERVER, to: ServerId(1) },
    );
    let (user, signature) = (DELEGATION.user, DELEGATION.signature);
    let errand = Box::new(Errand {
        user,
        courier: SERVER,
        ring: RING,
        epoch: EPOCH,
        project: PROJECT,
        content: CONTENT,
        time: TIME,
    });
    pins.variants([
        ToChunks::Upload(uploader, claim.clone()),
        ToChunks::Member { ring: RING, chunk: CHUNK, message: Transfer::Lack },
        ToChunks::Challenge(
            TAG,
            Challenge { ring: RING, chunk: CHUNK, offset: 1, saved: TIME, is_doubted: true },
        ),
        ToChunks::Response(TAG, Response::NotYet),
        ToChunks::Errand { errand: errand.clone(), signature, source: SERVER },
        ToChunks::Receipt(TAG, receipt()),
    ]);
    pins.variants([
        Step::Offer { hashes: vec![HASH], source: Some(SERVER) },
        Step::Put { bytes: blob(), relays: vec![relay] },
        claim,
        Step::RunErrand { errand, signature, relays: vec![relay] },
    ]);
    pins.variants([
        Transfer::Push { bytes: blob(), relays: vec![relay] },
        Transfer::Want { wait: true },
        Transfer::Here(blob()),
        Transfer::Lack,
        Transfer::Coming,
        Transfer::Take,
        Transfer::Taken,
        Transfer::Refill,
        Transfer::Expect,
        Transfer::SentBy(DELEGATION.user),
    ]);
    pins.variants([Response::Slice(Slice(blob())), Response::Lack(HEIGHT), Response::NotYet]);
}

fn replies(pins: &mut Pins) {
    pins.variants([
        Reply::Answer { answer: answer(), freshness: freshness(), slice: Some(Slice(blob())) },
        Reply::Vote {
            view: VIEW,
            header: Box::new(header()),
            batch_signature: batch_signature(),
            proof: Proof(vec![blob()]),
        },
        Reply::Denied { answer: answer(), freshness: freshness() },
        Reply::Slice(Slice(blob())),
        Reply::HeldChunks { held: vec![HASH], lacking: vec![CLUSTER.0] },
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
        Reply::Rate { ring: RING, project: keel_proof::ProjectId(6), weight_per_s: 7 },
        Reply::Layout(Some(keel_proof::LayoutProof { epoch_changes: epoch_changes(), pages: Vec::new() })),
        Reply::KeptOrders(vec![proven_order().order]),
        Reply::Unconfirmed { answer: answer(), freshness: freshness() },
        Reply::LeaderReplaced,
        Reply::Carried(carried_vote()),
        Reply::OwnProjects {
            answer: answer(),
            freshness: freshness(),
            own: keel_proof::state::OwnProjects {
                projects: vec![(PROJECT, Some("name".into()))],
                next: Some(PROJECT),
            },
        },
        Reply::Countersigned {
            answer: answer(),
            freshness: freshness(),
            countersigned: keel_proof::countersigned::Countersigned {
                found: blob(),
                signatures: vec![(keel_proof::ServerId(3), SIGNATURE)],
            },
            slice: Some(Slice(blob())),
        },
    ]);
    pins.variants([
        Declined::Busy,
        Declined::Behind(Some(TIME)),
        Declined::NoQuorum,
        Declined::NotHere(epoch_changes()),
        Declined::NoContent,
        Declined::Full,
        Declined::NotWriter,
        Declined::Invalid(EPOCH, "why".into()),
        Declined::Lacking,
        Declined::OverQuota,
        Declined::Provisional,
    ]);
    use Activity::*;
    pins.variants([Voting, CatchingUp, Copying, AwaitingEpoch, Fenced, Retired]);
    use keel_wire::admin::Handicap::*;
    pins.variants([
        DiskExhausted,
        DiskStalled,
        DiskNearlyFull,
        ContentUnchecked,
        ContentLacking,
        ContentBehind,
        ContentDoubted,
        CutOff,
    ]);
}

fn carried_vote() -> keel_wire::reply::CarriedVote {
    let (header, proof) = (Box::new(header()), Proof(vec![blob()]));
    keel_wire::reply::CarriedVote {
        voter: SERVER,
        view: VIEW,
        header,
        batch_signature: batch_signature(),
        proof,
    }
}
