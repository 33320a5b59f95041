//! Rule W25: finding the recovery keys to which earlier rules gave an owner's right. Only the keyring tells them from owners.
//!
//! No signature is checked. Whoever could append an entry was an owner, and could have removed any other.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Changes;
use super::schema::{self, Part, section};
use crate::map::MissingNode;
use crate::{Blob, Hash, ProjectId, PublicKey, Right, Signature};

type Lookup<T> = Result<T, MissingNode>;

/// The most holders that a valid keyring has.
const MOST_HOLDERS: usize = 400;

/// An entry of a keyring, as the clients of earlier releases wrote it.
#[derive(BorshDeserialize)]
struct Entry {
    _author: PublicKey,
    _parent: Parent,
    /// With a new key, the entry lists every holder.
    new_key: Option<(Hash, Blob)>,
    holders: BTreeMap<PublicKey, (Role, [u8; 80])>,
    _signature: Signature,
}

#[derive(BorshDeserialize)]
enum Parent {
    Founding { _name: String, _salt: u64 },
    Entry { _hash: Hash },
}

#[derive(BorshDeserialize, PartialEq)]
enum Role {
    Member,
    Owner,
    Recovery,
}

/// A walk back through one project's keyring, as far as its last change of key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct KeyringWalk {
    before: u64,
    /// The owners to whom a later entry has given another role.
    people: BTreeSet<PublicKey>,
}

impl KeyringWalk {
    pub fn from_the_end() -> Self {
        Self { before: u64::MAX, people: BTreeSet::new() }
    }
}

impl Changes {
    /// Reads one entry. Returns its recovery keys that have an owner's right, and the rest of the walk.
    pub fn old_recovery_keys(
        &self,
        project: ProjectId,
        mut walk: KeyringWalk,
    ) -> Lookup<(Vec<PublicKey>, Option<KeyringWalk>)> {
        let (name, mut keys) = (section(project, Part::Keyring), Vec::new());
        let last = self.map.last_entry_in_range::<Blob>(&name, &[], &walk.before.to_be_bytes())?;
        let Some((position, entry)) = last else { return Ok((keys, None)) };
        walk.before = position.try_into().map_or(0, u64::from_be_bytes);
        let Ok(entry) = borsh::from_slice::<Entry>(&entry) else { return Ok((keys, Some(walk))) };
        for (key, (role, _)) in entry.holders {
            if self.grant(project, &key)? != Some(Right::Own) || walk.people.contains(&key) {
                continue;
            }
            if role == Role::Recovery {
                keys.push(key);
            } else {
                walk.people.insert(key);
            }
        }
        let goes_on = entry.new_key.is_none() && walk.people.len() <= MOST_HOLDERS;
        Ok((keys, goes_on.then_some(walk)))
    }

    /// The first project after this one, in the state before this batch.
    pub fn project_after(&self, project: ProjectId) -> Lookup<Option<ProjectId>> {
        let Some(least) = project.0.checked_add(1) else { return Ok(None) };
        let next = self.before().0.reader().section_from(&section(ProjectId(least), Part::Rights))?;
        Ok(next.and_then(|(name, _)| schema::project_of(&name)))
    }
}
