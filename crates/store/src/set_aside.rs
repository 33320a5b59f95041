//! Keeps the saves that a recovery has dropped, as plain files that only the operator deletes (rule F6).
//!
//! ```text
//! set-aside/ring-R-before-epoch-E-T/versions.tsv   one line for each version, with the name of its content
//! set-aside/ring-R-before-epoch-E-T/labels.tsv     one line for each label of those versions that are not private
//! set-aside/ring-R-before-epoch-E-T/HASH           a version's content
//! set-aside/ring-R-before-epoch-E-T/HASH.chunk     one chunk of a content that is private, could not be joined, or has lost its name
//! set-aside/ring-R-before-epoch-E-T/HASH.private   a private version, from which a member can decrypt those chunks
//! set-aside/ring-R-before-epoch-E-T/PROJECT.keys   a private project's keys, wrapped for its members
//! set-aside/ring-R-before-epoch-E-T/waiting-for-room   what is still in the packs, since it did not fit
//! copied-out/DIGEST                                 an empty file for each dropped state that needs no further copy
//! ```

mod waiting;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::iter::successors;
use std::path::Path;
use std::time::Instant;

use keel_machine::{Disk, Dropped};
use keel_proof::content::{ChunkId, Content, DistinctWalk, Visited};
use keel_proof::{Blob, Document, Hash, ProjectId, RingId, Role, SealedKeys, SealedVersion, Time};

use crate::device;
use crate::plain_copy::{LIST, Lists, chunk_name, describe, keys_of, sealed_name, write_content};
use crate::shared::Shared;
use waiting::LeftOut;

pub use waiting::Waiting;

const FOLDER: &str = "set-aside";

/// A server may keep a dropped state, and ask again after each start. A copy that the operator has deleted stays deleted.
const COPIED_OUT: &str = "copied-out";

const UNFINISHED: &str = "unfinished";
const NO_ROOM: &str = "no room for ";

/// How many chunks are listed at once.
const PAGE: usize = 1024;

/// The pins of a copy are not its ring's, which the other parts release as they please, nor those of another copy.
pub fn pins_of(dropped: &Dropped) -> (RingId, Time) {
    (holder(dropped.digest()), Time(0))
}

fn holder(name: Hash) -> RingId {
    RingId(u64::from_le_bytes(*name.0.first_chunk().expect("a hash has eight bytes")))
}

pub fn count(data: &Path) -> u32 {
    fs::read_dir(data.join(FOLDER)).map_or(0, |entries| entries.count() as u32)
}

/// Removes the folders that the last run left unfinished. No checkpoint was stored after they began, so the disk still has their
/// states, and whatever is really dropped is copied again.
pub fn remove_unfinished(data: &Path) -> io::Result<()> {
    for entry in device::if_found(fs::read_dir(data.join(FOLDER)))?.into_iter().flatten() {
        let entry = entry?;
        let path = entry.path();
        let is_ours = entry.file_name().to_string_lossy().starts_with("ring-") && path.is_dir();
        if is_ours && path.extension().is_some_and(|it| it == UNFINISHED) {
            fs::remove_dir_all(path)?;
        }
    }
    Ok(())
}

/// An error stops the server, whose log still leads to this state. So no copy is lost to a full disk.
pub fn store(shared: &Shared, dropped: &Dropped, waiting: &mut Waiting) -> io::Result<()> {
    let marks = shared.folder.join(COPIED_OUT);
    let mark = marks.join(dropped.digest().to_string());
    if !mark.try_exists()? && copy_out(shared, dropped, waiting)? {
        fs::create_dir_all(marks).and_then(|()| File::create(mark))?;
    }
    shared.kept.with_pins(|pins| pins.release(pins_of(dropped).0, Time(u64::MAX)));
    Ok(())
}

/// Copies the versions that no folder of this ring lists yet into a new folder. Returns false if the state is damaged.
fn copy_out(shared: &Shared, dropped: &Dropped, waiting: &mut Waiting) -> io::Result<bool> {
    let (all, of_ring) = (shared.folder.join(FOLDER), format!("ring-{}-before-", dropped.ring));
    let name = format!("{of_ring}epoch-{}-{:016x}", dropped.by, dropped.term.0);
    let (mut done, mut nth) = (all.join(&name), 1);
    while done.try_exists()? {
        nth += 1;
        done = all.join(format!("{name}-{nth}"));
    }
    // The search may take minutes, and the operator must not wipe this disk meanwhile.
    let draft = done.with_extension(UNFINISHED);
    fs::create_dir_all(&draft)?;
    let (listed, mut has_news, mut is_whole) = (listed(&all, &of_ring)?, false, true);
    let mut lists = Lists::create(&draft)?;
    // A secondary's copies are no part of its cache's limit, and must not fill its disk.
    let spared = (shared.role == Role::Secondary).then(|| room(&draft) / 2);
    let began = Instant::now();
    let (mut private, mut left_out) = (HashSet::new(), LeftOut::new(&draft)?);
    for version in dropped.versions() {
        let Ok((key, version)) = version else {
            shared.nodes.check_reads_since(began)?;
            lists.remark("the rest of the state is damaged")?;
            (has_news, is_whole) = (has_news || nth == 1, false);
            break;
        };
        if !listed.contains(&Hash::of_bytes(describe(&key, &version).as_bytes())) {
            let content = version
                .content
                .map(|content| copy_or_leave(shared, &draft, key.project, content, spared, &mut left_out))
                .transpose()?;
            let sealed = sealed_name(&key, &version);
            let with = sealed.as_ref().map(|name| format!("{name}, with ")).unwrap_or_default();
            lists.add(&key, &version, &format!("{with}{}", content.as_deref().unwrap_or("deleted")))?;
            if let Some(name) = sealed {
                private.insert(key.project);
                let text = SealedVersion { key, version }.to_text();
                write_or_leave(shared, &draft, name, text, spared, &mut left_out)?;
            }
            has_news = true;
        }
    }
    if dropped.is_unlisted || !is_whole && nth == 1 {
        let (copied, left) = copy_unlisted(shared, &draft, dropped, &mut left_out)?;
        lists.remark(&format!("{copied} chunks of unknown versions, and {NO_ROOM}{left} more"))?;
        has_news |= copied + left > 0;
    }
    for project in private {
        is_whole &= copy_keys(shared, &draft, dropped, project)?;
    }
    let lists = lists.finish()?;
    if !has_news {
        return fs::remove_dir_all(&draft).map(|()| is_whole);
    }
    lists.iter().try_for_each(|list| shared.device.sync(list))?;
    left_out.sync(shared)?;
    shared.device.sync_folder(&draft)?;
    fs::rename(&draft, &done)?;
    waiting.add(shared, &done)?;
    shared.device.sync_folder(&all)?;
    shared.device.sync_folder(&shared.folder).map(|()| is_whole)
}

/// Copies the range's chunks that no readable version has, since any may be of a dropped save. They may be a whole ring's, so
/// they get half of the room. Returns how many it copied, and how many it left out.
fn copy_unlisted(
    shared: &Shared,
    folder: &Path,
    dropped: &Dropped,
    left_out: &mut LeftOut,
) -> io::Result<(u64, u64)> {
    let (mut listed, mut visited) = (HashSet::new(), Visited::default());
    for (key, version) in dropped.state.all_versions(&dropped.range).flatten() {
        let Some(content) = version.content else { continue };
        listed.extend(chunks_of(shared, key.project, content, &mut visited)?);
    }
    let (spared, mut copied, mut left) = (room(folder) / 2, 0, 0);
    let first = ChunkId { project: dropped.range.start.project, hash: Hash::default() };
    let pages = successors(Some(shared.kept_after(Some(first), PAGE)), |page| {
        page.last().map(|(last, _)| shared.kept_after(Some(*last), PAGE))
    });
    let in_range = pages.flatten().take_while(|(id, _)| dropped.range.meets(id.project));
    for (id, kept) in in_range.filter(|(id, _)| !listed.contains(id)) {
        if kept.size > room(folder).saturating_sub(spared) || lacks_inodes(folder) {
            left_out.chunk(id, kept.size)?;
            left += 1;
        } else if let Some(bytes) = read(shared, &id)? {
            write_chunk(shared, folder, &id, &bytes)?;
            copied += 1;
        }
    }
    Ok((copied, left))
}

/// A content's chunks, but for those below an index that this disk lacks, or that has been visited.
fn chunks_of(
    shared: &Shared,
    project: ProjectId,
    content: Content,
    visited: &mut Visited,
) -> io::Result<Vec<ChunkId>> {
    let (mut chunks, mut all) = (DistinctWalk::new(project, content).map_err(io::Error::other)?, Vec::new());
    while let Some((id, size)) = chunks.need(visited) {
        all.push(id);
        if size.is_none() && read(shared, &id)?.is_none_or(|index| chunks.open(&index).is_err()) {
            chunks.skip();
        }
    }
    Ok(all)
}

fn write_chunk(shared: &Shared, folder: &Path, id: &ChunkId, bytes: &[u8]) -> io::Result<()> {
    write_file(shared, &folder.join(chunk_name(id.hash)), bytes)
}

fn write_file(shared: &Shared, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes).and_then(|()| shared.device.sync(&file))
}

/// Returns false if the state is damaged.
fn copy_keys(shared: &Shared, folder: &Path, dropped: &Dropped, project: ProjectId) -> io::Result<bool> {
    let start = Instant::now();
    let (keys, has_all) = keys_of(&dropped.state, project);
    if !has_all {
        shared.nodes.check_reads_since(start)?;
    }
    let mut file = File::create(folder.join(SealedKeys::file_name(project)))?;
    file.write_all(keys.to_text().as_bytes())?;
    shared.device.sync(&file).map(|()| has_all)
}

/// The hash of the [description](describe) of each version in the finished folders whose names have this prefix.
fn listed(all: &Path, prefix: &str) -> io::Result<HashSet<Hash>> {
    let mut listed = HashSet::new();
    for folder in fs::read_dir(all)? {
        let (name, path) = folder.map(|it| (it.file_name(), it.path()))?;
        // A list that cannot be read costs only a second copy.
        if name.to_string_lossy().starts_with(prefix)
            && path.extension().is_none()
            && let Ok(list) = File::open(path.join(LIST))
        {
            let lines = BufReader::new(list).lines().map_while(Result::ok);
            listed
                .extend(lines.filter_map(|line| Some(Hash::of_bytes(line.rsplit_once('\t')?.0.as_bytes()))));
        }
    }
    Ok(listed)
}

fn room(folder: &Path) -> u64 {
    device::space_under(folder).filter(|space| space.total > 0).map_or(u64::MAX, |space| space.room())
}

/// Small files use up the inodes long before the bytes.
fn lacks_inodes(folder: &Path) -> bool {
    device::spare_inodes(folder) == 0
}

/// Whether a file of this size would leave less room than `spared`, or too few inodes.
fn must_wait(folder: &Path, size: u64, spared: Option<u64>) -> bool {
    spared.is_some_and(|spared| size > room(folder).saturating_sub(spared)) || lacks_inodes(folder)
}

fn write_or_leave(
    shared: &Shared,
    folder: &Path,
    name: String,
    text: String,
    spared: Option<u64>,
    left_out: &mut LeftOut,
) -> io::Result<()> {
    if must_wait(folder, text.len() as u64, spared) {
        return left_out.file(name, text);
    }
    write_file(shared, &folder.join(name), text.as_bytes())
}

/// Returns what the list says of this content.
fn copy_or_leave(
    shared: &Shared,
    folder: &Path,
    project: ProjectId,
    content: Content,
    spared: Option<u64>,
    left_out: &mut LeftOut,
) -> io::Result<String> {
    if must_wait(folder, content.size, spared) {
        return left_out.content(shared, project, content);
    }
    copy(shared, folder, project, content)
}

/// Returns what the list says of this content.
fn copy(shared: &Shared, folder: &Path, project: ProjectId, content: Content) -> io::Result<String> {
    let name = content.root.to_string();
    // A few chunks can describe terabytes.
    let fits = shared.space().is_none_or(|space| content.size <= space.room() / 2);
    // Each chunk of a private content is sealed by itself, so joining them would lose where each ends.
    if fits && !project.is_private() && join(shared, &folder.join(&name), project, content)? {
        return Ok(name);
    }
    let (mut visited, mut found) = (Visited::default(), 0);
    let mut chunks = DistinctWalk::new(project, content).map_err(io::Error::other)?;
    while let Some((id, size)) = chunks.need(&mut visited) {
        let bytes = read(shared, &id)?;
        if let Some(bytes) = &bytes {
            write_chunk(shared, folder, &id, bytes)?;
            found += 1;
        }
        if size.is_none() && bytes.is_none_or(|index| chunks.open(&index).is_err()) {
            chunks.skip();
        }
    }
    Ok(format!("{found} chunks of {name}"))
}

/// Writes the content as one file. Returns false if this disk lacks some of it.
///
/// ⚠ Chunks are kept by project, and the file may have been made from another's. So only a whole copy takes its name.
fn join(shared: &Shared, path: &Path, project: ProjectId, content: Content) -> io::Result<bool> {
    let draft = path.with_extension("part");
    let mut file = File::create(&draft)?;
    if !write_content(&mut file, content, |hash| read(shared, &ChunkId { project, hash }))? {
        return fs::remove_file(draft).map(|()| false);
    }
    shared.device.sync(&file)?;
    fs::rename(draft, path).map(|()| true)
}

/// `None` only if this disk lacks the chunk. One that cannot be read now is an error, since it is deleted after the copy.
fn read(shared: &Shared, id: &ChunkId) -> io::Result<Option<Blob>> {
    device::patiently(|| match shared.chunk(id) {
        None if shared.kept.has_a_place(id)? => {
            Err(io::Error::other("a chunk to be set aside cannot be read"))
        }
        read => Ok(read),
    })
}

#[cfg(test)]
mod tests {
    use keel_machine::Space;

    use super::*;
    use crate::Config;

    /// A chunk that is only queued would take more room than the test says is left.
    fn put_on_disk(shared: &Shared, project: ProjectId, chunks: &[keel_proof::content::Chunk]) {
        let mut packer = crate::chunks::Packer::new(shared.kept.clone());
        for chunk in chunks {
            let id = ChunkId { project, hash: chunk.hash };
            shared.queue_chunk(id, &chunk.bytes);
            packer.append(id, &chunk.bytes).unwrap();
        }
        packer.sync().unwrap();
        packer.synced(true).into_iter().for_each(|packed| shared.kept.index(packed).unwrap());
    }

    #[test]
    fn a_secondary_copies_a_version_only_if_room_is_left_and_a_primary_always() {
        let (folder, project) = (tempfile::tempdir().unwrap(), ProjectId(1));
        let shared = Shared::open(folder.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        let (content, chunks) = keel_proof::content::split(Blob::from(vec![7; 1000]));
        put_on_disk(&shared, project, &chunks);
        device::SPACE.set(Some(Space { free: 12_000, total: 100_000 }));
        let mut left_out = LeftOut::new(folder.path()).unwrap();
        let said = [Some(1001), Some(1000), None].map(|spared| {
            copy_or_leave(&shared, folder.path(), project, content, spared, &mut left_out).unwrap()
        });
        let name = content.root.to_string();
        assert_eq!(said, [format!("no room for {name}"), name.clone(), name]);
    }

    #[test]
    fn a_private_versions_own_file_waits_for_room_too() {
        let data = tempfile::tempdir().unwrap();
        let shared = Shared::open(data.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        device::SPACE.set(Some(Space { free: 9_000, total: 100_000 }));
        let mut left_out = LeftOut::new(data.path()).unwrap();
        let is_written = [Some(0), None].map(|spared| {
            write_or_leave(&shared, data.path(), "x".into(), "sealed".into(), spared, &mut left_out).unwrap();
            data.path().join("x").exists()
        });
        assert_eq!(is_written, [false, true]);
    }

    #[test]
    fn a_copy_outlasts_the_same_content_in_a_project_that_lacks_its_chunks() {
        let data = tempfile::tempdir().unwrap();
        let shared = Shared::open(data.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        let (content, chunks) = keel_proof::content::split(Blob::from(vec![7; 10]));
        shared.queue_chunk(ChunkId { project: ProjectId(1), hash: content.root }, &chunks[0].bytes);
        let (folder, name) =
            (data.path().join(FOLDER).join("ring-1-before-epoch-1-0"), content.root.to_string());
        fs::create_dir_all(&folder).unwrap();
        let mut left_out = LeftOut::new(&folder).unwrap();
        let said = [1, 2].map(|project| left_out.content(&shared, ProjectId(project), content).unwrap());
        left_out.sync(&shared).unwrap();
        fs::write(folder.join(LIST), format!("one\t{}\n", said[0])).unwrap();
        Waiting::open(&shared).unwrap().go_on(&shared);
        assert_eq!(fs::read(folder.join(&name)).unwrap(), [7; 10]);
        assert_eq!(fs::read_to_string(folder.join(LIST)).unwrap(), format!("one\t{name}\n"));
        assert_eq!(fs::read_dir(folder).unwrap().count(), 2);
    }

    #[test]
    fn a_copy_waits_while_the_disk_is_short_of_inodes() {
        let (data, project) = (tempfile::tempdir().unwrap(), ProjectId(1));
        let shared = Shared::open(data.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        let (content, chunks) = keel_proof::content::split(Blob::from(vec![7; 10]));
        shared.queue_chunk(ChunkId { project, hash: content.root }, &chunks[0].bytes);
        let folder = data.path().join(FOLDER).join("ring-1-before-epoch-1-0");
        fs::create_dir_all(&folder).unwrap();
        device::SPACE.set(Some(Space { free: 300 << 20, total: 400 << 20 }));
        device::INODES.set(Some(0));
        let mut left_out = LeftOut::new(&folder).unwrap();
        let said = copy_or_leave(&shared, &folder, project, content, None, &mut left_out).unwrap();
        left_out.file("x.private".into(), "sealed".into()).and_then(|()| left_out.sync(&shared)).unwrap();
        fs::write(folder.join(LIST), format!("x\t{said}\n")).unwrap();
        let mut waiting = Waiting::open(&shared).unwrap();
        let copies = [1, 100].map(|inodes| {
            device::INODES.set(Some(inodes));
            waiting.go_on(&shared);
            [content.root.to_string(), "x.private".into()].map(|name| fs::read(folder.join(name)).ok())
        });
        assert_eq!(copies, [[None, None], [Some(vec![7; 10]), Some(b"sealed".to_vec())]]);
    }

    #[test]
    fn what_had_no_room_is_pinned_at_a_start_until_it_is_copied_or_its_folder_is_deleted() {
        for is_deleted in [false, true] {
            let (data, project) = (tempfile::tempdir().unwrap(), ProjectId(1));
            let shared = Shared::open(data.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
            let bytes = Blob::from(Vec::from_iter((0..1_000_000u32).flat_map(u32::to_le_bytes)));
            let (content, mut chunks) = keel_proof::content::split(bytes.clone());
            let (loose, more) = keel_proof::content::split(Blob::from(vec![7; 10]));
            chunks.extend(more);
            let id = |hash| ChunkId { project, hash };
            put_on_disk(&shared, project, &chunks);
            let pinned = || chunks.iter().filter(|it| shared.kept.is_pinned(&id(it.hash))).count();
            let set_free = |free: u64| device::SPACE.set(Some(Space { free: free << 20, total: 400 << 20 }));

            set_free(36);
            let folder = data.path().join(FOLDER).join("ring-1-before-epoch-1-0");
            fs::create_dir_all(&folder).unwrap();
            let mut left_out = LeftOut::new(&folder).unwrap();
            let said = copy_or_leave(&shared, &folder, project, content, Some(0), &mut left_out).unwrap();
            left_out.chunk(id(loose.root), loose.size).and_then(|()| left_out.sync(&shared)).unwrap();
            fs::write(folder.join(LIST), format!("no room for me\t{said}\n")).unwrap();

            let mut waiting = Waiting::open(&shared).unwrap();
            set_free(46);
            waiting.go_on(&shared);
            assert_eq!(pinned(), chunks.len());
            if is_deleted {
                fs::remove_dir_all(&folder).unwrap()
            } else {
                set_free(50)
            }
            waiting.go_on(&shared);
            Waiting::open(&shared).unwrap();
            assert_eq!(pinned(), 0);
            if !is_deleted {
                assert!(fs::read(folder.join(content.root.to_string())).unwrap() == bytes[..]);
                assert_eq!(fs::read(folder.join(format!("{}.chunk", loose.root))).unwrap(), [7; 10]);
                let list = fs::read_to_string(folder.join(LIST)).unwrap();
                assert_eq!(list, format!("no room for me\t{}\n", content.root));
            }
        }
    }
}
