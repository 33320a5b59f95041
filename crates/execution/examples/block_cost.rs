//! Times the execution of small saves, in blocks of several sizes. That bounds what one ring can order.
//!
//!     cargo run --release -p keel-execution --example block_cost
//!
//! Each save replaces one of 16,000 files in 8 projects, at random. No signature is checked. As on a busy member, the states
//! of the last 3,000 saves stay in memory, and freeing them is timed apart. With `--any-names`, saves skip rule X8, as S3's do.

mod common;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use common::{key, rules};
use keel_execution::Error;
use keel_proof::content::Content;
use keel_proof::map::MemoryNodes;
use keel_proof::provided::Names;
use keel_proof::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SAVES: u32 = 48_000;
const IN_FLIGHT: u32 = 3000;

fn project(number: u16) -> ProjectId {
    ProjectId(ProjectId::first_in(RingId(1)).0 + u128::from(number % 8))
}

fn save(author: &SecretKey, header: &Header, nonce: u64) -> Entry {
    let content = Content::of_chunk(&nonce.to_le_bytes());
    let file = u16::from_le_bytes([content.root.0[0], content.root.0[1]]) % 16_000;
    let key = Key::new(project(file), format!("survey/run-{:03}/sample-{file:05}.nc", file % 97));
    let metadata = Metadata::from([("etag".into(), vec![0; 8].into())]);
    let op = Op::Save { condition: Condition::Always, content, metadata };
    let op = if std::env::args().any(|it| it == "--any-names") { op } else { op.with_names(Names::Tree) };
    let request =
        Request { cluster: header.cluster, author: author.public(), expires: header.time, nonce, key, op };
    Entry {
        signed: Request { expires: Time(header.time.0 + nonce), ..request }.sign(author),
        receipts: Vec::new(),
    }
}

fn main() -> Result<(), Error> {
    let (owner, rules) = (key(9), rules(key(9).public()));
    let mut start = rules.genesis(Arc::new(MemoryNodes::default()));
    let mut changes = start.state.change();
    (0..8).try_for_each(|number| changes.set_grant(project(number), &owner.public(), Some(Right::Own)))?;
    start.state = changes.finish()?;
    (start.header.root, start.header.time) = (start.state.root(), rules.directory.founding.time);
    let entries = Vec::from_iter((0..SAVES).map(|nonce| save(&owner, &start.header, nonce.into())));

    for size in [1, 8, 64, 256] {
        let (mut tip, mut blocks) = (start.clone(), Vec::new());
        for entries in entries.chunks(size) {
            let mut draft = rules.draft(&tip.header, &tip.state, View(0), tip.header.time);
            entries.iter().try_for_each(|entry| draft.push(entry.clone()).map(drop))?;
            let block;
            (block, tip) = draft.finish()?;
            blocks.push(block);
        }
        let (mut states, mut executing, mut freeing) =
            (VecDeque::from([start.clone()]), Duration::ZERO, Duration::ZERO);
        for block in &blocks {
            let began = Instant::now();
            states.push_front(rules.replay(&states[0].header, &states[0].state, block)?);
            let executed = Instant::now();
            states.truncate(IN_FLIGHT as usize / size);
            (executing, freeing) = (executing + (executed - began), freeing + executed.elapsed());
        }
        println!("blocks of {size:3}: {:.1?} a save, and {:.1?} to free", executing / SAVES, freeing / SAVES);
    }
    Ok(())
}
