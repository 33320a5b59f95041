//! Who holds a private project's key: a log of entries, each signed by an owner according to the entries before.
//!
//! The first entry is signed by the founder, whom the project's id names. So the log proves itself, and no
//! certificate is trusted. The ring lets anyone with an owner's right append, so an invalid entry is skipped.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::catalog::Project;
use keel_proof::{Blob, ClusterId, Hash, ProjectId, PublicKey, SecretKey, Signature, Verifier, encode};

use super::PrivacyError;
use super::cipher::{Keys, Kind, ProjectKey};
use super::wrap::WrappedKey;

/// A new key for this many fits in one entry.
pub(super) const MOST_HOLDERS: usize = 400;

/// A recovery of a ring may lose its last updates, so this many entries are kept whole, to be appended again.
const RECENT_ENTRIES: usize = 8;

/// What a holder of the key may do to the keyring. Whether a member may write is for the ring to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    Member,
    Owner,
    /// An owner whose secret is in a file.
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
    /// The last few valid entries, each with its position in the log.
    recent: VecDeque<(u64, Blob)>,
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
    /// With a new key, `holders` are all that there are. So nobody leaves without a change of key.
    new_key: Option<Generation>,
    holders: BTreeMap<PublicKey, (Role, WrappedKey)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Parent {
    /// With the author's key, these make the project's id.
    Founding {
        name: String,
        salt: u64,
    },
    Entry(Hash),
}

impl Keyring {
    pub fn empty(cluster: ClusterId, project: ProjectId) -> Self {
        let (entries, recent, holders, generations) = Default::default();
        Self { cluster, project, entries, recent, founder: None, holders, generations }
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

    /// Whether this keyring has replaced the key that is `other`'s current key.
    pub fn has_newer_key_than(&self, other: &Self) -> bool {
        self.generations.len() > other.generations.len() && self.generations.starts_with(&other.generations)
    }

    /// The entries that would make `shorter` this keyring, with their positions. `None` if the two have forked, or if
    /// too many entries are missing.
    pub fn entries_missing_from(&self, shorter: &Self) -> Option<impl Iterator<Item = &(u64, Blob)>> {
        let missing = self.extends(shorter).then(|| self.entries.len() - shorter.entries.len())?;
        Some(self.recent.iter().skip(self.recent.len().checked_sub(missing)?))
    }

    /// Where to read the log from: at the last valid entry, which must still be there.
    pub fn position(&self) -> u64 {
        self.recent.back().map_or(0, |(position, _)| *position)
    }

    /// Whether this, found at [`Self::position`], is what was there before.
    pub fn ends_with(&self, found: Option<&Blob>) -> bool {
        self.recent.back().is_none_or(|(_, last)| found == Some(last))
    }

    /// Takes in the log's entry at this position, and says whether it is valid. If not, nothing changes.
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
        if self.recent.len() == RECENT_ENTRIES {
            self.recent.pop_front();
        }
        self.recent.push_back((position, bytes.to_vec().into()));
        self.holders = holders;
        self.founder.get_or_insert(entry.author);
        self.entries.push(hash);
        self.generations.extend(entry.new_key);
        true
    }

    /// Whether the entry follows our last, and its author could make it there.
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

    fn is_owner(&self, user: &PublicKey) -> bool {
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

    /// The first entry. `secret` is random.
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

    /// These changes, and the removal of the recovery keys of anyone who stops being an owner by them. She may have
    /// kept the file.
    pub fn with_consequences(
        &self,
        mut changes: BTreeMap<PublicKey, Option<Role>>,
    ) -> BTreeMap<PublicKey, Option<Role>> {
        let is_orphaned = |changes: &BTreeMap<_, _>, holder: &Holder| {
            holder.role == Role::Recovery
                && matches!(changes.get(&holder.added_by), Some(None | Some(Role::Member)))
        };
        // A recovery key may have made another.
        while let Some((user, _)) = self
            .holders
            .iter()
            .find(|(user, holder)| !changes.contains_key(user) && is_orphaned(&changes, holder))
        {
            changes.insert(*user, None);
        }
        changes
    }

    /// The entry that makes these changes. If one is a removal, the random `secret` becomes the project's key.
    ///
    /// ⚠ That holds for a user who is no holder too. An entry that the ring refused has still given its key away.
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

/// Whether holders with these roles can go on changing the key.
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

/// What an attacker can sign who has a key of their own, and ignores the rules.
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
