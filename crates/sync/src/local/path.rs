//! A local path that stays in the folder that the user chose, whatever names and links others have made.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, Result, bail, ensure};
use keel_client::{Draft, Kind, printable};
use rustix::fs::{AtFlags, Mode, OFlags, Stat};
use rustix::io::Errno;

use super::kept;

const OPEN_FOLDER: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// A name below a top folder. The user typed the top, so links on the way to the top are followed.
/// No link below the top is followed, not even one that appears while a command runs.
#[derive(Clone, Debug)]
pub struct LocalPath {
    top: Arc<Path>,
    anchor: Option<Arc<Anchor>>,
    /// Plain names only. It is empty for the top itself.
    below: PathBuf,
}

/// The nearest folder at or above a top that existed when the command began, held open.
#[derive(Debug)]
struct Anchor {
    folder: OwnedFd,
    /// The way from there to the top.
    missing: PathBuf,
}

impl LocalPath {
    pub fn top(top: &Path) -> Self {
        Self { top: top.into(), anchor: None, below: PathBuf::new() }
    }

    /// A top that stays where it is now. A link that appears on the way to it later is not followed.
    pub fn anchored(top: &Path) -> Result<Self> {
        let anchor = top.ancestors().find_map(|above| {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let folder = rustix::fs::open(Path::new(".").join(above), flags, Mode::empty()).ok()?;
            Some(Anchor { folder, missing: top.strip_prefix(above).ok()?.into() })
        });
        let anchor = anchor.with_context(|| format!("cannot open {}", top.display()))?;
        Ok(Self { anchor: Some(anchor.into()), ..Self::top(top) })
    }

    /// The path of `name`, a name in a [`Listing`](crate::Listing). It is checked, since a hostile writer may have
    /// chosen it.
    pub fn below(&self, name: &str, kind: Kind) -> Result<Self> {
        let is_folder = kind == Kind::Folder;
        if is_folder && name.is_empty() {
            return Ok(self.clone());
        }
        let below = name.strip_suffix('/').filter(|_| is_folder).unwrap_or(name);
        ensure!(
            below.split('/').all(is_plain),
            "its name is not safe as a local path; copy it alone, and give it one"
        );
        Ok(self.join(OsStr::new(below)))
    }

    /// A file that the user named. If the file is a link, a download replaces the link.
    pub fn typed(path: &Path) -> Result<Self> {
        let name = path.file_name().with_context(|| format!("{} names no file", path.display()))?;
        Ok(Self::top(path.parent().unwrap_or(path)).join(name))
    }

    /// The path of one entry of this folder.
    pub fn join(&self, name: &OsStr) -> Self {
        let mut below = PathBuf::with_capacity(self.below.as_os_str().len() + 1 + name.len());
        below.extend([self.below.as_os_str(), name]);
        Self { top: self.top.clone(), anchor: self.anchor.clone(), below }
    }

    /// The path beside this one whose name has this ending too.
    pub(crate) fn with_ending(&self, ending: &str) -> Self {
        let mut below = self.below.clone().into_os_string();
        below.push(ending);
        Self { below: below.into(), ..self.clone() }
    }

    /// Whether a file or a link has this name.
    pub(crate) fn is_taken(&self) -> bool {
        self.to_path().symlink_metadata().is_ok_and(|found| !found.is_dir())
    }

    /// The way from the top to here.
    pub(super) fn name(&self) -> &Path {
        &self.below
    }

    pub(super) fn top_path(&self) -> &Path {
        &self.top
    }

    pub(super) fn is_top(&self) -> bool {
        self.below.as_os_str().is_empty()
    }

    /// The whole path. Opening it follows links, so never write through it.
    pub fn to_path(&self) -> PathBuf {
        if self.is_top() { self.top.to_path_buf() } else { self.top.join(&self.below) }
    }

    /// Opens the folder that holds this path, one component at a time. Returns that folder, and the path's name in
    /// it.
    pub(crate) fn open_parent(&self) -> Result<(OwnedFd, OsString)> {
        let mut folder = self.open_top(false)?;
        let mut parts = self.below.iter();
        let name = parts.next_back().unwrap_or(OsStr::new("."));
        for part in parts {
            folder = open_subfolder(&folder, part)?;
        }
        Ok((folder, name.to_owned()))
    }

    /// Opens the top. With `makes`, it first makes any folder on the way that is missing.
    pub(super) fn open_top(&self, makes: bool) -> Result<OwnedFd> {
        let Some(Anchor { folder, missing }) = self.anchor.as_deref() else {
            let top = rustix::fs::open(Path::new(".").join(&self.top), OPEN_FOLDER, Mode::empty());
            return Ok(top.map_err(io::Error::from)?);
        };
        let mut reached = None::<OwnedFd>;
        for part in missing {
            let parent = reached.as_ref().unwrap_or(folder);
            match makes.then(|| rustix::fs::mkdirat(parent, part, Mode::from_raw_mode(0o777))) {
                None | Some(Ok(()) | Err(Errno::EXIST)) => {}
                Some(Err(error)) => return Err(io::Error::from(error).into()),
            }
            reached = Some(open_subfolder(parent, part)?);
        }
        reached.map_or_else(|| open_subfolder(folder, OsStr::new(".")), Ok)
    }

    /// Whether the top's path still leads to the folder that this is anchored in, or both are missing.
    pub(crate) fn is_in_place(&self) -> bool {
        let anchored = self.open_top(false).ok().and_then(|top| rustix::fs::fstat(top).ok());
        let named = rustix::fs::stat(Path::new(".").join(&self.top).join(".")).ok();
        anchored.map(|it| (it.st_dev, it.st_ino)) == named.map(|it| (it.st_dev, it.st_ino))
    }

    pub(super) fn open_folder(&self) -> Result<OwnedFd> {
        let (parent, name) = self.open_parent()?;
        open_subfolder(&parent, &name)
    }

    /// Opens this folder, or else the nearest above it that exists.
    pub(super) fn open_nearest_folder(&self) -> Result<OwnedFd> {
        let mut folders = self.below.ancestors().map(|below| Self { below: below.into(), ..self.clone() });
        match (folders.find_map(|folder| folder.open_folder().ok()), &self.anchor) {
            (Some(folder), _) => Ok(folder),
            (None, Some(anchor)) => open_subfolder(&anchor.folder, OsStr::new(".")),
            (None, None) => self.open_top(false),
        }
    }
}

pub(super) fn open_subfolder(folder: &OwnedFd, name: &OsStr) -> Result<OwnedFd> {
    match rustix::fs::openat(folder, name, OPEN_FOLDER | OFlags::NOFOLLOW, Mode::empty()) {
        Err(Errno::LOOP | Errno::NOTDIR) => {
            bail!("{} is a link or a file, not a folder", printable(&name.to_string_lossy()))
        }
        opened => Ok(opened.map_err(io::Error::from)?),
    }
}

/// Whether a component of a name is safe. A draft's name is not, since such a file could replace a download in
/// progress, and neither are those under which old files are kept.
fn is_plain(part: &str) -> bool {
    !(matches!(part, "" | "." | "..")
        || part.contains('\0')
        || Draft::is_hidden_name(part)
        || kept::is_folder_name(part)
        || kept::is_aside_name(part))
}

impl fmt::Display for LocalPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = self.to_path();
        for chunk in path.as_os_str().as_encoded_bytes().utf8_chunks() {
            write!(f, "{}{}", printable(chunk.valid()), chunk.invalid().escape_ascii())?;
        }
        Ok(())
    }
}

pub(super) fn stat_in(folder: &OwnedFd, name: &OsStr) -> rustix::io::Result<Stat> {
    rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder() {
        let outside = tempfile::tempdir().unwrap();
        let top = outside.path().join("in");
        std::fs::create_dir_all(top.join("a")).unwrap();
        std::os::unix::fs::symlink(outside.path(), top.join("up")).unwrap();
        let open = |name: &str| LocalPath::top(&top).below(name, Kind::File)?.open_parent();
        assert_eq!(open("a/b").unwrap().1, "b");

        let draft = Draft::hidden_name(OsStr::new("b"));
        for hostile in
            ["../x", "a/../../x", "/etc/x", "up/x", "up/in/x", "..", "", "a/", "a//x", "a\0", &draft]
        {
            assert!(open(hostile).is_err(), "{hostile}");
        }
    }

    #[test]
    fn a_link_that_takes_the_place_of_the_top_is_not_followed() {
        let outside = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| outside.path().join(name));
        std::fs::create_dir(&old).unwrap();
        let tops = [&old, &new].map(|top| LocalPath::anchored(top).unwrap());
        std::fs::remove_dir(&old).unwrap();
        [old, new].iter().for_each(|top| std::os::unix::fs::symlink(outside.path(), top).unwrap());
        for top in tops {
            _ = top.open_top(true).map(|folder| rustix::fs::mkdirat(folder, "written", Mode::RWXU));
        }
        assert!(!outside.path().join("written").exists());
    }
}
