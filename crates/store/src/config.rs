//! What an operator chooses about a store.

use std::time::Duration;

use keel_proof::Role;

#[derive(Clone, Debug)]
pub struct Config {
    /// Sets how much memory the store uses. Only a primary has a vote log.
    pub role: Role,
    /// The most disk that evictable content may take.
    pub cache_bytes: u64,
    /// Makes every sync take this much longer, to try out a slower disk.
    pub sync_delay: Duration,
}

impl Config {
    pub fn new(role: Role) -> Self {
        Self { role, cache_bytes: 4 << 30, sync_delay: Duration::ZERO }
    }
}
