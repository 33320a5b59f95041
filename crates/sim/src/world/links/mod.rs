//! Links with a capacity and a queue, and the TCP connections that share them.
//!
//! - A limited link has one first-in, first-out queue, in which votes wait like everything else. While the queue
//!   is full, the connections share the room that comes free in round-robin order. That models the fair shares
//!   that TCP reaches by losing packets there. A connection that finds the queue full also loses a packet.
//! - A lost packet arrives a round trip late, and holds up the bytes behind it. It does not shrink the window, so
//!   the congestion control is nearer to BBR than to Reno.

mod connection;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::LinkProbe;
use keel_proof::SiteId;
use keel_wire::Lane;

use super::Node;
use crate::SeededRng;
use connection::{Connection, PADDED_WINDOW_BYTES};

/// The payload of a TCP packet, with an MTU of 1,500 bytes.
const PAYLOAD_BYTES: u64 = 1448;
const HEADER_BYTES: u64 = 66;

/// The most that a connection puts in a link's queue in one turn.
const TURN_BYTES: u64 = 8 * PAYLOAD_BYTES;

/// About the rate at which BBR sends the largest frame of padding.
const PADDING_MBIT_S: u64 = 200;

/// The limits of the network, as in the `[network]` table of a lab workload. Each applies to each direction.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Each primary's own link, for all of its traffic.
    pub primary_mbit_s: Option<u64>,
    /// Each site's link to the other sites.
    pub site: SiteLink,
    /// How long a full queue takes to drain.
    pub queue: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SiteLink {
    pub mbit_s: Option<u64>,
    /// The share of packets lost between two sites. The worse of the two sites' links counts.
    pub loss_percent: f64,
}

/// One end of a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    pub node: Node,
    pub site: SiteId,
    pub is_primary: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub from: End,
    pub to: End,
    pub lane: Lane,
    /// The one-way delay when the queues are empty.
    pub delay: Duration,
}

/// An event that the links schedule. The caller hands it back to [`Links::resume`] when it is due.
pub enum Step {
    /// These bytes have come as far as this hop.
    Reach(ConnectionId, Hop, u64),
    Acknowledge(ConnectionId, u64),
    /// The link's full queue has room again.
    Refill(LinkId),
    /// The sender learns, from an acknowledgement, that bytes waited this long in the queue at this hop.
    Measure(ConnectionId, Hop, Duration),
    /// The sender learns that these bytes have reached the receiver's kernel, in order or not.
    Delivered(ConnectionId, u64),
}

/// What the links ask their caller to do or to note.
pub enum Outcome<T> {
    Later(Duration, Step),
    Arrived(T),
    /// The queueing delay that the sender now sees on a connection that carries proposals or votes, and the bytes that
    /// it has just learnt were delivered.
    Measured(Route, Duration, u64),
    /// What the padding of a new connection for proposals has shown.
    Probed(Route, LinkProbe),
}

/// The places that bytes pass, in order. A route's delay lies between `SendersSite` and `ReceiversSite`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    SendersLink,
    SendersSite,
    ReceiversSite,
    ReceiversLink,
    /// The receiver's kernel, where bytes wait for any that were lost before them.
    Reassembly,
    Receiver,
}

/// One direction of a primary's link or of a site's, named by the hop that it is on a route.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(Hop, SiteId, Option<Node>);

/// An id is never reused, so the scheduled steps of a broken connection find no connection and do nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(u64);

/// All links and connections of a cluster. They carry messages of type `T`.
pub struct Links<T> {
    capacity: Capacity,
    degraded: BTreeMap<SiteId, SiteLink>,
    routes: BTreeMap<Route, ConnectionId>,
    connections: BTreeMap<ConnectionId, Connection<T>>,
    opened: u64,
    links: BTreeMap<LinkId, Link>,
    rng: SeededRng,
}

#[derive(Default)]
struct Link {
    /// When its queue will be empty.
    drained_at: Duration,
    /// The bytes of each connection that wait for room in the queue. `turns` is the order in which they get room.
    waiting: BTreeMap<ConnectionId, u64>,
    turns: VecDeque<ConnectionId>,
}

impl Default for Capacity {
    /// No limit on the rate, and no loss. Connections still keep messages in order, and have windows and outboxes.
    fn default() -> Self {
        Self { primary_mbit_s: None, site: SiteLink::default(), queue: Duration::from_millis(100) }
    }
}

impl Capacity {
    /// The lab's `campus.toml`.
    pub fn campus() -> Self {
        Self {
            primary_mbit_s: Some(1000),
            site: SiteLink { mbit_s: None, loss_percent: 0.01 },
            ..Self::default()
        }
    }
}

impl<T> Links<T> {
    pub fn new(capacity: Capacity, rng: SeededRng) -> Self {
        let (degraded, routes, connections, links) = Default::default();
        Self { capacity, degraded, routes, connections, opened: 0, links, rng }
    }

    /// Changes a site's link. `None` restores the link that the site had at first.
    pub fn degrade(&mut self, site: SiteId, link: Option<SiteLink>) {
        self.degraded.insert(site, link.unwrap_or(self.capacity.site));
    }

    /// Breaks the node's connections, and loses the messages in them.
    pub fn disconnect(&mut self, node: Node) {
        for (_, id) in self.routes.extract_if(.., |route, _| route.from.node == node || route.to.node == node)
        {
            self.connections.remove(&id);
        }
    }

    /// Returns false if the message was dropped, because the outbox is full.
    pub fn send(
        &mut self,
        now: Duration,
        route: Route,
        bytes: u64,
        message: T,
        out: &mut Vec<Outcome<T>>,
    ) -> bool {
        if route.carries_proposals() && !self.routes.contains_key(&route) {
            out.push(Outcome::Probed(route, self.probe(route)));
        }
        let id = *self.routes.entry(route).or_insert_with(|| {
            self.opened += 1;
            ConnectionId(self.opened)
        });
        let connection = self.connections.entry(id).or_insert_with(|| Connection::new(route));
        let has_room = connection.write(bytes, message);
        self.fill_window(now, id, out);
        has_room
    }

    /// The padding's bytes are not sent here. This is what its largest frame would show on links that are otherwise idle.
    fn probe(&self, route: Route) -> LinkProbe {
        let hops = [Hop::SendersLink, Hop::SendersSite, Hop::ReceiversSite, Hop::ReceiversLink];
        let limits = hops.into_iter().filter_map(|hop| self.mbit_s(route.link_at(hop)?));
        let time_at = |mbit_s| Duration::from_micros(8 * PADDED_WINDOW_BYTES / mbit_s);
        let sending = time_at(limits.fold(PADDING_MBIT_S, u64::min));
        LinkProbe {
            bytes_per_s: (PADDED_WINDOW_BYTES as f64 / (route.round_trip() + sending).as_secs_f64()) as u64,
            queueing: (sending - time_at(PADDING_MBIT_S)).min(self.capacity.queue),
        }
    }

    pub fn resume(&mut self, now: Duration, step: Step, out: &mut Vec<Outcome<T>>) {
        match step {
            Step::Reach(id, hop, bytes) => self.reach(now, id, hop, bytes, out),
            Step::Refill(link) => self.refill(now, link, out),
            Step::Measure(id, hop, wait) => {
                self.connections.entry(id).and_modify(|connection| _ = connection.queueing.insert(hop, wait));
            }
            Step::Delivered(id, bytes) => {
                if let Some(Connection { route, queueing, .. }) = self.connections.get(&id) {
                    out.push(Outcome::Measured(*route, queueing.values().sum(), bytes));
                }
            }
            Step::Acknowledge(id, bytes) => {
                self.connections.entry(id).and_modify(|connection| connection.acknowledge(bytes));
                self.fill_window(now, id, out);
            }
        }
    }

    fn fill_window(&mut self, now: Duration, id: ConnectionId, out: &mut Vec<Outcome<T>>) {
        let mut bytes = self.connections.get_mut(&id).map_or(0, |connection| connection.send_allowed());
        while bytes > 0 {
            let segment = bytes.min(TURN_BYTES);
            bytes -= segment;
            self.reach(now, id, Hop::SendersLink, segment, out);
        }
    }

    fn reach(&mut self, now: Duration, id: ConnectionId, hop: Hop, bytes: u64, out: &mut Vec<Outcome<T>>) {
        let Some(route) = self.connections.get(&id).map(|connection| connection.route) else { return };
        match (hop, route.link_at(hop).filter(|link| self.mbit_s(*link).is_some())) {
            (Hop::Receiver, _) => self.receive(id, bytes, out),
            (Hop::Reassembly, _) => {
                if route.is_measured() {
                    out.push(Outcome::Later(route.delay, Step::Delivered(id, bytes)));
                }
                let wait = self.wait_for_lost_packets(now, id, route, bytes);
                self.move_on(now, wait, id, hop, bytes, out);
            }
            (_, None) => self.move_on(now, Duration::ZERO, id, hop, bytes, out),
            (_, Some(link)) => {
                let Link { waiting, turns, .. } = self.links.entry(link).or_default();
                let is_refill_planned = !turns.is_empty();
                if !waiting.contains_key(&id) {
                    turns.push_back(id);
                }
                *waiting.entry(id).or_default() += bytes;
                if is_refill_planned {
                    self.connections.entry(id).and_modify(|connection| connection.has_overflowed = true);
                } else {
                    self.refill(now, link, out);
                }
            }
        }
    }

    /// Sends bytes on to the next hop after `wait`.
    fn move_on(
        &mut self,
        now: Duration,
        wait: Duration,
        id: ConnectionId,
        hop: Hop,
        bytes: u64,
        out: &mut Vec<Outcome<T>>,
    ) {
        let Some(Connection { route, .. }) = self.connections.get(&id) else { return };
        let (next, delay) = match hop {
            Hop::SendersLink => (Hop::SendersSite, wait),
            Hop::SendersSite => (Hop::ReceiversSite, wait + route.delay),
            Hop::ReceiversSite => (Hop::ReceiversLink, wait),
            Hop::ReceiversLink => (Hop::Reassembly, wait),
            Hop::Reassembly | Hop::Receiver => (Hop::Receiver, wait),
        };
        if delay.is_zero() {
            self.reach(now, id, next, bytes, out);
        } else {
            out.push(Outcome::Later(delay, Step::Reach(id, next, bytes)));
        }
    }

    /// Moves waiting bytes into the link's queue, until the queue is full.
    fn refill(&mut self, now: Duration, link: LinkId, out: &mut Vec<Outcome<T>>) {
        let (mbit_s, queue) = (self.mbit_s(link).unwrap_or(u64::MAX), self.capacity.queue);
        loop {
            let Link { drained_at, waiting, turns } = self.links.entry(link).or_default();
            if !turns.is_empty() && *drained_at > now + queue {
                return out.push(Outcome::Later(*drained_at - now - queue, Step::Refill(link)));
            }
            let Some(id) = turns.pop_front() else { return };
            let all = waiting.remove(&id).unwrap_or_default();
            let bytes = all.min(TURN_BYTES);
            if all > bytes {
                waiting.insert(id, all - bytes);
                turns.push_back(id);
            }
            let bits = 8 * (bytes + HEADER_BYTES * bytes.div_ceil(PAYLOAD_BYTES));
            *drained_at = now.max(*drained_at) + Duration::from_nanos(1000 * bits / mbit_s);
            let wait = *drained_at - now;
            if let Some(route) = self.connections.get(&id).map(|it| it.route).filter(|it| it.is_measured()) {
                out.push(Outcome::Later(wait + route.round_trip(), Step::Measure(id, link.0, wait)));
            }
            self.move_on(now, wait, id, link.0, bytes, out);
        }
    }

    /// Draws which packets of these bytes were lost, and returns how long the bytes must wait to be in order.
    fn wait_for_lost_packets(
        &mut self,
        now: Duration,
        id: ConnectionId,
        route: Route,
        bytes: u64,
    ) -> Duration {
        let [here, there] = [route.from.site, route.to.site].map(|site| self.site_link(site).loss_percent);
        let loss_percent = if route.from.site == route.to.site { 0.0 } else { here.max(there) };
        let mut losses = |_| {
            std::iter::repeat_with(|| self.rng.fractional_percent(loss_percent))
                .take_while(|lost| *lost)
                .count()
        };
        let most_losses = (0..bytes.div_ceil(PAYLOAD_BYTES)).map(&mut losses).max().unwrap_or(0);
        let Some(Connection { in_order_at, has_overflowed, .. }) = self.connections.get_mut(&id) else {
            return Duration::ZERO;
        };
        let most_losses = most_losses.max(std::mem::take(has_overflowed).into());
        *in_order_at = (*in_order_at).max(now + route.round_trip() * most_losses as u32);
        *in_order_at - now
    }

    fn receive(&mut self, id: ConnectionId, bytes: u64, out: &mut Vec<Outcome<T>>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        out.extend(connection.receive(bytes).map(Outcome::Arrived));
        out.push(Outcome::Later(connection.route.delay, Step::Acknowledge(id, bytes)));
    }

    fn mbit_s(&self, LinkId(_, site, primary): LinkId) -> Option<u64> {
        if primary.is_some() { self.capacity.primary_mbit_s } else { self.site_link(site).mbit_s }
    }

    fn site_link(&self, site: SiteId) -> SiteLink {
        self.degraded.get(&site).copied().unwrap_or(self.capacity.site)
    }
}

impl Route {
    fn round_trip(self) -> Duration {
        2 * self.delay
    }

    fn carries_proposals(self) -> bool {
        self.lane == Lane::Batches && self.from.is_primary && self.to.is_primary
    }

    fn is_measured(self) -> bool {
        self.from.is_primary
            && (self.to.is_primary || self.lane == Lane::Bulk && matches!(self.to.node, Node::Server(_)))
    }

    fn link_at(self, hop: Hop) -> Option<LinkId> {
        let own = |end: End| end.is_primary.then_some(LinkId(hop, end.site, Some(end.node)));
        let of_site = |end: End| (self.from.site != self.to.site).then_some(LinkId(hop, end.site, None));
        match hop {
            Hop::SendersLink => own(self.from),
            Hop::SendersSite => of_site(self.from),
            Hop::ReceiversSite => of_site(self.to),
            Hop::ReceiversLink => own(self.to),
            Hop::Reassembly | Hop::Receiver => None,
        }
    }
}
