//! Reading TOML so that every error names the file, the key and the reason.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;

/// A key of a TOML file, and why its value is invalid.
#[derive(Debug)]
pub(super) struct InvalidKey {
    pub key: String,
    pub reason: String,
}

impl InvalidKey {
    pub fn in_file(self, file: &str) -> anyhow::Error {
        anyhow!("{file}: {}: {}", self.key, self.reason)
    }
}

pub(super) fn require(
    holds: bool,
    key: impl Into<String>,
    reason: impl Into<String>,
) -> Result<(), InvalidKey> {
    if holds { Ok(()) } else { Err(InvalidKey { key: key.into(), reason: reason.into() }) }
}

pub(super) fn read(file: &Path) -> Result<String> {
    fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
}

pub(super) fn parse(file: &str, text: &str) -> Result<toml::Table> {
    text.parse().map_err(|error| anyhow!("{file}: {error}"))
}

pub(super) fn decode<T: DeserializeOwned>(table: toml::Table) -> Result<T, InvalidKey> {
    serde_path_to_error::deserialize(table).map_err(|error| InvalidKey {
        key: error.path().to_string(),
        reason: error.inner().message().to_owned(),
    })
}
