//! Going round members that pass chunks on slowly, without ever being silent.
//!
//! A slow member looks like a slow link, and one hop is always the slowest. So a detour is an experiment.
//!
//! - While chunks are slow, both ends of the hop where they wait longest are given none to pass on.
//!   That is done up to f times, since each such hop may hide the next.
//! - If f detours have not doubled the rate, the links are just slow. The upload goes back to the
//!   cheapest way, and tries again only if its rate halves.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;

use super::window::PROMPT;

/// How long a way is used before it is judged.
const SAMPLE_TIME: Duration = Duration::from_secs(3);

/// How long a judgement stands.
const MEMORY: Duration = Duration::from_secs(120);

/// The members at the ends of a hop. The first hop has one.
pub(super) type Hop = Vec<ServerId>;

/// How one chunk reached a quorum.
pub(super) struct ChunkTiming {
    pub began: Instant,
    pub bytes: u64,
    pub slowest: Hop,
}

/// What a client has learnt of the ways through one ring. Rates are in bytes a second.
#[derive(Default)]
pub(crate) struct Detours {
    avoided: Vec<Hop>,
    /// The rate before the first detour.
    direct: u64,
    /// The rate for which we have settled.
    usual: Option<u64>,
    judged: Instant,
    sample: Sample,
}

#[derive(Default)]
struct Sample {
    /// The time in which some chunk was under way, and when that last ended.
    busy: Duration,
    busy_until: Instant,
    bytes: u64,
    /// The bytes that were slow, by where they waited longest.
    slow: BTreeMap<Hop, u64>,
}

impl Detours {
    pub fn avoids(&self, now: Instant, server: ServerId) -> bool {
        now < self.judged + MEMORY && self.avoided.iter().flatten().any(|end| *end == server)
    }

    pub(super) fn note(&mut self, now: Instant, faults: usize, timing: ChunkTiming) {
        if now >= self.judged + MEMORY {
            *self = Self { judged: timing.began, ..Self::default() };
        }
        // It took the way that has been judged already.
        if timing.began < self.judged {
            return;
        }
        self.sample.add(now, timing);
        if self.sample.busy >= SAMPLE_TIME
            && let Some((hop, rate)) = std::mem::take(&mut self.sample).bottleneck()
            && self.usual.is_none_or(|usual| rate < usual / 2)
        {
            self.judge(hop, rate, faults);
            self.judged = now;
        }
    }

    fn judge(&mut self, hop: Hop, rate: u64, faults: usize) {
        if self.avoided.is_empty() {
            self.direct = rate;
        }
        if self.avoided.len() < faults {
            self.avoided.push(hop);
        } else if rate >= 2 * self.direct {
            self.usual = Some(rate);
        } else {
            self.avoided.clear();
            self.usual = Some(self.direct);
        }
    }
}

impl Sample {
    fn add(&mut self, now: Instant, ChunkTiming { began, bytes, slowest }: ChunkTiming) {
        self.busy += now.since(began.max(self.busy_until));
        self.busy_until = now;
        self.bytes += bytes;
        if now.since(began) >= PROMPT {
            *self.slow.entry(slowest).or_default() += bytes;
        }
    }

    /// With the rate. `None` unless a quarter of the bytes were slow.
    fn bottleneck(self) -> Option<(Hop, u64)> {
        let is_slow = 4 * self.slow.values().sum::<u64>() >= self.bytes;
        let (hop, _) = self.slow.into_iter().max_by_key(|(_, bytes)| *bytes).filter(|_| is_slow)?;
        Some((hop, self.bytes * 1000 / self.busy.as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULTS: usize = 2;

    /// Uploads for a minute. Each detour in turn meets the next of these rates, in MB/s.
    /// Returns how many hops are avoided at the end, and for how many seconds any was.
    fn upload(detours: &mut Detours, from_s: u64, rates: [u64; FAULTS + 1]) -> (usize, u64) {
        let mut seconds = 0;
        for second in (from_s..from_s + 60).step_by(2) {
            let (began, hops) = (Instant(Duration::from_secs(second)), detours.avoided.len());
            let timing =
                ChunkTiming { began, bytes: 2_000_000 * rates[hops], slowest: vec![ServerId(hops as u32)] };
            detours.note(began + Duration::from_secs(2), FAULTS, timing);
            seconds += if hops > 0 { 2 } else { 0 };
        }
        (detours.avoided.len(), seconds)
    }

    #[test]
    fn detours_are_kept_only_if_they_gain() {
        assert_eq!(upload(&mut Detours::default(), 0, [1, 1, 20]).0, 2);
        assert_eq!(upload(&mut Detours::default(), 0, [20, 25, 10]), (0, 8));
    }

    #[test]
    fn a_member_cannot_wait_until_the_links_have_been_blamed() {
        let mut detours = Detours::default();
        upload(&mut detours, 0, [20, 20, 20]);
        assert_eq!(upload(&mut detours, 60, [1, 1, 20]).0, 2);
    }
}
