//! One mount does what a plain file system would, whatever answers are lost and however often it is killed.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::Error;
use crate::volume::Description;

#[derive(Default)]
struct Model {
    /// Each path, without a final slash, and its file. `None` is a folder.
    names: BTreeMap<String, Option<usize>>,
    files: Vec<(Vec<u8>, u32)>,
    open: Vec<(Inode, usize)>,
    /// All the bytes that any file has had.
    states: BTreeSet<Vec<u8>>,
}

impl Model {
    fn any_path(&self) -> String {
        let folders =
            self.names.iter().filter(|(_, file)| file.is_none()).map(|(path, _)| format!("{path}/"));
        let folder = fastrand::choice(Vec::from_iter(folders.chain([String::new()]))).unwrap();
        format!("{folder}{}", fastrand::choice(["a", "a.b", "c"]).unwrap())
    }

    fn below(&self, path: &str) -> Vec<String> {
        Vec::from_iter(self.names.keys().filter(|other| other.starts_with(&format!("{path}/"))).cloned())
    }

    async fn change_names(&mut self, site: &Site) {
        let path = self.any_path();
        match (self.names.get(&path).copied(), fastrand::u8(..6)) {
            (None, 0..2) => {
                site.mkdir(&path).await.unwrap();
                self.names.insert(path, None);
            }
            (None, _) => {
                self.open.push((site.create(&path, fastrand::bool()).await.unwrap(), self.files.len()));
                self.names.insert(path, Some(self.files.len()));
                self.files.push((Vec::new(), 0o644));
            }
            (Some(file), 0..2) if self.below(&path).is_empty() => {
                site.remove(&path, file.is_none()).await.unwrap();
                self.names.remove(&path);
            }
            (Some(_), 0..2) => assert_eq!(site.remove(&path, true).await, Err(Errno::NOTEMPTY.into())),
            (Some(Some(file)), 2..4) => self.open.push((site.open(&path).await.unwrap(), file)),
            (Some(None), 2) => assert_eq!(site.create(&path, true).await, Err(Errno::EXIST.into())),
            (Some(file), _) => {
                let to = self.any_path();
                let fits = self.names.get(&to).is_none_or(|old| old.is_some() == file.is_some());
                let works = to == path
                    || (fits && self.below(&to).is_empty() && !to.starts_with(&format!("{path}/")));
                let result = site.rename(&path, &to, true).await;
                assert_eq!(result.is_ok(), works, "{path} to {to}: {result:?}");
                for old in self.below(&path).into_iter().chain([path.clone()]).filter(|_| works) {
                    let file = self.names.remove(&old).unwrap();
                    self.names.insert(format!("{to}{}", &old[path.len()..]), file);
                }
            }
        }
    }

    async fn use_a_file(&mut self, site: &Site) {
        let Some(index) = fastrand::choice(0..self.open.len()) else { return };
        let ((inode, file), volume) = (self.open[index], &site.volume);
        let (bytes, mode) = &mut self.files[file];
        let (offset, length) =
            (if fastrand::bool() { bytes.len() } else { fastrand::usize(..900) }, fastrand::usize(1..300));
        match fastrand::u8(..12) {
            0..5 => {
                bytes.resize(bytes.len().max(offset + length), 0);
                fastrand::fill(&mut bytes[offset..][..length]);
                volume.write(inode, offset as u64, &bytes[offset..][..length]).unwrap();
            }
            5 => {
                bytes.resize(offset, 0);
                volume
                    .describe(inode, Description { size: Some(offset as u64), ..Default::default() })
                    .unwrap();
            }
            6 => {
                *mode = 0o400 | fastrand::u32(..0o400);
                volume.describe(inode, Description { mode: Some(*mode), ..Default::default() }).unwrap();
            }
            7 => {
                volume.sync(inode).await.unwrap();
                if let Some((path, _)) = self.names.iter().find(|(_, named)| **named == Some(file)) {
                    assert_eq!(site.fake.store.lock().live().get(path), Some(&*bytes), "{path} after fsync");
                }
            }
            8..10 => volume.close(self.open.swap_remove(index).0, true),
            _ => {
                let wanted = Vec::from_iter(bytes.iter().copied().skip(offset).take(length));
                assert_eq!(volume.read(inode, offset as u64, length as u64).await.unwrap(), wanted);
            }
        }
        self.states.insert(bytes.clone());
    }

    /// Appends to each open file, while Keel refuses it for a quota or a right.
    async fn write_in_vain(&mut self, site: &Site) {
        let refusal =
            Error::Refused(fastrand::choice([Errno::DQUOT, Errno::ACCESS]).unwrap(), "refused".into());
        site.fake.store.lock().failure = Some(refusal.clone());
        for (inode, file) in &self.open {
            site.add(*inode, "x");
            self.files[*file].0.push(b'x');
            let is_named = self.names.values().any(|named| *named == Some(*file));
            assert_eq!(site.volume.sync(*inode).await.err(), is_named.then(|| refusal.clone()));
        }
    }

    /// Compares the whole tree, and then forgets each inode, as a kernel that is short of memory would.
    async fn compare(&self, site: &Site) {
        let (mut folders, mut found) = (vec![String::new()], BTreeMap::new());
        while let Some(folder) = folders.pop() {
            for name in site.names(&folder).await.unwrap() {
                let path = format!("{folder}{name}");
                let stat = site.volume.stat(site.find(&path).await.unwrap()).unwrap();
                match self.names.get(&path).unwrap_or_else(|| panic!("{path} is back")) {
                    Some(file) => {
                        let read = (site.read(&path).await.unwrap(), stat.attributes.mode.unwrap());
                        assert_eq!((stat.size, &read), (read.0.len() as u64, &self.files[*file]), "{path}");
                    }
                    None => folders.push(format!("{path}/")),
                }
                found.insert(path, stat.inode);
            }
        }
        assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(self.names.keys()));
        found
            .values()
            .rev()
            .filter(|_| fastrand::u8(..8) > 0)
            .for_each(|inode| site.volume.forget(*inode, u64::MAX));
    }
}

#[test]
fn random_calls_with_kills_and_lost_answers_match_a_plain_file_system() {
    with_seeds(60, async |store| {
        store.lock().loses_answers = true;
        let (mut site, mut model) = (Site::new(&store).await, Model::default());
        let other = Site::new(&store).await;
        let looking = other.volume.clone();
        tokio::spawn(async move {
            let mut inode = ROOT;
            loop {
                pass(1 << fastrand::u8(..10)).await;
                let names = looking.list(inode).await.unwrap_or_default();
                inode = fastrand::choice(names).map_or(ROOT, |listed| listed.inode);
            }
        });
        for step in 1..=500 {
            if step % 50 == 0 {
                site.volume.drain().await.unwrap();
                pass(1000).await;
                model.compare(&other).await;
            }
            match fastrand::u8(..40) {
                0..14 => model.change_names(&site).await,
                14..32 => model.use_a_file(&site).await,
                32..37 => pass(1 << fastrand::u8(..14)).await,
                37..39 => model.compare(&site).await,
                _ => {
                    site.restart().await;
                    model.open.clear();
                }
            }
        }
        site.settle().await;
        model.compare(&site).await;
        model.compare(&Site::new(&store).await).await;
        assert_eq!(*site.notices.lock(), []);
        let is_a_state = |bytes: &bytes::Bytes| bytes.is_empty() || model.states.contains(&bytes[..]);
        assert!(store.lock().chunks.values().all(is_a_state), "a version mixes two states of a file");
    });
}

#[test]
fn another_site_sees_only_states_that_existed_amid_power_cuts_and_refusals() {
    with_seeds(40, async |store| {
        store.lock().loses_answers = true;
        let (mut site, mut model, other) =
            (Site::new(&store).await, Model::default(), Site::new(&store).await);
        let look = async {
            let (mut folder, mut state) = (String::new(), 0);
            loop {
                pass(1 << fastrand::u8(4..10)).await;
                let names = other.names(&folder).await;
                if let Ok(names) = &names {
                    let found = store.lock().first_state_with(state, &folder, names);
                    state =
                        found.unwrap_or_else(|| panic!("no state since {state} has {names:?} in {folder}"));
                }
                folder = names
                    .ok()
                    .and_then(fastrand::choice)
                    .map_or(String::new(), |name| format!("{folder}{name}/"));
            }
        };
        let work = async {
            for _ in 0..300 {
                match fastrand::u8(..40) {
                    0..18 => model.change_names(&site).await,
                    18..32 => model.use_a_file(&site).await,
                    32..37 => pass(1 << fastrand::u8(..12)).await,
                    fault => {
                        site.volume.sync(ROOT).await.unwrap();
                        if fault == 37 {
                            site.cut_power();
                        } else {
                            model.write_in_vain(&site).await;
                        }
                        site.restart().await;
                        model.open.clear();
                        model.compare(&site).await;
                        store.lock().failure = None;
                    }
                }
            }
            site.settle().await;
        };
        tokio::select! { biased; () = work => {}, _ = look => {} }
        model.compare(&other).await;
        assert_eq!(*site.notices.lock(), []);
    });
}
