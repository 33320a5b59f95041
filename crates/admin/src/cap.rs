//! Setting a cap on how much a project may store.

use keel_client::{Certified, DIVISIONS, Recency, User, divide_quota, needs_dividing_again};
use keel_proof::catalog::Project;
use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::room::Limit;
use keel_proof::{Command, Ledger, Op, Refusal, SetCap};

use crate::{Authority, Error, Operator, Remote};

impl Operator<Remote> {
    /// As [`Self::set_cap`], and again for as long as the ledgers prove out of date (rule W14). `reader` must have the
    /// right to read them.
    pub async fn impose_cap(
        &self,
        authority: &dyn Authority,
        project: Project,
        (reader, mut ledgers): (&User, Vec<Certified<Ledger>>),
        bytes: Option<u64>,
    ) -> Result<(), Error> {
        for _ in 0..DIVISIONS {
            self.set_cap(authority, project.clone(), &ledgers, bytes).await?;
            let before = std::mem::replace(&mut ledgers, reader.ledgers(project.id, Recency::Fresh).await?);
            // Whoever has changed the cap meanwhile has divided it too.
            if ledgers[0].cap.bytes != bytes || !needs_dividing_again(Limit::Cap, &before, &ledgers) {
                return Ok(());
            }
        }
        Err(keel_client::Error::Refused(Refusal::Overtaken).into())
    }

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
            self.foretell(id, &proven_order).await?;
            let decided = self.user().decide(id, Op::SetCap(Box::new(proven_order))).await?;
            decided.saved()?;
            self.user().await_decision(id, &decided).await?;
        }
        Ok(())
    }
}
