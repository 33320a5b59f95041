//! A project's reads that [follow links](crate::raw::Links).

use keel_client::Recency;
use keel_proof::{Key, Version};

use crate::links::Links;
use crate::{Error, Pages, Project, Reader, Result};

impl Project {
    /// The same project, for a reader of data. [`Self::open`] gives the file that a link leads to, and each link's
    /// [`Entry`](crate::Entry) has its target. A link leads to a file only by a relative path that stays in the project.
    /// To open any other, or a path through it, is [invalid](crate::ErrorKind::Invalid). Changes still act on the link itself.
    pub fn following_links(&self) -> Self {
        Self { follows_links: true, ..self.clone() }
    }

    /// As [`Self::find`] for the latest version, with links followed. Returns the path of the file too.
    pub async fn find_followed(&self, path: &str) -> Result<(String, Version)> {
        let found = self.find(path, None).await?.value;
        if Links::is_link(path, &found) { self.file_behind(path).await } else { Ok((path.into(), found)) }
    }

    /// Call it before you report that a read has found nothing at this path. It fails if the path goes through a link.
    pub async fn require_no_link_above(&self, path: &str) -> Result<()> {
        Ok(self.keel.remembering(Box::pin(self.links_after(path).require_none_above(path))).await?)
    }

    /// Fails if the link would take the place of the file that it leads to, whose bytes would then be in no file.
    pub(crate) async fn require_spares_its_file(&self, link: &str, to: &str) -> Result<()> {
        let links = Links::new(&self.keel.user, Key::new(self.id(), ""), Recency::Fresh);
        Ok(Box::pin(links.require_spares_its_file(link, to)).await?)
    }

    /// As [`Self::open_found`], but a link gives the file that it leads to. Only its latest version does.
    pub async fn open_followed(&self, path: &str, version: Version) -> Result<Reader> {
        if !Links::is_link(path, &version) {
            return self.open_found(path, version);
        }
        if self.find(path, None).await?.value.number != version.number {
            return Err(Links::refuse_version(path).into());
        }
        self.open_behind(path).await
    }

    /// As [`Self::open_followed`], for a version that these pages have just given. A link is followed at their moments.
    pub async fn open_listed(&self, pages: &Pages, path: &str, version: Version) -> Result<Reader> {
        if !Links::is_link(path, &version) {
            return self.open_found(path, version);
        }
        let links = self.links().at_moments_of(&pages.lister);
        let file = self.keel.remembering(Box::pin(links.file_behind(path))).await?.entry;
        self.open_found(&file.path, file.version.expect("a link leads to a file"))
    }

    pub(super) async fn open_behind(&self, link: &str) -> Result<Reader> {
        let (path, version) = self.file_behind(link).await?;
        self.open_found(&path, version)
    }

    async fn file_behind(&self, link: &str) -> Result<(String, Version)> {
        let file = self.keel.remembering(Box::pin(self.links_after(link).file_behind(link))).await?.entry;
        Ok((file.path, file.version.expect("a link leads to a file")))
    }

    /// The error for a path at which a read has just found nothing.
    pub(super) async fn missing(&self, path: &str) -> Error {
        if self.follows_links
            && let Err(error) = self.require_no_link_above(path).await
        {
            return error;
        }
        self.no_file(path)
    }

    pub(super) fn links_of_a_listing(&self) -> Option<Links> {
        if self.follows_links { Some(self.links()) } else { None }
    }

    pub(super) fn links_after(&self, path: &str) -> Links {
        self.links().after_reading(path)
    }

    fn links(&self) -> Links {
        Links::new(&self.keel.reader, Key::new(self.id(), ""), self.keel.recency)
    }
}
