//! Whom to ask for a ring's data, in what order, and how long to wait for each.
//!
//! The order is fixed by the layout, so that a site's readers meet at the same caches. A server that
//! fails several reads in a row is passed over for a while, and then given one read as a probe.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, Directory, Placement, RingId, ServerId, SiteId};

use super::knowledge::Servers;
use super::lateness::Slack;

/// One slow moment fails the few reads that are in flight, and must not move a site's traffic.
const MISSES_FORGIVEN: u32 = 3;
const FIRST_AVOIDANCE: Duration = Duration::from_millis(250);
const LONGEST_AVOIDANCE: Duration = Duration::from_secs(4);
/// How many of the followers at the reader's own site are tried before going further.
const OWN_FOLLOWERS: usize = 2;

pub(crate) struct Route {
    stops: Vec<Stop>,
    /// How many of the first stops are at the reader's site.
    local: usize,
    slack: Slack,
}

struct Stop {
    server: ServerId,
    /// What the network alone makes an answer take.
    least: Duration,
    /// What it adds if the server must first fetch the content.
    fetch: Duration,
    misses: u32,
    probes: u32,
    avoided_until: Instant,
}

/// The next server to ask, and what its answer may take.
pub(crate) struct Choice {
    pub server: ServerId,
    pub network: Duration,
    pub slack: Duration,
}

impl Route {
    pub fn plan(
        directory: &Directory,
        placements: &BTreeMap<SiteId, Placement>,
        from: SiteId,
        committee: &Committee,
        fresh: bool,
    ) -> Self {
        let mut sites: Vec<SiteId> = directory.sites.keys().copied().collect();
        sites.sort_by_key(|site| (*site != from, directory.delay(from, *site)));
        let mut route = Self { stops: Vec::new(), local: 0, slack: Slack::for_reads(fresh) };
        for site in sites {
            let mut to_members: Vec<_> =
                committee.members.iter().map(|member| 2 * directory.delay(site, member.site)).collect();
            to_members.sort_unstable();
            let attest = if fresh { to_members[committee.quorum() - 1] } else { Duration::ZERO };
            let least = 2 * directory.delay(from, site) + attest;
            let stop = |server| Stop::new(server, least, to_members[0]);
            let mut servers = servers_at(site, &placements[&site], committee, site == from);
            // Every server holds the catalog, which is how a client finds rings that have moved altogether.
            if committee.ring == RingId::CATALOG {
                let primaries = directory.primaries().filter(|server| server.site == site);
                let spare = primaries.map(|server| server.id).find(|id| committee.member(*id).is_err());
                servers.extend(spare);
            }
            route.stops.extend(servers.into_iter().map(stop));
            if site == from {
                route.local = route.stops.len();
            }
        }
        route
    }

    /// The servers at the reader's site, or else the nearest.
    pub fn nearest(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.stops.iter().take(self.local.max(1)).map(|stop| stop.server)
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.stops.iter().map(|stop| stop.server)
    }

    /// The best server that is reachable and not yet `asked`.
    pub fn choose(
        &mut self,
        now: Instant,
        servers: &Servers,
        asked: impl Fn(ServerId) -> bool,
    ) -> Option<Choice> {
        let open = (self.stops.iter().enumerate())
            .filter(|(_, stop)| !asked(stop.server) && !servers.is_down(stop.server))
            .map(|(index, stop)| (servers.is_shunned(now, stop.server), stop.avoided_until > now, index));
        let (_, avoided, index) =
            open.clone().find(|(shunned, avoided, _)| !shunned && !avoided).or_else(|| open.min())?;
        let stop = &mut self.stops[index];
        if !avoided && stop.misses > MISSES_FORGIVEN {
            stop.avoid(now);
        }
        Some(Choice { server: stop.server, network: stop.least + stop.fetch, slack: self.slack.allowed() })
    }

    pub fn is_local(&self, server: ServerId) -> bool {
        self.stops[..self.local].iter().any(|stop| stop.server == server)
    }

    /// The server was late, or would not answer.
    pub fn missed(&mut self, now: Instant, server: ServerId) {
        let Some(stop) = self.stop(server) else { return };
        stop.misses = stop.misses.saturating_add(1);
        if stop.misses == MISSES_FORGIVEN + 1 {
            stop.avoid(now);
        }
    }

    /// The server gave a good answer in `took`. Returns whether that was in time, which restores its standing.
    pub fn answered(&mut self, server: ServerId, took: Duration) -> bool {
        let allowed = self.slack.allowed();
        let Some(stop) = self.stop(server) else { return false };
        let excess = took.saturating_sub(stop.least);
        let in_time = excess <= stop.fetch + allowed;
        if in_time {
            *stop = Stop::new(server, stop.least, stop.fetch);
        }
        self.slack.observe(excess);
        in_time
    }

    fn stop(&mut self, server: ServerId) -> Option<&mut Stop> {
        self.stops.iter_mut().find(|stop| stop.server == server)
    }
}

impl Stop {
    fn new(server: ServerId, least: Duration, fetch: Duration) -> Self {
        Self { server, least, fetch, misses: 0, probes: 0, avoided_until: Instant::default() }
    }

    fn avoid(&mut self, now: Instant) {
        self.avoided_until = now + (FIRST_AVOIDANCE * (1 << self.probes.min(8))).min(LONGEST_AVOIDANCE);
        self.probes = self.probes.saturating_add(1);
    }
}

/// The secondaries that follow the ring, the site's member, and a spare that follows once it is wanted.
fn servers_at(site: SiteId, placement: &Placement, committee: &Committee, own: bool) -> Vec<ServerId> {
    let (followers, spares) =
        placement.ranked(committee.ring).split_at(placement.followers(committee.ring).len());
    let member = committee.members.iter().find(|member| member.site == site).map(|member| &member.server);
    let (following, spare) = if own { (OWN_FOLLOWERS, 1) } else { (1, 0) };
    followers.iter().take(following).chain(member).chain(spares.iter().take(spare)).copied().collect()
}
