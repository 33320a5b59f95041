//! `server.toml`: what one server's operator may choose. Every key is optional.

use std::io;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use encoding_rs::UTF_8;
use keel_chunks::Periods;
use keel_net::{Address, Listener};
use keel_proof::{Role, Server};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::memory::Shares;

const GIB: u64 = 1 << 30;

/// A size below this was meant in MB or GB.
const LEAST_BYTES: u64 = 100_000;

/// A source that is slower than this would be taken for silent.
const LEAST_REFILL_RATE: u64 = 2_000_000;

const LEAST_SECONDARY_MEMORY: u64 = 100_000_000;

const LEAST_PRIMARY_MEMORY: u64 = 128 << 20;

const LEAST_UPLOAD_MINUTES: u64 = 10;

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
    /// The folders in which a primary keeps content, one on each disk. With none, content is kept in `data`, beside the log,
    /// the map and the index.
    pub content_folders: Vec<PathBuf>,
    /// The disk space for cached content.
    #[serde(deserialize_with = "size")]
    pub cache_bytes: u64,
    /// A secondary's memory limit, which should be at least 100 MB. On a primary it only sizes the queues and
    /// caches. 0 means 1 GiB.
    #[serde(deserialize_with = "size")]
    pub memory_bytes: u64,
    /// The most threads that help a busy server's loop with signatures. With 0, the number depends on the cores.
    pub threads: usize,
    /// How long uploaded content is kept if no save names it. An upload must finish, or be resumed, within this
    /// time. At least 10.
    pub upload_minutes: u64,
    /// How fast a primary reads back what it stores, to find damage.
    #[serde(deserialize_with = "rate")]
    pub scrub_bytes_per_second: NonZero<u64>,
    /// How fast a primary refills its own disk, gives content to those that refill theirs, and reads back a ring that a
    /// member has left. Each has this much.
    #[serde(deserialize_with = "rate")]
    pub refill_bytes_per_second: NonZero<u64>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: None,
            metrics: None,
            sign_ms: 0,
            sync_ms: 0,
            content_folders: Vec::new(),
            cache_bytes: 10 * GIB,
            memory_bytes: 0,
            threads: 0,
            upload_minutes: Periods::default().lease.as_secs() / 60,
            scrub_bytes_per_second: Periods::default().scrub_bytes_per_second,
            refill_bytes_per_second: Periods::default().refill_bytes_per_second,
        }
    }
}

/// Decodes a file of settings: UTF-8, or UTF-16 with a byte order mark.
pub fn settings_text(file: &[u8]) -> Result<String, String> {
    let (text, _, is_malformed) = UTF_8.decode(file);
    if is_malformed {
        let line = 1 + text.lines().take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER)).count();
        return Err(format!("line {line} is not in UTF-8; save the file in that encoding"));
    }
    Ok(text.into_owned())
}

/// Reads a number of bytes, or a size with its unit, such as "10GB".
fn size<'de, D: Deserializer<'de>, T: TryFrom<u64>>(from: D) -> Result<T, D::Error> {
    bytes_in(toml::Value::deserialize(from)?)
}

/// As [`size`]. But a link's rate is given in bits, so a small `b` could mean either.
fn rate<'de, D: Deserializer<'de>, T: TryFrom<u64>>(from: D) -> Result<T, D::Error> {
    let value = toml::Value::deserialize(from)?;
    if value.as_str().is_some_and(|text| text.trim_end().ends_with('b')) {
        return Err(D::Error::custom(format!("{value} could mean bits; give bytes, as in \"100MB\"")));
    }
    bytes_in(value)
}

fn bytes_in<E: Error, T: TryFrom<u64>>(value: toml::Value) -> Result<T, E> {
    let bytes = match value {
        toml::Value::Integer(bytes) => bytes.try_into().ok(),
        toml::Value::Float(bytes) => (bytes >= 0.0 && bytes.fract() == 0.0).then_some(bytes as u64),
        toml::Value::String(text) => text.trim().parse().ok().map(|size: ByteSize| size.0),
        _ => None,
    };
    let bytes = bytes.ok_or_else(|| E::custom("give a size, such as \"10GB\" or \"64GiB\""))?;
    bytes.try_into().map_err(|_| E::custom("this cannot be 0"))
}

impl Config {
    /// Refuses settings with which a server at this `address` cannot work.
    pub fn check(&self, role: Role, address: &Address) -> Result<(), String> {
        for (key, bytes) in [
            ("cache_bytes", self.cache_bytes),
            ("memory_bytes", self.memory_bytes),
            ("scrub_bytes_per_second", self.scrub_bytes_per_second.get()),
        ] {
            if (1..LEAST_BYTES).contains(&bytes) {
                return Err(format!(
                    "{key} is only {bytes} bytes; give it a unit, as in \"{bytes}MB\" or \"{bytes}GB\""
                ));
            }
        }
        if role == Role::Secondary && (1..LEAST_SECONDARY_MEMORY).contains(&self.memory_bytes) {
            return Err("a secondary needs a memory_bytes of at least \"100MB\"".into());
        }
        if role == Role::Primary && (1..LEAST_PRIMARY_MEMORY).contains(&self.memory_bytes) {
            return Err("a primary needs a memory_bytes of at least \"128MiB\"".into());
        }
        if self.upload_minutes < LEAST_UPLOAD_MINUTES {
            return Err(format!("upload_minutes must be at least {LEAST_UPLOAD_MINUTES}"));
        }
        if self.refill_bytes_per_second.get() < LEAST_REFILL_RATE {
            return Err("refill_bytes_per_second must be at least \"2MB\"".into());
        }
        if role == Role::Secondary && !self.content_folders.is_empty() {
            return Err(
                "only a primary has content_folders; a secondary's cache is in its data folder".into()
            );
        }
        if let Some(folder) = self.content_folders.iter().find(|folder| folder.is_relative()) {
            return Err(format!(
                "content_folders needs whole paths, which begin with /, and {folder:?} is not one"
            ));
        }
        let (own, metrics) = self.addresses(address)?;
        let overlaps = |it: &Address| it.host == own.host || it.host.is_wildcard() || own.host.is_wildcard();
        match metrics {
            Some(it) if it.port == own.port && overlaps(&it) => {
                Err(format!("metrics needs a port of its own, and {} is the server's", own.port))
            }
            _ => Ok(()),
        }
    }

    /// Where a server at this `address` listens, and where it serves its metrics.
    pub fn addresses(&self, address: &Address) -> Result<(Address, Option<Address>), String> {
        let parse = |key: &str, text: &Option<String>| {
            text.as_ref()
                .map(|text| text.parse().map_err(|why| format!("{key} = {text:?} {why}")))
                .transpose()
        };
        Ok((
            parse("listen", &self.listen)?.unwrap_or_else(|| address.clone()),
            parse("metrics", &self.metrics)?,
        ))
    }

    /// Opens the server's own port. Must be called within a tokio runtime.
    pub fn open_port(&self, me: &Server) -> io::Result<Listener> {
        self.listen.as_deref().map_or_else(|| keel_net::listen_as(&me.address), keel_net::listen)
    }

    pub(crate) fn sign_time(&self) -> Duration {
        Duration::from_millis(self.sign_ms)
    }

    pub(crate) fn sync_time(&self) -> Duration {
        Duration::from_millis(self.sync_ms)
    }

    /// These threads start only when the loop is full. One ring cannot keep more than four busy.
    pub(crate) fn helping_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        if self.threads == 0 { cores.div_ceil(2).min(4) } else { self.threads }
    }

    pub(crate) fn memory(&self, role: Role) -> Shares {
        Shares::of(if self.memory_bytes == 0 { GIB } else { self.memory_bytes }, role)
    }

    pub(crate) fn periods(&self) -> Periods {
        Periods {
            lease: Duration::from_secs(self.upload_minutes.max(LEAST_UPLOAD_MINUTES).saturating_mul(60)),
            scrub_bytes_per_second: self.scrub_bytes_per_second,
            refill_bytes_per_second: self.refill_bytes_per_second,
            pass_bytes: self.memory(Role::Primary).passes,
            ..Periods::default()
        }
    }

    pub(crate) fn store(&self, role: Role) -> keel_store::Config {
        keel_store::Config {
            content_folders: self.content_folders.clone(),
            cache_bytes: self.cache_bytes,
            node_cache_bytes: self.cache_bytes.max(GIB),
            memory_bytes: self.memory(role).store,
            sync_delay: self.sync_time(),
            memory: Some("/dev/shm".into()),
            ..keel_store::Config::new(role)
        }
    }
}
