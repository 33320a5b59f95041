//! The part of a pass in which the ready connections are read into the inbox.

use std::time::{Duration, Instant};

use keel_machine::inbound::turns::{STEP_MESSAGES, reading};
use keel_machine::inbound::waiting::{Key, next_offer, next_try};

use super::connection::Reading;
use super::threads::Duty;
use super::{Held, Id, Reader, Sockets, Timer, guarded};
use crate::{Arrival, Deferred, LinkError};

impl Sockets {
    /// Delivers what has arrived to the inbox, for a bounded time.
    pub fn read(&mut self) {
        let mut now = self.catch_up();
        self.readers.begin_pass(reading(self.for_clients));
        while let Some(reader) = self.readers.next_turn() {
            let began = now;
            match reader {
                Reader::Connection(id) => {
                    let outcome = guarded(|| self.read_step(began, id));
                    now = Instant::now();
                    self.end_read_step(now, id, now - began, outcome);
                    self.count_use(id, now - began);
                }
                Reader::Line(key) => {
                    let has_moved = self.offer_again(began, *key);
                    now = Instant::now();
                    if has_moved {
                        self.readers.push(*key, Reader::Line(key), now - began);
                    }
                }
            }
            self.readers.took(now - began);
        }
        let is_full = self.is_full || self.duty == Duty::Bulk;
        self.inbox.iter().for_each(|inbox| inbox.flush(is_full));
    }

    /// Reads a connection's socket at most once, and delivers some of its messages.
    fn read_step(&mut self, now: Instant, id: Id) -> Result<Reading, LinkError> {
        let Some(slot) = self.slots.get_mut(&id) else { return Ok(Reading::Nothing(None)) };
        slot.connection.update_account();
        let mut has_read = false;
        for _ in 0..STEP_MESSAGES {
            // A message changes lines if its sender is recognised, or caught misbehaving, while it waits.
            let payer = |arrival: &Arrival| self.inbox.as_ref().map(|inbox| inbox.payer(arrival));
            let arrival = match slot.held.take_if(|held| payer(&held.arrival) != Some(held.place.key.0)) {
                Some(held) => {
                    self.waiting.leave(now, held.place);
                    held.arrival
                }
                None if let Some(held) = &slot.held => {
                    return Ok(Reading::Nothing(Some(next_try(now, now) + (now - held.since))));
                }
                None => match slot.connection.read(now, &mut has_read)? {
                    Reading::Message(arrival) => arrival,
                    other => return Ok(other),
                },
            };
            let (inbox, lane) = (self.inbox.as_ref().expect("a reader brought it"), arrival.message.lane());
            let payer = (!self.waiting.is_empty()).then(|| inbox.payer(&arrival));
            let deferred = match payer.filter(|payer| self.waiting.has_line((*payer, lane))) {
                Some(payer) => Some(Deferred { arrival, payer, wait: None }),
                None => inbox.deliver(arrival),
            };
            if let Some(Deferred { arrival, payer, wait }) = deferred {
                let reader = slot.connection.reader().expect("a reader brought it");
                let Some(arrival) = reader.put_back(now, arrival) else { continue };
                if !self.waiting.has_line((payer, lane)) {
                    let due = next_offer(now, now, wait);
                    self.timers.insert((due, Timer::Line(Box::new((payer, lane)))));
                }
                let place = self.waiting.join(now, (payer, lane), id);
                slot.held = Some(Box::new(Held { arrival, place, since: now }));
            }
        }
        Ok(Reading::Step)
    }

    fn end_read_step(&mut self, now: Instant, id: Id, took: Duration, outcome: Result<Reading, LinkError>) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        (slot.reading.has_turn, slot.reading.last_step) = (false, took);
        match outcome {
            Ok(Reading::Nothing(None)) => {}
            Ok(Reading::Nothing(Some(due))) => slot.reading.wake_by(due, Timer::Read(id), &mut self.timers),
            Ok(_) => slot.ask_to_read(id, &mut self.readers),
            Err(why) => self.close(now, id, why),
        }
    }

    /// Offers a line's first message to the inbox again. Returns whether it was taken.
    fn offer_again(&mut self, now: Instant, key: Key) -> bool {
        let Some((id, last_moved)) = self.waiting.first(key) else { return false };
        let slot = self.slots.get_mut(&id).expect("a connection that closes leaves its line");
        let Held { arrival, place, since } = *slot.held.take().expect("it waits with a message");
        match self.inbox.as_ref().and_then(|inbox| inbox.deliver(arrival)) {
            Some(Deferred { arrival, payer, wait }) => {
                slot.held = Some(Box::new(Held { arrival, place, since }));
                let wait = if payer == key.0 { wait } else { Some(Duration::ZERO) };
                if payer != key.0 {
                    slot.ask_to_read(id, &mut self.readers);
                }
                let due = next_offer(last_moved, now, wait);
                self.timers.insert((due, Timer::Line(Box::new(key))));
                false
            }
            None => {
                self.waiting.leave(now, place);
                slot.ask_to_read(id, &mut self.readers);
                true
            }
        }
    }
}
