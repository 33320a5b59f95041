//! A user's connections, and the calls on one project.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use keel::{Freshness, Options, VersionNumber};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::OnceCell;

use crate::Call;
use crate::files::{Listing, Reader, Writer};
use crate::own_saves::Turn;
use crate::process::Owned;
use crate::values::{self, condition};

type Guard = (Option<u64>, bool);

#[pyclass(frozen, module = "keel._native")]
pub struct Keel(Owned<keel::Keel>);

/// Its name is looked up as part of its first call, which saves a trip through Python's event loop.
#[pyclass(frozen, module = "keel._native")]
pub struct Project(Owned<Arc<Named>>);

#[pyclass(frozen, module = "keel._native")]
pub struct FolderLease(Owned<Arc<keel::FolderLease>>);

#[pymethods]
impl FolderLease {
    fn end(&self) -> Call {
        let lease = self.0.clone();
        Call::new(async move {
            lease.end().await;
            Ok(())
        })
    }
}

struct Named {
    keel: keel::Keel,
    name: String,
    follows_links: bool,
    project: OnceCell<keel::Project>,
}

#[pyfunction]
pub fn connect(
    profile: Option<PathBuf>,
    site: Option<String>,
    timeout: Option<Duration>,
    is_fresh_once: bool,
    max_stale: Option<Duration>,
    cache_bytes: Option<u64>,
) -> Call {
    let mut options = Options::default();
    (options.profile, options.site, options.timeout) = (profile, site, timeout);
    let fresh = if is_fresh_once { Freshness::SinceOpen } else { Freshness::Always };
    options.freshness = max_stale.map_or(fresh, Freshness::Within);
    options.cache_bytes = cache_bytes.unwrap_or(options.cache_bytes);
    Call::new(async { Ok(Keel(Owned::new(keel::Keel::open_with(options).await?))) })
}

#[pymethods]
impl Keel {
    fn project(&self, name: String, follows_links: bool) -> Project {
        let named = Named { keel: self.0.clone(), name, follows_links, project: OnceCell::new() };
        Project(Owned::new(Arc::new(named)))
    }

    fn for_one_call(&self) -> Self {
        Self(Owned::new(self.0.for_one_call()))
    }

    fn keeping_pairs(&self, paths: Vec<String>) -> Self {
        Self(Owned::new(self.0.keeping_pairs(&paths)))
    }

    fn as_mover(&self) -> Self {
        Self(Owned::new(self.0.as_mover()))
    }

    fn is_secret(&self, start: Vec<u8>) -> Call {
        let keel = self.0.clone();
        Call::new(async move { keel.is_secret(&start).await })
    }

    fn projects(&self) -> Call {
        let keel = self.0.clone();
        Call::new(async move { keel.projects().await })
    }
}

impl Project {
    fn call<T, F>(&self, work: impl FnOnce(keel::Project) -> F + Send + 'static) -> Call
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = keel::Result<T>> + Send,
    {
        let named = Arc::clone(&self.0);
        Call::new(async move {
            let project = named.project.get_or_try_init(|| Box::pin(named.keel.project(&named.name))).await?;
            let project = if named.follows_links { project.following_links() } else { project.clone() };
            Box::pin(work(project)).await
        })
    }
}

#[pymethods]
impl Project {
    fn is_private(&self) -> Call {
        self.call(async |project| Ok(project.is_private()))
    }

    fn stat(&self, path: String) -> Call {
        self.call(async move |project| project.stat(&path).await.map(values::entry))
    }

    fn list(&self, folder: String, is_recursive: bool) -> Call {
        self.call(async move |project| {
            Ok(Listing::new(if is_recursive { project.walk(&folder) } else { project.list(&folder) }))
        })
    }

    fn history(&self, path: String) -> Call {
        self.call(async move |project| {
            Ok(Vec::from_iter(project.history(&path).await?.into_iter().map(values::version)))
        })
    }

    fn open(&self, path: String, version: Option<u64>) -> Call {
        self.call(async move |project| open(&project, &path, version).await.map(Reader::new))
    }

    /// The bytes that Python's `[start:end]` would pick.
    fn read(&self, path: String, version: Option<u64>, start: Option<i64>, end: Option<i64>) -> Call {
        self.call(async move |project| {
            let reader = open(&project, &path, version).await?;
            let size = reader.entry().size;
            let offset = |index: i64| u64::try_from(index).unwrap_or(size.saturating_add_signed(index));
            let (start, end) = (start.map_or(0, offset), end.map_or(size, offset));
            reader.read_at(start, end.saturating_sub(start) as usize).await
        })
    }

    fn create(&self, path: String, guard: Guard) -> PyResult<Call> {
        let condition = condition(guard)?;
        Ok(self.call(async move |project| {
            Ok(Writer::new(project.create(&path, condition)?, Turn::begin(&project, &path)))
        }))
    }

    fn copy(&self, source: &Reader, to: String, guard: Guard, in_the_clear: bool) -> PyResult<Call> {
        let (source, condition) = (source.shared(), condition(guard)?);
        Ok(self.call(async move |project| {
            let project = if in_the_clear { project.in_the_clear() } else { project };
            saving(&project, &to, project.copy(&source, &to, condition)).await
        }))
    }

    fn copy_folder(&self, source: String, old: String, new: String, in_the_clear: bool) -> Call {
        let keel = self.0.keel.clone();
        self.call(async move |project| {
            let project = if in_the_clear { project.in_the_clear() } else { project };
            project.copy_folder(&keel.project(&source).await?, &old, &new).await
        })
    }

    fn remove(&self, path: String, guard: Guard) -> PyResult<Call> {
        let condition = condition(guard)?;
        Ok(self.call(async move |project| {
            let saved = project.remove(&path, condition).await?;
            Turn::begin(&project, &path).note_removal();
            Ok(saved.version.0)
        }))
    }

    fn require_unlocked(&self, path: String) -> Call {
        self.call(async move |project| project.require_unlocked(&path).await)
    }

    fn require_unshared(&self, folder: String) -> Call {
        self.call(async move |project| project.require_unshared(&folder).await)
    }

    fn remove_moved(&self, path: String, version: u64) -> Call {
        self.call(async move |project| {
            let saved = project.remove_moved(&path, VersionNumber(version)).await?;
            Turn::begin(&project, &path).note_removal();
            Ok(saved.version.0)
        })
    }

    fn lease_to_move(&self, folder: String) -> Call {
        self.call(async move |project| {
            Ok(project.lease_to_move(&folder).await?.map(|lease| FolderLease(Owned::new(Arc::new(lease)))))
        })
    }

    fn rename(&self, path: String, to: String, guard: Guard) -> PyResult<Call> {
        let condition = condition(guard)?;
        Ok(self.call(async move |project| {
            let version = saving(&project, &to, project.rename(&path, &to, condition)).await?;
            Turn::begin(&project, &path).note_removal();
            Ok(version)
        }))
    }

    fn certificate(&self, path: String, version: u64) -> Call {
        self.call(async move |project| project.certificate(&path, VersionNumber(version)).await)
    }

    fn outcome(&self, path: String, ticket: &str) -> PyResult<Call> {
        let ticket = ticket.trim().parse().map_err(PyValueError::new_err)?;
        Ok(self.call(async move |project| {
            Ok(project.outcome(&path, ticket).await?.map(|saved| saved.version.0))
        }))
    }
}

/// Runs an update that saves this path, and gives the number of the version that it made.
async fn saving(
    project: &keel::Project,
    path: &str,
    update: impl Future<Output = keel::Result<keel::Saved>>,
) -> keel::Result<u64> {
    let turn = Turn::begin(project, path);
    let _shared = turn.beside_others().await;
    let saved = update.await?;
    turn.note_save(&saved);
    Ok(saved.version.0)
}

async fn open(project: &keel::Project, path: &str, version: Option<u64>) -> keel::Result<keel::Reader> {
    match version {
        Some(number) => project.open_version(path, VersionNumber(number)).await,
        None => project.open(path).await,
    }
}
