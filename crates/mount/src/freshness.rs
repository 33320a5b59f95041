//! How recent the mount's knowledge of Keel is, proved by rounds with nonces (rule Q6). No server's clock counts.
//!
//! A round also asks the change feed what has changed. All else that was read in the same *generation* still holds, and
//! is not read again. A generation ends when the feed cannot tell.
//!
//! The feed is also asked whenever the user has seen a newer state, before anything is shown. So no name is shown older
//! than another has been.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel::exact::{News, Round};
use tokio::sync::watch;

use crate::remote::Remote;
use crate::{Error, Result};

/// How often a round begins while the mount is in use. A round may then take 650 ms before anything waits for it.
const ROUND_EVERY: Duration = Duration::from_millis(250);
/// A mount that has not been used for this long sends nothing.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// The most rounds that are begun in advance and not answered.
const MOST_OPEN: usize = 4;

/// Keel counts as out of reach once rounds have gone unanswered for this long.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(3);

/// How recent an answer must be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Need {
    /// It has every save that ended before this time of [`Remote::now`].
    pub as_of: Duration,
    /// It has all that the user had seen at this value of [`Remote::seen`].
    pub seen: u64,
}

/// Goes with something that was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    meets: Need,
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

type OnChanges = Box<dyn Fn(&[News], Stamp) + Send + Sync>;

struct Rounds {
    /// The stamp of any read that begins now.
    proved: Stamp,
    last: Round,
    open: usize,
    /// Whatever is shown needs a round that began at this time or later.
    required: Duration,
    last_begun: Duration,
    last_used: Duration,
    last_ended: Duration,
    /// Since when rounds have been made without pause, and none has been answered.
    unanswered_since: Option<Duration>,
    /// How many rounds have failed, and the start and the error of the last.
    failures: u64,
    failure: Option<(Duration, Error)>,
}

impl Need {
    fn and(self, other: Self) -> Self {
        Self { as_of: self.as_of.max(other.as_of), seen: self.seen.max(other.seen) }
    }
}

impl Stamp {
    /// The same stamp, which later rounds do not renew.
    pub fn ended(self, proved: Option<Self>) -> Self {
        Self { generation: None, ..proved.map_or(self, |proved| self.renewed(proved)) }
    }

    /// The stamp of something that two reads have both found.
    pub fn and(self, other: Self) -> Self {
        Self { meets: self.meets.and(other.meets), generation: self.generation.max(other.generation) }
    }

    /// Whether this is recent enough, given the latest round's stamp.
    pub fn meets(self, need: Need, proved: Self) -> bool {
        let meets = self.renewed(proved).meets;
        meets.and(need) == meets
    }

    /// Whether the feed has lost track of changes since this was read.
    pub fn is_untracked(self, proved: Self) -> bool {
        self.generation.is_some() && self.generation < proved.generation
    }

    pub fn as_of(self) -> Duration {
        self.meets.as_of
    }

    fn renewed(self, proved: Self) -> Self {
        if self.generation == proved.generation { self.and(proved) } else { self }
    }
}

impl Freshness {
    pub async fn start(remote: Arc<dyn Remote>) -> Result<Arc<Self>> {
        let now = remote.now();
        let (last, _) = tokio::join!(remote.round(), remote.changes());
        let (last, proved) = (last?, Stamp { meets: Need { as_of: now, seen: 0 }, generation: Some(0) });
        let rounds = Rounds {
            proved,
            last,
            open: 0,
            required: Duration::ZERO,
            last_begun: now,
            last_used: now,
            last_ended: now,
            unanswered_since: None,
            failures: 0,
            failure: None,
        };
        let (on_changes, feed) = Default::default();
        Ok(Arc::new(Self { remote, rounds: watch::Sender::new(rounds), on_changes, feed }))
    }

    pub fn proved(&self) -> Stamp {
        self.rounds.borrow().proved
    }

    /// The stamp for the outcome of an update that is sent after this call.
    pub fn for_update(&self) -> Stamp {
        Stamp { meets: Need { as_of: self.remote.now(), seen: self.proved().meets.seen }, generation: None }
    }

    pub fn last_round(&self) -> Round {
        self.rounds.borrow().last
    }

    /// Keeps rounds going for a while.
    pub fn note_use(&self, now: Duration) {
        self.rounds.send_if_modified(|rounds| {
            if rounds.open == 0 && now > rounds.last_ended.max(rounds.last_used) + IDLE_AFTER {
                rounds.unanswered_since = None;
            }
            rounds.last_used = now;
            false
        });
    }

    pub fn require_round_since(&self, time: Duration) {
        self.rounds.send_if_modified(|rounds| {
            rounds.required = rounds.required.max(time);
            false
        });
    }

    pub fn required_round(&self) -> Duration {
        self.rounds.borrow().required
    }

    /// How long a call that can do without Keel should wait for it.
    pub fn patience(&self) -> Duration {
        let (since, now) = (self.rounds.borrow().unanswered_since, self.remote.now());
        (since.unwrap_or(now) + OUT_OF_REACH_AFTER).saturating_sub(now)
    }

    pub fn has_reached(&self, need: Need) -> bool {
        let proved = self.proved();
        proved.meets(need, proved)
    }

    /// Returns once every later read meets this need, as does all that the feed has not shown to have changed.
    pub async fn reach(self: &Arc<Self>, need: Need) -> Result<()> {
        self.wait_for_round(need.as_of).await?;
        if !self.has_reached(need) {
            // A task of its own, since the feed loses its place if its reader gives up.
            let caught_up = tokio::spawn(self.clone().catch_up(need.seen)).await;
            caught_up.map_err(|_| Error::Unavailable("the mount has ended".into()))?;
        }
        Ok(())
    }

    /// Returns once a round that began no earlier than `need` has been answered.
    async fn wait_for_round(self: &Arc<Self>, need: Duration) -> Result<()> {
        let mut changes = self.rounds.subscribe();
        let failures = changes.borrow().failures;
        loop {
            match &*changes.borrow_and_update() {
                rounds if rounds.proved.as_of() >= need => return Ok(()),
                Rounds { failure: Some((began, error)), failures: now, .. }
                    if *now > failures && *began >= need =>
                {
                    return Err(error.clone());
                }
                _ => {}
            }
            self.begin_if(|rounds| {
                rounds.proved.as_of() < need && (rounds.open == 0 || rounds.last_begun < need)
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
                rounds.unanswered_since.get_or_insert(rounds.last_begun);
                tokio::spawn(self.clone().run(rounds.last_begun));
            }
            false
        });
    }

    async fn run(self: Arc<Self>, began: Duration) {
        let began_with = Need { as_of: began, seen: self.remote.seen().unwrap_or_default() };
        let result = self.remote.round().await;
        if let Ok(round) = result {
            self.take_in(round, began_with).await;
        }
        self.rounds.send_modify(|rounds| {
            (rounds.open, rounds.last_ended) = (rounds.open - 1, self.remote.now());
            match result {
                Ok(_) => rounds.unanswered_since = None,
                Err(error) => (rounds.failures, rounds.failure) = (rounds.failures + 1, Some((began, error))),
            }
        });
    }

    async fn take_in(&self, round: Round, began_with: Need) {
        let _feed = self.feed.lock().await;
        if began_with.as_of < self.proved().as_of() {
            return;
        }
        let mut proved =
            if round.mark == self.last_round().mark { self.proved() } else { self.read_feed().await };
        proved.meets = proved.meets.and(began_with);
        self.rounds.send_modify(|rounds| (rounds.proved, rounds.last) = (proved, round));
    }

    async fn catch_up(self: Arc<Self>, seen: u64) {
        let _feed = self.feed.lock().await;
        if self.proved().meets.seen < seen {
            let mut proved = self.read_feed().await;
            proved.meets.seen = proved.meets.seen.max(seen);
            self.rounds.send_modify(|rounds| rounds.proved = proved);
        }
    }

    /// Passes on what has changed, and returns the stamp that then holds.
    async fn read_feed(&self) -> Stamp {
        let (before, seen) = (self.proved(), self.remote.seen().unwrap_or_default());
        let mut proved = Stamp { meets: before.meets.and(Need { seen, ..before.meets }), ..before };
        match self.remote.changes().await.zip(self.on_changes.get()) {
            Some((news, on_changes)) => on_changes(&news, before),
            None => proved.generation = before.generation.map(|generation| generation + 1),
        }
        proved
    }
}
