//! The values that a workload may hold.

use super::{Fault, FaultKind, Flood, Flooder, Network, Size, Traffic, Workload};
use crate::formats::document::{InvalidKey, require};
use crate::formats::topology::Topology;

impl Workload {
    /// Checks the single values. This is done after merging, since a later file may replace a value.
    pub(super) fn check_settings(&self, topology: &Topology) -> Result<(), InvalidKey> {
        let (f, sites) = (self.faults_tolerated, topology.sites.len());
        require((1..=3).contains(&f), "faults_tolerated", "must be 1, 2 or 3")?;
        let too_few = format!("needs {} sites, and the topology has {sites}", 3 * f + 1);
        require(sites > 3 * f, "faults_tolerated", too_few)?;
        positive(self.duration_s, "duration_s")?;
        positive(self.users.into(), "users")?;
        positive(self.projects.into(), "projects")?;
        positive(self.max_stale_s, "max_stale_s")?;
        positive(self.cluster.primaries_per_site.into(), "cluster.primaries_per_site")?;
        not_negative(self.warmup_s, "warmup_s")?;
        not_negative(self.project_zipf, "project_zipf")?;
        not_negative(self.cache_share.unwrap_or_default(), "cache_share")?;
        not_negative(self.cluster.sign_ms, "cluster.sign_ms")?;
        not_negative(self.cluster.sync_ms, "cluster.sync_ms")?;
        not_negative(self.cluster.delay_scale, "cluster.delay_scale")?;
        for (name, weight) in &self.site_weights {
            let key = format!("site_weights.{name}");
            site(Some(name), &key, topology)?;
            not_negative(*weight, &key)?;
        }
        let weightless = |name| self.site_weights.get(name) == Some(&0.0);
        require(!topology.sites.iter().all(weightless), "site_weights", "leaves no site with traffic")?;
        self.flood.iter().try_for_each(|flood| flood.check(&self.faults)).map_err(within("flood".into()))?;
        if let Some(Err(why)) = self.balance.map(|balance| balance.limits().check()) {
            require(false, "balance", why.to_string())?;
        }
        self.network.check().map_err(within("network".into()))?;
        self.preload.size.check().map_err(within("preload".into()))
    }

    /// Checks the lists of traffic and faults. This is done for each file, so that an error gives an index in that
    /// file.
    pub(super) fn check_lists(&self, topology: &Topology, projects: u32) -> Result<(), InvalidKey> {
        for (index, stream) in self.traffic.iter().enumerate() {
            stream.check(topology, projects).map_err(within(format!("traffic[{index}]")))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault.check(topology).map_err(within(format!("fault[{index}]")))?;
        }
        Ok(())
    }
}

impl Flood {
    fn check(&self, faults: &[Fault]) -> Result<(), InvalidKey> {
        require(!self.kinds().is_empty(), "send", "must name something to send")?;
        require(self.connections > 0, "connections", "must be above 0")?;
        let kills = faults.iter().any(|fault| fault.kind == FaultKind::Kill);
        require(kills || self.by != Flooder::KilledServer, "by", "needs a fault that kills a server")?;
        positive(self.megabytes_s, "megabytes_s")
    }
}

impl Network {
    fn check(&self) -> Result<(), InvalidKey> {
        require(self.mtu >= 576, "mtu", "must be at least 576")?;
        percentage(self.loss_percent, "loss_percent")?;
        rate(self.primary_mbit_s, "primary_mbit_s")?;
        rate(self.site_mbit_s, "site_mbit_s")?;
        positive(self.queue_ms, "queue_ms")
    }
}

impl Traffic {
    fn check(&self, topology: &Topology, projects: u32) -> Result<(), InvalidKey> {
        not_negative(self.per_s, "per_s")?;
        not_negative(self.file_zipf, "file_zipf")?;
        share(self.at_home.unwrap_or_default(), "at_home")?;
        share(self.recent, "recent")?;
        share(self.own, "own")?;
        share(self.lost_reply, "lost_reply")?;
        require(self.recent + self.own <= 1.0 + 1e-9, "own", "adds up with recent to more than 1")?;
        let update = self.op.is_update();
        require(!update || self.recent == 0.0, "recent", "is for reads only")?;
        require(!update || self.own == 0.0, "own", "is for reads only")?;
        require(update || self.lost_reply == 0.0, "lost_reply", "is for updates only")?;
        require(self.ramp_s.is_finite() && self.ramp_s >= 0.0, "ramp_s", "must be 0 or more")?;
        require(self.users != Some(0), "users", "must be above 0")?;
        require(self.in_flight != Some(0), "in_flight", "must be above 0")?;
        site(self.project_at.as_ref(), "project_at", topology)?;
        if let Some(name) = &self.project_at {
            let is_home = topology.sites.iter().take(projects as usize).any(|site| site == name);
            require(is_home, "project_at", format!("{name} is the home of none of the {projects} projects"))?;
        }
        window(self.from_s.unwrap_or_default(), "from_s", self.until_s)?;
        self.size.check()
    }
}

impl Fault {
    fn check(&self, topology: &Topology) -> Result<(), InvalidKey> {
        window(self.at_s, "at_s", self.until_s)?;
        let target = &self.target;
        require(target.site.is_some() || target.role.is_some(), "target", "needs a site or a role")?;
        require(target.count != Some(0), "target.count", "must be above 0")?;
        site(target.site.as_ref(), "target.site", topology)?;
        self.check_degrade()?;
        let delays = matches!(self.kind, FaultKind::SlowLeader | FaultKind::SlowFeed | FaultKind::SlowRelay);
        require(
            delays || self.delay_ms.is_none(),
            "delay_ms",
            "is for slow_leader, slow_feed and slow_relay only",
        )?;
        not_negative(self.delay_ms.unwrap_or_default(), "delay_ms")
    }

    fn check_degrade(&self) -> Result<(), InvalidKey> {
        if self.kind != FaultKind::Degrade {
            require(self.loss_percent.is_none(), "loss_percent", "is for degrade only")?;
            return require(self.mbit_s.is_none(), "mbit_s", "is for degrade only");
        }
        let is_whole_site = self.target.role.is_none() && self.target.count.is_none();
        require(is_whole_site, "target", "must be a site alone, since degrade acts on a site's link")?;
        require(self.loss_percent.or(self.mbit_s).is_some(), "do", "needs loss_percent, mbit_s or both")?;
        percentage(self.loss_percent.unwrap_or_default(), "loss_percent")?;
        rate(self.mbit_s, "mbit_s")
    }
}

impl Size {
    fn check(&self) -> Result<(), InvalidKey> {
        not_negative(self.sigma, "size.sigma")
    }
}

fn within(table: String) -> impl FnOnce(InvalidKey) -> InvalidKey {
    move |invalid| InvalidKey { key: format!("{table}.{}", invalid.key), ..invalid }
}

fn window(start: f64, key: &str, until: Option<f64>) -> Result<(), InvalidKey> {
    not_negative(start, key)?;
    require(
        until.is_none_or(|until| until.is_finite() && until > start),
        "until_s",
        format!("must be after {key}"),
    )
}

fn site(name: Option<&String>, key: &str, topology: &Topology) -> Result<(), InvalidKey> {
    let Some(name) = name else { return Ok(()) };
    require(topology.site(name).is_some(), key, format!("{name} is not one of {}", topology.sites.join(", ")))
}

fn positive(value: f64, key: &str) -> Result<(), InvalidKey> {
    require(value.is_finite() && value > 0.0, key, "must be above 0")
}

fn not_negative(value: f64, key: &str) -> Result<(), InvalidKey> {
    require(value.is_finite() && value >= 0.0, key, "must be 0 or more")
}

fn rate(mbit_s: Option<f64>, key: &str) -> Result<(), InvalidKey> {
    require(mbit_s.is_none_or(|rate| rate.is_finite() && rate >= 0.001), key, "must be 0.001 or more")
}

fn percentage(value: f64, key: &str) -> Result<(), InvalidKey> {
    require((0.0..=100.0).contains(&value), key, "must be from 0 to 100")
}

fn share(value: f64, key: &str) -> Result<(), InvalidKey> {
    require((0.0..=1.0).contains(&value), key, "must be from 0 to 1")
}
