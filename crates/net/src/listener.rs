//! Where a server listens.

use std::fmt;
use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};

use crate::{Address, Host, socket};

/// One listening socket or more, with Keel's options.
#[derive(Debug)]
pub struct Listener {
    sockets: Vec<TcpListener>,
    /// Rotates the socket that is asked first, so that a flood at one does not starve the others.
    turn: AtomicUsize,
}

/// Listens on each address of this `host:port` that the machine has, and on no other. Must be called within a tokio
/// runtime.
pub fn listen(address: &str) -> io::Result<Listener> {
    bind_those_we_have(addresses_of(address)?)
}

/// Listens so that other machines can reach this one at `address`. Must be called within a tokio runtime.
///
/// A name may not mean here what it means to them. Debian maps a machine's own name to loopback, a firewall may
/// hold the address and forward it, and the name server may be down. So unless all of the name's addresses are this
/// machine's outer ones, this listens on every address.
pub fn listen_as(address: &str) -> io::Result<Listener> {
    let port = match address.parse() {
        Ok(Address { host: host @ Host::Name(_), port }) if !host.is_loopback() => port,
        _ => return listen(address),
    };
    let outer = addresses_of(address).ok().filter(|found| !found.iter().any(|it| it.ip().is_loopback()));
    match outer.map(|outer| outer.into_iter().map(|address| bind(address, false)).collect()) {
        Some(Ok(sockets)) => Ok(Listener::of(sockets)),
        Some(Err(error)) if !is_not_ours(&error) => Err(error),
        _ => bind_those_we_have(vec![
            (Ipv4Addr::UNSPECIFIED, port).into(),
            (Ipv6Addr::UNSPECIFIED, port).into(),
        ]),
    }
}

fn addresses_of(address: &str) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::from_iter(address.to_socket_addrs()?);
    addresses.sort();
    addresses.dedup();
    Ok(addresses)
}

fn bind_those_we_have(addresses: Vec<SocketAddr>) -> io::Result<Listener> {
    let (mut sockets, mut failure) = (Vec::new(), io::ErrorKind::AddrNotAvailable.into());
    for &address in &addresses {
        match bind(address, addresses.len() > 1) {
            Ok(socket) => sockets.push(socket),
            Err(error) if is_not_ours(&error) => failure = error,
            Err(error) => return Err(error),
        }
    }
    if sockets.is_empty() { Err(failure) } else { Ok(Listener::of(sockets)) }
}

/// By itself, `[::]` takes IPv4 too. With `one_family` it leaves that to another socket.
fn bind(address: SocketAddr, one_family: bool) -> io::Result<TcpListener> {
    let socket = socket::open(address)?;
    if one_family && address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(true)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

fn is_not_ours(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::AddrNotAvailable || error.raw_os_error() == Some(libc::EAFNOSUPPORT)
}

impl Listener {
    fn of(sockets: Vec<TcpListener>) -> Self {
        Self { sockets, turn: AtomicUsize::new(0) }
    }

    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let (earlier, later) = self.sockets.split_at(self.turn.fetch_add(1, Relaxed) % self.sockets.len());
        poll_fn(|context| {
            let mut polls = later.iter().chain(earlier).map(|socket| socket.poll_accept(context));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }

    /// The address of the first socket.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.sockets[0].local_addr()
    }
}

/// The addresses of all the sockets.
impl fmt::Display for Listener {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let addresses = self.sockets.iter().flat_map(TcpListener::local_addr).map(|it| it.to_string());
        f.write_str(&Vec::from_iter(addresses).join(" and "))
    }
}
