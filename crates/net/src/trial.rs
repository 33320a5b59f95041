//! The transports on trial. `KEEL_TRIAL` lists those to use, such as `restart,warm`. All servers must agree.

use std::sync::LazyLock;

pub(crate) struct Trial {
    /// Votes and batches between servers go over QUIC, with quinn's BBR.
    pub quic: bool,
    /// QUIC uses [`crate::quic`]'s own congestion control instead.
    pub delay: bool,
    /// TCP's BBR is restarted before it can enter `PROBE_RTT`.
    pub restart: bool,
    /// A new TCP connection for proposals goes through slow start at once.
    pub warm: bool,
    /// A filler follows the last write, so that TCP notices a lost tail in one round trip.
    pub chase: bool,
    /// Votes go on two TCP connections.
    pub twice: bool,
}

pub(crate) static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let list = std::env::var("KEEL_TRIAL").unwrap_or_default();
    let [quic, delay, restart, warm, chase, twice] = ["quic", "delay", "restart", "warm", "chase", "twice"]
        .map(|name| list.split(',').any(|it| it == name));
    Trial { quic, delay, restart, warm, chase, twice }
});
