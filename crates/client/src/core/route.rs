//! Whom to ask for a ring's data, in what order, and how long to wait for each.
//!
//! The order is fixed by the layout, so that a site's readers meet at the same caches. A server in poor
//! [`Standing`] is passed over.
//!
//! The site's member stands in for followers that fail, but only for a moment. Then the reads go to a spare
//! secondary, which begins to follow the ring because of them.
//!
//! Where the site has no member, a late read goes straight to the nearest. Another secondary would take a round
//! trip to that member too, and if it were slow as well, nobody would show either of them up.

use std::time::Duration;

use keel_machine::{Instant, Standing};
use keel_proof::{Committee, Directory, Hash, Placement, RingId, ServerId, SiteId};

use super::knowledge::Servers;
use super::lateness::Slack;

/// A spare has to copy the ring, which a restart or a slow moment of the followers is not worth.
const DESERTION: Duration = Duration::from_secs(2);
/// How many of the followers at the reader's own site are tried before going further.
const OWN_FOLLOWERS: usize = 2;

pub(crate) struct Route {
    stops: Vec<Stop>,
    /// How many of the first stops are at the reader's site.
    local: usize,
    slack: Slack,
    /// Since when no follower at the reader's site has been fit to ask.
    deserted_since: Option<Instant>,
}

struct Stop {
    server: ServerId,
    duty: Duty,
    /// What the network alone makes an answer take.
    least: Duration,
    /// What it adds if the server must first fetch the content.
    fetch: Duration,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Follower,
    Member,
    Spare,
}

/// The next server to ask, and what its answer may take.
pub(crate) struct Choice {
    pub server: ServerId,
    pub is_our_secondary: bool,
    pub network: Duration,
    pub slack: Duration,
}

impl Route {
    pub fn plan(
        directory: &Directory,
        from: SiteId,
        committee: &Committee,
        fresh: bool,
        entropy: Hash,
    ) -> Self {
        // Every secondary holds the catalog, so its readers spread over them. Fresh ones gain by sharing rounds.
        let spreads = committee.ring == RingId::CATALOG && !fresh;
        let skip = if spreads { Hash::of("keel/client/route", &entropy).0[0].into() } else { 0 };
        let mut sites: Vec<SiteId> = directory.sites.keys().copied().collect();
        sites.sort_by_key(|site| (*site != from, directory.delay(from, *site)));
        let mut route =
            Self { stops: Vec::new(), local: 0, slack: Slack::for_reads(fresh), deserted_since: None };
        for site in sites {
            let mut to_members: Vec<_> =
                committee.members.iter().map(|member| 2 * directory.delay(site, member.site)).collect();
            to_members.sort_unstable();
            let attest = if fresh { to_members[committee.quorum() - 1] } else { Duration::ZERO };
            let least = 2 * directory.delay(from, site) + attest;
            let stop = |(server, duty)| Stop {
                server,
                duty,
                least,
                fetch: to_members[0],
                standing: Standing::default(),
            };
            let mut servers = servers_at(site, directory.placement(site), committee, site == from, skip);
            // Every server holds the catalog, which is how a client finds rings that have moved altogether.
            if committee.ring == RingId::CATALOG {
                let primaries = directory.primaries().filter(|server| server.site == site);
                let spare = primaries.map(|server| server.id).find(|id| committee.member(*id).is_err());
                servers.extend(spare.map(|server| (server, Duty::Spare)));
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

    /// The best server that is reachable and not yet `asked`. `late` if another has kept the reader waiting.
    pub fn choose(
        &mut self,
        now: Instant,
        servers: &Servers,
        late: bool,
        asked: impl Fn(ServerId) -> bool,
    ) -> Option<Choice> {
        let deserted = self.is_deserted(now, servers);
        let open = (self.stops.iter().enumerate())
            .filter(|(_, stop)| !asked(stop.server) && !servers.is_down(stop.server))
            .map(|(index, stop)| {
                (servers.is_shunned(now, stop.server), stop.standing.is_avoided(now), index)
            });
        let mut fit =
            open.clone().filter(|(shunned, avoided, _)| !shunned && !avoided).map(|(.., index)| index);
        let is = |duty, index: usize| index < self.local && self.stops[index].duty == duty;
        let index = match fit.next() {
            Some(best) if deserted && is(Duty::Member, best) => {
                fit.next().filter(|next| is(Duty::Spare, *next)).unwrap_or(best)
            }
            Some(best) if late && !self.stops[best].fetch.is_zero() => {
                fit.find(|next| self.stops[*next].duty == Duty::Member).unwrap_or(best)
            }
            Some(best) => best,
            None => open.min()?.2,
        };
        let stop = &mut self.stops[index];
        stop.standing.asked(now);
        let is_our_secondary = index < self.local && stop.duty != Duty::Member;
        Some(Choice {
            server: stop.server,
            is_our_secondary,
            network: stop.least + stop.fetch,
            slack: self.slack.allowed(),
        })
    }

    fn is_deserted(&mut self, now: Instant, servers: &Servers) -> bool {
        let mut followers = self.stops[..self.local].iter().filter(|stop| stop.duty == Duty::Follower);
        let unfit = followers.all(|Stop { server, standing, .. }| {
            standing.is_doubted() || servers.is_down(*server) || servers.is_shunned(now, *server)
        });
        self.deserted_since = unfit.then(|| self.deserted_since.unwrap_or(now));
        self.deserted_since.is_some_and(|since| now.since(since) >= DESERTION)
    }

    pub fn is_local_member(&self, server: ServerId) -> bool {
        self.stops[..self.local].iter().any(|stop| stop.server == server && stop.duty == Duty::Member)
    }

    pub fn is_local(&self, server: ServerId) -> bool {
        self.stops[..self.local].iter().any(|stop| stop.server == server)
    }

    /// The server was late, or would not answer.
    pub fn missed(&mut self, now: Instant, server: ServerId) {
        if let Some(stop) = self.stop(server) {
            stop.standing.missed(now);
        }
    }

    /// The server gave a good answer, which `took` this long. Returns whether that was in time.
    pub fn answered(&mut self, server: ServerId, asked: Instant, took: Duration) -> bool {
        let Some(stop) = self.stop(server) else { return false };
        stop.standing.answered(asked);
        let excess = took.saturating_sub(stop.least + stop.fetch);
        let in_time = excess <= self.slack.allowed();
        self.slack.observe(excess);
        in_time
    }

    fn stop(&mut self, server: ServerId) -> Option<&mut Stop> {
        self.stops.iter_mut().find(|stop| stop.server == server)
    }
}

/// The secondaries that follow the ring, the site's member, and a spare that follows once it is wanted.
fn servers_at(
    site: SiteId,
    placement: &Placement,
    committee: &Committee,
    own: bool,
    skip: usize,
) -> Vec<(ServerId, Duty)> {
    let (followers, spares) =
        placement.ranked(committee.ring).split_at(placement.followers(committee.ring).len());
    let member = committee.members.iter().find(|member| member.site == site);
    let (following, spare) = if own { (OWN_FOLLOWERS, 1) } else { (1, 0) };
    let followers = followers.iter().cycle().skip(skip).take(following.min(followers.len()));
    (followers.map(|server| (*server, Duty::Follower)))
        .chain(member.map(|member| (member.server, Duty::Member)))
        .chain(spares.iter().take(spare).map(|server| (*server, Duty::Spare)))
        .collect()
}
