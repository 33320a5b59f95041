//! How recent the mount's knowledge of Keel is, proved by rounds with nonces (rule Q6). No server's clock counts.
//!
//! A round also asks the change feed what has changed. All else that was read in the same *generation* still holds, and
//! is not read again. A generation ends when the feed cannot tell.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel::exact::Round;
use tokio::sync::watch;

use crate::remote::Remote;
use crate::{Error, Result};

/// How often a round begins while the mount is in use. A round may then take 650 ms before anything waits for it.
const ROUND_EVERY: Duration = Duration::from_millis(250);
/// A mount that has not been used for this long sends nothing.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// The most rounds that are begun in advance and not answered.
const MOST_OPEN: usize = 4;

/// Goes with something that was read. Times are those of [`Remote::now`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// It has every save that ended before this time.
    pub as_of: Duration,
    /// `None` if it may have changed since, so that no later round vouches for it.
    generation: Option<u64>,
}

pub struct Freshness {
    remote: Arc<dyn Remote>,
    rounds: watch::Sender<Rounds>,
    /// Is given the paths that have changed, and the stamp of the round before.
    pub on_changes: OnceLock<OnChanges>,
    /// Held from reading the feed until its round counts.
    feed: tokio::sync::Mutex<()>,
}

type OnChanges = Box<dyn Fn(&[String], Stamp) + Send + Sync>;

struct Rounds {
    /// The stamp of any read that begins now.
    proved: Stamp,
    last: Round,
    open: usize,
    last_begun: Duration,
    last_used: Duration,
    /// How many rounds have failed, and the start and the error of the last.
    failures: u64,
    failure: Option<(Duration, Error)>,
}

impl Stamp {
    /// The same stamp, which later rounds do not renew.
    pub fn ended(self, proved: Option<Self>) -> Self {
        Self { as_of: proved.map_or(self.as_of, |proved| self.holds_until(proved)), generation: None }
    }

    /// The time up to which this is known to hold, given the latest round's stamp.
    pub fn holds_until(self, proved: Self) -> Duration {
        if self.generation == proved.generation { self.as_of.max(proved.as_of) } else { self.as_of }
    }
}

impl Freshness {
    pub async fn start(remote: Arc<dyn Remote>) -> Result<Arc<Self>> {
        let now = remote.now();
        let (last, _) = tokio::join!(remote.round(), remote.changes());
        let (last, proved) = (last?, Stamp { as_of: now, generation: Some(0) });
        let rounds =
            Rounds { proved, last, open: 0, last_begun: now, last_used: now, failures: 0, failure: None };
        let (on_changes, feed) = Default::default();
        Ok(Arc::new(Self { remote, rounds: watch::Sender::new(rounds), on_changes, feed }))
    }

    pub fn proved(&self) -> Stamp {
        self.rounds.borrow().proved
    }

    /// The stamp for the outcome of an update that is sent after this call.
    pub fn for_update(&self) -> Stamp {
        Stamp { as_of: self.remote.now(), generation: None }
    }

    pub fn last_round(&self) -> Round {
        self.rounds.borrow().last
    }

    /// Keeps rounds going for a while.
    pub fn note_use(&self, now: Duration) {
        self.rounds.send_if_modified(|rounds| {
            rounds.last_used = now;
            false
        });
    }

    /// Returns once a round that began no earlier than `need` has been answered.
    pub async fn reach(self: &Arc<Self>, need: Duration) -> Result<()> {
        let mut changes = self.rounds.subscribe();
        let failures = changes.borrow().failures;
        loop {
            match &*changes.borrow_and_update() {
                rounds if rounds.proved.as_of >= need => return Ok(()),
                Rounds { failure: Some((began, error)), failures: now, .. }
                    if *now > failures && *began >= need =>
                {
                    return Err(error.clone());
                }
                _ => {}
            }
            self.begin_if(|rounds| {
                rounds.proved.as_of < need && (rounds.open == 0 || rounds.last_begun < need)
            });
            _ = changes.changed().await;
        }
    }

    /// Begins rounds before they are needed. It never returns.
    pub async fn keep_ahead(self: Arc<Self>) {
        loop {
            tokio::time::sleep(ROUND_EVERY).await;
            let now = self.remote.now();
            self.begin_if(|rounds| rounds.open < MOST_OPEN && now < rounds.last_used + IDLE_AFTER);
        }
    }

    fn begin_if(self: &Arc<Self>, is_wanted: impl FnOnce(&Rounds) -> bool) {
        self.rounds.send_if_modified(|rounds| {
            if is_wanted(rounds) {
                (rounds.open, rounds.last_begun) = (rounds.open + 1, self.remote.now());
                tokio::spawn(self.clone().run(rounds.last_begun));
            }
            false
        });
    }

    async fn run(self: Arc<Self>, began: Duration) {
        let result = self.remote.round().await;
        if let Ok(round) = result {
            self.take_in(round, began).await;
        }
        self.rounds.send_modify(|rounds| {
            rounds.open -= 1;
            if let Err(error) = result {
                (rounds.failures, rounds.failure) = (rounds.failures + 1, Some((began, error)));
            }
        });
    }

    async fn take_in(&self, round: Round, began: Duration) {
        let _feed = self.feed.lock().await;
        let before = self.proved();
        if began < before.as_of {
            return;
        }
        let is_quiet = round.mark == self.last_round().mark;
        let changes = if is_quiet { Some(Vec::new()) } else { self.remote.changes().await };
        let mut proved = Stamp { as_of: began, ..before };
        match changes.zip(self.on_changes.get()) {
            Some((paths, on_changes)) => on_changes(&paths, before),
            None => proved.generation = before.generation.map(|generation| generation + 1),
        }
        self.rounds.send_modify(|rounds| (rounds.proved, rounds.last) = (proved, round));
    }
}
