//! The signals that ask a program to stop.

use std::io;

use futures_util::future::select_all;
use rustix::process::Signal;
use tokio::signal::unix::{Signal as Listener, SignalKind, signal};

pub struct Stop(Vec<(Signal, Listener)>);

impl Stop {
    /// A hangup that is ignored, as under `nohup`, is left so. An interrupt is heeded all the same: a script's background
    /// jobs all begin with that ignored, and `kill -INT` must stop them.
    pub fn listen() -> io::Result<Self> {
        let heeded =
            [Signal::INT, Signal::TERM].into_iter().chain((!is_ignored(Signal::HUP)).then_some(Signal::HUP));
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

#[expect(unsafe_code, reason = "no safe call reads a signal's action")]
pub fn is_ignored(signal: Signal) -> bool {
    // SAFETY: zeros are a valid action, and with no new action the call only fills in the old one.
    unsafe {
        let mut old: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal.as_raw(), std::ptr::null(), &mut old);
        old.sa_sigaction == libc::SIG_IGN
    }
}
