//! A flow-control window: a limit on the bytes that a transfer has requested or sent, and that are not yet
//! answered.
//!
//! No fixed size suits both a fast link across an ocean and a slow link. So the window widens while answers come
//! promptly, and narrows once they queue anywhere. The window's owner classifies each answer, as [`Feedback`].

use std::ops::RangeInclusive;

pub struct Window {
    width: u64,
    under_way: u64,
    /// The smallest size that an item is counted as. This bounds the number of items under way.
    least_charge: u64,
}

/// What an answer's delay shows about the window's width.
#[derive(Clone, Copy)]
pub enum Feedback {
    /// The answer did not queue. A round trip of such answers doubles the window, if at least half of it is in use.
    Prompt,
    /// The answer queued. A round trip of such answers halves the window.
    Queued,
    /// A narrower window would fill the path too. A round trip of such answers takes an eighth off.
    Ample,
}

impl Window {
    pub fn new(width: u64, least_charge: u64) -> Self {
        Self { width, under_way: 0, least_charge }
    }

    pub fn width(&self) -> u64 {
        self.width
    }

    pub fn under_way(&self) -> u64 {
        self.under_way
    }

    pub fn has_room(&self) -> bool {
        self.under_way < self.width
    }

    /// Records that an item was requested or sent.
    pub fn begin(&mut self, bytes: u64) {
        self.under_way += bytes.max(self.least_charge);
    }

    /// Takes back the charges of items that show nothing of the path.
    pub fn abandon(&mut self, charges: u64) {
        self.under_way -= charges;
    }

    pub fn narrow_to(&mut self, most: u64) {
        self.width = self.width.min(most);
    }

    /// Records an item's answer, and adjusts the width within `bounds`.
    pub fn end(&mut self, bytes: u64, feedback: Feedback, bounds: RangeInclusive<u64>) {
        let charge = bytes.max(self.least_charge);
        let width = match feedback {
            Feedback::Prompt if self.under_way > self.width / 2 => self.width + charge,
            Feedback::Prompt => self.width,
            Feedback::Queued => self.width.saturating_sub(charge / 2),
            Feedback::Ample => self.width.saturating_sub(charge / 8),
        };
        self.width = width.clamp(*bounds.start(), *bounds.end());
        self.under_way -= charge;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window, has all of it answered, and gives how many items that was.
    fn round(window: &mut Window, feedback: Feedback) -> usize {
        let asked = std::iter::from_fn(|| window.has_room().then(|| window.begin(1))).count();
        (0..asked).for_each(|_| window.end(1, feedback, 80..=8000));
        asked
    }

    #[test]
    fn it_widens_to_its_limit_and_narrows_again_when_answers_queue() {
        let mut window = Window::new(80, 8);
        assert_eq!((0..30).map(|_| round(&mut window, Feedback::Prompt)).max(), Some(1000));
        assert_eq!((0..30).map(|_| round(&mut window, Feedback::Queued)).min(), Some(10));
    }
}
