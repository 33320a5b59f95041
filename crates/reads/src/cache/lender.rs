//! A parent's side of a fetch: it finds the nodes that a child lacks, on another thread.
//!
//! A child's state is one that we pushed a moment ago. Its newest nodes may have been replaced since, without ever being
//! stored. So while children fetch, the states that were pushed are kept for a while.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use keel_machine::{Instant, Lookup, Snapshot};
use keel_proof::map::{Address, Node};
use keel_proof::{Blob, Directory, Hash, ServerId};
use keel_wire::reads::{Fetch, Purpose, Wanted};

use crate::serve::chunk_right;
use crate::serve::lookup::look_up;
use crate::trails::on_a_trail;

/// The most nodes that one fetch may name.
pub const NODES_A_FETCH: usize = 1024;
/// An answer with named nodes ends at this size, and the child asks again for the rest.
const NAMED_BYTES: usize = 1 << 20;
/// A replay that lacks a node near the root has just begun. It gets the latest changes below that node too, up to this size,
/// which it would otherwise fetch one level at a time.
const RECENT_BYTES: usize = 512 << 10;
const NEAR_THE_ROOT: usize = 2;
/// No honest lookup visits this much.
const VISITED_BYTES: usize = keel_wire::FRAME_BYTES / 4 * 3;

/// How long after a fetch, or a sign of one to come, pushed states are kept.
const IN_DEMAND_FOR: Duration = Duration::from_secs(30);
const PUSHED_KEPT: Duration = Duration::from_secs(1);
/// This many pushed states are kept in any case.
const LEAST_PUSHED: usize = 2;
/// A replay or a fill takes many fetches. Its state is kept for this long after each.
const PINNED_FOR: Duration = Duration::from_secs(3);
const MOST_PINNED: usize = 16;

#[derive(Default)]
pub struct Lender {
    in_demand_until: Instant,
    /// Oldest first, each with the time of its push.
    pushed: VecDeque<(Instant, Snapshot)>,
    /// Each with the time of its last use, the earliest first.
    pinned: VecDeque<(Instant, Snapshot)>,
}

/// What our own parent has sent for a child's fetch.
pub enum Offer {
    Unasked,
    Of(Vec<Blob>),
}

/// A child's fetch, while another thread works on it.
pub struct Loan {
    pub child: ServerId,
    pub fetch: Box<Fetch>,
    /// Whether our own parent has been asked.
    pub is_relayed: bool,
    found: Arc<Mutex<Found>>,
}

#[derive(Default)]
pub struct Found {
    pub nodes: Vec<Blob>,
    /// Those that came from the offer.
    pub used: Vec<(Hash, Blob)>,
    pub is_short: bool,
}

impl Lender {
    pub fn expect_fetches(&mut self, now: Instant) {
        self.in_demand_until = now + IN_DEMAND_FOR;
    }

    pub fn on_pushed(&mut self, now: Instant, snapshot: &Snapshot) {
        self.pushed.pop_back_if(|(_, last)| last.state.root() == snapshot.state.root());
        self.pushed.push_back((now, snapshot.clone()));
        self.expire(now);
    }

    pub fn expire(&mut self, now: Instant) {
        let kept = if now < self.in_demand_until { PUSHED_KEPT } else { Duration::ZERO };
        while self.pushed.len() > LEAST_PUSHED && now.since(self.pushed[0].0) >= kept {
            self.pushed.pop_front();
        }
        while self.pinned.pop_front_if(|(used, _)| now.since(*used) >= PINNED_FOR).is_some() {}
    }

    /// The state that a fetch names, if we still have it.
    fn named(&mut self, now: Instant, fetch: &Fetch) -> Option<Snapshot> {
        let mut kept = self.pushed.iter().rev().chain(&self.pinned).map(|(_, snapshot)| snapshot);
        let named = kept.find(|snapshot| snapshot.state.root() == fetch.root)?.clone();
        if matches!(fetch.wanted, Wanted::Nodes(_)) {
            self.pinned.retain(|(_, pinned)| pinned.state.root() != fetch.root);
            if self.pinned.len() >= MOST_PINNED {
                self.pinned.pop_front();
            }
            self.pinned.push_back((now, named.clone()));
        }
        Some(named)
    }

    /// The loan, and the work for the other thread. Other states stand in for one that is gone, since most nodes are the same.
    pub fn lend(
        &mut self,
        now: Instant,
        directory: &Arc<Directory>,
        newest: &Snapshot,
        (child, fetch): (ServerId, Box<Fetch>),
        offer: Offer,
    ) -> (Loan, Lookup) {
        self.expect_fetches(now);
        let mut states = Vec::from_iter(self.named(now, &fetch));
        states.push(newest.clone());
        states.extend(self.pinned.iter().rev().take(2).map(|(_, pinned)| pinned.clone()));
        let (directory, asked) = (Arc::clone(directory), fetch.clone());
        let loan = Loan { child, fetch, is_relayed: matches!(offer, Offer::Of(_)), found: Arc::default() };
        let offered = match offer {
            Offer::Unasked => Vec::new(),
            Offer::Of(nodes) => nodes,
        };
        let found = Arc::clone(&loan.found);
        let lookup = Lookup::new(move |_| {
            let result = find(&directory, &states, &asked, offered.clone());
            *found.lock().unwrap_or_else(PoisonError::into_inner) = result;
        });
        (loan, lookup)
    }
}

impl Loan {
    pub fn take(&self) -> Found {
        std::mem::take(&mut self.found.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

fn find(directory: &Directory, states: &[Snapshot], fetch: &Fetch, offered: Vec<Blob>) -> Found {
    let wanted = &fetch.wanted;
    if let Wanted::Nodes(addresses) = wanted {
        let mut found = find_named(states, addresses, offered);
        if fetch.purpose == Purpose::Read {
            found.nodes.extend(recent_below(&states[0], addresses));
        }
        return found;
    }
    let (snapshot, trail) = on_a_trail(&states[0], offered);
    match wanted {
        Wanted::ForRead(read) => _ = look_up(directory, (&snapshot, None), read, |_| None),
        Wanted::ForChunk(chunk, user, place) => {
            _ = chunk_right::look_up(&snapshot.state, *chunk, *user, place.as_deref(), |_| None)
        }
        Wanted::Nodes(_) => {}
    }
    let mut nodes = trail.visited();
    if nodes.iter().map(|node| node.len()).sum::<usize>() > VISITED_BYTES {
        nodes.clear();
    }
    Found { nodes, used: trail.take_used(), is_short: !trail.lacking().is_empty() }
}

fn find_named(states: &[Snapshot], addresses: &[Address], offered: Vec<Blob>) -> Found {
    let offered = offered.into_iter().filter_map(|bytes| Node::decode(bytes).ok());
    let mut offered = BTreeMap::from_iter(offered.map(|node| (node.hash(), node)));
    let (mut found, mut bytes) = (Found::default(), 0);
    for address in addresses.iter().take(NODES_A_FETCH) {
        let node = if let Some(held) = states.iter().find_map(|it| it.state.map().node_at(address)) {
            held.bytes().clone()
        } else if let Some(node) = offered.remove(&address.hash) {
            found.used.push((address.hash, node.copy().bytes().clone()));
            node.bytes().clone()
        } else {
            found.is_short = true;
            continue;
        };
        bytes += node.len();
        found.nodes.push(node);
        if bytes >= NAMED_BYTES {
            break;
        }
    }
    found
}

/// The unflushed branches below those of these that are near the root, parents first.
fn recent_below(snapshot: &Snapshot, addresses: &[Address]) -> Vec<Blob> {
    let high = addresses.iter().take(NODES_A_FETCH).filter(|address| address.path.len() < NEAR_THE_ROOT);
    let mut parents = VecDeque::from_iter(high.filter_map(|address| snapshot.state.map().node_at(address)));
    let (mut nodes, mut bytes) = (Vec::new(), 0);
    while let Some(parent) = parents.pop_front_if(|_| bytes < RECENT_BYTES) {
        for child in parent.unflushed_children().into_iter().filter(|it| it.children().next().is_some()) {
            bytes += child.bytes().len();
            nodes.push(child.bytes().clone());
            parents.push_back(child);
        }
    }
    nodes
}
