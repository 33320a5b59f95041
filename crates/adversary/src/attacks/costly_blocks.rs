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

use super::messages::between_members;
use crate::ctx::{Behaviour, Ctx};

const SPACING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct CostlyBlocks {
    attacks: BTreeMap<RingId, RingAttack>,
    next: Instant,
}

/// The attack's state in one ring.
struct RingAttack {
    view: View,
    /// The header of the last honest proposal. The members hold that block, and so execute any block that builds on it.
    parent: Header,
    /// The requests to fill blocks with. A member refuses each only after it has checked a quorum's signatures, and
    /// its cache of signatures cannot help.
    entries: Vec<Entry>,
    sent: u64,
}

impl Behaviour for CostlyBlocks {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        let Some((ring, ToMember::Propose { view, full_block })) = between_members(&message) else {
            return Some(message);
        };
        let header = &full_block.block.header;
        match self.attacks.get(&ring).filter(|attack| attack.view == *view) {
            Some(attack) if attack.parent != *header => return ctx.drop_message(),
            Some(_) => {}
            None => {
                let entries = forged_entries(ctx, header).unwrap_or_default();
                self.attacks
                    .insert(ring, RingAttack { view: *view, parent: header.clone(), entries, sent: 0 });
            }
        }
        Some(message)
    }

    fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        self.attacks.retain(|ring, _| !everything && ctx.observer.leads(*ring));
        if ctx.now.instant < self.next {
            return;
        }
        self.next = ctx.now.instant + SPACING;
        for (&ring, attack) in &mut self.attacks {
            // A member looks at one proposal for each height.
            attack.sent += 1;
            let height = Height(attack.parent.height.0 + attack.sent);
            let header =
                Header { parent: attack.parent.hash(), height, time: ctx.now.time, ..attack.parent.clone() };
            let block = Arc::new(Block {
                header,
                batch: Batch { view: attack.view, entries: attack.entries.clone() },
            });
            let faults = ctx.observer.committee(ring).map_or(0, |committee| committee.faults());
            for victim in ctx.victims(ring).into_iter().rev().take(faults) {
                let full_block = FullBlock { block: Arc::clone(&block), contents: Vec::new() };
                ctx.tell_member(victim, ring, ToMember::Propose { view: attack.view, full_block });
                ctx.acted();
            }
        }
    }

    fn deadline(&self) -> Option<Instant> {
        (!self.attacks.is_empty()).then_some(self.next)
    }
}

/// Requests that each show a forged handover of the catalog.
fn forged_entries(ctx: &mut Ctx, parent: &Header) -> Option<Vec<Entry>> {
    let (context, genuine) = (&ctx.observer.context, &ctx.observer.snapshot(parent.ring)?.certificate);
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
        Op::FollowCatalog(vec![EpochChange::Handover { certificate, successors: Vec::new(), order: None }]);
    let (author, expires) = (context.identity.public(), ctx.now.time + Duration::from_secs(100));
    let entry = |nonce| {
        let (cluster, key, op) = (parent.cluster, parent.range.start.clone(), op.clone());
        let request = Request { cluster, author, expires, nonce, key, op };
        Entry { signed: request.sign(&context.identity), receipts: Vec::new() }
    };
    Some((0..BATCH_ENTRIES as u64).map(entry).collect())
}
