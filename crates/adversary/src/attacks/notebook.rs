//! An attacker's memory. It is bounded, so that the attack does not exhaust its own server.

use std::collections::BTreeMap;
use std::mem;

const PAGE: usize = 4096;

/// A map that forgets old entries. It has two generations, and drops the older generation when the newer is full.
pub(super) struct Notebook<K, V> {
    page: BTreeMap<K, V>,
    last_page: BTreeMap<K, V>,
}

impl<K, V> Default for Notebook<K, V> {
    fn default() -> Self {
        Self { page: BTreeMap::new(), last_page: BTreeMap::new() }
    }
}

impl<K: Ord, V> Notebook<K, V> {
    pub fn keep(&mut self, key: K, value: V) {
        if self.page.len() == PAGE {
            self.last_page = mem::take(&mut self.page);
        }
        self.page.insert(key, value);
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.page.get(key).or_else(|| self.last_page.get(key))
    }

    pub fn take(&mut self, key: &K) -> Option<V> {
        self.page.remove(key).or_else(|| self.last_page.remove(key))
    }
}
