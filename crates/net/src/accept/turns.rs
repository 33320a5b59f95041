//! Shares the network's threads among accounts, and not among connections.
//!
//! The runtime polls each ready connection in turn. So an account with a hundred downloads would get a hundred
//! polls for each poll of a vote's connection. Here a connection needs a *turn*, a semaphore permit, for each poll,
//! which is called a *step*. Each account has few turns, and so do all clients together. A vote then waits for
//! about 4 ms of clients' work, however many clients there are.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use keel_machine::admission::Account;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::yield_now;

use crate::{PerKey, bulk_runtime};

/// After a step this long, every other ready task runs before the account's next step.
const LONG_STEP: Duration = Duration::from_micros(100);

/// Each time that a group's steps add up to this, one of its turns yields in the same way.
const GROUP_QUANTUM: Duration = Duration::from_micros(500);

/// A group has as many turns as this many accounts, so that its users can keep a server's threads busy.
const GROUP_TURNS: usize = 4;

/// All clients together have as many turns as this many accounts.
const CLIENT_TURNS: usize = 2 * GROUP_TURNS;

/// The turns of each account, of each group, and of all clients. The `bool` selects a separate set for the bulk
/// threads.
#[derive(Default)]
pub(super) struct Turns {
    accounts: PerKey<(Account, bool), Semaphore>,
    /// `None` stands for all clients.
    groups: PerKey<(Option<Account>, bool), Group>,
}

pub(super) struct Group {
    turns: Semaphore,
    used: Mutex<Duration>,
}

/// The turns of an account, of its group, and of all clients.
type Shares = (Arc<Semaphore>, Arc<Group>, Arc<Group>);

impl Turns {
    pub fn of(&self, account: Account, is_extra_stripe: bool) -> Shares {
        let threads = if is_extra_stripe { bulk_runtime::MOST_THREADS } else { 1 };
        let group = |of, turns: usize| {
            let new = || Group { turns: Semaphore::new(turns * threads), used: Mutex::default() };
            self.groups.get((of, is_extra_stripe), new)
        };
        let own = self.accounts.get((account, is_extra_stripe), || Semaphore::new(threads));
        (own, group(Some(account.group()), GROUP_TURNS), group(None, CLIENT_TURNS))
    }
}

impl Group {
    /// Adds a step's time. Returns whether that completes a quantum.
    fn charge(&self, step: Duration) -> bool {
        let mut used = self.used.lock();
        let is_spent = *used + step >= GROUP_QUANTUM;
        *used = if is_spent { Duration::ZERO } else { *used + step };
        is_spent
    }
}

/// Runs a connection so that each step holds a turn of its account, of its group and of all clients. A connection
/// that waits for anything else holds no turn.
pub(super) async fn in_turn<T>(connection: impl Future<Output = T>, turns: impl Fn() -> Shares) -> T {
    let mut connection = pin!(connection);
    loop {
        let (account, group, clients) = turns();
        let turn = (account.acquire().await, group.turns.acquire().await, clients.turns.acquire().await);
        let began = Instant::now();
        if let Poll::Ready(ended) = poll_fn(|context| Poll::Ready(connection.as_mut().poll(context))).await {
            return ended;
        }
        let step = began.elapsed();
        let (group_must_yield, clients_must_yield) = (group.charge(step), clients.charge(step));
        if group_must_yield || clients_must_yield || step >= LONG_STEP {
            yield_now().await;
        } else {
            drop(turn);
            until_woken().await;
        }
    }
}

/// Waits for the next wake-up. It registers no waker, and relies on the connection having registered one.
async fn until_woken() {
    let mut has_waited = false;
    poll_fn(|_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }).await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use keel_machine::admission::KnownUser;
    use keel_proof::{Hash, PublicKey};

    use super::*;

    fn account(user: u32, sponsor: u32) -> Account {
        let [key, sponsor] = [user, sponsor].map(|number| PublicKey(Hash::of("user", &number).0));
        Account::User(KnownUser { key, sponsor })
    }

    async fn steps_beside_a_vote(users: impl Iterator<Item = (u32, u32)>, step: Duration) -> usize {
        steps_beside(None, users, step).await
    }

    /// How many steps of this length these users' connections take while one other connection takes 20. Each user
    /// comes with a sponsor. The other connection is a server's, unless `other` gives it an account.
    async fn steps_beside(
        other: Option<Account>,
        users: impl Iterator<Item = (u32, u32)>,
        step: Duration,
    ) -> usize {
        let (turns, steps) = (Arc::new(Turns::default()), Arc::new(AtomicUsize::new(0)));
        for (user, sponsor) in users {
            let (turns, steps) = (Arc::clone(&turns), Arc::clone(&steps));
            let busy = async move {
                loop {
                    steps.fetch_add(1, SeqCst);
                    let began = Instant::now();
                    while began.elapsed() < step {}
                    yield_now().await;
                }
            };
            tokio::spawn(in_turn(busy, move || turns.of(account(user, sponsor), false)));
        }
        let twenty_steps = async move {
            for _ in 0..20 {
                yield_now().await;
            }
            steps.load(SeqCst)
        };
        let task = match other {
            Some(account) => tokio::spawn(in_turn(twenty_steps, move || turns.of(account, false))),
            None => tokio::spawn(twenty_steps),
        };
        task.await.unwrap()
    }

    #[tokio::test]
    async fn a_hundred_busy_connections_take_no_more_steps_than_a_few() {
        assert!((1..=100).contains(&steps_beside_a_vote(std::iter::repeat_n((0, 0), 100), LONG_STEP).await));
    }

    #[tokio::test]
    async fn short_steps_under_many_keys_of_one_sponsor_add_up() {
        assert!(
            (1..=2000).contains(&steps_beside_a_vote((0..5000).map(|user| (user, 0)), LONG_STEP / 2).await)
        );
    }

    /// The limit on all clients together hides the sponsor's own limit from a vote, but not from another user.
    #[tokio::test]
    async fn the_many_keys_of_one_sponsor_leave_turns_for_another_user() {
        let (other, keys) = (account(5000, 1), (0..5000).map(|user| (user, 0)));
        assert!((1..=2000).contains(&steps_beside(Some(other), keys, LONG_STEP / 2).await));
    }

    #[tokio::test]
    async fn a_crowd_of_sponsors_takes_no_more_steps_than_a_few() {
        let crowd = (0..5000).map(|user| (user, user));
        assert!((1..=4000).contains(&steps_beside_a_vote(crowd, LONG_STEP / 2).await));
    }

    #[test]
    fn a_group_gives_way_after_each_quantum_however_short_its_steps() {
        let (_, group, _) = Turns::default().of(Account::Strangers, false);
        assert_eq!((0..1000).filter(|_| group.charge(GROUP_QUANTUM / 100)).count(), 10);
    }
}
