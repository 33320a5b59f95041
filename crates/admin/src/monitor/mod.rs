//! Watches the cluster on behalf of everyone who has the cluster's page open.
//!
//! The load that it puts on the servers does not grow with the number of viewers, and ends ten minutes after
//! the last has left.

mod events;
mod snapshot;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{join3, join4};
use keel_client::{Client, Error, Pick, Recency, User};
use keel_proof::{Key, Op, RingId, ServerId, Time, Verifier};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::{Operator, Remote, STOPPED_AFTER, Survey, Watched};
pub use events::Event;
pub use snapshot::{Health, Member, Snapshot};

/// The shortest pause between two surveys of the servers, or between two test requests.
const PAUSE: Duration = Duration::from_secs(1);

/// A large cluster is surveyed less often: 1,000 servers every 20 s.
const PAUSE_PER_SERVER: Duration = Duration::from_millis(20);

const LAYOUT_PAUSE: Duration = Duration::from_secs(20);

/// How far back the plots go, and how long the monitor keeps running after the page was last requested.
pub const WINDOW: Duration = Duration::from_secs(600);

/// A test that takes longer than this has failed.
const TEST_PATIENCE: Duration = Duration::from_secs(10);

/// How long a page waits for the first snapshot before it is shown without one.
const FIRST_SNAPSHOT: Duration = Duration::from_secs(2);

const KEPT_EVENTS: usize = 50;

type Lies = BTreeMap<ServerId, u64>;

/// One check of whether the rings save, and the operator that made it.
type Round = (Arc<Operator<Remote>>, Arc<Watched>);

/// What the latest round has shown.
#[derive(Clone, Copy)]
pub struct Pulse {
    pub has_stopped: bool,
    /// A round takes longer than this only if it waits for a ring that shows no progress.
    pub holds_until: Instant,
}

impl Pulse {
    pub fn is_overdue(self) -> bool {
        Instant::now() >= self.holds_until
    }
}

pub struct Monitor {
    user: User,
    report: watch::Sender<Report>,
    looked_at: Notify,
    spotted_lies: Mutex<Lies>,
}

#[derive(Clone, Default)]
pub struct Report {
    pub pulse: Option<Pulse>,
    pub snapshot: Option<Arc<Snapshot>>,
    /// The latest changes, newest first.
    pub events: VecDeque<Event>,
    /// The waits of a test request to this site's own ring, in milliseconds. `read_waits` has those of a fresh
    /// read of the catalog.
    pub save_waits: Series,
    pub read_waits: Series,
    /// The requests a second in all rings, as the members report them.
    pub total_load: Series,
    pub busiest_ring_load: Series,
}

/// The samples of the last [`WINDOW`], oldest first. `None` is a test that failed.
#[derive(Clone, Default)]
pub struct Series(pub VecDeque<(Time, Option<f64>)>);

impl Series {
    fn push(&mut self, value: Option<f64>) {
        let now = keel_net::now();
        self.0.retain(|(time, _)| now.since(*time) < WINDOW);
        self.0.push_back((now, value));
    }
}

impl Monitor {
    pub fn new(user: User) -> Self {
        Self {
            user,
            report: watch::Sender::default(),
            looked_at: Notify::new(),
            spotted_lies: Mutex::default(),
        }
    }

    /// Returns the latest report. The call also starts the monitor, or keeps it running.
    pub async fn report(&self) -> Report {
        self.looked_at.notify_one();
        let mut reports = self.report.subscribe();
        _ = timeout(FIRST_SNAPSHOT, reports.wait_for(|report| report.snapshot.is_some())).await;
        self.report.borrow().clone()
    }

    /// The first of the rings that a new project at this site could get.
    pub fn home_ring(&self) -> RingId {
        let (directory, site) = (self.user.client().directory(), self.user.client().site());
        directory.rings_for(site, directory.usual_faults(site)).first().copied().unwrap_or(RingId::CATALOG)
    }

    /// Runs the monitor whenever the page is being viewed. It never returns.
    pub async fn run(&self) {
        loop {
            self.looked_at.notified().await;
            let abandoned = async { while timeout(WINDOW, self.looked_at.notified()).await.is_ok() {} };
            let tests = join3(self.time_saves(), self.time_reads(), self.spot_check());
            let (rounds, receiver) = watch::channel(None);
            tokio::select! {
                () = abandoned => {}
                _ = join4(self.watch_rings(&rounds), self.take_snapshots(receiver), self.follow_layout(), tests) => {}
            }
            self.report.send_replace(Report::default());
        }
    }

    /// Finds out again and again whether each ring saves. Nothing else holds that up, since servers are slowest to
    /// answer just when it matters.
    async fn watch_rings(&self, rounds: &watch::Sender<Option<Round>>) {
        let mut operator = Arc::new(Operator::remote(self.user.clone()));
        let (asked, survey) = (keel_net::now(), operator.survey().await);
        let mut previous =
            Arc::new(Watched { survey, asked, stopped: BTreeMap::new(), unanswered: BTreeSet::new() });
        loop {
            if !operator.directory().has_same_records(&self.user.client().directory()) {
                operator = Arc::new(Operator::remote(self.user.clone()));
            }
            let watched = Arc::new(operator.watch_all(&previous.survey).await);
            let pause = PAUSE.max(PAUSE_PER_SERVER * operator.directory().servers.len() as u32);
            let left = (pause + STOPPED_AFTER).saturating_sub(keel_net::now().since(watched.asked));
            let pulse =
                Pulse { holds_until: Instant::now() + left, has_stopped: !watched.stopped.is_empty() };
            let loads = loads(&previous.survey, &watched.survey, watched.asked.since(previous.asked));
            self.report.send_modify(|report| report.absorb_round(pulse, &loads));
            rounds.send_replace(Some((Arc::clone(&operator), Arc::clone(&watched))));
            previous = watched;
            sleep(pause).await;
        }
    }

    /// Makes a snapshot of each round that ends while it is idle.
    async fn take_snapshots(&self, mut rounds: watch::Receiver<Option<Round>>) {
        while rounds.changed().await.is_ok() {
            let Some((operator, watched)) = rounds.borrow().clone() else { continue };
            let servers = Vec::from_iter(operator.directory().servers.keys().copied());
            let holdings = operator.holdings(&servers).await;
            let snapshot = Snapshot::of(&operator, &watched, &holdings, &self.lies()).await;
            self.report.send_modify(|report| report.absorb(snapshot));
            rounds.mark_unchanged();
        }
    }

    async fn follow_layout(&self) {
        loop {
            // While the catalog is down, the last layout stays in use.
            _ = self.user.client().refresh_layout().await;
            sleep(LAYOUT_PAUSE).await;
        }
    }

    /// Times a test update. An empty list of appointments changes nothing, but is ordered, synced and certified as
    /// a save is.
    async fn time_saves(&self) {
        loop {
            let key = self.user.client().directory().rings[&self.home_ring()].range.start.clone();
            let test = async { self.user.submit(&self.user.prepare(key, Op::Appoint(Vec::new()))?).await };
            let wait = milliseconds_for(test).await;
            self.report.send_modify(|report| report.save_waits.push(wait));
            sleep(PAUSE).await;
        }
    }

    async fn time_reads(&self) {
        let key = test_key();
        loop {
            let wait = milliseconds_for(self.user.stat(&key, Pick::Latest, Recency::Fresh)).await;
            self.report.send_modify(|report| report.read_waits.push(wait));
            sleep(PAUSE).await;
        }
    }

    /// Reads from this site's secondaries, to catch any that lies. A client always uses one secondary for the
    /// catalog, which it draws at random, so each check is made by a new client.
    async fn spot_check(&self) {
        let (own, verifier) = (self.user.client(), Verifier::default());
        loop {
            let client = Client::new(own.directory(), own.site(), verifier.clone());
            _ = client
                .user(keel_net::random_key())
                .stat(&test_key(), Pick::Latest, Recency::NEVER_BACKWARD)
                .await;
            add(&mut self.spotted_lies.lock(), client.lies());
            sleep(PAUSE).await;
        }
    }

    /// How many false answers each server has sent this program.
    fn lies(&self) -> Lies {
        let mut lies = self.spotted_lies.lock().clone();
        add(&mut lies, self.user.client().lies());
        lies
    }
}

impl Report {
    fn absorb_round(&mut self, pulse: Pulse, loads: &[f64]) {
        if self.pulse.replace(pulse).is_some() {
            self.total_load.push(Some(loads.iter().sum()));
            self.busiest_ring_load.push(loads.iter().copied().reduce(f64::max));
        }
    }

    fn absorb(&mut self, snapshot: Snapshot) {
        if let Some(before) = &self.snapshot {
            events::between(before, &snapshot).into_iter().for_each(|event| self.events.push_front(event));
            self.events.truncate(KEPT_EVENTS);
        }
        self.snapshot = Some(Arc::new(snapshot));
    }
}

/// The key that test reads ask for. Anyone may ask for it.
fn test_key() -> Key {
    keel_proof::catalog::administrators_key()
}

fn add(total: &mut Lies, more: Lies) {
    more.into_iter().for_each(|(server, lies)| *total.entry(server).or_default() += lies);
}

/// Each ring's requests a second, without the round's own test.
fn loads(before: &Survey, after: &Survey, between: Duration) -> Vec<f64> {
    let updates = after.rings.iter().filter_map(|(id, ring)| Some(ring.updates_since(before.rings.get(id)?)));
    updates.map(|updates| updates.saturating_sub(1) as f64 / between.max(PAUSE).as_secs_f64()).collect()
}

async fn milliseconds_for<T>(test: impl Future<Output = Result<T, Error>>) -> Option<f64> {
    let began = Instant::now();
    timeout(TEST_PATIENCE, test).await.ok()?.ok()?;
    Some(began.elapsed().as_secs_f64() * 1000.0)
}
