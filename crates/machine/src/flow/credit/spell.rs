//! How long a queue has been short of room.

use keel_wire::reply::Wait;

use super::QUEUE_TIME;
use crate::Instant;

/// When the refusals began, and when the room last ran out. A second with room ends it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spell(Option<(Instant, Instant)>);

impl Spell {
    /// The room has run out. If no spell is under way, one begins at `start`.
    pub fn extend(&mut self, now: Instant, start: Instant) {
        self.0.get_or_insert((start, now)).1 = now;
    }

    pub fn end_if_over(&mut self, now: Instant) {
        self.0.take_if(|(_, last)| now.since(*last) > QUEUE_TIME);
    }

    /// Goes on, but as if it had only just begun.
    pub fn restart(&mut self, now: Instant) {
        self.0.iter_mut().for_each(|(since, _)| *since = now.max(*since));
    }

    pub fn has_begun(self, now: Instant) -> bool {
        self.0.is_some_and(|(since, _)| since <= now)
    }

    /// The longer it has lasted, the longer a refused client is asked to stay away.
    pub fn wait(self, now: Instant) -> Wait {
        let length = now.since(self.0.map_or(now, |(since, _)| since));
        Wait::new((length / 2).clamp(QUEUE_TIME / 4, QUEUE_TIME), length)
    }
}
