//! Only a cursor that a watch gave out is accepted, and only for the address that it was given for.
#![no_main]

use borsh::BorshDeserialize;
use keel_client::fuzzed::Cursor;
use keel_fuzz::{decode, write_seeds};
use keel_proof::state::Position;
use keel_proof::{Key, ProjectId, encode};

/// The arguments of `Cursor::advance`.
type Steps = Vec<(String, Option<String>, Option<Position>)>;

fn prefix() -> Key {
    Key::new(ProjectId(1), "data/")
}

fn steps() -> Steps {
    let position = Position::deserialize_reader(&mut std::io::repeat(1)).ok();
    vec![("data/".into(), None, position), ("data/a".into(), Some("data/m".into()), None)]
}

fn after(steps: Steps) -> Cursor {
    let mut cursor = Cursor::default();
    steps.into_iter().for_each(|(start, end, position)| cursor.advance(start, end, position));
    cursor
}

fn seeds() -> [Vec<u8>; 3] {
    let text = after(steps()).to_text(&prefix());
    [encode(&steps()), hex::decode(&text).expect("a cursor is in hex"), text.into()]
}

libfuzzer_sys::fuzz_target!(init: write_seeds("cursor", seeds()), |bytes: &[u8]| {
    for text in [hex::encode(bytes), String::from_utf8_lossy(bytes).into()] {
        if let Ok(cursor) = Cursor::from_text(&text, &prefix()) {
            assert_eq!(cursor.to_text(&prefix()), text.trim().to_lowercase());
        }
    }
    if let Some(cursor) = decode(bytes).map(after) {
        let text = cursor.to_text(&prefix());
        assert_eq!(Cursor::from_text(&text, &prefix()).ok(), Some(cursor));
        assert!(Cursor::from_text(&text, &Key::new(ProjectId(1), "data")).is_err());
        assert!(Cursor::from_text(&text[..text.len() - 2], &prefix()).is_err());
    }
});
