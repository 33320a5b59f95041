//! Whether the work got done: throughput, stalls, and whether the load was carried.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;

use super::measured::{Measured, milliseconds};
use super::percentiles::Percentiles;
use super::waits::{Figure, Waits};
use crate::clock::seconds;
use crate::formats::history::{NameId, Op, Outcome};

const CARRIED_FOR_S: f64 = 30.0;
const CARRIED_EXCESS_MS: f64 = 250.0;
const ERRORS_SHOWN: usize = 8;

#[derive(Default, Serialize)]
pub(super) struct Throughput {
    pub offered: usize,
    pub outcomes: BTreeMap<Outcome, usize>,
    /// Answers that came within the window.
    pub answered_per_s: f64,
    pub bytes_per_s: f64,
}

#[derive(Clone, Default, Serialize)]
pub(super) struct Second {
    pub second: i64,
    pub updates: Flow,
    pub reads: Flow,
}

#[derive(Clone, Default, Serialize)]
pub(super) struct Flow {
    pub due: usize,
    pub answered: usize,
}

#[derive(Serialize)]
pub(super) struct Stall {
    pub ms: f64,
    pub project: String,
    pub from_s: f64,
}

/// Whether the cluster kept up with the load, as `lab/README.md` defines that.
#[derive(Serialize)]
pub(super) struct Carried {
    pub holds: bool,
    pub why_not: Vec<String>,
    /// The number of operations that were left unanswered at a killed site.
    pub excused: usize,
}

pub(super) fn throughput(measured: &Measured) -> BTreeMap<String, Throughput> {
    let mut by_op: BTreeMap<Op, Throughput> = BTreeMap::new();
    for each in &measured.operations {
        let throughput = by_op.entry(each.op).or_default();
        throughput.offered += 1;
        *throughput.outcomes.entry(each.outcome).or_default() += 1;
        if each.outcome.is_answer() && measured.covers(each.end_us) {
            throughput.answered_per_s += 1.0 / measured.span_s();
            throughput.bytes_per_s += each.size.unwrap_or_default() as f64 / measured.span_s();
        }
    }
    by_op.into_iter().map(|(op, throughput)| (op.to_string(), throughput)).collect()
}

pub(super) fn errors(measured: &Measured) -> Vec<(String, usize)> {
    let mut counts: BTreeMap<&String, usize> = BTreeMap::new();
    for error in measured.operations.iter().filter_map(|each| each.details().error.as_ref()) {
        *counts.entry(error).or_default() += 1;
    }
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|(_, count)| Reverse(*count));
    counts.into_iter().take(ERRORS_SHOWN).map(|(error, count)| (error.clone(), count)).collect()
}

pub(super) fn seconds_of(measured: &Measured) -> Vec<Second> {
    let first = measured.from_s.floor() as i64;
    let mut all: Vec<_> = (first..measured.until_s.ceil() as i64)
        .map(|second| Second { second, ..Second::default() })
        .collect();
    for each in &measured.operations {
        let mut count = |at_us: i64, counter: fn(&mut Flow) -> &mut usize| {
            if let Some(second) =
                usize::try_from(at_us.div_euclid(1_000_000) - first).ok().and_then(|at| all.get_mut(at))
            {
                *counter(if each.op.is_update() { &mut second.updates } else { &mut second.reads }) += 1;
            }
        };
        count(each.due_us, |flow| &mut flow.due);
        if each.outcome.is_answer() {
            count(each.end_us, |flow| &mut flow.answered);
        }
    }
    all
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Due,
    Answered,
    GivenUp,
}

/// The longest time in which any one project had an update waiting and none was answered.
pub(super) fn stall(measured: &Measured) -> Option<Stall> {
    let mut changes: Vec<(NameId, i64, Change)> = Vec::new();
    for update in measured.operations.iter().filter(|each| each.op.is_update()) {
        let end = if update.outcome.is_answer() { Change::Answered } else { Change::GivenUp };
        changes.extend([
            (update.project, update.due_us, Change::Due),
            (update.project, update.end_us.max(update.due_us), end),
        ]);
    }
    changes.sort_unstable();
    let (mut waiting, mut since, mut longest) = (0, 0, None);
    for (project, at, change) in changes {
        if waiting > 0 {
            longest = longest.max(Some((at - since, since, project)));
        }
        if waiting == 0 || change == Change::Answered {
            since = at;
        }
        waiting += if change == Change::Due { 1 } else { -1 };
    }
    longest.map(|(us, since, project)| Stall {
        ms: milliseconds(us),
        project: measured.history.name(project).into(),
        from_s: seconds(since),
    })
}

pub(super) fn carried(measured: &Measured, waits: &Waits, allowance_ms: f64) -> Carried {
    let mut why_not = Vec::new();
    if measured.span_s() < CARRIED_FOR_S {
        why_not.push(format!("it was measured for under {CARRIED_FOR_S} s"));
    }
    match measured.operations.iter().filter(|each| !each.outcome.is_answer()).count() {
        0 if measured.operations.is_empty() => why_not.push("there were no operations".into()),
        0 => {}
        count => why_not.push(format!("{count} operations got no answer")),
    }
    if let Some(p99) = waits.small_save_excess.as_ref().map(|figure| figure.whole.all.p99)
        && p99 > CARRIED_EXCESS_MS + allowance_ms
    {
        why_not.push(format!(
            "the p99 excess of small saves is over {:.0} ms",
            CARRIED_EXCESS_MS + allowance_ms
        ));
    }
    for (name, figure) in [
        ("saves", &waits.small_save_excess),
        ("reads", &waits.plain_read_wait),
        ("fresh reads", &waits.fresh_read_excess),
    ] {
        why_not.extend(
            figure.as_ref().and_then(growth).map(|ms| format!("the waits of {name} grew by {ms:.0} ms")),
        );
    }
    Carried { holds: why_not.is_empty(), why_not, excused: measured.excused }
}

/// By how much the median wait grew, if it rose from each third of the run to the next. A growing queue does that,
/// whereas a fault raises the median only once.
fn growth(figure: &Figure) -> Option<f64> {
    const NOISE_MS: f64 = 10.0;
    let medians: Vec<f64> = figure.each_second.values().map(|second| second.p50).collect();
    let third = |index: usize| {
        Percentiles::of(medians[medians.len() * index / 3..medians.len() * (index + 1) / 3].iter().copied())
    };
    let (first, middle, last) = (third(0)?.p50, third(1)?.p50, third(2)?.p50);
    (middle > first + NOISE_MS && last > middle + NOISE_MS).then_some(last - first)
}
