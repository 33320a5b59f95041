//! `--wan netem`: the kernel shapes the links.
//!
//! ```text
//! primary ── site ── router ══ the other sites' routers
//! ```
//!
//! Each line is a veth pair. A token bucket at both ends of a single line limits its rate, and netem on
//! the double lines delays and loses packets. Nothing is added to the machine's own namespace.

use std::fs;
use std::net::Ipv4Addr;

use anyhow::{Context, Result};

use super::Namespace;
use super::namespace::Namespaces;
use crate::clock::Clock;
use crate::formats::topology::Topology;
use crate::plan::{BEFORE_THE_RUN, Link, Links, Node};

/// Packets in flight between two routers. netem's default of 1,000 would drop at these delays.
const QUEUE_PACKETS: u32 = 1_000_000;

/// A token bucket holds what its link sends in this long, and at least two packets.
const BUCKET_S: f64 = 0.001;

pub struct Netem<'a> {
    hosts: &'a Namespaces,
    /// The namespace of each site's router.
    routers: Vec<Namespace>,
    topology: Topology,
    links: Links,
}

/// One end of a veth pair.
struct End<'a> {
    namespace: &'a Namespace,
    device: String,
    address: Ipv4Addr,
    /// The addresses that are routed through this end.
    reaches: String,
}

impl<'a> Netem<'a> {
    pub fn shaped(hosts: &'a Namespaces, topology: &Topology, links: Links) -> Result<Self> {
        let netem = Self::joined(hosts, topology, links).context("--wan netem needs a kernel with veth")?;
        netem.shape(BEFORE_THE_RUN).context(
            "--wan netem needs tc and a kernel with netem (sch_netem); --wan packets needs neither",
        )?;
        Ok(netem)
    }

    /// Applies each change to a link when it is due, and returns after the last.
    pub async fn follow(&self, clock: Clock) -> Result<()> {
        for at_us in self.links.changes_us() {
            clock.reach(at_us).await;
            self.shape(at_us)?;
        }
        Ok(())
    }

    pub(super) fn joined(hosts: &'a Namespaces, topology: &Topology, links: Links) -> Result<Self> {
        let routers = topology.sites.iter().map(|_| Namespace::new()).collect::<Result<_>>()?;
        let netem = Self { hosts, routers, topology: topology.clone(), links };
        let hosts = hosts.iter().map(|(node, namespace)| (namespace, node.address()));
        for (namespace, address) in hosts.chain(netem.routers.iter().zip((0..).map(router_address))) {
            namespace.run(&format!("ip address add {address}/32 dev lo"))?;
            namespace.inside(|| Ok(fs::write("/proc/sys/net/ipv4/ip_forward", "1")?))?;
        }
        for node in netem.hosts.keys() {
            netem.join(netem.access_link(*node).map(|(_, end)| end))?;
        }
        for (a, b) in netem.site_pairs().filter(|(a, b)| a < b) {
            netem.join([netem.router_end(a, b), netem.router_end(b, a)])?;
        }
        Ok(netem)
    }

    /// A primary's link to its site, or a site's link to its router: each direction, and the end that sends on it.
    fn access_link(&self, node: Node) -> [(Link, End<'_>); 2] {
        let (namespace, address, site) = (&self.hosts[&node], node.address(), node.site);
        let near = End { namespace, device: "uplink".into(), address, reaches: "default".into() };
        if let Some(id) = node.primary {
            let (site, device, reaches) = (Node::site(site), format!("primary{id}"), format!("{address}/32"));
            let far = End { namespace: &self.hosts[&site], device, address: site.address(), reaches };
            [(Link::FromPrimary(id), near), (Link::ToPrimary(id), far)]
        } else {
            let (address, reaches) = (router_address(site), subnet(site));
            let far = End { namespace: &self.routers[site], device: "site".into(), address, reaches };
            [(Link::FromSite(site), near), (Link::ToSite(site), far)]
        }
    }

    fn router_end(&self, site: usize, toward: usize) -> End<'_> {
        let (device, reaches) = (format!("to{toward}"), subnet(toward));
        End { namespace: &self.routers[site], device, address: router_address(site), reaches }
    }

    fn join(&self, [near, far]: [End; 2]) -> Result<()> {
        let peer = format!("peer name {} netns {}", far.device, far.namespace.path().display());
        near.namespace.run(&format!("ip link add name {} type veth {peer}", near.device))?;
        for (End { namespace, device, address, reaches }, gateway) in
            [(&near, far.address), (&far, near.address)]
        {
            // Without offload, so that netem loses single packets and not runs of them.
            namespace
                .run(&format!("ip link set dev {device} mtu {} gso_max_segs 1 up", self.links.table.mtu))?;
            namespace
                .run(&format!("ip route add {reaches} via {gateway} dev {device} onlink src {address}"))?;
        }
        Ok(())
    }

    fn shape(&self, at_us: i64) -> Result<()> {
        self.limit_rates(at_us)?;
        self.site_pairs().try_for_each(|(a, b)| self.routers[a].run(&self.delay_and_loss(a, b, at_us)))
    }

    pub(super) fn limit_rates(&self, at_us: i64) -> Result<()> {
        let table = self.links.table;
        for (link, end) in self.hosts.keys().flat_map(|node| self.access_link(*node)) {
            let queue = self.links.mbit_s(link, at_us).map_or("pfifo limit 1000".into(), |mbit_s| {
                let bucket = (mbit_s * 1e6 / 8.0 * BUCKET_S).max(2.0 * f64::from(table.mtu));
                format!("tbf rate {mbit_s}mbit burst {bucket:.0} latency {}ms", table.queue_ms)
            });
            end.namespace.run(&format!("tc qdisc replace dev {} root {queue}", end.device))?;
        }
        Ok(())
    }

    /// The `tc` command that makes the router of site `from` delay and lose its packets to site `to`.
    pub(super) fn delay_and_loss(&self, from: usize, to: usize, at_us: i64) -> String {
        let delay_us = (self.topology.delay_ms(from, to) * 1e3).round();
        let percent = 100.0 * self.links.loss([from, to], at_us);
        format!(
            "tc qdisc replace dev to{to} root netem delay {delay_us}us loss {percent:.6}% limit {QUEUE_PACKETS}"
        )
    }

    /// Each two sites, both ways round.
    fn site_pairs(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let sites = self.routers.len();
        (0..sites).flat_map(move |a| (0..sites).map(move |b| (a, b))).filter(|(a, b)| a != b)
    }
}

/// The address of a site's router, which no [`Node`] has.
fn router_address(site: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, site as u8, 0, 2)
}

fn subnet(site: usize) -> String {
    format!("10.{site}.0.0/16")
}
