//! Which of a client's updates to one ring may be sent now. The rest wait at home, where they cost the ring nothing (rule L10).
//!
//! Each user has a line for each project, and the lines take turns. While f+1 members name a rate for the project, a line
//! sends no faster than that, and its user keeps no more open than her rates send in a round.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::Instant;
use keel_proof::{ProjectId, PublicKey};
use keel_wire::Tag;

use super::ramp::Ramp;
use super::words::{Limit, Verdict};

/// The most that is open, whatever the rate. The content is half of what a connection queues before it drops messages.
const MOST_UPDATES: usize = 4096;
const MOST_BYTES: usize = 32 << 20;

/// A line may have open what its rate sends in the network's time and this much more, and may send a fifth of that at once.
const ROUND: Duration = Duration::from_millis(500);

/// A line that sends less than its rate saves up to this weight. Its updates come at random times, and some close together.
const MOST_SAVED: f64 = 2.0 * ENTRY_WEIGHT as f64;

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
    /// The projects for which some member names a rate, and the limit if enough of them do.
    limits: BTreeMap<ProjectId, Option<Limit>>,
    /// The projects that have had updates. Word of any other would only take memory.
    used: BTreeSet<ProjectId>,
    /// The time that each user's open updates took of her rates.
    open_time: BTreeMap<PublicKey, Duration>,
    /// Only a gateway has one.
    ramp: Option<Ramp>,
    /// What a save costs on the network.
    pub network: Duration,
    pub last_outcome: Option<Instant>,
}

struct Place {
    sender: Sender,
    weight: usize,
    bytes: usize,
    is_open: bool,
    /// Its weight divided by the rate at which it was sent, if there was one.
    time: Duration,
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

impl Turns {
    /// Puts an update in line. `bytes` is the size of its content, and `chance` is a random part of 1.
    pub fn join(&mut self, now: Instant, sender: Sender, tag: Tag, weight: usize, bytes: usize, chance: f64) {
        self.used.insert(sender.0);
        self.updates.insert(tag, Place { sender, weight, bytes, is_open: false, time: Duration::ZERO });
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

    /// The next update that may be sent. It counts as open until it [ends](Self::end).
    pub fn next(&mut self, now: Instant) -> Option<Tag> {
        while self.deadline()? <= now {
            let (_, sender) = self.due.pop_first()?;
            let limit = self.limit(now, sender.0);
            let line = self.lines.get_mut(&sender).expect("only a line is due");
            line.due = None;
            let open_time = self.open_time.get(&sender.1).copied().unwrap_or_default();
            let turn = limit.map_or(now, |limit| line.turn(now, limit, open_time, self.network));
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
                if let Some(limit) = limit {
                    place.time = Duration::from_secs_f64(place.weight as f64 / limit.weight_per_s);
                    *self.open_time.entry(sender.1).or_default() += place.time;
                }
                if let Some(ramp) = &mut self.ramp {
                    ramp.on_sent(now, self.open, self.network);
                }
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
        let has_room = has_room && self.ramp.as_ref().is_none_or(|ramp| ramp.has_room(self.open));
        self.due.first().filter(|_| has_room).map(|((at, _), _)| *at)
    }

    pub fn act_as_gateway(&mut self) {
        self.ramp.get_or_insert_default();
    }

    pub fn on_outcome(&mut self, now: Instant) {
        self.last_outcome = Some(now);
        if let Some(ramp) = &mut self.ramp {
            ramp.on_outcome(now, self.network);
        }
    }

    pub fn end(&mut self, tag: Tag) {
        let Some(Place { sender, weight, bytes, is_open, time }) = self.updates.remove(&tag) else { return };
        if !time.is_zero() {
            self.free_for_user(sender.1, time);
        }
        let line = self.lines.get_mut(&sender).expect("an update has a line");
        if is_open {
            line.open_weight -= weight;
            line.window = line.window.map(|window| window + weight);
            self.open -= 1;
            self.open_bytes -= bytes;
        } else {
            line.waiting_weight -= weight;
        }
        if line.open_weight + line.waiting_weight == 0 && !self.limits.contains_key(&sender.0) {
            line.due.inspect(|due| _ = self.due.remove(&(*due, sender)));
            self.lines.remove(&sender);
        } else if is_open && line.window.is_some() {
            self.look_at(sender, Instant::default());
        }
    }

    /// One of the user's updates has ended, which took this time of her rates. So her other lines may have room.
    fn free_for_user(&mut self, user: PublicKey, time: Duration) {
        if let Some(left) =
            self.open_time.remove(&user).map(|open| open - time).filter(|left| !left.is_zero())
        {
            self.open_time.insert(user, left);
        }
        for project in Vec::from_iter(self.limits.keys().copied()) {
            if self.lines.get(&(project, user)).is_some_and(|line| line.due.is_some()) {
                self.look_at((project, user), Instant::default());
            }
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

    /// Takes note of what the members now say of a project. `chance` is a random part of 1.
    pub fn set_verdict(&mut self, now: Instant, project: ProjectId, verdict: Verdict, chance: f64) {
        let before = self.limit(now, project);
        let limit = match verdict {
            Verdict::Limited(limit) => {
                Some(Limit { since: before.map_or(now, |before| before.since), ..limit })
            }
            Verdict::Free | Verdict::InDoubt => None,
        };
        if self.limits.insert(project, limit) == Some(limit) && verdict != Verdict::Free {
            return;
        }
        let lines = self.lines.range_mut((project, PublicKey([0; 32]))..=(project, PublicKey([u8::MAX; 32])));
        let mut senders = Vec::new();
        for (sender, line) in lines {
            // A crowd hears of a rate all at once, and must not take its turns in step.
            let first = chance * (line.open_weight + line.waiting_weight).min(ENTRY_WEIGHT) as f64;
            let ahead = before.map_or(first, |before| line.ahead(now, before));
            // What a line has saved shrinks with the rate.
            let kept =
                before.zip(limit).map_or(1.0, |(old, new)| (new.weight_per_s / old.weight_per_s).min(1.0));
            line.ahead = (ahead.max(ahead * kept), now);
            senders.push(*sender);
        }
        senders.into_iter().for_each(|sender| self.look_at(sender, now));
        if verdict == Verdict::Free {
            self.limits.remove(&project);
            let is_idle = |line: &Line| line.open_weight + line.waiting_weight == 0;
            self.lines.retain(|(of, _), line| *of != project || !is_idle(line));
        }
    }

    pub fn is_used_for(&self, project: ProjectId) -> bool {
        self.used.contains(&project)
    }

    pub fn is_named(&self, project: ProjectId) -> bool {
        self.limits.contains_key(&project)
    }

    /// The projects for which some member names a rate.
    pub fn named(&self) -> impl Iterator<Item = ProjectId> {
        self.limits.keys().copied()
    }

    pub fn has_words(&self) -> bool {
        !self.limits.is_empty()
    }

    pub fn has_lines(&self) -> bool {
        self.updates.len() > self.open
    }

    pub fn limit(&self, now: Instant, project: ProjectId) -> Option<Limit> {
        self.limits.get(&project)?.filter(|limit| now < limit.until)
    }

    /// Whether some member names a rate that too few others do.
    pub fn is_in_doubt(&self, now: Instant, project: ProjectId) -> bool {
        self.is_named(project) && self.limit(now, project).is_none()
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
        // A fifth of a round may go at once in any case.
        let most_saved = (MOST_SAVED - limit.weight_per_s * (ROUND / 5).as_secs_f64()).max(0.0);
        (self.ahead.0 - now.since(self.ahead.1).as_secs_f64() * limit.weight_per_s).max(-most_saved)
    }

    /// When its next update may go, unless an open one ends or the rate changes first.
    fn turn(&self, now: Instant, limit: Limit, open_time: Duration, network: Duration) -> Instant {
        let round = network + ROUND;
        if open_time >= round || self.open_weight as f64 >= limit.weight_per_s * round.as_secs_f64() {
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
