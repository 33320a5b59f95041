//! What two mounts see of each other, and what that costs.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tokio::time::Instant;

use super::*;
use crate::Error;

#[test]
fn anothers_save_shows_within_a_second_and_no_read_goes_backward() {
    with_seeds(30, async |store| {
        let (here, there, saves) = (Site::new(&store).await, Site::new(&store).await, Mutex::new(Vec::new()));
        let write = async {
            for _ in 0..30 {
                there.save("log", "x").await;
                saves.lock().push(Instant::now());
                pass(1 << fastrand::u8(..12)).await;
            }
        };
        let longest = Mutex::new(0);
        let read = || async {
            while saves.lock().len() < 30 {
                let (began, seen) = (Instant::now(), *longest.lock());
                if fastrand::bool() {
                    here.names("").await.unwrap();
                }
                let found = here.volume.lookup(ROOT, "log").await.unwrap();
                let size = found.map_or(0, |stat| stat.size as usize);
                let due =
                    saves.lock().iter().filter(|saved| **saved + Duration::from_secs(1) <= began).count();
                assert!(size >= due.max(seen), "read {size}, after {seen} and with {due} due");
                _ = Some(longest.lock()).map(|mut longest| *longest = size.max(*longest));
                pass(1 << fastrand::u8(..9)).await;
            }
        };
        tokio::join!(write, read(), read(), read());
    });
}

#[test]
fn a_fresh_mount_sees_every_earlier_save() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::with(&store, Recency::Fresh).await, Site::new(&store).await);
        for count in 1..10 {
            there.save("log", "x").await;
            let stat = here.volume.lookup(ROOT, "log").await.unwrap().unwrap();
            assert_eq!(stat.size, count);
            there.save(&count.to_string(), "x").await;
            assert_eq!(here.names("").await.unwrap().len() as u64, count + 1);
        }
    });
}

#[test]
fn of_two_sites_only_one_makes_a_file_exclusively_or_renames_it() {
    with_seeds(30, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        // The folder is this mount's own at first, but not once it is saved.
        here.mkdir("jobs").await.unwrap();
        pass(3000).await;
        let (one, other) = tokio::join!(here.create("jobs/a", true), there.create("jobs/a", true));
        assert_eq!(
            [one, other].map(Result::err).into_iter().flatten().collect::<Vec<_>>(),
            [Errno::EXIST.into()]
        );
        let (one, other) = tokio::join!(here.rename("jobs/a", "b", true), there.rename("jobs/a", "c", true));
        assert_eq!(listing(&store), if one.is_ok() { "b= jobs/=" } else { "c= jobs/=" });
        assert_eq!(
            [one, other].map(Result::err).into_iter().flatten().collect::<Vec<_>>(),
            [Errno::NOENT.into()]
        );
    });
}

#[test]
fn names_in_a_new_folder_wait_only_for_its_claim_and_cost_one_update_each() {
    with_seeds(1, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("new").await.unwrap();
        for number in 0..500 {
            let began = Instant::now();
            site.volume.close(site.create("new/draft", true).await.unwrap(), true);
            site.rename("new/draft", &format!("new/{number}"), true).await.unwrap();
            assert_eq!((began.elapsed() > Duration::ZERO, store.lock().updates), (number == 0, 0));
            assert_eq!(store.lock().serial, 1);
            pass(20).await;
        }
        pass(5000).await;
        assert_eq!(Some(store.lock()).map(|store| (store.live().len(), store.updates)), Some((501, 501)));

        let reader = Site::new(&store).await;
        store.lock().reads = 0;
        for number in 0..500 {
            reader.find(&format!("new/{number}")).await.unwrap();
            pass(20).await;
        }
        assert!(store.lock().reads < 20, "names are read again though nothing has changed");

        site.save("elsewhere", "x").await;
        pass(2000).await;
        store.lock().reads = 0;
        assert_eq!((reader.names("new").await.unwrap().len(), store.lock().reads), (500, 0));
    });
}

#[test]
fn a_file_that_stays_open_is_saved_within_ten_seconds() {
    with_seeds(1, async |store| {
        let site = Site::new(&store).await;
        let log = site.open("log").await.unwrap();
        for wanted in ["log=x", "log=xx"] {
            site.add(log, "x");
            pass(10_000).await;
            assert_eq!(listing(&store), wanted);
        }
    });
}

#[test]
fn anothers_link_is_followed_only_if_it_stays_inside() {
    with_seeds(1, async |store| {
        let there = Site::new(&store).await;
        there.mkdir("d").await.unwrap();
        for (target, is_safe) in
            [("../a", true), ("./a/b", true), ("../../a", false), ("/a", false), ("a/../b", false)]
        {
            let own = there.make("d/link", New::Link { target: target.as_bytes() }).await.unwrap();
            there.settle().await;
            assert_eq!(there.volume.read_link(0, own).await.unwrap(), target);
            let here = Site::new(&store).await;
            assert_eq!(
                here.volume.read_link(0, here.find("d/link").await.unwrap()).await.is_ok(),
                is_safe,
                "{target}"
            );
            there.remove("d/link", false).await.unwrap();
        }
    });
}

/// A program that appends numbered words to shared files, and renames files and folders without replacing any.
async fn work(site: &Site, kernel: &tokio::sync::Mutex<()>, words: &Mutex<BTreeSet<String>>) {
    let folder = || fastrand::choice(["p", "q", "r"]).unwrap();
    let file = || format!("{}/{}", folder(), fastrand::u8(..2));
    loop {
        pass(1 << fastrand::u8(..10)).await;
        _ = site.names(folder()).await;
        let names = kernel.lock().await;
        match fastrand::u8(..10) {
            0 => _ = site.mkdir("p").await,
            1 => _ = site.rename(folder(), folder(), false).await,
            2 => _ = site.rename(&file(), &file(), false).await,
            _ => {
                let Ok(inode) = site.open(&file()).await else { continue };
                drop(names);
                for _ in 0..fastrand::u8(1..5) {
                    let word = format!("<{}>", words.lock().len());
                    site.add(inode, &word);
                    words.lock().insert(word.clone());
                    if fastrand::u8(..3) == 0
                        && matches!(site.volume.sync(inode).await, Ok(()) | Err(Error::Conflict))
                    {
                        assert!(
                            listing(&site.fake.store).contains(&word),
                            "{word} is not in Keel after fsync"
                        );
                    }
                    pass(1 << fastrand::u8(..9)).await;
                }
                site.volume.close(inode, true);
            }
        }
    }
}

#[test]
fn no_written_word_is_lost_among_racing_writers_renames_and_kills() {
    with_seeds(40, async |store| {
        store.lock().loses_answers = true;
        let words = Mutex::default();
        let run = async || {
            let mut site = Site::new(&store).await;
            for _ in 0..6 {
                let kernel = Default::default();
                let programs = join_all([(); 3].map(|()| work(&site, &kernel, &words)));
                _ = tokio::time::timeout(Duration::from_millis(fastrand::u64(..20_000)), programs).await;
                site.restart().await;
            }
            site.settle().await;
        };
        tokio::join!(run(), run());
        let all = String::from_utf8(store.lock().live().into_values().flatten().collect()).unwrap();
        assert_eq!(BTreeSet::from_iter(all.split_inclusive('>').map(String::from)), words.into_inner());
    });
}
