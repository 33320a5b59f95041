//! Giving a project an owner.

use keel_client::Recency;
use keel_proof::catalog::{Project, project_key};
use keel_proof::limits::{CLOCK_TOLERANCE, ORDER_LIFETIME};
use keel_proof::{Command, KeyRange, Op, Outcome, ProjectId, ProvenOrder, PublicKey, Refusal, SetOwner};

use crate::{Authority, Error, Operator, Remote, Transport};

/// How many orders one run has signed, if other takeovers keep overtaking them.
const ATTEMPTS: usize = 4;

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
        let holder = user.client().look_up_project(&project.name, Recency::Fresh).await?;
        if holder.is_some_and(|holder| holder.id == project.id) {
            user.import(user.prove(project_key(&project.name), Recency::Fresh).await?, &rings).await?;
        }
        // A ring refuses an order that was planned before its last takeover. That may be an interrupted run's, which was
        // still on its way.
        for _ in 0..ATTEMPTS {
            let expires = keel_net::now() + ORDER_LIFETIME;
            let command = Command::SetOwner(SetOwner {
                project: project.clone(),
                owner,
                expires,
                submitter: user.key(),
            });
            for proven_order in self.proven_orders(authority, [command])? {
                self.foretell(project.id, &proven_order).await?;
                let decided = user.decide(project.id, Op::SetOwner(Box::new(proven_order))).await?;
                if decided.value != Outcome::Refused(Refusal::Outdated) {
                    decided.saved()?;
                    return Ok(user.await_decision(project.id, &decided).await?);
                }
            }
            // The ring's stamp on that takeover may be ahead of our clock.
            self.transport.pause(CLOCK_TOLERANCE).await;
        }
        Err(Error::Outdated)
    }

    /// Shows an order to the project's rings, so that they follow it even if the administrators change meanwhile (rule W4).
    pub(crate) async fn foretell(&self, project: ProjectId, proven_order: &ProvenOrder) -> Result<(), Error> {
        let op = Op::Foretell(Box::new(proven_order.clone()));
        let (user, rings) = (self.user(), KeyRange::of(project));
        let mut told = user.submit_across(&rings, op.clone()).await;
        if told.as_ref().is_ok_and(|outcome| outcome.value == Outcome::Refused(Refusal::Outdated)) {
            // The first ring may have yet to hear of the administrators who signed. It must do so before it obeys them.
            user.appoint(&KeyRange::of(ProjectId::CATALOG)).await?;
            user.appoint(&KeyRange { start: rings.start.clone(), end: rings.start.clone() }).await?;
            told = user.submit_across(&rings, op).await;
        }
        // A ring that is down must not waste the signatures. It follows the order unless the administrators change first.
        if let Ok(outcome) = told {
            outcome.saved()?;
        }
        Ok(())
    }
}
