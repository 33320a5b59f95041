//! How a machine knows that the others have finished their audits, so that its servers may stop.
//!
//! No machine talks to another. Each that has users saves an empty file in a project kept for this, and
//! all of them read that project, which is no part of the history.

use std::collections::BTreeSet;
use std::time::Duration;

use anstream::eprintln;
use anyhow::Result;
use keel_client::{Pick, Recency, User};
use keel_proof::{Condition, Key};

use super::{audit, new_client, preload};
use crate::plan::Plan;
use crate::wan::at_site;

const GAP: Duration = Duration::from_millis(500);

/// For the other machines to read the last name too.
const FAREWELL: Duration = Duration::from_secs(3);

/// The machine of the first lab does it. Any other does nothing.
pub async fn create(plan: &'static Plan) -> Result<()> {
    let lab = plan.people.labs[0];
    if plan.setup.hosts.len() > 1 && lab.machine == plan.setup.me {
        let create = move || async move {
            preload::create(plan, &new_client(plan, lab.site), &plan.people.roll).await.map(drop)
        };
        at_site(plan, lab.site, create).await?;
    }
    Ok(())
}

/// Answers the roll of this round, and waits for the others' answers, for at most `patience`.
pub async fn answer(plan: &'static Plan, round: usize, patience: Duration) -> Result<()> {
    if plan.setup.hosts.len() == 1 {
        return Ok(());
    }
    eprintln!("serving until every machine has audited, for at most {} s", patience.as_secs());
    let site = audit::live_site(plan, plan.setup.hosts[plan.setup.me].site)?;
    at_site(plan, site, move || async move {
        let user = new_client(plan, site).user(plan.people.roll.owner.clone());
        match tokio::time::timeout(patience, call(plan, &user, round)).await {
            Ok(()) => tokio::time::sleep(FAREWELL).await,
            Err(_) => eprintln!("not every machine was heard from"),
        }
        Ok(())
    })
    .await
}

async fn call(plan: &Plan, user: &User, round: usize) {
    let name = |machine: usize| Key::new(plan.people.roll.id, format!("{round}/{machine}"));
    let auditors: BTreeSet<usize> = plan.people.labs.iter().map(|lab| lab.machine).collect();
    if auditors.contains(&plan.setup.me) {
        while user.save(&name(plan.setup.me), Vec::new().into(), Condition::Always).await.is_err() {
            tokio::time::sleep(GAP).await;
        }
    }
    for machine in auditors {
        let (name, any_age) = (name(machine), Recency::Within(Duration::MAX));
        while !user.stat(&name, Pick::Latest, any_age).await.is_ok_and(|found| found.is_some()) {
            tokio::time::sleep(GAP).await;
        }
    }
}
