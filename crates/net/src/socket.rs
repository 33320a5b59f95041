//! Socket options, so that Keel needs no tuned kernel.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::congestion::{congestion_control, use_congestion_control};
use crate::read_ahead::ReadAhead;

/// A peer with a shorter round trip than this is at our site. A user may name a site and be far from it.
pub(crate) const NEARBY: Duration = Duration::from_millis(4);

/// The size of a socket's buffers. Setting it spares a connection the many round trips that the kernel takes to
/// grow them.
const BUFFER_BYTES: usize = 4 * 1024 * 1024;

/// The send buffer for bulk content within a site. The kernel doubles it. Eight stripes then carry a gigabyte a
/// second over a round trip of a millisecond.
const NEARBY_BUFFER_BYTES: usize = 64 * 1024;

/// A peer that acknowledges nothing for this long is dialled again. Left alone, TCP would back off for minutes, and
/// stay silent long after a partition has healed.
const UNANSWERED: Duration = Duration::from_secs(4);

/// The idle time before the first keepalive probe.
const QUIET: Duration = Duration::from_secs(10);

/// Whether the kernel grants [`BUFFER_BYTES`]. Asking for a size turns the kernel's own tuning off, which does harm
/// if the kernel then caps the size far below our request. So we ask only if it is granted.
static LARGE_BUFFERS_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
    let granted = || -> io::Result<usize> {
        let probe = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        enlarge(&probe)?;
        Ok(probe.recv_buffer_size()?.min(probe.send_buffer_size()?))
    };
    granted().is_ok_and(|bytes| bytes >= BUFFER_BYTES)
});

pub(crate) type Stream = ReadAhead;

/// Opens a listening socket with Keel's options. Must be called within a tokio runtime.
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

/// Shrinks the send buffer, for bulk content to another machine at the same site. Otherwise a link's stripes would
/// put megabytes into the queue in front of that machine, and its votes would wait behind them. Such a short path
/// needs no large window.
pub(crate) fn keep_queue_short(stream: &Stream) -> io::Result<()> {
    SockRef::from(&stream.socket).set_send_buffer_size(NEARBY_BUFFER_BYTES)
}

/// For a stamped connection to another site, in the lab. The server may leave bytes unread until they are due, and its
/// kernel then acknowledges them late. Neither BBR nor the pacers may take that for a queue in the network.
pub(crate) fn ignore_late_acknowledgements(stream: &mut Stream) -> io::Result<()> {
    (stream.bbr_restarts, stream.tcp_feedback) = (None, None);
    // Linux lets every process choose Reno.
    congestion_control().map_or(Ok(()), |_| use_congestion_control(&SockRef::from(&stream.socket), "reno"))
}

/// Opens a socket. Buffers are sized before the TCP handshake, which fixes the window's scale. An accepted
/// connection inherits these options from its listener.
fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if *LARGE_BUFFERS_ALLOWED {
        enlarge(&SockRef::from(&socket))?;
    }
    if let Some(name) = congestion_control() {
        use_congestion_control(&SockRef::from(&socket), name)?;
    }
    Ok(socket)
}

fn enlarge(socket: &Socket) -> io::Result<()> {
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_ends_use_the_best_congestion_control_that_the_kernel_allows() {
        let probe = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        _ = probe.set_tcp_congestion(b"bbr").or_else(|_| probe.set_tcp_congestion(b"cubic"));
        let listener = listen("127.0.0.1:0").unwrap();
        let dialled = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let accepted = prepare(listener.accept().await.unwrap().0).unwrap();
        for stream in [dialled, accepted] {
            let in_use = SockRef::from(&stream.socket).tcp_congestion().unwrap();
            assert_eq!(in_use, probe.tcp_congestion().unwrap());
        }
    }
}
