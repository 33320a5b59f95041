//! Measures the processor time that a client spends on one verified 4 KiB read, TLS included. Linux only.
//!
//! ```sh
//! cargo run --release -- demo -- cargo run --release -p keel-client --example read_cost
//! ```

use std::time::{Duration, Instant};

use keel_client::{Error, Pick, Profile, Recency, User, WHOLE};
use keel_proof::{Condition, Key, ProjectId};
use tokio::task::JoinSet;

const FILES: u32 = 2500;
const READS: u32 = 50_000;

/// One thread does all the work, so that its time is the whole cost.
#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let user = Profile::open(Profile::usual_place()?)?.connect()?;
    let project = user.client().project("demo").await?.id;
    let mut saves = JoinSet::new();
    for file in 0..FILES {
        let (user, bytes) = (user.clone(), file.to_le_bytes().repeat(1024));
        saves.spawn(async move { user.save(&key(project, file), bytes.into(), Condition::Always).await });
    }
    saves.join_all().await.into_iter().try_for_each(|outcome| outcome?.saved().map(drop))?;

    for at_once in [1, 16] {
        let (started, spent) = (Instant::now(), processor_time());
        let readers: JoinSet<_> =
            (0..at_once).map(|_| read(user.clone(), project, READS / at_once)).collect();
        readers.join_all().await.into_iter().collect::<Result<(), _>>()?;
        let (each, rate) =
            ((processor_time() - spent) / READS, f64::from(READS) / started.elapsed().as_secs_f64());
        println!("{at_once:>2} at once: {each:.1?} of processor time a read, {rate:.0} reads/s");
    }
    Ok(())
}

async fn read(user: User, project: ProjectId, count: u32) -> Result<(), Error> {
    for index in 0..count {
        user.read(&key(project, index % FILES), Pick::Latest, WHOLE, Recency::Within(Duration::from_secs(5)))
            .await?;
    }
    Ok(())
}

fn key(project: ProjectId, file: u32) -> Key {
    Key::new(project, format!("read-cost/{file}"))
}

fn processor_time() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    Duration::from_nanos(figures.split(' ').next().and_then(|nanos| nanos.parse().ok()).expect("a number"))
}
