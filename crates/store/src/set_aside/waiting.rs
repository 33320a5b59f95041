//! What a set-aside folder had no room for. It stays in the packs, pinned, until it has been copied out or the operator has
//! deleted the folder. The folder's file [`FILE`] lists it, so that the pins outlast a restart.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::{Disk, Pinned};
use keel_proof::content::{ChunkId, Content, Visited};
use keel_proof::{Hash, ProjectId, RingId, Time};

use super::{FOLDER, LIST, NO_ROOM, chunks_of, copy, holder, read, room, write_chunk, write_file};
use crate::shared::Shared;

const FILE: &str = "waiting-for-room";

/// Each copy may take this much beyond its size.
const BLOCK: u64 = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
enum Entry {
    Content(ProjectId, Content),
    /// A chunk of some such content.
    Part(ChunkId),
    /// A chunk of an unknown version, and its size.
    Loose(ChunkId, u64),
    /// The name and the text of a file for which there was no inode.
    File(String, String),
}

/// Writes a folder's file, which exists only if something was left out.
pub struct LeftOut {
    path: PathBuf,
    file: Option<BufWriter<File>>,
    visited: Visited,
}

impl LeftOut {
    pub fn new(folder: &Path) -> io::Result<Self> {
        let path = folder.join(FILE);
        crate::device::if_found(fs::remove_file(&path))?;
        Ok(Self { path, file: None, visited: Visited::default() })
    }

    /// Returns what the list says of the content.
    pub fn content(&mut self, shared: &Shared, project: ProjectId, content: Content) -> io::Result<String> {
        self.add(Entry::Content(project, content))?;
        for id in chunks_of(shared, project, content, &mut self.visited)? {
            self.add(Entry::Part(id))?;
        }
        Ok(format!("{NO_ROOM}{}", content.root))
    }

    pub fn chunk(&mut self, id: ChunkId, size: u64) -> io::Result<()> {
        self.add(Entry::Loose(id, size))
    }

    pub fn file(&mut self, name: String, text: String) -> io::Result<()> {
        self.add(Entry::File(name, text))
    }

    fn add(&mut self, entry: Entry) -> io::Result<()> {
        entry.serialize(match &mut self.file {
            Some(file) => file,
            none => none.insert(BufWriter::new(File::create(&self.path)?)),
        })
    }

    pub fn sync(self, shared: &Shared) -> io::Result<()> {
        self.file.map_or(Ok(()), |file| shared.device.sync(&file.into_inner()?))
    }
}

fn entries(folder: &Path) -> io::Result<impl Iterator<Item = io::Result<Entry>> + use<>> {
    let mut file = BufReader::new(File::open(folder.join(FILE))?);
    Ok(std::iter::from_fn(move || match file.fill_buf() {
        Ok([]) => None,
        Ok(_) => Some(Entry::deserialize_reader(&mut file)),
        Err(error) => Some(Err(error)),
    }))
}

/// The finished folders that wait, each with the room that its copies will take, and the most files that they can be.
#[derive(Default)]
pub struct Waiting(Vec<(PathBuf, u64, u64)>);

impl Waiting {
    /// ⚠ Call it before anything can be discarded.
    pub fn open(shared: &Shared) -> io::Result<Self> {
        let mut waiting = Self::default();
        for entry in crate::device::if_found(fs::read_dir(shared.folder.join(FOLDER)))?.into_iter().flatten()
        {
            let (name, folder) = entry.map(|it| (it.file_name(), it.path()))?;
            if name.to_string_lossy().starts_with("ring-")
                && folder.extension().is_none()
                && !folder.is_file()
            {
                waiting.add(shared, &folder)?;
            }
        }
        Ok(waiting)
    }

    /// Pins what this folder waits for, if anything.
    pub(super) fn add(&mut self, shared: &Shared, folder: &Path) -> io::Result<()> {
        let blame = |error: io::Error| {
            io::Error::new(error.kind(), format!("{}: {error}", folder.join(FILE).display()))
        };
        let Some(entries) = crate::device::if_found(entries(folder)).map_err(blame)? else { return Ok(()) };
        let (mut bytes, mut files) = (0u64, 0);
        for entry in entries {
            let (id, size) = match entry.map_err(blame)? {
                Entry::Content(_, content) => (None, Some(content.size)),
                Entry::Part(id) => (Some(id), None),
                Entry::Loose(id, size) => (Some(id), Some(size)),
                Entry::File(_, text) => (None, Some(text.len() as u64)),
            };
            files += 1;
            bytes = bytes.saturating_add(size.map_or(0, |size| size.saturating_add(BLOCK)));
            let pinned = Pinned::Chunks(id.into_iter().collect());
            shared.kept.with_pins(|pins| pins.pin(pins_of(folder), Time(0), &pinned));
        }
        self.0.push((folder.into(), bytes, files));
        Ok(())
    }

    /// Completes each folder whose rest now fits into half of the room, and lets go of what a deleted one waited for.
    pub fn go_on(&mut self, shared: &Shared) {
        self.0.retain_mut(|(folder, bytes, files)| {
            // A content is joined only while the packs' disks have room too.
            let room =
                room(folder).min(shared.space().filter(|it| it.total > 0).map_or(u64::MAX, |it| it.room()));
            if folder.join(FILE).exists()
                && *bytes <= room / 2
                && *files <= crate::device::spare_inodes(folder)
                && let Err(error) = complete(shared, folder)
            {
                tracing::warn!("cannot complete {} before the next start: {error}", folder.display());
                *bytes = u64::MAX;
            }
            let is_over = matches!(folder.join(FILE).try_exists(), Ok(false));
            if is_over {
                shared.kept.with_pins(|pins| pins.release(pins_of(folder), Time(u64::MAX)));
            }
            !is_over
        });
    }
}

fn pins_of(folder: &Path) -> RingId {
    holder(Hash::of_bytes(folder.as_os_str().as_encoded_bytes()))
}

fn complete(shared: &Shared, folder: &Path) -> io::Result<()> {
    let mut said = HashMap::new();
    for entry in entries(folder)? {
        match entry? {
            Entry::Content(project, content) => {
                // A whole copy serves every project that has this content.
                let (name, copied) = (content.root.to_string(), copy(shared, folder, project, content)?);
                if said.get(&name) != Some(&name) {
                    said.insert(name, copied);
                }
            }
            Entry::Part(_) => {}
            Entry::File(name, text) => write_file(shared, &folder.join(name), text.as_bytes())?,
            Entry::Loose(id, _) => {
                read(shared, &id)?.map_or(Ok(()), |bytes| write_chunk(shared, folder, &id, &bytes))?;
            }
        }
    }
    let mut list = Vec::new();
    for line in fs::read_to_string(folder.join(LIST))?.lines() {
        let (version, last) = line.split_at(line.rfind('\t').map_or(0, |tab| tab + 1));
        match last.split_once(NO_ROOM) {
            Some((before, name)) => {
                writeln!(list, "{version}{before}{}", said.get(name).map_or(name, |it| it))?
            }
            None => writeln!(list, "{line}")?,
        }
    }
    shared.device.sync_folder(folder)?;
    shared.device.replace(&folder.join(LIST), &list)?;
    fs::remove_file(folder.join(FILE))?;
    // Copying again, once the chunks are gone, would list the copies as missing.
    shared.device.sync_folder(folder)
}
