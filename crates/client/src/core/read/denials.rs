//! Rule Q9: a denial has no proof, so a reader believes it only from f+1 of the ring's members.
//!
//! Rule Q11: so it is with a list of her projects, which denies all the others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use keel_proof::state::{OwnProjects, Past};
use keel_proof::{Committee, Found, Key, ServerId};

use crate::Certified;

/// One server's word that the reader has no right under a header, which the reader has verified.
pub(super) struct Denial {
    pub evidence: Certified<()>,
    pub past: Past,
    /// What it does not deny, if it was asked for her projects.
    pub own: OwnProjects,
}

/// The last denial of each server, in one read.
#[derive(Default)]
pub(super) struct Denials(BTreeMap<ServerId, Denial>);

impl Denials {
    pub fn note(&mut self, denial: Denial) {
        self.0.insert(denial.evidence.server, denial);
    }

    fn of_members(&self, committee: &Committee) -> Vec<&Denial> {
        Vec::from_iter(committee.servers().filter_map(|member| self.0.get(&member)))
    }

    /// The highest denial that f+1 members have reached. One of them is honest, so liars cannot make it seem newer.
    pub fn believed(&self, committee: &Committee) -> Option<&Denial> {
        let mut of_members = self.of_members(committee);
        of_members.sort_by_key(|denial| {
            let header = &denial.evidence.certificate.header;
            Reverse((header.era, header.height))
        });
        of_members.get(committee.faults()).copied()
    }

    /// Each project that any member has named, as far as all of them have looked. So no liar can leave one out.
    pub fn own_projects(&self, committee: &Committee) -> Found {
        let mut projects = BTreeSet::new();
        let mut next = committee.range.end.clone();
        for Denial { evidence, own, .. } in self.of_members(committee) {
            projects.extend(own.projects.iter().cloned());
            next = next.min(evidence.certificate.header.range.end.clone());
            if let Some(project) = own.next {
                next = next.min(Key::new(project, ""));
            }
        }
        Found::OwnProjects { projects: Vec::from_iter(projects), next }
    }
}
