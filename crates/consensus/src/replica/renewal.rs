//! Rule E4: a member of the catalog has a new voting key in each epoch, and erases the previous one.

use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::state::Note;
use keel_proof::{OfferedKey, Op, PublicKey, RingId, SecretKey};

use super::Replica;
use crate::ctx::Ctx;

pub(super) const REPEAT: Duration = Duration::from_secs(2);

impl Replica {
    /// Brings the keyring up to date with the epoch chain. Call this once the chain's new epochs are in the log.
    pub(super) fn renew_key(&self, ctx: &mut Ctx) {
        ctx.batch_signer.keys.follow(self.me, &self.epoch_chain);
        if self.ring() == RingId::CATALOG && ctx.batch_signer.keys.catalog.follow(self.me, &self.epoch_chain)
        {
            ctx.rare(self.ring(), RareEvent::ErasedCatalogKey);
            ctx.erase_old_keys();
        }
    }

    /// Makes sure that the catalog's state lists our next keys, so that its handovers can name them.
    pub(super) fn tick_renewal(&mut self, ctx: &mut Ctx) {
        let seated = self.ring() == RingId::CATALOG && ctx.batch_signer.keys.catalog.seated_in.is_some();
        if !seated || ctx.instant() < self.membership.next_renewal {
            return;
        }
        self.membership.next_renewal = ctx.instant() + REPEAT;
        let keys = ctx.batch_signer.keys.catalog.all();
        let noted = self.blocks.last().state.note::<Vec<PublicKey>>(Note::NextKeys(self.me));
        if noted.is_ok_and(|noted| noted != Some(keys.iter().map(SecretKey::public).collect())) {
            let identity = ctx.context.identity.public();
            let offers = keys.iter().map(|key| OfferedKey::new(key, identity)).collect();
            self.ask_for_epoch(ctx, Op::NextKeys(offers));
        }
    }
}
