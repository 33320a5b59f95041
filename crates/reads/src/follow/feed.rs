//! Pushes certified blocks to a bounded number of children.
//!
//! A child with a *slot* gets every push, and keeps the slot by renewing its request. A child that finds no free
//! slot is a *guest*. It gets one push for each request, out of the [budget](crate::budget), so faulty servers
//! cannot starve it by taking every slot.
//!
//! A member paces its pushes, and a child whose reader waits for one may ask for it to be hurried. A secondary passes
//! on at once what it is pushed. For a child with no readers, saves that follow each other are saved up.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Height, Position, Role, ServerId};
use keel_wire::reads::{PUSH_PACE, Pace, Share, ToMirror, Wish};

use super::parent::{IDLE_TICK, SLOW_PACE};
use crate::budget::TO_SECONDARIES;
use crate::chain::Chain;
use crate::ctx::Ctx;

const SLOTS: usize = 12;
/// A site needs only one of a member's slots. The others are for when the root of that site's tree fails.
const MEMBER_SLOTS_A_SITE: usize = 3;
const GUESTS: usize = 16;
const LEASE: Duration = Duration::from_secs(2);

/// A member's [`PUSH_PACE`] toward other sites. A save is readable last at a site with no member, and fresh reads there
/// wait for these pushes. A request to hurry would come too late.
const FAR_PACE: Duration = Duration::from_micros(12_500);

/// How often a secondary sends a child the blocks that it has asked for again, or looks whether the budget allows that.
const RESEND_PACE: Duration = Duration::from_millis(2);

/// How far a push may overdraw the budget. That puts resent blocks ahead of state transfers, which keep the budget
/// exhausted.
const OVERDRAFT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Feed {
    children: BTreeMap<ServerId, Child>,
    /// Whether our own parent saves up its pushes. To do so again would double the lag.
    pub is_fed_slowly: bool,
}

struct Child {
    /// The height that the child will hold if every push arrives.
    sent: Option<Height>,
    /// The value of `sent` at the child's previous request. The child should hold that much by now.
    expected: Option<Height>,
    /// The position of our certificate at the last push to this child.
    pushed: Position,
    /// Whether the child needs a push of its own: an answer to its request, or blocks that the other children
    /// already have.
    owed: bool,
    /// A height that a reader at the child is waiting for.
    wanted: Option<Height>,
    /// When the child's slot expires. `None` for a guest.
    slot_until: Option<Instant>,
    /// The earliest time for the next push that is not hurried.
    rests_until: Instant,
    wish: Wish,
    /// The same for a child at the slow pace, unless the push has more than saves.
    saves_up_until: Instant,
    /// The ring's count of updates at the last push.
    updates: u64,
}

impl Feed {
    /// Adds a child, or renews its slot. With `resync`, or if pushes were lost, pushes start again from `held`.
    pub fn on_follow(
        &mut self,
        ctx: &Ctx,
        from: ServerId,
        held: Option<Height>,
        resync: bool,
        idle: bool,
        wish: Wish,
    ) {
        self.expire(ctx);
        let known = self.children.remove(&from);
        let has_slot =
            known.as_ref().is_some_and(|child| child.slot_until.is_some()) || self.has_free_slot(ctx, from);
        let slot_until = has_slot.then(|| ctx.after(if idle { IDLE_TICK + LEASE } else { LEASE }));
        // A reader waits for the first push at the prompt pace.
        let rests = known.as_ref().filter(|child| child.wish.pace >= wish.pace);
        let rests_until = rests.map_or(ctx.now.instant, |child| child.rests_until);
        let child = match known {
            Some(child) if !resync && held >= child.expected => {
                Child { sent: child.sent.max(held), expected: child.sent, slot_until, wish, ..child }
            }
            _ => Child {
                sent: held,
                expected: held,
                pushed: Position::default(),
                owed: true,
                wanted: None,
                slot_until,
                rests_until,
                wish,
                saves_up_until: ctx.now.instant,
                updates: u64::MAX,
            },
        };
        if has_slot || self.children.len() < SLOTS + GUESTS {
            self.children.insert(from, child);
        }
    }

    /// The lowest requested height counts, so that one reader's impossible floor cannot hide another reader's.
    pub fn on_hurry(&mut self, from: ServerId, height: Height) {
        if let Some(child) = self.children.get_mut(&from).filter(|child| child.sent < Some(height)) {
            child.wanted = Some(child.wanted.map_or(height, |wanted| wanted.min(height)));
        }
    }

    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    fn has_free_slot(&self, ctx: &Ctx, server: ServerId) -> bool {
        let with_slots = || self.children.iter().filter(|(_, child)| child.slot_until.is_some());
        let site = ctx.topology.site_of(server);
        let neighbours = with_slots().filter(|(child, _)| ctx.topology.site_of(**child) == site).count();
        with_slots().count() < SLOTS
            && (ctx.topology.role == Role::Secondary || neighbours < MEMBER_SLOTS_A_SITE)
    }

    /// Tells the children that this server is about to stop or ails, so that they need not wait for a timeout. They are
    /// still fed until they go.
    pub fn bid_farewell(&self, ctx: &mut Ctx) {
        ctx.broadcast(self.children.keys().copied().collect(), ToMirror::Farewell);
    }

    fn expire(&mut self, ctx: &Ctx) {
        self.children.retain(|_, child| child.slot_until.is_none_or(|until| !ctx.passed(until)));
    }

    pub fn deadline(&self, chain: &Chain) -> Option<Instant> {
        self.children.values().filter_map(|child| child.due(chain)).min()
    }

    /// Returns whether anything was pushed.
    pub fn poll(&mut self, ctx: &mut Ctx, chain: &Chain) -> bool {
        self.expire(ctx);
        // Children that are up to date come first. Children at the same height share one encoded push.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (server, child) in &mut self.children {
            if child.due(chain).is_some_and(|due| ctx.passed(due)) {
                groups.entry((child.owed, child.wish.share, child.sent)).or_default().push(*server);
                child.rests_until = end_of_rest(ctx, *server, child.owed);
            }
        }
        let has_pushed = !groups.is_empty();
        for ((owed, share, sent), servers) in groups {
            if !owed || share == Share::Headers || ctx.shared.budget.is_open(ctx.after(OVERDRAFT)) {
                self.push(ctx, chain, (share, sent), servers, owed);
            }
        }
        has_pushed
    }

    fn push(
        &mut self,
        ctx: &mut Ctx,
        chain: &Chain,
        (share, sent): (Share, Option<Height>),
        to: Vec<ServerId>,
        owed: bool,
    ) {
        let (push, bytes) = chain.push_after(sent.filter(|_| share == Share::Blocks));
        if owed {
            ctx.shared.budget.spend(ctx.now.instant, (bytes * to.len()) as u64, TO_SECONDARIES);
        }
        for server in &to {
            match self.children.get_mut(server) {
                // A child that holds no state must get one first, and asks again afterwards.
                Some(child) if child.slot_until.is_some() && sent.is_some() => {
                    child.sent = sent.max(Some(push.tip.certificate.header.height));
                    (child.pushed, child.owed) = (chain.snapshot.certificate.position(), push.more);
                    if std::mem::replace(&mut child.updates, chain.header().updates) < chain.header().updates
                        && !self.is_fed_slowly
                    {
                        child.saves_up_until = ctx.next_beat(SLOW_PACE);
                    }
                    child.wanted.take_if(|wanted| Some(*wanted) <= child.sent);
                }
                _ => drop(self.children.remove(server)),
            }
        }
        ctx.broadcast(to, ToMirror::Push(push));
    }
}

impl Child {
    /// When to push to this child, if it lacks anything.
    fn due(&self, chain: &Chain) -> Option<Instant> {
        if !self.owed && self.wanted.is_some_and(|wanted| wanted <= chain.header().height) {
            return Some(Instant::default());
        }
        let saves_up = self.wish.pace == Pace::Slow && !self.owed && self.sent >= Some(chain.last_weighty());
        let rests_until = if saves_up { self.rests_until.max(self.saves_up_until) } else { self.rests_until };
        (self.owed || self.pushed != chain.snapshot.certificate.position()).then_some(rests_until)
    }
}

/// When a child that is pushed to now may next be. All rings' rests end together, so that their pushes share a write.
fn end_of_rest(ctx: &Ctx, child: ServerId, is_owed: bool) -> Instant {
    let is_near = ctx.topology.site_of(child) == Some(ctx.topology.site);
    match ctx.topology.role {
        Role::Primary if is_near && !is_owed => ctx.next_beat(PUSH_PACE),
        Role::Primary => ctx.next_beat(FAR_PACE),
        Role::Secondary if is_owed => ctx.after(RESEND_PACE),
        Role::Secondary => ctx.now.instant,
    }
}
