//! One version of a file.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::{Blob, PublicKey, RequestId, Time, VersionNumber};

/// The user's own labels, which servers never interpret outside the catalog.
pub type Metadata = BTreeMap<String, Blob>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub number: VersionNumber,
    pub author: PublicKey,
    pub request: RequestId,
    pub time: Time,
    /// `None` for a delete.
    pub content: Option<Content>,
    #[borsh(deserialize_with = "decode_metadata")]
    pub metadata: Metadata,
}

/// Accepts what borsh does, without first gathering and sorting. A listing decodes hundreds of these.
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
    /// 0 for a delete.
    pub fn size(&self) -> u64 {
        self.content.map_or(0, |content| content.size)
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
