//! Measures a network path's own throughput and loss, without Keel's protocols, against a [`Responder`] at its far
//! end.
//!
//! A server never answers probes, since any stranger could then fill its link. The functions here block.

mod loss;
mod rate;

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::{io, thread};

pub use loss::{DATAGRAM_BYTES, Loss, loss};
pub use rate::{Flow, congestion_control, rate};

/// The far end of a probe. It listens on one port, in both TCP and UDP.
pub struct Responder {
    streams: TcpListener,
    datagrams: UdpSocket,
}

impl Responder {
    pub fn bind(address: &str) -> io::Result<Self> {
        let streams = TcpListener::bind(address)?;
        Ok(Self { datagrams: UdpSocket::bind(streams.local_addr()?)?, streams })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.streams.local_addr()
    }

    /// Answers anyone, on threads of its own, until the process ends.
    pub fn start(self) {
        thread::spawn(move || rate::respond(&self.streams));
        thread::spawn(move || loss::respond(&self.datagrams));
    }
}
