//! Waits: for all operations together, and for the worst home and site; over the run, and over time.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde::Serialize;

use super::measured::{Floor, Measured, is_small, wait_ms};
use super::percentiles::Percentiles;
use crate::clock::seconds;
use crate::formats::history::{NameId, Op, Operation};

/// A home or a site with fewer operations than this has no meaningful p99.
const ENOUGH: usize = 500;

#[derive(Serialize)]
pub(super) struct Waits {
    pub small_save_wait: Option<Figure>,
    /// The wait less `path`.
    pub small_save_excess: Option<Figure>,
    pub large_save_wait: Option<Figure>,
    /// The plain reads, like the fresh reads, are those of at most 64 KiB.
    pub plain_read_wait: Option<Figure>,
    pub plain_read_wait_with_member: Option<Figure>,
    /// The wait less a round trip to the nearest member.
    pub plain_read_excess_without_member: Option<Figure>,
    pub fresh_read_wait: Option<Figure>,
    /// The wait less `limit`.
    pub fresh_read_excess: Option<Figure>,
    pub large_read_wait: Option<Figure>,
    pub streams: Vec<Stream>,
}

#[derive(Serialize)]
pub(super) struct Stream {
    pub stream: u32,
    pub op: Op,
    pub wait: Option<Figure>,
    pub small_save_excess: Option<Figure>,
}

#[derive(Serialize)]
pub(super) struct Figure {
    #[serde(flatten)]
    pub whole: Summary,
    pub by_home: BTreeMap<String, Percentiles>,
    pub by_site: BTreeMap<String, Percentiles>,
    /// The figures of each period of 5 s, by the second at which the period begins.
    pub each_5_s: BTreeMap<i64, Summary>,
    #[serde(skip)]
    pub each_second: BTreeMap<i64, Percentiles>,
}

#[derive(Serialize)]
pub(super) struct Summary {
    pub all: Percentiles,
    pub worst_home: Option<Worst>,
    pub worst_site: Option<Worst>,
}

/// The home or the site with the highest p99.
#[derive(Serialize)]
pub(super) struct Worst {
    pub name: String,
    #[serde(flatten)]
    pub percentiles: Percentiles,
}

#[derive(Clone, Copy)]
struct Sample {
    ms: f64,
    home: NameId,
    site: NameId,
    second: i64,
}

impl Waits {
    pub fn of(measured: &Measured) -> Self {
        let small_save = |each: &Operation| each.op.is_update() && is_small(each);
        let plain = |each: &Operation| !each.op.is_update() && each.op != Op::FreshRead && is_small(each);
        let fresh = |each: &Operation| each.op == Op::FreshRead && is_small(each);
        let (nothing, path) = (|_| Some(0.0), |floor: Floor| Some(floor.path_ms));
        let streams: BTreeSet<_> =
            measured.operations.iter().filter_map(|each| Some((each.stream?, each.op))).collect();
        let stream = |(stream, op)| {
            let within = |each: &Operation| each.stream == Some(stream) && each.op == op;
            let small_save_excess = Figure::of(measured, |each| within(each) && small_save(each), path);
            Stream { stream, op, wait: Figure::of(measured, within, nothing), small_save_excess }
        };
        Self {
            small_save_wait: Figure::of(measured, small_save, nothing),
            small_save_excess: Figure::of(measured, small_save, path),
            large_save_wait: Figure::of(measured, |each| each.op.is_update() && !is_small(each), nothing),
            plain_read_wait: Figure::of(measured, plain, nothing),
            plain_read_wait_with_member: Figure::of(measured, plain, |floor| {
                floor.nearest_member_ms.is_none().then_some(0.0)
            }),
            plain_read_excess_without_member: Figure::of(measured, plain, |floor| floor.nearest_member_ms),
            fresh_read_wait: Figure::of(measured, fresh, nothing),
            fresh_read_excess: Figure::of(measured, fresh, |floor| Some(floor.limit_ms)),
            large_read_wait: Figure::of(measured, |each| !each.op.is_update() && !is_small(each), nothing),
            streams: streams.into_par_iter().map(stream).collect(),
        }
    }
}

impl Figure {
    /// `less` is what to take off each wait, or `None` to leave the operation out.
    fn of(
        measured: &Measured,
        counts: impl Fn(&Operation) -> bool + Sync,
        less: impl Fn(Floor) -> Option<f64> + Sync,
    ) -> Option<Self> {
        let sample = |each: &&Operation| {
            let ms = wait_ms(each) - less(measured.floor(each))?;
            Some(Sample { ms, home: each.home, site: each.site, second: seconds(each.due_us).floor() as i64 })
        };
        let mut samples: Vec<_> =
            measured.operations.par_iter().filter(|each| counts(each)).filter_map(sample).collect();
        samples.par_sort_unstable_by(|a, b| a.ms.total_cmp(&b.ms));
        let (by_home, by_site) = by_place(measured, &samples);
        let period = |(start, samples): (i64, Vec<Sample>)| {
            let (by_home, by_site) = by_place(measured, &samples);
            Some((start, Summary::of(&samples, &by_home, &by_site)?))
        };
        let second = |(second, samples): (i64, Vec<Sample>)| Some((second, percentiles(&samples)?));
        Some(Self {
            whole: Summary::of(&samples, &by_home, &by_site)?,
            each_5_s: grouped(&samples, |each| each.second.div_euclid(5) * 5)
                .into_par_iter()
                .filter_map(period)
                .collect(),
            each_second: grouped(&samples, |each| each.second).into_iter().filter_map(second).collect(),
            by_home,
            by_site,
        })
    }
}

type ByPlace = BTreeMap<String, Percentiles>;

impl Summary {
    fn of(samples: &[Sample], by_home: &ByPlace, by_site: &ByPlace) -> Option<Self> {
        let worst = |places: &ByPlace| {
            let enough = places.iter().filter(|(_, place)| place.count >= ENOUGH);
            let (name, percentiles) = enough.max_by(|a, b| a.1.p99.total_cmp(&b.1.p99))?;
            Some(Worst { name: name.clone(), percentiles: *percentiles })
        };
        Some(Self { all: percentiles(samples)?, worst_home: worst(by_home), worst_site: worst(by_site) })
    }

    /// The higher p99 of the worst home and the worst site. If none has enough operations, the p99 of all
    /// operations.
    pub fn worst_p99(&self) -> f64 {
        self.worst_home
            .iter()
            .chain(&self.worst_site)
            .map(|worst| worst.percentiles.p99)
            .reduce(f64::max)
            .unwrap_or(self.all.p99)
    }
}

fn by_place(measured: &Measured, samples: &[Sample]) -> (ByPlace, ByPlace) {
    let by = |place: fn(&Sample) -> NameId| {
        let named = |(id, samples): (NameId, Vec<Sample>)| {
            Some((measured.history.name(id).to_owned(), percentiles(&samples)?))
        };
        grouped(samples, place).into_iter().filter_map(named).collect()
    };
    rayon::join(|| by(|sample| sample.home), || by(|sample| sample.site))
}

fn grouped<K: Ord>(samples: &[Sample], key: impl Fn(&Sample) -> K) -> BTreeMap<K, Vec<Sample>> {
    let mut groups: BTreeMap<K, Vec<Sample>> = BTreeMap::new();
    samples.iter().for_each(|sample| groups.entry(key(sample)).or_default().push(*sample));
    groups
}

fn percentiles(samples: &[Sample]) -> Option<Percentiles> {
    Percentiles::of(samples.iter().map(|sample| sample.ms))
}
