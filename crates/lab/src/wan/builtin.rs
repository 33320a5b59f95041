//! `--wan builtin`: delay, limited rates and cut-offs in user space. A server applies them to the connections that
//! it accepts.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use keel_net::{Dialer, Direction, Queueing, monotonic_now};
use serde::{Deserialize, Serialize};

use super::queues::Queues;
use crate::clock::Clock;
use crate::formats::workload::FaultKind;
use crate::plan::{BEFORE_THE_RUN, Link, Links, Node, Plan, PlannedFault, PlannedServer, Wan, sending_time};

/// What IP and TCP add to each packet.
const HEADER_BYTES: usize = 52;

/// The delays, limits and cut-offs between one server and every other node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerLinks {
    server: u32,
    site: usize,
    /// The one-way delay to each site. All are zero unless the run has `--wan builtin`.
    delays: Vec<Duration>,
    cut_offs: Vec<PlannedFault>,
    links: Links,
    /// The servers with lower ids are primaries that have links of their own.
    limited_primaries: u32,
}

pub struct Builtin {
    pub reach: ServerLinks,
    /// `None` if no link is limited, or if something else limits the links.
    pub queues: Option<Queues>,
    /// The run's clock. No fault is in force until it is set.
    pub clock: Arc<OnceLock<Clock>>,
}

impl ServerLinks {
    pub fn of(plan: &Plan, server: &PlannedServer) -> Self {
        let setup = &plan.setup;
        let delay = |site| match setup.wan {
            Wan::Builtin => Duration::from_secs_f64(setup.topology.delay_ms(server.site, site) / 1e3),
            Wan::Packets | Wan::Netem | Wan::None => Duration::ZERO,
        };
        Self {
            server: server.id.0,
            site: server.site,
            delays: (0..setup.sites()).map(delay).collect(),
            cut_offs: plan.faults.iter().filter(|fault| fault.kind == FaultKind::CutOff).cloned().collect(),
            links: Links::of(setup),
            limited_primaries: plan.servers.iter().filter_map(|server| server.node(setup).primary).count()
                as u32,
        }
    }

    /// Whether the server's connections need no delay and are never cut off.
    pub fn is_direct(&self) -> bool {
        self.cut_offs.is_empty() && self.delays.iter().all(Duration::is_zero)
    }

    /// The links between this server and a dialer.
    fn route(&self, dialer: Dialer, direction: Direction) -> impl Iterator<Item = Link> {
        let node = |site, server: Option<u32>| Node {
            site,
            primary: server.filter(|id| *id < self.limited_primaries),
        };
        let here = node(self.site, Some(self.server));
        let there = node(dialer.site.0.into(), dialer.server.map(|server| server.0));
        let route = if direction == Direction::ToDialer { here.route(there) } else { there.route(here) };
        route.into_iter().flatten()
    }

    /// Whether the cut-off separates this server from the dialer. A site that is cut off keeps its internal
    /// connections, also to its users. A server that is cut off loses all of its connections.
    fn severs(&self, cut: &PlannedFault, dialer: Dialer) -> bool {
        match cut.site {
            Some(site) => (self.site == site) != (usize::from(dialer.site.0) == site),
            None => cut.servers.contains(&self.server) || dialer.server.is_some_and(|from| cut.takes(from)),
        }
    }
}

impl Builtin {
    /// The bytes join the queues of all their links at once, and have crossed when the slowest link has sent them.
    fn queue_at(&self, now: Duration, dialer: Dialer, direction: Direction, bytes: usize) -> Queueing {
        let Some(queues) = &self.queues else { return Queueing::default() };
        let (links, run_us) = (&self.reach.links, self.clock.get().map_or(BEFORE_THE_RUN, Clock::now));
        let wire_bytes = bytes + HEADER_BYTES * bytes.div_ceil(usize::from(links.table.mtu) - HEADER_BYTES);
        let push = |link| Some(queues.push(link, now, sending_time(wire_bytes, links.mbit_s(link, run_us)?)));
        let sent_in = self.reach.route(dialer, direction).filter_map(push).max().unwrap_or_default();
        Queueing { sent_in, room_in: sent_in.saturating_sub(links.queue()) }
    }
}

impl keel_net::Wan for Builtin {
    fn delay(&self, dialer: Dialer) -> Option<Duration> {
        let holds = |cut: &PlannedFault| self.clock.get().is_some_and(|clock| cut.holds_at(clock.now()));
        let cut_off = self.reach.cut_offs.iter().any(|cut| self.reach.severs(cut, dialer) && holds(cut));
        (!cut_off).then(|| self.reach.delays.get(usize::from(dialer.site.0)).copied().unwrap_or_default())
    }

    fn queue(&self, dialer: Dialer, direction: Direction, bytes: usize, sent: Instant) -> Queueing {
        self.queue_at(monotonic_now().saturating_sub(sent.elapsed()), dialer, direction, bytes)
    }

    fn is_steady(&self, dialer: Dialer) -> bool {
        let is_limited =
            self.queues.is_some() && self.reach.route(dialer, Direction::ToDialer).next().is_some();
        !is_limited && self.reach.cut_offs.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use keel_net::Wan;
    use keel_proof::{ServerId, SiteId};

    use super::*;
    use crate::clock::{SECOND, unix_us};
    use crate::wan::QueuesFile;

    /// Servers 0 and 1 are primaries, at the sites of their numbers.
    fn reach(server: u32, workload: &str) -> ServerLinks {
        let (delays, links) = (vec![Duration::ZERO; 2], Links::parse(workload));
        ServerLinks {
            server,
            site: server as usize,
            delays,
            cut_offs: Vec::new(),
            links,
            limited_primaries: 2,
        }
    }

    #[test]
    fn a_primarys_link_is_shared_by_all_that_it_sends_and_makes_senders_wait_when_it_is_full() {
        let file = QueuesFile::with_room_for(2).unwrap();
        let [first, second] = [0, 1].map(|server| Builtin {
            reach: reach(server, "network = { primary_mbit_s = 12, queue_ms = 15 }"),
            queues: Some(Queues::open(&file.path()).unwrap()),
            clock: Arc::default(),
        });
        // Ten full packets, which take 10 ms.
        let send = |wan: &Builtin, server, direction| {
            let queueing =
                wan.queue_at(Duration::ZERO, Dialer { site: SiteId(0), server }, direction, 14_480);
            (queueing.sent_in.as_millis(), queueing.room_in.as_millis())
        };
        assert_eq!(send(&first, None, Direction::ToDialer), (10, 0));
        assert_eq!(send(&second, Some(ServerId(0)), Direction::FromDialer), (20, 5));
        assert_eq!(send(&first, None, Direction::FromDialer), (10, 0));
        assert!(!first.is_steady(Dialer { site: SiteId(0), server: None }));
    }

    /// Whether server 0, at site 0, hears a user at its site, a user elsewhere, and server 1 elsewhere.
    fn hears(site: Option<usize>, server: u32, at: i64) -> [bool; 3] {
        let (kind, servers) = (FaultKind::CutOff, [server].into());
        let cut = PlannedFault { index: 0, kind, at, until: None, servers, site, delay_ms: None };
        let reach = ServerLinks { cut_offs: vec![cut], ..reach(0, "") };
        let wan = Builtin { reach, queues: None, clock: Arc::new(Clock::starting_at(unix_us()).into()) };
        [(0, None), (1, None), (1, Some(ServerId(1)))]
            .map(|(site, server)| wan.delay(Dialer { site: SiteId(site), server }).is_some())
    }

    #[test]
    fn a_site_keeps_its_users_and_a_server_is_alone() {
        assert_eq!(hears(Some(0), 0, -SECOND), [true, false, false]);
        assert_eq!(hears(Some(1), 1, -SECOND), [true, false, false]);
        assert_eq!(hears(None, 0, -SECOND), [false, false, false]);
        assert_eq!(hears(None, 1, -SECOND), [true, true, false]);
        assert_eq!(hears(None, 0, 1000 * SECOND), [true, true, true]);
    }
}
