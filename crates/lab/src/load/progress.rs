//! Prints a line of progress every few seconds. The figures are rough, and the report has the exact ones.

use std::time::{Duration, Instant};

use anstream::eprintln;

use crate::clock::seconds;
use crate::formats::history::{Phase, Record};

const GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Progress {
    since: Option<Instant>,
    phase: Phase,
    now_us: i64,
    /// The waits of the updates that were answered, in microseconds. `reads` has those of the reads.
    updates: Vec<i64>,
    reads: Vec<i64>,
    unanswered: u64,
    error: Option<String>,
}

impl Progress {
    pub fn count(&mut self, record: &Record) {
        self.since.get_or_insert_with(Instant::now);
        (self.phase, self.now_us) = (record.phase, record.end_us);
        if !record.outcome.is_answer() {
            self.unanswered += 1;
            self.error = self.error.take().or_else(|| record.error.clone());
        } else if record.op.is_update() {
            self.updates.push(record.end_us - record.due_us);
        } else if record.stream.is_some() || record.phase == Phase::Audit {
            self.reads.push(record.end_us - record.due_us);
        }
    }

    /// Moves the counts of `other` into this.
    pub fn absorb(&mut self, other: &mut Self) {
        let Some(since) = other.since.take() else { return };
        self.since.get_or_insert(since);
        (self.phase, self.now_us) = (other.phase, other.now_us);
        self.updates.append(&mut other.updates);
        self.reads.append(&mut other.reads);
        self.unanswered += std::mem::take(&mut other.unanswered);
        self.error = self.error.take().or(other.error.take());
    }

    pub fn tell_if_due(&mut self) {
        let Some(took) = self.since.map(|since| since.elapsed()).filter(|took| *took >= GAP) else { return };
        let Self { phase, now_us, updates, reads, unanswered, error, .. } = std::mem::take(self);
        let mut parts: Vec<String> = [("updates", updates), ("reads", reads)]
            .into_iter()
            .filter(|(_, waits)| !waits.is_empty())
            .map(|(name, waits)| summary(name, waits, took))
            .collect();
        if unanswered > 0 {
            parts.push(format!("{unanswered} unanswered ({})", error.as_deref().unwrap_or("cut short")));
        }
        let when = match phase {
            Phase::Preload | Phase::Audit => phase.to_string(),
            Phase::Warmup | Phase::Run => format!("{:.0} s", seconds(now_us)),
        };
        eprintln!("{when:>8}: {}", parts.join("; "));
    }
}

fn summary(name: &str, mut waits: Vec<i64>, took: Duration) -> String {
    let count = waits.len();
    let mut ms = |percent: usize| *waits.select_nth_unstable(count * percent / 100).1 as f64 / 1e3;
    format!("{:.0} {name}/s, p50 {:.1} ms, p99 {:.1} ms", count as f64 / took.as_secs_f64(), ms(50), ms(99))
}
