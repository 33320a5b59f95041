//! What `keel verify` asks the servers of each file. It keeps only sums, and what is wrong.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Certified, Error, Kind, PrivacyError, WHOLE};
use keel_proof::{Key, Version};
use keel_sync::{Address, Entries, Entry};

use crate::commands::user::user_ctx::{Stored, UserCtx};

pub const AT_ONCE: usize = 32;

/// Asking for a small file's bytes takes a round trip, and little else.
const ASKED_AT_ONCE: usize = 256;
const SMALL_BYTES: u64 = 64 * 1024;

/// The files whose bytes the ring lacks.
pub type Lost = BTreeMap<Key, Address>;

pub struct Checks<'a> {
    user_ctx: &'a UserCtx,
    address: &'a Address,
    reads_all: bool,
    /// The files and links.
    pub count: usize,
    pub bytes: u64,
    /// How many were saved without permissions or a time.
    pub bare: usize,
    pub last: Option<Stored>,
    /// A fresh header from each ring that holds some of the files.
    pub headers: Vec<Certified<Option<Version>>>,
    pub lost: Lost,
    /// The first version that does not open, or whose bytes are not kept. No later one is tried.
    pub failure: Option<anyhow::Error>,
}

impl<'a> Checks<'a> {
    pub fn new(user_ctx: &'a UserCtx, address: &'a Address, reads_all: bool) -> Self {
        Self {
            user_ctx,
            address,
            reads_all,
            count: 0,
            bytes: 0,
            bare: 0,
            last: None,
            headers: Vec::new(),
            lost: Lost::new(),
            failure: None,
        }
    }

    pub async fn add_entries(&mut self, entries: &Entries) -> Result<()> {
        self.add(&Vec::from_iter(entries.values().filter_map(Entry::stored))).await
    }

    /// Checks these files, which must be sorted, and come after all earlier ones.
    pub async fn add(&mut self, files: &[&Stored]) -> Result<()> {
        let Some(last) = files.last() else { return Ok(()) };
        self.last = Some((*last).clone());
        for file in files {
            let attributes = file.attributes();
            self.count += usize::from(attributes.kind != Kind::Folder);
            self.bare += usize::from(attributes.mode.is_none() || attributes.modified.is_none());
            self.bytes = self.bytes.saturating_add(file.content.size);
        }
        self.find_lost(files).await?;
        if self.failure.is_none() {
            let others = files.iter().filter(|file| !self.lost.contains_key(&file.key));
            let checks = stream::iter(others).map(|file| self.check(file));
            self.failure = checks.buffer_unordered(AT_ONCE).try_collect::<()>().await.err();
        }
        self.add_evidence(files).await
    }

    async fn find_lost(&mut self, files: &[&Stored]) -> Result<()> {
        let (small, large): (Vec<&Stored>, Vec<&Stored>) =
            files.iter().partition(|file| file.content.size <= SMALL_BYTES);
        for (files, at_once) in [(small, ASKED_AT_ONCE), (large, AT_ONCE)] {
            let answers = stream::iter(files).map(|file| self.if_lost(file)).buffer_unordered(at_once);
            let lost: Vec<_> = answers.try_collect().await?;
            self.lost.extend(lost.into_iter().flatten().map(|file| (file.key.clone(), file.address.clone())));
        }
        Ok(())
    }

    /// If all are about to be read, that shows it of all but those that a recovery kept.
    async fn if_lost<'f>(&self, file: &'f Stored) -> Result<Option<&'f Stored>> {
        let user = &self.user_ctx.user;
        let is_lost = if self.reads_all {
            file.is_lost(user).await
        } else {
            file.has_bytes(user).await.map(|has| !has)
        };
        Ok(if is_lost.with_context(|| file.address.to_string())? { Some(file) } else { None })
    }

    /// Fails unless the version opens, and the servers keep the bytes that it names.
    async fn check(&self, file: &Stored) -> Result<()> {
        let user = &self.user_ctx.user;
        let range = if self.reads_all { WHOLE } else { 0..0 };
        let address = || file.address.to_string();
        user.download(&file.key, file.content, range, tokio::io::sink()).await.with_context(address)?;
        if !file.is_kept(user).await.with_context(address)? {
            return Err(Error::from(PrivacyError::Malformed)).with_context(address);
        }
        Ok(())
    }

    async fn add_evidence(&mut self, files: &[&Stored]) -> Result<()> {
        for Stored { key, .. } in files {
            if self.headers.last().is_none_or(|last| !last.certificate.header.range.contains(key)) {
                let (reader, _) = self.user_ctx.reader(self.address).await?;
                self.headers.push(reader.fresh_evidence(key).await?);
            }
        }
        Ok(())
    }
}
