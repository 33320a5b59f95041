//! Rule H5: a step of a ring's time that is too short for a leap may still be a jump of the clocks. So it adds nothing
//! to the age of a version.

use keel_proof::limits::LEAP;
use keel_proof::map::MissingNode;
use keel_proof::state::Note;
use keel_proof::{Ruleset, Time};

use crate::LONGEST_GAP;
use crate::execution::Execution;

/// Beyond this many, the shortest gap is added to the next. That only makes versions seem younger.
const MOST_GAPS: usize = 64;

/// The steady time at the end of each gap, and its length in microseconds. The oldest is first.
type Gaps = Vec<(Time, u64)>;

impl Execution {
    pub(crate) fn note_gap(&mut self) -> Result<(), MissingNode> {
        let step = self.time.since(self.parent.time);
        if step <= LONGEST_GAP || step > LEAP || !self.follows(Ruleset::V2) {
            return Ok(());
        }
        let mut gaps: Gaps = self.state.note(Note::Gaps)?.unwrap_or_default();
        gaps.push((self.steady_time(), step.as_micros() as u64));
        if gaps.len() > MOST_GAPS
            && let Some((shortest, _)) = gaps.iter().take(MOST_GAPS).enumerate().min_by_key(|(_, gap)| gap.1)
        {
            let (_, length) = gaps.remove(shortest);
            if let Some((_, next_length)) = gaps.get_mut(shortest) {
                *next_length += length;
            }
        }
        self.state.set_note(Note::Gaps, &gaps)
    }

    /// The present steady time, less the gaps that have ended since the steady time `then`.
    pub(crate) fn time_without_gaps(&self, then: Time) -> Result<Time, MissingNode> {
        let gaps: Gaps = self.state.note(Note::Gaps)?.unwrap_or_default();
        let skipped = gaps.iter().filter(|(end, _)| *end > then).map(|(_, length)| length).sum();
        Ok(Time(self.steady_time().0.saturating_sub(skipped)))
    }
}
