//! A folder's entries a part at a time, so that two folders of any size can be compared.

use anyhow::Result;
use keel_client::Lister;

use crate::listing::take_before;
use crate::local::{Purpose, Walk};
use crate::pair::MOST_CHANGED;
use crate::stored::StoredPages;
use crate::{Address, Entries, Excludes, Listing, LocalPath, Remote, Session};

/// The entries of a [`Listing`], in the order of their names. Only one local folder's own names are ever held together.
pub struct Parts<'a> {
    source: Source<'a>,
    /// The entries that have been read and not returned. No other name comes before the last of them.
    ready: Entries,
    has_ended: bool,
}

enum Source<'a> {
    Keel(Box<InKeel<'a>>),
    Local(Box<Walk<'a>>),
}

struct InKeel<'a> {
    pages: StoredPages<'a>,
    excludes: &'a Excludes,
    /// The last name so far.
    last: Option<String>,
    findings: Listing,
}

impl<'a> Parts<'a> {
    pub async fn of_keel(session: Session<'a>, folder: &Remote, excludes: &'a Excludes) -> Result<Self> {
        let pages = StoredPages::open(session, folder).await?;
        Ok(Self::of(Source::Keel(Box::new(InKeel {
            pages,
            excludes,
            last: None,
            findings: Listing::default(),
        }))))
    }

    /// As [`Listing::of_local`], with all that deleting the folder would destroy: profiles, keys and kept files too.
    pub fn of_all_local(
        path: &LocalPath,
        in_keel: &'a Address,
        excludes: &'a Excludes,
        follows_links: bool,
    ) -> Result<Self> {
        let walk = Walk::whole(path, in_keel, excludes, follows_links, Purpose::Comparing)?;
        Ok(Self::of(Source::Local(Box::new(walk))))
    }

    /// As [`Listing::of_local`].
    pub(crate) fn of_local(
        path: &LocalPath,
        in_keel: &'a Address,
        excludes: &'a Excludes,
        follows_links: bool,
    ) -> Result<Self> {
        let walk = Walk::whole(path, in_keel, excludes, follows_links, Purpose::Copying)?;
        Ok(Self::of(Source::Local(Box::new(walk))))
    }

    /// Reads the first part, which shows whether the folder exists.
    pub(crate) async fn begun(mut self) -> Result<Self> {
        self.fill().await.map(|()| self)
    }

    fn of(source: Source<'a>) -> Self {
        Self { source, ready: Entries::new(), has_ended: false }
    }

    /// What has been found so far besides the entries, such as what cannot be stored.
    pub fn findings(&mut self) -> &mut Listing {
        match &mut self.source {
            Source::Keel(in_keel) => &mut in_keel.findings,
            Source::Local(walk) => &mut walk.listing,
        }
    }

    /// The next entries, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Entries>> {
        self.fill().await?;
        Ok(Some(std::mem::take(&mut self.ready)).filter(|part| !part.is_empty()))
    }

    /// All that each of the two has of the next run of names, or `None` once both have ended.
    pub async fn next_beside(&mut self, other: &mut Self) -> Result<Option<(Entries, Entries)>> {
        tokio::try_join!(self.fill(), other.fill())?;
        let lasts = [&*self, &*other].into_iter().filter_map(|parts| parts.ready.last_key_value());
        let Some(last) = lasts.map(|(name, _)| name).min() else { return Ok(None) };
        let past = format!("{last}\0");
        Ok(Some((take_before(&mut self.ready, &past), take_before(&mut other.ready, &past))))
    }

    /// Reads until an entry is ready, or there are no more.
    async fn fill(&mut self) -> Result<()> {
        while self.ready.is_empty() && !self.has_ended {
            let part = match &mut self.source {
                Source::Keel(in_keel) => in_keel.next().await?,
                Source::Local(walk) => walk.next_part(Lister::PART_ITEMS),
            };
            self.has_ended = part.is_none();
            self.ready = part.unwrap_or_default();
        }
        Ok(())
    }
}

impl InKeel<'_> {
    async fn next(&mut self) -> Result<Option<Entries>> {
        let files = self.pages.next_of(Lister::PART_ITEMS).await?;
        // An empty project still has its top.
        if files.is_none() && self.last.is_some() {
            return Ok(None);
        }
        let files = files.unwrap_or_default();
        let names = files.iter().map(|file| file.address.name_in(&self.pages.folder.address));
        let room = MOST_CHANGED - self.findings.passed_over.len();
        self.findings
            .passed_over
            .extend(names.filter(|name| self.excludes.cover(name)).take(room).map(Into::into));
        let mut part = Listing::of_stored(files, &self.pages.folder, self.excludes);
        self.findings.excluded.extend(&part.excluded);
        // Each part implies the folders above its first file again.
        part.entries.retain(|name, _| Some(name) > self.last.as_ref());
        if let Some((last, _)) = part.entries.last_key_value() {
            self.last = Some(last.clone());
        }
        Ok(Some(part.entries))
    }
}
