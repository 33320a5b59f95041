//! How long a chunk stays although no version names it. All times are its ring's.
//!
//! ⚠ A receipt is a promise, so its lease never shortens. An upload's lease is only a convenience. It is long,
//! so that the upload can be resumed, and it ends with the save, so that space comes back when the version expires.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    Upload(Time),
    Firm(Time),
    /// A version names the chunk. This is a firm lease that ends the upload's.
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
