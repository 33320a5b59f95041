//! The log in which a private project's owners keep its keys.

use keel_proof::limits::KEYRING_ENTRY_BYTES;
use keel_proof::*;

use crate::ring::*;

fn append(position: u64, entry: &[u8], grants: &[(u32, Option<Right>)]) -> Op {
    let grants = grants.iter().map(|(user, right)| (public(*user), *right)).collect();
    Op::AppendToKeyring { position, entry: entry.to_vec().into(), grants }
}

fn page(ring: &Ring, from: u64) -> (Vec<Blob>, bool) {
    let query = Query::Keyring { key: ring.rules.committee.range.start.clone().max(file("")), from };
    match ring.tip.state.prove(&ring.tip.header.range, &query).unwrap().0 {
        Found::Keyring { entries, has_more, .. } => (entries, has_more),
        found => panic!("{found:?}"),
    }
}

#[test]
fn only_an_owner_appends_to_a_keyring_and_only_at_its_end() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), append(0, b"first", &[(GUEST, Some(Right::Write))])), DONE);
    assert_eq!(ring.run(GUEST, file(""), append(1, b"a writer's", &[])), DENIED);
    for position in [0, 2, u64::MAX] {
        assert_eq!(ring.run(OWNER, file(""), append(position, b"misplaced", &[(GUEST, None)])), OUTDATED);
    }
    assert_eq!(ring.run(GUEST, file("a"), save(Condition::Always, b"")), saved(1));
    assert_eq!(page(&ring, 0), (vec![b"first".to_vec().into()], false));
}

#[test]
fn an_entry_is_not_appended_if_its_change_of_rights_is_refused() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file(""), append(0, b"first", &[(OWNER, None)])), INVALID);
    assert_eq!(page(&ring, 0), (Vec::new(), false));
}

#[test]
fn a_long_keyring_is_read_in_pages() {
    let mut ring = Ring::with_project();
    for position in 0..30 {
        assert_eq!(ring.run(OWNER, file(""), append(position, &[7; KEYRING_ENTRY_BYTES], &[])), DONE);
    }
    let (first, has_more) = page(&ring, 0);
    let (second, has_yet_more) = page(&ring, first.len() as u64);
    assert_eq!((has_more, has_yet_more, first.len() + second.len()), (true, false, 30));
}

#[test]
fn every_ring_of_a_project_has_its_keyring() {
    let mut first = Ring::with_project();
    assert_eq!(first.run(OWNER, file(""), append(0, b"before the split", &[])), DONE);
    assert_eq!(first.split(Some("m")), DONE);
    let mut second = first.child_ring();
    assert_eq!(first.run(OWNER, file(""), append(1, b"after it", &[])), DONE);
    second.wait(std::time::Duration::from_secs(3));
    second.follow_log_of(&first);
    assert_eq!(page(&second, 0), page(&first, 0));
}
