//! Publishing a folder: many changes that are staged one by one, and then made in one block.
//!
//! - U1. Staged content is kept and counted like a saved version's, and no reader sees it.
//! - U2. Any write in the folder ends the publication. Its author lists the folder after it has begun, so that listing
//!   still holds when it is published. Conditions on the staged files alone would miss another writer's new file.
//! - U3. Publishing makes every change or none.

use std::time::Duration;

use keel_proof::bundle::is_bundle;
use keel_proof::limits::{OPEN_PUBLICATIONS, PUBLICATION_IDLE, PUBLISHED_CHANGES, PUBLISHED_RECORD_BYTES};
use keel_proof::map::MissingNode;
use keel_proof::publication::{Publication, Publish, Stage};
use keel_proof::state::{Chore, ChoreKind, StagedChange};
use keel_proof::{
    Key, Ledger, ProjectId, PublicKey, Refusal, Request, RequestId, Right, Ruleset, StackInfo, Version,
    records,
};

use crate::bundles::overlap_of;
use crate::execution::{Execution, Step, require};
use crate::guests::dropped_bytes;

/// How often a project with publications is looked at.
const CHECK_PERIOD: Duration = Duration::from_secs(60);

/// A killed command's bundle holds room that nobody can see. A slow one's is staged again, and its bytes are still there.
const BUNDLE_IDLE: Duration = Duration::from_secs(300);

impl Execution {
    /// The new publication takes the place of its author's others in that folder, which a killed command may have left.
    pub(crate) fn begin_publication(&mut self, id: RequestId, request: &Request) -> Step {
        self.authorize(request, Right::Write)?;
        require(self.rules.committee.range.has_all_below(&request.key), Refusal::SpansRings)?;
        let Request { author, key: Key { project, path: folder }, .. } = request.clone();
        let mut ledger = self.ledger(project)?;
        let open = self.state.publications(project)?;
        let is_replaced = |it: &Publication| it.author == author && it.folder == folder && !is_bundle(it.id);
        let open = Vec::from_iter(open.into_iter().filter(|it| !is_bundle(it.id)));
        let is_full = open.len() >= OPEN_PUBLICATIONS && !open.iter().any(is_replaced);
        let idlest = open.iter().min_by_key(|it| it.touched).filter(|_| is_full);
        self.end_publications(project, &mut ledger, |it| is_replaced(it) || Some(it) == idlest)?;

        let mut open = self.state.publications(project)?;
        open.push(self.new_publication(id, author, &folder));
        Ok(self.keep_publications(project, ledger, &open)?)
    }

    pub(crate) fn new_publication(&self, id: RequestId, author: PublicKey, folder: &str) -> Publication {
        Publication {
            id,
            author,
            folder: folder.into(),
            touched: self.steady_time(),
            changes: 0,
            bytes: 0,
            record_bytes: 0,
            counted_records: 0,
        }
    }

    /// Writes the project's open publications, and the ledger that counts them.
    pub(crate) fn keep_publications(
        &mut self,
        project: ProjectId,
        mut ledger: Ledger,
        open: &[Publication],
    ) -> Result<(), MissingNode> {
        self.state.set_publications(project, open)?;
        if !std::mem::replace(&mut ledger.is_publishing, true) {
            self.queue_check_of_publications(project)?;
        }
        self.ledgers.insert(project, ledger);
        Ok(())
    }

    pub(crate) fn stage(&mut self, id: RequestId, request: &Request, stage: &Stage) -> Step {
        let (key, project) = (&request.key, request.key.project);
        let (mut publication, mut open) = self.own_publication(request, stage.publication)?;
        require(!is_bundle(publication.id), Refusal::Invalid)?;
        let staged = self.next_version(id, request, None, stage.content, stage.metadata.clone())?;
        let ledger = self.count_staged(&mut publication, key, &staged)?;
        self.require_room(project, &self.ledger(project)?, &ledger)?;

        let name = key.path.get(publication.folder.len()..).ok_or(Refusal::Invalid)?;
        self.state.stage(project, &publication, name, &staged)?;
        self.ledgers.insert(project, ledger);
        open.push(publication);
        Ok(self.state.set_publications(project, &open)?)
    }

    /// Counts one more change in the publication, and returns the ledger that counts it too. Nothing is written.
    pub(crate) fn count_staged(
        &self,
        publication: &mut Publication,
        key: &Key,
        staged: &Version,
    ) -> Step<Ledger> {
        let name = key.path.strip_prefix(publication.prefix()).ok_or(Refusal::Invalid)?;
        require(!self.state.is_staged(key.project, publication, name)?, Refusal::Invalid)?;
        let records = (staged, self.state.latest(key)?, [&key.path; 3]);
        publication.record_bytes += borsh::object_length(&records).map_err(|_| Refusal::Invalid)? as u64;
        publication.bytes = publication.bytes.saturating_add(Ledger::cost(staged));
        (publication.changes, publication.touched) = (publication.changes + 1, self.steady_time());
        let fits =
            publication.changes <= PUBLISHED_CHANGES && publication.record_bytes <= PUBLISHED_RECORD_BYTES;
        require(fits, Refusal::TooMuchToPublish)?;
        let mut ledger = self.ledger(key.project)?;
        ledger.live_bytes = ledger.live_bytes.saturating_add(Ledger::cost(staged));
        let counted = records::of_staged(publication.folder.len() + name.len(), staged);
        publication.counted_records += counted;
        ledger.records.count(counted);
        Ok(ledger)
    }

    pub(crate) fn publish_staged(&mut self, id: RequestId, request: &Request, publish: &Publish) -> Step {
        let project = request.key.project;
        let (publication, others) = self.own_publication(request, publish.publication)?;
        // After a recovery, the folder may not be as its author listed it.
        require(publish.era == self.rules.committee.era, Refusal::Overtaken)?;
        require(publish.changes == publication.changes, Refusal::Outdated)?;
        self.weigh_published(publication.changes);
        let is_bundle = is_bundle(publication.id);
        let mut changes = match is_bundle {
            true => self.changes_of_bundle(request, &publication)?,
            false => self.state.staged_changes(project, &publication)?,
        };
        // That quick walk misses those of this very batch.
        if changes.len() != publication.changes as usize && self.follows(Ruleset::V4) {
            changes = self.state.bundled_changes(project, &publication)?;
        }
        require(changes.len() == publication.changes as usize, Refusal::Outdated)?;
        let dropped = changes.iter().map(|it| dropped_bytes(it.staged.content)).fold(0, u64::saturating_add);
        let (mut ledger, mut replacements) = (self.ledger(project)?, Vec::with_capacity(changes.len()));
        ledger.live_bytes = ledger.live_bytes.saturating_sub(publication.bytes);
        ledger.records.uncount(publication.counted_records);
        for StagedChange { key, latest, staged } in &mut changes {
            // Rule T6: the new number would say that the bytes were stored in this era.
            require(staged.number.era() == publish.era, Refusal::Overtaken)?;
            let overlap = if is_bundle { overlap_of(latest.as_ref(), staged) } else { None };
            staged.number = self.number_after(latest.as_ref())?;
            staged.stack = StackInfo::after(latest.as_ref(), ledger.settings.versioning);
            (staged.request, staged.time, staged.born) = (id, self.time, self.born());
            replacements.push(self.plan_replacement(&mut ledger, key, latest.as_ref(), staged, overlap)?);
        }
        // All but deletes of absent files count already.
        self.require_room(project, &self.ledger(project)?, &ledger)?;
        if is_bundle {
            self.require_room_in_link(request, dropped)?;
            self.charge_link(request, dropped)?;
        }
        // Nothing may be refused after this.
        self.state.unstage(project, &publication)?;
        self.state.set_publications(project, &others)?;
        self.apply_replacements(project, ledger, replacements)?;
        Ok(self.state.note_move(project, self.time)?)
    }

    pub(crate) fn abandon_publication(&mut self, request: &Request, id: RequestId) -> Step {
        self.authorize(request, Right::Write)?;
        let mut ledger = self.ledger(request.key.project)?;
        self.end_publications(request.key.project, &mut ledger, |it| {
            it.id == id && it.author == request.author
        })?;
        self.ledgers.insert(request.key.project, ledger);
        Ok(())
    }

    /// Ends these of the project's publications, and drops what they have staged.
    pub(crate) fn end_publications(
        &mut self,
        project: ProjectId,
        ledger: &mut Ledger,
        ends: impl Fn(&Publication) -> bool,
    ) -> Result<(), MissingNode> {
        if !ledger.is_publishing {
            return Ok(());
        }
        let (ended, open): (Vec<_>, Vec<_>) = self.state.publications(project)?.into_iter().partition(ends);
        for publication in &ended {
            // What went to the other half of a split is left to shedding.
            if self.rules.committee.range.contains(&Key::new(project, &publication.folder)) {
                self.state.unstage(project, publication)?;
                ledger.live_bytes = ledger.live_bytes.saturating_sub(publication.bytes);
                ledger.records.uncount(publication.counted_records);
                self.release(publication.bytes);
            }
        }
        if ended.is_empty() { Ok(()) } else { self.state.set_publications(project, &open) }
    }

    pub(crate) fn end_idle_publications(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let (mut ledger, now) = (self.ledger(project)?, self.steady_time());
        self.end_publications(project, &mut ledger, |it| {
            let idle = if is_bundle(it.id) { BUNDLE_IDLE } else { PUBLICATION_IDLE };
            it.touched + idle <= now
        })?;
        ledger.is_publishing = !self.state.publications(project)?.is_empty();
        self.ledgers.insert(project, ledger);
        if ledger.is_publishing { self.queue_check_of_publications(project) } else { Ok(()) }
    }

    fn queue_check_of_publications(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let due = self.steady_time() + CHECK_PERIOD;
        self.state.add_chore(&Chore { due, project, kind: ChoreKind::EndIdlePublications })
    }

    /// The author's open publication with this id, and the project's others.
    fn own_publication(&self, request: &Request, id: RequestId) -> Step<(Publication, Vec<Publication>)> {
        self.authorize(request, Right::Write)?;
        let mut open = self.state.publications(request.key.project)?;
        let publication = open.remove(open.iter().position(|it| it.id == id).ok_or(Refusal::Overtaken)?);
        require(publication.author == request.author, Refusal::Denied)?;
        let folder = Key::new(request.key.project, &publication.folder);
        require(self.rules.committee.range.has_all_below(&folder), Refusal::SpansRings)?;
        Ok((publication, open))
    }
}
