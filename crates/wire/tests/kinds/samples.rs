//! One value of each structure. Within each, fields of one size differ, so that swapping two changes the bytes.

use std::sync::Arc;

use keel_proof::catalog::Fact;
use keel_proof::content::{ChunkId, Content};
use keel_proof::*;
use keel_wire::Tag;
use keel_wire::admin::*;
use keel_wire::consensus::{FullBlock, ReplyTo, SyncInfo, Update, ViewChange, Vote};
use keel_wire::reads::{Span, Tip};

pub const TAG: Tag = Tag(101);
pub const RING: RingId = RingId(102);
pub const EPOCH: Epoch = Epoch(103);
pub const VIEW: View = View(104);
pub const HEIGHT: Height = Height(105);
pub const TIME: Time = Time(106);
pub const NUMBER: VersionNumber = VersionNumber(107);
pub const SERVER: ServerId = ServerId(108);
pub const SITE: SiteId = SiteId(109);
pub const PROJECT: ProjectId = ProjectId(110);
pub const HASH: Hash = Hash([111; 32]);
pub const CLUSTER: ClusterId = ClusterId(Hash([112; 32]));
pub const OFFER: OfferedKey = OfferedKey { key: USER, proof: Signature([9; 64]) };
pub const USER: PublicKey = PublicKey([113; 32]);
pub const SIGNATURE: Signature = Signature([114; 64]);

pub const DELEGATION: Delegation = Delegation { user: USER, signature: SIGNATURE };
pub const CHUNK: ChunkId = ChunkId { project: PROJECT, hash: HASH };
pub const CONTENT: Content = Content { size: 1, root: HASH, depth: 2 };
pub const POSITION: Position = Position { view: VIEW, height: HEIGHT };
pub const VOTE_TARGET: VoteTarget = VoteTarget { position: POSITION, header: HASH };
pub const REQUEST: RequestKey = RequestKey { expires: TIME, id: RequestId(HASH) };
pub const REPLY_TO: ReplyTo = ReplyTo { tag: TAG, ring: RING, epoch: EPOCH, mark: None };
pub const SPAN: Span = Span { start: 1, end: 2 };
pub const MEMBER: Member = Member { server: SERVER, site: SITE, identity: USER, voting: PublicKey([1; 32]) };
pub const SETTINGS: Settings = Settings {
    split_by_name: false,
    keep_seconds: Some(1),
    keep_versions: Some(2),
    quota: Some(3),
    reserved: 4,
    versioning: Versioning::Enabled,
};

pub fn blob() -> Blob {
    vec![1, 2, 3].into()
}

pub fn key() -> Key {
    Key::new(PROJECT, "a/b")
}

pub fn range() -> KeyRange {
    KeyRange { start: key(), end: Key::new(PROJECT, "z") }
}

pub fn metadata() -> Metadata {
    [("name".into(), blob())].into()
}

/// It has a sibling on each side.
pub fn path() -> MerklePath {
    borsh::from_slice(&encode(&vec![(0u8, HASH), (1u8, CLUSTER.0)])).unwrap()
}

pub fn batch_signature() -> BatchSignature {
    BatchSignature { path: path(), signature: SIGNATURE }
}

pub fn header() -> Header {
    let [parent, batch, root] = [1, 2, 3].map(|byte| Hash([byte; 32]));
    let (cluster, ring, epoch, height, time) = (CLUSTER, RING, EPOCH, HEIGHT, TIME);
    Header {
        cluster,
        ring,
        range: range(),
        epoch,
        height,
        parent,
        time,
        batch,
        root,
        handover: Some(HASH),
        updates: 4,
        era: Default::default(),
        ruleset: keel_proof::Ruleset::V0,
        term: Default::default(),
        tail: Default::default(),
    }
}

pub fn quorum() -> Arc<QuorumCert> {
    Arc::new(QuorumCert {
        phase: Phase::Commit,
        view: VIEW,
        header: header(),
        votes: vec![(SERVER, batch_signature())],
    })
}

pub fn certificate() -> Certificate {
    Certificate(quorum())
}

pub fn committee() -> Committee {
    let (recovered_from, members) = (Some(HASH), vec![MEMBER]);
    Committee {
        cluster: CLUSTER,
        ring: RING,
        epoch: EPOCH,
        range: range(),
        first_view: VIEW,
        recovered_from,
        appointment: Some(HASH),
        is_provisional: false,
        seated: Some(HASH),
        anchor: None,
        members,
        era: Default::default(),
        ruleset: keel_proof::Ruleset::V0,
        tail: Default::default(),
    }
}

pub fn epoch_changes() -> Vec<EpochChange> {
    vec![EpochChange::Handover { certificate: certificate(), successors: vec![committee()], order: None }]
}

pub fn administrators() -> Administrators {
    Administrators { keys: [USER].into(), threshold: 1 }
}

pub fn order() -> Order {
    let command = Command::Fence { ring: RING, epoch: EPOCH };
    Order {
        cluster: CLUSTER,
        appointment: Some(HASH),
        planned: TIME,
        command,
        signatures: vec![(USER, SIGNATURE)],
    }
}

pub fn proven_order() -> Box<ProvenOrder> {
    let founding_summary = FoundingSummary { administrators: administrators(), layout: HASH };
    Box::new(ProvenOrder::new(founding_summary, vec![order()], order()))
}

pub fn receipt() -> Receipt {
    Receipt { server: SERVER, epoch: EPOCH, expires: TIME, batch_signature: batch_signature() }
}

pub fn entry() -> Entry {
    let request = Request {
        cluster: CLUSTER,
        author: USER,
        expires: TIME,
        nonce: 1,
        key: key(),
        op: Op::Erase(NUMBER),
    };
    Entry {
        signed: SignedRequest { request, signature: SIGNATURE, retired: [EPOCH.0, EPOCH.0, 7] },
        receipts: vec![receipt()],
    }
}

pub fn block() -> Arc<Block> {
    Arc::new(Block { header: header(), batch: Batch { view: VIEW, entries: vec![entry()] } })
}

pub fn answer() -> Answer {
    Answer { epoch_changes: epoch_changes(), certificate: certificate(), proof: Proof(vec![blob()]) }
}

pub fn fact() -> Fact {
    Fact { path: "fact".into(), answer: answer() }
}

pub fn attestation() -> Attestation {
    Attestation { server: SERVER, position: POSITION, batch_signature: batch_signature() }
}

pub fn freshness() -> Option<Freshness> {
    Some(Freshness { path: path(), attestations: vec![attestation()] })
}

pub fn evidence() -> Evidence {
    let vote =
        |header| (Claim::Vote(Phase::Commit, VoteTarget { position: POSITION, header }), batch_signature());
    Evidence { ring: RING, epoch: EPOCH, culprit: SERVER, claims: [vote(HASH), vote(CLUSTER.0)] }
}

pub fn site() -> Site {
    Site { id: SITE, name: "site".into(), round_trips_ms: vec![(SITE, 1)] }
}

pub fn server() -> Server {
    let (name, address) = ("server".into(), "address".into());
    Server { id: SERVER, name, site: SITE, role: Role::Secondary, address, identity: USER }
}

pub fn plan() -> RingPlan {
    RingPlan { ring: RING, appointment: None, ruleset: Ruleset::V0, members: vec![MEMBER] }
}

pub fn founding() -> Founding {
    let (sites, servers, rings) = (vec![site()], vec![server()], vec![plan()]);
    Founding { name: "cluster".into(), time: TIME, administrators: administrators(), sites, servers, rings }
}

pub fn update() -> Update {
    Update { entry: entry(), content: blob().into() }
}

pub fn full_block() -> FullBlock {
    FullBlock { block: block(), contents: vec![blob().into()] }
}

pub fn vote() -> Vote {
    Vote { phase: Phase::Commit, vote_target: VOTE_TARGET, batch_signature: batch_signature() }
}

pub fn view_change() -> ViewChange {
    ViewChange { view: VIEW, lock: Some(VOTE_TARGET), batch_signature: batch_signature() }
}

pub fn sync_info() -> SyncInfo {
    SyncInfo {
        nonce: HASH,
        epoch_changes: epoch_changes(),
        certificate: Some(certificate()),
        lock: None,
        your_votes: vec![vote()],
        your_view_change: Some(view_change()),
        is_in_touch: true,
        reservation: None,
    }
}

pub fn tip() -> Tip {
    Tip { epoch_changes: epoch_changes(), certificate: certificate() }
}

pub fn report() -> Report {
    let seat = SeatReport {
        voting: USER,
        ring: RING,
        epoch: EPOCH,
        certificate: Some(certificate()),
        held_lock: None,
        lost: None,
        successors: Vec::new(),
        reservations: Vec::new(),
        reserved_votes: Vec::new(),
        evidence: vec![evidence()],
        view: VIEW,
        activity: Activity::Copying,
        inventory: Some(Inventory {
            epoch: EPOCH,
            read_back: EPOCH,
            bytes: 1,
            lacking: 2,
            lacks_room: true,
            denied_at: Some(keel_proof::Height(7)),
        }),
        quorum: 3,
        handicap: Some(keel_wire::admin::Handicap::ContentLacking),
        updates: 3,
        is_censored: true,
        unheard: vec![SERVER],
        full_link_mbit_s: Some(100),
        absent: vec![SERVER],
        testimony: Some(keel_proof::SignedTestimony {
            testimony: keel_proof::Testimony { voting: USER, held: None, promised: None, reserved: None },
            signature: SIGNATURE,
        }),
        fence: None,
        timeline: Default::default(),
        awaited: vec![SERVER],
    };
    Report {
        endorsement: SIGNATURE,
        voting: VotingKeys { rings: OFFER, catalog: OFFER },
        epoch_changes: epoch_changes(),
        seats: vec![seat],
        next: Some(keel_wire::admin::Cursor::Seat(RING)),
        doubts: vec![Doubt { server: SERVER, failed: 1, evasive: Some(RingId(1)) }],
    }
}

pub fn holdings() -> Holdings {
    let held = HeldRing {
        ring: RING,
        served: Some((HEIGHT, TIME)),
        certificate: None,
        copy: Some(Copying { bytes: 1, millis: 2 }),
    };
    Holdings {
        set_aside: 1,
        level: Ruleset::V3,
        old_clients: vec![USER],
        clock: TIME,
        space: Some(Space { free: 3, total: 4 }),
        fullest_disk: Some(Space { free: 1, total: 2 }),
        rings: vec![held],
        primaries: vec![SERVER],
        release: "1.2.3".into(),
    }
}
