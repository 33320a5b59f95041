//! Rule N8, for the removals of earlier rules. Only a project's ring knows that it has had snapshots.

use std::sync::Arc;

use keel_client::{Error, Recency, User};
use keel_machine::Snapshot;
use keel_proof::catalog::project_key;
use keel_proof::reconciliation::RegisteredProject;
use keel_proof::{Epoch, EpochChain, EpochChange, Height, Op, Refusal, RingId, Ruleset};
use tokio::time::sleep;

use super::{PERIOD, Propagation};

impl Propagation {
    /// Once the ring and the catalog have the later rules, each removal keeps its own name. So this is done once.
    pub(super) async fn keep_names(self: Arc<Self>, ring: RingId) {
        while self.try_to_keep_names(ring).await.is_none() {
            sleep(PERIOD).await;
        }
    }

    async fn try_to_keep_names(&self, ring: RingId) -> Option<()> {
        let Snapshot { certificate, state, .. } = self.snapshots.lock().get(&ring)?.clone();
        self.seat(ring).filter(|_| certificate.header.ruleset >= Ruleset::V2)?;
        let raised = end_of_earlier_rules(self.catalog.lock().as_ref()?)?;
        for project in state.closed_with_snapshots(&certificate.header.range).ok()? {
            self.note(ring, keep(&self.user(), ring, &project, raised).await)?;
        }
        Some(())
    }
}

/// The height at which the catalog went on to rules that keep names. `None` if it has not, or has always had them.
fn end_of_earlier_rules(catalog: &EpochChain) -> Option<Height> {
    catalog.since(Epoch(0)).iter().find_map(|change| {
        let EpochChange::Handover { certificate, successors, .. } = change else { return None };
        (certificate.header.ruleset < Ruleset::V2 && successors.first()?.ruleset >= Ruleset::V2)
            .then_some(certificate.header.height)
    })
}

async fn keep(user: &User, ring: RingId, entry: &RegisteredProject, raised: Height) -> Result<(), Error> {
    let Some((_, project)) = &entry.claim else { return Ok(()) };
    let mut names = Vec::from_iter((!entry.is_open).then(|| project_key(&project.name)));
    if project.first_name() != project.name {
        // A later removal has left the name free only if the snapshots came afterwards.
        let first = project_key(project.first_name());
        let history = user.history(&first, None, 1, Recency::Fresh).await?.value;
        names.extend(history.iter().all(|last| last.born <= raised).then_some(first));
    }
    for name in names {
        match user.submit(&user.prepare(name, Op::KeepName(project.id, Some(ring)))?).await?.saved() {
            Ok(_) | Err(Error::Refused(Refusal::Overtaken)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
