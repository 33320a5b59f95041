//! The connection to a cluster, for one user.

mod cluster;
mod removal;
mod set_aside;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use keel_client::{Certified, LeftBehind, Profile, Recency, split_name};

use crate::raw::{Handle, Settings, directory_with_site};
use crate::{Project, Result};
pub use cluster::{Catalog, NewProject};
pub use removal::{Choice, ProjectRemoval, Restored};

/// `keel run` sets this environment variable. A program that finds it may use [`Freshness::SinceOpen`].
pub const JOB_VARIABLE: &str = "KEEL_JOB";

/// One user's connections, and a cache of verified bytes. Clones share both.
#[derive(Clone)]
pub struct Keel(pub(crate) Handle);

/// How to open a [`Keel`]. Begin with [`Options::default`], and set what differs.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    /// The profile's folder. The default is that of the `keel` command, which `KEEL_HOME` can name.
    pub profile: Option<PathBuf>,
    /// The site to work from, if it is not the profile's.
    pub site: Option<String>,
    /// How long each request may take. The default is 10 s for a read, and 30 s for an update.
    pub timeout: Option<Duration>,
    /// How new each answer must be.
    pub freshness: Freshness,
    /// The most bytes of content that the cache holds. The default is 256 MiB.
    pub cache_bytes: u64,
}

/// How new an answer must be. It is never older than what the user has already seen or saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Freshness {
    /// It reflects every save that ended before the call began. Each call takes a round trip between sites.
    #[default]
    Always,
    /// It reflects every save that ended before the [`Keel`] was opened. Only the first read of each ring takes a round
    /// trip between sites, so this suits a job that reads many files.
    SinceOpen,
    /// It is at most this old. That needs no other site, so it works at one that is cut off.
    Within(Duration),
    /// As `Always` if a quorum answers soon. Otherwise it is the newest that any server in reach can prove, and
    /// [`Keel::age`] says how old that is.
    Newest,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            profile: None,
            site: None,
            timeout: None,
            freshness: Freshness::default(),
            cache_bytes: 256 << 20,
        }
    }
}

impl From<Handle> for Keel {
    fn from(handle: Handle) -> Self {
        Self(handle)
    }
}

impl Keel {
    /// Opens the user's profile, with the default [`Options`].
    pub async fn open() -> Result<Self> {
        Self::open_with(Options::default()).await
    }

    /// Opens a profile. Connections are made when they are first needed.
    pub async fn open_with(options: Options) -> Result<Self> {
        let mut profile = Profile::open(options.profile.clone().map_or_else(Profile::usual_place, Ok)?)?;
        if let Some(site) = &options.site {
            profile = at_site(profile, site).await?;
        }
        let recency = match options.freshness {
            Freshness::Always | Freshness::SinceOpen => Recency::Fresh,
            Freshness::Newest => Recency::Newest,
            Freshness::Within(age) => Recency::Within(age),
        };
        let (is_fresh_once, Options { timeout: patience, cache_bytes, .. }) =
            (options.freshness == Freshness::SinceOpen, options);
        Ok(Self(
            Handle::new(profile, Settings { recency, is_fresh_once, patience, cache_bytes })?.writable()?,
        ))
    }

    /// Under [`Freshness::Newest`], how old the oldest state is that answers now come from. `None` while they are fresh.
    pub fn age(&self) -> Option<Duration> {
        self.0.user.client().age_of_newest()
    }

    /// The same user, whose reads are fresh even where the [`Freshness`] allows an age.
    pub fn fresh(&self) -> Self {
        let mut keel = self.clone();
        keel.0.recency = Recency::Fresh;
        keel
    }

    /// The same user, for one act that takes many calls. Fresh reads have every save that ended before this call, so only
    /// the first of them in each ring takes a round trip between sites.
    pub fn for_one_call(&self) -> Self {
        Self(self.0.for_one_call())
    }

    /// The same user, who may give a file and a folder each name that both kinds have among these paths, as S3 does. No disk
    /// can hold such a pair.
    pub fn keeping_pairs(&self, paths: &[String]) -> Self {
        let mut keel = self.clone();
        keel.0.user = keel.0.user.keeping_pairs(paths.iter());
        keel
    }

    /// Whether this answer has every save that ended before it was asked for, or before the start of a job.
    pub fn is_fresh<T>(&self, answer: &Certified<T>) -> bool {
        self.0.recency == Recency::Fresh || self.0.recency == Recency::Newest && answer.age.is_zero()
    }

    /// The project that this name means to the user. If that project was removed and someone else has taken the name,
    /// this fails. The handle stays with one project, whatever happens to the name afterwards.
    ///
    /// `demo@paper-1` opens a snapshot, and `demo@2027-03-01T09:00:00Z` the project as it was then. Those can only be read.
    /// `demo~ID` opens a project that has lost its name.
    pub async fn project(&self, name: &str) -> Result<Project> {
        self.open_project(name, self.0.recency).await
    }

    /// As [`Self::project`], for a project that is about to be given files. Its name and its files are read
    /// [fresh](Project::fresh), and the name may have no `@` or `~`.
    pub async fn project_to_save(&self, name: &str) -> Result<Project> {
        if split_name(name).1.is_some() {
            return Err(keel_client::Error::ReadOnly.into());
        }
        let project = self.open_project(name, Recency::Fresh).await?;
        project.require_takes_files()?;
        Ok(project.fresh())
    }

    async fn open_project(&self, name: &str, recency: Recency) -> Result<Project> {
        self.0.recall()?;
        let known = self.0.user.client().known_project(name).map(|project| project.id);
        let opened = Box::pin(self.find_project(name, recency)).await;
        // To confirm a name shows the user nothing new, so it need not wait for the disk.
        if !opened.as_ref().is_ok_and(|project| Some(project.id()) == known) {
            self.0.remember().await?;
        }
        opened
    }

    async fn find_project(&self, name: &str, recency: Recency) -> Result<Project> {
        let mut handle = self.0.clone();
        let id = if let Some(left) = LeftBehind::parse(name) {
            handle.reader = handle.reader.reader_of(left.project, name).await?;
            left.project
        } else {
            let (reader, project) = handle.reader.open_project(name, recency).await?;
            handle.reader = reader;
            handle.user = handle.user.by_name(&project);
            project.id
        };
        // The project's own handle acts through the user who reads its state, and who refuses every change.
        if handle.reader.earlier().is_some() {
            handle.user = handle.reader.clone();
        }
        Ok(Project::new(handle, id, name))
    }

    /// The names of all projects, whether or not the user may read them.
    pub async fn projects(&self) -> Result<Vec<String>> {
        Ok(self.records().await?.into_iter().map(|project| project.name).collect())
    }

    /// Whether a file that begins with these bytes holds one of Keel's secret keys. Give the first 100, or all.
    /// A bare key looks like any hash, so for such bytes it fails if the catalog does not answer.
    pub async fn is_secret(&self, start: &[u8]) -> Result<bool> {
        Ok(self.0.user.is_secret(start).await?)
    }
}

/// The profile, at another site. That site may have joined since the profile was made.
async fn at_site(profile: Profile, name: &str) -> Result<Profile> {
    let site = match profile.directory().site_named(name) {
        None => directory_with_site(&profile, name).await?.site_named(name),
        known => known,
    };
    // Python connects within its first call, where `NotFound` would pass for a missing file.
    let site = site.ok_or_else(|| io::Error::other(format!("no site is named {name:?}")));
    Ok(profile.at(site.map_err(keel_client::Error::io("cannot connect"))?))
}
