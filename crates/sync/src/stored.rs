//! Files as Keel has them.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel::raw::Links;
use keel_client::{
    Attributes, Certified, Error, Kind, LeftBehind, Lister, Profile, Recency, User, WHOLE, origin_of,
};
use keel_proof::content::Content;
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{
    Era, Height, Key, Listed, Metadata, ProjectId, PublicKey, RequestId, Settings, Time, Version,
    VersionNumber,
};

use crate::listing::TooMany;
use crate::{Address, Remote, State};

/// The longest target of a link that Linux allows.
const LINK_BYTES: u64 = 4095;

/// How many versions each read of a history asks for. The one that is sought is nearly always the last but one.
const HISTORY_PAGES: [u32; 2] = [2, PAGE_ITEMS];

/// How long a project must keep an old version, for its user to notice that it was replaced.
const LEAST_HISTORY: Duration = Duration::from_secs(7 * 24 * 3600);

/// A profile's user, and how recent that user's listings must be.
#[derive(Clone, Copy)]
pub struct Session<'a> {
    pub profile: &'a Profile,
    pub user: &'a User,
    pub recency: Recency,
}

/// A file's version in Keel that is not a delete.
#[derive(Clone)]
pub struct Stored {
    pub address: Address,
    pub key: Key,
    pub number: VersionNumber,
    pub request: RequestId,
    /// See [`origin_of`].
    pub origin: Option<PublicKey>,
    pub content: Content,
    /// See [`Version::stored_in`].
    pub stored_in: Era,
    pub time: Time,
    pub born: Height,
    pub metadata: Metadata,
}

impl Session<'_> {
    /// Makes what the user has seen durable in the profile.
    pub fn remember(&self) -> Result<()> {
        Ok(self.profile.remember(self.user)?)
    }

    /// Whether this folder has a feed that tells all that a listing would.
    pub(crate) fn can_follow(&self, folder: &Remote) -> bool {
        let is_present = !folder.address.is_earlier() && LeftBehind::parse(&folder.address.project).is_none();
        is_present && self.recency == Recency::Fresh
    }

    /// Every file, link and folder marker in a folder and below it. A folder with none of these does not exist.
    pub async fn files_in(&self, folder: &Remote) -> Result<Vec<Stored>> {
        self.files_up_to(folder, usize::MAX).await
    }

    /// As [`Self::files_in`], or [`TooMany`].
    pub(crate) async fn files_up_to(&self, folder: &Remote, most: usize) -> Result<Vec<Stored>> {
        let mut pages = StoredPages::open(*self, folder).await?;
        let mut files = Vec::new();
        while let Some(more) = pages.next_of(most.saturating_add(1)).await? {
            files.extend(more);
            ensure!(files.len() <= most, TooMany);
        }
        Ok(files)
    }
}

/// The files of [`Session::files_in`], in order, some at a time.
pub(crate) struct StoredPages<'a> {
    session: Session<'a>,
    pub folder: Remote,
    reader: User,
    lister: Lister<'static>,
    has_files: bool,
}

impl<'a> StoredPages<'a> {
    pub async fn open(session: Session<'a>, folder: &Remote) -> Result<Self> {
        let reader = session.user.reader_of(folder.project, &folder.address.project).await;
        let reader = reader.with_context(|| folder.address.to_string())?;
        let mut lister = Lister::new(&reader, folder.join("").key(), "", session.recency);
        lister.skips_denied = LeftBehind::parse(&folder.address.project).is_some();
        Ok(Self { session, folder: folder.clone(), reader, lister, has_files: false })
    }

    /// At least one file, and about `wanted` at most. `None` at the end.
    pub async fn next_of(&mut self, wanted: usize) -> Result<Option<Vec<Stored>>> {
        let Remote { address, project, .. } = &self.folder;
        let mut files = Vec::new();
        while files.is_empty()
            && let Some(items) =
                self.lister.next_of(wanted).await.with_context(|| address.join("").to_string())?
        {
            files.extend(items.into_iter().filter_map(|item| match item {
                Listed::File { path, version } => Stored::of(address.with_path(path), *project, version),
                Listed::Folder { .. } => None,
            }));
        }
        if !self.has_files {
            self.require_folder(files.len()).await?;
            self.has_files = true;
        }
        if files.is_empty() {
            self.session.remember()?;
            return Ok(None);
        }
        Ok(Some(files))
    }

    /// Call it once the first files have been listed, or the listing has ended with none.
    async fn require_folder(&self, files: usize) -> Result<()> {
        let Remote { address, project, .. } = &self.folder;
        let path = &address.join("").path;
        let links =
            Links::new(&self.reader, Key::new(*project, ""), self.session.recency).after_reading(path);
        let look = Box::pin(links.require_none_above_listing(path, files)).await;
        self.session.remember()?;
        look.with_context(|| address.to_string())?;
        if files == 0 && !address.path.is_empty() {
            return Err(Error::NotFound("there is no such folder".into())).context(address.to_string());
        }
        Ok(())
    }
}

impl Stored {
    pub fn of(address: Address, project: ProjectId, version: Version) -> Option<Self> {
        let (origin, stored_in) = (origin_of(&version), version.stored_in());
        let Version { number, request, time, born, content, metadata, .. } = version;
        let key = Key::new(project, &address.path);
        Some(Self {
            key,
            address,
            number,
            request,
            origin,
            content: content?,
            stored_in,
            time,
            born,
            metadata,
        })
    }

    /// Whether the servers keep the bytes that this version names. A private project's writer can name others.
    pub async fn is_kept(&self, user: &User) -> Result<bool> {
        Ok(user.is_kept(&self.key, self.number, self.content).await?)
    }

    /// Another version of this file, unless it has expired.
    pub(crate) async fn earlier(&self, user: &User, number: VersionNumber) -> Result<Option<Self>> {
        let next = VersionNumber(number.0.saturating_add(1));
        let version =
            known_versions(user, &self.key, Some(next), 1).await?.into_iter().find(|it| it.number == number);
        Ok(version.and_then(|it| Self::of(self.address.clone(), self.key.project, it)))
    }

    /// Whether a recovery has kept this version without its bytes. Nothing is sent unless one came after the save.
    pub async fn is_lost(&self, user: &User) -> Result<bool> {
        let is_in_doubt = self.stored_in < user.client().era_at(&self.key)?;
        Ok(is_in_doubt && !self.has_bytes(user).await?)
    }

    /// Whether the ring has this version's bytes now.
    pub async fn has_bytes(&self, user: &User) -> Result<bool> {
        Ok(Box::pin(user.has_bytes(&self.key, self.number, self.content)).await?)
    }

    pub fn attributes(&self) -> Attributes {
        Attributes::of_labels(&self.address.path, self.content.size, &self.metadata)
    }

    pub fn state(&self) -> State {
        State {
            attributes: self.attributes(),
            content: self.content,
            stamp: None,
            version: Some(self.number),
            stored_in: self.stored_in,
        }
    }

    /// Fetches the target of a link.
    pub async fn link_target(&self, user: &User) -> Result<OsString> {
        ensure!(self.content.size <= LINK_BYTES, "it is marked as a link, but is too long to be one");
        Ok(OsString::from_vec(user.fetch(&self.key, self.content, WHOLE).await?.into()))
    }

    /// Whether this is a link whose target someone other than `user` chose.
    pub fn is_anothers_link(&self, user: &User) -> bool {
        self.attributes().kind == Kind::Link && self.origin != Some(user.key())
    }

    /// The metadata of a copy that `user` makes.
    pub(crate) fn metadata_of_copy(&self, user: &User) -> Metadata {
        let mut metadata = self.metadata.clone();
        user.label_copy(self.origin, self.content.size, &mut metadata);
        metadata
    }
}

/// A page of a file's history. A link's holder is shown none (rule W29), so to her every old version has expired.
async fn history_if_shown(
    user: &User,
    key: &Key,
    before: Option<VersionNumber>,
    limit: u32,
) -> Result<Option<Certified<Vec<Version>>>> {
    match user.history(key, before, limit, Recency::NEVER_BACKWARD).await {
        Err(Error::Denied) => Ok(None),
        page => Ok(Some(page?)),
    }
}

/// The versions of [`history_if_shown`].
pub(crate) async fn known_versions(
    user: &User,
    key: &Key,
    before: Option<VersionNumber>,
    limit: u32,
) -> Result<Vec<Version>> {
    Ok(history_if_shown(user, key, before, limit).await?.map(|page| page.value).unwrap_or_default())
}

/// Whether Keel proves that one of this file's recent versions has this content, and stays for [`LEAST_HISTORY`].
///
/// ⚠ A version that was stored in an earlier era proves nothing, since a recovery can keep a version whose bytes are lost.
/// Nor does being listed, since a version that is past a limit is listed until the ring drops it.
pub(crate) async fn is_in_history(user: &User, key: &Key, content: Content) -> Result<bool> {
    let (mut later, mut successor) = (0, None::<(VersionNumber, Time)>);
    for limit in HISTORY_PAGES {
        let Some(page) = history_if_shown(user, key, successor.map(|it| it.0), limit).await? else { break };
        for version in page.iter() {
            if version.content != Some(content) {
                (later, successor) = (later + 1, Some((version.number, version.time)));
                continue;
            }
            let is_of_this_era = version.stored_in() == page.certificate.header.era;
            if let Some((number, time)) = successor {
                // If the version that replaced it has gone, only its own time is certainly early enough.
                let replaced = if number.count() == version.number.count() + 1 { time } else { version.time };
                let settings = user.ledger_at(key, Recency::NEVER_BACKWARD).await?.value.settings;
                let now = keel_net::now().max(page.certificate.header.time);
                if !keeps_long_enough(&settings, later, now.since(replaced)) {
                    return Ok(false);
                }
            }
            return Ok(is_of_this_era && user.is_kept(key, version.number, content).await?);
        }
    }
    Ok(false)
}

/// Whether an old version has [`LEAST_HISTORY`] left, if it has this many `later` ones and was replaced this long ago.
pub(crate) fn keeps_long_enough(settings: &Settings, later: u64, replaced: Duration) -> bool {
    settings.keep_versions.is_none_or(|count| later <= count)
        && settings.keep_for().is_none_or(|age| age >= replaced + LEAST_HISTORY)
}
