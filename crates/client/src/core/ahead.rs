//! The costly parts of checking a reply, which any thread may do before the core gets that reply.
//!
//! The core still makes every check, and finds these done. So they change no result, and a driver may skip them.

use std::sync::Arc;

use keel_proof::content::{CHUNK_BYTES, Piece, Slice};
use keel_proof::{Blob, Committee, Hash, Invalid, Verifier};
use keel_wire::reply::Reply;

/// What is needed to check one reply ahead. [`super::Core::check_ahead`] makes it.
pub struct CheckAhead {
    /// The known committee of the ring that was asked.
    pub(super) signers: Option<(Verifier, Arc<Committee>)>,
    pub(super) slice: Option<Slice>,
}

/// A slice with the hash of its bytes, or nothing.
#[derive(Default)]
pub struct Hashed(Option<(Slice, Hash)>);

/// A smaller slice is hashed in about the time that it takes to give up the core's lock and take it again.
const LEAST_BYTES: usize = 16 * 1024;

impl CheckAhead {
    /// Whether this reply has any such work.
    pub fn suits(reply: &Reply) -> bool {
        matches!(reply, Reply::Answer { .. }) || Self::slice_of(reply).is_some()
    }

    pub(super) fn slice_of(reply: &Reply) -> Option<Slice> {
        let slice = match reply {
            Reply::Slice(slice) => Some(slice),
            Reply::Answer { slice, .. }
            | Reply::Countersigned { slice, .. }
            | Reply::Abridged { slice, .. } => slice.as_ref(),
            _ => None,
        };
        slice.filter(|slice| slice.0.len() >= LEAST_BYTES).cloned()
    }

    pub fn bytes_to_hash(&self) -> usize {
        self.slice.as_ref().map_or(0, |slice| slice.0.len())
    }

    pub fn run(self, reply: &Reply) -> Hashed {
        if let (Some((verifier, committee)), Reply::Answer { answer, .. }) = (self.signers, reply) {
            // The verifier remembers the signatures that are good.
            _ = verifier.certificate(&committee, answer.certificate.clone());
        }
        Hashed(self.slice.map(|slice| (slice.clone(), Hash::of_bytes(&slice.0))))
    }
}

impl Hashed {
    /// As [`Slice::verify`], with no hashing if this is that very slice, and all of the piece's chunk.
    pub(super) fn verify(&self, slice: &Slice, piece: &Piece) -> Result<Blob, Invalid> {
        let Piece { hash, size, range, .. } = piece;
        let is_whole = range.start == 0 && range.end >= *size && slice.0.len() as u64 == *size;
        // Holding the bytes keeps their address from being used again.
        let is_known = |(hashed, its_hash): &(Slice, Hash)| {
            std::ptr::eq(&hashed.0[..], &slice.0[..]) && its_hash == hash
        };
        if is_whole && *size <= CHUNK_BYTES && self.0.as_ref().is_some_and(is_known) {
            return Ok(slice.0.clone());
        }
        Ok(slice.verify(*hash, *size, range.clone())?.into_inner())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashing_ahead_changes_no_verdict() {
        let size = 100_000;
        let [good, bad] = [1, 2].map(|byte| Slice(vec![byte; size as usize].into()));
        let (hash, part) = (Hash::of_bytes(&good.0), Slice::cut(&good.0, 0..50_000));
        let slices = [good, bad, part];
        for (ahead, slice) in slices.iter().flat_map(|ahead| slices.iter().map(move |slice| (ahead, slice))) {
            let hashed =
                CheckAhead { signers: None, slice: Some(ahead.clone()) }.run(&Reply::Slice(ahead.clone()));
            for (size, range) in
                [(size, 0..size), (size, 0..u64::MAX), (size, 0..50_000), (size, 1..size), (9, 0..9)]
            {
                let expected = slice.verify(hash, size, range.clone()).map(|bytes| bytes.into_inner());
                assert!(hashed.verify(slice, &Piece { hash, size, range, offset: 0 }) == expected);
            }
        }
    }
}
