//! Socket options, so that Keel needs no tuned kernel.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::Duration;

use keel_wire::Lane;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::read_ahead::ReadAhead;

/// A connection starts with a window of this size rather than growing one over many round trips.
const BUFFER_BYTES: usize = 4 * 1024 * 1024;

/// The kernel doubles it. Eight strands then carry a gigabyte a second over a round trip of a millisecond.
const NEARBY_BUFFER_BYTES: usize = 64 * 1024;

/// A peer that takes in nothing for this long is dialled afresh. Left alone, TCP would back off for
/// minutes, and stay silent long after a partition has healed.
const UNANSWERED: Duration = Duration::from_secs(4);

/// When a quiet connection is first probed.
const QUIET: Duration = Duration::from_secs(10);

/// Asking for a buffer size turns the kernel's own tuning off. That is a loss where the kernel caps
/// the size far below what we ask for, so there we do not ask.
static LARGE_BUFFERS_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
    let granted = || -> io::Result<usize> {
        let probe = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        enlarge(&probe)?;
        Ok(probe.recv_buffer_size()?.min(probe.send_buffer_size()?))
    };
    granted().is_ok_and(|bytes| bytes >= BUFFER_BYTES)
});

pub(crate) type Stream = ReadAhead;

/// Must be called within a tokio runtime.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = open(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

pub(crate) async fn connect(address: &str) -> io::Result<Stream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in tokio::net::lookup_host(address).await? {
        match open(address)?.connect(address).await {
            Ok(stream) => return prepare(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

pub(crate) fn prepare(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(QUIET).with_interval(UNANSWERED / 4))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNANSWERED))?;
    Ok(ReadAhead::new(stream))
}

/// Votes and batches come in bursts, at a rate set by the users. BBR, the default of many kernels, all but
/// stops such a connection for 200 ms every ten seconds to measure its round trip. Reno does not, and every
/// Linux allows it. On a path that loses packets BBR is the better choice, so the operator can say otherwise.
pub(crate) fn suit_to(lane: Lane, stream: &Stream) {
    static CONGESTION: LazyLock<String> =
        LazyLock::new(|| std::env::var("KEEL_TCP_CONGESTION").unwrap_or_else(|_| "reno".into()));
    #[cfg(target_os = "linux")]
    if lane != Lane::Bulk
        && let Err(error) = SockRef::from(&stream.socket).set_tcp_congestion(CONGESTION.as_bytes())
    {
        tracing::debug!("cannot use {} congestion control: {error}", *CONGESTION);
    }
}

/// For content on its way to another machine of the same site. Left alone, a link's strands put megabytes into
/// the queue in front of that machine, and its votes wait behind them. A path this short needs no such window.
pub(crate) fn keep_queue_short(stream: &Stream) -> io::Result<()> {
    SockRef::from(&stream.socket).set_send_buffer_size(NEARBY_BUFFER_BYTES)
}

/// Buffers are sized before the TCP handshake, which fixes the window's scale.
fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if *LARGE_BUFFERS_ALLOWED {
        enlarge(&SockRef::from(&socket))?;
    }
    Ok(socket)
}

fn enlarge(socket: &Socket) -> io::Result<()> {
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)
}
