//! A citation: proof that a ring has recorded the id of a snapshot's files (rule N6). Anyone can check it, and a folder
//! against it, with nothing but the cluster's id. `docs/reference/certificate.md` specifies its bytes.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::attested::shown;
use super::save_proof::{InProject, ProvenName};
use crate::catalog::{Fact, Project};
use crate::snapshot::Cited;
use crate::{Answer, Certificate, Committee, Document, Found, Founding, Hash, Invalid, Query};
use crate::{Request, Verified, Verifier, extension};

/// The content of a citation file. Its first four fields and its last are those of a [`crate::SaveProof`].
#[derive(Clone, Debug)]
pub struct Citation {
    pub founding: Founding,
    pub project: Fact,
    pub ring: Option<Fact>,
    pub request: Option<Request>,
    pub snapshot: String,
    pub folder: String,
    /// See [`id_of`].
    pub id: Hash,
    /// See [`blind`].
    pub salt: Option<Hash>,
    pub answer: Answer,
}

impl BorshSerialize for Citation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { founding, project, ring, request, snapshot, folder, id, salt, answer } = self;
        (founding, project).serialize(writer)?;
        extension::write(ring, request.as_ref(), writer)?;
        (snapshot, folder, id, salt, answer).serialize(writer)
    }
}

impl BorshDeserialize for Citation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (founding, project) = BorshDeserialize::deserialize_reader(reader)?;
        let (ring, request) = extension::read(reader)?;
        let (snapshot, folder, id, salt, answer) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { founding, project, ring, request, snapshot, folder, id, salt, answer })
    }
}

/// What a valid citation file proves.
pub struct ProvenCitation {
    pub project: Project,
    pub name: ProvenName,
    pub cited: Cited,
    pub committee: Arc<Committee>,
    pub certificate: Verified<Certificate>,
}

/// A file or a link in a cited folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct CitedFile {
    /// Its path from the folder.
    pub name: String,
    pub is_link: bool,
    /// The BLAKE3 hash of all its bytes, however they were cut into chunks. A link's bytes are its target's path.
    pub hash: Hash,
}

/// The id of a folder with these files. It depends on nothing else: no time, author, project or cluster.
pub fn id_of(mut files: Vec<CitedFile>) -> Hash {
    files.sort_unstable();
    Hash::of("keel/data-set/1", &files)
}

/// What the ring is told of an id. A private project has a salt, or its servers could test guesses at its bytes.
pub fn blind(id: Hash, salt: Option<Hash>) -> Hash {
    salt.map_or(id, |salt| Hash::of("keel/blinded-id/1", &(salt, id)))
}

impl Document for Citation {
    const KIND: &'static str = "citation";
    const FORMAT: u32 = 3;
    const OLDEST_FORMAT: u32 = 1;

    fn format(&self) -> u32 {
        if self.founding.began_with_open_records() { 3 } else { 2 }
    }
}

impl Verifier {
    /// Verifies a citation file. The caller must still check that the founding document's hash is the id of the cluster
    /// that it trusts.
    pub fn citation(&self, citation: &Citation) -> Result<Verified<ProvenCitation>, Invalid> {
        let Citation { founding, project, ring, request, snapshot, folder, id, salt, answer } = citation;
        let InProject { project, held, committee, certificate } =
            self.in_project(founding, project, ring.as_ref(), answer)?;
        crate::snapshot::check_name(snapshot)?;
        let query = Query::Cited { project: project.id, snapshot: snapshot.clone(), folder: folder.clone() };
        match shown(&certificate, &query, request.as_ref(), &answer.proof)? {
            Found::Cited(Some(cited))
                if cited.digest == blind(*id, *salt) && salt.is_some() == project.id.is_private() =>
            {
                // A project keeps its name for as long as it has a snapshot (rule N1).
                let name = ProvenName { held, needed: cited.taken };
                Ok(Verified(ProvenCitation { project, name, cited, committee, certificate }))
            }
            _ => Err(Invalid::Proof),
        }
    }
}
