//! From the sockets to the parts' queues. A message is taken once its account is within its allowance and its queue has
//! room. It then passes admission control, and its users' signatures are [checked](crate::checks).

use std::sync::Arc;

use keel_machine::admission::{Account, Refusal};
use keel_machine::{Event, Input, Link, Part, Peer};
use keel_net::{Arrival, Deferred, Inbox};
use keel_proof::ServerId;

use crate::world::World;
use keel_machine::inbound::queue::{Content, Payer, Size};

pub(crate) struct Intake(pub Arc<World>);

impl Inbox for Intake {
    fn deliver(&self, arrival: Arrival) -> Option<Deferred> {
        let Arrival { from: peer, ref message, wire_bytes, memory_bytes } = arrival;
        let (world, size) = (&self.0, Size::new(message.lane(), wire_bytes, memory_bytes));
        // A reply has no part, and admission refuses it, so the default does not matter.
        let part = Part::handling(message, || world.parts.get(Part::Chunks).is_some());
        let (now, part) = (world.clock.instant(), part.unwrap_or(Part::Reads));
        let (mut admission, inputs) = (world.admission.lock(), world.parts.get(part));
        let account = admission.payer(now, peer, message, wire_bytes);
        let payer = Payer { peer, account, is_limited: admission.is_limited(now, account) };
        let wait = Some(admission.opens(account).since(now)).filter(|wait| !wait.is_zero());
        if wait.is_some() || inputs.is_some_and(|inputs| !inputs.queue.lock().has_room(payer, size)) {
            return Some(Deferred { arrival, payer: account, wait });
        }
        match (admission.admit(now, (peer, account), message, wire_bytes), inputs) {
            // Admission's lock keeps other threads from taking the room meanwhile.
            (Ok(()), Some(inputs)) => {
                world.metrics.on_message(peer, message);
                let content = if message.users_entries().is_empty() {
                    Content::Ready(arrival.message)
                } else {
                    let message = Arc::from(arrival.message);
                    world.checks.push(payer, &message);
                    Content::Checking(message)
                };
                inputs.for_posting().push(now, payer, size, content);
            }
            (Ok(()), None) => {}
            (Err(Refusal::Unexpected), _) => _ = world.metrics.unexpected_messages.inc(),
            (Err(Refusal::Offence(why)), _) => {
                drop(admission);
                world.blame(part, peer, why);
            }
        }
        None
    }

    fn flush(&self, is_full: bool) {
        self.0.parts.wake();
        self.0.checks.flush(&self.0, is_full);
    }

    fn account(&self, peer: Peer) -> Account {
        self.0.admission.lock().account(self.0.clock.instant(), peer)
    }

    fn payer(&self, Arrival { from, message, wire_bytes, .. }: &Arrival) -> Account {
        self.0.admission.lock().payer(self.0.clock.instant(), *from, message, *wire_bytes)
    }

    fn opened(&self, link: Link) {
        self.0.admission.lock().opened(link);
    }

    fn gone(&self, link: Link) {
        self.0.admission.lock().gone(link);
        self.0.parts.iter().for_each(|inputs| inputs.for_posting().push_gone(link));
        self.0.parts.wake();
    }

    fn closed(&self, server: ServerId) {
        self.0.parts.post(Part::Consensus, Input::Event(Event::Closed(server)));
        self.0.parts.wake();
    }
}
