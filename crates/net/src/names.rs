//! Finds the addresses of a host's name, and connects to the first that answers.
//!
//! A look-up is not part of a dial, and has no limit but the resolver's own. With one name server down it takes
//! five seconds. So the addresses that a name last had are kept, and used while the resolver is slow or fails.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::socket;

/// How long the better choice has before the next is tried as well: a fresh look-up before the last one's
/// addresses, and each address before the one after it. The figure is RFC 8305's.
const HEAD_START: Duration = Duration::from_millis(250);

/// The timeout for connecting to one address. It covers the kernel's first retransmission of a SYN. Later ones are
/// slower than dialling again.
const CONNECT: Duration = Duration::from_millis(1800);

/// What is known of each `host:port`. All the links of an endpoint share it.
#[derive(Default)]
pub(crate) struct Names(Mutex<HashMap<String, watch::Sender<Name>>>);

#[derive(Default)]
struct Name {
    /// From the last look-up that succeeded, in the order in which to try them.
    addresses: Vec<SocketAddr>,
    /// The address that last answered.
    best: Option<SocketAddr>,
    is_being_looked_up: bool,
    last_failure: String,
}

impl Names {
    /// The addresses to try, best first.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let name = self.0.lock().entry(address.to_owned()).or_default().clone();
        let mut look_ups = name.subscribe();
        look_up(address, &name)?;
        let patience = if name.borrow().addresses.is_empty() { Duration::MAX } else { HEAD_START };
        let _ = timeout(patience, look_ups.changed()).await;

        let name = name.borrow();
        if name.addresses.is_empty() {
            return Err(io::Error::other(name.last_failure.clone()));
        }
        let mut addresses = name.addresses.clone();
        addresses.sort_by_key(|address| Some(*address) != name.best);
        Ok(addresses)
    }

    pub fn was_looked_up(&self, address: &str) -> bool {
        let has_ended = |name: &Name| !name.addresses.is_empty() || !name.last_failure.is_empty();
        self.0.lock().get(address).is_some_and(|name| has_ended(&name.borrow()))
    }

    /// Also gives how long the TCP handshake took.
    pub async fn connect(&self, address: &str) -> io::Result<(TcpStream, Duration)> {
        let (winner, stream, took) = race(self.resolve(address).await?).await?;
        if let Some(name) = self.0.lock().get(address) {
            quietly(name, |name| name.best = Some(winner));
        }
        Ok((stream, took))
    }
}

/// Changes a name, and wakes nobody. Those who watch it wait only for the end of a look-up.
fn quietly<T: Default>(name: &watch::Sender<Name>, change: impl FnOnce(&mut Name) -> T) -> T {
    let mut result = T::default();
    name.send_if_modified(|name| {
        result = change(name);
        false
    });
    result
}

/// Starts a look-up, unless one is under way. It has a thread of its own, since a runtime would wait for it before
/// the program could exit.
fn look_up(address: &str, name: &watch::Sender<Name>) -> io::Result<()> {
    if quietly(name, |name| std::mem::replace(&mut name.is_being_looked_up, true)) {
        return Ok(());
    }
    let (address, shared) = (address.to_owned(), name.clone());
    let thread = std::thread::Builder::new().name("look-up".into()).spawn(move || {
        let found = address.to_socket_addrs();
        shared.send_modify(|name| {
            name.is_being_looked_up = false;
            match found {
                Ok(addresses) => name.addresses = alternate_families(addresses.collect()),
                Err(error) => name.last_failure = error.to_string(),
            }
        });
    });
    thread.map(drop).inspect_err(|_| name.send_modify(|name| name.is_being_looked_up = false))
}

/// Keeps the resolver's order within IPv4 and within IPv6, and takes from each in turn. A firewall usually drops a
/// whole family.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0; 2];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv4())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

/// Tries each address once the one before has failed or had its head start, and keeps the first connection.
async fn race(addresses: Vec<SocketAddr>) -> io::Result<(SocketAddr, TcpStream, Duration)> {
    let attempt = |address| async move {
        let began = Instant::now();
        let stream = timeout(CONNECT, socket::connect(address)).await??;
        io::Result::Ok((address, stream, began.elapsed()))
    };
    let (mut waiting, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        attempts.extend(waiting.next().map(attempt));
        tokio::select! {
            ended = attempts.next() => match ended {
                Some(Ok(connected)) => return Ok(connected),
                // A refusal comes from the machine itself, so it says more than any other failure.
                Some(Err(_)) if failure.kind() == io::ErrorKind::ConnectionRefused => {}
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_families_take_turns() {
        let parse = |texts: [&str; 5]| texts.map(|text| text.parse().unwrap()).to_vec();
        let sorted = ["[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1", "192.0.2.1:1", "192.0.2.2:1"];
        assert_eq!(alternate_families(parse(sorted)), parse([0, 3, 1, 4, 2].map(|at| sorted[at])));
    }

    #[tokio::test]
    async fn an_address_that_refuses_gives_way_to_the_next() {
        let listener = crate::listen("127.0.0.1:0").unwrap();
        // Bound, so that the port is ours, but not listening.
        let closed = tokio::net::TcpSocket::new_v4().unwrap();
        closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (open, closed) = (listener.local_addr().unwrap(), closed.local_addr().unwrap());
        assert_eq!(race(vec![closed, closed, open]).await.unwrap().0, open);
        assert_eq!(race(vec![closed, closed]).await.err().unwrap().kind(), io::ErrorKind::ConnectionRefused);
    }
}
