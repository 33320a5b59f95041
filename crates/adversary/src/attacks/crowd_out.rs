//! A leader that censors nearly everything, and tries to keep one honest member from complaining.
//!
//! It takes 2f+1 complaints to replace a leader, so one is enough. The leader orders only what that member
//! guarantees, and keeps that member's share full of its own refused requests. It also orders heavy requests of its
//! own, to pass for hard-working.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Peer};
use keel_proof::{Entry, Hash, Op, PublicKey, Request, RingId};
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember, Update};

use super::messages::{between_members, drop_complaint_about_accomplice};
use crate::ctx::{Behaviour, Ctx};

const SPACING: Duration = Duration::from_millis(5);

/// A change of this many rights weighs about as much as a member's least share.
const GRANTS_FOR_A_SHARE: u32 = 75;

/// A change of this many weighs 2 MB. One in each `WORK_SPACING` is more than hard work.
const GRANTS_FOR_WORK: u32 = 1900;
const WORK_SPACING: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct CrowdOut {
    next: Option<Instant>,
    next_work: Instant,
    nonce: u64,
    /// For each ring, the junk that is on offer, until the member has taken it.
    offers: BTreeMap<RingId, Update>,
}

impl Behaviour for CrowdOut {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        if let Message::Consensus(ToConsensus::Submit { reply_to, .. }) = &message
            && ctx.led_by_accomplice(reply_to.ring)
        {
            return ctx.drop_message();
        }
        match between_members(&message).filter(|(ring, _)| ctx.observer.leads(*ring)) {
            Some((ring, forward @ (ToMember::Forward { .. } | ToMember::Have(_)))) => {
                let is_appeased = ctx.victims(ring).first().is_some_and(|it| from == Peer::Server(*it));
                if is_appeased {
                    self.offers.remove(&ring);
                }
                let is_owed = is_appeased && matches!(forward, ToMember::Forward { guaranteed: true, .. });
                if is_owed { Some(message) } else { ctx.drop_message() }
            }
            _ => Some(message),
        }
    }

    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        drop_complaint_about_accomplice(ctx, message)
    }

    fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        let (now, rings) = (ctx.now.instant, Vec::from_iter(ctx.observer.rings_led()));
        if everything || rings.is_empty() {
            self.next = None;
        } else if self.next.is_none_or(|due| due <= now) {
            self.next = Some(now + SPACING);
            rings.iter().for_each(|ring| _ = self.fill_share(ctx, *ring));
            // Members measure a leader's work over all its rings, so one ring is enough.
            if self.next_work <= now {
                self.next_work = now + WORK_SPACING;
                self.work(ctx, rings[rings.len() - 1]);
            }
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.next
    }
}

impl CrowdOut {
    fn fill_share(&mut self, ctx: &mut Ctx, ring: RingId) -> Option<()> {
        let update = self.offers.remove(&ring).or_else(|| self.junk(ctx, ring, GRANTS_FOR_A_SHARE))?;
        self.offers.insert(ring, update.clone());
        ctx.tell_member(*ctx.victims(ring).first()?, ring, ToMember::Forward { update, guaranteed: false });
        Some(())
    }

    fn work(&mut self, ctx: &mut Ctx, ring: RingId) -> Option<()> {
        let message = ToMember::Forward { update: self.junk(ctx, ring, GRANTS_FOR_WORK)?, guaranteed: true };
        let forward = ToConsensus::Member { ring, epoch: ctx.observer.committee(ring)?.epoch, message };
        ctx.own.for_machine.push((Peer::Server(ctx.observer.me()), Message::Consensus(forward)));
        ctx.acted();
        Some(())
    }

    /// The request is refused, since a server owns no project.
    fn junk(&mut self, ctx: &Ctx, ring: RingId, grants: u32) -> Option<Update> {
        let identity = &ctx.observer.context.identity;
        self.nonce += 1;
        let grants = (0..grants).map(|nth| (PublicKey(Hash::of("grantee", &nth).0), None)).collect();
        let request = Request {
            cluster: ctx.observer.context.directory.cluster,
            author: identity.public(),
            expires: ctx.now.time + Duration::from_secs(30),
            nonce: self.nonce,
            key: ctx.observer.committee(ring)?.range.start.clone(),
            op: Op::Share { grants },
        };
        let entry = Entry { signed: request.sign(identity), receipts: Vec::new() };
        Some(Update { entry, content: Default::default() })
    }
}
