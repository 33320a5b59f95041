//! Steady overwrites with short retention, to see that disks level off:
//! `keel demo -- churn FILES KIB SAVES_A_SECOND MINUTES`.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Error, Pick, Profile, Recency, User, WHOLE};
use keel_proof::{Condition, Hash, Key, Setting};

const KEEP_SECONDS: u64 = 10;
const AT_ONCE: usize = 1024;

fn content(file: u64, save: u64, kib: u64) -> Vec<u8> {
    Hash::of("churn", &(file, save)).0.repeat(32 * kib as usize)
}

async fn save(user: &User, key: Key, bytes: Vec<u8>) -> Result<(), Error> {
    user.save(&key, bytes.into(), Condition::Always).await?.saved().map(drop)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [files, kib, rate, minutes] = numbers[..] else { return Err("give four numbers".into()) };
    let user = &Profile::open(Profile::usual_place()?)?.connect()?;
    let project = user.create_project(&format!("churn-{kib}"), user.client().site(), 1).await?.id;
    user.configure(project, vec![Setting::KeepSeconds(Some(KEEP_SECONDS))]).await?.saved()?;
    let key = |file: u64| Key::new(project, format!("file-{file}"));

    let fill = stream::iter(0..files).map(|file| save(user, key(file), content(file, 0, kib)));
    fill.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    println!("saved {} MiB", files * kib / 1024);

    let began = tokio::time::Instant::now();
    let overwrite = |nth: u64| async move {
        tokio::time::sleep_until(began + Duration::from_secs_f64(nth as f64 / rate as f64)).await;
        let [a, b, c, d, ..] = Hash::of("pick", &nth).0;
        let file = u64::from(u32::from_le_bytes([a, b, c, d])) % files;
        save(user, key(file), content(file, nth, kib))
            .await
            .inspect_err(|error| eprintln!("{error}"))
            .is_err()
    };
    let overwrites = stream::iter(1..=rate * 60 * minutes).map(overwrite).buffer_unordered(AT_ONCE);
    let failed = overwrites.filter(|failed| std::future::ready(*failed)).count().await;
    println!("{failed} overwrites failed in {:.0?}", began.elapsed());

    let read =
        |file| async move { user.read(&key(file), Pick::Latest, WHOLE, Recency::Fresh).await.map(drop) };
    stream::iter(0..files).map(read).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    println!("read every file back; {:?}", user.ledger(project, Recency::Fresh).await?.value);
    Ok(())
}
