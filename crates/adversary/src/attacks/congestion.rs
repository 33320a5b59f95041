//! Leaders that use the excuse of a full link.
//!
//! Both say that they are busy and that their link is full, and both fill their blocks with requests of their own, so
//! that the members find them working hard. The imitator then delays its rings as a searching
//! [`SlowLeader`] does. The other sends its accomplices junk as fast as its link will take it.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Link, Peer};
use keel_proof::{Batch, Blob, Block, Condition, Entry, Op, Request, RingId, View};
use keel_wire::consensus::{FullBlock, Intent, ReplyTo, ToConsensus, ToMember, Update};
use keel_wire::{Message, Tag};

use super::slow_leader::SlowLeader;
use crate::scene::{Scene, Tactic};

const SPACING: Duration = Duration::from_millis(10);

/// In each spacing: 1,200 requests a second, which is a fifth more than working hard takes.
const REQUESTS: u64 = 12;

/// In each spacing: 1.7 Gbit/s.
const JUNK_BYTES: usize = 2 * 1024 * 1024;

/// The connection that its own requests seem to come from.
const OWN_LINK: u64 = u64::MAX;

pub(super) struct Congestion {
    slow: SlowLeader,
    /// `None` for the imitator.
    junk: Option<Blob>,
    next: Option<Instant>,
    nonce: u64,
}

impl Tactic for Congestion {
    fn incoming(&mut self, scene: &mut Scene, from: Peer, message: Message) -> Option<Message> {
        self.slow.incoming(scene, from, message)
    }

    fn outgoing(&mut self, scene: &mut Scene, to: Peer, mut message: Message) -> Option<Message> {
        if matches!(to, Peer::Client(link) if link.number == OWN_LINK) {
            return None;
        }
        if let Message::Consensus(ToConsensus::Heartbeat(rings, _)) = &mut message {
            for progress in rings.iter_mut().filter(|progress| scene.insider.leads(progress.ring)) {
                (progress.busy, progress.link_is_full) = (true, true);
            }
        }
        self.slow.outgoing(scene, to, message)
    }

    fn release(&mut self, scene: &mut Scene, everything: bool) {
        self.slow.release(scene, everything);
        let now = scene.now.instant;
        // Members measure a leader's work over all its rings, so one ring is enough.
        let Some(ring) = scene.insider.rings_led().last().filter(|_| !everything) else {
            self.next = None;
            return;
        };
        let due = self.next.unwrap_or(now);
        if due <= now {
            self.next = Some((due + SPACING).max(now));
            (0..REQUESTS).for_each(|_| _ = self.submit_own_request(scene, ring));
            self.send_junk(scene, ring);
            scene.acted();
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

    /// The request is refused, since a server may not write, but it takes its place in a block.
    fn submit_own_request(&mut self, scene: &mut Scene, ring: RingId) -> Option<()> {
        let (context, committee) = (&scene.insider.context, scene.insider.committee(ring)?);
        self.nonce += 1;
        let request = Request {
            cluster: context.directory.cluster,
            author: context.identity.public(),
            expires: scene.now.time + Duration::from_secs(30),
            nonce: self.nonce,
            key: committee.range.start.clone(),
            op: Op::Delete { condition: Condition::Always },
        };
        let from = Peer::Client(Link { number: OWN_LINK, key: request.author });
        let entry = Entry { signed: request.sign(&context.identity), receipts: Vec::new() };
        let (reply_to, update) = (
            ReplyTo { tag: Tag(0), ring, epoch: committee.epoch },
            Update { entry, content: Blob::default() },
        );
        let submit = ToConsensus::Submit { reply_to, update, intent: Intent::Order };
        scene.own.for_machine.push((from, Message::Consensus(submit)));
        Some(())
    }

    /// The junk looks like a block that nobody asked for. Without an accomplice, an honest member gets it.
    fn send_junk(&self, scene: &mut Scene, ring: RingId) -> Option<()> {
        let (junk, header) = (self.junk.clone()?, scene.insider.snapshot(ring)?.certificate.header.clone());
        let to = scene.accomplices(ring).into_iter().chain(scene.victims(ring)).next()?;
        let (hash, batch) = (header.hash(), Batch { view: View(0), entries: Vec::new() });
        let full_blocks = vec![FullBlock { block: Arc::new(Block { header, batch }), contents: vec![junk] }];
        scene.tell_member(to, ring, ToMember::Fetched { header: hash, full_blocks });
        Some(())
    }
}
