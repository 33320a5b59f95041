//! `server.toml`: what one server's operator may choose. Every key is optional.

use std::num::NonZero;
use std::time::Duration;

use keel_chunks::Periods;
use keel_proof::Role;
use serde::{Deserialize, Serialize};

use crate::memory::Shares;

const GIB: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// `host:port` to listen on, where that is not the address at which others reach this server.
    pub listen: Option<String>,
    /// `host:port` for /metrics and /health. They need no login, so keep it inside the site.
    pub metrics: Option<String>,
    /// Each signature takes this much longer, as it would in a hardware module.
    pub sign_ms: u64,
    /// Each disk sync takes this much longer.
    pub sync_ms: u64,
    /// Disk for cached content.
    pub cache_bytes: u64,
    /// A secondary's limit, from 100 MB up. On a primary it only sizes the queues and caches. 0 is 1 GiB.
    pub memory_bytes: u64,
    /// Threads for the network and for checking signatures. 0 chooses by role and by the machine.
    pub threads: usize,
    /// How long uploaded content is kept if it is not saved. An upload may take, or be resumed within,
    /// this long. At least 10.
    pub upload_minutes: u64,
    /// How fast a primary reads back what it stores, to find damage.
    pub scrub_bytes_per_second: NonZero<u64>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: None,
            metrics: None,
            sign_ms: 0,
            sync_ms: 0,
            cache_bytes: 10 * GIB,
            memory_bytes: 0,
            threads: 0,
            upload_minutes: Periods::default().lease.as_secs() / 60,
            scrub_bytes_per_second: Periods::default().scrub_bytes_per_second,
        }
    }
}

impl Config {
    pub(crate) fn sign_time(&self) -> Duration {
        Duration::from_millis(self.sign_ms)
    }

    pub(crate) fn sync_time(&self) -> Duration {
        Duration::from_millis(self.sync_ms)
    }

    /// Few, since each idle thread that is woken to look for work costs as much as a small message. Two of them
    /// and the rest of a busy primary fill four cores.
    pub(crate) fn network_threads(&self, role: Role) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        match (self.threads, role) {
            (0, Role::Primary) if cores >= 8 => 3,
            (0, Role::Primary) => cores.min(2),
            (0, Role::Secondary) => 1,
            (chosen, _) => chosen,
        }
    }

    pub(crate) fn memory(&self, role: Role) -> Shares {
        Shares::of(if self.memory_bytes == 0 { GIB } else { self.memory_bytes }, role)
    }

    pub(crate) fn periods(&self) -> Periods {
        Periods {
            lease: Duration::from_secs(self.upload_minutes.max(10).saturating_mul(60)),
            scrub_bytes_per_second: self.scrub_bytes_per_second,
            ..Periods::default()
        }
    }

    pub(crate) fn store(&self, role: Role) -> keel_store::Config {
        keel_store::Config {
            cache_bytes: self.cache_bytes,
            memory_bytes: self.memory(role).store,
            sync_delay: self.sync_time(),
            ..keel_store::Config::new(role)
        }
    }
}
