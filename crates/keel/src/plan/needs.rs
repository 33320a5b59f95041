//! What a change needs its user's consent for.

use keel_client::{Recency, is_plain_path};

use crate::live::Live;
use crate::{Address, Entry, ErrorKind, Project, Result, Retention, SharedName};

/// Something that a user should be told, or asked, before a change is made.
#[derive(Clone, Debug)]
pub enum Need {
    /// Files are saved under a path with a part that is empty, `.` or `..`, which a download leaves out.
    OddPath(Address),
    /// Files go from a private project to a plain one, where the operator of any server can read them.
    Exposure {
        /// The private project's name.
        from: String,
        /// The plain project's name.
        to: String,
    },
    /// Files are replaced or deleted.
    Loss(Loss),
    /// A shared file or folder is moved or deleted, so these rights end.
    EndOfRights(Vec<SharedName>),
    /// Files move to where the holders of these rights can read them.
    NewReaders(Vec<SharedName>),
    /// These rights to add files stay with a name that is given up or taken.
    RightsStay(Vec<SharedName>),
    /// A folder's files join those of this folder, so that no move can part them again.
    Merge(Address),
    /// Old versions are erased for good.
    Erasure {
        /// How many.
        versions: u64,
        /// Their size.
        bytes: u64,
    },
    /// Tighter limits erase old versions for good.
    Expiry {
        /// The project's name.
        project: String,
        /// How many.
        versions: u64,
        /// Their size.
        bytes: u64,
        /// Whether they were counted. Otherwise the history is too long for that, and these figures are of all of it.
        is_exact: bool,
    },
}

/// The files that a change replaces or deletes.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Loss {
    /// What happens, as in "this deletes all of demo".
    pub what: String,
    /// How many files. A folder's marker does not count.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// What the project keeps of them.
    pub retention: Retention,
    intent: Intent,
}

/// How plainly the user has asked for a loss. It decides what a loss needs that can be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// It is what such a change is for, so it needs nothing.
    Usual,
    /// It was asked for by name, and is worth a word.
    Named,
    /// The user cannot have known of it, so it needs consent.
    Unknowing,
}

/// Whether the user has agreed to all that a plan [needs](super::Plan::needs).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consent {
    /// The plan runs.
    Given,
    /// The plan runs only if no need [is required](Need::is_required).
    Withheld,
}

impl Need {
    /// Whether the change is made only with consent. Otherwise a program that cannot ask may just tell its user.
    pub fn is_required(&self) -> bool {
        match self {
            Self::OddPath(_) | Self::Exposure { .. } | Self::Expiry { .. } => true,
            Self::EndOfRights(_) | Self::NewReaders(_) => true,
            Self::Loss(loss) => loss.intent == Intent::Unknowing || !loss.retention.is_a_way_back(),
            Self::RightsStay(_) | Self::Merge(_) | Self::Erasure { .. } => false,
        }
    }
}

impl Project {
    /// What it needs to save at or below this path. `sources` are the projects that the files come from, if any do.
    pub fn needs_to_save<'a>(&self, path: &str, sources: impl IntoIterator<Item = &'a Self>) -> Vec<Need> {
        let mut needs = Vec::new();
        if !is_plain_path(path) {
            needs.push(Need::OddPath(self.address(path)));
        }
        for source in sources {
            if self.keel.user.require_stays_private(source.id(), self.id()).is_err() {
                needs.push(Need::Exposure { from: source.name().into(), to: self.name().into() });
            }
        }
        needs
    }

    /// What it needs to replace or delete these files, each a path and a size. `what` becomes [`Loss::what`].
    pub async fn need_to_lose(
        &self,
        files: &[(&str, u64)],
        what: String,
        intent: Intent,
    ) -> Result<Option<Need>> {
        let Some((first, _)) = files.iter().find(|(path, size)| !path.ends_with('/') || *size > 0) else {
            return Ok(None);
        };
        let retention = self.retention_as_of(first, Recency::Fresh).await?;
        if intent == Intent::Usual && retention.is_a_way_back() {
            return Ok(None);
        }
        let sizes = files.iter().filter(|(path, _)| !path.ends_with('/')).map(|(_, size)| *size);
        let files = sizes.clone().count() as u64;
        let bytes = sizes.fold(0, u64::saturating_add);
        Ok(Some(Need::Loss(Loss { what, files, bytes, retention, intent })))
    }

    /// The files in a folder and below it, if the project would not keep them once they are replaced. Otherwise none.
    pub async fn irreplaceable_in(&self, folder: &str) -> Result<Vec<Entry>> {
        let files = self.keel.remembering(self.irreplaceable(folder)).await?;
        Ok(files.into_iter().filter_map(|file| Entry::of_version(file.path, file.version)).collect())
    }

    pub(super) async fn irreplaceable(&self, folder: &str) -> Result<Vec<Live>> {
        if self.retention_as_of(folder, Recency::Fresh).await?.is_a_way_back() {
            return Ok(Vec::new());
        }
        match self.files_in(folder).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            files => files,
        }
    }
}
