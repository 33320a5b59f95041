//! How much content was saved (goodput), and how often that content was sent (copies).

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::measured::Measured;
use crate::clock::seconds;
use crate::formats::history::{Operation, Phase};
use crate::formats::run_info::RunInfo;

const PERIOD_S: i64 = 5;

#[derive(Serialize)]
pub(super) struct Goodput {
    #[serde(flatten)]
    pub whole: Rate,
    /// The rate in each period of 5 s, by the second at which the period begins.
    pub each_5_s: BTreeMap<i64, Rate>,
    /// The rate of each stream, over the part of the window in which the stream runs.
    pub by_stream: BTreeMap<u32, Rate>,
    /// The rate from the preload's first save to its last.
    pub preload: Option<Rate>,
}

/// The rate of the saves that were answered within a span of time.
#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Rate {
    pub saves_per_s: f64,
    pub bytes_per_s: f64,
}

#[derive(Serialize)]
pub(super) struct Copies {
    /// The least possible number of copies, which is 3f+1.
    pub least: usize,
    #[serde(flatten)]
    pub whole: Sent,
    pub each_5_s: BTreeMap<i64, Sent>,
}

/// The bytes of content that were sent in a span of time, divided by the bytes of the saves that were due in it.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Sent {
    pub all: f64,
    pub by_clients: f64,
    pub by_servers: f64,
}

impl Goodput {
    pub fn of(measured: &Measured, info: &RunInfo) -> Self {
        let answered = measured.history.operations().filter(|each| is_save(each) && each.outcome.is_answer());
        let (preloaded, saves): (Vec<_>, Vec<_>) = answered.partition(|each| each.phase == Phase::Preload);
        let over = |span| Rate::of(saves.iter().copied(), span);
        let traffic = (0..).zip(info.workload.iter().flat_map(|workload| &workload.traffic));
        let by_stream = traffic.filter_map(|(index, stream)| {
            let from_s = stream.from_s.unwrap_or_default().max(measured.from_s);
            let until_s = stream.until_s.unwrap_or(f64::MAX).min(measured.until_s);
            let own = saves.iter().copied().filter(|save| save.stream == Some(index));
            (own.clone().next().is_some() && from_s < until_s)
                .then(|| (index, Rate::of(own, from_s..until_s)))
        });
        let first = preloaded.iter().map(|save| save.due_us).min();
        let last = preloaded.iter().map(|save| save.end_us).max();
        Self {
            whole: over(measured.from_s..measured.until_s),
            each_5_s: periods(measured).map(|(start, span)| (start, over(span))).collect(),
            by_stream: by_stream.collect(),
            preload: first
                .zip(last)
                .map(|(first, last)| Rate::of(preloaded, seconds(first)..seconds(last + 1))),
        }
    }
}

impl Rate {
    fn of<'a>(saves: impl IntoIterator<Item = &'a Operation>, span: Range<f64>) -> Self {
        let within = saves.into_iter().filter(|save| span.contains(&seconds(save.end_us)));
        let (count, bytes) =
            within.fold((0u64, 0), |(count, bytes), save| (count + 1, bytes + save.size.unwrap_or_default()));
        let span_s = span.end - span.start;
        Self { saves_per_s: count as f64 / span_s, bytes_per_s: bytes as f64 / span_s }
    }
}

impl Copies {
    /// `None` if nothing was saved, or for a history with no `run.json`.
    pub fn of(measured: &Measured, info: &RunInfo) -> Option<Self> {
        let workload = info.workload.as_ref().filter(|_| !info.content_sent.is_empty())?;
        let mut due = BTreeMap::<i64, u64>::new();
        for save in measured.history.operations().filter(|each| each.phase == Phase::Run && is_save(each)) {
            *due.entry(seconds(save.due_us).floor() as i64).or_default() += save.size.unwrap_or_default();
        }
        // Content is counted by the whole second.
        let over = |span: Range<f64>| {
            let span = span.start.floor() as i64..span.end.ceil() as i64;
            let saved = due.range(span.clone()).map(|(_, bytes)| bytes).sum::<u64>() as f64;
            let sent = info.content_sent.iter().filter(|sent| span.contains(&sent.second));
            let by_clients = sent.clone().map(|sent| sent.by_clients).sum::<u64>() as f64 / saved;
            let by_servers = sent.map(|sent| sent.by_servers).sum::<u64>() as f64 / saved;
            (saved > 0.0).then_some(Sent { all: by_clients + by_servers, by_clients, by_servers })
        };
        // Retries go on after the run's end, and belong to its saves.
        let until_s = if measured.until_s < workload.duration_s { measured.until_s } else { f64::MAX };
        Some(Self {
            least: 3 * workload.faults_tolerated + 1,
            whole: over(measured.from_s..until_s)?,
            each_5_s: periods(measured).filter_map(|(start, span)| Some((start, over(span)?))).collect(),
        })
    }
}

fn is_save(operation: &Operation) -> bool {
    operation.op.is_update() && operation.size.is_some()
}

/// Each period's first second, and the part of the period that is in the window.
fn periods(measured: &Measured) -> impl Iterator<Item = (i64, Range<f64>)> {
    let (from_s, until_s) = (measured.from_s, measured.until_s);
    let starts = (from_s as i64 / PERIOD_S * PERIOD_S..until_s.ceil() as i64).step_by(PERIOD_S as usize);
    starts.map(move |start| (start, from_s.max(start as f64)..until_s.min((start + PERIOD_S) as f64)))
}
