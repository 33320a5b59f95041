//! The cluster's file, which lists its sites and servers, and the checks that the file must pass.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use keel_proof::{Administrators, PublicKey, Role, Server, ServerId, Site, SiteId, VotingKeys};
use keel_server::Config;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    pub name: String,
    administrators: Vec<String>,
    threshold: u8,
    /// Where each server keeps its keys and data.
    #[serde(default = "usual_folder")]
    pub folder: PathBuf,
    /// Settings for every server's `server.toml`.
    #[serde(default)]
    config: toml::Table,
    /// Each site, with its round trips to other sites in milliseconds.
    sites: BTreeMap<String, BTreeMap<String, u16>>,
    servers: BTreeMap<String, Listed>,
}

/// One server in the cluster's file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    site: String,
    address: String,
    key: Keys,
    /// Settings that override the cluster's `config`.
    #[serde(default)]
    config: toml::Table,
}

/// A server's public keys, as `keel admin prepare` printed them. A primary has voting keys too.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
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

fn usual_folder() -> PathBuf {
    "/var/lib/keel".into()
}

impl ClusterSpec {
    pub fn read(file: &Path) -> Result<Self> {
        let read = || {
            let cluster_spec: Self = toml::from_slice(&std::fs::read(file)?)?;
            cluster_spec.administrators()?;
            cluster_spec.check_sites()?;
            cluster_spec.check_servers()?;
            anyhow::Ok(cluster_spec)
        };
        read().with_context(|| format!("cannot use {}", file.display()))
    }

    pub fn administrators(&self) -> Result<Administrators> {
        let parse = |key: &String| {
            key.parse().with_context(|| format!("{key:?} is not what `keel admin keygen` prints"))
        };
        administrators(self.administrators.iter().map(parse).collect::<Result<_>>()?, self.threshold)
    }

    pub fn config(&self, server: &str) -> Result<Config> {
        let mut table = self.config.clone();
        table.extend(self.servers[server].config.clone());
        table.try_into().with_context(|| format!("the config of {server} is not valid"))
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
            round_trips_ms: trips.iter().map(|(to, ms)| (ids[to], *ms)).collect(),
        });
        let mut numbered = Numbered { sites: sites.collect(), servers: Vec::new(), voting: BTreeMap::new() };
        for (name, Listed { site, address, key, .. }) in &self.servers {
            let (id, role) = (server(name), key.voting.map_or(Role::Secondary, |_| Role::Primary));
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

    fn check_sites(&self) -> Result<()> {
        for (site, trips) in &self.sites {
            check_name(site)?;
            ensure!(!self.servers.contains_key(site), "{site} names both a site and a server");
            if let Some(unknown) = trips.keys().find(|to| !self.sites.contains_key(*to)) {
                bail!("{site} has a round trip to {unknown}, which is not under [sites]");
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
        for (name, server) in &self.servers {
            check_name(name)?;
            self.config(name)?;
            ensure!(
                self.sites.contains_key(&server.site),
                "{name} is at {}, which is not under [sites]",
                server.site
            );
            let host = server.host().with_context(|| format!("the address of {name} is not host:port"))?;
            let local = host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback());
            for (other, earlier) in self.servers.range(..name.clone()) {
                ensure!(earlier.address != server.address, "{other} and {name} have one address");
                ensure!(
                    earlier.key.identity != server.key.identity,
                    "{other} and {name} have one key; each makes its own"
                );
                ensure!(
                    local || earlier.site == server.site || earlier.host() != Some(host),
                    "{other} and {name} are on one machine, {host}, so they cannot be at two sites"
                );
            }
        }
        Ok(())
    }
}

impl Listed {
    fn host(&self) -> Option<&str> {
        let (host, port) = self.address.rsplit_once(':')?;
        port.parse::<u16>().ok().map(|_| host.trim_matches(['[', ']']))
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

impl TryFrom<String> for Keys {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let key = |text: &str| text.parse::<PublicKey>().ok().filter(|key| !key.is_weak());
        let keys = || match Vec::from_iter(text.split(':'))[..] {
            ["primary", identity, rings, catalog] => {
                let voting = VotingKeys { rings: key(rings)?, catalog: key(catalog)? };
                Some(Self { identity: key(identity)?, voting: Some(voting) })
            }
            ["secondary", identity] => Some(Self { identity: key(identity)?, voting: None }),
            _ => None,
        };
        keys().ok_or("a server's key is the line that `keel admin prepare` printed on it")
    }
}
