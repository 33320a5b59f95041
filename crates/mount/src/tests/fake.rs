//! Keel in memory and in simulated time. Reads lag and overtake each other, and an update may apply long after its caller
//! has given up or been killed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use keel::exact::lease::{LeaseKind, Rival, Want};
use keel::exact::{Content, Guard, News, Renaming, Round};
use keel::{Attributes, Timestamp, VersionNumber};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::journal::{Contents, Source, Token, UnderLease};
use crate::remote::{Holder, Item, Label, LeaseName, Reader, Remote, Request, Save, Stored, Turn, Uploaded};
use crate::{Error, Result};

#[derive(Default)]
pub struct Store {
    pub files: BTreeMap<String, Vec<Version>>,
    pub chunks: HashMap<Content, Bytes>,
    pub leases: Vec<Lease>,
    /// The height at which each path's lease last ended. No read of its leases is from before that.
    lease_ends: BTreeMap<String, u64>,
    /// How many requests have asked for a change of a lease.
    pub serial: u64,
    founded: Option<Instant>,
    height: u64,
    /// Whether one in five of the updates that a mount makes in the background gets no answer.
    pub loses_answers: bool,
    /// What every update fails with.
    pub failure: Option<Error>,
    /// Whether saves are labelled as by release 00a1d654.
    pub has_first_labels: bool,
    /// What every listing fails with.
    pub failure_to_list: Option<Error>,
    /// A save of more bytes than this is refused.
    pub most_bytes: Option<usize>,
    /// How long an upload takes.
    pub millis_a_byte: u64,
    /// Whether every save is refused.
    pub is_full: bool,
    /// How many files one request moves. If this is set, a move too may lose its answer.
    pub most_moves: Option<usize>,
    /// The first path of a second ring.
    pub split_at: Option<&'static str>,
    /// Whether the rings are too old for an update to name another.
    pub keeps_no_order: bool,
    /// Whether no ring holds all that a rename's guards name.
    pub checks_no_guards: bool,
    /// The paths whose old versions are gone, with their labels and their bytes.
    pub collected: BTreeSet<String>,
    pub reads: usize,
    pub updates: usize,
    pub moves_behind_a_save: usize,
}

#[derive(Clone, Copy)]
pub struct Version {
    height: u64,
    pub saved: Option<(Content, Attributes)>,
    label: Option<Label>,
}

/// One mount's connection.
pub struct Fake {
    pub store: Arc<Mutex<Store>>,
    pub is_killed: AtomicBool,
    holder: Option<Holder>,
    floor: AtomicU64,
    cursor: AtomicU64,
    began: Instant,
}

pub struct Lease {
    pub name: LeaseName,
    holder: Holder,
    serial: u64,
    /// The first height that shows it.
    since: u64,
    /// In seconds.
    pub until: i64,
}

/// An update: each path with the version that must be its latest, and what its next is made from.
type Update = Vec<(String, VersionNumber, Next)>;

/// Whether a request has applied, once it has arrived.
type Fate = watch::Receiver<Option<bool>>;

enum Next {
    Save(Content, Attributes, Option<Label>),
    CopyOf(String),
    Delete,
    /// It makes no version, but has the update refused unless these hold, and this path's name is free.
    Provided(Vec<Guard>),
    /// It makes no version, but has the update refused unless this lease is kept.
    Leased(UnderLease),
    /// It makes no version, but has the update refused if another holder's lease covers this path.
    Unleased,
}

impl Store {
    /// The bytes of each file, link and marker.
    pub fn live(&self) -> BTreeMap<String, Vec<u8>> {
        let all = self.at(u64::MAX, "").into_iter();
        all.map(|(path, stored)| (path, self.chunks[&stored.content].to_vec())).collect()
    }

    /// What [`Self::live`] gave after each update.
    pub fn states(&self) -> impl Iterator<Item = BTreeMap<String, Vec<u8>>> {
        let bytes = |(path, stored): (String, Stored)| (path, self.chunks[&stored.content].to_vec());
        (1..=self.height).map(move |height| self.at(height, "").into_iter().map(bytes).collect())
    }

    /// Saves a version again, with its labels, as `keel restore` and `keel cp` do.
    pub fn copy(&mut self, from: &str, number: usize, to: &str) {
        self.height += 1;
        let copy = Version { height: self.height, ..self.files[from][number - 1] };
        self.files.entry(to.into()).or_default().push(copy);
    }

    /// At once, so that no mount has heard of it.
    pub fn rename(&mut self, from: &str, to: &str) {
        let [old, new] = [from, to].map(|path| VersionNumber(self.history(u64::MAX, path).len() as u64));
        self.apply(vec![(to.into(), new, Next::CopyOf(from.into())), (from.into(), old, Next::Delete)], None)
            .unwrap();
    }

    /// The first state from this one on in which a folder had just these names.
    pub fn first_state_with(&self, from: u64, folder: &str, names: &[String]) -> Option<u64> {
        (from..=self.height).find(|height| {
            let paths = self.at(*height, folder);
            let found = paths.keys().filter_map(|path| path[folder.len()..].split_terminator('/').next());
            BTreeSet::from_iter(found).into_iter().eq(names)
        })
    }

    fn seconds(&mut self) -> i64 {
        self.founded.get_or_insert_with(Instant::now).elapsed().as_secs() as i64
    }

    fn at(&self, height: u64, prefix: &str) -> BTreeMap<String, Stored> {
        let paths = self
            .files
            .range(prefix.to_owned()..)
            .map(|(path, _)| path)
            .take_while(|it| it.starts_with(prefix));
        paths.filter_map(|path| Some((path.clone(), stored(self.history(height, path))?))).collect()
    }

    fn history(&self, height: u64, path: &str) -> &[Version] {
        let all = self.files.get(path).map_or(&[][..], |all| all);
        &all[..all.partition_point(|version| version.height <= height)]
    }

    /// Rule X12. Returns the indexes of the lapsed leases that a request passes.
    fn rivals(&mut self, name: &LeaseName, holder: Option<Holder>) -> Result<Vec<usize>> {
        let (now, mut lapsed) = (self.seconds(), Vec::new());
        let covers =
            |one: &LeaseName, other: &LeaseName| one.is_of_a_folder() && other.path.starts_with(&one.path);
        for (index, it) in self.leases.iter().enumerate().filter(|(_, it)| Some(it.holder) != holder) {
            let is_same = it.name.path == name.path && name.is_excluded_by(Some(it.name.kind));
            if !is_same && !covers(&it.name, name) && !covers(name, &it.name) {
                continue;
            } else if it.until > now {
                return Err(Error::Leased(if it.name.is_of_a_folder() {
                    Rival::Folder
                } else {
                    Rival::File
                }));
            }
            lapsed.push(index);
        }
        Ok(lapsed)
    }

    fn pass(&mut self, lapsed: impl IntoIterator<Item = usize>) {
        BTreeSet::from_iter(lapsed).into_iter().rev().for_each(|index| drop(self.leases.remove(index)));
    }

    fn change_lease(&mut self, name: LeaseName, holder: Holder, serial: u64, want: Want) -> Result<()> {
        let own = self.leases.iter().position(|it| it.name == name && it.holder == holder);
        self.height += 1;
        let since = own.map_or(self.height, |own| self.leases[own].since);
        match (want, own) {
            (_, Some(own)) if self.leases[own].serial > serial => return Err(Error::Conflict),
            (_, Some(own)) => self.pass([own]),
            (Want::Take, None) => self.rivals(&name, Some(holder)).map(|lapsed| self.pass(lapsed))?,
            (Want::Renew, None) => return Err(Error::Lapsed),
            (Want::End, None) => {}
        }
        if want != Want::End {
            let until = self.seconds() + 60;
            self.leases.push(Lease { name, holder, serial, since, until });
        } else {
            self.lease_ends.insert(name.path, self.height);
        }
        Ok(())
    }

    fn keeps(&self, lease: &UnderLease) -> bool {
        self.leases.iter().any(|it| it.name == LeaseName::exclusive(&lease.path) && it.holder == lease.holder)
    }

    fn would_clash(&self, path: &str) -> bool {
        let is_live = |path: &str| stored(self.history(u64::MAX, path)).is_some();
        let is_folder = |folder: &str| !self.at(u64::MAX, folder).is_empty();
        let mut above = crate::tree::folders_of(path);
        !is_live(path)
            && (is_folder(&format!("{path}/"))
                || above.any(|it| !is_folder(it) && is_live(&it[..it.len() - 1])))
    }

    fn apply(&mut self, update: Update, holder: Option<Holder>) -> Result<()> {
        let mut unleased = Vec::new();
        for (path, _, next) in &update {
            match next {
                Next::Leased(lease) if !self.keeps(lease) => return Err(Error::Lapsed),
                Next::Unleased => unleased.push(path.as_str()),
                Next::CopyOf(from) => unleased.push(from.as_str()),
                Next::Provided(_) if self.would_clash(path) => return Err(Error::Conflict),
                Next::Provided(guards) => {
                    for guard in guards {
                        match guard {
                            Guard::Unleased(path) => unleased.push(path),
                            Guard::Leased(path) => {
                                let lease =
                                    holder.map(|holder| UnderLease { path: path.clone(), holder, after: 0 });
                                lease.filter(|lease| self.keeps(lease)).ok_or(Error::Lapsed)?;
                            }
                            Guard::NothingBelow(folder) if self.at(u64::MAX, folder).is_empty() => {}
                            _ => return Err(Error::Conflict),
                        }
                    }
                }
                _ => {}
            }
        }
        if update.iter().any(|(path, latest, _)| self.history(u64::MAX, path).len() as u64 != latest.0) {
            return Err(Error::Conflict);
        }
        let lapsed = unleased.into_iter().map(|path| self.rivals(&LeaseName::exclusive(path), holder));
        let lapsed = lapsed.collect::<Result<Vec<_>>>()?;
        self.pass(lapsed.concat());
        self.height += 1;
        for (path, _, next) in update {
            let (saved, label) = match next {
                Next::Save(content, attributes, label) => (Some((content, attributes)), label),
                Next::CopyOf(from) => self.files[&from].last().map(|it| (it.saved, it.label)).unwrap(),
                Next::Delete => (None, None),
                Next::Provided(_) | Next::Leased(_) | Next::Unleased => continue,
            };
            self.files.entry(path).or_default().push(Version { height: self.height, saved, label });
        }
        Ok(())
    }
}

fn stored(history: &[Version]) -> Option<Stored> {
    let ((content, attributes), number) = (history.last()?.saved?, VersionNumber(history.len() as u64));
    Some(Stored {
        number,
        content,
        attributes,
        time: Timestamp { seconds: 1, nanos: 0 },
        is_own: false,
        is_lost: false,
    })
}

impl Fake {
    pub fn new(store: Arc<Mutex<Store>>, holder: Option<Holder>) -> Self {
        // A real feed begins with a fresh read.
        let height = store.lock().height;
        Self {
            store,
            is_killed: false.into(),
            holder,
            floor: height.into(),
            cursor: height.into(),
            began: Instant::now(),
        }
    }

    /// As when another program of the same profile has seen the newest state.
    pub fn see_all(&self) {
        self.floor.fetch_max(self.store.lock().height, Relaxed);
    }

    async fn pause(&self, millis: Range<u64>) {
        sleep(Duration::from_millis(fastrand::u64(millis))).await;
        self.stop_if_killed().await;
    }

    async fn stop_if_killed(&self) {
        if self.is_killed.load(Relaxed) {
            std::future::pending::<()>().await;
        }
    }

    async fn read<T>(&self, look: impl FnOnce(&Store, u64) -> T) -> Result<T> {
        let floor = self.floor.load(Relaxed);
        self.pause(1..if fastrand::u8(..8) == 0 { 300 } else { 3 }).await;
        let mut store = self.store.lock();
        store.reads += 1;
        let height = if fastrand::u8(..4) == 0 { fastrand::u64(floor..=store.height) } else { floor };
        self.floor.fetch_max(height, Relaxed);
        Ok(look(&store, height))
    }

    async fn update(&self, update: Update, may_be_lost: bool) -> Result<()> {
        self.update_in_turn(update, may_be_lost, Turn::ANY).await
    }

    async fn rename_in_parts(
        &self,
        files: &[Renaming],
        guards: &[Guard],
        is_provided: bool,
        after: Option<Request>,
    ) -> Result<Vec<VersionNumber>> {
        self.moved_together(files)?;
        let (mut update, mut numbers) = (Update::new(), Vec::new());
        for Renaming { from, version, to, replaces, .. } in files.iter().cloned() {
            let replaces = match (replaces, self.latest(&to).await?) {
                (Some(version), _) | (None, (version, false)) => version,
                _ => return Err(Error::Conflict),
            };
            if is_provided {
                update.push((to.clone(), replaces, Next::Provided(guards.into())));
            } else if !guards.is_empty() {
                assert_eq!(guards, [Guard::Unleased(to.clone())]);
                update.push((to.clone(), replaces, Next::Unleased));
            }
            update.extend([(to, replaces, Next::CopyOf(from.clone())), (from, version, Next::Delete)]);
            numbers.push(VersionNumber(replaces.0 + 1));
            if !is_provided
                && numbers.len() < files.len()
                && update.len() == 2 * self.moved_together(files)?
            {
                self.update(std::mem::take(&mut update), true).await?;
            }
        }
        self.store.lock().moves_behind_a_save += usize::from(after.is_some());
        let may_be_lost = self.store.lock().most_moves.is_some();
        self.update_in_turn(update, may_be_lost, Turn { after, ..Turn::ANY }).await.map(|()| numbers)
    }

    async fn update_in_turn(&self, update: Update, may_be_lost: bool, turn: Turn<'_>) -> Result<()> {
        self.stop_if_killed().await;
        self.store.lock().updates += 1;
        self.store.lock().failure.clone().map_or(Ok(()), Err)?;
        let is_lost = may_be_lost && self.store.lock().loses_answers && fastrand::u8(..5) == 0;
        let (store, most) =
            (self.store.clone(), if is_lost { [100, 1000, 60_000][fastrand::usize(..3)] } else { 100 });
        let mut earlier = turn.after.map(|request| request.downcast_ref::<Fate>().unwrap().clone());
        let may_overtake = self.store.lock().loses_answers && fastrand::u8(..5) == 0;
        let holder = self.holder;
        let (fate, request) = watch::channel(None);
        let sent = tokio::spawn(async move {
            sleep(Duration::from_millis(fastrand::u64(50..most))).await;
            if let Some(earlier) = earlier.as_mut().filter(|_| !may_overtake) {
                _ = tokio::time::timeout(Duration::from_millis(100), earlier.wait_for(Option::is_some)).await;
            }
            let mut store = store.lock();
            let is_early = earlier.is_some_and(|earlier| *earlier.borrow() != Some(true));
            let result = if is_early { Err(Error::Early) } else { store.apply(update, holder) };
            fate.send_replace(Some(result.is_ok()));
            (result, store.height)
        });
        (turn.on_sent)(Arc::new(request));
        if is_lost {
            self.pause(1..300).await;
            return Err(Error::Unavailable("no answer".into()));
        }
        let (result, height) = sent.await.unwrap();
        self.pause(50..100).await;
        self.floor.fetch_max(height, Relaxed);
        result
    }
}

#[async_trait]
impl Remote for Fake {
    fn now(&self) -> Duration {
        Duration::from_secs(1000) + self.began.elapsed()
    }

    async fn round(&self) -> Result<Round> {
        self.pause(1..100).await;
        let (height, mut round) = (self.store.lock().height, Round::default());
        self.pause(50..300).await;
        self.floor.fetch_max(height, Relaxed);
        round.mark[..8].copy_from_slice(&height.to_le_bytes());
        round.seconds = self.store.lock().seconds();
        round.forgets_soon = !self.store.lock().collected.is_empty();
        Ok(round)
    }

    fn seen(&self) -> Result<u64> {
        Ok(self.floor.load(Relaxed))
    }

    async fn changes(&self) -> Option<Vec<News>> {
        let paths = self.read(|store, height| {
            let cursor = self.cursor.swap(height, Relaxed);
            let is_new =
                |path: &&String| store.history(height, path).last().is_some_and(|it| it.height > cursor);
            Vec::from_iter(store.files.keys().filter(is_new).map(|path| {
                let history = store.history(height, path);
                let (number, is_live) = (VersionNumber(history.len() as u64), stored(history).is_some());
                News { path: path.clone(), number, is_live }
            }))
        });
        paths.await.ok().filter(|paths| paths.len() < 4)
    }

    async fn find(&self, path: &str) -> Result<Option<Item>> {
        self.read(|store, height| {
            let item = |path: String| Item { stored: stored(store.history(height, &path)), path };
            let folder = Some(format!("{}/", path.trim_end_matches('/')))
                .filter(|it| !store.at(height, it).is_empty());
            Some(item(path.into())).filter(|file| file.stored.is_some()).or(folder.map(item))
        })
        .await
    }

    async fn list(&self, folder: &str, most: usize) -> Result<Option<Vec<Item>>> {
        self.store.lock().failure_to_list.clone().map_or(Ok(()), Err)?;
        self.read(|store, height| {
            let mut items = BTreeMap::new();
            for (path, stored) in store.at(height, folder).into_iter().filter(|(path, _)| path != folder) {
                let end = path[folder.len()..].find('/').map_or(path.len(), |slash| folder.len() + slash + 1);
                items.entry(path[..end].to_owned()).or_insert((end == path.len()).then_some(stored));
            }
            (items.len() <= most)
                .then(|| items.into_iter().map(|(path, stored)| Item { path, stored }).collect())
        })
        .await
    }

    async fn walk(&self, folder: &str) -> Result<Vec<(String, Stored)>> {
        self.read(|store, height| Vec::from_iter(store.at(height, folder))).await
    }

    async fn latest(&self, path: &str) -> Result<(VersionNumber, bool)> {
        self.read(|store, height| {
            let history = store.history(height, path);
            (VersionNumber(history.len() as u64), stored(history).is_some())
        })
        .await
    }

    async fn labelled(&self, path: &str, token: Token) -> Result<Vec<(Label, Stored)>> {
        self.read(|store, height| {
            let history = store.history(height, path);
            let labelled = |index: usize| {
                history[index].label.filter(|label| label.token == token).zip(stored(&history[..=index]))
            };
            Vec::from_iter(
                (0..history.len()).rev().filter(|_| !store.collected.contains(path)).filter_map(labelled),
            )
        })
        .await
    }

    fn open(&self, source: &Source) -> Arc<dyn Reader> {
        Arc::new((self.store.clone(), source.clone()))
    }

    async fn upload(&self, _: &str, pieces: BoxStream<'static, Result<Bytes>>) -> Result<Uploaded> {
        Ok(Arc::new(Bytes::from(pieces.try_collect::<Vec<_>>().await?.concat())))
    }

    async fn prepare(&self, _: &str, contents: &Contents, uploaded: Option<Uploaded>) -> Result<Uploaded> {
        self.pause(1..30).await;
        let source = contents.source().map(|source| self.open(source));
        let bytes = contents.plan(0..u64::MAX).read(source.as_ref()).await?;
        let millis = self.store.lock().millis_a_byte * bytes.len() as u64;
        self.pause(millis..millis + 1).await;
        Ok(uploaded.unwrap_or(Arc::new(bytes)))
    }

    fn can_follow(&self, earlier: &str, later: &str) -> bool {
        let store = self.store.lock();
        !store.keeps_no_order && store.split_at.is_none_or(|first| (earlier >= first) == (later >= first))
    }

    async fn save(&self, save: Save<'_>, turn: Turn<'_>) -> Result<(VersionNumber, Content)> {
        let uploaded = match save.uploaded {
            Some(uploaded) => uploaded,
            None => self.prepare(save.path, save.contents, None).await?,
        };
        let bytes = uploaded.downcast_ref::<Bytes>().unwrap().clone();
        let is_full = self.store.lock().is_full;
        if is_full || self.store.lock().most_bytes.is_some_and(|most| bytes.len() > most) {
            return Err(Error::Refused(rustix::io::Errno::DQUOT, "full".into()));
        }
        let content = Content::of_chunk(&bytes);
        self.store.lock().chunks.insert(content, bytes);
        let is_first = self.store.lock().has_first_labels;
        let label = save.label.map(|it| Label { replaces: it.replaces.filter(|_| !is_first), ..it });
        let next = Next::Save(content, save.attributes, label);
        let mut update = vec![(save.path.into(), save.replaces, next)];
        update.extend(save.lease.map(|lease| (save.path.into(), save.replaces, Next::Leased(lease))));
        if save.is_exclusive {
            update.push((save.path.into(), save.replaces, Next::Unleased));
        }
        self.update_in_turn(update, save.label.is_some(), turn).await?;
        Ok((VersionNumber(save.replaces.0 + 1), content))
    }

    async fn remove(
        &self,
        path: &str,
        version: VersionNumber,
        lease: Option<UnderLease>,
        turn: Turn<'_>,
    ) -> Result<()> {
        let mut update = vec![(path.into(), version, Next::Delete)];
        update.extend(lease.map(|lease| (path.into(), version, Next::Leased(lease))));
        self.update_in_turn(update, true, turn).await
    }

    fn is_in_one_ring(&self) -> bool {
        self.store.lock().split_at.is_none()
    }

    async fn require_unshared(&self, _: &str) -> Result<()> {
        Ok(())
    }

    async fn others_lease(&self, path: &str) -> Result<Option<LeaseKind>> {
        let now = self.store.lock().seconds();
        let counts = |it: &&Lease| it.name.path == path && Some(it.holder) != self.holder && it.until > now;
        self.read(|store, height| {
            let height = height.max(store.lease_ends.get(path).copied().unwrap_or_default());
            self.floor.fetch_max(height, Relaxed);
            store.leases.iter().filter(counts).filter(|it| it.since <= height).map(|it| it.name.kind).min()
        })
        .await
    }

    /// In a split project the lease is in a ring of its own, so this shows no newer state of the files.
    async fn change_lease(&self, name: &LeaseName, holder: Holder, want: Want) -> Result<()> {
        self.stop_if_killed().await;
        self.store.lock().failure.clone().map_or(Ok(()), Err)?;
        self.store.lock().serial += 1;
        let (store, name, serial) = (self.store.clone(), name.clone(), self.store.lock().serial);
        let is_lost = store.lock().loses_answers && fastrand::u8(..5) == 0;
        let most = if is_lost { [100, 1000, 30_000][fastrand::usize(..3)] } else { 100 };
        let sent = tokio::spawn(async move {
            sleep(Duration::from_millis(fastrand::u64(50..most))).await;
            let mut store = store.lock();
            (store.change_lease(name, holder, serial, want), store.height)
        });
        if is_lost {
            self.pause(1..300).await;
            return Err(Error::Unavailable("no answer".into()));
        }
        let (result, height) = sent.await.unwrap();
        self.pause(50..100).await;
        if self.is_in_one_ring() {
            self.floor.fetch_max(height, Relaxed);
        }
        result
    }

    async fn copy(&self, file: &Renaming, replaces: VersionNumber, label: Label) -> Result<()> {
        let (content, attributes) =
            self.store.lock().files[&file.from][file.version.0 as usize - 1].saved.unwrap();
        self.update(vec![(file.to.clone(), replaces, Next::Save(content, attributes, Some(label)))], true)
            .await
    }

    fn moved_together(&self, files: &[Renaming]) -> Result<usize> {
        let ring = |path: &str| self.store.lock().split_at.is_some_and(|first| path >= first);
        if files.iter().any(|file| ring(&file.from) != ring(&file.to)) {
            return Err(rustix::io::Errno::XDEV.into());
        }
        Ok(files.len().min(self.store.lock().most_moves.unwrap_or(usize::MAX)))
    }

    async fn rename(&self, files: &[Renaming], guards: &[Guard]) -> Result<Vec<VersionNumber>> {
        self.rename_in_parts(files, guards, false, None).await
    }

    fn content_to_move(&self, uploaded: &Uploaded) -> Option<Content> {
        uploaded.downcast_ref::<Bytes>().map(|bytes| Content::of_chunk(bytes))
    }

    fn can_guard(&self, path: &str, guards: &[Guard]) -> bool {
        // The ring of a file's move has its new name.
        if let [Guard::Unleased(name)] = guards {
            return self.can_follow(path, name);
        }
        let store = self.store.lock();
        !store.checks_no_guards && !store.keeps_no_order && (guards.is_empty() || store.split_at.is_none())
    }

    async fn rename_provided(
        &self,
        files: &[Renaming],
        guards: &[Guard],
        after: Option<Request>,
    ) -> Result<Vec<VersionNumber>> {
        self.rename_in_parts(files, guards, true, after).await
    }
}

#[async_trait]
impl Reader for (Arc<Mutex<Store>>, Source) {
    async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let (store, source) = (self.0.lock(), &self.1);
        if store.collected.contains(&source.path) {
            return Err(Error::Refused(rustix::io::Errno::IO, "no longer kept".into()));
        }
        Ok(store.chunks[&source.content].slice(range.start as usize..range.end as usize))
    }
}
