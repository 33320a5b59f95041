//! The machines of a run: a line for each, with its name, address, site and role.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::document;
use super::topology::Topology;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    /// An IP address or a host name, with no port.
    pub address: String,
    /// The index of the machine's site in the topology.
    pub site: usize,
    pub role: HostRole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HostRole {
    Primary,
    Secondary,
    Users,
    All,
}

impl Host {
    pub fn takes(&self, role: HostRole) -> bool {
        self.role == role || self.role == HostRole::All
    }
}

pub fn load(file: &Path, topology: &Topology) -> Result<Vec<Host>> {
    parse(&file.display().to_string(), &document::read(file)?, topology)
}

/// Parses a hosts file. Fields are separated by spaces or commas, and `#` starts a comment.
pub fn parse(name: &str, text: &str, topology: &Topology) -> Result<Vec<Host>> {
    let mut hosts: Vec<Host> = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.split('#').next().unwrap_or_default();
        let fields: Vec<&str> = line.split([' ', '\t', ',']).filter(|field| !field.is_empty()).collect();
        if !fields.is_empty() {
            let host = host(&fields, topology).with_context(|| format!("{name}: line {number}"))?;
            let repeated = hosts.iter().any(|other| other.name == host.name);
            ensure!(!repeated, "{name}: line {number}: {} is listed twice", host.name);
            hosts.push(host);
        }
    }
    ensure!(!hosts.is_empty(), "{name}: lists no machine");
    Ok(hosts)
}

fn host(fields: &[&str], topology: &Topology) -> Result<Host> {
    let [name, address, site, role] = *fields else {
        bail!("expected a name, an address, a site and a role")
    };
    let site = topology.site(site).with_context(|| format!("site: {site} is not in the topology"))?;
    let role = match role {
        "primary" => HostRole::Primary,
        "secondary" => HostRole::Secondary,
        "users" => HostRole::Users,
        "all" => HostRole::All,
        _ => bail!("role: {role} is not primary, secondary, users or all"),
    };
    Ok(Host { name: name.into(), address: address.into(), site, role })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_line_is_named() {
        let topology = Topology::tidewater();
        let good = "# name address site role\nnode0 10.0.0.1 miami all\n";
        assert_eq!(parse("hosts", good, &topology).unwrap()[0].site, 1);
        let error = parse("hosts", &format!("{good}node1 node1 oslo users"), &topology).unwrap_err();
        assert_eq!(format!("{error:#}"), "hosts: line 3: site: oslo is not in the topology");
    }
}
