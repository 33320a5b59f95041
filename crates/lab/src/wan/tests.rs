//! Tests of the kernel's TCP over the links that need namespaces. Where namespaces cannot be made, the error must
//! say why.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::{Duration, Instant};

use keel_net::probe;
use rand::{Rng as _, SeedableRng};

use super::*;
use crate::formats::run_info::LinkCounters;
use crate::formats::topology::Topology;
use crate::plan::{BEFORE_THE_RUN, Link, Rng};

const A: Node = Node { site: 0, primary: None };
const B: Node = Node { site: 1, primary: None };
const PRIMARY_AT_A: Node = Node { site: 0, primary: Some(0) };
const PRIMARY_AT_C: Node = Node { site: 2, primary: Some(2) };

fn topology() -> Topology {
    let text = "sites = { a = {}, b = {}, c = {} }
        round_trip_ms = { a = { b = 10, c = 31 }, b = { c = 20 } }";
    Topology::parse("three.toml", text).unwrap()
}

/// A namespace for each host. `None` for a user who may not make namespaces.
fn hosts() -> Option<Namespaces> {
    let nodes = [A, B, Node::site(2), PRIMARY_AT_A, PRIMARY_AT_C];
    match nodes.into_iter().map(|node| Ok((node, Namespace::new()?))).collect::<Result<_>>() {
        Ok(hosts) => Some(hosts),
        Err(error) => {
            assert!(error.to_string().contains("`ip netns add"), "{error:#}");
            None
        }
    }
}

fn shaped(workload: &str) -> Option<(Namespaces, Shaper)> {
    let hosts = hosts()?;
    let shaper = Shaper::start(&hosts, &topology(), &Links::parse(workload), Rng::seed_from_u64(1)).unwrap();
    Some((hosts, shaper))
}

/// Sends random bytes over one connection, checks that they all arrive, and gives the time from the dial on.
fn transfer(hosts: &Namespaces, from: Node, to: Node, bytes: usize) -> Duration {
    let mut sent = vec![0; bytes];
    Rng::seed_from_u64(2).fill_bytes(&mut sent);
    let listener = hosts[&to].inside(|| Ok(TcpListener::bind((to.address(), 0))?)).unwrap();
    let began = Instant::now();
    let mut dialled = hosts[&from].inside(|| Ok(TcpStream::connect(listener.local_addr()?)?)).unwrap();
    let (mut accepted, sender) = listener.accept().unwrap();
    assert_eq!(sender.ip(), from.address());
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| dialled.write_all(&sent).and_then(|()| dialled.shutdown(Shutdown::Write)).unwrap());
        accepted.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
    began.elapsed()
}

fn carried(shaper: &Shaper, link: Link) -> LinkCounters {
    let links = shaper.take_figures(|link| format!("{link:?}")).unwrap().links;
    links.into_iter().find(|(name, _)| *name == format!("{link:?}")).unwrap().1
}

/// Other tests of this process may be making namespaces, each of which has a name for a moment.
#[test]
fn namespaces_leave_no_name_behind() {
    let Some(hosts) = hosts() else { return };
    let identity = |path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let named =
        Vec::from_iter(fs::read_dir("/run/netns").unwrap().map(|name| identity(name.unwrap().path())));
    assert!(hosts.values().all(|host| !named.contains(&Some(identity(host.path()).unwrap()))));
}

#[test]
fn shaped_packets_are_never_early() {
    let Some((hosts, _shaper)) = shaped("") else { return };
    // The handshake takes a round trip, and the byte half of another.
    assert!(transfer(&hosts, PRIMARY_AT_A, PRIMARY_AT_C, 1) >= Duration::from_micros(46_500));
}

#[test]
fn tcp_delivers_every_byte_over_a_link_that_loses_packets_of_the_mtu() {
    let Some((hosts, shaper)) = shaped("network = { mtu = 1000, loss_percent = 2 }") else { return };
    transfer(&hosts, A, B, 2_000_000);
    let link = carried(&shaper, Link::FromSite(0));
    assert!(link.packets > 2000 && link.bytes <= 1000 * link.packets, "{link:?}");
    assert!((10..link.packets / 20).contains(&link.lost), "{link:?}");
}

#[test]
fn tcp_gets_no_more_than_a_links_rate_and_overflows_a_short_queue() {
    let Some((hosts, shaper)) = shaped("network = { primary_mbit_s = 16, queue_ms = 2 }") else { return };
    assert!(transfer(&hosts, A, PRIMARY_AT_A, 1_000_000) >= Duration::from_millis(500));
    let link = carried(&shaper, Link::ToPrimary(0));
    assert!(link.dropped > 0 && link.lost == 0, "{link:?}");
}

#[test]
fn a_probe_finds_the_loss_that_the_shaper_makes() {
    let Some((hosts, shaper)) = shaped("network.loss_percent = 10") else { return };
    let address = format!("{}:7", B.address());
    hosts[&B].inside(|| Ok(probe::Responder::bind(&address)?)).unwrap().start();
    let loss = hosts[&A].inside(|| Ok(probe::loss(&address, 1000, Duration::from_millis(200))?)).unwrap();
    assert!(loss.shares().unwrap().iter().all(|share| (0.05..0.15).contains(share)), "{loss:?}");
    assert_eq!(carried(&shaper, Link::FromSite(0)).packets, loss.sent);
}

#[test]
fn a_shaper_that_is_held_up_reports_that_it_fell_behind() {
    let Some((hosts, shaper)) = shaped("") else { return };
    let socket = hosts[&B].inside(|| Ok(UdpSocket::bind((B.address(), 9))?)).unwrap();
    let sender = hosts[&A].inside(|| Ok(UdpSocket::bind((A.address(), 9))?)).unwrap();
    shaper.hold_up(A.site, || {
        sender.send_to(&[1], (B.address(), 9)).unwrap();
        thread::sleep(Duration::from_millis(50));
    });
    socket.recv(&mut [0]).unwrap();
    let shaping = shaper.take_figures(|_| String::new()).unwrap();
    assert!(shaping.late_p99_ms >= 49.0 && shaping.fell_behind().is_some(), "{shaping}");
}

/// The test goes as far as this machine's kernel allows. Where a step fails, the error must say why.
#[test]
fn tc_limits_delays_and_loses_as_the_table_says() {
    let Some(hosts) = hosts() else { return };
    let links = Links::parse("network = { primary_mbit_s = 16, loss_percent = 0.1 }");
    let netem = match Netem::joined(&hosts, &topology(), links.clone()) {
        Ok(netem) => netem,
        Err(error) => return assert!(error.to_string().contains("Unknown device type"), "{error:#}"),
    };
    for from in hosts.keys() {
        hosts.keys().filter(|to| *to != from).for_each(|to| _ = transfer(&hosts, *from, *to, 10_000));
    }
    for (from, to) in [(0, 2), (2, 0)] {
        assert_eq!(
            netem.delay_and_loss(from, to, BEFORE_THE_RUN),
            format!("tc qdisc replace dev to{to} root netem delay 15500us loss 0.100000% limit 1000000")
        );
    }
    let is_missing = |error: anyhow::Error| assert!(format!("{error:#}").contains("qdisc"), "{error:#}");
    match netem.limit_rates(BEFORE_THE_RUN) {
        Ok(()) => assert!(transfer(&hosts, B, PRIMARY_AT_A, 1_000_000) >= Duration::from_millis(490)),
        Err(error) => is_missing(error),
    }

    let hosts = self::hosts().unwrap();
    match Netem::shaped(&hosts, &topology(), links) {
        Ok(_netem) => assert!(transfer(&hosts, A, PRIMARY_AT_C, 1) >= Duration::from_micros(46_500)),
        Err(error) => assert!(error.to_string().contains("a kernel with netem"), "{error:#}"),
    }
}
