//! A mount shows one state at a time, and that only moves forward.

use std::sync::atomic::AtomicBool;

use super::*;

#[test]
fn every_listing_is_one_that_existed_though_its_folder_never_rests() {
    with_seeds(30, async |store| {
        let there = Site::new(&store).await;
        there.save("job.0", "x").await;
        let (here, is_done) = (Site::new(&store).await, AtomicBool::new(false));
        let rename = async {
            for number in 0..40 {
                let [from, to] = [number, number + 1].map(|number| format!("job.{}", number % 3));
                there.rename(&from, &to, true).await.unwrap();
                pass(1 << fastrand::u8(..10)).await;
            }
            is_done.store(true, Relaxed);
        };
        let list = || async {
            while !is_done.load(Relaxed) {
                let names = here.names("").await.unwrap();
                assert_eq!(names.iter().filter(|name| name.starts_with("job")).count(), 1, "{names:?}");
                _ = here.find(&format!("job.{}", fastrand::u8(..3))).await;
                pass(1 << fastrand::u8(..8)).await;
            }
        };
        let write = async {
            while !is_done.load(Relaxed) {
                here.save("draft", "x").await;
                here.rename("draft", "own", true).await.unwrap();
            }
        };
        tokio::join!(rename, list(), list(), list(), write);
    });
}

#[test]
fn no_name_is_older_than_what_another_has_shown() {
    with_seeds(30, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        there.mkdir("d").await.unwrap();
        let write = async {
            for _ in 0..20 {
                there.save("d/data", "x").await;
                there.save("flag", "x").await;
                pass(1 << fastrand::u8(..11)).await;
            }
        };
        let read = || async {
            let size = async |path| here.read(path).await.unwrap_or_default().len();
            while let flag @ ..20 = size("flag").await {
                assert!(size("d/data").await >= flag);
                pass(1 << fastrand::u8(..8)).await;
            }
        };
        tokio::join!(write, read(), read());
    });
}

#[test]
fn a_mount_shows_at_once_what_its_profile_has_seen() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        for count in 1..10 {
            there.save("f", "x").await;
            here.fake.see_all();
            assert_eq!(here.read("f").await.unwrap().len(), count);
            there.save(&count.to_string(), "x").await;
            here.fake.see_all();
            assert_eq!(here.names("").await.unwrap().len(), count + 1);
        }
    });
}

/// Has the kernel keep the name of the folder `d`, which another program of the user's then removes.
async fn kept_and_removed(here: &Site, there: &Site) -> Inode {
    there.volume.sync(there.mkdir("d").await.unwrap()).await.unwrap();
    here.fake.see_all();
    let folder = here.find("d").await.unwrap();
    there.remove("d", true).await.unwrap();
    there.volume.sync(ROOT).await.unwrap();
    here.fake.see_all();
    here.volume.keep_name(folder);
    folder
}

/// GU3.
#[test]
fn a_call_that_names_a_removed_folder_by_its_kept_name_must_look_again() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        kept_and_removed(&here, &there).await;
        assert_eq!(here.volume.check_way_to((ROOT, "d")).await, Err(Errno::STALE.into()));
        assert_eq!(here.find("d").await, Err(Errno::NOENT.into()));
    });
}

/// GU4.
#[test]
fn a_name_below_a_removed_folder_is_missing_though_the_folders_name_is_kept() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let folder = kept_and_removed(&here, &there).await;
        assert!(matches!(here.volume.lookup_by_kept_names(folder, "new").await, Ok(None)));
    });
}

#[test]
fn a_fresh_mount_finds_no_folder_that_was_removed() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::with(&store, Recency::Fresh).await, Site::new(&store).await);
        there.volume.sync(there.mkdir("d").await.unwrap()).await.unwrap();
        here.find("d").await.unwrap();
        there.remove("d", true).await.unwrap();
        there.volume.sync(ROOT).await.unwrap();
        assert_eq!(here.find("d").await, Err(Errno::NOENT.into()));
    });
}

#[test]
fn an_open_file_that_is_saved_again_has_its_name_back() {
    with_seeds(10, async |store| {
        let here = Site::new(&store).await;
        here.mkdir("d").await.unwrap();
        let log = here.open("d/log").await.unwrap();
        here.settle().await;
        let there = Site::new(&store).await;
        if fastrand::bool() {
            there.remove("d/log", false).await
        } else {
            there.rename("d", "e", true).await
        }
        .unwrap();
        there.settle().await;
        here.find("d/log").await.unwrap_err();
        here.add(log, "x");
        here.volume.sync(log).await.unwrap();
        assert_eq!(here.find("d/log").await, Ok(log));
    });
}

#[test]
fn a_pending_removal_of_a_folder_hides_no_file_of_its_name() {
    with_seeds(10, async |store| {
        let mut site = Site::new(&store).await;
        let folders = Vec::from_iter((0..16).map(|depth| format!("out{}", "/d".repeat(depth))));
        for folder in &folders {
            site.mkdir(folder).await.unwrap();
        }
        site.settle().await;
        store.lock().failure = Some(crate::Error::Unavailable("cut off".into()));
        for folder in folders.iter().rev() {
            site.remove(folder, true).await.unwrap();
        }
        store.lock().failure = None;
        site.save("out", "one").await;
        site.restart().await;
        assert_eq!(site.read("out").await.unwrap(), b"one");
    });
}

#[test]
fn a_folders_time_moves_with_anothers_names_and_not_with_its_own_saves() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let folder = here.mkdir("d").await.unwrap();
        here.append("d/own", "x").await;
        let old = Some(keel::Timestamp { seconds: 7, nanos: 0 });
        here.volume
            .describe(folder, crate::volume::Description { modified: old, ..Default::default() })
            .unwrap();
        here.settle().await;
        here.names("d").await.unwrap();
        assert_eq!(here.volume.stat_anew(folder).await.unwrap().attributes.modified, old);
        pass(60_000).await;
        // The feed cannot tell of so many at once.
        for number in 0..fastrand::choice([1, 5]).unwrap() {
            there.save(&format!("d/{number}"), "x").await;
        }
        pass(1000).await;
        assert_ne!(here.volume.stat_anew(folder).await.unwrap().attributes.modified, old);
    });
}

#[test]
fn a_path_that_no_disk_can_hold_is_not_listed() {
    with_seeds(10, async |store| {
        let site = Site::new(&store).await;
        site.save("f", "x").await;
        for path in ["/g", "./g", "../g"] {
            site.names("").await.unwrap();
            store.lock().copy("f", 1, path);
            pass(1000).await;
            assert_eq!(site.names("").await.unwrap(), ["f"]);
        }
    });
}

/// As in a mount of an earlier time, of which one version has expired.
#[test]
fn a_file_is_found_by_its_name_though_its_folder_cannot_be_listed() {
    with_seeds(1, async |store| {
        Site::new(&store).await.save("f", "x").await;
        store.lock().failure_to_list = Some(crate::Error::Refused(Errno::IO, "no longer kept".into()));
        let site = Site::with(&store, Recency::Fixed).await;
        assert_eq!(site.read("f").await.unwrap(), b"x");
        site.names("").await.unwrap_err();
    });
}

#[test]
fn removing_a_folders_last_file_needs_no_room() {
    with_seeds(20, async |store| {
        Site::new(&store).await.save("f", "x").await;
        store.lock().copy("f", 1, "d/f");
        let (mut site, is_full) = (Site::new(&store).await, fastrand::bool());
        store.lock().is_full = is_full;
        site.remove("d/f", false).await.unwrap();
        if fastrand::bool() {
            site.restart().await;
        }
        site.volume.sync(ROOT).await.unwrap();
        assert_eq!(listing(&store), if is_full { "f=x" } else { "d/= f=x" });
    });
}

#[test]
fn a_folder_shows_its_earlier_mode_once_a_recovery_has_dropped_the_later() {
    with_seeds(10, async |store| {
        let site = Site::new(&store).await;
        let folder = site.mkdir("d").await.unwrap();
        site.settle().await;
        site.volume
            .describe(folder, crate::volume::Description { mode: Some(0o700), ..Default::default() })
            .unwrap();
        site.settle().await;
        store.lock().files.get_mut("d/").unwrap().pop();
        // The feed loses track, as it does at a recovery.
        (0..9).for_each(|name| store.lock().copy("d/", 1, &format!("{name}/")));
        pass(2000).await;
        assert_eq!(site.volume.stat(site.find("d").await.unwrap()).unwrap().attributes.mode, Some(0o755));
        site.remove("d", true).await.unwrap();
        site.volume.sync(ROOT).await.unwrap();
    });
}

#[test]
fn the_mounted_folder_shows_its_earlier_mode_once_a_recovery_has_dropped_the_later() {
    with_seeds(10, async |store| {
        let mut site = Site::new(&store).await;
        site.mkdir("d").await.unwrap();
        site.settle().await;
        site.restart_at("d/").await;
        let private = crate::volume::Description { mode: Some(0o700), ..Default::default() };
        site.volume.describe(ROOT, private).unwrap();
        site.settle().await;
        assert_eq!(site.volume.stat_anew(ROOT).await.unwrap().attributes.mode, Some(0o700));
        store.lock().files.get_mut("d/").unwrap().pop();
        // The feed loses track, as it does at a recovery.
        (0..9).for_each(|name| store.lock().copy("d/", 1, &format!("d/{name}/")));
        pass(2000).await;
        assert_eq!(site.volume.stat_anew(ROOT).await.unwrap().attributes.mode, Some(0o755));
    });
}

#[test]
fn a_folder_with_a_path_that_no_disk_can_hold_is_not_empty() {
    with_seeds(20, async |store| {
        let mut site = Site::new(&store).await;
        site.save("f", "x").await;
        site.volume.sync(site.mkdir("d").await.unwrap()).await.unwrap();
        site.names("d").await.unwrap();
        store.lock().copy("f", 1, fastrand::choice(["d//g", "d/../g"]).unwrap());
        pass(1000).await;
        if fastrand::bool() {
            site.restart().await;
        }
        assert_eq!(site.remove("d", true).await.map_err(|error| error.errno()), Err(Errno::NOTEMPTY));
    });
}

#[test]
fn an_old_listing_is_not_confirmed_by_lookups_of_different_states() {
    with_seeds(100, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        there.save("first", "x").await;
        pass(1000).await;
        assert_eq!(here.names("").await.unwrap(), ["first"]);
        there.save("p", "x").await;
        pass(1000).await;
        there.rename("p", "q", true).await.unwrap();
        pass(1000).await;
        store.lock().rename("q", "p");
        assert_eq!(here.names("").await.unwrap().len(), 2);
    });
}
