//! The rights that have lately been looked up, and the founders of their projects.
//!
//! Every read and every save needs its user's right, which takes more of the map than the file does. Rights seldom change,
//! so a state shares this memory with the states that follow it, until one of them writes a section that rights depend on.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Mutex;

use super::schema::{KEYS, MEMBERSHIPS, Note, Part, RING, WATERMARKS, project_of, section};
use crate::map::MissingNode;
use crate::{ProjectId, PublicKey, Right, encode};

/// A full memo starts again. This many fill a table of about 500 kB.
const MOST_ENTRIES: usize = 7000;

#[derive(Default)]
pub(super) struct KnownRights {
    pub rights: Memo<(ProjectId, PublicKey), Right>,
    pub founders: Memo<ProjectId, PublicKey>,
}

/// It keeps only what was found, so strangers cannot fill it.
pub(super) struct Memo<K, V>(Mutex<HashMap<K, V>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V: Copy + PartialEq> Memo<K, V> {
    /// It never waits for another thread, which may have lost its core.
    pub fn get_or(
        &self,
        key: K,
        look_up: impl FnOnce() -> Result<Option<V>, MissingNode>,
    ) -> Result<Option<V>, MissingNode> {
        if let Some(known) = self.0.try_lock().ok().and_then(|known| known.get(&key).copied()) {
            debug_assert!(!look_up().is_ok_and(|found| found != Some(known)), "`depend_on` lacks a section");
            return Ok(Some(known));
        }
        let found = look_up()?;
        if let Some(found) = found
            && let Ok(mut known) = self.0.try_lock()
        {
            if known.len() >= MOST_ENTRIES {
                known.clear();
            }
            known.insert(key, found);
        }
        Ok(found)
    }
}

/// Whether a write may change a right or a founder. With no `key`, it may be to any of the section's keys.
pub(super) fn depend_on(name: &[u8], key: Option<&[u8]>) -> bool {
    match name {
        KEYS | MEMBERSHIPS | WATERMARKS => true,
        RING => key.is_none_or(|key| key.first() == encode(&Note::Founder(ProjectId::CATALOG)).first()),
        _ => project_of(name).is_some_and(|project| name == section(project, Part::Rights)),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::group::Membership;
    use crate::map::MemoryNodes;
    use crate::removal::Closure;
    use crate::state::{Changes, State};
    use crate::{Epoch, VersionNumber};

    const PROJECT: ProjectId = ProjectId(9);
    const USER: PublicKey = PublicKey([1; 32]);
    const GROUP: PublicKey = PublicKey([2; 32]);

    type Change = fn(&mut Changes) -> Result<(), MissingNode>;

    fn set_member(changes: &mut Changes, version: u64, is_member: bool) -> Result<(), MissingNode> {
        let membership = Membership { group: GROUP, user: USER, is_member };
        changes.learn_membership(membership, VersionNumber(version), None, Epoch(0))
    }

    fn known() -> State {
        let mut changes = State::empty(Arc::new(MemoryNodes::default())).change();
        set_member(&mut changes, 1, true).unwrap();
        changes.set_grant(PROJECT, &GROUP, Some(Right::Read)).unwrap();
        changes.set_note(Note::Founder(PROJECT), &USER).unwrap();
        let state = changes.finish().unwrap();
        assert_eq!(
            (state.right(PROJECT, &USER), state.founder(PROJECT)),
            (Ok(Some(Right::Read)), Ok(Some(USER)))
        );
        state
    }

    #[test]
    fn a_known_right_ends_at_once_however_it_is_taken_and_stays_in_the_earlier_state() {
        let ways: [Change; 6] = [
            |changes| changes.set_grant(PROJECT, &GROUP, None),
            |changes| changes.revoke(&USER),
            |changes| set_member(changes, 2, false),
            |changes| changes.end_memberships_before(Epoch(1)),
            |changes| changes.set_closure(PROJECT, Closure { attempt: 1, owners: Some(1) }),
            |changes| changes.map.remove_section(&section(PROJECT, Part::Rights)),
        ];
        for take_away in ways {
            let before = known();
            let mut changes = before.change();
            take_away(&mut changes).unwrap();
            assert_eq!(changes.right(PROJECT, &USER), Ok(None));
            assert_eq!(changes.finish().unwrap().right(PROJECT, &USER), Ok(None));
            assert_eq!(before.right(PROJECT, &USER), Ok(Some(Right::Read)));
        }
    }

    #[test]
    fn of_the_rings_notes_only_a_founder_ends_what_is_known() {
        for (note, is_kept) in [(Note::Released, true), (Note::Founder(PROJECT), false)] {
            let before = known();
            let mut changes = before.change();
            changes.set_note(note, &GROUP).unwrap();
            assert_eq!(Arc::ptr_eq(&changes.finish().unwrap().1, &before.1), is_kept);
        }
    }
}
