//! Rule R1: whose answers a member needs after a start, before it takes its own log for recent.
//!
//! Members that start together cannot vouch for each other, since all their disks may be old. The ring's followers can,
//! and a certificate proves itself, so a lying follower can only be silent or old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Directory, RingId, ServerId};

/// How long to wait for the remaining members, once 2f have answered, if our log is not in doubt.
const GRACE: Duration = Duration::from_millis(700);

/// How long a silent server is waited for if the log is in doubt. The time alone never ends the wait. It is half of a
/// client's patience, so that a command which begins as the power returns still gets its answer.
pub const SILENCE: Duration = Duration::from_secs(5);

/// The answers to this start's SYNC.
#[derive(Default)]
pub(super) struct RollCall {
    /// When 2f members had answered.
    since: Option<Instant>,
    /// The members and followers that have answered, and whether each was a member in touch.
    answered: BTreeMap<ServerId, bool>,
    /// The silent servers, once the wait for them has outlasted [`GRACE`].
    pub awaited: Vec<ServerId>,
}

/// The servers that a roll call asks.
pub(super) struct Roll {
    /// The other members.
    pub members: Vec<ServerId>,
    pub faults: usize,
    /// The followers at each site that has any.
    pub followers: Vec<Vec<ServerId>>,
    /// Whether we voted before this start, with a key that we still have. Only then can a follower show a lost vote.
    pub has_voted: bool,
}

impl Roll {
    pub fn new(
        directory: &Directory,
        ring: RingId,
        members: Vec<ServerId>,
        faults: usize,
        has_voted: bool,
    ) -> Self {
        Self { members, faults, followers: directory.vouchers(ring).map(<[_]>::to_vec).collect(), has_voted }
    }
}

impl RollCall {
    pub fn on_answer(&mut self, from: ServerId, is_in_touch: bool) {
        *self.answered.entry(from).or_default() |= is_in_touch;
    }

    pub fn silent<'a>(&self, servers: impl IntoIterator<Item = &'a ServerId>) -> BTreeSet<ServerId> {
        servers.into_iter().copied().filter(|server| !self.answered.contains_key(server)).collect()
    }

    /// The members that have not answered, or were not in touch when they did.
    pub fn unsure(&self, roll: &Roll) -> Vec<ServerId> {
        roll.members.iter().copied().filter(|server| self.answered.get(server) != Some(&true)).collect()
    }

    /// Whether the answers are enough. `is_sound` says that the log is known to have lost no vote of this epoch.
    pub fn is_over(&mut self, now: Instant, roll: &Roll, is_sound: bool) -> bool {
        let (members, followers) = (self.silent(&roll.members), self.silent(roll.followers.iter().flatten()));
        if roll.members.len() - members.len() < 2 * roll.faults {
            return false;
        }
        let waited = now.since(*self.since.get_or_insert(now));
        let in_touch = roll.members.len() - self.unsure(roll).len();
        let sites =
            roll.followers.iter().filter(|site| site.iter().any(|it| !followers.contains(it))).count();
        let is_over = if is_sound || in_touch >= 2 * roll.faults {
            members.is_empty() || waited >= GRACE
        } else if members.is_empty() {
            // Rule R5. A follower that is newer than our disk is not on the roll until it has called.
            followers.is_empty() && !roll.has_voted || waited >= SILENCE
        } else {
            2 * sites > roll.followers.len() && waited >= SILENCE
        };
        if !is_over && waited > GRACE {
            self.awaited = members.into_iter().chain(followers).collect();
        }
        is_over
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r1_members_that_start_together_wait_for_a_silent_follower() {
        let (members, follower) = ([1, 2, 3].map(ServerId), ServerId(4));
        let roll =
            Roll { members: members.into(), faults: 1, followers: vec![vec![follower]], has_voted: false };
        let mut call = RollCall::default();
        members.into_iter().for_each(|member| call.on_answer(member, false));
        let times = [Duration::ZERO, SILENCE - Duration::from_millis(1), SILENCE];
        assert_eq!(times.map(|time| call.is_over(Instant(time), &roll, false)), [false, false, true]);
    }

    #[test]
    fn r5_members_that_start_together_wait_for_a_follower_that_they_do_not_list() {
        let members = [1, 2, 3].map(ServerId);
        let roll = Roll { members: members.into(), faults: 1, followers: Vec::new(), has_voted: true };
        let mut call = RollCall::default();
        members.into_iter().for_each(|member| call.on_answer(member, false));
        let times = [Duration::ZERO, SILENCE - Duration::from_millis(1), SILENCE];
        assert_eq!(times.map(|time| call.is_over(Instant(time), &roll, false)), [false, false, true]);
    }
}
