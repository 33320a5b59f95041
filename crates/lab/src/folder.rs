//! The layout of a run's folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::plan::Setup;

const SETUP: &str = "setup.json";
const LOCK: &str = "lock";

/// The name of everything that a run leaves in its folder begins with one of these. Nothing else there is ever
/// removed.
const OWN: [&str; 9] =
    [SETUP, "run.json", "history-", "preload.", "report.", "check.", "logs", "servers", "profile"];

/// A run's folder, locked so that only one lab uses it at a time.
pub struct RunFolder {
    root: PathBuf,
    servers: PathBuf,
    _lock: File,
}

impl RunFolder {
    /// Creates the folder for a new run, and removes any earlier run from it.
    pub fn create(root: &Path, setup: &Setup) -> Result<Self> {
        let create = || {
            fs::create_dir_all(root)?;
            let folder = Self::open(root, setup)?;
            let is_own = |path: &PathBuf| OWN.iter().any(|own| starts_with(path, own));
            let earlier: Vec<PathBuf> = folder.entries()?.into_iter().filter(is_own).collect();
            let is_run = earlier.is_empty() || root.join(SETUP).exists();
            ensure!(is_run, "it holds {}, which no run of the lab left there", earlier[0].display());
            for path in earlier {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
            folder.remove_servers()?;
            let mut file = File::create(root.join(SETUP))?;
            file.write_all(&serde_json::to_vec_pretty(setup)?)?;
            file.sync_all()?;
            fs::create_dir(root.join("logs"))?;
            fs::create_dir_all(&folder.servers)?;
            File::open(root)?.sync_all()?;
            Ok(folder)
        };
        create().with_context(|| format!("cannot start a run in {}", root.display()))
    }

    pub fn open(root: &Path, setup: &Setup) -> Result<Self> {
        let root = root.canonicalize()?;
        let lock = File::create(root.join(LOCK))?;
        lock.try_lock().ok().with_context(|| format!("another keel-lab is using {}", root.display()))?;
        let elsewhere =
            setup.data.as_ref().map(|data| data.join(format!("keel-lab-{}", setup.hosts[setup.me].name)));
        Ok(Self { servers: elsewhere.unwrap_or_else(|| root.join("servers")), root, _lock: lock })
    }

    pub fn setup(root: &Path) -> Result<Setup> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(root.join(SETUP))?)?);
        read().with_context(|| format!("{} is not the folder of a run", root.display()))
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn server(&self, name: &str) -> PathBuf {
        self.servers.join(name)
    }

    pub fn log(&self, server: &str) -> PathBuf {
        self.root.join("logs").join(format!("{server}.log"))
    }

    pub fn profile(&self) -> PathBuf {
        self.root.join("profile")
    }

    pub fn undated_preload(&self) -> PathBuf {
        self.root.join("preload.undated")
    }

    /// Creates an empty history file of this kind. Returns how many of that kind came before it, and its path.
    pub fn new_history(&self, kind: &str) -> Result<(usize, PathBuf)> {
        let is_earlier = |path: &&PathBuf| {
            starts_with(path, &format!("history-{kind}-")) && path.to_string_lossy().contains(".jsonl")
        };
        let number = self.entries()?.iter().filter(is_earlier).count();
        let path = self.root.join(format!("history-{kind}-{number}.jsonl"));
        File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        File::open(&self.root)?.sync_all()?;
        Ok((number, path))
    }

    pub fn entries(&self) -> Result<Vec<PathBuf>> {
        self.root.read_dir()?.map(|entry| Ok(entry?.path())).collect()
    }

    pub fn has_servers(&self) -> bool {
        self.servers.exists()
    }

    pub fn remove_servers(&self) -> Result<()> {
        if self.has_servers() {
            fs::remove_dir_all(&self.servers)
                .with_context(|| format!("cannot remove {}", self.servers.display()))?;
        }
        Ok(())
    }
}

fn starts_with(path: &Path, prefix: &str) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix))
}
