//! Rule U5: many saves and deletes that are checked one by one, and then made in one block.

use std::cmp::Reverse;
use std::time::Duration;

use keel_proof::bundle::{Bundled, NO_FOLDER, bundle_id, is_bundle, place_in};
use keel_proof::grant::LEAST_DROPPED_BYTES;
use keel_proof::limits::OPEN_PUBLICATIONS;
use keel_proof::overlap::Overlap;
use keel_proof::provided::Names;
use keel_proof::publication::Publication;
use keel_proof::state::StagedChange;
use keel_proof::{
    Condition, Hash, Key, Ledger, Op, Outcome, ProjectId, Refusal, Request, RequestId, Right, Ruleset,
    Version,
};

use crate::execution::{Execution, Step, Stop, first_bytes, require};
use crate::files::is_live;

/// A bundle that has been idle for this long gives its room to its author's next. A killed command may have left it.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(10);

impl Execution {
    /// Stages the version that a plain write would have made. The outcome has the number that it will get.
    pub(crate) fn add_to_bundle(
        &mut self,
        request: &Request,
        bundled: &Bundled,
        mut staged: Version,
        overlap: Option<Overlap>,
    ) -> Step<Outcome> {
        let (key, project) = (&request.key, request.key.project);
        require(project != ProjectId::CATALOG, Refusal::Invalid)?;
        let folder = &self.folder_of(key, bundled)?;
        require(self.rules.committee.range.has_all_below(&Key::new(project, folder)), Refusal::SpansRings)?;
        let id = bundle_id(&request.author, bundled.nonce);
        let mut others = self.state.publications(project)?;
        let open = others.iter().position(|it| it.id == id).map(|at| others.remove(at));
        let mut ending = Vec::from_iter(open.is_none().then(|| surplus_of(&others)).flatten());
        let mut bundle = open.unwrap_or_else(|| self.new_publication(id, request.author, folder));
        let mismatch = if bundle.has_no_folder() { Refusal::SpansRings } else { Refusal::Invalid };
        require(bundle.folder == *folder, mismatch)?;
        let name = key.path.strip_prefix(bundle.prefix()).ok_or(Refusal::Invalid)?;

        staged.request = holding_shared_bytes(overlap);
        let before = self.ledger(project)?;
        let mut ledger = self.count_staged(&mut bundle, key, &staged)?;
        self.require_room_in_link(
            request,
            bundle.bytes.max(u64::from(bundle.changes) * LEAST_DROPPED_BYTES),
        )?;
        if let Err(Stop::Refused(_)) = self.require_room(project, &before, &ledger) {
            let now = self.steady_time();
            let gives_way = |it: &&Publication| {
                is_bundle(it.id) && it.author == request.author && it.touched + GIVES_WAY_AFTER <= now
            };
            ending.extend(others.iter().filter(gives_way).map(|it| it.id));
        }
        let ended = others.iter().filter(|it| ending.contains(&it.id));
        self.require_room(project, &before, &self.without(project, ledger, ended))?;

        self.end_publications(project, &mut ledger, |it| ending.contains(&it.id))?;
        others.retain(|it| !ending.contains(&it.id));
        self.state.stage(project, &bundle, name, &staged)?;
        others.push(bundle);
        self.keep_publications(project, ledger, &others)?;
        Ok(Outcome::Saved(staged.number))
    }

    /// The folder of the bundle that this change is for, or its place if it has none.
    fn folder_of(&self, key: &Key, bundled: &Bundled) -> Step<String> {
        if bundled.folder_bytes == NO_FOLDER && self.follows(Ruleset::V4) {
            return Ok(place_in(&self.rules.committee.range, key.project));
        }
        let folder = key.path.get(..bundled.folder_bytes.into()).ok_or(Refusal::Invalid)?;
        require(folder.is_empty() || folder.ends_with('/'), Refusal::Invalid)?;
        Ok(folder.into())
    }

    /// What a bundle has staged, if all that was checked then still holds. The request's own folder has been checked.
    pub(crate) fn changes_of_bundle(
        &self,
        request: &Request,
        bundle: &Publication,
    ) -> Step<Vec<StagedChange>> {
        require(bundle.has_no_folder() || request.key.path == bundle.folder, Refusal::Invalid)?;
        let keeps_a_tree = matches!(&request.op, Op::Provided(provided) if provided.names != Names::Any);
        let changes = self.state.bundled_changes(request.key.project, bundle)?;
        let is_guest = self.state.right(request.key.project, &request.author)? < Some(Right::Write);
        // The ring may have split since they were staged.
        let range = &self.rules.committee.range;
        require(changes.iter().all(|change| range.contains(&change.key)), Refusal::SpansRings)?;
        for StagedChange { key, latest, staged } in &changes {
            require(staged.number == self.number_after(latest.as_ref())?, Refusal::Overtaken)?;
            if keeps_a_tree && staged.content.is_some() {
                require(!self.would_clash(key)?, Refusal::Overtaken)?;
                if bundle.has_no_folder() {
                    self.require_cleared(request, key)?;
                }
            }
            if is_guest && self.follows(Ruleset::V4) {
                self.require_still_granted(request, key, staged)?;
            }
        }
        Ok(changes)
    }

    /// Judges a staged change by the grants that its author has now. They may have shrunk since she staged it.
    fn require_still_granted(&self, publishing: &Request, key: &Key, staged: &Version) -> Step {
        let condition = Condition::Always;
        let op = match staged.content {
            Some(content) => Op::Save { condition, content, metadata: staged.metadata.clone() },
            None => Op::Delete { condition },
        };
        // Its names have been checked.
        let op = match &publishing.op {
            Op::Provided(provided) => op.with_names(provided.names),
            _ => op,
        };
        let change = Request { key: key.clone(), op, ..publishing.clone() };
        require(self.is_granted(&change, Right::Write)?, Refusal::Denied)?;
        require(
            is_live(self.state.latest(key)?.as_ref()) || !self.adds_anothers_folder(&change)?,
            Refusal::Denied,
        )
    }

    fn without<'a>(
        &self,
        project: ProjectId,
        mut ledger: Ledger,
        ended: impl Iterator<Item = &'a Publication>,
    ) -> Ledger {
        let range = &self.rules.committee.range;
        for publication in ended.filter(|it| range.contains(&Key::new(project, &it.folder))) {
            ledger.live_bytes = ledger.live_bytes.saturating_sub(publication.bytes);
            ledger.records.uncount(publication.counted_records);
        }
        ledger
    }
}

/// The bundle that must end before one more begins: the idlest of the author who has most.
fn surplus_of(open: &[Publication]) -> Option<RequestId> {
    let bundles = || open.iter().filter(|it| is_bundle(it.id));
    if bundles().count() < OPEN_PUBLICATIONS {
        return None;
    }
    let rank =
        |one: &&Publication| (bundles().filter(|it| it.author == one.author).count(), Reverse(one.touched));
    bundles().max_by_key(rank).map(|it| it.id)
}

/// A version gets its request when it is published. Until then that field holds what it shares with the latest (rule W20).
fn holding_shared_bytes(overlap: Option<Overlap>) -> RequestId {
    let mut hash = Hash::default();
    let bytes = overlap.map_or(0, |it| it.bytes).to_le_bytes();
    hash.0.iter_mut().zip(bytes).for_each(|(place, byte)| *place = byte);
    RequestId(hash)
}

/// Undoes [`holding_shared_bytes`].
pub(crate) fn overlap_of(latest: Option<&Version>, staged: &Version) -> Option<Overlap> {
    let bytes = u64::from_le_bytes(first_bytes(staged.request.0));
    Some(Overlap { of: latest?.number, with: staged.number, bytes }).filter(|_| bytes > 0)
}
