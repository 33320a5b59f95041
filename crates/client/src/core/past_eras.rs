//! Whether a ring's recoveries may have lost saves. Those from before our epoch chain begins (rule E9) are traced from
//! the ring's founding, which takes a read for each page.

use keel_proof::{Epoch, EpochChain, EpochChange, Era, RingId, Verifier};

use super::cluster_view::{ClusterView, Ring};

impl ClusterView {
    /// Whether the ring has kept every save of this era. A recovery that may lose one begins with a provisional epoch
    /// (rule W16). An error means that a read must first bring the changes from that epoch on.
    pub(crate) fn has_kept_all_of(&mut self, id: RingId, era: Era) -> Result<bool, Epoch> {
        let founded = self.directory().epoch_chain(id.founded());
        let ring = self.ring(id);
        let mut chains = vec![&ring.epoch_chain];
        let first = &ring.epoch_chain.committees()[0];
        if era < first.era {
            ring.traced = ring.traced.take().or(founded);
            let Some(traced) = &ring.traced else { return Ok(false) };
            if traced.committee().epoch < first.epoch {
                return Err(traced.committee().epoch);
            }
            if traced.committee_at(first.epoch) != Some(first) || skips_an_era(traced) {
                ring.traced = None;
                return Err(Epoch(0));
            }
            chains.push(traced);
        }
        let committees = || chains.iter().flat_map(|chain| chain.committees());
        Ok(committees().any(|it| it.era == era) && !committees().any(|it| it.era > era && it.is_provisional))
    }
}

impl Ring {
    /// The epoch from which a read asks for the changes.
    pub(super) fn epoch_to_name(&self) -> Epoch {
        let traced = self.traced.as_ref().map(|traced| traced.committee().epoch);
        traced.filter(|epoch| *epoch < self.epoch_chain.first_epoch()).unwrap_or(self.committee().epoch)
    }

    pub(super) fn trace(&mut self, verifier: &Verifier, page: &[EpochChange]) {
        let (id, first) = (self.epoch_chain.ring(), self.epoch_chain.first_epoch());
        if let Some(traced) = self.traced.take_if(|traced| traced.committee().epoch < first) {
            // The page may end with the split that made this ring.
            let turn = |traced: EpochChain| traced.clone().trace(verifier, id, &[]).unwrap_or(traced);
            self.traced = traced.trace_page(verifier, page).ok().map(turn);
        }
    }
}

/// ⚠ Stolen keys of an old epoch could lead past one recovery to the next. That one's order still names the era between.
fn skips_an_era(chain: &EpochChain) -> bool {
    chain
        .since(Epoch(0))
        .iter()
        .zip(chain.committees())
        .any(|(change, before)| change.last_header().era > before.era)
}
