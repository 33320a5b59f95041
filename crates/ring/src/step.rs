//! What a seat has at hand while it handles one input: the time, the server, and the way out.

use keel_machine::{Action, Context, Instant, Link, Notice, Now, Peer, Write};
use keel_proof::{Hash, Invalid, RingId, Role, SecretKey, ServerId, encode};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

use crate::pace::Pace;
use crate::record::{Record, SeatRecord};
use crate::sealer::Sealer;
use crate::throughput::Throughput;

pub(crate) struct Step<'a> {
    pub now: Now,
    pub context: &'a Context,
    pub sealer: &'a mut Sealer,
    pub throughput: &'a mut Throughput,
    pub pace: &'a mut Pace,
    pub out: &'a mut Vec<Action>,
}

impl Step<'_> {
    pub fn instant(&self) -> Instant {
        self.now.instant
    }

    pub fn is_primary(&self, server: ServerId) -> bool {
        self.context.directory.servers.get(&server).is_some_and(|server| server.role == Role::Primary)
    }

    pub fn log(&mut self, ring: RingId, record: SeatRecord) {
        self.write(&Record::Seat(ring, record));
    }

    pub fn log_key(&mut self) {
        self.write(&Record::Key(self.sealer.key().seed()));
    }

    fn write(&mut self, record: &Record) {
        self.out.push(Action::Write(Write::Record(encode(record).into())));
    }

    /// Gives up the voting key for good, in every ring: it has signed things that we no longer remember.
    pub fn forswear_key(&mut self) {
        let seed = Hash::of("keel/voting-key/1", &(self.context.entropy, self.sealer.key().public()));
        self.sealer.replace_key(SecretKey::from_seed(seed.0));
        self.log_key();
        self.sealer.sync_key();
    }

    pub fn reply(&mut self, link: Link, tag: Tag, reply: Reply) {
        self.out.push(Action::Send(Peer::Client(link), Message::Reply(tag, reply)));
    }

    pub fn rare(&mut self, ring: RingId, what: &'static str) {
        self.out.push(Action::Notice(Notice::Rare(ring, what)));
    }

    pub fn blame(&mut self, peer: Peer, why: Invalid) {
        self.out.push(Action::Notice(Notice::Misbehaved { peer, why }));
    }
}
