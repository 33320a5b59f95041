//! Pure work that may use several cores.
//!
//! It does so only on a thread of a [rayon](rayon_core) pool, which is where a server runs its heavy jobs. Anywhere
//! else it runs in order, and starts no thread. So the simulator replays exactly, and a browser needs no threads.

pub fn join<A: Send, B: Send>(first: impl FnOnce() -> A + Send, second: impl FnOnce() -> B + Send) -> (A, B) {
    match rayon_core::current_thread_index() {
        Some(_) => rayon_core::join(first, second),
        None => (first(), second()),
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
