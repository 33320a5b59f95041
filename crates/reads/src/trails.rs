//! Reading a state of which some nodes may be missing, or may just have been fetched.

use std::sync::Arc;

use keel_machine::Snapshot;
use keel_proof::Blob;
use keel_proof::map::Trail;
use keel_proof::state::State;

/// The same snapshot, read through a new trail that has these nodes on offer.
pub fn on_a_trail(snapshot: &Snapshot, offered: Vec<Blob>) -> (Snapshot, Arc<Trail>) {
    let trail = Trail::new(snapshot.state.map(), offered);
    let state = State::stored(snapshot.state.root(), trail.clone());
    (Snapshot { state, ..snapshot.clone() }, trail)
}
