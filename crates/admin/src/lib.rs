//! What operators do to a running cluster: look at it, move seats, and bring back rings.
//!
//! Every job starts from a [`Survey`], makes a plan that a person can read, and only then acts. Nothing
//! is remembered between runs, so a job that was interrupted is resumed by running it again.

mod operator;
mod recover;
mod replace;
mod survey;

use keel_proof::RingId;

pub use operator::{Authority, Operator};
pub use recover::Recovery;
pub use replace::Move;
pub use survey::{RingSurvey, Seat, Survey};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("could not sign the order: {0}")]
    Signing(String),
    #[error("{server} refused the order: {why}")]
    Refused { server: String, why: String },
    #[error(
        "ring {ring} has no server to take the seat of {leaver}; add a primary at a site where the ring has no member"
    )]
    NoJoiner { ring: RingId, leaver: String },
    #[error(
        "ring {0} has no quorum, so it cannot hand over; bring its members back, or run `keel admin recover`"
    )]
    NoQuorum(RingId),
    #[error(
        "ring {ring}: no answer from {silent}; bring them back, or name them with --lost if they are gone for good"
    )]
    Unaccounted { ring: RingId, silent: String },
    #[error("ring {0}: no member that remembers its votes is left, so there is nothing to recover from")]
    NoSurvivor(RingId),
    #[error("ring {0}: a ring needs primaries at four sites, and fewer answer")]
    TooFewSites(RingId),
    #[error("ring {ring}: gave up waiting for {what}; it is safe to run this command again")]
    Stuck { ring: RingId, what: String },
}
