//! Creating and deleting a folder, and keeping a file and a folder from sharing a name.

use axum::Form;
use axum::body::Bytes;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::Redirect;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use keel_client::{Lister, Pick, Recency};
use keel_proof::{Condition, Hash, Key, Listed, Outcome, VersionNumber};
use serde::Deserialize;

use crate::account::Target;
use crate::failure::{Failure, Result};

/// The most files and folders that the site deletes in one go.
const MOST_DELETED: usize = 10_000;
const DELETES_AT_ONCE: usize = 256;

#[derive(Deserialize)]
pub struct NewFolder {
    name: String,
}

/// The [`Contents::digest`] of what the user agreed to delete.
#[derive(Deserialize)]
pub struct Agreed {
    contents: String,
}

/// All that is in a folder and below it.
#[derive(Default)]
pub struct Contents {
    /// The path and the latest version of each file, and of each folder's marker.
    pub entries: Vec<(String, VersionNumber)>,
    pub bytes: u64,
}

impl Contents {
    pub async fn of(folder: &Target) -> Result<Self> {
        if folder.path().is_empty() {
            return Err(Failure::malformed("this is the whole project; `keel rm -r` empties one"));
        }
        let (mut lister, mut contents) =
            (Lister::new(folder.user(), folder.key.clone(), "", Recency::Fresh), Self::default());
        while let Some(items) = lister.next_of(MOST_DELETED + 1).await? {
            for item in items {
                let Listed::File { path, version } = item else { continue };
                contents.bytes = contents.bytes.saturating_add(version.size());
                contents.entries.push((path, version.number));
            }
            if contents.entries.len() > MOST_DELETED {
                return Err(Failure::malformed(
                    "this folder holds over 10,000 files; delete it with `keel rm -r`",
                ));
            }
        }
        Ok(contents)
    }

    pub fn digest(&self) -> String {
        Hash::of("keel/web/folder/1", &self.entries).to_string()
    }
}

/// Saves the empty file that marks a folder.
pub async fn create(target: Target, Form(form): Form<NewFolder>) -> Result<Redirect> {
    let (target, name) = (target.into_folder(), form.name.trim());
    if matches!(name, "" | "." | "..") || name.contains('/') {
        return Err(Failure::malformed("a folder's name cannot be empty, be . or .., or hold a /"));
    }
    let marker = Key::new(target.project.id, format!("{}{name}/", target.path()));
    require_no_clash(&target, &marker.path).await?;
    let outcome = target.user().save(&marker, Bytes::new(), Condition::Absent).await?;
    let is_there_already = matches!(outcome.value, Outcome::Conflict { .. });
    if !is_there_already {
        outcome.saved()?;
    }
    Ok(Redirect::to(&target.links().folder(&marker.path)))
}

/// Deletes a folder, if it holds just what the user was told of.
pub async fn delete(target: Target, Query(agreed): Query<Agreed>) -> Result<Redirect> {
    let target = target.into_folder();
    let contents = Contents::of(&target).await?;
    if !contents.entries.is_empty() && contents.digest() != agreed.contents {
        let advice =
            "the folder has changed since you were asked, so nothing was deleted; look at it, and try again";
        return Err(Failure::new(StatusCode::CONFLICT, advice));
    }
    let (user, project, total) = (target.user().clone(), target.project.id, contents.entries.len());
    let deletes = stream::iter(contents.entries).map(move |(path, number)| {
        let user = user.clone();
        async move { user.delete(&Key::new(project, path), Condition::Version(number)).await?.saved() }
    });
    // The task goes on if the browser leaves, which would otherwise leave half a folder.
    let results = tokio::spawn(deletes.buffer_unordered(DELETES_AT_ONCE).collect::<Vec<_>>()).await;
    let failures =
        Vec::from_iter(results.expect("a delete does not panic").into_iter().filter_map(Result::err));
    if let Some(first) = failures.first() {
        let report = format!("{} of its {total} files and folders were not deleted: {first}", failures.len());
        return Err(Failure::new(Failure::status_of(first), report));
    }
    let parent = target.path()[..target.path().len() - 1].rfind('/').map_or(0, |slash| slash + 1);
    Ok(Redirect::to(&target.links().folder(&target.path()[..parent])))
}

/// Fails if saving at `path` would give a file and a folder one name. No disk can hold both.
pub async fn require_no_clash(target: &Target, path: &str) -> Result<()> {
    let (user, project) = (target.user(), target.project.id);
    let taken = |name: &str, kind| {
        let advice = format!("{name} is a {kind} here, and a file and a folder cannot share a name");
        Err(Failure::new(StatusCode::CONFLICT, advice))
    };
    let above = path.match_indices('/').map(async |(slash, _)| {
        let name = &path[..slash];
        let found = user.stat(&Key::new(project, name), Pick::Latest, Recency::Fresh).await?.value;
        if found.is_some_and(|version| version.content.is_some()) { taken(name, "file") } else { Ok(()) }
    });
    let below = async {
        let inside = Key::new(project, format!("{path}/"));
        if !path.ends_with('/') && keel::raw::first_in(user, inside, Recency::Fresh).await?.is_some() {
            return taken(path, "folder");
        }
        Ok(())
    };
    tokio::try_join!(try_join_all(above), below).map(drop)
}
