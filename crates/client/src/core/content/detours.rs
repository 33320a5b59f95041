//! Routing uploads around members that relay chunks slowly, but never slowly enough to time out.
//!
//! A slow member looks the same as a slow link, and some hop is always the slowest. So each detour is an
//! experiment.
//!
//! - While chunks are slow, the members at both ends of the slowest hop stop relaying. That is repeated up to f
//!   times, since one slow hop may hide another.
//! - If f detours have not doubled the rate, the links themselves are slow. The upload returns to the cheapest
//!   plan, and tries detours again only if its rate halves.
//! - Once chunks are prompt, an end that keeps up while the other does not relays again, since it may be the nearest
//!   member. If chunks are then slow, it stops again.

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
    pub slowest: Hop,
    /// The members of that quorum.
    pub holders: Vec<ServerId>,
}

/// The detours that a client takes in one ring. Rates are in bytes a second.
#[derive(Default)]
pub(crate) struct Detours {
    avoided: Vec<Hop>,
    /// The ends of those hops that relay again. `None` until that has been tried.
    cleared: Option<Vec<ServerId>>,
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
    /// The bytes of slow chunks, by the hop at which each chunk waited longest.
    slow: BTreeMap<Hop, u64>,
}

impl Detours {
    pub fn avoids(&self, now: Instant, server: ServerId) -> bool {
        now < self.judged + MEMORY
            && self.avoided.iter().flatten().any(|end| *end == server)
            && !self.cleared.iter().flatten().any(|end| *end == server)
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
        if self.cleared.is_none() && self.sample.slow.is_empty() {
            let keeps_up = |end: &ServerId| timing.holders.contains(end);
            let explained = self.avoided.iter().filter(|hop| !hop.iter().all(keeps_up));
            self.cleared = Some(explained.flatten().copied().filter(keeps_up).collect());
        }
        if self.sample.busy < SAMPLE_TIME {
            return;
        }
        match (std::mem::take(&mut self.sample).bottleneck(), &mut self.cleared) {
            (Some(_), Some(cleared)) if !cleared.is_empty() => cleared.clear(),
            (Some((hop, rate)), _) if self.usual.is_none_or(|usual| rate < usual / 2) => {
                self.judge(hop, rate, faults)
            }
            _ => return,
        }
        self.judged = now;
    }

    fn judge(&mut self, hop: Hop, rate: u64, faults: usize) {
        self.cleared = None;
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
    fn add(&mut self, now: Instant, timing: &ChunkTiming) {
        let ChunkTiming { began, bytes, .. } = *timing;
        self.busy += now.since(began.max(self.busy_until));
        self.busy_until = now;
        self.bytes += bytes;
        if now.since(began) >= PROMPT {
            *self.slow.entry(timing.slowest.clone()).or_default() += bytes;
        }
    }

    /// The slowest hop, and the sample's rate. `None` unless at least a quarter of the bytes were slow.
    fn bottleneck(self) -> Option<(Hop, u64)> {
        if 4 * self.slow.values().sum::<u64>() < self.bytes {
            return None;
        }
        let (hop, _) = self.slow.into_iter().max_by_key(|(_, bytes)| *bytes)?;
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
                ChunkTiming { began, bytes: 1 << 20, slowest: vec![liar, ServerId(1)], holders: vec![liar] },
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
