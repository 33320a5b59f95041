//! Delay in the kernel: a network namespace for each site, and a shaped veth pair for each two sites.
//!
//! Nothing is added to the machine's own namespace.

use std::fs::File;
use std::os::fd::AsFd;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::formats::topology::Topology;
use crate::plan::netem_address;

/// Packets in flight on one link. netem's default of 1,000 would drop at these delays.
const QUEUE_PACKETS: u32 = 1_000_000;

/// Dropping it removes them.
pub struct Namespaces {
    sites: usize,
}

impl Namespaces {
    pub fn shaped(topology: &Topology) -> Result<Self> {
        let namespaces = Self::joined(topology)?;
        run_all(&shaping(topology)).context(
            "--wan netem needs tc and a kernel with netem (sch_netem); --wan builtin needs neither",
        )?;
        Ok(namespaces)
    }

    fn joined(topology: &Topology) -> Result<Self> {
        let namespaces = Self { sites: topology.sites.len() };
        run_all(&wiring(namespaces.sites))
            .context("--wan netem needs root, ip, network namespaces and veth; --wan builtin needs none")?;
        Ok(namespaces)
    }
}

impl Drop for Namespaces {
    fn drop(&mut self) {
        for site in 0..self.sites {
            // It may never have been made.
            let _ = run(&format!("ip netns delete {}", name(site)));
        }
    }
}

pub(super) fn name(site: usize) -> String {
    format!("keel-lab-{}-{site}", std::process::id())
}

/// Moves this thread, and the threads that it starts, into a namespace.
pub fn enter(namespace: &str) -> Result<()> {
    File::open(format!("/run/netns/{namespace}"))
        .and_then(|file| Ok(move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?))
        .with_context(|| format!("cannot enter the network namespace {namespace}"))
}

/// Each two sites, both ways round.
fn pairs(sites: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..sites).flat_map(move |a| (0..sites).map(move |b| (a, b))).filter(|(a, b)| a != b)
}

fn wiring(sites: usize) -> Vec<String> {
    let mut commands = Vec::new();
    for site in 0..sites {
        let (here, address) = (name(site), netem_address(site));
        commands.push(format!("ip netns add {here}"));
        commands.push(format!("ip -n {here} link set dev lo up"));
        commands.push(format!("ip -n {here} address add {address}/32 dev lo"));
    }
    for (a, b) in pairs(sites).filter(|(a, b)| a < b) {
        let (here, there) = (name(a), name(b));
        commands.push(format!("ip -n {here} link add name to{b} type veth peer name to{a} netns {there}"));
    }
    for (a, b) in pairs(sites) {
        let (here, from, to) = (name(a), netem_address(a), netem_address(b));
        commands.push(format!("ip -n {here} link set dev to{b} up"));
        commands.push(format!("ip -n {here} route add {to}/32 dev to{b} src {from}"));
    }
    commands
}

fn shaping(topology: &Topology) -> Vec<String> {
    let shape = |(a, b)| {
        let (here, us) = (name(a), (topology.delay_ms(a, b) * 1e3).round());
        format!("tc -n {here} qdisc add dev to{b} root netem delay {us}us limit {QUEUE_PACKETS}")
    };
    pairs(topology.sites.len()).map(shape).collect()
}

fn run_all(commands: &[String]) -> Result<()> {
    commands.iter().try_for_each(|command| run(command))
}

fn run(command: &str) -> Result<()> {
    let words: Vec<&str> = command.split(' ').collect();
    let output = Command::new(words[0]).args(&words[1..]).output().with_context(|| format!("`{command}`"))?;
    ensure!(output.status.success(), "`{command}`: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::path::Path;
    use std::thread;
    use std::time::{Duration, Instant};

    use super::*;

    fn topology() -> Topology {
        let text = "sites = { a = {}, b = {}, c = {} }
            round_trip_ms = { a = { b = 30, c = 151 }, b = { c = 80 } }";
        Topology::parse("three.toml", text).unwrap()
    }

    fn inside<T: Send>(site: usize, work: impl FnOnce() -> T + Send) -> T {
        thread::scope(|scope| scope.spawn(|| enter(&name(site)).map(|()| work())).join()).unwrap().unwrap()
    }

    fn connect(from: usize, to: usize) -> Duration {
        let listener = inside(to, || TcpListener::bind((netem_address(to), 0)).unwrap());
        let began = Instant::now();
        let stream = inside(from, || TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        assert_eq!(stream.local_addr().unwrap().ip().to_string(), netem_address(from));
        began.elapsed()
    }

    #[test]
    fn each_direction_is_shaped_to_half_the_round_trip() {
        let commands = shaping(&topology());
        assert_eq!(commands.len(), 6);
        for (site, device) in [(0, "to2"), (2, "to0")] {
            let shaped = format!("qdisc add dev {device} root netem delay 75500us limit 1000000");
            assert!(commands.contains(&format!("tc -n {} {shaped}", name(site))));
        }
    }

    /// It goes as far as this machine lets it, and where it is stopped the error must say why.
    #[test]
    fn the_sites_reach_each_other_and_leave_nothing_behind() {
        match Namespaces::joined(&topology()) {
            Ok(_namespaces) => pairs(3).for_each(|(from, to)| _ = connect(from, to)),
            Err(error) => {
                let error = format!("{error:#}");
                let lacking = error.contains("`ip netns add") || error.contains("Unknown device type");
                return assert!(lacking && error.contains("needs root"), "{error}");
            }
        }
        match Namespaces::shaped(&topology()) {
            Ok(_namespaces) => assert!(connect(0, 2) >= Duration::from_millis(151)),
            Err(error) => assert!(error.to_string().contains("a kernel with netem"), "{error:#}"),
        }
        assert!(!Path::new("/run/netns").join(name(0)).exists());
    }
}
