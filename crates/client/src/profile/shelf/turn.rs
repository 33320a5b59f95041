//! How a reader that the writers keep outrunning gets them to pause. It is no lock: whoever ignores it only costs time.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

/// While this file exists, a writer waits before it begins.
pub(super) const MARK: &str = "reading";

/// A reader asks only once it has tried for this long.
const STARVED: Duration = Duration::from_millis(100);

/// A writer waits for at most this long, since the reader may have been killed or paused.
const LONGEST_TURN: Duration = Duration::from_secs(1);

const POLL: Duration = Duration::from_millis(5);

/// One reading. Its turn ends when this is dropped.
pub(super) struct Turn<'a> {
    folder: &'a Path,
    began: Instant,
    has_asked: bool,
}

impl<'a> Turn<'a> {
    pub fn in_folder(folder: &'a Path) -> Self {
        Self { folder, began: Instant::now(), has_asked: false }
    }

    /// Call this before each further try.
    pub fn ask(&mut self) {
        self.has_asked |= self.began.elapsed() > STARVED && File::create_new(self.folder.join(MARK)).is_ok();
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if self.has_asked {
            _ = fs::remove_file(self.folder.join(MARK));
        }
    }
}

pub(super) fn give_way(folder: &Path) {
    let (mark, began) = (folder.join(MARK), Instant::now());
    while mark.exists() {
        if began.elapsed() > LONGEST_TURN {
            _ = fs::remove_file(mark);
            return;
        }
        std::thread::sleep(POLL);
    }
}
