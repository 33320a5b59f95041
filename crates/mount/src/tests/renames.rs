//! A rename is decided by Keel, unless no other site can know of either name.

use super::*;
use crate::Error;

#[test]
fn of_two_sites_only_one_renames_a_new_folder_to_one_name() {
    with_seeds(40, async |store| {
        let (sites, may_replace) = ([Site::new(&store).await, Site::new(&store).await], fastrand::bool());
        if may_replace && fastrand::bool() {
            sites[0].mkdir("result").await.unwrap();
            sites[0].settle().await;
        }
        let publish = async |site: &Site, name: &str| {
            site.mkdir(name).await.unwrap();
            site.append(&format!("{name}/{name}"), "x").await;
            pass(fastrand::u64(..300)).await;
            site.rename(name, "result", may_replace).await
        };
        let (one, other) = tokio::join!(publish(&sites[0], "a"), publish(&sites[1], "b"));
        let wanted =
            if one.is_ok() { "b/= b/b=x result/= result/a=x" } else { "a/= a/a=x result/= result/b=x" };
        let refusal = if may_replace { Errno::NOTEMPTY } else { Errno::EXIST };
        sites[usize::from(one.is_ok())].volume.drain().await.unwrap();
        assert_eq!(Vec::from_iter(one.err().into_iter().chain(other.err())), [refusal.into()]);
        assert_eq!(listing(&store), wanted);
    });
}

#[test]
fn a_rename_that_fails_leaves_its_target() {
    with_seeds(3, async |store| {
        let site = Site::new(&store).await;
        for folder in ["draft", "final"] {
            site.mkdir(folder).await.unwrap();
        }
        site.settle().await;
        store.lock().failure = Some(Error::Refused(Errno::DQUOT, "full".into()));
        site.rename("draft", "final", true).await.unwrap_err();
        store.lock().failure = None;
        site.settle().await;
        assert_eq!(listing(&store), "draft/= final/=");
    });
}

/// As Git saves a branch after its objects.
#[test]
fn a_rename_is_not_saved_ahead_of_the_files_that_were_closed_before_it() {
    with_seeds(10, async |store| {
        let site = Site::new(&store).await;
        site.save("lock", "x").await;
        site.mkdir("objects").await.unwrap();
        site.append("objects/new", "x").await;
        site.rename("lock", "branch", true).await.unwrap();
        assert_eq!(listing(&store), "branch=x objects/= objects/new=x");
    });
}

#[test]
fn a_kill_leaves_a_new_folder_whole_under_one_of_its_names() {
    with_seeds(60, async |store| {
        let mut site = Site::new(&store).await;
        site.mkdir("draft").await.unwrap();
        site.append("draft/a", "x").await;
        site.append("draft/b", "x").await;
        let time = Duration::from_millis(fastrand::u64(..3000));
        _ = tokio::time::timeout(time, site.rename("draft", "final", true)).await;
        // What is saved under the old name counts against the quota, and is moved in parts.
        assert!(!listing(&store).contains("draft"));
        site.restart().await;
        site.settle().await;
        let whole = ["draft", "final"].map(|name| format!("{name}/= {name}/a=x {name}/b=x"));
        assert!(whole.contains(&listing(&store)), "{}", listing(&store));
    });
}

/// A mount with a saved folder `draft`, which takes three requests to move.
pub async fn with_a_saved_draft(store: &Shared<Store>) -> Site {
    let site = Site::new(store).await;
    site.mkdir("draft").await.unwrap();
    for name in ["a", "b", "c", "d", "e"] {
        site.append(&format!("draft/{name}"), "x").await;
    }
    site.settle().await;
    store.lock().most_moves = Some(2);
    site
}

pub fn whole(name: &str) -> String {
    format!("{name}/= {name}/a=x {name}/b=x {name}/c=x {name}/d=x {name}/e=x")
}

pub async fn until_it_has_begun_to_move(store: &Shared<Store>) {
    while !listing(store).contains("final") {
        pass(1).await;
    }
}

#[test]
fn a_kill_leaves_a_saved_folder_whole_under_one_of_its_names() {
    with_seeds(100, async |store| {
        let mut site = with_a_saved_draft(&store).await;
        let time = Duration::from_millis(fastrand::u64(..3000));
        _ = tokio::time::timeout(time, site.rename("draft", "final", true)).await;
        site.restart().await;
        let names = site.names("").await.unwrap();
        site.settle().await;
        assert_eq!(listing(&store), whole(&names.concat()));
    });
}

#[test]
fn a_folders_move_that_an_error_cuts_short_fails_fsync_and_goes_on_later() {
    for error in [Error::Unavailable("cut off".into()), Error::Refused(Errno::DQUOT, "full".into())] {
        with_seeds(10, async |store| {
            let site = with_a_saved_draft(&store).await;
            let fail = async {
                until_it_has_begun_to_move(&store).await;
                store.lock().failure = Some(error.clone());
            };
            assert_eq!(tokio::join!(site.rename("draft", "final", true), fail).0, Err(error.clone()));
            assert_eq!(site.volume.sync(ROOT).await, Err(error.clone()));
            store.lock().failure = None;
            pass(60_000).await;
            assert_eq!(listing(&store), whole("final"));
            assert_eq!(site.names("").await.unwrap(), ["final"]);
            assert_eq!(site.volume.sync(ROOT).await, Ok(()));
        });
    }
}

#[test]
fn a_file_that_is_saved_during_its_folders_move_goes_along_or_is_reported() {
    with_seeds(20, async |store| {
        let (mut site, is_killed) = (with_a_saved_draft(&store).await, fastrand::bool());
        let save = async {
            until_it_has_begun_to_move(&store).await;
            store.lock().copy("draft/e", 1, "draft/e");
            pass(if is_killed { 0 } else { 60_000 }).await;
        };
        tokio::select! { biased; () = save => {}, result = site.rename("draft", "final", true) => result.unwrap() }
        site.restart().await;
        let split = format!("draft/e=x {}", whole("final").replace(" final/e=x", ""));
        assert_eq!(listing(&store), if is_killed { split } else { whole("final") });
        assert_eq!(site.volume.sync(ROOT).await.is_err(), is_killed);
        assert_eq!(matches!(site.notices.lock()[..], [Notice::NotMoved { .. }]), is_killed);
    });
}

#[test]
fn a_new_folder_whose_files_are_refused_does_not_get_its_new_name() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        if fastrand::bool() {
            here.volume.sync(here.mkdir("final").await.unwrap()).await.unwrap();
        }
        store.lock().most_bytes = Some(1);
        for (site, name, text, answer) in
            [(&here, "a", "large", Err(Errno::DQUOT)), (&there, "b", "x", Ok(()))]
        {
            site.mkdir(name).await.unwrap();
            site.append(&format!("{name}/{name}"), text).await;
            let before = site.names("").await.unwrap();
            assert_eq!(site.rename(name, "final", true).await.map_err(|it| it.errno()), answer);
            assert_eq!(site.names("").await.unwrap() == before, answer.is_err());
        }
        store.lock().most_bytes = None;
        here.settle().await;
        assert_eq!(listing(&store), "a/= a/a=large final/= final/b=x");
    });
}

#[test]
fn a_request_that_applies_long_after_its_rename_has_failed_splits_no_folder() {
    with_seeds(200, async |store| {
        let site = with_a_saved_draft(&store).await;
        store.lock().loses_answers = true;
        let result = site.rename("draft", "final", true).await;
        site.settle().await;
        let is_renamed = result.is_ok() || listing(&store).contains("final");
        assert_eq!(listing(&store), whole(if is_renamed { "final" } else { "draft" }));
        assert_eq!(*site.notices.lock(), []);
    });
}

/// As `mv` does.
#[test]
fn what_is_copied_across_rings_is_saved_before_its_source_is_removed() {
    with_seeds(20, async |store| {
        let (site, is_refused) = (with_a_saved_draft(&store).await, fastrand::bool());
        store.lock().split_at = Some("e");
        let (from, to, copy) =
            fastrand::choice([("draft", "final", "final/a"), ("draft/a", "f", "f")]).unwrap();
        assert_eq!(site.rename(from, to, true).await, Err(Errno::XDEV.into()));
        store.lock().most_bytes = is_refused.then_some(0);
        site.mkdir("final").await.unwrap();
        site.append(copy, "x").await;
        assert_eq!(site.remove("draft/a", false).await.is_err(), is_refused);
        assert_eq!(store.lock().live().contains_key(copy), !is_refused);
        pass(10_000).await;
        assert_eq!(store.lock().live().contains_key("draft/a"), is_refused);
    });
}

#[test]
fn a_folders_move_ends_though_the_project_is_split_between_its_names_meanwhile() {
    with_seeds(100, async |store| {
        let mut site = with_a_saved_draft(&store).await;
        let split = async {
            until_it_has_begun_to_move(&store).await;
            store.lock().split_at = Some("e");
            pass(fastrand::u64(..3000)).await;
        };
        tokio::select! { biased; () = split => {}, result = site.rename("draft", "final", true) => result.unwrap() }
        site.restart().await;
        site.settle().await;
        assert_eq!(listing(&store), whole("final"));
        assert_eq!(*site.notices.lock(), []);
    });
}

/// After a split, the old path's ring drops the bytes with the old version.
#[test]
fn a_file_that_is_open_during_its_rename_needs_nothing_of_its_old_path() {
    with_seeds(20, async |store| {
        let (site, more) = (Site::new(&store).await, fastrand::choice(["", "y"]).unwrap());
        site.save("draft", "x").await;
        let file = site.open("draft").await.unwrap();
        site.volume.read(file, 0, 9).await.unwrap();
        let write = async {
            until_it_has_begun_to_move(&store).await;
            site.add(file, more);
        };
        tokio::join!(site.rename("draft", "final", true), write).0.unwrap();
        store.lock().collected.insert("draft".into());
        assert_eq!(site.volume.read(file, 0, 9).await.unwrap(), format!("x{more}"));
        site.volume.sync(file).await.unwrap();
    });
}

#[test]
fn a_rename_that_meets_no_lock_is_one_update_and_takes_no_lease() {
    with_seeds(20, async |store| {
        let site = Site::new(&store).await;
        site.mkdir("d").await.unwrap();
        site.save("d/f", "0").await;
        site.settle().await;
        for (from, to) in [("d/f", "d/g"), ("d", "e")] {
            let before = store.lock().updates;
            site.rename(from, to, true).await.unwrap();
            assert_eq!(store.lock().updates, before + 1);
        }
        assert!(store.lock().serial == 0 && store.lock().live().contains_key("e/g"));
    });
}

#[test]
fn a_files_move_leaves_before_its_save_is_answered_and_never_applies_first() {
    let behind = std::cell::Cell::new(0);
    with_seeds(200, async |store| {
        let site = Site::new(&store).await;
        site.save("f", "old").await;
        site.settle().await;
        store.lock().loses_answers = fastrand::bool();
        site.append("draft", "new").await;
        site.rename("draft", "f", true).await.unwrap();
        site.settle().await;
        let store = store.lock();
        assert_eq!(store.live(), [("f".into(), b"new".to_vec())].into());
        assert!(store.states().all(|state| state["f"] == b"old" || state["f"] == b"new"));
        assert!(site.notices.lock().is_empty());
        behind.update(|count| count + store.moves_behind_a_save);
    });
    // After a slow lookup, the save has ended by itself.
    assert!(behind.get() > 180, "{behind:?}");
}

#[test]
fn of_two_sites_only_one_renames_a_folder_that_has_no_marker() {
    with_and_without_guards(100, async |store| {
        let maker = Site::new(&store).await;
        maker.save("f", "x").await;
        store.lock().rename("f", "job/f");
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let claim = async |site: &Site, name: &str| {
            site.find("job").await.unwrap();
            pass(fastrand::u64(..600)).await;
            site.rename("job", name, true).await
        };
        let (one, other) = tokio::join!(claim(&here, "a"), claim(&there, "b"));
        tokio::join!(here.settle(), there.settle());
        assert_eq!(listing(&store), if one.is_ok() { "a/f=x" } else { "b/f=x" });
        assert_eq!(Vec::from_iter(one.err().into_iter().chain(other.err())), [Errno::NOENT.into()]);
    });
}

#[test]
fn of_two_sites_only_one_renames_a_folder_that_has_no_marker_to_one_name() {
    with_and_without_guards(100, async |store| {
        let maker = Site::new(&store).await;
        for name in ["a", "b"] {
            maker.save("f", "x").await;
            store.lock().rename("f", &format!("{name}/{name}"));
            pass(2000).await;
        }
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let later = async {
            pass(fastrand::u64(..600)).await;
            there.rename("b", "c", true).await
        };
        let (one, other) = tokio::join!(here.rename("a", "c", true), later);
        assert_eq!(listing(&store), if one.is_ok() { "b/b=x c/a=x" } else { "a/a=x c/b=x" });
        assert_eq!(Vec::from_iter(one.err().into_iter().chain(other.err())), [Errno::NOTEMPTY.into()]);
    });
}

/// As Git closes its logs after the branch's lock, and removes another lock before it renames the index.
#[test]
fn a_files_move_leaves_behind_other_files_folders_and_removals_and_never_applies_first() {
    let behind = std::cell::Cell::new(0);
    with_seeds(100, async |store| {
        let site = Site::new(&store).await;
        for name in ["index", "other"] {
            site.save(name, "x").await;
        }
        site.settle().await;
        store.lock().loses_answers = fastrand::bool();
        site.append("lock", "x").await;
        site.mkdir("empty").await.unwrap();
        site.append("log", "x").await;
        site.rename("lock", "branch", true).await.unwrap();
        site.remove("other", false).await.unwrap();
        site.rename("index", "last", true).await.unwrap();
        site.settle().await;
        assert_eq!(listing(&store), "branch=x empty/= last=x log=x");
        for state in store.lock().states() {
            let has = |path: &str| state.contains_key(path);
            assert!(
                (!has("branch") || has("empty/") && has("log")) && !(has("last") && has("other")),
                "{state:?}"
            );
        }
        assert!(site.notices.lock().is_empty());
        behind.update(|count| count + store.lock().moves_behind_a_save);
    });
    assert!(behind.get() > 140, "{behind:?}");
}
