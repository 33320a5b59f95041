//! Works out what the catalog must write so that it agrees with the rings' registers (rule W17). It does no IO.

use std::collections::{BTreeMap, BTreeSet};

use keel_proof::catalog::{Project, Record, project_key, removal_key};
use keel_proof::group::Membership;
use keel_proof::reconciliation::{Registered, RegisteredProject, Repair};
use keel_proof::removal::{Progress, Removal};
use keel_proof::{Committee, ProjectId, PublicKey, Version, VersionNumber, catalog};

/// The latest version of some of the catalog's records, by path. `None` is a delete.
#[derive(Default)]
pub(super) struct Records(BTreeMap<String, (VersionNumber, Option<Record>)>);

impl Records {
    pub fn insert(&mut self, path: String, version: &Version) {
        self.0.insert(path, (version.number, Record::from_metadata(&version.metadata)));
    }

    pub fn get(&self, path: &str) -> Option<&Record> {
        self.0.get(path)?.1.as_ref()
    }

    pub fn all(&self) -> impl Iterator<Item = &Record> {
        self.0.values().filter_map(|(_, record)| record.as_ref())
    }

    pub fn repair(&self, path: String, versions: Vec<Option<Record>>) -> Repair {
        Repair { replaces: self.0.get(&path).map(|(number, _)| *number).unwrap_or_default(), path, versions }
    }

    /// The repair that makes this the latest version of its record, unless it is.
    pub fn put(&self, record: Record) -> Option<Repair> {
        let path = record.key().path;
        (self.get(&path) != Some(&record)).then(|| self.repair(path, vec![Some(record)]))
    }
}

/// All that the catalog and the rings know of each project. Here `is_open` means that some ring confirms its name.
type Projects = BTreeMap<ProjectId, RegisteredProject>;

/// The removals come first, so that no name is given to one project while the catalog still has another open under it.
pub(super) fn repairs(
    catalog: &Records,
    is_provisional: bool,
    registers: &[(Committee, Vec<Registered>)],
) -> Vec<Repair> {
    let mut projects = merge(catalog, is_provisional, registers);
    let holders = award_names(catalog, &mut projects);
    let is_lost = |removal: &Removal| {
        let mut known = RegisteredProject::new(removal.project);
        if let Some(Record::Removal(listed)) = catalog.get(&removal_key(removal.project).path) {
            known.removal = listed.clone();
        }
        let before = known.clone();
        known.learn_removal(removal);
        known != before
    };
    let lost = Vec::from_iter(projects.values().filter(|project| is_lost(&project.removal)));
    let mut repairs = BTreeMap::new();
    let entries = registers.iter().flat_map(|(_, entries)| entries);
    let records = (lost.iter().map(|project| Record::Removal(project.removal.clone())))
        .chain(entries.filter_map(|entry| lost_right(catalog, entry)));
    repairs
        .extend(records.filter_map(|record| catalog.put(record)).map(|repair| (repair.path.clone(), repair)));

    // Each name, with the removed projects that its history may lack.
    let mut names: BTreeMap<&str, Vec<&Project>> = holders.keys().map(|name| (&**name, Vec::new())).collect();
    names.extend(catalog.0.values().filter_map(|(_, record)| match record {
        Some(Record::Project(listed)) => Some((&*listed.name, Vec::new())),
        _ => None,
    }));
    for (_, claim) in lost.iter().filter(|it| it.removal.is_committed()).filter_map(|it| it.claim.as_ref()) {
        names.entry(&claim.name).or_default().push(claim);
    }
    let renamed =
        names.into_iter().filter_map(|(name, removed)| rename(catalog, name, &removed, holders.get(name)));
    repairs.into_values().chain(renamed).collect()
}

fn merge(catalog: &Records, is_provisional: bool, registers: &[(Committee, Vec<Registered>)]) -> Projects {
    let mut projects = Projects::new();
    fn entry(projects: &mut Projects, id: ProjectId) -> &mut RegisteredProject {
        projects.entry(id).or_insert_with(|| RegisteredProject::new(id))
    }
    for (number, record) in catalog.0.values() {
        match record {
            Some(Record::Project(claim)) => {
                let listed = entry(&mut projects, claim.id);
                listed.learn_claim((*number, claim.clone()));
                // A catalog that has reopened takes no name back for a ring that it passed over.
                listed.is_open = !is_provisional;
            }
            Some(Record::Removal(removal)) => entry(&mut projects, removal.project).learn_removal(removal),
            _ => {}
        }
    }
    for (ring, entries) in registers {
        for entry_of_ring in entries {
            let Registered::Project(theirs) = entry_of_ring else { continue };
            let id = theirs.removal.project;
            // A ring speaks only for its own projects, though a split leaves both halves the whole register.
            if !ring.range.meets(id) {
                continue;
            }
            let merged = entry(&mut projects, id);
            if let Some(claim) = theirs.claim.clone().filter(|(_, it)| it.id == id && it.check().is_ok()) {
                merged.learn_claim(claim);
            }
            if theirs.removal.is_decision() {
                merged.learn_removal(&theirs.removal);
            }
            merged.closed_in = merged.closed_in.max(theirs.closed_in);
            merged.is_open |= theirs.is_open && !ring.is_provisional;
        }
    }
    projects
}

/// Gives each name to one project: one that is in use, or else the latest to claim it. The others are closed, and so is
/// a project that was restored under a name which nobody has kept. Their owners can restore them.
///
/// Of two in use, the one that the catalog lists keeps the name, since a stolen ring can give its claim any number.
fn award_names(catalog: &Records, projects: &mut Projects) -> BTreeMap<String, Project> {
    let mut live = Vec::from_iter(projects.values_mut().filter(|it| !it.removal.is_committed()));
    let is_listed = |claim: &Project| matches!(catalog.get(&project_key(&claim.name).path), Some(Record::Project(listed)) if listed == claim);
    live.sort_by_cached_key(|it| {
        let rank = |(number, claim): &(VersionNumber, Project)| (it.is_open && is_listed(claim), *number);
        std::cmp::Reverse((it.is_open, it.claim.as_ref().map(rank)))
    });
    let mut holders = BTreeMap::new();
    for project in live {
        let Some((_, claim)) = &project.claim else { continue };
        if project.lacks_claim() || holders.contains_key(&claim.name) {
            project.removal.progress = Progress::Closed;
        } else {
            holders.insert(claim.name.clone(), claim.clone());
        }
    }
    holders
}

/// The users whom some ring has revoked and the catalog has not. A stolen ring could name anyone, so no repair follows from
/// that: see [`crate::Operator::signed_orders`].
pub(super) fn unsigned_revocations(catalog: &Records, entries: &[&Registered]) -> BTreeSet<PublicKey> {
    let is_enrolled = |key: &PublicKey| matches!(catalog.get(&catalog::user_key(key).path), Some(Record::User(it)) if !it.revoked);
    let keys = entries.iter().filter_map(|entry| match entry {
        Registered::Revocation(key) => Some(*key),
        _ => None,
    });
    keys.filter(is_enrolled).collect()
}

/// The record that ends a membership which a ring has ended, and the catalog still has.
fn lost_right(catalog: &Records, entry: &Registered) -> Option<Record> {
    match (entry, catalog.get(&path_of(entry)?)?) {
        (Registered::LostRemoval(_), Record::Membership(listed)) => {
            Some(Record::Membership(Membership { is_member: false, ..*listed }))
        }
        _ => None,
    }
}

/// The catalog's record that an entry of a register speaks of, if it is on a user.
pub(super) fn path_of(entry: &Registered) -> Option<String> {
    match entry {
        Registered::Project(_) => None,
        Registered::Revocation(user) => Some(catalog::user_key(user).path),
        Registered::LostRemoval(it) => Some(catalog::membership_key(&it.group, &it.user).path),
    }
}

fn rename(catalog: &Records, name: &str, removed: &[&Project], holder: Option<&Project>) -> Option<Repair> {
    let (path, record) = (project_key(name).path, |claim: &Project| Some(Record::Project(claim.clone())));
    let listed = catalog.get(&path).cloned();
    let unlisted = Vec::from_iter(removed.iter().map(|claim| record(claim)).filter(|it| *it != listed));
    if unlisted.is_empty() && listed == holder.and_then(record) {
        return None;
    }
    let freed = listed.is_some().then_some(None);
    let history = unlisted.into_iter().flat_map(|claim| [claim, None]);
    Some(catalog.repair(path, freed.into_iter().chain(history).chain(holder.map(record)).collect()))
}

#[cfg(test)]
mod tests {
    use keel_proof::catalog::Restoration;
    use keel_proof::{RingId, RingPlan, SiteId};

    use super::*;

    fn zeroed<T: borsh::BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    fn project(ring: u64) -> Project {
        Project::new(RingId(ring), "reef", SiteId(0), 1, PublicKey([1; 32]), 0)
    }

    fn entry(claim: &Project, number: u64, is_open: bool) -> RegisteredProject {
        let claim_of = Some((VersionNumber(number), claim.clone()));
        RegisteredProject { claim: claim_of, is_open, ..RegisteredProject::new(claim.id) }
    }

    fn ring(ring: u64, is_provisional: bool, entry: RegisteredProject) -> (Committee, Vec<Registered>) {
        let committee = RingPlan { ring: RingId(ring), ..zeroed() }.committee(zeroed());
        (Committee { is_provisional, ..committee }, vec![Registered::Project(entry.into())])
    }

    fn listing(claim: &Project, number: u64) -> Records {
        Records([(project_key("reef").path, (VersionNumber(number), named(claim)))].into())
    }

    fn named(claim: &Project) -> Option<Record> {
        Some(Record::Project(claim.clone()))
    }

    fn closed(claim: &Project, attempt: u64) -> Option<Record> {
        Some(Record::Removal(Removal { project: claim.id, attempt, progress: Progress::Closed }))
    }

    fn written(repairs: Vec<Repair>) -> Vec<Option<Record>> {
        repairs.into_iter().flat_map(|repair| repair.versions).collect()
    }

    #[test]
    fn w17_a_name_goes_to_a_project_in_use_or_else_to_its_latest_claim() {
        let (old, new) = (project(1), project(2));
        let rings = |is_open, is_provisional| {
            [ring(1, is_provisional, entry(&old, 1, is_open)), ring(2, true, entry(&new, 3, true))]
        };
        for unused in [rings(false, false), rings(true, true)] {
            assert_eq!(
                written(repairs(&listing(&old, 1), true, &unused)),
                [closed(&old, 0), None, named(&new)]
            );
        }
        // The loser's claim goes into the name's history, where its owner finds it.
        let kept = [closed(&new, 0), None, named(&new), None, named(&old)];
        assert_eq!(written(repairs(&listing(&old, 1), true, &rings(true, false))), kept);
    }

    #[test]
    fn w17_a_catalog_that_has_reopened_takes_no_name_back() {
        let (old, new) = (project(1), project(2));
        let written =
            written(repairs(&listing(&new, 1_000_000_001), false, &[ring(1, false, entry(&old, 1, true))]));
        assert_eq!(written, [closed(&old, 0), None, named(&old), None, named(&new)]);
    }

    #[test]
    fn w17_a_stolen_ring_takes_no_name_that_the_catalog_lists_for_a_project_in_use() {
        let (theirs, thiefs) = (project(1), project(2));
        let rings = [ring(1, false, entry(&theirs, 1, true)), ring(2, false, entry(&thiefs, u64::MAX, true))];
        let kept = [closed(&thiefs, 0), None, named(&thiefs), None, named(&theirs)];
        assert_eq!(written(repairs(&listing(&theirs, 1), true, &rings)), kept);
        assert_eq!(written(repairs(&listing(&theirs, 1), false, &rings[1..])), kept);
    }

    #[test]
    fn w17_a_ring_speaks_only_for_its_own_projects() {
        let (theirs, removal) =
            (project(1), Removal { project: project(1).id, attempt: 9, progress: Progress::Closed });
        let lie = RegisteredProject { removal, ..entry(&theirs, 9, false) };
        assert_eq!(repairs(&listing(&theirs, 1), true, &[ring(2, false, lie)]), []);
    }

    #[test]
    fn w17_a_lost_restoration_is_written_again_and_is_undone_if_no_ring_has_its_name() {
        let first = project(1);
        let restored = Some(Restoration { first_name: "reef".into(), closed_in: 0 });
        let renamed = Project { name: "atoll".into(), restored, ..first.clone() };
        let reopened = |claim, number| RegisteredProject {
            removal: Removal::begin(first.id, 1),
            closed_in: Some(0),
            ..entry(claim, number, true)
        };
        let of = |entry| written(repairs(&listing(&first, 1), true, &[ring(1, false, entry)]));
        let begun = Some(Record::Removal(Removal::begin(first.id, 1)));
        assert_eq!(of(reopened(&first, 1)), [closed(&first, 1), None]);
        assert_eq!(of(reopened(&renamed, 1)), [begun, named(&renamed), None]);
    }

    #[test]
    fn w17_a_revocation_that_no_administrator_signed_is_not_written() {
        let user =
            Record::User(catalog::User { key: PublicKey([1; 32]), name: "ada".into(), revoked: false });
        let catalog = Records([(user.key().path, (VersionNumber(1), Some(user)))].into());
        let (stolen, _) = ring(2, false, entry(&project(2), 1, true));
        let register = vec![Registered::Revocation(PublicKey([1; 32]))];
        assert_eq!(unsigned_revocations(&catalog, &[&register[0]]), [PublicKey([1; 32])].into());
        assert_eq!(repairs(&catalog, true, &[(stolen, register)]), [], "a ring's word alone revoked a user");
    }
}
