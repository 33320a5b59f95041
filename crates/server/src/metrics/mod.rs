//! What a server counts while it runs, and which of those events it logs.

mod memory;
mod waits;

use std::sync::Arc;

use keel_machine::{Action, Input, Notice, Part, Peer, RareEvent};
use keel_net::{Meter, Network};
use keel_wire::Message;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use self::waits::Waits;
use crate::governor::Governor;

/// This many events of each kind are logged, and after that only the 128th, the 256th and so on, so that no peer can
/// fill the disk with logs.
const ALWAYS_LOGGED: u64 = 64;

/// A metric with a single label, as a name and a value.
pub(crate) type Labelled<M> = Family<[(&'static str, String); 1], M>;

pub struct Metrics {
    network: Arc<Network>,
    governor: Arc<Governor>,
    views: Counter,
    misbehaved: Counter,
    bad_requests: Counter,
    pub(crate) oversized_messages: Counter,
    pub(crate) unexpected_messages: Counter,
    failed_challenges: Labelled<Counter>,
    events: Family<[(&'static str, &'static str); 1], Counter>,
    /// `None` if the server has no `/metrics` page, since timing costs a little for each request.
    waits: Option<Waits>,
}

impl Metrics {
    pub(crate) fn new(network: Arc<Network>, governor: Arc<Governor>, is_scraped: bool) -> Self {
        let metrics = Self {
            network,
            governor,
            views: Counter::default(),
            misbehaved: Counter::default(),
            bad_requests: Counter::default(),
            oversized_messages: Counter::default(),
            unexpected_messages: Counter::default(),
            failed_challenges: Family::default(),
            events: Family::default(),
            waits: is_scraped.then(Waits::new),
        };
        // Prometheus sees a counter's first rise only if it has seen the counter at zero.
        RareEvent::ALL.iter().for_each(|event| drop(metrics.event(*event)));
        metrics
    }

    /// The bytes and connections of all links.
    pub fn traffic(&self) -> &Meter {
        self.network.meter()
    }

    /// The counter of one kind of event.
    pub fn event(&self, event: RareEvent) -> Counter {
        self.events.get_or_create_owned(&[("what", event.label())])
    }

    /// A message has come from the network, and has yet to wait for its turn.
    pub(crate) fn on_message(&self, from: Peer, message: &Message) {
        self.waits.iter().for_each(|waits| waits.on_message(from, message));
    }

    pub(crate) fn on_input(&self, part: Part, input: &Input) {
        self.waits.iter().for_each(|waits| waits.on_input(part, input));
    }

    pub(crate) fn on_action(&self, part: Part, action: &Action) {
        match action {
            Action::Notice(notice) => self.on_notice(notice),
            _ => self.waits.iter().for_each(|waits| waits.on_action(part, action)),
        }
    }

    fn on_notice(&self, notice: &Notice) {
        match notice {
            Notice::View { ring, epoch, view, leader } => {
                self.views.inc();
                tracing::info!(%ring, %epoch, %view, %leader, "began a view");
            }
            Notice::FirstVote(ring, epoch) => tracing::info!(%ring, %epoch, "voting"),
            Notice::Misbehaved { peer: Peer::Server(server), why } => count(&self.misbehaved, || {
                tracing::warn!(%server, "sent something invalid: {why}");
            }),
            Notice::Misbehaved { peer: Peer::Client(_), why } => count(&self.bad_requests, || {
                tracing::warn!("a client sent something invalid: {why}");
            }),
            Notice::FailedChallenge(ring, server) => {
                self.event(RareEvent::MemberFailedChallenge).inc();
                count(&self.failed_challenges.get_or_create(&[("server", server.to_string())]), || {
                    tracing::warn!(%ring, %server, "could not show a chunk that it must keep");
                });
            }
            Notice::Rare(ring, event) => count(&self.event(*event), || {
                tracing::info!(%ring, event = event.label(), "{event}");
            }),
            _ => {}
        }
    }

    /// Adds every metric to a page. The registry appends `_total` to the name of each counter.
    pub(crate) fn register(&self, page: &mut Registry) {
        let traffic = self.traffic();
        page.register("clients", "Connections of clients", ConstGauge::new(self.network.clients()));
        page.register("sent_bytes", "Bytes sent on all links", ConstCounter::new(traffic.sent()));
        page.register("received_bytes", "Bytes received on all links", ConstCounter::new(traffic.received()));
        let counters = [
            ("views", "Views begun, in all rings", &self.views),
            ("misbehaved", "Invalid messages from servers", &self.misbehaved),
            ("bad_requests", "Invalid messages from clients", &self.bad_requests),
            (
                "dropped_messages",
                "Messages that a link had no room for",
                &self.event(RareEvent::DroppedMessage),
            ),
            ("oversized_messages", "Messages that were too large to send", &self.oversized_messages),
            (
                "unexpected_messages",
                "Messages from servers, refused without blame",
                &self.unexpected_messages,
            ),
        ];
        for (name, help, counter) in counters {
            page.register(name, help, counter.clone());
        }
        let failed_challenges = AlwaysListed(self.failed_challenges.clone());
        page.register("failed_challenges", "Chunks that another member could not show", failed_challenges);
        page.register("events", "Things that seldom happen in a healthy ring", self.events.clone());
        memory::register(&self.governor, page);
        self.waits.iter().for_each(|waits| waits.register(page));
    }
}

/// Adds one to the counter, and calls `log` unless too many such events have been logged.
fn count(counter: &Counter, log: impl FnOnce()) {
    let count = counter.inc() + 1;
    if count <= ALWAYS_LOGGED || count.is_power_of_two() {
        log();
    }
}

/// A family whose name and help are on the page even while it has no samples, so that an operator can find it.
#[derive(Debug)]
pub(crate) struct AlwaysListed<M>(pub M);

impl<M: EncodeMetric> EncodeMetric for AlwaysListed<M> {
    fn encode(&self, encoder: MetricEncoder) -> std::fmt::Result {
        self.0.encode(encoder)
    }

    fn metric_type(&self) -> MetricType {
        self.0.metric_type()
    }
}
