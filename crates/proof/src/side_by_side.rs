//! Pure work that may use several cores.
//!
//! It does so only on a thread that allows it, as a server's workers do. Anywhere else it runs in order, and starts no
//! thread. So the simulator replays exactly, and a browser needs no threads. The helpers spin for a while before they
//! sleep, so this pays only for milliseconds of work.

use std::cell::Cell;
use std::sync::LazyLock;

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Half of a block's execution is serial, so more would gain little.
const HELPERS: usize = 4;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new()
        .num_threads(HELPERS)
        .thread_name(|_| "side-by-side".into())
        .build()
        .expect("threads start")
});

thread_local! {
    static IS_ALLOWED: Cell<bool> = const { Cell::new(false) };
}

pub fn allow_on_this_thread() {
    IS_ALLOWED.set(true);
}

pub fn join<A: Send, B: Send>(first: impl FnOnce() -> A + Send, second: impl FnOnce() -> B + Send) -> (A, B) {
    if IS_ALLOWED.get() || rayon_core::current_thread_index().is_some() {
        POOL.join(first, second)
    } else {
        (first(), second())
    }
}

pub fn for_each<T: Send>(items: &mut [T], work: &(impl Fn(&mut T) + Sync)) {
    if items.len() < 2 {
        return items.iter_mut().for_each(work);
    }
    let (first, second) = items.split_at_mut(items.len() / 2);
    join(|| for_each(first, work), || for_each(second, work));
}

/// Maps the items in pieces of at most `piece`, and keeps their order.
pub fn map<T: Sync, U: Send>(items: &[T], piece: usize, work: &(impl Fn(&T) -> U + Sync)) -> Vec<U> {
    if items.len() <= piece {
        return items.iter().map(work).collect();
    }
    let (first, second) = items.split_at(items.len() / 2);
    let (mut first, second) = join(|| map(first, piece, work), || map(second, piece, work));
    first.extend(second);
    first
}
