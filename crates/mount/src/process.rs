//! The processes that call the mount.

use std::fs::File;
use std::io::{BufRead, BufReader};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

/// A process's id, which all its threads share.
pub type Process = Pid;

/// A thread's process. The kernel gives 0 for a thread that is outside the mount's namespace.
pub fn of_thread(thread: u32) -> Option<Process> {
    status(thread, b"Tgid:")
}

/// Its parent comes first.
pub fn ancestors(process: Process) -> impl Iterator<Item = Process> {
    let parent = |it: &Process| status(it.as_raw_pid() as u32, b"PPid:");
    std::iter::successors(parent(&process), parent).take(32)
}

/// It takes a thread's id too.
pub fn has_ended(process: Process) -> bool {
    test_kill_process(process) == Err(Errno::SRCH)
}

/// Whether a thread's process may have a descriptor of a file with this name. One that has ended has none.
pub fn may_have_open(thread: Process, name: &str) -> bool {
    match std::fs::read_dir(format!("/proc/{}/fd", thread.as_raw_pid())) {
        Ok(descriptors) => {
            descriptors.flatten().any(|it| it.path().read_link().is_ok_and(|file| file.ends_with(name)))
        }
        Err(_) => !has_ended(thread),
    }
}

pub fn is_git(process: Process) -> bool {
    std::fs::read(format!("/proc/{}/comm", process.as_raw_pid())).is_ok_and(|name| name == b"git\n")
}

fn status(thread: u32, field: &[u8]) -> Option<Process> {
    let file = File::open(format!("/proc/{thread}/status")).ok()?;
    let mut lines = BufReader::new(file).split(b'\n').map_while(Result::ok);
    let id = lines.find_map(|line| str::from_utf8(line.strip_prefix(field)?).ok()?.trim().parse().ok())?;
    Process::from_raw(id)
}
