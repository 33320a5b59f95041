//! Where each node of one archive is. The newest places are in memory. Once those outgrow their share of it, they are
//! *spilled*: merged into a sorted [run](super::run) on disk.
//!
//! The runs are scratch files without a name. A start makes them anew from the segments' tables, so nothing here is
//! ever synced, recovered or converted.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::buckets::Buckets;
use super::run::{Place, Run};
use super::segment::{Label, Tag};
use crate::page_cache::PageCache;

/// The memory of a place that has not been spilled.
const PLACE_BYTES: u64 = 32;

/// How many places are added or removed under one hold of the lock, for which readers wait.
const PLACES_AT_ONCE: usize = 128;

/// Each run is over this many times as long as the next. So a lookup reads few runs, and a place is rewritten a few
/// times for each.
const GROWTH: usize = 8;

#[derive(Default)]
pub struct Places {
    lists: RwLock<Lists>,
    spilling: Mutex<()>,
}

#[derive(Default)]
struct Lists {
    recent: Buckets,
    /// The places that are being spilled, or that could not be.
    sealed: Arc<Buckets>,
    /// Longest first.
    runs: Arc<[Arc<Run>]>,
    /// `sealed` and `runs` never change, so a place in them counts only if its segment is here, and it is not damaged.
    segments: BTreeSet<u32>,
    damaged: BTreeSet<Place>,
}

impl Places {
    pub fn add(&self, labels: &[Label], number: u32) {
        for labels in labels.chunks(PLACES_AT_ONCE) {
            let mut lists = self.lists.write();
            lists.segments.insert(number);
            labels.iter().for_each(|label| lists.recent.insert((*label, number)));
        }
    }

    pub fn remove_segment(&self, labels: &[Label], number: u32) {
        self.lists.write().segments.remove(&number);
        for labels in labels.chunks(PLACES_AT_ONCE) {
            let mut lists = self.lists.write();
            labels.iter().for_each(|label| lists.recent.remove((*label, number)));
        }
        self.lists.write().damaged.retain(|(_, of)| *of != number);
    }

    pub fn remove_damaged(&self, place: Place) {
        self.lists.write().damaged.insert(place);
    }

    pub fn clear(&self) {
        let _spilling = self.spilling.lock();
        let _lists = std::mem::take(&mut *self.lists.write());
    }

    /// The places with this tag, and whether those are all. Those in a run that cannot be read are left out.
    pub fn of(&self, tag: Tag, page_cache: &PageCache) -> (Vec<Place>, bool) {
        let mut lists = self.lists.read();
        let (mut places, mut are_all) = (Vec::new(), true);
        for set in [&lists.recent, &lists.sealed] {
            places.extend(set.of(tag));
        }
        if !lists.runs.is_empty() {
            let runs = Arc::clone(&lists.runs);
            drop(lists);
            runs.iter().for_each(|run| are_all &= run.find(tag, page_cache, &mut places).is_ok());
            lists = self.lists.read();
        }
        places.retain(|place| lists.segments.contains(&place.1) && !lists.damaged.contains(place));
        (places, are_all)
    }

    /// For each segment, the bytes of its nodes that have one of these sorted tags. Each run is read once, from end to end.
    /// It may count too few, if some cannot be read.
    pub fn weigh(&self, tags: &[Tag], page_cache: &PageCache) -> BTreeMap<u32, u64> {
        let mut weights = BTreeMap::<u32, u64>::new();
        let mut add = |(label, number): Place| *weights.entry(number).or_default() += u64::from(label.size);
        let runs = {
            let _spilling = self.spilling.lock();
            for tags in tags.chunks(PLACES_AT_ONCE) {
                let lists = self.lists.read();
                tags.iter()
                    .flat_map(|tag| lists.recent.of(*tag).chain(lists.sealed.of(*tag)))
                    .for_each(&mut add);
            }
            Arc::clone(&self.lists.read().runs)
        };
        for run in runs.iter() {
            let mut tags = tags.iter().peekable();
            for place in Arc::clone(run).all(page_cache).flatten() {
                while tags.next_if(|tag| **tag < place.0.tag).is_some() {}
                if tags.peek() == Some(&&place.0.tag) {
                    add(place);
                }
            }
        }
        weights
    }

    /// The memory that a spill would free.
    pub fn unspilled_bytes(&self) -> u64 {
        let lists = self.lists.read();
        (lists.recent.len() + lists.sealed.len()) as u64 * PLACE_BYTES
    }

    pub fn memory_bytes(&self) -> u64 {
        let runs: u64 = self.lists.read().runs.iter().map(|run| run.memory_bytes()).sum();
        runs + self.unspilled_bytes()
    }

    /// Moves places from memory to a run in this folder. If that fails, they stay where they were.
    pub fn spill(&self, folder: &Path, page_cache: &PageCache) -> io::Result<()> {
        let _spilling = self.spilling.lock();
        let (sealed, mut runs, segments) = {
            let lists = &mut *self.lists.write();
            if lists.sealed.len() == 0 {
                lists.sealed = std::mem::take(&mut lists.recent).into();
            }
            (Arc::clone(&lists.sealed), lists.runs.to_vec(), lists.segments.clone())
        };
        let (mut count, failure) = (sealed.len(), Cell::new(None));
        let mut merged: Box<dyn Iterator<Item = Place>> = Box::new(sealed.sorted());
        while let Some(run) = runs.pop_if(|run| run.len() <= GROWTH * count) {
            count += run.len();
            let read =
                run.all(page_cache).map_while(|place| place.map_err(|why| failure.set(Some(why))).ok());
            merged = Box::new(merge(merged, read));
        }
        runs.push(Run::write(folder, merged.filter(|(_, number)| segments.contains(number)))?.into());
        failure.take().map_or(Ok(()), Err)?;
        let mut lists = self.lists.write();
        lists.sealed = Arc::default();
        // Closing the old runs deletes them, which is too slow to do under the lock.
        let _old = std::mem::replace(&mut lists.runs, runs.into());
        drop(lists);
        Ok(())
    }
}

fn merge(a: impl Iterator<Item = Place>, b: impl Iterator<Item = Place>) -> impl Iterator<Item = Place> {
    let (mut a, mut b) = (a.peekable(), b.peekable());
    std::iter::from_fn(move || {
        a.next_if(|ours| b.peek().is_none_or(|theirs| ours <= theirs)).or_else(|| b.next())
    })
}

#[cfg(test)]
mod tests {
    use keel_proof::Hash;

    use super::*;

    /// Tag 0 has so many places that they fill several blocks of a run.
    fn tag(nth: u32) -> Tag {
        Tag::of(&Hash::of("", &if nth.is_multiple_of(9) { 0 } else { nth % 1500 }))
    }

    #[test]
    fn every_place_is_found_whatever_was_spilled_removed_or_could_not_be_written() {
        let folder = tempfile::tempdir().unwrap();
        let (places, page_cache) = (Places::default(), PageCache::under(folder.path()));
        let labels = |number: u32| {
            Vec::from_iter((0..100).map(|nth| Label { tag: tag(number * 77 + nth), offset: nth, size: 1 }))
        };
        let mut model = BTreeSet::new();
        for number in 0..120 {
            places.add(&labels(number), number);
            model.extend(labels(number).into_iter().map(|label| (label, number)));
            match number % 5 {
                0 => assert!(places.spill(&folder.path().join("absent"), &page_cache).is_err()),
                1 => {}
                _ => places.spill(folder.path(), &page_cache).unwrap(),
            }
            if number % 7 == 3 {
                places.remove_segment(&labels(number / 2), number / 2);
                model.retain(|(_, of)| *of != number / 2);
                places.remove_damaged(model.pop_last().unwrap());
            }
            let tags = BTreeSet::from_iter((0..4500).map(tag));
            let mut found = Vec::from_iter(tags.into_iter().flat_map(|tag| places.of(tag, &page_cache).0));
            found.sort_unstable();
            assert!(found.iter().eq(&model), "after segment {number}");
            let live = Vec::from_iter(BTreeSet::from_iter((0..700).map(tag)));
            let is_live = |label: &&Label| live.binary_search(&label.tag).is_ok();
            if number % 7 != 3 {
                let expected = labels(number).iter().filter(is_live).count() as u64;
                assert_eq!(places.weigh(&live, &page_cache).remove(&number).unwrap_or(0), expected);
            }
        }
        assert!(places.memory_bytes() < model.len() as u64 && places.lists.read().runs.len() <= 3);
    }
}
