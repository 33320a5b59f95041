//! The rules of files: how a batch changes a ring's state.
//!
//! Execution reads only the state, the batch and the header's time, so every member and every secondary
//! finds the same root. An entry fails in one of two ways. One that no honest leader would propose is
//! *invalid*, and so is its batch. Any other gets an outcome, which may be a refusal, and is certified.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod admit;
mod appoint;
pub mod balance;
mod calls;
mod cap;
mod catalog;
mod draft;
mod dry_run;
mod execution;
mod files;
mod groups;
mod import;
mod join;
mod moves;
mod proven_order;
mod rekey;
mod removal;
mod renewal;
mod retention;
mod rollback;
mod settings;
mod sharing;
mod split;
mod sweep;
mod takeover;
mod uploads;
mod weight;

use std::sync::Arc;

use keel_proof::map::{MissingNode, NodeSource};
use keel_proof::state::State;
use keel_proof::{Batch, Block, Committee, Directory, Entry, Epoch, Hash, Header, Height, Invalid, KeyRange};
use keel_proof::{Certificate, EpochChange, Outcome, ProvenOrder, RequestKey, RingId, Time, Verifier, View};

pub use draft::Draft;
pub use dry_run::has_upkeep;
use execution::Execution;
pub use weight::{ENTRY_WEIGHT, weight};

/// A header, with the state that it names.
#[derive(Clone)]
pub struct Executed {
    pub header: Header,
    pub state: State,
    /// What became of each entry of the header's batch, in order. Empty for a state read from disk.
    pub outcomes: Vec<(RequestKey, Outcome)>,
    /// Empty unless the header is a handover.
    pub successors: Vec<Committee>,
    /// The administrators' order, if the handover is a split.
    pub split: Option<Box<ProvenOrder>>,
}

impl Executed {
    /// A header and its state, for which no batch was executed here.
    pub fn at(header: Header, state: State) -> Self {
        Self { header, state, outcomes: Vec::new(), successors: Vec::new(), split: None }
    }

    /// The epoch change that this header's certificate makes, if the header is a handover.
    pub fn handover(&self, certificate: &Certificate) -> Option<EpochChange> {
        (!self.successors.is_empty()).then(|| EpochChange::Handover {
            certificate: certificate.clone(),
            successors: self.successors.clone(),
            split: self.split.clone(),
        })
    }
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

impl Rules {
    /// The header of height 0, which is never certified.
    pub fn genesis(&self, nodes: Arc<dyn NodeSource>) -> Executed {
        let Committee { cluster, ring, .. } = *self.committee;
        let mut state = State::empty(nodes);
        if ring == RingId::CATALOG {
            state = catalog::found(&state, &self.directory).expect("an empty state reads no disk");
        }
        let header = Header {
            cluster,
            ring,
            range: KeyRange::born_in(ring),
            epoch: Epoch(0),
            height: Height(0),
            parent: Hash::default(),
            time: Time::default(),
            batch: Batch::default().hash(),
            root: state.root(),
            handover: None,
            updates: 0,
        };
        Executed::at(header, state)
    }

    /// Begins the block after `parent`, stamped `time` or the parent's time if that is later.
    ///
    /// # Panics
    /// Unless `parent` is an ordinary header of this epoch, or the handover that ended the last.
    pub fn draft(&self, parent: &Header, state: &State, view: View, time: Time) -> Draft {
        let execution = Execution::begin(self, parent, state, view, time.max(parent.time));
        Draft::new(execution.expect("a leader builds only on a head that can be extended"))
    }

    /// Whether this admitted entry would change anything but the outcomes, if it were all of the block after `parent`.
    pub fn has_effect(&self, parent: &Header, state: &State, entry: &Entry, time: Time) -> bool {
        let execution = Execution::begin(self, parent, state, View(0), time.max(parent.time));
        execution.is_ok_and(|execution| execution.has_effect(&entry.signed.request))
    }

    /// Executes a proposed block, checking every entry and that it ends in exactly its header.
    pub fn check(&self, parent: &Header, state: &State, block: &Block) -> Result<Executed, Error> {
        self.execute(parent, state, block, Self::admit)
    }

    /// As [`Self::check`], without the users' signatures: for a block that is certified, or from our own log.
    pub fn replay(&self, parent: &Header, state: &State, block: &Block) -> Result<Executed, Error> {
        self.execute(parent, state, block, Self::readmit)
    }

    /// The state after these certified blocks of this epoch. Most are not hashed by themselves, which spares
    /// the nodes that several change. Each header's root is vouched for by the last, which is checked.
    pub fn replay_all(&self, parent: &Header, state: &State, blocks: &[Arc<Block>]) -> Result<State, Error> {
        let (mut parent, mut changes) = (parent, state.change());
        for (index, block) in blocks.iter().enumerate() {
            let mut execution =
                Execution::resume(self, parent, changes, block.batch.view, block.header.time)?;
            self.apply_all(&mut execution, block, Self::readmit)?;
            changes = match blocks.get(index + 1) {
                Some(next) if execution.runs_into(next)? => execution.state.carry_on()?,
                _ => ending_in_header(execution, block)?.state.change(),
            };
            parent = &block.header;
        }
        Ok(changes.finish()?)
    }

    fn execute(
        &self,
        parent: &Header,
        state: &State,
        block: &Block,
        admit: Admit,
    ) -> Result<Executed, Error> {
        let mut execution = Execution::begin(self, parent, state, block.batch.view, block.header.time)?;
        self.apply_all(&mut execution, block, admit)?;
        ending_in_header(execution, block)
    }

    fn apply_all(&self, execution: &mut Execution, block: &Block, admit: Admit) -> Result<(), Error> {
        for entry in &block.batch.entries {
            execution.apply(admit(self, entry, block.header.time)?, entry)?;
        }
        Ok(execution.tidy()?)
    }
}

type Admit = fn(&Rules, &Entry, Time) -> Result<RequestKey, Invalid>;

fn ending_in_header(execution: Execution, Block { header, batch }: &Block) -> Result<Executed, Error> {
    let executed = execution.finish(batch)?;
    if executed.header != *header {
        return Err(Invalid::Malformed("a batch does not end in its head").into());
    }
    Ok(executed)
}
