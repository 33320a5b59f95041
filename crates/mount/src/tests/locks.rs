//! A lock holds across sites, or fails.

use tokio_util::sync::CancellationToken;

use super::renames::{until_it_has_begun_to_move, whole, with_a_saved_draft};
use super::*;
use crate::Error;
use crate::lock_table::Lock;
use crate::volume::Description;

pub const BUSY: Result<()> = Err(Error::Posix(Errno::AGAIN));

pub fn exclusive(owner: u64) -> Lock {
    Lock {
        owner,
        handle: owner,
        pid: 1,
        opener: None,
        is_flock: false,
        is_exclusive: true,
        first: 0,
        last: 99,
    }
}

pub fn shared(owner: u64) -> Lock {
    Lock { is_exclusive: false, ..exclusive(owner) }
}

/// Two mounts, each with the file `f` open.
pub async fn two_sites(store: &Shared<Store>, text: &str) -> [(Site, Inode); 2] {
    let here = Site::new(store).await;
    here.save("f", text).await;
    let there = Site::new(store).await;
    let (mine, theirs) = (here.open("f").await.unwrap(), there.open("f").await.unwrap());
    [(here, mine), (there, theirs)]
}

#[test]
fn an_exclusive_lock_keeps_other_sites_out_until_its_files_last_lock_ends() {
    with_seeds(10, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        for lock in [exclusive(1), shared(1)] {
            here.volume.lock(mine, lock, None).await.unwrap();
            pass(200_000).await;
            assert_eq!(there.volume.lock(theirs, exclusive(1), None).await, BUSY);
            assert_eq!(there.volume.lock(theirs, shared(1), None).await, BUSY);
            assert!(there.volume.test_lock(theirs, shared(1)).await.unwrap().is_some());
        }
        here.volume.close_handle(mine, 1);
        pass(2000).await;
        assert_eq!(there.volume.lock(theirs, exclusive(1), None).await, Ok(()));
    });
}

#[test]
fn shared_locks_save_nothing_unless_their_file_is_empty() {
    for (text, answer) in [("0", Ok(())), ("", BUSY)] {
        with_seeds(3, async |store| {
            let [(here, mine), (there, theirs)] = two_sites(&store, text).await;
            here.volume.lock(mine, shared(1), None).await.unwrap();
            assert_eq!(there.volume.lock(theirs, shared(1), None).await, answer);
            assert_eq!(store.lock().leases.is_empty(), answer.is_ok());
        });
    }
}

#[test]
fn a_lock_brings_its_file_up_to_date_and_leaves_no_copy() {
    for lock in [exclusive(1), shared(1)] {
        with_seeds(20, async |store| {
            store.lock().split_at = fastrand::bool().then_some("e");
            let [(here, mine), (there, _)] = two_sites(&store, "0").await;
            here.read("f").await.unwrap();
            there.save("f", "T").await;
            pass(if lock.is_exclusive { 0 } else { 1000 }).await;
            here.volume.lock(mine, lock, None).await.unwrap();
            assert_eq!(here.volume.read(mine, 0, 9).await.unwrap(), "0T");
            assert_eq!(here.volume.unknown_to_kernel(mine).map(|(_, size)| size), Some(2));
            here.volume.write(mine, 0, b"H").unwrap();
            here.settle().await;
            assert_eq!(listing(&store), "f=HT");
        });
    }
}

#[test]
fn no_lock_is_given_on_replaced_bytes_that_someone_still_needs() {
    for case in ["written", "read", "locked", "shortened"] {
        with_seeds(10, async |store| {
            let [(here, mine), (there, theirs)] = two_sites(&store, "01").await;
            match case {
                "read" => here.volume.open(mine, false).unwrap(),
                "locked" => here.volume.lock(mine, Lock { is_flock: true, ..shared(2) }, None).await.unwrap(),
                "shortened" => here.volume.note_appender(mine),
                _ => {}
            }
            there.volume.describe(theirs, Description { size: Some(1), ..Default::default() }).unwrap();
            there.volume.sync(theirs).await.unwrap();
            if case == "written" {
                here.add(mine, "H");
            }
            for lock in [exclusive(1), shared(1)] {
                assert_eq!(here.volume.lock(mine, lock, None).await, Err(Errno::STALE.into()), "{case}");
            }
            assert!(here.volume.read(mine, 0, 9).await.unwrap().starts_with(b"01"));
        });
    }
}

#[test]
fn a_holder_whose_lease_was_passed_cannot_save_over_the_next_holder() {
    with_seeds(10, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        store.lock().leases[0].until -= 100;
        there.volume.lock(theirs, exclusive(1), None).await.unwrap();
        here.add(mine, "H");
        here.volume.sync(mine).await.unwrap_err();
        there.add(theirs, "T");
        there.volume.sync(theirs).await.unwrap();
        assert_eq!(listing(&store), "f=0T f.conflict=0H");
    });
}

#[test]
fn a_lock_outlasts_an_outage_in_which_nobody_else_has_taken_it() {
    with_seeds(5, async |store| {
        let [(here, mine), _] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        store.lock().failure = Some(Error::Unavailable("cut off".into()));
        here.add(mine, "H");
        pass(300_000).await;
        store.lock().failure = None;
        pass(20_000).await;
        assert_eq!(here.volume.sync(mine).await, Ok(()));
        assert!(listing(&store) == "f=0H" && store.lock().leases[0].until > 300);
    });
}

#[test]
fn sites_that_take_turns_by_an_exclusive_create_lose_no_update_though_they_never_sync() {
    with_seeds(40, async |store| {
        store.lock().split_at = fastrand::bool().then_some("e");
        let work = async |site: Site| {
            for _ in 0..8 {
                let lock = loop {
                    match site.create("lock", true).await {
                        Ok(lock) => break lock,
                        Err(_) => pass(fastrand::u64(1..200)).await,
                    }
                };
                site.volume.close(lock, true);
                site.append("count", "x").await;
                site.remove("lock", false).await.unwrap();
                pass(1 << fastrand::u8(..11)).await;
            }
            site.settle().await;
        };
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        tokio::join!(work(here), work(there));
        assert_eq!(listing(&store), format!("count={}", "x".repeat(16)));
    });
}

#[test]
fn sites_that_take_turns_by_a_lock_lose_no_update_though_they_never_sync() {
    with_seeds(30, async |store| {
        let [(here, _), (there, _)] = two_sites(&store, "").await;
        store.lock().loses_answers = true;
        let work = async |site: &Site, owner| {
            for _ in 0..8 {
                let file = site.open("f").await.unwrap();
                while site.volume.lock(file, exclusive(owner), Some(&CancellationToken::new())).await.is_err()
                {
                }
                site.append("count", "x").await;
                site.volume.close_handle(file, owner);
                site.volume.close(file, true);
                pass(1 << fastrand::u8(..12)).await;
            }
            site.settle().await;
        };
        tokio::join!(work(&here, 1), work(&here, 2), work(&there, 1), work(&there, 2));
        assert_eq!(listing(&store), format!("count={} f=", "x".repeat(32)));
        assert!(store.lock().leases.is_empty());
    });
}

#[test]
fn a_killed_mounts_lock_is_free_at_once_for_its_next_run_and_later_for_others() {
    with_seeds(5, async |store| {
        let [(mut here, mine), (there, theirs)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.restart().await;
        here.volume.lock(here.open("f").await.unwrap(), exclusive(1), None).await.unwrap();
        here.kill();
        assert_eq!(there.volume.lock(theirs, exclusive(1), None).await, BUSY);
        pass(61_000).await;
        assert_eq!(there.volume.lock(theirs, exclusive(1), None).await, Ok(()));
    });
}

#[test]
fn the_holder_of_a_lock_that_has_lapsed_is_told_by_fsync() {
    with_seeds(5, async |store| {
        let [(here, mine), _] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        // Another site has taken it, and given it up.
        store.lock().leases.clear();
        pass(20_000).await;
        assert_eq!(here.volume.sync(mine).await.map_err(|error| error.errno()), Err(Errno::NOLCK));
    });
}

/// One site has locked `f` and saved a log beside it.
async fn with_a_log(store: &Shared<Store>, log: &str) -> (Site, Inode) {
    let [(here, mine), _] = two_sites(store, "0").await;
    here.volume.lock(mine, exclusive(1), None).await.unwrap();
    let log = here.open(log).await.unwrap();
    here.add(log, "old");
    here.volume.sync(log).await.unwrap();
    (here, log)
}

/// Another site passes the lapsed lease of `f`, and takes its log in.
async fn take_the_log_in(store: &Shared<Store>, log: &str) {
    store.lock().leases.clear();
    let there = Site::new(store).await;
    there.remove(log, false).await.unwrap();
    there.save("f", "1").await;
}

/// Has the next write-back change the first byte of a file, as a mapping's page does.
fn map_a_page(site: &Site) {
    let (volume, is_dirty) = (Arc::downgrade(&site.volume), Mutex::new(true));
    let write_back = move |inode| {
        if std::mem::take(&mut *is_dirty.lock()) {
            volume.upgrade().unwrap().write(inode, 0, b"M").unwrap();
        }
    };
    _ = site.volume.write_back.set(Arc::new(write_back));
}

#[test]
fn a_page_that_a_passed_holder_has_mapped_never_takes_the_name_after_the_unlock() {
    // The mount may have found out or not, and a program may lock the file again at once.
    for (wait, locks_again) in [(0, false), (20_000, false), (0, true), (20_000, true)] {
        with_seeds(5, async |store| {
            let [(here, mine), _] = two_sites(&store, "0").await;
            here.volume.lock(mine, exclusive(1), None).await.unwrap();
            store.lock().leases.clear();
            pass(wait).await;
            map_a_page(&here);
            here.volume.unlock(mine, exclusive(1)).await.unwrap();
            if locks_again && here.volume.lock(mine, exclusive(1), None).await.is_ok() {
                here.volume.unlock(mine, exclusive(1)).await.unwrap();
            }
            pass(30_000).await;
            assert_eq!(listing(&store), "f=0 f.conflict=M");
        });
    }
}

#[test]
fn a_write_just_after_an_unlock_does_not_conflict_with_the_end_of_its_own_lease() {
    with_seeds(40, async |store| {
        let [(here, mine), _] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        map_a_page(&here);
        here.volume.unlock(mine, exclusive(1)).await.unwrap();
        for _ in 0..20 {
            pass(fastrand::u64(..80)).await;
            here.add(mine, "x");
        }
        pass(30_000).await;
        assert_eq!(listing(&store), format!("f=M{}", "x".repeat(20)));
        assert!(store.lock().leases.is_empty());
    });
}

#[test]
fn a_lock_does_not_end_well_while_keel_may_undo_the_commit_that_removed_a_journal() {
    for downgrades in [false, true] {
        let end = async |site: &Site| {
            let file = site.find("f").await.unwrap();
            let ended = if downgrades {
                site.volume.lock(file, shared(1), None).await
            } else {
                site.volume.unlock(file, exclusive(1)).await
            };
            ended.map_err(|error| error.errno())
        };
        with_seeds(3, async |store| {
            let (here, _) = with_a_log(&store, "f-journal").await;
            store.lock().failure = Some(Error::Unavailable("an outage".into()));
            here.remove("f-journal", false).await.unwrap();
            assert_eq!(end(&here).await, Err(Errno::NOLCK));
        });
        with_seeds(3, async |store| {
            let (mut here, _) = with_a_log(&store, "f-journal").await;
            // The mount stalls, so it renews nothing, and another site rolls the journal back.
            drop(here.tasks.remove(1));
            pass(61_000).await;
            here.find("f-journal").await.unwrap();
            store.lock().leases.clear();
            Site::new(&store).await.remove("f-journal", false).await.unwrap();
            here.volume.remove(ROOT, "f-journal", false).await.unwrap();
            pass(1000).await;
            assert_eq!(end(&here).await, Err(Errno::NOLCK));
        });
        with_seeds(3, async |store| {
            let (here, _) = with_a_log(&store, "f-journal").await;
            here.remove("f-journal", false).await.unwrap();
            assert_eq!(end(&here).await, Ok(()));
            assert_eq!(listing(&store), "f=0");
        });
    }
}

#[test]
fn a_passed_holders_log_never_comes_back_beside_its_database() {
    for (name, wait) in [("f-wal", 0), ("f-wal", 20_000), ("f-journal", 0), ("f.wal", 0)] {
        with_seeds(5, async |store| {
            let (here, log) = with_a_log(&store, name).await;
            take_the_log_in(&store, name).await;
            pass(wait).await;
            if wait > 0 {
                // Another program here must not take the lease again meanwhile.
                let apart = Lock { first: 200, last: 200, ..exclusive(2) };
                assert_eq!(here.volume.lock(here.open("f").await.unwrap(), apart, None).await, BUSY);
            }
            here.add(log, "er");
            assert_eq!(here.volume.sync(log).await, Err(Error::Conflict));
            assert_eq!(listing(&store).replace(".conflict", ""), "f=01 f=older");
            assert!(!store.lock().live().contains_key(name));
        });
    }
}

#[test]
fn a_passed_holder_does_not_remove_the_next_ones_log() {
    with_seeds(5, async |store| {
        let (here, _) = with_a_log(&store, "f-wal").await;
        take_the_log_in(&store, "f-wal").await;
        Site::new(&store).await.save("f-wal", "new").await;
        pass(2000).await;
        here.remove("f-wal", false).await.unwrap();
        here.settle().await;
        assert_eq!(store.lock().live()["f-wal"], b"new");
    });
}

#[test]
fn a_killed_holders_log_is_saved_only_if_no_rival_has_had_the_lock() {
    for is_passed in [false, true] {
        with_seeds(10, async |store| {
            let (mut here, log) = with_a_log(&store, "f-wal").await;
            here.add(log, "er");
            here.kill();
            pass(61_000).await;
            if is_passed {
                take_the_log_in(&store, "f-wal").await;
            }
            // The second start reads the log that the first has rewritten.
            here.restart().await;
            here.restart().await;
            here.volume.lock(here.open("f").await.unwrap(), exclusive(1), None).await.unwrap();
            here.settle().await;
            let expected = Some(b"older".to_vec()).filter(|_| !is_passed);
            assert_eq!(store.lock().live().remove("f-wal"), expected);
        });
    }
}

#[test]
fn the_next_holder_finds_a_log_that_is_still_open() {
    with_seeds(5, async |store| {
        let (here, log) = with_a_log(&store, "f-wal").await;
        here.add(log, "er");
        here.volume.close_handle(here.find("f").await.unwrap(), 1);
        pass(2000).await;
        assert!(store.lock().leases.is_empty());
        assert_eq!(store.lock().live()["f-wal"], b"older");
    });
}

#[test]
fn a_locked_file_stays_locked_under_a_new_name() {
    with_seeds(5, async |store| {
        let [(here, mine), (there, _)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.rename("f", "g", true).await.unwrap();
        pass(100_000).await;
        assert_eq!(there.volume.lock(there.open("g").await.unwrap(), exclusive(1), None).await, BUSY);
        assert_eq!(there.volume.lock(there.open("f").await.unwrap(), exclusive(1), None).await, Ok(()));
    });
}

#[test]
fn locks_on_one_machine_match_a_table_of_each_byte() {
    with_seeds(10, async |store| {
        let [(Site { volume, tasks: _tasks, journal: _journal, .. }, file), _] = two_sites(&store, "0").await;
        let mut held = [[None; 8]; 3];
        for _ in 0..300 {
            let (owner, first, is_exclusive) = (fastrand::usize(..3), fastrand::usize(..8), fastrand::bool());
            let last = fastrand::usize(first..8);
            let lock =
                Lock { is_exclusive, first: first as u64, last: last as u64, ..exclusive(owner as u64) };
            let others = (0..3).filter(|other| *other != owner).flat_map(|other| &held[other][first..=last]);
            let is_free = others.flatten().all(|theirs: &bool| !theirs && !is_exclusive);
            assert_eq!(volume.test_lock(file, lock).await.unwrap().is_none(), is_free);
            match fastrand::u8(..8) {
                0 => {
                    volume.close_descriptor(file, 9, lock.owner);
                    held[owner].fill(None);
                }
                1..4 => {
                    volume.unlock(file, lock).await.unwrap();
                    held[owner][first..=last].fill(None);
                }
                _ if is_free => {
                    volume.lock(file, lock, None).await.unwrap();
                    held[owner][first..=last].fill(Some(is_exclusive));
                }
                _ => assert_eq!(volume.lock(file, lock, None).await, BUSY),
            }
        }
    });
}

#[test]
fn a_shared_lock_on_a_database_in_wal_mode_keeps_other_sites_out() {
    for (mode, answer) in [('\x01', Ok(())), ('\x02', BUSY)] {
        with_seeds(3, async |store| {
            let header = format!("SQLite format 3\0\x10\0{mode}{mode}");
            let [(here, mine), (there, theirs)] = two_sites(&store, &header).await;
            let lock = Lock { first: 0x4000_0002, last: 0x4000_01ff, ..shared(1) };
            here.volume.lock(mine, lock, None).await.unwrap();
            assert_eq!(there.volume.lock(theirs, lock, None).await, answer);
        });
    }
}

/// Appends to `f` under its lock, and opens it again if it is told to.
async fn append_in_turn(site: &Site, mut file: Inode, text: &str) {
    while let Err(error) = site.volume.lock(file, exclusive(1), Some(&CancellationToken::new())).await {
        assert_eq!(error, Errno::STALE.into());
        site.volume.close(file, true);
        file = site.open("f").await.unwrap();
    }
    site.add(file, text);
    site.volume.close_handle(file, 1);
    site.volume.close(file, true);
    site.settle().await;
}

#[test]
fn what_is_written_under_a_lock_has_the_files_name() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let (mine, theirs) = (here.open("f").await.unwrap(), there.open("f").await.unwrap());
        tokio::join!(append_in_turn(&here, mine, "x"), append_in_turn(&there, theirs, "x"));
        assert_eq!(listing(&store), "f=xx");
    });
    with_seeds(20, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
        there.volume.describe(theirs, Description { mode: Some(0o600), ..Default::default() }).unwrap();
        there.volume.sync(theirs).await.unwrap();
        append_in_turn(&here, mine, "H").await;
        assert_eq!(listing(&store), "f=0H");
    });
}

#[test]
fn a_locks_next_holder_sees_the_saves_in_a_folder_that_both_have_made() {
    with_seeds(20, async |store| {
        let [(here, mine), (there, _)] = two_sites(&store, "").await;
        here.mkdir("out").await.unwrap();
        let keep_it_new = async {
            for number in 0..50 {
                here.append(&format!("out/{number}"), "").await;
                pass(100).await;
            }
        };
        let take_turns = async {
            there.mkdir("out").await.unwrap();
            there.save("out/log", "T").await;
            here.volume.lock(mine, exclusive(1), None).await.unwrap();
            assert_eq!(here.read("out/log").await.unwrap(), b"T");
        };
        tokio::join!(keep_it_new, take_turns);
    });
}

#[test]
fn a_database_that_syncs_its_folder_leaves_the_error_for_others() {
    with_seeds(3, async |store| {
        let [(here, mine), (there, _)] = two_sites(&store, "0").await;
        there.save("f", "T").await;
        here.add(mine, "H");
        here.settle().await;
        here.volume.lock(here.open("db").await.unwrap(), exclusive(1), None).await.unwrap();
        for _ in 0..3 {
            assert_eq!(here.volume.sync(ROOT).await, Err(Error::Conflict));
        }
    });
}

#[test]
fn of_two_processes_that_wait_for_each_other_one_is_told() {
    with_seeds(5, async |store| {
        let [(here, file), _] = two_sites(&store, "01").await;
        let byte = |owner, at| Lock { first: at, last: at, ..exclusive(owner) };
        for owner in 0..2 {
            here.volume.lock(file, byte(owner, owner), None).await.unwrap();
        }
        let take_the_other = async |owner| {
            let result =
                here.volume.lock(file, byte(owner, 1 - owner), Some(&CancellationToken::new())).await;
            here.volume.close_handle(file, owner);
            result.err()
        };
        let (one, other) = tokio::join!(take_the_other(0), take_the_other(1));
        assert_eq!(one.xor(other), Some(Errno::DEADLK.into()));
    });
}

#[test]
fn truncating_a_lock_file_before_ones_turn_fails_no_sync() {
    with_seeds(10, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "").await;
        let truncation = Description { size: Some(0), ..Default::default() };
        there.volume.describe(theirs, truncation).unwrap();
        there.volume.sync(theirs).await.unwrap();
        here.volume.describe(mine, truncation).unwrap();
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        assert_eq!(here.volume.sync(ROOT).await, Ok(()));
    });
}

#[test]
fn another_site_cannot_rename_a_locked_file_or_its_folder() {
    with_seeds(5, async |store| {
        let here = Site::new(&store).await;
        here.mkdir("d").await.unwrap();
        here.save("d/f", "0").await;
        let (there, mine) = (Site::new(&store).await, here.open("d/f").await.unwrap());
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        for path in ["d", "d/f"] {
            assert_eq!(there.rename(path, "e", true).await.map_err(|it| it.errno()), Err(Errno::BUSY));
        }
        here.volume.close_handle(mine, 1);
        assert_eq!(there.rename("d", "e", true).await, Ok(()));
    });
}

#[test]
fn another_site_is_not_told_to_copy_a_locked_file_across_a_split() {
    with_seeds(5, async |store| {
        store.lock().split_at = Some("m");
        let [(here, mine), (there, _)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        pass(1000).await;
        assert_eq!(there.rename("f", "z", true).await.map_err(|it| it.errno()), Err(Errno::BUSY));
        here.volume.close_handle(mine, 1);
        assert_eq!(there.rename("f", "z", true).await, Err(Errno::XDEV.into()));
    });
}

#[test]
fn a_lock_file_guards_the_folders_that_are_made_and_removed_under_it() {
    with_seeds(20, async |store| {
        let sites = [Site::new(&store).await, Site::new(&store).await];
        let mut has_job = false;
        for turn in 0..12 {
            let site = &sites[turn % 2];
            while site.create("lock", true).await.map(|lock| site.volume.close(lock, true)).is_err() {
                pass(20).await;
            }
            assert_eq!(site.find("job/part").await.is_ok(), has_job);
            assert_eq!(site.find("job").await.is_ok(), has_job);
            if has_job {
                site.remove("job/part", true).await.unwrap();
                site.remove("job", true).await.unwrap();
            } else {
                site.mkdir("job").await.unwrap();
                site.mkdir("job/part").await.unwrap();
            }
            has_job = !has_job;
            site.remove("lock", false).await.unwrap();
        }
    });
}

#[test]
fn a_lock_in_a_snapshot_needs_no_lease() {
    with_seeds(3, async |store| {
        let [(here, mine), _] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        let past = Site::with(&store, Recency::Fixed).await;
        assert_eq!(past.volume.lock(past.find("f").await.unwrap(), exclusive(1), None).await, Ok(()));
    });
}

#[test]
fn a_lock_saves_nothing_of_a_new_folder_under_its_old_name() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("draft").await.unwrap();
        let fill = async {
            for number in 0..50 {
                site.append(&format!("draft/{number}"), "").await;
                pass(100).await;
            }
        };
        let lock = async {
            let file = site.open("draft/f").await.unwrap();
            site.volume.lock(file, exclusive(1), None).await.unwrap();
            site.add(file, "x");
            site.volume.close_handle(file, 1);
            site.volume.close(file, true);
        };
        tokio::join!(fill, lock);
        site.rename("draft", "final", true).await.unwrap();
        assert!(store.lock().files.keys().all(|path| path.starts_with("final/")));
        pass(5000).await;
        assert!(store.lock().leases.is_empty());
    });
}

#[test]
fn two_sites_that_lock_one_file_in_a_folder_that_both_make_lose_no_line() {
    with_seeds(60, async |store| {
        let append = async |site: Site| {
            pass(fastrand::u64(..1000)).await;
            _ = site.mkdir("d").await;
            for number in 0..fastrand::u8(..8) {
                site.volume.close(site.create(&format!("d/{number}"), false).await.unwrap(), true);
                site.remove(&format!("d/{number}"), false).await.unwrap();
            }
            let mut file = site.open("d/f").await.unwrap();
            while site.volume.lock(file, exclusive(1), Some(&CancellationToken::new())).await.is_err() {
                site.volume.close(file, true);
                file = site.open("d/f").await.unwrap();
            }
            site.add(file, "x");
            pass(fastrand::u64(..8000)).await;
            site.volume.close_handle(file, 1);
            site.volume.close(file, true);
            pass(60_000).await;
        };
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        tokio::join!(append(here), append(there));
        assert_eq!(listing(&store), "d/= d/f=xx");
    });
}

#[test]
fn no_lock_drops_a_mode_that_was_set() {
    for (mode, is_kept) in [(0o600, false), (0o644, true)] {
        with_seeds(10, async |store| {
            let (here, there) = (Site::new(&store).await, Site::new(&store).await);
            let file = here.open("f").await.unwrap();
            there.save("f", "").await;
            here.volume.describe(file, Description { mode: Some(mode), ..Default::default() }).unwrap();
            assert_eq!(here.volume.lock(file, exclusive(1), None).await.is_ok(), is_kept);
            assert_eq!(here.volume.sync(ROOT).await.is_ok(), is_kept);
        });
    }
}

#[test]
fn of_a_lock_and_another_sites_rename_of_its_folder_just_one_succeeds() {
    with_and_without_guards(100, async |store| {
        let here = Site::new(&store).await;
        here.mkdir("d").await.unwrap();
        here.save("d/f", "0").await;
        here.settle().await;
        let (there, mine) = (Site::new(&store).await, here.open("d/f").await.unwrap());
        let lock = async {
            pass(fastrand::u64(..2000)).await;
            here.volume.lock(mine, exclusive(1), None).await
        };
        let (locked, renamed) = tokio::join!(lock, there.rename("d", "e", true));
        assert_ne!(locked.is_ok(), renamed.is_ok(), "{locked:?} {renamed:?}");
    });
}

#[test]
fn of_a_lock_and_another_sites_rename_of_its_file_just_one_succeeds() {
    with_and_without_guards(200, async |store| {
        let [(here, mine), (there, _)] = two_sites(&store, "0").await;
        let lock = async {
            pass(fastrand::u64(..1000)).await;
            here.volume.lock(mine, exclusive(1), None).await
        };
        let (locked, renamed) = tokio::join!(lock, there.rename("f", "g", true));
        assert_ne!(locked.is_ok(), renamed.is_ok(), "{locked:?} {renamed:?}");
    });
}

#[test]
fn another_site_cannot_rename_the_folder_above_a_lock_in_a_new_folder() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.mkdir("d").await.unwrap();
        here.settle().await;
        here.mkdir("d/job").await.unwrap();
        let keep_it_new = async {
            for number in 0..100 {
                here.append(&format!("d/job/{number}"), "").await;
                pass(100).await;
            }
        };
        let rename = async {
            here.volume.lock(here.open("d/job/lock").await.unwrap(), exclusive(1), None).await.unwrap();
            assert_eq!(there.rename("d", "e", true).await.map_err(|it| it.errno()), Err(Errno::BUSY));
        };
        tokio::join!(keep_it_new, rename);
    });
}

#[test]
fn a_move_that_is_taken_up_after_a_kill_waits_for_a_lock() {
    with_seeds(10, async |store| {
        let mut here = with_a_saved_draft(&store).await;
        tokio::select! { biased; () = until_it_has_begun_to_move(&store) => {}, _ = here.rename("draft", "final", true) => panic!() }
        here.kill();
        pass(61_000).await;
        let there = Site::new(&store).await;
        let theirs = there.open("draft/e").await.unwrap();
        there.volume.lock(theirs, exclusive(1), None).await.unwrap();
        there.save("draft/new", "x").await;
        here.restart().await;
        assert_eq!(here.volume.sync(ROOT).await.map_err(|it| it.errno()), Err(Errno::BUSY));
        assert!(listing(&store).contains("draft/e"));
        there.volume.close_handle(theirs, 1);
        pass(60_000).await;
        assert_eq!(listing(&store), format!("draft/new=x {}", whole("final")));
        assert!(matches!(here.notices.lock()[..], [Notice::NotMoved { .. }]));
    });
}

/// A stated limit: without a quorum, or without the right, no other site could learn of the lock.
#[test]
fn a_lock_that_needs_a_lease_fails_if_keel_takes_no_update() {
    for failure in [Error::Unavailable("cut off".into()), Error::Refused(Errno::ACCESS, "denied".into())] {
        with_seeds(1, async |store| {
            let [(here, mine), _] = two_sites(&store, "").await;
            store.lock().failure = Some(failure.clone());
            for lock in [exclusive(1), shared(1)] {
                let locked = here.volume.lock(mine, lock, None).await;
                assert_eq!(locked.map_err(|error| error.errno()), Err(Errno::NOLCK));
            }
        });
    }
}
