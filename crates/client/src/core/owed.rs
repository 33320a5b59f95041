//! How many more replies a task will check from each server.
//!
//! Checking a reply may take many signatures, and nothing else in the client runs meanwhile. So a server earns that
//! work only by being asked, and whatever else it sends is dropped unchecked.

use std::collections::BTreeMap;

use keel_proof::ServerId;
use keel_wire::reply::{Declined, Reply};

use super::Output;

/// An honest server may reply to one message several times: with its vote in each view, and then with the answer. If
/// it needs more than this, the task's next retry gives it more.
const REPLIES_TO_A_MESSAGE: u32 = 8;

#[derive(Default)]
pub(super) struct Owed(BTreeMap<ServerId, u32>);

impl Owed {
    /// Allows for replies to the messages among a task's outputs.
    pub fn add(&mut self, outputs: &[Output]) {
        for output in outputs {
            if let Output::Send(to, _) = output {
                let owed = self.0.entry(*to).or_default();
                *owed = owed.saturating_add(REPLIES_TO_A_MESSAGE);
            }
        }
    }

    pub fn has(&self, from: ServerId) -> bool {
        self.0.get(&from).is_some_and(|owed| *owed > 0)
    }

    /// Counts a reply. False if it is to be dropped. A refusal with nothing to verify, is free.
    pub fn take(&mut self, from: ServerId, reply: &Reply) -> bool {
        if matches!(reply, Reply::Declined(why) if !matches!(why, Declined::NotHere(_))) {
            return true;
        }
        self.0.get_mut(&from).filter(|owed| **owed > 0).map(|owed| *owed -= 1).is_some()
    }
}
