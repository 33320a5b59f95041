//! A network namespace with no name. It lasts as long as this process or a server in it does, so even
//! `kill -9` leaves nothing behind, and no two runs can collide.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{process, thread};

use anyhow::{Context, Result};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::command::run;
use crate::plan::Node;

pub struct Namespace(File);

impl Namespace {
    /// Makes a namespace with its loopback device up.
    pub fn new() -> Result<Self> {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let name = format!("keel-lab-{}-{}", process::id(), MADE.fetch_add(1, Ordering::Relaxed));
        // `ip` makes only named namespaces. The name is removed as soon as the namespace is open.
        let added = run(&format!("ip netns add {name}"));
        let opened = File::open(Path::new("/run/netns").join(&name));
        let unnamed = run(&format!("ip netns delete {name}"));
        added.and(unnamed)?;
        let namespace = Self(opened?);
        namespace.run("ip link set dev lo up")?;
        Ok(namespace)
    }

    pub fn path(&self) -> PathBuf {
        path_of(&self.0)
    }

    /// Does the work on a thread in this namespace. Sockets and devices that it opens stay there.
    pub fn inside<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let entered = || enter(&self.path()).and_then(|()| work());
        thread::scope(|scope| scope.spawn(entered).join())
            .unwrap_or_else(|why| std::panic::resume_unwind(why))
    }

    pub fn run(&self, command: &str) -> Result<()> {
        self.inside(|| run(command))
    }
}

/// A path by which other processes can open a file that this process holds open.
pub fn path_of(file: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", process::id(), file.as_raw_fd()).into()
}

/// Moves this thread, and the threads that it starts, into a namespace.
pub fn enter(namespace: &Path) -> Result<()> {
    File::open(namespace)
        .and_then(|file| Ok(move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?))
        .with_context(|| format!("cannot enter the network namespace {}", namespace.display()))
}

/// The namespace of each host of the emulated network.
pub type Namespaces = BTreeMap<Node, Namespace>;
