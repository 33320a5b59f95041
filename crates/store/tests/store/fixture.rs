//! A store in a temporary folder, and a ring of four whose keys can certify any state.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};

use keel_machine::{Part, Recovered, Snapshot, Ticket};
use keel_proof::content::{ChunkId, Content};
use keel_proof::state::State;
use keel_proof::*;
use keel_store::{Completion, Config, Store};

pub const RING: RingId = RingId::CATALOG;
pub const IDENTITY: PublicKey = PublicKey([1; 32]);

pub struct Server {
    pub folder: tempfile::TempDir,
    pub config: Config,
    pub directory: Directory,
}

pub struct Running {
    pub store: Store,
    pub recovered: Recovered,
    pub completions: mpsc::Receiver<Completion>,
    /// While this is locked, each thread of the store waits at its next completion.
    pub reporting: Arc<Mutex<()>>,
}

fn voting(server: ServerId) -> SecretKey {
    SecretKey::from_seed(Hash::of("voting", &server).0)
}

fn administrator() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

impl Server {
    pub fn new(role: Role) -> Self {
        Self::of_rings(role, &[RING])
    }

    pub fn of_rings(role: Role, rings: &[RingId]) -> Self {
        let member = |id: u16| {
            let (server, key) = (ServerId(id.into()), voting(ServerId(id.into())).public());
            Member { server, site: SiteId(id), identity: key, voting: key }
        };
        let founding = Founding {
            name: "test".into(),
            time: Time(0),
            administrators: Administrators { keys: [administrator().public()].into(), threshold: 1 },
            sites: Vec::new(),
            servers: Vec::new(),
            rings: Vec::from_iter(rings.iter().map(|&ring| RingPlan {
                ring,
                appointment: None,
                ruleset: Ruleset::NEWEST,
                members: (0..4).map(member).collect(),
            })),
        };
        let directory = Directory::new(founding).unwrap();
        Self { folder: tempfile::tempdir().unwrap(), config: Config::new(role), directory }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn try_start(&self) -> Result<Running, keel_store::Error> {
        self.try_start_in(self.folder.path())
    }

    pub fn try_start_in(&self, folder: &Path) -> Result<Running, keel_store::Error> {
        let (sender, completions) = mpsc::channel();
        let reporting = Arc::new(Mutex::new(()));
        let gate = Arc::clone(&reporting);
        let report = move |completion| drop((gate.lock(), sender.send(completion)));
        let (store, recovered) =
            Store::open(folder, IDENTITY, &self.config, &self.directory, &Verifier::default(), report)?;
        Ok(Running { store, recovered, completions, reporting })
    }

    pub fn start(&self) -> Running {
        self.try_start().unwrap()
    }

    pub fn certify(&self, height: u64, state: &State) -> Snapshot {
        certify(self.directory.epoch_chain(RING).unwrap(), height, state, None)
    }

    /// The administrator's order to split the ring as it was founded.
    pub fn order_split(&self) -> Box<ProvenOrder> {
        let split =
            Split { ring: RING, range: KeyRange::born_in(RING), at: None, by_name: false, expires: Time(0) };
        let order = Order::new(self.directory.cluster, Command::Split(split)).signed_by(&administrator());
        Box::new(ProvenOrder::new(self.directory.founding.founding_summary(), Vec::new(), order))
    }

    /// The epoch chain after a recovery that went on from this header.
    pub fn recover(&self, last: &Snapshot) -> EpochChain {
        let mut epoch_chain = last.epoch_chain.clone();
        let next = epoch_chain.committee().successor(View(1)).recovering_from(last.certificate.header.hash());
        let command = Command::Recover {
            last: last.certificate.header.clone().into(),
            next: next.into(),
            position: None,
        };
        let order = Order::new(self.directory.cluster, command).signed_by(&administrator());
        let proven_order = ProvenOrder::new(self.directory.founding.founding_summary(), Vec::new(), order);
        epoch_chain.extend(&Verifier::default(), &[EpochChange::Recovery(proven_order.into())]).unwrap();
        epoch_chain
    }
}

pub fn certify(epoch_chain: EpochChain, height: u64, state: &State, handover: Option<Hash>) -> Snapshot {
    certify_as(epoch_chain, height, state, |header| header.handover = handover)
}

pub fn certify_as(
    epoch_chain: EpochChain,
    height: u64,
    state: &State,
    amend: impl FnOnce(&mut Header),
) -> Snapshot {
    let committee = epoch_chain.committee();
    let mut header = Header {
        cluster: committee.cluster,
        ring: committee.ring,
        range: committee.range.clone(),
        epoch: committee.epoch,
        height: Height(height),
        parent: Hash::default(),
        time: Time(0),
        batch: Hash::default(),
        root: state.root(),
        handover: None,
        updates: 0,
        era: committee.era,
        ruleset: keel_proof::Ruleset::NEWEST,
        term: Default::default(),
        tail: Default::default(),
    };
    amend(&mut header);
    let statement = committee.statement(Claim::Vote(Phase::Commit, header.vote_target(View(0))));
    let votes = (0..3).map(ServerId).map(|id| (id, BatchSignature::alone(&voting(id), &statement))).collect();
    let quorum = QuorumCert { phase: Phase::Commit, view: View(0), header, votes };
    let certificate = Verifier::default().certificate(committee, Certificate(Arc::new(quorum))).unwrap();
    Snapshot { epoch_chain, certificate, state: state.clone() }
}

impl Running {
    pub fn sync(&self, part: Part) {
        self.store.sync(part, Ticket(1));
        let completion = self.completions.recv().unwrap();
        assert!(matches!(completion, Completion::Synced(of, Ticket(1)) if of == part), "{completion:?}");
    }

    pub fn checkpoint(&self, snapshot: Snapshot) {
        self.store.checkpoint(Part::Reads, Ticket(1), vec![snapshot]);
        let completion = self.completions.recv().unwrap();
        assert!(matches!(completion, Completion::Checkpointed(Part::Reads, Ticket(1))), "{completion:?}");
    }
}

/// Incompressible, and different for every number.
pub fn chunk(number: u64, size: usize) -> (ChunkId, Blob) {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
    (ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) }, bytes.into())
}

pub fn key(file: u64) -> Key {
    Key::new(ProjectId::CATALOG, format!("runs/{file:08}.dat"))
}

/// The state with one more version of each of these files.
pub fn saved(state: &State, files: impl IntoIterator<Item = u64>) -> State {
    let mut changes = state.change();
    for file in files {
        let previous = changes.latest(&key(file)).unwrap();
        let number = previous.as_ref().map_or(VersionNumber(1), |previous| previous.number.next());
        let unique = Hash::of("version", &(file, number));
        let version = Version {
            number,
            author: PublicKey(unique.0),
            request: RequestId(Hash::of_bytes(&unique.0)),
            time: Time(0),
            content: Some(Content::of_chunk(&unique.0[1..])),
            metadata: Metadata::new(),
            stack: Default::default(),
            born: Default::default(),
        };
        changes.add_version(&key(file), previous.as_ref(), &version).unwrap();
    }
    changes.finish().unwrap()
}
