//! An answer, with its *provenance*: the certificate and the proof that it was verified against.

use std::ops::Deref;
use std::time::Duration;

use keel_proof::{Certificate, Invalid, Outcome, Proof, ServerId, Verified, VersionNumber};

use crate::Error;

/// A value that was proved against a header which 2f+1 members signed.
#[derive(Clone, Debug)]
pub struct Certified<T> {
    pub value: T,
    pub certificate: Verified<Certificate>,
    pub proof: Proof,
    /// How old the answer may be, by this machine's clock. Zero for a fresh read and for an update.
    pub age: Duration,
    /// The server that sent the answer. It is not trusted.
    pub server: ServerId,
}

impl<T> Certified<T> {
    /// What someone else needs in order to check the value.
    pub fn certificate_and_proof(&self) -> (Certificate, Proof) {
        ((*self.certificate).clone(), self.proof.clone())
    }

    /// Whether it is a guest's answer, which f+1 members have signed in place of a proof (rule Q12).
    pub fn is_countersigned(&self) -> bool {
        self.proof.0.is_empty()
    }

    /// Separates the value from its provenance, so that [`Self::with`] can attach a converted value.
    pub(crate) fn split(self) -> (T, Certified<()>) {
        let Self { value, certificate, proof, age, server } = self;
        (value, Certified { value: (), certificate, proof, age, server })
    }
}

impl Certified<()> {
    pub(crate) fn with<T>(self, value: T) -> Certified<T> {
        let Self { value: (), certificate, proof, age, server } = self;
        Certified { value, certificate, proof, age, server }
    }
}

impl<T> Deref for Certified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl Certified<Outcome> {
    /// The version that the update created. Any other outcome becomes an error.
    pub fn saved(&self) -> Result<VersionNumber, Error> {
        match self.value {
            Outcome::Saved(version) => Ok(version),
            Outcome::Applied(_) | Outcome::Repeated(_) => Err(Error::Invalid(Invalid::Malformed(
                "the request was a call, which has an effect and no version",
            ))),
            Outcome::Conflict { latest, live } => Err(Error::Conflict { latest, live }),
            Outcome::Absent(_) => Err(Error::NotFound("there is no such file".into())),
            Outcome::Refused(refusal) => Err(Error::Refused(refusal)),
        }
    }
}
