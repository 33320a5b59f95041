//! The source's side of a state transfer. It pins a state for each copier, and serves the copiers in rotation,
//! within the [budget](crate::budget).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Write};
use keel_proof::map::NodeSource;
use keel_proof::state::State;
use keel_proof::{Epoch, Hash, ServerId};
use keel_wire::reads::ToMirror;

use super::MOST_PATIENCE;
use super::descent::{self, NODES_A_FETCH};
use crate::budget::{TO_PRIMARIES, TO_SECONDARIES};
use crate::chain::Chain;
use crate::ctx::Ctx;

/// The most copiers. Primaries are served beyond this limit, so that secondaries cannot keep a member from catching
/// up.
const COPIERS: usize = 16;
const IDLE: Duration = Duration::from_secs(10);
/// A message is closed as soon as it reaches this size.
const MESSAGE_BYTES: usize = 256 << 10;
/// The bytes that each lookup is charged, however small the item is.
const LOOKUP_BYTES: usize = 256;

#[derive(Default)]
pub struct Supply {
    copiers: BTreeMap<ServerId, Copier>,
    served_last: ServerId,
}

#[derive(Default)]
struct Copier {
    pinned: Option<Pinned>,
    nodes: VecDeque<Hash>,
    until: Instant,
}

struct Pinned {
    state: State,
    /// Created on first use, since a member asks every source to pin a state and then uses only one.
    nodes: Option<Arc<dyn NodeSource>>,
}

impl Supply {
    fn copier(&mut self, ctx: &Ctx, server: ServerId) -> Option<&mut Copier> {
        if self.copiers.len() >= COPIERS
            && !self.copiers.contains_key(&server)
            && !ctx.topology.is_primary(server)
        {
            return None;
        }
        let copier = self.copiers.entry(server).or_default();
        copier.until = ctx.after(IDLE);
        Some(copier)
    }

    pub fn on_pin(&mut self, ctx: &mut Ctx, from: ServerId, epoch: Epoch, chain: &Chain) {
        let Some(copier) = self.copier(ctx, from) else { return };
        copier.pinned = Some(Pinned { state: chain.snapshot.state.clone(), nodes: None });
        copier.nodes.clear();
        ctx.send(from, ToMirror::Pinned(chain.tip(epoch)));
    }

    pub fn on_fetch_nodes(&mut self, ctx: &mut Ctx, from: ServerId, root: Hash, hashes: Vec<Hash>) {
        if ctx.topology.is_primary(from) {
            ctx.out.push(Action::Write(Write::HoldNodes(ctx.ring)));
        }
        let pins_it =
            |copier: &&mut Copier| copier.pinned.as_ref().is_some_and(|pinned| pinned.state.root() == root);
        match self.copier(ctx, from).filter(pins_it) {
            Some(copier) if copier.nodes.len() < descent::WINDOW => {
                // Our disk may take as long for the next request as the copier will wait.
                copier.until = copier.until.max(ctx.after(MOST_PATIENCE));
                copier.nodes.extend(hashes.iter().take(NODES_A_FETCH));
            }
            _ => ctx.send(from, ToMirror::Nodes { root, nodes: Vec::new() }),
        }
    }

    /// `opens` is when the budget next allows sending.
    pub fn deadline(&self, opens: Instant) -> Option<Instant> {
        self.copiers.values().map(|copier| if copier.waits() { opens } else { copier.until }).min()
    }

    /// Serves the next copier in rotation.
    pub fn poll(&mut self, ctx: &mut Ctx) {
        if self.copiers.is_empty() {
            return;
        }
        self.copiers.retain(|_, copier| !ctx.passed(copier.until));
        let waiting = self.copiers.iter_mut().filter(|(_, copier)| copier.waits());
        let next = waiting.min_by_key(|(server, _)| **server <= self.served_last);
        if let Some((&server, copier)) = next.filter(|_| ctx.shared.budget.is_open(ctx.now.instant)) {
            self.served_last = server;
            let bytes = copier.send_nodes(ctx, server);
            let rate = if ctx.topology.is_primary(server) { TO_PRIMARIES } else { TO_SECONDARIES };
            ctx.shared.budget.spend(ctx.now.instant, bytes as u64, rate);
        }
    }
}

impl Copier {
    fn waits(&self) -> bool {
        !self.nodes.is_empty()
    }

    fn send_nodes(&mut self, ctx: &mut Ctx, to: ServerId) -> usize {
        let Some(pinned) = self.pinned.as_mut().filter(|_| !self.nodes.is_empty()) else { return 0 };
        let source = pinned.nodes.get_or_insert_with(|| pinned.state.map().pin());
        let (mut nodes, mut bytes) = (Vec::new(), 0);
        while let Some(hash) = self.nodes.pop_front_if(|_| bytes < MESSAGE_BYTES) {
            bytes += LOOKUP_BYTES;
            // Our disk may have collected the node since the state was pinned.
            let Ok(node) = source.node(&hash) else {
                nodes.clear();
                self.nodes.clear();
                break;
            };
            bytes += node.bytes().len();
            nodes.push((hash, node.bytes().clone()));
        }
        ctx.send(to, ToMirror::Nodes { root: pinned.state.root(), nodes });
        bytes
    }
}
