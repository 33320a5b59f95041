//! What the journal keeps through refusals, outages and power cuts.

use std::fs;

use super::*;
use crate::Error;

#[test]
fn a_save_that_fails_is_reported_by_fsync_and_kept() {
    for failure in [Error::Refused(Errno::DQUOT, "full".into()), Error::Unavailable("cut off".into())] {
        with_seeds(1, async |store| {
            let mut site = Site::new(&store).await;
            store.lock().failure = Some(failure.clone());
            assert_eq!(site.volume.sync(site.append("f", "kept").await).await, Err(failure.clone()));
            site.restart().await;
            assert_eq!(site.read("f").await.unwrap(), b"kept");
            store.lock().failure = None;
            site.settle().await;
            assert_eq!(listing(&store), "f=kept");
            assert_eq!(fs::read_dir(site.journal.path()).unwrap().count(), 1, "saved bytes stay on the disk");
        });
    }
}

#[test]
fn after_a_power_cut_a_file_has_a_state_that_it_had_since_its_last_fsync() {
    with_seeds(200, async |store| {
        let mut site = Site::new(&store).await;
        let (inode, mut bytes, mut states) = (site.open("f").await.unwrap(), Vec::new(), vec![Vec::new()]);
        for _ in 0..fastrand::u8(..60) {
            let (offset, length) = (fastrand::usize(..2000).min(bytes.len()), fastrand::usize(1..900));
            bytes.resize(bytes.len().max(offset + length), 0);
            fastrand::fill(&mut bytes[offset..][..length]);
            site.volume.write(inode, offset as u64, &bytes[offset..][..length]).unwrap();
            if fastrand::u8(..20) == 0 {
                site.volume.sync(inode).await.unwrap();
                states.clear();
            }
            states.push(bytes.clone());
        }
        site.kill();
        let mut files =
            Vec::from_iter(fs::read_dir(site.journal.path()).unwrap().map(|it| it.unwrap().path()));
        files.sort();
        for file in files.into_iter().filter(|_| fastrand::bool()) {
            let mut bytes = fs::read(&file).unwrap();
            let cut = fastrand::usize(if file.ends_with("log") { 17 } else { 0 }..=bytes.len());
            if fastrand::bool() {
                bytes.truncate(cut)
            } else {
                bytes[cut..].iter_mut().take(512).for_each(|byte| *byte = 0)
            }
            fs::write(file, bytes).unwrap();
        }
        site.restart().await;
        site.settle().await;
        let mut live = store.lock().live();
        assert!(states.contains(&live.remove("f").unwrap_or_default()));
        assert!(live.is_empty());
    });
}

/// ⚠ Never remake `format-1`: a later Keel must save what this one has left.
#[test]
fn a_journal_of_the_first_format_is_saved() {
    with_seeds(1, async |store| {
        // The journal was made with another seed, so its tokens are not used again.
        fastrand::seed(u64::MAX);
        let mut site = Site::new(&store).await;
        site.save("gone", "x").await;
        site.save("f", "saved").await;
        site.kill();
        for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/format-1")).unwrap() {
            let file = file.unwrap();
            fs::copy(file.path(), site.journal.path().join(file.file_name())).unwrap();
        }
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), "e/= e/l=f f=saved+pending");
        assert_eq!(store.lock().files["f"][1].saved.unwrap().1.mode, Some(0o600));
    });
}

#[test]
fn a_save_that_waits_for_a_failing_removal_fails_with_it() {
    for failure in [Error::Refused(Errno::IO, "no such project".into()), Error::Unavailable("cut off".into())]
    {
        with_seeds(3, async |store| {
            let site = Site::new(&store).await;
            site.mkdir("d").await.unwrap();
            for path in ["d/f", "f", "g"] {
                site.save(path, "old").await;
            }
            site.settle().await;
            store.lock().failure = Some(failure.clone());
            for path in ["d/f", "d", "f", "g"] {
                site.remove(path, path == "d").await.unwrap();
            }
            site.mkdir("g").await.unwrap();
            let made = [
                site.append("f", "new").await,
                site.append("g/f", "new").await,
                site.mkdir("d").await.unwrap(),
            ];
            for inode in made.into_iter().chain([ROOT]) {
                let synced = tokio::time::timeout(Duration::from_secs(60), site.volume.sync(inode)).await;
                assert_eq!(synced, Ok(Err(failure.clone())));
            }
            store.lock().failure = None;
            site.settle().await;
            assert_eq!(listing(&store), "d/= f=new g/= g/f=new");
        });
    }
}

/// After SIGTERM, a program whose working folder is in the mount can call it until its process has ended.
#[test]
fn a_mount_that_has_saved_its_last_change_takes_no_other() {
    with_seeds(1, async |store| {
        let site = Site::new(&store).await;
        let inode = site.append("f", "saved").await;
        site.volume.finish().await.unwrap();
        assert_eq!(site.volume.write(inode, 0, b"lost"), Err(Errno::NOTCONN.into()));
        assert_eq!(site.create("g", false).await, Err(Errno::NOTCONN.into()));
        assert_eq!(listing(&store), "f=saved");
    });
}

#[test]
fn a_save_from_before_a_power_cut_is_not_taken_for_later_writes() {
    with_seeds(10, async |store| {
        let mut site = Site::new(&store).await;
        let (inode, log) = (site.open("f").await.unwrap(), site.journal.path().join("log"));
        site.add(inode, "0");
        let on_disk = fs::read(&log).unwrap();
        (0..4).for_each(|_| site.add(inode, "A"));
        site.volume.close(inode, true);
        while store.lock().files.is_empty() {
            pass(1).await;
        }
        // The power is cut, and the save is held up until the machine is back.
        site.kill();
        let late = store.lock().files.remove("f").unwrap();
        fs::write(&log, on_disk).unwrap();
        store.lock().failure = Some(Error::Unavailable("cut off".into()));
        site.restart().await;
        site.append("f", "B").await;
        site.kill();
        store.lock().files.insert("f".into(), late);
        store.lock().failure = None;
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), "f=0AAAA f.conflict=0B");
    });
}

#[test]
fn a_file_cannot_grow_past_what_keel_can_save() {
    with_seeds(1, async |store| {
        let site = Site::new(&store).await;
        let inode = site.open("f").await.unwrap();
        assert!(site.volume.write(inode, keel::exact::CONTENT_BYTES, b"x").is_err());
        assert_eq!(site.volume.stat(inode).unwrap().size, 0);
    });
}

/// As when the kernel has failed to write the journal back, and has then dropped those pages.
#[test]
fn bytes_that_fail_their_checksum_are_neither_read_nor_saved() {
    with_seeds(40, async |store| {
        let mut site = Site::new(&store).await;
        site.append("f", &"x".repeat(3000)).await;
        site.kill();
        store.lock().failure = Some(Error::Unavailable("cut off".into()));
        site.restart().await;
        let inode = site.open("f").await.unwrap();
        site.add(inode, &"y".repeat(3000));
        let files = fs::read_dir(site.journal.path()).unwrap().map(|it| it.unwrap().path());
        let letter = if fastrand::bool() { b'x' } else { b'y' };
        for file in files.filter(|file| fs::read(file).unwrap()[0] == letter) {
            let mut bytes = fs::read(&file).unwrap();
            bytes[fastrand::usize(..3000)] = 0;
            fs::write(file, bytes).unwrap();
        }
        store.lock().failure = None;
        assert_eq!(site.volume.sync(inode).await.map_err(|error| error.errno()), Err(Errno::IO));
        assert_eq!(site.read("f").await.map_err(|error| error.errno()), Err(Errno::IO));
        assert!(!listing(&store).contains('\0'));
    });
}

#[test]
fn a_restored_version_is_not_taken_for_the_mounts_own_save() {
    with_seeds(10, async |store| {
        let mut site = Site::new(&store).await;
        store.lock().has_first_labels = fastrand::bool();
        let (inode, mut written) = (site.open("f").await.unwrap(), String::new());
        // The writer never pauses, so all its saves are of one change.
        for _ in 0..1300 {
            site.add(inode, "x");
            written.push('x');
            pass(10).await;
        }
        site.kill();
        store.lock().copy("f", 1, "f");
        let restored = listing(&store);
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), format!("{restored} f.conflict={written}"));
    });
}

#[test]
fn removing_a_file_that_keel_has_refused_sends_nothing() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        store.lock().failure = Some(Error::Refused(Errno::DQUOT, "full".into()));
        site.volume.sync(site.append("f", "x").await).await.unwrap_err();
        site.remove("f", false).await.unwrap();
        site.settle().await;
        assert_eq!(store.lock().updates, 1);
    });
}

#[test]
fn a_save_with_a_label_of_the_first_kind_is_known_after_a_kill() {
    with_seeds(3, async |store| {
        let mut site = Site::new(&store).await;
        store.lock().has_first_labels = true;
        site.append("f", "x").await;
        while store.lock().files.is_empty() {
            pass(1).await;
        }
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), "f=x");
    });
}

#[test]
fn a_power_cut_undoes_no_removal_that_was_synced() {
    for is_unmounted in [false, true] {
        with_seeds(1, async |store| {
            let mut site = Site::new(&store).await;
            let log = site.journal.path().join("log");
            site.append("scratch", "x").await;
            let written_back = fs::metadata(&log).unwrap().len();
            site.remove("scratch", false).await.unwrap();
            if is_unmounted { site.volume.finish().await } else { site.volume.sync(ROOT).await }.unwrap();
            let on_disk = written_back.max(site.volume.synced_length_of_log());
            fs::File::options().write(true).open(log).unwrap().set_len(on_disk).unwrap();
            site.restart().await;
            site.settle().await;
            assert_eq!(listing(&store), "");
        });
    }
}

#[test]
fn e11_a_journal_has_no_event_of_level_4_until_the_cluster_is_there() {
    use keel::exact::Ruleset;

    use crate::journal::{Event, Log, Token};
    let written = |level| {
        let folder = tempfile::tempdir().unwrap();
        let mut log = Log::open(folder.path(), &Default::default(), level).unwrap();
        log.append(&[(Token(1), Event::KeepsMode), (Token(1), Event::Ended)]).unwrap();
        assert!(Log::peek(folder.path()).unwrap().is_empty());
        fs::read(folder.path().join("log")).unwrap()
    };
    let [before, after] = [Ruleset::V3, Ruleset::V4].map(written);
    assert!(before.starts_with(b"keel mount log 2\n") && after.starts_with(b"keel mount log 3\n"));
    assert_eq!(after.len() - before.len(), borsh::to_vec(&(Token(1), Event::KeepsMode)).unwrap().len());
}

#[test]
fn a_journal_of_a_later_format_is_not_called_damaged() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("log"), "keel mount log 12\nmore").unwrap();
    let why = crate::journal::Log::peek(folder.path()).unwrap_err().to_string();
    assert!(why.contains("is in format 12") && !why.contains("damaged"), "{why}");
}

#[test]
fn pending_links_empty_folders_modes_and_times_are_copied_out() {
    use std::os::unix::fs::MetadataExt;
    with_seeds(1, async |store| {
        let mut site = Site::new(&store).await;
        store.lock().failure = Some(crate::Error::Refused(Errno::ACCESS, "no right".into()));
        site.mkdir("empty").await.unwrap();
        site.make("link", New::Link { target: b"go" }).await.unwrap();
        let file = site.make("go", New::File { mode: 0o750, is_exclusive: false }).await.unwrap();
        site.add(file, "true");
        let modified = Some(keel::Timestamp { seconds: 7, nanos: 0 });
        site.volume.describe(file, crate::volume::Description { modified, ..Default::default() }).unwrap();
        site.kill();
        let (identity, top, machine, mounted_at) = Default::default();
        let about = crate::journal::About { identity, top, project: "lab".into(), machine, mounted_at };
        let out = site.journal.path().join("copies");
        std::fs::create_dir(&out).unwrap();
        crate::Journal::copy_to(&[crate::Journal { folder: site.journal.path().into(), about }], &out)
            .unwrap();
        let copy = |name| out.join("whole/lab").join(name);
        assert!(copy("empty").is_dir() && copy("link").is_symlink());
        let found = std::fs::metadata(copy("link")).unwrap();
        assert_eq!((found.len(), found.mode() & 0o777, found.mtime()), (4, 0o750, 7));
    });
}
