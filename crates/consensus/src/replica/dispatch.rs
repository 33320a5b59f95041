//! The replica's entry points. A member's message, a job's output, a poll or a run of the timers comes in here, and goes to the
//! file that handles it.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::flow::Rate;
use keel_machine::{Action, Instant, Notice, Peer, Snapshot, Ticket};
use keel_proof::{BatchSignature, Claim, Claimed, Epoch, EpochChain, Invalid, Phase, ServerId};
use keel_wire::consensus::{ToMember, Vote};

use super::catch_up::CatchUp;
use super::membership::Membership;
use super::restart::Restart;
use super::{Output, Replica, genesis};
use crate::blocks::BlockTree;
use crate::blocks::orphans::{Origin, Orphans};
use crate::ctx::Ctx;
use crate::fences::Reservations;
use crate::pacemaker::Pacemaker;
use crate::pbft::Pbft;
use crate::pool::Pool;
use crate::pool::waiters::Waiters;
use crate::turnout::Turnout;

/// A member that has started counts as absent until it has voted, so its rings do not rest for this long.
const WATCHED_AFTER_A_START: std::time::Duration = std::time::Duration::from_secs(8);

/// How many messages of the next epoch we keep from each member that entered that epoch a moment before we did.
const EARLY_MESSAGES: usize = 16;

/// The most memory that such a message may take.
const EARLY_MESSAGE_BYTES: usize = 256 * 1024;

impl Replica {
    pub fn new(ctx: &mut Ctx, epoch_chain: EpochChain, snapshot: Option<&Snapshot>) -> Box<Self> {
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
            earlier_locks: Vec::new(),
            proposer: None,
            certified_weight: Rate::default(),
            certified_updates: Rate::default(),
            blocks: BlockTree::new(genesis),
            epoch_chain,
            orphans: Orphans::new(ctx.orphan_bytes),
            job: None,
            pool: Pool::default(),
            postponed: Vec::new(),
            waiters: Waiters::default(),
            witnessed: Default::default(),
            writers: Default::default(),
            catch_up: CatchUp::default(),
            restart: Restart::new(ctx),
            has_voted: false,
            watched_until: ctx.instant() + WATCHED_AFTER_A_START,
            turnout: Turnout::new(ctx.context.me),
            membership: Membership::default(),
            evidence: BTreeMap::new(),
            next_relayed_votes: Instant::default(),
            child_starts: Vec::new(),
            early: Vec::new(),
            fence_sync: Ticket(0),
            reservations: Reservations::default(),
            is_displaced: false,
        };
        if let Some(snapshot) = snapshot {
            replica.blocks.jump_to(snapshot);
        }
        replica.on_directory(ctx);
        replica.renew_key(ctx);
        replica.announce_child_rings(Epoch(0));
        Box::new(replica)
    }

    pub fn on_directory(&mut self, ctx: &Ctx) {
        self.pacemaker.on_directory();
        self.is_displaced = ctx.context.directory.has_displaced(self.pbft.committee());
    }

    /// Handles a message from another primary. An invalid message is held against its sender.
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
            // These messages carry their own proof, or ask for proof, so they are accepted from any epoch.
            ToMember::GetSyncInfo { nonce } => {
                self.on_watched(ctx, WATCHED_AFTER_A_START);
                self.on_get_sync_info(ctx, from, epoch, nonce)
            }
            ToMember::SyncInfo(sync_info) => self.on_sync_info(ctx, from, epoch, *sync_info)?,
            ToMember::GetPast(mark) => self.on_get_past(ctx, from, mark),
            ToMember::Past { certificate, proof } => self.on_past(ctx, from, certificate, &proof)?,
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
            message if epoch > current && self.pbft.committee().member(from).is_ok() => {
                self.keep_for_next_epoch(from, epoch, message)
            }
            _ if epoch != current || self.pbft.committee().member(from).is_err() => {}
            ToMember::RelayedVotes(votes) => self.agree(ctx, |pbft, ctx| pbft.on_relayed_votes(ctx, votes)),
            ToMember::Have(requests) => self.on_have(ctx, from, requests),
            ToMember::Wanted(requests) => self.on_wanted(ctx, from, requests),
            ToMember::Evidence(evidence) => self.on_evidence(ctx, *evidence)?,
            ToMember::Propose { view, full_block } => {
                // A cheat's block is not executed on its word. If it waited, it would pass for one that need not be fetched.
                if self.agree(ctx, |pbft, ctx| pbft.on_proposal(ctx, from, view, &full_block.block))?
                    && !self.pacemaker.leader_has_cheated()
                {
                    self.receive(full_block.block.header.hash(), full_block, Origin::Proposed, from);
                }
            }
            ToMember::Vote(vote) => {
                if vote.phase == Phase::Prepare {
                    self.turnout.on_prepare_vote(from);
                }
                self.agree(ctx, |pbft, ctx| pbft.on_vote(ctx, from, vote))
            }
            ToMember::MadeUp => {}
            ToMember::Starved => self.pacemaker.on_starved(ctx.instant(), from),
            ToMember::Complain(view) => {
                self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_complaint(ctx, from, view))
            }
            ToMember::Doubt(view) => {
                self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_doubt(ctx, from, view))
            }
            ToMember::ViewChange { signed, lock } => {
                let view = signed.view;
                self.agree(ctx, |pbft, ctx| pbft.on_view_change(ctx, from, signed, lock))?;
                // The VIEW-CHANGE may have brought a handover's certificate and ended the epoch. Its view then
                // means nothing in the next epoch.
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

    fn keep_for_next_epoch(&mut self, from: ServerId, epoch: Epoch, message: ToMember) {
        let small = keel_wire::memory_bytes(&message) <= EARLY_MESSAGE_BYTES;
        if small && self.early.iter().filter(|(sender, ..)| *sender == from).count() < EARLY_MESSAGES {
            self.early.push((from, epoch, message));
        }
    }

    fn has_early_messages_due(&self) -> bool {
        self.early.iter().any(|(_, epoch, _)| *epoch <= self.pbft.committee().epoch)
    }

    /// Handles the messages that were kept for an epoch that we have now entered.
    fn dispatch_early_messages(&mut self, ctx: &mut Ctx) {
        if self.has_early_messages_due() {
            for (from, epoch, message) in std::mem::take(&mut self.early) {
                self.on_member(ctx, from, epoch, message);
            }
        }
    }

    /// Adds the signatures of the votes that [`Self::count_votes`] would check.
    pub fn claim_signatures(&self, claimed: &mut Claimed) {
        self.pbft.claim_signatures(claimed);
    }

    pub fn count_votes(&mut self, ctx: &mut Ctx) {
        if self.pbft.has_votes_to_count() {
            self.agree(ctx, |pbft, ctx| pbft.count_complete(ctx));
        }
    }

    pub fn poll(&mut self, ctx: &mut Ctx) {
        self.dispatch_early_messages(ctx);
        self.execute_ready(ctx);
        self.propose(ctx);
        self.release_held(ctx);
        self.announce_neglected(ctx);
        if self.pacemaker.next_check().is_some_and(|due| due <= ctx.instant()) {
            self.check_leader(ctx);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let has_work =
            self.has_blocks_to_execute() || self.has_early_messages_due() || self.pbft.has_votes_to_count();
        has_work.then(Instant::default).or_else(|| {
            self.next_proposal()
                .into_iter()
                .chain(self.pacemaker.next_check())
                .chain(self.pool.next_release())
                .min()
        })
    }

    fn has_blocks_to_execute(&self) -> bool {
        self.job.is_none() && !self.catch_up.is_paused && self.orphans.any_ready()
    }

    /// Whether the timers have only the leader to watch: no request waits, and no block or answer is missing.
    pub fn is_settled(&self) -> bool {
        self.pool.is_empty()
            && (!self.wants_a_seat()
                || self.restart.is_done() && !self.pbft.is_changing_view() && !self.lacks_a_block())
    }

    /// Runs the periodic work.
    pub fn tick(&mut self, ctx: &mut Ctx) {
        self.tick_restart(ctx);
        self.tick_membership(ctx);
        self.tick_catch_up(ctx);
        self.tick_intake(ctx);
        self.tick_evidence(ctx);
        if self.may_vote(ctx) {
            self.tick_renewal(ctx);
            self.tick_upgrade(ctx);
        }
        self.agree(ctx, |pbft, ctx| pbft.continue_view_change(ctx));
        self.check_leader(ctx);
    }

    pub fn on_computed(&mut self, ctx: &mut Ctx, output: Output) {
        self.end_job(ctx.instant(), |replica, job| {
            ctx.delay.lag(ctx.now.instant, job.lag(ctx.now.instant));
            match output {
                Output::Checked(blocks) if job.is_on_replaced_state => {
                    blocks.into_iter().for_each(|block| replica.put_back(block));
                }
                Output::Checked(blocks) => {
                    blocks.into_iter().for_each(|block| replica.on_checked(ctx, block))
                }
                Output::Drafted(drafted) if job.is_on_replaced_state => replica.discard_draft(&drafted),
                Output::Drafted(drafted) => replica.on_drafted(ctx, *drafted),
            }
        });
        // A job ends between two ticks. A ring's blocks execute one after another, so the next must not wait for a poll.
        self.execute_ready(ctx);
        self.draft_if_due(ctx);
    }

    /// Sends and counts one of our own votes or VIEW-CHANGEs, which is now synced and signed.
    pub fn on_signed(&mut self, ctx: &mut Ctx, epoch: Epoch, claim: Claim, batch_signature: BatchSignature) {
        // ⚠ Rule R2. Even a statement that is never sent can be worked out from another in its batch.
        self.restart.on_signed(epoch, claim);
        if epoch != self.pbft.committee().epoch {
            return;
        }
        if let Claim::Vote(phase, vote_target) = claim {
            if !std::mem::replace(&mut self.has_voted, true) {
                ctx.out.push(Action::Notice(Notice::FirstVote(self.ring(), epoch)));
            }
            if phase == Phase::Commit {
                self.show_vote_to_clients(
                    ctx,
                    &Vote { phase, vote_target, batch_signature: batch_signature.clone() },
                );
            } else {
                self.turnout.on_prepare_vote(self.me);
            }
        }
        self.agree(ctx, |pbft, ctx| pbft.on_signed(ctx, claim, batch_signature));
    }
}
