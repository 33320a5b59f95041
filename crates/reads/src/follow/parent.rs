//! Chooses a parent, and leaves a parent that lags, stalls or lies.
//!
//! A parent that withholds blocks looks like an idle ring, so silence alone proves nothing. We probe a few other
//! candidates, in rotation, for their newest certificate. If a probed peer shows a header that our parent still has
//! not pushed a moment later, that peer becomes our parent. We return to a better candidate once its ban has ended
//! and it shows a current header.
//!
//! A parent may lag a little once. We leave a parent that does so repeatedly, or while a reader waits, or that was caught
//! in any lie.
//!
//! An idle ring still certifies an empty block each second. While those blocks keep coming, the parent cannot be
//! hiding much, so we renew and probe less often.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::{IDLE_BLOCK_INTERVAL, Instant, RareEvent, Snapshot, idle_block_interval};
use keel_proof::{Epoch, EpochChain, Header, Height, ServerId};
use keel_wire::reads::{Pace, Tip, ToMirror, Wish};

use super::discovery::{Discovery, SUSPECT_AGE};
use crate::chain::{progress, skips_epochs, take_page, verify_tip};
use crate::ctx::Ctx;

/// How often we renew our slot at the parent, and probe one peer.
const TICK: Duration = Duration::from_millis(500);
/// The same interval while the ring is idle.
pub const IDLE_TICK: Duration = Duration::from_secs(8);
/// How long a parent may save up pushes for a child with no readers.
pub const SLOW_PACE: Duration = Duration::from_millis(500);
const PROBE_PEERS: usize = 3;
/// How far a parent may lag. If the new parent would be a member, up to half as much again is added at random.
const LAG: Duration = Duration::from_millis(400);
/// A parent that lags by more than `HABITUAL_LAG`, beyond the round trip, is on probation. We leave it if it does
/// so again within `PROBATION`.
const HABITUAL_LAG: Duration = Duration::from_millis(100);
const PROBATION: Duration = Duration::from_secs(4);
/// If one parent after another lags, the fault is probably ours or the network's, and moving only adds load. So
/// each move doubles the allowed lag, up to `LONGEST_LAG`. After `CALM` without a move, it is reset.
const LONGEST_LAG: Duration = Duration::from_millis(3200);
const CALM: Duration = Duration::from_secs(10);
const RESYNC_REST: Duration = Duration::from_millis(100);
/// This many gaps in a row are the parent's fault. A link loses pushes only when it breaks, which shows as two gaps
/// at most.
const GAPS: u32 = 4;
/// A parent that fails this many fetches in a row is left. An honest one fails when it has just dropped a state.
const FAILED_FETCHES: u32 = 3;
/// For this long after a skip, and a round trip, pushes may still come that answer earlier requests.
const SETTLING: Duration = Duration::from_millis(500);

/// We do not probe during a state transfer, so a faulty parent could stall us with one transfer after another. It
/// may therefore not cause a second transfer within this time.
const COPY_REST: Duration = Duration::from_secs(10);
/// If our header is younger than this, we try one other candidate before a state transfer. That candidate most
/// likely has the blocks that we lack.
const BARELY_BEHIND: Duration = Duration::from_secs(1);

const FIRST_SHUN: Duration = Duration::from_secs(2);
const LONGEST_SHUN: Duration = Duration::from_secs(64);

/// Why we leave a parent. It decides how long the parent is banned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Offence {
    Slow,
    /// The parent keeps omitting pushes. Between the gaps it looks current, so only a long ban keeps us from
    /// returning.
    Skipped,
    Lied,
}

pub struct Parent {
    server: ServerId,
    /// The servers that may be our parent, best first.
    candidates: Vec<ServerId>,
    shunned: BanList,
    /// The last parent that sent us away, until we return to it.
    withdrawn: Option<ServerId>,
    lag: Duration,
    calm_at: Instant,
    probation_ends: Instant,
    /// A height that a reader waits for, and when the parent is late with it.
    hurried: Option<(Height, Instant)>,
    /// The last such height that the parent was late with, until we have it.
    overdue: Option<Height>,
    gaps: u32,
    failed_fetches: u32,
    /// What the parent was last asked for.
    wish: Wish,
    settles_at: Instant,
    tick: Instant,
    ticks: usize,
    /// Until `idle_until`, the last push shows that the ring is idle. While it is, our slot needs no renewal before
    /// `idle_tick`.
    idle_until: Instant,
    idle_tick: Instant,
    /// By how much the ring's next header may be later than an idle ring's, since the ring has no project.
    pause: Duration,
    discovery: Discovery,
    /// Whether to ask the parent to resend from the height that we hold.
    resync: bool,
    resync_rests_until: Instant,
    copy_rests_until: Instant,
    second_opinion_until: Instant,
    /// The peers that we have probed, and that have not answered yet.
    asked: Vec<ServerId>,
    ahead: BTreeMap<ServerId, PeerTip>,
}

/// A probed peer's tip that is past our header. It is verified only if the parent has not caught up by `due`.
struct PeerTip {
    tip: Tip,
    slightly_late: Instant,
    due: Instant,
}

impl Parent {
    pub fn new(ctx: &Ctx, epoch_chain: &EpochChain) -> Self {
        let candidates = ctx.topology.candidates(epoch_chain.committee());
        Self {
            server: candidates[0],
            candidates,
            shunned: BanList::default(),
            withdrawn: None,
            tick: ctx.now.instant + ctx.jitter(TICK),
            ticks: 0,
            idle_until: Instant::default(),
            idle_tick: Instant::default(),
            pause: Duration::ZERO,
            discovery: Discovery::new(ctx),
            lag: LAG,
            calm_at: ctx.now.instant,
            probation_ends: Instant::default(),
            hurried: None,
            overdue: None,
            gaps: 0,
            failed_fetches: 0,
            wish: Wish::EVERYTHING,
            settles_at: Instant::default(),
            resync: true,
            resync_rests_until: ctx.now.instant,
            copy_rests_until: ctx.now.instant,
            second_opinion_until: ctx.now.instant,
            asked: Vec::new(),
            ahead: BTreeMap::new(),
        }
    }

    pub fn server(&self) -> ServerId {
        self.server
    }

    /// Whether the parent has yet to match another server's header, or to be asked for blocks again.
    pub fn is_in_doubt(&self) -> bool {
        self.resync || !self.ahead.is_empty()
    }

    /// Asks the parent to resend the blocks past our header.
    pub fn resync(&mut self) {
        self.resync = true;
    }

    pub fn wish(&self) -> Wish {
        self.wish
    }

    /// Asks at once for anything more than before.
    pub fn wish_for(&mut self, now: Instant, wish: Wish) {
        if wish.share > self.wish.share || wish.pace > self.wish.pace {
            (self.resync, self.resync_rests_until) = (true, now);
        }
        self.wish = wish;
    }

    /// The parent pushed this valid header. With `is_idle`, nothing was saved since the last.
    pub fn on_header(&mut self, ctx: &Ctx, snapshot: &Snapshot, is_idle: bool) {
        let header = &snapshot.certificate.header;
        self.pause = idle_block_interval(header, &snapshot.state) - IDLE_BLOCK_INTERVAL;
        self.idle_until = if is_idle && self.server == self.candidates[0] {
            ctx.after((SUSPECT_AGE + self.pause).saturating_sub(ctx.now.time.since(header.time)))
        } else {
            ctx.now.instant
        };
    }

    pub fn on_fetched(&mut self, ctx: &mut Ctx, has_helped: bool) {
        self.failed_fetches = if has_helped { 0 } else { self.failed_fetches + 1 };
        if self.failed_fetches >= FAILED_FETCHES {
            self.leave(ctx, Offence::Slow);
        }
    }

    /// We have taken a header without its blocks. Pushes resume from there.
    pub fn on_skipped(&mut self, ctx: &Ctx) {
        self.on_copied(ctx);
        self.resync_rests_until = ctx.now.instant;
        self.settles_at = ctx.after(SETTLING + ctx.topology.round_trip(self.server));
    }

    pub fn is_settling(&self, ctx: &Ctx) -> bool {
        !ctx.passed(self.settles_at)
    }

    /// The further lag that we have asked for.
    fn leeway(&self) -> Duration {
        if self.wish.pace == Pace::Slow { SLOW_PACE } else { Duration::ZERO }
    }

    fn next_tick(&self) -> Instant {
        self.tick.max(self.idle_tick.min(self.idle_until))
    }

    /// A push began past our header.
    pub fn on_gap(&mut self, ctx: &mut Ctx) {
        // Gaps count once for each resend that we ask for.
        if !self.resync {
            self.resync = true;
            self.gaps = if ctx.passed(self.probation_ends) { 1 } else { self.gaps + 1 };
            self.probation_ends = ctx.after(PROBATION);
        }
        if self.gaps >= GAPS && self.is_strict(ctx) {
            ctx.rare(RareEvent::LeftSkippingParent);
            self.double_allowed_lag(ctx);
            self.leave(ctx, Offence::Skipped);
        }
    }

    /// Whether the rules for small lags and gaps apply. After a recent move they do not, if a better member has
    /// already been left: going from one distant member to another only shifts the load.
    fn is_strict(&self, ctx: &Ctx) -> bool {
        let mut better = self.candidates.iter().take_while(|candidate| **candidate != self.server);
        self.lag == LAG || !better.any(|candidate| ctx.topology.is_primary(*candidate))
    }

    /// Called after each move, so that a general slowdown does not cause one move after another.
    fn double_allowed_lag(&mut self, ctx: &Ctx) {
        (self.lag, self.calm_at) = ((2 * self.lag).min(LONGEST_LAG), ctx.after(CALM));
    }

    /// Asks the parent to push this height early, if it is a member at our site. A secondary pushes quickly anyway,
    /// and a request to another site would come too late.
    pub fn hurry(&mut self, ctx: &mut Ctx, height: Height) {
        if ctx.topology.is_primary(self.server)
            && ctx.topology.site_of(self.server) == Some(ctx.topology.site)
        {
            ctx.send(self.server, ToMirror::Hurry(height));
            self.hurried.get_or_insert((height, ctx.after(HABITUAL_LAG)));
        }
    }

    /// A state transfer from the parent has finished. Pushes resume from the copied state.
    pub fn on_copied(&mut self, ctx: &Ctx) {
        (self.resync, self.copy_rests_until) = (true, ctx.after(COPY_REST));
    }

    /// Whether to start a state transfer, when the parent says that no blocks lead on from our `header`.
    pub fn may_copy(&self, ctx: &Ctx, header: Option<&Header>) -> bool {
        let barely_behind = header.is_some_and(|header| ctx.now.time.since(header.time) < BARELY_BEHIND);
        let second_opinion = !ctx.passed(self.second_opinion_until);
        ctx.passed(self.copy_rests_until) && (second_opinion || !barely_behind)
    }

    /// The best candidates besides the parent, with which a sluggish copy is compared.
    pub fn runners_up(&self, ctx: &Ctx) -> Vec<ServerId> {
        let others = self.candidates.iter().copied().filter(|it| *it != self.server && !self.shuns(ctx, *it));
        others.take(PROBE_PEERS).collect()
    }

    pub fn refuse_copy(&mut self, ctx: &mut Ctx) {
        self.second_opinion_until = ctx.after(BARELY_BEHIND);
        self.leave(ctx, Offence::Slow);
    }

    /// Bans the parent, and moves to the best candidate that is not banned, or else to the one whose ban ends
    /// first.
    pub fn leave(&mut self, ctx: &mut Ctx, offence: Offence) {
        self.shun(ctx, self.server, offence);
        let forgiven = |candidate: &&ServerId| self.forgiven_at(ctx, **candidate).max(ctx.now.instant);
        self.adopt(*self.candidates.iter().min_by_key(forgiven).expect("a ring has other members"));
        // A new parent is asked at once. If all candidates are banned, the pause stays, so that we cycle through
        // them slowly.
        if !self.shuns(ctx, self.server) {
            self.resync_rests_until = ctx.now.instant;
        }
    }

    /// A server is about to stop, or ails (rule L14). It says so to a probe too, so that we do not return too soon.
    pub fn on_farewell(&mut self, ctx: &mut Ctx, from: ServerId) {
        if from == self.server {
            self.withdrawn = Some(from);
            self.leave(ctx, Offence::Slow);
        } else if self.candidates.contains(&from) && !self.shuns(ctx, from) {
            self.shun(ctx, from, Offence::Slow);
        }
    }

    pub fn withdrawn(&self) -> Option<ServerId> {
        self.withdrawn
    }

    fn adopt(&mut self, server: ServerId) {
        self.withdrawn.take_if(|withdrawn| *withdrawn == server);
        (self.server, self.resync, self.copy_rests_until) = (server, true, Instant::default());
        (self.probation_ends, self.idle_until, self.gaps) = (Instant::default(), Instant::default(), 0);
        (self.failed_fetches, self.settles_at) = (0, Instant::default());
        (self.hurried, self.overdue) = (None, None);
        self.ahead.clear();
    }

    /// Bans a server as a parent. The ban for slowness is four times as long each time that it is soon repeated.
    fn shun(&mut self, ctx: &Ctx, server: ServerId, offence: Offence) {
        let recent = self.shunned.latest(server).filter(|shun| !ctx.passed(shun.until + LONGEST_SHUN));
        let term = match offence {
            Offence::Slow => recent.map_or(FIRST_SHUN, |shun| (4 * shun.term).min(LONGEST_SHUN)),
            Offence::Skipped | Offence::Lied => LONGEST_SHUN,
        };
        self.shunned.ban(ctx.now.instant, server, term);
    }

    fn shuns(&self, ctx: &Ctx, server: ServerId) -> bool {
        !ctx.passed(self.forgiven_at(ctx, server))
    }

    fn forgiven_at(&self, ctx: &Ctx, server: ServerId) -> Instant {
        self.shunned.until(server).max(ctx.shared.liars.until(server))
    }

    pub fn deadline(&self) -> Instant {
        let late = self.ahead.values().map(|peer_tip| peer_tip.due).chain(self.hurried.map(|(_, due)| due));
        late.chain(self.resync.then_some(self.resync_rests_until)).fold(self.next_tick(), Instant::min)
    }

    /// `header` is the header that we hold. `epoch_chain` is extended with epoch changes that probed peers show.
    pub fn poll(&mut self, ctx: &mut Ctx, epoch_chain: &mut EpochChain, header: Option<&Header>) {
        let held = header.map(|header| header.height);
        self.judge(ctx, epoch_chain, header.map(progress));
        if ctx.is_liar(self.server) && self.candidates.iter().any(|candidate| !self.shuns(ctx, *candidate)) {
            self.leave(ctx, Offence::Lied);
        }
        let tick = self.has_kept_a_reader_waiting(ctx, held) || ctx.passed(self.next_tick());
        if tick {
            self.tick = ctx.after(TICK);
            self.candidates = ctx.topology.candidates(epoch_chain.committee());
            if !self.candidates.contains(&self.server) {
                self.adopt(self.candidates[0]);
            }
            self.compare(ctx, epoch_chain, header);
        }
        if tick || self.resync && ctx.passed(self.resync_rests_until) {
            let resync = std::mem::take(&mut self.resync);
            if resync {
                self.resync_rests_until = ctx.after(RESYNC_REST + ctx.topology.round_trip(self.server));
            }
            let idle = !resync && !ctx.passed(self.idle_until);
            self.idle_tick = if idle { ctx.after(IDLE_TICK) } else { ctx.now.instant };
            ctx.send(self.server, ToMirror::Follow { held, mend: resync, idle, wish: self.wish });
        }
    }

    /// Whether to probe at once. The reader may have made the height up, so only a probe can convict the parent.
    fn has_kept_a_reader_waiting(&mut self, ctx: &Ctx, held: Option<Height>) -> bool {
        self.hurried.take_if(|(wanted, _)| Some(*wanted) <= held);
        self.overdue.take_if(|wanted| Some(*wanted) <= held);
        let Some((wanted, _)) = self.hurried.take_if(|(_, due)| ctx.passed(*due)) else { return false };
        self.overdue.replace(wanted).is_none()
    }

    /// Probes the next of the usual peers, and others too if our header is old.
    fn compare(&mut self, ctx: &mut Ctx, epoch_chain: &EpochChain, header: Option<&Header>) {
        let mut others: Vec<_> =
            self.candidates.iter().copied().filter(|candidate| *candidate != self.server).collect();
        if others.iter().any(|candidate| !self.shuns(ctx, *candidate)) {
            others.retain(|candidate| !self.shuns(ctx, *candidate));
        }
        let (usual, far) = others.split_at(PROBE_PEERS.min(others.len()));
        let next = self.ticks.checked_rem(usual.len()).map(|at| usual[at]);
        for peer in next.into_iter().chain(self.discovery.choose(
            ctx,
            epoch_chain.committee(),
            header,
            self.pause,
            far,
        )) {
            ctx.send(peer, ToMirror::Compare(epoch_chain.committee().epoch));
            if !self.asked.contains(&peer) {
                self.asked.push(peer);
            }
        }
        self.ticks += 1;
    }

    /// Handles the answer to a probe: returns to a better candidate, or notes a tip that the parent must match.
    pub fn on_compared(&mut self, ctx: &mut Ctx, from: ServerId, tip: Tip, header: Option<&Header>) {
        let Some(asked) = self.asked.iter().position(|asked| *asked == from) else { return };
        self.asked.swap_remove(asked);
        let shown = &tip.certificate.header;
        let rank =
            |server| self.candidates.iter().position(|candidate| *candidate == server).unwrap_or(usize::MAX);
        // The tip is not verified here. If this peer then pushes nothing, its next ban is four times as long.
        let keeps_up = header.is_none_or(|header| {
            header.time.since(shown.time) < HABITUAL_LAG + self.leeway() + ctx.topology.round_trip(from) / 2
        });
        if rank(from) < rank(self.server) && keeps_up && !self.shuns(ctx, from) {
            self.adopt(from);
            self.probation_ends = ctx.after(PROBATION);
        } else if from != self.server && header.is_none_or(|header| progress(header) < progress(shown)) {
            let peer_tip = self.peer_tip(ctx, from, tip);
            self.ahead.entry(from).or_insert(peer_tip);
        }
    }

    fn peer_tip(&self, ctx: &Ctx, peer: ServerId, tip: Tip) -> PeerTip {
        if self.overdue.is_some_and(|wanted| wanted <= tip.certificate.header.height) && self.is_strict(ctx) {
            let due = ctx.after(ctx.topology.round_trip(self.server));
            return PeerTip { tip, slightly_late: due, due };
        }
        let slight = HABITUAL_LAG + ctx.topology.round_trip(self.server);
        let lag = if !ctx.passed(self.probation_ends) && self.is_strict(ctx) {
            slight.min(self.lag)
        } else {
            self.lag
        };
        let jitter =
            if ctx.topology.is_primary(peer) { ctx.jitter(lag.min(LAG) / 2) } else { Duration::ZERO };
        PeerTip {
            tip,
            slightly_late: ctx.after(slight + self.leeway()),
            due: ctx.after(lag + jitter + self.leeway()),
        }
    }

    /// Leaves the parent if it has failed to match a probed peer's tip in time, and that tip is valid.
    fn judge(&mut self, ctx: &mut Ctx, epoch_chain: &mut EpochChain, held: Option<(Epoch, Height)>) {
        if ctx.passed(self.calm_at) {
            self.lag = LAG;
        }
        for (_, matched) in
            self.ahead.extract_if(.., |_, peer| held >= Some(progress(&peer.tip.certificate.header)))
        {
            if ctx.passed(matched.slightly_late) {
                self.probation_ends = ctx.after(PROBATION);
            }
        }
        let late = self.ahead.extract_if(.., |_, peer_tip| ctx.passed(peer_tip.due)).next();
        let Some((peer, PeerTip { tip, .. })) = late else { return };
        if tip.certificate.header.epoch < epoch_chain.committee().epoch {
            return;
        }
        if skips_epochs(epoch_chain, &tip) {
            if let Err(why) = take_page(&ctx.topology.context, epoch_chain, &tip) {
                ctx.blame(peer, why);
            }
            return;
        }
        match verify_tip(&ctx.topology.context, epoch_chain, tip) {
            Ok((newer, _)) => {
                *epoch_chain = newer;
                ctx.rare(RareEvent::LeftTrailingParent);
                let skipped = self.gaps > 0 && !ctx.passed(self.probation_ends);
                self.shun(ctx, self.server, if skipped { Offence::Skipped } else { Offence::Slow });
                self.adopt(peer);
                self.resync_rests_until = ctx.now.instant;
                self.double_allowed_lag(ctx);
            }
            Err(why) => ctx.blame(peer, why),
        }
    }
}
