//! The signals that ask a program to stop.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select_all;
use rustix::process::Signal;
use tokio::signal::unix::{Signal as Listener, SignalKind, signal};

/// An outage must not hold up a program that has been told to stop.
const WINDING_UP: Duration = Duration::from_secs(5);

pub struct Stop(Vec<(Signal, Listener)>);

impl Stop {
    /// A hangup that is ignored, as under `nohup`, is left so. An interrupt is heeded all the same: a script's background
    /// jobs all begin with that ignored, and `kill -INT` must stop them.
    pub fn listen() -> io::Result<Self> {
        Self::of(
            [Signal::INT, Signal::TERM].into_iter().chain((!is_ignored(Signal::HUP)).then_some(Signal::HUP)),
        )
    }

    fn of(heeded: impl Iterator<Item = Signal>) -> io::Result<Self> {
        heeded
            .map(|it| Ok((it, signal(SignalKind::from_raw(it.as_raw()))?)))
            .collect::<io::Result<_>>()
            .map(Self)
    }

    /// Waits for a signal, and returns its number.
    pub async fn signalled(&mut self) -> i32 {
        let which = select_all(self.0.iter_mut().map(|(_, listener)| Box::pin(listener.recv()))).await.1;
        self.0[which].0.as_raw()
    }
}

/// Runs `work`. A signal that would end the program first calls `wind_up`, and takes effect when `work` has ended, at
/// the next signal, or after [`WINDING_UP`].
pub async fn winding_up<T>(work: impl Future<Output = T>, wind_up: impl FnOnce()) -> io::Result<T> {
    let mut stop =
        Stop::of([Signal::INT, Signal::TERM, Signal::HUP].into_iter().filter(|it| !is_ignored(*it)))?;
    let mut work = pin!(work);
    let received = tokio::select! {
        done = &mut work => {
            // The signals stay caught for good.
            tokio::spawn(async move { die_of(stop.signalled().await) });
            return Ok(done);
        }
        received = stop.signalled() => received,
    };
    wind_up();
    tokio::select! {
        _ = work => {}
        _ = stop.signalled() => {}
        () = tokio::time::sleep(WINDING_UP) => {}
    }
    die_of(received)
}

/// A shell ends its loop only if the command died of the interrupt, and not if that exited with any code.
#[expect(unsafe_code, reason = "no safe call gives a signal its default action")]
fn die_of(signal: i32) -> ! {
    // SAFETY: the default action runs none of this program's code.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
    // The first process of a container ignores such a signal.
    std::process::exit(128 + signal)
}

#[expect(unsafe_code, reason = "no safe call reads a signal's action")]
pub fn is_ignored(signal: Signal) -> bool {
    // SAFETY: zeros are a valid action, and with no new action the call only fills in the old one.
    unsafe {
        let mut old: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal.as_raw(), std::ptr::null(), &mut old);
        old.sa_sigaction == libc::SIG_IGN
    }
}
