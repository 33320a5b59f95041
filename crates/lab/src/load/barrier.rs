//! Lets the machines of a run wait for each other, so that none stops its servers while another still audits.
//!
//! The machines never talk directly. Each saves notes in a project kept for this purpose, and all of them read
//! that project. It is not part of the history.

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

/// How long a machine keeps its servers up after it has read the last note, so that the others can read it too.
pub const FINAL_WAIT: Duration = Duration::from_secs(3);

/// The notes, each a name with a number. Posting and reading retry until they succeed.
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
        while self
            .user
            .save(&key, bytes.clone(), Condition::Always)
            .await
            .and_then(|outcome| outcome.saved())
            .is_err()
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

/// Creates the project for the notes, if this machine runs the first lab.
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

/// Posts that this machine has finished this round of the audit, and waits at most `patience` for the other
/// machines.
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
