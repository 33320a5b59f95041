//! `server.toml`: what one server's operator may choose. Every key is optional.

use std::num::NonZero;
use std::time::Duration;

use keel_proof::Role;
use serde::{Deserialize, Serialize};

const GIB: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// `host:port` to listen on, where that is not the address at which others reach this server.
    pub listen: Option<String>,
    /// Each signature takes this much longer, as it would in a hardware module.
    pub sign_ms: u64,
    /// Each disk sync takes this much longer.
    pub sync_ms: u64,
    /// Disk for cached content.
    pub cache_bytes: u64,
    /// Sizes the queues and the caches in memory.
    pub memory_bytes: u64,
    /// Threads for the network and for checking signatures. 0 chooses by role and by the machine.
    pub threads: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { listen: None, sign_ms: 0, sync_ms: 0, cache_bytes: 10 * GIB, memory_bytes: GIB, threads: 0 }
    }
}

impl Config {
    pub(crate) fn sign_time(&self) -> Duration {
        Duration::from_millis(self.sign_ms)
    }

    pub(crate) fn sync_time(&self) -> Duration {
        Duration::from_millis(self.sync_ms)
    }

    /// Few, since each idle thread that is woken to look for work costs as much as a small message.
    pub(crate) fn network_threads(&self, role: Role) -> usize {
        let wanted = match (self.threads, role) {
            (0, Role::Primary) => 4,
            (0, Role::Secondary) => 2,
            (chosen, _) => return chosen,
        };
        std::thread::available_parallelism().map_or(1, NonZero::get).min(wanted)
    }

    /// For the messages that wait for one part, from servers or from clients.
    pub(crate) fn queue_bytes(&self) -> usize {
        usize::try_from(self.memory_bytes / 16).unwrap_or(usize::MAX)
    }
}
