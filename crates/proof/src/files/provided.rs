//! Rules X7 to X9: an update that applies only if its *guards*, which are conditions on other paths, hold.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::lease::Holder;
use crate::limits::{GUARDS, PAIRS, PATH_BYTES};
use crate::{Condition, Invalid, Key, Op, Request};

/// The first bytes of an encoded [`Op::Save`], [`Op::Delete`], [`Op::Move`], [`Op::Publish`], [`Op::Extending`],
/// [`Op::After`] and [`Op::Bundled`].
const CHANGES: [u8; 7] = [0, 1, 22, 45, 47, 54, 65];

/// A change of files, with what must be true for it to apply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Provided {
    pub guards: Vec<Guard>,
    pub names: Names,
    /// The names that a file and a folder may share all the same, in their order.
    pub pairs: Vec<Clash>,
    /// Whose leases are the author's own.
    pub holder: Option<Holder>,
    pub op: Op,
}

/// A condition on paths of the request's project. The request's ring must hold them all (rule X7).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Guard {
    Path(String, Condition),
    /// No live file's path starts with this.
    NothingBelow(String),
    /// The update's holder has an exclusive lease of this file or folder, and no rival has passed it (rule X12).
    Leased(String),
    /// The holder of this move, delete or save could take an exclusive lease of this file or folder. A save may have it from
    /// ruleset 4.
    Unleased(String),
}

/// Which names an update's new paths may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Names {
    /// Any, as in an object store.
    Any,
    /// None that gives a file and a folder one name (rule X8).
    Tree,
    /// The same. The author has cleared them in the project's other rings since this ring gave the stamp (rule X9).
    Cleared(Stamp),
}

/// Changes whenever a ring clears one of a project's names, splits, or is recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp(pub u64);

/// Where an update would give a file and a folder one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Clash {
    /// An index into [`Request::made_paths`].
    pub path: u16,
    /// The name is so many bytes of that path.
    pub name_bytes: u16,
}

/// Does not take itself, since decoding must not nest without bound.
impl BorshDeserialize for Provided {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (guards, names, pairs, holder, variant) = BorshDeserialize::deserialize_reader(reader)?;
        if !CHANGES.contains(&variant) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "only a change of files has guards"));
        }
        Ok(Self { guards, names, pairs, holder, op: Op::deserialize_variant(reader, variant)? })
    }
}

impl Provided {
    pub(crate) fn check_shape(&self) -> Result<(), Invalid> {
        if self.guards.len() > GUARDS || self.guards.iter().any(|guard| guard.path().len() > PATH_BYTES) {
            return Err(Invalid::Malformed("an update may have 32 guards, with paths of at most 1024 bytes"));
        }
        if self.pairs.len() > PAIRS || !self.pairs.is_sorted() {
            return Err(Invalid::Malformed("an update may keep 512 pairs, in their order"));
        }
        Ok(())
    }

    /// Whether a file and a folder may share the name that is so many bytes of the made path with this index.
    pub fn keeps_pair(&self, index: usize, name_bytes: usize) -> bool {
        self.pairs.binary_search(&Clash { path: index as u16, name_bytes: name_bytes as u16 }).is_ok()
    }
}

impl Guard {
    pub fn path(&self) -> &str {
        let (Self::Path(path, _) | Self::NothingBelow(path) | Self::Leased(path) | Self::Unleased(path)) =
            self;
        path
    }
}

impl Clash {
    /// The file or folder that is in the way of its path. A folder's path ends in a slash.
    pub fn obstacle_of(self, path: &str) -> String {
        match path.get(..self.name_bytes.into()) {
            Some(file) if file != path => file.into(),
            _ => format!("{path}/"),
        }
    }
}

/// The names of the folders that a path needs, without their final slashes, from the deepest up. An empty part names none.
pub fn folder_names(path: &str) -> impl Iterator<Item = &str> {
    let names = path.rmatch_indices('/').map(|(slash, _)| &path[..slash]);
    names.filter(|name| !name.is_empty() && !name.ends_with('/'))
}

impl Op {
    /// This change of files, with these further guards.
    pub fn provided(self, guards: Vec<Guard>) -> Self {
        if guards.is_empty() {
            return self;
        }
        let mut provided = self.into_provided();
        provided.guards.extend(guards);
        Self::Provided(provided)
    }

    /// This change of files, whose new paths may have only such names.
    pub fn with_names(self, names: Names) -> Self {
        let mut provided = self.into_provided();
        provided.names = names;
        Self::Provided(provided)
    }

    /// This change of files, which may give a file and a folder each of these names.
    pub fn keeping_pairs(self, pairs: Vec<Clash>) -> Self {
        let mut provided = self.into_provided();
        provided.pairs = pairs;
        Self::Provided(provided)
    }

    /// This change of files, as one of this holder's.
    pub fn by_holder(self, holder: Holder) -> Self {
        let mut provided = self.into_provided();
        provided.holder = Some(holder);
        Self::Provided(provided)
    }

    pub fn holder(&self) -> Option<Holder> {
        if let Self::Provided(provided) = self { provided.holder } else { None }
    }

    /// The paths of its guards that are [`Guard::Unleased`].
    pub fn unleased_paths(&self) -> impl Iterator<Item = &str> {
        let guards = if let Self::Provided(provided) = self { &provided.guards[..] } else { &[] };
        guards.iter().filter(|guard| matches!(guard, Guard::Unleased(_))).map(Guard::path)
    }

    /// Whether this is a change of files that can make a path, but for S3's calls.
    pub fn makes_paths(&self) -> bool {
        matches!(self.plain(), Self::Save { .. } | Self::Move(_) | Self::Publish(_))
    }

    /// The paths that rule X8 looks at, in a request with this key. For a publication that is its folder, since its author
    /// has listed the rest.
    pub fn made_paths<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a str> {
        let (own, moves) = match self.plain() {
            Self::Move(moves) => (None, &moves[..]),
            Self::Save { .. } | Self::Publish(_) => (Some(&key.path), &[][..]),
            Self::ClearName(name) => (Some(name), &[][..]),
            _ => (None, &[][..]),
        };
        own.into_iter().chain(moves.iter().map(|moved| &moved.to)).map(String::as_str)
    }

    /// The operation, without its guards.
    pub fn unprovided(&self) -> &Self {
        if let Self::Provided(provided) = self { &provided.op } else { self }
    }

    fn into_provided(self) -> Box<Provided> {
        match self {
            Self::Provided(provided) => provided,
            op => Box::new(Provided {
                guards: Vec::new(),
                names: Names::Any,
                pairs: Vec::new(),
                holder: None,
                op,
            }),
        }
    }
}

impl Request {
    pub fn made_paths(&self) -> impl Iterator<Item = &str> {
        self.op.made_paths(&self.key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::{CommonStart, Content};
    use crate::publication::Publish;
    use crate::{Era, RequestId, RequestKey, Time};

    #[test]
    fn only_a_change_of_files_is_decoded_inside() {
        let content = Content::of_chunk(b"");
        let save = Op::Save { condition: Condition::Always, content, metadata: Default::default() };
        let decodes = |op: Op| {
            let provided =
                Provided { guards: Vec::new(), names: Names::Tree, pairs: Vec::new(), holder: None, op };
            borsh::from_slice::<Op>(&crate::encode(&Op::Provided(provided.into()))).is_ok()
        };
        let changes = [
            save.clone(),
            Op::Delete { condition: Condition::Always },
            Op::Move(Vec::new()),
            Op::Publish(Publish { publication: RequestId::default(), changes: 0, era: Era(0) }),
            save.clone().extending(CommonStart { old: content, indexes: Vec::new() }),
            save.clone().after(Some(RequestKey { expires: Time(1), id: RequestId::default() })),
            Op::Bundled(crate::bundle::Bundled { nonce: 0, folder_bytes: 0, op: save.clone() }.into()),
        ];
        assert_eq!(changes.map(decodes), [true; 7]);
        assert_eq!([save.with_names(Names::Tree), Op::BeginPublication].map(decodes), [false; 2]);
    }

    #[test]
    fn an_empty_part_of_a_path_names_no_folder() {
        assert_eq!(Vec::from_iter(folder_names("/a//b/c/")), ["/a//b/c", "/a//b", "/a"]);
    }
}
