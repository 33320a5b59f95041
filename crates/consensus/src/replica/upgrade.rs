//! Rules E5 and E11: a member whose ring is below the cluster's level asks for the handover that raises it.

use keel_proof::catalog::in_runs;
use keel_proof::state::Note;
use keel_proof::{Committee, Epoch, Op, RingId, Ruleset};
use keel_wire::consensus::ToMember;

use super::Replica;
use super::renewal::REPEAT;
use crate::ctx::Ctx;

impl Replica {
    pub(super) fn tick_upgrade(&mut self, ctx: &mut Ctx) {
        if ctx.instant() < self.membership.next_upgrade {
            return;
        }
        if let Some(op) = self.step_to_the_level(ctx) {
            self.membership.next_upgrade = ctx.instant() + REPEAT;
            self.ask_for_epoch(ctx, op);
        } else if self.pbft.committee().ruleset == Ruleset::MADE_UP && self.pbft.leader() == self.me {
            self.membership.next_upgrade = ctx.instant() + REPEAT;
            self.broadcast(ctx, ToMember::MadeUp);
            self.ask_for_epoch(ctx, Op::MadeUp);
        }
    }

    /// The ring first learns that the catalog has gone on, and then obeys the order that the catalog did.
    fn step_to_the_level(&self, ctx: &Ctx) -> Option<Op> {
        let (ours, directory) = (self.pbft.committee(), &ctx.context.directory);
        if ours.ruleset < Ruleset::FIRST_LEVEL {
            return Some(Op::RaiseRules { epoch: ours.epoch, ruleset: Ruleset::FIRST_LEVEL });
        }
        if ours.ruleset >= directory.level() || ours.ring == RingId::CATALOG || ours.is_provisional {
            return None;
        }
        let (catalog, next) = (directory.layouts().last()?.catalog(), ours.ruleset.next());
        let known = self.blocks.last().state.note::<Committee>(Note::Catalog).ok()?;
        if known.as_ref().is_none_or(|known| known.ruleset < next) {
            let unknown = catalog.page(known.map_or(Epoch(0), |known| known.epoch));
            return in_runs(unknown.to_vec()).into_iter().next().map(Op::FollowCatalog);
        }
        let order = catalog.order_for_level(next).filter(|it| it.order.appointment == ours.appointment)?;
        Some(Op::RaiseLevel(order.clone().into()))
    }
}
