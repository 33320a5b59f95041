//! A simulated user: the real client's core, and the steps around it that upload or download a file of many
//! chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keel_client::core::{Core, Done, Operation, Output, Reading, Recency, Session, SignedUpdate, Stored};
use keel_client::{Certified, Error};
use keel_machine::{Instant, Link, Now};
use keel_proof::catalog::{LAYOUT, Record};
use keel_proof::content::{Chunk, Content, Need, Walk, split};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Blob, Directory, Found, Hash, Key, Metadata, Op, Query, ServerId, SiteId};
use keel_proof::{Listed, ProjectId, publication};
use keel_wire::reads::Span;
use keel_wire::{Message, Tag};

use crate::history::{Ask, CallId, History, Told};
use crate::shape::key;

/// This timeout and the next are those of the `keel` command.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct User {
    pub site: SiteId,
    pub link: Link,
    pub core: Core,
    /// The core's outputs that [`User::take_effects`] has not yet handled.
    pub outputs: Vec<Output>,
    pub next_poll: Option<Instant>,
    /// Whether a file's chunks are all sent together, with the request for receipts behind them, as in a wide window.
    /// Otherwise each is stored before the next is sent.
    pub sends_at_once: bool,
    bursts: BTreeMap<CallId, Burst>,
    pub(super) session: Session,
    guests: BTreeMap<u32, Session>,
    /// The session that reads the cluster's layout. Those reads are not part of the user's history.
    anonymous: Session,
    layout_read: Option<Tag>,
    under_way: BTreeMap<Tag, (CallId, Stage)>,
}

/// What a user asks the simulator to do.
pub enum UserEffect {
    Send(ServerId, Message),
    End(CallId, Result<Told, Error>),
}

/// How far a call has come. A call may take several of the core's operations.
enum Stage {
    /// The chunks that are still to be uploaded before the request is submitted.
    Uploading(SignedUpdate, Vec<Chunk>),
    Bursting,
    Asking,
    Reading(Key, Range<u64>),
    /// A listing, with the items of the pages so far.
    Listing(ProjectId, Recency, Vec<Listed>),
    Fetching(Box<Download>, Need),
}

/// A file whose chunks were sent together.
struct Burst {
    signed: SignedUpdate,
    unspread: BTreeSet<Tag>,
    unstored: BTreeSet<Tag>,
    /// The request for receipts that follows the chunks, and whether it must be made again once they are stored.
    early: Option<Tag>,
    must_repeat: bool,
}

struct Download {
    key: Key,
    walk: Walk,
    found: Certified<Found>,
    bytes: Vec<u8>,
}

impl User {
    pub fn new(number: u32, site: SiteId, directory: &Arc<Directory>, entropy: Hash) -> Self {
        let link = Link { number: number.into(), key: key("link", number).public() };
        Self {
            site,
            link,
            core: Core::new(Arc::clone(directory), site, super::new_verifier(), entropy),
            outputs: Vec::new(),
            next_poll: None,
            sends_at_once: false,
            bursts: BTreeMap::new(),
            guests: BTreeMap::new(),
            session: Session::new(key("user", number), directory.cluster, &link.key),
            anonymous: Session::new(key("link", number), directory.cluster, &link.key),
            layout_read: None,
            under_way: BTreeMap::new(),
        }
    }

    /// Another user's session on this client's connections.
    pub fn session_for(&mut self, number: u32, cluster: keel_proof::ClusterId) -> Session {
        let new = || Session::new(key("user", number), cluster, &self.link.key);
        self.guests.entry(number).or_insert_with(new).clone()
    }

    /// Signs the request of a new update. `None` for any other operation.
    pub fn sign(&self, now: Now, nonce: u64, ask: &Ask) -> Option<SignedUpdate> {
        let (key, op, bytes) = match ask.clone() {
            Ask::Save(key, bytes, condition) => {
                let (content, _) = split(bytes.clone());
                let carried = if content.depth == 0 { bytes } else { Blob::default() };
                (key, Op::Save { condition, content, metadata: Metadata::new() }, carried)
            }
            Ask::Delete(key, condition) => (key, Op::Delete { condition }, Blob::default()),
            Ask::Stage(key, bytes, publication) => {
                let content = bytes.as_deref().map(Content::of_chunk);
                (
                    key,
                    Op::Stage(publication::Stage { publication, content, metadata: Metadata::new() }.into()),
                    bytes.unwrap_or_default(),
                )
            }
            Ask::Administer(key, op) => (key, op, Blob::default()),
            _ => return None,
        };
        Some(self.session.prepare(now.time, nonce, key, op, bytes).expect("users ask only for what is valid"))
    }

    pub fn begin(&mut self, now: Now, id: CallId, history: &History) {
        let (call, limit) = (history.call(id), PAGE_ITEMS);
        let original = history.original(call);
        let signed = || original.signed.clone().expect("only an update is retried or recalled");
        let (operation, stage) = match call.ask.clone() {
            Ask::Save(..) | Ask::Delete(..) | Ask::Stage(..) | Ask::Administer(..) | Ask::Retry(_) => {
                let ahead = match (&original.ask, &signed().request().op) {
                    (Ask::Save(_, bytes, _), Op::Save { content, .. }) if content.depth > 0 => {
                        split(bytes.clone()).1
                    }
                    _ => Vec::new(),
                };
                return self.upload_then_submit(now, id, signed(), ahead);
            }
            Ask::Recall(_) => {
                let (key, request) = (signed().request().key.clone(), signed().request_key());
                (Operation::Recall { key, request }, Stage::Asking)
            }
            Ask::Read { key, version, range, recency } => {
                let query = version.map_or(Query::Latest(key.clone()), |n| Query::Version(key.clone(), n));
                let span = Some(Span { start: range.start, end: range.end });
                (Operation::Read { query, span, recency }, Stage::Reading(key, range))
            }
            Ask::History(key, recency) => {
                let query = Query::History { key, before: None, limit };
                (Operation::Read { query, span: None, recency }, Stage::Asking)
            }
            Ask::Query(query, recency) => (
                Operation::Read { query, span: Some(Span { start: 0, end: u64::MAX }), recency },
                Stage::Asking,
            ),
            Ask::List(project, recency) => {
                return self.list(now, id, project, recency, String::new(), Vec::new());
            }
        };
        self.start(now, id, operation, stage);
    }

    /// Takes the core's outputs, and starts the next step of any call that has one.
    pub fn take_effects(&mut self, now: Now) -> Vec<UserEffect> {
        let mut effects = Vec::new();
        while !self.outputs.is_empty() {
            for output in std::mem::take(&mut self.outputs) {
                match output {
                    Output::Send(server, message) => effects.push(UserEffect::Send(server, message)),
                    Output::Finished(tag, done) if self.layout_read == Some(tag) => {
                        self.learn_layout(done.ok())
                    }
                    Output::Finished(tag, done) => {
                        let (id, stage) = self.under_way.remove(&tag).expect("an operation finishes once");
                        if let Stage::Bursting = stage {
                            effects.extend(
                                self.on_burst(now, id, tag, done)
                                    .map(|error| UserEffect::End(id, Err(error))),
                            );
                            continue;
                        }
                        let result = done.map(|done| self.advance(now, id, stage, done)).transpose();
                        effects.extend(result.map(|result| UserEffect::End(id, result)));
                    }
                    Output::Spreading(tag) => self.on_spreading(now, tag),
                    Output::LayoutOutdated => self.read_layout(now),
                }
            }
        }
        effects
    }

    pub fn read_layout(&mut self, now: Now) {
        if self.layout_read.is_none() {
            let prefix = Key::new(ProjectId::CATALOG, LAYOUT);
            let query = Query::List {
                prefix,
                from: String::new(),
                delimiter: None,
                deleted: false,
                limit: PAGE_ITEMS,
            };
            let read = Operation::Read { query, span: None, recency: Recency::Within(READ_TIMEOUT) };
            self.layout_read =
                Some(self.core.start(now, &self.anonymous, read, READ_TIMEOUT, &mut self.outputs));
        }
    }

    pub fn is_reading_layout(&self) -> bool {
        self.layout_read.is_some()
    }

    fn learn_layout(&mut self, done: Option<Done>) {
        self.layout_read = None;
        let Some(Done::Read(Certified { value: Reading { found: Found::Page { items, .. }, .. }, .. })) =
            done
        else {
            return;
        };
        let cluster_view = self.core.cluster_view();
        let mut directory = Directory::clone(cluster_view.directory());
        for item in items {
            let Listed::File { version, .. } = item else { continue };
            Record::from_metadata(&version.metadata).into_iter().for_each(|record| directory.amend(record));
        }
        if directory.announcements != cluster_view.directory().announcements {
            cluster_view.amend(Arc::new(directory));
        }
    }

    /// Handles the end of one operation of a call. Returns the call's result, or starts its next operation.
    fn advance(&mut self, now: Now, id: CallId, stage: Stage, done: Done) -> Option<Told> {
        match (stage, done) {
            (_, Done::Updated(outcome)) => Some(Told::Outcome(outcome)),
            (Stage::Uploading(signed, ahead), _) => {
                self.upload_then_submit(now, id, signed, ahead);
                None
            }
            (
                stage,
                Done::Read(Certified { value: Reading { found, bytes }, certificate, proof, age, server }),
            ) => {
                let found = Certified { value: found, certificate, proof, age, server };
                match (stage, &found.value, bytes) {
                    (Stage::Reading(key, range), Found::Version(Some(version)), None)
                        if version.content.is_some() =>
                    {
                        let walk =
                            Walk::range(version.content?, range).expect("the ring checks a content's shape");
                        self.fetch(now, id, Box::new(Download { key, walk, found, bytes: Vec::new() }))
                    }
                    (Stage::Listing(project, recency, earlier), Found::Page { items, next }, _) => {
                        let items = [earlier, items.clone()].concat();
                        let Some(from) = next.clone() else {
                            return Some(Told::Found(
                                Certified { value: Found::Page { items, next: None }, ..found },
                                Blob::default(),
                            ));
                        };
                        self.list(now, id, project, recency, from, items);
                        None
                    }
                    (.., bytes) => Some(Told::Found(found, bytes.unwrap_or_default())),
                }
            }
            (Stage::Fetching(mut download, need), Done::Fetched(bytes)) => {
                match need {
                    Need::Index(_) => download.walk.open(&bytes).expect("the core checks an index"),
                    Need::Data(_) => download.bytes.extend_from_slice(&bytes),
                }
                self.fetch(now, id, download)
            }
            (_, done) => unreachable!("{done:?} ends another kind of operation"),
        }
    }

    fn list(
        &mut self,
        now: Now,
        id: CallId,
        project: ProjectId,
        recency: Recency,
        from: String,
        earlier: Vec<Listed>,
    ) {
        let prefix = Key::new(project, "");
        let query = Query::List { prefix, from, delimiter: None, deleted: false, limit: PAGE_ITEMS };
        self.start(
            now,
            id,
            Operation::Read { query, span: None, recency },
            Stage::Listing(project, recency, earlier),
        );
    }

    fn upload_then_submit(&mut self, now: Now, id: CallId, signed: SignedUpdate, mut ahead: Vec<Chunk>) {
        match ahead.pop() {
            Some(last) if self.sends_at_once => {
                let key = &signed.request().key;
                let put = |chunk| {
                    self.start(now, id, Operation::PutChunk { key: key.clone(), chunk }, Stage::Bursting)
                };
                let unstored = BTreeSet::from_iter(ahead.into_iter().chain([last]).map(put));
                let unspread = unstored.clone();
                self.bursts.insert(id, Burst { signed, unspread, unstored, early: None, must_repeat: false });
            }
            Some(chunk) => {
                let key = signed.request().key.clone();
                self.start(now, id, Operation::PutChunk { key, chunk }, Stage::Uploading(signed, ahead));
            }
            None => _ = self.start(now, id, Operation::Update(signed), Stage::Asking),
        }
    }

    fn on_spreading(&mut self, now: Now, tag: Tag) {
        let Some((&id, burst)) = self.bursts.iter_mut().find(|(_, burst)| burst.unspread.contains(&tag))
        else {
            return;
        };
        burst.unspread.remove(&tag);
        if let Some(content) = burst.signed.request().content().filter(|_| burst.unspread.is_empty()) {
            let operation = Operation::GetReceipts {
                key: burst.signed.request().key.clone(),
                content,
                began: now.time,
                chunk: None,
            };
            let early = Some(self.start(now, id, operation, Stage::Bursting));
            self.bursts.entry(id).and_modify(|burst| burst.early = early);
        }
    }

    /// Handles the end of one operation of a burst. Returns the error that ends the call, if any.
    fn on_burst(&mut self, now: Now, id: CallId, tag: Tag, done: Result<Done, Error>) -> Option<Error> {
        let burst = self.bursts.get_mut(&id)?;
        let has_receipts = matches!(done, Ok(Done::Receipts(_)));
        burst.unstored.remove(&tag);
        match done {
            Ok(Done::Receipts(receipts)) => burst.signed.set_receipts(receipts),
            Ok(done) => burst.must_repeat |= matches!(done, Done::ChunkStored(Stored::Retried)),
            Err(_) if burst.early == Some(tag) => burst.must_repeat = true,
            Err(error) => return self.bursts.remove(&id).map(|_| error),
        }
        if has_receipts || burst.must_repeat && burst.unstored.is_empty() {
            let Burst { signed, early, .. } = self.bursts.remove(&id)?;
            early.into_iter().for_each(|early| self.core.cancel(early));
            self.start(now, id, Operation::Update(signed), Stage::Asking);
        }
        None
    }

    fn fetch(&mut self, now: Now, id: CallId, mut download: Box<Download>) -> Option<Told> {
        let Some(need) = download.walk.need() else {
            return Some(Told::Found(download.found, download.bytes.into()));
        };
        let operation = Operation::Fetch { key: download.key.clone(), need: need.clone(), within: None };
        self.start(now, id, operation, Stage::Fetching(download, need));
        None
    }

    fn start(&mut self, now: Now, id: CallId, operation: Operation, stage: Stage) -> Tag {
        let reads = matches!(operation, Operation::Read { .. } | Operation::Recall { .. });
        let timeout = if reads { READ_TIMEOUT } else { UPDATE_TIMEOUT };
        let tag = self.core.start(now, &self.session, operation, timeout, &mut self.outputs);
        self.under_way.insert(tag, (id, stage));
        tag
    }
}
