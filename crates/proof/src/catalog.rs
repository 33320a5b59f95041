//! The catalog's records. Each is a file of [`ProjectId::CATALOG`] with empty content and the record in
//! its metadata, so reads, listings, proofs and secondaries all work on the catalog unchanged.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::ENTRY_BYTES;
use crate::{
    Administrators, Answer, Invalid, Key, Metadata, Op, ProjectId, PublicKey, RingId, RingPlan, Server, Site,
    SiteId, encode,
};

const LABEL: &str = "record";

/// The records under this prefix are those that amend a [`crate::Directory`].
pub const LAYOUT: &str = "layout/";

pub const USERS: &str = "users/";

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
    /// What the id was made with, so that nobody can claim another's id.
    pub salt: u64,
}

/// A record with its proof, which a ring can check knowing only the founding document.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fact {
    pub path: String,
    /// To [`crate::Query::Latest`] of that path, with the catalog's successions from its founding.
    pub answer: Answer,
}

impl Fact {
    /// The operations that bring this into a ring, in order. There is one, unless the catalog has had more
    /// epochs than fit in a request.
    pub fn into_imports(mut self) -> Vec<Op> {
        let epoch = self.answer.certificate.head.epoch;
        let (mut ops, mut run, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (_, succession) in (0..epoch.0).zip(self.answer.successions) {
            let size = encode(&succession).len();
            if bytes + size > ENTRY_BYTES / 2 {
                ops.push(Op::FollowCatalog(std::mem::take(&mut run)));
                bytes = 0;
            }
            bytes += size;
            run.push(succession);
        }
        self.answer.successions = run;
        ops.push(Op::Import(Box::new(self)));
        ops
    }
}

impl Project {
    pub fn new(ring: RingId, name: &str, home: SiteId, faults: u8, owner: PublicKey, salt: u64) -> Self {
        Self {
            id: ProjectId::new(ring, name, &owner, salt),
            name: name.to_owned(),
            home,
            faults,
            owner,
            salt,
        }
    }

    /// Refuses a project that the catalog would not take, whatever its state.
    pub fn check(&self) -> Result<(), Invalid> {
        let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
        let (name, ring) = (&self.name, self.id.born_in());
        if name.len() > 63 || !name.starts_with(plain) || !name.chars().all(|c| plain(c) || "._-".contains(c))
        {
            return Err(Invalid::Malformed(
                "a project's name has 1 to 63 of a-z, 0-9, '.', '_' and '-', and starts with a letter or digit",
            ));
        }
        if ring == RingId::CATALOG || self.id != ProjectId::new(ring, name, &self.owner, self.salt) {
            return Err(Invalid::Malformed("a project's id is not made from its name and owner"));
        }
        Ok(())
    }
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::Administrators(_) => administrators_key(),
            Self::Site(site) => key(format!("{LAYOUT}sites/{}", site.id)),
            Self::Server(server) => key(format!("{LAYOUT}servers/{}", server.id)),
            Self::Ring(plan) => ring_key(plan.ring),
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

pub fn administrators_key() -> Key {
    key(format!("{LAYOUT}administrators"))
}

pub fn ring_key(ring: RingId) -> Key {
    key(format!("{LAYOUT}rings/{ring}"))
}

pub fn user_key(user: &PublicKey) -> Key {
    key(format!("{USERS}{user}"))
}

pub fn project_key(name: &str) -> Key {
    key(format!("projects/{name}"))
}

fn key(path: String) -> Key {
    Key::new(ProjectId::CATALOG, path)
}
