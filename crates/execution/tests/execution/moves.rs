//! A move applies whole or not at all, and destroys nothing that its author has not seen.

use keel_proof::content::Content;
use keel_proof::limits::MOVED_FILES;
use keel_proof::*;

use crate::ring::*;

const BYTES: &[u8] = b"ten bytes!";

/// Moves version 1 of `from` to a path that never had a file.
fn first(from: &str, to: &str) -> Move {
    let (version, replaces) = (VersionNumber(1), VersionNumber(0));
    Move {
        from: from.into(),
        version,
        content: Content::of_chunk(BYTES),
        to: to.into(),
        replaces,
        path_tag: None,
    }
}

impl Ring {
    fn with_files(paths: &[&str]) -> Self {
        let mut ring = Self::with_project();
        for path in paths {
            let metadata = Metadata::from([("origin".into(), path.as_bytes().to_vec().into())]);
            let content = Content::of_chunk(BYTES);
            ring.run(OWNER, file(path), Op::Save { condition: Condition::Always, content, metadata });
        }
        ring
    }

    fn move_files(&mut self, author: u32, moves: &[Move]) -> Outcome {
        self.run(author, file(&moves[0].to), Op::Move(moves.to_vec()))
    }

    fn live(&self, paths: &[&str]) -> Vec<bool> {
        let latest = |path| self.tip.state.latest(&file(path)).unwrap();
        paths.iter().map(|path| latest(path).is_some_and(|it| it.content.is_some())).collect()
    }
}

#[test]
fn a_move_carries_content_and_metadata_and_leaves_the_history_behind() {
    let mut ring = Ring::with_files(&["a", "b"]);
    assert_eq!(ring.move_files(GUEST, &[first("a", "x")]), DENIED);
    assert_eq!(ring.move_files(OWNER, &[first("a", "x"), first("b", "y")]), saved(1));
    assert_eq!(ring.live(&["a", "b", "x", "y"]), [false, false, true, true]);
    let moved = ring.tip.state.latest(&file("y")).unwrap().unwrap();
    assert_eq!((moved.content, &moved.metadata["origin"][..]), (Some(Content::of_chunk(BYTES)), &b"b"[..]));
    let Ledger { files, live_bytes, old_versions, .. } = ring.counted();
    assert_eq!((files, live_bytes, old_versions), (2, 20, 2));
}

#[test]
fn nothing_moves_if_any_source_or_destination_has_changed() {
    for (changed, latest) in [("b", 2), ("y", 1)] {
        let mut ring = Ring::with_files(&["a", "b", changed]);
        let conflict = Outcome::Conflict { latest: VersionNumber(latest), live: true };
        assert_eq!(ring.move_files(OWNER, &[first("a", "x"), first("b", "y")]), conflict);
        assert_eq!(ring.live(&["a", "b", "x"]), [true, true, false]);
    }
}

#[test]
fn a_move_must_name_the_content_that_it_moves() {
    let mut ring = Ring::with_files(&["a"]);
    assert_eq!(
        ring.move_files(OWNER, &[Move { content: Content::of_chunk(b"other"), ..first("a", "x") }]),
        INVALID
    );
}

#[test]
fn the_quota_takes_a_move_whole_or_not_at_all() {
    let (mut ring, moves) = (Ring::with_files(&["a", "b"]), [first("a", "x"), first("b", "y")]);
    ring.run(OWNER, file(""), Op::Configure(vec![Setting::Quota(Some(30))]));
    assert_eq!(ring.move_files(OWNER, &moves), Outcome::Refused(Refusal::Quota));
    assert_eq!(ring.live(&["a", "b", "x", "y"]), [true, true, false, false]);
    // With no history a move takes no room, so it fits even over the quota.
    ring.run(OWNER, file(""), Op::Configure(vec![Setting::Quota(Some(1)), Setting::KeepVersions(Some(0))]));
    assert_eq!(ring.move_files(OWNER, &moves), saved(1));
}

#[test]
fn a_ring_moves_nothing_that_a_split_has_given_away() {
    let mut lower = Ring::with_files(&["a", "b", "z"]);
    assert_eq!(lower.split(Some("m")), DONE);
    for stray in [first("z", "d"), first("b", "y")] {
        assert_eq!(lower.move_files(OWNER, &[first("a", "c"), stray]), Outcome::Refused(Refusal::SpansRings));
    }
}

#[test]
fn a_move_names_a_bounded_number_of_distinct_paths_and_few_fit_in_a_batch() {
    let mut ring = Ring::with_files(&["a"]);
    let many = |count| Vec::from_iter((0..count).map(|n| first(&format!("a{n}"), &format!("{n}"))));
    let (twice, nameless) = (vec![first("a", "0"), first("a", "1")], vec![first("", "0")]);
    for moves in [Vec::new(), many(MOVED_FILES + 1), twice, nameless, vec![first("a", "not the key")]] {
        let entry = ring.entry(OWNER, file("0"), Op::Move(moves));
        assert!(matches!(ring.rejection(entry), Invalid::Malformed(_)));
    }
    let (mut draft, mut entries) = (ring.draft(), 0);
    while !draft.is_closed() {
        draft.push(ring.entry(OWNER, file("0"), Op::Move(many(MOVED_FILES)))).unwrap();
        entries += 1;
    }
    assert!(entries <= 4, "{entries}");
}

#[test]
fn a_move_does_not_make_content_of_an_earlier_era_count_as_stored_in_this_one() {
    let mut ring = Ring::with_files(&["old"]);
    let next = ring.rules.committee.successor(View(0));
    ring.rules.committee = next.recovering_from(ring.tip.header.hash()).into();
    ring.idle(1);
    let (condition, content, metadata) = (Condition::Always, Content::of_chunk(BYTES), Metadata::new());
    let save = Op::Save { condition, content, metadata };
    ring.run(OWNER, file("new"), save.clone());
    let latest = |ring: &Ring, path| ring.tip.state.latest(&file(path)).unwrap().unwrap();
    for (from, to) in [("old", "old 2"), ("old 2", "old 3"), ("new", "new 2")] {
        let version = latest(&ring, from).number;
        assert!(matches!(ring.move_files(OWNER, &[Move { version, ..first(from, to) }]), Outcome::Saved(_)));
    }
    let era = ring.rules.committee.era;
    assert_ne!(era, Era(0));
    assert_eq!(["old 3", "new 2"].map(|path| latest(&ring, path).stored_in()), [Era(0), era]);

    let to = latest(&ring, "old 3").number;
    ring.run(OWNER, file("old 3"), save);
    let action = call::Action::RollBack { latest: latest(&ring, "old 3").number, to };
    ring.run(OWNER, file("old 3"), Op::Call(Box::new(call::Call { token: None, alias: None, action })));
    let restoration = latest(&ring, "old 3");
    assert_eq!((restoration.is_restoration(), restoration.stored_in()), (true, Era(0)));
}

#[test]
fn a_listing_is_torn_by_a_move_whose_source_is_not_kept_and_not_by_a_delete() {
    let mut ring = Ring::with_files(&["a", "b"]);
    ring.run(OWNER, file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))]));
    let query = crate::deleted_names::list_at(ring.moment())(String::new());
    let page = |ring: &Ring| ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0;
    ring.run(OWNER, file("b"), Op::Delete { condition: Condition::Always });
    assert_ne!(page(&ring), Found::Torn);
    assert_eq!(ring.move_files(OWNER, &[first("a", "x")]), saved(1));
    assert_eq!(page(&ring), Found::Torn);
}

#[test]
fn x11_files_are_deleted_together_only_at_the_versions_that_are_named() {
    let mut ring = Ring::with_files(&["a", "b", "b", "c"]);
    let delete = |files: &[(&str, u64)]| {
        let deletion =
            |&(path, number): &(&str, u64)| Deletion { path: path.into(), version: VersionNumber(number) };
        Op::DeleteFiles(files.iter().map(deletion).collect())
    };
    let conflict = |latest, live| Outcome::Conflict { latest: VersionNumber(latest), live };
    assert_eq!(ring.run(GUEST, file("a"), delete(&[("a", 1)])), DENIED);
    assert_eq!(ring.run(OWNER, file("a"), delete(&[("a", 1), ("b", 1)])), conflict(2, true));
    assert_eq!(ring.run(OWNER, file("a"), delete(&[("a", 1), ("z", 0)])), conflict(0, false));
    assert_eq!(ring.live(&["a", "b", "c"]), [true; 3]);
    assert_eq!(ring.run(OWNER, file("a"), delete(&[("a", 1), ("b", 2)])), saved(2));
    assert_eq!(ring.run(OWNER, file("a"), delete(&[("a", 2), ("c", 1)])), conflict(2, false));
    assert_eq!(ring.live(&["a", "b", "c"]), [false, false, true]);
    let Ledger { files, live_bytes, old_versions, .. } = ring.counted();
    assert_eq!((files, live_bytes, old_versions), (1, 10, 3));
    for files in [&[("c", 1), ("c", 1)][..], &[("d", 1)], &[]] {
        assert!(ring.request(OWNER, file("c"), delete(files)).check_shape().is_err());
    }
}

#[test]
fn a_ring_with_files_freezes_only_for_an_owner_who_has_them_erased() {
    let mut ring = Ring::with_files(&["a"]);
    let mut freeze = |author, history| ring.run(author, file(""), Op::Freeze(history));
    assert_eq!(freeze(GUEST, removal::History::EraseFiles), DENIED);
    assert_eq!(freeze(OWNER, removal::History::Erase), Outcome::Refused(Refusal::NotEmpty));
    assert_eq!(freeze(OWNER, removal::History::EraseFiles), saved(0));
    assert_eq!(freeze(OWNER, removal::History::Keep), Outcome::Refused(Refusal::NotEmpty));
    assert_eq!(ring.live(&["a"]), [true]);
}
