//! A project's leases, in the order of their paths. Both halves of a split keep them all, until they are dropped for their age.

use super::reading::is_full;
use super::schema::{self, Part, RING, section};
use super::{Changes, Note, long_values};
use crate::lease::{Holder, Lease, LeaseKind};
use crate::limits::PAGE_ITEMS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::{Found, Key, ProjectId, PublicKey, Ruleset, encode};

type Lookup<T> = Result<T, MissingNode>;

/// The key of the count, which is before every lease's.
const COUNT: &[u8] = &[0];
/// No lease's key is before this.
const FIRST: &[u8] = &[0, 0];

/// A walk through some of a project's leases, from the last to the first.
#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct LeaseWalk {
    first: Vec<u8>,
    past: Vec<u8>,
}

impl LeaseWalk {
    /// Those of this path that exclude one of this kind.
    pub fn against(path: &str, kind: LeaseKind) -> Self {
        let mut prefix = schema::history_prefix(path);
        if kind == LeaseKind::Shared {
            prefix.push(LeaseKind::Exclusive as u8);
        }
        let mut past = prefix.clone();
        *past.last_mut().expect("the path has an end") += 1;
        Self { first: prefix.max(FIRST.into()), past }
    }

    /// All that there can be under these rules. Before ruleset 4 a project's top has none.
    pub fn all_under(ruleset: Ruleset) -> Self {
        let first = if ruleset >= Ruleset::V4 { FIRST } else { &[1] };
        Self { first: first.into(), ..Self::below("") }
    }

    /// Those whose paths start with this.
    pub fn below(folder: &str) -> Self {
        let mut prefix = schema::history_prefix(folder);
        prefix.pop();
        Self { past: [&prefix[..], &[u8::MAX]].concat(), first: prefix.max(FIRST.into()) }
    }
}

fn lease_key(path: &str, kind: LeaseKind, author: &PublicKey, holder: Holder) -> Vec<u8> {
    [&schema::history_prefix(path)[..], &[kind as u8], &author.0, &holder.0.to_be_bytes()].concat()
}

impl Changes {
    /// `None` unless the project has a chore that drops its old leases.
    pub fn count_of_leases(&self, project: ProjectId) -> Lookup<Option<u32>> {
        self.map.get(&section(project, Part::Leases), COUNT)
    }

    pub fn lease(
        &self,
        key: &Key,
        kind: LeaseKind,
        author: &PublicKey,
        holder: Holder,
    ) -> Lookup<Option<Lease>> {
        self.map.get(&section(key.project, Part::Leases), &lease_key(&key.path, kind, author, holder))
    }

    /// The walk's next lease, with its path.
    pub fn next_lease(&self, project: ProjectId, walk: &mut LeaseWalk) -> Lookup<Option<(Key, Lease)>> {
        let next = self.map.last_entry_in_range(&section(project, Part::Leases), &walk.first, &walk.past)?;
        let Some((key, lease)) = next else { return Ok(None) };
        let path = schema::path_in_history(&key).unwrap_or_default();
        walk.past = key;
        Ok(Some((Key { project, path }, lease)))
    }

    pub fn set_lease(&mut self, key: &Key, lease: &Lease) -> Lookup<()> {
        let name = section(key.project, Part::Leases);
        if self.lease(key, lease.kind, &lease.author, lease.holder)?.is_none() {
            let count = self.count_of_leases(key.project)?.unwrap_or_default();
            self.map.insert(&name, COUNT, &(count + 1))?;
        }
        self.map.insert(&name, &lease_key(&key.path, lease.kind, &lease.author, lease.holder), lease)
    }

    pub fn remove_lease(&mut self, key: &Key, lease: &Lease) -> Lookup<()> {
        if self.lease(key, lease.kind, &lease.author, lease.holder)?.is_none() {
            return Ok(());
        }
        let name = section(key.project, Part::Leases);
        let count = self.count_of_leases(key.project)?.unwrap_or_default();
        self.map.insert(&name, COUNT, &count.saturating_sub(1))?;
        self.map.remove(&name, &lease_key(&key.path, lease.kind, &lease.author, lease.holder))
    }

    pub fn clear_leases(&mut self, project: ProjectId) -> Lookup<()> {
        self.map.remove_section(&section(project, Part::Leases))
    }
}

pub(super) fn page(map: &mut Reader<impl Fetch>, key: &Key) -> Lookup<Found> {
    let timeline = long_values::get(map, RING, &encode(&Note::Timeline))?.unwrap_or_default();
    let prefix = schema::history_prefix(&key.path);
    let mut leases = Vec::new();
    let mut cursor = map.section(&section(key.project, Part::Leases))?;
    let mut item = cursor.seek(map, prefix.as_slice().max(FIRST))?;
    while let Some(entry) = item.filter(|item| item.key().starts_with(&prefix))
        && !is_full(map, leases.len(), PAGE_ITEMS)
    {
        leases.push(entry.decode()?);
        item = cursor.next(map)?;
    }
    Ok(Found::Leases(leases, timeline))
}
