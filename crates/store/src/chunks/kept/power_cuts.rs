//! Cuts the power before every sync of a move of content to another folder.
//!
//! The test notes what each sync makes durable. A cut then keeps either that or everything, separately for the files'
//! bytes, for the names in folders, and for the index.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use keel_proof::content::ChunkId;
use keel_proof::{Hash, ProjectId};

use super::{Compactor, Kept, Packer};
use crate::content_folders::ContentFolders;
use crate::device::{self, Device, ON_SYNC};
use crate::index::Index;
use crate::page_cache::PageCache;

const CHUNKS: u32 = 24;

/// Each file's bytes, or `None` for a folder.
type Image = BTreeMap<PathBuf, Option<Rc<[u8]>>>;

fn chunk(nth: u32) -> (ChunkId, Vec<u8>) {
    let bytes = nth.to_le_bytes().repeat(if nth < 6 { 250_000 } else { 100 });
    (ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) }, bytes)
}

fn image_of(path: &Path) -> Image {
    let inside = fs::read_dir(path).into_iter().flatten().flat_map(|entry| image_of(&entry.unwrap().path()));
    // The index's journal is mostly zeros at its end, which say nothing.
    let trim = |mut bytes: Vec<u8>| {
        let zeros = bytes.rchunks(4096).take_while(|page| **page == [0; 4096]).count().saturating_sub(1);
        bytes.truncate(
            bytes.len() - if path.extension().is_some_and(|it| it == "jnl") { zeros * 4096 } else { 0 },
        );
        bytes.into()
    };
    inside.chain([(path.to_owned(), fs::read(path).ok().map(trim))]).collect()
}

fn open_index(top: &Path) -> Index {
    Index::open(top.join("index"), Device::default(), 16 << 20).unwrap()
}

fn open(top: &Path, index: &Index, named: &str) -> Arc<Kept> {
    let folders =
        ContentFolders::open(&top.join("disks/data"), &[top.join("disks").join(named)], &[]).unwrap();
    Kept::open(folders, Device::default(), PageCache::under(top).into(), index.clone()).unwrap().into()
}

fn move_all(kept: &Kept) {
    let mut compactor = Compactor::default();
    (0..12).for_each(|_| _ = compactor.step(kept).unwrap());
    assert_eq!(kept.folders.retiring_packs().unwrap(), [0u64; 0]);
}

fn assert_whole(kept: &Kept) {
    assert!((0..CHUNKS).all(|nth| kept.is_sound(&chunk(nth).0)), "a chunk is lost");
}

#[derive(Default)]
struct Durable {
    /// By inode.
    lengths: BTreeMap<u64, usize>,
    names: BTreeSet<PathBuf>,
    index: Image,
    cuts: BTreeSet<Image>,
}

impl Durable {
    fn cut(&mut self, top: &Path, index: &Index) {
        index.sync().unwrap();
        let (disks, newest_index) = (image_of(&top.join("disks")), image_of(&top.join("index")));
        for kept in 0..8 {
            let mut image = disks.clone();
            image.retain(|path, _| {
                kept & 1 > 0 || path.ancestors().take_while(|it| *it != top).all(|it| self.names.contains(it))
            });
            for (path, bytes) in image.iter_mut().filter(|_| kept & 2 == 0) {
                let length = self.lengths.get(&path.metadata().unwrap().ino()).copied().unwrap_or(0);
                bytes
                    .iter_mut()
                    .filter(|bytes| length < bytes.len())
                    .for_each(|bytes| *bytes = bytes[..length].into());
            }
            image.extend(if kept & 4 > 0 { newest_index.clone() } else { self.index.clone() });
            self.cuts.insert(image);
        }
    }

    fn note(&mut self, synced: &Path) {
        let about = synced.metadata().unwrap();
        if synced.ends_with("index") {
            self.index = image_of(synced);
        } else if about.is_dir() {
            self.names.extend(fs::read_dir(synced).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            self.lengths.insert(about.ino(), about.len() as usize);
        }
    }
}

fn move_with_cuts(from: &str, to: &str) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let top = folder.path();
    ["data", from, to].iter().for_each(|name| fs::create_dir_all(top.join("disks").join(name)).unwrap());
    let (index, durable) = (open_index(top), Rc::new(RefCell::new(Durable::default())));
    for pack in [0..12, 12..CHUNKS] {
        let kept = open(top, &index, from);
        let mut packer = Packer::new(kept.clone());
        pack.map(chunk).for_each(|(id, bytes)| packer.append(id, &bytes).unwrap());
        packer.sync().unwrap();
        kept.index(packer.synced(true).unwrap()).unwrap();
    }
    index.sync().unwrap();
    image_of(top).keys().for_each(|path| durable.borrow_mut().note(path));

    let hook = (durable.clone(), top.to_owned(), index.clone());
    ON_SYNC.set(Some(Box::new(move |synced| {
        hook.0.borrow_mut().cut(&hook.1, &hook.2);
        hook.0.borrow_mut().note(synced);
    })));
    move_all(&open(top, &index, to));
    ON_SYNC.set(None);
    durable.borrow_mut().cut(top, &index);
    drop(index);

    assert!(durable.borrow().cuts.len() > 20);
    for image in &durable.borrow().cuts {
        ["disks", "index"].iter().for_each(|name| fs::remove_dir_all(top.join(name)).unwrap());
        for (path, bytes) in image {
            bytes.as_ref().map_or_else(|| fs::create_dir(path), |bytes| fs::write(path, bytes)).unwrap();
        }
        let kept = open(top, &open_index(top), to);
        assert_whole(&kept);
        move_all(&kept);
        assert_whole(&kept);
        assert_eq!(device::numbers_in(&top.join("disks").join(from).join("packs")).unwrap(), [0u64; 0]);
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_move_out_of_the_data_folder_loses_nothing() {
    move_with_cuts("data", "first");
}

#[test]
fn a_power_cut_at_any_step_of_a_move_between_content_folders_loses_nothing() {
    move_with_cuts("first", "second");
}

/// A deleted pack's number can be used again. Its table is then removed, which a power cut may undo.
#[test]
fn the_table_of_an_earlier_pack_hides_no_synced_chunk() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let (top, (id, bytes)) = (folder.path(), chunk(0));
    fs::create_dir_all(top.join("disks/data")).unwrap();
    let kept = open(top, &open_index(top), "data");
    let table = kept.folders.table(1);
    table.append(0, 1000, &[]);
    let durable = Rc::new(RefCell::new(fs::read(&table.path).ok()));
    let hook = Rc::clone(&durable);
    ON_SYNC.set(Some(Box::new(move |synced| _ = hook.borrow_mut().take_if(|_| synced.ends_with("tables")))));
    let mut packer = Packer::new(kept);
    packer.append(id, &bytes).and_then(|()| packer.sync()).unwrap();
    drop(packer);

    durable.take().inspect(|stale| fs::write(&table.path, stale).unwrap());
    assert!(open(top, &open_index(top), "data").is_sound(&id), "a synced chunk is lost");
}
