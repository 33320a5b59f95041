//! A listing of a folder in Keel that its feed keeps current.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use keel_client::{Changed, Error, Feed};
use keel_proof::Version;

use crate::pair::plan::if_found;
use crate::scope::Scope;
use crate::{Entry, Excludes, Listing, Remote, Session, Stored};

pub struct Followed {
    top: Remote,
    pub feed: Feed,
    files: BTreeMap<String, Stored>,
    /// The names that have changed since the caller last emptied this.
    pub changed: BTreeSet<String>,
}

impl Followed {
    pub async fn begin(session: Session<'_>, folder: &Remote) -> Result<Self> {
        let top = folder.join("");
        // The feed begins first, so each save is in the listing or in the feed.
        let feed = Feed::from_now(session.user, top.key()).await.with_context(|| top.address.to_string())?;
        let files = if_found(session.files_in(folder).await)?.unwrap_or_default();
        let files = files.into_iter().map(|file| (file.address.name_in(&top.address).into(), file)).collect();
        Ok(Self { top, feed, files, changed: BTreeSet::new() })
    }

    /// Reads the feed to the end of its round. If that fails or is dropped, the next call goes on.
    pub async fn read_round(&mut self) -> Result<()> {
        while let Some(Changed { versions, reset }) =
            self.feed.next().await.with_context(|| self.top.address.to_string())?
        {
            if let Some((from, until)) = reset {
                let is_void =
                    |path: &String| *path >= from && until.as_ref().is_none_or(|until| path < until);
                let void = self.files.extract_if(.., |_, file| is_void(&file.address.path));
                self.changed.extend(void.map(|(name, _)| name));
            }
            versions.into_iter().for_each(|(path, version)| self.take(path, version));
        }
        Ok(())
    }

    /// Takes in all that was saved before now.
    pub async fn catch_up(&mut self) -> Result<()> {
        self.read_round().await?;
        self.feed.begin_round(true);
        self.read_round().await
    }

    fn take(&mut self, path: String, version: Version) {
        let address = self.top.address.with_path(path);
        let name = address.name_in(&self.top.address).to_owned();
        match Stored::of(address, self.top.project, version) {
            Some(file) => self.files.insert(name.clone(), file),
            None => self.files.remove(&name),
        };
        self.changed.insert(name);
    }

    /// As [`Listing::of_keel`], for a part of the folder. ⚠ It is right only at the end of a round.
    pub fn list(&self, scope: &Scope, excludes: &Excludes) -> Result<Listing> {
        if self.files.is_empty() && !self.top.address.path.is_empty() {
            return Err(Error::NotFound("there is no such folder".into()))
                .context(self.top.address.to_string());
        }
        let files = scope.select(&self.files).into_iter().map(|(_, file)| file.clone());
        let mut listing = Listing::of_stored(files, &self.top, excludes);
        let exists = |folder: &String| {
            self.files.range(folder.clone()..).next().is_some_and(|(name, _)| name.starts_with(folder))
        };
        for folder in scope.folders().filter(|folder| exists(folder) && !excludes.cover(folder)) {
            listing.entries.entry(folder).or_insert(Entry::Implied);
        }
        Ok(listing)
    }
}
