//! A listing of a folder in Keel that its feed keeps current.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use keel_client::{Changed, Class, Error, Feed};
use keel_proof::{Time, Version};

use crate::listing::if_found;
use crate::scope::Scope;
use crate::{Entry, Excludes, Listing, Remote, Session, Stored, keel_cause};

/// ⚠ A source's listing never has a version without all that were saved before it. One page of the feed shows one moment.
/// A round of several pages or rings does not, so its versions wait until a later, fresh round has found what it missed.
pub struct Followed {
    top: Remote,
    feed: Feed,
    is_source: bool,
    files: BTreeMap<String, Stored>,
    /// The versions that the feed has given, and `files` lacks.
    waiting: Vec<(String, Version)>,
    /// The time of the latest version that has been seen.
    latest: Time,
    round: FeedRound,
    /// The names that have changed since the caller last emptied this.
    pub changed: BTreeSet<String>,
}

struct FeedRound {
    pages: usize,
    /// It finds all that was saved before any version of up to this time.
    finds_all_until: Option<Time>,
    has_ended: bool,
}

impl Session<'_> {
    /// As [`Self::files_up_to`]. ⚠ One ring can get an output after it was listed, and the next its marker before. So the feed
    /// completes a listing of several rings. It needs a folder that it [can follow](Self::can_follow).
    pub(crate) async fn files_at_one_moment(&self, folder: &Remote, most: usize) -> Result<Vec<Stored>> {
        let rings = || self.user.client().eras_below(&folder.join("").key()).map_or(1, |eras| eras.len());
        if rings() == 1 {
            let files = self.files_up_to(folder, most).await?;
            // The listing may have met a split.
            if rings() == 1 {
                return Ok(files);
            }
        }
        let mut followed = match Followed::begin_up_to(*self, folder, true, most).await {
            // A guest may be able to list it all the same.
            Err(error) if keel_cause(&error).is_some_and(|it| it.class() != Class::Unavailable) => {
                return self.files_up_to(folder, most).await;
            }
            followed => followed?,
        };
        followed.catch_up().await?;
        if followed.files.is_empty() {
            return self.files_up_to(folder, most).await;
        }
        self.remember()?;
        Ok(followed.files.into_values().collect())
    }
}

impl Followed {
    pub async fn begin(session: Session<'_>, folder: &Remote, is_source: bool) -> Result<Self> {
        Self::begin_up_to(session, folder, is_source, usize::MAX).await
    }

    async fn begin_up_to(
        session: Session<'_>,
        folder: &Remote,
        is_source: bool,
        most: usize,
    ) -> Result<Self> {
        let top = folder.join("");
        // The feed begins first, so each save is in the listing or in the feed. Its first round is fresh.
        let feed = Feed::from_now(session.user, top.key()).await.with_context(|| top.address.to_string())?;
        let files = if_found(session.files_up_to(folder, most).await)?.unwrap_or_default();
        let latest = files.iter().map(|file| file.time).max().unwrap_or(Time(0));
        let files = files.into_iter().map(|file| (file.address.name_in(&top.address).into(), file)).collect();
        let round = FeedRound { pages: 0, finds_all_until: Some(latest), has_ended: false };
        Ok(Self { top, feed, is_source, files, waiting: Vec::new(), latest, round, changed: BTreeSet::new() })
    }

    /// Pauses, and then takes in what has changed. If that fails or is dropped, the next call goes on.
    pub async fn look(&mut self) -> Result<()> {
        if self.waiting.is_empty() {
            self.feed.pause().await;
            self.note_round(false);
            self.read_round().await?;
        }
        if !self.waiting.is_empty() {
            self.begin_round(true);
            self.read_round().await?;
        }
        Ok(())
    }

    /// Takes in all that was saved before now. A source needs a [`Self::look`] after it.
    pub async fn catch_up(&mut self) -> Result<()> {
        self.read_round().await?;
        self.begin_round(true);
        self.read_round().await
    }

    /// Takes in what the nearest server has.
    pub async fn follow(&mut self) -> Result<()> {
        self.begin_round(false);
        self.read_round().await
    }

    fn begin_round(&mut self, is_fresh: bool) {
        self.feed.begin_round(is_fresh);
        self.note_round(is_fresh);
    }

    fn note_round(&mut self, is_fresh: bool) {
        if self.round.has_ended {
            let finds_all_until = if is_fresh { Some(self.latest) } else { None };
            self.round = FeedRound { pages: 0, finds_all_until, has_ended: false };
        }
    }

    /// Reads the feed to the end of its round.
    async fn read_round(&mut self) -> Result<()> {
        while let Some(Changed { versions, reset }) =
            self.feed.next().await.with_context(|| self.top.address.to_string())?
        {
            if let Some((from, until)) = reset {
                let is_void =
                    |path: &String| *path >= from && until.as_ref().is_none_or(|until| path < until);
                let void = self.files.extract_if(.., |_, file| is_void(&file.address.path));
                self.changed.extend(void.map(|(name, _)| name));
                self.waiting.retain(|(path, _)| !is_void(path));
                // What is given again must not look deleted meanwhile.
                self.round.finds_all_until = Some(Time(u64::MAX));
            }
            self.round.pages += 1;
            self.latest = versions.iter().map(|(_, version)| version.time).fold(self.latest, Time::max);
            self.waiting.extend(versions);
        }
        self.round.has_ended = true;
        let takes_all = !self.is_source || self.round.pages == 1;
        let mut held = BTreeSet::new();
        for (path, version) in std::mem::take(&mut self.waiting) {
            // A file's versions keep their order, even if its ring's time has fallen back.
            if (takes_all || Some(version.time) <= self.round.finds_all_until) && !held.contains(&path) {
                self.take(path, version);
            } else {
                held.insert(path.clone());
                self.waiting.push((path, version));
            }
        }
        Ok(())
    }

    fn take(&mut self, path: String, version: Version) {
        let address = self.top.address.with_path(path);
        let name = address.name_in(&self.top.address).to_owned();
        match Stored::of(address, self.top.project, version) {
            Some(file) => self.files.insert(name.clone(), file),
            None => self.files.remove(&name),
        };
        self.changed.insert(name);
    }

    /// As [`Listing::of_keel`], for a part of the folder. ⚠ It is right only at the end of a round.
    pub fn list(&self, scope: &Scope, excludes: &Excludes) -> Result<Listing> {
        list_part(&self.top, &self.files, scope, excludes)
    }
}

/// `files` has all that is in the scope, and a name in each folder on the way that exists.
pub fn list_part(
    top: &Remote,
    files: &BTreeMap<String, Stored>,
    scope: &Scope,
    excludes: &Excludes,
) -> Result<Listing> {
    if files.is_empty() && !top.address.path.is_empty() {
        return Err(Error::NotFound("there is no such folder".into())).context(top.address.to_string());
    }
    let selected = scope.select(files).into_iter().map(|(_, file)| file.clone());
    let mut listing = Listing::of_stored(selected, top, excludes);
    let exists = |folder: &String| {
        files.range(folder.clone()..).next().is_some_and(|(name, _)| name.starts_with(folder))
    };
    for folder in scope.folders().filter(|folder| exists(folder) && !excludes.cover(folder)) {
        listing.entries.entry(folder).or_insert(Entry::Implied);
    }
    Ok(listing)
}
