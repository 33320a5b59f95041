//! What the kernel tells of changes in a local folder. A notice only says where to look, so a lost or false one
//! costs time, and never a file.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result};
use keel::Kind;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use super::schedule::Event;
use crate::{Excludes, LocalPath};

const BUFFER_BYTES: usize = 16 * 1024;

pub enum Origin<'a> {
    Moved(&'a str),
    /// A new file, a hard link, or a move from a folder that is not watched.
    Unknown,
}

pub struct Notices {
    queue: OwnedFd,
    /// The names of each watched folder. One that links lead to can have several.
    folders: HashMap<i32, BTreeSet<String>>,
    /// The name that was last moved away, with the number that the notice of its new name has too.
    last_moved: Option<(u32, String)>,
    /// Whether the kernel has refused to watch one more folder.
    pub is_at_limit: bool,
    /// The folders that have been made or moved in since the caller last emptied this.
    pub new_folders: BTreeSet<String>,
    /// The files that have been made and not written, until the caller takes them out.
    pub unwritten: BTreeSet<String>,
}

impl Notices {
    pub fn new() -> Result<Self> {
        let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
            .context("cannot watch a folder; see `sysctl fs.inotify.max_user_instances`")?;
        Ok(Self {
            queue,
            folders: HashMap::new(),
            last_moved: None,
            is_at_limit: false,
            new_folders: BTreeSet::new(),
            unwritten: BTreeSet::new(),
        })
    }

    /// ⚠ Call this before the folder is listed, so that each change is in the listing or gets a notice.
    pub fn watch(&mut self, name: &str, path: &LocalPath) {
        let changes = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::ATTRIB;
        let names = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        let flags = changes | names | WatchFlags::ONLYDIR | WatchFlags::EXCL_UNLINK;
        match inotify::add_watch(&self.queue, path.to_path(), flags) {
            Ok(watch) => _ = self.folders.entry(watch).or_default().insert(name.into()),
            // The listing meets any other error too, and reports it.
            Err(error) => self.is_at_limit |= error == Errno::NOSPC,
        }
    }

    /// Watches a folder and all below it, without waiting for a round to list them.
    pub fn watch_tree(&mut self, name: String, top: &LocalPath, excludes: &Excludes) {
        let mut folders = vec![name];
        while let Some(name) = folders.pop() {
            let Ok(path) = top.below(&name, Kind::Folder) else { continue };
            let at = path.to_path();
            if !name.is_empty()
                && (excludes.cover(&name) || at.is_symlink() || LocalPath::holds_a_secret(&at))
            {
                continue;
            }
            self.watch(&name, &path);
            for item in at.read_dir().into_iter().flatten().flatten() {
                if item.file_type().is_ok_and(|kind| kind.is_dir()) {
                    folders.extend(item.file_name().to_str().map(|part| format!("{name}{part}/")));
                }
            }
        }
    }

    /// Passes on the notices that have come, with where a new name came from. Returns false if the kernel has dropped some.
    pub fn read(&mut self, mut note: impl FnMut(String, Event, Option<Origin>)) -> io::Result<bool> {
        let (mut buffer, mut is_complete) = ([MaybeUninit::uninit(); BUFFER_BYTES], true);
        let mut reader = inotify::Reader::new(&self.queue, &mut buffer);
        loop {
            let notice = match reader.next() {
                Err(Errno::AGAIN) => return Ok(is_complete),
                notice => notice?,
            };
            let flags = notice.events();
            is_complete &= !flags.intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::UNMOUNT);
            if flags.contains(ReadFlags::IGNORED) {
                self.folders.remove(&notice.wd());
            }
            let Some(part) = notice.file_name() else { continue };
            // Only a listing of the whole can report a name that is not UTF-8.
            let Ok(part) = part.to_str() else {
                is_complete &= !flags.intersects(ReadFlags::CREATE | ReadFlags::MOVED_TO);
                continue;
            };
            for folder in self.folders.get(&notice.wd()).cloned().unwrap_or_default() {
                if flags.contains(ReadFlags::MOVED_FROM | ReadFlags::ISDIR) {
                    forget_below(&self.queue, &mut self.folders, &format!("{folder}{part}/"));
                }
                let name = folder + part + slash(flags);
                let old = self.last_moved.as_ref().filter(|(cookie, _)| *cookie == notice.cookie());
                let is_new = flags.intersects(ReadFlags::CREATE | ReadFlags::MOVED_TO);
                let origin = old.map_or(Origin::Unknown, |(_, name)| Origin::Moved(name));
                note(name.clone(), event(flags), is_new.then_some(origin));
                if is_new && flags.contains(ReadFlags::ISDIR) {
                    self.new_folders.insert(format!("{name}/"));
                } else if flags.contains(ReadFlags::CREATE) {
                    self.unwritten.insert(name.clone());
                } else if !flags.contains(ReadFlags::ATTRIB) {
                    self.unwritten.remove(&name);
                }
                if flags.contains(ReadFlags::MOVED_FROM) {
                    self.last_moved = Some((notice.cookie(), name));
                }
            }
        }
    }
}

/// Stops watching the folders that have moved away. They are watched anew where they turn up.
fn forget_below(queue: &OwnedFd, folders: &mut HashMap<i32, BTreeSet<String>>, top: &str) {
    let is_gone = |_: &i32, names: &mut BTreeSet<String>| {
        names.retain(|name| !name.starts_with(top));
        names.is_empty()
    };
    folders.extract_if(is_gone).for_each(|(watch, _)| _ = inotify::remove_watch(queue, watch));
}

/// A folder's new permissions or times change nothing that it holds.
fn slash(flags: ReadFlags) -> &'static str {
    if flags.contains(ReadFlags::ATTRIB | ReadFlags::ISDIR) { "/" } else { "" }
}

fn event(flags: ReadFlags) -> Event {
    if flags.contains(ReadFlags::DELETE) {
        Event::Removed
    } else if flags.contains(ReadFlags::ATTRIB) {
        Event::Touched
    } else if flags.intersects(ReadFlags::CREATE | ReadFlags::MODIFY) && !flags.contains(ReadFlags::ISDIR) {
        Event::Written
    } else if flags.contains(ReadFlags::MOVED_FROM) {
        Event::MovedAway
    } else if flags.contains(ReadFlags::MOVED_TO) {
        Event::MovedIn
    } else {
        Event::Closed
    }
}
