//! The catalog's layout records, with a proof that needs only the founding document (rule E3).
//!
//! Nobody is believed about the cluster's servers and rings, so this is the only form in which a file carries them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::{LAYOUT, Record};
use crate::limits::PAGE_ITEMS;
use crate::map::MissingNode;
use crate::state::State;
use crate::{Certificate, Epoch, EpochChain, EpochChange, Found, Height, Invalid, Key, Listed, ProjectId};
use crate::{Proof, Query, Verified, Verifier, Version};

/// A whole listing of the catalog's layout, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayoutProof {
    /// The catalog's, since its founding.
    pub epoch_changes: Vec<EpochChange>,
    pub pages: Vec<(Certificate, Proof)>,
}

/// A [`LayoutProof`] that has been verified. It was true once, and may be out of date.
#[derive(Clone, Debug)]
pub struct ProvenLayout {
    catalog: EpochChain,
    pages: Vec<(Verified<Certificate>, Proof)>,
    versions: Vec<Version>,
}

impl ProvenLayout {
    /// Verifies that the pages are the whole listing. Their certificates must be from the epochs of `catalog`.
    pub fn from_pages(
        catalog: EpochChain,
        pages: Vec<(Verified<Certificate>, Proof)>,
    ) -> Result<Self, Invalid> {
        Self::from_each(catalog, pages.into_iter().map(Ok))
    }

    /// Takes no page after one that does not go on with the listing, so a padded proof costs no more than a true one.
    fn from_each(
        catalog: EpochChain,
        each: impl Iterator<Item = Result<(Verified<Certificate>, Proof), Invalid>>,
    ) -> Result<Self, Invalid> {
        let (mut pages, mut versions, mut from) = (Vec::new(), Vec::new(), Some(String::new()));
        for page in each {
            let (certificate, proof) = page?;
            let query = page_from(from.ok_or(Invalid::Proof)?);
            from = take_page(certificate.lookup(&query, &proof)?.into_inner(), &mut versions);
            pages.push((certificate, proof));
        }
        if from.is_some() {
            return Err(Invalid::Malformed("a part of the layout is left out"));
        }
        Ok(Self { catalog, pages, versions })
    }

    /// Proves the layout in a state of the catalog, whose root `certificate` names.
    pub fn from_state(
        catalog: EpochChain,
        certificate: &Verified<Certificate>,
        state: &State,
    ) -> Result<Self, MissingNode> {
        let (mut pages, mut versions, mut next) = (Vec::new(), Vec::new(), Some(String::new()));
        while let Some(from) = next {
            let (found, proof) = state.prove(&certificate.header.range, &page_from(from))?;
            next = take_page(found, &mut versions);
            pages.push((certificate.clone(), proof));
        }
        Ok(Self { catalog, pages, versions })
    }

    pub fn catalog(&self) -> &EpochChain {
        &self.catalog
    }

    /// The catalog's epoch and height at the oldest page.
    pub fn as_of(&self) -> (Epoch, Height) {
        let headers = self.pages.iter().map(|(certificate, _)| &certificate.header);
        headers.map(|header| (header.epoch, header.height)).min().expect("a listing has a page")
    }

    /// The versions of the files that hold the records.
    pub fn versions(&self) -> &[Version] {
        &self.versions
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.versions.iter().filter_map(|version| Record::from_metadata(&version.metadata))
    }

    pub fn proof(&self) -> LayoutProof {
        let page = |(certificate, proof): &(Verified<Certificate>, Proof)| {
            (certificate.clone().into_inner(), proof.clone())
        };
        LayoutProof {
            epoch_changes: self.catalog.since(Epoch(0)).to_vec(),
            pages: self.pages.iter().map(page).collect(),
        }
    }
}

impl Verifier {
    /// `catalog` is the catalog's epoch chain from its founding, as far as the caller knows it.
    pub fn layout(&self, mut catalog: EpochChain, proof: LayoutProof) -> Result<ProvenLayout, Invalid> {
        catalog.extend(self, &proof.epoch_changes)?;
        let verify = |(certificate, proof): (Certificate, Proof)| {
            let (expected, found) = (catalog.committee().epoch, certificate.header.epoch);
            let committee = catalog.committee_at(found).ok_or(Invalid::Epoch { expected, found })?;
            Ok((self.certificate(committee, certificate)?, proof))
        };
        ProvenLayout::from_each(catalog.clone(), proof.pages.into_iter().map(verify))
    }
}

fn page_from(from: String) -> Query {
    let prefix = Key::new(ProjectId::CATALOG, LAYOUT);
    Query::List { prefix, from, delimiter: None, deleted: false, limit: PAGE_ITEMS }
}

/// Adds a page's versions to the list, and returns where the next page starts.
fn take_page(found: Found, versions: &mut Vec<Version>) -> Option<String> {
    let Found::Page { items, next } = found else { unreachable!("a page was looked up") };
    versions.extend(items.into_iter().filter_map(|item| match item {
        Listed::File { version, .. } => Some(version),
        Listed::Folder { .. } => None,
    }));
    next
}
