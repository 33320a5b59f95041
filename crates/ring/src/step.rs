//! What a seat has at hand while it handles one input: the time, the server, and the way out.

use std::time::Duration;

use keel_machine::flow::{BanList, LIAR_BAN};
use keel_machine::{Action, Context, Instant, Link, Notice, Now, Peer, Prefetcher, RareEvent, Write};
use keel_proof::{Hash, Invalid, OfferedKey, RingId, ServerId, encode};
use keel_wire::reply::Reply;
use keel_wire::ring::Echo;
use keel_wire::{Message, Tag};

use crate::fences::Fences;
use crate::keyring::Keyring;
use crate::pace::Pace;
use crate::pacemaker::{MeasuredDelay, Throughput};
use crate::pool::pacer::Pacer;
use crate::record::{Record, SeatRecord};
use crate::sealer::Sealer;
use crate::seat::{OFFLOAD_WEIGHT, Prefetching};

/// The delay to a server that our directory does not list yet.
const UNKNOWN_DELAY: Duration = Duration::from_millis(60);

pub(crate) struct Step<'a> {
    pub now: Now,
    pub context: &'a Context,
    pub sealer: &'a mut Sealer,
    pub fences: &'a mut Fences,
    pub delay: &'a MeasuredDelay,
    pub throughput: &'a mut Throughput,
    pub liars: &'a mut BanList,
    pub pace: &'a mut Pace,
    pub prefetcher: &'a mut Prefetcher<Prefetching>,
    pub offload_weight: usize,
    pub pacer: &'a mut Pacer,
    pub out: &'a mut Vec<Action>,
}

/// What all of a server's seats share.
pub(crate) struct Shared {
    pub context: Context,
    pub sealer: Sealer,
    fences: Fences,
    pub delay: MeasuredDelay,
    throughput: Throughput,
    liars: BanList,
    pub pace: Pace,
    pub prefetcher: Prefetcher<Prefetching>,
    pub offload_weight: usize,
    pacer: Pacer,
}

impl Shared {
    pub fn new(context: Context, sealer: Sealer, fences: Fences) -> Self {
        Self {
            context,
            sealer,
            fences,
            delay: MeasuredDelay::default(),
            throughput: Throughput::default(),
            liars: BanList::default(),
            pace: Pace::default(),
            prefetcher: Prefetcher::default(),
            offload_weight: OFFLOAD_WEIGHT,
            pacer: Pacer::default(),
        }
    }

    pub fn step<'a>(&'a mut self, now: Now, out: &'a mut Vec<Action>) -> Step<'a> {
        Step {
            now,
            context: &self.context,
            sealer: &mut self.sealer,
            fences: &mut self.fences,
            delay: &self.delay,
            throughput: &mut self.throughput,
            liars: &mut self.liars,
            pace: &mut self.pace,
            prefetcher: &mut self.prefetcher,
            offload_weight: self.offload_weight,
            pacer: &mut self.pacer,
            out,
        }
    }

    pub fn time_echo(&mut self, now: Instant, from: ServerId, echo: Echo) {
        if let Some(delay) = delay_to(&self.context, from) {
            self.delay.hear(now, from, echo, delay * 2);
        }
    }

    /// Notes how late a vote is that was pledged then, and should be sealed by now.
    pub fn time_seal(&mut self, now: Instant, pledged: Instant) {
        self.delay.lag(now, now.since(pledged + (self.context.sign_time + self.context.sync_time) * 2));
    }
}

impl Step<'_> {
    pub fn instant(&self) -> Instant {
        self.now.instant
    }

    /// The configured delay to another server, one way.
    pub fn delay_to(&self, server: ServerId) -> Duration {
        delay_to(self.context, server).unwrap_or(UNKNOWN_DELAY)
    }

    pub fn log(&mut self, ring: RingId, record: SeatRecord) {
        self.out.push(Action::Write(Write::Record(encode(&Record::Seat(ring, record)).into())));
    }

    pub fn log_key(&mut self) {
        self.out.push(Action::Write(Write::Record(encode(&Record::Key(self.sealer.keys.seeds())).into())));
    }

    pub fn log_fences(&mut self) {
        if !self.fences.is_empty() {
            self.out.push(Action::Write(Write::Record(encode(&Record::Fences(self.fences.clone())).into())));
        }
    }

    /// Logs the keys that we have now, and has all earlier ones removed from the disk by the next checkpoints.
    pub fn erase_old_keys(&mut self) {
        self.out.push(Action::Write(Write::Shred));
        self.log_key();
    }

    /// Changes the keyring. No new key is offered to a ring until this record is synced.
    pub fn change_keys(&mut self, change: impl FnOnce(&mut Keyring, Hash)) {
        change(&mut self.sealer.keys, self.context.entropy);
        self.sealer.keys.drop_unused();
        self.sealer.drop_pledges_of_erased_keys();
        self.erase_old_keys();
        self.sealer.sync_key();
    }

    /// The key that we would bring to a later epoch of this ring.
    pub fn offer(&self, ring: RingId) -> OfferedKey {
        OfferedKey::new(self.sealer.keys.offer(ring), self.context.identity.public())
    }

    pub fn reply(&mut self, link: Link, tag: Tag, reply: Reply) {
        self.out.push(Action::Send(Peer::Client(link), Message::Reply(tag, reply)));
    }

    pub fn rare(&mut self, ring: RingId, what: RareEvent) {
        self.out.push(Action::Notice(Notice::Rare(ring, what)));
    }

    pub fn blame(&mut self, peer: Peer, why: Invalid) {
        if let Peer::Server(server) = peer {
            self.liars.ban(self.now.instant, server, LIAR_BAN);
        }
        self.out.push(Action::Notice(Notice::Misbehaved { peer, why }));
    }
}

/// The configured delay from this server to another, one way.
fn delay_to(Context { me, directory, .. }: &Context, other: ServerId) -> Option<Duration> {
    let site = |server| directory.servers.get(server).map(|server| server.site);
    Some(directory.delay(site(me)?, site(&other)?))
}
