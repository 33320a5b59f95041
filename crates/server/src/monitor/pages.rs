//! What the monitor's two pages say. `deploy/alerts.yml` depends on the names here.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::time::Duration;

use keel_wire::admin::{Activity, HeldRing, Holdings, SeatReport};

/// A ring certifies a head every second.
const STALE: Duration = Duration::from_secs(10);

/// Each is `None` if its part did not answer.
pub(super) struct Findings {
    pub seats: Option<Vec<SeatReport>>,
    pub holdings: Option<Holdings>,
}

/// In Prometheus's text format.
#[derive(Default)]
struct Page(String);

impl Findings {
    /// Empty if the server does all that it should, so that the next one may be restarted.
    pub fn troubles(&self) -> Vec<String> {
        let (Some(_), Some(holdings)) = (&self.seats, &self.holdings) else {
            return vec!["a part of the server does not answer".into()];
        };
        let idle = self.seats().filter(|seat| seat.activity != Activity::Voting);
        let idle = idle.map(|seat| format!("ring {}: not voting: {:?}", seat.ring, seat.activity));
        let stale = holdings.rings.iter().filter_map(|held| match self.age(held) {
            None => Some(format!("ring {}: not serving yet", held.ring)),
            Some(age) => {
                (age > STALE).then(|| format!("ring {}: its head is {} s old", held.ring, age.as_secs()))
            }
        });
        idle.chain(stale).collect()
    }

    pub fn metrics(&self, counts: &BTreeMap<String, u64>) -> String {
        let mut page = Page::default();
        let healthy = u8::from(self.troubles().is_empty());
        page.family("healthy", "gauge", "1 if /health says ok", [(String::new(), healthy)]);
        self.of_seats(&mut page);
        self.of_holdings(&mut page);
        let named = |name: &str| [(String::new(), counts.get(name).copied().unwrap_or(0))];
        page.family("clients", "gauge", "Connections of clients", named("clients"));
        page.family("sent_bytes_total", "counter", "Bytes sent on all links", named("bytes_sent"));
        page.family(
            "received_bytes_total",
            "counter",
            "Bytes received on all links",
            named("bytes_received"),
        );
        page.family("views_total", "counter", "Views begun, in all rings", named("views"));
        page.family("misbehaved_total", "counter", "Invalid messages from servers", named("misbehaved"));
        page.family("bad_requests_total", "counter", "Invalid messages from clients", named("bad_requests"));
        page.family(
            "dropped_messages_total",
            "counter",
            "Messages a link had no room for",
            named("messages_dropped"),
        );
        page.family(
            "unexpected_messages_total",
            "counter",
            "Messages from servers that were refused without blame",
            named("messages_unexpected"),
        );
        let labelled = |prefix, label| {
            let under =
                counts.iter().filter_map(move |(name, count)| Some((name.strip_prefix(prefix)?, count)));
            under.map(move |(value, count)| (format!("{{{label}={value:?}}}"), count))
        };
        let failed = labelled("failed_challenges.", "server");
        page.family(
            "failed_challenges_total",
            "counter",
            "Chunks that another member could not show",
            failed,
        );
        let rare = labelled("rare.", "what");
        page.family("events_total", "counter", "Things that do not happen in a healthy ring", rare);
        page.0
    }

    fn of_seats(&self, page: &mut Page) {
        let mut gauge = |name, help, value: fn(&SeatReport) -> Option<u64>| {
            page.family(
                name,
                "gauge",
                help,
                self.seats().filter_map(|it| Some((label(it.ring), value(it)?))),
            );
        };
        gauge("ring_voting", "1 if this server votes in a ring that it sits in or is joining", |seat| {
            Some((seat.activity == Activity::Voting).into())
        });
        gauge("ring_epoch", "Changes of the ring's members or keys", |seat| {
            Some(seat.successions.len() as u64)
        });
        gauge("ring_view", "Rises with each change of leader", |seat| Some(seat.view.0));
        gauge("ring_liars", "Members proven to have signed two heads", |seat| {
            Some(seat.evidence.len() as u64)
        });
        gauge("ring_bytes", "The sizes of the ring's versions together", |seat| {
            Some(seat.stocktaking?.bytes)
        });
        gauge("ring_lacking_versions", "Versions whose content this member could not get", |seat| {
            Some(seat.stocktaking?.lacking)
        });
    }

    fn of_holdings(&self, page: &mut Page) {
        let held = || self.holdings.iter().flat_map(|holdings| &holdings.rings);
        let heights = held().filter_map(|it| Some((label(it.ring), it.served?.0)));
        page.family("ring_height", "gauge", "Of the head that this server serves", heights);
        let ages = held().filter_map(|it| Some((label(it.ring), self.age(it)?.as_secs_f64())));
        page.family("ring_head_age_seconds", "gauge", "Of the head that this server serves", ages);
        let copies = held().filter_map(|it| Some((label(it.ring), it.copy?.bytes)));
        page.family("ring_copied_bytes", "gauge", "Of a copy that is under way", copies);
        let space = self.holdings.as_ref().and_then(|holdings| holdings.space);
        page.family(
            "disk_free_bytes",
            "gauge",
            "On the data's file system",
            space.map(|it| (String::new(), it.free)),
        );
        page.family(
            "disk_size_bytes",
            "gauge",
            "Of the data's file system",
            space.map(|it| (String::new(), it.total)),
        );
    }

    fn seats(&self) -> impl Iterator<Item = &SeatReport> {
        self.seats.iter().flatten().filter(|seat| seat.activity != Activity::Retired)
    }

    fn age(&self, held: &HeldRing) -> Option<Duration> {
        Some(self.holdings.as_ref()?.clock.since(held.served?.1))
    }
}

fn label(ring: impl Display) -> String {
    format!("{{ring=\"{ring}\"}}")
}

impl Page {
    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        samples: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        _ = writeln!(self.0, "# HELP keel_{name} {help}.\n# TYPE keel_{name} {kind}");
        for (labels, value) in samples {
            _ = writeln!(self.0, "keel_{name}{labels} {value}");
        }
    }
}
