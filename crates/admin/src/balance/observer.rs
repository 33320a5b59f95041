//! Turning surveys into the observation that a member of the catalog reports. No f members of a ring can distort
//! it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::balance::{Load, Measurement, OBSERVED_RINGS, Observation, median};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{Directory, KeyRange, RingId, ServerId, Time};
use keel_wire::admin::{Activity, Holdings};

use crate::{RingSurvey, Survey};

/// Remembers each ring's count of updates from one survey to the next, to compute rates.
#[derive(Default)]
pub struct Observer(BTreeMap<RingId, Count>);

struct Count {
    /// The ring's range at the time. A count from before a split includes the other half, and cannot be compared.
    range: KeyRange,
    updates: u64,
    /// When the survey began. This is by our own clock, since a leader may stamp its headers some seconds early or
    /// late.
    asked: Time,
}

impl Observer {
    /// `asked` is when the survey began.
    pub fn observe(
        &mut self,
        directory: &Directory,
        (asked, survey): (Time, &Survey),
        holdings: &BTreeMap<ServerId, (Holdings, Duration)>,
    ) -> Observation {
        let measure = |(id, ring): (&RingId, &RingSurvey)| {
            let updates_per_s = self.rate(ring, asked)?;
            let load = Load { updates_per_s, bytes: ring.bytes_if_whole()? };
            Some((*id, Measurement { epoch: ring.committee().epoch, load }))
        };
        let mut rings = Vec::from_iter(survey.rings.iter().filter_map(measure));
        rings.sort_by_key(|(_, it)| Reverse((it.load.updates_per_s, it.load.bytes)));
        // A server that does not report its space counts as having plenty. A liar could claim that anyway.
        let free = |server: &ServerId| {
            Some((*server, holdings.get(server)?.0.space.map_or(u64::MAX, |space| space.free)))
        };
        // Missing votes in one ring are not enough, since a lying leader can send a member nothing to vote for. A wrong clock
        // is the server's own word.
        let cannot_vote = |server: ServerId| {
            let is_off = |(held, took): &(Holdings, Duration)| {
                !(asked - CLOCK_TOLERANCE..=asked + *took + CLOCK_TOLERANCE).contains(&held.clock)
            };
            holdings.get(&server).is_some_and(is_off)
                && survey.rings.values().any(|ring| ring.is_absent(server))
        };
        Observation {
            rings: rings.into_iter().take(OBSERVED_RINGS).collect(),
            free_bytes: survey.voting.keys().filter_map(free).collect(),
            silent: directory
                .primaries()
                .map(|server| server.id)
                .filter(|id| {
                    survey.is_silent(*id) || cannot_vote(*id) || survey.votes_for_no_honest_leader(*id)
                })
                .collect(),
            long_histories: BTreeSet::new(),
        }
    }

    fn rate(&mut self, ring: &RingSurvey, asked: Time) -> Option<u32> {
        let (committee, updates) = (ring.committee(), ring.certified_updates()?);
        let before = self.0.insert(committee.ring, Count { range: committee.range.clone(), updates, asked });
        let before = before.filter(|before| before.range == committee.range)?;
        let micros = asked.since(before.asked).as_micros();
        let rate = (u128::from(updates.saturating_sub(before.updates)) * 1_000_000).checked_div(micros)?;
        Some(rate.try_into().unwrap_or(u32::MAX))
    }
}

impl Survey {
    /// Whether a server seems to be down. Missing a survey is not enough, because unknown clients share one budget
    /// at a server, and a flood could keep a live server from answering. Heartbeats go ahead of all clients'
    /// messages, so a quorum of some ring must have missed those too, or seen in them that the server is stuck.
    fn is_silent(&self, server: ServerId) -> bool {
        let is_missed = |ring: &RingSurvey| {
            let seats = ring.committee().servers().filter_map(|member| ring.seats.get(&member));
            seats.filter(|seat| seat.unheard.contains(&server)).count() >= ring.committee().quorum()
        };
        let mut rings = self.rings.values().filter(|ring| ring.committee().member(server).is_ok()).peekable();
        !self.voting.contains_key(&server) && (rings.peek().is_none() || rings.any(is_missed))
    }

    /// Whether a server's votes are missed under f+1 leaders who sit in one ring, so that one of those is honest.
    fn votes_for_no_honest_leader(&self, server: ServerId) -> bool {
        let missing = Vec::from_iter(self.rings.values().filter(|ring| ring.is_absent(server)));
        let leaders = BTreeSet::from_iter(missing.iter().filter_map(|ring| ring.certified_leader()));
        missing.iter().map(|ring| ring.committee()).any(|committee| {
            committee.servers().filter(|member| leaders.contains(member)).count() > committee.faults()
        })
    }
}

impl RingSurvey {
    /// The leader under whom the ring's newest certificate was made.
    fn certified_leader(&self) -> Option<ServerId> {
        let certificate = self.certificate().filter(|it| it.header.epoch == self.committee().epoch)?;
        Some(self.committee().leader(certificate.view).server)
    }

    /// The ring's count of updates, from the certificate of the member that is (f+1)th furthest ahead. A liar could
    /// otherwise distort the rate, by showing an unusually new or old certificate.
    fn certified_updates(&self) -> Option<u64> {
        let committee = self.committee();
        let headers = committee
            .servers()
            .filter_map(|member| Some(&self.seats.get(&member)?.certificate.as_ref()?.header));
        let mut counts = Vec::from_iter(
            headers.filter(|header| header.range == committee.range).map(|header| header.updates),
        );
        counts.sort_unstable_by_key(|count| Reverse(*count));
        (counts.len() >= committee.quorum()).then(|| counts[committee.faults()])
    }

    /// The median size that the members report. `None` unless 2f+1 of them vote, and have found all content since
    /// the last move or split.
    fn bytes_if_whole(&self) -> Option<u64> {
        let committee = self.committee();
        let unchanged_since = self.epoch_chain.unchanged_since(committee.epoch);
        let voters = committee.servers().filter(|member| self.is(*member, Activity::Voting));
        let counts = voters.filter_map(|member| self.seats[&member].inventory);
        let whole = counts.filter(|count| count.awaited() == 0 && count.epoch >= unchanged_since);
        let sizes = Vec::from_iter(whole.map(|count| count.bytes));
        (sizes.len() >= committee.quorum() && self.has_certified()).then(|| median(sizes))?
    }
}
