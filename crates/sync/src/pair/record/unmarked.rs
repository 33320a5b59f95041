//! Reads a record of format 2, which has no mark. The first sync writes it anew.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use keel::{Attributes, Timestamp};
use keel_proof::content::Content;

use super::{Changes, Noted};
use crate::State;
use crate::entry::Stamp;

/// Its last field is when the entry changed.
type OldState = (Attributes, Content, Option<Stamp>, Option<Timestamp>);

/// Parses one series of changes. The digests of former contents, which follow the names, are no longer needed.
pub fn parse(mut body: &[u8]) -> Option<Changes> {
    let names = BTreeMap::<String, Option<[OldState; 2]>>::deserialize(&mut body).ok()?;
    let state =
        |(attributes, content, stamp, _): OldState| State { stamp, ..State::new(attributes, content) };
    let noted = |states: [OldState; 2]| Noted { states: states.map(state), disk: None };
    Some(names.into_iter().map(|(name, states)| (name, states.map(noted))).collect())
}

#[cfg(test)]
mod tests {
    use keel::Kind;

    use super::super::tests::load;
    use super::*;

    /// Two syncs of commit 59e05953 wrote the file. The second replaced `a`, and deleted `gone`.
    #[test]
    fn a_record_without_a_mark_still_counts_and_gets_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, include_bytes!("format-2.bin")).unwrap();
        for is_marked in [false, true] {
            assert_eq!(std::fs::read(&file).unwrap().starts_with(b"keel sync record 3\n"), is_marked);
            let mut record = load(file.path(), false).unwrap();
            assert_eq!(Vec::from_iter(record.names()), ["", "a", "link", "sub/", "sub/b"]);
            let [a, b, link] = ["a", "sub/b", "link"].map(|name| record.get(name).unwrap());
            assert_eq!([a.source.content, a.destination.content], [Content::of_chunk(b"second\n"); 2]);
            assert_eq!((b.source.attributes.mode, link.source.attributes.kind), (Some(0o600), Kind::Link));
            assert!(b.source.stamp.or(b.destination.stamp).is_some_and(|stamp| stamp.size == 2));
            record.flush().unwrap();
        }
    }
}
