//! Iterates over a listing one name at a time, and fetches Keel's pages as needed.

use std::collections::VecDeque;

use keel_client::Lister;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Key, Listed};

use super::Bucket;
use super::folders::keels_marker;
use crate::failure::Result;

pub struct Listing<'a> {
    lister: Lister<'a>,
    pub delimiter: Option<&'a str>,
    /// Whether deleted files are listed too.
    pub deleted: bool,
    /// How many names the caller expects to take. Those of them that are in one ring are of one moment.
    pub wanted: u32,
    /// Only names that sort after this one are listed. A folder that contains this name is not.
    after: &'a str,
    page: VecDeque<Listed>,
}

impl<'a> Listing<'a> {
    pub fn new(bucket: Bucket<'a>, prefix: Key, after: &'a str) -> Self {
        let lister = Lister::new(bucket.user, prefix, after, bucket.recency);
        Self { lister, delimiter: None, deleted: false, wanted: 0, after, page: VecDeque::new() }
    }

    pub async fn next(&mut self) -> Result<Option<Listed>> {
        self.fill().await?;
        self.wanted = self.wanted.saturating_sub(1);
        Ok(self.page.pop_front())
    }

    /// As [`Self::next`], but passes over Keel's marker of a folder that holds anything.
    pub async fn next_shown(&mut self) -> Result<Option<Listed>> {
        while let Some(item) = self.next().await? {
            let Some((folder, _)) = keels_marker(&item) else { return Ok(Some(item)) };
            self.wanted += 1;
            self.fill().await?;
            if !self.page.front().is_some_and(|next| path_of(next).starts_with(folder)) {
                self.wanted -= 1;
                return Ok(Some(item));
            }
        }
        Ok(None)
    }

    /// Reads until there is a next item, or the listing has ended.
    async fn fill(&mut self) -> Result<()> {
        (self.lister.delimiter, self.lister.deleted) = (self.delimiter, self.deleted);
        while self.page.is_empty() {
            // One extra name is requested, since the first may be `after` itself.
            let wanted = if self.wanted == 0 { PAGE_ITEMS } else { self.wanted + 1 };
            let Some(items) = self.lister.next_of(wanted as usize).await? else { break };
            self.page = items.into_iter().filter(|item| path_of(item) > self.after).collect();
        }
        Ok(())
    }
}

fn path_of((Listed::File { path, .. } | Listed::Folder { path }): &Listed) -> &str {
    path
}
