//! The signals that ask a program to stop.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Stop([Signal; 3]);

impl Stop {
    const KINDS: [SignalKind; 3] = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];

    pub fn listen() -> io::Result<Self> {
        let [a, b, c] = Self::KINDS.map(signal);
        Ok(Self([a?, b?, c?]))
    }

    /// Waits for a signal, and returns its number.
    pub async fn signalled(&mut self) -> i32 {
        let [a, b, c] = &mut self.0;
        let which = tokio::select! { _ = a.recv() => 0, _ = b.recv() => 1, _ = c.recv() => 2 };
        Self::KINDS[which].as_raw_value()
    }
}
