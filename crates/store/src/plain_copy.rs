//! The files in which versions leave the store, whether they are [set aside](crate::set_aside) or [salvaged](crate::salvage).

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use keel_proof::content::{Content, Need, Walk};
use keel_proof::state::State;
use keel_proof::{Blob, Hash, Key, ProjectId, SealedKeys, Version};

pub const LIST: &str = "versions.tsv";

/// A folder's lists of versions and of their labels.
pub struct Lists {
    versions: BufWriter<File>,
    labels: BufWriter<File>,
}

impl Lists {
    pub fn create(folder: &Path) -> io::Result<Self> {
        let mut versions = BufWriter::new(File::create(folder.join(LIST))?);
        writeln!(versions, "project\tpath\tversion\tmicroseconds\tauthor\tcontent")?;
        let mut labels = BufWriter::new(File::create(folder.join("labels.tsv"))?);
        writeln!(labels, "project\tpath\tversion\tmicroseconds\tauthor\tname\tvalue")?;
        Ok(Self { versions, labels })
    }

    /// `content` says where the version's bytes are.
    pub fn add(&mut self, key: &Key, version: &Version, content: &str) -> io::Result<()> {
        let line = describe(key, version);
        writeln!(self.versions, "{line}\t{content}")?;
        // Sealed labels are large, and of use only in their version's own file.
        for (name, value) in version.metadata.iter().filter(|_| sealed_name(key, version).is_none()) {
            writeln!(self.labels, "{line}\t{}\t{}", name.escape_debug(), value.escape_ascii())?;
        }
        Ok(())
    }

    pub fn remark(&mut self, text: &str) -> io::Result<()> {
        writeln!(self.versions, "{text}")
    }

    /// The files are yet to be synced.
    pub fn finish(self) -> io::Result<[File; 2]> {
        Ok([self.versions.into_inner()?, self.labels.into_inner()?])
    }
}

/// A version's line in the list, but for its content.
pub fn describe(Key { project, path }: &Key, Version { number, time, author, .. }: &Version) -> String {
    format!("{project}\t{}\t{number}\t{}\t{author}", path.escape_debug(), time.0)
}

/// The name of a private version's own file. Versions with the same content may have other labels.
pub fn sealed_name(key: &Key, version: &Version) -> Option<String> {
    let is_sealed = version.content.is_some() && key.project.is_private();
    is_sealed.then(|| format!("{}.private", Hash::of_bytes(describe(key, version).as_bytes())))
}

pub fn chunk_name(hash: Hash) -> String {
    format!("{hash}.chunk")
}

/// A private project's keyring as far as it can be read, and whether that is all of it.
pub fn keys_of(state: &State, project: ProjectId) -> (SealedKeys, bool) {
    let changes = state.change();
    let mut keys = SealedKeys(Vec::new());
    let mut entries = (0..).map_while(|position| changes.keyring_entry(project, position).transpose());
    let has_all = entries.try_for_each(|entry| entry.map(|it| keys.0.push(it))).is_ok();
    (keys, has_all)
}

/// Writes a content's bytes. Returns false at the first chunk that `read` lacks.
pub fn write_content(
    file: &mut File,
    content: Content,
    read: impl Fn(Hash) -> io::Result<Option<Blob>>,
) -> io::Result<bool> {
    let mut walk = Walk::range(content, 0..content.size).map_err(io::Error::other)?;
    while let Some(need) = walk.need() {
        let is_whole = match need {
            Need::Index(hash) => read(hash)?.is_some_and(|index| walk.open(&index).is_ok()),
            Need::Data(piece) => read(piece.hash)?.map(|bytes| file.write_all(&bytes)).transpose()?.is_some(),
        };
        if !is_whole {
            return Ok(false);
        }
    }
    Ok(true)
}
