//! Which of a client's updates to one ring may be sent now. The rest wait at home, where they cost the ring nothing (rule L10).
//!
//! Each user has a line for each project, and the lines take turns. While f+1 members name a rate for the project, a line
//! sends no faster than that, and keeps no more open than that rate sends in a round.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::Instant;
use keel_proof::{ProjectId, PublicKey, ServerId};
use keel_wire::Tag;

/// The most that is open, whatever the rate. The content is half of what a connection queues before it drops messages.
const MOST_UPDATES: usize = 4096;
const MOST_BYTES: usize = 32 << 20;

/// A line may have open what its rate sends in the network's time and this much more, and may send a fifth of that at once.
const ROUND: Duration = Duration::from_millis(500);

/// A member's word counts for this long, unless it is repeated.
const WORD_LASTS: Duration = Duration::from_secs(10);

pub(crate) type Sender = (ProjectId, PublicKey);

#[derive(Default)]
pub(crate) struct Turns {
    lines: BTreeMap<Sender, Line>,
    updates: BTreeMap<Tag, Place>,
    /// When to look at each line that has updates waiting, with a count that breaks ties.
    due: BTreeSet<((Instant, u64), Sender)>,
    looks: u64,
    open: usize,
    open_bytes: usize,
    words: BTreeMap<ProjectId, Words>,
    /// The projects that have had updates. Word of any other would only take memory.
    used: BTreeSet<ProjectId>,
    /// What a save costs on the network.
    pub network: Duration,
    pub last_outcome: Option<Instant>,
}

struct Place {
    sender: Sender,
    weight: usize,
    bytes: usize,
    is_open: bool,
}

#[derive(Default)]
struct Line {
    /// It may still name updates that have ended.
    waiting: VecDeque<Tag>,
    waiting_weight: usize,
    open_weight: usize,
    /// By how much weight it was ahead of the rate, and when.
    ahead: (f64, Instant),
    /// If a rate has left updates waiting: the weight that may be open once it is gone. That grows with each that ends. If a
    /// crowd sent all that it has gathered, the overload would begin again.
    window: Option<usize>,
    due: Option<(Instant, u64)>,
}

#[derive(Clone, Default)]
struct Words {
    /// Each member's rate, and until when it counts.
    said: BTreeMap<ServerId, (u32, Instant)>,
    limit: Option<Limit>,
}

/// The lowest rate that f+1 members, and so an honest one, would not exceed.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    weight_per_s: f64,
    pub since: Instant,
    until: Instant,
}

/// A member's word of a project's rate. Zero lifts it.
pub(crate) struct Word {
    pub member: ServerId,
    pub project: ProjectId,
    pub weight_per_s: u32,
}

impl Turns {
    /// Puts an update in line. `bytes` is the size of its content, and `chance` is a random part of 1.
    pub fn join(&mut self, now: Instant, sender: Sender, tag: Tag, weight: usize, bytes: usize, chance: f64) {
        if self.used.insert(sender.0) {
            self.borrow_words(now, sender.0);
        }
        self.updates.insert(tag, Place { sender, weight, bytes, is_open: false });
        // Thousands of lines may be new to a rate. If each sent its first update at once, that would be seconds of work.
        let ahead = self.limit(now, sender.0).map(|limit| (chance * ENTRY_WEIGHT as f64, limit.since));
        let line = self
            .lines
            .entry(sender)
            .or_insert_with(|| Line { ahead: ahead.unwrap_or_default(), ..Line::default() });
        line.waiting.push_back(tag);
        line.waiting_weight += weight;
        if line.due.is_none() {
            self.look_at(sender, now);
        }
    }

    /// Members name a rate only for the projects that we have saved to. Until they do, a new one has the highest of those.
    fn borrow_words(&mut self, now: Instant, project: ProjectId) {
        let limits = self
            .words
            .keys()
            .filter_map(|other| Some((self.limit(now, *other)?.weight_per_s as u32, *other)));
        if let Some((_, other)) = limits.max() {
            self.words.insert(project, self.words[&other].clone());
        }
    }

    /// The next update that may be sent. It counts as open until it [ends](Self::end).
    pub fn next(&mut self, now: Instant) -> Option<Tag> {
        while self.deadline()? <= now {
            let (_, sender) = self.due.pop_first()?;
            let limit = self.limit(now, sender.0);
            let line = self.lines.get_mut(&sender).expect("only a line is due");
            line.due = None;
            let turn = limit.map_or(now, |limit| line.turn(now, limit, self.network));
            if limit.is_some() {
                line.window = Some(line.open_weight.max(1));
            } else if line.window.is_some_and(|window| line.open_weight >= window) {
                continue;
            }
            if turn > now {
                self.look_at(sender, turn);
                continue;
            }
            while let Some(tag) = line.waiting.pop_front() {
                let Some(place) = self.updates.get_mut(&tag).filter(|place| !place.is_open) else { continue };
                place.is_open = true;
                line.waiting_weight -= place.weight;
                line.open_weight += place.weight;
                line.ahead = (limit.map_or(0.0, |limit| line.ahead(now, limit) + place.weight as f64), now);
                self.open += 1;
                self.open_bytes += place.bytes;
                self.look_at(sender, now);
                return Some(tag);
            }
        }
        None
    }

    /// When [`Self::next`] may next give an update, unless one ends first.
    pub fn deadline(&self) -> Option<Instant> {
        let has_room = self.open < MOST_UPDATES && self.open_bytes < MOST_BYTES;
        self.due.first().filter(|_| has_room).map(|((at, _), _)| *at)
    }

    pub fn end(&mut self, tag: Tag) {
        let Some(Place { sender, weight, bytes, is_open }) = self.updates.remove(&tag) else { return };
        let line = self.lines.get_mut(&sender).expect("an update has a line");
        if is_open {
            line.open_weight -= weight;
            line.window = line.window.map(|window| window + weight);
            self.open -= 1;
            self.open_bytes -= bytes;
        } else {
            line.waiting_weight -= weight;
        }
        if line.open_weight + line.waiting_weight == 0 && !self.words.contains_key(&sender.0) {
            line.due.inspect(|due| _ = self.due.remove(&(*due, sender)));
            self.lines.remove(&sender);
        } else if is_open && line.window.is_some() {
            self.look_at(sender, Instant::default());
        }
    }

    /// Sets the time at which to look at a line, which is never if nothing waits in it.
    fn look_at(&mut self, sender: Sender, at: Instant) {
        let Some(line) = self.lines.get_mut(&sender) else { return };
        if let Some(due) = line.due.take() {
            self.due.remove(&(due, sender));
        }
        if line.waiting_weight == 0 {
            line.window = None;
            return line.waiting.clear();
        }
        self.looks += 1;
        line.due = Some((at, self.looks));
        self.due.insert(((at, self.looks), sender));
    }

    /// Notes a member's word, in a ring that tolerates this many faults. `chance` is a random part of 1.
    pub fn hear(&mut self, now: Instant, word: Word, faults: usize, chance: f64) {
        let Word { member, project, weight_per_s } = word;
        let before = self.limit(now, project);
        let words = self.words.entry(project).or_default();
        words.said.insert(member, (weight_per_s, now + WORD_LASTS));
        words.said.retain(|_, (rate, until)| *rate > 0 && now < *until);
        let mut said = Vec::from_iter(words.said.values().copied());
        said.sort_unstable();
        words.limit = said.get(faults).map(|(rate, _)| Limit {
            weight_per_s: f64::from(*rate),
            since: before.map_or(now, |before| before.since),
            until: said[..=faults].iter().map(|(_, until)| *until).min().unwrap_or(now),
        });
        let lines = self.lines.range_mut((project, PublicKey([0; 32]))..=(project, PublicKey([u8::MAX; 32])));
        let mut senders = Vec::new();
        for (sender, line) in lines {
            // A crowd hears of a rate all at once, and must not take its turns in step.
            let first = chance * line.open_weight.min(ENTRY_WEIGHT) as f64;
            line.ahead = (before.map_or(first, |before| line.ahead(now, before)), now);
            senders.push(*sender);
        }
        senders.into_iter().for_each(|sender| self.look_at(sender, now));
        if said.is_empty() {
            self.words.remove(&project);
            let is_idle = |line: &Line| line.open_weight + line.waiting_weight == 0;
            self.lines.retain(|(of, _), line| *of != project || !is_idle(line));
        }
    }

    pub fn is_used_for(&self, project: ProjectId) -> bool {
        self.used.contains(&project)
    }

    pub fn has_words(&self) -> bool {
        !self.words.is_empty()
    }

    pub fn has_lines(&self) -> bool {
        self.updates.len() > self.open
    }

    /// The projects of which this member has named a rate.
    pub fn named_by(&self, member: ServerId) -> Vec<ProjectId> {
        let named = self.words.iter().filter(|(_, words)| words.said.contains_key(&member));
        named.map(|(project, _)| *project).collect()
    }

    pub fn limit(&self, now: Instant, project: ProjectId) -> Option<Limit> {
        self.words.get(&project)?.limit.filter(|limit| now < limit.until)
    }

    /// Whether some member names a rate that too few others do.
    pub fn is_in_doubt(&self, now: Instant, project: ProjectId) -> bool {
        let is_named = |words: &Words| words.said.values().any(|(_, until)| now < *until);
        self.words.get(&project).is_some_and(is_named) && self.limit(now, project).is_none()
    }

    /// How long an update that joined this line now would wait at the present rate.
    pub fn wait(&self, now: Instant, sender: Sender) -> Duration {
        let Some((line, limit)) = self.lines.get(&sender).zip(self.limit(now, sender.0)) else {
            return Duration::ZERO;
        };
        limit.time_for(line.ahead(now, limit) + line.waiting_weight as f64)
    }

    /// How many updates are open or wait.
    pub fn wanted(&self) -> usize {
        self.updates.len()
    }

    /// Whether the ring has given an outcome within this time.
    pub fn is_answered_within(&self, now: Instant, time: Duration) -> bool {
        self.last_outcome.is_some_and(|at| now.since(at) < time)
    }
}

impl Line {
    fn ahead(&self, now: Instant, limit: Limit) -> f64 {
        (self.ahead.0 - now.since(self.ahead.1).as_secs_f64() * limit.weight_per_s).max(0.0)
    }

    /// When its next update may go, unless an open one ends or the rate changes first.
    fn turn(&self, now: Instant, limit: Limit, network: Duration) -> Instant {
        if self.open_weight as f64 >= limit.weight_per_s * (network + ROUND).as_secs_f64() {
            return limit.until;
        }
        (now + limit.time_for(self.ahead(now, limit))).min(limit.until)
    }
}

impl Limit {
    /// How long a line waits that is this far ahead, in whole milliseconds.
    fn time_for(self, weight: f64) -> Duration {
        Duration::from_millis((1000.0 * weight / self.weight_per_s) as u64).saturating_sub(ROUND / 5)
    }
}
