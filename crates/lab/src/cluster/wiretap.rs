//! Writes every message that a server's machines receive to a file, for a test of what servers can learn.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use keel_machine::{Action, Input, Instant, Machine, Now, Payer};
use keel_proof::encode;
use keel_server::Wrap;
use keel_wire::Message;

struct Tapped {
    machine: Box<dyn Machine>,
    /// Opened for appending, so that the messages of different threads do not mix.
    log: Arc<File>,
}

/// Wraps each machine in a recorder, outside any wrapper that `inner` adds.
pub(super) fn wrap(log: File, inner: Option<Wrap>) -> Wrap {
    let log = Arc::new(log);
    Box::new(move |part, context, recovered, mut machine| {
        if let Some(inner) = &inner {
            machine = inner(part, context, recovered, machine);
        }
        Box::new(Tapped { machine, log: Arc::clone(&log) })
    })
}

impl Machine for Tapped {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        if let Input::Message(_, message) = &input {
            self.log.write_all(&encode(message)).expect("a record with gaps would prove nothing");
        }
        self.machine.handle(now, input, out);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.machine.poll(now, out);
    }

    fn has_room_for(&mut self, now: Instant, payer: Payer, message: &Message) -> bool {
        self.machine.has_room_for(now, payer, message)
    }

    fn deadline(&self) -> Option<Instant> {
        self.machine.deadline()
    }
}
