//! Getting pending bytes out of a journal without Keel, as when the project or the user's right is gone.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Component, Path, PathBuf};

use keel::Kind;

use super::{Change, Journal, Log, Spool};

/// A pending file that has been copied out.
pub struct Rescued {
    pub path: String,
    pub copy: PathBuf,
    /// The ranges that were not written through the mount. The copy has zeros there.
    pub missing: Vec<Range<u64>>,
}

impl Journal {
    /// Copies the pending files of a stopped mount below a folder, and overwrites nothing. Also returns the paths whose
    /// last writes a power cut took.
    pub fn copy_to(&self, folder: &Path) -> io::Result<(Vec<Rescued>, Vec<String>)> {
        let (recovered, mut rescued) = (Log::recover(&self.folder, &Spool::open(&self.folder)?)?, Vec::new());
        for (token, Change { path, attributes, contents, is_removal, .. }) in recovered.changes {
            if is_removal || attributes.kind != Kind::File || contents.unchanged().is_some() {
                continue;
            }
            let parts = Path::new(&self.about.project).components().chain(Path::new(&path).components());
            let below = PathBuf::from_iter(parts.filter(|part| matches!(part, Component::Normal(_))));
            let draft = folder.join(format!("{:016x}", token.0));
            let file = File::create_new(&draft)?;
            file.set_len(contents.size())?;
            let missing = contents.plan(0..contents.size()).write_local(&file)?;
            file.sync_data()?;
            let named = folder.join(if missing.is_empty() { "whole" } else { "partial" }).join(below);
            // Two changes may have one path, and a disk may refuse a name.
            let is_named = !named.exists()
                && named.parent().is_some_and(|parent| fs::create_dir_all(parent).is_ok())
                && fs::rename(&draft, &named).is_ok();
            rescued.push(Rescued { path, copy: if is_named { named } else { draft }, missing });
        }
        rescued.sort_by(|one, other| one.path.cmp(&other.path));
        Ok((rescued, recovered.cut_short))
    }
}
