//! The rates that servers have named, and the limit that they make for a project (rule L10).
//!
//! A server names a rate only for the projects whose updates it has read from us, and an overloaded one reads late. So for any
//! other project, in any ring, its word is the highest that it has given.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, ProjectId, RingId, ServerId};

/// A server's word counts for this long, unless it is repeated.
const WORD_LASTS: Duration = Duration::from_secs(10);

/// A server's word of a project's rate. Zero withdraws all its words, and `u32::MAX` says that this project has no limit.
pub(crate) struct Word {
    pub member: ServerId,
    pub project: ProjectId,
    pub weight_per_s: u32,
}

/// The lowest rate that f+1 members, and so an honest one, would not exceed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Limit {
    pub(super) weight_per_s: f64,
    pub since: Instant,
    pub(super) until: Instant,
}

/// What a ring's members say of one project.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    Free,
    /// Some member names a rate, and too few others do.
    InDoubt,
    Limited(Limit),
}

#[derive(Default)]
pub(crate) struct Words(BTreeMap<ServerId, Speaker>);

#[derive(Default)]
struct Speaker {
    said: BTreeMap<(RingId, ProjectId), Said>,
    highest: Option<Said>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Said {
    weight_per_s: u32,
    until: Instant,
}

impl Words {
    /// Returns whether that changes the server's word for the projects that it has not named.
    pub fn hear(&mut self, now: Instant, ring: RingId, word: &Word) -> bool {
        let speaker = self.0.entry(word.member).or_default();
        let said = Said { weight_per_s: word.weight_per_s, until: now + WORD_LASTS };
        speaker.said.insert((ring, word.project), said);
        // A server goes on correcting only its last word, and those for the projects that we have saved to in the last 3 s.
        speaker
            .said
            .retain(|_, older| word.weight_per_s > 0 && said.until.since(older.until) < WORD_LASTS / 3);
        let before = std::mem::replace(&mut speaker.highest, speaker.said.values().max().copied());
        let has_changed = before != speaker.highest;
        if speaker.said.is_empty() {
            self.forget(word.member);
        }
        has_changed
    }

    /// Returns whether the server had said anything.
    pub fn forget(&mut self, server: ServerId) -> bool {
        self.0.remove(&server).is_some()
    }

    pub fn verdict(&self, now: Instant, committee: &Committee, project: ProjectId) -> Verdict {
        let speakers = committee.servers().filter_map(|member| self.0.get(&member));
        let mut rates = Vec::from_iter(speakers.filter_map(|it| it.rate(now, (committee.ring, project))));
        rates.sort_unstable();
        let faults = committee.faults();
        match rates.get(faults) {
            Some(said) => Verdict::Limited(Limit {
                weight_per_s: f64::from(said.weight_per_s),
                since: now,
                until: rates[..faults].iter().map(|said| said.until).fold(said.until, Instant::min),
            }),
            None if rates.is_empty() => Verdict::Free,
            None => Verdict::InDoubt,
        }
    }
}

impl Speaker {
    fn rate(&self, now: Instant, of: (RingId, ProjectId)) -> Option<Said> {
        let own = self.said.get(&of).copied().filter(|said| now < said.until);
        own.or(self.highest).filter(|said| now < said.until && said.weight_per_s < u32::MAX)
    }
}
