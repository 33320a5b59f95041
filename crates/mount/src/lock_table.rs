//! The locks that this machine's programs hold on one file, by Linux's rules.

use crate::process::Process;

/// A lock of `fcntl` on some bytes, or one of `flock` on all of them. The two families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lock {
    /// The kernel's name for a process, or for an open file.
    pub owner: u64,
    /// The open file through which it was taken.
    pub handle: u64,
    pub pid: u32,
    /// The process that made that open file. It holds a lock of `flock` too, as a shell does after `flock 9`.
    pub opener: Option<Process>,
    pub is_flock: bool,
    pub is_exclusive: bool,
    pub first: u64,
    pub last: u64,
}

#[derive(Default)]
pub struct LockTable(Vec<Lock>);

impl Lock {
    pub fn is_held_by(&self, process: Process) -> bool {
        Process::from_raw(self.pid as i32) == Some(process) || self.opener == Some(process)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.is_flock == other.is_flock && self.first <= other.last && other.first <= self.last
    }

    pub fn excludes(&self, other: &Self) -> bool {
        self.owner != other.owner && self.overlaps(other) && (self.is_exclusive || other.is_exclusive)
    }
}

impl LockTable {
    pub fn locks(&self) -> &[Lock] {
        &self.0
    }

    /// Adds a lock in place of whatever its owner has there. It joins neighbours of its kind.
    pub fn add(&mut self, mut lock: Lock) {
        self.clear(&lock);
        let kind = |it: &Lock| (it.owner, it.is_flock, it.is_exclusive);
        let follows = |one: &Lock, other: &Lock| one.last.checked_add(1) == Some(other.first);
        let new = lock;
        for next in
            self.0.extract_if(.., |it| kind(it) == kind(&new) && (follows(it, &new) || follows(&new, it)))
        {
            (lock.first, lock.last) = (lock.first.min(next.first), lock.last.max(next.last));
        }
        self.0.push(lock);
    }

    /// Takes these bytes out of their owner's locks.
    pub fn clear(&mut self, range: &Lock) {
        for old in Vec::from_iter(self.0.extract_if(.., |it| it.owner == range.owner && it.overlaps(range))) {
            self.0.extend((old.first < range.first).then(|| Lock { last: range.first - 1, ..old }));
            self.0.extend((range.last < old.last).then(|| Lock { first: range.last + 1, ..old }));
        }
    }

    pub fn remove_if(&mut self, is_gone: impl Fn(&Lock) -> bool) {
        self.0.retain(|lock| !is_gone(lock));
    }
}
