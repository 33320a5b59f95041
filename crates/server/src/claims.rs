//! The job by which a ring's members complete its register (rule W17). A ring lacks the claim of each project that the
//! first rules founded, and of one whose restoration it has learnt from the catalog's log alone.

use keel_client::{Error, Recency, User};
use keel_proof::catalog::project_key;
use keel_proof::{Key, KeyRange, ProjectId};

/// Imports the catalog's record of each of these projects into the ring with this range. Returns those that have none.
pub(crate) async fn import(
    user: &User,
    range: &KeyRange,
    lacking: &[ProjectId],
) -> Result<Vec<ProjectId>, Error> {
    let mut nameless = lacking.to_vec();
    for project in user.projects(Recency::Fresh).await?.iter().filter(|it| lacking.contains(&it.id)) {
        let key = Key::new(project.id, "").max(range.start.clone());
        let claim = user.prove(project_key(&project.name), Recency::NEVER_BACKWARD).await?;
        user.import(claim, &KeyRange { start: key.clone(), end: key }).await?;
        nameless.retain(|id| *id != project.id);
    }
    Ok(nameless)
}
