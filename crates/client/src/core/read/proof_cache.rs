//! The parts of earlier answers that a server need not send again: each ring's last certificate, and nodes of its
//! Merkle map.
//!
//! A read names the cached parts on the path to its file, and holds on to them until it ends. So a server keeps no
//! state for a client, and a lost or late reply does no harm. A node is used only where a verified parent has its
//! hash, so the cache cannot change an answer.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use keel_proof::map::{Node, NodeId};
use keel_proof::{Certificate, Hash, ProjectId, Query, RingId, state};
use keel_wire::reads::{Held, MOST_HELD_NODES};

/// The cache holds at least this much of the most recently used nodes, and at most twice as much.
const GENERATION_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ProofCache {
    certificates: BTreeMap<RingId, Certificate>,
    /// The root under which each project was last read. The ring's newest root would lead to no cached node of a
    /// project that has not been read since.
    roots: BTreeMap<(RingId, ProjectId), Hash>,
    /// When `nodes` is full, it replaces `earlier_nodes`.
    nodes: HashMap<Hash, Arc<Node>>,
    earlier_nodes: HashMap<Hash, Arc<Node>>,
    bytes: usize,
}

/// The cached parts that one read has named to the server.
#[derive(Default)]
pub(crate) struct CachedParts {
    pub certificate: Option<Certificate>,
    pub nodes: Vec<Arc<Node>>,
}

impl ProofCache {
    pub fn parts_for(&self, ring: RingId, query: &Query) -> CachedParts {
        let Some(project) = query.project().filter(|_| query.is_of_one_version()) else {
            return CachedParts::default();
        };
        let cached = |hash: &Hash| self.nodes.get(hash).or_else(|| self.earlier_nodes.get(hash)).cloned();
        let root = self.roots.get(&(ring, project));
        let mut nodes = root.map_or_else(Vec::new, |root| state::path_among(*root, query, cached));
        nodes.truncate(MOST_HELD_NODES);
        CachedParts { certificate: self.certificates.get(&ring).cloned(), nodes }
    }

    pub fn has_certificate(&self, ring: RingId) -> bool {
        self.certificates.contains_key(&ring)
    }

    /// Keeps the certificate of a verified answer, and the nodes that its lookup visited.
    pub fn keep(&mut self, query: &Query, certificate: &Certificate, visited: Vec<Arc<Node>>) {
        let Some(project) = query.project().filter(|_| query.is_of_one_version()) else { return };
        let header = &certificate.header;
        self.certificates.insert(header.ring, certificate.clone());
        self.roots.insert((header.ring, project), header.root);
        for node in visited {
            self.nodes.entry(node.hash()).or_insert_with(|| {
                self.bytes += node.bytes().len();
                // The nodes of a reply share one buffer, all of which a cached node would keep in memory uncounted.
                Arc::new(node.copy())
            });
        }
        if self.bytes >= GENERATION_BYTES {
            std::mem::swap(&mut self.nodes, &mut self.earlier_nodes);
            self.nodes.clear();
            self.bytes = 0;
        }
    }
}

impl CachedParts {
    pub fn names(&self) -> Held {
        Held {
            header: self
                .certificate
                .as_ref()
                .map(|certificate| (certificate.header.epoch, certificate.header.height)),
            nodes: self.nodes.iter().map(|node| NodeId::of(&node.hash())).collect(),
        }
    }
}
