//! The catalog's records. Each is a file of [`ProjectId::CATALOG`] with empty content and the record in
//! its metadata, so reads, listings, proofs and secondaries all work on the catalog unchanged.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Administrators, Answer, Key, Metadata, ProjectId, PublicKey, RingPlan, Server, Site, SiteId, encode,
};

const LABEL: &str = "record";

/// The records under this prefix are those that amend a [`crate::Directory`].
pub const LAYOUT: &str = "layout/";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Administrators(Administrators),
    Site(Site),
    Server(Server),
    Ring(RingPlan),
    User(User),
    Project(Project),
}

/// An enrolled user, who may create projects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct User {
    pub key: PublicKey,
    pub name: String,
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Project {
    pub id: ProjectId,
    pub name: String,
    pub home: SiteId,
    pub faults: u8,
    pub owner: PublicKey,
}

/// A record with its proof, which a ring can check knowing only the founding document.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fact {
    pub path: String,
    /// To [`crate::Query::Latest`] of that path, with the catalog's successions from its founding.
    pub answer: Answer,
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::Administrators(_) => key(format!("{LAYOUT}administrators")),
            Self::Site(site) => key(format!("{LAYOUT}sites/{}", site.id)),
            Self::Server(server) => key(format!("{LAYOUT}servers/{}", server.id)),
            Self::Ring(plan) => key(format!("{LAYOUT}rings/{}", plan.ring)),
            Self::User(user) => user_key(&user.key),
            Self::Project(project) => project_key(&project.name),
        }
    }

    pub fn to_metadata(&self) -> Metadata {
        Metadata::from([(LABEL.to_owned(), encode(self).into())])
    }

    pub fn from_metadata(metadata: &Metadata) -> Option<Self> {
        borsh::from_slice(metadata.get(LABEL)?).ok()
    }
}

pub fn user_key(user: &PublicKey) -> Key {
    key(format!("users/{user}"))
}

pub fn project_key(name: &str) -> Key {
    key(format!("projects/{name}"))
}

fn key(path: String) -> Key {
    Key::new(ProjectId::CATALOG, path)
}
