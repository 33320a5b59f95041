//! Evidence of a lie, as a file that anyone can check offline with the cluster's directory file.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Directory, Document, EpochChange, Evidence, Invalid, Verified, Verifier};

use crate::Survey;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceFile {
    /// The ring's epoch chain from its founding, which shows that the key belonged to the culprit.
    epoch_changes: Vec<EpochChange>,
    pub evidence: Evidence,
}

impl Document for EvidenceFile {
    const KIND: &'static str = "evidence";
    const FORMAT: u32 = 3;
    const OLDEST_FORMAT: u32 = 2;
}

impl EvidenceFile {
    pub fn check(&self, directory: &Directory) -> Result<Verified<Evidence>, Invalid> {
        let verifier = Verifier::default();
        let epoch_chain = directory.trace(&verifier, self.evidence.ring, &self.epoch_changes)?;
        verifier.evidence(&epoch_chain, self.evidence.clone())
    }
}

impl Survey {
    /// One file for each ring and each member that was caught lying in it.
    pub fn evidence_files(&self) -> impl Iterator<Item = EvidenceFile> {
        self.rings.values().flat_map(|ring| {
            let evidence_file = |evidence| EvidenceFile { epoch_changes: ring.epoch_changes(), evidence };
            ring.evidence.values().cloned().map(Verified::into_inner).map(evidence_file)
        })
    }
}
