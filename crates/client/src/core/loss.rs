//! Whether a recovery has dropped a header that a user has seen. The floor's height alone would not reveal that, since the
//! ring reaches the same height again with other contents. Nor would its epoch, whose number a recovery can use again.

use keel_proof::limits::ANNOUNCED_CUTS;
use keel_proof::{Cut, Epoch, RingId};

use super::cluster_view::{ClusterView, Ring};
use super::session::{Floor, Session};
use crate::Error;

/// A floor that is not in a ring's history, as the client knows that.
struct Loss {
    /// The recovery to which it is put down.
    cut: Cut,
    /// False if it may be the client's epoch chain that was dropped, and not the floor. Only the catalog can say.
    is_certain: bool,
}

impl ClusterView {
    /// Fails if a recovery has dropped, or may have dropped, a header that the user has seen of this ring's keys.
    ///
    /// That header may be of another ring of the family: one that this ring split off from, or a child ring whose split
    /// was dropped. So each floor is judged by every ring that it descends from, and counts here if this ring has the
    /// recovery in its own history. In a child ring in which the user has no floor yet, every loss in the family counts.
    pub(crate) fn check_kept(&self, id: RingId, session: &Session) -> Result<(), Error> {
        let own_cuts = &self.rings[&id].cuts;
        let is_new_to_user = id != id.founded() && session.floor(id) == Floor::default();
        let mut verdict = self.check_not_voided(id, session.floor(id));
        if own_cuts.is_empty() && !is_new_to_user {
            return verdict;
        }
        for (of, floor) in session.floors().into_iter().filter(|(of, _)| of.founded() == id.founded()) {
            let mut judges = Vec::from_iter(floor.ancestors().map(|(_, ancestor)| ancestor.ring));
            judges.retain(|judge| self.rings.get(judge).is_some_and(|ring| !ring.disowned));
            judges.extend([of, id]);
            judges.sort_unstable();
            judges.dedup();
            for (&ring, judge) in judges.iter().filter_map(|judge| self.rings.get_key_value(judge)) {
                let counts = |cut: &Cut| is_new_to_user || own_cuts.contains(cut);
                match judge.loss(of, &floor, self.announced(ring), counts) {
                    Some(Loss { cut, is_certain: true }) => {
                        return Err(Error::Rewound { ring, seen: floor.height, kept: cut.height });
                    }
                    Some(_) => verdict = verdict.and(Err(Error::Disputed { ring })),
                    None => {}
                }
            }
        }
        verdict
    }

    /// Fails if the floor descends from a recovery, and the ring has passed that epoch with none, so that no cut shows the loss.
    fn check_not_voided(&self, id: RingId, floor: Floor) -> Result<(), Error> {
        let (ring, since) = (&self.rings[&id], floor.lineage.unwrap_or_default().since);
        let is_passed = Epoch(0) < since && since <= ring.committee().epoch;
        let may_have_its_cut =
            ring.cuts.len() >= ANNOUNCED_CUTS || ring.cuts.iter().any(|cut| cut.epoch <= since);
        if !is_passed || may_have_its_cut || id == RingId::CATALOG {
            Ok(())
        } else if since <= self.announced(id) {
            Err(Error::Voided { ring: id, seen: floor.height })
        } else {
            Err(Error::Disputed { ring: id })
        }
    }
}

impl Ring {
    /// Judges a floor in the ring `of` by those of this ring's cuts that count. The catalog has `announced` this epoch.
    fn loss(
        &self,
        of: RingId,
        floor: &Floor,
        announced: Epoch,
        counts: impl Fn(&Cut) -> bool,
    ) -> Option<Loss> {
        let shared = self.last_shared_epoch(of, floor)?;
        let cuts = || self.cuts.iter().copied().filter(|cut| cut.epoch <= shared && counts(cut));
        // Lemma 2 vouches only for a header at or past the floor's position. Views start anew in each epoch.
        let is_on_an_earlier_branch = |cut: &Cut| cut.epoch == floor.epoch.next() && cut.view < floor.view;
        let since = cuts().filter(|cut| cut.epoch > floor.epoch);
        let lossy = since.filter(|cut| cut.height < floor.height || is_on_an_earlier_branch(cut));
        if let Some(cut) = lossy.min_by_key(|cut| cut.height) {
            return Some(Loss { cut, is_certain: true });
        }
        let loss_by =
            |epoch, is_certain| Some(Loss { cut: cuts().rfind(|cut| cut.epoch <= epoch)?, is_certain });
        // Of two histories at most one goes on, so the user has lost the other.
        if let Some(loss) = floor.forked.filter(|epoch| *epoch <= shared).and_then(|it| loss_by(it, true)) {
            return Some(loss);
        }
        // Nobody announces the catalog's own epochs, so its recoveries are believed as they are.
        let last_recovery = cuts().rfind(|cut| cut.lineage().is_some_and(|it| floor.bypasses(it)));
        let believed = last_recovery.filter(|_| of == RingId::CATALOG).map(|cut| cut.epoch);
        let settled = announced.max(believed.unwrap_or_default());
        let differences = self.differences(floor).filter(|epoch| *epoch <= shared);
        let losses = differences.filter_map(|epoch| loss_by(epoch, epoch <= settled));
        losses.min_by_key(|loss| (!loss.is_certain, loss.cut.height))
    }

    /// The last epoch of this ring in which a recovery would have come before a floor in the ring `of`, or have dropped it.
    /// `None` if the floor is not known to descend from this ring.
    fn last_shared_epoch(&self, of: RingId, floor: &Floor) -> Option<Epoch> {
        let committee = self.committee();
        // A split that we have yet to hear of comes after every epoch that we know.
        let next_child = committee.ring.child_ring(&committee.range);
        let mut rings = floor.ancestors().map(|(_, ancestor)| ancestor.ring).chain([of]);
        if of == committee.ring || rings.any(|ring| ring == next_child) {
            return Some(committee.epoch);
        }
        let (left, _) = floor.ancestors().find(|(_, ancestor)| ancestor.ring == committee.ring)?;
        Some(left.next().min(committee.epoch))
    }

    /// The epochs in which the floor's history is not this ring's, if the floor is in this ring up to then.
    fn differences(&self, floor: &Floor) -> impl Iterator<Item = Epoch> {
        let is_not_its_ancestor = |cut: &&Cut| match cut.lineage() {
            Some(recovery) => {
                floor.bypasses(recovery)
                    || floor.ancestor(cut.epoch).is_some_and(|it| it.name != recovery.name)
            }
            // The cut does not name the handover that it completed, but that epoch has only higher headers.
            None => cut.epoch == floor.epoch && floor.height <= cut.height,
        };
        // An announcement that has an earlier cut has every later one that began a lineage, so this one was not trimmed.
        let unknown_lineage =
            floor.lineage.filter(|it| self.cuts.iter().all(|cut| cut.lineage() != Some(*it)));
        let other_committees = floor.ancestors().filter(|(epoch, theirs)| {
            theirs.ring == self.committee().ring && self.ancestor(*epoch).is_some_and(|ours| ours != *theirs)
        });
        let recoveries = self.cuts.iter().filter(is_not_its_ancestor).map(|cut| cut.epoch);
        recoveries.chain(unknown_lineage.map(|it| it.since)).chain(other_committees.map(|(epoch, _)| epoch))
    }
}
