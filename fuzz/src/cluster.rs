//! Four servers, a catalog with one user and one project, and that project's ring with some files.

use std::sync::{Arc, LazyLock};

use keel_execution::{Executed, Rules};
use keel_proof::catalog::{Fact, Project, Record, User};
use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::publication::{Publish, Stage};
use keel_proof::snapshot::{At, Cite, SnapshotId, TakeSnapshot};
use keel_proof::*;

pub static CLUSTER: LazyLock<Cluster> = LazyLock::new(Cluster::new);

/// The nonce of the one fresh read.
pub const NONCE: Hash = Hash([1; 32]);

/// One request: the number of its author's key, its key in the ring, and its operation.
pub type Step = (u8, Key, Op);

/// The number of the key that is both the administrator's and the user's. Server n uses key n for its identity and
/// its votes.
const USER: u8 = 4;
const NOW: Time = Time(1 << 50);

pub struct Cluster {
    pub founding: Founding,
    pub catalog: Ring,
    pub ring: Ring,
    /// One valid request of each kind.
    pub steps: Vec<Step>,
    pub queries: Vec<Query>,
}

pub struct Ring {
    pub rules: Rules,
    pub tip: Executed,
}

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn save(metadata: Metadata) -> Op {
    Op::Save { condition: Condition::Absent, content: Content::of_chunk(&[]), metadata }
}

fn founding() -> Founding {
    let site =
        |n: u8| Site { id: SiteId(n.into()), name: n.to_string(), round_trips_ms: vec![(SiteId(0), 30)] };
    let server = |n: u8| Server {
        id: ServerId(n.into()),
        name: n.to_string(),
        site: SiteId(n.into()),
        role: Role::Primary,
        address: String::new(),
        identity: key(n).public(),
    };
    let layout = Layout {
        name: "fuzz".into(),
        time: NOW,
        administrators: Administrators { keys: [key(USER).public()].into(), threshold: 1 },
        sites: (0..4).map(site).collect(),
        servers: (0..4).map(server).collect(),
        voting: (0..4).map(|n| (server(n).id, VotingKeys::make(|_| key(n)).public())).collect(),
    };
    layout.found().expect("four sites make a cluster")
}

impl Cluster {
    fn new() -> Self {
        let (founding, owner) = (founding(), key(USER).public());
        let directory = Arc::new(Directory::new(founding.clone()).expect("it was founded"));
        let [mut catalog, mut ring] = [0, 1].map(|ring| Ring::new(&directory, RingId(ring)));
        let project = Project::new(RingId(1), "fuzz", SiteId(0), 1, owner, 0);
        let (id, record) = (project.id, Record::Project(project));
        let file = |n: u32| Key::new(id, format!("{}/{}", n % 3, n / 3));

        let user = Record::User(User { key: owner, name: "user".into(), revoked: false });
        let order = Order::new(directory.cluster, Command::Publish(vec![(VersionNumber(0), user)]));
        let mut steps = vec![
            (USER, record.key(), Op::Order(order.signed_by(&key(USER)).into())),
            (USER, record.key(), save(record.to_metadata())),
        ];
        catalog.tip = catalog.execute(&steps).1;

        let fact = Fact { path: record.key().path, answer: catalog.answer(&Query::Latest(record.key())) };
        steps.push((USER, file(0), Op::Import(fact.into())));
        steps.push((USER, file(0), Op::Share { grants: vec![(key(5).public(), Some(Right::Write))] }));
        steps.push((5, file(1), save(Metadata::new())));
        steps.push((5, file(1), Op::Delete { condition: Condition::Version(VersionNumber(1)) }));
        let files = (0..60).map(|n| (USER, file(n), save(Metadata::new())));
        ring.tip = ring.execute(&steps[2..].iter().cloned().chain(files).collect::<Vec<_>>()).1;

        let at_top = |op| (USER, Key::new(id, ""), op);
        let take = |name: &str| {
            let eras = vec![(String::new(), Era(0))];
            at_top(Op::TakeSnapshot(TakeSnapshot { name: name.into(), eras }.into()))
        };
        let block;
        (block, ring.tip) = ring.execute(&[take("v1"), (USER, Key::new(id, "0/"), Op::BeginPublication)]);
        let [request, publication] = [0, 1].map(|n| block.batch.entries[n].signed.request.id());
        let snapshot = SnapshotId { name: "v1".into(), request };
        let cite = Cite { snapshot: snapshot.clone(), folder: String::new(), files: 1, digest: NONCE };
        let later =
            [at_top(Op::Cite(cite.into())), (USER, file(7), Op::Delete { condition: Condition::Always })];
        ring.tip = ring.execute(&later).1;
        steps.extend(later);
        steps.extend([
            take("v2"),
            at_top(Op::RemoveSnapshot("v1".into())),
            (USER, file(0), Op::Stage(Stage { publication, content: None, metadata: [].into() }.into())),
            (USER, Key::new(id, "0/"), Op::Publish(Publish { publication, changes: 0, era: Era(0) })),
        ]);
        let voting = OfferedKey::new(&key(6), key(3).public());
        steps.push((3, file(0), Op::Rekey { epoch: Epoch(0), voting }));

        let list = |delimiter| Query::List {
            prefix: Key::new(id, ""),
            from: "0/3".into(),
            delimiter,
            deleted: false,
            limit: 20,
        };
        let queries = vec![
            Query::Latest(file(8)),
            Query::Version(file(1), VersionNumber(1)),
            Query::History { key: file(1), before: None, limit: 9 },
            list(None),
            list(Some("/".into())),
            Query::Outcome(ring.tip.outcomes[0].0),
            Query::Right(id, owner),
            Query::Earlier(file(7), At::Snapshot(snapshot)),
            Query::ListEarlier {
                prefix: Key::new(id, ""),
                from: String::new(),
                delimiter: Some("/".into()),
                deleted: false,
                limit: 20,
                at: At::Time(NOW),
            },
            Query::Snapshots { key: file(0), from: String::new(), limit: 9 },
        ];
        Self { founding, catalog, ring, steps, queries }
    }

    /// A handover in which the ring's last server changes its voting key.
    pub fn handover(&self) -> EpochChange {
        let (_, Executed { header, successors, .. }) = self.ring.execute(&self.steps[self.steps.len() - 1..]);
        EpochChange::Handover { certificate: self.ring.certify(header), successors, order: None }
    }

    /// A recovery in which the administrator restarts the ring from its tip.
    pub fn recovery(&self) -> EpochChange {
        let (last, committee) = (&self.ring.tip.header, &self.ring.rules.committee);
        let next = committee.successor(View(0)).recovering_from(last.hash());
        let command = Command::Recover { last: last.clone().into(), next: next.into(), position: None };
        EpochChange::Recovery(self.order(command).into())
    }

    pub fn order(&self, command: Command) -> ProvenOrder {
        let order = Order::new(self.ring.rules.committee.cluster, command).signed_by(&key(USER));
        ProvenOrder::new(self.founding.founding_summary(), Vec::new(), order)
    }
}

impl Ring {
    fn new(directory: &Arc<Directory>, ring: RingId) -> Self {
        let committee = Arc::clone(&directory.rings[&ring]);
        let directory = Arc::clone(directory);
        let rules = Rules { directory, committee, verifier: Verifier::default() };
        Self { tip: rules.genesis(Arc::new(MemoryNodes::default())), rules }
    }

    /// Executes the next block, which has those of the steps that are valid.
    pub fn execute(&self, steps: &[Step]) -> (Block, Executed) {
        let mut draft = self.rules.draft(&self.tip.header, &self.tip.state, View(0), NOW);
        for (nonce, (author, name, op)) in (self.tip.header.height.0 << 32..).zip(steps.iter().cloned()) {
            let (cluster, author) = (self.rules.committee.cluster, key(author));
            let request = Request { cluster, author: author.public(), expires: NOW, nonce, key: name, op };
            drop(draft.push(Entry { signed: request.sign(&author), receipts: Vec::new() }));
        }
        draft.finish().expect("every node is in memory")
    }

    pub fn answer(&self, query: &Query) -> Answer {
        let (_, proof) =
            self.tip.state.prove(&self.tip.header.range, query).expect("every node is in memory");
        Answer { epoch_changes: Vec::new(), certificate: self.certify(self.tip.header.clone()), proof }
    }

    pub fn freshness(&self) -> Freshness {
        let ((nonce, mut paths), position) = (merkle_paths(&[Hash::default(), NONCE]), Position::default());
        let batch_signatures = self.sign_by_quorum(Claim::Fresh { nonce, position });
        let attestations = batch_signatures
            .map(|(server, batch_signature)| Attestation { server, position, batch_signature })
            .collect();
        Freshness { path: paths.remove(1), attestations }
    }

    pub fn certify(&self, header: Header) -> Certificate {
        let votes = self.sign_by_quorum(Claim::Vote(Phase::Commit, header.vote_target(View(0)))).collect();
        Certificate(Arc::new(QuorumCert { phase: Phase::Commit, view: View(0), header, votes }))
    }

    fn sign_by_quorum(&self, claim: Claim) -> impl Iterator<Item = (ServerId, BatchSignature)> {
        let statement = self.rules.committee.statement(claim);
        (0..3).map(move |n: u8| (ServerId(n.into()), BatchSignature::alone(&key(n), &statement)))
    }
}
