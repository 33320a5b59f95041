//! How much content a copy has asked for and not yet received.
//!
//! No fixed amount suits both a fast link across an ocean and a slow one. So the window widens while answers come
//! promptly, and narrows once they queue anywhere: at the source, on the link, or for our own disk.

use std::time::Duration;

const LEAST_BYTES: u64 = 2 << 20;
const MOST_BYTES: u64 = 64 << 20;

/// An answer that takes this much longer than the round trip has queued.
const QUEUED: Duration = Duration::from_millis(120);

/// What even the smallest chunk counts as, which bounds their number.
const LEAST_CHARGE: u64 = 4096;
pub const MOST_CHUNKS: usize = (MOST_BYTES / LEAST_CHARGE) as usize;

pub struct Window {
    width: u64,
    open: u64,
}

impl Window {
    pub fn new() -> Self {
        Self { width: LEAST_BYTES, open: 0 }
    }

    pub fn has_room(&self) -> bool {
        self.open < self.width
    }

    pub fn ask(&mut self, bytes: u64) {
        self.open += bytes.max(LEAST_CHARGE);
    }

    /// `delay` is the time that it took, beyond the round trip. Prompt answers double the window each round trip, and late
    /// ones halve it.
    pub fn settle(&mut self, bytes: u64, delay: Duration) {
        let charge = bytes.max(LEAST_CHARGE);
        if delay > QUEUED {
            self.width = self.width.saturating_sub(charge / 2).max(LEAST_BYTES);
        } else if self.open > self.width / 2 {
            self.width = (self.width + charge).min(MOST_BYTES);
        }
        self.open -= charge;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window, has all of it answered, and gives how many chunks that was.
    fn round(window: &mut Window, delay: Duration) -> usize {
        let asked = std::iter::from_fn(|| window.has_room().then(|| window.ask(1))).count();
        (0..asked).for_each(|_| window.settle(1, delay));
        asked
    }

    #[test]
    fn it_widens_to_its_limit_and_narrows_again_when_answers_queue() {
        let mut window = Window::new();
        let first = round(&mut window, Duration::ZERO);
        assert_eq!((0..30).map(|_| round(&mut window, Duration::ZERO)).max(), Some(MOST_CHUNKS));
        assert_eq!((0..30).map(|_| round(&mut window, 2 * QUEUED)).min(), Some(first));
    }
}
