//! Shares a thread's reading, or its writing, among accounts and not among connections. It does no IO.
//!
//! A connection that is ready waits for a *turn*, in which it takes one short step. Servers' votes go first, then all
//! else of servers, and then clients. Each of the three has a budget of time in a pass, so a vote waits for a bounded
//! amount of clients' work, however many clients there are. Within each, groups of accounts share the time equally,
//! and so do the accounts of a group.

use std::time::Duration;

use super::pace::stretch;
use crate::GroupFairQueue;
use crate::admission::Account;
use keel_wire::Lane;

/// The time in one pass for votes, for all else of servers, and for clients.
pub type Budget = [Duration; 3];

const CLIENTS: usize = 2;

const MS: Duration = Duration::from_millis(1);

/// The time for reading clients in one pass, unless the thread's owner sets another.
pub const FOR_CLIENTS: Duration = MS;

pub fn reading(for_clients: Duration) -> Budget {
    let ms = MS.mul_f64(stretch(for_clients));
    [ms, ms, for_clients]
}

/// Answers are larger than questions, and a proposal goes to many. If writing fell behind reading, the wait would be in
/// the outboxes, where nothing stale is dropped.
pub fn writing(for_clients: Duration) -> Budget {
    let ms = MS.mul_f64(stretch(for_clients));
    [ms, 3 * ms, 2 * for_clients]
}

/// The most messages that a connection delivers in one step.
pub const STEP_MESSAGES: usize = 64;

/// The least that a step counts as. If a new connection's first were free, a group could get ahead by opening thousands.
const LEAST_STEP: Duration = Duration::from_micros(5);

/// The most. A longer step has most likely lost its core, and its sender would sit out many passes beside a flood.
const LONGEST_STEP: Budget = [Duration::from_micros(250), Duration::from_millis(4), FOR_CLIENTS];

type Key = (Account, Lane);

pub struct Turns<T> {
    classes: [GroupFairQueue<Key, Key, T>; 3],
    left: Budget,
    /// The class whose turn it is.
    class: usize,
    /// The time that clients have taken, until the owner resets it.
    pub of_clients: Duration,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { classes: Default::default(), left: Budget::default(), class: 0, of_clients: Duration::ZERO }
    }
}

impl<T> Turns<T> {
    /// A turn costs what the connection's last step took.
    pub fn push(&mut self, (account, lane): Key, item: T, last_step: Duration) {
        let (class, lane) = match (account, lane) {
            (Account::Server(_), Lane::Votes) => (0, lane),
            (Account::Server(_), _) => (1, lane),
            // A client chooses its connections' lanes, and gains no share by that.
            _ => (CLIENTS, Lane::Batches),
        };
        let cost = last_step.clamp(LEAST_STEP, LONGEST_STEP[class]);
        self.classes[class].push_timed((account.group(), lane), (account, lane), item, cost);
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(GroupFairQueue::is_empty)
    }

    pub fn begin_pass(&mut self, budget: Budget) {
        (self.left, self.class) = (budget, 0);
    }

    /// Whose turn it is. `None` once the pass is over.
    pub fn next_turn(&mut self) -> Option<T> {
        loop {
            if !self.left.get(self.class)?.is_zero()
                && let Some((_, item)) = self.classes[self.class].pop()
            {
                return Some(item);
            }
            self.class += 1;
        }
    }

    /// Charges the pass for the turn that has just ended.
    pub fn took(&mut self, step: Duration) {
        self.left[self.class] = self.left[self.class].saturating_sub(step);
        if self.class == CLIENTS {
            self.of_clients += step;
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::admission::KnownUser;
    use keel_proof::{Hash, PublicKey, ServerId};

    use super::*;

    const STEP: Duration = Duration::from_micros(50);
    const MEMBER: Account = Account::Server(ServerId(0));

    fn account((user, sponsor): (u32, u32)) -> Account {
        let [key, sponsor] = [user, sponsor].map(|number| PublicKey(Hash::of("user", &number).0));
        Account::User(KnownUser { key, sponsor })
    }

    /// How many steps of this length these busy connections take while another one takes 20. That one is ready again
    /// in the pass after each of its steps.
    fn steps_beside(other: Key, busy: impl Iterator<Item = Account>, step: Duration) -> usize {
        let (mut turns, mut steps) = (Turns::default(), 0);
        busy.for_each(|account| turns.push((account, Lane::Batches), Some(account), step));
        for _ in 0..20 {
            turns.push(other, None, STEP);
            let mut is_waiting = true;
            while is_waiting {
                turns.begin_pass(reading(FOR_CLIENTS));
                while let Some(turn) = turns.next_turn().filter(|_| steps < 100_000) {
                    turns.took(step);
                    turn.inspect(|account| turns.push((*account, Lane::Batches), turn, step));
                    steps += usize::from(turn.is_some());
                    is_waiting &= turn.is_some();
                }
                is_waiting &= steps < 100_000;
            }
        }
        steps
    }

    #[test]
    fn a_hundred_busy_connections_take_no_more_steps_than_a_few() {
        for other in [(MEMBER, Lane::Votes), (account((1, 1)), Lane::Batches)] {
            let steps =
                |connections| steps_beside(other, (0..connections).map(|_| account((0, 0))), 4 * STEP);
            assert!((1..=100).contains(&steps(100)) && steps(100) == steps(2));
        }
    }

    #[test]
    fn short_steps_under_many_keys_of_one_sponsor_add_up() {
        let keys = (0..5000).map(|user| account((user, 0)));
        assert!((1..=2000).contains(&steps_beside((MEMBER, Lane::Votes), keys, STEP)));
    }

    /// The budget of all clients together hides the sponsor's own limit from a vote, but not from another user.
    #[test]
    fn the_many_keys_of_one_sponsor_leave_turns_for_another_user() {
        let (other, keys) = (account((5000, 1)), (0..5000).map(|user| account((user, 0))));
        assert!((1..=2000).contains(&steps_beside((other, Lane::Batches), keys, STEP)));
    }

    #[test]
    fn a_crowd_of_sponsors_takes_no_more_steps_than_a_few() {
        for lane in [Lane::Votes, Lane::Batches] {
            let crowd = (0..5000).map(|user| account((user, user)));
            assert!((1..=4000).contains(&steps_beside((MEMBER, lane), crowd, STEP)));
        }
    }

    #[test]
    fn servers_that_flood_leave_turns_for_votes_and_for_clients() {
        for other in [(MEMBER, Lane::Votes), (account((1, 1)), Lane::Batches)] {
            let liars = (1..1000).map(|id| Account::Server(ServerId(id)));
            assert!((1..=400).contains(&steps_beside(other, liars, STEP)));
        }
    }

    /// How many steps these busy connections take before one whose last step lost the core for 10 ms.
    fn steps_after_a_preemption(other: Key, busy: impl Iterator<Item = Account>) -> usize {
        let mut turns = Turns::default();
        turns.push(other, None, 10 * MS);
        busy.for_each(|account| turns.push((account, other.1), Some(account), STEP));
        turns.begin_pass(reading(FOR_CLIENTS));
        let step = || turns.next_turn()?.map(|account| turns.push((account, other.1), Some(account), STEP));
        std::iter::from_fn(step).count()
    }

    #[test]
    fn one_long_step_costs_a_client_in_a_crowd_at_most_one_round() {
        let crowd = (1..3000).map(|user| account((user, user % 40)));
        let steps = steps_after_a_preemption((account((0, 0)), Lane::Batches), crowd);
        assert!(steps <= 6000, "{steps}");
    }

    #[test]
    fn a_long_pass_reads_every_members_votes_though_one_step_loses_its_core() {
        let mut turns = Turns::default();
        (0..7).for_each(|id| turns.push((Account::Server(ServerId(id)), Lane::Votes), id, STEP));
        turns.begin_pass(reading(6 * FOR_CLIENTS));
        while let Some(id) = turns.next_turn() {
            turns.took(if id == 0 { 4 * MS } else { 4 * STEP });
        }
        assert!(turns.is_empty());
    }

    #[test]
    fn one_long_step_holds_no_members_votes_back_for_long() {
        let members = (1..7).map(|id| Account::Server(ServerId(id)));
        let steps = steps_after_a_preemption((MEMBER, Lane::Votes), members);
        assert!(steps <= 30, "{steps}");
    }
}
