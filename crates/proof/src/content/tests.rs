use std::collections::BTreeMap;
use std::ops::Range;

use super::index::Indexer;
use super::*;
use crate::encode;

const MIB: usize = 1024 * 1024;
const PROJECT: ProjectId = ProjectId(1);

fn noise(seed: u8, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn by_hash(chunks: Vec<Chunk>) -> BTreeMap<Hash, Blob> {
    chunks.into_iter().map(|chunk| (chunk.hash, chunk.bytes)).collect()
}

/// The pieces of a walk, and the bytes of index that it opened.
fn pieces(mut walk: Walk, chunks: &BTreeMap<Hash, Blob>) -> Result<(Vec<Piece>, usize), Invalid> {
    let (mut pieces, mut index_bytes) = (Vec::new(), 0);
    while let Some(need) = walk.need() {
        match need {
            Need::Data(piece) => pieces.push(piece),
            Need::Index(hash) => {
                walk.open(&chunks[&hash])?;
                index_bytes += chunks[&hash].len();
            }
        }
    }
    Ok((pieces, index_bytes))
}

/// How many chunks a distinct walk tells of.
fn steps(content: Content, chunks: &BTreeMap<Hash, Blob>, visited: &mut Visited) -> Result<usize, Invalid> {
    let (mut walk, mut steps) = (DistinctWalk::new(PROJECT, content)?, 0);
    while let Some((chunk, size)) = walk.need(visited) {
        steps += 1;
        if size.is_none() {
            walk.open(&chunks[&chunk.hash])?;
        }
    }
    Ok(steps)
}

/// The bytes of a range, and how many bytes it took to verify them.
fn read(content: Content, chunks: &BTreeMap<Hash, Blob>, range: Range<u64>) -> (Vec<u8>, usize) {
    let (pieces, mut moved) = pieces(Walk::range(content, range.clone()).unwrap(), chunks).unwrap();
    let mut bytes = Vec::new();
    for piece in pieces {
        assert_eq!(piece.offset, range.start + bytes.len() as u64);
        let slice = Slice::cut(&chunks[&piece.hash], piece.range.clone());
        moved += slice.0.len();
        bytes.extend_from_slice(&slice.verify(piece.hash, piece.size, piece.range).unwrap());
    }
    (bytes, moved)
}

fn index_of(children: &[(Hash, u64)]) -> Chunk {
    Chunk::new(encode(children).into())
}

#[test]
fn a_file_of_up_to_one_chunk_is_named_by_its_plain_hash() {
    for length in [0, 1, 70_000, MIB] {
        let file = noise(0, length);
        let (content, chunks) = split(file.clone().into());
        assert_eq!((content, chunks.len()), (Content::of_chunk(&file), 1));
    }
    assert_eq!(split(noise(0, MIB + 1).into()).0.depth, 1);
}

#[test]
fn a_stream_makes_the_same_chunks_however_it_is_pushed() {
    let file = noise(1, 7 * MIB + 3);
    for step in [1000, MIB, 3 * MIB + 1] {
        let (mut builder, mut chunks) = (Builder::default(), Vec::new());
        file.chunks(step).for_each(|bytes| builder.push(bytes, &mut chunks));
        assert_eq!((builder.finish(&mut chunks), chunks), split(file.clone().into()));
    }
}

#[test]
fn any_range_reads_back_and_moves_little_more_than_itself() {
    for length in [0, 5, 16 * 1024, 16 * 1024 + 1, 300_001, MIB, 5 * MIB + 17] {
        let file = noise(2, length);
        let (content, chunks) = split(file.clone().into());
        let chunks = by_hash(chunks);
        let edges = [0, 1, 1024, 16_383, 40_000, length / 2, length.saturating_sub(1), length, length + 9];
        for (start, end) in edges.into_iter().flat_map(|start| edges.map(|end| (start, end))) {
            let expected = file.get(start.min(length)..end.min(length)).unwrap_or_default();
            let (bytes, moved) = read(content, &chunks, start as u64..end as u64);
            assert!(bytes == expected, "{start}..{end} of {length}");
            assert!(moved <= bytes.len() + bytes.len() / 50 + 17 * 1024, "{start}..{end}: {moved}");
        }
    }
}

#[test]
fn a_slice_that_was_changed_in_any_way_is_rejected() {
    let chunk = Chunk::new(noise(3, 100_000).into());
    for range in [0..100_000, 20_000..21_000, 99_999..100_000] {
        let good = Slice::cut(&chunk.bytes, range.clone()).0.to_vec();
        let verify = |bytes: &[u8]| Slice(bytes.to_vec().into()).verify(chunk.hash, 100_000, range.clone());
        assert!(verify(&good).is_ok());
        for at in (0..good.len()).step_by(good.len() / 200 + 1) {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            assert_eq!(verify(&flipped), Err(Invalid::Content));
            assert_eq!(verify(&good[..at]), Err(Invalid::Content));
        }
        assert_eq!(verify(&[&good[..], &[0]].concat()), Err(Invalid::Content));
        assert_eq!(verify(&Slice::cut(&chunk.bytes, 50_000..51_000).0), Err(Invalid::Content));
    }
}

#[test]
fn an_insertion_or_an_append_makes_few_new_chunks() {
    let file = noise(4, 24 * MIB);
    let before = by_hash(split(file.clone().into()).1);
    for at in [3 * MIB, file.len()] {
        let edited = [&file[..at], b"one more line", &file[at..]].concat();
        let new = split(edited.into()).1.into_iter().filter(|chunk| !before.contains_key(&chunk.hash));
        assert!(new.map(|chunk| chunk.bytes.len()).sum::<usize>() <= 2 * MIB);
    }
}

#[test]
fn a_terabyte_has_a_shallow_tree_that_an_insertion_barely_changes() {
    const SIZE: u64 = 512 * 1024;
    const COUNT: u64 = (1 << 40) / SIZE;
    let leaf = |n: u64| Content { size: SIZE, root: Hash::of_bytes(&n.to_le_bytes()), depth: 0 };
    let build = |leaves: &mut dyn Iterator<Item = u64>| {
        let (mut indexer, mut indexes) = (Indexer::default(), Vec::new());
        leaves.for_each(|n| indexer.push(leaf(n), &mut indexes));
        (indexer.finish(&mut indexes), by_hash(indexes))
    };
    let (content, indexes) = build(&mut (0..COUNT));
    assert_eq!(content.size, 1 << 40);
    assert!(content.depth <= 4);
    for n in (1..COUNT).step_by(997) {
        let walk = Walk::range(content, n * SIZE - 1..n * SIZE + 1).unwrap();
        let (found, index_bytes) = pieces(walk, &indexes).unwrap();
        assert_eq!([found[0].hash, found[1].hash], [leaf(n - 1).root, leaf(n).root]);
        assert!(index_bytes < 56 * 1024);
    }
    assert_eq!(steps(content, &indexes, &mut Visited::default()), Ok(COUNT as usize + indexes.len()));
    let (_, edited) = build(&mut (0..1000).chain([COUNT]).chain(1000..COUNT));
    assert!(edited.keys().filter(|hash| !indexes.contains_key(hash)).count() < 20);
}

#[test]
fn an_index_that_lies_about_its_content_is_refused() {
    let hash = Hash::default();
    let lies = [
        (index_of(&[(hash, 5), (hash, 6)]), 12),
        (index_of(&[(hash, 5), (hash, 0)]), 5),
        (index_of(&[(hash, CHUNK_BYTES + 1)]), CHUNK_BYTES + 1),
        (index_of(&[(hash, u64::MAX), (hash, 2)]), 1),
        (index_of(&[(hash, 1); 193]), 193),
        (index_of(&[]), 1),
        (Chunk::new(vec![0xff; 44].into()), 1),
    ];
    for (index, size) in lies {
        let mut walk = DistinctWalk::new(PROJECT, Content { size, root: index.hash, depth: 1 }).unwrap();
        assert_eq!(walk.open(b"something else"), Err(Invalid::Content));
        assert!(matches!(walk.open(&index.bytes), Err(Invalid::Malformed(_))));
    }
    assert!(DistinctWalk::new(PROJECT, Content { size: 1, root: hash, depth: 200 }).is_err());
    assert!(Walk::range(Content { size: u64::MAX, root: hash, depth: 3 }, 0..1).is_err());
}

#[test]
fn a_huge_file_made_of_repeats_is_walked_in_few_steps() {
    let (mut content, mut indexes) = (Content::of_chunk(b"boom"), Vec::new());
    for depth in 1..=MAX_DEPTH {
        let index = index_of(&[(content.root, content.size); 192]);
        content = Content { size: content.size * 192, root: index.hash, depth };
        indexes.push(index);
    }
    assert!(content.size > 1 << 39);
    let (indexes, mut visited) = (by_hash(indexes), Visited::default());
    assert_eq!(steps(content, &indexes, &mut visited), Ok(indexes.len() + 1));
    assert_eq!(steps(content, &indexes, &mut visited), Ok(1), "a second version with the same content");
    let mut elsewhere = DistinctWalk::new(ProjectId(2), content).unwrap();
    elsewhere.need(&mut visited);
    elsewhere.open(&indexes[&content.root]).unwrap();
    assert!(elsewhere.need(&mut visited).is_some(), "another project has chunks of its own");
}

#[test]
fn only_the_last_index_of_a_level_may_be_short() {
    let (short, full) = (index_of(&[(Hash::default(), 1); 47]), index_of(&[(Hash::default(), 1); 48]));
    let (listed_short, listed_full) = ((short.hash, 47), (full.hash, 48));
    for (children, is_valid) in [([listed_full, listed_short], true), ([listed_short, listed_full], false)] {
        let root = index_of(&children);
        let content = Content { size: 95, root: root.hash, depth: 2 };
        let indexes = by_hash(vec![root, short.clone(), full.clone()]);
        assert_eq!(steps(content, &indexes, &mut Visited::default()).is_ok(), is_valid);
    }
}
