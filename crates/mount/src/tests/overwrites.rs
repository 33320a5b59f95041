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
fn a_file_that_only_its_writers_have_read_is_overwritten_in_turn_with_no_copy() {
    with_seeds(10, async |store| {
        let (here, there) = (Site::new(&store).await, Site::new(&store).await);
        here.save("f", "0").await;
        for _ in 0..3 {
            let git = passing();
            overwrite(&here, "f", git, "H").await;
            here.read_as("f", &[git]).await.unwrap();
            colleague_saves(&here, &there, "f").await;
        }
        assert_eq!(copies(&store), 0);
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
        let lock =
            Lock { owner: 1, handle: 1, pid: 1, is_flock: true, is_exclusive: true, first: 0, last: 9 };
        here.volume.lock(file, lock, None).await.unwrap();
        here.save("f", "0").await;
        if reads {
            here.read_as("f", &[writer]).await.unwrap();
        }
        overwrite(&here, "f", writer, "H").await;
        colleague_saves(&here, &there, "f").await;
        if is_anew {
            here.volume.unlock(file, lock).await;
            here.volume.lock(file, lock, None).await.unwrap();
        }
        overwrite(&here, "f", writer, "H").await;
        assert_eq!(copies(&store), usize::from(holder != writer || !is_anew || reads));
    });
}
