//! Rule E4: a member of the catalog has a new key in each epoch, and erases the last.

use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::state::Note;
use keel_proof::{OfferedKey, Op, PublicKey, RingId, SecretKey};

use super::Seat;
use crate::step::Step;

const REPEAT: Duration = Duration::from_secs(2);

impl Seat {
    /// The lineage has grown, and is in the log.
    pub(super) fn renew_key(&self, step: &mut Step) {
        step.sealer.keys.follow(self.me, &self.lineage);
        if self.ring() == RingId::CATALOG && step.sealer.keys.catalog.follow(self.me, &self.lineage) {
            step.rare(self.ring(), RareEvent::ErasedCatalogKey);
            step.erase_old_keys();
        }
    }

    /// Keeps the catalog told of our next keys, for its handovers to name.
    pub(super) fn tick_renewal(&mut self, step: &mut Step) {
        let seated = self.ring() == RingId::CATALOG && step.sealer.keys.catalog.seated_in.is_some();
        if !seated || step.instant() < self.membership.next_renewal {
            return;
        }
        self.membership.next_renewal = step.instant() + REPEAT;
        let keys = step.sealer.keys.catalog.all();
        let noted = self.chain.last().state.note::<Vec<PublicKey>>(Note::NextKeys(self.me));
        if noted.is_ok_and(|noted| noted != Some(keys.iter().map(SecretKey::public).collect())) {
            let identity = step.context.identity.public();
            let offers = keys.iter().map(|key| OfferedKey::new(key, identity)).collect();
            self.ask_for_epoch(step, Op::NextKeys(offers));
        }
    }
}
