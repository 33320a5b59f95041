//! The changes that are not in Keel under their names, and never will be. `fsync` fails for each until the user has
//! dealt with it: no call can tell whether its caller is the one who needs to know, or will look at the answer.
//!
//! Each has a file `failed-*` in the journal, so that it outlives a kill. Whoever removes that file dismisses it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::io::Errno;

use super::{Journal, files_named, or_none};
use crate::Error;
use crate::tree::{folder_of, is_within};

const PREFIX: &str = "failed-";

pub struct Failures {
    folder: PathBuf,
    /// By their files, and with whether those could be written.
    all: BTreeMap<PathBuf, (Failure, bool)>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Failure {
    /// `fsync` fails here, and in each folder above.
    path: String,
    /// The conflict's copy that has the change's bytes.
    copy: Option<String>,
    /// Why it was denied, unless it met a conflict.
    denial: Option<String>,
}

impl Failures {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut all = BTreeMap::new();
        for file in files_named(folder, PREFIX)? {
            // One that a power cut has torn still counts for the whole mount.
            let failure = borsh::from_slice(&or_none(fs::read(&file))?.unwrap_or_default());
            all.insert(file, (failure.unwrap_or_default(), true));
        }
        Ok(Self { folder: folder.into(), all })
    }

    pub fn add(&mut self, path: &str, copy: Option<&str>, error: &Error) {
        let denial = error.is_denial().then(|| error.to_string());
        let failure = Failure { path: path.into(), copy: copy.map(Into::into), denial };
        let files = (self.all.len()..).map(|number| self.folder.join(format!("{PREFIX}{number}")));
        let same = self.all.iter().filter(|(_, (other, _))| *other == failure).map(|(file, _)| file.clone());
        let file = same.chain(files.filter(|file| !self.all.contains_key(file))).next();
        let file = file.expect("some number is free");
        let is_written = write(&file, &failure, true).is_ok();
        self.all.insert(file, (failure, is_written));
    }

    /// What `fsync` of this file or folder fails with.
    pub fn within(&mut self, path: &str) -> Option<Error> {
        self.all.retain(|file, (failure, is_written)| {
            !is_within(&failure.path, path) || !*is_written || fs::exists(file).unwrap_or(true)
        });
        let (failure, _) = self.all.values().find(|(failure, _)| is_within(&failure.path, path))?;
        Some(failure.denial.clone().map_or(Error::Conflict, |why| Error::Refused(Errno::ACCESS, why)))
    }

    /// A new change begins at this path, and answers for itself. The folders above it go on failing.
    pub fn start_afresh(&mut self, path: &str) {
        self.revise(|it| {
            is_within(&it.path, path).then(|| Failure { path: folder_of(path).into(), ..it.clone() })
        });
    }

    /// A conflict is over once its copy has the name that it lost. Any other rename, or a removal, may be a job's step
    /// on all the files of a pattern.
    pub fn follow_rename(&mut self, from: &str, to: &str) {
        let lost =
            from.rsplit_once(".conflict-").and_then(|(stem, rest)| Some([stem, rest.get(8..)?].concat()));
        if lost.as_deref() == Some(to) {
            self.end(|failure| failure.copy.as_deref() == Some(from));
        }
        self.start_afresh(to);
        let moved = |path: &String| is_within(path, from).then(|| format!("{to}{}", &path[from.len()..]));
        self.revise(|it| moved(&it.path).map(|path| Failure { path, ..it.clone() }));
        self.revise(|it| moved(it.copy.as_ref()?).map(|copy| Failure { copy: Some(copy), ..it.clone() }));
    }

    /// For a mount that ends in good order. Its notices tell of them.
    pub fn end_all(&mut self) {
        self.end(|_| true);
    }

    fn end(&mut self, is_over: impl Fn(&Failure) -> bool) {
        // A file that stays makes the next mount report it again.
        self.all.extract_if(.., |_, (it, _)| is_over(it)).for_each(|(file, _)| _ = fs::remove_file(file));
    }

    fn revise(&mut self, revised: impl Fn(&Failure) -> Option<Failure>) {
        for (file, (failure, _)) in &mut self.all {
            if let Some(new) = revised(failure) {
                // It may have been dismissed.
                _ = write(file, &new, false);
                *failure = new;
            }
        }
    }
}

fn write(file: &Path, failure: &Failure, creates: bool) -> io::Result<()> {
    let mut file = fs::File::options().write(true).truncate(true).create(creates).open(file)?;
    io::Write::write_all(&mut file, &borsh::to_vec(failure)?)
}

/// The failures that a journal had at one moment.
pub struct Undismissed(Vec<PathBuf>);

impl Undismissed {
    pub(crate) fn of(folder: &Path) -> io::Result<Self> {
        files_named(folder, PREFIX).map(Self)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn dismiss(self) -> io::Result<()> {
        self.0.into_iter().try_for_each(|file| or_none(fs::remove_file(file)).map(drop))
    }
}

impl Journal {
    pub fn failures(&self) -> io::Result<Undismissed> {
        Undismissed::of(&self.folder)
    }
}
