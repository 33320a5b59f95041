//! Times the blocks that take a snapshot, save beside snapshots, and publish a folder, in a project of a million files.
//!
//!     cargo run --release -p keel-execution --example snapshot_cost
//!
//! The map is in memory, and no signature is checked, so a save's share is overstated. Each figure is the median of nine.

mod common;

use std::sync::Arc;
use std::time::{Duration, Instant};

use common::{key, rules};
use keel_execution::{Executed, Rules};
use keel_proof::content::Content;
use keel_proof::limits::PUBLISHED_CHANGES;
use keel_proof::map::MemoryNodes;
use keel_proof::publication::{Publish, Stage};
use keel_proof::snapshot::TakeSnapshot;
use keel_proof::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILES: u32 = 1_000_000;
const RUNS: usize = 9;

#[derive(Clone)]
struct Ring {
    rules: Rules,
    tip: Executed,
}

fn file(path: impl Into<String>) -> Key {
    Key::new(ProjectId::first_in(RingId(1)), path)
}

fn nth_file(n: u32) -> Key {
    file(format!("survey/release/sample-{n:07}.dat"))
}

/// As many bytes of labels as `keel cp -r` saves.
fn labels() -> Metadata {
    [("etag", 32), ("x-amz-meta-mode", 6), ("x-amz-meta-mtime", 20)]
        .map(|(name, size)| (name.into(), vec![b'1'; size].into()))
        .into()
}

impl Ring {
    fn new() -> Self {
        let (owner, nodes) = (key(9).public(), Arc::new(MemoryNodes::default()));
        let rules = rules(owner);
        let mut tip = rules.genesis(nodes.clone());
        let version = Version {
            number: VersionNumber(1),
            author: owner,
            request: RequestId(Hash::default()),
            time: Time(1 << 50),
            content: Some(Content::of_chunk(b"old")),
            born: Height(0),
            metadata: labels(),
            stack: StackInfo::default(),
        };
        let mut changes = tip.state.change();
        changes.set_grant(file("").project, &owner, Some(Right::Own)).expect("it is in memory");
        (0..FILES)
            .try_for_each(|n| changes.add_version(&nth_file(n), None, &version))
            .expect("it is in memory");
        tip.state = changes.finish().expect("it is in memory");
        nodes.flush(tip.state.map());
        (tip.header.root, tip.header.time) = (tip.state.root(), version.time);
        Self { rules, tip }
    }

    /// Makes as many blocks as these requests need, and returns the last.
    fn run(&mut self, requests: impl IntoIterator<Item = (Key, Op)>) -> Block {
        let (mut requests, owner) = (requests.into_iter().peekable(), key(9));
        loop {
            let Executed { header, state, .. } = &self.tip;
            let mut draft = self.rules.draft(header, state, View(0), header.time);
            while let Some((key, op)) = requests.next_if(|_| !draft.is_closed()) {
                let (cluster, expires, nonce) = (header.cluster, header.time, header.height.0);
                let signed =
                    Request { cluster, author: owner.public(), expires, nonce, key, op }.sign(&owner);
                assert!(draft.push(Entry { signed, receipts: Vec::new() }).is_ok_and(Outcome::is_applied));
            }
            let block;
            (block, self.tip) = draft.finish().expect("it is in memory");
            if requests.peek().is_none() {
                return block;
            }
        }
    }

    fn time(&self, block: &Block) -> Duration {
        let start = Instant::now();
        let executed = self.rules.replay(&self.tip.header, &self.tip.state, block);
        assert!(executed.is_ok());
        start.elapsed()
    }
}

/// Times the same block of requests in each ring in turn.
fn medians<const N: usize>(rings: [&Ring; N], requests: &[(Key, Op)]) -> [Duration; N] {
    let blocks = rings.map(|ring| (ring, ring.clone().run(requests.to_vec())));
    let runs = [(); RUNS].map(|()| blocks.each_ref().map(|(ring, block)| ring.time(block)));
    std::array::from_fn(|ring| *runs.map(|run| run[ring]).select_nth_unstable(RUNS / 2).1)
}

fn main() {
    let (ring, content) = (Ring::new(), Content::of_chunk(b"new"));
    let take = |n: u32| {
        (
            file(""),
            Op::TakeSnapshot(
                TakeSnapshot { name: n.to_string(), eras: vec![(String::new(), Era(0))] }.into(),
            ),
        )
    };
    println!("taking a snapshot: {:.1?}", medians([&ring], &[take(0)])[0]);

    let save =
        |n: u32| (nth_file(n * 997), Op::Save { condition: Condition::Always, content, metadata: labels() });
    for (keep, history) in [(None, "history"), (Some(0), "no history")] {
        let mut plain = ring.clone();
        plain.run([(file(""), Op::Configure(vec![Setting::KeepVersions(keep)]))]);
        plain.run([]);
        let mut with_snapshots = plain.clone();
        (0..100).for_each(|n| _ = with_snapshots.run([take(n)]));
        let [none, many] = medians([&plain, &with_snapshots], &Vec::from_iter((0..1000).map(save)));
        println!(
            "1,000 saves over old files, with {history}: {none:.1?}, and {many:.1?} beside 100 snapshots"
        );
    }

    for changes in [10_000, PUBLISHED_CHANGES] {
        let mut ring = ring.clone();
        let publication = ring.run([(file(""), Op::BeginPublication)]).batch.entries[0].signed.request.id();
        let stage = |n| {
            (nth_file(n), Op::Stage(Stage { publication, content: Some(content), metadata: labels() }.into()))
        };
        ring.run((0..changes).map(stage));
        let publish = (file(""), Op::Publish(Publish { publication, changes, era: Era(0) }));
        println!("publishing over {changes} files: {:.1?}", medians([&ring], &[publish])[0]);
    }
}
