//! What every user's command works with: the profile's user, and a way to show results.
//!
//! Nothing is shown until the headers behind it are durable in the profile. Otherwise a crash could let
//! the next command show something older.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use keel::raw::{Handle, Settings, directory_with_site};
use keel::{Certified, Keel, Reader};
use keel_client::{Class, Error, LeftBehind, Profile, Recency, User};
use keel_proof::{Directory, Key, ProjectId, SiteId, Version, VersionNumber};
pub use keel_sync::Stored;
use keel_sync::{Remote, Session};
use rustix::fs::Mode;

use super::address::Address;
use super::exit::{Reworded, has_reader_left, is_unavailable, usage};
use super::show::{self, Line};
use crate::commands::typed;

/// How many files are looked up together.
pub const LOOKUPS_AT_ONCE: usize = 512;

#[derive(clap::Args)]
#[command(next_help_heading = "Options for files and projects")]
pub struct Options {
    /// Print each result as one line of JSON.
    #[arg(long, global = true)]
    pub json: bool,
    /// Take what the nearest server has, if it is at most this old (30, 30s, 5m). Reads are fresh without it.
    #[arg(long, global = true, value_name = "TIME", value_parser = typed::wait)]
    max_stale: Option<Duration>,
    /// If no quorum answers, take the newest state that any server can prove, and say how old it is.
    #[arg(long, global = true, conflicts_with = "max_stale")]
    newest: bool,
    /// Give up on a request after this long [default: 10s for a read, 30s for an update].
    #[arg(long, global = true, value_name = "TIME", value_parser = typed::wait)]
    pub timeout: Option<Duration>,
    /// Work from this site, rather than your profile's.
    #[arg(long, global = true, env = "KEEL_SITE")]
    pub site: Option<String>,
}

pub struct UserCtx {
    /// Its fresh reads need only have what was saved before the command began (rule Q6).
    pub keel: Keel,
    /// The same user, for the commands that still work with the client.
    handle: Handle,
    pub json: bool,
    pub umask: u32,
    /// The project that each name has meant in this command.
    projects: Mutex<BTreeMap<String, ProjectId>>,
}

/// A version that is not a delete, and the certified answer that it came in.
pub struct Found {
    pub address: Address,
    pub version: Certified<Version>,
    project: keel::Project,
}

impl Found {
    pub fn open(&self) -> Result<Reader> {
        Ok(self.project.open_found(&self.address.path, self.version.value.clone())?)
    }

    pub fn stored(self) -> Stored {
        Stored::of(self.address, self.project.id(), self.version.value).expect("a delete is not found")
    }
}

impl Options {
    pub fn profile(&self) -> Result<Profile> {
        let profile = Profile::open(Profile::usual_place()?)?;
        let Some(name) = &self.site else { return Ok(profile) };
        let site = profile.directory().site_named(name).map_or_else(|| later_site(&profile, name), Ok)?;
        Ok(profile.at(site))
    }

    pub fn recency(&self) -> Recency {
        self.max_stale.map_or(if self.newest { Recency::Newest } else { Recency::Fresh }, Recency::Within)
    }
}

impl Deref for UserCtx {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl UserCtx {
    pub fn open(options: &Options) -> Result<Self> {
        // No command reads a byte twice.
        let settings = Settings {
            recency: options.recency(),
            is_fresh_once: true,
            patience: options.timeout,
            cache_bytes: 0,
        };
        let handle = Handle::new(options.profile()?, settings)?;
        Ok(Self {
            keel: handle.clone().into(),
            handle,
            json: options.json,
            umask: umask(),
            projects: Mutex::default(),
        })
    }

    /// The project that an address names, or its earlier state.
    pub async fn project_of(&self, address: &Address) -> Result<keel::Project> {
        let project = self.keel.project(&address.project).await;
        let project =
            if address.is_earlier() { project.with_context(|| address.to_string())? } else { project? };
        self.require_not_made_anew(project.present_name(), project.id()).map(|()| project)
    }

    /// As [`Self::project_of`]. An earlier state is refused, so that no command takes it for the present.
    pub async fn present(&self, address: &Address) -> Result<keel::Project> {
        if address.is_earlier() {
            return Err(Error::ReadOnly).with_context(|| address.to_string());
        }
        self.project_of(address).await
    }

    /// The present project of this name.
    pub async fn named(&self, name: &str) -> Result<keel::Project> {
        self.present(&Address { project: name.into(), path: String::new() }).await
    }

    /// The project to which bytes are about to be sent. `--max-stale` does not apply to its name.
    pub async fn project_to_save(&self, address: &Address) -> Result<keel::Project> {
        let project = self.keel.project_to_save(&address.project).await?;
        self.require_not_made_anew(project.present_name(), project.id()).map(|()| project)
    }

    /// ⚠ A name means one project for the whole command. What was planned for a project that has been removed
    /// meanwhile must not be done to the next, where the same version numbers are other files.
    fn require_not_made_anew(&self, name: &str, id: ProjectId) -> Result<()> {
        let mut projects = self.projects.lock().unwrap_or_else(PoisonError::into_inner);
        if *projects.entry(name.into()).or_insert(id) != id {
            let why = format!("the project {name:?} has just been made anew; run the command again");
            return Err(Error::NotFound(why).into());
        }
        Ok(())
    }

    /// The key of a present file. An earlier state is refused, so that no command takes it for the present.
    pub async fn key(&self, address: &Address) -> Result<Key> {
        if address.is_earlier() {
            return Err(Error::ReadOnly).with_context(|| address.to_string());
        }
        Ok(self.remote(address).await?.key())
    }

    /// The key, and the user who reads the state that the address names.
    pub async fn reader(&self, address: &Address) -> Result<(User, Key)> {
        let key = self.remote(address).await?.key();
        let reader = self.reader.reader_of(key.project, &address.project).await;
        Ok((reader.with_context(|| address.to_string())?, key))
    }

    pub async fn remote(&self, address: &Address) -> Result<Remote> {
        Ok(Remote { address: address.clone(), project: self.project_of(address).await?.id() })
    }

    /// Refuses two addresses that name one project in two ways, since the checks for overlap compare their text.
    pub async fn require_one_spelling(&self, a: &Address, b: &Address) -> Result<()> {
        let has_an_id = [a, b].iter().any(|address| LeftBehind::parse(&address.project).is_some());
        if has_an_id
            && !a.is_earlier()
            && a.project != b.project
            && self.key(a).await?.project == self.key(b).await?.project
        {
            return usage("both addresses are in the same project; write it in the same way in both");
        }
        Ok(())
    }

    /// The latest version of a file, or the one with this number. A delete is "not found".
    pub async fn find(&self, address: &Address, number: Option<u64>) -> Result<Found> {
        let project = self.project_of(address).await?;
        let version = project.find(&address.path, number.map(VersionNumber)).await;
        Ok(Found {
            version: version.with_context(|| address.to_string())?,
            address: address.clone(),
            project,
        })
    }

    /// As [`Self::find`], and opened. A link is followed, unless a version is named.
    async fn find_data(&self, address: &Address, number: Option<u64>) -> Result<(Reader, Stored)> {
        if number.is_some() {
            let found = self.find(address, number).await?;
            return Ok((found.open()?, found.stored()));
        }
        let project = self.project_of(address).await?;
        let (path, version) =
            project.find_followed(&address.path).await.with_context(|| address.to_string())?;
        let reader = project.open_found(&path, version.clone())?;
        Ok((
            reader,
            Stored::of(address.with_path(path), project.id(), version).expect("a delete is not found"),
        ))
    }

    /// As [`Self::find_data`], for many files at once. The results are in order, and end with the first error.
    pub async fn find_all(
        &self,
        addresses: impl IntoIterator<Item = &Address>,
        number: Option<u64>,
    ) -> Vec<Result<(Reader, Stored)>> {
        let lookups = stream::iter(addresses).map(|address| self.find_data(address, number));
        let mut lookups = lookups.buffered(LOOKUPS_AT_ONCE);
        let mut files = Vec::new();
        while files.last().is_none_or(Result::is_ok)
            && let Some(found) = lookups.next().await
        {
            files.push(found);
        }
        files
    }

    /// The error for an address at which a read has just found nothing. If a link is on its way, it names that.
    pub async fn absent(&self, address: &Address, why: &str) -> anyhow::Error {
        let look =
            async { anyhow::Ok(self.project_of(address).await?.require_no_link_above(&address.path).await?) };
        look.await.map_or_else(|error| error.context(address.to_string()), |()| not_found(address, why))
    }

    /// Fails if a file has the name of this folder, or of one above it.
    pub async fn require_room_for(&self, folder: &Address) -> Result<()> {
        Ok(self.project_to_save(folder).await?.require_room(&folder.join("").path).await?)
    }

    /// See [`Self::project_to_save`].
    pub async fn remote_to_save(&self, address: &Address) -> Result<Remote> {
        Ok(Remote { address: address.clone(), project: self.project_to_save(address).await?.id() })
    }

    pub fn session(&self) -> Session<'_> {
        Session { profile: &self.profile, user: &self.user, recency: self.recency }
    }

    pub fn remember(&self) -> Result<()> {
        self.session().remember().map_err(|error| self.after_updates(error))
    }

    /// If the results of an update cannot be recorded or printed, they go to standard error.
    pub fn show(&self, lines: impl IntoIterator<Item = Line>) -> Result<()> {
        if !self.user.session().has_signed() {
            return self.remember().and_then(|()| show::print(lines, self.json));
        }
        let lines = Vec::from_iter(lines);
        let print = |()| show::print(&lines, self.json).map_err(|error| self.after_updates(error));
        let shown = self.remember().and_then(print);
        if shown.as_ref().is_err_and(is_unavailable) {
            _ = show::write(std::io::stderr().lock(), lines, self.json);
        }
        shown
    }

    /// ⚠ Once an update is sent, a fault on this machine must not pass for that update's failure.
    fn after_updates(&self, error: anyhow::Error) -> anyhow::Error {
        if !self.user.session().has_signed() || has_reader_left(&error) {
            return error;
        }
        let why = format!(
            "any change that this command has made stands, but it cannot record or print that: {error:#}"
        );
        Reworded { why, class: Class::Unavailable }.into()
    }
}

/// No call only reads the umask. The one that is set for an instant lets no other user in.
fn umask() -> u32 {
    let umask = rustix::process::umask(Mode::RWXG | Mode::RWXO);
    rustix::process::umask(umask);
    umask.as_raw_mode()
}

pub fn not_found(address: &Address, why: impl Into<String>) -> anyhow::Error {
    anyhow::Error::new(Error::NotFound(why.into())).context(address.to_string())
}

pub fn site_named(directory: &Directory, name: &str) -> Result<SiteId> {
    let names: Vec<_> = directory.sites.values().map(|site| site.name.as_str()).collect();
    directory
        .site_named(name)
        .map_or_else(|| usage(format!("no site is named {name:?}; there are {}", names.join(", "))), Ok)
}

/// Finds a site that has joined since the profile was made. It takes a thread of its own, since the caller may or may
/// not be in a runtime.
fn later_site(profile: &Profile, name: &str) -> Result<SiteId> {
    let find = async { site_named(&*directory_with_site(profile, name).await?, name) };
    let run = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(find);
    std::thread::scope(|threads| threads.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
