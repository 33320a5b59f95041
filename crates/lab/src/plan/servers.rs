//! Which servers there are, on which machines and ports, and the founding document that names them.

use anyhow::{Context, Result};
use keel_proof::{
    Administrators, Directory, Layout, Role, SecretKey, Server, ServerId, Site, SiteId, Time, VotingKeys,
};

use super::{Node, Plan, Setup};
use crate::formats::hosts::HostRole;

/// A server of the run, with the machine and the port that it runs on.
#[derive(Clone, Debug)]
pub struct PlannedServer {
    pub id: ServerId,
    pub name: String,
    pub site: usize,
    pub role: Role,
    pub machine: usize,
    pub port: u16,
}

impl PlannedServer {
    pub fn identity(&self, setup: &Setup) -> SecretKey {
        setup.key("identity", self.id.0 as usize)
    }

    pub fn voting(&self, setup: &Setup) -> Option<VotingKeys<SecretKey>> {
        (self.role == Role::Primary).then(|| VotingKeys::make(|kind| setup.key(kind, self.id.0 as usize)))
    }

    /// The address at which others reach the server.
    pub fn address(&self, setup: &Setup) -> String {
        if setup.wan.has_namespaces() {
            format!("{}:{}", self.node(setup).address(), self.port)
        } else {
            format!("{}:{}", setup.hosts[self.machine].address, self.port)
        }
    }

    /// The server's host in the emulated network. A primary is a host of its own only if its link is limited.
    pub fn node(&self, setup: &Setup) -> Node {
        let has_link = self.role == Role::Primary && setup.workload.network.primary_mbit_s.is_some();
        Node { site: self.site, primary: has_link.then_some(self.id.0) }
    }

    /// The address to listen on. With several machines it is any interface, since a machine's name need not
    /// resolve to a local address.
    pub fn listen_address(&self, setup: &Setup) -> String {
        let is_spread = setup.start_unix_us.is_some() || setup.hosts.len() > 1;
        if is_spread { format!("0.0.0.0:{}", self.port) } else { self.address(setup) }
    }

    pub fn record(&self, setup: &Setup) -> Server {
        Server {
            id: self.id,
            name: self.name.clone(),
            site: SiteId(self.site as u16),
            role: self.role,
            address: self.address(setup),
            identity: self.identity(setup).public(),
        }
    }
}

impl Plan {
    pub fn local_servers(&self) -> impl Iterator<Item = &PlannedServer> {
        self.servers.iter().filter(|server| server.machine == self.setup.me)
    }

    /// The responder of a site's echo. It runs on the machine of the site's first primary, but not behind that
    /// primary's link. It is not part of the cluster.
    pub fn echo(&self, site: usize) -> PlannedServer {
        let beside =
            self.servers.iter().find(|server| server.site == site).expect("every site has a primary");
        let number = self.servers.len() + site;
        PlannedServer {
            id: ServerId(number as u32),
            name: format!("{}-echo", self.site_name(site)),
            role: Role::Secondary,
            port: self.setup.first_port + number as u16,
            ..beside.clone()
        }
    }

    /// The responder for plain TCP streams on a server's machine. These ports follow those of the echoes.
    pub fn beside(&self, server: &PlannedServer) -> PlannedServer {
        PlannedServer {
            port: server.port + (self.servers.len() + self.setup.sites()) as u16,
            ..server.clone()
        }
    }
}

pub(super) fn lay_out(setup: &Setup) -> Result<Vec<PlannedServer>> {
    let cluster = &setup.workload.cluster;
    let (primaries, secondaries) = (cluster.primaries_per_site, cluster.secondaries_per_site);
    let ports = (2 * (u64::from(primaries) + u64::from(secondaries)) + 1) * setup.sites() as u64;
    u16::try_from(u64::from(setup.first_port) + ports).ok().context("there are more servers than ports")?;

    let mut servers = Vec::new();
    for (role, host_role, letter, count) in [
        (Role::Primary, HostRole::Primary, 'p', primaries),
        (Role::Secondary, HostRole::Secondary, 's', secondaries),
    ] {
        for (site, name) in setup.topology.sites.iter().enumerate() {
            for nth in 0..count as usize {
                servers.push(PlannedServer {
                    id: ServerId(servers.len() as u32),
                    name: format!("{name}-{letter}{nth}"),
                    site,
                    role,
                    machine: setup.machine(site, host_role, nth)?,
                    port: setup.first_port + servers.len() as u16,
                });
            }
        }
    }
    Ok(servers)
}

pub(super) fn found(setup: &Setup, servers: &[PlannedServer]) -> Result<Directory> {
    let site = |(id, (name, round_trips)): (u16, (&String, &Vec<f64>))| Site {
        id: SiteId(id),
        name: name.clone(),
        round_trips_ms: (0..).map(SiteId).zip(round_trips.iter().map(|ms| ms.round() as u16)).collect(),
    };
    let layout = Layout {
        name: "lab".into(),
        time: Time(0),
        administrators: Administrators { keys: [setup.administrator().public()].into(), threshold: 1 },
        sites: (0..).zip(setup.topology.sites.iter().zip(&setup.topology.round_trips_ms)).map(site).collect(),
        servers: servers.iter().map(|server| server.record(setup)).collect(),
        voting: servers
            .iter()
            .filter_map(|server| Some((server.id, server.voting(setup)?.public())))
            .collect(),
    };
    layout.found().and_then(Directory::new).context("cannot found the cluster")
}
