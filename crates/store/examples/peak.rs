//! Times a primary's disk work at peak load: `cargo run --release -p keel-store --example peak -- 8`
//! runs eight primaries on one disk. A second argument adds uploads of so many MB/s to each.

#[allow(dead_code)]
#[path = "../tests/store/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use fixture::{RING, Running, Server, chunk, saved};
use keel_machine::{Part, Ticket, Write};
use keel_proof::Role;
use keel_proof::state::State;
use keel_store::Completion;

const TICK: Duration = Duration::from_millis(2);
const TICKS: u64 = 15_000;
const SAVES_PER_TICK: u64 = 9;
const CHECKPOINT_TICKS: u64 = 2500;
const FILES: u64 = 100_000;

fn main() {
    let argument = |nth| env::args().nth(nth).and_then(|text| text.parse::<u64>().ok());
    let (primaries, upload_mb_s) = (argument(1).unwrap_or(1), argument(2).unwrap_or(0));
    let threads: Vec<_> = (0..primaries).map(|_| thread::spawn(move || primary(upload_mb_s))).collect();
    let mut waits: Vec<_> = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
    waits.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|permille| waits[waits.len() * permille / 1000]);
    println!("sync waits: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
    let process =
        ["io", "status"].map(|name| fs::read_to_string(format!("/proc/self/{name}")).unwrap_or_default());
    let of_interest = |line: &&str| line.starts_with("write_bytes") || line.starts_with("VmHWM");
    process.concat().lines().filter(of_interest).for_each(|line| println!("{line}"));
}

/// Open loop: 4,500 saves of 7 kB a second over 100,000 files, and a checkpoint every five seconds.
fn primary(upload_mb_s: u64) -> Vec<Duration> {
    let server = Server::new(Role::Primary);
    let Running { store, completions, .. } = server.start();
    let mut state = saved(&State::empty(store.disk().nodes(RING)), 0..FILES);
    let listener =
        thread::spawn(move || completions.iter().map(|done| (done, Instant::now())).collect::<Vec<_>>());
    let (start, mut asked) = (Instant::now(), Vec::new());
    for tick in 0..TICKS {
        thread::sleep((start + TICK * tick as u32).saturating_duration_since(Instant::now()));
        let saves = tick * SAVES_PER_TICK..(tick + 1) * SAVES_PER_TICK;
        state = saved(&state, saves.clone().map(|save| save * 48_271 % FILES));
        saves
            .map(|save| chunk(save, 7000))
            .for_each(|(id, bytes)| store.write(Part::Consensus, Write::Chunk(id, bytes)));
        store.write(Part::Consensus, Write::Record(chunk(tick, 5000).1));
        asked.push(Instant::now());
        store.sync(Part::Consensus, Ticket(tick));
        if tick * upload_mb_s % 500 < upload_mb_s {
            let (id, bytes) = chunk(tick, 1_000_000);
            store.write(Part::Chunks, Write::Chunk(id, bytes));
        }
        if tick % CHECKPOINT_TICKS == 0 {
            [Write::Forget, Write::Mark].into_iter().for_each(|write| store.write(Part::Consensus, write));
            store.checkpoint(Part::Consensus, Ticket(tick), vec![server.certify(tick, &state)]);
        }
    }
    drop((store, state));
    let mut waits = Vec::new();
    for (completion, at) in listener.join().unwrap() {
        match completion {
            Completion::Synced(_, Ticket(tick)) => {
                waits.extend(asked[waits.len()..=tick as usize].iter().map(|asked| at - *asked));
            }
            Completion::Checkpointed(..) => {}
            Completion::Prefetched(..) => {}
            Completion::Failed(error) => panic!("{error}"),
        }
    }
    let start = Instant::now();
    let _running = server.start();
    println!("reopened in {:.2?}", start.elapsed());
    waits
}
