//! What the Merkle map costs: `cargo run --release -p keel-proof --example map_speed -- [FILES]`.
//!
//! An update is all that a save does to the state: look for its outcome, read the right and the latest
//! version, write the new version and the outcome, and hash. A batch also writes its project's ledger, and
//! looks whether a sweep is due. Half are overwrites, all scattered. Flushed
//! nodes come from a cache that holds them all.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use keel_proof::content::Content;
use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::state::{State, Sweep};
use keel_proof::*;
use quick_cache::sync::Cache;

const PROJECT: ProjectId = ProjectId(1 << 96);
const AUTHOR: PublicKey = PublicKey([9; 32]);
const ROUNDS: u64 = 20_000;
/// A second's worth at peak.
const UPDATES_PER_FLUSH: u64 = 5000;

struct Cached(Cache<Hash, Arc<Node>>);

impl NodeSource for Cached {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.0.get(hash).ok_or(MissingNode(*hash))
    }
}

struct Ring {
    nodes: Arc<Cached>,
    state: State,
    updates: u64,
    flushed_bytes: usize,
}

fn file(number: u64) -> Key {
    let scattered = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    Key::new(PROJECT, format!("survey/run-{:03}/sample-{scattered:015}.nc", scattered % 500))
}

impl Ring {
    fn save(&mut self, files: impl Iterator<Item = u64>) -> Result<(), MissingNode> {
        let (mut changes, flushes) = (self.state.change(), self.updates / UPDATES_PER_FLUSH);
        let mut ledger = changes.ledger(PROJECT)?;
        for key in files.map(file) {
            self.updates += 1;
            let (time, id) = (Time(self.updates * 200), RequestId(Hash::of("request", &self.updates)));
            let request = RequestKey { expires: time, id };
            black_box((
                changes.outcome(&request)?,
                changes.grant(PROJECT, &AUTHOR)?,
                changes.is_revoked(&AUTHOR)?,
            ));
            let previous = changes.latest(&key)?;
            let number = previous.as_ref().map_or(VersionNumber(1), |version| version.number.next());
            let content = Some(Content { size: 1, root: id.0, depth: 0 });
            let version = Version {
                number,
                author: AUTHOR,
                request: id,
                time,
                content,
                metadata: Metadata::new(),
                stack: Default::default(),
                born: Default::default(),
            };
            ledger.replace_latest(previous.as_ref(), &version);
            previous.iter().for_each(|previous| ledger.add_old(previous));
            changes.add_version(&key, previous.as_ref(), &version)?;
            changes.set_outcome(&request, Outcome::Saved(number))?;
        }
        if changes.first_sweep()?.is_none() {
            changes.add_sweep(&Sweep { due: Time(u64::MAX), project: PROJECT, reached: None })?;
        }
        changes.set_ledger(PROJECT, &ledger)?;
        self.state = changes.finish()?;
        if self.updates / UPDATES_PER_FLUSH > flushes {
            for node in self.state.map().unflushed() {
                self.flushed_bytes += node.bytes().len();
                self.nodes.0.insert(node.hash(), Arc::clone(&node));
                node.mark_flushed();
            }
        }
        Ok(())
    }

    fn certify(&self) -> Result<Verified<Certificate>, Invalid> {
        let key = |n: u8| SecretKey::from_seed([n; 32]);
        let member = |n: u8| {
            let voting = key(n).public();
            Member { server: ServerId(n.into()), site: SiteId(n.into()), identity: voting, voting }
        };
        let ring = RingPlan {
            ring: RingId(1),
            appointment: None,
            ruleset: keel_proof::Ruleset::NEWEST,
            members: (0..4).map(member).collect(),
        }
        .committee(ClusterId::default());
        let header = Header {
            cluster: ring.cluster,
            ring: ring.ring,
            range: ring.range.clone(),
            epoch: ring.epoch,
            height: Height(1),
            parent: Hash::default(),
            time: Time(0),
            batch: Hash::default(),
            root: self.state.root(),
            handover: None,
            updates: 0,
            era: Default::default(),
            ruleset: keel_proof::Ruleset::NEWEST,
            term: Default::default(),
            tail: Default::default(),
        };
        let statement = ring.statement(Claim::Vote(Phase::Commit, header.vote_target(View(0))));
        let votes = (0..3).map(|n| (member(n).server, BatchSignature::alone(&key(n), &statement))).collect();
        let quorum = QuorumCert { phase: Phase::Commit, view: View(0), header, votes };
        Verifier::default().certificate(&ring, Certificate(Arc::new(quorum)))
    }
}

fn micros_each(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1e6 / ROUNDS as f64
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let files: u64 = std::env::args().nth(1).map_or(Ok(100_000), |files| files.parse())?;
    let nodes = Arc::new(Cached(Cache::new(1 << 24)));
    let mut ring = Ring { state: State::empty(nodes.clone()), nodes, updates: 0, flushed_bytes: 0 };
    for first in (0..files).step_by(100_000) {
        ring.save(first..files.min(first + 100_000))?;
    }
    for batch in [1, 10, 50, 1000] {
        let (start, before) = (Instant::now(), ring.flushed_bytes);
        for _ in 0..ROUNDS / batch {
            ring.save(
                (ring.updates..ring.updates + batch).map(|n| if n % 2 == 0 { n } else { n * 7919 % files }),
            )?;
        }
        let flushed = (ring.flushed_bytes - before) / ROUNDS as usize;
        println!("update in batches of {batch:4}: {:5.1} us, {flushed} bytes flushed", micros_each(start));
    }

    let certificate = ring.certify()?;
    let queries: Vec<_> = (0..ROUNDS).map(|n| Query::Latest(file(n * 7919 % files))).collect();
    let start = Instant::now();
    let proofs = queries.iter().map(|query| Ok(ring.state.prove(&certificate.header.range, query)?.1));
    let proofs: Vec<_> = proofs.collect::<Result<_, MissingNode>>()?;
    println!("prove:  {:4.1} us", micros_each(start));
    let start = Instant::now();
    for (query, proof) in queries.iter().zip(&proofs) {
        black_box(certificate.lookup(query, proof)?);
    }
    println!("verify: {:4.1} us", micros_each(start));
    println!("proof:  {} bytes", encode(&proofs).len() / proofs.len());
    Ok(())
}
