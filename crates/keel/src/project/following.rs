//! A project's reads that [follow links](crate::raw::Links).

use keel_proof::{Key, Version};

use crate::links::Links;
use crate::{Error, ErrorKind, Project, Reader, Result};

impl Project {
    /// The same project, for a reader of data. [`Self::open`] gives the file that a link leads to, and each link's
    /// [`Entry`](crate::Entry) has its target. A link leads to a file only by a relative path that stays in the project.
    /// To open any other, or a path through it, is [invalid](ErrorKind::Invalid). Changes still act on the link itself.
    pub fn following_links(&self) -> Self {
        Self { follows_links: true, ..self.clone() }
    }

    /// As [`Self::find`] for the latest version, with links followed. Returns the path of the file too.
    pub async fn find_followed(&self, path: &str) -> Result<(String, Version)> {
        match self.find(path, None).await {
            Ok(found) if Links::is_link(path, &found.value) => self.file_behind(path).await,
            Ok(found) => Ok((path.into(), found.value)),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.keel.remembering(Box::pin(self.links_after(path).require_none_above(path))).await?;
                Err(error)
            }
            Err(error) => Err(error),
        }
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
            && let Err(error) =
                self.keel.remembering(Box::pin(self.links_after(path).require_none_above(path))).await
        {
            return error.into();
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
