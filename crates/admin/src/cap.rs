//! Setting a cap on how much a project may store.

use keel_proof::catalog::Project;
use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::{Command, Op, SetCap};

use crate::{Authority, Error, Operator, Remote};

impl Operator<Remote> {
    /// Sets or lifts the cap in every ring of the project. The first ring decides, and the others follow. The rings of a
    /// split project are then counted again, which [`keel_client::User::await_recount`] waits for.
    pub async fn set_cap(
        &self,
        authority: &dyn Authority,
        project: Project,
        bytes: Option<u64>,
    ) -> Result<(), Error> {
        let (id, expires) = (project.id, keel_net::now() + ORDER_LIFETIME);
        let command = Command::SetCap(SetCap { project, bytes, shares: Vec::new(), expires });
        for proven_order in self.proven_orders(authority, [command])? {
            self.foretell(id, &proven_order).await?;
            let decided = self.user().decide(id, Op::SetCap(Box::new(proven_order))).await?;
            decided.saved()?;
            self.user().await_decision(id, &decided).await?;
        }
        Ok(())
    }
}
