//! How a machine knows what the others have done, such as finishing their audits, so that its servers may stop.
//!
//! No machine talks to another. Each saves notes in a project kept for this, and all of them read that
//! project, which is no part of the history.

use std::collections::BTreeSet;
use std::time::Duration;

use anstream::eprintln;
use anyhow::Result;
use bytes::Bytes;
use keel_client::{Pick, Recency, User, WHOLE};
use keel_proof::{Condition, Key, ProjectId};

use super::{audit, new_client, preload};
use crate::plan::Plan;
use crate::wan::at_site;

const GAP: Duration = Duration::from_millis(500);

/// For the other machines to read the last name too.
pub const FINAL_WAIT: Duration = Duration::from_secs(3);

/// Named numbers. Posting and reading go on until they succeed.
pub struct Notes {
    user: User,
    project: ProjectId,
}

impl Notes {
    pub fn at(plan: &Plan, site: usize) -> Self {
        let notes_project = &plan.population.notes_project;
        Self { user: new_client(plan, site).user(notes_project.owner.clone()), project: notes_project.id }
    }

    pub async fn post(&self, name: &str, number: u64) {
        let (key, bytes) = (Key::new(self.project, name), Bytes::from(number.to_le_bytes().to_vec()));
        while self.user.save(&key, bytes.clone(), Condition::Always).await.and_then(|it| it.saved()).is_err()
        {
            tokio::time::sleep(GAP).await;
        }
    }

    pub async fn read(&self, name: &str) -> u64 {
        let (key, any_age) = (Key::new(self.project, name), Recency::Within(Duration::MAX));
        loop {
            let note = self.user.read(&key, Pick::Latest, WHOLE, any_age).await;
            match note.ok().and_then(|note| note.value.bytes[..].try_into().ok()) {
                Some(number) => return u64::from_le_bytes(number),
                None => tokio::time::sleep(GAP).await,
            }
        }
    }
}

/// The machine of the first lab does it. Any other does nothing.
pub async fn create(plan: &'static Plan) -> Result<()> {
    let lab = plan.population.labs[0];
    if lab.machine == plan.setup.me {
        let create = move || async move {
            preload::create(plan, &new_client(plan, lab.site), &plan.population.notes_project).await.map(drop)
        };
        at_site(plan, lab.site, create).await?;
    }
    Ok(())
}

/// Answers the roll of this round, and waits for the others' answers, for at most `patience`.
pub async fn wait_for_audits(plan: &'static Plan, round: usize, patience: Duration) -> Result<()> {
    if plan.setup.hosts.len() == 1 {
        return Ok(());
    }
    eprintln!("serving until every machine has audited, for at most {} s", patience.as_secs());
    let site = audit::live_site(plan, plan.setup.hosts[plan.setup.me].site)?;
    at_site(plan, site, move || async move {
        match tokio::time::timeout(patience, post_and_wait(plan, &Notes::at(plan, site), round)).await {
            Ok(()) => tokio::time::sleep(FINAL_WAIT).await,
            Err(_) => eprintln!("not every machine was heard from"),
        }
        Ok(())
    })
    .await
}

async fn post_and_wait(plan: &Plan, notes: &Notes, round: usize) {
    let name = |machine: usize| format!("{round}/{machine}");
    let auditors: BTreeSet<usize> = plan.population.labs.iter().map(|lab| lab.machine).collect();
    if auditors.contains(&plan.setup.me) {
        notes.post(&name(plan.setup.me), 0).await;
    }
    for machine in auditors {
        notes.read(&name(machine)).await;
    }
}
