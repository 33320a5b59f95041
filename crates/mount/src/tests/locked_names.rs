//! A lock is of a name, it passes on only with what was closed, and a save that changes no byte takes nothing from it.

use super::locks::{BUSY, exclusive, shared, two_sites};
use super::*;
use crate::Error;
use crate::lock_table::Lock;
use crate::volume::Description;

/// Saves a version with the same bytes.
async fn describe(site: &Site, path: &str, mode: Option<u32>) {
    let file = site.find(path).await.unwrap();
    let modified = Some(keel::Timestamp::from(std::time::UNIX_EPOCH));
    site.volume.describe(file, Description { mode, modified, ..Default::default() }).unwrap();
    site.volume.sync(file).await.unwrap();
}

#[test]
fn a_passed_holder_changes_nothing_by_the_files_name() {
    for way in ["append", "rename onto", "rename away", "remove"] {
        for wait in [1000, 20_000] {
            with_and_without_guards(3, async |store| {
                let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
                here.volume.lock(mine, exclusive(1), None).await.unwrap();
                store.lock().leases[0].until -= 100;
                there.volume.lock(theirs, exclusive(1), None).await.unwrap();
                there.add(theirs, "T");
                there.volume.sync(theirs).await.unwrap();
                pass(wait).await;
                here.read("f").await.unwrap();
                let done = match way {
                    "append" => Ok(_ = here.append("f", "H").await),
                    "rename onto" => {
                        here.append("new", "H").await;
                        here.rename("new", "f", true).await
                    }
                    "rename away" => here.rename("f", "g", true).await,
                    _ => here.remove("f", false).await,
                };
                assert!(done.and(here.volume.sync(ROOT).await).is_err(), "{way}");
                there.add(theirs, "T");
                assert_eq!(there.volume.sync(theirs).await, Ok(()), "{way}");
                assert_eq!(store.lock().live()["f"], b"0TT");
            });
        }
    }
}

#[test]
fn a_holder_renames_a_new_file_onto_the_locked_one() {
    with_and_without_guards(5, async |store| {
        let [(here, mine), _] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.append("new", "H").await;
        here.rename("new", "f", true).await.unwrap();
        assert_eq!(listing(&store), "f=H");
    });
}

#[test]
fn a_lock_does_not_pass_on_while_its_holders_files_wait_behind_a_refused_one() {
    with_seeds(5, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "").await;
        store.lock().most_bytes = Some(5);
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.append("big", "too large").await;
        here.append("n", "1").await;
        here.volume.close_handle(mine, 1);
        pass(200_000).await;
        assert_eq!(there.volume.lock(theirs, exclusive(1), None).await, BUSY);
        let other = here.open("other").await.unwrap();
        let refused = here.volume.lock(other, exclusive(1), None).await;
        assert_eq!(refused.map_err(|it| it.errno()), Err(Errno::NOLCK));
        assert_eq!(store.lock().leases.len(), 1);
        here.remove("big", false).await.unwrap();
        pass(5000).await;
        there.volume.lock(theirs, exclusive(1), None).await.unwrap();
        assert_eq!(there.read("n").await.unwrap(), b"1");
    });
}

#[test]
fn a_save_that_changes_no_byte_sends_no_holders_write_to_a_conflicts_copy() {
    for (text, is_seen, mode) in
        [("0", false, None), ("0", true, None), ("", false, Some(0o600)), ("0", true, Some(0o600))]
    {
        with_seeds(5, async |store| {
            let [(here, mine), (there, _)] = two_sites(&store, text).await;
            here.volume.lock(mine, exclusive(1), None).await.unwrap();
            describe(&there, "f", mode).await;
            if is_seen {
                pass(1000).await;
                assert_eq!(here.find("f").await, Ok(mine));
            }
            here.add(mine, "H");
            assert_eq!(here.volume.sync(mine).await, Ok(()));
            here.settle().await;
            assert_eq!(listing(&store), format!("f={text}H"));
            let saved = there.volume.stat(there.find("f").await.unwrap()).unwrap();
            assert_eq!(saved.attributes.mode, mode.or(Some(0o644)));
        });
    }
}

#[test]
fn without_a_lock_no_write_or_rename_replaces_a_touch_that_was_not_shown() {
    for (renames, expected) in [(false, "f=0 f.conflict=0H"), (true, "f=H f.conflict=0")] {
        with_and_without_guards(5, async |store| {
            let [(here, mine), (there, _)] = two_sites(&store, "0").await;
            here.read("f").await.unwrap();
            describe(&there, "f", None).await;
            if renames {
                here.append("new", "H").await;
                here.rename("new", "f", true).await.unwrap();
            } else {
                here.add(mine, "H");
                assert_eq!(here.volume.sync(mine).await, Err(Error::Conflict));
            }
            here.settle().await;
            assert_eq!(listing(&store), expected);
        });
    }
}

#[test]
fn a_write_that_follows_anothers_touch_keeps_its_own_mode_and_drops_no_other() {
    for (theirs, is_killed, expected) in
        [(None, false, "f=0H"), (None, true, "f=0 f.conflict=0H"), (Some(0o640), false, "f=0 f.conflict=0H")]
    {
        with_seeds(5, async |store| {
            let [(mut here, mine), (there, _)] = two_sites(&store, "0").await;
            here.volume.lock(mine, exclusive(1), None).await.unwrap();
            describe(&there, "f", theirs).await;
            here.add(mine, "H");
            here.volume.describe(mine, Description { mode: Some(0o600), ..Default::default() }).unwrap();
            if is_killed {
                here.restart().await;
            }
            here.settle().await;
            assert_eq!(listing(&store), expected);
            let own = store.lock().live().pop_last().unwrap().0;
            assert_eq!(
                there.volume.stat(there.find(&own).await.unwrap()).unwrap().attributes.mode,
                Some(0o600)
            );
        });
    }
}

#[test]
fn anothers_chmod_takes_no_name_from_a_write_that_a_kill_has_left() {
    for (restarts, truncates) in [(1, false), (1, true), (3, false)] {
        with_seeds(5, async |store| {
            let [(mut here, mine), (there, _)] = two_sites(&store, "0").await;
            here.volume.lock(mine, exclusive(1), None).await.unwrap();
            describe(&there, "f", Some(0o600)).await;
            if truncates {
                here.volume.describe(mine, Description { size: Some(0), ..Default::default() }).unwrap();
            }
            here.add(mine, "H");
            for _ in 0..restarts {
                here.restart().await;
            }
            here.settle().await;
            assert_eq!(listing(&store), if truncates { "f=H" } else { "f=0H" });
            let saved = there.volume.stat(there.find("f").await.unwrap()).unwrap();
            assert_eq!(saved.attributes.mode, Some(0o600));
        });
    }
}

#[test]
fn a_holders_rename_onto_a_touched_file_keeps_no_copy_of_the_bytes_that_were_read() {
    for wait in [0, 50, 200, 500, 1000, 5000] {
        with_and_without_guards(5, async |store| {
            let here = Site::new(&store).await;
            here.save("f", "0").await;
            let there = Site::new(&store).await;
            here.read("f").await.unwrap();
            here.volume.lock(here.open("f").await.unwrap(), exclusive(1), None).await.unwrap();
            describe(&there, "f", None).await;
            pass(wait).await;
            here.append("new", "H").await;
            here.rename("new", "f", true).await.unwrap();
            here.settle().await;
            assert_eq!(listing(&store), "f=H", "{wait}");
        });
    }
}

#[test]
fn a_run_of_touches_takes_no_name_from_a_holders_write() {
    with_seeds(40, async |store| {
        let [(here, mine), _] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.add(mine, "H");
        let touches = async {
            for _ in 0..1000 {
                let latest = store.lock().files["f"].len();
                store.lock().copy("f", latest, "f");
                pass(2).await;
            }
        };
        let (saved, ()) = tokio::join!(here.volume.sync(mine), touches);
        assert_eq!((saved, listing(&store)), (Ok(()), "f=0H".into()));
    });
}

#[test]
fn anothers_touch_does_not_keep_a_holders_journal() {
    with_seeds(5, async |store| {
        let [(here, mine), (there, _)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.save("f-journal", "old").await;
        pass(1000).await;
        here.find("f-journal").await.unwrap();
        describe(&there, "f-journal", None).await;
        here.volume.remove(ROOT, "f-journal", false).await.unwrap();
        assert_eq!(here.volume.unlock(mine, exclusive(1)).await, Ok::<_, Error>(()));
        assert_eq!(listing(&store), "f=0");
    });
}

#[test]
fn a_lock_follows_its_name_whatever_was_saved_there() {
    for before in ["touch", "write", "own write"] {
        for (from, to, path) in [("d/f", "d/g", "d/g"), ("d", "e", "e/f")] {
            with_seeds(5, async |store| {
                let here = Site::new(&store).await;
                here.mkdir("d").await.unwrap();
                here.save("d/f", "0").await;
                let (there, mine) = (Site::new(&store).await, here.open("d/f").await.unwrap());
                here.volume.lock(mine, exclusive(1), None).await.unwrap();
                match before {
                    "touch" => describe(&there, "d/f", None).await,
                    "write" => there.save("d/f", "T").await,
                    _ => {}
                }
                pass(1000).await;
                if before == "own write" {
                    here.append("earlier", "H").await;
                }
                here.rename(from, to, true).await.unwrap();
                pass(100_000).await;
                let locked = there.volume.lock(there.open(path).await.unwrap(), exclusive(1), None).await;
                assert_eq!(locked, BUSY, "{before} {from}");
            });
        }
    }
}

#[test]
fn a_shared_lock_follows_an_exclusive_one_that_was_only_just_given_or_ended() {
    with_seeds(30, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        assert!(there.volume.test_lock(theirs, shared(1)).await.unwrap().is_some());
        assert_eq!(there.volume.lock(theirs, shared(1), None).await, BUSY);
    });
    with_seeds(30, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
        there.read("f").await.unwrap();
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.add(mine, "H");
        here.volume.close_handle(mine, 1);
        there.volume.lock(theirs, shared(1), Some(&Default::default())).await.unwrap();
        assert_eq!(there.volume.read(theirs, 0, 9).await.unwrap(), "0H");
    });
}

#[test]
fn sqlite_reads_a_commit_that_another_site_has_only_just_finished() {
    with_seeds(30, async |store| {
        let [(here, mine), (there, theirs)] = two_sites(&store, "0").await;
        let reads = Lock { first: 0x4000_0002, last: 0x4000_01ff, ..shared(1) };
        there.read("f").await.unwrap();
        here.volume.lock(mine, exclusive(1), None).await.unwrap();
        here.add(mine, "H");
        here.volume.close_handle(mine, 1);
        there.volume.lock(theirs, reads, Some(&Default::default())).await.unwrap();
        assert_eq!(there.volume.read(theirs, 0, 9).await.unwrap(), "0H");
    });
}

#[test]
fn sqlite_is_told_to_try_again_if_another_site_commits_between_its_two_locks() {
    with_seeds(10, async |store| {
        let [(here, mine), (there, _)] = two_sites(&store, "0").await;
        let reads = Lock { first: 0x4000_0002, last: 0x4000_01ff, ..shared(1) };
        let reserves = Lock { first: 0x4000_0001, last: 0x4000_0001, ..exclusive(1) };
        here.volume.lock(mine, reads, None).await.unwrap();
        there.save("f", "T").await;
        assert_eq!(here.volume.lock(mine, reserves, None).await, BUSY);
        assert_eq!(here.volume.read(mine, 0, 9).await.unwrap(), "0");
        here.volume.unlock(mine, reads).await.unwrap();
        here.volume.lock(mine, reads, None).await.unwrap();
        here.volume.lock(mine, reserves, None).await.unwrap();
        assert_eq!(here.volume.read(mine, 0, 9).await.unwrap(), "0T");
    });
}

#[test]
fn a_lock_file_that_another_site_has_made_anew_is_not_taken_for_a_touched_one() {
    for wait in [0, 1000] {
        with_seeds(5, async |store| {
            let here = Site::new(&store).await;
            let mine = here.create("lock", true).await.unwrap();
            let there = Site::new(&store).await;
            there.remove("lock", false).await.unwrap();
            let theirs = there.create("lock", true).await.unwrap();
            pass(wait).await;
            _ = here.find("lock").await;
            here.add(mine, "H");
            assert_eq!(here.volume.sync(mine).await, Err(Error::Conflict));
            there.add(theirs, "T");
            assert_eq!(there.volume.sync(theirs).await, Ok(()));
        });
    }
}
