//! Who holds a private project's key. The keyring is a log, in which each entry is signed by someone whom the
//! earlier entries made an owner.
//!
//! The first entry is signed by the founder, whose key is hashed into the project's id. So the log proves itself,
//! and needs no trust in a certificate. The ring lets anyone with an owner's right append, so an invalid entry is
//! skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::catalog::Project;
use keel_proof::{Blob, ClusterId, Hash, ProjectId, PublicKey, SecretKey, Signature, Verifier, encode};

use super::PrivacyError;
use super::cipher::{Keys, Kind, ProjectKey};
use super::wrap::WrappedKey;

/// The most holders. A new key, wrapped for this many, fits in one entry.
pub(super) const MOST_HOLDERS: usize = 400;

/// What a holder of the key may do to the keyring. The right to write files is separate, and the ring enforces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    Member,
    Owner,
    /// A key that is kept in a file, for use when other keys are lost. It signs entries as an owner does, but a ring takes
    /// none from it.
    Recovery,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    pub role: Role,
    /// The owner who first gave this user the key.
    pub added_by: PublicKey,
    wrapped: WrappedKey,
}

/// Names a project and one entry of its keyring. People pass it to each other outside Keel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    pub project: ProjectId,
    entry: Hash,
}

/// The valid entries of a log so far, and what they add up to. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Keyring {
    cluster: ClusterId,
    project: ProjectId,
    /// The hash of each valid entry.
    entries: Vec<Hash>,
    /// Each valid entry, with its position in the log. A ring's recovery may lose any number of its last updates, and
    /// these can then be appended again.
    log: Vec<(u64, Blob)>,
    founder: Option<PublicKey>,
    holders: BTreeMap<PublicKey, Holder>,
    generations: Vec<Generation>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Generation {
    commitment: Hash,
    /// The previous generation's secret, encrypted under this one. Empty in the first.
    previous: Blob,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    author: PublicKey,
    parent: Parent,
    /// With a new key, `holders` lists every holder, and otherwise only the additions and changes. So nobody can be
    /// removed without a change of key.
    new_key: Option<Generation>,
    holders: BTreeMap<PublicKey, (Role, WrappedKey)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Parent {
    /// The first entry. With the author's key, these fields hash to the project's id.
    Founding {
        name: String,
        salt: u64,
    },
    Entry(Hash),
}

impl Keyring {
    pub fn empty(cluster: ClusterId, project: ProjectId) -> Self {
        let (entries, log, holders, generations) = Default::default();
        Self { cluster, project, entries, log, founder: None, holders, generations }
    }

    pub fn project(&self) -> ProjectId {
        self.project
    }

    pub fn founder(&self) -> Option<PublicKey> {
        self.founder
    }

    pub fn holders(&self) -> &BTreeMap<PublicKey, Holder> {
        &self.holders
    }

    /// `None` while the keyring is empty.
    pub fn fingerprint(&self) -> Option<Fingerprint> {
        Some(Fingerprint { project: self.project, entry: *self.entries.last()? })
    }

    pub fn includes(&self, fingerprint: &Fingerprint) -> bool {
        self.entries.contains(&fingerprint.entry)
    }

    /// Whether it has all of `other`'s entries.
    pub fn extends(&self, other: &Self) -> bool {
        self.entries.starts_with(&other.entries)
    }

    /// How many keys the project has had.
    pub fn generations(&self) -> u32 {
        self.generations.len() as u32
    }

    /// Whether this keyring has replaced the key that is `other`'s current key.
    pub fn has_newer_key_than(&self, other: &Self) -> bool {
        self.generations.len() > other.generations.len() && self.generations.starts_with(&other.generations)
    }

    /// Whether it has every change of key that `other` has.
    pub fn has_each_key_of(&self, other: &Self) -> bool {
        self.generations.starts_with(&other.generations)
    }

    /// The entries that would make `shorter` this keyring, with their positions. `None` if the two have forked.
    pub fn entries_missing_from(&self, shorter: &Self) -> Option<impl Iterator<Item = &(u64, Blob)>> {
        let missing = self.extends(shorter).then(|| self.entries.len() - shorter.entries.len())?;
        Some(self.log.iter().skip(self.log.len().checked_sub(missing)?))
    }

    /// Where to resume reading the log: at the last valid entry, so that the reader can check that it is still
    /// there.
    pub fn position(&self) -> u64 {
        self.log.last().map_or(0, |(position, _)| *position)
    }

    /// The position after the last valid entry.
    pub fn end(&self) -> u64 {
        self.log.last().map_or(0, |(position, _)| position + 1)
    }

    /// Whether `found`, the log's entry at [`Self::position`], is still this keyring's last entry.
    pub fn ends_with(&self, found: Option<&Blob>) -> bool {
        self.log.last().is_none_or(|(_, last)| found == Some(last))
    }

    /// Applies the log's entry at this position, and returns whether it is valid. An invalid entry changes nothing.
    pub fn apply(&mut self, verifier: &Verifier, position: u64, bytes: &[u8]) -> bool {
        let Ok((entry, signature)) = borsh::from_slice::<(Entry, Signature)>(bytes) else { return false };
        let hash = self.hash(position, &entry);
        if !self.is_by_an_owner(&entry) || verifier.signature(&entry.author, &hash, &signature).is_err() {
            return false;
        }
        let mut holders = if entry.new_key.is_some() { BTreeMap::new() } else { self.holders.clone() };
        for (user, (role, wrapped)) in entry.holders {
            let added_by = self.holders.get(&user).map_or(entry.author, |holder| holder.added_by);
            holders.insert(user, Holder { role, added_by, wrapped });
        }
        if !are_valid(holders.values().map(|holder| holder.role)) {
            return false;
        }
        self.log.push((position, bytes.to_vec().into()));
        self.holders = holders;
        self.founder.get_or_insert(entry.author);
        self.entries.push(hash);
        self.generations.extend(entry.new_key);
        true
    }

    /// As [`Self::apply`], but returns the holders that the entry has removed.
    pub fn apply_and_list_removed(
        &mut self,
        verifier: &Verifier,
        position: u64,
        bytes: &[u8],
    ) -> Vec<PublicKey> {
        let before = Vec::from_iter(self.holders.keys().copied());
        self.apply(verifier, position, bytes);
        before.into_iter().filter(|user| !self.holders.contains_key(user)).collect()
    }

    /// Whether the entry follows our last entry, and its author is the founder or a current owner.
    fn is_by_an_owner(&self, entry: &Entry) -> bool {
        match (&entry.parent, self.entries.last()) {
            (Parent::Founding { name, salt }, None) => {
                let id = ProjectId::new(self.project.born_in(), name, &entry.author, *salt);
                id.into_private() == self.project && entry.new_key.is_some()
            }
            (Parent::Entry(parent), Some(last)) => parent == last && self.is_owner(&entry.author),
            _ => false,
        }
    }

    pub fn is_owner(&self, user: &PublicKey) -> bool {
        self.holders.get(user).is_some_and(|holder| holder.role != Role::Member)
    }

    /// What the author signs. It covers the position, so that servers cannot move an entry past later ones.
    fn hash(&self, position: u64, entry: &Entry) -> Hash {
        Hash::of("keel/keyring/1", &(self.cluster, self.project, position, entry))
    }

    /// Unwraps the current key, and decrypts each older key with the one after it.
    pub fn open(&self, user: &SecretKey) -> Result<Keys, PrivacyError> {
        let current = self.generations.len().checked_sub(1).ok_or(PrivacyError::NoKeyring)?;
        let holder = self.holders.get(&user.public()).ok_or(PrivacyError::NoKey)?;
        let (mut next, mut keys) = (holder.wrapped.open(self.project, current as u32, user), Vec::new());
        for Generation { commitment, previous } in self.generations.iter().rev() {
            let key = next.filter(|key| key.commitment() == *commitment).ok_or(PrivacyError::WrongKey)?;
            let secret = key.decrypt(Kind::PreviousKey, previous).and_then(|secret| secret.try_into().ok());
            next = secret
                .zip(key.generation.checked_sub(1))
                .map(|(secret, generation)| ProjectKey { generation, secret });
            keys.push(Arc::new(key));
        }
        keys.reverse();
        Ok(Keys(keys))
    }

    /// Makes the first entry. `secret` must be random, and becomes the project's key.
    pub fn found(
        &self,
        project: &Project,
        founder: &SecretKey,
        position: u64,
        secret: Hash,
    ) -> Result<Blob, PrivacyError> {
        let key = ProjectKey { generation: 0, secret: secret.0 };
        let entry = Entry {
            author: founder.public(),
            parent: Parent::Founding { name: project.name.clone(), salt: project.salt },
            new_key: Some(Generation { commitment: key.commitment(), previous: Blob::default() }),
            holders: self.wrap(&key, [(founder.public(), Role::Owner)].into())?,
        };
        Ok(self.sign(founder, position, &entry))
    }

    /// Adds to these changes the removal of every recovery key whose maker stops being an owner. That person may
    /// have kept the key's file.
    pub fn with_consequences(
        &self,
        mut changes: BTreeMap<PublicKey, Option<Role>>,
    ) -> BTreeMap<PublicKey, Option<Role>> {
        let is_orphaned = |changes: &BTreeMap<_, _>, holder: &Holder| {
            holder.role == Role::Recovery
                && matches!(changes.get(&holder.added_by), Some(None | Some(Role::Member)))
        };
        // Repeat, since one recovery key may have made another.
        while let Some((user, _)) = self
            .holders
            .iter()
            .find(|(user, holder)| !changes.contains_key(user) && is_orphaned(&changes, holder))
        {
            changes.insert(*user, None);
        }
        changes
    }

    /// The holders whom `leaver` brought in, directly or through others. Any of them may be another key of the same
    /// person. That is not so of `remover`, or of whoever she brought in.
    pub fn brought_in_by(&self, leaver: PublicKey, remover: PublicKey) -> BTreeSet<PublicKey> {
        // The whole log is read, since a key in between may have been removed.
        let (mut holders, mut brought) = (BTreeSet::new(), BTreeSet::new());
        for Entry { author, new_key, holders: named, .. } in self.decoded_entries() {
            if author == leaver || brought.contains(&author) {
                brought.extend(named.keys().filter(|user| !holders.contains(*user) && **user != remover));
            }
            if new_key.is_some() {
                holders.clear();
            }
            holders.extend(named.into_keys());
            brought.retain(|user| holders.contains(user));
        }
        brought
    }

    /// The holders of `other` whose removal it lacks: this keyring has removed them since the two parted, and `other` never
    /// has. With them come the keys that they have brought in, unless this keyring has those too.
    pub fn removals_missing_from(&self, other: &Self, remover: PublicKey) -> BTreeSet<PublicKey> {
        let shared =
            self.entries.iter().zip(&other.entries).take_while(|(ours, theirs)| ours == theirs).count();
        let mut missing = &self.removed_after(shared) - &other.removed_after(shared);
        missing.extend(missing.clone().into_iter().flat_map(|user| other.brought_in_by(user, remover)));
        missing.retain(|user| other.holders.contains_key(user) && !self.holders.contains_key(user));
        missing
    }

    /// Whoever was removed by an entry that follows the first `count`.
    fn removed_after(&self, count: usize) -> BTreeSet<PublicKey> {
        let (mut holders, mut removed) = (BTreeSet::new(), BTreeSet::new());
        for (index, Entry { new_key, holders: named, .. }) in self.decoded_entries().enumerate() {
            if new_key.is_some() {
                let before = std::mem::take(&mut holders).into_iter();
                removed.extend(before.filter(|user| index >= count && !named.contains_key(user)));
            }
            holders.extend(named.into_keys());
        }
        removed
    }

    fn decoded_entries(&self) -> impl Iterator<Item = Entry> {
        self.log.iter().filter_map(|(_, bytes)| Some(borsh::from_slice::<(Entry, Signature)>(bytes).ok()?.0))
    }

    /// Makes the entry for these changes. If any of them is a removal, the random `secret` becomes the project's
    /// key.
    ///
    /// ⚠ That is so even if the removed user is not a holder. An entry that the ring refused may still have
    /// revealed the key to that user.
    pub fn change(
        &self,
        owner: &SecretKey,
        position: u64,
        changes: &BTreeMap<PublicKey, Option<Role>>,
        secret: Hash,
    ) -> Result<Blob, PrivacyError> {
        let (author, keys) = (owner.public(), self.open(owner)?);
        let parent = self.entries.last().filter(|_| self.is_owner(&author)).ok_or(PrivacyError::NotOwner)?;
        if changes.get(&author) == Some(&None) {
            return Err(PrivacyError::SelfRemoval);
        }
        let added: BTreeMap<_, _> =
            changes.iter().filter_map(|(user, role)| Some((*user, (*role)?))).collect();
        let unchanged = self.holders.iter().filter(|(user, _)| !changes.contains_key(user));
        let all: BTreeMap<_, _> =
            unchanged.map(|(user, holder)| (*user, holder.role)).chain(added.clone()).collect();
        if !are_valid(all.values().copied()) {
            return Err(PrivacyError::InvalidHolders);
        }
        let (new_key, holders) = if changes.values().any(Option::is_none) {
            let key = ProjectKey { generation: self.generations.len() as u32, secret: secret.0 };
            let previous = key.encrypt(Kind::PreviousKey, &keys.current().secret).into();
            (Some(Generation { commitment: key.commitment(), previous }), self.wrap(&key, all)?)
        } else {
            (None, self.wrap(keys.current(), added)?)
        };
        Ok(self.sign(owner, position, &Entry { author, parent: Parent::Entry(*parent), new_key, holders }))
    }

    fn wrap(
        &self,
        key: &ProjectKey,
        roles: BTreeMap<PublicKey, Role>,
    ) -> Result<BTreeMap<PublicKey, (Role, WrappedKey)>, PrivacyError> {
        let wrap = |(user, role)| Some((user, (role, WrappedKey::new(self.project, key, &user)?)));
        roles.into_iter().map(wrap).collect::<Option<_>>().ok_or(PrivacyError::InvalidHolders)
    }

    fn sign(&self, author: &SecretKey, position: u64, entry: &Entry) -> Blob {
        encode(&(entry, author.sign(&self.hash(position, entry)))).into()
    }
}

/// Whether a keyring with these roles can still change its key: it has an owner, and not too many holders.
fn are_valid(mut roles: impl ExactSizeIterator<Item = Role>) -> bool {
    roles.len() <= MOST_HOLDERS && roles.any(|role| role != Role::Member)
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{}", self.project.0, self.entry)
    }
}

impl FromStr for Fingerprint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(project, entry): (&str, &str)| {
            let project = ProjectId(u128::from_str_radix(project, 16).ok()?);
            project.is_private().then_some(Self { project, entry: entry.parse().ok()? })
        };
        text.split_once('-').and_then(parse).ok_or("that is no fingerprint; copy it from `keel project show`")
    }
}

/// For tests: an entry that an attacker signs with their own key, ignoring the rules.
#[cfg(test)]
impl Keyring {
    pub(super) fn forge(
        &self,
        author: &SecretKey,
        position: u64,
        key: &ProjectKey,
        is_new: bool,
        users: &[PublicKey],
    ) -> Blob {
        let entry = Entry {
            author: author.public(),
            parent: Parent::Entry(*self.entries.last().unwrap()),
            new_key: is_new.then(|| Generation { commitment: key.commitment(), previous: Blob::default() }),
            holders: self.wrap(key, users.iter().map(|user| (*user, Role::Owner)).collect()).unwrap(),
        };
        self.sign(author, position, &entry)
    }
}
