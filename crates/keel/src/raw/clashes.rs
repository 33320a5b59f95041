//! Keel can hold a file and a folder of one name, as S3 can, but no disk can.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Error, Pick, Recency, User};
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Key, ProjectId};

use super::{Handle, first_in};

const AT_ONCE: usize = 256;

impl Handle {
    /// Whether there is a folder at this key, and no file.
    pub async fn is_only_a_folder(&self, key: &Key) -> Result<bool, Error> {
        self.look(async |user| Ok(is_a_folder(user, key).await? && !is_a_file(user, key).await?)).await
    }

    /// Those of these paths that would make a new clash, each with what is in its way: a file above it, or a folder of its
    /// name. A folder's path ends in a slash.
    pub async fn clashes<'a>(
        &self,
        project: ProjectId,
        paths: &[&'a str],
    ) -> Result<BTreeMap<&'a str, String>, Error> {
        let taken = self.look(async |user| taken_among(user, project, paths).await).await?;
        let obstacle = |name: &str| name.strip_suffix('/').map_or_else(|| format!("{name}/"), Into::into);
        let clash = |&path| Some((path, obstacle(names_down_to(path).find(|name| taken.contains(name))?)));
        Ok(paths.iter().filter_map(clash).collect())
    }

    async fn look<T>(&self, read: impl AsyncFn(&User) -> Result<T, Error>) -> Result<T, Error> {
        let user = self.reader.before_update();
        match read(&user).await {
            // This only tells a save where to go.
            Err(Error::Rewound { .. }) => read(&user.past_losses()).await,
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
    let (mut taken, mut ways) =
        (BTreeSet::new(), Vec::from_iter(paths.iter().map(|path| names_down_to(path).peekable())));
    while !ways.is_empty() {
        let look = async |name: &'a str| {
            let (key, wants_folder) =
                (Key::new(project, name.strip_suffix('/').unwrap_or(name)), name.ends_with('/'));
            let is_folder = key.path.len() < PATH_BYTES && is_a_folder(user, &key).await?;
            let is_taken = is_folder != wants_folder && is_a_file(user, &key).await? == wants_folder;
            Result::<_, Error>::Ok((name, (is_folder, is_taken)))
        };
        let names = BTreeSet::from_iter(ways.iter_mut().filter_map(|way| way.peek().copied()));
        let names = names.into_iter().filter(|name| name.len() <= PATH_BYTES);
        let found: BTreeMap<_, _> =
            stream::iter(names).map(look).buffer_unordered(AT_ONCE).try_collect().await?;
        taken.extend(found.iter().filter(|(_, (_, is_taken))| *is_taken).map(|(name, _)| *name));
        ways.retain_mut(|way| {
            way.next().and_then(|name| found.get(name)).is_some_and(|(is_folder, _)| *is_folder)
        });
    }
    Ok(taken)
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
