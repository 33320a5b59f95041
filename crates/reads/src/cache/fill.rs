//! Fetches the newest nodes that a keeper lacks, after it has started or has skipped blocks. Reads do not wait for it.
//!
//! Those are the nodes that a member's old disk lacks, and so the ones that a recovery needs. No node is newer than its
//! parent, so a walk that always takes the children of the newest node comes to the latest changes first.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use keel_machine::{Instant, Lookup, Snapshot};
use keel_proof::map::{Address, Map, Node, NodeSource, Place};
use keel_proof::{Blob, Hash, ServerId};

use super::lender::NODES_A_FETCH;
use crate::budget::TO_SECONDARIES;
use crate::ctx::Ctx;
use crate::delays::Delays;

/// A walk ends after this much of the map, held or fetched. That is all of a ring with some 400,000 files.
const FILL_BYTES: usize = 256 << 20;
/// The most nodes that one step visits.
const NODES_A_STEP: usize = 2 * NODES_A_FETCH;
/// The most nodes that wait for a visit. The oldest are dropped.
const MOST_WANTED: usize = 1 << 16;

/// The pause after a walk that could not get a node. It doubles each time.
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(16);
/// The delay that a source is charged for a fetch that brought nothing.
const USELESS: Duration = Duration::from_secs(10);
const ROOM_EVERY: Duration = Duration::from_secs(1);

pub struct Fill {
    /// What tells this fill's steps and fetches from those of the fill before.
    pub number: u64,
    /// An earlier state whose latest changes we have. The walk need not go below its nodes.
    base: Option<Map>,
    rest: Duration,
    delays: Delays,
    /// Who was last asked, and when an answer with no delay would have come.
    asked: (ServerId, Instant),
    stage: Stage,
}

enum Stage {
    /// The next step is due then. It begins a walk of the newest state, unless one is under way.
    Resting(Instant, Option<Box<Walk>>),
    Walking(Arc<Mutex<Step>>),
    Fetching(Box<Walk>),
    Done,
}

struct Walk {
    map: Map,
    base: Option<Map>,
    /// The serial number of the base's root, once the first step has read it.
    base_serial: Option<u64>,
    /// Made by the first step, since that takes time.
    nodes: Option<Arc<dyn NodeSource>>,
    /// By the parent's serial number, and then by the order of their discovery.
    wanted: BTreeMap<(u64, u64), (Address, Place)>,
    discovered: u64,
    bytes: usize,
    offered: Vec<Blob>,
    /// Whether a node did not fit its place, which only stolen keys can certify.
    is_malformed: bool,
}

/// What the fill shares with the thread that reads the disk.
#[derive(Default)]
enum Step {
    Due(Box<Walk>),
    Taken(Walked),
    #[default]
    Over,
}

struct Walked {
    walk: Box<Walk>,
    used: Vec<(Hash, Blob)>,
    lacking: Vec<Address>,
    was_offer_useless: bool,
}

impl Fill {
    pub fn new(ctx: &mut Ctx, base: Option<&Snapshot>) -> Self {
        let base = base.map(|base| base.state.map().clone());
        ctx.shared.fills += 1;
        Self {
            number: ctx.shared.fills,
            base,
            rest: FIRST_REST,
            delays: Delays::default(),
            asked: Default::default(),
            stage: Stage::Resting(ctx.now.instant, None),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    pub fn deadline(&self) -> Option<Instant> {
        if let Stage::Resting(due, _) = self.stage { Some(due) } else { None }
    }

    /// Begins the next step, if that is due.
    pub fn poll(&mut self, ctx: &mut Ctx, newest: &Snapshot) {
        let Stage::Resting(due, walk) = &mut self.stage else { return };
        if !ctx.passed(*due) {
            return;
        }
        let disk = &ctx.topology.context.disk;
        let has_fetched = walk.as_ref().is_some_and(|walk| !walk.offered.is_empty());
        if has_fetched && (disk.nearly_full() || disk.is_stuck()) {
            *due = ctx.after(ROOM_EVERY);
            return;
        }
        let walk = walk.take().unwrap_or_else(|| Walk::new(newest.state.map(), self.base.clone()));
        let step = Arc::new(Mutex::new(Step::Due(walk)));
        let shared = Arc::clone(&step);
        let lookup = Lookup::new(move |_| {
            let mut step = shared.lock().unwrap_or_else(PoisonError::into_inner);
            if let Step::Due(walk) = std::mem::take(&mut *step) {
                *step = Step::Taken(walk.step());
            }
        });
        if ctx.shared.prefetches.fill(ctx.ring, self.number, lookup, ctx.out) {
            self.stage = Stage::Walking(step);
        } else {
            self.begin_again(ctx);
        }
    }

    /// Chooses the source of the next fetch: the parent, unless a member may be much quicker.
    pub fn choose_source(&mut self, ctx: &Ctx, parent: ServerId, members: Vec<ServerId>) -> ServerId {
        let source = self.delays.quick(&[vec![parent], members].concat())[0];
        self.asked = (source, ctx.after(ctx.topology.round_trip(source)));
        source
    }

    /// Returns the nodes to fetch next, with the root of their state.
    pub fn on_walked(&mut self, ctx: &mut Ctx) -> Option<(Hash, Vec<Address>)> {
        let Stage::Walking(step) = &self.stage else { return None };
        let step = std::mem::take(&mut *step.lock().unwrap_or_else(PoisonError::into_inner));
        let Step::Taken(Walked { walk, used, lacking, was_offer_useless }) = step else {
            self.begin_again(ctx);
            return None;
        };
        ctx.store_nodes(used);
        if was_offer_useless || walk.is_malformed {
            self.delays.note(self.asked.0, USELESS);
            self.begin_again(ctx);
            return None;
        }
        let root = walk.map.root();
        self.stage = if walk.wanted.is_empty() || walk.bytes >= FILL_BYTES {
            Stage::Done
        } else if lacking.is_empty() {
            Stage::Resting(ctx.now.instant, Some(walk))
        } else {
            Stage::Fetching(walk)
        };
        matches!(self.stage, Stage::Fetching(_)).then_some((root, lacking))
    }

    pub fn on_fetched(&mut self, ctx: &Ctx, nodes: Vec<Blob>) {
        let (source, due) = self.asked;
        self.delays.note(source, if nodes.is_empty() { USELESS } else { ctx.now.instant.since(due) });
        match std::mem::replace(&mut self.stage, Stage::Done) {
            Stage::Fetching(mut walk) if !nodes.is_empty() => {
                let bytes = nodes.iter().map(|node| node.len()).sum::<usize>();
                walk.offered = nodes;
                let pause = Duration::from_secs_f64(bytes as f64 / TO_SECONDARIES as f64);
                self.stage = Stage::Resting(ctx.after(pause), Some(walk));
            }
            _ => self.begin_again(ctx),
        }
    }

    /// The walk's state may be too old for the parent by now.
    fn begin_again(&mut self, ctx: &Ctx) {
        self.stage = Stage::Resting(ctx.after(self.rest), None);
        self.rest = (2 * self.rest).min(LONGEST_REST);
    }
}

impl Walk {
    fn new(map: &Map, base: Option<Map>) -> Box<Self> {
        let root = (Address { hash: map.root(), path: Vec::new() }, Place::default());
        Box::new(Self {
            map: map.clone(),
            base,
            base_serial: None,
            nodes: None,
            wanted: [((u64::MAX, 0), root)].into(),
            discovered: 0,
            bytes: 0,
            offered: Vec::new(),
            is_malformed: false,
        })
    }

    fn step(mut self: Box<Self>) -> Walked {
        let nodes = Arc::clone(self.nodes.get_or_insert_with(|| self.map.pin()));
        let (mut used, mut lacking) = (Vec::new(), Vec::new());
        if let Some(base) = self.base.take() {
            // ⚠ The walk takes all of the base for stored, and its checkpoint may have been left out.
            used.extend(base.unflushed().iter().map(|node| (node.hash(), node.bytes().clone())));
            let root = base.node_at(&Address { hash: base.root(), path: Vec::new() });
            self.base_serial = root.map(|root| root.serial());
        }
        let has_offer = !self.offered.is_empty();
        let offered = std::mem::take(&mut self.offered).into_iter().filter_map(|it| Node::decode(it).ok());
        let mut offered = BTreeMap::from_iter(offered.map(|node| (node.hash(), Arc::new(node.copy()))));
        let mut visits = 0;
        // The offered nodes come first, so that none is fetched twice.
        let mut first = Vec::new();
        if has_offer {
            first.extend(self.wanted.extract_if(.., |_, (address, _)| offered.contains_key(&address.hash)));
        }
        let was_offer_useless = has_offer && first.is_empty();
        while let Some((rank, (address, place))) = first.pop().or_else(|| self.next(visits, lacking.len())) {
            visits += 1;
            let fetched = offered.remove(&address.hash);
            used.extend(fetched.iter().map(|node| (address.hash, node.bytes().clone())));
            match fetched.or_else(|| nodes.node(&address.hash).ok()) {
                Some(node) => self.visit(&address, &place, &node),
                None => lacking.push((rank, (address, place))),
            }
        }
        let addresses = lacking.iter().map(|(_, (address, _))| address.clone()).collect();
        self.wanted.extend(lacking);
        Walked { walk: self, used, lacking: addresses, was_offer_useless }
    }

    fn next(&mut self, visits: usize, lacking: usize) -> Option<((u64, u64), (Address, Place))> {
        if visits >= NODES_A_STEP || lacking >= NODES_A_FETCH {
            return None;
        }
        self.wanted.pop_last()
    }

    fn visit(&mut self, address: &Address, place: &Place, node: &Node) {
        self.bytes += node.bytes().len();
        let Ok(children) = place.check(node) else {
            self.is_malformed = true;
            return;
        };
        if Some(node.serial()) <= self.base_serial {
            return;
        }
        for (index, (hash, place)) in children.into_iter().enumerate() {
            self.discovered += 1;
            self.wanted.insert((node.serial(), self.discovered), (address.child(index, hash), place));
        }
        while self.wanted.len() > MOST_WANTED {
            self.wanted.pop_first();
        }
    }
}
