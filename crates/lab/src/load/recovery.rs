//! Before the audit, recovers the rings that were left without a quorum, as `keel admin recover` does.
//!
//! The lab acts as an operator who knows what went wrong. It names as lost the primaries whose fault was never
//! undone, and any others that do not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use anstream::eprintln;
use anyhow::Result;
use futures_util::future::join_all;
use keel_admin::Operator;
use keel_client::Recency;
use keel_proof::{RingId, Role, ServerId};
use tokio::time::timeout;

use super::new_client;
use crate::formats::workload::FaultKind;
use crate::plan::{Plan, Project};
use crate::wan::at_site;

/// Long enough for servers that have just started to catch up and choose a leader.
const PATIENCE: Duration = Duration::from_secs(30);

/// How long the new members of a recovered ring may take for their state transfer.
const COPY_PATIENCE: Duration = Duration::from_secs(120);

/// Recovers the rings that need it, and returns remarks on what was done. Of several machines, one acts and the
/// others wait.
pub(super) async fn ensure_quorums(plan: &'static Plan, site: usize) -> Result<Vec<String>> {
    let operator = plan.population.labs.iter().find(|lab| plan.survives(lab.site)).map(|lab| lab.machine);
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

/// The rings that have no quorum. A fresh read is answered exactly when its ring has one.
async fn without_quorum(plan: &Plan, site: usize, patience: Duration) -> Vec<RingId> {
    let client = new_client(plan, site);
    let rings: BTreeMap<RingId, &Project> = plan.population.projects.iter().map(|p| (p.ring, p)).collect();
    let ask = async |project: &Project| {
        let owner = client.user(project.owner.clone()).with_patience(patience);
        owner.right(project.id, Recency::Fresh).await.is_err().then_some(project.ring)
    };
    join_all(rings.into_values().map(ask)).await.into_iter().flatten().collect()
}

async fn recover(plan: &Plan, site: usize) -> Vec<String> {
    let operator = Operator::remote(new_client(plan, site).user(plan.setup.administrator()));
    let survey = operator.survey().await;
    let is_lost = |id: ServerId| {
        let harms_servers = |kind: FaultKind| !kind.ends_at_restart() && kind != FaultKind::Degrade;
        let mut lasting =
            plan.faults.iter().filter(|fault| fault.until.is_none() && harms_servers(fault.kind));
        !survey.voting.contains_key(&id) || lasting.any(|fault| fault.takes(id))
    };
    let lost = plan.servers.iter().filter(|server| server.role == Role::Primary && is_lost(server.id));
    let (lost, names): (Vec<ServerId>, Vec<&str>) =
        lost.map(|server| (server.id, server.name.as_str())).unzip();

    let (mut plans, mut failures) = (Vec::new(), Vec::new());
    for planned in operator.plan_recovery(&survey, &lost).await.into_values() {
        planned.map_or_else(|error| failures.push(error), |plan| plans.push(plan));
    }
    let (administrators, mut recovered) = (vec![plan.setup.administrator()], Vec::new());
    // A ring that is still in state transfer at the timeout shows up as a ring without a quorum, or as a failed
    // audit.
    let outcomes = timeout(COPY_PATIENCE, operator.recover(&administrators, &plans, |_| {})).await;
    for outcome in outcomes.unwrap_or(Ok(Vec::new())).unwrap_or_else(|error| vec![Err(error)]) {
        outcome.map_or_else(|error| failures.push(error), |done| recovered.push(done.ring.to_string()));
    }
    let mut remarks: Vec<_> = failures.iter().map(|error| format!("a recovery failed: {error}")).collect();
    let (names, recovered) = (names.join(", "), recovered.join(", "));
    remarks.insert(
        0,
        format!("a quorum was missing: with [{names}] named as lost, recovered rings [{recovered}]"),
    );
    remarks
}
