//! What a sync has to do: both sides are listed, and the files that are on both are compared.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::Error;
use keel_proof::content::CHUNK_BYTES;

use super::Args;
use crate::commands::user::address::Place;
use crate::commands::user::cp::{Source, files_under, walk};
use crate::commands::user::desk::{Desk, Stored};

const AT_ONCE: usize = 64;

type Files = BTreeMap<String, Source>;

pub struct Plan {
    /// Each name with its source, and what it replaces.
    pub copies: Vec<(String, Source, Option<Source>)>,
    /// At the destination only.
    pub strays: Files,
    pub unchanged: usize,
}

impl Plan {
    pub async fn make(desk: &Desk, args: &Args) -> Result<Self> {
        let (sources, strays) =
            tokio::join!(list(desk, args, &args.source), list(desk, args, &args.destination));
        // A source that is missing is an error, never a reason to delete everything.
        let (sources, mut strays) = (sources?, strays.or_else(or_empty)?);
        let total = sources.len();
        let pairs = sources.into_iter().map(|(name, source)| (strays.remove(&name), name, source));
        let compare = |(old, name, source): (Option<Source>, String, Source)| async move {
            let same = match &old {
                Some(old) => is_same(desk, &source, old, args.checksum).await?,
                None => false,
            };
            Ok::<_, Error>((!same).then_some((name, source, old)))
        };
        let copies: Vec<_> = stream::iter(pairs).map(compare).buffered(AT_ONCE).try_collect().await?;
        let copies: Vec<_> = copies.into_iter().flatten().collect();
        Ok(Self { unchanged: total - copies.len(), copies, strays })
    }
}

async fn list(desk: &Desk, args: &Args, place: &Place) -> Result<Files> {
    let excluded = |name: &str| args.exclude.iter().any(|pattern| pattern.covers(name));
    let files = match place {
        Place::Keel(folder) => files_under(desk, folder).await?,
        Place::Local(folder) => walk(folder, &excluded)?,
        Place::Standard => unreachable!("a sync is between folders"),
    };
    Ok(files.into_iter().filter(|(name, _)| !excluded(name)).collect())
}

fn or_empty(error: anyhow::Error) -> Result<Files> {
    if matches!(error.downcast_ref(), Some(Error::NotFound(_))) { Ok(Files::new()) } else { Err(error) }
}

async fn is_same(desk: &Desk, a: &Source, b: &Source, checksum: bool) -> Result<bool, Error> {
    match (a, b) {
        (Source::Keel(a), Source::Keel(b)) => Ok(a.content == b.content),
        _ if a.size() != b.size() => Ok(false),
        (Source::Keel(file), Source::Local { path, modified, .. })
        | (Source::Local { path, modified, .. }, Source::Keel(file)) => {
            let is_untouched =
                |file: &Stored| file.content.size > CHUNK_BYTES && file.modified() == *modified;
            Ok(!checksum && is_untouched(file)
                || desk.user.matches_file(&file.key, file.content, path).await?)
        }
        _ => unreachable!("one side is in Keel"),
    }
}
