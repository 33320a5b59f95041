//! Keel can hold a file and a folder of one name, as S3 can, but no disk can.
//!
//! The ring refuses an update that would make such a pair (rule X8). These reads are for a change of many files, which must
//! know before it begins.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Class, Error, Pick, Recency, User};
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Key, ProjectId};

use crate::Project;
use crate::error::About;
use crate::raw::first_in;

const AT_ONCE: usize = 256;

impl Project {
    /// Whether there is a folder at this path, and no file. A file that is copied or moved there is meant to go into it.
    pub async fn is_only_a_folder(&self, path: &str) -> crate::Result<bool> {
        let key = &Key::new(self.id(), path);
        let found = self
            .look(|user| async move { Ok(is_a_folder(&user, key).await? && !is_a_file(&user, key).await?) });
        found.await.about(format!("not saved: cannot tell whether {} is a folder", self.address(path)))
    }

    /// As [`Self::is_only_a_folder`], but it takes the nearest server's word that there is none. If that is wrong, the ring
    /// refuses the save, with the folder as its [obstacle](crate::Error::obstacle).
    pub async fn seems_only_a_folder(&self, path: &str) -> crate::Result<bool> {
        let folder = Key::new(self.id(), format!("{path}/"));
        let user = &self.keel.user;
        let guess = first_in(user, folder, Recency::NEVER_BACKWARD).await;
        if matches!(guess, Ok(None)) {
            return Ok(false);
        }
        self.is_only_a_folder(path).await
    }

    /// Fails if a save at this path would give a file and a folder one name. A folder's path ends in a slash.
    pub async fn require_room(&self, path: &str) -> crate::Result<()> {
        let obstacle = self.obstacles(&[path]).await?.into_values().next();
        obstacle.map_or(Ok(()), |obstacle| Err(self.in_the_way(path, obstacle)))
    }

    /// Each path that would make a new clash, with what is in its way: a file above it, or a folder of its name.
    pub(crate) async fn obstacles<'a>(&self, paths: &[&'a str]) -> crate::Result<BTreeMap<&'a str, String>> {
        let taken = self.look(|user| async move { taken_among(&user, self.id(), paths).await }).await;
        let top = self.address(paths.first().unwrap_or(&""));
        let taken = taken.about(format!("not saved: cannot tell what is at {top}"))?;
        let mut obstacles = BTreeMap::new();
        for path in paths {
            if let Some(name) = names_down_to(path).find(|name| taken.contains(name)) {
                obstacles
                    .insert(*path, name.strip_suffix('/').map_or_else(|| format!("{name}/"), Into::into));
            }
        }
        Ok(obstacles)
    }

    pub(crate) fn in_the_way(&self, path: &str, obstacle: String) -> crate::Error {
        crate::Error::in_the_way(&self.address(path), obstacle)
    }

    /// This only tells a save where to go. The save itself says why the user may not, or that there is no such project.
    async fn look<T: Default, Read>(&self, read: impl Fn(User) -> Read) -> Result<T, Error>
    where
        Read: Future<Output = Result<T, Error>>,
    {
        self.keel.recall()?;
        let user = self.keel.for_one_call().reader.before_update();
        let found = match read(user.clone()).await {
            Err(Error::Rewound { .. }) => read(user.past_losses()).await,
            found => found,
        };
        match found {
            Err(error) if matches!(error.class(), Class::Denied | Class::NotFound) => Ok(T::default()),
            found => found,
        }
    }
}

/// The folders above a path, from the top down, and then the path.
fn names_down_to(path: &str) -> impl Iterator<Item = &str> {
    path.split_inclusive('/').scan(0, move |end, part| {
        *end += part.len();
        Some(&path[..*end])
    })
}

/// The files and folders that these paths need, and whose names only the other kind has. Nothing is asked about what is
/// in a new folder.
async fn taken_among<'a>(
    user: &User,
    project: ProjectId,
    paths: &[&'a str],
) -> Result<BTreeSet<&'a str>, Error> {
    let mut taken = BTreeSet::new();
    let mut ways = Vec::new();
    for path in paths {
        ways.push(Vec::from_iter(names_down_to(path)).into_iter());
    }
    while !ways.is_empty() {
        let mut names = BTreeSet::from_iter(ways.iter().filter_map(|way| way.as_slice().first().copied()));
        names.retain(|name| name.len() <= PATH_BYTES);
        let names = Vec::from_iter(names);
        let looks = stream::iter(0..names.len()).map(|index| look_at(user, project, names[index]));
        let mut folders = BTreeSet::new();
        for (name, is_folder, is_taken) in looks.buffer_unordered(AT_ONCE).try_collect::<Vec<_>>().await? {
            if is_folder {
                folders.insert(name);
            }
            if is_taken {
                taken.insert(name);
            }
        }
        ways.retain_mut(|way| way.next().is_some_and(|name| folders.contains(name)));
    }
    Ok(taken)
}

/// A name, whether a folder has it, and whether only the other kind does.
async fn look_at<'a>(user: &User, project: ProjectId, name: &'a str) -> Result<(&'a str, bool, bool), Error> {
    let key = Key::new(project, name.strip_suffix('/').unwrap_or(name));
    let wants_folder = name.ends_with('/');
    let is_folder = key.path.len() < PATH_BYTES && is_a_folder(user, &key).await?;
    let is_taken = is_folder != wants_folder && is_a_file(user, &key).await? == wants_folder;
    Ok((name, is_folder, is_taken))
}

async fn is_a_folder(user: &User, key: &Key) -> Result<bool, Error> {
    Ok(first_in(user, Key::new(key.project, format!("{}/", key.path)), Recency::Fresh).await?.is_some())
}

async fn is_a_file(user: &User, key: &Key) -> Result<bool, Error> {
    Ok(user
        .stat_stored(key, Pick::Latest, Recency::Fresh)
        .await?
        .value
        .is_some_and(|it| it.content.is_some()))
}
