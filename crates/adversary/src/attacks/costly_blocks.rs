//! A leader stops proposing, and keeps f members of each of its rings busy with blocks that are costly to refuse.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Peer};
use keel_proof::limits::BATCH_ENTRIES;
use keel_proof::{
    Batch, Block, Certificate, Entry, EpochChange, Header, Height, Op, QuorumCert, Request, RingId, View,
};
use keel_wire::Message;
use keel_wire::consensus::{FullBlock, ToMember};

use super::between_members;
use crate::scene::{Scene, Tactic};

const SPACING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct CostlyBlocks {
    plots: BTreeMap<RingId, Plot>,
    next: Instant,
}

struct Plot {
    view: View,
    /// The header of the last honest proposal. The members hold that block, and so execute any block that builds on it.
    parent: Header,
    /// The requests to fill blocks with. A member refuses each only after it has checked a quorum's signatures, and
    /// its cache of signatures cannot help.
    entries: Vec<Entry>,
    sent: u64,
}

impl Tactic for CostlyBlocks {
    fn outgoing(&mut self, scene: &mut Scene, _: Peer, message: Message) -> Option<Message> {
        let Some((ring, ToMember::Propose { view, full_block })) = between_members(&message) else {
            return Some(message);
        };
        let header = &full_block.block.header;
        match self.plots.get(&ring).filter(|plot| plot.view == *view) {
            Some(plot) if plot.parent != *header => return scene.swallow(),
            Some(_) => {}
            None => {
                let entries = forged_entries(scene, header).unwrap_or_default();
                self.plots.insert(ring, Plot { view: *view, parent: header.clone(), entries, sent: 0 });
            }
        }
        Some(message)
    }

    fn release(&mut self, scene: &mut Scene, everything: bool) {
        self.plots.retain(|ring, _| !everything && scene.insider.leads(*ring));
        if scene.now.instant < self.next {
            return;
        }
        self.next = scene.now.instant + SPACING;
        for (&ring, plot) in &mut self.plots {
            // A member looks at one proposal for each height.
            plot.sent += 1;
            let height = Height(plot.parent.height.0 + plot.sent);
            let header =
                Header { parent: plot.parent.hash(), height, time: scene.now.time, ..plot.parent.clone() };
            let block =
                Arc::new(Block { header, batch: Batch { view: plot.view, entries: plot.entries.clone() } });
            let faults = scene.insider.committee(ring).map_or(0, |committee| committee.faults());
            for victim in scene.victims(ring).into_iter().rev().take(faults) {
                let full_block = FullBlock { block: Arc::clone(&block), contents: Vec::new() };
                scene.tell_member(victim, ring, ToMember::Propose { view: plot.view, full_block });
                scene.acted();
            }
        }
    }

    fn deadline(&self) -> Option<Instant> {
        (!self.plots.is_empty()).then_some(self.next)
    }
}

/// Requests that each show a forged handover of the catalog.
fn forged_entries(scene: &mut Scene, parent: &Header) -> Option<Vec<Entry>> {
    let (context, genuine) = (&scene.insider.context, &scene.insider.snapshot(parent.ring)?.certificate);
    let catalog = context.directory.rings.get(&RingId::CATALOG)?;
    let mut votes = Vec::from_iter(
        catalog
            .servers()
            .zip(genuine.votes.iter().cycle().map(|(_, batch_signature)| batch_signature.clone())),
    );
    votes.sort_by_key(|(server, _)| *server);
    let header = Header {
        ring: catalog.ring,
        epoch: catalog.epoch,
        range: catalog.range.clone(),
        ..genuine.header.clone()
    };
    let certificate =
        Certificate(Arc::new(QuorumCert { phase: genuine.phase, view: genuine.view, header, votes }));
    let op =
        Op::FollowCatalog(vec![EpochChange::Handover { certificate, successors: Vec::new(), split: None }]);
    let (author, expires) = (context.identity.public(), scene.now.time + Duration::from_secs(100));
    let entry = |nonce| {
        let (cluster, key, op) = (parent.cluster, parent.range.start.clone(), op.clone());
        let request = Request { cluster, author, expires, nonce, key, op };
        Entry { signed: request.sign(&context.identity), receipts: Vec::new() }
    };
    Some((0..BATCH_ENTRIES as u64).map(entry).collect())
}
