//! A project's settings, and how changes of settings and rights are ordered across a project's rings.
//!
//! The project's first ring, whose range holds the empty path, decides each change. An owner then copies the result
//! to the other rings of a split project. A copy names the revision that its target ring had before the owner read
//! the first ring, so a delayed copy never replaces a newer one.

use keel_proof::map::MissingNode;
use keel_proof::{Key, Ledger, ProjectId, Refusal, Request, Right, Setting, Settings, Versioning};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn configure(&mut self, request: &Request, changes: &[Setting]) -> Step {
        self.authorize_decision(request)?;
        let project = request.key.project;
        let settings = changes.iter().copied().fold(self.ledger(project)?.settings, Settings::with);
        self.set_settings(project, settings)
    }

    pub(crate) fn copy_settings(&mut self, request: &Request, revision: u64, settings: Settings) -> Step {
        self.authorize_copy(request, revision)?;
        self.set_settings(request.key.project, settings)
    }

    /// Checks that the author is an owner, and that this is the project's first ring.
    pub(crate) fn authorize_decision(&self, request: &Request) -> Step {
        self.authorize(request, Right::Own)?;
        require(self.rules.committee.range.contains(&Key::new(request.key.project, "")), Refusal::Invalid)
    }

    /// Checks that the author is an owner, and that nothing has changed here since this revision.
    pub(crate) fn authorize_copy(&self, request: &Request, revision: u64) -> Step {
        self.authorize(request, Right::Own)?;
        require(self.ledger(request.key.project)?.revision == revision, Refusal::Outdated)
    }

    pub(crate) fn advance_revision(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let ledger = self.ledger(project)?;
        self.ledgers.insert(project, Ledger { revision: ledger.revision + 1, ..ledger });
        Ok(())
    }

    /// Stores new settings. New limits also apply to existing versions, so a sweep starts at once.
    fn set_settings(&mut self, project: ProjectId, settings: Settings) -> Step {
        let before = self.ledger(project)?;
        // Versioning cannot go back to `Never`, because S3 shows no history below a version that was made without
        // versioning.
        let is_unset = |settings: Settings| settings.versioning == Versioning::Never;
        require(is_unset(before.settings) || !is_unset(settings), Refusal::Invalid)?;
        let mut ledger = Ledger { settings, ..before };
        self.queue_sweep(project, &mut ledger, self.steady_time(), None)?;
        self.ledgers.insert(project, ledger);
        Ok(self.advance_revision(project)?)
    }
}
