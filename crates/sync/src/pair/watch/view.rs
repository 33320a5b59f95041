//! Lists the changed part of both sides of a watched pair, at a cost that follows the changes.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};

use super::notices::Notices;
use crate::followed::{Followed, list_part};
use crate::listing::if_found;
use crate::local::{Purpose, fold};
use crate::pair::{Pair, Side};
use crate::scope::Scope;
use crate::{Listing, Remote, Stored};

pub enum View {
    /// Only a source gets notices.
    Local(Option<Notices>),
    Keel(Box<Followed>),
    /// The files that have been looked up for one scope.
    Looked(Remote, BTreeMap<String, Stored>),
    /// A folder that the user may only add to, with its rings' eras at the last round.
    Hidden(Vec<keel_proof::Era>),
}

impl View {
    pub async fn begin(pair: &Pair<'_>, side: &Side, is_source: bool) -> Result<Self> {
        Ok(match side {
            Side::Local(_) => Self::Local(is_source.then(Notices::new).transpose()?),
            Side::Keel(folder) => match Followed::begin(pair.session, folder, is_source).await {
                Err(error) if pair.may_add_in_spite_of(&error).await => Self::Hidden(Vec::new()),
                followed => Self::Keel(followed?.into()),
            },
        })
    }

    fn list(&mut self, pair: &Pair, scope: &Scope) -> Result<Listing> {
        let notices = match self {
            Self::Keel(followed) => return followed.list(scope, &pair.options.excludes),
            Self::Looked(top, files) => return list_part(top, files, scope, &pair.options.excludes),
            Self::Hidden(_) => return Ok(Listing::default()),
            Self::Local(notices) => notices,
        };
        let in_keel = pair.source.remote().or(pair.destination.remote());
        let (top, in_keel) = pair.top.as_ref().zip(in_keel).context("one side of a sync is in Keel")?;
        let follows_links = pair.options.follow_links && pair.source.remote().is_none();
        Listing::of_local_part(
            top,
            &in_keel.address,
            &pair.options.excludes,
            follows_links,
            Purpose::Copying,
            scope,
            &mut |name, path| notices.iter_mut().for_each(|notices| notices.watch(name, path)),
        )
    }
}

/// Lists both sides. It first widens `scope` until a plan for that part does what a plan for the whole would do there.
pub fn list_both(
    pair: &Pair,
    [source, destination]: [&mut View; 2],
    scope: &mut Scope,
) -> Result<(Listing, Option<Listing>)> {
    // Only a listing of its whole folder shows which of two spellings a disk has.
    let mut spellings = HashSet::new();
    if !scope.stems().all(|stem| spellings.insert(fold(&stem))) {
        *scope = Scope::whole();
    }
    let mut from = source.list(pair, scope)?;
    // A folder that the source lacks is judged with all that it holds.
    let gone = Vec::from_iter(scope.folders().filter(|folder| !from.entries.contains_key(folder)));
    if !gone.is_empty() {
        gone.iter().for_each(|folder| scope.add(folder.trim_end_matches('/')));
        from = source.list(pair, scope)?;
    }
    let to = if_found(destination.list(pair, scope))?;
    // A destination that is missing altogether is filled from scratch.
    if to.is_none() && !scope.is_whole() {
        *scope = Scope::whole();
        from = source.list(pair, scope)?;
    }
    pair.look_again(&mut from, to.as_ref())?;
    Ok((from, to))
}
