//! The timer at which a server's delayed frames arrive.
//!
//! It is a descriptor that the network's threads poll with their sockets. So it wakes them as the frame itself would:
//! on time, and with no other thread in between.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::sync::oneshot;

pub(crate) struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    waiting: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>>,
}

impl Timer {
    /// Starts a timer, which lives as long as the current runtime.
    #[expect(unsafe_code, reason = "tokio has no safe way to poll another kind of descriptor")]
    pub fn start() -> io::Result<Arc<Self>> {
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces or closes it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        let timer = Arc::new(Self { descriptor, waiting: Mutex::default() });
        tokio::spawn(Arc::clone(&timer).ring());
        Ok(timer)
    }

    pub async fn sleep_until(&self, due: Instant) {
        if due > Instant::now() {
            let _ = self.add(due).await;
        }
    }

    fn add(&self, due: Instant) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut waiting) = (oneshot::channel(), self.waiting.lock());
        if waiting.first_key_value().is_none_or(|(first, _)| due < *first) {
            self.arm(due);
        }
        waiting.entry(due).or_default().push(sender);
        receiver
    }

    fn arm(&self, due: Instant) {
        // A wait of zero would disarm the timer.
        let wait = due.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = wait.try_into().expect("a delay fits a timespec");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &once).expect("the timer is open");
    }

    /// The descriptor is never read, since the runtime reports each expiry anyway.
    async fn ring(self: Arc<Self>) {
        while let Ok(mut ready) = self.descriptor.readable().await {
            ready.clear_ready();
            let (mut waiting, now) = (self.waiting.lock(), Instant::now());
            for sleeper in waiting.extract_if(..=now, |_, _| true).flat_map(|(_, sleepers)| sleepers) {
                let _ = sleeper.send(());
            }
            if let Some((next, _)) = waiting.first_key_value() {
                self.arm(*next);
            }
        }
    }
}
