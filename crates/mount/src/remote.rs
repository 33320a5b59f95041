//! What a volume needs of Keel. Paths are those of the project, and a folder's ends in a slash.
//!
//! Only rounds and updates cross the wide area. Every other read is answered nearby, and is at least as new as
//! any answer that came before it began.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
pub use keel::exact::lease::Holder;
use keel::exact::lease::{LeaseKind, Want};
use keel::exact::{Content, Guard, News, Renaming, Round};
use keel::{Attributes, Timestamp, VersionNumber};

use crate::Result;
pub(crate) use crate::journal::Reader;
use crate::journal::{Attempt, Contents, Source, Token, UnderLease};

/// A version in Keel that is not a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored {
    pub number: VersionNumber,
    pub content: Content,
    pub attributes: Attributes,
    pub time: Timestamp,
    /// Whether this user chose its bytes.
    pub is_own: bool,
    /// Whether a recovery is known to have lost them.
    pub is_lost: bool,
}

/// A file, a link or a folder. A folder that exists only by its files has no version.
#[derive(Clone, Debug)]
pub struct Item {
    pub path: String,
    pub stored: Option<Stored>,
}

/// A save carries this, so that the mount knows the version for its own if the answer is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub token: Token,
    pub attempt: Attempt,
    /// The version that the save replaces. A copy, a move or a restore keeps a label, and this tells them from the save
    /// itself. The labels of release 00a1d654 lack it, and its journals may rest on them.
    pub replaces: Option<VersionNumber>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaseName {
    pub path: String,
    pub kind: LeaseKind,
}

impl LeaseName {
    pub fn exclusive(path: &str) -> Self {
        Self { path: path.into(), kind: LeaseKind::Exclusive }
    }

    pub fn is_of_a_folder(&self) -> bool {
        self.path.ends_with('/')
    }

    /// `theirs` is the kind of another holder's lease of the same path.
    pub fn is_excluded_by(&self, theirs: Option<LeaseKind>) -> bool {
        theirs.is_some_and(|theirs| theirs == LeaseKind::Exclusive || self.kind == LeaseKind::Exclusive)
    }
}

/// Bytes that are on a path's ring, in a form that only the [`Remote`] knows.
pub type Uploaded = Arc<dyn Any + Send + Sync>;

/// An update that has been sent, in a form that only the [`Remote`] knows.
pub type Request = Arc<dyn Any + Send + Sync>;

/// An update's part in a run that applies in one order.
pub struct Turn<'a> {
    /// Unless this has applied, the update fails with [`Error::Early`](crate::Error::Early).
    pub after: Option<Request>,
    /// Is called once the update has left, so that the next can.
    pub on_sent: &'a (dyn Fn(Request) + Sync),
}

impl Turn<'_> {
    pub const ANY: Self = Self { after: None, on_sent: &|_| {} };
}

pub struct Save<'a> {
    pub path: &'a str,
    /// The path's latest version, which may be a delete or 0.
    pub replaces: VersionNumber,
    pub attributes: Attributes,
    pub contents: &'a Contents,
    /// All of those contents, if they have been [prepared](Remote::prepare).
    pub uploaded: Option<Uploaded>,
    pub label: Option<Label>,
    /// It fails with [`Error::Lapsed`](crate::Error::Lapsed) if a rival has passed this lease.
    pub lease: Option<UnderLease>,
    /// If so, it fails with [`Error::Leased`](crate::Error::Leased) while another holder's lease covers its path.
    pub is_exclusive: bool,
}

#[async_trait]
pub trait Remote: Send + Sync + 'static {
    /// A clock that goes on while the machine sleeps.
    fn now(&self) -> Duration;

    /// Makes every later read have all the saves that ended before this call.
    async fn round(&self) -> Result<Round>;

    /// A number that rises whenever the user has seen a newer state, here or through another program. Every later read is
    /// at least as new as that state.
    fn seen(&self) -> Result<u64>;

    /// The paths that have changed since the last call, as far as any answer has shown. `None` if any may have.
    async fn changes(&self) -> Option<Vec<News>>;

    /// The file or link at this path, or else the folder of that name. A final slash asks only for the folder.
    async fn find(&self, path: &str) -> Result<Option<Item>>;

    /// What is directly in a folder, at one state of each ring, or `None` if that is more than `most` items.
    async fn list(&self, folder: &str, most: usize) -> Result<Option<Vec<Item>>>;

    /// Every version in a folder and below it, with its own marker.
    async fn walk(&self, folder: &str) -> Result<Vec<(String, Stored)>>;

    /// The number of a path's latest version, and whether that is not a delete.
    async fn latest(&self, path: &str) -> Result<(VersionNumber, bool)>;

    /// The kept versions of this path whose labels have this token, newest first.
    async fn labelled(&self, path: &str, token: Token) -> Result<Vec<(Label, Stored)>>;

    fn open(&self, source: &Source) -> Arc<dyn Reader>;

    /// Puts bytes on a path's ring. That changes no file, and shows no name.
    async fn upload(&self, path: &str, pieces: BoxStream<'static, Result<Bytes>>) -> Result<Uploaded>;

    /// Does all that a save of these contents needs before its request can leave. They may have been uploaded.
    async fn prepare(&self, path: &str, contents: &Contents, uploaded: Option<Uploaded>) -> Result<Uploaded>;

    /// Whether an update of `later` can name one of `earlier`, which takes one ring.
    fn can_follow(&self, earlier: &str, later: &str) -> bool;

    async fn save(&self, save: Save<'_>, turn: Turn<'_>) -> Result<(VersionNumber, Content)>;

    /// `lease` is as in a [`Save`].
    async fn remove(
        &self,
        path: &str,
        version: VersionNumber,
        lease: Option<UnderLease>,
        turn: Turn<'_>,
    ) -> Result<()>;

    /// Whether one ring holds all of the mounted folder, as far as any answer has shown.
    fn is_in_one_ring(&self) -> bool;

    /// Fails with `EBUSY` if a guest or a link may read this folder's name, or one in it. A right stays with its name.
    async fn require_unshared(&self, folder: &str) -> Result<()>;

    /// The strongest lease of this path that is not this mount's, and has not lapsed.
    async fn others_lease(&self, path: &str) -> Result<Option<LeaseKind>>;

    /// No request can undo one that was begun after it.
    async fn change_lease(&self, name: &LeaseName, holder: Holder, want: Want) -> Result<()>;

    /// Saves a file at its new path, in any ring, with its labels and this one. The old path stays.
    async fn copy(&self, file: &Renaming, replaces: VersionNumber, label: Label) -> Result<()>;

    /// How many of these files, from the first on, move all together or not at all. It fails with `EXDEV` if any file
    /// would change rings.
    fn moved_together(&self, files: &[Renaming]) -> Result<usize>;

    /// Returns each file's new version. It fails with `EXDEV`, and moves nothing, if a file would change rings.
    /// Another holder's lease of a source, or of a folder above it, gives [`Error::Leased`](crate::Error::Leased).
    /// Each request has the guards.
    async fn rename(&self, files: &[Renaming], guards: &[Guard]) -> Result<Vec<VersionNumber>>;

    /// The content by which a move can name this upload's version before that is saved, if it can.
    fn content_to_move(&self, uploaded: &Uploaded) -> Option<Content>;

    /// Whether the ring of this path can check these guards.
    fn can_guard(&self, path: &str, guards: &[Guard]) -> bool;

    /// As [`Self::rename`], in one request. It is a conflict unless the guards hold, and no file gets a folder's name.
    /// `after` is as in a [`Turn`].
    async fn rename_provided(
        &self,
        files: &[Renaming],
        guards: &[Guard],
        after: Option<Request>,
    ) -> Result<Vec<VersionNumber>>;
}
