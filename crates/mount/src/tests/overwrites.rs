//! Which version an overwrite is based on.

use super::conflicts::{colleague_saves, editor_and_other, overwrite};
use super::*;
use crate::lock_table::Lock;

/// A process that has ended. Linux has no id so high.
fn passing() -> Process {
    Process::from_raw(fastrand::i32(1 << 23..)).unwrap()
}

fn copies(store: &Shared<Store>) -> usize {
    listing(store).matches(".conflict").count()
}

#[test]
fn an_unread_version_is_kept_after_its_folders_rename_even_if_that_was_cut_short() {
    with_seeds(40, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.mkdir("first").await.unwrap();
        here.save("first/f", "0").await;
        here.read_as("first/f", &[passing()]).await.unwrap();
        here.settle().await;
        there.save("first/f", "T").await;
        store.lock().most_moves = Some(1);
        store.lock().loses_answers = fastrand::bool();
        _ = here.rename("first", "final", true).await;
        store.lock().loses_answers = false;
        here.settle().await;
        let path = format!("{}/f", here.names("").await.unwrap()[0]);
        overwrite(&here, &path, passing(), "H").await;
        assert!(listing(&store).ends_with("f.conflict=0T"), "{}", listing(&store));
    });
}

#[test]
fn a_file_that_is_copied_out_and_put_back_keeps_a_version_that_only_another_program_has_read() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        fastrand::choice([&here, &there]).unwrap().save("f", "0").await;
        pass(2000).await;
        here.read_as("f", &[passing()]).await.unwrap();
        colleague_saves(&here, &there, "f").await;
        here.read_as("f", &[passing()]).await.unwrap();
        overwrite(&here, "f", passing(), "H").await;
        assert_eq!(listing(&store), "f=H f.conflict=0T");
    });
}

#[test]
fn a_file_that_its_own_writer_copied_out_keeps_a_later_version_when_it_is_put_back() {
    with_seeds(10, async |store| {
        let (here, there, writer) = (Site::new(&store).await, Site::new(&store).await, passing());
        here.save("f", "0").await;
        overwrite(&here, "f", writer, "1").await;
        here.read_as("f", &[writer]).await.unwrap();
        colleague_saves(&here, &there, "f").await;
        overwrite(&here, "f", passing(), "H").await;
        assert_eq!(listing(&store), "f=H f.conflict=1T");
    });
}

#[test]
fn another_program_that_has_the_file_open_does_not_stand_for_its_writer() {
    with_seeds(20, async |store| {
        let (here, there, (editor, logger)) =
            (Site::new(&store).await, Site::new(&store).await, editor_and_other());
        here.save("f", "0").await;
        here.read_as("f", &[fastrand::choice([editor, passing()]).unwrap()]).await.unwrap();
        let inode = colleague_saves(&here, &there, "f").await;
        here.read_as("f", &[logger]).await.unwrap();
        let mut openers = [editor, logger];
        fastrand::shuffle(&mut openers);
        for opener in openers {
            here.volume.open(inode, true).unwrap();
            here.volume.note_user(inode, &[opener], false, true);
        }
        here.volume.write(inode, 0, b"HH").unwrap();
        openers.iter().for_each(|_| here.volume.close(inode, true));
        here.settle().await;
        assert_eq!(listing(&store), "f=HH f.conflict=0T");
    });
}

#[test]
fn a_childs_read_does_not_stand_for_the_process_that_wrote_an_older_version() {
    with_seeds(20, async |store| {
        let (here, there, (shell, _)) =
            (Site::new(&store).await, Site::new(&store).await, editor_and_other());
        here.save("f", "0").await;
        overwrite(&here, "f", shell, "1").await;
        let is_copied_out = fastrand::bool();
        if is_copied_out {
            here.read_as("f", &[passing()]).await.unwrap();
        }
        colleague_saves(&here, &there, "f").await;
        here.read_as("f", &[passing(), shell]).await.unwrap();
        overwrite(&here, "f", shell, "H").await;
        assert_eq!(listing(&store), "f=H f.conflict=1T");
    });
}

#[test]
fn a_writer_leaves_no_copy_only_if_it_has_itself_taken_a_lock_since_and_never_read_the_file() {
    with_seeds(60, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let (writer, other) = editor_and_other();
        let (holder, is_anew, reads) =
            (fastrand::choice([writer, other]).unwrap(), fastrand::bool(), fastrand::bool());
        let file = here.open("lock").await.unwrap();
        here.volume.note_user(file, &[holder], false, true);
        let lock = Lock {
            owner: 1,
            handle: 1,
            pid: 1,
            opener: Some(holder),
            is_flock: true,
            is_exclusive: true,
            first: 0,
            last: 9,
        };
        here.volume.lock(file, lock, None).await.unwrap();
        here.save("f", "0").await;
        if reads {
            here.read_as("f", &[writer]).await.unwrap();
        }
        overwrite(&here, "f", writer, "H").await;
        colleague_saves(&here, &there, "f").await;
        if is_anew {
            here.volume.unlock(file, lock).await.unwrap();
            here.volume.lock(file, lock, None).await.unwrap();
        }
        overwrite(&here, "f", writer, "H").await;
        assert_eq!(copies(&store), usize::from(holder != writer || !is_anew || reads));
    });
}

#[test]
fn a_parent_that_once_read_a_file_does_not_hold_its_workers_lock() {
    with_seeds(20, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        let (worker, parent) = editor_and_other();
        here.save("f", "0").await;
        here.read_as("f", &[parent]).await.unwrap();
        colleague_saves(&here, &there, "f").await;
        here.read_as("f", &[worker, parent]).await.unwrap();
        let file = here.open("f").await.unwrap();
        let lock = Lock { pid: worker.as_raw_pid() as u32, ..super::locks::exclusive(1) };
        here.volume.lock(file, lock, None).await.unwrap();
        here.volume.note_user(file, &[worker, parent], true, true);
        here.volume.write(file, 0, b"H").unwrap();
        here.settle().await;
        assert_eq!(listing(&store), "f=HT");
    });
}
