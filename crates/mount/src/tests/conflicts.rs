//! Each way in which two sites' changes can meet.

use super::*;
use crate::volume::Description;
use crate::{Error, Undismissed};

/// Two mounts of a file `f` that holds "0", which the first has open.
async fn two_sites(store: &Shared<Store>) -> (Site, Site, Inode) {
    let there = Site::new(store).await;
    there.save("f", "0").await;
    let here = Site::new(store).await;
    let inode = here.open("f").await.unwrap();
    (here, there, inode)
}

#[test]
fn of_two_changes_both_are_kept_and_the_later_writer_is_told() {
    with_seeds(10, async |store| {
        let (here, there, inode) = two_sites(&store).await;
        there.save("f", "T").await;
        for _ in 0..2 {
            here.add(inode, "H");
            assert_eq!(here.volume.sync(inode).await, Err(Error::Conflict));
        }
        assert_eq!(listing(&store), "f=0T f.conflict=0HH");
        assert_eq!(here.read("f").await.unwrap(), b"0T");
        assert_eq!(here.names("").await.unwrap().len(), 2);
        assert!(matches!(here.notices.lock()[..], [Notice::BothKept { .. }]));
    });
}

#[test]
fn an_open_file_stays_at_its_version_and_is_saved_on_that_condition() {
    with_seeds(10, async |store| {
        let (here, there, inode) = two_sites(&store).await;
        there.save("f", "T").await;
        pass(1000).await;
        assert_eq!(here.read("f").await.unwrap(), b"0T");
        assert_eq!(here.volume.read(inode, 0, 9).await.unwrap(), "0");
        here.add(inode, "H");
        here.settle().await;
        assert_eq!(listing(&store), "f=0T f.conflict=0H");
    });
}

#[test]
fn a_removal_takes_only_the_version_that_was_seen() {
    with_seeds(10, async |store| {
        let (here, there, _) = two_sites(&store).await;
        there.save("f", "T").await;
        here.volume.remove(ROOT, "f", false).await.unwrap();
        here.settle().await;
        assert_eq!(here.read("f").await.unwrap(), b"0T");
        assert!(matches!(here.notices.lock()[..], [Notice::NotRemoved { .. }]));
    });
}

#[test]
fn a_change_outlives_anothers_removal() {
    with_seeds(10, async |store| {
        let (here, there, inode) = two_sites(&store).await;
        there.remove("f", false).await.unwrap();
        there.settle().await;
        here.add(inode, "H");
        here.volume.sync(inode).await.unwrap();
        assert_eq!(listing(&store), "f=0H");
        assert!(matches!(here.notices.lock()[..], [Notice::SavedAgain { .. }]));
    });
}

#[test]
fn a_new_mode_makes_no_copy_and_undoes_no_save() {
    with_seeds(10, async |store| {
        let (here, there, inode) = two_sites(&store).await;
        there.save("f", "T").await;
        here.volume.describe(inode, Description { mode: Some(0o700), ..Default::default() }).unwrap();
        here.settle().await;
        assert_eq!(listing(&store), "f=0T");
        assert!(matches!(here.notices.lock()[..], [Notice::NotDescribed { .. }]));
    });
}

/// As `sed -i` and many editors save.
#[test]
fn a_rename_onto_a_version_that_was_never_shown_keeps_both() {
    with_seeds(10, async |store| {
        let (here, there, _) = two_sites(&store).await;
        here.save("draft", "0H").await;
        here.find("f").await.unwrap();
        there.save("f", "T").await;
        let is_shown = here.read("f").await.unwrap() == b"0T";
        here.volume.rename((ROOT, "draft"), (ROOT, "f"), true).await.unwrap();
        assert_eq!(listing(&store), if is_shown { "f=0H" } else { "f=0H f.conflict=0T" });
        assert_eq!(matches!(here.notices.lock()[..], [Notice::TheirsKept { .. }]), !is_shown);
    });
}

#[test]
fn a_conflict_that_is_over_fails_each_fsync_of_its_name_and_of_the_folders_above_until_it_is_dismissed() {
    with_seeds(10, async |store| {
        let there = Site::new(&store).await;
        for folder in ["d", "e"] {
            there.mkdir(folder).await.unwrap();
        }
        there.save("d/f", "0").await;
        there.settle().await;
        let here = Site::new(&store).await;
        for way in ["write", "chmod", "remove"] {
            let (folder, inode) = (here.find("d").await.unwrap(), here.open("d/f").await.unwrap());
            there.save("d/f", "T").await;
            let mode = Description { mode: Some(0o700), ..Default::default() };
            match way {
                "write" => here.add(inode, "H"),
                "chmod" => _ = here.volume.describe(inode, mode).unwrap(),
                _ => here.volume.remove(folder, "f", false).await.unwrap(),
            }
            here.volume.close(inode, true);
            pass(10_000).await;
            for is_dismissed in [false, false, true] {
                if is_dismissed {
                    Undismissed::of(here.journal.path()).unwrap().dismiss().unwrap();
                }
                for path in ["e", "", "d", "d/f"] {
                    let error = here.volume.sync(here.find(path).await.unwrap()).await.err();
                    assert_eq!(
                        error,
                        (!is_dismissed && path != "e").then_some(Error::Conflict),
                        "{way} {path}"
                    );
                }
            }
        }
    });
}

#[test]
fn a_removal_that_was_refused_fails_the_next_fsync_of_its_folder() {
    with_seeds(3, async |store| {
        let (site, denied) = (Site::new(&store).await, Error::Refused(Errno::ACCESS, "no right".into()));
        site.save("f", "0").await;
        store.lock().failure = Some(denied.clone());
        site.remove("f", false).await.unwrap();
        pass(10_000).await;
        assert_eq!(site.volume.sync(ROOT).await, Err(denied));
    });
}

/// Saving the draft shows the mount a newer state, and the kernel then looks the target up.
#[test]
fn a_rename_keeps_a_version_that_only_its_own_lookup_has_found() {
    with_seeds(20, async |store| {
        let (here, there, _) = two_sites(&store).await;
        here.save("draft", "0H").await;
        here.find("f").await.unwrap();
        there.save("f", "T").await;
        here.fake.see_all();
        here.find("f").await.unwrap();
        here.volume.rename((ROOT, "draft"), (ROOT, "f"), true).await.unwrap();
        assert_eq!(listing(&store), "f=0H f.conflict=0T");
    });
}

#[test]
fn a_conflict_fails_its_folders_fsync_through_later_saves_and_kills_until_its_copy_is_dealt_with() {
    with_seeds(10, async |store| {
        let (mut here, there, inode) = two_sites(&store).await;
        there.save("f", "T").await;
        here.add(inode, "H");
        here.volume.close(inode, true);
        here.settle().await;
        here.save("f", "later").await;
        for _ in 0..2 {
            assert_eq!(here.volume.sync(ROOT).await, Err(Error::Conflict));
            here.restart().await;
        }
        let copy = here.names("").await.unwrap().pop().unwrap();
        // A job's step on all the files of a pattern takes the copy in.
        let name = fastrand::choice([None, Some("g"), Some("f")]).unwrap();
        match name {
            Some(name) => here.rename(&copy, name, true).await.unwrap(),
            None => here.remove(&copy, false).await.unwrap(),
        }
        for _ in 0..2 {
            assert_eq!(here.volume.sync(ROOT).await.err(), (name != Some("f")).then_some(Error::Conflict));
            here.restart().await;
        }
    });
}

#[test]
fn an_editors_save_keeps_a_version_that_came_after_its_last_read() {
    with_seeds(60, async |store| {
        let (here, there, inode) = two_sites(&store).await;
        here.volume.close(inode, true);
        let (reads_before, reads_after, renames) = (fastrand::bool(), fastrand::bool(), fastrand::bool());
        if reads_before {
            here.read("f").await.unwrap();
        }
        there.save("f", "T").await;
        for _ in 0..2 {
            pass(10_000).await;
            here.find("f").await.unwrap();
        }
        if reads_after {
            here.read("f").await.unwrap();
        }
        for text in ["first", "second", "H"] {
            if renames {
                here.save("draft", text).await;
                here.rename("draft", "f", true).await.unwrap();
            } else {
                let truncation = Description { size: Some(0), ..Default::default() };
                here.volume.describe(here.find("f").await.unwrap(), truncation).unwrap();
                here.save("f", text).await;
            }
        }
        here.volume.sync(ROOT).await.unwrap();
        let is_kept = reads_before && !reads_after;
        assert_eq!(listing(&store), if is_kept { "f=H f.conflict=0T" } else { "f=H" });
        assert_eq!(matches!(here.notices.lock()[..], [Notice::TheirsKept { .. }]), is_kept);
    });
}

#[test]
fn of_two_sites_that_make_a_file_and_a_folder_of_one_name_one_is_told() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let (folder, file) = tokio::join!(here.mkdir("out"), there.create("out", false));
        folder.and(file).unwrap();
        let sync = async |site: &Site| {
            pass(fastrand::u64(..500)).await;
            let is_told = site.volume.sync(ROOT).await.is_err();
            assert_eq!(matches!(site.notices.lock()[..], [Notice::Hidden { .. }]), is_told);
            is_told
        };
        assert_ne!(tokio::join!(sync(&here), sync(&there)), (false, false));
    });
}

#[test]
fn a_site_is_told_of_a_hidden_folder_however_it_has_made_its_path() {
    with_seeds(40, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let out = here.mkdir("out").await.unwrap();
        here.mkdir("folder").await.unwrap();
        here.save("draft", "H").await;
        here.settle().await;
        there.remove("out", true).await.unwrap();
        there.save("out", "T").await;
        there.volume.drain().await.unwrap();
        let made = match fastrand::choice([None, Some("draft"), Some("folder")]).unwrap() {
            Some(name) => here.volume.rename((ROOT, name), (out, "r"), true).await,
            None => here
                .volume
                .make(out, "r", New::File { mode: 0o644, is_exclusive: fastrand::bool() })
                .await
                .map(drop),
        };
        assert_eq!((made, here.volume.sync(ROOT).await), (Ok(()), Err(Error::Conflict)));
        assert!(matches!(here.notices.lock()[..], [Notice::Hidden { .. }]));
    });
}

#[test]
fn a_file_that_is_renamed_onto_a_colleagues_new_folder_does_not_hide_it_silently() {
    with_seeds(60, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.save("draft", "H").await;
        here.names("").await.unwrap();
        let make = async {
            pass(fastrand::u64(..1000)).await;
            there.volume.sync(there.mkdir("out").await?).await
        };
        let rename = async {
            pass(fastrand::u64(..500)).await;
            here.rename("draft", "out", true).await?;
            here.volume.sync(ROOT).await
        };
        assert_ne!(tokio::join!(make, rename), (Ok(()), Ok(())));
    });
}

/// Two processes that are alive.
pub fn editor_and_other() -> (Process, Process) {
    (rustix::process::getpid(), Process::INIT)
}

pub async fn overwrite(site: &Site, path: &str, process: Process, text: &str) {
    let inode = site.find(path).await.unwrap();
    site.volume.note_user(inode, &[process], false, true);
    if fastrand::bool() {
        site.save("draft", text).await;
        site.rename("draft", path, true).await.unwrap();
    } else {
        site.volume.describe(inode, Description { size: Some(0), ..Default::default() }).unwrap();
        site.save(path, text).await;
    }
    site.volume.sync(ROOT).await.unwrap();
}

/// Returns the file's new inode at the first site.
pub async fn colleague_saves(here: &Site, there: &Site, path: &str) -> Inode {
    here.settle().await;
    there.save(path, "T").await;
    pass(10_000).await;
    here.find(path).await.unwrap();
    pass(10_000).await;
    here.find(path).await.unwrap()
}

#[test]
fn neither_a_mere_open_nor_another_programs_read_lets_an_editor_replace_a_version() {
    with_seeds(40, async |store| {
        let ((here, there, inode), (editor, other)) = (two_sites(&store).await, editor_and_other());
        here.volume.close(inode, true);
        here.volume.note_user(inode, &[editor], true, false);
        here.read("f").await.unwrap();
        let inode = colleague_saves(&here, &there, "f").await;
        let (opener, reads) = (fastrand::choice([editor, other]).unwrap(), fastrand::bool());
        here.volume.open(inode, false).unwrap();
        here.volume.note_user(inode, &[opener], true, false);
        if reads {
            here.volume.read(inode, 0, 9).await.unwrap();
        }
        for text in ["first", "H"] {
            overwrite(&here, "f", editor, text).await;
        }
        assert_eq!(listing(&store), if opener == editor && reads { "f=H" } else { "f=H f.conflict=0T" });
    });
}

#[test]
fn a_later_version_is_kept_from_whoever_wrote_a_file_or_read_it_before_its_first_save() {
    with_seeds(40, async |store| {
        let (here, there, (editor, other)) =
            (Site::new(&store).await, Site::new(&store).await, editor_and_other());
        let (maker, reads) = (fastrand::choice([editor, other]).unwrap(), fastrand::bool());
        here.mkdir("new").await.unwrap();
        here.volume.note_user(here.append("new/f", "").await, &[maker], false, true);
        here.append("new/f", "0").await;
        if reads {
            here.read("new/f").await.unwrap();
        }
        here.rename("new", "d", true).await.unwrap();
        colleague_saves(&here, &there, "d/f").await;
        for text in ["first", "H"] {
            overwrite(&here, "d/f", editor, text).await;
        }
        assert_eq!(
            listing(&store),
            if maker == editor || reads { "d/= d/f=H d/f.conflict=0T" } else { "d/= d/f=H" }
        );
    });
}

#[test]
fn a_refused_copy_of_an_unread_version_fails_fsync_and_no_rename() {
    with_seeds(10, async |store| {
        let (mut here, there, inode) = two_sites(&store).await;
        here.volume.close(inode, true);
        here.read("f").await.unwrap();
        let inode = colleague_saves(&here, &there, "f").await;
        store.lock().most_bytes = Some(1);
        here.volume.describe(inode, Description { size: Some(0), ..Default::default() }).unwrap();
        for name in ["a", "b"] {
            here.save("other", "x").await;
            here.rename("other", name, true).await.unwrap();
            assert_eq!(here.volume.sync(ROOT).await.unwrap_err().errno(), Errno::DQUOT);
            here.restart().await;
        }
    });
}

#[test]
fn a_killed_mount_says_that_it_may_save_a_file_again_whose_version_is_gone() {
    with_seeds(10, async |store| {
        let mut here = Site::new(&store).await;
        here.append("item", "x").await;
        while listing(&store).is_empty() {
            pass(1).await;
        }
        here.kill();
        Site::new(&store).await.rename("item", "done", true).await.unwrap();
        store.lock().collected.insert("item".into());
        here.restart().await;
        here.settle().await;
        assert_eq!(*here.notices.lock(), [Notice::MaybeSavedAgain { path: "item".into() }]);
    });
}

#[test]
fn two_new_files_are_one_if_their_bytes_and_modes_are_the_same() {
    for (text, mode, saved) in [
        ("same", 0o644, "f=same"),
        ("some", 0o644, "f=same f.conflict=some"),
        ("same", 0o600, "f=same f.conflict=same"),
    ] {
        with_seeds(10, async |store| {
            let (here, there) = (Site::new(&store).await, Site::new(&store).await);
            let inode = here.make("f", New::File { mode, is_exclusive: false }).await.unwrap();
            here.add(inode, text);
            there.save("f", "same").await;
            here.volume.close(inode, true);
            assert_eq!(here.volume.sync(ROOT).await.is_ok(), saved == "f=same");
            assert_eq!(listing(&store), saved);
            assert_eq!(here.notices.lock().is_empty(), saved == "f=same");
            assert_eq!(here.read("f").await.unwrap(), b"same");
        });
    }
}

#[test]
fn a_rename_keeps_no_copy_of_a_new_file_with_its_own_bytes() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.save("draft", "same").await;
        here.find("f").await.unwrap_err();
        there.save("f", "same").await;
        here.rename("draft", "f", true).await.unwrap();
        assert_eq!((listing(&store), here.notices.lock().len()), ("f=same".into(), 0));
    });
}

#[test]
fn the_same_change_at_two_sites_is_a_conflict() {
    with_seeds(10, async |store| {
        let (here, there, inode) = two_sites(&store).await;
        there.save("f", "+1").await;
        here.add(inode, "+1");
        here.volume.close(inode, true);
        here.settle().await;
        assert_eq!(listing(&store), "f=0+1 f.conflict=0+1");
    });
}
