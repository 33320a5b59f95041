//! The one refusal that a ring's members end by themselves.
//!
//! A ring cannot check a recovery of the catalog by administrators whom it knows to be retired. It refuses whatever carries that
//! epoch change until f+1 of its members have vouched for the catalog's committee (rules W7 and O5), which takes them seconds.

use keel_proof::{EpochChange, Op, Outcome, Refusal, Request};
use tokio::time::{Instant, sleep};

use super::propagation::PAUSE;
use super::{UPDATE_PATIENCE, User};
use crate::{Certified, Error};

impl User {
    /// Whether the request was refused, and carries a recovery that its ring cannot check.
    pub(super) fn awaits_vouchers(&self, request: &Request, outcome: &Certified<Outcome>) -> bool {
        if outcome.value != Outcome::Refused(Refusal::Invalid) {
            return false;
        }
        self.client.driver().cluster_view(|cluster_view| {
            let ring = cluster_view.committee(outcome.certificate.header.ring);
            catalogs_epoch_changes(&request.op).iter().any(|change| match change {
                EpochChange::Recovery(order) => {
                    cluster_view.verifier().proven_order(ring.cluster, ring.appointment, order).is_err()
                }
                EpochChange::Handover { .. } => false,
            })
        })
    }

    /// Asks again for as long as the user waits for an update. The pauses double, since such requests are rationed.
    pub(super) async fn outwait_vouchers(&self, refused: &Request) -> Result<Certified<Outcome>, Error> {
        let until = Instant::now() + self.patience.unwrap_or(UPDATE_PATIENCE);
        let mut pause = PAUSE;
        loop {
            sleep(pause.min(until.saturating_duration_since(Instant::now()))).await;
            let outcome =
                self.submit_as_it_is(&self.prepare(refused.key.clone(), refused.op.clone())?).await?;
            if !self.awaits_vouchers(refused, &outcome) || until <= Instant::now() {
                return Ok(outcome);
            }
            pause *= 2;
        }
    }
}

fn catalogs_epoch_changes(op: &Op) -> &[EpochChange] {
    match op {
        Op::FollowCatalog(epoch_changes) => epoch_changes,
        Op::Import(fact) => &fact.answer.epoch_changes,
        Op::ImportNews { answer, .. } => &answer.epoch_changes,
        _ => &[],
    }
}
