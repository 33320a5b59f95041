//! The kinds of message, found by decoding and not listed by hand.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use borsh::BorshDeserialize;
use keel_proof::{RingId, encode};
use keel_wire::Message;

use super::piece::{Piece, Visitor};

/// More bytes than any message with all-zero fields takes.
const BLANK_BYTES: usize = 2048;

/// A message's kind: the variants of the enums that it is nested in, outermost first.
pub type Kind = Vec<&'static str>;

/// One message of each kind, with zeros for its fields.
///
/// An enum is encoded with the number of its variant. So adding one to each byte of a message, in turn, leads to
/// the next variant of each enum in it.
pub static BLANKS: LazyLock<Vec<Message>> = LazyLock::new(|| {
    let (mut found, mut candidates) = (BTreeMap::new(), vec![vec![0; BLANK_BYTES]]);
    while let Some(bytes) = candidates.pop() {
        let Ok(mut message) = Message::deserialize(&mut &bytes[..]) else { continue };
        found.entry(Subject::of(&mut message).kind).or_insert_with(|| {
            for at in (0..encode(&message).len()).rev() {
                let zeros = std::iter::repeat_n(0, BLANK_BYTES - at - 1);
                candidates.push(bytes[..at].iter().copied().chain([bytes[at] + 1]).chain(zeros).collect());
            }
            message
        });
    }
    found.into_values().collect()
});

/// A message's kind, and the first ring that it names.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject {
    pub kind: Kind,
    ring: Option<RingId>,
}

impl Subject {
    pub fn of(message: &mut Message) -> Self {
        let mut subject = Self::default();
        message.visit_parts(&mut subject);
        subject
    }
}

impl Visitor for Subject {
    fn visit<T: Piece>(&mut self, piece: &mut T) {
        self.ring = self.ring.or((piece as &dyn Any).downcast_ref().copied());
        if T::NAMES_A_KIND {
            piece.visit_parts(self);
        }
    }

    fn kind(&mut self, variant: &'static str) {
        self.kind.push(variant);
    }
}

#[cfg(test)]
mod tests {
    use super::super::piece::VARIANTS;
    use super::*;

    #[test]
    fn every_variant_of_every_kind_has_a_blank() {
        let found = Vec::from_iter(BLANKS.iter().flat_map(|blank| Subject::of(&mut blank.clone()).kind));
        let missing = Vec::from_iter(VARIANTS.iter().filter(|variant| !found.contains(variant)));
        assert!(missing.is_empty(), "zeros do not decode as {missing:?}");
    }
}
