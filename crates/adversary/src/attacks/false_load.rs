//! Lies to automatic balancing, to start splits and moves and to have honest servers replaced.
//!
//! As a member of any ring, the attacker reports that the ring is huge and that it hears from no honest member. As
//! a member of the catalog, it reports that every ring is overloaded, that every honest primary is silent, and
//! that only its accomplices have room.

use std::time::Duration;

use keel_machine::{Instant, Part, Peer};
use keel_proof::balance::{Load, Measurement, Observation};
use keel_proof::{Entry, Epoch, Op, Request, RingId};
use keel_wire::Message;
use keel_wire::consensus::{ToMember, Update};
use keel_wire::reply::Reply;

use crate::ctx::{Behaviour, Ctx};

/// The attacker reports far more often than the honest balancer in the same server, so that the catalog records
/// the lie.
const SPACING: Duration = Duration::from_millis(100);
const REQUEST_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct FalseLoad {
    next_report: Instant,
}

impl Behaviour for FalseLoad {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, mut message: Message) -> Option<Message> {
        if let Message::Reply(_, Reply::Report(report)) = &mut message {
            for seat in &mut report.seats {
                seat.updates = u64::MAX;
                seat.unheard = ctx.victims(seat.ring);
                seat.inventory.iter_mut().for_each(|inventory| inventory.bytes = u64::MAX);
            }
            ctx.acted();
        }
        if ctx.observer.part == Part::Consensus && self.next_report <= ctx.now.instant {
            self.next_report = ctx.now.instant + SPACING;
            report_to_catalog(ctx);
        }
        Some(message)
    }
}

fn report_to_catalog(ctx: &mut Ctx) -> Option<()> {
    let (context, catalog) = (&ctx.observer.context, ctx.observer.committee(RingId::CATALOG)?);
    catalog.member(context.me).ok()?;
    let (directory, load) = (&context.directory, Load { updates_per_s: u32::MAX, bytes: u64::MAX });
    let founded = directory.rings.keys().map(|ring| (*ring, Epoch(0)));
    let epochs = founded.chain(directory.announcements.iter().map(|(ring, it)| (*ring, it.committee.epoch)));
    let primaries = || directory.primaries().map(|server| server.id);
    let observation = Observation {
        rings: epochs.map(|(ring, epoch)| (ring, Measurement { epoch, load })).collect(),
        free_bytes: primaries().filter(|it| ctx.colludes(*it)).map(|it| (it, u64::MAX)).collect(),
        silent: primaries().filter(|it| !ctx.colludes(*it)).collect(),
        long_histories: Default::default(),
    };
    let request = Request {
        cluster: directory.cluster,
        author: context.identity.public(),
        expires: ctx.now.time + REQUEST_LIFETIME,
        nonce: 0,
        key: catalog.range.start.clone(),
        op: Op::Observe(Box::new(observation)),
    };
    let entry = Entry { signed: request.sign(&context.identity), receipts: Vec::new() };
    let update = Update { entry, content: Default::default() };
    for member in ctx.victims(RingId::CATALOG) {
        ctx.tell_member(
            member,
            RingId::CATALOG,
            ToMember::Forward { update: update.clone(), guaranteed: true },
        );
    }
    ctx.acted();
    Some(())
}
