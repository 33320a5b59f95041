//! Bulk is what a server sends to other servers on the bulk lane: the chunks of large files, and copies of a ring's state.
//! No small request waits for it, so it goes last.

use keel_proof::ServerId;
use keel_wire::{Lane, Message};

use super::Uplink;
use crate::{Action, FairQueue, Input, Instant, Machine, Now, Peer};

/// Beyond this, bulk is sent whatever the room, and the connections' own limits apply. Honest servers ask for less.
const MOST_BYTES: u64 = 64 << 20;

/// A part whose bulk waits for room on the link. The servers that it goes to take turns.
pub struct BulkLast<Part> {
    part: Part,
    uplink: Uplink,
    waiting: FairQueue<ServerId, (Message, u64)>,
    bytes: u64,
}

impl<Part> BulkLast<Part> {
    pub fn new(uplink: Uplink, part: Part) -> Self {
        Self { part, uplink, waiting: FairQueue::default(), bytes: 0 }
    }

    /// Takes the bulk out of the actions from `first` on, and puts in the bulk for which there is room.
    fn schedule(&mut self, now: Instant, out: &mut Vec<Action>, first: usize) {
        let is_bulk = |action: &mut Action| matches!(action, Action::Send(Peer::Server(_), it) | Action::Broadcast(_, it) if it.lane() == Lane::Bulk);
        if self.waiting.is_empty() && !out[first..].iter_mut().any(is_bulk) {
            return;
        }
        let mut spare = self.uplink.spare();
        spare.poll(now, &self.uplink.tcp);
        for action in out.split_off(first) {
            let (to, message) = match &action {
                Action::Send(Peer::Server(to), it) if it.lane() == Lane::Bulk => {
                    (std::slice::from_ref(to), it)
                }
                Action::Broadcast(to, it) if it.lane() == Lane::Bulk => (&to[..], it),
                _ => {
                    out.push(action);
                    continue;
                }
            };
            let bytes = borsh::object_length(message).unwrap_or_default() as u64;
            if !spare.paces_bulk() {
                spare.on_bulk_sent(now, bytes * to.len() as u64);
                out.push(action);
                continue;
            }
            to.iter().for_each(|to| self.waiting.push_costing(*to, (message.clone(), bytes), bytes as usize));
            self.bytes += bytes * to.len() as u64;
        }
        while (spare.bulk_opens() <= now || self.bytes > MOST_BYTES)
            && let Some((to, (message, bytes))) = self.waiting.pop()
        {
            self.bytes -= bytes;
            spare.on_bulk_sent(now, bytes);
            out.push(Action::Send(Peer::Server(to), message));
        }
    }
}

impl<Part: Machine> Machine for BulkLast<Part> {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        let first = out.len();
        self.part.handle(now, input, out);
        self.schedule(now.instant, out, first);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        let first = out.len();
        self.part.poll(now, out);
        self.schedule(now.instant, out, first);
    }

    fn deadline(&self) -> Option<Instant> {
        let room = (!self.waiting.is_empty()).then(|| {
            let spare = self.uplink.spare();
            spare.bulk_opens().min(spare.period_ends())
        });
        room.into_iter().chain(self.part.deadline()).min()
    }
}
