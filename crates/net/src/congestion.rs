//! Choosing the TCP congestion control.

use std::io;
use std::sync::LazyLock;

use socket2::{Domain, Socket, Type};

/// Congestion controls, best first. Reno and CUBIC take every lost packet for congestion, so over an ocean one loss
/// in a thousand packets holds a connection to a few Mbit/s. BBR paces by the bandwidth that it measures.
const PREFERRED_CONGESTION_CONTROLS: [&str; 2] = ["bbr", "cubic"];

/// The operator's choice, or else the best that the kernel lets this process use. `None` keeps the kernel's default.
static CONGESTION_CONTROL: LazyLock<Option<String>> = LazyLock::new(|| {
    let chosen = std::env::var("KEEL_TCP_CONGESTION").ok();
    let mut wanted = chosen.into_iter().chain(PREFERRED_CONGESTION_CONTROLS.map(String::from));
    wanted.find(|name| {
        let probe = Socket::new(Domain::IPV4, Type::STREAM, None);
        probe.and_then(|probe| use_congestion_control(&probe, name)).is_ok()
    })
});

/// The TCP congestion control of this process's connections, unless it is left to the kernel.
pub fn congestion_control() -> Option<&'static str> {
    CONGESTION_CONTROL.as_deref()
}

#[cfg(target_os = "linux")]
pub(crate) fn use_congestion_control(socket: &Socket, name: &str) -> io::Result<()> {
    socket.set_tcp_congestion(name.as_bytes())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn use_congestion_control(_: &Socket, _: &str) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
