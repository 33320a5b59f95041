//! The rights that a move or a removal affects, since a grant stays with its name (rule W28).
//!
//! A right to read a name ends before that name is given up, or it would open whatever took the name next. A right to add
//! opens nothing, and stays, so that a drop box can be emptied.

use std::collections::BTreeSet;

use keel_client::{Error as Cause, Recency};
use keel_proof::grant::Grant;
use keel_proof::{PublicKey, Refusal};

use super::Need;
use crate::error::About;
use crate::project::shared_names::{Grants, is_on};
use crate::{Error, Project, Result, SharedName};

/// What a change does to names. A folder's ends in a slash.
#[derive(Default)]
pub(super) struct Names<'a> {
    /// The files and folders that the user has named, and that will be gone.
    pub given_up: Vec<String>,
    pub arrival: Option<Arrival<'a>>,
}

/// Where a move's files go.
pub(super) struct Arrival<'a> {
    pub project: &'a Project,
    /// The new name of the file or the folder.
    pub name: String,
    /// Each file's old and new path.
    pub files: Vec<(&'a str, &'a str)>,
}

#[derive(Default)]
pub(super) struct Rights {
    /// They end.
    ended: Vec<SharedName>,
    /// Their holders get to read some of the files that move.
    gaining: Vec<SharedName>,
    /// They are to add, on a name that is given up or taken.
    staying: Vec<SharedName>,
}

impl Rights {
    /// Any age will do after a plan's own reads, which have raised the user's floor.
    pub async fn of(project: &Project, names: Names<'_>, recency: Recency) -> Result<Self> {
        let Some(first) = names.given_up.first() else { return Ok(Self::default()) };
        let grants = project.grants_on_names(first, recency).await?;
        let given_up =
            grants.iter().filter(|(_, grant)| names.given_up.iter().any(|name| is_on(grant, name)));
        let (ended, staying): (Grants, Grants) = given_up.cloned().partition(|(_, grant)| grant.lets_read());
        let mut rights = Self {
            ended: project.shared_names(ended).await?,
            gaining: Vec::new(),
            staying: project.shared_names(staying).await?,
        };
        project.require_may_end(&rights.ended).await?;
        if let Some(arrival) = names.arrival {
            let at_source = if arrival.project.id() == project.id() { grants } else { Grants::new() };
            rights.add_those_at(&arrival, &at_source, recency).await?;
        }
        Ok(rights)
    }

    async fn add_those_at(
        &mut self,
        arrival: &Arrival<'_>,
        at_source: &Grants,
        recency: Recency,
    ) -> Result<()> {
        let mut gaining = Grants::new();
        let mut staying = Grants::new();
        for (holder, grant) in arrival.project.grants_on_names(&arrival.name, recency).await? {
            let own = Vec::from_iter(at_source.iter().filter(|(who, it)| *who == holder && it.lets_read()));
            let reads = |path| own.iter().any(|(_, it)| it.covers(path));
            if !grant.lets_read() {
                if is_on(&grant, &arrival.name) {
                    staying.push((holder, grant));
                }
            } else if arrival.files.iter().any(|(from, to)| grant.covers(to) && !reads(from)) {
                gaining.push((holder, grant));
            }
        }
        self.gaining = arrival.project.shared_names(gaining).await?;
        self.staying.extend(arrival.project.shared_names(staying).await?);
        Ok(())
    }

    pub fn needs(&self) -> Vec<Need> {
        let mut needs = Vec::new();
        if !self.ended.is_empty() {
            needs.push(Need::EndOfRights(self.ended.clone()));
        }
        if !self.gaining.is_empty() {
            needs.push(Need::NewReaders(self.gaining.clone()));
        }
        if !self.staying.is_empty() {
            needs.push(Need::RightsStay(self.staying.clone()));
        }
        needs
    }

    pub fn ends_any(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Those that need consent, each as its holder and its name.
    pub fn seen(&self) -> BTreeSet<(PublicKey, &str)> {
        let all = self.ended.iter().chain(&self.gaining);
        all.map(|SharedName { who, grant: Grant { folder, .. } }| (who.key, &**folder)).collect()
    }

    /// Ends those that must end. It fails if the change now affects a right that the user was not asked about.
    pub async fn end(&self, project: &Project, names: Names<'_>) -> Result<()> {
        if self.seen().is_empty() {
            return Ok(());
        }
        let now = Box::pin(Self::of(project, names, Recency::Fresh)).await?;
        if !now.seen().is_subset(&self.seen()) {
            let words = "someone has shared one of these names meanwhile, so nothing was changed; try again";
            return Err(Error::from(Cause::Refused(Refusal::Overtaken)).saying(words));
        }
        for shared in &now.ended {
            let ended = project.end_right(shared).await.map_err(Error::without_ticket);
            ended.about(format!(
                "no file was changed, since it is not certain that this has ended: {shared}"
            ))?;
        }
        Ok(())
    }
}
