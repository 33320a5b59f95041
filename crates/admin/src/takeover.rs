//! Giving a project an owner.

use keel_client::Recency;
use keel_proof::catalog::{Project, project_key};
use keel_proof::limits::ORDER_LIFETIME;
use keel_proof::{Command, KeyRange, Op, PublicKey, SetOwner};

use crate::{Authority, Error, Operator, Remote};

impl Operator<Remote> {
    /// Makes `owner` an owner in every ring of the project. The first ring decides, and the others follow.
    pub async fn set_owner(
        &self,
        authority: &dyn Authority,
        project: Project,
        owner: PublicKey,
    ) -> Result<(), Error> {
        let (user, rings) = (self.user(), KeyRange::of(project.id));
        // Import the project first, in case its creation was interrupted.
        user.import(user.prove(project_key(&project.name), Recency::Fresh).await?, &rings).await?;
        let command =
            Command::SetOwner(SetOwner { project, owner, expires: keel_net::now() + ORDER_LIFETIME });
        for proven_order in self.proven_orders(authority, [command])? {
            let decided = user.decide(rings.start.project, Op::SetOwner(Box::new(proven_order))).await?;
            decided.saved()?;
            user.await_decision(rings.start.project, &decided).await?;
        }
        Ok(())
    }
}
