//! How much longer than the network delay an answer may take before it counts as late.

use std::time::Duration;

/// Answers count as prompt once [`Slack::prompt_answers`] has reached this.
const PROMPT_ANSWERS: u32 = 16;

/// The allowed excess over the network delay: `least` plus twice the usual excess, and at most `most`.
///
/// The usual excess falls fast and rises slowly, so it tracks the quicker answers. A slow signer or disk delays
/// every answer, and so raises the slack. One slow leader among many does not.
pub(crate) struct Slack {
    usual: Duration,
    least: Duration,
    most: Duration,
    /// What takes the place of `least` while answers are prompt.
    when_prompt: Duration,
    /// A prompt answer adds one, and any other takes four away. So it stays low on servers that are busy.
    prompt_answers: u32,
}

impl Slack {
    pub fn for_saves() -> Self {
        Self::between(Duration::from_millis(100), Duration::from_millis(350))
    }

    /// Fresh reads may get more slack, since only they wait for members to sign.
    pub fn for_reads(fresh: bool) -> Self {
        if fresh {
            return Self::between(Duration::from_millis(40), Duration::from_millis(350));
        }
        Self {
            when_prompt: Duration::from_millis(12),
            ..Self::between(Duration::from_millis(40), Duration::from_millis(120))
        }
    }

    fn between(least: Duration, most: Duration) -> Self {
        Self { usual: Duration::ZERO, least, most, when_prompt: least, prompt_answers: 0 }
    }

    pub fn allowed(&self) -> Duration {
        let least = if self.prompt_answers >= PROMPT_ANSWERS { self.when_prompt } else { self.least };
        (least + 2 * self.usual).min(self.most)
    }

    pub fn observe(&mut self, excess: Duration) {
        self.usual = follow(self.usual, excess.min(self.most));
        self.prompt_answers = if excess <= self.when_prompt / 2 {
            (self.prompt_answers + 1).min(2 * PROMPT_ANSWERS)
        } else {
            self.prompt_answers.saturating_sub(4)
        };
    }
}

/// Moves the usual excess toward a new measurement.
fn follow(usual: Duration, excess: Duration) -> Duration {
    if excess > usual { usual + (excess - usual) / 16 } else { usual - (usual - excess) / 4 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_read_is_late_sooner_only_while_most_answers_are_prompt() {
        for (slow_one_in, is_short) in [(20, true), (3, false)] {
            let mut slack = Slack::for_reads(false);
            assert_eq!(slack.allowed(), Duration::from_millis(40));
            for nth in 1..=119 {
                slack.observe(Duration::from_millis(if nth % slow_one_in == 0 { 10 } else { 1 }));
            }
            assert_eq!(slack.allowed() < Duration::from_millis(20), is_short, "{:?}", slack.allowed());
        }
    }
}
