//! The context in which a replica handles one input: the time, the state that all rings share, and the list of
//! actions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::flow::{BanList, LIAR_BAN};
use keel_machine::{
    Action, Context, Instant, Link, Notice, Now, Peer, Prefetcher, Provenance, RareEvent, Tick, Write,
};
use keel_proof::{Hash, Invalid, OfferedKey, RingId, ServerId, encode};
use keel_wire::consensus::{Pulse, ToConsensus, ToMember};
use keel_wire::reads::ToReads;
use keel_wire::reply::{CarriedVote, Reply};
use keel_wire::{Message, Tag};

use crate::blocks::orphans::ORPHAN_BYTES;
use crate::fences::Fences;
use crate::pacemaker::{MeasuredDelay, Throughput, Vitals};
use crate::rate::FairRate;
use crate::replica::disk_room::UnstoredNodes;
use crate::signer::batch_signer::BatchSigner;
use crate::signer::keyring::Keyring;
use crate::wal::record::{Record, ReplicaRecord};

/// The delay to a server that our directory does not list yet.
const UNKNOWN_DELAY: Duration = Duration::from_millis(60);

/// The weight from which a block goes to a worker, which is about half a millisecond of execution. For less, waking
/// two threads would cost more than it saves. A busy server [keeps more](keel_machine::Tick::patience).
pub const OFFLOAD_WEIGHT: usize = 32 * ENTRY_WEIGHT;

/// Work that waits for a prefetch.
pub(crate) enum Prefetching {
    /// With the time when it came.
    Message(Peer, Box<ToConsensus>, Instant),
    Orphan(RingId, Hash),
    /// The answer to a `FetchRange`, which a lookup reads from the disk.
    Range {
        ring: RingId,
        to: ServerId,
        answer: Arc<OnceLock<ToMember>>,
    },
    /// Nothing waits for upkeep.
    Upkeep,
}

/// A borrowed view of [`Shared`], with the time and the actions.
pub(crate) struct Ctx<'a> {
    pub now: Now,
    pub context: &'a Context,
    pub batch_signer: &'a mut BatchSigner,
    pub fences: &'a mut Fences,
    pub delay: &'a mut MeasuredDelay,
    pub throughput: &'a mut Throughput,
    pub vitals: &'a mut Vitals,
    pub liars: &'a mut BanList,
    pub suspects: &'a mut BanList,
    pub tick: Tick,
    pub rate: &'a mut FairRate,
    pub prefetcher: &'a mut Prefetcher<Prefetching>,
    pub offload_weight: usize,
    pub orphan_bytes: usize,
    pub pool_bytes: Option<usize>,
    pub unvouched: &'a mut BTreeMap<ServerId, usize>,
    pub waits_for_checkpoint: &'a mut bool,
    /// Whether a replay must wait for the checkpoint that is being stored.
    pub checkpoint_is_overdue: &'a mut bool,
    pub unstored: &'a mut UnstoredNodes,
    pub provenance: Provenance,
    pub unchecked: &'a mut BTreeSet<RingId>,
    pub out: &'a mut Vec<Action>,
}

/// What all of a server's replicas share.
pub(crate) struct Shared {
    pub context: Context,
    pub batch_signer: BatchSigner,
    fences: Fences,
    pub delay: MeasuredDelay,
    throughput: Throughput,
    pub vitals: Vitals,
    /// The servers that were lately caught lying, in any ring.
    liars: BanList,
    /// The servers that we have lately complained of as leaders, in any ring.
    suspects: BanList,
    /// As the driver last told us.
    pub tick: Tick,
    pub rate: FairRate,
    pub prefetcher: Prefetcher<Prefetching>,
    pub offload_weight: usize,
    pub orphan_bytes: usize,
    pub pool_bytes: Option<usize>,
    /// For each leader, the weight of the candidates that we executed on its word alone. It rises with each such
    /// block, and is counted afresh whenever the timers run.
    unvouched: BTreeMap<ServerId, usize>,
    /// Whether no update may be executed until the checkpoint that is being stored is done (rule X5).
    waits_for_checkpoint: bool,
    checkpoint_is_overdue: bool,
    unstored: UnstoredNodes,
    provenance: Provenance,
    /// The rings whose answers to our SYNC may yet show that the log is old. We resume in no ring while there are any
    /// (rule R2).
    pub unchecked: BTreeSet<RingId>,
}

impl Shared {
    pub fn new(context: Context, batch_signer: BatchSigner, fences: Fences, provenance: Provenance) -> Self {
        Self {
            context,
            batch_signer,
            fences,
            delay: MeasuredDelay::default(),
            throughput: Throughput::default(),
            vitals: Vitals::default(),
            liars: BanList::default(),
            suspects: BanList::default(),
            tick: Tick::default(),
            rate: FairRate::default(),
            prefetcher: Prefetcher::default(),
            offload_weight: OFFLOAD_WEIGHT,
            orphan_bytes: ORPHAN_BYTES,
            pool_bytes: None,
            unvouched: BTreeMap::new(),
            waits_for_checkpoint: false,
            checkpoint_is_overdue: false,
            unstored: UnstoredNodes::default(),
            provenance,
            unchecked: BTreeSet::new(),
        }
    }

    pub fn ctx<'a>(&'a mut self, now: Now, out: &'a mut Vec<Action>) -> Ctx<'a> {
        Ctx {
            now,
            context: &self.context,
            batch_signer: &mut self.batch_signer,
            fences: &mut self.fences,
            delay: &mut self.delay,
            throughput: &mut self.throughput,
            vitals: &mut self.vitals,
            liars: &mut self.liars,
            suspects: &mut self.suspects,
            tick: self.tick,
            rate: &mut self.rate,
            prefetcher: &mut self.prefetcher,
            offload_weight: self.offload_weight.saturating_mul(self.tick.patience()),
            orphan_bytes: self.orphan_bytes,
            pool_bytes: self.pool_bytes,
            unvouched: &mut self.unvouched,
            waits_for_checkpoint: &mut self.waits_for_checkpoint,
            checkpoint_is_overdue: &mut self.checkpoint_is_overdue,
            unstored: &mut self.unstored,
            provenance: self.provenance,
            unchecked: &mut self.unchecked,
            out,
        }
    }

    /// Notes what a server's heartbeat says of it, and measures the round trip.
    pub fn on_pulse(&mut self, now: Instant, from: ServerId, pulse: Pulse) {
        self.vitals.on_pulse(from, pulse);
        if let Some(delay) = delay_to(&self.context, from) {
            self.delay.hear(now, from, pulse, delay * 2);
        }
    }

    /// Measures our own lag from a signature that has just arrived, and that was asked for at `requested`. Two
    /// syncs and two signatures are expected, since each may wait for one that is under way.
    pub fn time_signature(&mut self, now: Instant, requested: Instant) {
        let lateness = now.since(requested + (self.context.sign_time + self.context.sync_time) * 2);
        self.delay.lag(now, lateness);
    }
}

impl Ctx<'_> {
    pub fn instant(&self) -> Instant {
        self.now.instant
    }

    /// Whether our loop is so full that our own work makes us late. Another leader's would be as full, so that is no reason
    /// to lose the lead (rules L11 and L12). A loop that is short of a core looks full too, and has no such excuse.
    pub fn is_overloaded(&self) -> bool {
        self.tick.busy_percent >= 80 && !self.tick.is_starved
    }

    /// The configured delay to another server, one way.
    pub fn delay_to(&self, server: ServerId) -> Duration {
        delay_to(self.context, server).unwrap_or(UNKNOWN_DELAY)
    }

    pub fn log(&mut self, ring: RingId, record: ReplicaRecord) {
        self.out.push(Action::Write(Write::Record(encode(&Record::Replica(ring, record)).into())));
    }

    pub fn log_key(&mut self) {
        self.out
            .push(Action::Write(Write::Record(encode(&Record::Key(self.batch_signer.keys.seeds())).into())));
    }

    pub fn log_fences(&mut self) {
        if !self.fences.is_empty() {
            self.out.push(Action::Write(Write::Record(encode(&Record::Fences(self.fences.clone())).into())));
        }
    }

    /// Logs the keys that we have now, and has every earlier key erased from the disk by the next checkpoints.
    pub fn erase_old_keys(&mut self) {
        self.out.push(Action::Write(Write::Shred));
        self.log_key();
    }

    /// Changes the keyring, and logs the change. No new key is offered to a ring until that record is synced.
    pub fn change_keys(&mut self, change: impl FnOnce(&mut Keyring, Hash)) {
        change(&mut self.batch_signer.keys, self.context.entropy);
        self.batch_signer.keys.drop_unused();
        self.batch_signer.drop_statements_of_erased_keys();
        self.erase_old_keys();
        self.batch_signer.sync_key();
    }

    /// The key that we would bring to a later epoch of this ring, with proof that we hold it.
    pub fn offer(&self, ring: RingId) -> OfferedKey {
        OfferedKey::new(self.batch_signer.keys.offer(ring), self.context.identity.public())
    }

    pub fn reply(&mut self, link: Link, tag: Tag, reply: Reply) {
        match (link.courier(), reply) {
            (None, reply) => self.out.push(Action::Send(Peer::Client(link), Message::Reply(tag, reply))),
            (Some(courier), Reply::Vote { view, header, batch_signature, proof }) => {
                let vote = CarriedVote { voter: self.context.me, view, header, batch_signature, proof };
                self.out
                    .push(Action::Send(Peer::Server(courier), Message::Reads(ToReads::Carried(tag, vote))));
            }
            (Some(_), _) => {}
        }
    }

    pub fn rare(&mut self, ring: RingId, what: RareEvent) {
        self.out.push(Action::Notice(Notice::Rare(ring, what)));
    }

    /// Reports a peer that sent something invalid. A server is also remembered as a liar for a while.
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
