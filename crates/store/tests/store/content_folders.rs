//! Content in folders of its own, which may be missing, moved, lost or brought back.

use std::fs;
use std::path::PathBuf;

use keel_machine::{Part, Ticket, Write};
use keel_proof::Role;
use keel_store::{Completion, Error};

use crate::files_in;
use crate::fixture::{Server, chunk};
use crate::reclaim::wait_until;

const SIZE: usize = 100_000;

/// A stopped primary with ten chunks in the first of two folders.
fn with_folders() -> (Server, tempfile::TempDir, [PathBuf; 2]) {
    let (mut server, disks) = (Server::new(Role::Primary), tempfile::tempdir().unwrap());
    let folders = ["a", "b"].map(|name| disks.path().canonicalize().unwrap().join(name));
    folders.iter().for_each(|folder| fs::create_dir(folder).unwrap());
    server.config.content_folders = folders[..1].to_vec();
    server.start().keep(0..10, SIZE);
    (server, disks, folders)
}

fn sound(server: &Server) -> Vec<u64> {
    let running = server.start();
    let kept = Vec::from_iter((0..20).filter(|nth| running.store.disk().keeps(&chunk(*nth, SIZE).0)));
    assert!(kept.iter().all(|nth| running.store.disk().is_sound(&chunk(*nth, SIZE).0)));
    kept
}

/// Leaves an empty folder, as a disk does that is not mounted. Returns where the content has gone.
fn unmount(folder: &PathBuf) -> PathBuf {
    fs::rename(folder, folder.with_extension("away")).unwrap();
    fs::create_dir(folder).unwrap();
    folder.with_extension("away")
}

#[test]
fn content_stays_out_of_the_data_folder_and_outlives_it() {
    let (server, _disks, _) = with_folders();
    assert!(files_in(&server.path("packs")).is_empty());
    fs::remove_dir_all(server.folder.path()).unwrap();
    assert_eq!(sound(&server), Vec::from_iter(0..10));
}

#[test]
fn a_disk_that_is_not_mounted_stops_the_start_whether_or_not_it_is_still_named() {
    let (mut server, _disks, [a, b]) = with_folders();
    let away = unmount(&a);
    for named in [vec![a.clone()], vec![b.clone()], Vec::new()] {
        server.config.content_folders = named;
        let error = server.try_start().err().unwrap();
        assert!(matches!(&error, Error::ContentIsMissing { folder, .. } if *folder == a), "{error}");
        assert!(files_in(&a).is_empty() && files_in(&b).is_empty());
    }
    server.config.content_folders = vec![a.join("keel")];
    assert!(matches!(server.try_start(), Err(Error::NoContentFolder { .. })));
    server.config.content_folders = vec![away];
    assert_eq!(sound(&server), Vec::from_iter(0..10));
}

#[test]
fn a_disk_that_was_given_up_is_not_claimed_and_can_still_come_back() {
    let (mut server, _disks, [a, _]) = with_folders();
    let away = unmount(&a);
    let Err(Error::ContentIsMissing { record, .. }) = server.try_start() else { panic!("it started") };
    fs::remove_file(record).unwrap();
    server.start().keep(10..20, SIZE);
    assert_eq!(sound(&server), Vec::from_iter(10..20));
    server.config.content_folders.push(away);
    assert_eq!(sound(&server), Vec::from_iter(0..20));
}

#[test]
fn a_disk_that_goes_while_the_server_runs_is_named_and_confirms_nothing() {
    let (server, _disks, [a, _]) = with_folders();
    let (running, (id, bytes)) = (server.start(), chunk(10, SIZE));
    unmount(&a);
    running.store.write(Part::Chunks, Write::Chunk(id, bytes));
    running.store.sync(Part::Chunks, Ticket(1));
    let completion = running.completions.recv().unwrap();
    assert!(
        matches!(&completion, Completion::Failed(Error::Disk { folder, .. }) if *folder == a),
        "{completion:?}"
    );
    assert!(files_in(&a).is_empty());
}

#[test]
fn a_disk_that_was_away_for_a_while_has_lost_nothing() {
    let (server, _disks, [a, _]) = with_folders();
    let running = server.start();
    let away = unmount(&a);
    assert!((0..10).all(|nth| !running.store.disk().is_sound(&chunk(nth, SIZE).0)));
    let completion = running.completions.recv().unwrap();
    assert!(
        matches!(&completion, Completion::Failed(Error::Disk { folder, .. }) if *folder == a),
        "{completion:?}"
    );
    drop(running);
    fs::rename(away, a).unwrap();
    assert_eq!(sound(&server), Vec::from_iter(0..10));
}

#[test]
fn a_folder_that_is_no_longer_named_is_emptied_past_a_damaged_label_and_then_forgotten() {
    let (mut server, _disks, [a, b]) = with_folders();
    drop(server.start());
    crate::scribble(&files_in(&a.join("packs"))[0], 10);
    server.config.content_folders = vec![b];
    let running = server.start();
    wait_until(|| files_in(&server.path("content")).len() == 1);
    drop(running);
    fs::remove_dir_all(a).unwrap();
    assert_eq!(sound(&server), Vec::from_iter(1..10));
}

#[test]
fn another_servers_folder_or_a_copy_of_ours_is_refused() {
    let (mut server, _disks, [a, b]) = with_folders();
    server.config.content_folders.push(b.clone());
    fs::write(b.join("server-another"), "").unwrap();
    assert!(matches!(server.try_start(), Err(Error::OtherServer { .. })));
    fs::remove_file(b.join("server-another")).unwrap();
    files_in(&a).iter().for_each(|file| _ = fs::copy(file, b.join(file.file_name().unwrap())).unwrap());
    assert!(matches!(server.try_start(), Err(Error::ContentIsCopied { .. })));
}

#[test]
fn a_content_folder_is_not_deleted_with_the_cache() {
    let (mut server, _disks, [a, _]) = with_folders();
    fs::rename(a, server.path("cache/keel")).unwrap();
    server.config.content_folders = vec![server.path("cache/keel")];
    assert_eq!(sound(&server), Vec::from_iter(0..10));
}
