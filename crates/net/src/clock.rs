//! Time: the wall clock, and a precise sleep (tokio's ends up to 2 ms late).

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use keel_proof::Time;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

/// Sleeps that end within one tick share a wake-up, so the cost does not grow with their number.
const TICK: Duration = Duration::from_micros(500);

static ALARMS: LazyLock<Arc<Alarms>> = LazyLock::new(|| {
    let alarms =
        Arc::new(Alarms { origin: Instant::now(), waiting: Mutex::default(), sooner: Condvar::new() });
    let ringer = Arc::clone(&alarms);
    std::thread::Builder::new().name("alarms".into()).spawn(move || ringer.ring()).expect("a thread starts");
    alarms
});

pub fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Sleeps until `due`, and never wakes early.
pub async fn sleep_until(due: Instant) {
    if due > Instant::now() {
        let _ = ALARMS.set(due).await;
    }
}

struct Alarms {
    origin: Instant,
    waiting: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>>,
    sooner: Condvar,
}

impl Alarms {
    fn tick_after(&self, moment: Instant, tick: Duration) -> Instant {
        let tick = tick.as_micros() as u64;
        let ticks = moment.saturating_duration_since(self.origin).as_micros() as u64 / tick + 1;
        self.origin + Duration::from_micros(ticks * tick)
    }

    fn set(&self, due: Instant) -> oneshot::Receiver<()> {
        let tick = self.tick_after(due, TICK);
        let (sender, receiver) = oneshot::channel();
        let mut waiting = self.waiting.lock();
        if waiting.first_key_value().is_none_or(|(first, _)| tick < *first) {
            self.sooner.notify_one();
        }
        waiting.entry(tick).or_default().push(sender);
        receiver
    }

    fn ring(&self) {
        loop {
            self.ring_due();
            let mut waiting = self.waiting.lock();
            match waiting.first_key_value() {
                Some((&tick, _)) => drop(self.sooner.wait_until(&mut waiting, tick)),
                None => self.sooner.wait(&mut waiting),
            }
        }
    }

    fn ring_due(&self) {
        let now = Instant::now();
        let next = || {
            self.waiting.lock().first_entry().filter(|first| *first.key() <= now).map(|entry| entry.remove())
        };
        for sleeper in std::iter::from_fn(next).flatten() {
            let _ = sleeper.send(());
        }
    }
}
