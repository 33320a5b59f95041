//! The answers to several updates of one connection, in one reply.
//!
//! Outcomes are kept in order of expiry, so the proofs for one block share nearly all their nodes. They share the
//! certificate too. Each answer is taken out again whole, and verified like any other.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Answer, Blob, Certificate, Proof};

use crate::Tag;

/// These limits bound the work that one reply can cause, since each answer is verified by itself.
const MOST_ANSWERS: usize = 64;
const MOST_NODES: usize = u8::MAX as usize;
const MOST_NODES_IN_A_PROOF: usize = 32;
const MOST_NODE_BYTES: usize = 8 * 1024;

/// Several answers under one certificate, for a client that already knows the certificate's epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcomes {
    pub certificate: Certificate,
    /// The nodes of all the proofs, each only once.
    pub nodes: Proof,
    /// For each answer, the place in `nodes` of each node of its proof.
    pub proofs: Vec<(Tag, Vec<u8>)>,
}

impl Outcomes {
    pub fn new(certificate: Certificate) -> Self {
        Self { certificate, nodes: Proof::default(), proofs: Vec::new() }
    }

    /// Returns false, and changes nothing, if the proof does not fit.
    pub fn try_add(&mut self, tag: Tag, Proof(proof): &Proof) -> bool {
        let nodes = &mut self.nodes.0;
        let fits = self.proofs.len() < MOST_ANSWERS
            && proof.len() <= MOST_NODES_IN_A_PROOF
            && nodes.len() + proof.len() <= MOST_NODES
            && proof.iter().all(|node| node.len() <= MOST_NODE_BYTES);
        if fits {
            // Proofs from one state share their nodes' memory, so comparing addresses finds the repeats.
            let places = proof.iter().map(|node| {
                let known = nodes.iter().position(|known| std::ptr::eq(&known[..], &node[..]));
                known.unwrap_or_else(|| {
                    nodes.push(node.clone());
                    nodes.len() - 1
                }) as u8
            });
            self.proofs.push((tag, places.collect()));
        }
        fits
    }

    /// A node that is not there, or is beyond a limit, is left out. That proof then fails.
    pub fn answers(&self) -> impl Iterator<Item = (Tag, Answer)> {
        // Copy each node. The nodes of a decoded reply share one buffer, which a liar could pad, and a program may
        // keep an answer for a long time.
        let copy = |node: &Blob| (node.len() <= MOST_NODE_BYTES).then(|| Blob::from(node.to_vec()));
        let nodes = Vec::from_iter(self.nodes.0.iter().take(MOST_NODES).map(copy));
        self.proofs.iter().take(MOST_ANSWERS).map(move |(tag, places)| {
            let node = |place: &u8| nodes.get(usize::from(*place))?.clone();
            let proof = Proof(places.iter().take(MOST_NODES_IN_A_PROOF).filter_map(node).collect());
            (*tag, Answer { epoch_changes: Vec::new(), certificate: self.certificate.clone(), proof })
        })
    }
}
