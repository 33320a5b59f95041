//! Rules W19 and W20: a quota counts names and metadata, and counts a growing file's chunks once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_proof::content::{Chunk, CommonStart, Content, Indexer};
use keel_proof::publication::{Publish, Stage};
use keel_proof::*;

use crate::receipts::receipts;
use crate::ring::*;
use crate::snapshots::roll_back;

const MB: u64 = 1_000_000;
const DELETE: Op = Op::Delete { condition: Condition::Always };
const OVER_QUOTA: Outcome = Outcome::Refused(Refusal::Quota);

/// Files whose chunks are named by numbers, and have a megabyte each.
#[derive(Default)]
struct Trees {
    indexes: Vec<Chunk>,
    chunks: BTreeMap<Content, Vec<u64>>,
}

impl Trees {
    fn build(&mut self, chunks: impl IntoIterator<Item = u64>) -> Content {
        let (chunks, mut indexer) = (Vec::from_iter(chunks), Indexer::default());
        for chunk in &chunks {
            indexer.push(Content { size: MB, root: Hash::of("test", chunk), depth: 0 }, &mut self.indexes);
        }
        let content = indexer.finish(&mut self.indexes);
        self.chunks.insert(content, chunks);
        content
    }

    fn prove(&self, old: Content, new: Content) -> CommonStart {
        let mut start = CommonStart { old, indexes: Vec::new() };
        while let Some(hash) = start.need(new) {
            start.indexes.push(self.indexes.iter().rfind(|it| it.hash == hash).unwrap().bytes.clone());
        }
        start
    }
}

impl Ring {
    fn extend(&mut self, path: &str, content: Content, start: CommonStart) -> Outcome {
        let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
        let receipts = receipts(self, project().id, content, &[0, 1, 2]);
        let entry = Entry { receipts, ..self.entry(OWNER, file(path), op.extending(start)) };
        self.submit(entry)
    }

    /// Checks the ledger against the versions that are kept.
    fn audit(&self, trees: &Trees) {
        let versions =
            self.tip.state.versions(&self.tip.header.range, &Default::default(), usize::MAX).unwrap().0;
        let (mut entries, mut chunks, ledger) = (0, BTreeSet::new(), self.counted());
        for (key, version) in &versions {
            let is_latest = self.tip.state.latest(key).unwrap().unwrap().number == version.number;
            let is_free = version.is_restoration() || is_latest && version.content.is_none();
            entries += u64::from(is_latest) + u64::from(!is_free);
            let content = version.content.filter(|_| is_latest || !version.is_restoration());
            chunks.extend(content.iter().flat_map(|content| &trees.chunks[content]).copied());
        }
        assert_eq!(ledger.records.0, 129 * entries);
        assert!(ledger.bytes() >= chunks.len() as u64 * MB, "{} chunks count as {ledger:?}", chunks.len());
        assert!(ledger.shared_bytes == 0 || ledger.old_versions + ledger.snapshots.pinned_versions > 0);
    }
}

#[test]
fn w20_a_growing_file_counts_only_its_new_chunks() {
    let (mut ring, mut trees) = (Ring::with_project(), Trees::default());
    ring.set(Setting::Quota(Some(40_020 * MB)));
    let mut old = trees.build([0]);
    for (number, length) in (1..).zip([2, 3, 47, 48, 200, 201, 1000, 30_000, 30_001, 40_000]) {
        // Each version's last chunk is its own.
        let new = trees.build((1..length).chain([MB + length]));
        assert_eq!(ring.extend("a", new, trees.prove(old, new)), saved(number));
        assert_eq!(ring.ledger().bytes() / MB, length + number - 1);
        old = new;
    }
    let new = trees.build(1..40_012);
    assert_eq!(ring.extend("a", new, trees.prove(old, new)), OVER_QUOTA);
}

#[test]
fn w20_no_false_proof_saves_room() {
    let (mut ring, mut trees) = (Ring::with_project(), Trees::default());
    ring.set(Setting::Quota(Some(15 * MB)));
    let [old, longer, other, other_longer] = [0..10, 0..11, 20..30, 20..31].map(|chunks| trees.build(chunks));
    assert_eq!(ring.extend("a", old, trees.prove(old, old)), saved(1));
    let of_another = trees.prove(other, other_longer);
    for start in [
        trees.prove(old, longer),
        trees.prove(old, other_longer),
        CommonStart { old, ..of_another.clone() },
        of_another,
    ] {
        assert_eq!(ring.extend("a", other_longer, start), OVER_QUOTA);
    }
    assert_eq!(ring.extend("b", longer, trees.prove(old, longer)), OVER_QUOTA);
    assert_eq!(ring.extend("a", longer, trees.prove(old, longer)), saved(2));
}

#[test]
fn w20_whatever_is_dropped_every_kept_chunk_counts_and_only_a_save_needs_room() {
    let mut shared = 0;
    for seed in 0..24_u64 {
        let (mut ring, mut trees, mut snapshots) = (Ring::with_project(), Trees::default(), Vec::new());
        let mut draws = (0_u64..).map(|n| u64::from(Hash::of("test", &(seed, n)).0[0]));
        let mut below = |count: u64| draws.next().unwrap() % count;
        for block in 0..150 {
            let (path, before) = (["a", "c"][below(2) as usize], ring.counted().bytes());
            let latest = ring.tip.state.latest(&file(path)).unwrap();
            let number = latest.as_ref().map_or(0, |it| it.number.0);
            let (old, draw) = (number.saturating_sub(1 + below(4)), below(18));
            match draw {
                0 => snapshots.push(ring.snapshot(&format!("s{block}")).name),
                1 => _ = ring.run(OWNER, file(""), Op::RemoveSnapshot(snapshots.pop().unwrap_or_default())),
                2 => ring.set(Setting::KeepVersions([None, Some(0), Some(1), Some(3)][below(4) as usize])),
                3 => ring.set(Setting::KeepSeconds([None, Some(2), Some(20)][below(3) as usize])),
                4 | 5 => _ = ring.run(OWNER, file(path), Op::Erase(VersionNumber(old))),
                6 | 7 => _ = ring.run(OWNER, file(path), roll_back(number, old)),
                8 => _ = ring.run(OWNER, file(path), DELETE),
                _ => {
                    let old = latest.and_then(|it| it.content).unwrap_or_else(|| trees.build([MB + block]));
                    let mut chunks = trees.chunks[&old].clone();
                    chunks.truncate(chunks.len().saturating_sub(below(4) as usize));
                    let new = trees.build(chunks.into_iter().chain(3 * block..3 * block + 3));
                    ring.extend(path, new, trees.prove(old, new));
                }
            }
            ring.wait(Duration::from_millis(400));
            ring.audit(&trees);
            assert!(draw > 8 || ring.counted().bytes() <= before, "seed {seed}, block {block}");
            shared += ring.counted().shared_bytes;
        }
        assert_eq!(ring.split(Some("b")), DONE);
        for mut half in [ring.child_ring(), ring] {
            half.idle(2);
            half.audit(&trees);
        }
    }
    assert!(shared > 0);
}

#[test]
fn w19_a_full_quota_refuses_names_metadata_and_staging_but_no_delete() {
    let mut ring = Ring::with_project();
    ring.set(Setting::Quota(Some(10_000)));
    let metadata = Metadata::from([("label".into(), vec![7; 4000].into())]);
    let op = Op::Save { condition: Condition::Always, content: Content::of_chunk(b""), metadata };
    let labelled = (0..100).take_while(|_| ring.run(OWNER, file("a"), op.clone()) != OVER_QUOTA).count();
    let named = (0..100).take_while(|number| ring.put(&number.to_string(), 0) != OVER_QUOTA).count();
    assert_eq!((labelled, named), (18, 3));
    let (full, publication) = (ring.ledger().bytes(), ring.begin_publication(OWNER, ""));
    let stage = |content| Op::Stage(Stage { publication, content, metadata: Metadata::new() }.into());
    assert_eq!(ring.run(OWNER, file("new"), stage(Some(Content::of_chunk(b"")))), OVER_QUOTA);
    assert_eq!(ring.run(OWNER, file(&"absent".repeat(100)), stage(None)), DONE);
    let publish = Op::Publish(Publish { publication, changes: 1, era: Era(0) });
    assert_eq!([publish.clone(), publish].map(|op| ring.run(OWNER, file(""), op)), [OVER_QUOTA; 2]);
    assert_eq!((ring.run(OWNER, file("a"), DELETE), ring.ledger().bytes()), (saved(19), full));
    ring.set(Setting::KeepVersions(Some(0)));
    ring.idle(1);
    assert_eq!(ring.put("b", 10_000), saved(1));
}

#[test]
fn w19_an_upgrade_counts_nothing_more_and_a_full_project_can_delete() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    ring.set(Setting::Quota(Some(200)));
    let paths = Vec::from_iter((0..200).map(|number| format!("{number:01000}")));
    paths.iter().for_each(|path| assert_eq!(ring.put(path, 1), saved(1)));
    ring.run(IDENTITY, file(""), Op::RaiseRules { epoch: Epoch(0), ruleset: Ruleset::V1 });
    ring.idle(3);
    paths.iter().for_each(|path| assert_eq!(ring.run(OWNER, file(path), DELETE), saved(2)));
    assert_eq!((ring.ledger().bytes(), ring.ledger().records.0), (200, 0));
}

// Known issue KR86.
#[test]
#[should_panic(expected = "deleted names alone have filled the quota")]
fn w19_a_project_that_keeps_nothing_has_room() {
    let mut ring = Ring::with_project();
    ring.set(Setting::Quota(Some(10_000)));
    ring.set(Setting::KeepVersions(Some(0)));
    for path in (0..100).map(|number| format!("{number:01000}")) {
        assert_eq!(ring.put(&path, 1), saved(1), "deleted names alone have filled the quota");
        assert_eq!(ring.run(OWNER, file(&path), DELETE), saved(2));
    }
}

#[test]
fn w20_a_claim_about_content_that_cannot_exist_is_a_plain_save() {
    let (mut ring, mut trees) = (Ring::with_project(), Trees::default());
    let [old, new] = [0..10, 0..11].map(|chunks| trees.build(chunks));
    let CommonStart { indexes, .. } = trees.prove(old, new);
    for (path, claimed) in [
        ("a", Content { size: u64::MAX, ..old }),
        ("b", Content { depth: u8::MAX, ..old }),
        ("c", Content { depth: 0, ..old }),
    ] {
        let start = CommonStart { old: claimed, indexes: indexes.clone() };
        assert_eq!([old, new].map(|content| ring.extend(path, content, start.clone())), [saved(1), saved(2)]);
    }
    assert_eq!(ring.ledger().bytes(), 63 * MB);
}

#[test]
fn w19_after_any_splits_the_rings_have_all_the_room_that_is_free() {
    for files in [[40, 40, 40], [3, 40, 20], [40, 0, 3], [20, 20, 20], [1, 2, 3]] {
        for (splits, sheds_between) in [(["b", "c"], true), (["b", "c"], false), (["c", "b"], false)] {
            let mut project = crate::shared_limit::Project::of(Ring::with_project());
            project.set_quota(MB);
            for (folder, count) in ["a", "b", "c"].into_iter().zip(files) {
                (0..count).for_each(|n| assert_eq!(project.save(&format!("{folder}/{n:0900}"), 1), saved(1)));
            }
            for at in splits {
                project.split(at);
                if sheds_between {
                    project.shed();
                }
            }
            project.shed();
            assert_eq!(project.free_room(), Some((MB - project.stored()).into()), "{files:?}, {splits:?}");
        }
    }
}
