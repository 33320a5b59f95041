//! Iterates over a listing one name at a time, and fetches Keel's pages as needed.

use std::collections::VecDeque;

use keel_client::{Page, Paging, Recency};
use keel_proof::{Key, Listed};

use super::Bucket;
use crate::failure::Result;

pub struct Listing<'a> {
    bucket: Bucket<'a>,
    prefix: Key,
    pub delimiter: Option<&'a str>,
    /// Whether deleted files are listed too.
    pub deleted: bool,
    /// How many names the caller expects to take.
    pub wanted: u32,
    /// Only names that sort after this one are listed. A folder that contains this name is not.
    after: &'a str,
    page: VecDeque<Listed>,
    from: Option<String>,
    /// The recency that the read of the next page asks for.
    recency: Recency,
}

impl<'a> Listing<'a> {
    pub fn new(bucket: Bucket<'a>, prefix: Key, after: &'a str) -> Self {
        let (page, from) = (VecDeque::new(), Some(after.to_owned()));
        Self {
            recency: bucket.recency,
            bucket,
            prefix,
            delimiter: None,
            deleted: false,
            wanted: u32::MAX,
            after,
            page,
            from,
        }
    }

    pub async fn next(&mut self) -> Result<Option<Listed>> {
        while self.page.is_empty() {
            let Some(from) = self.from.take() else { return Ok(None) };
            // One extra name is requested, since the first may be `after` itself.
            let limit = self.wanted.saturating_add(1);
            let paging = Paging { from: &from, delimiter: self.delimiter, deleted: self.deleted, limit };
            let page = self.bucket.user.list(&self.prefix, paging, self.recency).await?;
            self.recency = page.next_recency(&self.prefix, self.bucket.recency);
            let Page { items, next } = page.value;
            let is_above =
                |(Listed::File { path, .. } | Listed::Folder { path }): &Listed| path.as_str() > self.after;
            self.page = items.into_iter().filter(is_above).collect();
            self.from = next;
        }
        self.wanted = self.wanted.saturating_sub(1);
        Ok(self.page.pop_front())
    }
}
