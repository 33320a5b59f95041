//! Catching up: fetching the blocks that a member has missed, from any peer.
//!
//! Heartbeats say which peers are ahead, and a `SyncInfo` proves it. Blocks are then fetched by hash, from the
//! newest backwards, so that each block is checked against its child's parent hash before it takes any memory. A
//! gap that one answer does not close is left to [`super::fetch_ranges`], however old it is. A member asks the reads
//! part for a state transfer only if it has no state or a damaged one, or if no peer gives it the next block (rule R7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::flow::RateLimit;
use keel_machine::{Action, Branch, Dropped, Event, Instant, Jump, Part, Peer, RareEvent, Snapshot, Write};
use keel_proof::{
    Certificate, Epoch, EpochChain, EpochChange, Hash, Header, Height, Invalid, Phase, ProvenOrder, ServerId,
    Time, Verified,
};
use keel_wire::consensus::{FullBlock, SyncInfo, ToMember};
use keel_wire::reads::Tip;

use super::Replica;
use super::choices::Choices;
use super::serve_blocks::{FETCH_BYTES, FETCH_MEMORY};
use crate::blocks::BlockId;
use crate::blocks::block_tree::{BlockTree, RECENT};
use crate::blocks::orphans::{Origin, full_block_bytes};
use crate::blocks::ranges::Ranges;
use crate::ctx::Ctx;
use crate::pacemaker::SLACK;

/// How long to wait for the answer to a fetch, beyond the round trip.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// On a narrow link, an answer of this size may take longer than that. Its sender is then given twice as long, up to
/// the limit, before it is asked again. Otherwise repeated answers would fill the link, and none would come in time.
const LARGE_ANSWER: usize = FETCH_BYTES / 8;
const LONGEST_ANSWER: Duration = Duration::from_secs(30);

/// While a peer does not answer, the time between our requests for one block doubles, up to this.
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);

/// The rate at which one peer may fetch from one ring, in bytes a second, and the burst that is allowed beyond it.
const SERVE_RATE: u64 = 64_000_000;
const SERVE_BURST_MS: u64 = 100;

/// While proposals arrive at least this often, and trail the certificates by no more than this, any missing blocks
/// are assumed to be on their way. Fetching them too would double the traffic just when it is heaviest.
const PROPOSALS_FLOWING: Duration = Duration::from_millis(200);

/// Behind a full link or processor, proposals lag by seconds while heartbeats pass them. So they may trail by this many times
/// the delay that we measure beyond a leader's slack. The leader cannot raise that figure by its word (rule L7).
const TRAIL_PER_DELAY: u32 = 30;

/// The same for the time between two proposals. It is short, since one that was lost must be fetched.
const GAP_PER_DELAY: u32 = 4;

/// The least time between two SYNCs to the peers that are ahead.
const INQUIRY_SPACING: Duration = Duration::from_millis(100);

/// How often the request for a state transfer is repeated.
const COPY_REPEAT: Duration = Duration::from_secs(1);

/// After this long without a live member to replay from, a former member may have a state to give (rule M6).
const ALONE_AFTER: Duration = Duration::from_secs(2);

/// Rule R6: a ring that has certified nothing for this long may be waiting for our vote. Its members' word would not do.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct CatchUp {
    /// The certificate whose blocks we are fetching. It stays fixed until we reach it, because a goal that kept
    /// moving might never be reached.
    goal: Option<Verified<Certificate>>,
    /// The highest certificate whose blocks we lack.
    best: Option<Verified<Certificate>>,
    /// The block that was missing at the last tick. It may only have been on its way, so it is fetched if it is
    /// still missing at the next.
    noticed: Option<Wanted>,
    /// The fetch by hash that we are waiting for, before we ask another peer.
    fetch: Option<Fetch>,
    /// The peers that we have asked for blocks by hash.
    sources: BTreeMap<ServerId, Source>,
    /// Set while the gap is fetched in ranges, and not by hash.
    pub ranges: Option<Ranges>,
    /// The ranges that peers have requested and that we have not sent yet, lowest first.
    pub range_requests: Vec<(ServerId, Height, Height)>,
    /// For each peer, how many of its ranges are being read from our disk.
    pub range_reads: BTreeMap<ServerId, usize>,
    /// Whether a replay of old blocks has failed, so that only a state transfer will do.
    pub has_given_up_replay: bool,
    /// Since when we have been far behind, with no other member to ask.
    alone_since: Option<Instant>,
    /// Set from the start of a replay until its last range is final.
    pub is_in_the_past: bool,
    /// Whether the replay waits for a checkpoint (rule X5).
    pub is_paused: bool,
    /// Whether a replayed block has come without some of its content.
    pub has_left_content_out: bool,
    /// Selects the peer to ask, and rises with each failure.
    turn: usize,
    /// How many fetches have failed since we last reached a certificate.
    failures: usize,
    inquiries: usize,
    next_inquiry: Instant,
    /// Set while we wait for a state transfer: when to ask the reads part again.
    copying: Option<Instant>,
    /// Our epoch and height when we last passed our state to the child rings whose splits the transfer skips.
    pub passed_on: Option<(Epoch, Height)>,
    /// Whether a node of our state's map is missing.
    damaged: bool,
    serve_limits: BTreeMap<ServerId, RateLimit<SERVE_BURST_MS>>,
    /// When we last executed a proposal, and the time in its header.
    last_proposal: Option<(Instant, Time)>,
    /// Whether a proposal has arrived for a block that we already held, so that we may now be able to vote for it.
    pub revisit: bool,
    /// What a recovery of this epoch has asked us to fetch.
    pub choices: Choices,
}

#[derive(Clone, Copy)]
struct Wanted {
    hash: Hash,
    origin: Origin,
}

struct Fetch {
    hash: Hash,
    from: ServerId,
    until: Instant,
}

#[derive(Default)]
struct Source {
    /// What the peer owes us, and when we first asked for that. We take the answer however late it is.
    owed: Option<(Wanted, Instant)>,
    /// How long the peer's last answer took, if that was large.
    took: Duration,
    /// The peer is not asked again before this time, unless it answers.
    busy_until: Instant,
}

impl Source {
    fn on_asked(&mut self, now: Instant, wanted: Wanted) {
        let since = self.owed.filter(|(owed, _)| owed.hash == wanted.hash).map_or(now, |(_, since)| since);
        self.owed = Some((wanted, since));
        self.busy_until = now + self.patience().max(now.since(since).min(LONGEST_BACKOFF));
    }

    fn patience(&self) -> Duration {
        (self.took * 2).min(LONGEST_ANSWER)
    }

    /// Whether to ask this peer for a block that we have `waited` for from any peer. A slow peer is no help until the
    /// others have been slower. Only its own answers count against a peer, so a liar cannot keep us from a fast one.
    fn is_free(&self, now: Instant, waited: Option<Duration>) -> bool {
        self.busy_until <= now && waited.is_none_or(|waited| waited >= self.patience())
    }

    /// Returns what we asked for, if this answers it.
    fn on_answer(&mut self, now: Instant, header: Hash, bytes: usize) -> Option<Wanted> {
        // A large answer to an earlier question shows that the peer's answers queue. Asking again would add to that.
        if let Some((_, since)) = self.owed.filter(|(owed, _)| owed.hash != header && bytes >= LARGE_ANSWER) {
            self.took = self.took.max(now.since(since)).max(LONGEST_BACKOFF);
            self.busy_until = self.busy_until.max(now + self.patience());
        }
        let (wanted, since) = self.owed.take_if(|(owed, _)| owed.hash == header)?;
        self.took = if bytes >= LARGE_ANSWER { now.since(since) } else { Duration::ZERO };
        self.busy_until = now;
        Some(wanted)
    }
}

impl CatchUp {
    /// Records a certificate whose blocks we lack.
    pub fn aim_for(&mut self, certificate: Verified<Certificate>) {
        self.goal.get_or_insert_with(|| certificate.clone());
        if self.best.as_ref().is_none_or(|best| best.header.height < certificate.header.height) {
            self.best = Some(certificate);
        }
    }

    /// Forgets the certificates above this height, because their epoch ends there.
    pub fn give_up_above(&mut self, height: Height) {
        self.ranges = None;
        self.goal.take_if(|goal| goal.header.height > height);
        self.best.take_if(|best| best.header.height > height);
    }

    pub fn best(&self) -> Option<&Verified<Certificate>> {
        self.best.as_ref()
    }

    /// Removes and returns a certificate whose block we now hold.
    pub fn take_reached(&mut self, blocks: &BlockTree) -> Option<Verified<Certificate>> {
        self.best.take_if(|best| best.header.height <= blocks.height());
        if self.goal.as_ref().is_none_or(|goal| goal.header.height <= blocks.height()) {
            self.goal = self.best.clone();
        }
        let held = |certificate: &mut Verified<Certificate>| blocks.holds(&certificate.header.hash());
        let reached = self.best.take_if(held).or_else(|| self.goal.take_if(held))?;
        self.goal = None;
        self.failures = 0;
        Some(reached)
    }

    /// Records that we have executed a proposal whose header has this time.
    pub fn on_proposal_executed(&mut self, now: Instant, stamp: Time) {
        self.last_proposal = Some((now, stamp));
    }

    /// Whether the leader's proposals are keeping us up to date: see [`PROPOSALS_FLOWING`].
    fn is_kept_up_by_proposals(&self, now: Instant, delay: Duration) -> bool {
        let [trail, gap] = [TRAIL_PER_DELAY, GAP_PER_DELAY]
            .map(|times| (PROPOSALS_FLOWING + delay.saturating_sub(SLACK) * times).min(RECENT / 3));
        let trails = |stamp| self.best.as_ref().is_some_and(|best| best.header.time.since(stamp) > trail);
        // Proposals that have passed our goal's time without reaching the goal are on a fork.
        let forked = |stamp| self.goal.as_ref().is_some_and(|goal| goal.header.time < stamp);
        self.last_proposal.is_some_and(|(at, stamp)| now.since(at) <= gap && !trails(stamp) && !forked(stamp))
    }

    pub fn may_serve(&self, now: Instant, peer: ServerId) -> bool {
        self.serve_limits.get(&peer).is_none_or(|limit| limit.is_open(now))
    }

    pub fn on_served(&mut self, now: Instant, peer: ServerId, bytes: usize) {
        self.serve_limits.entry(peer).or_default().spend(now, bytes as u64, SERVE_RATE);
    }

    /// Notes that a range has become final.
    pub fn on_progress(&mut self) {
        self.failures = 0;
    }

    pub fn try_another_peer(&mut self) {
        self.turn += 1;
        self.failures += 1;
        self.choices.on_failure();
    }

    /// Handles a missing node of our map. We stop leading and voting until a state transfer has repaired the map.
    pub fn on_damage(&mut self, ctx: &mut Ctx, epoch_chain: &EpochChain) {
        self.damaged = true;
        self.ask_for_copy(ctx, epoch_chain, false, false);
    }

    fn ask_for_copy(&mut self, ctx: &mut Ctx, epoch_chain: &EpochChain, from_anyone: bool, is_needed: bool) {
        if self.copying.is_none_or(|due| due <= ctx.instant()) {
            self.copying = Some(ctx.instant() + COPY_REPEAT);
            let behind = Event::Behind {
                epoch_chain: epoch_chain.clone(),
                damaged: self.damaged,
                from_anyone,
                is_needed,
            };
            ctx.out.extend([Part::Reads, Part::Chunks].map(|part| Action::Tell(part, behind.clone())));
        }
    }

    pub fn is_copying(&self) -> bool {
        self.copying.is_some()
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged
    }
}

impl Replica {
    pub(super) fn tick_catch_up(&mut self, ctx: &mut Ctx) {
        self.orphans.drop_up_to(self.blocks.height());
        self.get_sync_info_of_those_ahead(ctx);
        self.serve_ranges(ctx);
        let is_alone = !self.others().any(|server| self.pacemaker.peers().is_alive(ctx.instant(), server));
        let since = self.catch_up.alone_since.unwrap_or(ctx.instant());
        self.catch_up.alone_since = Some(since).filter(|_| is_alone && self.is_far_behind());
        self.catch_up.has_given_up_replay &= self.is_far_behind();
        if !self.wants_a_seat() || self.catch_up.damaged || self.is_out_of_reach(ctx) {
            self.catch_up.ranges = None;
        } else if self.is_far_behind() && self.catch_up.ranges.is_none() {
            ctx.rare(self.ring(), RareEvent::ReplayedBlocks);
            self.catch_up.ranges = Some(Ranges::small(ctx.instant(), ctx.orphan_bytes));
            self.catch_up.is_in_the_past = true;
        }
        if self.catch_up.is_in_the_past && self.catch_up.ranges.is_none() {
            self.catch_up.is_in_the_past = false;
            self.publish(ctx, Vec::new());
        }
        if !self.wants_a_seat() {
            return;
        }
        self.fetch_ranges(ctx);
        // A recovery may have chosen a header that only a follower has (rule F3).
        let is_fenced = self.pbft.state().fenced;
        if self.catch_up.damaged
            || self.is_too_far_behind(ctx)
            || is_fenced && is_alone && self.catch_up.goal.is_some()
        {
            let has_stopped = ctx.now.time.since(self.certified_time()) > STOPPED_AFTER;
            // A full member keeps the ring certifying, but takes no content.
            let lacks_space = self.others().any(|server| self.pacemaker.peers().says_nearly_full(server));
            let is_needed = (has_stopped || lacks_space) && !is_fenced && self.holds_the_rings_key(ctx);
            self.catch_up.ask_for_copy(ctx, &self.epoch_chain, is_fenced, is_needed);
            self.pass_on_skipped_splits(ctx);
        } else if self.catch_up.goal.is_none() || self.is_replaying() {
            self.catch_up.copying = None;
        }
        if self.catch_up.fetch.take_if(|fetch| fetch.until <= ctx.instant()).is_some() {
            self.catch_up.try_another_peer();
        }
        let noticed = self.catch_up.noticed.take();
        self.catch_up.noticed = self.wanted();
        if let Some(wanted) = self.catch_up.noticed
            && let delay = ctx.delay.on_a_save(ctx.instant(), self.pbft.committee())
            && !self.catch_up.is_kept_up_by_proposals(ctx.instant(), delay)
            && noticed.is_some_and(|noticed| self.first_missing(Height(u64::MAX), noticed.hash).is_some())
        {
            self.fetch(ctx, wanted);
        }
    }

    fn get_sync_info_of_those_ahead(&mut self, ctx: &mut Ctx) {
        // If we have no seat, only a later epoch matters. A server that lost its disk may have a seat in that
        // epoch.
        let certified = if self.wants_a_seat() { self.highest_certified() } else { Height(u64::MAX) };
        let mut ahead =
            self.pacemaker.peers().ahead_of(ctx.instant(), self.pbft.committee().epoch, certified);
        // A follower may have shown a member a certificate that a liar kept from us. That member does not vote until it has copied
        // a state as high, and we may hold the blocks.
        ahead.extend(self.pacemaker.unfit_and_needed(ctx.instant()).filter(|_| self.restart.is_done()));
        if !ahead.is_empty() && self.catch_up.next_inquiry <= ctx.instant() {
            self.catch_up.next_inquiry = ctx.instant() + INQUIRY_SPACING;
            self.catch_up.inquiries += 1;
            self.send(
                ctx,
                ahead[self.catch_up.inquiries % ahead.len()],
                ToMember::GetSyncInfo { nonce: Hash::default() },
            );
        }
    }

    /// Answers a SYNC.
    pub(super) fn on_get_sync_info(&mut self, ctx: &mut Ctx, from: ServerId, epoch: Epoch, nonce: Hash) {
        self.pacemaker.on_sync(ctx.instant(), from);
        let sync_info = SyncInfo {
            nonce,
            epoch_changes: self.epoch_chain.page(epoch).to_vec(),
            certificate: self
                .catch_up
                .best
                .as_ref()
                .or(self.blocks.certificate())
                .cloned()
                .map(Verified::into_inner),
            lock: self.pbft.lock().cloned().map(Verified::into_inner),
            your_votes: self.pbft.highest_votes_of(from),
            your_view_change: self.pbft.view_change_of(from),
            is_in_touch: self.is_in_touch(),
            reservation: self.reservations.firm_after(self.pbft.committee().epoch).cloned().map(Box::new),
        };
        self.send(ctx, from, ToMember::SyncInfo(Box::new(sync_info)));
    }

    /// Handles the answer to a SYNC. It may bring later epochs, certificates, and proof that our own disk was
    /// rolled back.
    pub(super) fn on_sync_info(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        epoch: Epoch,
        sync_info: SyncInfo,
    ) -> Result<(), Invalid> {
        // An answer to a SYNC from before a restart may begin at an epoch that we have since lost.
        let from_epoch = sync_info.epoch_changes.first().map_or(Ok(epoch), EpochChange::needs)?;
        if from_epoch > self.pbft.committee().epoch {
            return Ok(());
        }
        let before = self.pbft.committee().epoch;
        self.follow(ctx, &sync_info.epoch_changes)?;
        // Rule E8. This is no answer yet, since the rest may be of epochs that we cannot check. R1 asks a follower again.
        if EpochChange::is_full_page(&sync_info.epoch_changes) {
            let is_primary = ctx.context.directory.primaries().any(|server| server.id == from);
            if is_primary && self.pbft.committee().epoch > before {
                self.send(ctx, from, ToMember::GetSyncInfo { nonce: Hash::default() });
            }
            return Ok(());
        }
        self.look_for_lost_votes(ctx, epoch, &sync_info);
        for quorum in sync_info.certificate.iter().map(|certificate| &certificate.0).chain(&sync_info.lock) {
            self.on_unverified_quorum_cert(ctx, Arc::clone(quorum))?;
        }
        if let Some(certificate) = sync_info.certificate.filter(|quorum| quorum.phase == Phase::Commit) {
            self.consider_departing(ctx, from, &certificate.header);
        }
        if let Some(proven_order) = sync_info.reservation {
            self.take_relayed_reservation(ctx, *proven_order);
        }
        self.restart.answered(from, sync_info.nonce, sync_info.is_in_touch);
        self.tick_restart(ctx);
        Ok(())
    }

    /// Handles a follower's answer to a SYNC, which counts as a member's does for rules R2 and F4.
    pub fn on_followed(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        nonce: Hash,
        tip: Option<Tip>,
        reservation: Option<Box<ProvenOrder>>,
    ) {
        let (epoch_changes, certificate) = tip.map(|tip| (tip.epoch_changes, tip.certificate)).unzip();
        let sync_info = SyncInfo {
            nonce,
            epoch_changes: epoch_changes.unwrap_or_default(),
            certificate,
            lock: None,
            your_votes: Vec::new(),
            your_view_change: None,
            is_in_touch: false,
            reservation,
        };
        let epoch = sync_info.certificate.as_ref().map_or(Epoch(0), |it| it.header.epoch);
        if let Err(why) = self.on_sync_info(ctx, from, epoch, sync_info) {
            ctx.blame(Peer::Server(from), why);
        }
    }

    /// The block that we most need and do not have. Blocks that a quorum has voted for come first.
    fn wanted(&self) -> Option<Wanted> {
        let locks = self.pbft.lock().into_iter().chain(self.pbft.candidate_bases());
        let prepared = locks.filter(|lock| self.blocks.lacks(lock)).map(|lock| &lock.header);
        let chosen =
            self.catch_up.choices.due(self.pbft.committee().members.len(), |it| self.blocks.lacks(it));
        let chosen = chosen.map(|it| (BlockId::from(&it.header), Origin::Vouched));
        let certified =
            self.catch_up.goal.iter().map(|goal| (BlockId::from(&goal.header), Origin::Certified));
        let vouched = prepared.map(BlockId::from).chain(self.pbft.state().tip);
        let unvouched = self.pbft.highest_with_honest_vote().into_iter().chain(self.pbft.last_proposal());
        let mut all = (chosen.into_iter().chain(certified))
            .chain(vouched.map(|tip| (tip, Origin::Vouched)))
            .chain(unvouched.map(|tip| (tip, Origin::Fetched)));
        all.find_map(|(tip, origin)| Some(Wanted { hash: self.first_missing(tip.height, tip.hash)?, origin }))
    }

    pub(super) fn lacks_a_block(&self) -> bool {
        self.wanted().is_some()
    }

    /// Fetches the base of a view that has just begun, without the usual wait. The new leader is being timed, and
    /// must not fail because other members withhold its base.
    pub(super) fn fetch_base(&mut self, ctx: &mut Ctx) {
        let Some(base) = self.pbft.state().tip else { return };
        if let Some(hash) = self.first_missing(base.height, base.hash) {
            // Count one failure, so that the fetch asks for everything above the final header. Our candidates may
            // be the old leader's fork.
            (self.catch_up.fetch, self.catch_up.turn, self.catch_up.failures) = (None, 0, 1);
            self.fetch(ctx, Wanted { hash, origin: Origin::Vouched });
        }
    }

    /// Fetches a block and its ancestors from one peer. The leader of a new view is asked first, and then the
    /// nearest peers that are not banned. Once they have all failed, former members are asked too, unless we hold a
    /// certified header of this epoch (rule M6). They send no heartbeats, so we cannot tell which of them are up.
    fn fetch(&mut self, ctx: &mut Ctx, wanted: Wanted) {
        let is_fetching = self.catch_up.fetch.is_some() || self.catch_up.ranges.is_some();
        if is_fetching || self.catch_up.damaged || self.is_far_behind() {
            return;
        }
        let mut peers: Vec<_> =
            self.others().filter(|server| self.pacemaker.peers().is_alive(ctx.instant(), *server)).collect();
        let is_new = self.pbft.state().prepared.is_none_or(|prepared| prepared.view < self.pbft.view());
        let pacemaker_ctx = self.pacemaker_ctx(ctx);
        peers.sort_by_key(|&server| {
            let holds_the_base = is_new && server == self.pbft.leader();
            (!holds_the_base, self.pacemaker.is_banned(&pacemaker_ctx, server), ctx.delay_to(server))
        });
        let lacks_this_epoch = self.blocks.last().header.epoch < self.pbft.committee().epoch;
        if lacks_this_epoch && self.catch_up.failures >= peers.len() {
            let is_listed =
                |server: &ServerId| *server != self.me && ctx.context.directory.servers.contains_key(server);
            peers.extend(self.epoch_chain.former_members().into_iter().filter(is_listed));
        }
        let CatchUp { sources, turn, .. } = &mut self.catch_up;
        let owed =
            sources.values().filter_map(|source| source.owed).filter(|(owed, _)| owed.hash == wanted.hash);
        let waited = owed.map(|(_, since)| ctx.instant().since(since)).max();
        let is_free = |server: &&ServerId| {
            sources.get(server).is_none_or(|source| source.is_free(ctx.instant(), waited))
        };
        let (later, sooner) = peers.split_at(*turn % peers.len().max(1));
        let Some(&from) = sooner.iter().chain(later).find(is_free) else { return };
        sources.entry(from).or_default().on_asked(ctx.instant(), wanted);
        let until = ctx.instant() + ctx.delay_to(from) * 2 + FETCH_TIMEOUT;
        self.catch_up.fetch = Some(Fetch { hash: wanted.hash, from, until });
        // Our candidates are most likely on the same chain, so at first ask only for the blocks above them.
        let highest_held = self.blocks.candidates().map(|held| held.block.header.height).max();
        let above = highest_held.filter(|_| self.catch_up.failures == 0).unwrap_or(self.blocks.height());
        self.send(ctx, from, ToMember::Fetch { header: wanted.hash, above });
    }

    pub(super) fn on_fetched(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        header: Hash,
        full_blocks: Vec<FullBlock>,
    ) -> Result<(), Invalid> {
        let (mut next, count) = (header, full_blocks.len());
        let bytes = full_blocks.iter().map(full_block_bytes).sum();
        let source = self.catch_up.sources.get_mut(&from);
        let Some(asked) = source.and_then(|source| source.on_answer(ctx.instant(), header, bytes)) else {
            return Ok(());
        };
        let is_late =
            self.catch_up.fetch.take_if(|fetch| (fetch.from, fetch.hash) == (from, header)).is_none();
        if is_late && (count == 0 || self.first_missing(Height(u64::MAX), header) != Some(header)) {
            return Ok(());
        }
        let is_short = bytes < FETCH_BYTES && keel_wire::memory_bytes(&full_blocks) < FETCH_MEMORY;
        for full_block in full_blocks {
            if full_block.block.header.hash() != next {
                self.catch_up.try_another_peer();
                return Err(Invalid::Malformed("fetched blocks that are not the chain asked for"));
            }
            let hash = std::mem::replace(&mut next, full_block.block.header.parent);
            self.receive(hash, full_block, asked.origin, from);
            self.orphans.note_sender(hash, from);
        }
        ctx.rare(self.ring(), RareEvent::FetchedBlocks);
        // A peer that sends much less than it could is no better than a peer that sends nothing.
        if count == 0 || is_short && self.first_missing(Height(u64::MAX), next).is_some() {
            self.catch_up.try_another_peer();
        }
        if bytes >= FETCH_BYTES {
            self.catch_up.ranges = Some(Ranges::like(ctx.instant(), ctx.orphan_bytes, count, bytes));
            self.fetch_ranges(ctx);
        }
        if let Some(wanted) = self.wanted().filter(|_| count > 0) {
            self.fetch(ctx, wanted);
        }
        Ok(())
    }

    /// Whether we are far behind, and a replay is no way back. It would store content, for which a full disk has no room.
    fn is_out_of_reach(&self, ctx: &Ctx) -> bool {
        self.is_far_behind()
            && (self.blocks.certificate().is_none()
                || self.catch_up.has_given_up_replay
                || self.catch_up.alone_since.is_some_and(|since| ctx.instant().since(since) > ALONE_AFTER)
                || ctx.context.disk.nearly_full())
    }

    /// Whether to give up on fetching blocks, and copy a state instead.
    fn is_too_far_behind(&self, ctx: &Ctx) -> bool {
        self.is_out_of_reach(ctx)
            || self.catch_up.goal.is_some() && self.catch_up.failures >= self.pbft.committee().members.len()
    }

    /// Handles the end of a state transfer.
    pub fn on_copied(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) {
        self.catch_up.copying = None;
        self.catch_up.failures = 0;
        self.catch_up.has_given_up_replay = false;
        let Header { epoch, height, .. } = snapshot.certificate.header;
        if self.epoch_chain.has_lost(epoch, height) {
            return;
        }
        // The copy may be the first that we hear of a recovery which has dropped our own state.
        if snapshot.epoch_chain.has_lost(self.blocks.last().header.epoch, self.blocks.height()) {
            _ = self.follow(ctx, snapshot.epoch_chain.since(self.pbft.committee().epoch));
            self.set_dropped_state_aside(ctx, epoch);
        }
        if height < self.blocks.height() || height == self.blocks.height() && !self.catch_up.damaged {
            return;
        }
        ctx.rare(self.ring(), RareEvent::CaughtUpByCopy);
        self.jump_to(ctx, snapshot);
    }

    /// Rules F6 and F10: the writes that keep what [`Self::on_copied`] would lose of the states that we hold.
    pub fn displaced_by_copy(&self, ctx: &Ctx, snapshot: &Snapshot) -> Vec<Write> {
        let Header { epoch, height, .. } = snapshot.certificate.header;
        let extended = self.extended_to(ctx, snapshot).filter(|_| !self.epoch_chain.has_lost(epoch, height));
        let Some(extended) = extended else { return Vec::new() };
        let is_recovered = self.has_new_recovery(&extended);
        let is_skipped = !extended.has_lost(self.blocks.last().header.epoch, self.blocks.height())
            && (height > self.blocks.height() || height == self.blocks.height() && self.catch_up.damaged);
        let mut writes = Vec::new();
        let mut ancestor = None;
        for ours in self.voted_states() {
            if is_recovered {
                writes.extend(Dropped::of(ours, &extended).map(Write::SetAside));
            }
            if is_skipped {
                match Dropped::beside(ours, snapshot) {
                    Some(forked) => writes.push(Write::SetAside(forked)),
                    None if extended.has_lost(ours.header.epoch, ours.header.height) => {}
                    None => ancestor = ancestor.or(Some(ours)),
                }
            }
        }
        writes.extend(ancestor.map(|ours| Write::FindFallbacks(Jump::new(ours, snapshot))));
        writes
    }

    /// Our epoch chain, with the snapshot's later epochs. `None` if the two have forked.
    fn extended_to(&self, ctx: &Ctx, snapshot: &Snapshot) -> Option<EpochChain> {
        let news = snapshot.epoch_chain.since(self.pbft.committee().epoch);
        let mut extended = self.epoch_chain.clone();
        let is_forked = self.epoch_chain.conflicts_with(&snapshot.epoch_chain)
            || extended.extend(&ctx.context.verifier, news).is_err();
        (!is_forked).then_some(extended)
    }

    /// Makes a snapshot our final state, and skips the blocks in between.
    pub(super) fn jump_to(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) {
        // More than f liars can fork a ring's epochs. That must not stop this server's other rings.
        let Some(extended) = self.extended_to(ctx, snapshot) else {
            return ctx.rare(self.ring(), RareEvent::SawForkedEpochs);
        };
        self.set_aside_what_is_cut_by(ctx, &extended);
        self.set_aside(ctx, |ours| Dropped::beside(ours, snapshot));
        let lost = self.set_aside_what_is_lost_to(ctx, Branch { epoch_chain: &extended, ..snapshot.into() });
        self.membership.settled.extend(lost);
        // The candidates were built on the old state. Some may be prepared, so they are kept and executed again
        // (rule H4).
        let candidates = self.blocks.take_candidates();
        self.catch_up.damaged = false;
        self.blocks.jump_to(snapshot);
        self.on_state_replaced();
        self.orphans.parent_is_held(snapshot.certificate.header.hash());
        candidates.into_iter().for_each(|(block, origin)| self.receive_own(block, origin));
        self.on_final_header_moved(ctx, 0);
        self.follow(ctx, snapshot.epoch_chain.since(self.pbft.committee().epoch))
            .expect("an epoch chain is verified");
        self.on_quorum_cert(ctx, &snapshot.certificate.as_quorum());
        self.finalize_known(ctx);
        self.settle_all(ctx);
        self.publish(ctx, Vec::new());
    }
}
