//! One client's connection: the projects that it saves to, and the words that it is sent of their rates.
//!
//! A word costs a good part of what an update does. The client takes our highest word for any project that we have not
//! named lately, so a connection that saves seldom is told only of its last project.

use std::time::Duration;

use keel_machine::admission::Account;
use keel_machine::{Action, Instant, Link, Peer};
use keel_proof::{ProjectId, PublicKey};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use super::listener::Listener;
use super::{Group, LASTING};

/// A connection's last project is remembered for this many times [`LASTING`].
const MEMORY: u32 = 40;

#[derive(Default)]
pub(super) struct Connection {
    /// The group that it is charged to.
    pub sender: Option<Account>,
    pub listeners: Vec<Listener>,
    /// When it was last sent words unasked. `None` if it has no rate.
    pushed: Option<Instant>,
}

impl Connection {
    /// Returns the word to give in reply, if any.
    pub fn on_update(
        &mut self,
        now: Instant,
        group: Group,
        project: ProjectId,
        author: PublicKey,
    ) -> Option<Reply> {
        let listener = match self.listeners.iter().position(|it| (it.group, it.project) == (group, project)) {
            Some(at) => &mut self.listeners[at],
            None => self.listeners.push_mut(Listener::new(now, group, project, author)),
        };
        listener.last_update = (author, now);
        self.pushed.and_then(|_| listener.reply(now))
    }

    /// Sends the words that are due. A rate's start and its end go at once, and its changes `spacing` apart.
    pub fn push(&mut self, now: Instant, link: Link, spacing: Duration, out: &mut Vec<Action>) {
        if self.listeners.iter().all(|listener| listener.rate.is_none()) {
            if self.pushed.take().is_some() {
                let lifted = self.listeners.iter_mut().map(Listener::lift).reduce(|first, _| first);
                out.extend(lifted.map(|word| send(link, word)));
            }
        } else if self.pushed.is_none_or(|at| now.since(at) >= spacing) {
            for word in self.listeners.iter_mut().filter_map(|listener| listener.push(now)) {
                out.push(send(link, word));
                self.pushed = Some(now);
            }
        }
    }

    /// Forgets the projects that it no longer saves to. Returns whether any is left.
    pub fn forget(&mut self, now: Instant) -> bool {
        let latest = self.listeners.iter().map(|listener| listener.last_update.1).max();
        self.listeners.retain(|listener| listener.is_active(now) || Some(listener.last_update.1) == latest);
        latest.is_some_and(|at| now.since(at) < LASTING * MEMORY)
    }
}

pub(super) fn send(link: Link, word: Reply) -> Action {
    Action::Send(Peer::Client(link), Message::Reply(Tag(0), word))
}
