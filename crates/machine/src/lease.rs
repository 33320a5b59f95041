//! Leases, which keep a chunk from being collected while no saved version refers to it. All times are the ring's
//! time, as stamped in its headers, and not this server's clock.
//!
//! ⚠ A receipt promises that a chunk is kept, so a receipt's lease can never be shortened. An upload's lease
//! promises nothing. It is long so that the upload can be resumed, and its own save ends it so that the space is
//! freed when the version expires.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{PublicKey, Time};

/// How many uploads can have a lease of their own on one chunk. Any more share the lease that has no owner.
const OWNERS: usize = 4;

/// One lease, with the time at which it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    /// For a chunk of an unfinished upload.
    UploadBy(Time, Owner),
    /// The same, if it is not known whose upload that is. Any save of the chunk ends this lease.
    Upload(Time),
    /// For a chunk that a receipt covers. Nothing can shorten this lease.
    Firm(Time),
    /// For a chunk that a saved version refers to. It acts as a firm lease.
    Saved(Time),
    /// The same, and it also ends this upload's lease.
    SavedBy(Time, Owner),
}

/// Names an upload by its writer and its file, which its save names too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    /// The start of the writer's key.
    pub writer: u64,
    /// See [`keel_wire::chunks::file_tag`]. With 0, any save by the writer is that of this upload.
    pub file: u32,
}

/// What a disk remembers of one chunk's leases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leases {
    firm: Time,
    upload: Time,
    /// The one that ends last comes first.
    owned: [Option<(Time, Owner)>; OWNERS],
}

impl Owner {
    pub fn new(writer: &PublicKey, file: u32) -> Self {
        Self { writer: u64::from_le_bytes(std::array::from_fn(|at| writer.0[at])), file }
    }
}

impl Leases {
    pub fn with(mut self, lease: Lease) -> Self {
        match lease {
            Lease::Upload(until) => self.upload = self.upload.max(until),
            Lease::Firm(until) => self.firm = self.firm.max(until),
            Lease::Saved(until) => (self.firm, self.upload) = (self.firm.max(until), Time(0)),
            Lease::UploadBy(until, owner) => {
                match self.owned.iter_mut().find(|slot| slot.is_none_or(|(_, other)| other == owner)) {
                    Some(slot) => *slot = Some((until, owner)).max(*slot),
                    None => return self.with(Lease::Upload(until)),
                }
            }
            Lease::SavedBy(until, saver) => {
                self = self.with(Lease::Saved(until));
                let ended = [saver, Owner { file: 0, ..saver }];
                self.owned = self.owned.map(|slot| slot.filter(|(_, owner)| !ended.contains(owner)));
            }
        }
        self.owned.sort_unstable_by(|a, b| b.cmp(a));
        self
    }

    pub fn end(self) -> Time {
        self.firm.max(self.upload).max(self.owned[0].map_or(Time(0), |(end, _)| end))
    }

    /// The upload that the chunk counts for, and when its lease ends.
    pub fn owner(self) -> Option<(Time, Owner)> {
        self.owned[0]
    }
}

/// The owned leases run to the end of the value, so a folder of format 8 has none.
impl BorshSerialize for Leases {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.firm, self.upload).serialize(writer)?;
        self.owned.iter().flatten().try_for_each(|lease| lease.serialize(writer))
    }
}

impl BorshDeserialize for Leases {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (firm, upload) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            firm,
            upload,
            owned: std::array::from_fn(|_| BorshDeserialize::deserialize_reader(reader).ok()),
        })
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::encode;

    use super::*;

    #[test]
    fn a_save_ends_only_its_own_uploads_lease() {
        let [a, b, c] = [(1, 1), (1, 2), (2, 1)].map(|(writer, file)| Owner { writer, file });
        let uploads = [(9, a), (8, b), (7, c), (10, Owner { file: 0, ..a })];
        let mut leases = uploads
            .iter()
            .fold(Leases::default(), |all, (end, owner)| all.with(Lease::UploadBy(Time(*end), *owner)));
        for (saver, end) in [(a, 8), (b, 7), (c, 1)] {
            leases = borsh::from_slice(&encode(&leases.with(Lease::SavedBy(Time(1), saver)))).unwrap();
            assert_eq!(leases.end(), Time(end));
        }
        assert_eq!(
            encode(&leases.with(Lease::UploadBy(Time(3), c))),
            encode(&(1u64, 0u64, 3u64, 2u64, 1u32))
        );
    }
}
