//! Evidence as a file, which anyone who has the cluster's roster can check with no network.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Directory, Document, Evidence, Invalid, Succession, Verified, Verifier};

use crate::Survey;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exhibit {
    /// From the ring's founding, to show whose key the culprit's was.
    successions: Vec<Succession>,
    pub evidence: Evidence,
}

impl Document for Exhibit {
    const KIND: &'static str = "evidence";
    const FORMAT: u32 = 1;
}

impl Exhibit {
    pub fn check(&self, directory: &Directory) -> Result<Verified<Evidence>, Invalid> {
        let verifier = Verifier::default();
        let lineage = directory.trace(&verifier, self.evidence.ring, &self.successions)?;
        verifier.evidence(&lineage, self.evidence.clone())
    }
}

impl Survey {
    /// One for each ring and each member that was caught in it.
    pub fn exhibits(&self) -> impl Iterator<Item = Exhibit> {
        self.rings.values().flat_map(|ring| {
            let exhibit = |evidence| Exhibit { successions: ring.successions(), evidence };
            ring.evidence.values().cloned().map(Verified::into_inner).map(exhibit)
        })
    }
}
