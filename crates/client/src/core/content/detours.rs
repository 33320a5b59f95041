//! Routing uploads around members that relay chunks slowly, but never slowly enough to time out.
//!
//! A slow member looks the same as a slow link, and some hop is always the slowest. So each detour is an
//! experiment.
//!
//! - While chunks are slow, the members at both ends of the slowest hop stop relaying. That is repeated up to f
//!   times, since one slow hop may hide another.
//! - If f detours have not doubled the rate, the links themselves are slow. The upload returns to the cheapest
//!   plan, and tries detours again only if its rate halves.
//! - Once a chunk is prompt, only the members of its quorum relay, since they have shown that they are enough. That may
//!   include an end of a slow hop, if the other end did not keep up. If its hop is then slow, it stops again.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;

use super::window::PROMPT;

/// How long chunks must have been in flight under one plan before the plan is judged.
const SAMPLE_TIME: Duration = Duration::from_secs(3);

/// How long a judgement is remembered.
const MEMORY: Duration = Duration::from_secs(120);

/// The members at the two ends of a hop. The first hop starts at the client, so it has only one.
pub(super) type Hop = Vec<ServerId>;

/// The timing of one chunk that has reached a quorum.
pub(super) struct ChunkTiming {
    pub began: Instant,
    pub bytes: u64,
    /// How long it may take on this path, behind the client's other chunks.
    pub allowed: Duration,
    pub slowest: Hop,
    /// The members of that quorum.
    pub holders: Vec<ServerId>,
}

/// The detours that a client takes in one ring. Rates are in bytes a second.
#[derive(Default)]
pub(crate) struct Detours {
    avoided: Vec<Hop>,
    /// The quorum of the first prompt chunk since a hop was last blamed.
    quick: Option<Vec<ServerId>>,
    /// The members that were let relay again, and were at a slow hop again.
    relapsed: Vec<ServerId>,
    /// The rate before the first detour.
    direct: u64,
    /// The rate that was accepted when the last experiment ended.
    usual: Option<u64>,
    judged: Instant,
    sample: Sample,
}

/// The chunks that have been measured since the last judgement.
#[derive(Default)]
struct Sample {
    /// The total time during which some chunk was in flight, and when the last chunk arrived.
    busy: Duration,
    busy_until: Instant,
    bytes: u64,
    /// The sum of all chunks' times, and that of the slow ones by the hop at which each waited longest.
    waited: Duration,
    slow: BTreeMap<Hop, Duration>,
}

impl Detours {
    pub fn avoids(&self, now: Instant, server: ServerId) -> bool {
        if now >= self.judged + MEMORY {
            return false;
        }
        let mut hops = self.avoided.iter().filter(|hop| hop.contains(&server));
        let Some(quick) = &self.quick else { return hops.next().is_some() };
        let is_unexplained = |hop: &Hop| hop.iter().all(|end| quick.contains(end));
        !quick.contains(&server) || self.relapsed.contains(&server) || hops.any(is_unexplained)
    }

    pub(super) fn note(&mut self, now: Instant, faults: usize, timing: ChunkTiming) {
        if now >= self.judged + MEMORY {
            *self = Self { judged: timing.began, ..Self::default() };
        }
        // This chunk followed a plan that has already been judged.
        if timing.began < self.judged {
            return;
        }
        self.sample.add(now, &timing);
        let has_been_slow = !self.avoided.is_empty() || self.usual.is_some();
        if has_been_slow && self.quick.is_none() && !timing.is_slow(now) {
            (self.quick, self.judged, self.sample) = (Some(timing.holders), now, Sample::default());
        }
        if self.sample.busy < SAMPLE_TIME {
            return;
        }
        let Some((hop, rate)) = std::mem::take(&mut self.sample).bottleneck() else { return };
        let is_restored = |end: &&ServerId| !self.avoids(now, **end) && self.avoided.concat().contains(end);
        if let Some(end) = hop.first().filter(is_restored) {
            self.relapsed.push(*end);
        } else if self.usual.is_none_or(|usual| rate < usual / 2) {
            self.judge(hop, rate, faults);
        } else {
            return;
        }
        self.judged = now;
    }

    fn judge(&mut self, hop: Hop, rate: u64, faults: usize) {
        self.quick = None;
        if self.avoided.is_empty() {
            self.direct = rate;
        }
        if self.avoided.len() < faults {
            self.avoided.push(hop);
        } else if rate >= 2 * self.direct {
            self.usual = Some(rate);
        } else {
            self.avoided.clear();
            self.relapsed.clear();
            self.usual = Some(self.direct);
        }
    }
}

impl ChunkTiming {
    fn is_slow(&self, now: Instant) -> bool {
        now.since(self.began) >= self.allowed.min(PROMPT)
    }
}

impl Sample {
    fn add(&mut self, now: Instant, timing: &ChunkTiming) {
        let ChunkTiming { began, bytes, .. } = *timing;
        self.busy += now.since(began.max(self.busy_until));
        self.busy_until = now;
        self.bytes += bytes;
        let took = now.since(began);
        self.waited += took;
        if timing.is_slow(now) {
            *self.slow.entry(timing.slowest.clone()).or_default() += took;
        }
    }

    /// The slowest hop, and the sample's rate. `None` unless slow chunks took at least a quarter of the time. Members go round
    /// a slow source for most chunks, and the few with which they try it again then take most of an upload's time.
    fn bottleneck(self) -> Option<(Hop, u64)> {
        if 4 * self.slow.values().sum::<Duration>() < self.waited {
            return None;
        }
        let (hop, _) = self.slow.into_iter().max_by_key(|(_, time)| *time)?;
        Some((hop, self.bytes * 1000 / self.busy.as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULTS: usize = 2;

    /// Uploads for a minute. With n hops avoided, the rate is `rates[n]` MB/s. Returns how many hops are avoided at
    /// the end, and for how many seconds any hop was avoided.
    fn upload(detours: &mut Detours, from_s: u64, rates: [u64; FAULTS + 1]) -> (usize, u64) {
        let mut seconds = 0;
        for second in (from_s..from_s + 60).step_by(2) {
            let (began, hops) = (Instant(Duration::from_secs(second)), detours.avoided.len());
            let timing = ChunkTiming {
                began,
                bytes: 2_000_000 * rates[hops],
                allowed: PROMPT,
                slowest: vec![ServerId(hops as u32)],
                holders: Vec::new(),
            };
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
    fn a_member_that_is_quick_to_receive_and_slow_to_send_relays_again_only_once() {
        let (mut detours, liar, mut now) = (Detours::default(), ServerId(0), Instant::default());
        let mut slow_chunks = 0;
        for _ in 0..60 {
            let (began, relays) = (now, !detours.avoids(now, liar));
            slow_chunks += usize::from(relays);
            now = now + if relays { SAMPLE_TIME } else { PROMPT / 2 };
            detours.note(
                now,
                1,
                ChunkTiming {
                    began,
                    bytes: 1 << 20,
                    allowed: PROMPT,
                    slowest: vec![liar, ServerId(1)],
                    holders: vec![liar],
                },
            );
        }
        assert_eq!(slow_chunks, 2);
    }

    #[test]
    fn a_member_cannot_wait_until_the_links_have_been_blamed() {
        let mut detours = Detours::default();
        upload(&mut detours, 0, [20, 20, 20]);
        assert_eq!(upload(&mut detours, 60, [1, 1, 20]).0, 2);
    }
}
