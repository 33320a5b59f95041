//! Five sites, 60 ms apart. The ring under test has f = 1, so one site has no member.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_chunks::ChunkServer;
use keel_machine::*;
use keel_proof::catalog::{Fact, Project, Record};
use keel_proof::content::{Chunk, ChunkId, Content, split};
use keel_proof::*;
use keel_reads::ReadServer;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Read, Span, ToMirror, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::disk::MemoryDisk;
use crate::ring::{Ring, key};

pub const RING: RingId = RingId(1);
pub const HOME: SiteId = SiteId(0);
pub const MEMBERLESS: SiteId = SiteId(4);
const SITES: u32 = 5;
const EPOCH: Time = Time(1_800_000_000_000_000);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A hook that may change a message between two servers. It returns the message's extra delay, or `None` to drop
/// it.
pub type Meddler = Box<dyn FnMut(ServerId, ServerId, &mut Message) -> Option<Duration>>;

pub struct World {
    pub directory: Arc<Directory>,
    pub catalog: Ring,
    pub ring: Ring,
    pub project: ProjectId,
    pub disks: BTreeMap<ServerId, Arc<MemoryDisk>>,
    read_servers: BTreeMap<ServerId, ReadServer>,
    /// These fetch and supply the content of state transfers. They are told of no ring, and so do nothing else.
    chunk_servers: BTreeMap<ServerId, ChunkServer>,
    pub periods: keel_chunks::Periods,
    /// Members whose consensus part tells their reads part nothing.
    pub lagging: BTreeSet<ServerId>,
    /// Members that attest to this position, in place of the ring's true position.
    pub attesting: BTreeMap<ServerId, Position>,
    pub meddler: Meddler,
    pub sent: Vec<(ServerId, ServerId, Message)>,
    pub told: Vec<(ServerId, Event)>,
    pub notices: Vec<(ServerId, Notice)>,
    pub replies: BTreeMap<Tag, Reply>,
    /// The servers that have told a reader that they are crowded.
    pub crowded: BTreeSet<ServerId>,
    /// How many jobs have run, and how long a job or a prefetch takes.
    pub jobs: usize,
    pub job_time: Duration,
    pub checkpoint_time: Duration,
    /// How often a server's own thread has waited for its device.
    pub stalls: usize,
    queue: BTreeMap<(Instant, u64), (ServerId, Input)>,
    instant: Instant,
    heartbeat: Instant,
    serial: u64,
}

fn found(primaries_per_site: u32, secondaries_per_site: u32) -> Directory {
    let primaries = SITES * primaries_per_site;
    let sites = || (0..SITES as u16).map(SiteId);
    let site = |id: SiteId| Site {
        id,
        name: id.to_string(),
        round_trips_ms: sites().map(|other| (other, 60)).collect(),
    };
    let server = |id: u32| Server {
        id: ServerId(id),
        name: id.to_string(),
        site: SiteId((id % SITES) as u16),
        role: if id < primaries { Role::Primary } else { Role::Secondary },
        address: String::new(),
        identity: key("identity", id.into()).public(),
    };
    let layout = Layout {
        name: "test".into(),
        time: EPOCH,
        administrators: Administrators { keys: [key("administrator", 0).public()].into(), threshold: 1 },
        sites: sites().map(site).collect(),
        servers: (0..primaries + SITES * secondaries_per_site).map(server).collect(),
        voting: (0..primaries)
            .map(|id| (ServerId(id), keel_proof::VotingKeys::make(|_| key("voting", id.into())).public()))
            .collect(),
    };
    Directory::new(layout.found().unwrap()).unwrap()
}

/// Setting up, and what the rings do.
impl World {
    /// A world with one project, in which every ring's tree has formed.
    pub fn new(secondaries_per_site: u32) -> Self {
        Self::with_primaries(1, secondaries_per_site)
    }

    pub fn with_primaries(primaries_per_site: u32, secondaries_per_site: u32) -> Self {
        let directory = Arc::new(found(primaries_per_site, secondaries_per_site));
        let owner = key("owner", 0).public();
        let project = ProjectId::new(RING, "demo", &owner, 0);
        let mut world = Self {
            catalog: Ring::new(&directory, RingId::CATALOG),
            ring: Ring::new(&directory, RING),
            disks: directory.servers.values().map(|it| (it.id, MemoryDisk::of(it.role))).collect(),
            directory: directory.clone(),
            project,
            read_servers: BTreeMap::new(),
            chunk_servers: BTreeMap::new(),
            periods: Default::default(),
            lagging: BTreeSet::new(),
            attesting: BTreeMap::new(),
            meddler: Box::new(|_, _, _| Some(ms(0))),
            sent: Vec::new(),
            told: Vec::new(),
            notices: Vec::new(),
            replies: BTreeMap::new(),
            crowded: BTreeSet::new(),
            jobs: 0,
            job_time: ms(2),
            checkpoint_time: ms(2),
            stalls: 0,
            queue: BTreeMap::new(),
            instant: Instant::default(),
            heartbeat: Instant::default(),
            serial: 0,
        };
        directory.servers.keys().for_each(|server| world.restart(*server));
        let record = Record::Project(Project {
            id: project,
            name: "demo".into(),
            home: HOME,
            faults: 1,
            owner,
            salt: 0,
            restored: None,
        });
        world.publish(record.clone());
        let catalog = world.catalog.snapshot.clone().unwrap();
        let (_, proof) =
            catalog.state.prove(&catalog.certificate.header.range, &Query::Latest(record.key())).unwrap();
        let answer =
            Answer { epoch_changes: Vec::new(), certificate: catalog.certificate.into_inner(), proof };
        let import = Op::Import(Box::new(Fact { path: record.key().path, answer }));
        let entry = world.entry(&key("owner", 0), world.file(""), import);
        world.certify(vec![entry]);
        world.run(ms(2000));
        world
    }

    /// Starts a server on whatever its disk holds.
    pub fn restart(&mut self, me: ServerId) {
        let disk = self.disks[&me].clone();
        let snapshots = disk.checkpoints.lock().unwrap().values().cloned().collect();
        let keeping = disk.keeping.lock().unwrap().clone();
        let context = Context {
            me,
            identity: key("identity", me.0.into()),
            directory: self.directory.clone(),
            verifier: Verifier::default(),
            disk,
            uplink: Default::default(),
            entropy: Hash::of("entropy", &me),
            sign_time: ms(0),
            sync_time: ms(0),
        };
        self.chunk_servers.insert(me, ChunkServer::new(context.clone(), self.now(), self.periods));
        self.read_servers.insert(
            me,
            ReadServer::new(context, &Recovered { snapshots, keeping, ..Recovered::default() }, self.now()),
        );
    }

    pub fn keep(&mut self, server: ServerId, block_bytes: usize) {
        let read_server = self.read_servers.remove(&server).unwrap();
        self.read_servers.insert(server, read_server.keeping(block_bytes));
    }

    pub fn store_after(&mut self, server: ServerId, updates: usize) {
        let read_server = self.read_servers.remove(&server).unwrap();
        self.read_servers.insert(server, read_server.storing_after(updates));
    }

    pub fn wipe(&mut self, server: ServerId) {
        self.disks.insert(server, MemoryDisk::of(self.directory.servers[&server].role));
        self.restart(server);
    }

    pub fn ranked(&self, site: SiteId) -> Vec<ServerId> {
        self.directory.placement(site).ranked(RING).to_vec()
    }

    pub fn file(&self, path: &str) -> Key {
        Key::new(self.project, path)
    }

    pub fn entry(&mut self, author: &SecretKey, key: Key, op: Op) -> Entry {
        let (cluster, expires) = (self.directory.cluster, self.now().time + ms(60_000));
        let request = Request { cluster, author: author.public(), expires, nonce: self.next(), key, op };
        Entry { signed: request.sign(author), receipts: Vec::new() }
    }

    pub fn publish(&mut self, record: Record) {
        let administrator = key("administrator", 0);
        let order = Order::new(self.directory.cluster, Command::Publish(vec![(VersionNumber(0), record)]));
        let op = Op::Order(Box::new(order.signed_by(&administrator)));
        let entry = self.entry(&administrator, Key::new(ProjectId::CATALOG, ""), op);
        let event = self.catalog.certify(self.now().time, vec![entry]);
        self.tell_all(self.catalog.members(), &event);
    }

    /// An entry that saves these bytes, which the members now hold.
    pub fn saving(&mut self, path: &str, bytes: &[u8]) -> Entry {
        let (content, chunks) = split(bytes.to_vec().into());
        self.saving_chunks(path, content, &chunks)
    }

    pub fn saving_chunks(&mut self, path: &str, content: Content, chunks: &[Chunk]) -> Entry {
        let project = self.project;
        for member in self.ring.members().iter().filter(|member| !self.lagging.contains(member)) {
            for chunk in chunks {
                let id = ChunkId { project, hash: chunk.hash };
                self.disks[member].chunks.lock().unwrap().insert(id, (chunk.bytes.clone(), true));
            }
        }
        let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
        let mut entry = self.entry(&key("owner", 0), self.file(path), op);
        if content.size > limits::INLINE_BYTES {
            entry.receipts = self.ring.receipts(project, content, self.now().time + ms(60_000));
        }
        entry
    }

    pub fn save(&mut self, path: &str, bytes: &[u8]) {
        let entry = self.saving(path, bytes);
        self.certify(vec![entry]);
    }

    pub fn share_with(&mut self, reader: PublicKey) {
        let op = Op::Share { grants: [(reader, Some(Right::Read))].into() };
        let entry = self.entry(&key("owner", 0), self.file(""), op);
        self.certify(vec![entry]);
    }

    /// Ends the epoch.
    pub fn rekey(&mut self, member: ServerId) {
        let (epoch, identity) = (self.ring.epoch_chain.committee().epoch, key("identity", member.0.into()));
        let voting = keel_proof::OfferedKey::new(&key("second voting", member.0.into()), identity.public());
        let entry = self.entry(&identity, self.file(""), Op::Rekey { epoch, voting });
        self.certify(vec![entry]);
    }

    pub fn certify(&mut self, entries: Vec<Entry>) {
        let event = self.ring.certify(self.now().time, entries);
        self.tell_all(self.ring.members(), &event);
    }

    pub fn tell_all(&mut self, mut members: Vec<ServerId>, event: &Event) {
        members.retain(|member| !self.lagging.contains(member));
        members.into_iter().for_each(|member| self.tell(member, event.clone()));
    }

    pub fn tell(&mut self, server: ServerId, event: Event) {
        self.post(ms(0), server, Input::Event(event));
    }
}

/// Time and the network.
impl World {
    pub fn now(&self) -> Now {
        Now { instant: self.instant, time: EPOCH + self.instant.0 }
    }

    fn next(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn post(&mut self, delay: Duration, to: ServerId, input: Input) {
        let at = (self.instant + delay, self.next());
        self.queue.insert(at, (to, input));
    }

    pub fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            if self.instant >= self.heartbeat {
                self.heartbeat = self.instant + ms(1000);
                self.certify(Vec::new());
                let event = self.catalog.certify(self.now().time, Vec::new());
                self.tell_all(self.catalog.members(), &event);
            }
            while let Some(first) = self.queue.first_entry().filter(|first| first.key().0 <= self.instant) {
                let (to, input) = first.remove();
                match input {
                    Input::Message(_, Message::Chunks(_))
                    | Input::Event(Event::Refill(_))
                    | Input::Synced(_)
                    | Input::Prefetched(Ticket(0)) => self.step_chunks(to, Some(input)),
                    _ => self.step(to, Some(input)),
                }
            }
            let due = self
                .chunk_servers
                .iter()
                .filter(|(_, it)| it.deadline().is_some_and(|due| due <= self.instant));
            Vec::from_iter(due.map(|(server, _)| *server))
                .into_iter()
                .for_each(|me| self.step_chunks(me, None));
            let due = self
                .read_servers
                .iter()
                .filter(|(_, read_server)| read_server.deadline().is_some_and(|due| due <= self.instant));
            due.map(|(server, _)| *server)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|server| self.step(server, None));
            self.instant = self.instant + ms(1);
        }
    }

    /// Saves something every 50 ms.
    pub fn run_busy(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 50 {
            self.save("busy", &self.serial.to_le_bytes());
            self.run(ms(50));
        }
    }

    fn step(&mut self, me: ServerId, input: Option<Input>) {
        let (now, mut out) = (self.now(), Vec::new());
        let read_server = self.read_servers.get_mut(&me).unwrap();
        let waits = self.disks[&me].waits();
        input.into_iter().for_each(|input| read_server.handle(now, input, &mut out));
        read_server.poll(now, &mut out);
        self.stalls += self.disks[&me].waits() - waits;
        assert_no_search_before_begin_copy(&out);
        for action in out {
            match action {
                Action::Send(_, Message::Reply(_, Reply::Crowded(_))) => _ = self.crowded.insert(me),
                Action::Send(Peer::Client(_), Message::Reply(tag, reply)) => {
                    assert!(self.replies.insert(tag, reply).is_none(), "a read is answered once");
                }
                Action::Send(Peer::Server(to), message) => self.send(me, to, message, ms(0)),
                Action::Broadcast(to, message) => {
                    to.into_iter().for_each(|to| self.send(me, to, message.clone(), ms(0)))
                }
                Action::Tell(_, event @ (Event::Refill(_) | Event::CopiedWhole { .. })) => {
                    self.tell(me, event)
                }
                Action::Tell(_, Event::Replacing(it)) => {
                    self.tell(me, Event::SetAsideFirst(it.ring(), it.certificate.header.root, Vec::new()))
                }
                Action::Tell(_, event) => self.told.push((me, event)),
                Action::Write(write) => self.disks[&me].write(write),
                Action::Checkpoint(ticket, snapshots) => {
                    snapshots.into_iter().for_each(|snapshot| self.disks[&me].checkpoint(snapshot));
                    self.post(self.checkpoint_time, me, Input::Checkpointed(ticket));
                }
                Action::Compute(job) => {
                    self.jobs += 1;
                    self.post(self.job_time, me, Input::Computed(job.run()));
                }
                Action::Prefetch(ticket, _, lookups) => {
                    lookups.iter().for_each(|lookup| lookup.run(&*self.disks[&me]));
                    self.post(self.job_time, me, Input::Prefetched(ticket));
                }
                Action::Notice(notice) => self.notices.push((me, notice)),
                _ => panic!("the tree has no business with this action"),
            }
        }
    }

    fn step_chunks(&mut self, me: ServerId, input: Option<Input>) {
        let (now, mut out) = (self.now(), Vec::new());
        let chunk_server = self.chunk_servers.get_mut(&me).unwrap();
        input.into_iter().for_each(|input| chunk_server.handle(now, input, &mut out));
        chunk_server.poll(now, &mut out);
        for action in out {
            match action {
                Action::Send(Peer::Server(to), message) => self.send(me, to, message, ms(0)),
                Action::Tell(_, event) => self.tell(me, event),
                Action::Write(write) => self.disks[&me].write(write),
                Action::Sync(ticket) => self.post(ms(2), me, Input::Synced(ticket)),
                Action::Prefetch(ticket, _, lookups) => {
                    lookups.iter().for_each(|lookup| lookup.run(&*self.disks[&me]));
                    self.post(ms(1), me, Input::Prefetched(ticket));
                }
                Action::Notice(notice) => self.notices.push((me, notice)),
                _ => panic!("the chunks part has no business with this action"),
            }
        }
    }

    pub fn send(&mut self, from: ServerId, to: ServerId, mut message: Message, after: Duration) {
        self.sent.push((from, to, message.clone()));
        let Some(extra) = (self.meddler)(from, to, &mut message) else { return };
        let site = |server| self.directory.servers[&server].site;
        let delay = after + extra + ms(1) + self.directory.delay(site(from), site(to));
        if let Message::Consensus(ToConsensus::Attest { ring, nonce }) = message {
            let honest = Position { view: self.ring.view, height: self.ring.height() };
            let attestation = self.ring.attest(to, nonce, self.attesting.get(&to).copied().unwrap_or(honest));
            let epoch = self.ring.epoch_chain.committee().epoch;
            self.send(to, from, Message::Reads(ToReads::Attested { ring, epoch, nonce, attestation }), delay);
        } else {
            self.post(delay, to, Input::Message(Peer::Server(from), message));
        }
    }

    /// Loses all that these servers send.
    pub fn silence(&mut self, servers: &[ServerId]) {
        let servers = servers.to_vec();
        self.meddler = Box::new(move |from, _, _| (!servers.contains(&from)).then_some(ms(0)));
    }

    pub fn blamed(&self) -> BTreeSet<ServerId> {
        let blamed = |(_, notice): &(_, Notice)| match notice {
            Notice::Misbehaved { peer: Peer::Server(server), .. } => Some(*server),
            _ => None,
        };
        self.notices.iter().filter_map(blamed).collect()
    }

    /// The messages about [`RING`] that the servers' mirrors sent each other.
    pub fn traffic(&self) -> impl Iterator<Item = (ServerId, ServerId, &ToMirror)> {
        self.sent.iter().filter_map(|(from, to, message)| match message {
            Message::Reads(ToReads::Mirror { ring: RING, message }) => Some((*from, *to, message)),
            _ => None,
        })
    }
}

/// A step's writes take effect only after the step. Until the store has handled `BeginCopy`, its collector may delete
/// a node that the state transfer has found on the disk. A `FetchNodes` shows that the disk was searched.
fn assert_no_search_before_begin_copy(step: &[Action]) {
    for action in step {
        let Action::Write(Write::BeginCopy(epoch_chain)) = action else { continue };
        let is_fetch = |action: &Action| {
            matches!(action, Action::Send(_, Message::Reads(ToReads::Mirror { ring, message: ToMirror::FetchNodes { .. } }))
                if *ring == epoch_chain.ring())
        };
        assert!(!step.iter().any(is_fetch), "the disk was searched before the store knew of the copy");
    }
}

/// The message between mirrors that `message` holds, if any. For use in a [`Meddler`].
pub fn between_mirrors(message: &mut Message) -> Option<&mut ToMirror> {
    if let Message::Reads(ToReads::Mirror { ring: RING, message }) = message { Some(message) } else { None }
}

/// A client.
impl World {
    pub fn delegation(&self, user: &SecretKey) -> Delegation {
        Delegation::new(user, self.directory.cluster, &key("link", 0).public())
    }

    /// The owner's plain read of a whole file.
    pub fn reading(&mut self, path: &str) -> Read {
        Read {
            tag: Tag(self.next()),
            delegation: self.delegation(&key("owner", 0)),
            ring: RING,
            epoch: Epoch(0),
            floor: Default::default(),
            not_before: Time(0),
            nonce: None,
            query: Query::Latest(self.file(path)),
            span: Some(Span { start: 0, end: u64::MAX }),
            patience_ms: 1000,
            held: Default::default(),
        }
    }

    pub fn fresh_reading(&mut self, path: &str) -> Read {
        Read { nonce: Some(Hash::of("nonce", &self.next())), ..self.reading(path) }
    }

    pub fn ask(&mut self, server: ServerId, message: ToReads) {
        self.ask_over(Link { number: 0, key: key("link", 0).public() }, server, message);
    }

    pub fn ask_over(&mut self, link: Link, server: ServerId, message: ToReads) {
        self.post(ms(0), server, Input::Message(Peer::Client(link), Message::Reads(message)));
    }

    pub fn start(&mut self, server: ServerId, read: &Read) {
        self.ask(server, ToReads::Read(Box::new(read.clone())));
    }

    pub fn reply(&mut self, tag: Tag) -> Reply {
        for _ in 0..10_000 {
            if let Some(reply) = self.replies.get(&tag) {
                return reply.clone();
            }
            self.run(ms(1));
        }
        panic!("no reply came");
    }

    pub fn read(&mut self, server: ServerId, read: &Read) -> Reply {
        self.start(server, read);
        self.reply(read.tag)
    }

    /// Checks all that a client would of an answer, and gives its certificate.
    pub fn verify(&self, read: &Read, answer: Answer, freshness: Option<Freshness>) -> Verified<Certificate> {
        let (verifier, mut epoch_chain) = (Verifier::default(), self.directory.epoch_chain(RING).unwrap());
        epoch_chain.extend(&verifier, &answer.epoch_changes).unwrap();
        let committee = epoch_chain.committee_at(answer.certificate.header.epoch).unwrap();
        let certificate = verifier.certificate(committee, answer.certificate).unwrap();
        assert!(certificate.header.height >= read.floor.height && certificate.header.time >= read.not_before);
        if let Some(nonce) = &read.nonce {
            verifier.freshness(committee, &certificate, nonce, &freshness.unwrap()).unwrap();
        }
        certificate
    }

    /// Waits for a started read, and returns its verified bytes.
    pub fn bytes(&mut self, read: &Read) -> Vec<u8> {
        let reply = self.reply(read.tag);
        let Reply::Answer { answer, freshness, slice } = reply else { panic!("{reply:?}") };
        let found = self.verify(read, answer.clone(), freshness).lookup(&read.query, &answer.proof).unwrap();
        let Found::Version(Some(Version { content: Some(content), .. })) = *found else {
            panic!("{found:?}")
        };
        let span = read.span.unwrap();
        slice.unwrap().verify(content.root, content.size, span.start..span.end).unwrap().to_vec()
    }

    pub fn cat(&mut self, server: ServerId, path: &str) -> Vec<u8> {
        let read = self.reading(path);
        self.start(server, &read);
        self.bytes(&read)
    }

    /// Reads at these servers often enough to make them replay the ring for a while.
    pub fn heat(&mut self, servers: &[ServerId]) {
        for server in servers.iter().cycle().take(20 * servers.len()) {
            let read = self.reading("absent");
            self.start(*server, &read);
        }
        self.run(ms(100));
    }

    /// How often this server has skipped blocks of [`RING`].
    pub fn skips(&self, server: ServerId) -> usize {
        let is_skip = |notice: &Notice| matches!(notice, Notice::Rare(RING, RareEvent::SkippedBlocks));
        self.notices.iter().filter(|(at, notice)| *at == server && is_skip(notice)).count()
    }

    /// The height that a server answers at, or `None` if it declines.
    pub fn served(&mut self, server: ServerId) -> Option<Height> {
        let read = self.reading("absent");
        let Reply::Answer { answer, .. } = self.read(server, &read) else { return None };
        let certificate = self.verify(&read, answer.clone(), None);
        assert_eq!(*certificate.lookup(&read.query, &answer.proof).unwrap(), Found::Version(None));
        Some(certificate.header.height)
    }

    /// Whether a server has, within 150 ms, all that is certified now.
    pub fn is_current(&mut self, server: ServerId) -> bool {
        let height = self.ring.height();
        self.run(ms(150));
        self.served(server) >= Some(height)
    }
}
