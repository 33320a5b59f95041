//! A queue of delayed messages, which are sent in the order in which they came.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::{Instant, Peer};
use keel_wire::Message;

use crate::ctx::Ctx;

#[derive(Default)]
pub(super) struct DelayQueue {
    /// How long each message is held. A change also applies to the messages that are already held.
    pub delay: Duration,
    messages: VecDeque<(Instant, Peer, Message)>,
}

impl DelayQueue {
    pub fn new(delay: Duration) -> Self {
        Self { delay, messages: VecDeque::new() }
    }

    /// Queues a message, and counts that as one act of the attack. It always returns `None`.
    pub fn hold(&mut self, ctx: &Ctx, to: Peer, message: Message) -> Option<Message> {
        self.messages.push_back((ctx.now.instant, to, message));
        ctx.drop_message()
    }

    pub fn release(&mut self, ctx: &mut Ctx, everything: bool) {
        let (now, delay) = (ctx.now.instant, self.delay);
        while let Some((_, to, message)) =
            self.messages.pop_front_if(|(at, ..)| everything || *at + delay <= now)
        {
            ctx.send(to, message);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.messages.front().map(|(at, ..)| *at + self.delay)
    }
}
