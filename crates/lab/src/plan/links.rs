//! The loss and the rate of each link at any time of the run, and the hosts that the links join.
//!
//! Traffic between two hosts crosses the sender's own link, if the sender is a primary; then, between sites, the
//! link of the sender's site and that of the receiver's; and last the receiver's own link, if it is a primary.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Setup;
use crate::clock::micros;
use crate::formats::workload::{Fault, FaultKind, Network};

/// The time of the preload, when the run's start is not fixed yet and no fault holds.
pub const BEFORE_THE_RUN: i64 = i64::MIN;

/// The last two bytes of a primary's address are this number plus its id.
const FIRST_PRIMARY: u16 = 3;

/// The `[network]` table, together with the `degrade` faults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Links {
    pub table: Network,
    degradations: Vec<Degradation>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Degradation {
    site: usize,
    from_us: i64,
    until_us: i64,
    loss_percent: f64,
    mbit_s: Option<f64>,
}

/// A host of the emulated network: a primary that has a link of its own, or all else that runs at a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Node {
    pub site: usize,
    /// The primary's id. `None` for the host that stands for the rest of the site.
    pub primary: Option<u32>,
}

/// One direction of a link that may be limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    FromPrimary(u32),
    FromSite(usize),
    ToSite(usize),
    ToPrimary(u32),
}

impl Links {
    pub fn of(setup: &Setup) -> Self {
        Self::new(setup.workload.network, &setup.workload.faults, &setup.topology.sites)
    }

    pub fn new(table: Network, faults: &[Fault], sites: &[String]) -> Self {
        let degradation = |fault: &Fault| {
            Some(Degradation {
                site: sites.iter().position(|site| Some(site) == fault.target.site.as_ref())?,
                from_us: micros(fault.at_s),
                until_us: fault.until_s.map_or(i64::MAX, micros),
                loss_percent: fault.loss_percent.unwrap_or_default(),
                mbit_s: fault.mbit_s,
            })
        };
        let degrades = faults.iter().filter(|fault| fault.kind == FaultKind::Degrade);
        Self { table, degradations: degrades.filter_map(degradation).collect() }
    }

    /// The link's rate at this time, or `None` for no limit. A fault never makes a link faster than the table
    /// does.
    pub fn mbit_s(&self, link: Link, at_us: i64) -> Option<f64> {
        match link {
            Link::FromPrimary(_) | Link::ToPrimary(_) => self.table.primary_mbit_s,
            Link::FromSite(site) | Link::ToSite(site) => {
                let degraded = self.holding(site, at_us).filter_map(|fault| fault.mbit_s);
                degraded.chain(self.table.site_mbit_s).reduce(f64::min)
            }
        }
    }

    /// The share of packets that are lost between two different sites, each way.
    pub fn loss(&self, sites: [usize; 2], at_us: i64) -> f64 {
        let [first, second] = sites.map(|site| {
            self.holding(site, at_us).map(|fault| fault.loss_percent / 100.0).fold(0.0, f64::max)
        });
        (first + second - first * second).max(self.table.loss_percent / 100.0).min(1.0)
    }

    pub fn queue(&self) -> Duration {
        Duration::from_secs_f64(self.table.queue_ms / 1e3)
    }

    /// The times at which some link changes.
    pub fn changes_us(&self) -> BTreeSet<i64> {
        let edges = self.degradations.iter().flat_map(|fault| [fault.from_us, fault.until_us]);
        edges.filter(|at_us| *at_us < i64::MAX).collect()
    }

    fn holding(&self, site: usize, at_us: i64) -> impl Iterator<Item = &Degradation> {
        let faults = self.degradations.iter();
        faults.filter(move |fault| fault.site == site && (fault.from_us..fault.until_us).contains(&at_us))
    }
}

/// How long a link of this rate takes to send these bytes.
pub fn sending_time(bytes: usize, mbit_s: f64) -> Duration {
    Duration::from_nanos((bytes as f64 * 8e3 / mbit_s) as u64)
}

impl Node {
    pub fn site(site: usize) -> Self {
        Self { site, primary: None }
    }

    /// The links that traffic to another host may cross, in order.
    pub fn route(self, to: Self) -> [Option<Link>; 4] {
        let is_abroad = self.site != to.site;
        [
            self.primary.map(Link::FromPrimary),
            is_abroad.then_some(Link::FromSite(self.site)),
            is_abroad.then_some(Link::ToSite(to.site)),
            to.primary.map(Link::ToPrimary),
        ]
    }

    /// The host's address within the run's network namespaces. A site has all of 10.SITE.0.0/16.
    pub fn address(self) -> Ipv4Addr {
        let [high, low] = self.primary.map_or(1, |id| FIRST_PRIMARY + id as u16).to_be_bytes();
        Ipv4Addr::new(10, self.site as u8, high, low)
    }

    pub fn at(address: Ipv4Addr) -> Self {
        let [_, site, high, low] = address.octets();
        let primary = u16::from_be_bytes([high, low]).checked_sub(FIRST_PRIMARY);
        Self { site: site.into(), primary: primary.map(u32::from) }
    }
}

#[cfg(test)]
impl Links {
    /// From the text of a workload, whose sites are a, b and c.
    pub fn parse(text: &str) -> Self {
        let workload: crate::formats::workload::Workload = toml::from_str(text).unwrap();
        Self::new(workload.network, &workload.faults, &["a", "b", "c"].map(String::from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn a_degraded_site_is_worse_both_ways_and_only_for_a_while() {
        let links = Links::parse(
            "network = { loss_percent = 1, site_mbit_s = 500 }
            fault = [
                { at_s = 2, until_s = 4, do = 'degrade', target = { site = 'b' }, loss_percent = 25, mbit_s = 100 },
                { at_s = 2, do = 'degrade', target = { site = 'c' }, mbit_s = 900 },
            ]",
        );
        let site_b = |at| (links.mbit_s(Link::ToSite(1), at), links.loss([0, 1], at), links.loss([1, 2], at));
        assert_eq!(site_b(3 * SECOND), (Some(100.0), 0.25, 0.25));
        assert_eq!([BEFORE_THE_RUN, SECOND, 4 * SECOND].map(site_b), [(Some(500.0), 0.01, 0.01); 3]);
        assert_eq!(links.mbit_s(Link::FromSite(2), 3 * SECOND), Some(500.0));
        assert_eq!(links.loss([0, 2], 3 * SECOND), 0.01);
        assert_eq!(links.changes_us(), [2 * SECOND, 4 * SECOND].into());
    }
}
