//! The projects of one ring in which a key has a right (rule Q11). Nothing proves this, since a proof would name their members.

use borsh::{BorshDeserialize, BorshSerialize};

use super::schema::{self, Part, REGISTER, section};
use super::{State, rights};
use crate::map::MissingNode;
use crate::reconciliation::RegisteredProject;
use crate::{Key, KeyRange, ProjectId, PublicKey};

/// How many projects are looked at for one answer. That is about the work of a page of files.
const PAGE_PROJECTS: usize = 1024;

/// One server's word on a run of its ring's projects.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnProjects {
    /// Each with the name that the ring last knew it by, which only the catalog can confirm.
    pub projects: Vec<(ProjectId, Option<String>)>,
    /// The first project that was not looked at, unless the ring has no more.
    pub next: Option<ProjectId>,
}

impl OwnProjects {
    /// Whether an honest server could say this, when it is asked from this key on.
    pub fn is_well_formed(&self, from: &Key) -> bool {
        self.projects.len() <= PAGE_PROJECTS && self.next.is_none_or(|next| next > from.project)
    }
}

impl State {
    /// Looks at the projects that begin in the range, at `from` or later. A project's first ring decides its rights.
    pub fn own_projects(
        &self,
        range: &KeyRange,
        from: &Key,
        user: &PublicKey,
    ) -> Result<OwnProjects, MissingNode> {
        let mut map = self.0.reader();
        let mut own = OwnProjects::default();
        let mut least = from.project.0.checked_add(u128::from(!from.path.is_empty()));
        for step in 0.. {
            let Some(id) = least else { break };
            let found = map.section_from(&section(ProjectId(id), Part::Rights))?;
            let project = found.and_then(|(name, _)| schema::project_of(&name));
            let Some(project) = project.filter(|it| range.contains(&Key::new(*it, ""))) else { break };
            if step == PAGE_PROJECTS {
                own.next = Some(project);
                break;
            }
            if rights::right(&mut map, project, user)?.is_some() {
                let registered: Option<RegisteredProject> = map.get(REGISTER, &project.0.to_be_bytes())?;
                own.projects.push((project, registered.and_then(|it| it.claim).map(|(_, claim)| claim.name)));
            }
            least = project.0.checked_add(1);
        }
        Ok(own)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::group::Membership;
    use crate::map::MemoryNodes;
    use crate::{Epoch, Right, VersionNumber};

    #[test]
    fn the_pages_have_each_project_of_the_range_that_she_or_her_group_may_read() {
        let [user, group, other] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
        let membership = Membership { group, user, is_member: true };
        changes.learn_membership(membership, VersionNumber(1), None, Epoch(0)).unwrap();
        for id in 1..=3000 {
            let holder = [user, group, other][id % 3];
            changes.set_grant(ProjectId(id as u128), &holder, Some(Right::Read)).unwrap();
        }
        let state = changes.finish().unwrap();
        let range = KeyRange { start: Key::new(ProjectId(3), "m"), end: Key::new(ProjectId(2997), "m") };
        let (mut from, mut found, mut pages) = (Some(range.start.clone()), Vec::new(), 0);
        while let Some(key) = from {
            let own = state.own_projects(&range, &key, &user).unwrap();
            assert!(own.is_well_formed(&key));
            found.extend(own.projects.iter().map(|(project, _)| project.0));
            from = own.next.map(|next| Key::new(next, ""));
            pages += 1;
        }
        assert_eq!((found, pages), (Vec::from_iter((4..=2997).filter(|id| id % 3 != 2)), 3));
    }
}
