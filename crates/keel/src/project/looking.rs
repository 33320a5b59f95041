//! Reads for a program that shows what it finds, with the certificates behind it.

use keel_client::{Certified, DeletedFile, Lister, Pick, Recency};
use keel_proof::state::Moment;
use keel_proof::{Height, Key, Listed, Right, Time, Version, VersionNumber};

use crate::entry::folder_prefix;
use crate::error::About;
use crate::live::Live;
use crate::shown::Part;
use crate::{Entry, Error, Pages, Project, Reader, Result, Retention, Scan, Shown, Window};

impl Project {
    /// A path's latest version, or the one with this number. It may be a delete.
    pub async fn look_up(
        &self,
        path: &str,
        number: Option<VersionNumber>,
    ) -> Result<Certified<Option<Version>>> {
        let key = self.key(path)?;
        let pick = number.map_or(Pick::Latest, Pick::Version);
        Ok(self.keel.remembering(self.keel.reader.stat(&key, pick, self.keel.recency)).await?)
    }

    /// As [`Self::look_up`], where a delete is [not found](crate::ErrorKind::NotFound). A link is not followed.
    pub async fn find(&self, path: &str, number: Option<VersionNumber>) -> Result<Certified<Version>> {
        let Certified { value, certificate, proof, age, server } = self.look_up(path, number).await?;
        let why = match (value, number) {
            (Some(value), _) if value.content.is_some() => {
                return Ok(Certified { value, certificate, proof, age, server });
            }
            (Some(delete), _) => format!("deleted by version {}; `keel log` shows the others", delete.number),
            (None, Some(number)) => format!("there is no version {number}"),
            (None, None) => "there is no such file".into(),
        };
        self.require_no_link_above(path).await?;
        Err(Error::not_found(why))
    }

    /// Opens a version that a call on this project has just shown for this path. Nothing is sent.
    pub fn open_found(&self, path: &str, version: Version) -> Result<Reader> {
        let is_a_delete = || Error::not_found("that version is a delete".into());
        let content = version.content.ok_or_else(is_a_delete)?;
        let entry = Entry::of_version(path.into(), version).ok_or_else(is_a_delete)?;
        Ok(Reader::new(self.keel.clone(), self.key(path)?, content, entry, None))
    }

    /// Up to `most` of a file's kept versions, newest first, from below `before` on. Only an empty page is the last.
    pub async fn versions(
        &self,
        path: &str,
        before: Option<VersionNumber>,
        most: u32,
    ) -> Result<Vec<Version>> {
        let key = self.key(path)?;
        let page = self.keel.reader.history(&key, before, most, self.keel.recency);
        Ok(self.keel.remembering(page).await?.value)
    }

    /// The paths that begin with `prefix`, which need not be a folder's.
    pub fn scan(&self, prefix: &str, scan: Scan) -> Pages {
        self.scan_from(prefix, "", scan)
    }

    /// As [`Self::scan`], from the path `from` on.
    pub fn scan_from(&self, prefix: &str, from: &str, scan: Scan) -> Pages {
        let mut lister = Lister::new(&self.keel.reader, Key::new(self.id(), prefix), from, self.keel.recency);
        lister.delimiter = if scan == Scan::Level { Some("/") } else { None };
        lister.deleted = scan == Scan::BelowWithDeleted;
        lister.skips_denied = self.is_left_behind();
        Pages { keel: self.keel.clone(), lister }
    }

    /// The deleted files among items of a [scan](Self::scan), each with the version that a restore would bring back.
    pub async fn deleted_among(&self, items: Vec<Listed>) -> Result<Vec<DeletedFile>> {
        Ok(self.keel.remembering(self.keel.user.deleted_among(self.id(), items)).await?)
    }

    /// The moment of a window of this folder, for the whole folder. Each ring that the window lacks is asked now.
    pub async fn shown(&self, folder: &str, window: &Window) -> Shown {
        let mut parts = Vec::new();
        let mut key = Key::new(self.id(), folder);
        while key.project == self.id() && key.path.starts_with(folder) {
            let (moment, range) = match window.moments.iter().find(|(_, range)| range.contains(&key)) {
                Some(listed) => listed.clone(),
                None => match self.keel.user.ledger_at(&key, self.keel.recency).await {
                    Ok(ledger) => {
                        let header = &ledger.certificate.header;
                        (Moment::of(header, &ledger.proof), header.range.clone())
                    }
                    // The window does not need this ring. Every file from here on then counts as changed.
                    Err(_) => {
                        parts.push(Part { from: key.path, time: Time(0), height: Height(0) });
                        break;
                    }
                },
            };
            parts.push(Part { from: key.path, time: moment.time, height: moment.height });
            key = range.end;
        }
        Shown(parts)
    }

    /// The user's right, by the ring that holds this path. An earlier state can only be read.
    pub async fn right_at(&self, path: &str) -> Result<Option<Right>> {
        if self.is_read_only() {
            return Ok(Some(Right::Read));
        }
        let key = Key::new(self.id(), path);
        Ok(self.keel.remembering(self.keel.user.right_at(&key, self.keel.recency)).await?)
    }

    /// What the project keeps of a file that is deleted or replaced, by the ring that holds this path.
    pub async fn retention_at(&self, path: &str) -> Result<Retention> {
        self.keel.remembering(self.retention_as_of(path, self.keel.recency)).await
    }

    pub(crate) async fn retention_as_of(&self, path: &str, recency: Recency) -> Result<Retention> {
        Ok(Retention::of(&self.keel.reader.ledger_at(&Key::new(self.id(), path), recency).await?.settings))
    }

    pub(crate) async fn live(&self, path: &str, number: Option<VersionNumber>) -> Result<Live> {
        let version = self.find(path, number).await?.value;
        Ok(Live::of(path.into(), version).expect("a delete is not found"))
    }

    /// A version as the servers have it, which in a private project is encrypted.
    pub(crate) async fn as_stored(&self, path: &str, pick: Pick) -> Result<Option<Version>> {
        Ok(self.keel.reader.stat_stored(&self.key(path)?, pick, self.keel.recency).await?.value)
    }

    /// Every file, link and marker in a folder and below it. A folder with none of these does not exist.
    pub(crate) async fn files_in(&self, folder: &str) -> Result<Vec<Live>> {
        self.at_most_in(folder, usize::MAX).await
    }

    /// As [`Self::files_in`]. It fails as soon as there are more than `most`.
    pub(crate) async fn at_most_in(&self, folder: &str, most: usize) -> Result<Vec<Live>> {
        let prefix = folder_prefix(folder);
        let mut pages = self.scan(&prefix, Scan::Below);
        let mut files = Vec::new();
        while let Some(items) = pages.next_of(most.saturating_add(1)).await.about(self.address(&prefix))? {
            files.extend(items.into_iter().filter_map(Live::of_listed));
            if files.len() > most {
                let why = format!("this folder holds over {most} files; delete it with `keel rm -r`");
                return Err(Error::usage(why));
            }
        }
        if files.is_empty() && !folder.is_empty() {
            self.require_no_link_above(&prefix).await.about(self.address(folder))?;
            return Err(Error::not_found("there is no such folder".into()).about(self.address(folder)));
        }
        Ok(files)
    }
}
