//! Setting a cap on how much a project may store.

use keel_client::{Certified, divide_quota};
use keel_proof::catalog::Project;
use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::{Command, Ledger, Op, SetCap};

use crate::{Authority, Error, Operator, Remote};

impl Operator<Remote> {
    /// Sets or lifts the cap in every ring of the project. The cap is divided among the rings according to
    /// `ledgers`, which has one ledger for each ring. The first ring decides, and the others follow. If the first
    /// splits meanwhile, this fails, and must be called again.
    pub async fn set_cap(
        &self,
        authority: &dyn Authority,
        project: Project,
        ledgers: &[Certified<Ledger>],
        bytes: Option<u64>,
    ) -> Result<(), Error> {
        let held = Vec::from_iter(ledgers.iter().map(|ledger| ledger.bytes()));
        let ranges = ledgers.iter().map(|ledger| ledger.certificate.header.range.clone());
        let shares = ranges.zip(divide_quota(bytes.unwrap_or(0), &held)).collect();
        let (id, expires) = (project.id, keel_net::now() + ORDER_LIFETIME);
        for proven_order in
            self.proven_orders(authority, [Command::SetCap(SetCap { project, bytes, shares, expires })])?
        {
            let decided = self.user().decide(id, Op::SetCap(Box::new(proven_order))).await?;
            decided.saved()?;
            self.user().await_decision(id, &decided).await?;
        }
        Ok(())
    }
}
