use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

type Model = BTreeMap<(u8, Vec<u8>), Vec<u8>>;

#[derive(Clone, Debug)]
enum Change {
    Insert(u8, Vec<u8>, usize),
    Remove(u8, Vec<u8>),
    RemoveBefore(u8, Vec<u8>),
    RemoveRange(u8, Vec<u8>, Vec<u8>),
}

/// Most changes go to one section, so that it grows deep while the table of sections splits too.
fn place() -> impl Strategy<Value = (u8, Vec<u8>)> {
    (prop_oneof![4 => Just(20), 1 => 0..40u8], vec(prop_oneof![0..3u8, Just(255)], 0..6))
}

fn change() -> impl Strategy<Value = Change> {
    let size = prop_oneof![4 => 0..9usize, 1 => 0..3000usize];
    prop_oneof![
        300 => (place(), size).prop_map(|((section, key), size)| Change::Insert(section, key, size)),
        100 => place().prop_map(|(section, key)| Change::Remove(section, key)),
        1 => place().prop_map(|(section, key)| Change::RemoveBefore(section, key)),
        2 => (place(), place()).prop_map(|((section, past), (_, first))| Change::RemoveRange(section, past, first)),
    ]
}

/// Batches of changes, each perhaps followed by a flush.
fn batches() -> impl Strategy<Value = Vec<(Vec<Change>, bool)>> {
    vec((vec(change(), 0..150), any::<bool>()), 1..20)
}

fn apply(map: &Map, model: &mut Model, changes: &[Change]) -> Map {
    let mut editor = Editor::new(map);
    for change in changes {
        let (Change::Insert(section, key, _)
        | Change::Remove(section, key)
        | Change::RemoveBefore(section, key)
        | Change::RemoveRange(section, key, _)) = change;
        let (name, place) = ([*section], (*section, key.clone()));
        assert_eq!(editor.get::<Vec<u8>>(&name, key).unwrap().as_ref(), model.get(&place));
        let first = &key[..key.len() / 2];
        let last = model.range((*section, first.to_vec())..place.clone()).next_back();
        assert_eq!(editor.last_in_range::<Vec<u8>>(&name, first, key).unwrap().as_ref(), last.map(|it| it.1));
        match change {
            Change::RemoveRange(.., first) => {
                editor.remove_range(&name, first, key).unwrap();
                model.retain(|other, _| other.0 != *section || !(first..key).contains(&&other.1));
            }
            Change::Insert(.., size) => {
                editor.insert(&name, key, &vec![*size as u8; *size]).unwrap();
                model.insert(place, vec![*size as u8; *size]);
            }
            Change::Remove(..) => {
                editor.remove(&name, key).unwrap();
                model.remove(&place);
            }
            Change::RemoveBefore(..) => {
                editor.remove_before(&name, key).unwrap();
                model.retain(|other, _| other.0 != *section || other.1 >= *key);
            }
        }
    }
    editor.finish().unwrap()
}

fn scan(map: &Map) -> Model {
    let (mut reader, mut found) = (map.reader(), Vec::new());
    for section in 0..40 {
        let mut cursor = reader.section(&[section]).unwrap();
        let mut next = cursor.seek(&mut reader, &[]).unwrap();
        while let Some(item) = next {
            found.push(((section, item.key().to_vec()), item.decode().unwrap()));
            next = cursor.next(&mut reader).unwrap();
        }
    }
    assert!(found.is_sorted_by(|a, b| a.0 < b.0));
    found.into_iter().collect()
}

/// Every node below `root`, as a peer would copy them.
fn reachable(root: Hash, nodes: &dyn NodeSource) -> BTreeSet<Hash> {
    let (mut found, mut waiting) = (BTreeSet::new(), vec![root]);
    while let Some(hash) = waiting.pop() {
        assert!(found.insert(hash), "a hash occurs twice");
        let node = Node::decode(nodes.node(&hash).unwrap().bytes().clone()).unwrap();
        assert_eq!(node.hash(), hash);
        waiting.extend(node.children());
    }
    found
}

fn empty() -> (Map, Arc<MemoryNodes>) {
    let nodes = Arc::new(MemoryNodes::default());
    (Map::empty(nodes.clone()), nodes)
}

fn counted(map: &Map, keys: std::ops::Range<u32>) -> Map {
    let mut editor = Editor::new(map);
    keys.for_each(|key| editor.insert(b"s", &key.to_be_bytes(), &key).unwrap());
    editor.finish().unwrap()
}

#[test]
fn finding_what_is_gone_passes_over_what_has_stayed() {
    let earlier = counted(&empty().0, 0..10_000);
    let mut editor = Editor::new(&counted(&earlier, 10_000..100_000));
    editor.remove(b"s", &77_u32.to_be_bytes()).unwrap();
    let mut gone = Vec::new();
    earlier.each_gone(&editor.finish().unwrap(), |_| true, |_, key, _| gone.push(key.to_vec()));
    assert_eq!(gone, [77_u32.to_be_bytes()]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_version_matches_a_plain_map(batches in batches()) {
        let ((mut map, nodes), mut model, mut versions) = (empty(), Model::new(), Vec::new());
        for (changes, flush) in batches {
            map = apply(&map, &mut model, &changes);
            if flush {
                nodes.flush(&map);
            }
            versions.push((map.clone(), model.clone()));
        }
        for (map, model) in versions {
            prop_assert_eq!(scan(&map), model);
        }
    }

    #[test]
    fn every_entry_that_is_gone_is_found(batches in batches()) {
        let ((mut map, _), mut model, mut versions) = (empty(), Model::new(), Vec::new());
        for (changes, _) in batches {
            map = apply(&map, &mut model, &changes);
            versions.push((map.clone(), model.clone()));
        }
        for (earlier, mut unfound) in versions {
            earlier.each_gone(&map, |_| true, |section, key, _| _ = unfound.remove(&(section[0], key.to_vec())).unwrap());
            prop_assert!(unfound.iter().all(|(place, value)| model.get(place) == Some(value)));
        }
    }

    #[test]
    fn one_cursor_seeks_back_and_forth(changes in vec(change(), 0..1000), places in vec(place(), 50)) {
        let mut model = Model::new();
        let map = apply(&empty().0, &mut model, &changes);
        let mut reader = map.reader();
        let mut cursor = reader.section(&[20]).unwrap();
        for (_, key) in places {
            let mut expected = model.range((20, key.clone())..(21, Vec::new())).map(|((_, key), _)| key.as_slice());
            prop_assert_eq!(cursor.seek(&mut reader, &key).unwrap().map(|item| item.key()), expected.next());
            prop_assert_eq!(cursor.next(&mut reader).unwrap().map(|item| item.key()), expected.next());
        }
    }

    #[test]
    fn flushing_changes_no_root(batches in batches()) {
        let ((mut held, _), (mut stored, nodes)) = (empty(), empty());
        let mut models = (Model::new(), Model::new());
        for (changes, _) in batches {
            nodes.flush(&stored);
            stored = apply(&Map::stored(stored.root(), nodes.clone()), &mut models.0, &changes);
            held = apply(&held, &mut models.1, &changes);
            prop_assert_eq!(stored.root(), held.root());
        }
    }

    #[test]
    fn a_disk_that_deletes_the_obsolete_keeps_exactly_the_live(batches in batches()) {
        let ((mut map, nodes), mut model, mut deleted) = (empty(), Model::new(), BTreeSet::new());
        nodes.flush(&map);
        let mut stored = BTreeSet::from([map.root()]);
        for (changes, flush) in batches {
            map = apply(&map, &mut model, &changes);
            let live = reachable(map.root(), &*map.pin());
            prop_assert!(live.is_disjoint(&deleted), "a deleted hash came back");
            if flush {
                nodes.flush(&map);
                let mut named = BTreeSet::new();
                each_hash(&*nodes, map.root(), |hash| assert!(named.insert(*hash))).unwrap();
                for &hash in stored.difference(&named) {
                    prop_assert!(nodes.remove(&hash).is_some() && deleted.insert(hash));
                }
                prop_assert_eq!(reachable(map.root(), &*nodes).len(), nodes.len());
                stored = named;
            }
        }
    }

    #[test]
    fn every_node_fits_its_place(batches in batches()) {
        let (mut map, mut model) = (empty().0, Model::new());
        for (changes, _) in batches {
            map = apply(&map, &mut model, &changes);
            let (nodes, mut waiting) = (map.pin(), vec![(map.root(), Place::default())]);
            while let Some((hash, place)) = waiting.pop() {
                waiting.extend(place.check(&nodes.node(&hash).unwrap()).unwrap());
            }
        }
    }

    /// Even a root that liars certified must not make a reader panic.
    #[test]
    fn a_hostile_node_is_only_an_error(flips in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4), pick: prop::sample::Index) {
        let (empty, nodes) = empty();
        let honest = counted(&empty, 0..300).unflushed();
        let mut bytes = pick.get(&honest).bytes().to_vec();
        honest.into_iter().for_each(|node| nodes.insert(node));
        flips.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        if let Ok(node) = Node::decode(bytes.into()) {
            let (mut cursor, mut source) = (Cursor::new(Some(Link::to(node))), &*nodes as &dyn NodeSource);
            let mut next = cursor.seek(&mut source, &[0, 0, 0, 9]);
            while let Ok(Some(item)) = next {
                let _ = (item.decode::<u32>(), item.text());
                next = cursor.next(&mut source);
            }
        }
    }
}

#[test]
fn unflushed_nodes_come_children_first() {
    let mut seen = BTreeSet::new();
    for node in counted(&empty().0, 0..1000).unflushed() {
        assert!(node.children().all(|child| seen.contains(&child)));
        seen.insert(node.hash());
    }
}

#[test]
fn a_flush_frees_the_nodes_that_a_later_map_shares() {
    let (empty, nodes) = empty();
    let flushed = counted(&empty, 0..20_000);
    let speculative = counted(&flushed, 20_000..20_001);
    let all: Vec<_> = flushed.unflushed().iter().map(Arc::downgrade).collect();
    for node in flushed.unflushed() {
        nodes.insert(Arc::new(Node::decode(node.bytes().clone()).unwrap()));
        node.mark_flushed();
    }
    let alive = all.iter().filter(|node| node.strong_count() > 0).count();
    assert!(all.len() > 2000 && alive <= speculative.unflushed().len() * FANOUT, "{alive} are alive");
    assert_eq!(speculative.reader().get(b"s", &7u32.to_be_bytes()), Ok(Some(7u32)));
}

#[test]
fn removing_a_range_rewrites_one_path() {
    let (empty, nodes) = empty();
    let full = counted(&empty, 0..20_000);
    nodes.flush(&full);
    let mut editor = Editor::new(&full);
    editor.remove_before(b"s", &15_000u32.to_be_bytes()).unwrap();
    assert!(editor.finish().unwrap().unflushed().len() <= 6);
}

#[test]
fn a_lost_node_is_named() {
    let (empty, nodes) = empty();
    let map = counted(&empty, 0..100);
    let leaf = map.unflushed()[0].hash();
    nodes.flush(&map);
    nodes.remove(&leaf);
    assert_eq!(map.reader().get::<u32>(b"s", &[0; 4]), Err(MissingNode(leaf)));
    assert_eq!(Editor::new(&map).insert(b"s", &[0; 4], &0), Err(MissingNode(leaf)));
}

/// The last batch leaves the root with one child, which the batch before has opened and left with one child too.
#[test]
fn a_run_of_batches_ends_in_the_same_root_whether_or_not_each_is_hashed() {
    let map = counted(&empty().0, 0..5000);
    let (mut hashed, mut carried) = (map.clone(), Editor::new(&map));
    for [first, past] in [[1, 4999], [4999, 5000]].map(|range| range.map(u32::to_be_bytes)) {
        let mut editor = Editor::new(&hashed);
        editor.remove_range(b"s", &first, &past).unwrap();
        hashed = editor.finish().unwrap();
        carried.remove_range(b"s", &first, &past).unwrap();
        carried.number().unwrap();
    }
    assert_eq!(carried.finish().unwrap().root(), hashed.root());
}

#[test]
fn each_node_of_a_large_change_has_the_hash_of_its_bytes_and_its_parent_names_that() {
    let mut editor = Editor::new(&Map::empty(Arc::new(MemoryNodes::default())));
    for number in 1..20_000_u32 {
        editor.insert(&[number.trailing_zeros() as u8], &Hash::of("key", &number).0, &number).unwrap();
    }
    let (map, mut unnamed) = (editor.finish().unwrap(), std::collections::BTreeSet::new());
    for node in map.unflushed() {
        assert!(node.children().all(|child| unnamed.remove(&child)));
        unnamed.insert(Node::decode(node.bytes().clone()).unwrap().hash());
    }
    assert_eq!(unnamed, [map.root()].into());
}
