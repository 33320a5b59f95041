//! What encryption costs: the same saves and reads in a private project and in a public one, taking turns.
//!
//! `keel demo -- privacy_cost SMALL_OPERATIONS LARGE_MEGABYTES`, or the same under `keel-lab up`.

use std::time::Instant;

use bytes::Bytes;
use keel_client::{Error, Pick, Profile, Recency, User, WHOLE};
use keel_proof::{Condition, Key, ProjectId};

const SMALL_BYTES: usize = 4096;
const NEARBY_READS_PER_SAVE: usize = 40;
const LARGE_ROUNDS: usize = 6;

#[tokio::main]
async fn main() -> Result<(), Error> {
    let number =
        |place| std::env::args().nth(place).and_then(|it| it.parse().ok()).expect("give two numbers");
    let (small_rounds, large_bytes) = (number(1), number(2) * 1_000_000);
    let user = Profile::open(Profile::usual_place()?)?.connect()?;
    let projects = projects_in_one_ring(&user).await?;
    user.client().warm(&projects).await;

    let mut seconds: [[Vec<f64>; 2]; 5] = Default::default();
    for round in 0..small_rounds {
        for side in [round % 2, 1 - round % 2] {
            let (key, bytes) = (Key::new(projects[side], format!("small/{round}")), noise(SMALL_BYTES));
            seconds[0][side].push(timed(user.save(&key, bytes, Condition::Always)).await?);
            seconds[1][side].push(timed(user.read(&key, Pick::Latest, WHOLE, Recency::Fresh)).await?);
        }
    }
    for round in 0..small_rounds * NEARBY_READS_PER_SAVE {
        for side in [round % 2, 1 - round % 2] {
            let key = Key::new(projects[side], format!("small/{}", round % small_rounds));
            seconds[2][side]
                .push(timed(user.read(&key, Pick::Latest, WHOLE, Recency::NEVER_BACKWARD)).await?);
        }
    }
    for round in 0..LARGE_ROUNDS {
        for side in [round % 2, 1 - round % 2] {
            let (key, bytes) = (Key::new(projects[side], format!("large/{round}")), noise(large_bytes));
            seconds[3][side].push(timed(user.save(&key, bytes, Condition::Always)).await?);
            let version = user.stat(&key, Pick::Latest, Recency::Fresh).await?.value;
            let content = version.and_then(|version| version.content).expect("it was just saved");
            seconds[4][side].push(timed(user.download(&key, content, WHOLE, tokio::io::sink())).await?);
        }
    }

    println!(
        "{:<12} {:>12} {:>12} {:>14} {:>14}",
        "median", "public ms", "private ms", "private/public", "of the means"
    );
    let names = ["small save", "fresh read", "nearby read", "large save", "large read"];
    for (name, sides) in names.into_iter().zip(seconds) {
        let [public_mean, private_mean] = sides.each_ref().map(|all| all.iter().sum::<f64>());
        let [public, private] = sides.map(|mut all| {
            all.sort_by(f64::total_cmp);
            all[all.len() / 2] * 1e3
        });
        println!(
            "{name:<12} {public:>12.3} {private:>12.3} {:>14.3} {:>14.3}",
            private / public,
            private_mean / public_mean
        );
    }
    Ok(())
}

/// A public project and a private one.
async fn projects_in_one_ring(user: &User) -> Result<[ProjectId; 2], Error> {
    let (directory, home) = (user.client().directory(), user.client().site());
    let faults = directory.usual_faults(home);
    let ring = directory.rings_for(home, faults)[0];
    let plan = |name| keel_proof::catalog::Project::new(ring, name, home, faults, user.key(), 0);
    Ok([
        user.found_project(plan("public")).await?.id,
        user.found_project(plan("private").into_private()).await?.id,
    ])
}

async fn timed<T>(operation: impl Future<Output = Result<T, Error>>) -> Result<f64, Error> {
    let began = Instant::now();
    operation.await.map(|_| began.elapsed().as_secs_f64())
}

fn noise(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    blake3::Hasher::new_keyed(&keel_net::entropy().0).finalize_xof().fill(&mut bytes);
    bytes.into()
}
