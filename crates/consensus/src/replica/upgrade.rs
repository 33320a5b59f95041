//! Rule E5: a member whose ring follows older rules than it knows asks for a handover to the newest.

use keel_proof::{Op, Ruleset};

use super::Replica;
use super::renewal::REPEAT;
use crate::ctx::Ctx;

impl Replica {
    pub(super) fn tick_upgrade(&mut self, ctx: &mut Ctx) {
        let committee = self.pbft.committee();
        if committee.ruleset < Ruleset::NEWEST && ctx.instant() >= self.membership.next_upgrade {
            let op = Op::RaiseRules { epoch: committee.epoch, ruleset: Ruleset::NEWEST };
            self.membership.next_upgrade = ctx.instant() + REPEAT;
            self.ask_for_epoch(ctx, op);
        }
    }
}
