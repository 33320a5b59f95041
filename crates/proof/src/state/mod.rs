//! A ring's state: files, rights and outcomes, in a Merkle map.

mod below;
mod calls;
mod catalog_guests;
mod changes;
mod chores;
mod closure;
mod confirmed;
mod contents;
mod earlier;
mod expired;
mod feed;
mod first_rules;
mod grants;
mod guests;
mod halves;
mod kept;
mod keyring;
mod keys;
mod known_rights;
mod latest;
mod leases;
mod long_values;
mod lookup;
mod moment;
mod old_recovery_keys;
mod open_records;
mod overlaps;
mod own_projects;
mod propagation;
mod publications;
mod reading;
mod register;
mod rights;
mod room;
mod schema;
mod snapshots;
mod spot_checks;
mod terms;
mod timeline;
mod upkeep;
mod uploads;

use std::sync::Arc;

use crate::catalog::{LAYOUT, Record};
use crate::device::person_acting;
use crate::map::{Cached, Link, Map, MissingNode, Node, NodeId, NodeSource, Reader, Replay};
use crate::{Found, Hash, Header, Invalid, Key, KeyRange, Outcome, ProjectId, Proof, PublicKey, Query};
use crate::{Listed, RequestKey, Right, RingId, Version};

pub use changes::Changes;
pub use chores::{Chore, ChoreKind};
pub use confirmed::{Confirmed, Loss};
pub use contents::{Bookmark, contents_of};
pub use feed::{FeedPage, FeedQuery, Position};
pub use guests::{Guest, SEARCHED_VERSIONS};
pub use leases::LeaseWalk;
pub use moment::Moment;
pub use old_recovery_keys::KeyringWalk;
pub use own_projects::OwnProjects;
pub use publications::StagedChange;
pub use schema::Note;
pub use spot_checks::SampleVersion;
pub use terms::{MOST_MARKS, Mark, Past};
pub use timeline::Timeline;
pub use upkeep::{Reached, Sweep};

/// One immutable version of the state. Clones are cheap, and may be read from any thread.
#[derive(Clone)]
pub struct State(Map, Arc<known_rights::KnownRights>);

impl State {
    pub fn empty(nodes: Arc<dyn NodeSource>) -> Self {
        Self(Map::empty(nodes), Arc::default())
    }

    /// The state with this root, whose nodes are all in `nodes`.
    pub fn stored(root: Hash, nodes: Arc<dyn NodeSource>) -> Self {
        Self(Map::stored(root, nodes), Arc::default())
    }

    pub fn root(&self) -> Hash {
        self.0.root()
    }

    pub fn map(&self) -> &Map {
        &self.0
    }

    /// Runs a query, and returns the result with its proof. No verifier accepts the proof unless the query is
    /// [`Query::within`] the range.
    pub fn prove(&self, range: &KeyRange, query: &Query) -> Result<(Found, Proof), MissingNode> {
        self.prove_without(range, query, &[])
    }

    /// As [`Self::prove`], leaving out the nodes that the verifier holds.
    pub fn prove_without(
        &self,
        range: &KeyRange,
        query: &Query,
        held: &[NodeId],
    ) -> Result<(Found, Proof), MissingNode> {
        let mut reader = self.0.prover(held);
        let found = lookup::answer(&mut reader, range, query)?;
        Ok((found, reader.into_inner().proof))
    }

    pub fn latest(&self, key: &Key) -> Result<Option<Version>, MissingNode> {
        lookup::latest(&mut self.0.reader(), key)
    }

    pub fn note<T: borsh::BorshDeserialize>(&self, note: Note) -> Result<Option<T>, MissingNode> {
        self.change().note(note)
    }

    /// In the catalog's state: the records that amend a [`crate::Directory`].
    pub fn layout(&self) -> Result<Vec<Record>, MissingNode> {
        let range = KeyRange::born_in(RingId::CATALOG);
        let (mut records, mut page) = (Vec::new(), Some(String::new()));
        while let Some(from) = page.take() {
            let prefix = Key::new(ProjectId::CATALOG, LAYOUT);
            let query = Query::List { prefix, from, delimiter: None, deleted: false, limit: u32::MAX };
            if let Found::Page { items, next } = lookup::answer(&mut self.0.reader(), &range, &query)? {
                records.extend(items.iter().filter_map(|item| match item {
                    Listed::File { version, .. } => Record::from_metadata(&version.metadata),
                    Listed::Folder { .. } => None,
                }));
                page = next;
            }
        }
        Ok(records)
    }

    pub fn outcome(&self, request: &RequestKey) -> Result<Option<Outcome>, MissingNode> {
        lookup::outcome(&mut self.0.reader(), request)
    }

    /// See [`Note::Released`].
    pub fn released_bytes(&self) -> Result<u64, MissingNode> {
        Ok(self.0.reader().get(schema::RING, &crate::encode(&Note::Released))?.unwrap_or(0))
    }

    /// The enrolled user who founded the project. `None` for the catalog, and for no such project.
    pub fn founder(&self, project: ProjectId) -> Result<Option<PublicKey>, MissingNode> {
        self.1
            .founders
            .get_or(project, || self.0.reader().get(schema::RING, &crate::encode(&Note::Founder(project))))
    }

    /// Whether the user may write to the project, or save in some of it. In the catalog, an enrolled user's devices may, to found projects.
    pub fn is_writer(&self, project: ProjectId, user: &PublicKey) -> Result<bool, MissingNode> {
        if project != ProjectId::CATALOG {
            return Ok(self.right(project, user)? >= Some(Right::Write)
                || self.guest(project, *user)?.is_some_and(|guest| guest.may_save()));
        }
        Ok(person_acting(*user, |key| self.record(key))?.is_some())
    }

    fn record(&self, key: &Key) -> Result<Option<Record>, MissingNode> {
        Ok(self.latest(key)?.and_then(|it| Record::from_metadata(&it.metadata)))
    }

    /// The user's right in the project. `None` if the user may not read or is revoked, if the right is suspended
    /// (rule W24), or if there is no such project. For the catalog, see [`Self::may_read_catalog`].
    pub fn right(&self, project: ProjectId, user: &PublicKey) -> Result<Option<Right>, MissingNode> {
        self.1
            .rights
            .get_or((project, *user), || confirmed::usable_right(&mut self.0.reader(), project, user))
    }
}

/// Verifies a proof: runs the lookup that [`State::prove_without`] ran, over only the proof's nodes and the held
/// nodes. It also returns the nodes that the lookup visited, and what the rest of the proof shows of the header's past.
pub(crate) fn verify(
    header: &Header,
    query: &Query,
    proof: &Proof,
    held: &[Arc<Node>],
) -> Result<(Found, Vec<Arc<Node>>, Past), Invalid> {
    if !query.within(&header.range) {
        return Err(Invalid::Range);
    }
    // Only a query for one version may use held nodes. If more than f liars certified a graph that is no tree, a scan
    // could visit held nodes without end.
    let held = if query.is_of_one_version() { held } else { &[] };
    let mut reader = Reader::new(Link::stored(header.root), Replay::new(proof, held));
    let found = lookup::answer(&mut reader, &header.range, query).ok();
    let replay = reader.into_inner();
    let past = Past::new(header, replay.rest())?;
    Ok((found.ok_or(Invalid::Proof)?, replay.visited, past))
}

/// The nodes that a query for one version visits under `root`, up to the first that `cache` lacks.
pub fn path_among(root: Hash, query: &Query, cache: impl Fn(&Hash) -> Option<Arc<Node>>) -> Vec<Arc<Node>> {
    let mut reader = Reader::new(Link::stored(root), Cached { cache, visited: Vec::with_capacity(12) });
    match query {
        Query::Latest(key) => _ = lookup::latest(&mut reader, key),
        Query::Version(key, number) => _ = lookup::version(&mut reader, key, *number),
        _ => {}
    }
    reader.into_inner().visited
}
