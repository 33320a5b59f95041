//! Giving a project an owner.

use std::time::Duration;

use keel_client::Recency;
use keel_proof::catalog::{Project, project_key};
use keel_proof::{Command, KeyRange, Op, PublicKey, SetOwner};

use crate::{Authority, Error, Operator, Remote};

/// Time for administrators on other machines to sign.
pub(crate) const ORDER_LIFETIME: Duration = Duration::from_secs(24 * 3600);

impl Operator<Remote> {
    /// Makes `owner` an owner in every ring of the project. If it is cut short, calling it again finishes the job.
    pub async fn set_owner(
        &self,
        authority: &dyn Authority,
        project: Project,
        owner: PublicKey,
    ) -> Result<(), Error> {
        let (user, rings) = (self.user(), KeyRange::of(project.id));
        // In case the project's creation was cut short.
        user.import(user.prove(project_key(&project.name), Recency::Fresh).await?, &rings).await?;
        let command =
            Command::SetOwner(SetOwner { project, owner, expires: keel_net::now() + ORDER_LIFETIME });
        for proven_order in self.proven_orders(authority, [command])? {
            user.submit_across(&rings, Op::SetOwner(Box::new(proven_order))).await?.saved()?;
        }
        Ok(())
    }
}
