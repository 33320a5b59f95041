//! The new nodes of one change, from when their bytes are laid out until they are hashed.
//!
//! A node's bytes hold its children's hashes. So the nodes are hashed in rounds, from those with no new child up to the root,
//! and each round's [together](crate::crypto::hash_many).

use super::Link;
use super::node::{Builder, DOMAIN};
use crate::crypto::hash_many::keyed_hashes;

#[derive(Default)]
pub(super) struct Unhashed {
    rounds: Vec<Vec<Waiting>>,
}

/// Names one of the nodes.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    round: usize,
    index: usize,
}

struct Waiting {
    node: Builder,
    /// Its parent, and the index of its entry there.
    parent: Option<(Ticket, usize)>,
}

impl Unhashed {
    /// Adds a node. The entries at these indexes are to get the hashes of these children.
    pub(super) fn add(&mut self, node: Builder, children: &[(usize, Ticket)]) -> Ticket {
        let round = children.iter().map(|(_, child)| child.round + 1).max().unwrap_or(0);
        self.rounds.resize_with(self.rounds.len().max(round + 1), Vec::new);
        let ticket = Ticket { round, index: self.rounds[round].len() };
        for (entry, child) in children {
            self.rounds[child.round][child.index].parent = Some((ticket, *entry));
        }
        self.rounds[round].push(Waiting { node, parent: None });
        ticket
    }

    /// Returns the one node that has no parent.
    pub(super) fn hash(mut self) -> Link {
        for round in 0..self.rounds.len() {
            let all = std::mem::take(&mut self.rounds[round]);
            let hashes =
                keyed_hashes(DOMAIN, &Vec::from_iter(all.iter().map(|waiting| waiting.node.bytes())));
            for (Waiting { node, parent }, hash) in all.into_iter().zip(hashes) {
                let link = Link::to(node.with_hash(hash));
                let Some((parent, entry)) = parent else { return link };
                self.rounds[parent.round][parent.index].node.set_child(entry, link);
            }
        }
        unreachable!("the last node is the root")
    }
}
