//! An in-memory file system for tests and the simulator. When it loses power, it drops unsynced writes as
//! arbitrarily as a real disk may.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Files;
use super::format::SECTOR;

/// Clones share one disk.
#[derive(Clone, Default)]
pub struct MemoryFiles(Arc<Mutex<Memory>>);

#[derive(Clone, Default)]
struct Memory {
    /// Each name's index in `files`.
    names: BTreeMap<u64, usize>,
    /// The earlier values of `names` since it was last synced. A crash may go back to any of them.
    former_names: Vec<BTreeMap<u64, usize>>,
    files: Vec<File>,
    /// How many more changes succeed before all fail.
    changes_left: Option<u32>,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// What each sector held before each write to it that is not yet synced, oldest first.
    undo: Vec<(usize, Vec<u8>)>,
}

impl MemoryFiles {
    /// A separate disk with the same contents.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Whether these bytes occur in any file, where a thief would find them.
    pub fn contain(&self, bytes: &[u8]) -> bool {
        let memory = self.0.lock();
        memory.names.values().any(|file| memory.files[*file].bytes.windows(bytes.len()).any(|it| it == bytes))
    }

    /// Lets this many more changes succeed and fails the rest, so that a caller stops in the middle of a step.
    /// `None` removes the limit.
    pub fn fail_after(&self, changes: Option<u32>) {
        self.0.lock().changes_left = changes;
    }

    /// Simulates a power cut. The unsynced changes of the folder, and of each sector, are undone from the newest
    /// backwards for as long as `lost` returns true.
    pub fn lose_power(&self, mut lost: impl FnMut() -> bool) {
        let memory = &mut *self.0.lock();
        for names in memory.former_names.drain(..).rev().take_while(|_| lost()) {
            memory.names = names;
        }
        for file in &mut memory.files {
            let mut reached_disk = Vec::new();
            for (start, before) in file.undo.drain(..).rev() {
                if !reached_disk.contains(&start) && lost() {
                    file.bytes[start..start + SECTOR].copy_from_slice(&before);
                } else {
                    reached_disk.push(start);
                }
            }
        }
    }

    fn change(&self, change: impl FnOnce(&mut Memory)) -> io::Result<()> {
        let memory = &mut *self.0.lock();
        if let Some(changes_left) = &mut memory.changes_left {
            *changes_left = changes_left
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("the limit on changes was reached"))?;
        }
        change(memory);
        Ok(())
    }
}

impl Memory {
    fn names_mut(&mut self) -> &mut BTreeMap<u64, usize> {
        self.former_names.push(self.names.clone());
        &mut self.names
    }

    fn file(&mut self, name: u64) -> &mut File {
        if !self.names.contains_key(&name) {
            let index = self.files.len();
            self.names_mut().insert(name, index);
            self.files.push(File::default());
        }
        &mut self.files[self.names[&name]]
    }
}

impl Files for MemoryFiles {
    fn list(&self) -> io::Result<Vec<u64>> {
        Ok(self.0.lock().names.keys().copied().collect())
    }

    fn read(&self, file: u64) -> io::Result<Option<Vec<u8>>> {
        let memory = self.0.lock();
        Ok(memory.names.get(&file).map(|index| memory.files[*index].bytes.clone()))
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|memory| {
            let file = memory.file(file);
            let (start, end) = (offset as usize, offset as usize + bytes.len());
            file.bytes.resize(file.bytes.len().max(end.next_multiple_of(SECTOR)), 0);
            for sector in (start - start % SECTOR..end).step_by(SECTOR) {
                file.undo.push((sector, file.bytes[sector..sector + SECTOR].to_vec()));
            }
            file.bytes[start..end].copy_from_slice(bytes);
        })
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        self.change(|memory| memory.file(file).undo.clear())
    }

    fn truncate(&mut self, file: u64, offset: u64) -> io::Result<()> {
        let length = self.read(file)?.unwrap_or_default().len();
        self.write(file, offset, &vec![0; length.saturating_sub(offset as usize)])
    }

    fn rename(&mut self, from: u64, to: u64) -> io::Result<()> {
        self.change(|memory| {
            let names = memory.names_mut();
            let moved = names.remove(&from);
            names.extend(moved.map(|index| (to, index)));
        })
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.change(|memory| memory.names_mut().retain(|name, _| *name != file))
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.change(|memory| memory.former_names.clear())
    }

    fn set_aside(&mut self) -> io::Result<()> {
        self.change(|memory| *memory = Memory { changes_left: memory.changes_left, ..Memory::default() })
    }
}
