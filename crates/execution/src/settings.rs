//! A project's settings. Its first ring decides each change, and [its other rings follow](crate::project_changes).

use keel_proof::propagation::QuotaShares;
use keel_proof::room::Limit;
use keel_proof::{Ledger, Refusal, Request, Setting, Settings, Versioning};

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

    /// Stores new settings. New limits also apply to existing versions, so a sweep starts at once.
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
        if let Some(shares) = shares {
            require(settings.quota == Some(shares.quota), Refusal::Outdated)?;
            settings.reserved = self.take_division(request, Limit::Quota, shares)?;
        } else if let Some(quota) = settings.quota.filter(|_| settings.quota != before.settings.quota) {
            // Its author took the project for unsplit. If it has split since, no ring may have the whole quota.
            let whole = QuotaShares { quota, shares: vec![(String::new(), quota)] };
            settings.reserved = self.take_division(request, Limit::Quota, &whole)?;
        } else if settings.quota.is_none() {
            settings.reserved = 0;
        }
        let mut ledger = Ledger { settings, ..before };
        self.queue_sweep(project, &mut ledger, self.steady_time(), None)?;
        self.ledgers.insert(project, ledger);
        self.has_changed_project = true;
        Ok(())
    }
}
