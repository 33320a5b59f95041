//! What the monitor's two pages say. `deploy/alerts.yml` depends on the names here.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use keel_proof::{RingId, ServerId};
use keel_wire::admin::{Activity, Handicap, HeldRing, Holdings, SeatReport, Staleness};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::gauge::{Atomic, ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::metrics::{AlwaysListed, Labelled, Metrics};

/// The status of the consensus part and of the reads part. Each is `None` if that part did not answer.
pub(super) struct Findings {
    pub me: ServerId,
    pub seats: Option<Vec<SeatReport>>,
    pub holdings: Option<Holdings>,
}

impl Findings {
    /// What is wrong with the server. If nothing is, a rolling restart may go on to the next server.
    pub fn troubles(&self) -> Vec<String> {
        let (Some(_), Some(holdings)) = (&self.seats, &self.holdings) else {
            return vec!["a part of the server does not answer".into()];
        };
        let idle = self.seats().filter(|seat| !self.votes(seat)).map(|seat| match seat.activity {
            Activity::Voting => {
                format!("ring {}: has cast no vote lately; check this machine's clock", seat.ring)
            }
            activity => format!("ring {}: not voting: {activity:?}", seat.ring),
        });
        let handicaps = (self.seats().filter(|seat| self.votes(seat)))
            .filter_map(|seat| Some(format!("ring {}: {}", seat.ring, seat.handicap?.in_words())));
        // A leaver keeps its copy for as long as the members need it (rule M3), and gets no later header.
        let is_left = |ring| {
            self.seats.iter().flatten().any(|seat| seat.ring == ring && seat.activity == Activity::Retired)
        };
        let followed =
            holdings.rings.iter().filter(|held| held.ring == RingId::CATALOG || !is_left(held.ring));
        let stale = followed.filter_map(|held| {
            Some(match held.staleness(holdings.clock)? {
                Staleness::NoHeader => format!("ring {}: not serving yet", held.ring),
                Staleness::Old(age) => format!("ring {}: its header is {} s old", held.ring, age.as_secs()),
            })
        });
        idle.chain(handicaps).chain(stale).collect()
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
        let mut gauge = |name, help, value: &dyn Fn(&SeatReport) -> Option<u64>| {
            page.register(name, help, by_ring(self.seats().map(|seat| (seat.ring, value(seat)))));
        };
        gauge("ring_voting", "1 if this server votes in a ring that it sits in or is joining", &|seat| {
            Some(self.votes(seat).into())
        });
        gauge("ring_out_of_space", "1 if this member takes no save, since its disk is full", &|seat| {
            // The alert counts the zeros towards a quorum, which one that is only joining is no part of.
            let is_full = seat.handicap == Some(Handicap::DiskExhausted);
            (is_full || seat.activity == Activity::Voting).then_some(is_full.into())
        });
        gauge("ring_quorum", "How many members a save needs", &|seat| Some(seat.quorum.into()));
        gauge("ring_epoch", "Changes of the ring's members or keys", &|seat| Some(seat.epoch.0));
        gauge("ring_view", "Rises with each change of leader", &|seat| Some(seat.view.0));
        gauge("ring_liars", "Members proven to have signed two headers", &|seat| {
            Some(seat.evidence.len() as u64)
        });
        gauge("ring_bytes", "What the ring's projects use", &|seat| Some(seat.inventory?.bytes));
        gauge("ring_lacking_versions", "Versions whose content this member could not get", &|seat| {
            Some(seat.inventory?.lacking)
        });
    }

    fn of_holdings(&self, page: &mut Registry) {
        let held = || self.holdings.iter().flat_map(|holdings| &holdings.rings);
        let heights = held().map(|held| (held.ring, held.served.map(|(height, _)| height.0)));
        page.register("ring_height", "The height of the header that this server serves", by_ring(heights));
        // A primary that starts without a quorum serves nothing, and that is when the alert on this age is needed most.
        let clock = self.holdings.as_ref().map(|holdings| holdings.clock);
        let on_disk = self
            .seats()
            .filter_map(|seat| Some((seat.ring, clock?.since(seat.certificate.as_ref()?.header.time))));
        let served = held().filter_map(|held| Some((held.ring, self.age(held)?)));
        let ages = on_disk.chain(served).map(|(ring, age)| (ring, Some(age.as_secs_f64())));
        page.register(
            "ring_head_age_seconds",
            "The age of the header that this server serves, or else of the newest that it has",
            by_ring(ages),
        );
        let copies = held().map(|held| (held.ring, held.copy.map(|copy| copy.bytes)));
        page.register(
            "ring_copied_bytes",
            "Bytes copied by a state transfer that is under way",
            by_ring(copies),
        );
        if let Some(space) = self.holdings.as_ref().and_then(|holdings| holdings.fullest_disk) {
            page.register(
                "disk_free_bytes",
                "Free space on the server's fullest disk",
                ConstGauge::new(space.free),
            );
            page.register(
                "disk_size_bytes",
                "The size of the server's fullest disk",
                ConstGauge::new(space.total),
            );
        }
    }

    fn seats(&self) -> impl Iterator<Item = &SeatReport> {
        self.seats.iter().flatten().filter(|seat| seat.activity != Activity::Retired)
    }

    fn votes(&self, seat: &SeatReport) -> bool {
        seat.activity == Activity::Voting && !seat.absent.contains(&self.me)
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

#[cfg(test)]
mod tests {
    use keel_wire::admin::STALE;

    use super::*;

    /// Zeros decode as a member that is allowed to vote, and as a server that holds nothing.
    fn blank<T: borsh::BorshDeserialize>() -> T {
        T::deserialize(&mut &[0; 1024][..]).unwrap()
    }

    #[test]
    fn a_leaver_that_keeps_its_old_copy_is_healthy() {
        let troubles = |(ring, activity)| {
            let held = HeldRing { ring, served: Some(blank()), ..blank() };
            let holdings =
                Some(Holdings { clock: keel_proof::Time(0) + 2 * STALE, rings: vec![held], ..blank() });
            Findings {
                me: ServerId(1),
                seats: Some(vec![SeatReport { ring, activity, ..blank() }]),
                holdings,
            }
            .troubles()
            .len()
        };
        let cases = [
            (RingId(1), Activity::Retired),
            (RingId(1), Activity::Voting),
            (RingId::CATALOG, Activity::Retired),
        ];
        assert_eq!(cases.map(troubles), [0, 1, 1]);
    }

    #[test]
    fn only_a_member_that_may_vote_says_that_it_has_space() {
        let has_space = |activity| {
            let (seat, mut page, mut text) =
                (SeatReport { activity, ..blank() }, Registry::default(), String::new());
            Findings { me: ServerId(1), seats: Some(vec![seat]), holdings: Some(blank()) }
                .of_seats(&mut page);
            prometheus_text::encode(&mut text, &page).unwrap();
            text.contains("ring_out_of_space{ring=\"0\"} 0")
        };
        assert_eq!(
            [Activity::Voting, Activity::Copying, Activity::AwaitingEpoch].map(has_space),
            [true, false, false]
        );
    }

    #[test]
    fn a_member_that_votes_with_a_handicap_is_unhealthy() {
        let seat = SeatReport { handicap: Some(Handicap::ContentUnchecked), ..blank() };
        let findings = Findings { me: ServerId(1), seats: Some(vec![seat]), holdings: Some(blank()) };
        assert_eq!(findings.troubles(), ["ring 0: is checking that it has all content"]);
    }

    #[test]
    fn a_server_that_may_vote_and_does_not_is_unhealthy() {
        let troubles = |absent| {
            let seat = SeatReport { activity: Activity::Voting, absent: vec![ServerId(absent)], ..blank() };
            Findings { me: ServerId(1), seats: Some(vec![seat]), holdings: Some(blank()) }.troubles().len()
        };
        assert_eq!([troubles(1), troubles(2)], [1, 0]);
    }
}
