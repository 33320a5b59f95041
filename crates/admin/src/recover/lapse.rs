//! Rule F9: a recovery that gives up a quorum waits until that quorum's logs are no longer sound.
//!
//! Members with sound logs go on without anyone's word (rule R1). A quorum of them that came back after the recovery would
//! confirm saves that the ring never gets.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::Committee;
use keel_proof::limits::SOUND_FOR;
use keel_wire::reply::Reply;

use super::Recovery;
use crate::{Operator, Question, Transport};

/// How often the wait looks whether the missing members are back.
const LOOK_EVERY: Duration = Duration::from_secs(5);

impl<T: Transport> Operator<T> {
    /// Returns once nobody has heard for [`SOUND_FOR`] from any quorum that these plans give up. `announce` is told how long
    /// that will take, if it takes any time.
    pub async fn await_lapse(&self, plans: &[Recovery], announce: impl FnOnce(Duration)) {
        let given_up = Vec::from_iter(plans.iter().flat_map(|plan| self.committees_given_up(plan)));
        let mut announce = Some(announce);
        // The operator's clock may jump, so only our own pauses count. They also bound what a liar's word can cost.
        let mut waited = Duration::ZERO;
        while waited < SOUND_FOR {
            let silences = join_all(given_up.iter().map(|committee| self.silence_of_quorum(committee))).await;
            let Some(silence) = silences.into_iter().flatten().min().filter(|it| *it < SOUND_FOR) else {
                return;
            };
            let left = SOUND_FOR - silence.max(waited);
            if let Some(announce) = announce.take() {
                announce(left);
            }
            self.transport.pause(left.min(LOOK_EVERY)).await;
            waited += left.min(LOOK_EVERY);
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

    /// For how long no member that answers has heard from any that does not: zero if none can tell. `None` if the latter are
    /// no quorum, so that the fence will stop them.
    async fn silence_of_quorum(&self, committee: &Committee) -> Option<Duration> {
        let mut missing = Vec::from_iter(committee.servers());
        let mut reports = Vec::new();
        for (server, heard) in self.ask_each(&missing, &Question::Silences(committee.ring)).await {
            if let Reply::Silences(silences) = heard.reply {
                missing.retain(|it| *it != server);
                reports.push(BTreeMap::from_iter(silences));
            }
        }
        if missing.len() < committee.quorum() {
            return None;
        }
        let seconds =
            reports.iter().flat_map(|report| missing.iter().map(|it| *report.get(it).unwrap_or(&0)));
        Some(Duration::from_secs(seconds.min().unwrap_or(0)))
    }
}
