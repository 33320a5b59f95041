//! Leases, which keep a chunk from being collected while no saved version refers to it. All times are the ring's
//! time, as stamped in its headers, and not this server's clock.
//!
//! ⚠ A receipt promises that a chunk is kept, so a receipt's lease can never be shortened. An upload's lease
//! promises nothing. It is long so that the upload can be resumed, and the save ends it so that the space is freed
//! when the version expires.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::Time;

/// One lease, with the time at which it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    /// For a chunk of an unfinished upload.
    Upload(Time),
    /// For a chunk that a receipt covers. Nothing can shorten this lease.
    Firm(Time),
    /// For a chunk that a saved version refers to. It acts as a firm lease, and also ends the upload's lease.
    Saved(Time),
}

/// What a disk remembers of one chunk's leases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leases {
    firm: Time,
    upload: Time,
}

impl Leases {
    pub fn with(self, lease: Lease) -> Self {
        match lease {
            Lease::Upload(until) => Self { upload: self.upload.max(until), ..self },
            Lease::Firm(until) => Self { firm: self.firm.max(until), ..self },
            Lease::Saved(until) => Self { firm: self.firm.max(until), upload: Time(0) },
        }
    }

    pub fn end(self) -> Time {
        self.firm.max(self.upload)
    }
}
