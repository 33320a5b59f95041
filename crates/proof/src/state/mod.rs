//! A ring's state: what lives where in its Merkle map.

use std::sync::Arc;

use crate::map::{MissingNode, NodeSource};
use crate::{Found, Hash, KeyRange, Outcome, ProjectId, Proof, PublicKey, Query, RequestKey, Right};

/// One immutable version of the state. Clones are cheap, and may be read from any thread.
#[derive(Clone)]
pub struct State;

#[allow(unused_variables)]
impl State {
    pub fn empty(nodes: Arc<dyn NodeSource>) -> Self {
        todo!()
    }

    /// The state with this root, whose nodes are all in `nodes`.
    pub fn stored(root: Hash, nodes: Arc<dyn NodeSource>) -> Self {
        todo!()
    }

    pub fn root(&self) -> Hash {
        todo!()
    }

    pub fn prove(&self, range: &KeyRange, query: &Query) -> Result<(Found, Proof), MissingNode> {
        todo!()
    }

    pub fn outcome(&self, request: &RequestKey) -> Result<Option<Outcome>, MissingNode> {
        todo!()
    }

    /// `None` for a stranger, a revoked user, or no such project. Anyone may read the catalog.
    pub fn right(&self, project: ProjectId, user: &PublicKey) -> Result<Option<Right>, MissingNode> {
        todo!()
    }
}
