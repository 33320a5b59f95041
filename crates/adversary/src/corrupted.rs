//! An honest machine, with the running attacks between it and the network.
//!
//! The attacks change only the clock and messages, and none that the server sends to itself. So the server's disk stays
//! correct, and the server is an honest member again when the campaign ends.

use std::mem;

use keel_machine::{Action, Context, Input, Instant, Machine, Now, Part, Payer, Peer};
use keel_proof::Hash;
use keel_wire::Message;

use crate::ctx::{Behaviour, Ctx, OwnMessages};
use crate::observer::Observer;
use crate::rng::SeededRng;
use crate::{Adversary, Campaign, Tally, attacks};

pub(crate) struct Corrupted {
    honest: Box<dyn Machine>,
    /// How many of the adversary's campaigns are in `waiting` or `running`, or are over.
    adopted: usize,
    waiting: Vec<(Campaign, Tally)>,
    running: Vec<(Campaign, Tally, Box<dyn Behaviour>)>,
    observer: Observer,
    rng: SeededRng,
    own: OwnMessages,
}

impl Machine for Corrupted {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        self.begin_campaigns(now);
        let input = match input {
            Input::Message(from, message) => self
                .filter(now, from, message, |behaviour, ctx, message| behaviour.incoming(ctx, from, message))
                .map(|message| Input::Message(from, message)),
            other => Some(other),
        };
        if let Some(input) = input {
            self.observer.watch_input(&input);
            self.run_honest(now, out, |honest, now, actions| honest.handle(now, input, actions));
        }
        self.deliver_own(now, out);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.begin_campaigns(now);
        self.each_behaviour(now, |behaviour, ctx| {
            behaviour.release(ctx, !ctx.campaign.window.contains(&now.time))
        });
        self.running.retain(|(campaign, ..)| campaign.window.contains(&now.time));
        self.deliver_own(now, out);
        self.run_honest(now, out, |honest, now, actions| honest.poll(now, actions));
        self.deliver_own(now, out);
    }

    fn has_room_for(&mut self, now: Instant, payer: Payer, message: &Message) -> bool {
        self.honest.has_room_for(now, payer, message)
    }

    fn deadline(&self) -> Option<Instant> {
        self.running
            .iter()
            .filter_map(|(.., behaviour)| behaviour.deadline())
            .chain(self.honest.deadline())
            .min()
    }
}

impl Corrupted {
    pub fn new(adversary: Adversary, part: Part, context: &Context, honest: Box<dyn Machine>) -> Self {
        Self {
            honest,
            adopted: 0,
            waiting: Vec::new(),
            running: Vec::new(),
            observer: Observer::new(adversary, part, context.clone()),
            rng: SeededRng::new(Hash::of("keel/adversary/seed", &(context.entropy, part as u8))),
            own: OwnMessages::default(),
        }
    }

    fn begin_campaigns(&mut self, now: Now) {
        let campaigns = self.observer.adversary.campaigns();
        self.waiting.extend_from_slice(&campaigns[mem::replace(&mut self.adopted, campaigns.len())..]);
        for (campaign, tally) in
            self.waiting.extract_if(.., |(campaign, _)| campaign.window.start <= now.time)
        {
            if now.time < campaign.window.end {
                let behaviour = attacks::behaviour(campaign.attack);
                self.running.push((campaign, tally, behaviour));
            }
        }
    }

    fn run_honest(
        &mut self,
        now: Now,
        out: &mut Vec<Action>,
        step: impl FnOnce(&mut dyn Machine, Now, &mut Vec<Action>),
    ) {
        let mut actions = Vec::new();
        let lag = self.running.iter().map(|(.., behaviour)| behaviour.clock_lag()).max().unwrap_or_default();
        step(&mut *self.honest, Now { time: now.time - lag, ..now }, &mut actions);
        for action in actions {
            self.observer.watch_action(&action);
            match action {
                action if self.running.is_empty() => out.push(action),
                Action::Send(to, message) => self.send(now, to, message, out),
                Action::Broadcast(servers, message) => {
                    for server in servers {
                        self.send(now, Peer::Server(server), message.clone(), out);
                    }
                }
                action => out.push(action),
            }
        }
    }

    fn send(&mut self, now: Now, to: Peer, message: Message, out: &mut Vec<Action>) {
        let message =
            self.filter(now, to, message, |behaviour, ctx, message| behaviour.outgoing(ctx, to, message));
        out.extend(message.map(|message| Action::Send(to, message)));
        self.send_own(out);
    }

    fn send_own(&mut self, out: &mut Vec<Action>) {
        out.extend(self.own.for_peers.drain(..).map(|(to, message)| Action::Send(to, message)));
    }

    fn deliver_own(&mut self, now: Now, out: &mut Vec<Action>) {
        self.send_own(out);
        for (from, message) in mem::take(&mut self.own.for_machine) {
            self.run_honest(now, out, |honest, now, actions| {
                honest.handle(now, Input::Message(from, message), actions)
            });
        }
    }

    /// Passes a message through every running attack in turn.
    fn filter(
        &mut self,
        now: Now,
        peer: Peer,
        message: Message,
        step: impl Fn(&mut dyn Behaviour, &mut Ctx, Message) -> Option<Message>,
    ) -> Option<Message> {
        let mut message = Some(message);
        if peer != Peer::Server(self.observer.me()) {
            self.each_behaviour(now, |behaviour, ctx| {
                if ctx.campaign.window.contains(&now.time) {
                    message = message.take().and_then(|message| step(behaviour, ctx, message));
                }
            });
        }
        message
    }

    fn each_behaviour(&mut self, now: Now, mut step: impl FnMut(&mut dyn Behaviour, &mut Ctx)) {
        let Self { running, observer, rng, own, .. } = self;
        for (campaign, tally, behaviour) in running {
            step(&mut **behaviour, &mut Ctx { now, observer, rng, campaign, tally, own });
        }
    }
}
