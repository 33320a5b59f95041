//! Walks down a Merkle map from its certified root, and fetches the nodes that our disk lacks.
//!
//! - A node is requested by the hash in its parent, so each node is verified on arrival.
//! - Each node must fit its [`Place`], since whoever has a ring's keys can certify any map.
//! - A node is stored only after its whole subtree.
//! - A node on our disk may still lack its subtree or its content. The walk skips only a node that is also old
//!   enough to belong to the [`Base`]. Even then it goes down to that node's first and last leaf, which show whether
//!   the whole subtree fits.
//! - The deepest nodes are requested first, so the window bounds the memory, whatever the map's size.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Write};
use keel_proof::map::{Node, Place};
use keel_proof::state::contents_of;
use keel_proof::{Blob, Hash, Invalid, ServerId};
use keel_wire::reads::ToMirror;

use super::refill::Refill;
use crate::ctx::Ctx;

/// The most nodes that one message may ask for.
pub const NODES_A_FETCH: usize = 256;
pub const WINDOW: usize = 32 * NODES_A_FETCH;
/// The window starts at what a disk that seeks can read in time. It widens while answers take at most `QUEUED` longer than
/// the quickest did, and narrows otherwise.
const NARROWEST: usize = 64;
const FIRST_WINDOW: usize = 192;
const QUEUED: Duration = Duration::from_millis(250);
/// A source is timed by this many answers at least, and for at least this long.
const TIMED_ANSWERS: u32 = 2;
const TIMED_FOR: Duration = Duration::from_secs(2);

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
    /// The nodes to visit, as a stack.
    wanted: Vec<(Hash, Visit)>,
    /// The next of those, which our own disk is reading for as long as `looking` is shared.
    next: Vec<(Hash, Visit)>,
    looking: Arc<()>,
    asked: BTreeMap<Hash, Visit>,
    /// The most nodes that may be in `asked`.
    window: usize,
    quickest: Duration,
    /// The requests that may be unanswered, oldest first, each with the time at which its round trip ends.
    fetches: VecDeque<(Instant, Vec<Hash>)>,
    /// When a request was last answered in full.
    answered: Instant,
    /// How long the source may take from one such answer to the next. The time that a request waits behind our earlier
    /// ones does not count.
    pub patience: Duration,
    open: BTreeMap<Hash, Open>,
    /// The finished nodes that are yet to be written, children before parents.
    unwritten: Vec<(Hash, Blob)>,
    has_root: bool,
    timing: Option<Timing>,
    /// Whether we ask for nothing more, so as to go on with another source. Its answers would otherwise queue behind
    /// this one's on a slow link.
    pub is_leaving: bool,
}

/// The answers that have come since the source's delay was last taken.
struct Timing {
    began: Instant,
    answers: u32,
    delays: Duration,
}

/// How the walk came to a node.
#[derive(Default)]
struct Visit {
    parent: Option<Hash>,
    place: Place,
    /// Set below a node of the base: the end of that node's subtree which we are going down to.
    edge: Option<Edge>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Edge {
    First,
    Last,
}

/// What we say of a node that comes up again while it is unfinished. Places alone would show that only further down.
const TWO_PARENTS: Invalid = Invalid::Malformed("a node of a certified map has two parents");

/// A node with unfinished children.
struct Open {
    /// `None` if the node is already on our disk.
    bytes: Option<Blob>,
    parent: Option<Hash>,
    unfinished: usize,
}

impl Descent {
    pub fn new(source: ServerId, root: Hash, base: Option<Base>, patience: Duration) -> Self {
        let (asked, fetches, open, unwritten) = Default::default();
        Self {
            source,
            root,
            base,
            wanted: vec![(root, Visit::default())],
            next: Vec::new(),
            looking: Arc::default(),
            asked,
            window: FIRST_WINDOW,
            quickest: Duration::MAX,
            fetches,
            answered: Instant::default(),
            patience,
            open,
            unwritten,
            has_root: false,
            timing: None,
            is_leaving: false,
        }
    }

    /// Whether every node has been written.
    pub fn is_finished(&self) -> bool {
        self.has_root && self.open.is_empty() && self.unwritten.is_empty()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.unwritten.iter().map(|(_, bytes)| bytes.len() as u64).sum()
    }

    pub fn is_late(&self, ctx: &Ctx) -> bool {
        self.due().is_some_and(|due| ctx.passed(due))
    }

    fn due(&self) -> Option<Instant> {
        self.fetches.front().map(|(soonest, _)| self.answered.max(*soonest) + self.patience)
    }

    fn has_more(&self) -> bool {
        !self.wanted.is_empty() || !self.next.is_empty()
    }

    fn is_looking(&self) -> bool {
        Arc::strong_count(&self.looking) > 1
    }

    /// The mean time that the source has lately taken beyond its round trip, if it has been timed for long enough.
    pub fn take_delay(&mut self, ctx: &Ctx) -> Option<Duration> {
        let timing =
            self.timing.take_if(|it| it.answers >= TIMED_ANSWERS && ctx.passed(it.began + TIMED_FOR))?;
        Some(timing.delays / timing.answers)
    }

    /// Whether we are leaving the source with nodes still to fetch, and it owes us none.
    pub fn has_left(&self) -> bool {
        self.is_leaving && self.fetches.is_empty() && self.has_more()
    }

    fn nodes_a_fetch(&self) -> usize {
        NODES_A_FETCH.min(self.window / 2)
    }

    fn can_go_on(&self, refill: Option<&Refill>) -> bool {
        !self.is_leaving
            && self.has_more()
            && !self.is_looking()
            && self.asked.len() + self.nodes_a_fetch() <= self.window
            && refill.is_none_or(Refill::has_room)
    }

    pub fn deadline(&self, refill: Option<&Refill>) -> Option<Instant> {
        if self.can_go_on(refill) || self.has_left() { Some(Instant::default()) } else { self.due() }
    }

    pub fn receive(
        &mut self,
        nodes: Vec<(Hash, Blob)>,
        mut refill: Option<&mut Refill>,
    ) -> Result<(), Invalid> {
        for (hash, bytes) in nodes {
            if let Some(visit) = self.asked.remove(&hash) {
                let node =
                    Node::decode(bytes).ok().filter(|node| node.hash() == hash).ok_or(Invalid::Proof)?;
                self.visit(&node, visit, false, refill.as_deref_mut())?;
            }
        }
        Ok(())
    }

    /// Does one message's worth of work, so that reads of other rings are not held up.
    pub fn poll(&mut self, ctx: &mut Ctx, mut refill: Option<&mut Refill>) -> Result<(), Invalid> {
        if self.can_go_on(refill.as_deref()) && self.next.is_empty() {
            self.next = self.wanted.split_off(self.wanted.len().saturating_sub(NODES_A_FETCH));
            let hashes = self.next.iter().map(|(hash, _)| *hash).collect();
            ctx.shared.prefetches.look(&ctx.topology.context, ctx.ring, hashes, &self.looking, ctx.out);
        }
        if self.can_go_on(refill.as_deref()) {
            let (disk, mut hashes) = (ctx.topology.context.disk.nodes(ctx.ring), Vec::new());
            while hashes.len() < self.nodes_a_fetch()
                && let Some((hash, visit)) = self.next.pop()
            {
                if self.asked.contains_key(&hash) || self.open.contains_key(&hash) {
                    return Err(TWO_PARENTS);
                }
                if let Ok(node) = disk.node(&hash) {
                    self.visit(&node, visit, true, refill.as_deref_mut())?;
                } else {
                    self.asked.insert(hash, visit);
                    hashes.push(hash);
                }
            }
            if !hashes.is_empty() && self.source == ctx.topology.context.me {
                // We are reading our own state again, and it still lacks these.
                self.patience = Duration::ZERO;
                self.fetches.push_back((ctx.now.instant, hashes));
            } else if !hashes.is_empty() {
                self.fetches.push_back((ctx.after(ctx.topology.round_trip(self.source)), hashes.clone()));
                ctx.send(self.source, ToMirror::FetchNodes { root: self.root, hashes });
            }
        }
        let answered =
            |(_, hashes): &mut (_, Vec<Hash>)| !hashes.iter().any(|hash| self.asked.contains_key(hash));
        while let Some((soonest, hashes)) = self.fetches.pop_front_if(answered) {
            let began = ctx.now.instant;
            self.answered = began;
            let timing = self.timing.get_or_insert(Timing { began, answers: 0, delays: Duration::ZERO });
            timing.answers += 1;
            let delay = ctx.now.instant.since(soonest);
            timing.delays += delay;
            self.quickest = self.quickest.min(delay);
            let is_prompt = delay <= self.quickest + QUEUED;
            let window = if is_prompt {
                self.window + hashes.len()
            } else {
                self.window.saturating_sub(hashes.len() / 2)
            };
            self.window = window.clamp(NARROWEST, WINDOW);
        }
        if !self.unwritten.is_empty() {
            ctx.out.push(Action::Write(Write::Nodes(ctx.ring, std::mem::take(&mut self.unwritten))));
        }
        Ok(())
    }

    fn visit(
        &mut self,
        node: &Node,
        visit: Visit,
        stored: bool,
        refill: Option<&mut Refill>,
    ) -> Result<(), Invalid> {
        let Visit { parent, place, edge } = visit;
        let children = place.check(node)?;
        let below = |(child, place), edge| (child, Visit { parent: Some(node.hash()), place, edge });
        let (hash, before) = (node.hash(), self.wanted.len());
        self.has_root = true;
        // ⚠ This node of the base was only in our memory, so the base's content may not be durable either.
        if let Some(base) = self.base.as_mut().filter(|base| !stored && node.serial() <= base.serial) {
            *base = Base { serial: node.serial().saturating_sub(1) };
        }
        if !stored || self.base.is_none_or(|base| node.serial() > base.serial) {
            self.wanted.extend(children.into_iter().map(|child| below(child, None)));
            if let Some(refill) = refill {
                // A version's date does not show that the base had it, since a ring's time can fall (rule H5).
                refill.add(contents_of(node));
            }
        } else {
            let mut children = children.into_iter().filter(|(_, place)| !place.begins_a_section());
            match (children.next(), children.next_back()) {
                (Some(first), Some(last)) => {
                    self.wanted.extend((edge != Some(Edge::Last)).then(|| below(first, Some(Edge::First))));
                    self.wanted.extend((edge != Some(Edge::First)).then(|| below(last, Some(Edge::Last))));
                }
                (only, _) => self.wanted.extend(only.map(|only| below(only, edge))),
            }
        }
        let bytes = (!stored).then(|| node.bytes().clone());
        self.open.insert(hash, Open { bytes, parent, unfinished: self.wanted.len() - before });
        self.close_upward(hash);
        Ok(())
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
