//! Limits the connections that are not yet authenticated, and chooses which to drop for a new one.
//!
//! No connection is left waiting in the kernel's accept queue. All dialers share that queue, so whoever filled it
//! would keep everyone out. Instead, the address that holds the most places loses its oldest.
//!
//! After a restart, thousands of clients dial at once. If each displaced an unfinished handshake, none would
//! finish, and all would redial for ever. So a young handshake is dropped only for an address that holds fewer
//! places. Otherwise the new connection is closed.
//!
//! A stranger may have as many addresses as there are places. So the first few places of a listed server's address do
//! not count.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::connection::Lease;

/// The most connections in each of the two stages, unless the process has few descriptors.
pub(crate) const PLACES: usize = 1024;

/// How many places of a listed server's address do not count: enough for all its lanes and stripes at once.
const KEPT_PLACES: isize = 16;

/// How many of one server's addresses have such places. A liar's name may resolve to thousands.
const KEPT_ADDRESSES: usize = 4;

/// How long a handshake counts as young. It covers the longest round trip.
const PROTECTED_FOR: Duration = Duration::from_millis(400);

/// One subscriber is commonly given all the IPv6 addresses that share this many leading bits.
const IPV6_PREFIX_BITS: u32 = 48;

/// Completes when the connection is displaced.
pub(super) type Displaced = oneshot::Receiver<Infallible>;

/// The connections at one stage of the handshake.
pub(super) struct Handshakes {
    protected_for: Duration,
    places: usize,
    /// Each address's connections, oldest first. No list is empty.
    by_source: HashMap<IpAddr, VecDeque<Place>>,
    taken: usize,
    listed: HashSet<IpAddr>,
}

struct Place {
    connection: u64,
    began: Instant,
    _lease: Lease,
}

impl Handshakes {
    /// The first stage: connections that have sent nothing. An honest dialer sends at once, so these need no
    /// protection.
    pub fn silent() -> Self {
        Self {
            protected_for: Duration::ZERO,
            places: PLACES,
            by_source: HashMap::new(),
            taken: 0,
            listed: HashSet::new(),
        }
    }

    /// The second stage: connections that have sent their first byte.
    pub fn begun() -> Self {
        Self { protected_for: PROTECTED_FOR, ..Self::silent() }
    }

    pub fn within(self, places: usize) -> Self {
        Self { places, ..self }
    }

    /// Sets the addresses of each listed server.
    pub fn keep_places_for<'a>(&mut self, servers: impl IntoIterator<Item = &'a Vec<IpAddr>>) {
        let kept = servers.into_iter().flat_map(|addresses| addresses.iter().take(KEPT_ADDRESSES));
        self.listed = kept.copied().map(source_of).collect();
    }

    /// How many of the source's places count. Negative if some that are kept for it are unused.
    fn counted(&self, source: &IpAddr, places: usize) -> isize {
        places as isize - if self.listed.contains(source) { KEPT_PLACES } else { 0 }
    }

    /// Gives a connection a place, displacing another if need be. `None` if there is no place for it.
    pub fn enter(&mut self, now: Instant, from: IpAddr, connection: u64) -> Option<Displaced> {
        let source = source_of(from);
        if self.taken >= self.places {
            let own = self.counted(&source, self.by_source.get(&source).map_or(0, VecDeque::len));
            let (&largest_source, places) = self.by_source.iter().max_by_key(|(source, places)| {
                (self.counted(source, places.len()), Reverse(places[0].began))
            })?;
            let largest = self.counted(&largest_source, places.len());
            if largest <= own + 1 && now < places[0].began + self.protected_for {
                return None;
            }
            self.leave(largest_source, places[0].connection);
        }
        let (_lease, displaced) = oneshot::channel();
        self.by_source.entry(source).or_default().push_back(Place { connection, began: now, _lease });
        self.taken += 1;
        Some(displaced)
    }

    /// Does nothing if the connection has been displaced.
    pub fn leave(&mut self, from: IpAddr, connection: u64) {
        let source = source_of(from);
        let Some(places) = self.by_source.get_mut(&source) else { return };
        let Some(at) = places.iter().position(|place| place.connection == connection) else { return };
        places.remove(at);
        self.taken -= 1;
        if places.is_empty() {
            self.by_source.remove(&source);
        }
    }
}

fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from(address.to_bits() & !(u128::MAX >> IPV6_PREFIX_BITS)).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    fn ipv4(number: u64) -> IpAddr {
        Ipv4Addr::from_bits(number as u32).into()
    }

    #[test]
    fn a_crowd_displaces_a_handshake_only_after_a_round_trip() {
        for address_of in [ipv4, |_| ipv4(0)] {
            let (mut handshakes, began) = (Handshakes::begun(), Instant::now());
            let (mut first, mut crowd) = (handshakes.enter(began, address_of(0), 0).unwrap(), 1..);
            for (ms, expected) in
                [(0, TryRecvError::Empty), (300, TryRecvError::Empty), (400, TryRecvError::Closed)]
            {
                for number in crowd.by_ref().take(2 * PLACES) {
                    handshakes.enter(began + Duration::from_millis(ms), address_of(number), number);
                }
                assert_eq!(first.try_recv(), Err(expected));
            }
        }
    }

    #[test]
    fn a_flood_from_one_network_neither_keeps_out_nor_displaces_another_address() {
        let flooder = |number| Ipv6Addr::new(0x2001, 0xdb8, 0, number as u16, 0, 0, 0, 1).into();
        for mut handshakes in [Handshakes::silent(), Handshakes::begun()] {
            let (began, mut honest) = (Instant::now(), Vec::new());
            for number in 0..20_000 {
                let now = began + Duration::from_micros(50 * number);
                if number % 1000 == 999 {
                    honest.push(handshakes.enter(now, ipv4(0), number).unwrap());
                } else {
                    handshakes.enter(now, flooder(number), number);
                }
            }
            assert!(honest.iter_mut().all(|it| it.try_recv() == Err(TryRecvError::Empty)));
            assert_eq!(handshakes.by_source.values().map(VecDeque::len).sum::<usize>(), PLACES);
        }
    }

    #[test]
    fn silent_connections_make_way_at_once_even_for_their_own_address() {
        let (mut handshakes, now) = (Handshakes::silent(), Instant::now());
        assert!((0..2 * PLACES as u64).all(|number| handshakes.enter(now, ipv4(0), number).is_some()));
    }

    /// Whether a listed server at address 0 gets a place and keeps it for a second, beside a flood from these addresses.
    /// `liar` has the addresses of another listed server.
    fn server_gets_in_beside(flooder: impl Fn(u64) -> IpAddr, liar: Vec<IpAddr>) -> bool {
        let (mut handshakes, began, mut server) = (Handshakes::begun(), Instant::now(), None);
        handshakes.keep_places_for(&[vec![ipv4(0)], liar]);
        for number in 1..12_000 {
            let now = began + Duration::from_micros(100 * number);
            handshakes.enter(now, flooder(number), number);
            if number == 2000 {
                server = handshakes.enter(now, ipv4(0), 0);
            }
        }
        server.is_some_and(|mut server| server.try_recv() == Err(TryRecvError::Empty))
    }

    #[test]
    fn a_flood_from_thousands_of_addresses_does_not_keep_out_a_listed_server() {
        assert!(server_gets_in_beside(ipv4, Vec::new()));
    }

    #[test]
    fn a_liar_whose_name_has_thousands_of_addresses_does_not_keep_out_a_listed_server() {
        assert!(server_gets_in_beside(|number| ipv4(1 + number % 2000), (1..=2000).map(ipv4).collect()));
    }

    // Known issue K42.
    #[test]
    #[should_panic(expected = "the server was kept out")]
    fn a_flood_from_a_listed_servers_own_address_does_not_keep_it_out() {
        assert!(server_gets_in_beside(|_| ipv4(0), Vec::new()), "the server was kept out");
    }
}
