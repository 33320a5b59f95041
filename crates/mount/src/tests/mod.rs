//! Volumes on a fake Keel, without FUSE. `KEEL_SEEDS=5000` makes the random tests longer.

mod claims;
mod conflicts;
mod fake;
mod journal;
mod links;
mod locked_names;
mod locks;
mod model;
mod order;
mod overwrites;
mod renames;
mod shares;
mod sharing;
mod states;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use tempfile::TempDir;

use self::fake::{Fake, Store};
use crate::process::Process;
use crate::remote::Holder;
use crate::tree::{Inode, ROOT};
use crate::volume::{New, Recency, Settings, Tasks, Volume};
use crate::{Notice, Result};

type Shared<T> = Arc<Mutex<T>>;

/// A mount that can be killed, with calls that take paths.
struct Site {
    volume: Arc<Volume>,
    tasks: Tasks,
    fake: Arc<Fake>,
    journal: Arc<TempDir>,
    notices: Shared<Vec<Notice>>,
}

/// Runs a test in simulated time, once for each seed.
fn with_seeds(count: u64, test: impl AsyncFn(Shared<Store>)) {
    for seed in 0..std::env::var("KEEL_SEEDS").map_or(count, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        fastrand::seed(seed);
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let limited =
            async { tokio::time::timeout(Duration::from_secs(36_000), test(Shared::default())).await };
        runtime.block_on(limited).expect("the test hangs");
    }
}

/// As [`with_seeds`], once with renames by guards, and once with renames under leases.
fn with_and_without_guards(count: u64, test: impl AsyncFn(Shared<Store>)) {
    for checks_no_guards in [false, true] {
        with_seeds(count, async |store| {
            store.lock().checks_no_guards = checks_no_guards;
            test(store).await
        });
    }
}

async fn pass(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await;
}

impl Site {
    async fn new(store: &Shared<Store>) -> Self {
        Self::with(store, Recency::WithinASecond).await
    }

    async fn with(store: &Shared<Store>, recency: Recency) -> Self {
        // A folder's name must not come from the seed, which other tests share.
        let journal = std::thread::spawn(|| tempfile::tempdir().unwrap()).join().unwrap();
        Self::start(store.clone(), recency, Arc::new(journal), Shared::default(), "").await
    }

    async fn start(
        store: Shared<Store>,
        recency: Recency,
        journal: Arc<TempDir>,
        notices: Shared<Vec<Notice>>,
        top: &str,
    ) -> Self {
        let told = notices.clone();
        let tell = Box::new(move |notice| told.lock().push(notice));
        let holder = Some(Holder(crc_fast::crc64_nvme(journal.path().as_os_str().as_encoded_bytes())));
        let fake = Arc::new(Fake::new(store, holder));
        let settings = Settings {
            top: top.into(),
            recency,
            trusts_links: false,
            may_save_links: true,
            is_writable: true,
            holder,
            level: keel::exact::Ruleset::NEWEST,
            tell,
        };
        let (volume, tasks) = Volume::start(fake.clone(), journal.path(), settings).await.unwrap();
        Self { volume, tasks, fake, journal, notices }
    }

    fn kill(&mut self) {
        self.fake.is_killed.store(true, Relaxed);
        self.tasks.clear();
    }

    /// Leaves of the journal only what was synced.
    fn cut_power(&mut self) {
        self.kill();
        for file in std::fs::read_dir(self.journal.path()).unwrap().map(|it| it.unwrap().path()) {
            let kept = if file.ends_with("log") { self.volume.synced_length_of_log() } else { 0 };
            std::fs::File::options().write(true).open(file).unwrap().set_len(kept).unwrap();
        }
    }

    async fn restart(&mut self) {
        self.restart_at("").await;
    }

    async fn restart_at(&mut self, top: &str) {
        self.kill();
        let (store, journal, notices) = (self.fake.store.clone(), self.journal.clone(), self.notices.clone());
        *self = Self::start(store, Recency::WithinASecond, journal, notices, top).await;
    }

    /// Saves all that is pending, and lets every lost update arrive.
    async fn settle(&self) {
        self.volume.drain().await.unwrap();
        pass(61_000).await;
    }

    async fn find(&self, path: &str) -> Result<Inode> {
        let mut inode = ROOT;
        for name in path.split_terminator('/') {
            let found = self.volume.lookup(inode, name).await?.map(|stat| stat.inode);
            self.volume.note_lookup(1, inode, name, found);
            inode = found.ok_or(Errno::NOENT)?;
        }
        Ok(inode)
    }

    async fn place<'a>(&self, path: &'a str) -> Result<(Inode, &'a str)> {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.find(folder).await?, name))
    }

    async fn make(&self, path: &str, new: New<'_>) -> Result<Inode> {
        let (parent, name) = self.place(path).await?;
        Ok(self.volume.make(parent, name, new).await?.inode)
    }

    async fn create(&self, path: &str, is_exclusive: bool) -> Result<Inode> {
        self.make(path, New::File { mode: 0o644, is_exclusive }).await
    }

    async fn mkdir(&self, path: &str) -> Result<Inode> {
        self.make(path, New::Folder { mode: 0o755 }).await
    }

    async fn open(&self, path: &str) -> Result<Inode> {
        match self.find(path).await {
            Ok(inode) => self.volume.open(inode, true).map(|()| inode),
            Err(_) => self.create(path, false).await,
        }
    }

    fn add(&self, inode: Inode, text: &str) {
        self.volume.write(inode, self.volume.stat(inode).unwrap().size, text.as_bytes()).unwrap();
    }

    async fn append(&self, path: &str, text: &str) -> Inode {
        let inode = self.open(path).await.unwrap();
        self.add(inode, text);
        self.volume.reserve_place(inode, Some(rustix::process::getpid()));
        self.volume.close(inode, true);
        inode
    }

    async fn save(&self, path: &str, text: &str) {
        self.volume.sync(self.append(path, text).await).await.unwrap();
    }

    async fn read(&self, path: &str) -> Result<Vec<u8>> {
        self.read_as(path, &[]).await
    }

    async fn read_as(&self, path: &str, caller: &[Process]) -> Result<Vec<u8>> {
        let inode = self.find(path).await?;
        self.volume.open(inode, false)?;
        self.volume.note_user(inode, caller, true, false);
        let bytes = self.volume.read(inode, 0, u64::MAX).await;
        self.volume.close(inode, false);
        Ok(bytes?.into())
    }

    async fn remove(&self, path: &str, is_folder: bool) -> Result<()> {
        let ((parent, name), _) = (self.place(path).await?, self.find(path).await?);
        self.volume.remove(parent, name, is_folder).await
    }

    async fn rename(&self, from: &str, to: &str, may_replace: bool) -> Result<()> {
        let (source, target, _) = (self.place(from).await?, self.place(to).await?, self.find(from).await?);
        self.volume.rename(source, target, may_replace).await
    }

    async fn names(&self, folder: &str) -> Result<Vec<String>> {
        Ok(self.volume.list(self.find(folder).await?).await?.into_iter().skip(2).map(|it| it.name).collect())
    }
}

/// What Keel has, as "path=bytes" for each file. A conflict's number is left out.
fn listing(store: &Shared<Store>) -> String {
    let line = |(path, bytes): (String, Vec<u8>)| {
        format!("{}={}", path.split('-').next().unwrap(), String::from_utf8(bytes).unwrap())
    };
    Vec::from_iter(store.lock().live().into_iter().map(line)).join(" ")
}
