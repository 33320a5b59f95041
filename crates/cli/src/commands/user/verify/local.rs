//! `keel verify --local`: whether what is on this machine would come back from Keel.

use std::path::Path;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel::Kind;
use keel_sync::{Address, Entries, Entry, Lack, Listing, LocalEntry, LocalPath, OutwardLink, Unstorable};

use super::checks::{AT_ONCE, Lost};
use crate::commands::user::user_ctx::{Stored, UserCtx};

const LOST: &str = "Keel has lost its bytes; save it again";

/// How what is on this machine differs from a download.
#[derive(Default)]
pub struct Findings {
    pub unsaved: Vec<Unsaved>,
    pub extras: Vec<Address>,
    pub outward_links: Vec<OutwardLink>,
    pub has_other_top: bool,
}

pub struct Unsaved {
    pub path: LocalPath,
    pub why: String,
}

/// What is left of two listings without the files that are the same in both. The rest can be judged only as a whole, since
/// a disk may spell a name otherwise.
#[derive(Default)]
pub struct Unsettled {
    local: Entries,
    saved: Listing,
}

impl Unsettled {
    /// Takes all that each side has of the next run of names.
    pub async fn add(
        &mut self,
        user_ctx: &UserCtx,
        mut local: Entries,
        saved: Entries,
        lost: &Lost,
    ) -> Result<()> {
        let reached = saved.keys().next_back().cloned().unwrap_or_default();
        self.saved.entries.extend(saved);
        let saved = &self.saved;
        // A later part could still show that Keel has a folder of the same name.
        let pairs = local.iter().filter(|(name, entry)| {
            !entry.is_folder() && saved.entries.contains_key(*name) && format!("{name}/") <= reached
        });
        let compare = async |(name, entry): (&String, &Entry)| {
            let difference = difference(user_ctx, name, entry, saved, lost).await?;
            anyhow::Ok(if difference.is_none() { Some(name.clone()) } else { None })
        };
        let same: Vec<_> = stream::iter(pairs).map(compare).buffer_unordered(AT_ONCE).try_collect().await?;
        for name in same.into_iter().flatten() {
            local.remove(&name);
            self.saved.entries.remove(&name);
        }
        self.local.extend(local);
        Ok(())
    }

    /// `local` has all that the walk of `top` has found besides its entries.
    pub async fn into_findings(
        self,
        user_ctx: &UserCtx,
        top: &LocalPath,
        mut local: Listing,
        lost: &Lost,
    ) -> Result<Findings> {
        local.entries = self.local;
        local.respell(top, &self.saved);
        Ok(Findings {
            extras: extras(&local, &self.saved),
            outward_links: std::mem::take(&mut local.outward_links),
            has_other_top: has_other_top(&local, &self.saved, user_ctx.umask),
            unsaved: check_folder(user_ctx, local, &self.saved, lost).await?,
        })
    }
}

/// Compares the bytes of one file that the user named.
pub async fn check_file(
    user_ctx: &UserCtx,
    path: &Path,
    saved: &Stored,
    lost: &Lost,
) -> Result<Option<Unsaved>> {
    if lost.contains_key(&saved.key) {
        return Ok(Some(Unsaved { path: LocalPath::top(path), why: LOST.into() }));
    }
    let is_same = if saved.attributes().kind == Kind::Link {
        let link = LocalEntry::at(&LocalPath::typed(path)?)?.map(Entry::Local);
        match link {
            Some(link) => link.shared_content(&Entry::Keel(saved.clone()), &user_ctx.user).await?.is_some(),
            None => false,
        }
    } else {
        user_ctx.user.matches_file(&saved.key, saved.content, path).await?
            && saved.is_kept(&user_ctx.user).await?
    };
    Ok((!is_same).then(|| Unsaved { path: LocalPath::top(path), why: "Keel holds something else".into() }))
}

/// The one file that the user named, if it is saved as a link. What it leads to is not checked then.
pub fn link_at(path: &Path, saved: &Stored) -> Result<Option<OutwardLink>> {
    let target = path.read_link().ok().filter(|_| saved.attributes().kind == Kind::Link);
    target.map(|target| Ok(OutwardLink { path: LocalPath::typed(path)?, target })).transpose()
}

async fn check_folder(
    user_ctx: &UserCtx,
    local: Listing,
    saved: &Listing,
    lost: &Lost,
) -> Result<Vec<Unsaved>> {
    let unstorable = |Unstorable { path, why, .. }| Unsaved { path, why: format!("cannot be stored: {why}") };
    let mut unsaved: Vec<_> = local.unstorable.into_iter().map(unstorable).collect();
    let check = async |(name, entry): (String, Entry)| {
        (difference(user_ctx, &name, &entry, saved, lost).await, entry)
    };
    let mut checks = stream::iter(local.entries).map(check).buffered(AT_ONCE);
    while let Some((why, entry)) = checks.next().await {
        if let (Some(why), Entry::Local(local)) = (why?, entry) {
            unsaved.push(Unsaved { path: local.path, why: why.into() });
        }
    }
    Ok(unsaved)
}

/// What a download would have, and the local folder lacks. A folder is named only if nothing in it is.
fn extras(local: &Listing, saved: &Listing) -> Vec<Address> {
    let mut extras: Vec<Address> = Vec::new();
    let only_saved = saved.entries.iter().filter(|(name, _)| !local.entries.contains_key(*name));
    for file in only_saved.filter_map(|(_, entry)| entry.stored()) {
        extras.pop_if(|last| last.is_folder() && file.address.path.starts_with(&last.path));
        extras.push(file.address.clone());
    }
    extras
}

/// Whether a new download's top folder would have other permissions. No copy into an existing folder changes those.
fn has_other_top(local: &Listing, saved: &Listing, umask: u32) -> bool {
    let tops = local.entries.get("").zip(saved.entries.get(""));
    tops.is_some_and(|(local, saved)| local.lack_after_download(saved, umask).is_some())
}

/// How a download of `name` would differ from `local`. Folders' times are not compared, since any
/// temporary file moves them, and the top's permissions are left to [`has_other_top`].
async fn difference(
    user_ctx: &UserCtx,
    name: &str,
    local: &Entry,
    saved: &Listing,
    lost: &Lost,
) -> Result<Option<&'static str>> {
    if name.is_empty() && saved.entries.get(name).is_none_or(Entry::is_folder) {
        return Ok(None);
    }
    let other_kind = name.strip_suffix('/').map_or_else(|| format!("{name}/"), str::to_owned);
    let Some(in_keel) = saved.entries.get(name) else { return Ok(Some("it is not in Keel")) };
    Ok(if saved.entries.contains_key(&other_kind) {
        Some("Keel holds both a file and a folder of this name, and only one can come back")
    } else if in_keel.stored().is_some_and(|file| lost.contains_key(&file.key)) {
        Some(LOST)
    } else if local.shared_content(in_keel, &user_ctx.user).await?.is_none() {
        Some("Keel holds something else")
    } else {
        local.lack_after_download(in_keel, user_ctx.umask).map(|lack| match lack {
            Lack::Mode => "Keel has other permissions for it",
            Lack::Time => "Keel has another modification time for it",
            Lack::Labels => "Keel has other labels for it",
        })
    })
}
