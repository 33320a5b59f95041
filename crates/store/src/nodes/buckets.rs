//! The [places](super::places) that are in memory. Tags are parts of hashes, so their first bits spread them evenly, and a
//! search looks at one short list.

use super::run::Place;
use super::segment::Tag;

/// The buckets are doubled once they have this many places on average.
const LOAD: usize = 16;

#[derive(Default)]
pub struct Buckets {
    /// In the order of their tags. The places within one are in no order.
    buckets: Vec<Vec<Place>>,
    len: usize,
}

impl Buckets {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn insert(&mut self, place: Place) {
        if self.len >= LOAD * self.buckets.len() {
            self.double();
        }
        let index = self.index_of(place.0.tag);
        let bucket = &mut self.buckets[index];
        if bucket.len() == bucket.capacity() {
            bucket.reserve_exact(4 + bucket.len() / 4);
        }
        bucket.push(place);
        self.len += 1;
    }

    pub fn remove(&mut self, place: Place) {
        let index = self.index_of(place.0.tag);
        if let Some(bucket) = self.buckets.get_mut(index) {
            self.len -= bucket.extract_if(.., |it| *it == place).count();
        }
    }

    pub fn of(&self, tag: Tag) -> impl Iterator<Item = Place> {
        let bucket = self.buckets.get(self.index_of(tag)).into_iter().flatten();
        bucket.filter(move |(label, _)| label.tag == tag).copied()
    }

    pub fn sorted(&self) -> impl Iterator<Item = Place> {
        self.buckets.iter().flat_map(|bucket| {
            let mut places = bucket.clone();
            places.sort_unstable();
            places
        })
    }

    fn index_of(&self, tag: Tag) -> usize {
        ((u128::from(u64::from_be_bytes(tag.0)) * self.buckets.len() as u128) >> 64) as usize
    }

    fn double(&mut self) {
        let empty = vec![Vec::new(); (2 * self.buckets.len()).max(1)];
        let old = std::mem::replace(self, Self { buckets: empty, len: 0 });
        old.buckets.into_iter().flatten().for_each(|place| self.insert(place));
    }
}
