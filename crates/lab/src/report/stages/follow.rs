//! Follows one save back from its answer, along the votes that completed its two quorums.
//!
//! Each step back ends where the last began, so the stages and the network's delays add up to the save's wait.

use super::Stage::{self, *};
use super::traces::Trace;
use crate::formats::topology::Topology;
use crate::formats::trace::{BlockAt, Round};

/// A save as its client saw it. Times are Unix microseconds.
pub(super) struct Save {
    pub request: u64,
    pub site: usize,
    pub quorum: usize,
    pub due: i64,
    pub start: i64,
    pub end: i64,
    /// The least that the network allows.
    pub path_us: i64,
}

/// Microseconds, by [`Stage`].
pub(super) type Times = [i64; Stage::ALL.len()];

struct Walk<'a> {
    traces: &'a [Trace],
    topology: &'a Topology,
    /// The block whose certificate made the save final. It may be later than the save's own.
    block: BlockAt,
    /// Where the walk has got to, and when.
    here: &'a Trace,
    at: i64,
    times: Times,
}

/// `None` if no member at the user's site answered, or if the traces show no single way, as in a change of view.
pub(super) fn follow(save: &Save, traces: &[Trace], topology: &Topology) -> Option<Times> {
    let (_, own) = traces.iter().filter_map(|trace| trace.proposed.get(&save.request)).max()?;
    let (here, block, certified) =
        traces.iter().filter(|trace| trace.site == save.site).find_map(|trace| {
            let (block, at) =
                trace.certified.range(own..).next().filter(|(block, _)| block.ring == own.ring)?;
            Some((trace, *block, *at))
        })?;
    let mut walk = Walk { traces, topology, block, here, at: save.end, times: Times::default() };
    walk.back_to(certified, Answer)?;

    let committer = walk.back_to_quorum(Round::Commit, save.quorum, Counting)?;
    walk.back_to_voter(committer, Round::Commit)?;
    let (prepared, _) = walk.quorum(Round::Prepare, save.quorum)?;
    let executed = walk.executed()?;
    walk.back_through_vote(Round::Commit, prepared.max(executed))?;
    // A member that is slow to execute the block may have a quorum of the others' votes before it is done.
    if prepared > executed {
        let preparer = walk.back_to_quorum(Round::Prepare, save.quorum, BeforeSyncs)?;
        walk.back_to_voter(preparer, Round::Prepare)?;
        walk.back_through_vote(Round::Prepare, walk.executed()?)?;
    }

    let leader = walk.back_to_quorum(Round::Propose, 1, MemberExecutes)?;
    let drafted = leader.drafted.get(&block)?;
    walk.back_across(leader, drafted.end, Proposal)?;
    walk.back_to(drafted.start, LeaderExecutes)?;
    walk.back_to(*leader.submitted.get(&save.request)?, Block)?;
    walk.back_to(walk.at - walk.delay_us(save.site), Route)?;
    walk.back_to(save.start, Client)?;
    walk.back_to(save.due, Late)?;
    walk.times[Route as usize] -= save.path_us;
    Some(walk.times)
}

impl<'a> Walk<'a> {
    fn back_to(&mut self, time: i64, stage: Stage) -> Option<()> {
        let took = std::mem::replace(&mut self.at, time) - time;
        self.times[stage as usize] += took;
        (took >= 0).then_some(())
    }

    fn delay_us(&self, site: usize) -> i64 {
        (self.topology.delay_ms(site, self.here.site) * 1e3) as i64
    }

    /// When this server had so many of a round's messages, and who sent the last of them.
    fn quorum(&self, round: Round, count: usize) -> Option<(i64, &'a Trace)> {
        let (at, from) = *self.here.heard.get(&(self.block, round))?.get(count - 1)?;
        Some((at, self.traces.iter().find(|trace| trace.server == from)?))
    }

    fn back_to_quorum(&mut self, round: Round, count: usize, stage: Stage) -> Option<&'a Trace> {
        let (at, sender) = self.quorum(round, count)?;
        self.back_to(at, stage).map(|()| sender)
    }

    fn back_across(&mut self, sender: &'a Trace, sent: i64, stage: Stage) -> Option<()> {
        self.back_to(self.at - self.delay_us(sender.site), Route)?;
        self.here = sender;
        self.back_to(sent, stage)
    }

    fn back_to_voter(&mut self, voter: &'a Trace, round: Round) -> Option<()> {
        self.back_across(voter, voter.voted.get(&(self.block, round))?.0, Votes)
    }

    /// When this server had executed the block. A member does that in the first poll after the proposal came, unless
    /// that poll leaves the ring with a job: the block's own, or one that the block's own must follow.
    fn executed(&self) -> Option<i64> {
        let (Self { here, block, .. }, ring) = (self, self.block.ring);
        if let Some(drafted) = here.drafted.get(block) {
            return Some(drafted.end);
        }
        let (heard, _) = self.quorum(Round::Propose, 1)?;
        let polled = *here.polls.get(here.polls.partition_point(|at| *at < heard))?;
        let (voted, _) =
            *here.voted.get(&(*block, Round::Prepare)).or(here.voted.get(&(*block, Round::Commit)))?;
        let last_sync = here.syncs[..here.syncs.partition_point(|sync| sync.end <= voted)].last()?.start;
        let running = here.jobs.range((ring, i64::MIN)..(ring, heard)).next_back().map(|(_, back)| *back);
        let running = running.filter(|back| *back > polled);
        let own =
            here.jobs.range((ring, heard)..=(ring, if running.is_some() { i64::MAX } else { polled })).next();
        let ends = [own.map(|(_, back)| *back), running, Some(polled)];
        ends.into_iter().flatten().find(|end| *end <= last_sync)
    }

    /// Goes back from the sending of this server's vote to the time at which it was `ready` to be synced.
    fn back_through_vote(&mut self, round: Round, ready: i64) -> Option<()> {
        let ((sent, unsynced_at), syncs) = (*self.here.voted.get(&(self.block, round))?, &self.here.syncs);
        let mut syncs = syncs[syncs.partition_point(|sync| sync.start < ready)..]
            .iter()
            .take_while(|sync| sync.end <= sent);
        let sync = match unsynced_at {
            Some(unsynced_at) => syncs.find(|sync| sync.end > unsynced_at),
            None => syncs.last(),
        }?;
        self.back_to(sync.end, Signing)?;
        self.back_to(sync.start, Syncs)?;
        self.back_to(ready, BeforeSyncs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::formats::trace::{Line, Step};

    /// The leader is server 0. Server 1 completes the prepare quorum of server 2, which completes the leader's commit
    /// quorum. Each step takes a time of its own.
    #[test]
    fn each_step_on_the_way_that_completed_the_quorums_goes_to_its_stage() {
        let topology = Topology::tidewater().scaled(0.001);
        let delay = |from, to| (topology.delay_ms(from, to) * 1e3) as i64;
        let (a, b, c) = (delay(0, 1), delay(0, 1) + delay(1, 2), delay(0, 1) + delay(1, 2) + delay(2, 0));
        let block = BlockAt { ring: 7, height: 9 };
        let heard = |round, from| Step::Heard { block, round, from };
        let trace = |server: u32, steps: Vec<(i64, Step)>| {
            let started = (0, Step::Started { server, site: server as usize });
            Trace::of([started].into_iter().chain(steps).map(|(at, step)| Line(at, step)))
        };
        let leader = vec![
            (3, Step::Submitted(5)),
            (10, Step::Proposed { block, began: 6, requests: vec![5] }),
            (20, heard(Round::Commit, 1)),
            (c + 105, heard(Round::Commit, 2)),
            (c + 120, Step::Certified(block)),
        ];
        let preparer = vec![
            (a + 15, heard(Round::Propose, 0)),
            (a + 16, Step::Polled),
            (a + 21, Step::Computed { ring: 7, asked: a + 16 }),
            (a + 25, Step::Synced { asked: a + 17 }),
            (a + 36, Step::Synced { asked: a + 28 }),
            (a + 40, Step::Synced { asked: a + 37 }),
            (a + 45, Step::Voted { block, round: Round::Prepare, unsynced_at: Some(0) }),
        ];
        let committer = vec![
            (11, heard(Round::Propose, 0)),
            (12, Step::Polled),
            (13, heard(Round::Prepare, 0)),
            (b + 55, heard(Round::Prepare, 1)),
            (b + 78, Step::Synced { asked: b + 66 }),
            (b + 91, Step::Voted { block, round: Round::Commit, unsynced_at: None }),
        ];
        let traces = [trace(0, leader), trace(1, preparer), trace(2, committer)];
        let save = Save { request: 5, site: 0, quorum: 2, due: 0, start: 1, end: c + 136, path_us: c - 17 };
        let times = follow(&save, &traces, &topology).unwrap();
        assert_eq!(times, [1, 2, 3, 4, 5, 6, 7 + 11, 8 + 12, 9 + 13, 10 + 14, 15, 16, 17]);
        assert_eq!(follow(&Save { site: 3, ..save }, &traces, &topology), None);
    }
}
