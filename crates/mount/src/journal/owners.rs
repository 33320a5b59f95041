//! Which process has a journal whose disk gives no locks.
//!
//! A process claims it by making the first free link `owner-N`, whose target names that process. It may pass over only the
//! links of processes that have surely ended. Only its maker removes a link, so those stay, and no two pass the same way.

use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::{About, or_none};

/// Marks a journal that is claimed in this way, even by a machine that has locks there.
const MARK: &str = "lockless";

/// The journal is this process's until this is dropped.
pub struct Claim(PathBuf);

pub fn mark(journal: &Path) -> io::Result<()> {
    fs::write(journal.join(MARK), "")
}

pub fn is_marked(journal: &Path) -> io::Result<bool> {
    fs::exists(journal.join(MARK))
}

/// `None` if another process may have the journal, or it is gone.
pub fn claim(journal: &Path) -> io::Result<Option<Claim>> {
    let Some(link) = free_link(journal)? else { return Ok(None) };
    let process = running("self")?.ok_or_else(|| io::Error::other("/proc does not show this process"))?;
    match or_none(symlink(format!("{} {process}", whereabouts()?.join(" ")), &link)) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(None),
        made => Ok(made?.map(|()| Claim(link))),
    }
}

/// `None` if a process may have the journal.
pub fn free_link(journal: &Path) -> io::Result<Option<PathBuf>> {
    first_link(journal).map(|(link, is_free)| (is_free == Some(true)).then_some(link))
}

/// The link of the journal's owner, if nothing here can tell whether that has ended.
pub fn doubtful_link(journal: &Path) -> io::Result<Option<PathBuf>> {
    first_link(journal).map(|(link, is_free)| is_free.is_none().then_some(link))
}

/// The first link that is not of an ended process, and whether it is free, if that can be told.
fn first_link(journal: &Path) -> io::Result<(PathBuf, Option<bool>)> {
    let mut number = 0;
    loop {
        let link = journal.join(format!("owner-{number}"));
        let Some(owner) = or_none(fs::read_link(&link))? else { return Ok((link, Some(true))) };
        if let answer @ (None | Some(false)) = has_ended(&owner.to_string_lossy())? {
            return Ok((link, answer));
        }
        // It may have removed its link just before it ended.
        number += u32::from(or_none(fs::read_link(&link))? == Some(owner));
    }
}

/// Nothing tells that of a process on another machine, or in another container since this one's start.
fn has_ended(owner: &str) -> io::Result<Option<bool>> {
    let [machine, boot, processes, id, start] = Vec::from_iter(owner.split(' '))[..] else {
        return Ok(None);
    };
    let here = whereabouts()?;
    if machine != here[0] || (boot == here[1] && processes != here[2]) {
        return Ok(None);
    }
    Ok(Some(boot != here[1] || running(id)? != Some(format!("{id} {start}"))))
}

/// Names this machine, its last start, and the processes that `/proc` shows.
fn whereabouts() -> io::Result<[String; 3]> {
    let machine = [About::this_machine(), or_none(fs::read("/etc/machine-id"))?.unwrap_or_default()].concat();
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let numbers = [crc_fast::crc64_nvme(&machine), crc_fast::crc64_nvme(&boot), fs::metadata("/proc")?.dev()];
    Ok(numbers.map(|number| format!("{number:x}")))
}

/// A process's id and the time of its start, unless all its threads have ended.
fn running(id: &str) -> io::Result<Option<String>> {
    let stat = match or_none(fs::read(format!("/proc/{id}/stat"))) {
        Err(error) if error.raw_os_error() == Some(libc::ESRCH) => Vec::new(),
        stat => stat?.unwrap_or_default(),
    };
    let stat = String::from_utf8_lossy(&stat);
    let Some(((id, _), (_, rest))) = stat.split_once(' ').zip(stat.rsplit_once(") ")) else {
        return Ok(None);
    };
    let [state, threads, start] = [0, 17, 19].map(|index| rest.split(' ').nth(index).unwrap_or_default());
    Ok(((state, threads) != ("Z", "1")).then(|| format!("{id} {start}")))
}

impl Drop for Claim {
    fn drop(&mut self) {
        // One that stays counts only until this process ends.
        _ = fs::remove_file(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_is_taken_over_only_from_a_process_that_has_surely_ended() {
        // Which of the machine, its start, its `/proc`, the id and the process's start are another's.
        for (others, is_free) in
            [(&[][..], false), (&[4], true), (&[1], true), (&[0, 1, 4], false), (&[2, 4], false)]
        {
            let journal = tempfile::tempdir().unwrap();
            let first = claim(journal.path()).unwrap().unwrap();
            let (link, own) = (first.0.clone(), fs::read_link(&first.0).unwrap());
            drop(first);
            let mut owner = Vec::from_iter(own.to_str().unwrap().split(' '));
            others.iter().for_each(|index| owner[*index] = "other");
            symlink(owner.join(" "), link).unwrap();
            let second = claim(journal.path()).unwrap();
            assert_eq!(second.is_some(), is_free, "{others:?}");
            assert!(claim(journal.path()).unwrap().is_none());
        }
    }
}
