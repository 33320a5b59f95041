//! What the monitor's two pages say. `deploy/alerts.yml` depends on the names here.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use keel_proof::RingId;
use keel_wire::admin::{Activity, HeldRing, Holdings, SeatReport};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::gauge::{Atomic, ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::metrics::{AlwaysListed, Labelled, Metrics};

/// A served header of this age is unhealthy, since a ring certifies a header every second.
const STALE: Duration = Duration::from_secs(10);

/// The status of the consensus part and of the reads part. Each is `None` if that part did not answer.
pub(super) struct Findings {
    pub seats: Option<Vec<SeatReport>>,
    pub holdings: Option<Holdings>,
}

impl Findings {
    /// What is wrong with the server. If nothing is, a rolling restart may go on to the next server.
    pub fn troubles(&self) -> Vec<String> {
        let (Some(_), Some(holdings)) = (&self.seats, &self.holdings) else {
            return vec!["a part of the server does not answer".into()];
        };
        let idle = self.seats().filter(|seat| seat.activity != Activity::Voting);
        let idle = idle.map(|seat| format!("ring {}: not voting: {:?}", seat.ring, seat.activity));
        let stale = holdings.rings.iter().filter_map(|held| match self.age(held) {
            None => Some(format!("ring {}: not serving yet", held.ring)),
            Some(age) => {
                (age > STALE).then(|| format!("ring {}: its header is {} s old", held.ring, age.as_secs()))
            }
        });
        idle.chain(stale).collect()
    }

    /// The `/metrics` page, in Prometheus's text format.
    pub fn metrics(&self, metrics: &Metrics) -> String {
        let mut page = Registry::with_prefix("keel");
        page.register(
            "healthy",
            "1 if /health says ok",
            ConstGauge::new(u64::from(self.troubles().is_empty())),
        );
        let build =
            [("version", keel_wire::RELEASE.to_owned()), ("wire_version", keel_wire::VERSION.to_string())];
        page.register("build", "The version of Keel that this server runs", Info::new(build));
        self.of_seats(&mut page);
        self.of_holdings(&mut page);
        metrics.register(&mut page);
        let mut text = String::new();
        prometheus_text::encode(&mut text, &page).expect("every value can be encoded");
        text
    }

    fn of_seats(&self, page: &mut Registry) {
        let mut gauge = |name, help, value: fn(&SeatReport) -> Option<u64>| {
            page.register(name, help, by_ring(self.seats().map(|seat| (seat.ring, value(seat)))));
        };
        gauge("ring_voting", "1 if this server votes in a ring that it sits in or is joining", |seat| {
            Some((seat.activity == Activity::Voting).into())
        });
        gauge("ring_epoch", "Changes of the ring's members or keys", |seat| Some(seat.epoch.0));
        gauge("ring_view", "Rises with each change of leader", |seat| Some(seat.view.0));
        gauge("ring_liars", "Members proven to have signed two headers", |seat| {
            Some(seat.evidence.len() as u64)
        });
        gauge("ring_bytes", "The sizes of the ring's versions together", |seat| Some(seat.inventory?.bytes));
        gauge("ring_lacking_versions", "Versions whose content this member could not get", |seat| {
            Some(seat.inventory?.lacking)
        });
    }

    fn of_holdings(&self, page: &mut Registry) {
        let held = || self.holdings.iter().flat_map(|holdings| &holdings.rings);
        let heights = held().map(|held| (held.ring, held.served.map(|(height, _)| height.0)));
        page.register("ring_height", "The height of the header that this server serves", by_ring(heights));
        let ages = held().map(|held| (held.ring, self.age(held).map(|age| age.as_secs_f64())));
        page.register(
            "ring_head_age_seconds",
            "The age of the header that this server serves",
            by_ring(ages),
        );
        let copies = held().map(|held| (held.ring, held.copy.map(|copy| copy.bytes)));
        page.register(
            "ring_copied_bytes",
            "Bytes copied by a state transfer that is under way",
            by_ring(copies),
        );
        if let Some(space) = self.holdings.as_ref().and_then(|holdings| holdings.space) {
            page.register(
                "disk_free_bytes",
                "Free space on the data's file system",
                ConstGauge::new(space.free),
            );
            page.register(
                "disk_size_bytes",
                "The size of the data's file system",
                ConstGauge::new(space.total),
            );
        }
    }

    fn seats(&self) -> impl Iterator<Item = &SeatReport> {
        self.seats.iter().flatten().filter(|seat| seat.activity != Activity::Retired)
    }

    fn age(&self, held: &HeldRing) -> Option<Duration> {
        Some(self.holdings.as_ref()?.clock.since(held.served?.1))
    }
}

/// A gauge with a sample for each ring whose value is known.
fn by_ring<N>(
    values: impl Iterator<Item = (RingId, Option<N>)>,
) -> AlwaysListed<Labelled<Gauge<N, AtomicU64>>>
where
    AtomicU64: Atomic<N>,
{
    let family = Labelled::<Gauge<N, AtomicU64>>::default();
    for (ring, value) in values {
        if let Some(value) = value {
            family.get_or_create(&[("ring", ring.to_string())]).set(value);
        }
    }
    AlwaysListed(family)
}
