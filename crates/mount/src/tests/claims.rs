//! Exclusive creates in new folders.

use std::time::Duration;

use futures_util::future::join_all;
use rustix::io::Errno;

use super::{Site, listing, pass, with_and_without_guards, with_seeds};

#[test]
fn of_sites_that_make_one_folder_only_one_makes_a_file_in_it_exclusively() {
    with_seeds(200, async |store| {
        let sites = join_all([(); 3].map(|()| Site::new(&store))).await;
        let races = sites.iter().map(|site| async move {
            pass(fastrand::u64(..1500)).await;
            for folder in ["d", "d/e"] {
                _ = site.mkdir(folder).await;
            }
            match fastrand::u8(..4) {
                0 => site.volume.sync(site.find("d").await?).await?,
                1 => _ = site.create(&format!("d/own{}", fastrand::u32(..)), true).await?,
                _ => {}
            }
            site.create("d/e/lock", true).await
        });
        let results = join_all(races).await;
        let losers = results.iter().filter(|it| **it == Err(Errno::EXIST.into())).count();
        assert!(losers == 2 && results.iter().any(Result::is_ok), "{results:?}");
    });
}

#[test]
fn the_next_holder_of_a_lock_file_in_a_new_folder_sees_what_the_last_one_closed() {
    with_seeds(100, async |store| {
        let (ann, bob) = (Site::new(&store).await, Site::new(&store).await);
        bob.mkdir("d").await.unwrap();
        ann.mkdir("d").await.unwrap();
        let lock = ann.create("d/lock", true).await.unwrap();
        store.lock().millis_a_byte = 1000;
        ann.append("count", "12345").await;
        ann.remove("d/lock", false).await.unwrap();
        ann.volume.close(lock, true);
        ann.remove("d", true).await.unwrap();
        bob.create("d/lock", true).await.unwrap();
        assert_eq!(bob.read("count").await.unwrap(), b"12345");
    });
}

#[test]
fn a_new_tree_takes_a_round_trip_for_each_level_and_not_for_each_file() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        // The second time, Keel still has what was removed.
        for is_again in [false, true] {
            let leases = store.lock().serial;
            site.mkdir("t").await.unwrap();
            for folder in 0..10 {
                site.mkdir(&format!("t/{folder}")).await.unwrap();
                for file in 0..3 {
                    site.volume.close(site.create(&format!("t/{folder}/{file}"), true).await.unwrap(), true);
                }
            }
            assert_eq!(listing(&store), "", "{is_again}");
            assert_eq!(store.lock().serial - leases, 2);
            site.volume.sync(site.find("t").await.unwrap()).await.unwrap();
            assert!(store.lock().leases.is_empty());
            for folder in 0..10 {
                for file in 0..3 {
                    site.remove(&format!("t/{folder}/{file}"), false).await.unwrap();
                }
                site.remove(&format!("t/{folder}"), true).await.unwrap();
            }
            site.remove("t", true).await.unwrap();
            pass(100).await;
        }
    });
}

#[test]
fn sites_that_fill_their_own_parts_of_one_new_folder_do_not_wait_for_each_other() {
    with_seeds(20, async |store| {
        let sites = [Site::new(&store).await, Site::new(&store).await];
        for site in &sites {
            site.mkdir("runs").await.unwrap();
        }
        for (site, own) in sites.iter().zip(["runs/a", "runs/b"]) {
            site.mkdir(own).await.unwrap();
            site.create(&format!("{own}/f"), true).await.unwrap();
        }
        assert_eq!(store.lock().leases.len(), 2);
    });
}

#[test]
fn a_rename_that_fails_does_not_end_a_claim() {
    with_seeds(20, async |store| {
        let (ann, bob) = (Site::new(&store).await, Site::new(&store).await);
        bob.mkdir("d").await.unwrap();
        bob.mkdir("e").await.unwrap();
        ann.mkdir("d").await.unwrap();
        ann.create("d/lock", true).await.unwrap();
        ann.find("e").await.unwrap_err();
        bob.save("e/f", "").await;
        ann.rename("d", "e", true).await.unwrap_err();
        assert_eq!(bob.create("d/lock", true).await, Err(Errno::EXIST.into()));
    });
}

#[test]
fn a_refused_file_does_not_keep_a_folder_claimed() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        store.lock().most_bytes = Some(1);
        site.mkdir("d").await.unwrap();
        let file = site.create("d/f", true).await.unwrap();
        site.add(file, "large");
        site.volume.close(file, true);
        pass(10_000).await;
        assert!(store.lock().leases.is_empty());
    });
}

#[test]
fn sites_that_have_claims_do_not_wait_for_each_other_to_widen_them() {
    with_seeds(20, async |store| {
        let sites = [Site::new(&store).await, Site::new(&store).await];
        for (site, own) in sites.iter().zip(["out/a", "out/b"]) {
            site.mkdir("out").await.unwrap();
            site.mkdir(own).await.unwrap();
        }
        for end in ["/data", ".done"] {
            let creates = sites.iter().zip(["out/a", "out/b"]).map(|(site, own)| async move {
                site.volume.close(site.create(&format!("{own}{end}"), true).await.unwrap(), true);
            });
            tokio::time::timeout(Duration::from_secs(5), join_all(creates)).await.unwrap();
        }
    });
}

#[test]
fn removals_of_other_files_do_not_keep_a_folder_claimed() {
    with_seeds(5, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("d").await.unwrap();
        let settings = site.create("d/settings", true).await.unwrap();
        site.volume.close(settings, true);
        let frames = async {
            for frame in 0..500 {
                site.append(&format!("d/{frame}"), "x").await;
                if frame >= 10 {
                    site.remove(&format!("d/{}", frame - 10), false).await.unwrap();
                }
                pass(40).await;
            }
        };
        let check = async {
            pass(1000).await;
            site.volume.sync(settings).await.unwrap();
            pass(10_000).await;
            assert!(store.lock().leases.is_empty());
        };
        tokio::join!(frames, check);
    });
}

#[test]
fn a_rename_does_not_take_a_name_that_was_made_under_a_claim() {
    for is_saved in [false, true] {
        with_and_without_guards(20, async |store| {
            let (ann, bob) = (Site::new(&store).await, Site::new(&store).await);
            ann.mkdir("d").await.unwrap();
            bob.mkdir("d").await.unwrap();
            let lock = ann.create("d/lock", true).await.unwrap();
            ann.add(lock, &"A".repeat(10));
            store.lock().millis_a_byte = 500;
            ann.volume.close(lock, true);
            bob.volume.sync(bob.find("d").await.unwrap()).await.unwrap();
            let mine = bob.append("mine", "B").await;
            if is_saved {
                bob.volume.sync(mine).await.unwrap();
            }
            assert_eq!(bob.rename("mine", "d/lock", false).await, Err(Errno::EXIST.into()));
        });
    }
}

#[test]
fn no_claim_is_taken_behind_a_refused_file() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        store.lock().most_bytes = Some(1);
        site.volume.sync(site.append("big", "large").await).await.unwrap_err();
        site.mkdir("d").await.unwrap();
        assert_eq!(site.create("d/lock", true).await.map_err(|it| it.errno()), Err(Errno::DQUOT));
        site.remove("big", false).await.unwrap();
        site.create("d/lock", true).await.unwrap();
    });
}
