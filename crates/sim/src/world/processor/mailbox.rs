//! The order in which a part gets its inputs, as in the server's mailbox.
//!
//! A run has the server's own inputs, then other servers' messages and then clients', each for a bounded time.
//! Accounts share the thread by the time that their messages take.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::{Backlog, GroupFairQueue, Input, Instant, Next};
use keel_wire::Lane;

use super::Letter;

const SERVER_RUN: Budget = Budget { messages: 512, time: Duration::from_millis(4) };
const CLIENT_RUN: Budget = Budget { messages: 128, time: Duration::from_millis(2) };

const FIRST_TURN: Duration = Duration::from_micros(10);

pub type Line = (Account, Lane);

fn group_of((account, lane): Line) -> Line {
    (account.group(), lane)
}

#[derive(Default)]
pub struct Mailbox {
    own: VecDeque<Input>,
    /// How many of those belong to the present run.
    own_in_run: usize,
    servers: Lines,
    clients: Lines,
}

#[derive(Default)]
struct Lines {
    lines: BTreeMap<Line, Backlog<Letter>>,
    /// Each line once, but for the one that is being handled.
    turns: GroupFairQueue<Line, Line, ()>,
    messages: usize,
    /// What is left of the present run.
    budget: Budget,
}

#[derive(Clone, Copy, Default)]
struct Budget {
    messages: usize,
    time: Duration,
}

impl Mailbox {
    /// From this server itself.
    pub fn tell(&mut self, input: Input) {
        self.own.push_back(input);
    }

    pub fn post(&mut self, now: Instant, letter: Letter) {
        let line = (letter.account, letter.message.lane());
        let Lines { lines, turns, messages, .. } = self.lines_of(line);
        let letters = lines.entry(line).or_insert_with(|| {
            turns.push_costing(group_of(line), line, (), FIRST_TURN.as_nanos() as usize);
            Backlog::default()
        });
        let patience = letter.message.patience();
        letters.push(now, letter, patience);
        *messages += 1;
    }

    /// Returns whether the run has any input.
    pub fn begin_run(&mut self) -> bool {
        self.own_in_run = self.own.len();
        for (lines, most) in [(&mut self.servers, SERVER_RUN), (&mut self.clients, CLIENT_RUN)] {
            lines.budget = Budget { messages: lines.messages.min(most.messages), ..most };
        }
        self.own_in_run + self.servers.messages + self.clients.messages > 0
    }

    /// A peer's message comes with its line, which gets no further turn until [`Self::handled`].
    pub fn next_of_run(&mut self, now: Instant) -> Option<(Input, Option<Line>)> {
        if self.own_in_run > 0 {
            self.own_in_run -= 1;
            return Some((self.own.pop_front()?, None));
        }
        let (line, letter) = self.servers.pop(now).or_else(|| self.clients.pop(now))?;
        Some((Input::Message(letter.from, letter.message), Some(line)))
    }

    pub fn handled(&mut self, line: Line, took: Duration) {
        let Lines { turns, budget, .. } = self.lines_of(line);
        turns.push_costing(group_of(line), line, (), took.as_nanos() as usize);
        budget.time = budget.time.saturating_sub(took);
    }

    fn lines_of(&mut self, (account, _): Line) -> &mut Lines {
        if matches!(account, Account::Server(_)) { &mut self.servers } else { &mut self.clients }
    }
}

impl Lines {
    fn pop(&mut self, now: Instant) -> Option<(Line, Letter)> {
        while self.budget.messages > 0 && !self.budget.time.is_zero() {
            let (line, ()) = self.turns.pop()?;
            while let Some(next) = self.lines.get_mut(&line)?.pop(now) {
                self.messages -= 1;
                if let Next::Handle(letter) = next {
                    self.budget.messages -= 1;
                    return Some((line, letter));
                }
            }
            self.lines.remove(&line);
        }
        None
    }
}
