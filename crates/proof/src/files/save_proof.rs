//! Proof that a version was saved, which anyone can check with nothing but the cluster's id.
//!
//! `docs/reference/certificate.md` specifies its bytes and its checks. It shows what was true at one header. It cannot show
//! that the version is still kept, nor that the keys of an epoch that has ended were not stolen since.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::attested::shown;
use crate::catalog::{Fact, Project, Record};
use crate::limits::CLOCK_TOLERANCE;
use crate::{Answer, Certificate, Committee, Directory, Document, EpochChain, Found, Founding, Invalid, Key};
use crate::{
    ProjectId, Query, Request, RingId, Ruleset, Time, Verified, Verifier, Version, VersionNumber, extension,
};

/// The content of a certificate file.
#[derive(Clone, Debug)]
pub struct SaveProof {
    pub founding: Founding,
    /// The project's record, which gives it its name.
    pub project: Fact,
    /// The catalog's record of the committee that the answer's epoch changes begin from. `None` if that committee is
    /// in the founding document.
    pub ring: Option<Fact>,
    /// The [`crate::Op::Attest`] whose outcome the answer proves. `None` in a file of an earlier format.
    pub request: Option<Request>,
    /// How the version's bytes are cut, if that cannot be worked out from them. A false run can only make a file fail to
    /// match, since the root covers every byte.
    pub chunks: Vec<ChunkRun>,
    pub path: String,
    pub number: VersionNumber,
    pub answer: Answer,
}

/// Chunks of one size that follow each other in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRun {
    pub size: u32,
    pub count: u32,
    /// The start of a private chunk's hash, which tells by which of the project's keys it is encrypted. Otherwise 0.
    pub tag: u32,
}

#[derive(Default, PartialEq)]
struct Asked(Option<Request>, Vec<ChunkRun>);

impl BorshSerialize for Asked {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        extension::write(&self.0, &self.1[..], writer)
    }
}

impl BorshDeserialize for Asked {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        extension::read(reader).map(|(request, chunks)| Self(request, chunks))
    }
}

impl BorshSerialize for SaveProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { founding, project, ring, request, chunks, path, number, answer } = self;
        (founding, project).serialize(writer)?;
        extension::write(ring, Asked(request.clone(), chunks.clone()), writer)?;
        (path, number, answer).serialize(writer)
    }
}

impl BorshDeserialize for SaveProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (founding, project) = BorshDeserialize::deserialize_reader(reader)?;
        let (ring, Asked(request, chunks)) = extension::read(reader)?;
        let (path, number, answer) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { founding, project, ring, request, chunks, path, number, answer })
    }
}

/// What a valid certificate file proves.
pub struct ProvenSave {
    pub project: Project,
    pub name: ProvenName,
    pub version: Version,
    pub committee: Arc<Committee>,
    pub certificate: Verified<Certificate>,
}

/// Rule W22: what a certificate or a citation proves of its project's name. The project may have had other names
/// before and since, and the name other projects.
pub struct ProvenName {
    /// When the project is shown to have had the name in its record.
    pub held: RangeInclusive<Time>,
    /// When the version was saved, or the snapshot taken.
    pub needed: Time,
}

impl ProvenName {
    pub fn is_proven(&self) -> bool {
        self.held.contains(&self.needed)
    }

    /// What the project may be called in a statement of what is proven: `NAME`, or else `NAME~ID`.
    pub fn of(&self, Project { name, id, .. }: &Project) -> String {
        if self.is_proven() { name.clone() } else { format!("{name}~{:x}", id.0) }
    }
}

/// What certificates and citations both prove.
pub(super) struct InProject {
    pub project: Project,
    /// See [`ProvenName::held`].
    pub held: RangeInclusive<Time>,
    pub committee: Arc<Committee>,
    pub certificate: Verified<Certificate>,
}

impl Document for SaveProof {
    const KIND: &'static str = "certificate";
    const FORMAT: u32 = 5;
    const OLDEST_FORMAT: u32 = 2;

    fn format(&self) -> u32 {
        if self.founding.began_with_open_records() { 5 } else { 4 }
    }
}

impl Verifier {
    /// Verifies a certificate file. The caller must still check that the founding document's hash is the id of the
    /// cluster that it trusts.
    pub fn save_proof(&self, save_proof: &SaveProof) -> Result<Verified<ProvenSave>, Invalid> {
        let SaveProof { founding, project, ring, request, path, number, answer, .. } = save_proof;
        let InProject { project, held, committee, certificate } =
            self.in_project(founding, project, ring.as_ref(), answer)?;
        let query = Query::Version(Key::new(project.id, path), *number);
        let version = version_in(shown(&certificate, &query, request.as_ref(), &answer.proof)?)?;
        let name = ProvenName { held, needed: version.time };
        Ok(Verified(ProvenSave { project, name, version, committee, certificate }))
    }

    /// Verifies a project's record, and the certificate of an answer, from the founding document on.
    pub(super) fn in_project(
        &self,
        founding: &Founding,
        project: &Fact,
        ring: Option<&Fact>,
        answer: &Answer,
    ) -> Result<InProject, Invalid> {
        let directory = Directory::new(founding.clone())?;
        let misplaced = Invalid::Malformed("a record is not the one that it stands for");
        let header = &project.answer.certificate.header;
        let until = named_until(header.time, header.ruleset);
        let (Record::Project(project), written) = self.record(&directory, project)? else {
            return Err(misplaced);
        };
        // A project that came back from its first removal under its first name has never had another.
        let had_another =
            project.restored.as_ref().is_some_and(|it| it.closed_in > 0 || it.first_name != project.name);
        let since = if had_another { written } else { Time(0) };
        let record = |fact| self.record(&directory, fact).map(|(record, _)| record);
        let epoch_chain = match ring.map(record).transpose()? {
            Some(Record::Announcement(known)) => EpochChain::new(Arc::new(known.committee)),
            Some(Record::Ring(plan)) => EpochChain::new(Arc::new(plan.committee(directory.cluster))),
            None => directory.epoch_chain(answer.certificate.header.ring.founded()).ok_or(misplaced)?,
            Some(_) => return Err(misplaced),
        };
        let (committee, certificate) = self.certified(&self.epochs_to(answer, epoch_chain)?, answer)?;
        Ok(InProject { project, held: since..=until, committee, certificate })
    }

    /// The record, and when it was written.
    fn record(&self, directory: &Directory, Fact { path, answer }: &Fact) -> Result<(Record, Time), Invalid> {
        let founded = directory.epoch_chain(RingId::CATALOG).expect("a directory has a catalog");
        let catalog = self.epochs_to(answer, founded)?;
        let (_, certificate) = self.certified(&catalog, answer)?;
        let query = Query::Latest(Key::new(ProjectId::CATALOG, path));
        let version = version_in(certificate.lookup(&query, &answer.proof)?.into_inner())?;
        Ok((Record::from_metadata(&version.metadata).ok_or(Invalid::Proof)?, version.time))
    }

    fn epochs_to(&self, answer: &Answer, start: EpochChain) -> Result<EpochChain, Invalid> {
        start.trace(self, answer.certificate.header.ring, &answer.epoch_changes)
    }

    fn certified(
        &self,
        epoch_chain: &EpochChain,
        answer: &Answer,
    ) -> Result<(Arc<Committee>, Verified<Certificate>), Invalid> {
        let header = &answer.certificate.header;
        let (expected, found) = (epoch_chain.committee().epoch, header.epoch);
        let committee = epoch_chain.committee_at(found).ok_or(Invalid::Epoch { expected, found })?;
        let certificate = self.certificate(committee, answer.certificate.clone())?;
        Ok((Arc::clone(committee), certificate))
    }
}

/// Until when a header of the catalog proves a name. Exports under earlier rules did not wait for the next header, so
/// theirs reach as far as two rings' clocks may differ anyway.
fn named_until(time: Time, ruleset: Ruleset) -> Time {
    if ruleset < Ruleset::V2 { time + CLOCK_TOLERANCE } else { time }
}

fn version_in(found: Found) -> Result<Version, Invalid> {
    match found {
        Found::Version(Some(version)) => Ok(version),
        _ => Err(Invalid::Proof),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w22_only_a_header_of_earlier_rules_proves_a_name_for_three_more_seconds() {
        let reach = [Ruleset::V0, Ruleset::V1, Ruleset::V2].map(|it| named_until(Time(0), it).0);
        assert_eq!(reach, [3_000_000, 3_000_000, 0]);
    }
}
