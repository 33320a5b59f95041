//! One computer: a disk, a clock, and perhaps a running process. Twins are two hosts with one identity.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_adversary::Adversary;
use keel_machine::{Instant, Now, TcpFeedback};
use keel_proof::{Ruleset, ServerId, Time};

use super::Node;
use super::process::{Process, Task};
use crate::SeededRng;
use crate::disk::SimulatedDisk;
use crate::shape::START_TIME;

pub struct Host {
    pub server: ServerId,
    pub disk: SimulatedDisk,
    pub tcp_feedback: TcpFeedback,
    pub adversary: Adversary,
    /// Twins start with equal generators, so they act alike for as long as they get the same messages.
    pub rng: SeededRng,
    pub skew_ms: i64,
    /// The level of the build that its next process runs.
    pub build: Ruleset,
    pub process: Option<Process>,
    /// Rises each time that the process stops, so that the tasks which a dead process scheduled are skipped.
    pub run: u32,
    pub started: Duration,
    /// When its last process ended.
    pub stopped: Duration,
    /// While the process is paused, the tasks that have come due. `None` if it is not paused.
    pub paused: Option<Vec<Task>>,
    pub reach: Reach,
}

/// Which nodes a host exchanges messages with.
pub enum Reach {
    All,
    /// The second twin before a split. It receives everything, and what it sends is dropped.
    Shadow,
    /// A twin after a split. It talks to these nodes, and of other servers' twins only to those on its own side.
    Only(Side, BTreeSet<Node>),
}

/// Which of two twins a host is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    First,
    Second,
}

impl Host {
    pub fn new(server: ServerId, rng: SeededRng, reach: Reach) -> Self {
        let (disk, tcp_feedback, adversary, started) = Default::default();
        Self {
            server,
            disk,
            tcp_feedback,
            adversary,
            rng,
            skew_ms: 0,
            build: Ruleset::NEWEST,
            process: None,
            run: 0,
            started,
            stopped: Duration::ZERO,
            paused: None,
            reach,
        }
    }

    pub fn clock(&self, now: Duration) -> Now {
        let time = Time((START_TIME + now).0.saturating_add_signed(self.skew_ms * 1000));
        Now { instant: Instant(now - self.started), time }
    }

    pub fn side(&self) -> Option<Side> {
        if let Reach::Only(side, _) = self.reach { Some(side) } else { None }
    }

    pub fn hears(&self, node: Node, from: Option<Side>) -> bool {
        let across = self.side().zip(from).is_some_and(|(ours, theirs)| ours != theirs);
        matches!(self.reach, Reach::Shadow) || self.speaks_to(node) && !across
    }

    pub fn speaks_to(&self, node: Node) -> bool {
        match &self.reach {
            Reach::All => true,
            Reach::Shadow => false,
            Reach::Only(_, nodes) => nodes.contains(&node),
        }
    }
}
