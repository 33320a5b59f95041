//! Sends a message from one node to another: first through the faults of the network, and then over its links.

use std::time::Duration;

use keel_machine::{Peer, RareEvent, TcpFeedback};
use keel_proof::{Role, ServerId, SiteId};
use keel_wire::reply::Reply;
use keel_wire::{FRAME_BYTES, Lane, Message};

use super::forger::is_forgers;
use super::host::Side;
use super::links::{End, Outcome, Route, Step};
use super::{Detail, LOCAL_DELAY, Node, Sim, SimEvent};

/// A frame's length, and the header and tag of a TLS record.
const FRAMING_BYTES: u64 = 26;

#[derive(Clone)]
pub struct Envelope {
    pub from: Peer,
    /// Which twin sent the message, if the sender's twins have been split.
    pub side: Option<Side>,
    pub to: Peer,
    pub message: Message,
}

/// A message on the links, with the delay that network faults add once it has crossed them.
pub type InTransit = (Envelope, Duration);

impl Sim {
    pub(super) fn send(&mut self, from: Peer, side: Option<Side>, to: Peer, message: Message) {
        if is_forgers(to) || !self.fits_in_a_frame(from, &message) {
            return;
        }
        let (sender, receiver) = (self.node(from), self.node(to));
        let Some((here, there)) = self.end(sender).zip(self.end(receiver)) else { return };
        let delay = self.directory.delay(here.site, there.site).max(LOCAL_DELAY);
        let route = Route { from: here, to: there, lane: lane_of(&message), delay };
        let [first, second] = self.network.delays_of_copies(sender, receiver, &message);
        let arrow = if first.is_some() { "->" } else { "-x" };
        self.say(Detail::Messages, format_args!("{sender} {arrow} {receiver} {message:?}"));
        self.trace.mix((sender, receiver));
        let envelope = Envelope { from, side, to, message };
        self.show_to_forger(&envelope);
        if let Some(late) = second {
            self.carry(route, envelope.clone(), late);
        }
        if let Some(late) = first {
            self.carry(route, envelope, late);
        }
    }

    /// A real link drops a message that is larger than a frame. No retry mends that, so an honest server that sends
    /// one fails the test at once, whatever the test goes on to check.
    fn fits_in_a_frame(&self, from: Peer, message: &Message) -> bool {
        let bytes = size_of(message) - FRAMING_BYTES;
        let fits = bytes <= FRAME_BYTES as u64;
        if let Peer::Server(server) = from {
            let lane = message.lane();
            assert!(
                fits || self.is_liar(server),
                "s{server} sends {bytes} bytes, more than a frame ({lane:?})"
            );
            assert!(
                message.memory_bytes() <= keel_wire::PUSH_MEMORY || self.is_liar(server),
                "s{server} sends a message that no server would decode ({lane:?})"
            );
        }
        fits
    }

    fn carry(&mut self, route: Route, envelope: Envelope, late: Duration) {
        let Some(links) = &mut self.links else {
            return self.event_queue.after(route.delay + late, SimEvent::Arrival(envelope));
        };
        let (bytes, mut outcomes) = (size_of(&envelope.message), Vec::new());
        self.copies.count(&envelope.message, &self.vote_monitor);
        if !links.send(self.event_queue.now, route, bytes, (envelope, late), &mut outcomes) {
            *self.rare.entry(RareEvent::DroppedMessage).or_default() += 1;
        }
        self.plan(outcomes);
    }

    pub(super) fn run_links(&mut self, step: Step) {
        let mut outcomes = Vec::new();
        self.links.as_mut().expect("links planned the step").resume(
            self.event_queue.now,
            step,
            &mut outcomes,
        );
        self.plan(outcomes);
    }

    fn plan(&mut self, outcomes: Vec<Outcome<InTransit>>) {
        for outcome in outcomes {
            match outcome {
                Outcome::Later(delay, step) => self.event_queue.after(delay, SimEvent::Transit(step)),
                Outcome::Arrived((envelope, late)) => {
                    self.event_queue.after(late, SimEvent::Arrival(envelope))
                }
                Outcome::Measured(route, queueing, bytes) => {
                    self.tell_sender(route, |feedback, to| match route.lane {
                        Lane::Votes => feedback.record_votes(to, queueing),
                        Lane::Bulk => feedback.record_bulk(bytes),
                        Lane::Batches => feedback.record(to, queueing, bytes),
                    });
                }
                Outcome::Probed(route, probe) => {
                    self.tell_sender(route, |feedback, to| feedback.record_probe(to, probe));
                }
            }
        }
    }

    /// Twins must measure the same until they are split, or they would not act alike.
    fn tell_sender(&self, route: Route, tell: impl Fn(&TcpFeedback, ServerId)) {
        if let (Node::Server(from), Node::Server(to)) = (route.from.node, route.to.node) {
            let (first, twin) = self.hosts_of(from);
            let shadow = twin.filter(|twin| self.hosts[*twin].side().is_none());
            shadow.into_iter().chain([first]).for_each(|host| tell(&self.hosts[host].tcp_feedback, to));
        }
    }

    /// The node's end of a connection. `None` for a server id that a liar made up.
    fn end(&self, node: Node) -> Option<End> {
        let (site, is_primary): (SiteId, _) = match node {
            Node::Server(id) => {
                self.directory.servers.get(&id).map(|it| (it.site, it.role == Role::Primary))?
            }
            Node::User(user) => (self.users[user].site, false),
        };
        Some(End { node, site, is_primary })
    }
}

/// The message's size on the wire, in bytes.
pub fn size_of(message: &Message) -> u64 {
    FRAMING_BYTES + borsh::object_length(message).expect("counting bytes does not fail") as u64
}

/// The lane that a message travels on. A reply uses the connection of its request, and slices are requested on the
/// bulk lane.
fn lane_of(message: &Message) -> Lane {
    if matches!(message, Message::Reply(_, Reply::Slice(_))) { Lane::Bulk } else { message.lane() }
}
