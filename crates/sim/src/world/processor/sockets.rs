//! A server's sockets, and the threads that read them. They run the real server's [`Turns`] and [`Waiting`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::admission::Admission;
use keel_machine::inbound::queue::{Payer, Queue, Size};
use keel_machine::inbound::turns::{FOR_CLIENTS, STEP_MESSAGES, Turns, reading};
use keel_machine::inbound::waiting::{Key, Place, Waiting, next_offer};
use keel_machine::{Instant, Part, Peer};
use keel_wire::{Lane, Message};

type Id = (Peer, Lane);

/// A message that has been read.
pub struct Arrival {
    pub part: Part,
    pub payer: Payer,
    pub size: Size,
    pub bytes: usize,
    pub message: Message,
}

/// The queues of the parts that a server has.
pub trait Queues {
    fn of(&mut self, part: Part) -> Option<&mut Queue>;
}

#[derive(Default)]
pub struct Sockets {
    /// The connections that have unread messages. Each has a turn, is taking a step, or waits in a line.
    connections: BTreeMap<Id, Connection>,
    turns: Turns<Reader>,
    waiting: Waiting<Id, Duration>,
    step: Option<Step>,
    /// The lines that the caller must [offer again](Self::offer_again), and how much later.
    pub timers: Vec<(Duration, Key)>,
}

#[derive(Default)]
struct Connection {
    unread: VecDeque<(Part, Message, usize)>,
    place: Option<Place>,
}

enum Reader {
    Connection(Id),
    Line(Key),
}

struct Step {
    id: Id,
    messages_left: usize,
    took: Duration,
}

impl Sockets {
    pub fn receive(&mut self, now: Instant, admission: &Admission, part: Part, from: Peer, message: Message) {
        let (id, bytes) =
            ((from, message.lane()), borsh::object_length(&message).expect("it can be encoded"));
        if !self.connections.contains_key(&id) {
            self.turns.push((admission.account(now, from), id.1), Reader::Connection(id), Duration::ZERO);
        }
        self.connections.entry(id).or_default().unread.push_back((part, message, bytes));
    }

    pub fn offer_again(&mut self, line: Key) {
        self.turns.push(line, Reader::Line(line), Duration::ZERO);
    }

    /// Says how long the last message took to read.
    pub fn took(&mut self, time: Duration) {
        self.step.iter_mut().for_each(|step| step.took += time);
    }

    pub fn read(&mut self, now: Instant, admission: &Admission, queues: &mut impl Queues) -> Option<Arrival> {
        loop {
            let id @ (peer, lane) = self.next_connection(now, admission)?;
            let Connection { unread, place } = self.connections.get_mut(&id)?;
            let &(part, ref message, bytes) = unread.front()?;
            let (account, size) =
                (admission.payer(now, peer, message, bytes), Size::new(lane, bytes, message.memory_bytes()));
            let payer = Payer { peer, account, is_limited: admission.is_limited(now, account) };
            let (key, wait) =
                ((account, lane), Some(admission.opens(account).since(now)).filter(|wait| !wait.is_zero()));
            let is_first = place
                .map_or(!self.waiting.has_line(key), |place| place.key == key || !self.waiting.has_line(key));
            let has_room = wait.is_none() && queues.of(part).is_none_or(|queue| queue.has_room(payer, size));
            let is_taken = is_first && has_room;
            if let Some(left) = place.take_if(|place| is_taken || place.key != key) {
                self.waiting.leave(now.0, left);
                self.turns.push(left.key, Reader::Line(left.key), Duration::ZERO);
            }
            if is_taken {
                return Some(Arrival { part, payer, size, bytes, message: unread.pop_front()?.1 });
            }
            place.get_or_insert_with(|| self.waiting.join(now.0, key, id));
            if is_first && let Some((_, last_moved)) = self.waiting.first(key) {
                self.timers.push((next_offer(last_moved, now.0, wait) - now.0, key));
            }
            self.turns.took(self.step.take()?.took);
        }
    }

    /// The connection whose message is next, in the present step or in a new one.
    fn next_connection(&mut self, now: Instant, admission: &Admission) -> Option<Id> {
        if let Some(Step { id, took, .. }) = self.step.take_if(|step| step.messages_left == 0) {
            self.turns.took(took);
            if self.connections[&id].unread.is_empty() {
                self.connections.remove(&id);
            } else {
                self.turns.push((admission.account(now, id.0), id.1), Reader::Connection(id), took);
            }
        }
        while self.step.is_none() && !self.turns.is_empty() {
            let next = match self.turns.next_turn() {
                Some(Reader::Connection(id)) => {
                    Some((id, self.connections[&id].unread.len().min(STEP_MESSAGES)))
                }
                Some(Reader::Line(key)) => self.waiting.first(key).map(|(id, _)| (id, 1)),
                None => {
                    self.turns.begin_pass(reading(FOR_CLIENTS));
                    None
                }
            };
            self.step = next.map(|(id, messages_left)| Step { id, messages_left, took: Duration::ZERO });
        }
        let step = self.step.as_mut()?;
        step.messages_left -= 1;
        Some(step.id)
    }
}
