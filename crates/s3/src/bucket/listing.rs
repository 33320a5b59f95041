//! Iterates over a listing one name at a time, and fetches Keel's pages as needed.

use std::collections::VecDeque;

use keel::raw::Links;
use keel_client::{Error, Lister};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::state::Moment;
use keel_proof::{Key, KeyRange, Listed};

use super::Bucket;
use super::folders::keels_marker;
use crate::failure::{Result, fail};

pub struct Listing<'a> {
    lister: Lister<'a>,
    pub delimiter: Option<&'a str>,
    /// Whether deleted files are listed too.
    pub deleted: bool,
    /// How many names the caller expects to take.
    pub wanted: u32,
    /// Only names that sort after this one are listed. A folder that contains this name is not.
    after: &'a str,
    /// Only names that start with this are listed.
    folder: &'a str,
    page: VecDeque<Listed>,
    /// The moment of the item that was returned last, and the range of its ring.
    pub fixed: Option<(Moment, KeyRange)>,
    is_resumed: bool,
    /// Follows links at the moments of the pages that have been read.
    pub links: Option<Links>,
}

impl<'a> Listing<'a> {
    pub fn new(bucket: Bucket<'a>, prefix: Key, after: &'a str) -> Self {
        Self::within(bucket, prefix, after, "")
    }

    /// A listing as if the bucket had nothing outside this folder. Its name must have no delimiter after the prefix.
    pub fn within(bucket: Bucket<'a>, prefix: Key, after: &'a str, folder: &'a str) -> Self {
        let lister = Lister::new(bucket.user, prefix, after.max(folder), bucket.recency);
        Self {
            lister,
            delimiter: None,
            deleted: false,
            wanted: 0,
            after,
            folder,
            page: VecDeque::new(),
            fixed: None,
            is_resumed: false,
            links: bucket.links(),
        }
    }

    /// Goes on at the moment of an earlier listing.
    pub fn resume(&mut self, fixed: Option<(Moment, KeyRange)>) {
        (self.is_resumed, self.lister.fixed) = (fixed.is_some(), fixed);
    }

    pub async fn next(&mut self) -> Result<Option<Listed>> {
        self.fill().await?;
        self.wanted = self.wanted.saturating_sub(1);
        self.fixed.clone_from(&self.lister.fixed);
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
        while self.page.is_empty() && !self.lister.rest().is_some_and(|rest| self.is_past_the_folder(rest)) {
            // One extra name is requested, since the first may be `after` itself.
            let wanted = if self.wanted == 0 { PAGE_ITEMS } else { self.wanted + 1 };
            let items = match self.lister.next_of(wanted as usize).await {
                // Asking for this page again would not help, so this is no 503.
                Err(Error::KeepsMoving) if self.is_resumed => fail!(
                    OperationAborted,
                    "files were moved during this listing, and the project no longer keeps what they replaced; list \
                     again from the start"
                ),
                items => items?,
            };
            let Some(items) = items else { break };
            if let Some(links) = &mut self.links {
                links.note(&self.lister);
            }
            let within = items.into_iter().filter(|item| !self.is_past_the_folder(path_of(item)));
            self.page = within.filter(|item| path_of(item) > self.after).collect();
        }
        Ok(())
    }

    fn is_past_the_folder(&self, path: &str) -> bool {
        !path.starts_with(self.folder)
    }
}

pub fn path_of((Listed::File { path, .. } | Listed::Folder { path }): &Listed) -> &str {
    path
}
