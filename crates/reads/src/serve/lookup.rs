//! All that answering a read takes from the state and the disk. It changes nothing, so it may run on any thread.

use keel_machine::Snapshot;
use keel_machine::admission::KnownUser;
use keel_proof::content::{ChunkId, Slice};
use keel_proof::countersigned::{Countersigned, ProvenLookup};
use keel_proof::map::MissingNode;
use keel_proof::state::Mark;
use keel_proof::{
    Answer, Blob, Certificate, Directory, Epoch, Found, Freshness, ProjectId, Proof, PublicKey, Query,
    Ruleset,
};
use keel_wire::reads::{Read, Span};
use keel_wire::reply::Reply;

use super::countersigning::Unsigned;
use super::recent::name_of;

/// The proof of an answer.
pub enum Proved {
    Whole(Answer, Option<Freshness>),
    /// See [`Reply::Abridged`].
    Abridged(Option<Certificate>, Proof),
    Countersigned(Answer, Option<Freshness>, Countersigned),
}

impl Proved {
    pub fn into_reply(self, slice: Option<Slice>) -> Reply {
        match self {
            Self::Whole(answer, freshness) => Reply::Answer { answer, freshness, slice },
            Self::Abridged(certificate, proof) => Reply::Abridged { certificate, proof, slice },
            Self::Countersigned(answer, freshness, countersigned) => {
                Reply::Countersigned { answer, freshness, countersigned, slice }
            }
        }
    }
}

pub enum LookedUp {
    /// The header under which the reader has no right.
    Denied(Answer),
    /// The proof that her right is suspended.
    Unconfirmed(Answer),
    OwnProjects(Answer, keel_proof::state::OwnProjects),
    Found {
        proved: Proved,
        user: Option<KnownUser>,
        bytes: Bytes,
    },
    ForGuest {
        unsigned: Box<Unsigned>,
        user: Option<KnownUser>,
        bytes: Bytes,
    },
}

/// The content that goes with an answer.
pub enum Bytes {
    Unasked,
    EmptySpan,
    /// The chunk, and its bytes if they were found.
    Of(ChunkId, Option<Blob>),
}

/// Checks the reader's right, proves the result, and finds the content if that is one chunk. `older` is the state whose
/// header the client holds, if the answer may be proved under that.
pub fn look_up(
    directory: &Directory,
    (newest, older): (&Snapshot, Option<&Snapshot>),
    read: &Read,
    chunk: impl FnOnce(&ChunkId) -> Option<Blob>,
) -> Result<LookedUp, MissingNode> {
    let (Read { epoch, query, floor, .. }, key) = (read, read.delegation.user);
    if let Query::OwnProjects(from) = query {
        let own = newest.state.own_projects(&newest.certificate.header.range, from, &key)?;
        return Ok(LookedUp::OwnProjects(without_a_lookup(newest, *epoch, &floor.marks)?, own));
    }
    let project = query.guarded_project(&key, directory);
    if project == Some(ProjectId::CATALOG)
        && is_guest_of(newest, directory, &key)?
        && !newest.state.is_open_to_all(query)?
    {
        return look_up_for_catalog_guest(newest, read);
    }
    if let Some(project) = project
        && let Some(answer) = denial(newest, *epoch, &floor.marks, project, &key)?
    {
        // Its proof is a leaf of the project's rights.
        if newest.state.is_suspended(project, &key)? && !newest.state.is_guest(project, &key)? {
            let (_, answer) = prove(newest, *epoch, &floor.marks, &Query::IsSuspended(project, key))?;
            return Ok(LookedUp::Unconfirmed(answer));
        }
        return Ok(
            look_up_for_guest(newest, directory, project, read, chunk)?.unwrap_or(LookedUp::Denied(answer))
        );
    }
    // Anyone may ask for her own right, but its proof would show a guest those of others.
    if query.result_without_a_right(&key).is_some()
        && let Some(project) = query.project()
        && newest.state.is_guest(project, &key)?
    {
        return look_up_own_right(newest, project, read);
    }
    // An older state of the catalog may lack the copy that makes a proof fit for anyone.
    let older = older.filter(|_| project != Some(ProjectId::CATALOG));
    let (found, proved) = if may_abridge(read, newest) {
        prove_abridged(newest, older, read)?
    } else {
        let (found, answer) = prove(newest, *epoch, &floor.marks, query)?;
        (found, Proved::Whole(answer, None))
    };
    if query.result_without_a_right(&key).is_some_and(|none| found == none) {
        return Ok(LookedUp::Denied(without_a_lookup(newest, *epoch, &floor.marks)?));
    }
    let user = match query.project() {
        // Only a primary reads a project's log without a right. A flood of strangers must not hold that up.
        Some(_) if project.is_none() && matches!(query, Query::NextChange { .. }) => {
            Some(KnownUser::alone(key))
        }
        _ if directory.administrators.keys.contains(&key) => Some(KnownUser::alone(key)),
        Some(project) if is_known(newest, read)? => Some(KnownUser::in_project(&newest.state, project, key)?),
        _ => None,
    };
    let bytes = project.map_or(Bytes::Unasked, |project| bytes_of(project, &found, read.span, chunk));
    Ok(LookedUp::Found { proved, user, bytes })
}

/// `None` unless one of her grants lets her learn the result. ⚠ She is never given the proof of a lookup among files.
fn look_up_for_guest(
    snapshot: &Snapshot,
    directory: &Directory,
    project: ProjectId,
    read: &Read,
    chunk: impl FnOnce(&ChunkId) -> Option<Blob>,
) -> Result<Option<LookedUp>, MissingNode> {
    let Snapshot { state, certificate, .. } = snapshot;
    let Some(guest) = state.guest(project, read.delegation.user)? else { return Ok(None) };
    let guest = guest.among_clients_of(directory.oldest_clients());
    let query = guest.query_for(&read.query);
    let (found, proof) = state.prove(&certificate.header.range, &query)?;
    if !guest.may_learn(state, certificate.header.time, &read.query, &found)? {
        return Ok(None);
    }
    let user = KnownUser::in_project(state, project, read.delegation.user)?;
    // To bring room, she must show this proof to another ring. It has only figures.
    if matches!(read.query, Query::Account(_)) {
        let proved = Proved::Whole(complete(snapshot, read.epoch, &read.floor.marks, proof)?, None);
        return Ok(Some(LookedUp::Found { proved, user: Some(user), bytes: Bytes::Unasked }));
    }
    let unsigned = unsigned(snapshot, read, query, &found, proof)?;
    let bytes = bytes_of(project, &found, read.span, chunk);
    Ok(Some(LookedUp::ForGuest { unsigned, user: Some(user), bytes }))
}

fn look_up_own_right(snapshot: &Snapshot, project: ProjectId, read: &Read) -> Result<LookedUp, MissingNode> {
    let key = read.delegation.user;
    let (found, proof) = snapshot.state.prove(&snapshot.certificate.header.range, &read.query)?;
    if read.query.result_without_a_right(&key).is_some_and(|none| found == none) {
        return Ok(LookedUp::Denied(without_a_lookup(snapshot, read.epoch, &read.floor.marks)?));
    }
    let user = KnownUser::in_project(&snapshot.state, project, key)?;
    let unsigned = unsigned(snapshot, read, read.query.clone(), &found, proof)?;
    Ok(LookedUp::ForGuest { unsigned, user: Some(user), bytes: Bytes::Unasked })
}

/// Rule Q13. Clients of level 3 read the catalog under keys that they make up, so it has no guests while it serves those.
pub fn is_guest_of(catalog: &Snapshot, directory: &Directory, key: &PublicKey) -> Result<bool, MissingNode> {
    Ok(directory.founding.oldest_clients(catalog.certificate.header.ruleset) >= Ruleset::V4
        && !catalog.state.may_read_catalog(directory, key)?)
}

fn look_up_for_catalog_guest(catalog: &Snapshot, read: &Read) -> Result<LookedUp, MissingNode> {
    if matches!(read.query, Query::Latest(_) | Query::History { .. }) {
        let (found, proof) = catalog.state.prove(&catalog.certificate.header.range, &read.query)?;
        if catalog.state.may_catalog_guest_learn(&read.delegation.user, &read.query, &found)? {
            let unsigned = unsigned(catalog, read, read.query.clone(), &found, proof)?;
            return Ok(LookedUp::ForGuest { unsigned, user: None, bytes: Bytes::Unasked });
        }
    }
    Ok(LookedUp::Denied(without_a_lookup(catalog, read.epoch, &read.floor.marks)?))
}

fn unsigned(
    snapshot: &Snapshot,
    read: &Read,
    query: Query,
    found: &Found,
    proof: Proof,
) -> Result<Box<Unsigned>, MissingNode> {
    let header = snapshot.certificate.header.clone();
    Ok(Box::new(Unsigned {
        answer: without_a_lookup(snapshot, read.epoch, &read.floor.marks)?,
        committee: snapshot.epoch_chain.committee().clone(),
        lookup: ProvenLookup { header, query, proof },
        found: keel_proof::encode(found).into(),
    }))
}

fn bytes_of(
    project: ProjectId,
    found: &Found,
    span: Option<Span>,
    chunk: impl FnOnce(&ChunkId) -> Option<Blob>,
) -> Bytes {
    let content = if let Found::Version(Some(version)) = found { version.content } else { None };
    match (content.filter(|content| content.depth == 0), span) {
        (Some(content), Some(span)) if span.start < span.end.min(content.size) => {
            let id = ChunkId { project, hash: content.root };
            Bytes::Of(id, chunk(&id))
        }
        (Some(_), Some(_)) => Bytes::EmptySpan,
        _ => Bytes::Unasked,
    }
}

/// Proves an answer without the parts that the client holds. It uses the client's header if that gives the same answer as
/// the newest, and otherwise the newest.
fn prove_abridged(
    newest: &Snapshot,
    older: Option<&Snapshot>,
    read: &Read,
) -> Result<(Found, Proved), MissingNode> {
    let prove = |snapshot: &Snapshot| {
        let (header, state) = (&snapshot.certificate.header, &snapshot.state);
        let (found, mut proof) = state.prove_without(&header.range, &read.query, &read.held.nodes)?;
        state.prove_past(header, &read.floor.marks, &mut proof).map(|()| (found, proof))
    };
    if let Query::Latest(key) = &read.query
        && let Some(Ok((found, proof))) = older.map(prove)
        && found == Found::Version(newest.state.latest(key)?)
    {
        return Ok((found, Proved::Abridged(None, proof)));
    }
    let (found, proof) = prove(newest)?;
    let certificate = (read.held.header != Some(name_of(newest))).then(|| (*newest.certificate).clone());
    Ok((found, Proved::Abridged(certificate, proof)))
}

/// An abridged answer has no room for attestations or epoch changes, so the client must know the newest epoch.
fn may_abridge(read: &Read, newest: &Snapshot) -> bool {
    read.held.header.is_some()
        && read.nonce.is_none()
        && read.query.is_of_one_version()
        && read.epoch == newest.epoch_chain.committee().epoch
}

/// Whether a read that was not denied shows that its user is enrolled or has a right. Not every read does: anyone
/// may list the layout, and read an outcome.
fn is_known(snapshot: &Snapshot, read: &Read) -> Result<bool, MissingNode> {
    match read.query.project() {
        Some(ProjectId::CATALOG) => is_enrolled(snapshot, &read.delegation.user),
        project => Ok(project.is_some()),
    }
}

pub fn is_enrolled(catalog: &Snapshot, user: &PublicKey) -> Result<bool, MissingNode> {
    catalog.state.is_writer(ProjectId::CATALOG, user)
}

/// The answer to `user`, if she may not read the project.
fn denial(
    snapshot: &Snapshot,
    epoch: Epoch,
    marks: &[Mark],
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Answer>, MissingNode> {
    if snapshot.state.right(project, user)?.is_some() {
        return Ok(None);
    }
    without_a_lookup(snapshot, epoch, marks).map(Some)
}

/// ⚠ An answer that shows a header and its past. The proof that a key has no right would be a leaf of keys that have one.
pub fn without_a_lookup(snapshot: &Snapshot, epoch: Epoch, marks: &[Mark]) -> Result<Answer, MissingNode> {
    complete(snapshot, epoch, marks, Proof::default())
}

fn prove(
    snapshot: &Snapshot,
    epoch: Epoch,
    marks: &[Mark],
    query: &Query,
) -> Result<(Found, Answer), MissingNode> {
    let (found, proof) = snapshot.state.prove(&snapshot.certificate.header.range, query)?;
    Ok((found, complete(snapshot, epoch, marks, proof)?))
}

fn complete(
    snapshot: &Snapshot,
    epoch: Epoch,
    marks: &[Mark],
    mut proof: Proof,
) -> Result<Answer, MissingNode> {
    snapshot.state.prove_past(&snapshot.certificate.header, marks, &mut proof)?;
    let epoch_changes = snapshot.epoch_chain.page(epoch).to_vec();
    Ok(Answer { epoch_changes, certificate: (*snapshot.certificate).clone(), proof })
}
