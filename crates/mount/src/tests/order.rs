//! A change is never committed before a file that was closed before it began.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use super::*;
use crate::tree::name_of;
use crate::volume::Description;
use crate::{Error, Journal};

/// A name without its folder, since a new folder fills under its new name, and the bytes.
type Item = (String, Vec<u8>);

/// What one program has done, a call at a time. No two files ever have the same bytes.
#[derive(Default)]
struct Program {
    /// The closed files and the links.
    files: BTreeMap<String, Vec<u8>>,
    folders: BTreeSet<String>,
    log: Option<(Inode, String, Vec<u8>)>,
    /// `files` after each call, and the first call after which each item was there.
    states: Vec<BTreeSet<Item>>,
    appeared: BTreeMap<Item, usize>,
    count: usize,
}

impl Program {
    fn unique(&mut self) -> String {
        self.count += 1;
        format!("{}.", self.count)
    }

    fn note(&mut self, path: &str, bytes: &[u8]) {
        self.appeared.entry((name_of(path).into(), bytes.into())).or_insert(self.states.len());
        self.states
            .push(self.files.iter().map(|(path, bytes)| (name_of(path).into(), bytes.clone())).collect());
    }

    fn any_folder(&self) -> String {
        // The newest is the likeliest to be held.
        let newest =
            self.folders.iter().max_by_key(|it| name_of(it)[1..].trim_end_matches('.').parse::<u32>().ok());
        let any =
            fastrand::choice(Vec::from_iter(self.folders.iter().cloned().chain([String::new()]))).unwrap();
        newest.filter(|_| fastrand::bool()).cloned().unwrap_or(any)
    }

    fn any_path(&self) -> String {
        format!("{}{}", self.any_folder(), fastrand::choice(["a", "b", "x", "y"]).unwrap())
    }

    fn any_file(&self) -> Option<String> {
        fastrand::choice(Vec::from_iter(self.files.keys().filter(|path| !path.starts_with("big")).cloned()))
    }

    async fn write(&mut self, site: &Site, path: String, length: usize) {
        let (inode, text) = (site.open(&path).await.unwrap(), self.unique() + &"-".repeat(length));
        let bytes = self.files.entry(path.clone()).or_default();
        if fastrand::bool() || bytes.len() > 100 {
            site.volume.describe(inode, Description { size: Some(0), ..Default::default() }).unwrap();
            bytes.clear();
        }
        bytes.extend(text.as_bytes());
        let bytes = bytes.clone();
        site.add(inode, &text);
        site.volume.close(inode, true);
        self.note(&path, &bytes);
    }

    /// A call that does not wait for Keel.
    async fn call(&mut self, site: &Site) {
        match fastrand::u8(..12) {
            0..6 => self.write(site, self.any_path(), [0, 0, 0, 150][fastrand::usize(..4)]).await,
            6..9 => {
                let Some(path) = self.any_file() else { return };
                let removed = site.remove(&path, false).await;
                // After `EXDEV`, removing the source waits for the copy.
                if removed == full() && site.fake.store.lock().split_at.is_some() {
                    return;
                }
                removed.unwrap();
                self.files.remove(&path);
                self.note("", b"");
            }
            9 => {
                let path =
                    format!("{}{}{}", self.any_folder(), ["d", "p"][fastrand::usize(..2)], self.unique());
                site.mkdir(&path).await.unwrap();
                self.folders.insert(format!("{path}/"));
                self.note(&path, b"");
            }
            10 => {
                let (path, target) = (format!("{}l{}", self.any_folder(), self.unique()), self.unique());
                site.make(&path, New::Link { target: target.as_bytes() }).await.unwrap();
                self.files.insert(path.clone(), target.clone().into());
                self.note(&path, target.as_bytes());
            }
            _ => {
                let (name, line) = (format!("log{}", self.unique()), self.unique());
                let (inode, name, mut bytes) = match self.log.take() {
                    Some(log) => log,
                    None => (site.open(&name).await.unwrap(), name, Vec::new()),
                };
                site.add(inode, &line);
                bytes.extend(line.as_bytes());
                self.note(&name, &bytes);
                self.log = Some((inode, name, bytes));
            }
        }
    }

    async fn call_keel(&mut self, site: &Site) {
        match fastrand::u8(..8) {
            0 => {
                let path = format!("{}e{}", self.any_folder(), self.unique());
                let inode = site.create(&path, true).await.unwrap();
                self.note(&path, b"");
                site.volume.close(inode, true);
            }
            1 => {
                let Some(path) = self.any_file() else { return };
                site.volume.sync(site.find(&path).await.unwrap()).await.unwrap();
                assert_eq!(site.fake.store.lock().live()[&path], self.files[&path]);
            }
            2 => {
                let (from, folder) = (self.any_folder(), self.any_folder());
                let to = format!("{folder}{}/", name_of(&from));
                if from.is_empty() || to.starts_with(&from) || !moved(site, &from, &to).await {
                    return;
                }
                let follow =
                    |path: &String| path.strip_prefix(&from).map_or(path.clone(), |it| format!("{to}{it}"));
                self.files = self.files.iter().map(|(path, bytes)| (follow(path), bytes.clone())).collect();
                self.folders = self.folders.iter().map(follow).collect();
            }
            _ => {
                let files = self.files.keys().filter(|path| name_of(path).len() == 1);
                let (Some(from), to) = (fastrand::choice(Vec::from_iter(files.cloned())), self.any_path())
                else {
                    return;
                };
                if moved(site, &from, &to).await {
                    let bytes = self.files.remove(&from).unwrap();
                    self.files.insert(to.clone(), bytes.clone());
                    self.note(&to, &bytes);
                }
            }
        }
    }

    /// Each state of Keel has all the files that were closed at some moment, and nothing that came after it.
    fn check(&self, store: &Store) {
        for state in store.states() {
            let items =
                BTreeSet::from_iter(state.iter().map(|(path, bytes)| (name_of(path).into(), bytes.clone())));
            let newest = items.iter().filter_map(|item| self.appeared.get(item)).max().copied().unwrap_or(0);
            assert!(
                self.states[newest..].iter().any(|closed| closed.is_subset(&items)),
                "Keel had {:?} without {:?}",
                Vec::from_iter(
                    items.iter().filter(|item| self.appeared.get(*item) == Some(&newest)).map(shown)
                ),
                Vec::from_iter(self.states[newest].difference(&items).map(shown)),
            );
        }
    }
}

fn shown((name, bytes): &Item) -> String {
    format!("{name}={}", String::from_utf8_lossy(bytes).trim_end_matches('-'))
}

async fn moved(site: &Site, from: &str, to: &str) -> bool {
    let result = site.rename(from.trim_end_matches('/'), to.trim_end_matches('/'), true).await;
    result != Err(Errno::XDEV.into()) && result.map(|()| true).unwrap()
}

#[test]
fn keel_never_has_a_change_without_the_files_that_were_closed_before_it() {
    with_seeds(150, async |store| {
        {
            let mut store = store.lock();
            (store.loses_answers, store.millis_a_byte) = (fastrand::bool(), fastrand::u64(..8));
            store.split_at = Some("m").filter(|_| fastrand::u8(..3) == 0);
            store.keeps_no_order = fastrand::u8(..6) == 0;
        }
        let (mut site, mut program) = (Site::new(&store).await, Program::default());
        program.note("", b"");
        let calls_keel = fastrand::u8(..20);
        for _ in 0..200 {
            match fastrand::u8(..100) {
                0..8 => pass(1 << fastrand::u8(..13)).await,
                8..10 => {
                    site.restart().await;
                    program.log = None;
                }
                10 => {
                    store.lock().most_bytes = Some(900);
                    let path = format!("big{}", program.unique());
                    program.write(&site, path, 1000).await;
                    for _ in 0..10 {
                        program.call(&site).await;
                        pass(1 << fastrand::u8(..15)).await;
                    }
                    store.lock().most_bytes = None;
                    pass(40_000).await;
                }
                number if number < 11 + calls_keel => program.call_keel(&site).await,
                _ => program.call(&site).await,
            }
        }
        site.settle().await;
        let store = store.lock();
        program.check(&store);
        let mut live = store.live();
        live.retain(|path, _| {
            !path.ends_with('/') && !path.starts_with("log") && !name_of(path).starts_with('e')
        });
        assert_eq!(live, program.files);
        assert_eq!(*site.notices.lock(), []);
    });
}

fn full() -> Result<()> {
    Err(Error::Refused(Errno::DQUOT, "full".into()))
}

fn journal_of(site: &Site) -> Journal {
    let (identity, top, project, machine, mounted_at) = Default::default();
    let about = crate::About { identity, top, project, machine, mounted_at };
    Journal { folder: site.journal.path().into(), about }
}

/// `gzip source; touch done`, and Keel refuses the result.
async fn refused_job(store: &Shared<Store>) -> Site {
    let site = Site::new(store).await;
    site.save("source", "rows").await;
    store.lock().most_bytes = Some(5);
    site.append("result", "too large").await;
    site.remove("source", false).await.unwrap();
    site.append("done", "").await;
    site
}

#[test]
fn a_refused_file_holds_back_every_kind_of_change_until_its_cause_is_mended() {
    with_seeds(10, async |store| {
        let mut site = refused_job(&store).await;
        site.mkdir("folder").await.unwrap();
        site.make("link", New::Link { target: b"x" }).await.unwrap();
        site.add(site.open("open").await.unwrap(), "x");
        for _ in 0..2 {
            assert_eq!(site.create("exclusive", true).await.map(drop), full());
            assert_eq!(site.rename("done", "renamed", true).await, full());
            for path in ["done", "folder", "link", "open", ""] {
                assert_eq!(site.volume.sync(site.find(path).await.unwrap()).await, full(), "{path}");
            }
            pass(100_000).await;
            assert_eq!(listing(&store), "source=rows");
            assert_eq!(journal_of(&site).obstacle().unwrap().unwrap(), "result");
            site.restart().await;
        }
        store.lock().most_bytes = None;
        site.volume.sync(ROOT).await.unwrap();
        assert_eq!(listing(&store), "done= folder/= link=x open=x result=too large");
    });
}

#[test]
fn removing_a_refused_file_lets_the_others_go_on() {
    with_seeds(30, async |store| {
        let site = Site::new(&store).await;
        site.save("old", "x").await;
        site.save("older", "x").await;
        store.lock().most_bytes = Some(5);
        site.append("large", "too large").await;
        let later = fastrand::usize(..3);
        for number in 0..later {
            site.append(&number.to_string(), "").await;
        }
        let removed = fastrand::usize(..3);
        for name in ["old", "older"].into_iter().take(removed) {
            site.remove(name, false).await.unwrap();
        }
        pass(1 << fastrand::u8(..14)).await;
        site.remove("large", false).await.unwrap();
        pass(3000).await;
        assert_eq!(store.lock().live().len(), 2 + later - removed);
        site.volume.drain().await.unwrap();
    });
}

/// `sort source > result; rm source; uniq result > done; rm result`
#[test]
fn a_removal_that_may_rest_on_a_refused_temporary_file_waits_for_the_user() {
    with_seeds(10, async |store| {
        let site = refused_job(&store).await;
        pass(1 << fastrand::u8(..14)).await;
        site.remove("result", false).await.unwrap();
        pass(100_000).await;
        assert_eq!(listing(&store), "source=rows");
        journal_of(&site).skip_refused().unwrap();
        site.volume.drain().await.unwrap();
        assert_eq!(listing(&store), "done=");
    });
}

#[test]
fn an_old_marker_goes_before_new_output_comes() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        site.save("done", "old").await;
        store.lock().loses_answers = true;
        site.append("unrelated", "x").await;
        site.remove("done", false).await.unwrap();
        site.append("out", "x").await;
        site.append("done", "new").await;
        site.settle().await;
        for state in store.lock().states().filter(|state| state.contains_key("done")) {
            assert_eq!(state.contains_key("out"), state["done"] == b"new");
        }
    });
}

/// A power cut that all of the journal's log survives, and no file's bytes.
fn lose_the_bytes(site: &mut Site) {
    site.kill();
    for file in std::fs::read_dir(site.journal.path()).unwrap().map(|it| it.unwrap().path()) {
        if !file.ends_with("log") {
            std::fs::write(file, "").unwrap();
        }
    }
}

#[test]
fn a_marker_waits_if_a_power_cut_takes_the_bytes_of_its_result() {
    with_seeds(1, async |store| {
        let mut site = Site::new(&store).await;
        store.lock().failure = Some(Error::Unavailable("cut off".into()));
        site.append("result", "packed").await;
        site.append("done", "").await;
        lose_the_bytes(&mut site);
        store.lock().failure = None;
        site.restart().await;
        pass(100_000).await;
        assert!(!listing(&store).contains("done"), "the marker has passed its lost result");
    });
}

#[test]
fn the_bytes_that_follow_a_lost_file_are_kept_under_another_name() {
    with_seeds(3, async |store| {
        let mut site = Site::new(&store).await;
        store.lock().failure = Some(Error::Unavailable("cut off".into()));
        site.append("list", "first").await;
        site.append("result", "packed").await;
        site.append("list", ",second").await;
        site.kill();
        for file in std::fs::read_dir(site.journal.path()).unwrap().map(|it| it.unwrap().path()) {
            let mut bytes = std::fs::read(&file).unwrap();
            if let Some(at) = bytes.windows(6).position(|it| it == b"packed") {
                bytes[at] = 0;
                std::fs::write(file, bytes).unwrap();
            }
        }
        store.lock().failure = None;
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), "list=first list.conflict=first,second result=");
    });
}

#[test]
fn a_file_whose_opener_has_another_descriptor_holds_nothing_back() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        let folder = tempfile::tempdir().unwrap();
        let _descriptor = std::fs::File::create(folder.path().join("still-open")).unwrap();
        store.lock().most_bytes = Some(5);
        let open = site.open("still-open").await.unwrap();
        site.add(open, "too large");
        site.volume.reserve_place(open, Some(rustix::process::getpid()));
        site.save("later", "x").await;
    });
}

#[test]
fn a_source_stays_if_a_power_cut_takes_the_bytes_of_its_result() {
    with_seeds(3, async |store| {
        let mut site = Site::new(&store).await;
        site.save("source", "rows").await;
        store.lock().failure = Some(Error::Unavailable("cut off".into()));
        site.append("result", "packed").await;
        site.remove("source", false).await.unwrap();
        lose_the_bytes(&mut site);
        store.lock().failure = None;
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), "result= source=rows");
        assert!(matches!(site.notices.lock()[..], [Notice::CutShort { .. }, Notice::NotRemoved { .. }]));
    });
}

#[test]
fn skipping_a_refused_file_keeps_it_pending_and_skips_no_later_one() {
    with_seeds(10, async |store| {
        let mut site = refused_job(&store).await;
        pass(1 << fastrand::u8(..14)).await;
        journal_of(&site).skip_refused().unwrap();
        if fastrand::bool() {
            site.restart().await;
        }
        pass(3000).await;
        site.rename("done", "renamed", true).await.unwrap();
        assert_eq!(listing(&store), "renamed=");
        assert_eq!(site.volume.sync(ROOT).await, full());
        site.append("second", "too large").await;
        site.append("marker", "").await;
        pass(100_000).await;
        assert_eq!(listing(&store), "renamed=");
        store.lock().most_bytes = None;
        site.settle().await;
        assert_eq!(listing(&store), "marker= renamed= result=too large second=too large");
    });
}

#[test]
fn what_follows_a_file_in_conflict_waits_for_its_copy() {
    with_seeds(20, async |store| {
        let (site, other) = (Site::new(&store).await, Site::new(&store).await);
        site.save("source", "rows").await;
        let result = site.open("result").await.unwrap();
        other.save("result", "theirs").await;
        site.add(result, "mine");
        site.volume.close(result, true);
        site.remove("source", false).await.unwrap();
        site.append("done", "").await;
        site.settle().await;
        assert_eq!(listing(&store), "done= result=theirs result.conflict=mine");
        for state in store.lock().states().filter(|state| !state.values().any(|bytes| bytes == b"mine")) {
            assert!(state.contains_key("source") && !state.contains_key("done"));
        }
    });
}

/// A program closes `out` and makes `done`, while a child keeps its copy of the descriptor for this long.
async fn close_beside_a_child(store: &Shared<Store>, millis: u64) {
    let site = Site::new(store).await;
    let out = site.open("out").await.unwrap();
    site.add(out, "rows");
    site.volume.reserve_place(out, Some(rustix::process::getpid()));
    site.append("done", "").await;
    pass(millis).await;
    site.volume.reserve_place(out, None);
    site.volume.close(out, true);
    site.settle().await;
    assert_eq!(listing(store), "done= out=rows");
    for state in store.lock().states().filter(|state| state.contains_key("done")) {
        assert!(state.contains_key("out"), "the marker came first");
    }
}

#[test]
fn a_file_has_the_place_of_its_programs_close_though_a_child_has_a_copy() {
    with_seeds(20, async |store| close_beside_a_child(&store, fastrand::u64(..90)).await);
}

#[test]
fn a_file_has_that_place_however_slow_the_child_is() {
    with_seeds(5, async |store| close_beside_a_child(&store, 1000).await);
}

#[test]
fn a_file_that_is_written_after_a_descriptors_close_takes_a_later_place() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        let done = site.open("done").await.unwrap();
        site.volume.reserve_place(done, Some(rustix::process::getpid()));
        site.append("out", "rows").await;
        site.add(done, "yes");
        site.volume.close(done, true);
        site.settle().await;
        assert_eq!(listing(&store), "done=yes out=rows");
        assert!(store.lock().states().all(|state| state.contains_key("out") || !state.contains_key("done")));
    });
}

#[test]
fn an_open_file_holds_nothing_back() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        store.lock().most_bytes = Some(5);
        site.add(site.open("open").await.unwrap(), "too large");
        pass(10_000).await;
        site.save("later", "x").await;
    });
}

#[test]
fn a_temporary_file_is_saved_only_if_it_alone_has_the_data_for_a_time() {
    with_seeds(10, async |store| {
        let site = Site::new(&store).await;
        site.save("source", "rows").await;
        site.mkdir("new").await.unwrap();
        site.append("new/sorted", "sorted").await;
        let removes = fastrand::bool();
        if removes {
            site.remove("source", false).await.unwrap();
        }
        site.append("new/result", "unique").await;
        site.remove("new/sorted", false).await.unwrap();
        site.settle().await;
        assert_eq!(store.lock().files.contains_key("new/sorted"), removes);
        assert!(store.lock().states().all(|state| state.values().any(|bytes| !bytes.is_empty())));
    });
}

#[test]
fn a_tree_that_is_removed_before_it_was_sent_is_never_sent() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("d").await.unwrap();
        let mut paths = Vec::from_iter((0..50).map(|number| format!("d/{number}")));
        for path in &paths {
            site.append(path, "x").await;
        }
        fastrand::shuffle(&mut paths);
        for path in &paths {
            site.remove(path, false).await.unwrap();
        }
        site.remove("d", true).await.unwrap();
        site.settle().await;
        assert_eq!(store.lock().updates, 0);
    });
}

/// In simulated time, where an update takes 100 to 200 ms.
#[test]
fn a_run_of_small_files_takes_a_few_round_trips_and_one_request_each() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("d").await.unwrap();
        for number in 0..200 {
            site.append(&format!("d/{number}"), "x").await;
            site.append("d/list", "x").await;
        }
        let began = Instant::now();
        site.volume.drain().await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
        assert_eq!(store.lock().updates, 401);
    });
}

#[test]
fn files_that_are_each_removed_and_made_again_take_a_few_round_trips() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        for number in 0..50 {
            site.append(&number.to_string(), "old").await;
        }
        site.settle().await;
        let began = Instant::now();
        for number in 0..50 {
            site.remove(&number.to_string(), false).await.unwrap();
            site.append(&number.to_string(), "new").await;
        }
        site.volume.drain().await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
        assert_eq!(listing(&store).matches("=new").count(), 50);
    });
}

#[test]
fn a_new_folder_fills_in_order_and_does_not_replace_the_old_one_ahead_of_its_files() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("final").await.unwrap();
        site.save("final/old", "rows").await;
        store.lock().millis_a_byte = 100;
        site.mkdir("draft").await.unwrap();
        site.append("draft/out", "many rows").await;
        site.append("draft/done", "").await;
        let replaces = fastrand::bool();
        if replaces {
            site.remove("final/old", false).await.unwrap();
            site.remove("final", true).await.unwrap();
        }
        site.rename("draft", if replaces { "final" } else { "other" }, true).await.unwrap();
        for state in store.lock().states().skip(2) {
            let has = |name| state.keys().any(|path| name_of(path) == name);
            assert!((has("out") || !has("done")) && (has("old") || has("done")), "{state:?}");
        }
    });
}
