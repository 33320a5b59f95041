//! The entries of a folder, a page at a time.

use keel_client::{Kind, Lister};
use keel_proof::{Key, Listed, ProjectId};

use crate::raw::{Handle, Links};
use crate::{Entry, Error, Result};

/// A folder's entries, in the order of their paths. Each ring's part shows one moment, so a rename is never half shown.
pub struct Listing {
    keel: Handle,
    lister: Lister<'static>,
    project: ProjectId,
    /// The folder's own path, which is that of its marker.
    prefix: String,
    /// Whether anything has shown that the folder exists.
    exists: bool,
    page: std::vec::IntoIter<Entry>,
    /// Set if links are followed.
    links: Option<Links>,
    /// How many entries are read before the first of them is returned.
    wanted: usize,
}

impl Listing {
    pub(crate) fn new(
        keel: Handle,
        prefix: Key,
        delimiter: Option<&'static str>,
        links: Option<Links>,
    ) -> Self {
        let (user, recency) = (&keel.reader, keel.recency);
        let mut lister = Lister::new(user, prefix.clone(), "", recency);
        lister.delimiter = delimiter;
        Self {
            keel,
            lister,
            project: prefix.project,
            exists: prefix.path.is_empty(),
            prefix: prefix.path,
            page: Default::default(),
            links,
            wanted: Lister::PART_ITEMS,
        }
    }

    /// The next entry, or `None` at the end. A folder that does not exist is an error, and an empty one is not.
    pub async fn next(&mut self) -> Result<Option<Entry>> {
        loop {
            if let Some(entry) = self.page.next() {
                return Ok(Some(entry));
            }
            // A page that is dropped, or not remembered, must be read again.
            let mut lister = self.lister.clone();
            let items = self.keel.remembering(lister.next_of(self.wanted)).await?;
            self.require_no_link_above(&lister, items.as_deref()).await?;
            let Some(items) = items else {
                self.lister = lister;
                let absent = || Error::not_found(format!("there is no folder {:?}", self.prefix));
                return self.exists.then_some(None).ok_or_else(absent);
            };
            self.keel.note_listing(self.project, &items);
            if let Some((listed, shown)) = self.keel.just_listed(self.project).zip(lister.shown.clone()) {
                listed.note(self.project, &items, shown);
            }
            self.exists |= !items.is_empty();
            let mut entries = Vec::from_iter(items.into_iter().filter_map(Entry::of_listed));
            entries.retain(|entry| entry.path != self.prefix);
            self.follow(&lister, &mut entries).await?;
            self.lister = lister;
            self.page = entries.into_iter();
        }
    }

    /// Looks once: at the first names, or at the end if there are none.
    async fn require_no_link_above(
        &mut self,
        lister: &Lister<'static>,
        page: Option<&[Listed]>,
    ) -> Result<()> {
        let Some(links) = &mut self.links else { return Ok(()) };
        if self.exists || page.is_some_and(<[_]>::is_empty) {
            return Ok(());
        }
        links.note(lister);
        let look = links.require_none_above_listing(&self.prefix, page.map_or(0, <[_]>::len));
        Ok(self.keel.remembering(Box::pin(look)).await?)
    }

    /// Gives each link of the page that `lister` has just read its target.
    async fn follow(&mut self, lister: &Lister<'static>, page: &mut [Entry]) -> Result<()> {
        let Some(links) = &mut self.links else { return Ok(()) };
        links.note(lister);
        let entries = Vec::from_iter(page.iter_mut().filter(|entry| entry.attributes.kind == Kind::Link));
        if entries.is_empty() {
            return Ok(());
        }
        let listed = entries.iter().filter_map(|link| Some((link.path.clone(), link.version.clone()?)));
        let listed = Vec::from_iter(listed);
        let targets = self.keel.remembering(links.targets(listed)).await?;
        for (entry, target) in entries.into_iter().zip(targets) {
            entry.target = target.map(Box::new);
        }
        Ok(())
    }

    /// All the remaining entries.
    pub async fn collect(mut self) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        self.wanted = usize::MAX;
        while let Some(entry) = self.next().await? {
            entries.push(entry);
        }
        Ok(entries)
    }
}
