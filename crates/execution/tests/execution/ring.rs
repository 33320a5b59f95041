//! One ring of a cluster of four servers, with execution but without consensus.

use std::sync::Arc;
use std::time::Duration;

use keel_execution::{Draft, Error, Executed, Rules};
use keel_proof::catalog::{Fact, Project, Record, User};
use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::*;

/// Keys are named by number. Server n votes with key n, and is known by key `IDENTITY + n`.
pub const IDENTITY: u32 = 10;
pub const ADMINISTRATORS: [u32; 3] = [20, 21, 22];
pub const OWNER: u32 = 30;
pub const GUEST: u32 = 31;

pub const VIEW: View = View(6);
pub const DONE: Outcome = Outcome::Saved(VersionNumber(0));
pub const DENIED: Outcome = Outcome::Refused(Refusal::Denied);
pub const INVALID: Outcome = Outcome::Refused(Refusal::Invalid);
pub const OUTDATED: Outcome = Outcome::Refused(Refusal::Outdated);

pub struct Ring {
    pub rules: Rules,
    pub tip: Executed,
    pub time: Time,
    pub nodes: Arc<MemoryNodes>,
    pub epoch_changes: Vec<EpochChange>,
    nonce: u64,
    /// The last few blocks of this epoch, each with the tip that it extended.
    recent: Vec<(Executed, Arc<Block>)>,
}

pub fn key(number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of("test", &number).0)
}

/// This voting key, offered for the server with this identity.
pub fn offer(voting: u32, identity: u32) -> OfferedKey {
    OfferedKey::new(&key(voting), public(identity))
}

pub fn public(number: u32) -> PublicKey {
    key(number).public()
}

pub fn plan(ring: u64) -> RingPlan {
    let member = |n: u32| Member {
        server: ServerId(n),
        site: SiteId(n as u16),
        identity: public(IDENTITY + n),
        voting: public(n),
    };
    RingPlan {
        ring: RingId(ring),
        appointment: None,
        ruleset: Ruleset::NEWEST,
        members: (0..4).map(member).collect(),
    }
}

pub fn project() -> Project {
    Project::new(RingId(1), "survey", SiteId(0), 1, public(OWNER), 0)
}

pub fn user(number: u32, revoked: bool) -> Record {
    Record::User(User { key: public(number), name: number.to_string(), revoked })
}

pub fn file(path: &str) -> Key {
    Key::new(project().id, path)
}

pub fn save(condition: Condition, bytes: &[u8]) -> Op {
    Op::Save { condition, content: Content::of_chunk(bytes), metadata: Metadata::new() }
}

pub fn create(record: &Record) -> Op {
    Op::Save { condition: Condition::Absent, content: Content::of_chunk(&[]), metadata: record.to_metadata() }
}

pub fn saved(number: u64) -> Outcome {
    Outcome::Saved(VersionNumber(number))
}

impl Ring {
    pub fn new(ring: RingId) -> Self {
        Self::under(Ruleset::NEWEST, ring)
    }

    /// A ring of a cluster that was founded under these rules.
    pub fn under(ruleset: Ruleset, ring: RingId) -> Self {
        let founding = Founding {
            name: "test".into(),
            time: Time(1 << 50),
            administrators: Administrators { keys: ADMINISTRATORS.map(public).into(), threshold: 2 },
            sites: Vec::new(),
            servers: Vec::new(),
            rings: [0, 1].map(|ring| RingPlan { ruleset, ..plan(ring) }).into(),
        };
        Self::founded(founding, ring)
    }

    pub fn founded(founding: Founding, ring: RingId) -> Self {
        let (directory, nodes) =
            (Arc::new(Directory::new(founding).unwrap()), Arc::new(MemoryNodes::default()));
        let rules =
            Rules { committee: directory.rings[&ring].clone(), directory, verifier: Verifier::default() };
        Self {
            tip: rules.genesis(nodes.clone()),
            rules,
            time: Time(1 << 50),
            nodes,
            epoch_changes: Vec::new(),
            nonce: 0,
            recent: Vec::new(),
        }
    }

    /// With the owner and the guest enrolled, and the owner's project recorded.
    pub fn catalog() -> Self {
        Self::catalog_under(Ruleset::NEWEST)
    }

    pub fn catalog_under(ruleset: Ruleset) -> Self {
        let (mut catalog, record) = (Self::under(ruleset, RingId::CATALOG), Record::Project(project()));
        assert_eq!(catalog.publish(&[(0, user(OWNER, false)), (0, user(GUEST, false))]), DONE);
        assert_eq!(catalog.run(OWNER, record.key(), create(&record)), saved(1));
        catalog
    }

    pub fn with_project() -> Self {
        Self::with_project_under(Ruleset::NEWEST)
    }

    pub fn with_project_under(ruleset: Ruleset) -> Self {
        let mut ring = Self::under(ruleset, RingId(1));
        assert_eq!(ring.import(Self::catalog_under(ruleset).fact(&Record::Project(project()))), DONE);
        ring
    }

    /// Lets time pass while the ring runs. If that would be a leap, the tip stands in for a recent empty block.
    pub fn wait(&mut self, duration: Duration) {
        self.time = self.time + duration;
        if self.time.since(self.tip.header.time) > limits::LEAP && self.tip.header.height > Height(0) {
            self.stand_in_for_a_recent_block();
        }
    }

    pub fn stand_in_for_a_recent_block(&mut self) {
        self.tip.header.time = self.time - Duration::from_secs(1);
        self.recent.clear();
    }

    /// Puts this state in the tip's place, as if a block had made it.
    pub fn set_state(&mut self, state: state::State) {
        (self.tip.header.root, self.tip.state) = (state.root(), state);
        self.recent.clear();
    }

    pub fn request(&mut self, author: u32, key: Key, op: Op) -> Request {
        self.nonce += 1;
        let (cluster, expires) = (self.rules.committee.cluster, self.time + Duration::from_secs(30));
        Request { cluster, author: public(author), expires, nonce: self.nonce, key, op }
    }

    pub fn entry(&mut self, author: u32, name: Key, op: Op) -> Entry {
        Entry { signed: self.request(author, name, op).sign(&key(author)), receipts: Vec::new() }
    }

    pub fn draft(&self) -> Draft {
        self.rules.draft(&self.tip.header, &self.tip.state, VIEW, self.time)
    }

    pub fn check(&self, block: &Block) -> Result<Executed, Error> {
        self.rules.check(&self.tip.header, &self.tip.state, block)
    }

    /// Makes a draft the tip, and enters the next epoch if it is a handover.
    pub fn commit(&mut self, draft: Draft) -> Block {
        let (block, executed) = draft.finish().unwrap();
        let replayed = self.rules.replay(&self.tip.header, &self.tip.state, &block);
        for again in [self.check(&block).unwrap(), replayed.unwrap()] {
            assert_eq!((&again.outcomes, &again.successors), (&executed.outcomes, &executed.successors));
        }
        assert_eq!(self.replay_with_recent(&block), executed.header.root);
        self.nodes.flush(executed.state.map());
        self.tip = executed;
        if let Some(next) = self.tip.successors.first() {
            self.epoch_changes.extend(self.tip.handover(&self.certificate()));
            self.rules.committee = Arc::new(next.clone());
        }
        block
    }

    /// The root that a secondary computes when it is pushed several blocks at once.
    fn replay_with_recent(&mut self, block: &Block) -> Hash {
        let header = &block.header;
        self.recent
            .retain(|(_, it)| it.header.epoch == header.epoch && it.header.height.0 + 4 > header.height.0);
        self.recent.push((self.tip.clone(), Arc::new(block.clone())));
        let (from, blocks) =
            (&self.recent[0].0, Vec::from_iter(self.recent.iter().map(|(_, it)| it.clone())));
        self.rules.replay_all(&from.header, &from.state, &blocks).unwrap().root()
    }

    pub fn submit(&mut self, entry: Entry) -> Outcome {
        let (mut draft, request) = (self.draft(), entry.signed.request.request_key());
        let outcome = draft.push(entry).unwrap();
        self.commit(draft);
        assert_eq!(self.tip.state.outcome(&request), Ok(Some(outcome)));
        outcome
    }

    pub fn run(&mut self, author: u32, key: Key, op: Op) -> Outcome {
        let entry = self.entry(author, key, op);
        self.submit(entry)
    }

    /// Why a leader leaves the entry out, which is also why a member refuses a batch that contains it.
    pub fn rejection(&self, entry: Entry) -> Invalid {
        let mut draft = self.draft();
        let Err(Error::Invalid(why)) = draft.push(entry.clone()) else { panic!("it was taken") };
        let (mut block, _) = draft.finish().unwrap();
        assert_eq!(block, self.draft().finish().unwrap().0);
        block.batch.entries.push(entry);
        assert_eq!(self.check(&block).err(), Some(why.clone().into()));
        why
    }

    pub fn order(&mut self, signers: &[u32], records: &[(u64, Record)]) -> Outcome {
        let records = records.iter().map(|(replaces, record)| (VersionNumber(*replaces), record.clone()));
        let order = self.directory().order(self.time, Command::Publish(records.collect()));
        let order = signers.iter().fold(order, |order, signer| order.signed_by(&key(*signer)));
        self.run(GUEST, self.rules.committee.range.start.clone(), Op::Order(order.into()))
    }

    /// The directory that this ring's state gives, if it is the catalog.
    pub fn directory(&self) -> Directory {
        let mut directory = (*self.rules.directory).clone();
        self.tip.state.layout().unwrap().into_iter().for_each(|record| directory.amend(record));
        directory
    }

    pub fn publish(&mut self, records: &[(u64, Record)]) -> Outcome {
        self.order(&ADMINISTRATORS[..2], records)
    }

    pub fn import(&mut self, fact: Fact) -> Outcome {
        self.run(GUEST, file(""), Op::Import(fact.into()))
    }

    /// The last server asks for this voting key. The others keep theirs, and go on certifying.
    pub fn rekey(&mut self, voting: u32) -> Outcome {
        let op = Op::Rekey { epoch: self.rules.committee.epoch, voting: offer(voting, IDENTITY + 3) };
        self.run(IDENTITY + 3, self.rules.committee.range.start.clone(), op)
    }

    /// Begins an epoch at the next level, as the administrators' order would.
    pub fn raise_level(&mut self) {
        let level = self.rules.committee.ruleset.next();
        assert_eq!(self.rekey(1000 + level.0), DONE);
        self.rules.verifier = Verifier::default().at_level(level.max(Ruleset::NEWEST));
        Arc::make_mut(&mut self.rules.committee).ruleset = level;
    }

    pub fn fact(&self, record: &Record) -> Fact {
        let (_, proof) = self.tip.state.prove(&self.tip.header.range, &Query::Latest(record.key())).unwrap();
        let answer =
            Answer { epoch_changes: self.epoch_changes.clone(), certificate: self.certificate(), proof };
        Fact { path: record.key().path, answer }
    }

    pub fn evidence(&self, query: &Query) -> (Certificate, Proof) {
        (self.certificate(), self.tip.state.prove(&self.tip.header.range, query).unwrap().1)
    }

    fn certificate(&self) -> Certificate {
        let header = self.tip.header.clone();
        let vote = self.rules.committee.statement(Claim::Vote(Phase::Commit, header.vote_target(VIEW)));
        let vote = Statement { epoch: header.epoch, era: header.era, ..vote };
        let votes = (0..3).map(|n| (ServerId(n), BatchSignature::alone(&key(n), &vote))).collect();
        Certificate(Arc::new(QuorumCert { phase: Phase::Commit, view: VIEW, header, votes }))
    }
}
