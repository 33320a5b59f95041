//! Faults of the network: whether a message between two nodes is lost, repeated or delayed.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_wire::Message;

use crate::{Node, SeededRng};

/// Random faults that apply to every link. The default delivers everything, once, on time and in order.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    pub loss_percent: u64,
    pub duplicate_percent: u64,
    /// Every message is this much later than the configured delay says.
    pub delay: Duration,
    /// Each message is up to this much later still, so messages are reordered.
    pub jitter: Duration,
    /// The share of messages that are up to three seconds late.
    pub straggler_percent: u64,
}

/// Given the sender and the receiver, says whether a message is lost.
pub type Filter = Box<dyn FnMut(Node, Node, &Message) -> bool>;

pub struct Network {
    pub faults: NetworkFaults,
    /// The pairs of sender and receiver between which every message is lost.
    pub cuts: BTreeSet<(Node, Node)>,
    pub filters: Vec<Filter>,
    rng: SeededRng,
}

impl Network {
    pub fn new(rng: SeededRng) -> Self {
        Self { faults: NetworkFaults::default(), cuts: BTreeSet::new(), filters: Vec::new(), rng }
    }

    /// The extra delay of the message, and of its duplicate. `None` means that the copy does not arrive.
    pub fn delays_of_copies(&mut self, from: Node, to: Node, message: &Message) -> [Option<Duration>; 2] {
        if self.cuts.contains(&(from, to))
            || self.filters.iter_mut().any(|loses| loses(from, to, message))
            || self.rng.percent(self.faults.loss_percent)
        {
            return [None; 2];
        }
        [Some(self.lateness()), self.rng.percent(self.faults.duplicate_percent).then(|| self.lateness())]
    }

    fn lateness(&mut self) -> Duration {
        let straggles = self.rng.percent(self.faults.straggler_percent);
        self.faults.delay
            + self.rng.up_to(if straggles { Duration::from_secs(3) } else { self.faults.jitter })
    }
}
