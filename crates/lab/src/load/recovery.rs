//! Before the audit: a ring that was left without a quorum is recovered as the runbook says.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use keel_client::Recency;
use keel_proof::RingId;

use super::new_client;
use crate::folder::RunFolder;
use crate::plan::{Plan, Project};
use crate::shell;
use crate::wan::at_site;

/// Long enough for servers that have just started to catch up and choose a leader.
const PATIENCE: Duration = Duration::from_secs(40);

/// Gives a remark for each ring that needed it.
pub(super) async fn ensure_quorums(
    plan: &'static Plan,
    folder: &RunFolder,
    site: usize,
) -> Result<Vec<String>> {
    let mut remarks = Vec::new();
    for ring in at_site(plan, site, move || without_quorum(plan, site)).await? {
        let outcome =
            recover(plan, folder, site, ring).await.unwrap_or_else(|why| format!("failed: {why:#}"));
        eprintln!("{}", remarks.push_mut(format!("ring {ring} had no quorum, and its recovery {outcome}")));
    }
    Ok(remarks)
}

/// A fresh read is answered exactly when its ring has a quorum.
async fn without_quorum(plan: &Plan, site: usize) -> Result<Vec<RingId>> {
    let client = new_client(plan, site);
    let rings: BTreeMap<RingId, &Project> = plan.people.projects.iter().map(|p| (p.ring, p)).collect();
    let ask = async |project: &Project| {
        let owner = client.user(project.owner.clone()).with_patience(PATIENCE);
        owner.right(project.id, Recency::Fresh).await.is_err().then_some(project.ring)
    };
    Ok(join_all(rings.into_values().map(ask)).await.into_iter().flatten().collect())
}

async fn recover(plan: &Plan, folder: &RunFolder, site: usize, ring: RingId) -> Result<String> {
    let words = ["keel", "admin", "recover", "--ring", &ring.to_string(), "--yes"].map(String::from);
    let profile = folder.profile("administrator");
    let output = shell::command(plan, &profile, &plan.setup.administrator(), site, &words)?.output().await?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`{}`: {}",
        words.join(" "),
        complaint.lines().next().unwrap_or_default()
    );
    Ok(format!("was run: {}", String::from_utf8_lossy(&output.stdout).trim()))
}
