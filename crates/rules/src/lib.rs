//! The rules of files: how a batch changes a ring's state.
//!
//! Execution reads only the state, the batch and the head's time, so every member and every secondary
//! finds the same root.
#![allow(unused_variables, dead_code)]

use std::sync::Arc;

use keel_proof::map::{MissingNode, NodeSource};
use keel_proof::state::State;
use keel_proof::{
    Block, Committee, Directory, Entry, Head, Invalid, Outcome, RequestKey, Time, Verifier, View,
};

/// A head, with the state that it names.
#[derive(Clone)]
pub struct Executed {
    pub head: Head,
    pub state: State,
    /// What became of each entry of the head's batch, in order. Empty for a state read from disk.
    pub outcomes: Vec<(RequestKey, Outcome)>,
    /// Empty unless the head is a handover.
    pub successors: Vec<Committee>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The proposer's fault, or the client's.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// Our own disk's fault.
    #[error(transparent)]
    Missing(#[from] MissingNode),
}

/// The rules of one ring in one epoch. Clones are cheap.
#[derive(Clone)]
pub struct Rules {
    /// Only its founding document is read, since the rest differs between servers.
    pub directory: Arc<Directory>,
    pub committee: Arc<Committee>,
    pub verifier: Verifier,
}

/// A block that the leader is filling.
pub struct Draft;

impl Rules {
    /// The head of height 0, which is never certified.
    pub fn genesis(&self, nodes: Arc<dyn NodeSource>) -> Executed {
        todo!()
    }

    /// Checks all that can be checked without the state: signature, shape, size, range, lifetime, receipts.
    pub fn admit(&self, entry: &Entry, time: Time) -> Result<RequestKey, Invalid> {
        todo!()
    }

    /// `time` must not be before the parent's.
    pub fn draft(&self, parent: &Head, state: &State, view: View, time: Time) -> Draft {
        todo!()
    }

    /// Executes a proposed block, checking every entry and that it ends in exactly its head.
    pub fn check(&self, parent: &Head, state: &State, block: &Block) -> Result<Executed, Error> {
        todo!()
    }

    /// As [`Self::check`], without the users' signatures: for a block that is certified, or from our own log.
    pub fn replay(&self, parent: &Head, state: &State, block: &Block) -> Result<Executed, Error> {
        todo!()
    }
}

impl Draft {
    /// Admits and executes an entry. An `Invalid` one, as one that has an outcome already, changes nothing.
    pub fn push(&mut self, entry: Entry) -> Result<Outcome, Error> {
        todo!()
    }

    /// Whether nothing more may be pushed: the batch is at a limit, or its last entry ended the epoch.
    pub fn is_closed(&self) -> bool {
        todo!()
    }

    pub fn finish(self) -> Result<(Block, Executed), MissingNode> {
        todo!()
    }
}
