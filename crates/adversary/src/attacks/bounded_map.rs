//! What an attack remembers is bounded, so that the attack does not exhaust its own server's memory.

use std::collections::BTreeMap;
use std::mem;

const GENERATION_SIZE: usize = 4096;

/// A map that forgets old entries. It has two generations, and drops the older generation when the newer is full.
pub(super) struct BoundedMap<K, V> {
    newer: BTreeMap<K, V>,
    older: BTreeMap<K, V>,
}

impl<K, V> Default for BoundedMap<K, V> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<K: Ord, V> BoundedMap<K, V> {
    pub fn keep(&mut self, key: K, value: V) {
        if self.newer.len() == GENERATION_SIZE {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(key, value);
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    pub fn take(&mut self, key: &K) -> Option<V> {
        self.newer.remove(key).or_else(|| self.older.remove(key))
    }
}
