//! The links of one site, and the packets on their way through them. It does no IO and reads no clock.
//!
//! Each packet's times follow from the moment at which it entered, whenever [`Site::next`] is called. So a
//! caller that runs late delivers late, but changes no link's rate, queue or loss.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::burst::Burst;
use crate::formats::run_info::LinkCounters;
use crate::plan::{Link, Links, Node, Rng, sending_time};

/// Packets leave a limited link together, when the last of them has been sent, if that holds the first back
/// by no more than this. A network card that merges what it receives does much the same.
const TOGETHER: Duration = Duration::from_micros(500);

/// Where in a [route](Node::route) the packets pass from one site to another.
const FIRST_HOP_ABROAD: usize = 2;

/// One site's links and the packets queued on them. Times are from the shaper's start.
pub struct Site {
    site: usize,
    links: Links,
    /// The one-way delay to each site.
    delays: Vec<Duration>,
    rng: Rng,
    /// When each limited link will have sent all that it has queued.
    busy_until: BTreeMap<Link, Duration>,
    /// The packets in transit, by the time of their next hop, and then in order of arrival.
    waiting: BTreeMap<(Duration, u64), Transit>,
    serial: u64,
    /// What each link has carried since the lab last took these counters.
    pub carried: BTreeMap<Link, LinkCounters>,
}

/// Packets on their way.
#[derive(Clone, Debug)]
pub struct Transit {
    pub burst: Burst,
    pub from: Node,
    pub to: Node,
    /// How long the packets may have waited for the shaper to read them.
    pub unread: Duration,
    /// How many hops of the route the packets have passed.
    hops: usize,
}

#[derive(Debug)]
pub enum Output {
    /// The packets are due at their host. The time is when they became due.
    Deliver(Duration, Transit),
    /// The packets will reach their host's site at this future time. The caller passes them to that site's
    /// [`Site::accept`].
    HandOver(Duration, Transit),
}

impl Transit {
    pub fn new(from: Node, burst: Burst, unread: Duration) -> Self {
        Self { from, to: Node::at(burst.destination()), burst, unread, hops: 0 }
    }

    fn after_hop(&self, packets: Range<usize>) -> Self {
        Self { burst: self.burst.part(packets), hops: self.hops + 1, ..*self }
    }
}

impl Site {
    pub fn new(site: usize, links: Links, delays: Vec<Duration>, rng: Rng) -> Self {
        let (busy_until, waiting, carried) = Default::default();
        Self { site, links, delays, rng, busy_until, waiting, serial: 0, carried }
    }

    /// Takes packets from one of this site's hosts, or from another site. Packets for an unknown site are dropped.
    pub fn accept(&mut self, at: Duration, transit: Transit) {
        if transit.to.site < self.delays.len() {
            self.serial += 1;
            self.waiting.insert((at, self.serial), transit);
        }
    }

    /// When [`Self::next`] will have something to do.
    pub fn deadline(&self) -> Option<Duration> {
        self.waiting.first_key_value().map(|((at, _), _)| *at)
    }

    /// Moves packets on until some leave the site, or none is due. `run_us` is `now` on the run's clock.
    pub fn next(&mut self, now: Duration, run_us: i64) -> Option<Output> {
        loop {
            let ((at, _), transit) =
                self.waiting.first_entry().filter(|first| first.key().0 <= now)?.remove_entry();
            if transit.hops == FIRST_HOP_ABROAD && transit.to.site != self.site {
                return Some(Output::HandOver(at + self.delays[transit.to.site], transit));
            }
            match transit.from.route(transit.to).get(transit.hops) {
                Some(Some(link)) => self.cross(*link, at, run_us, &transit),
                Some(None) => self.accept(at, Transit { hops: transit.hops + 1, ..transit }),
                None => return Some(Output::Deliver(at, transit)),
            }
        }
    }

    /// Queues, drops or loses each packet on a link, and sends on the runs of packets that survive.
    fn cross(&mut self, link: Link, at: Duration, run_us: i64, transit: &Transit) {
        let is_leaving_site = matches!(link, Link::FromSite(_));
        let loss = if is_leaving_site { self.links.loss([self.site, transit.to.site], run_us) } else { 0.0 };
        let (mbit_s, queue) = (self.links.mbit_s(link, run_us), self.links.queue());
        let carried = self.carried.entry(link).or_default();
        let busy_until = self.busy_until.entry(link).or_default();
        let mut runs: Vec<Run> = Vec::new();
        for packet in transit.burst.packets() {
            let bytes = transit.burst.wire_bytes(packet..packet + 1);
            // What was queued before a limit ended still goes first.
            let begins = at.max(*busy_until);
            if mbit_s.is_some() && begins - at > queue {
                carried.dropped += 1;
                continue;
            }
            let sent = begins + mbit_s.map_or(Duration::ZERO, |mbit_s| sending_time(bytes, mbit_s));
            *busy_until = sent;
            carried.packets += 1;
            carried.bytes += bytes as u64;
            if loss > 0.0 && self.rng.random_bool(loss) {
                carried.lost += 1;
                continue;
            }
            match runs.last_mut() {
                Some(run) if run.packets.end == packet && sent - run.first_sent <= TOGETHER => {
                    (run.packets.end, run.last_sent) = (packet + 1, sent);
                }
                _ => runs.push(Run { packets: packet..packet + 1, first_sent: sent, last_sent: sent }),
            }
        }
        for run in runs {
            self.accept(run.last_sent, transit.after_hop(run.packets));
        }
    }
}

/// Consecutive packets that leave a link together.
struct Run {
    packets: Range<usize>,
    first_sent: Duration,
    last_sent: Duration,
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const DELAY: Duration = Duration::from_millis(20);
    const A: Node = Node { site: 0, primary: None };
    const B: Node = Node { site: 1, primary: None };
    const C: Node = Node { site: 2, primary: None };
    const PRIMARY: Node = Node { site: 0, primary: Some(0) };

    /// Three sites. A full packet takes 1 ms at 12 Mbit/s.
    struct Sites(Vec<Site>);

    impl Sites {
        fn new(workload: &str) -> Self {
            let site = |site| Site::new(site, Links::parse(workload), vec![DELAY; 3], Rng::seed_from_u64(1));
            Self((0..3).map(site).collect())
        }

        fn send(&mut self, at: Duration, from: Node, to: Node, packets: usize) {
            let burst = Burst::tcp(to.address(), &vec![0; 1460 * packets]);
            self.0[from.site].accept(at, Transit::new(from, burst, Duration::ZERO));
        }

        /// The time at which each packet arrives, with its sender.
        fn arrivals(&mut self) -> Vec<(Duration, Node)> {
            let mut arrivals = Vec::new();
            while let Some((now, site)) =
                (0..3).filter_map(|site| Some((self.0[site].deadline()?, site))).min()
            {
                match self.0[site].next(now, now.as_micros() as i64) {
                    Some(Output::HandOver(at, transit)) => self.0[transit.to.site].accept(at, transit),
                    Some(Output::Deliver(at, transit)) => {
                        arrivals.extend(transit.burst.packets().map(|_| (at, transit.from)));
                    }
                    None => {}
                }
            }
            arrivals
        }
    }

    #[test]
    fn unlimited_links_only_delay_and_only_between_sites() {
        let mut sites = Sites::new("");
        sites.send(MS, A, B, 2);
        sites.send(MS, PRIMARY, A, 1);
        sites.send(MS, A, Node::site(9), 1);
        assert_eq!(sites.arrivals(), [(MS, PRIMARY), (MS + DELAY, A), (MS + DELAY, A)]);
    }

    #[test]
    fn a_limited_link_sends_in_order_at_its_rate_and_drops_what_overflows_its_queue() {
        let mut sites = Sites::new("network = { primary_mbit_s = 12, queue_ms = 9.5 }");
        sites.send(Duration::ZERO, PRIMARY, A, 40);
        sites.send(5 * MS, PRIMARY, A, 1);
        assert_eq!(sites.arrivals(), Vec::from_iter((1..=11).map(|ms| (ms * MS, PRIMARY))));
        let expected = LinkCounters { packets: 11, bytes: 16_500, dropped: 30, lost: 0 };
        assert_eq!(sites.0[0].carried[&Link::FromPrimary(0)], expected);
    }

    #[test]
    fn senders_share_the_link_into_a_site() {
        let mut sites = Sites::new("network.site_mbit_s = 12");
        sites.send(Duration::ZERO, A, C, 10);
        sites.send(Duration::ZERO, B, C, 10);
        let times = sites.arrivals().into_iter().map(|(at, _)| at);
        assert!(times.eq((2..22).map(|ms| DELAY + ms * MS)));
    }

    #[test]
    fn a_queue_at_a_primary_holds_up_no_other_host_of_its_site() {
        let mut sites = Sites::new("network = { primary_mbit_s = 12, site_mbit_s = 12000 }");
        sites.send(Duration::ZERO, PRIMARY, B, 40);
        sites.send(MS / 2, A, B, 1);
        assert_eq!(sites.arrivals()[0], (MS / 2 + DELAY + Duration::from_micros(2), A));
    }

    #[test]
    fn loss_takes_single_packets_and_only_between_sites() {
        let mut sites = Sites::new("network.loss_percent = 1");
        (0..2500).for_each(|_| sites.send(MS, A, B, 40));
        let lost = 100_000 - sites.arrivals().len() as u64;
        assert!((900..1100).contains(&lost), "{lost}");
        assert_eq!(sites.0[0].carried[&Link::FromSite(0)].lost, lost);
        // Each loss inside a burst cuts it in two.
        assert!(sites.0[1].serial / 3 > 2500 + lost * 8 / 10);

        (0..100).for_each(|_| sites.send(MS, PRIMARY, A, 40));
        assert_eq!(sites.arrivals().len(), 4000);
    }

    #[test]
    fn a_degraded_site_loses_packets_both_ways_until_the_fault_ends() {
        let fault = "{ at_s = 1, until_s = 2, do = 'degrade', target = { site = 'b' }, loss_percent = 100 }";
        let mut sites = Sites::new(&format!("fault = [{fault}]"));
        for (ms, from, to) in [(500, A, B), (1500, A, B), (1500, B, A), (1500, C, A), (2500, B, A)] {
            sites.send(ms * MS, from, to, 1);
        }
        assert_eq!(sites.arrivals(), [(520 * MS, A), (1520 * MS, C), (2520 * MS, B)]);
    }

    #[test]
    fn a_late_caller_changes_no_packets_time() {
        let mut sites = Sites::new("network = { primary_mbit_s = 12, queue_ms = 5 }");
        (0..20).for_each(|ms| sites.send(ms * MS, PRIMARY, A, 1));
        let times = std::iter::from_fn(|| sites.0[0].next(1000 * MS, 0)).map(|output| match output {
            Output::Deliver(at, _) | Output::HandOver(at, _) => at,
        });
        assert!(times.eq((1..=20).map(|ms| ms * MS)));
    }
}
