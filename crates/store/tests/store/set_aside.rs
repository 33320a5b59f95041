//! The saves that a recovery has dropped are kept as plain files (rule F6).

use std::fs;

use keel_machine::{Dropped, Part, Snapshot, Write};
use keel_proof::content::{ChunkId, split};
use keel_proof::state::{Mark, State};
use keel_proof::{Blob, Epoch, Hash, Height, Key, ProjectId, Role, Term, Time, Version, View};

use crate::fixture::{RING, Server, certify_as, chunk, key, saved};

#[test]
fn the_dropped_versions_are_copied_out_once_with_the_bytes_that_the_disk_has() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let kept = saved(&State::empty(running.store.disk().nodes(RING)), 0..3);
    let (large, mut changes) = (chunk(0, 3_000_000).1, kept.change());
    let (content, chunks) = split(large.clone());
    for it in chunks {
        let id = ChunkId { project: key(0).project, hash: it.hash };
        running.store.write(Part::Consensus, Write::Chunk(id, it.bytes));
    }
    let absent = split(Blob::from(vec![7; 10])).0;
    for (file, content) in [(0, Some(content)), (1, Some(absent)), (2, None)] {
        let old = kept.latest(&key(file)).unwrap().unwrap();
        let new =
            Version { number: old.number.next(), time: Time(1), born: Height(2), content, ..old.clone() };
        changes.add_version(&key(file), Some(&old), &new).unwrap();
    }
    let (lost, chain) =
        (server.certify(2, &changes.finish().unwrap()), server.recover(&server.certify(1, &kept)));
    assert!(Dropped::of(&server.certify(1, &kept), &chain).is_none());
    for _ in 0..2 {
        running.store.write(Part::Consensus, Write::SetAside(Dropped::of(&lost, &chain).unwrap()));
        running.store.checkpoint(Part::Consensus, keel_machine::Ticket(1), Vec::new());
        running.completions.recv().unwrap();
    }

    assert_eq!(running.store.disk().set_aside(), 1);
    let folder = fs::read_dir(server.path("set-aside")).unwrap().next().unwrap().unwrap().path();
    let list = fs::read_to_string(folder.join("versions.tsv")).unwrap();
    let lines = Vec::from_iter(list.lines().skip(1).map(|line| Vec::from_iter(line.split('\t'))));
    assert_eq!(
        Vec::from_iter(lines.iter().map(|it| (it[1].to_owned(), it[2]))),
        [0, 1, 2].map(|it| (key(it).path, "2"))
    );
    assert!(fs::read(folder.join(lines[0][5])).unwrap() == large[..]);
    assert_eq!([lines[1][5], lines[2][5]], [&format!("0 chunks of {}", absent.root), "deleted"]);
}

/// Both states are of one term, and are dropped by one epoch.
#[test]
fn each_dropped_state_adds_what_no_folder_lists_and_a_deleted_copy_is_not_made_again() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let mut states = vec![saved(&State::empty(running.store.disk().nodes(RING)), 0..2)];
    for file in 0..2 {
        let (old, mut changes) =
            (states[0].latest(&key(file)).unwrap().unwrap(), states.last().unwrap().change());
        let new = Version { number: old.number.next(), time: Time(1), born: Height(2), ..old.clone() };
        changes.add_version(&key(file), Some(&old), &new).unwrap();
        states.push(changes.finish().unwrap());
    }
    let chain = server.recover(&server.certify(1, &states[0]));
    let set_aside = || {
        for (height, state) in (2..).zip(&states[1..]) {
            let dropped = Dropped::of(&server.certify(height, state), &chain).unwrap();
            running.store.write(Part::Consensus, Write::SetAside(dropped));
        }
        running.store.checkpoint(Part::Consensus, keel_machine::Ticket(1), Vec::new());
        running.completions.recv().unwrap();
        let folders = fs::read_dir(server.path("set-aside")).unwrap();
        Vec::from_iter(folders.map(|folder| folder.unwrap().path()))
    };
    let mut paths = Vec::new();
    for folder in set_aside() {
        let list = fs::read_to_string(folder.join("versions.tsv")).unwrap();
        paths.extend(list.lines().skip(1).map(|line| line.split('\t').nth(1).unwrap().to_owned()));
        fs::remove_dir_all(folder).unwrap();
    }
    paths.sort();
    assert_eq!(paths, [0, 1].map(|file| key(file).path));
    assert!(set_aside().is_empty());
}

#[test]
fn content_that_cannot_be_read_now_is_not_left_out() {
    let (server, (content, chunks)) = (Server::new(Role::Primary), split(chunk(0, 1000).1));
    let id = ChunkId { project: key(0).project, hash: content.root };
    server.start().store.write(Part::Chunks, Write::Chunk(id, chunks[0].bytes.clone()));
    let running = server.start();
    let kept = saved(&State::empty(running.store.disk().nodes(RING)), 0..1);
    let (old, mut changes) = (kept.latest(&key(0)).unwrap().unwrap(), kept.change());
    let new = Version {
        number: old.number.next(),
        time: Time(1),
        born: Height(2),
        content: Some(content),
        ..old.clone()
    };
    changes.add_version(&key(0), Some(&old), &new).unwrap();
    let (lost, chain) =
        (server.certify(2, &changes.finish().unwrap()), server.recover(&server.certify(1, &kept)));
    let _mend = crate::passing_errors::cut_short(&crate::files_in(&server.path("packs"))[0], 0);
    running.store.write(Part::Consensus, Write::SetAside(Dropped::of(&lost, &chain).unwrap()));
    running.store.checkpoint(Part::Consensus, keel_machine::Ticket(1), Vec::new());
    assert!(matches!(running.completions.recv(), Ok(keel_store::Completion::Failed(_))));
}

#[test]
fn a_state_that_cannot_be_read_now_does_not_pass_for_damaged() {
    let server = crate::passing_errors::with_two_segments();
    let running = server.start();
    let kept = &running.recovered.snapshots[0];
    let lost = State::stored(saved(&kept.state, 0..400).root(), running.store.disk().nodes(RING));
    let _mend = crate::passing_errors::fail_reads(&server.path("nodes/0000000000/0000000002"));
    let dropped = Dropped::of(&server.certify(9, &lost), &server.recover(kept)).unwrap();
    running.store.write(Part::Consensus, Write::SetAside(dropped));
    running.store.checkpoint(Part::Consensus, keel_machine::Ticket(1), Vec::new());
    assert!(matches!(running.completions.recv(), Ok(keel_store::Completion::Failed(_))));
}

#[test]
fn a_list_of_terms_that_cannot_be_read_hides_no_fork_and_makes_none_of_a_repair() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let nodes = || running.store.disk().nodes(RING);
    let at = |height, term, state: &State| {
        let chain = server.directory.epoch_chain(RING).unwrap();
        certify_as(chain, height, state, |header| header.term = Term(term))
    };
    // Their history has term 1 up to height 5, and then term 3.
    let mut changes = State::empty(nodes()).change();
    changes.begin_term(Mark { term: Term(1), height: Height(5) }, View(1)).unwrap();
    let (sound, unreadable) = (changes.finish().unwrap(), State::stored(Hash::of_bytes(b"gone"), nodes()));
    let forks = |ours: Snapshot, theirs| Dropped::beside(&ours, &at(9, 3, theirs)).is_some();
    assert!(forks(at(7, 2, &unreadable), &sound));
    assert!(forks(at(7, 2, &sound), &unreadable));
    assert!(!forks(at(4, 1, &unreadable), &sound));
    assert!(!forks(at(7, 3, &unreadable), &unreadable));
}

#[test]
fn the_chunks_that_no_readable_version_has_are_copied_out_for_a_lost_or_damaged_state() {
    for is_damaged in [false, true] {
        let server = Server::new(Role::Primary);
        let running = server.start();
        let [listed, unlisted] = [0, 1].map(|it| {
            let (content, chunks) = split(chunk(it, 1000).1);
            let id = ChunkId { project: ProjectId::first_in(RING), hash: content.root };
            running.store.write(Part::Consensus, Write::Chunk(id, chunks[0].bytes.clone()));
            content
        });
        let nodes = running.store.disk().nodes(RING);
        let first = saved(&State::empty(nodes.clone()), 0..1);
        let version = Version { content: Some(listed), ..first.latest(&key(0)).unwrap().unwrap() };
        let mut changes = first.change();
        changes.add_version(&Key::new(ProjectId::first_in(RING), "kept"), None, &version).unwrap();
        let kept = server.certify(1, &changes.finish().unwrap());
        let lost = server.certify(2, &State::stored(Hash::of_bytes(b"gone"), nodes));
        let dropped = match is_damaged {
            true => Dropped::of(&lost, &server.recover(&kept)).unwrap(),
            false => Dropped::unlisted((&kept).into(), &lost.certificate.header, Epoch(101)),
        };
        running.store.write(Part::Consensus, Write::SetAside(dropped));
        running.store.checkpoint(Part::Consensus, keel_machine::Ticket(1), Vec::new());
        running.completions.recv().unwrap();
        let folder = fs::read_dir(server.path("set-aside")).unwrap().next().unwrap().unwrap().path();
        let copied = [listed, unlisted].map(|it| folder.join(format!("{}.chunk", it.root)).exists());
        assert_eq!(copied, [is_damaged, true]);
    }
}

#[test]
fn a_start_removes_an_unfinished_folder_and_no_other() {
    let server = Server::new(Role::Primary);
    drop(server.start());
    let names = ["ring-1-before-epoch-1-0", "ring-1-before-epoch-2-0.unfinished", "notes.unfinished"];
    let folders = names.map(|name| server.path("set-aside").join(name));
    for folder in &folders {
        fs::create_dir_all(folder).unwrap();
        fs::write(folder.join("versions.tsv"), "").unwrap();
    }
    drop(server.start());
    assert_eq!(folders.map(|folder| folder.exists()), [true, false, true]);
}

/// A copied state's checkpoint comes through the reads part's queue.
#[test]
fn no_other_parts_checkpoint_overtakes_what_is_to_be_set_aside() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let kept = saved(&State::empty(running.store.disk().nodes(RING)), 0..1);
    let (old, mut changes) = (kept.latest(&key(0)).unwrap().unwrap(), kept.change());
    let new = Version { number: old.number.next(), time: Time(1), born: Height(2), ..old.clone() };
    changes.add_version(&key(0), Some(&old), &new).unwrap();
    let lost = server.certify(2, &changes.finish().unwrap());
    let dropped = Dropped::of(&lost, &server.recover(&server.certify(1, &kept))).unwrap();
    running.store.write(Part::Consensus, Write::SetAside(dropped));
    running.store.checkpoint(Part::Reads, keel_machine::Ticket(1), Vec::new());
    running.completions.recv().unwrap();
    assert_eq!(running.store.disk().set_aside(), 1);
}
