//! Before the audit: rings that were left without a quorum are recovered, as `keel admin recover` does it.
//!
//! The lab plays an operator who knows what went wrong. It names as lost the primaries whose fault was
//! never undone, and any others that do not answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use keel_admin::{Operator, Recovery};
use keel_client::Recency;
use keel_proof::{RingId, Role, ServerId, SiteId};

use super::new_client;
use crate::plan::{Plan, Project};
use crate::wan::at_site;

/// Long enough for servers that have just started to catch up and choose a leader.
const PATIENCE: Duration = Duration::from_secs(30);

/// For the members that a recovery brings in to copy their rings.
const COPY_PATIENCE: Duration = Duration::from_secs(120);

/// Gives remarks on what had to be done. Of several machines, one acts and the others wait.
pub(super) async fn ensure_quorums(plan: &'static Plan, site: usize) -> Result<Vec<String>> {
    let operator = plan.people.labs.iter().find(|lab| plan.survives(lab.site)).map(|lab| lab.machine);
    at_site(plan, site, move || async move {
        let mut remarks = Vec::new();
        if !without_quorum(plan, site, PATIENCE).await.is_empty() {
            if operator == Some(plan.setup.me) {
                remarks = recover(plan, site).await;
                remarks.iter().for_each(|remark| eprintln!("{remark}"));
            }
            let still = without_quorum(plan, site, COPY_PATIENCE).await;
            remarks.extend(still.iter().map(|ring| format!("ring {ring} still had no quorum for the audit")));
        }
        Ok(remarks)
    })
    .await
}

/// A fresh read is answered exactly when its ring has a quorum.
async fn without_quorum(plan: &Plan, site: usize, patience: Duration) -> Vec<RingId> {
    let client = new_client(plan, site);
    let rings: BTreeMap<RingId, &Project> = plan.people.projects.iter().map(|p| (p.ring, p)).collect();
    let ask = async |project: &Project| {
        let owner = client.user(project.owner.clone()).with_patience(patience);
        owner.right(project.id, Recency::Fresh).await.is_err().then_some(project.ring)
    };
    join_all(rings.into_values().map(ask)).await.into_iter().flatten().collect()
}

async fn recover(plan: &Plan, site: usize) -> Vec<String> {
    let operator = Operator::new(Arc::clone(&plan.directory), SiteId(site as u16));
    let survey = operator.survey().await;
    let is_lost = |id: ServerId| {
        let mut lasting = plan.faults.iter().filter(|fault| fault.until.is_none() && !fault.changes_disk());
        !survey.voting.contains_key(&id) || lasting.any(|fault| fault.takes(id))
    };
    let lost = plan.servers.iter().filter(|seat| seat.role == Role::Primary && is_lost(seat.id));
    let (lost, names): (Vec<ServerId>, Vec<&str>) = lost.map(|seat| (seat.id, seat.name.as_str())).unzip();

    let administrators = vec![plan.setup.administrator()];
    let carry_out = async |recovery: Result<Recovery, keel_admin::Error>| {
        let recovery = recovery?;
        operator.recover(&administrators, &recovery).await.map(|_| recovery.next.ring.to_string())
    };
    let (mut recovered, mut remarks) = (Vec::new(), Vec::new());
    for outcome in join_all(operator.plan_recovery(&survey, &lost).into_iter().map(carry_out)).await {
        match outcome {
            Ok(ring) => recovered.push(ring),
            Err(error) => remarks.push(format!("a recovery failed: {error}")),
        }
    }
    let (names, recovered) = (names.join(", "), recovered.join(", "));
    remarks.insert(
        0,
        format!("a quorum was missing: with [{names}] named as lost, recovered rings [{recovered}]"),
    );
    remarks
}
