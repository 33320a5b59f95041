//! How rulesets before [3](keel_proof::Ruleset::V3) evened out a site. It is kept so that their blocks replay
//! (rule E5).

use std::cmp::Reverse;

use keel_proof::Server;
use keel_proof::balance::Reason;

use super::{LEAST_GAP, Plan, Ring, seats_of, total};

impl Plan<'_> {
    /// Moves one seat away from the most loaded server for which a helpful move exists.
    pub(super) fn move_one_seat(&mut self) -> Option<()> {
        let seats = self.seats_by_server();
        let mut servers = Vec::from_iter(self.situation.directory.primaries().map(|server| {
            let seats = seats_of(&seats, server.id);
            (server, total(seats), self.doubt(seats))
        }));
        servers.sort_by_key(|(_, weight, _)| Reverse(*weight));
        let (ring, leaver, joiner) = servers.iter().find_map(|&(leaver, high, leavers_doubt)| {
            let seats = seats_of(&seats, leaver.id);
            let movable = Vec::from_iter(seats.iter().filter(|(ring, _)| self.may_move(ring, leaver)));
            let mut neighbours = servers.iter().rev().filter(|(other, ..)| other.site == leaver.site);
            neighbours.find_map(|&(joiner, low, joiners_doubt)| {
                let noise = leavers_doubt + joiners_doubt;
                let gap = high.checked_sub(low).filter(|gap| *gap >= LEAST_GAP.max(high / 8).max(noise))?;
                // Rule B5. Skip a seat that is small beside both the gap and the leaver's other seats, since moving
                // it is not worth an epoch.
                let least = high.checked_div(seats.len() as u64)?.min(gap / 8);
                let helpful = movable.iter().filter(|(ring, weight)| {
                    (least..=gap / 4 * 3).contains(weight)
                        && self.is_free_to_copy(joiner.id)
                        && !self.agreed.has_long_history(joiner.id)
                        && self.may_join(joiner.id, ring)
                });
                let (ring, _) = helpful.min_by_key(|(_, weight)| weight.abs_diff(gap / 2))?;
                Some((*ring, leaver.id, joiner))
            })
        })?;
        self.reseat(ring, leaver, joiner, Reason::UnevenLoad);
        Some(())
    }

    fn may_move(&self, ring: &Ring, leaver: &Server) -> bool {
        let has_place = match self.chosen.get(&ring.id) {
            Some(reason) => *reason == Reason::UnevenLoad && self.joiners(ring).count() < ring.most_leavers(),
            None => self.has_place(&[Reason::UnevenLoad, Reason::DeadServer]) && self.is_settled(ring),
        };
        has_place
            && ring.committee.member(leaver.id).is_ok()
            && !self.agreed.is_silent(leaver.id)
            && !ring.history.resting.contains_key(&leaver.site)
    }
}
