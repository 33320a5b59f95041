//! What a flood sends: for each kind, the message that costs a server most for its size.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_net::entropy;
use keel_proof::content::{CHUNK_BYTES, ChunkId, Content};
use keel_proof::limits::{BATCH_ENTRIES, INLINE_BYTES, PAGE_ITEMS};
use keel_proof::*;
use keel_wire::chunks::{Relay, Step, ToChunks, Uploader};
use keel_wire::consensus::{
    FullBlock, Intent, Progress, Pulse, ReplyTo, SyncInfo, ToConsensus, ToMember, Update,
};
use keel_wire::reads::{Purpose, Read, Span, ToMirror, ToReads};
use keel_wire::{Message, Tag};

use crate::formats::workload::FloodKind;

/// The file of one whole chunk that each of the attacker's projects has.
pub const LARGE_FILE: &str = "large";

pub fn large_content() -> Blob {
    vec![7; CHUNK_BYTES as usize].into()
}

/// Makes the messages for the servers of one site.
pub struct Messages {
    directory: Arc<Directory>,
    /// The key that signs requests. It has rights only if the attacker is an enrolled user.
    author: SecretKey,
    /// Further keys with the author's rights. Each connection uses one of them in place of the author's.
    guests: BTreeMap<PublicKey, SecretKey>,
    /// The order in which new connections use the guests' keys.
    next_guests: VecDeque<PublicKey>,
    /// The attacker's project at this site, and the ring that holds it.
    project: ProjectId,
    ring: Arc<Committee>,
    /// The project that the attacker may read.
    readable: ProjectId,
    large: (Blob, Hash),
    /// One signature that is reused in every forgery. Making a new one would cost the attacker as much as checking
    /// it costs a server.
    batch_signature: BatchSignature,
    nonce: u64,
}

impl Messages {
    pub fn new(directory: Arc<Directory>, author: SecretKey, project: ProjectId, may_read: bool) -> Self {
        let ring = Arc::clone(&directory.rings[&project.born_in()]);
        Self {
            readable: if may_read { project } else { ProjectId::CATALOG },
            large: (large_content(), Hash::of_bytes(&large_content())),
            batch_signature: BatchSignature::alone(
                &author,
                &ring.statement(Claim::ViewChange { view: View(0), lock: None }),
            ),
            nonce: 0,
            guests: BTreeMap::new(),
            next_guests: VecDeque::new(),
            directory,
            author,
            project,
            ring,
        }
    }

    pub fn with_guests(self, guests: impl Iterator<Item = SecretKey>) -> Self {
        let guests = BTreeMap::from_iter(guests.map(|guest| (guest.public(), guest)));
        Self { next_guests: guests.keys().copied().collect(), guests, ..self }
    }

    /// The delegation for a new connection.
    pub fn delegation(&mut self, link_key: &PublicKey) -> Delegation {
        let guest = self.next_guests.pop_front();
        self.next_guests.extend(guest);
        let user = guest.map_or(&self.author, |guest| &self.guests[&guest]);
        Delegation::new(user, self.directory.cluster, link_key)
    }

    /// The first message on a connection, as an honest client sends it, so that the server recognises the user.
    pub fn introduction(&mut self, delegation: Delegation) -> Message {
        let project = if self.guests.is_empty() { ProjectId::CATALOG } else { self.project };
        self.read(delegation, project, Query::Right(project, delegation.user), None)
    }

    /// Makes the next message of a flood. `me` is the server in whose name the attacker sends.
    pub fn next(&mut self, kind: FloodKind, delegation: Delegation, me: ServerId) -> Message {
        if let Some(guest) = self.guests.get(&delegation.user) {
            self.author = guest.clone();
        }
        let (ring, large) = (self.ring.ring, Key::new(self.readable, LARGE_FILE));
        match kind {
            FloodKind::UnfinishedFrames | FloodKind::Handshakes | FloodKind::Surveys => {
                Message::Consensus(ToConsensus::GetStatus(self.tag()))
            }
            FloodKind::Awaits => {
                let request = RequestKey { expires: expiry(), id: RequestId(self.unique()) };
                Message::Consensus(ToConsensus::Await {
                    reply_to: self.reply_to(self.any_ring()),
                    request,
                    early: true,
                })
            }
            FloodKind::Listings => {
                let (prefix, from) = (Key::new(ProjectId::CATALOG, ""), String::new());
                let list = Query::List { prefix, from, delimiter: None, deleted: true, limit: PAGE_ITEMS };
                self.read(delegation, ProjectId::CATALOG, list, None)
            }
            FloodKind::Reads => self.read(delegation, self.readable, Query::Latest(large), None),
            FloodKind::FreshReads => {
                let (absent, nonce) = (Key::new(self.readable, "absent"), self.unique());
                self.read(delegation, self.readable, Query::Latest(absent), Some(nonce))
            }
            FloodKind::Saves => self.submit(|it| it.save(0)),
            FloodKind::LargeSaves => self.submit(|it| it.save(INLINE_BYTES as usize)),
            FloodKind::Labels => self.submit(|it| {
                let label =
                    |nth: u8| (0..16).map(move |other| format!("{}{other:x}", char::from(b'a' + nth)));
                it.save_with(0, (0..25).flat_map(label).map(|label| (label, Blob::default())).collect())
            }),
            FloodKind::Shares => self.submit(|it| {
                let grants = (0..1900).map(|_| (PublicKey(it.unique().0), Some(Right::Read))).collect();
                it.update("", Op::Share { grants }, Blob::default())
            }),
            FloodKind::ForgedEpochs => self.submit(Self::forged_epoch),
            FloodKind::BadSignatures => self.submit(|it| {
                let mut update = it.save(0);
                update.entry.signed.request.nonce ^= 1 << 60;
                update
            }),
            FloodKind::Uploads => {
                let uploader = Uploader {
                    tag: self.tag(),
                    delegation,
                    ring,
                    epoch: Epoch(0),
                    project: self.project,
                    file: 0,
                };
                let from = self.ring.members[0].server;
                let relays = self.ring.servers().map(|to| Relay { from, to }).collect();
                Message::Chunks(ToChunks::Upload(uploader, Step::Put { relays, bytes: self.large.0.clone() }))
            }
            FloodKind::Attests => Message::Consensus(ToConsensus::Attest { ring, nonce: self.unique() }),
            FloodKind::Follows => {
                let message = ToMirror::Follow {
                    held: Some(Height(self.tag().0 % 1000)),
                    mend: true,
                    idle: true,
                    wish: keel_wire::reads::Wish::EVERYTHING,
                };
                let ring = if self.directory.servers[&me].role == Role::Primary {
                    RingId::CATALOG
                } else {
                    self.any_ring()
                };
                Message::Reads(ToReads::Mirror { ring, message })
            }
            FloodKind::Fetches => {
                let chunks = vec![ChunkId { project: self.project, hash: self.large.1 }; 64];
                Message::Reads(ToReads::Mirror {
                    ring,
                    message: ToMirror::FetchChunks(Purpose::Stream, chunks),
                })
            }
            FloodKind::Heartbeats => self.heartbeat(4000),
            FloodKind::Inquiries => to_member(ring, ToMember::GetSyncInfo { nonce: self.unique() }),
            FloodKind::Forwards => {
                to_member(ring, ToMember::Forward { update: self.forged_epoch(), guaranteed: true })
            }
            FloodKind::Proposals => self.proposal(me),
            FloodKind::ForgedEvidence => {
                let vote_target = |header| VoteTarget { position: Position::default(), header };
                let claims = [(); 2].map(|()| {
                    (Claim::Vote(Phase::Commit, vote_target(self.unique())), self.batch_signature.clone())
                });
                let evidence =
                    Evidence { ring, epoch: Epoch(0), culprit: self.ring.members[0].server, claims };
                to_member(ring, ToMember::Evidence(Box::new(evidence)))
            }
            // A server asks for sync info from a primary whose heartbeats claim to be ahead, and only then accepts
            // the answers.
            FloodKind::ForgedSyncInfos if self.tag().0 % 100 < 2 => {
                self.heartbeat(self.directory.rings.len())
            }
            FloodKind::ForgedSyncInfos => {
                let (nonce, epoch_changes, certificate, your_votes, your_view_change) = Default::default();
                let lock = Some(self.forged_quorum(&Arc::clone(&self.ring)));
                let sync_info = SyncInfo {
                    nonce,
                    epoch_changes,
                    certificate,
                    lock,
                    your_votes,
                    your_view_change,
                    is_in_touch: true,
                    reservation: None,
                };
                to_member(ring, ToMember::SyncInfo(Box::new(sync_info)))
            }
        }
    }

    fn tag(&mut self) -> Tag {
        self.nonce += 1;
        Tag(self.nonce)
    }

    fn unique(&mut self) -> Hash {
        Hash::of("keel/lab/flood", &(self.project, self.tag()))
    }

    fn any_ring(&self) -> RingId {
        let rings = &self.directory.rings;
        *rings.keys().nth(self.nonce as usize % rings.len()).expect("there is a catalog")
    }

    fn reply_to(&mut self, ring: RingId) -> ReplyTo {
        ReplyTo { tag: self.tag(), ring, epoch: Epoch(0), mark: None }
    }

    fn read(
        &mut self,
        delegation: Delegation,
        project: ProjectId,
        query: Query,
        nonce: Option<Hash>,
    ) -> Message {
        let ReplyTo { tag, ring, epoch, .. } = self.reply_to(project.born_in());
        let (floor, not_before, span) = (Height(0), Time(0), Some(Span { start: 0, end: u64::MAX }));
        let read = Read {
            tag,
            delegation,
            ring,
            epoch,
            floor: keel_wire::reads::Floor::at(floor),
            not_before,
            nonce,
            query,
            span,
            patience_ms: u16::MAX,
            held: Default::default(),
        };
        Message::Reads(ToReads::Read(Box::new(read)))
    }

    fn submit(&mut self, make: impl FnOnce(&mut Self) -> Update) -> Message {
        Message::Consensus(ToConsensus::Submit {
            update: make(self),
            reply_to: self.reply_to(self.ring.ring),
            intent: Intent::Order,
            patience_ms: u16::MAX,
            sent_ms: 0,
        })
    }

    fn update(&mut self, path: &str, op: Op, content: Blob) -> Update {
        let (cluster, author, key) =
            (self.directory.cluster, self.author.public(), Key::new(self.project, path));
        let request = Request { cluster, author, expires: expiry(), nonce: self.tag().0, key, op };
        Update {
            entry: Entry { signed: request.sign(&self.author), receipts: Vec::new() },
            content: content.into(),
        }
    }

    fn save(&mut self, size: usize) -> Update {
        self.save_with(size, Metadata::new())
    }

    /// The bytes are always the same, so that a run does not fill the disk.
    fn save_with(&mut self, size: usize, metadata: Metadata) -> Update {
        let bytes = Blob::from(vec![7; size]);
        let op = Op::Save { condition: Condition::Always, content: Content::of_chunk(&bytes), metadata };
        let path = format!("file{}", self.nonce);
        self.update(&path, op, bytes)
    }

    fn header(&mut self, committee: &Committee) -> Header {
        let Committee { cluster, ring, epoch, ref range, .. } = *committee;
        let (hash, height, time) = (self.unique(), Height(u64::MAX / 2), keel_net::now());
        Header {
            cluster,
            ring,
            range: range.clone(),
            epoch,
            height,
            parent: hash,
            time,
            batch: hash,
            root: hash,
            handover: None,
            updates: 0,
            era: Default::default(),
            ruleset: keel_proof::Ruleset::NEWEST,
            term: Default::default(),
            tail: Default::default(),
        }
    }

    /// A certificate that a server refuses only after it has checked every member's signature. The header is new
    /// each time, so no cache saves that work.
    fn forged_quorum(&mut self, committee: &Committee) -> Arc<QuorumCert> {
        let mut votes =
            Vec::from_iter(committee.servers().map(|server| (server, self.batch_signature.clone())));
        votes.sort_by_key(|(server, _)| *server);
        Arc::new(QuorumCert { phase: Phase::Commit, view: View(0), header: self.header(committee), votes })
    }

    fn forged_epoch(&mut self) -> Update {
        let certificate =
            Certificate(self.forged_quorum(&Arc::clone(&self.directory.rings[&RingId::CATALOG])));
        let handover = EpochChange::Handover { certificate, successors: Vec::new(), order: None };
        self.update("", Op::FollowCatalog(vec![handover]), Blob::default())
    }

    /// A heartbeat that claims to be far ahead in every ring.
    fn heartbeat(&self, length: usize) -> Message {
        let (epoch, view, certified) = (Epoch(0), View(0), Height(u64::MAX / 2));
        let progress = |&ring| Progress {
            ring,
            epoch,
            view,
            certified,
            fit: true,
            busy: true,
            delay_ms: 0,
            has_content_before: None,
            is_nearly_full: false,
        };
        let rings = self.directory.rings.keys().cycle().take(length).map(progress).collect();
        Message::Consensus(ToConsensus::Heartbeat(rings, Pulse::default()))
    }

    /// A proposal of a full block of new, correctly signed requests, for a view that the attacker would lead.
    fn proposal(&mut self, me: ServerId) -> Message {
        let leads = |view: &View| self.ring.leader(*view).server == me;
        let view = (1000..1100).map(View).find(leads).unwrap_or_default();
        let entries = (0..BATCH_ENTRIES).map(|_| self.save(0).entry).collect();
        let header = Header { parent: entropy(), ..self.header(&Arc::clone(&self.ring)) };
        let block = Arc::new(Block { header, batch: Batch { view, entries } });
        to_member(
            self.ring.ring,
            ToMember::Propose { view, full_block: FullBlock { block, contents: Vec::new() } },
        )
    }
}

fn expiry() -> Time {
    keel_net::now() + Duration::from_secs(110)
}

fn to_member(ring: RingId, message: ToMember) -> Message {
    Message::Consensus(ToConsensus::Member { ring, epoch: Epoch(0), message })
}
