//! The demo's folder: founding a cluster in it, or reopening the cluster that is there.
//!
//! ```text
//! home/           the profile of the one user, who is the administrator too
//! site/           the profile of the lab's site, with the keys that it holds
//! servers/NAME/   each server's folder, with its log and its process id
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keel_client::Profile;
use keel_net::{entropy, random_key};
use keel_proof::{Administrators, Layout, Role, Server, ServerId, Site, SiteId, VotingKeys};
use keel_server::{Config, Folder};

/// The site of the demo's user.
const HOME_SITE: &str = "hamburg";

const ROLES: [(Role, &str); 2] = [(Role::Primary, "primary"), (Role::Secondary, "secondary")];

pub struct Demo {
    pub profile: Profile,
    folder: PathBuf,
    _lock: File,
}

impl Demo {
    pub fn open(folder: &Path) -> Result<Self> {
        let folder = path::absolute(folder)?;
        let cannot = || format!("cannot use {}", folder.display());
        fs::create_dir_all(&folder).with_context(cannot)?;
        let lock = File::open(&folder).with_context(cannot)?;
        lock.try_lock().ok().with_context(|| format!("another demo is running in {}", folder.display()))?;
        let home = folder.join("home");
        let profile = if home.exists() {
            Profile::open(home)?
        } else {
            let empty = fs::read_dir(&folder).with_context(cannot)?.next().is_none();
            ensure!(empty, "{} is neither empty nor a demo's folder; name a new one", folder.display());
            found(&folder, &home)?
        };
        Ok(Self { profile, folder, _lock: lock })
    }

    pub fn folder_of_site(&self) -> PathBuf {
        self.folder.join("site")
    }

    pub fn folder_of(&self, server: &Server) -> PathBuf {
        server_folder(&self.folder, &server.name).path().to_owned()
    }
}

fn server_folder(demo: &Path, name: &str) -> Folder {
    Folder::new(demo.join("servers").join(name))
}

fn found(folder: &Path, home: &Path) -> Result<Profile> {
    let (user, sites) = (random_key(), sites());
    let (mut servers, mut voting) = (Vec::new(), BTreeMap::new());
    let places = sites.iter().flat_map(|site| ROLES.map(|role| (site, role)));
    for ((id, address), (site, (role, role_name))) in
        (0..).zip(free_addresses(sites.len() * ROLES.len())?).zip(places)
    {
        let (id, name, identity) = (ServerId(id), format!("{}-{role_name}", site.name), random_key());
        let voting_key = (role == Role::Primary).then(|| VotingKeys::make(|_| random_key()));
        server_folder(folder, &name).create(&identity, voting_key.as_ref())?;
        voting.extend(voting_key.map(|key| (id, key.public())));
        servers.push(Server { id, name, site: site.id, role, address, identity: identity.public() });
    }
    let site = sites.iter().find(|site| site.name == HOME_SITE).expect("it is in the topology").id;
    let administrators = Administrators { keys: [user.public()].into(), threshold: 1 };
    let layout =
        Layout { name: "demo".into(), time: keel_net::now(), administrators, sites, servers, voting };
    let founding = layout.found()?;
    for server in &founding.servers {
        server_folder(folder, &server.name).join(&founding, &config(server.role))?;
    }
    Ok(Profile::create(home, &founding, &user, site)?)
}

/// Sixteen servers share one machine, so their caches are small.
fn config(role: Role) -> Config {
    let usual = Config { cache_bytes: 1 << 30, ..Config::default() };
    if role == Role::Secondary { Config { memory_bytes: 256 << 20, ..usual } } else { usual }
}

/// The lab's eight sites. Their round trips decide each ring's members, but the demo adds no delay.
fn sites() -> Vec<Site> {
    let topology: toml::Table =
        include_str!("../../../../../lab/tidewater.toml").parse().expect("it is TOML");
    let names: Vec<_> = topology["sites"].as_table().expect("it lists sites").keys().collect();
    let round_trip = |from: &str, to: &str| topology["round_trip_ms"].get(from)?.get(to)?.as_integer();
    let numbered = || (0..).map(SiteId).zip(&names);
    let site = |(id, name): (SiteId, &&String)| {
        let listed = numbered().filter_map(|(other, to)| Some((other, round_trip(name, to)? as u16)));
        Site { id, name: name.to_string(), round_trips_ms: listed.collect() }
    };
    numbered().map(site).collect()
}

/// Free loopback addresses for the servers. Where the system has many loopback addresses, the demo picks its own,
/// so that a stopped demo finds its ports free later. The ports are below the system's ephemeral range.
fn free_addresses(count: usize) -> Result<Vec<String>> {
    let attempt = |own_host: bool| {
        let [a, b, c, low, high, ..] = entropy().0;
        let host =
            if own_host { Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254)) } else { Ipv4Addr::LOCALHOST };
        let ports = (10_000 + u16::from_le_bytes([low, high]) % 20_000..).take(count);
        let free = |address: SocketAddrV4| TcpListener::bind(address).ok().map(|_| address.to_string());
        ports.map(|port| free(SocketAddrV4::new(host, port))).collect::<Option<Vec<_>>>()
    };
    (0..20).find_map(|tries| attempt(tries < 3)).context("cannot find free ports on loopback")
}
