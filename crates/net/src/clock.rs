//! The wall clock, and a sleep that is finer than tokio's, which ends up to 2 ms late.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use keel_proof::Time;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

/// Sleeps that end within one tick share a wake-up, so the cost does not grow with their number.
const TICK_MICROS: u64 = 250;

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

/// Never ends early.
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
    fn set(&self, due: Instant) -> oneshot::Receiver<()> {
        let ticks = due.saturating_duration_since(self.origin).as_micros() as u64 / TICK_MICROS + 1;
        let tick = self.origin + Duration::from_micros(ticks * TICK_MICROS);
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
            for sleeper in self.next_due() {
                let _ = sleeper.send(());
            }
        }
    }

    fn next_due(&self) -> Vec<oneshot::Sender<()>> {
        let mut waiting = self.waiting.lock();
        loop {
            match waiting.first_entry() {
                Some(first) if *first.key() <= Instant::now() => return first.remove(),
                Some(first) => {
                    let tick = *first.key();
                    self.sooner.wait_until(&mut waiting, tick);
                }
                None => self.sooner.wait(&mut waiting),
            }
        }
    }
}
