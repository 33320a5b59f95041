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
    /// The `host:port` to listen on, if that differs from the address at which others reach this server.
    pub listen: Option<String>,
    /// The `host:port` for /metrics and /health. Those pages need no login, so keep the address inside the site.
    pub metrics: Option<String>,
    /// A delay added to each signature, to imitate a hardware security module.
    pub sign_ms: u64,
    /// A delay added to each disk sync, to imitate a slower disk.
    pub sync_ms: u64,
    /// The disk space for cached content.
    pub cache_bytes: u64,
    /// A secondary's memory limit, which should be at least 100 MB. On a primary it only sizes the queues and
    /// caches. 0 means 1 GiB.
    pub memory_bytes: u64,
    /// The threads for the network and for checking signatures. With 0, the number depends on the role and the
    /// cores.
    pub threads: usize,
    /// How long uploaded content is kept if no save names it. An upload must finish, or be resumed, within this
    /// time. At least 10.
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

    /// The default is few threads, since waking an idle thread costs as much as handling a small message. Two
    /// network threads and the rest of a busy primary fill four cores.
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
            memory: Some("/dev/shm".into()),
            ..keel_store::Config::new(role)
        }
    }
}
