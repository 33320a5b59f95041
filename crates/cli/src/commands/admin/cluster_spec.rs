//! The cluster's file, which lists its sites and servers, and the checks that the file must pass.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keel_net::Address;
use keel_proof::{Administrators, PublicKey, Role, Server, ServerId, Site, SiteId, VotingKeys};
use keel_server::{Config, settings_text};
use serde::Deserialize;

use super::server_names::{NUMBER_MARK, PORT_STEP, machine_of, nth_port};
use super::unit;

/// On one machine. With one digit, their names sort as their numbers do.
pub const MOST_PRIMARIES: u8 = 9;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    pub name: String,
    administrators: Vec<String>,
    threshold: u8,
    /// Where each server keeps its keys and data.
    #[serde(default = "usual_folder")]
    pub folder: String,
    /// Settings for every server's `server.toml`.
    #[serde(default)]
    config: toml::Table,
    /// Each site, with its round trips to other sites in milliseconds.
    sites: BTreeMap<String, BTreeMap<String, RoundTrip>>,
    #[serde(rename = "servers")]
    machines: BTreeMap<String, Listed<KeyLine>>,
    /// One for each key of those.
    #[serde(skip)]
    servers: BTreeMap<String, Listed<Keys>>,
}

/// Whole milliseconds. It may be written as `ping` prints it: 30.5, or "30.5 ms".
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
struct RoundTrip(u16);

/// One machine in the cluster's file, or one of its servers.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed<K> {
    site: String,
    address: String,
    key: K,
    /// Settings that override the cluster's `config`.
    #[serde(default)]
    config: toml::Table,
}

/// What `keel admin prepare` printed: the keys of one server, or of several primaries with commas between them.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct KeyLine(Vec<Keys>);

/// A server's public keys. A primary has voting keys too.
#[derive(Clone, Copy)]
pub struct Keys {
    pub identity: PublicKey,
    pub voting: Option<VotingKeys>,
}

/// The file's sites and servers, with their ids assigned.
pub struct Numbered {
    pub sites: Vec<Site>,
    pub servers: Vec<Server>,
    pub voting: BTreeMap<ServerId, VotingKeys>,
}

fn usual_folder() -> String {
    "/var/lib/keel".into()
}

impl ClusterSpec {
    pub fn read(file: &Path) -> Result<Self> {
        let read = || {
            let mut cluster_spec: Self =
                toml::from_str(&settings_text(&std::fs::read(file)?).map_err(anyhow::Error::msg)?)?;
            cluster_spec.servers = cluster_spec.servers_of_machines()?;
            cluster_spec.administrators()?;
            unit::check_folder(&cluster_spec.folder)?;
            cluster_spec.check_sites()?;
            cluster_spec.check_servers()?;
            anyhow::Ok(cluster_spec)
        };
        read().with_context(|| format!("cannot use {}", file.display()))
    }

    /// Reads the file of a cluster that is yet to be founded. A running cluster has shown that it works, so these
    /// further checks would only stand in its way.
    pub fn read_to_found(file: &Path) -> Result<Self> {
        let cluster_spec = Self::read(file)?;
        cluster_spec.check_founding().with_context(|| format!("cannot use {}", file.display()))?;
        Ok(cluster_spec)
    }

    /// A machine's n-th primary has ports of its own, and the folder n in each of its folders.
    fn servers_of_machines(&self) -> Result<BTreeMap<String, Listed<Keys>>> {
        let mut servers = BTreeMap::new();
        for (name, Listed { site, address, key: KeyLine(keys), config }) in &self.machines {
            check_name(name)?;
            for (number, key) in (1..).zip(keys) {
                let mut server = Listed {
                    site: site.clone(),
                    address: address.clone(),
                    key: *key,
                    config: config.clone(),
                };
                if keys.len() == 1 {
                    servers.insert(name.clone(), server);
                    continue;
                }
                server.config = self.config.clone();
                server.config.extend(config.clone());
                server
                    .make_nth(number)
                    .with_context(|| format!("{name} cannot have {} primaries", keys.len()))?;
                servers.insert(format!("{name}{NUMBER_MARK}{number}"), server);
            }
        }
        Ok(servers)
    }

    pub fn administrators(&self) -> Result<Administrators> {
        let parse = |key: &String| {
            key.trim().parse().with_context(|| format!("{key:?} is not what `keel admin keygen` prints"))
        };
        administrators(self.administrators.iter().map(parse).collect::<Result<_>>()?, self.threshold)
    }

    pub fn config(&self, server: &str) -> Result<Config> {
        let mut table = self.config.clone();
        table.extend(self.servers[server].config.clone());
        table.try_into().with_context(|| format!("the config of {server} is not valid"))
    }

    /// The systemd unit of the server's machine.
    pub fn unit(&self, server: &str) -> Result<String> {
        let machine = machine_of(server);
        let (mut ports, mut content_folders) = (Vec::new(), Vec::new());
        for name in self.servers.keys().filter(|name| machine_of(name) == machine) {
            let config = self.config(name)?;
            let (own, metrics) = config.addresses(&self.address(name)?).map_err(anyhow::Error::msg)?;
            ports.extend([own].into_iter().chain(metrics).map(|address| address.port));
            content_folders = config.content_folders;
        }
        ensure!(
            machine == server || BTreeSet::from_iter(&ports).len() == ports.len(),
            "the primaries of {machine} take every {PORT_STEP}th port, so its metrics need another port"
        );
        for folder in &mut content_folders {
            if machine != server {
                folder.pop();
            }
            unit::check_folder(&folder.to_string_lossy())?;
        }
        Ok(unit::text(machine, &self.folder, &content_folders, &ports))
    }

    fn address(&self, server: &str) -> Result<Address> {
        let text = &self.servers[server].address;
        let address: Address =
            text.parse().map_err(|why| anyhow!("the address of {server}, {text:?}, {why}"))?;
        ensure!(
            !address.host.is_wildcard(),
            "the address of {server}, {text:?}, is not one that others can dial. Give the machine's name or \
             address, and to listen on all of them add config.listen = {text:?}"
        );
        Ok(address)
    }

    /// Assigns ids. `site` and `server` give the id for a name, and are called once for each name.
    pub fn numbered(
        &self,
        mut site: impl FnMut(&str) -> SiteId,
        mut server: impl FnMut(&str) -> ServerId,
    ) -> Numbered {
        let ids: BTreeMap<_, _> = self.sites.keys().map(|name| (name, site(name))).collect();
        let sites = self.sites.iter().map(|(name, trips)| Site {
            id: ids[name],
            name: name.clone(),
            round_trips_ms: trips.iter().map(|(to, ms)| (ids[to], ms.0)).collect(),
        });
        let mut numbered = Numbered { sites: sites.collect(), servers: Vec::new(), voting: BTreeMap::new() };
        for (name, Listed { site, address, key, .. }) in &self.servers {
            let (id, role) = (server(name), key.role());
            let (name, address) = (name.clone(), address.clone());
            numbered.servers.push(Server {
                id,
                name,
                site: ids[site],
                role,
                address,
                identity: key.identity,
            });
            numbered.voting.extend(key.voting.map(|voting| (id, voting)));
        }
        numbered
    }

    pub fn identity_of(&self, server: &str) -> keel_proof::PublicKey {
        self.servers[server].key.identity
    }

    fn check_sites(&self) -> Result<()> {
        for (site, trips) in &self.sites {
            check_name(site)?;
            ensure!(!self.machines.contains_key(site), "{site} names both a site and a server");
            if let Some(twin) = self.sites.keys().find(|it| *it != site && it.eq_ignore_ascii_case(site)) {
                bail!("the sites {site} and {twin} differ only in case; if they are one place, list it once");
            }
            if let Some(unknown) = trips.keys().find(|to| !self.sites.contains_key(*to)) {
                bail!("{site} has a round trip to {unknown}, which is not under [sites]");
            }
            for (to, RoundTrip(there)) in trips {
                if let Some(RoundTrip(back)) = self.sites[to].get(site).filter(|back| back.0 != *there) {
                    bail!("{site} and {to} have two round trips, {there} and {back}; give each pair once");
                }
            }
            let unmeasured = |(to, back): &(&String, &BTreeMap<_, _>)| {
                *to != site && !trips.contains_key(*to) && !back.contains_key(site)
            };
            if let Some((to, _)) = self.sites.iter().find(unmeasured) {
                bail!(
                    "no round trip is given between {site} and {to}; rings are placed and leaders timed by it"
                );
            }
        }
        let primaries = self.servers.values().filter(|server| server.key.voting.is_some());
        let sites = BTreeSet::from_iter(primaries.map(|server| &server.site)).len();
        ensure!(
            sites >= 4,
            "primaries are at {sites} sites, and a ring needs four: with two of its members at one site, \
             one fire would be two faults"
        );
        Ok(())
    }

    fn check_servers(&self) -> Result<()> {
        let mut earlier = Vec::<(&String, &Listed<Keys>, Address)>::new();
        for (name, server) in &self.servers {
            ensure!(
                self.sites.contains_key(&server.site),
                "{name} is at {}, which is not under [sites]",
                server.site
            );
            let address = self.address(name)?;
            let config = self.config(name)?.check(server.key.role(), &address);
            config.map_err(|why| anyhow!("the config of {name} is not valid: {why}"))?;
            for (other, listed, its_address) in &earlier {
                ensure!(*its_address != address, "{other} and {name} have one address");
                ensure!(
                    listed.key.identity != server.key.identity,
                    "{other} and {name} have one key; each makes its own"
                );
                ensure!(
                    address.host.is_loopback()
                        || listed.site == server.site
                        || its_address.host != address.host,
                    "{other} and {name} are on one machine, {}, so they cannot be at two sites",
                    address.host
                );
            }
            earlier.push((name, server, address));
        }
        Ok(())
    }

    fn check_founding(&self) -> Result<()> {
        ensure!(!self.name.trim().is_empty(), "the cluster's name is empty");
        let mut by_loopback = BTreeMap::new();
        for name in self.servers.keys() {
            by_loopback.insert(self.address(name)?.host.is_loopback(), name);
        }
        if let (Some(local), Some(remote)) = (by_loopback.get(&true), by_loopback.get(&false)) {
            bail!(
                "the address of {local} is on loopback, where {remote} cannot reach it; use loopback for every \
                 server or for none"
            );
        }
        Ok(())
    }
}

impl Listed<Keys> {
    fn make_nth(&mut self, number: u16) -> Result<()> {
        self.address = nth_address(&self.address, number)?;
        for key in ["listen", "metrics"] {
            if let Some(toml::Value::String(address)) = self.config.get_mut(key) {
                *address = nth_address(address, number)?;
            }
        }
        if let Some(toml::Value::Array(folders)) = self.config.get_mut("content_folders") {
            for folder in folders {
                if let toml::Value::String(path) = folder {
                    *path = format!("{path}/{number}");
                }
            }
        }
        Ok(())
    }
}

fn nth_address(address: &str, number: u16) -> Result<String> {
    let port = address.parse::<Address>().map_err(|why| anyhow!("{address:?} {why}"))?.port;
    let (host, _) = address.rsplit_once(':').context("an address has a port")?;
    Ok(format!("{host}:{}", nth_port(port, number)?))
}

impl TryFrom<toml::Value> for RoundTrip {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        if value.as_float().is_some_and(|number| number > 0.0 && number < 1.0) {
            return Err(
                "round trips are in milliseconds, so 0.030 s is 30. For less than 1, write the unit: \"0.3 ms\"",
            );
        }
        let ms = match value {
            toml::Value::Integer(ms) => Some(ms as f64),
            toml::Value::Float(ms) => Some(ms),
            toml::Value::String(text) => text.trim().trim_end_matches("ms").trim_end().parse().ok(),
            _ => None,
        };
        let ms = ms.filter(|ms| (0.0..=u16::MAX.into()).contains(ms));
        ms.map(|ms| Self(ms.ceil() as u16))
            .ok_or("a round trip is from 0 to 65535 milliseconds, as in 30 or 30.5")
    }
}

impl Keys {
    fn role(&self) -> Role {
        self.voting.map_or(Role::Secondary, |_| Role::Primary)
    }
}

pub fn administrators(keys: BTreeSet<PublicKey>, threshold: u8) -> Result<Administrators> {
    let count = keys.len();
    ensure!(
        (1..=count).contains(&threshold.into()),
        "a threshold of {threshold} does not fit {count} administrators"
    );
    ensure!(!keys.iter().any(PublicKey::is_weak), "anyone could sign for one of the administrators' keys");
    Ok(Administrators { keys, threshold })
}

/// Rule O5. A cluster that an earlier release founded keeps its threshold until it is changed.
pub fn require_majority(administrators: &Administrators) -> Result<()> {
    let (threshold, count) = (administrators.threshold, administrators.keys.len());
    ensure!(
        administrators.is_majority(),
        "a threshold of {threshold} is no majority of {count} administrators, so some could undo what the others signed; \
         make it at least {}",
        count / 2 + 1
    );
    Ok(())
}

/// Names are restricted, since they are used as folders' names, and are typed in comma-separated lists.
fn check_name(name: &str) -> Result<()> {
    let plain = |letter: char| letter.is_ascii_alphanumeric();
    let sound =
        name.len() <= 63 && name.starts_with(plain) && name.chars().all(|it| plain(it) || "._-".contains(it));
    ensure!(sound, "{name:?} is no name: use up to 63 letters, digits, '.', '_' and '-'");
    Ok(())
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.voting {
            Some(VotingKeys { rings, catalog }) => write!(f, "primary:{}:{rings}:{catalog}", self.identity),
            None => write!(f, "secondary:{}", self.identity),
        }
    }
}

impl TryFrom<String> for KeyLine {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let all = text.split(',').map(Keys::parse).collect::<Result<Vec<_>, _>>()?;
        if all.len() > 1
            && (all.len() > MOST_PRIMARIES.into() || all.iter().any(|keys| keys.voting.is_none()))
        {
            return Err(NO_KEY);
        }
        Ok(Self(all))
    }
}

const NO_KEY: &str = "a server's key is the line that `keel admin prepare` printed on it";

impl Keys {
    fn parse(text: &str) -> Result<Self, &'static str> {
        let key = |text: &str| text.parse::<PublicKey>().ok().filter(|key| !key.is_weak());
        let keys = || match Vec::from_iter(text.trim().split(':'))[..] {
            ["primary", identity, rings, catalog] => {
                let voting = VotingKeys { rings: key(rings)?, catalog: key(catalog)? };
                Some(Self { identity: key(identity)?, voting: Some(voting) })
            }
            ["secondary", identity] => Some(Self { identity: key(identity)?, voting: None }),
            _ => None,
        };
        keys().ok_or(NO_KEY)
    }
}
