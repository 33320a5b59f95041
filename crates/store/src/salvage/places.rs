//! Where each chunk or node of a folder is, in 24 bytes of memory for each.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use keel_proof::{Blob, Hash};

use crate::nodes::segment::Tag;

#[derive(Default)]
pub struct Places {
    files: Vec<PathBuf>,
    all: Vec<Place>,
}

struct Place {
    tag: Tag,
    offset: u64,
    file: u32,
    size: u32,
}

impl Places {
    /// The places that are added from now on are in this file.
    pub fn begin_file(&mut self, path: &Path) {
        self.files.push(path.into());
    }

    pub fn add(&mut self, tag: Tag, offset: u64, size: u32) {
        self.all.push(Place { tag, offset, file: self.files.len() as u32 - 1, size });
    }

    /// Call it before the first read.
    pub fn sorted(mut self) -> Self {
        self.all.sort_unstable_by_key(|place| place.tag);
        self
    }

    /// The bytes at each readable place that may have this hash. The caller checks them.
    pub fn read(&self, hash: &Hash) -> impl Iterator<Item = Blob> {
        let tag = Tag::of(hash);
        let from_first = &self.all[self.all.partition_point(|place| place.tag < tag)..];
        from_first.iter().take_while(move |place| place.tag == tag).filter_map(|place| {
            let mut bytes = vec![0; place.size as usize];
            File::open(&self.files[place.file as usize])
                .ok()?
                .read_exact_at(&mut bytes, place.offset)
                .ok()?;
            Some(bytes.into())
        })
    }
}
