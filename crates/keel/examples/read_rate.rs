//! Measures how fast one client reads and verifies files at its own site, with more and more tasks.
//!
//! `keel demo -- cargo run --release -p keel --example read_rate`

use std::time::{Duration, Instant};

use keel::{Bytes, Condition, Freshness, Keel, Options, Project, Result};
use tokio::task::JoinSet;

/// The size of each file, and how many there are.
const SETS: [(usize, usize); 3] = [(8 << 10, 512), (512 << 10, 64), (16 << 20, 4)];
const TRIAL: Duration = Duration::from_secs(2);

#[tokio::main]
async fn main() -> Result<()> {
    let mut options = Options::default();
    (options.freshness, options.cache_bytes) = (Freshness::SinceOpen, 0);
    let project = Keel::open_with(options).await?.project("demo").await?;
    for (size, count) in SETS {
        let files =
            Vec::from_iter((0..count).map(|file| (format!("rate/{size}/{file}"), content(file, size))));
        let saves = files.iter().cloned().map(|(path, bytes)| {
            let project = project.clone();
            async move { project.write(&path, bytes, Condition::Always).await.map(drop) }
        });
        JoinSet::from_iter(saves).join_all().await.into_iter().collect::<Result<()>>()?;
        for tasks in [1, 32] {
            let began = Instant::now();
            let readers = (0..tasks).map(|task| read(project.clone(), files.clone(), task * 17, began));
            let reads = JoinSet::from_iter(readers).join_all().await.into_iter().sum::<Result<usize>>()?;
            let rate = reads as f64 / began.elapsed().as_secs_f64();
            println!(
                "{size:>9} bytes, {tasks:>2} tasks: {rate:>6.0} files/s, {:>5.0} MB/s",
                rate * size as f64 / 1e6
            );
        }
    }
    Ok(())
}

/// No two chunks are the same.
fn content(file: usize, size: usize) -> Bytes {
    (0..size / 8).flat_map(|word| (file * size + word).to_le_bytes()).collect()
}

async fn read(project: Project, files: Vec<(String, Bytes)>, first: usize, began: Instant) -> Result<usize> {
    let mut reads = 0;
    for (path, bytes) in files.iter().cycle().skip(first) {
        assert!(project.read(path).await? == bytes, "{path} differs");
        reads += 1;
        if began.elapsed() > TRIAL {
            break;
        }
    }
    Ok(reads)
}
