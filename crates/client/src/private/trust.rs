//! What a client remembers of projects: which one each name means, which snapshot each address means, and each private
//! one's keyring as far as it has been verified.
//!
//! Several commands and gateways may share a profile. So every change is a merge, and no merge goes backward.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Document, ProjectId, RequestId, Time};

use super::PrivacyError;
use super::keyring::Keyring;

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Trust {
    /// The names of private projects, which only `accept` and `forget` change.
    names: BTreeMap<String, Pin>,
    /// Every name that the user has used. Creating a project changes these too.
    bound: BTreeMap<String, Pin>,
    keyrings: BTreeMap<ProjectId, Known>,
    /// When the user last said that each of these projects was removed.
    forgotten: BTreeMap<ProjectId, Time>,
    /// The request that took each `PROJECT@SNAPSHOT` which the user has taken or read (rule N9). It must stay the last field.
    #[borsh(deserialize_with = "unless_absent")]
    snapshots: Arc<BTreeMap<String, RequestId>>,
}

/// Reads the field that format 3 lacks.
fn unless_absent<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(T::default()) } else { borsh::from_slice(&rest) }
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Pin {
    /// `None` after `keel project forget`.
    project: Option<ProjectId>,
    /// Counts the changes of this pin, so that a merge keeps the latest.
    revision: u64,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Known {
    pub keyring: Arc<Keyring>,
    /// When the user last accepted this keyring, usually by checking a fingerprint.
    pub accepted: Option<Time>,
}

impl Document for Trust {
    const KIND: &'static str = "trust";
    const FORMAT: u32 = 4;
    const OLDEST_FORMAT: u32 = 3;
}

impl Trust {
    pub fn pinned(&self, name: &str) -> Option<ProjectId> {
        self.names.get(name)?.project
    }

    pub fn pinned_projects(&self) -> Vec<ProjectId> {
        self.names.values().filter_map(|pin| pin.project).collect()
    }

    pub fn has_names(&self) -> bool {
        !self.names.is_empty()
    }

    /// Refuses any project but the one that the name is pinned to.
    pub fn check_name(&self, name: &str, project: ProjectId) -> Result<(), PrivacyError> {
        if self.pinned(name).is_some_and(|pinned| pinned != project) {
            return Err(PrivacyError::NameChanged(name.into()));
        }
        Ok(())
    }

    pub fn pin(&mut self, name: &str, project: Option<ProjectId>) {
        set(&mut self.names, name, project);
    }

    pub fn bound(&self, name: &str) -> Option<ProjectId> {
        self.bound.get(name)?.project
    }

    pub fn bind(&mut self, name: &str, project: Option<ProjectId>) {
        set(&mut self.bound, name, project);
    }

    pub fn snapshots(&self) -> &Arc<BTreeMap<String, RequestId>> {
        &self.snapshots
    }

    /// An address keeps its first snapshot.
    pub fn pin_snapshot(&mut self, address: &str, request: RequestId) {
        if !self.snapshots.contains_key(address) {
            Arc::make_mut(&mut self.snapshots).insert(address.into(), request);
        }
    }

    /// Frees the name, and records its project as removed.
    pub fn forget(&mut self, name: &str, now: Time) {
        let project = self.pinned(name);
        self.pin(name, None);
        // A mistyped name may have been pinned to a project that is in use under its own name.
        let is_in_use = self.names.values().any(|pin| pin.project == project);
        self.forgotten.extend(project.filter(|_| !is_in_use).map(|project| (project, now)));
    }

    /// Whether the user has run `keel project forget` on this project, and has not accepted it since.
    pub fn is_forgotten(&self, project: ProjectId) -> bool {
        self.forgotten.get(&project).copied() > self.keyring(project).and_then(|known| known.accepted)
    }

    pub fn keyring(&self, project: ProjectId) -> Option<&Known> {
        self.keyrings.get(&project)
    }

    /// Keeps the longer keyring. If the two have forked, it keeps ours, unless the user accepted the other more
    /// recently.
    pub fn learn(&mut self, project: ProjectId, other: Known) {
        let ours = self.keyrings.entry(project).or_insert_with(|| other.clone());
        let is_better = other.keyring.extends(&ours.keyring) || other.accepted > ours.accepted;
        if is_better && !ours.keyring.extends(&other.keyring) {
            ours.keyring = other.keyring;
        }
        ours.accepted = ours.accepted.max(other.accepted);
    }

    /// Keeps the later of each item. In a tie, ours stays.
    pub fn merge(&mut self, other: &Self) {
        for (pins, others) in [(&mut self.names, &other.names), (&mut self.bound, &other.bound)] {
            for (name, pin) in others {
                if pins.get(name).is_none_or(|ours| ours.revision < pin.revision) {
                    pins.insert(name.clone(), *pin);
                }
            }
        }
        for (project, known) in &other.keyrings {
            self.learn(*project, known.clone());
        }
        other.snapshots.iter().for_each(|(address, request)| self.pin_snapshot(address, *request));
        for (project, time) in &other.forgotten {
            let ours = self.forgotten.entry(*project).or_default();
            *ours = (*ours).max(*time);
        }
    }
}

fn set(pins: &mut BTreeMap<String, Pin>, name: &str, project: Option<ProjectId>) {
    let revision = pins.get(name).map_or(0, |pin| pin.revision + 1);
    pins.insert(name.into(), Pin { project, revision });
}
