//! One server's replica in one ring.
//!
//! The replica connects [`crate::pbft`], the [`crate::pacemaker`], the blocks and the pool. `agree` carries out what the
//! first two return. All but PBFT's state outlives an epoch.

mod agree;
mod catch_up;
mod certify;
mod evidence;
mod execute;
mod fetch_ranges;
mod forward;
mod intake;
mod membership;
mod offload;
mod orders;
mod prefetch;
mod propose;
mod renewal;
mod restart;
mod split;

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_execution::{Executed, Rules};
use keel_machine::{Action, Instant, Peer, Snapshot, Ticket};
use keel_proof::{Claim, Committee, Epoch, EpochChain, Evidence, Hash, Invalid, RingId, ServerId, Verified};
use keel_wire::consensus::{Progress, ToConsensus, ToMember};
use keel_wire::{Message, Tag};

use self::catch_up::CatchUp;
use self::membership::Membership;
pub use self::offload::OFFLOAD_WEIGHT;
pub(crate) use self::offload::Output;
use self::offload::RunningJob;
pub(crate) use self::orders::{Opens, check_order};
pub(crate) use self::prefetch::Prefetching;
use self::propose::Proposer;
use self::restart::Restart;
pub(crate) use self::split::ChildStart;
use crate::blocks::BlockTree;
use crate::blocks::orphans::{Origin, Orphans};
use crate::ctx::Ctx;
use crate::pacemaker::Pacemaker;
use crate::pbft::Pbft;
use crate::pool::Pool;
use crate::pool::waiters::Waiters;

/// Messages kept from each member that entered the next epoch a moment before we did.
const EARLY_MESSAGES: usize = 16;
const EARLY_MESSAGE_BYTES: usize = 256 * 1024;

pub(crate) struct Replica {
    me: ServerId,
    epoch_chain: EpochChain,
    /// For the newest epoch that we know of.
    pbft: Pbft,
    pacemaker: Pacemaker,
    /// Set while we lead.
    lead: Option<Proposer>,
    chain: BlockTree,
    orphans: Orphans,
    job: Option<RunningJob>,
    pool: Pool,
    waiters: Waiters,
    catch_up: CatchUp,
    restart: Restart,
    /// Since this process started.
    has_voted: bool,
    membership: Membership,
    evidence: BTreeMap<ServerId, Verified<Evidence>>,
    next_relayed_votes: Instant,
    child_starts: Vec<ChildStart>,
    /// Messages of the next epoch.
    early: Vec<(ServerId, ToMember)>,
    /// The sync that covers our being fenced.
    fence_sync: Ticket,
}

impl Replica {
    pub fn new(ctx: &mut Ctx, epoch_chain: EpochChain, snapshot: Option<&Snapshot>) -> Self {
        let committee = Arc::clone(epoch_chain.committee());
        let genesis = genesis(ctx, &epoch_chain);
        let last_header = epoch_chain
            .since(Epoch(0))
            .last()
            .map_or(&genesis.header, |epoch_change| epoch_change.last_header());
        let mut replica = Self {
            me: ctx.context.me,
            pbft: Pbft::new(ctx.context.me, Arc::clone(&committee), last_header.into()),
            pacemaker: Pacemaker::new(ctx.instant(), ctx.context.me, committee),
            lead: None,
            chain: BlockTree::new(genesis),
            epoch_chain,
            orphans: Orphans::default(),
            job: None,
            pool: Pool::default(),
            waiters: Waiters::default(),
            catch_up: CatchUp::default(),
            restart: Restart::new(ctx),
            has_voted: false,
            membership: Membership::default(),
            evidence: BTreeMap::new(),
            next_relayed_votes: Instant::default(),
            child_starts: Vec::new(),
            early: Vec::new(),
            fence_sync: Ticket(0),
        };
        if let Some(snapshot) = snapshot {
            replica.chain.jump_to(snapshot);
        }
        replica.renew_key(ctx);
        replica.announce_child_rings(Epoch(0));
        replica
    }

    pub fn on_member(&mut self, ctx: &mut Ctx, from: ServerId, epoch: Epoch, message: ToMember) {
        if let Err(why) = self.dispatch(ctx, from, epoch, message) {
            ctx.blame(Peer::Server(from), why);
        }
    }

    fn dispatch(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        epoch: Epoch,
        message: ToMember,
    ) -> Result<(), Invalid> {
        let current = self.pbft.committee().epoch;
        match message {
            // These carry their own proof, or ask for it, so they cross epochs.
            ToMember::GetSyncInfo { nonce } => self.on_get_sync_info(ctx, from, epoch, nonce),
            ToMember::SyncInfo(sync_info) => self.on_sync_info(ctx, from, epoch, *sync_info)?,
            ToMember::Fetched { header, full_blocks } => self.on_fetched(ctx, from, header, full_blocks)?,
            ToMember::Fetch { header, above } => self.on_fetch(ctx, from, header, above),
            ToMember::Range { above, full_blocks, certificate } => {
                self.on_range(ctx, from, above, full_blocks, certificate)?
            }
            ToMember::FetchRange { above, up_to } => self.on_fetch_range(ctx, from, above, up_to),
            ToMember::Forward { update, guaranteed } if self.is_member() => {
                self.on_forward(ctx, from, update, guaranteed)
            }
            ToMember::Forward { .. } => {}
            message if epoch == current.next() && self.pbft.committee().member(from).is_ok() => {
                self.keep_for_next_epoch(from, message)
            }
            _ if epoch != current || self.pbft.committee().member(from).is_err() => {}
            ToMember::RelayedVotes(votes) => self.agree(ctx, |pbft, ctx| pbft.on_relayed_votes(ctx, votes)),
            ToMember::Have(requests) => self.on_have(ctx, from, requests),
            ToMember::Wanted(requests) => self.on_wanted(ctx, from, requests),
            ToMember::Evidence(evidence) => self.on_evidence(ctx, *evidence)?,
            ToMember::Propose { view, full_block } => {
                if self.agree(ctx, |pbft, ctx| pbft.on_proposal(ctx, from, view, &full_block.block))? {
                    self.receive(full_block.block.header.hash(), full_block, Origin::Proposed);
                }
            }
            ToMember::Vote(vote) => self.agree(ctx, |pbft, ctx| pbft.on_vote(ctx, from, vote)),
            ToMember::Complain(view) => {
                self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_complaint(ctx, from, view))
            }
            ToMember::ViewChange { signed, lock } => {
                let view = signed.view;
                self.agree(ctx, |pbft, ctx| pbft.on_view_change(ctx, from, signed, lock))?;
                // The new view's base may be a handover's certificate, and the next epoch has views of its own.
                if epoch == self.pbft.committee().epoch {
                    self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_member_entered(ctx, from, view));
                }
            }
            ToMember::NewView(new_view) => {
                if self.agree(ctx, |pbft, ctx| pbft.on_new_view(ctx, from, new_view))? {
                    self.fetch_base(ctx);
                }
            }
        }
        Ok(())
    }

    fn keep_for_next_epoch(&mut self, from: ServerId, message: ToMember) {
        let small = borsh::object_length(&message).is_ok_and(|bytes| bytes <= EARLY_MESSAGE_BYTES);
        if small && self.early.iter().filter(|(sender, _)| *sender == from).count() < EARLY_MESSAGES {
            self.early.push((from, message));
        }
    }

    /// Rule Q3. Tells a fresh read our lock, which is at or past every commit vote that we have cast.
    pub fn attest(&self, ctx: &mut Ctx, to: Peer, nonce: Hash) {
        self.vouch(
            ctx,
            Claim::Fresh { nonce, position: self.pbft.locked_at().unwrap_or_default() },
            to,
            Tag(0),
        );
    }

    pub fn vouch(&self, ctx: &mut Ctx, claim: Claim, to: Peer, tag: Tag) {
        if self.may_vote(ctx) {
            ctx.batch_signer.at_once(ctx.now.instant, self.pbft.committee().statement(claim), to, tag);
        }
    }

    pub fn poll(&mut self, ctx: &mut Ctx) {
        self.execute_ready(ctx);
        self.propose(ctx);
        self.release_held(ctx);
        self.announce_neglected(ctx);
        if self.pacemaker.next_look().is_some_and(|due| due <= ctx.instant()) {
            self.check_leader(ctx, false);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let at_once = self.has_blocks_to_execute().then(Instant::default);
        at_once.or_else(|| {
            self.next_proposal()
                .into_iter()
                .chain(self.pacemaker.next_look())
                .chain(self.pool.next_release())
                .min()
        })
    }

    fn has_blocks_to_execute(&self) -> bool {
        self.job.is_none() && self.orphans.any_ready()
    }

    /// `stalled` says that this server itself has just been unable to run.
    pub fn tick(&mut self, ctx: &mut Ctx, stalled: bool) {
        self.tick_restart(ctx);
        self.tick_membership(ctx);
        self.tick_catch_up(ctx);
        self.tick_intake(ctx);
        self.tick_evidence(ctx);
        if self.may_vote(ctx) {
            self.tick_renewal(ctx);
        }
        self.agree(ctx, |pbft, ctx| pbft.continue_view_change(ctx));
        self.check_leader(ctx, stalled);
    }

    pub fn progress(&self, ctx: &Ctx) -> Progress {
        Progress {
            ring: self.ring(),
            epoch: self.pbft.committee().epoch,
            view: self.pbft.view(),
            certified: self.chain.height(),
            fit: self.may_vote(ctx) && !self.catch_up.is_copying() && !self.membership.stopping,
            busy: self.is_busy(ctx.instant()),
            link_is_full: ctx.pacer.limit(ctx.instant()).is_some(),
            delay_ms: ctx.delay.on_a_save(ctx.instant(), self.pbft.committee()).as_millis() as u16,
            stocked: self.membership.inventory.filter(|found| found.lacking == 0).map(|found| found.epoch),
        }
    }

    pub fn ring(&self) -> RingId {
        self.pbft.committee().ring
    }

    pub fn is_member(&self) -> bool {
        self.pbft.committee().member(self.me).is_ok()
    }

    pub fn others(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.pbft.committee().servers().filter(|server| *server != self.me)
    }

    /// Who gets our heartbeats: the other members, and servers that have lately asked where the ring stands.
    pub fn audience(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.others().chain(
            self.pacemaker.peers().guests(now).filter(|guest| self.pbft.committee().member(*guest).is_err()),
        )
    }

    /// The final state, unless there is none yet or it is damaged.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let certificate = self.chain.certificate().filter(|_| !self.catch_up.is_damaged())?.clone();
        Some(Snapshot {
            epoch_chain: self.epoch_chain.clone(),
            certificate,
            state: self.chain.last().state.clone(),
        })
    }

    fn rules(&self, ctx: &Ctx) -> Rules {
        rules(ctx, self.pbft.committee())
    }

    fn envelope(&self, message: ToMember) -> Message {
        Message::Consensus(ToConsensus::Member {
            ring: self.ring(),
            epoch: self.pbft.committee().epoch,
            message,
        })
    }

    fn send(&self, ctx: &mut Ctx, to: ServerId, message: ToMember) {
        ctx.out.push(Action::Send(Peer::Server(to), self.envelope(message)));
    }

    fn broadcast(&self, ctx: &mut Ctx, message: ToMember) {
        ctx.out.push(Action::Broadcast(self.others().collect(), self.envelope(message)));
    }
}

fn genesis(ctx: &Ctx, epoch_chain: &EpochChain) -> Executed {
    let founders = epoch_chain.committee_at(Epoch(0)).expect("a lineage starts with its founders");
    rules(ctx, founders).genesis(ctx.context.disk.nodes(epoch_chain.ring()))
}

fn rules(ctx: &Ctx, committee: &Arc<Committee>) -> Rules {
    Rules {
        directory: Arc::clone(&ctx.context.directory),
        committee: Arc::clone(committee),
        verifier: ctx.context.verifier.clone(),
    }
}
