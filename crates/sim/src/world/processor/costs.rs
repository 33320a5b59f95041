//! What each piece of work costs a saturated server. `journal/finite-links-and-processors.md` has the sources.

use std::time::Duration;

use keel_machine::Action;
use keel_proof::Work;

use crate::world::traffic::size_of;

const SIGNATURE_CHECK_NS: u64 = 27_000;
const SIGNING_NS: u64 = 19_000;
const HASH_NS: u64 = 150;
const HASHED_KIB_NS: u64 = 250;
const MAP_EDIT_NS: u64 = 3_000;

/// The cost of taking an input or being polled, on a part's thread. The next two are also spent on that thread.
const STEP_NS: u64 = 1_000;
const ACTION_NS: u64 = 1_000;
const ENCODED_KIB_NS: u64 = 900;

/// The cost on the network threads of each message sent or received: system calls, TCP, TLS and decoding.
const MESSAGE_NS: u64 = 5_000;
const MESSAGE_KIB_NS: u64 = 1_500;
const NETWORK_THREADS: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Processors {
    /// How many times slower the processors are than those that were measured. A small load saturates slow
    /// processors, and is cheap to simulate.
    pub slowdown: u32,
}

impl Processors {
    pub(crate) fn time_for(self, work: Work) -> Duration {
        Duration::from_nanos(nanoseconds(work)) * self.slowdown
    }

    /// How long a part's thread takes to do this work, and to carry out the actions that came of it.
    pub(super) fn on_a_part(self, work: Work, actions: &[Action]) -> Duration {
        let beyond_the_least = |action: &Action| match action {
            Action::Send(_, message) | Action::Broadcast(_, message) => {
                ENCODED_KIB_NS * size_of(message) / 1024
            }
            Action::Sign(..) => SIGNING_NS,
            _ => 0,
        };
        let acting: u64 = actions.iter().map(|action| ACTION_NS + beyond_the_least(action)).sum();
        Duration::from_nanos(STEP_NS + nanoseconds(work) + acting) * self.slowdown
    }

    /// How long the network's threads together take to do this work, and to send or receive these messages.
    pub(super) fn on_the_network(self, work: Work, messages: u64, bytes_each: u64) -> Duration {
        let moving = messages * (MESSAGE_NS + MESSAGE_KIB_NS * bytes_each / 1024);
        Duration::from_nanos(nanoseconds(work) + moving) * self.slowdown / NETWORK_THREADS
    }
}

fn nanoseconds(work: Work) -> u64 {
    let Work { signatures_checked, signatures_made, hashes, bytes_hashed, map_edits } = work;
    SIGNATURE_CHECK_NS * signatures_checked
        + SIGNING_NS * signatures_made
        + HASH_NS * hashes
        + HASHED_KIB_NS * bytes_hashed / 1024
        + MAP_EDIT_NS * map_edits
}
