//! The times that a ring has lived through (rule H5).
//!
//! A ring's time *leaps* when a header is stamped long after its parent. Either the ring was stopped for that long,
//! or its members' clocks are wrong, and nothing in the ring can tell which. So a leap is allowed, and is not trusted:
//!
//! - It adds nothing to any age. Ages go by the *steady time*, which leaves the leaps out.
//! - It can be taken back. The ring's time may fall into a gap that it leapt over.
//! - The ring never comes to the same moment twice, since it has forgotten the requests of that moment (rule X1).

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Changes, Note, State};
use crate::Time;
use crate::limits::LEAP;
use crate::map::MissingNode;

/// The most past spans that are kept. Beyond that, the narrowest gap is closed.
const SPANS: usize = 32;

/// A ring's time, as spans without a leap. The default is that of a ring which has never leapt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Timeline {
    present: Start,
    /// In the order of their times. After a fall, some lie ahead of the present.
    past: Vec<Span>,
    /// For each recovery that may have lost saves, the times of the headers before and after it.
    lost: Vec<(Time, Time)>,
}

/// Added to the encoded number of past spans, this says that the lost times follow them.
const HAS_LOST: u32 = 1 << 31;

impl BorshSerialize for Timeline {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { present, past, lost } = self;
        (present, past.len() as u32 + if lost.is_empty() { 0 } else { HAS_LOST }).serialize(writer)?;
        past.iter().try_for_each(|span| span.serialize(writer))?;
        if lost.is_empty() { Ok(()) } else { lost.serialize(writer) }
    }
}

impl BorshDeserialize for Timeline {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (present, count) = <(Start, u32)>::deserialize_reader(reader)?;
        let past =
            (0..count % HAS_LOST).map(|_| Span::deserialize_reader(reader)).collect::<io::Result<_>>()?;
        let lost = if count >= HAS_LOST { Vec::deserialize_reader(reader)? } else { Vec::new() };
        Ok(Self { present, past, lost })
    }
}

/// The first header of a span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Start {
    time: Time,
    steady: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Span {
    start: Start,
    /// The time of the span's last header.
    end: Time,
    /// The steady time of that header.
    steady_end: Time,
}

impl Start {
    fn steady_at(self, time: Time) -> Time {
        self.steady + time.since(self.time)
    }
}

impl Span {
    /// Whether the ring surely had this span before the other. Two that each had one header show no order.
    fn precedes(&self, other: &Self) -> bool {
        self.steady_end <= other.start.steady && self.start.steady < other.steady_end
    }

    /// How long the ring has run since this span ended.
    fn age(&self, steady: Time) -> Duration {
        steady.since(self.steady_end)
    }

    /// Whether a header at `time` could hold, or deny, a request whose outcome this span may have forgotten.
    fn bars(&self, time: Time, steady: Time) -> bool {
        self.start.time - LEAP <= time && time < self.end + self.age(steady).min(LEAP)
    }
}

impl Timeline {
    /// The timeline of a header at `time`, given that this is its parent's. `None` if no header may have that time.
    pub fn then(&self, parent: Time, time: Time) -> Option<Self> {
        let mut next = self.clone();
        if time < parent || time.since(parent) > LEAP {
            let steady = self.present.steady_at(parent);
            let at = next.past.partition_point(|span| span.start.time <= self.present.time);
            next.past.insert(at, Span { start: self.present, end: parent, steady_end: steady });
            next.present = Start { time, steady };
        }
        let steady = next.present.steady_at(time);
        if next.past.iter().any(|span| span.bars(time, steady)) {
            return None;
        }
        if next.past.len() > SPANS {
            next.close_narrowest_gap();
        }
        Some(next)
    }

    /// Notes that saves between the headers of these two times may be lost. Of too many such spans, the first two are joined.
    pub fn lose(&mut self, parent: Time, time: Time) {
        self.lost.push((parent, time));
        self.lost.sort();
        if self.lost.len() > SPANS {
            let (_, end) = self.lost.remove(1);
            self.lost[0].1 = self.lost[0].1.max(end);
        }
    }

    /// Whether all the times between these two are noted as lost.
    pub fn has_noted(&self, start: Time, end: Time) -> bool {
        self.lost.iter().any(|lost| lost.0 <= start && end <= lost.1)
    }

    /// Whether a recovery may have dropped what the ring held at this time.
    pub fn has_lost(&self, time: Time) -> bool {
        self.lost.iter().any(|(start, end)| (*start..*end).contains(&time))
    }

    /// Whether a recovery may have dropped what the ring did at some time between these two.
    pub fn has_lost_any(&self, from: Time, until: Time) -> bool {
        self.lost.iter().any(|(start, end)| *start <= until && from < *end)
    }

    /// The steady time of one of the ring's headers, given its time. It may be too late, but never too early.
    pub fn steady(&self, time: Time) -> Time {
        let starts = self.past.iter().map(|span| span.start).chain([self.present]);
        let start = starts.filter(|start| start.time <= time).max_by_key(|start| start.time);
        start.unwrap_or_default().steady_at(time)
    }

    /// Whether a header's `time` is of the present span. A greater time may be of an older header, after a fall.
    pub(super) fn is_present(&self, time: Time) -> bool {
        let present = self.present.time;
        present <= time && !self.past.iter().any(|span| present < span.start.time && span.start.time <= time)
    }

    /// Whether the ring has taken back times that are yet to come, under a header at `time`. Headers of those times exist.
    pub fn has_span_after(&self, time: Time) -> bool {
        self.past.last().is_some_and(|span| span.start.time > time)
    }

    /// When a header with this time was truly made. That is its own time, unless the ring has since fallen back below it.
    /// It then lies between the believed spans before and after it, and its steady time says how far from each at least.
    pub fn true_time(&self, time: Time) -> RangeInclusive<Time> {
        let is_taken_back = |span: &Span| {
            let later = self.past.iter().filter(|other| span.precedes(other)).map(|other| other.start);
            later.chain([self.present]).any(|start| start.time < span.start.time)
        };
        let own = self.past.iter().find(|span| (span.start.time..=span.end).contains(&time));
        let Some(own) = own.filter(|own| is_taken_back(own)) else { return time..=time };
        let (believed, steady) =
            (|| self.past.iter().filter(|span| !is_taken_back(span)), own.start.steady_at(time));
        let after = believed().filter(|span| own.precedes(span)).map(|span| span.start).chain([self.present]);
        let latest = after.map(|start| start.time - start.steady.since(steady)).fold(time, Time::min);
        let before = believed().filter(|span| span.precedes(own));
        let earliest = before.map(|span| span.end + steady.since(span.steady_end)).fold(Time(0), Time::max);
        earliest.min(latest)..=earliest.max(latest)
    }

    /// The time by which outcomes and leases may end, under a header at `time`. Just after a leap, that is the time
    /// which it would be without the leap, so the ring can go back there at once.
    pub fn settled(&self, time: Time) -> Time {
        let steady = self.present.steady_at(time);
        let recent = self.past.iter().filter(|span| span.age(steady) < LEAP);
        recent.map(|span| span.end + span.age(steady)).fold(time, Time::min)
    }

    /// The latest time that the ring has had since the time `made`, under a header at `time`. An order or an invitation of
    /// that date is judged by this, so a fall does not revive it.
    pub fn latest_since(&self, made: Time, time: Time) -> Time {
        let made = self.steady(made);
        self.past.iter().filter(|span| span.steady_end > made).map(|span| span.end).fold(time, Time::max)
    }

    /// Joins two neighbours among the past spans, but not across the present.
    fn close_narrowest_gap(&mut self) {
        let Self { present, past, .. } = self;
        let is_apart = |at: &usize| !(past[at - 1].end..past[*at].start.time).contains(&present.time);
        let gap = |at: &usize| past[*at].start.time.since(past[at - 1].end);
        let Some(at) = (1..past.len()).filter(is_apart).min_by_key(gap) else { return };
        let (upper, lower) = (past.remove(at), past[at - 1].start);
        let steady = lower.steady.max(upper.start.steady - upper.start.time.since(lower.time));
        past[at - 1] = Span { start: Start { steady, ..lower }, ..upper };
    }
}

impl Changes {
    pub fn timeline(&self) -> Result<Timeline, MissingNode> {
        Ok(self.note(Note::Timeline)?.unwrap_or_default())
    }
}

impl State {
    pub fn timeline(&self) -> Result<Timeline, MissingNode> {
        self.change().timeline()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hash;

    /// Clocks that jump about at random, with enough leaps that gaps are closed.
    #[test]
    fn no_time_that_was_settled_comes_again_and_no_age_is_overstated() {
        for seed in 0..40u64 {
            let (mut timeline, mut now, mut lived) = (Timeline::default(), Time(1 << 40), Time(1 << 40));
            // Each header's time, its true steady time, and the latest time that has been settled since.
            let mut headers = vec![(now, lived, now)];
            for step in 0..600u64 {
                let drawn = Hash::of("test", &(seed, step)).0;
                let far = Duration::from_secs(u64::from(drawn[1]) * u64::from(drawn[2]));
                let near = Duration::from_secs(drawn[1].into());
                let time = [now + far, now - far, now + near, now + near][usize::from(drawn[0] % 4)];
                let Some(next) = timeline.then(now, time) else { continue };
                for (then, _, settled) in &headers {
                    assert!(time < *then - LEAP || time >= (*then + LEAP).min(*settled), "{seed}, {step}");
                }
                lived = lived + Some(time.since(now)).filter(|step| *step <= LEAP).unwrap_or_default();
                (timeline, now) = (next, time);
                headers.push((now, lived, now));
                for (then, steady, settled) in &mut headers {
                    *settled = timeline.settled(now).max(*settled);
                    assert!(timeline.steady(*then) >= *steady, "{seed}, {step}");
                }
                assert_eq!(timeline.steady(now), lived);
            }
            assert_eq!(timeline.past.len(), SPANS);
        }
    }

    /// The ring runs from 1,000 to 1,400 s, is off for 50 s, and runs for 100 s with its clocks far ahead. After another
    /// 50 s it runs with the right time. In the end it passes the wrong date.
    #[test]
    fn a_time_that_was_taken_back_is_placed_by_the_steady_time() {
        let at = |seconds: u64| Time(seconds * 1_000_000);
        let (mut timeline, mut now) = (Timeline::default(), at(1000));
        for (time, has_fallen) in
            [(1400, false), (9000, false), (9100, false), (1600, true), (2000, true), (9600, true)]
        {
            (timeline, now) = (timeline.then(now, at(time)).unwrap(), at(time));
            let placed = if has_fallen { at(1430)..=at(1530) } else { at(9030)..=at(9030) };
            assert_eq!(timeline.true_time(at(9030)), placed, "at {time}");
            assert!([1200, 1700, 9700].map(at).iter().all(|it| timeline.true_time(*it) == (*it..=*it)));
            assert_eq!(timeline.has_span_after(now), has_fallen && time < 9000);
        }
    }

    /// It is in the Merkle map: if this fails, members of two versions would find different roots.
    #[test]
    fn the_bytes_of_a_timeline() {
        let timeline = Timeline::default().then(Time(1), Time(1 << 40));
        let pinned = (1u64 << 40, 1u64, 1u32, 0u64, 0u64, 1u64, 1u64);
        assert_eq!(crate::encode(&timeline.unwrap()), crate::encode(&pinned));
    }

    #[test]
    fn the_bytes_of_a_timeline_with_lost_times() {
        let mut timeline = Timeline::default().then(Time(1), Time(1 << 40)).unwrap();
        timeline.lose(Time(2), Time(3));
        let pinned = crate::encode(&(1u64 << 40, 1u64, 0x8000_0001u32, [0u64, 0, 1, 1], 1u32, [2u64, 3]));
        assert_eq!(crate::encode(&timeline), pinned);
        assert_eq!(borsh::from_slice::<Timeline>(&pinned).unwrap(), timeline);
    }
}
