//! The connection to a cluster, for one user.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use keel_client::{FloorStore, Profile, Recency, User};

use crate::cache::Cache;
use crate::{Project, Result};

/// `keel run` sets this environment variable. A program that finds it may use [`Freshness::SinceOpen`].
pub const JOB_VARIABLE: &str = "KEEL_JOB";

/// One user's connections, and a cache of verified bytes. Clones share both.
#[derive(Clone)]
pub struct Keel(Arc<Shared>, Option<User>);

struct Shared {
    user: User,
    /// The same user, for reads at [`Self::recency`].
    reader: User,
    recency: Recency,
    floors: Arc<FloorStore>,
    cache: Cache,
}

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

impl Keel {
    /// Opens the user's profile, with the default [`Options`].
    pub async fn open() -> Result<Self> {
        Self::open_with(Options::default()).await
    }

    /// Opens a profile. Connections are made when they are first needed.
    pub async fn open_with(options: Options) -> Result<Self> {
        let mut profile = Profile::open(options.profile.map_or_else(Profile::usual_place, Ok)?)?;
        if let Some(site) = &options.site {
            profile = at_site(profile, site).await?;
        }
        let user = profile.connect()?;
        user.client().set_catalog_patience(options.timeout);
        let user = options.timeout.map_or(user.clone(), |patience| user.with_patience(patience));
        let (reader, recency) = match options.freshness {
            Freshness::Always => (user.clone(), Recency::Fresh),
            Freshness::SinceOpen => (user.since_now(), Recency::Fresh),
            Freshness::Within(age) => (user.clone(), Recency::Within(age)),
        };
        let (floors, cache) = (FloorStore::new(profile, user.clone())?, Cache::new(options.cache_bytes));
        Ok(Self(Arc::new(Shared { user, reader, recency, floors, cache }), None))
    }

    /// The project that this name means to the user. If that project was removed and someone else has taken the name,
    /// this fails. The handle stays with one project, whatever happens to the name afterwards.
    ///
    /// `demo@paper-1` opens a snapshot, and `demo@2027-03-01T09:00:00Z` the project as it was then. Those can only be read.
    pub async fn project(&self, name: &str) -> Result<Project> {
        let (reader, project) =
            self.remembering(async { Ok(self.0.reader.open_project(name, self.0.recency).await?) }).await?;
        // The project's own clone acts through the user who reads its state, and who refuses every change.
        let earlier = reader.earlier().is_some().then_some(reader);
        Ok(Project::new(Self(Arc::clone(&self.0), earlier), project))
    }

    /// The names of all projects, whether or not the user may read them.
    pub async fn projects(&self) -> Result<Vec<String>> {
        let projects = self.remembering(async { Ok(self.user().projects(self.0.recency).await?) }).await?;
        Ok(projects.into_iter().map(|project| project.name).collect())
    }

    /// Runs a call between two exchanges with the profile. So it starts from all that the user's other programs have
    /// seen, and they start from its answer. "Not found" and "conflict" are answers too.
    pub(crate) async fn remembering<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.0.floors.recall()?;
        let result = call.await;
        let remembered = self.0.floors.remember().await;
        let value = result?;
        remembered?;
        Ok(value)
    }

    pub(crate) fn user(&self) -> &User {
        self.1.as_ref().unwrap_or(&self.0.user)
    }

    /// The user and the recency that give the chosen [`Freshness`].
    pub(crate) fn reader(&self) -> (&User, Recency) {
        (self.1.as_ref().unwrap_or(&self.0.reader), self.0.recency)
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.0.cache
    }
}

/// The profile, at another site. That site may have joined since the profile was made.
async fn at_site(profile: Profile, name: &str) -> Result<Profile> {
    let mut site = profile.directory().site_named(name);
    if site.is_none() {
        let user = profile.connect()?;
        user.client().refresh_layout().await?;
        profile.remember(&user)?;
        site = user.client().directory().site_named(name);
    }
    // Python connects within its first call, where `NotFound` would pass for a missing file.
    let site = site.ok_or_else(|| io::Error::other(format!("no site is named {name:?}")));
    Ok(profile.at(site.map_err(keel_client::Error::io("cannot connect"))?))
}
