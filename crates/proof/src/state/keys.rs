//! What a ring knows of a key: that it is revoked, or whose device it is or was (rule W27).
//!
//! All that is one entry, so a key that is no device costs one lookup, and has the proof that it always had.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Changes;
use super::reading::Entries;
use super::schema::{KEYS, MEMBERS_SINCE, WATERMARKS};
use crate::device::Device;
use crate::map::MissingNode;
use crate::{Epoch, ProjectId, PublicKey};

type Lookup<T> = Result<T, MissingNode>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum KnownKey {
    /// Its value is empty. If it is a person's first key, none of her devices has a right.
    Revoked,
    Device(KnownDevice),
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct KnownDevice {
    person: PublicKey,
    /// The catalog's epoch that last showed it to the ring. `None` once it has ended, which is for good.
    shown_in: Option<Epoch>,
    /// The site with which it ends (rule W30).
    site: Option<PublicKey>,
}

impl KnownKey {
    fn site(self) -> Option<PublicKey> {
        if let Self::Device(device) = self { device.site } else { None }
    }
}

impl BorshSerialize for KnownKey {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Revoked => Ok(()),
            Self::Device(device) => device.serialize(writer),
        }
    }
}

impl BorshDeserialize for KnownKey {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut value = Vec::new();
        reader.read_to_end(&mut value)?;
        if value.is_empty() { Ok(Self::Revoked) } else { crate::extension::value(&value).map(Self::Device) }
    }
}

/// The key whose rights in the project this one may use, if it may use any.
pub(super) fn acts_as(
    map: &mut impl Entries,
    project: ProjectId,
    key: &PublicKey,
) -> Lookup<Option<PublicKey>> {
    let (person, shown_in, site) = match map.entry(KEYS, &key.0)? {
        None => return Ok(Some(*key)),
        Some(KnownKey::Device(KnownDevice { person, shown_in: Some(epoch), site })) => (person, epoch, site),
        Some(_) => return Ok(None),
    };
    // Rule W11: she could neither see nor end a device that a recovery of the catalog has lost.
    let is_lost = map.entry(WATERMARKS, MEMBERS_SINCE)? > Some(shown_in);
    if is_lost || map.entry(KEYS, &person.0)? == Some(KnownKey::Revoked) {
        return Ok(None);
    }
    // A site's key is a first key, so it has an entry only once it is revoked or has ended.
    if let Some(site) = site
        && map.entry::<KnownKey>(KEYS, &site.0)?.is_some()
    {
        return Ok(None);
    }
    Ok(Some(project.knows_as(person, *key)))
}

/// Whether nobody can use a grant to this key. In a plain project, a first key that has ended still names its person.
pub(super) fn is_shut_out(map: &mut impl Entries, project: ProjectId, key: &PublicKey) -> Lookup<bool> {
    if project.is_private() {
        Ok(acts_as(map, project, key)?.is_none())
    } else {
        Ok(map.entry(KEYS, &key.0)? == Some(KnownKey::Revoked))
    }
}

pub(super) fn person_of(map: &mut impl Entries, key: &PublicKey) -> Lookup<PublicKey> {
    match map.entry(KEYS, &key.0)? {
        Some(KnownKey::Device(device)) => Ok(device.person),
        _ => Ok(*key),
    }
}

impl ProjectId {
    /// The key that this project's rights name: a person's in a plain project, and her device's own in a private one.
    pub fn knows_as(self, person: PublicKey, device: PublicKey) -> PublicKey {
        if self.is_private() { device } else { person }
    }
}

impl Changes {
    fn known_key(&self, key: &PublicKey) -> Lookup<Option<KnownKey>> {
        self.map.get(KEYS, &key.0)
    }

    /// Whether nobody can use a grant to this key.
    pub fn is_shut_out(&self, project: ProjectId, key: &PublicKey) -> Lookup<bool> {
        is_shut_out(&mut &self.map, project, key)
    }

    /// Whether the key has been revoked, or has ended.
    pub fn is_revoked(&self, key: &PublicKey) -> Lookup<bool> {
        Ok(acts_as(&mut &self.map, ProjectId::CATALOG, key)?.is_none())
    }

    /// Whose device this key is or was. Any other key is its own person.
    pub fn person_of(&self, key: &PublicKey) -> Lookup<PublicKey> {
        person_of(&mut &self.map, key)
    }

    pub fn revoke(&mut self, key: &PublicKey) -> Lookup<()> {
        match self.person_of(key)? {
            person if person == *key => self.map.insert(KEYS, &key.0, &KnownKey::Revoked),
            person => self.end_device(person, key),
        }
    }

    pub fn end_device(&mut self, person: PublicKey, key: &PublicKey) -> Lookup<()> {
        if self.known_key(key)? == Some(KnownKey::Revoked) {
            return Ok(());
        }
        self.map.insert(KEYS, &key.0, &KnownKey::Device(KnownDevice { person, shown_in: None, site: None }))
    }

    /// Takes in a device whose signatures have been checked. ⚠ A new one counts only if its inviter acts for its person,
    /// or has her lab's charter.
    pub fn learn_device(&mut self, device: &Device, shown_in: Epoch) -> Lookup<()> {
        let person = device.person();
        let known = self.known_key(&device.key())?;
        let counts = match known {
            None if device.sign_in().is_some() => true,
            None => acts_as(&mut &self.map, ProjectId::CATALOG, &device.invitation.inviter)? == Some(person),
            Some(KnownKey::Device(known)) => known.person == person && known.shown_in.is_some(),
            Some(KnownKey::Revoked) => false,
        };
        if !counts {
            // A private project may have given the key a right of its own, which must not outlast its person's.
            return if known.is_none() { self.end_device(person, &device.key()) } else { Ok(()) };
        }
        let site = match known {
            Some(known) => known.site(),
            None => device.site(self.known_key(&device.invitation.inviter)?.and_then(KnownKey::site)),
        };
        let known = KnownDevice { person, shown_in: Some(shown_in), site };
        self.map.insert(KEYS, &device.key().0, &KnownKey::Device(known))
    }
}
