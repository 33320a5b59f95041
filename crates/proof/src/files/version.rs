//! One version of a file.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::{
    Blob, Document, Era, Height, Key, ProjectId, PublicKey, RequestId, Time, VersionNumber, extension,
};

/// The user's own labels, which servers never interpret outside the catalog.
pub type Metadata = BTreeMap<String, Blob>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub number: VersionNumber,
    pub author: PublicKey,
    pub request: RequestId,
    pub time: Time,
    /// `None` for a delete.
    pub content: Option<Content>,
    /// The height of the block that made this version of a user's file. It is 0 if that was under the first rules.
    pub born: Height,
    pub metadata: Metadata,
    pub stack: StackInfo,
}

impl BorshSerialize for Version {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { number, author, request, time, content, born, metadata, stack } = self;
        (number, author, request, time).serialize(writer)?;
        extension::write(content, *born, writer)?;
        (metadata, stack).serialize(writer)
    }
}

impl BorshDeserialize for Version {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, author, request, time) = BorshDeserialize::deserialize_reader(reader)?;
        let (content, born) = extension::read(reader)?;
        let (metadata, stack) = (decode_metadata(reader)?, StackInfo::deserialize_reader(reader)?);
        Ok(Self { number, author, request, time, content, born, metadata, stack })
    }
}

/// A private version that a server has set aside, as it had it (rule F6).
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SealedVersion {
    pub key: Key,
    pub version: Version,
}

impl Document for SealedVersion {
    const KIND: &'static str = "sealed-version";
    const FORMAT: u32 = 1;
}

/// The entries of a private project's keyring, which are set aside with its versions, since a recovery may drop them too.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SealedKeys(pub Vec<Blob>);

impl SealedKeys {
    pub fn file_name(project: ProjectId) -> String {
        format!("{project}.keys")
    }
}

impl Document for SealedKeys {
    const KIND: &'static str = "sealed-keys";
    const FORMAT: u32 = 1;
}

/// S3's three states of a bucket. Keel keeps a file's history in each; the state decides what S3 shows of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Versioning {
    #[default]
    Never,
    Enabled,
    Suspended,
}

/// A version's place among the file's other versions, as S3's versioning needs it. Only the ring sets this, so no
/// writer can forge or copy it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StackInfo {
    /// The project's versioning state when the version was made.
    pub versioning: Versioning,
    /// See [`Version::null_version`]. `None` in the null version itself.
    pub earlier_null: Option<VersionNumber>,
    /// Set in a *restoration*: the version that a rollback adds, which stands for the old version that is current
    /// again.
    pub restores: Option<Restored>,
    /// Set in an old version that was restored and then replaced again, or whose successor was erased. Its age runs from
    /// that time.
    pub replaced_again: Option<Time>,
    /// Set with `replaced_again`, from [`Ruleset::V2`](crate::Ruleset::V2) on: the number under which the version
    /// was last current. Otherwise 0.
    pub last_current_as: VersionNumber,
    /// Rule T6: whether a move or a rollback gave the version content that was last stored in an earlier era.
    pub is_inherited: bool,
}

impl BorshSerialize for StackInfo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.versioning, self.earlier_null, self.restores).serialize(writer)?;
        let Self { is_inherited, last_current_as, .. } = *self;
        extension::write(&self.replaced_again, AddedToStack { is_inherited, last_current_as }, writer)
    }
}

impl BorshDeserialize for StackInfo {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (versioning, earlier_null, restores) = BorshDeserialize::deserialize_reader(reader)?;
        let (replaced_again, AddedToStack { is_inherited, last_current_as }) = extension::read(reader)?;
        Ok(Self { versioning, earlier_null, restores, replaced_again, last_current_as, is_inherited })
    }
}

/// The fields that a [`StackInfo`] has gained. A `bool` has the bytes of an `Option<()>`, so the second extends the first.
#[derive(Default, PartialEq)]
struct AddedToStack {
    is_inherited: bool,
    last_current_as: VersionNumber,
}

impl BorshSerialize for AddedToStack {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        extension::write(&self.is_inherited.then_some(()), self.last_current_as, writer)
    }
}

impl BorshDeserialize for AddedToStack {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (inherited, last_current_as) = extension::read::<(), _>(reader)?;
        Ok(Self { is_inherited: inherited.is_some(), last_current_as })
    }
}

/// The old version that is current again. Number 0 means that the file is absent again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restored {
    pub number: VersionNumber,
    pub time: Time,
}

impl StackInfo {
    /// The `StackInfo` of a save or a delete that follows `previous`.
    pub fn after(previous: Option<&Version>, versioning: Versioning) -> Self {
        Self {
            versioning,
            earlier_null: previous
                .and_then(Version::null_version)
                .filter(|_| versioning == Versioning::Enabled),
            restores: None,
            replaced_again: None,
            last_current_as: VersionNumber(0),
            is_inherited: false,
        }
    }
}

/// Decodes metadata. It accepts exactly what borsh accepts, but does not first collect and sort the labels, since a
/// listing decodes hundreds of versions.
fn decode_metadata(reader: &mut impl io::Read) -> io::Result<Metadata> {
    let mut metadata = Metadata::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        let (label, value) = <(String, Blob)>::deserialize_reader(reader)?;
        if metadata.last_key_value().is_some_and(|(last, _)| *last >= label) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "labels are out of order"));
        }
        metadata.insert(label, value);
    }
    Ok(metadata)
}

impl Version {
    /// The content's size in bytes, or 0 for a delete.
    pub fn size(&self) -> u64 {
        self.content.map_or(0, |content| content.size)
    }

    /// Rule T6: the version proves that its ring has its bytes only while the ring's era is no later than this.
    pub fn stored_in(&self) -> Era {
        if self.stack.is_inherited { Era::default() } else { self.number.era() }
    }

    /// This version, given that it takes the content of `source` with no receipts.
    pub fn taken_from(mut self, source: &Self) -> Self {
        self.stack.is_inherited = source.stored_in() < self.number.era();
        self
    }

    pub fn is_restoration(&self) -> bool {
        self.stack.restores.is_some()
    }

    /// Whether it is a restoration that stands for an old version, and not for the file's absence.
    pub fn restores_a_version(&self) -> bool {
        self.stack.restores.is_some_and(|restored| restored.number.0 > 0)
    }

    /// Whether this kept version of a file was last current before `other` was. That is the order of their numbers,
    /// unless a rollback has made the lower one current again.
    pub fn was_current_before(&self, other: &Self) -> bool {
        let date = |it: &Self| (it.stack.replaced_again.unwrap_or(it.time), it.number);
        match self.last_current_as().zip(other.last_current_as()) {
            Some((ours, theirs)) => ours < theirs,
            None => date(self) < date(other),
        }
    }

    /// The number of this old version's last restoration, or else its own. `None` if it was restored under earlier rules,
    /// which noted only the time.
    pub fn last_current_as(&self) -> Option<VersionNumber> {
        let noted = Some(self.stack.last_current_as).filter(|noted| *noted >= self.number);
        if self.stack.replaced_again.is_some() { noted } else { Some(self.number) }
    }

    /// When this old version stopped being current, if it says so itself. Otherwise the next kept version must tell.
    pub fn replaced_at(&self) -> Option<Time> {
        self.last_current_as().and(self.stack.replaced_again)
    }

    pub fn is_of_first_rules(&self) -> bool {
        self.born == Height(0)
    }

    /// For a restoration, the number of the version that it stands for. Otherwise this version's own number.
    pub fn original_number(&self) -> VersionNumber {
        self.stack.restores.map_or(self.number, |restored| restored.number)
    }

    /// For a restoration, the time of the version that it stands for. Otherwise this version's own time.
    pub fn original_time(&self) -> Time {
        self.stack.restores.map_or(self.time, |restored| restored.time)
    }

    /// The newest version, up to this one, that was made while versioning was not enabled. S3 calls it `null`, and
    /// shows no older one. If it has been removed since, the file has no null version.
    pub fn null_version(&self) -> Option<VersionNumber> {
        let is_null = self.stack.versioning != Versioning::Enabled && !self.is_restoration();
        if is_null { Some(self.number) } else { self.stack.earlier_null }
    }

    /// The `StackInfo` of a restoration of `old` that replaces this version.
    pub fn stack_of_restoration(&self, old: Option<&Self>) -> StackInfo {
        let restored = old.map(|old| Restored { number: old.number, time: old.time });
        StackInfo {
            versioning: old.map_or(Versioning::Never, |old| old.stack.versioning),
            earlier_null: self.null_version(),
            restores: Some(restored.unwrap_or_default()),
            replaced_again: None,
            last_current_as: VersionNumber(0),
            is_inherited: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_decode_only_in_rising_order() {
        for (labels, sound) in [(["a", "b"], true), (["b", "a"], false), (["a", "a"], false)] {
            let bytes = crate::encode(&labels.map(|label| (label, Blob::default()))[..]);
            assert_eq!(decode_metadata(&mut &bytes[..]).is_ok(), sound);
        }
    }
}
