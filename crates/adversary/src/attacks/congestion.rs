//! Leaders that use a full link as an excuse for delay.
//!
//! Both attacks report that the leader is busy. Both fill their blocks with requests of
//! a user who colludes, so that the members measure a high load. `ImitateCongestion` then delays its rings as a searching
//! [`SlowLeader`] does. `FillOwnLink` sends its accomplices junk as fast as its link will take it.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Link, Peer};
use keel_proof::{Batch, Blob, Block, Condition, Entry, Key, Op, Request, RingId, VersionNumber, View};
use keel_wire::consensus::{FullBlock, Intent, ReplyTo, ToConsensus, ToMember, Update};
use keel_wire::{Message, Tag};

use super::slow_leader::SlowLeader;
use crate::ctx::{Behaviour, Ctx};

const SPACING: Duration = Duration::from_millis(10);

/// The requests in each [`SPACING`]: 1,200 a second, which is a fifth more than the members count as a high load.
const REQUESTS: u64 = 12;

/// The junk in each [`SPACING`]: 1.7 Gbit/s.
const JUNK_BYTES: usize = 2 * 1024 * 1024;

/// The connection that the leader's own requests seem to come from.
const OWN_LINK: u64 = u64::MAX;

pub(super) struct Congestion {
    slow: SlowLeader,
    /// The bytes that fill the link. `None` if the congestion is only imitated.
    junk: Option<Blob>,
    next: Option<Instant>,
    nonce: u64,
}

impl Behaviour for Congestion {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        self.slow.incoming(ctx, from, message)
    }

    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, mut message: Message) -> Option<Message> {
        if matches!(to, Peer::Client(link) if link.number == OWN_LINK) {
            return None;
        }
        if let Message::Consensus(ToConsensus::Heartbeat(rings, _)) = &mut message {
            for progress in rings.iter_mut().filter(|progress| ctx.observer.leads(progress.ring)) {
                progress.busy = true;
            }
        }
        self.slow.outgoing(ctx, to, message)
    }

    fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        self.slow.release(ctx, everything);
        let now = ctx.now.instant;
        // Members measure a leader's work over all its rings, so one ring is enough.
        let Some(ring) = ctx.observer.rings_led().last().filter(|_| !everything) else {
            self.next = None;
            return;
        };
        let due = self.next.unwrap_or(now);
        if due <= now {
            self.next = Some((due + SPACING).max(now));
            (0..REQUESTS).for_each(|_| _ = self.submit_own_request(ctx, ring));
            self.send_junk(ctx, ring);
            ctx.acted();
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.slow.deadline().into_iter().chain(self.next).min()
    }
}

impl Congestion {
    pub fn imitated() -> Self {
        Self { slow: SlowLeader::new(None), junk: None, next: None, nonce: 0 }
    }

    pub fn self_inflicted() -> Self {
        let (slow, junk) = (SlowLeader::new(Some(Duration::ZERO)), vec![0; JUNK_BYTES].into());
        Self { slow, junk: Some(junk), next: None, nonce: 0 }
    }

    /// The request is refused, since the file has no such version, but it counts as work, since its author may write.
    fn submit_own_request(&mut self, ctx: &mut Ctx, ring: RingId) -> Option<()> {
        let (context, committee) = (&ctx.observer.context, ctx.observer.committee(ring)?);
        let (project, writer) = ctx.campaign.writers.iter().find(|(id, _)| committee.range.meets(*id))?;
        self.nonce += 1;
        let request = Request {
            cluster: context.directory.cluster,
            author: writer.public(),
            expires: ctx.now.time + Duration::from_secs(30),
            nonce: self.nonce,
            key: Key::new(*project, "load").max(committee.range.start.clone()),
            op: Op::Delete { condition: Condition::Version(VersionNumber(u64::MAX)) },
        };
        let from = Peer::Client(Link { number: OWN_LINK, key: request.author });
        let entry = Entry { signed: request.sign(writer), receipts: Vec::new() };
        let (reply_to, update) = (
            ReplyTo { tag: Tag(0), ring, epoch: committee.epoch, mark: None },
            Update { entry, content: Default::default() },
        );
        let submit = ToConsensus::Submit {
            reply_to,
            update,
            intent: Intent::Order,
            patience_ms: u16::MAX,
            sent_ms: 0,
        };
        ctx.own.for_machine.push((from, Message::Consensus(submit)));
        Some(())
    }

    /// The junk looks like a block that nobody asked for. Without an accomplice, an honest member gets it.
    fn send_junk(&self, ctx: &mut Ctx, ring: RingId) -> Option<()> {
        let (junk, header) = (self.junk.clone()?, ctx.observer.snapshot(ring)?.certificate.header.clone());
        let to = ctx.accomplices(ring).into_iter().chain(ctx.victims(ring)).next()?;
        let (hash, batch) = (header.hash(), Batch { view: View(0), entries: Vec::new() });
        let full_blocks =
            vec![FullBlock { block: Arc::new(Block { header, batch }), contents: vec![junk.into()] }];
        ctx.tell_member(to, ring, ToMember::Fetched { header: hash, full_blocks });
        Some(())
    }
}
