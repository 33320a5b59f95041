//! Keeps the saves that a recovery has dropped, as plain files that only the operator deletes (rule F6).
//!
//! ```text
//! set-aside/ring-R-before-epoch-E-T/versions.tsv   one line for each version, with the name of its content
//! set-aside/ring-R-before-epoch-E-T/HASH           a version's content
//! set-aside/ring-R-before-epoch-E-T/HASH.chunk     one chunk of a content that could not be joined
//! ```

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use keel_machine::{Disk, Dropped};
use keel_proof::content::{ChunkId, Content, DistinctWalk, Need, Visited, Walk};
use keel_proof::{ProjectId, RingId, Time};

use crate::shared::Shared;

const FOLDER: &str = "set-aside";

/// The pins of a ring's copy are not the ring's own, which the other parts release as they please.
pub fn pins_of(ring: RingId) -> (RingId, Time) {
    (RingId(!ring.0), Time(0))
}

pub fn count(data: &Path) -> u32 {
    fs::read_dir(data.join(FOLDER)).map_or(0, |entries| entries.count() as u32)
}

/// An error stops the server, whose log still leads to this state. So no copy is lost to a full disk.
pub fn store(shared: &Shared, dropped: &Dropped) -> io::Result<()> {
    let name = format!("ring-{}-before-epoch-{}-{:016x}", dropped.ring, dropped.by, dropped.term.0);
    let done = shared.folder.join(FOLDER).join(name);
    let mut versions = dropped.versions().peekable();
    if !done.exists() && versions.peek().is_some() {
        let draft = done.with_extension("unfinished");
        fs::create_dir_all(&draft)?;
        let mut list = BufWriter::new(File::create(draft.join("versions.tsv"))?);
        writeln!(list, "project\tpath\tversion\tmicroseconds\tauthor\tcontent")?;
        for version in versions {
            let Ok((key, version)) = version else {
                writeln!(list, "the rest of the state is damaged")?;
                break;
            };
            let content =
                version.content.map(|content| copy(shared, &draft, key.project, content)).transpose()?;
            let (path, content) = (key.path.escape_debug(), content.as_deref().unwrap_or("deleted"));
            writeln!(
                list,
                "{}\t{path}\t{}\t{}\t{}\t{content}",
                key.project, version.number, version.time.0, version.author
            )?;
        }
        shared.device.sync(&list.into_inner()?)?;
        shared.device.sync_folder(&draft)?;
        fs::rename(&draft, &done)?;
        shared.device.sync_folder(&shared.folder.join(FOLDER))?;
        shared.device.sync_folder(&shared.folder)?;
    }
    shared.kept.with_pins(|pins| pins.release(pins_of(dropped.ring).0, Time(u64::MAX)));
    Ok(())
}

/// Returns what the list says of this content.
fn copy(shared: &Shared, folder: &Path, project: ProjectId, content: Content) -> io::Result<String> {
    let name = content.root.to_string();
    // A few chunks can describe terabytes.
    let fits = shared.space().is_none_or(|space| content.size <= space.room() / 2);
    if fits && join(shared, &folder.join(&name), project, content)? {
        return Ok(name);
    }
    let (mut visited, mut found) = (Visited::default(), 0);
    let mut chunks = DistinctWalk::new(project, content).map_err(io::Error::other)?;
    while let Some((id, size)) = chunks.need(&mut visited) {
        let bytes = shared.chunk(&id);
        if let Some(bytes) = &bytes {
            let mut file = File::create(folder.join(format!("{}.chunk", id.hash)))?;
            file.write_all(bytes).and_then(|()| shared.device.sync(&file))?;
            found += 1;
        }
        if size.is_none() && bytes.is_none_or(|index| chunks.open(&index).is_err()) {
            chunks.skip();
        }
    }
    Ok(format!("{found} chunks of {name}"))
}

/// Writes the content as one file. Returns false, and leaves none, if this disk lacks some of it.
fn join(shared: &Shared, path: &Path, project: ProjectId, content: Content) -> io::Result<bool> {
    let (mut walk, mut file) =
        (Walk::range(content, 0..content.size).map_err(io::Error::other)?, File::create(path)?);
    while let Some(need) = walk.need() {
        let chunk = |hash| shared.chunk(&ChunkId { project, hash });
        let is_whole = match need {
            Need::Index(hash) => chunk(hash).is_some_and(|index| walk.open(&index).is_ok()),
            Need::Data(piece) => chunk(piece.hash).map(|bytes| file.write_all(&bytes)).transpose()?.is_some(),
        };
        if !is_whole {
            return fs::remove_file(path).map(|()| false);
        }
    }
    shared.device.sync(&file).map(|()| true)
}
