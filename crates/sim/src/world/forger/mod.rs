//! A fuzzing attack: it sends any kind of message from any role, built from genuine pieces of other rings, epochs
//! and times.
//!
//! The forger sees all traffic, and its messages travel faster than genuine ones. It signs nothing but its own
//! delegations. Each forgery is a message that it has just seen, with some pieces replaced, or a message of any
//! kind that is made wholly of collected pieces.
//!
//! Bugs are likeliest in situations that are rare. So each of the first few messages of a kind that a node gets
//! about a ring triggers many forgeries, and the thousandth hardly ever triggers one.

mod archive;
mod kind;
mod piece;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Link, Peer};
use keel_proof::{Delegation, ServerId};
use keel_wire::Message;

use super::traffic::Envelope;
use super::{Detail, Node, Sim, SimEvent};
use crate::{SeededRng, key};
use archive::Archive;
use kind::{BLANKS, Kind, Subject};
use piece::{Piece, Visitor, count_pieces};

/// The nth message to one node on one subject triggers this many forgeries for each of its pieces, divided by n.
/// At most [`MOST_PIECES`] pieces are counted.
const FORGERIES: u64 = 4;
const MOST_PIECES: u64 = 32;

/// A forgery arrives within this time.
const MAX_FORGERY_DELAY: Duration = Duration::from_millis(10);

/// The forger's connections are numbered from here, far above those of honest users.
const FIRST_LINK: u64 = 1 << 40;

/// The sender that a forgery comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Identity {
    /// A member, another primary or a secondary. It counts as a liar.
    Server(ServerId),
    /// A connection with a delegation from a user who may write to every project.
    Writer,
    /// A connection with a delegation from a key that the cluster does not know.
    Stranger,
}

pub struct Forger {
    senders: Vec<Sender>,
    archive: Archive,
    overheard: BTreeMap<(Node, Subject), u64>,
    sent: BTreeSet<(Identity, Kind)>,
    rng: SeededRng,
}

#[derive(Clone, Copy)]
struct Sender {
    identity: Identity,
    peer: Peer,
    delegation: Option<Delegation>,
}

/// Replaces every delegation in a message with the forger's own. A delegation is valid only on the connection that
/// it names.
struct OwnDelegation(Delegation);

impl Sim {
    /// Starts to collect genuine pieces for [`Self::forge_as`].
    pub fn start_eavesdropping(&mut self) {
        let (senders, archive, overheard, sent) = Default::default();
        self.forger.get_or_insert_with(|| Forger { senders, archive, overheard, sent, rng: self.rng.fork() });
    }

    /// Sends forgeries from these identities too, from now on.
    pub fn forge_as(&mut self, identities: &[Identity]) {
        self.trace_fault(format_args!("forgeries come from {identities:?}"));
        self.start_eavesdropping();
        for &identity in identities {
            if let Identity::Server(server) = identity {
                self.suspects.liars.insert(server);
            }
            let sender = self.sender(identity);
            self.forger.iter_mut().for_each(|forger| forger.senders.push(sender));
        }
    }

    /// How many kinds of message have not been forged from this identity.
    pub fn kinds_unforged(&self, identity: Identity) -> usize {
        BLANKS.len()
            - self.forger.iter().flat_map(|forger| &forger.sent).filter(|(by, _)| *by == identity).count()
    }

    /// Lets the forger collect the pieces of a genuine message, and schedules the forgeries that the message
    /// triggers.
    pub(super) fn show_to_forger(&mut self, genuine: &Envelope) {
        let Some(mut forger) = self.forger.take() else { return };
        let mut message = genuine.message.clone();
        let count = forger.overheard.entry((self.node(genuine.to), Subject::of(&mut message))).or_default();
        *count += 1;
        let forgeries =
            (FORGERIES * count_pieces(&mut message).min(MOST_PIECES) + forger.rng.within(0..*count)) / *count;
        if forgeries > 0 {
            forger.archive.collect(self.node(genuine.from), &mut message, &mut forger.rng);
        }
        let is_for_a_liar = matches!(genuine.to, Peer::Server(server) if self.is_liar(server));
        let to_send = if forger.senders.is_empty() || is_for_a_liar { 0 } else { forgeries };
        for _ in 0..to_send {
            let forgery = self.forgery(&mut forger, genuine);
            let Envelope { from, to, message, .. } = &forgery;
            self.say(
                Detail::Messages,
                format_args!("{} => {} {message:?}", self.node(*from), self.node(*to)),
            );
            if from != to {
                self.event_queue.after(forger.rng.up_to(MAX_FORGERY_DELAY), SimEvent::Arrival(forgery));
            }
        }
        self.forger = Some(forger);
    }

    fn forgery(&self, forger: &mut Forger, genuine: &Envelope) -> Envelope {
        let Forger { senders, archive, sent, rng, .. } = forger;
        let is_from_scratch = rng.percent(25);
        let (mut message, percent) = match is_from_scratch {
            true => (rng.pick(&BLANKS), 100),
            false => (genuine.message.clone(), rng.pick(&[10, 30, 30, 50])),
        };
        let to = match rng.below(10) {
            0 => Peer::Server(rng.pick(&self.shape.servers())),
            1 => genuine.from,
            _ => genuine.to,
        };
        let role = |peer| match peer {
            Peer::Server(server) => self.directory.servers.get(&server).map(|server| server.role),
            Peer::Client(_) => None,
        };
        let mut candidates = rng.shuffled(senders.iter().collect()).into_iter();
        let in_its_role = candidates.clone().find(|sender| role(sender.peer) == role(genuine.from));
        let sender = in_its_role.filter(|_| !is_from_scratch && rng.percent(80)).or(candidates.next());
        let Sender { identity, peer: from, delegation } = *sender.expect("the forger has an identity");
        if is_from_scratch {
            // Forgeries grow rare as a run goes on, so chance alone may never reach the last kind. Unsent kinds
            // come first.
            let is_new =
                |blank: &&Message| !sent.contains(&(identity, Subject::of(&mut (*blank).clone()).kind));
            message = BLANKS.iter().find(is_new).cloned().unwrap_or(message);
        }
        archive.splice(&mut message, self.node(to), percent, rng);
        if let Some(delegation) = delegation.filter(|_| rng.percent(80)) {
            message.visit_parts(&mut OwnDelegation(delegation));
        }
        sent.insert((identity, Subject::of(&mut message).kind));
        Envelope { from, side: None, to, message }
    }

    fn sender(&self, identity: Identity) -> Sender {
        let (user, nth) = match identity {
            Identity::Server(server) => {
                return Sender { identity, peer: Peer::Server(server), delegation: None };
            }
            Identity::Writer => (key("user", 1), 0),
            Identity::Stranger => (key("stranger", 0), 1),
        };
        let link = Link { number: FIRST_LINK + u64::from(nth), key: key("forger's link", nth).public() };
        Sender {
            identity,
            peer: Peer::Client(link),
            delegation: Some(Delegation::new(&user, self.directory.cluster, &link.key)),
        }
    }
}

/// Whether the peer is one of the forger's client connections.
pub fn is_forgers(peer: Peer) -> bool {
    matches!(peer, Peer::Client(link) if link.number >= FIRST_LINK)
}

impl Visitor for OwnDelegation {
    fn visit<T: Piece>(&mut self, piece: &mut T) {
        match (piece as &mut dyn std::any::Any).downcast_mut() {
            Some(delegation) => *delegation = self.0,
            None => piece.visit_parts(self),
        }
    }
}
