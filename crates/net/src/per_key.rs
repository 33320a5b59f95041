//! One shared value for each key that is in use, such as a lock for each account.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;

/// Values that nobody holds are dropped whenever the map would have to grow.
pub(crate) struct PerKey<Key, Value>(Mutex<HashMap<Key, Arc<Value>>>);

impl<Key, Value> Default for PerKey<Key, Value> {
    fn default() -> Self {
        Self(Mutex::new(HashMap::with_capacity(256)))
    }
}

impl<Key: Eq + Hash, Value> PerKey<Key, Value> {
    pub fn get(&self, key: Key, make: impl FnOnce() -> Value) -> Arc<Value> {
        let mut values = self.0.lock();
        if values.len() == values.capacity() {
            values.retain(|_, value| Arc::strong_count(value) > 1);
            // Make room for as many values again, so that sweeps stay rare.
            let held = values.len();
            values.reserve(held);
        }
        Arc::clone(values.entry(key).or_insert_with(|| Arc::new(make())))
    }
}
