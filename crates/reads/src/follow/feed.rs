//! Pushes certified blocks to a bounded number of children.
//!
//! A child with a *slot* gets every push, and keeps the slot by renewing its request. A child that finds no free
//! slot is a *guest*. It gets one push for each request, out of the [budget](crate::budget), so faulty servers
//! cannot starve it by taking every slot.
//!
//! Pushes are paced. A user who reads right after saving would have to wait for the next push, so a child may ask
//! for its push to be hurried.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Height, Position, Role, ServerId};
use keel_wire::reads::ToMirror;

use super::parent::IDLE_TICK;
use crate::budget::TO_SECONDARIES;
use crate::chain::Chain;
use crate::ctx::Ctx;

const SLOTS: usize = 12;
/// A site needs only one of a member's slots. The others are for when the root of that site's tree fails.
const MEMBER_SLOTS_A_SITE: usize = 3;
const GUESTS: usize = 16;
const LEASE: Duration = Duration::from_secs(2);

/// The least time between pushes. A member's is longer, since each certificate that it sends out costs every
/// follower, and every reader, 2f+1 signature checks.
const MEMBER_PACE: Duration = Duration::from_millis(20);
const SECONDARY_PACE: Duration = Duration::from_millis(2);
const HURRIED_PACE: Duration = Duration::from_millis(6);

/// How far a push may overdraw the budget. That puts resent blocks ahead of state transfers, which keep the budget
/// exhausted.
const OVERDRAFT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Feed {
    children: BTreeMap<ServerId, Child>,
    rests_until: Instant,
    hurry_rests_until: Instant,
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
}

impl Feed {
    /// Adds a child, or renews its slot. With `resync`, or if pushes were lost, pushes start again from `held`.
    pub fn on_follow(&mut self, ctx: &Ctx, from: ServerId, held: Option<Height>, resync: bool, idle: bool) {
        self.expire(ctx);
        let known = self.children.remove(&from);
        let has_slot =
            known.as_ref().is_some_and(|child| child.slot_until.is_some()) || self.has_free_slot(ctx, from);
        let slot_until = has_slot.then(|| ctx.after(if idle { IDLE_TICK + LEASE } else { LEASE }));
        let child = match known {
            Some(child) if !resync && held >= child.expected => {
                Child { sent: child.sent.max(held), expected: child.sent, slot_until, ..child }
            }
            _ => Child {
                sent: held,
                expected: held,
                pushed: Position::default(),
                owed: true,
                wanted: None,
                slot_until,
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

    fn has_free_slot(&self, ctx: &Ctx, server: ServerId) -> bool {
        let with_slots = || self.children.iter().filter(|(_, child)| child.slot_until.is_some());
        let site = ctx.topology.site_of(server);
        let neighbours = with_slots().filter(|(child, _)| ctx.topology.site_of(**child) == site).count();
        with_slots().count() < SLOTS
            && (ctx.topology.role == Role::Secondary || neighbours < MEMBER_SLOTS_A_SITE)
    }

    /// Tells the children that this server is about to stop, so that they need not wait for a timeout. They are
    /// still fed until it does.
    pub fn bid_farewell(&self, ctx: &mut Ctx) {
        ctx.broadcast(self.children.keys().copied().collect(), ToMirror::Farewell);
    }

    fn expire(&mut self, ctx: &Ctx) {
        self.children.retain(|_, child| child.slot_until.is_none_or(|until| !ctx.passed(until)));
    }

    pub fn deadline(&self, chain: &Chain) -> Option<Instant> {
        let hurried = self.children.values().any(|child| child.is_hurried(chain));
        self.next_for_all(chain).into_iter().chain(hurried.then_some(self.hurry_rests_until)).min()
    }

    fn next_for_all(&self, chain: &Chain) -> Option<Instant> {
        self.children.values().any(|child| child.lacks(chain)).then_some(self.rests_until)
    }

    pub fn poll(&mut self, ctx: &mut Ctx, chain: &Chain) {
        if self.next_for_all(chain).is_some_and(|due| ctx.passed(due)) {
            self.push_to_all(ctx, chain);
        } else if ctx.passed(self.hurry_rests_until) {
            let hurried = self.children.iter().filter(|(_, child)| child.is_hurried(chain));
            for (server, sent) in Vec::from_iter(hurried.map(|(server, child)| (*server, child.sent))) {
                self.push(ctx, chain, sent, vec![server], false);
                self.hurry_rests_until = ctx.after(HURRIED_PACE);
            }
        }
    }

    fn push_to_all(&mut self, ctx: &mut Ctx, chain: &Chain) {
        self.expire(ctx);
        // Children that are up to date come first. Children at the same height share one encoded push.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (server, child) in self.children.iter().filter(|(_, child)| child.lacks(chain)) {
            groups.entry((child.owed, child.sent)).or_default().push(*server);
        }
        for ((owed, sent), servers) in groups {
            if !owed || ctx.shared.budget.is_open(ctx.after(OVERDRAFT)) {
                self.push(ctx, chain, sent, servers, owed);
            }
        }
        let pace = if ctx.topology.role == Role::Primary { MEMBER_PACE } else { SECONDARY_PACE };
        self.rests_until = ctx.after(pace);
    }

    fn push(&mut self, ctx: &mut Ctx, chain: &Chain, sent: Option<Height>, to: Vec<ServerId>, owed: bool) {
        let (push, bytes) = chain.push_after(sent);
        if owed {
            ctx.shared.budget.spend(ctx.now.instant, (bytes * to.len()) as u64, TO_SECONDARIES);
        }
        for server in &to {
            match self.children.get_mut(server) {
                // A child that holds no state must copy one first, and asks again afterwards.
                Some(child) if child.slot_until.is_some() && sent.is_some() => {
                    child.sent = sent.max(Some(push.tip.certificate.header.height));
                    (child.pushed, child.owed) = (chain.snapshot.certificate.position(), push.more);
                    child.wanted.take_if(|wanted| Some(*wanted) <= child.sent);
                }
                _ => drop(self.children.remove(server)),
            }
        }
        ctx.broadcast(to, ToMirror::Push(push));
    }
}

impl Child {
    fn lacks(&self, chain: &Chain) -> bool {
        self.owed || self.pushed != chain.snapshot.certificate.position()
    }

    fn is_hurried(&self, chain: &Chain) -> bool {
        !self.owed && self.wanted.is_some_and(|wanted| wanted <= chain.header().height)
    }
}
