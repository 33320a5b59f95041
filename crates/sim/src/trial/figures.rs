//! Computes a trial's figures from its history. `lab/README.md` defines the terms.

use std::time::Duration;

use super::RING;
use crate::{Ask, Call, Sim};

/// The time that the ring and the clients have to adapt to a fault.
pub(super) const ONSET: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    /// The 99th percentile of the wait beyond the network's own time, for the saves that began after the onset.
    /// `wait` is the 99th percentile of their whole wait.
    pub excess: Duration,
    pub wait: Duration,
    pub longest_wait: Duration,
    /// The longest time in which a save waited and none was answered.
    pub stall: Duration,
    /// How long the home leader kept its place, if it lost it.
    pub replaced: Option<Duration>,
    /// How many honest leaders were replaced by any member but the home leader. The home leader itself is not
    /// counted.
    pub honest_deposed: usize,
    /// Whether the home leader leads at the end.
    pub is_home: bool,
}

impl Figures {
    pub(super) fn measure(self, sim: &Sim, began: Duration) -> Self {
        let saves: Vec<_> = sim.history.calls.iter().filter(|call| ended(call) >= began).collect();
        let settled = || saves.iter().filter(|call| call.began.at >= began + ONSET);
        Self {
            excess: p99(settled().map(|call| wait(call).saturating_sub(network_time(sim, call)))),
            wait: p99(settled().map(|call| wait(call))),
            longest_wait: saves.iter().map(|call| wait(call)).max().unwrap_or_default(),
            stall: stall(&saves),
            ..self
        }
    }
}

fn ended(call: &Call) -> Duration {
    let Some((ended, Ok(_))) = &call.ended else { panic!("{call:?} got no answer") };
    ended.at
}

pub(super) fn wait(call: &Call) -> Duration {
    ended(call) - call.began.at
}

/// A save's wait beyond the network's own time. A call that is still open counts with its wait so far.
pub(super) fn excess(sim: &Sim, call: &Call) -> Duration {
    let ended = call.ended.as_ref().map_or(sim.now(), |(ended, _)| ended.at);
    (ended - call.began.at).saturating_sub(network_time(sim, call))
}

/// The time that the save needs for its messages alone, under the home leader.
fn network_time(sim: &Sim, call: &Call) -> Duration {
    let ring = if let Ask::Save(file, ..) = &call.ask { file.project.born_in() } else { RING };
    let committee = &sim.directory.rings[&ring];
    let site = sim.site_of_user(call.user);
    sim.directory.save_time(committee, committee.members[0].site, site, committee.quorum())
}

pub(super) fn p99(figures: impl Iterator<Item = Duration>) -> Duration {
    let mut figures: Vec<_> = figures.collect();
    figures.sort_unstable();
    figures.get(figures.len() * 99 / 100).copied().unwrap_or_default()
}

fn stall(saves: &[&Call]) -> Duration {
    let mut answers: Vec<_> = saves.iter().map(|call| ended(call)).collect();
    answers.sort_unstable();
    let unanswered_for = |call: &&Call| {
        let earlier = answers.partition_point(|answer| *answer <= call.began.at);
        let later = answers[earlier..].iter().take_while(|answer| **answer <= ended(call));
        let gaps = later.scan(call.began.at, |last, answer| Some(*answer - std::mem::replace(last, *answer)));
        gaps.max().unwrap_or_default()
    };
    saves.iter().map(unanswered_for).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use keel_proof::{Condition, SiteId};

    use super::*;
    use crate::{Ask, Detail, Shape};

    #[test]
    fn a_save_from_a_site_without_a_member_is_measured_from_that_site() {
        let mut sim = Sim::new(1, Shape { memberless: 1, ..Shape::tidewater("tokyo") }, Detail::Nothing);
        let user = sim.shape.sites();
        let call = sim.ask(user, Ask::Save(sim.file("notes"), Vec::new().into(), Condition::Always));
        let (committee, site) = (&sim.directory.rings[&RING], SiteId(user as u16));
        let from_there =
            sim.directory.save_time(committee, committee.members[0].site, site, committee.quorum());
        assert_eq!(network_time(&sim, sim.history.call(call)), from_there);
    }
}
