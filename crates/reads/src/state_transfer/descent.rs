//! Walks down a Merkle map from its certified root, and fetches the nodes that our disk lacks.
//!
//! - A node is requested by the hash in its parent, so each node is verified on arrival.
//! - A node is stored only after its whole subtree.
//! - A node on our disk may still lack its subtree or its content. The walk stops only at a node that is also old
//!   enough to belong to the [`Base`].
//! - The deepest nodes are requested first, so the window bounds the memory, whatever the map's size.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::{Action, Instant, Write};
use keel_proof::map::Node;
use keel_proof::state::contents_of;
use keel_proof::{Blob, Hash, Invalid, ServerId};
use keel_wire::reads::ToMirror;

use super::refill::Refill;
use crate::ctx::Ctx;

/// The most nodes that one message may ask for.
pub const NODES_A_FETCH: usize = 256;
pub const WINDOW: usize = 32 * NODES_A_FETCH;
/// How long a source may take for each message, beyond its round trip.
const PATIENCE: Duration = Duration::from_secs(2);

/// A state that we hold whole, with its content. Any node of a later state whose serial number is at most this
/// state's was in this state too.
#[derive(Clone, Copy)]
pub struct Base {
    /// The serial number of the state's root.
    pub serial: u64,
}

pub struct Descent {
    pub source: ServerId,
    root: Hash,
    pub base: Option<Base>,
    /// The nodes to visit, each with its parent, as a stack.
    wanted: Vec<(Hash, Option<Hash>)>,
    asked: BTreeMap<Hash, Option<Hash>>,
    /// The requests that may be unanswered, each with its deadline, oldest first.
    fetches: VecDeque<(Instant, Vec<Hash>)>,
    open: BTreeMap<Hash, Open>,
    /// The finished nodes that are yet to be written, children before parents.
    unwritten: Vec<(Hash, Blob)>,
    root_serial: Option<u64>,
}

/// A node with unfinished children.
struct Open {
    /// `None` if the node is already on our disk.
    bytes: Option<Blob>,
    parent: Option<Hash>,
    unfinished: usize,
}

impl Descent {
    pub fn new(source: ServerId, root: Hash, base: Option<Base>) -> Self {
        let (asked, fetches, open, unwritten) = Default::default();
        Self {
            source,
            root,
            base,
            wanted: vec![(root, None)],
            asked,
            fetches,
            open,
            unwritten,
            root_serial: None,
        }
    }

    /// The root's serial number, once every node has been written.
    pub fn finished(&self) -> Option<u64> {
        self.root_serial.filter(|_| self.open.is_empty() && self.unwritten.is_empty())
    }

    pub fn is_late(&self, ctx: &Ctx) -> bool {
        self.fetches.front().is_some_and(|(due, _)| ctx.passed(*due))
    }

    fn can_go_on(&self, refill: Option<&Refill>) -> bool {
        !self.wanted.is_empty()
            && self.asked.len() + NODES_A_FETCH <= WINDOW
            && refill.is_none_or(Refill::has_room)
    }

    pub fn deadline(&self, refill: Option<&Refill>) -> Option<Instant> {
        if self.can_go_on(refill) {
            Some(Instant::default())
        } else {
            self.fetches.front().map(|(due, _)| *due)
        }
    }

    pub fn receive(
        &mut self,
        nodes: Vec<(Hash, Blob)>,
        mut refill: Option<&mut Refill>,
    ) -> Result<(), Invalid> {
        for (hash, bytes) in nodes {
            if let Some(parent) = self.asked.remove(&hash) {
                let node =
                    Node::decode(bytes).ok().filter(|node| node.hash() == hash).ok_or(Invalid::Proof)?;
                self.visit(&node, parent, false, refill.as_deref_mut());
            }
        }
        Ok(())
    }

    /// Does one message's worth of work, so that reads of other rings are not held up.
    pub fn poll(&mut self, ctx: &mut Ctx, mut refill: Option<&mut Refill>) {
        if self.can_go_on(refill.as_deref()) {
            let (disk, mut hashes) = (ctx.topology.context.disk.nodes(ctx.ring), Vec::new());
            for _ in 0..NODES_A_FETCH {
                let Some((hash, parent)) = self.wanted.pop() else { break };
                if let Ok(node) = disk.node(&hash) {
                    self.visit(&node, parent, true, refill.as_deref_mut());
                } else {
                    self.asked.insert(hash, parent);
                    hashes.push(hash);
                }
            }
            if !hashes.is_empty() {
                self.fetches
                    .push_back((ctx.after(PATIENCE + ctx.topology.round_trip(self.source)), hashes.clone()));
                ctx.send(self.source, ToMirror::FetchNodes { root: self.root, hashes });
            }
        }
        let answered =
            |(_, hashes): &mut (_, Vec<Hash>)| !hashes.iter().any(|hash| self.asked.contains_key(hash));
        while self.fetches.pop_front_if(answered).is_some() {}
        if !self.unwritten.is_empty() {
            ctx.out.push(Action::Write(Write::Nodes(ctx.ring, std::mem::take(&mut self.unwritten))));
        }
    }

    fn visit(&mut self, node: &Node, parent: Option<Hash>, stored: bool, refill: Option<&mut Refill>) {
        let (hash, before) = (node.hash(), self.wanted.len());
        if parent.is_none() {
            self.root_serial = Some(node.serial());
        }
        // ⚠ This node of the base was only in our memory, so the base's content may not be durable either.
        if let Some(base) = self.base.as_mut().filter(|base| !stored && node.serial() <= base.serial) {
            *base = Base { serial: node.serial().saturating_sub(1) };
        }
        if !stored || self.base.is_none_or(|base| node.serial() > base.serial) {
            self.wanted.extend(node.children().map(|child| (child, Some(hash))));
            if let Some(refill) = refill {
                // A version's date does not show that the base had it, since a ring's time can fall (rule H5).
                refill.add(contents_of(node));
            }
        }
        let bytes = (!stored).then(|| node.bytes().clone());
        self.open.insert(hash, Open { bytes, parent, unfinished: self.wanted.len() - before });
        self.close_upward(hash);
    }

    /// Finishes this node if it has no unfinished child, and then its ancestors likewise.
    fn close_upward(&mut self, mut hash: Hash) {
        while self.open[&hash].unfinished == 0 {
            let Open { bytes, parent, .. } = self.open.remove(&hash).expect("it was just seen");
            self.unwritten.extend(bytes.map(|bytes| (hash, bytes)));
            let Some(parent) = parent else { return };
            self.open.get_mut(&parent).expect("a parent stays open for its children").unfinished -= 1;
            hash = parent;
        }
    }
}
