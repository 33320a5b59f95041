//! Rule F9: a recovery that gives up a quorum waits until that quorum's logs are no longer sound.
//!
//! Members with sound logs go on without anyone's word (rule R1). A quorum of them that came back after the recovery would
//! confirm saves that the ring never gets.

use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::Committee;
use keel_proof::limits::SOUND_FOR;

use super::Recovery;
use crate::{Operator, Question, Transport};

/// How often the wait looks whether the missing members are back.
const LOOK_EVERY: Duration = Duration::from_secs(5);

impl<T: Transport> Operator<T> {
    /// Returns after [`SOUND_FOR`], or once no quorum that these plans give up is missing. `announce` is told of a wait.
    ///
    /// ⚠ Only our own pauses count. A member that has long been silent may have been cut off, and stopped a moment ago.
    pub async fn await_lapse(&self, plans: &[Recovery], announce: impl FnOnce(Duration)) {
        let given_up = Vec::from_iter(plans.iter().flat_map(|plan| self.committees_given_up(plan)));
        let mut announce = Some(announce);
        let mut waited = Duration::ZERO;
        while waited < SOUND_FOR {
            let are_missing = join_all(given_up.iter().map(|it| self.is_a_quorum_missing(it))).await;
            if !are_missing.contains(&true) {
                return;
            }
            if let Some(announce) = announce.take() {
                announce(SOUND_FOR);
            }
            self.transport.pause(LOOK_EVERY).await;
            waited += LOOK_EVERY;
        }
    }

    /// The committees of the ring's known epochs, from the fenced one on, of which a quorum did not answer.
    fn committees_given_up<'a>(&'a self, plan: &'a Recovery) -> impl Iterator<Item = &'a Committee> {
        let dropped = self.directory.newest_committee(plan.next.ring).filter(|_| plan.drops_an_epoch);
        let all = [plan.found.committee()].into_iter().chain(plan.successors()).chain(dropped);
        all.filter(|committee| {
            committee.servers().filter(|it| !plan.answered.contains(it)).count() >= committee.quorum()
        })
    }

    /// If not, the fence will stop the missing members.
    async fn is_a_quorum_missing(&self, committee: &Committee) -> bool {
        let members = Vec::from_iter(committee.servers());
        let answers = self.ask_each(&members, &Question::Seats).await;
        members.len() - answers.len() >= committee.quorum()
    }
}
