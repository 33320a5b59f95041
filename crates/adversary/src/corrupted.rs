//! An honest machine, with the running attacks between it and the network.
//!
//! The attacks change only messages, and none that the server sends to itself. So the server's disk stays honest, and
//! the server is a good member again when the campaign ends.

use std::mem;

use keel_machine::{Action, Context, Input, Instant, Machine, Now, Part, Peer};
use keel_proof::Hash;
use keel_wire::Message;

use crate::insider::Insider;
use crate::rng::SeededRng;
use crate::scene::{OwnMessages, Scene, Tactic};
use crate::{Adversary, Campaign, Tally, attacks};

pub(crate) struct Corrupted {
    honest: Box<dyn Machine>,
    /// How many of the adversary's campaigns are in `waiting` or `running`, or are over.
    adopted: usize,
    waiting: Vec<(Campaign, Tally)>,
    running: Vec<(Campaign, Tally, Box<dyn Tactic>)>,
    insider: Insider,
    rng: SeededRng,
    own: OwnMessages,
}

impl Machine for Corrupted {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        self.begin_campaigns(now);
        let input = match input {
            Input::Message(from, message) => self
                .filter(now, from, message, |tactic, scene, message| tactic.incoming(scene, from, message))
                .map(|message| Input::Message(from, message)),
            other => Some(other),
        };
        if let Some(input) = input {
            self.insider.watch_input(&input);
            self.run_honest(now, out, |honest, actions| honest.handle(now, input, actions));
        }
        self.deliver_own(now, out);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.begin_campaigns(now);
        self.each_tactic(now, |tactic, scene| {
            tactic.release(scene, !scene.campaign.window.contains(&now.time))
        });
        self.running.retain(|(campaign, ..)| campaign.window.contains(&now.time));
        self.deliver_own(now, out);
        self.run_honest(now, out, |honest, actions| honest.poll(now, actions));
        self.deliver_own(now, out);
    }

    fn deadline(&self) -> Option<Instant> {
        self.running.iter().filter_map(|(.., tactic)| tactic.deadline()).chain(self.honest.deadline()).min()
    }
}

impl Corrupted {
    pub fn new(adversary: Adversary, part: Part, context: &Context, honest: Box<dyn Machine>) -> Self {
        Self {
            honest,
            adopted: 0,
            waiting: Vec::new(),
            running: Vec::new(),
            insider: Insider::new(adversary, part, context.clone()),
            rng: SeededRng::new(Hash::of("keel/adversary/seed", &(context.entropy, part as u8))),
            own: OwnMessages::default(),
        }
    }

    fn begin_campaigns(&mut self, now: Now) {
        let campaigns = self.insider.adversary.campaigns();
        self.waiting.extend_from_slice(&campaigns[mem::replace(&mut self.adopted, campaigns.len())..]);
        for (campaign, tally) in
            self.waiting.extract_if(.., |(campaign, _)| campaign.window.start <= now.time)
        {
            if now.time < campaign.window.end {
                let tactic = attacks::tactic(campaign.attack);
                self.running.push((campaign, tally, tactic));
            }
        }
    }

    fn run_honest(
        &mut self,
        now: Now,
        out: &mut Vec<Action>,
        step: impl FnOnce(&mut dyn Machine, &mut Vec<Action>),
    ) {
        let mut actions = Vec::new();
        step(&mut *self.honest, &mut actions);
        for action in actions {
            self.insider.watch_action(&action);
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
            self.filter(now, to, message, |tactic, scene, message| tactic.outgoing(scene, to, message));
        out.extend(message.map(|message| Action::Send(to, message)));
        self.send_own(out);
    }

    fn send_own(&mut self, out: &mut Vec<Action>) {
        out.extend(self.own.for_peers.drain(..).map(|(to, message)| Action::Send(to, message)));
    }

    fn deliver_own(&mut self, now: Now, out: &mut Vec<Action>) {
        self.send_own(out);
        for (from, message) in mem::take(&mut self.own.for_machine) {
            self.run_honest(now, out, |honest, actions| {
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
        step: impl Fn(&mut dyn Tactic, &mut Scene, Message) -> Option<Message>,
    ) -> Option<Message> {
        let mut message = Some(message);
        if peer != Peer::Server(self.insider.me()) {
            self.each_tactic(now, |tactic, scene| {
                if scene.campaign.window.contains(&now.time) {
                    message = message.take().and_then(|message| step(tactic, scene, message));
                }
            });
        }
        message
    }

    fn each_tactic(&mut self, now: Now, mut step: impl FnMut(&mut dyn Tactic, &mut Scene)) {
        let Self { running, insider, rng, own, .. } = self;
        for (campaign, tally, tactic) in running {
            step(&mut **tactic, &mut Scene { now, insider, rng, campaign, tally, own });
        }
    }
}
