//! Rule Q9: a denial has no proof, so a reader believes it only from f+1 of the ring's members.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keel_proof::state::Past;
use keel_proof::{Committee, ServerId};

use crate::Certified;

/// One server's word that the reader has no right under a header, which the reader has verified.
pub(super) struct Denial {
    pub evidence: Certified<()>,
    pub past: Past,
}

/// The last denial of each server, in one read.
#[derive(Default)]
pub(super) struct Denials(BTreeMap<ServerId, Denial>);

impl Denials {
    pub fn note(&mut self, denial: Denial) {
        self.0.insert(denial.evidence.server, denial);
    }

    /// The highest denial that f+1 members have reached. One of them is honest, so liars cannot make it seem newer.
    pub fn believed(&self, committee: &Committee) -> Option<&Denial> {
        let mut of_members = Vec::from_iter(committee.servers().filter_map(|member| self.0.get(&member)));
        of_members.sort_by_key(|denial| {
            let header = &denial.evidence.certificate.header;
            Reverse((header.era, header.height))
        });
        of_members.get(committee.faults()).copied()
    }
}
