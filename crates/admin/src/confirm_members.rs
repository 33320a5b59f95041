//! Rule W24: finding the projects that wait for their members to be confirmed, and confirming the plain ones in bulk.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::Recency;
use keel_proof::catalog::Project;
use keel_proof::{Command, Committee, Op, RingId, Ruleset};

use crate::{Authority, Error, Operator, Remote, RingSurvey, Survey, Transport};

const PROJECTS_AT_ONCE: usize = 128;

/// The rings that serve again after a recovery that may have left their projects unconfirmed, however long ago.
fn reopened(survey: &Survey) -> impl Iterator<Item = &Committee> {
    let has_lost = |ring: &&RingSurvey| {
        ring.epoch_chain.committees().iter().any(|it| it.is_provisional && it.ruleset >= Ruleset::V3)
    };
    // A child ring's chain may begin at its split.
    let families =
        BTreeSet::from_iter(survey.rings.values().filter(has_lost).map(|it| it.committee().ring.founded()));
    let committees = survey.rings.values().map(|ring| -> &Committee { ring.committee() });
    committees.filter(move |it| {
        families.contains(&it.ring.founded())
            && it.ring != RingId::CATALOG
            && it.era.0 > 0
            && !it.is_provisional
    })
}

impl<T: Transport> Operator<T> {
    /// Confirms the members of each plain project that lies whole in a ring, as the survey's era has them.
    pub async fn confirm_plain_projects(
        &self,
        authority: &dyn Authority,
        survey: &Survey,
    ) -> Result<(), Error> {
        let rings = Vec::from_iter(reopened(survey));
        let commands = rings.iter().map(|it| Command::ConfirmPlainProjects { ring: it.ring, era: it.era });
        let mut all = Ok(());
        for (ring, order) in rings.iter().zip(self.proven_orders(authority, commands)?) {
            let op = Op::ConfirmPlainProjects(order.into());
            all = all.and(self.transport.submit_to(ring.range.start.clone(), op).await.map(drop));
        }
        Ok(all?)
    }
}

impl Operator<Remote> {
    /// The projects that a ring with a quorum shows to be unconfirmed, sorted by name.
    pub async fn unconfirmed_projects(&self, survey: &Survey) -> Result<Vec<Project>, Error> {
        let rings = Vec::from_iter(reopened(survey).filter(|it| survey.rings[&it.ring].has_quorum()));
        if rings.is_empty() {
            return Ok(Vec::new());
        }
        // The operator may have seen what the recovery dropped.
        let user = &self.user().past_losses();
        let projects = user.projects(Recency::Fresh).await?;
        let mut reads = Vec::new();
        for project in &projects {
            for ring in rings.iter().filter(|ring| ring.range.meets(project.id)) {
                let key = ring.range.first_key(project.id);
                reads.push(async move {
                    user.is_confirmed_at(&key, Recency::Fresh).await.map(|shown| (project, shown.value))
                });
            }
        }
        let shown: Vec<(&Project, bool)> =
            stream::iter(reads).buffered(PROJECTS_AT_ONCE).try_collect().await?;
        let unconfirmed = shown.into_iter().filter(|(_, is_confirmed)| !is_confirmed);
        Ok(BTreeMap::from_iter(unconfirmed.map(|(it, _)| (&it.name, it.clone()))).into_values().collect())
    }
}

/// Says which projects wait, and who can end that.
pub fn next_step(unconfirmed: &[Project]) -> String {
    const NAMED: usize = 10;
    let mut names = Vec::from_iter(unconfirmed.iter().take(NAMED).map(|it| it.name.as_str())).join(", ");
    if unconfirmed.len() > NAMED {
        names += &format!(" and {} more", unconfirmed.len() - NAMED);
    }
    format!(
        "since a recovery that may have lost changes to their members, only their owners can use these projects: {names}. \
         An owner of each must run `keel project confirm PROJECT`. `keel admin confirm` does it for all that are neither \
         private nor split"
    )
}
