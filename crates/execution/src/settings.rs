//! A project's settings. Its first ring decides each change, and [its other rings follow](crate::project_changes).

use keel_proof::first_rules::QuotaShares;
use keel_proof::{Ledger, Refusal, Request, Ruleset, Setting, Settings, Versioning};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn configure(
        &mut self,
        request: &Request,
        changes: &[Setting],
        shares: Option<&QuotaShares>,
    ) -> Step {
        self.authorize_decision(request)?;
        self.change_settings(request, changes, shares)
    }

    /// Stores new settings. New limits also apply to existing versions, so a sweep starts at once. Only the first rules
    /// read `shares`.
    pub(crate) fn change_settings(
        &mut self,
        request: &Request,
        changes: &[Setting],
        shares: Option<&QuotaShares>,
    ) -> Step {
        let project = request.key.project;
        let before = self.ledger(project)?;
        let mut settings = changes.iter().copied().fold(before.settings, Settings::with);
        // Versioning cannot go back to `Never`, because S3 shows no history below a version that was made without
        // versioning.
        let is_unset = |settings: Settings| settings.versioning == Versioning::Never;
        require(is_unset(before.settings) || !is_unset(settings), Refusal::Invalid)?;
        if !self.follows(Ruleset::V1) {
            settings.reserved = self.reserved_of_quota(request, before.settings, settings, shares)?;
        }
        let mut ledger = Ledger { settings, ..before };
        self.queue_sweep(project, &mut ledger, self.steady_time(), None)?;
        self.ledgers.insert(project, ledger);
        self.has_changed_project = true;
        Ok(())
    }
}
