//! Execution: how a batch of requests changes a ring's state.
//!
//! Execution reads only the state, the batch and the header's time, so every member and every secondary computes
//! the same root (rule H2).
//!
//! An entry, which is a request with its receipts, can fail in two ways. An entry that no honest leader would
//! propose is *invalid*, and makes its whole batch invalid. Any other entry gets an outcome, which is certified
//! even if it is a refusal.
//!
//! Start at [`Rules`]. `execution` runs one batch, and passes each kind of operation to its own module.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]
// A panic would repeat on every leader, and stop its server's other rings. Clippy misses the indexing of a map behind a
// reference, so a test of `xtask` looks for that.
#![cfg_attr(
    not(test),
    deny(
        clippy::indexing_slicing,
        clippy::string_slice,
        clippy::unwrap_used,
        clippy::expect_used,
        clippy::panic,
        clippy::unreachable
    )
)]

mod admit;
mod appoint;
mod attest;
mod backlog;
pub mod balance;
mod bundles;
mod calls;
mod cap;
mod catalog;
mod chores;
mod confirm_members;
mod devices;
mod draft;
mod dry_run;
mod execution;
mod files;
mod first_rules;
mod gaps;
mod grants;
mod groups;
mod guard;
mod guests;
mod import;
mod invitations;
mod join;
mod leases;
mod made_up;
mod moves;
mod overlaps;
mod pins;
mod project_changes;
mod proven_order;
mod provided;
mod publications;
mod reconcile;
mod recount;
mod recovery_keys;
mod rekey;
mod removal;
mod renewal;
mod retention;
mod rollback;
mod room;
mod settings;
mod sharing;
mod snapshots;
mod split;
mod sweep;
mod takeover;
mod terms;
mod turns;
mod upgrade;
mod uploads;
mod vouching;
mod weight;
mod write;

use std::sync::Arc;

use keel_proof::map::{MissingNode, NodeSource};
use keel_proof::state::{State, Timeline};
use keel_proof::{Batch, Block, Committee, Directory, Entry, Epoch, Hash, Header, Height, Invalid, KeyRange};
use keel_proof::{Certificate, EpochChange, Outcome, ProvenOrder, RequestKey, RingId, Time, Verifier, View};
use keel_proof::{Era, Ruleset, Term};

pub use backlog::{QUIET_SPACING, has_backlog};
pub use draft::Draft;
pub use dry_run::has_upkeep;
use execution::Execution;
pub use join::READY_FOR;
pub use terms::LONGEST_GAP;
pub use weight::{ENTRY_WEIGHT, weight, weight_of_execution};

/// A header, with the state that it names.
#[derive(Clone)]
pub struct Executed {
    pub header: Header,
    pub state: State,
    /// The outcome of each entry of the header's batch, in order. Empty for a state that was read from disk.
    pub outcomes: Vec<(RequestKey, Outcome)>,
    /// The committees that follow this header: one for a handover, two for a split, and otherwise none.
    pub successors: Vec<Committee>,
    /// The order that the handover carries (rule E6).
    pub order: Option<Box<ProvenOrder>>,
}

impl Executed {
    /// For a header whose batch was not executed here.
    pub fn at(header: Header, state: State) -> Self {
        Self { header, state, outcomes: Vec::new(), successors: Vec::new(), order: None }
    }

    /// The epoch change that this header's certificate makes, if the header is a handover.
    pub fn handover(&self, certificate: &Certificate) -> Option<EpochChange> {
        (!self.successors.is_empty()).then(|| EpochChange::Handover {
            certificate: certificate.clone(),
            successors: self.successors.clone(),
            order: self.order.clone(),
        })
    }
}

/// Why a block or an entry could not be executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The leader or the client is at fault.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// Our own disk lacks a node of the map.
    #[error(transparent)]
    Missing(#[from] MissingNode),
}

/// The rules of one ring in one epoch. Clones are cheap.
#[derive(Clone)]
pub struct Rules {
    /// Only the founding document in it is read, since the rest of a directory differs between servers.
    pub directory: Arc<Directory>,
    pub committee: Arc<Committee>,
    pub verifier: Verifier,
}

impl Rules {
    /// The header and state at height 0. That header is never certified.
    #[expect(clippy::expect_used, reason = "it reads no request and no disk")]
    pub fn genesis(&self, nodes: Arc<dyn NodeSource>) -> Executed {
        let Committee { cluster, ring, .. } = *self.committee;
        let mut state = State::empty(nodes);
        if ring == RingId::CATALOG {
            state = catalog::genesis_state(&state, &self.directory).expect("an empty state reads no disk");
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
            ruleset: Ruleset::V0,
            era: Era(0),
            term: Term(0),
            updates: 0,
            tail: Default::default(),
        };
        Executed::at(header, state)
    }

    /// Begins the leader's next block after `parent`. Its time is `time`, or the parent's if rule H5 bars that.
    ///
    /// # Panics
    /// If `parent` is neither an ordinary header of this epoch, nor the header that the epoch builds on.
    #[expect(clippy::panic, reason = "the caller chooses the parent, and no request can")]
    pub fn draft(&self, parent: &Header, state: &State, view: View, time: Time) -> Draft {
        Draft::new(
            view,
            self.begin_near(parent, state, view, time).map_err(|error| match error {
                Error::Missing(node) => node,
                Error::Invalid(why) => panic!("a leader builds only on a header that can be extended: {why}"),
            }),
        )
    }

    fn begin_near(&self, parent: &Header, state: &State, view: View, time: Time) -> Result<Execution, Error> {
        let is_barred = self.timeline_at(parent, &state.timeline()?, time).is_none();
        Execution::begin(self, parent, state, view, if is_barred { parent.time } else { time })
    }

    /// Rule H5: the timeline of the header at `time` that follows `parent`, if there may be such a header. A ring's first
    /// header follows the cluster's founding.
    fn timeline_at(&self, parent: &Header, before: &Timeline, time: Time) -> Option<Timeline> {
        let is_first = parent.height == Height(0);
        before.then(if is_first { self.directory.founding.time.min(time) } else { parent.time }, time)
    }

    /// Whether this admitted entry would change anything but the outcomes, if it were the only entry of the block
    /// after `parent`.
    pub fn has_effect(&self, parent: &Header, state: &State, entry: &Entry, time: Time) -> bool {
        let execution = self.begin_near(parent, state, View(0), time);
        execution.is_ok_and(|execution| execution.has_effect(&entry.signed.request))
    }

    /// Executes a proposed block. It checks every entry, and that the result is exactly the block's header (rule
    /// H2).
    pub fn check(&self, parent: &Header, state: &State, block: &Block) -> Result<Executed, Error> {
        self.execute(parent, state, block, Self::admit)
    }

    /// Like [`Self::check`], but skips the signatures. Use it for a block that a quorum has voted for, or that
    /// comes from our own log.
    pub fn replay(&self, parent: &Header, state: &State, block: &Block) -> Result<Executed, Error> {
        self.execute(parent, state, block, Self::readmit)
    }

    /// Returns the state after these certified blocks of this epoch.
    ///
    /// Where it can, this runs several blocks before it hashes the map, so a node that they all change is hashed
    /// once. The roots in between are not checked, but the last root always is.
    pub fn replay_all(&self, parent: &Header, state: &State, blocks: &[Arc<Block>]) -> Result<State, Error> {
        let (mut parent, mut changes) = (parent, state.change());
        for (index, block) in blocks.iter().enumerate() {
            let mut execution =
                Execution::resume(self, parent, changes, block.batch.view, block.header.time)?;
            self.apply_all(&mut execution, block, Self::readmit)?;
            changes = match blocks.get(index + 1) {
                Some(next) if execution.can_defer_hashing_into(next)? => execution.state.carry_on()?,
                _ => finish_and_compare(execution, block)?.state.change(),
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
        finish_and_compare(execution, block)
    }

    fn apply_all(&self, execution: &mut Execution, block: &Block, admit: Admit) -> Result<(), Error> {
        if self.committee.ruleset > self.verifier.level() {
            return Err(Invalid::Ruleset(self.committee.ruleset).into());
        }
        for entry in &block.batch.entries {
            execution.apply(admit(self, entry, block.header.time)?, entry)?;
        }
        Ok(execution.run_upkeep()?)
    }
}

/// [`Rules::admit`] or [`Rules::readmit`].
type Admit = fn(&Rules, &Entry, Time) -> Result<RequestKey, Invalid>;

/// Finishes a block's execution, and checks that the result is the block's own header.
fn finish_and_compare(execution: Execution, Block { header, batch }: &Block) -> Result<Executed, Error> {
    let executed = execution.finish(batch)?;
    if executed.header != *header {
        return Err(Invalid::Malformed("a batch does not end in its header").into());
    }
    Ok(executed)
}
