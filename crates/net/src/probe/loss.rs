//! Measures packet loss in each direction, with paced UDP datagrams. TCP would hide the loss, and add losses from
//! its own queue.
//!
//! The responder returns each datagram, with a count of the datagrams that it has received from that sender.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, SockRef, Socket, Type};

/// Small enough for any path without fragmentation. The reply is no larger, so the responder cannot amplify traffic
/// to a forged address.
pub const DATAGRAM_BYTES: usize = 1200;

/// A reply that has not arrived this long after the last datagram counts as lost.
const LAST_REPLY: Duration = Duration::from_secs(1);

/// The receive buffer is large, so that a thread which is late to read loses nothing. The kernel may grant less.
const BUFFER_BYTES: usize = 4 * 1024 * 1024;

/// The responder forgets its counts when it has more senders than this.
const MOST_SENDERS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    pub sent: u64,
    /// The responder's count, from its last reply. If the very last replies are lost, they count as lost on the way
    /// out.
    pub arrived: u64,
    pub returned: u64,
}

impl Loss {
    /// The shares lost on the way out and on the way back. `None` if nothing came back, as behind a firewall.
    pub fn shares(&self) -> Option<[f64; 2]> {
        let lost = |got: u64, of: u64| of.saturating_sub(got) as f64 / of.max(1) as f64;
        (self.returned > 0).then(|| [lost(self.arrived, self.sent), lost(self.returned, self.arrived)])
    }
}

/// Sends this many datagrams, evenly over `lasting`.
pub fn loss(address: &str, datagrams: u32, lasting: Duration) -> io::Result<Loss> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.connect(&address.into())?;
    socket.set_recv_buffer_size(BUFFER_BYTES).ok();
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from(socket);
    let mut loss = Loss { sent: 0, arrived: 0, returned: 0 };
    let gap = lasting / datagrams.max(1);
    for _ in 0..datagrams {
        loss.sent += u64::from(socket.send(&[0; DATAGRAM_BYTES]).is_ok());
        // A late thread does not catch up, since a burst could overflow a queue on the path.
        thread::sleep(gap);
        take_replies(&socket, &mut loss);
    }
    let last_sent = Instant::now();
    while loss.returned < loss.sent && last_sent.elapsed() < LAST_REPLY {
        thread::sleep(Duration::from_millis(1));
        take_replies(&socket, &mut loss);
    }
    Ok(loss)
}

fn take_replies(socket: &UdpSocket, loss: &mut Loss) {
    let mut reply = [0; DATAGRAM_BYTES];
    while let Ok(DATAGRAM_BYTES) = socket.recv(&mut reply) {
        loss.returned += 1;
        loss.arrived = loss.arrived.max(reply.first_chunk().copied().map_or(0, u64::from_le_bytes));
    }
}

pub(super) fn respond(socket: &UdpSocket) {
    SockRef::from(socket).set_recv_buffer_size(BUFFER_BYTES).ok();
    let (mut counts, mut datagram) = (HashMap::<SocketAddr, u64>::new(), [0; DATAGRAM_BYTES]);
    loop {
        // Ignore replies, which never begin with a count of 0. Otherwise two responders could be made to answer
        // each other for ever.
        let Ok((DATAGRAM_BYTES, sender)) = socket.recv_from(&mut datagram) else { continue };
        if datagram[..8] != [0; 8] {
            continue;
        }
        if counts.len() > MOST_SENDERS {
            counts.clear();
        }
        let count = counts.entry(sender).or_default();
        *count += 1;
        datagram[..8].copy_from_slice(&count.to_le_bytes());
        socket.send_to(&datagram, sender).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_direction_has_its_own_share_and_silence_has_none() {
        assert_eq!(Loss { sent: 100, arrived: 80, returned: 40 }.shares(), Some([0.2, 0.5]));
        assert_eq!(Loss { sent: 100, arrived: 0, returned: 0 }.shares(), None);
    }
}
