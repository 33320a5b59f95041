//! A cluster whose servers are all controlled by one attacker. They listen on real sockets, and follow the real
//! rules until a test rewrites a ring's state. Then they certify the forgery like any other state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_client::Profile;
use keel_execution::{Executed, Rules};
use keel_net::{Arrival, Deferred, Endpoint, Inbox, Network};
use keel_proof::catalog::{Record, User};
use keel_proof::content::Slice;
use keel_proof::map::MemoryNodes;
use keel_proof::state::{Changes, State};
use keel_proof::*;
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{Read, ToReads};
use keel_wire::reply::{Declined, Reply};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::ring::{HOME, Moment, founding_at, secret};

pub struct Colluders {
    directory: Arc<Directory>,
    world: Arc<Mutex<World>>,
    homes: TempDir,
}

/// Every ring's state at some moment.
pub struct Snapshot(BTreeMap<RingId, State>);

struct World {
    rings: BTreeMap<RingId, (Rules, Executed)>,
    chunks: BTreeMap<Hash, Blob>,
    /// Every message that any server was sent.
    received: Vec<u8>,
    /// The catalog's epoch changes.
    recoveries: Vec<EpochChange>,
    /// The servers whose copy of the catalog does not advance, each with that copy.
    old_copies: BTreeMap<ServerId, Moment>,
    /// Until this time, every read of a keyring is declined.
    keyrings_from: Time,
    /// The epochs of the two halves of a split.
    halves: BTreeMap<RingId, EpochChain>,
    /// Whether the upper half has stopped applying the log of the lower.
    is_lagging: bool,
}

struct Mouthpiece {
    id: ServerId,
    network: Network,
    world: Arc<Mutex<World>>,
}

impl Colluders {
    pub fn start() -> Self {
        let mut listeners = BTreeMap::new();
        let founding = founding_at(|server| {
            let listener = listeners.entry(server).or_insert(keel_net::listen("127.0.0.1:0").unwrap());
            listener.local_addr().unwrap().to_string()
        });
        let directory = Arc::new(Directory::new(founding).unwrap());
        let found = |committee: &Arc<Committee>| {
            let rules = Rules {
                directory: directory.clone(),
                committee: committee.clone(),
                verifier: Verifier::default(),
            };
            let genesis = rules.genesis(Arc::new(MemoryNodes::default()));
            (committee.ring, (rules, genesis))
        };
        let rings = directory.rings.values().map(found).collect();
        let (chunks, received, recoveries, old_copies, keyrings_from, halves, is_lagging) =
            Default::default();
        let world = Arc::new(Mutex::new(World {
            rings,
            chunks,
            received,
            recoveries,
            old_copies,
            keyrings_from,
            halves,
            is_lagging,
        }));
        for (id, listener) in listeners {
            let endpoint =
                Endpoint::server(directory.cluster, &secret("identity", id.0), &directory.servers[&id]);
            let network = Network::new(endpoint, directory.clone(), None);
            let server = Arc::new(Mouthpiece { id, network, world: world.clone() });
            server.network.serve(listener, server.clone());
        }
        Self { directory, world, homes: tempfile::tempdir().unwrap() }
    }

    /// A new profile of the user with this number, who is enrolled.
    pub fn profile(&self, number: u32) -> Profile {
        let key = secret("user", number);
        self.publish(&Record::User(User { key: key.public(), name: number.to_string(), revoked: false }));
        let folder = self.homes.path().join(keel_net::entropy().to_string());
        Profile::create(folder, &self.directory.founding, &key, HOME).unwrap()
    }

    /// Makes this the catalog's next record at its key.
    pub fn publish(&self, record: &Record) {
        self.save(&record.key(), Some(content::Content::of_chunk(&[])), record.to_metadata());
    }

    /// Makes a file's next version, which no user asked for.
    pub fn save(&self, key: &Key, content: Option<content::Content>, metadata: Metadata) {
        self.forge(key.project, |state| {
            let previous = state.latest(key).unwrap();
            let number = previous.as_ref().map_or(VersionNumber(0), |it| it.number).next();
            let (author, (request, stack)) = (secret("user", 0).public(), Default::default());
            let version = Version {
                number,
                author,
                request,
                time: keel_net::now(),
                content,
                metadata,
                stack,
                born: Default::default(),
            };
            state.add_version(key, previous.as_ref(), &version).unwrap();
        });
    }

    /// Changes the state of this project's ring.
    pub fn forge(&self, project: ProjectId, change: impl FnOnce(&mut Changes)) {
        let mut world = self.world.lock();
        let mut state = world.rings[&project.born_in()].1.state.change();
        change(&mut state);
        world.set_state(project.born_in(), state.finish().unwrap());
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.world.lock().rings.iter().map(|(ring, (_, tip))| (*ring, tip.state.clone())).collect())
    }

    /// Restores an earlier state. Heights keep rising, so no client's floor reveals the rollback.
    pub fn roll_back(&self, to: &Snapshot) {
        to.0.iter().for_each(|(ring, state)| self.world.lock().set_state(*ring, state.clone()));
    }

    /// As [`Self::roll_back`], for the catalog alone.
    pub fn roll_catalog_back(&self, to: &Snapshot) {
        self.world.lock().set_state(RingId::CATALOG, to.0[&RingId::CATALOG].clone());
    }

    /// Numbers a ring's next blocks from this height on.
    pub fn set_height(&self, ring: RingId, height: u64) {
        self.world.lock().rings.get_mut(&ring).unwrap().1.header.height = Height(height);
    }

    /// The administrators recover the catalog at its present header.
    pub fn recover_catalog(&self) {
        let mut world = self.world.lock();
        let (rules, tip) = world.rings.get_mut(&RingId::CATALOG).unwrap();
        let (old, last) = (&rules.committee, tip.header.clone());
        let next = Committee { epoch: old.epoch.next(), ..(**old).clone().recovering_from(last.hash()) };
        rules.committee = next.clone().into();
        let command = Command::Recover { last: last.into(), next: next.into(), position: None };
        world.recoveries.push(EpochChange::Recovery(self.ordered(command).into()));
        world.advance(RingId::CATALOG, None);
    }

    /// Gives the keys from this one on to a new ring.
    pub fn split(&self, at: &Key) {
        let (mut world, ring) = (self.world.lock(), at.project.born_in());
        let (committee, expires) =
            (world.rings[&ring].0.committee.clone(), keel_net::now() + Duration::from_secs(600));
        let split =
            Split { ring, range: committee.range.clone(), at: Some(at.clone()), by_name: false, expires };
        let op = Op::Split(self.ordered(Command::Split(split)).into());
        let last = world.advance(ring, Some(entry_of(&committee, 0, op)));
        let mut lower = self.directory.epoch_chain(ring).unwrap();
        lower
            .extend(&Verifier::default(), &[world.rings[&ring].1.handover(&last.certificate).unwrap()])
            .unwrap();
        let (upper, (rules, tip)) =
            (lower.child_rings(committee.epoch).next().unwrap(), world.rings[&ring].clone());
        for half in [lower, upper] {
            world.rings.insert(
                half.ring(),
                (Rules { committee: half.committee().clone(), ..rules.clone() }, tip.clone()),
            );
            world.halves.insert(half.ring(), half);
        }
    }

    pub fn set_lagging(&self, is_lagging: bool) {
        self.world.lock().is_lagging = is_lagging;
    }

    /// The present state of a project's first ring.
    pub fn survivor(&self, project: ProjectId) -> Executed {
        let mut world = self.world.lock();
        world.advance(project.born_in(), None);
        world.rings[&project.born_in()].1.clone()
    }

    /// The administrators recover one half of a split from this state, and say that saves may be lost. It reopens at once.
    pub fn recover_from(&self, survivor: Executed) {
        let (mut world, last) = (self.world.lock(), survivor.header.clone());
        let (ring, half) = (last.ring, world.halves.get_mut(&last.ring).unwrap());
        let next = Committee { epoch: last.epoch.next(), ..(**half.committee()).clone() }
            .recovering_from(last.hash());
        let order =
            self.ordered(Command::Recover { last: last.into(), next: next.clone().into(), position: None });
        half.extend(&Verifier::default(), &[EpochChange::Recovery(order.into())]).unwrap();
        let (rules, tip) = world.rings.get_mut(&ring).unwrap();
        (rules.committee, *tip) = (Committee { is_provisional: true, ..next.clone() }.into(), survivor);
        world.advance(ring, None);
        world.rings.get_mut(&ring).unwrap().0.committee = next.into();
    }

    fn ordered(&self, command: Command) -> ProvenOrder {
        let order = Order::new(self.directory.cluster, command).signed_by(&secret("admin", 0));
        ProvenOrder::new(self.directory.founding.founding_summary(), Vec::new(), order)
    }

    /// From now on these servers show the catalog as it is now, in a header that is already this old.
    pub fn keep_old_copy(&self, age: Duration, keeps: impl Fn(ServerId) -> bool) {
        self.keep_copy(|stamp| stamp - age, keeps);
    }

    /// As [`Self::keep_old_copy`], with any change to the header's stamp.
    pub fn keep_copy(&self, restamp: impl Fn(Time) -> Time, keeps: impl Fn(ServerId) -> bool) {
        let mut world = self.world.lock();
        let epoch_changes = world.advance(RingId::CATALOG, None).epoch_changes;
        let (rules, mut tip) = world.rings[&RingId::CATALOG].clone();
        tip.header.time = restamp(tip.header.time);
        let mut copy = Moment::of(&rules.committee, View(0), &tip);
        copy.epoch_changes = epoch_changes;
        let keepers = self.directory.servers.keys().filter(|server| keeps(**server));
        world.old_copies.extend(keepers.map(|server| (*server, copy.clone())));
    }

    pub fn withhold_keyrings(&self, how_long: Duration) {
        self.world.lock().keyrings_from = keel_net::now() + how_long;
    }

    pub fn keyring(&self, project: ProjectId) -> Vec<Blob> {
        let tip = &self.world.lock().rings[&project.born_in()].1;
        match tip
            .state
            .prove(&tip.header.range, &Query::Keyring { key: Key::new(project, ""), from: 0 })
            .unwrap()
            .0
        {
            Found::Keyring { entries, .. } => entries,
            found => panic!("{found:?}"),
        }
    }

    pub fn latest(&self, key: &Key) -> Option<Version> {
        self.world.lock().rings[&key.project.born_in()].1.state.latest(key).unwrap()
    }

    pub fn keep(&self, chunk: &[u8]) -> content::Content {
        self.world.lock().chunks.insert(Hash::of_bytes(chunk), chunk.to_vec().into());
        content::Content::of_chunk(chunk)
    }

    pub fn were_sent(&self, bytes: &[u8]) -> bool {
        self.world.lock().received.windows(bytes.len()).any(|window| window == bytes)
    }
}

/// A request of the ring's member in this place.
fn entry_of(committee: &Committee, place: usize, op: Op) -> Entry {
    let (member, key) =
        (secret("identity", committee.members[place].server.0), committee.range.start.clone());
    let (author, expires) = (member.public(), keel_net::now() + limits::REQUEST_LIFETIME / 2);
    let request = Request { cluster: committee.cluster, author, expires, nonce: 0, key, op };
    Entry { signed: request.sign(&member), receipts: Vec::new() }
}

impl World {
    /// If this is the upper half of a split, it applies the log of the lower.
    fn follow_log(&mut self, ring: RingId) {
        let committee = self.rings[&ring].0.committee.clone();
        let Some(project) = committee.range.continued_project().filter(|_| !self.is_lagging) else { return };
        while let after = self.rings[&ring].1.state.watermarks(project).unwrap().project.number
            && let Executed { state, header, .. } = &self.rings[&project.born_in()].1
            && let Found::NextChange(Some(change)) =
                state.prove(&header.range, &Query::NextChange { project, after }).unwrap().0
        {
            for place in [0, 1] {
                self.advance(
                    ring,
                    Some(entry_of(&committee, place, Op::Vouch { after, change: change.clone() })),
                );
            }
        }
    }

    fn set_state(&mut self, ring: RingId, state: State) {
        let tip = &mut self.rings.get_mut(&ring).unwrap().1;
        (tip.header.root, tip.state) = (state.root(), state);
    }

    /// Certifies one more block.
    fn advance(&mut self, ring: RingId, entry: Option<Entry>) -> Moment {
        let (rules, tip) = self.rings.get_mut(&ring).unwrap();
        // A gap would begin a term, and a rollback of the list of terms would then show.
        while let next = tip.header.time + Duration::from_secs(4)
            && tip.header.height > Height(0)
            && next < keel_net::now()
        {
            *tip = rules.draft(&tip.header, &tip.state, View(0), next).finish().unwrap().1;
        }
        let mut draft = rules.draft(&tip.header, &tip.state, View(0), keel_net::now());
        // The witness is sent the same request, which already has its outcome by then.
        _ = entry.map(|entry| draft.push(entry));
        *tip = draft.finish().unwrap().1;
        let mut moment = Moment::of(&rules.committee, View(0), tip);
        if ring == RingId::CATALOG {
            moment.epoch_changes = self.recoveries.clone();
        } else if let Some(half) = self.halves.get(&ring) {
            moment.epoch_changes = half.since(Epoch(0)).to_vec();
        }
        moment
    }

    fn answer(&mut self, server: ServerId, message: Message) -> Option<Message> {
        self.received.extend(encode(&message));
        let (tag, reply) = match message {
            Message::Consensus(ToConsensus::Submit { reply_to, update, .. }) => {
                let query = Query::Outcome(update.entry.signed.request.request_key());
                self.chunks.insert(Hash::of_bytes(&update.content), update.content.blob());
                let answer = self.advance(reply_to.ring, Some(update.entry)).answer(&query);
                (reply_to.tag, Reply::Answer { answer, freshness: None, slice: None })
            }
            Message::Reads(ToReads::Read(read)) => (read.tag, self.read(server, &read)),
            Message::Reads(ToReads::ReadChunk { tag, chunk, span, .. }) => {
                (tag, Reply::Slice(Slice::cut(self.chunks.get(&chunk.hash)?, span.start..span.end)))
            }
            _ => return None,
        };
        Some(Message::Reply(tag, reply))
    }

    /// Anyone may read anything.
    fn read(&mut self, server: ServerId, read: &Read) -> Reply {
        if matches!(read.query, Query::Keyring { .. }) && keel_net::now() < self.keyrings_from {
            return Reply::Declined(Declined::Busy);
        }
        if let Some(copy) = self.old_copies.get(&server).filter(|_| read.ring == RingId::CATALOG) {
            let Header { time, epoch, .. } = copy.certificate.header;
            if read.nonce.is_some() || time < read.not_before || epoch < read.epoch {
                return Reply::Declined(Declined::Behind(Some(time)));
            }
            return Reply::Answer {
                answer: copy.answer_about(&read.query, &read.floor.marks),
                freshness: None,
                slice: None,
            };
        }
        self.follow_log(read.ring);
        let moment = self.advance(read.ring, None);
        if self.halves.get(&read.ring).is_some_and(|half| !read.query.within(&half.committee().range)) {
            return Reply::Declined(Declined::NotHere(moment.epoch_changes));
        }
        let latest = read.query.key().and_then(|key| self.rings[&read.ring].1.state.latest(&key).unwrap());
        let chunk = latest.and_then(|version| self.chunks.get(&version.content?.root));
        Reply::Answer {
            answer: moment.answer_about(&read.query, &read.floor.marks),
            freshness: read.nonce.map(|nonce| moment.freshness(nonce)),
            slice: chunk.zip(read.span).map(|(chunk, span)| Slice::cut(chunk, span.start..span.end)),
        }
    }
}

impl Inbox for Mouthpiece {
    fn deliver(&self, Arrival { from, message, .. }: Arrival) -> Option<Deferred> {
        let reply = self.world.lock().answer(self.id, *message);
        reply.inspect(|reply| _ = self.network.send(from, reply));
        None
    }
}
