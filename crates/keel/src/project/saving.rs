//! The updates of one file that the plans and the interfaces share.

use bytes::Bytes;
use keel_client::{Pick, Recency, is_plain_path, origin_of};
use keel_proof::{Condition, Version, VersionNumber};
use tokio::io::AsyncRead;

use crate::entry::folder_prefix;
use crate::live::Live;
use crate::saving::{self, save_staged, send};
use crate::{Project, Result, Saved};

impl Project {
    /// Saves all of `source` as a file's next version, if the condition holds. If reading it fails, nothing is saved.
    pub async fn write_from(
        &self,
        path: &str,
        source: impl AsyncRead + Unpin,
        condition: Condition,
    ) -> Result<Saved> {
        // A file that an S3 tool gave such a path can still be saved again.
        let is_odd_file = !is_plain_path(path) && self.shows_a_file(path).await?;
        let key = if is_odd_file { self.key(path)? } else { self.key_to_save(path)? };
        let save = async {
            let (staged, labels) = self.keel.stage(&key, source).await?;
            saving::save(&self.keel.user, &key, &staged, labels, condition).await
        };
        self.keel.updating(save).await
    }

    /// Whoever may only add is shown none.
    async fn shows_a_file(&self, path: &str) -> Result<bool> {
        match self.look_up(path, None).await {
            Err(error) if error.kind() == crate::ErrorKind::Denied => Ok(false),
            found => Ok(found?.iter().any(is_live)),
        }
    }

    /// Makes a folder, so that it exists while it is empty. One that has been made already stays as it is.
    pub async fn make_folder(&self, path: &str) -> Result<()> {
        let key = self.key_to_save(&folder_prefix(path))?;
        let save = async { Saved::of(self.keel.user.save(&key, Bytes::new(), Condition::Absent).await?) };
        match self.keel.updating(save).await {
            Err(error) if error.latest().is_none() => Err(error),
            _ => Ok(()),
        }
    }

    /// The number of a path's latest version, if this user made it and it has the bytes of `wanted`. For `None` it must be a
    /// delete. After a conflict, this tells a change that was asked for twice from one that came too late.
    pub async fn own_latest_like(
        &self,
        path: &str,
        wanted: Option<&Version>,
    ) -> Result<Option<VersionNumber>> {
        let user = &self.keel.user;
        let key = &self.key(path)?;
        let look = async {
            let latest = user.stat(key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
            let Some(latest) = latest.filter(|latest| latest.author == user.key()) else { return Ok(None) };
            let is_alike = match (latest.content, wanted.and_then(|wanted| wanted.content)) {
                (Some(now), Some(wanted)) => user.have_same_bytes((key, now), (key, wanted)).await?,
                (now, wanted) => now == wanted,
            };
            Ok(if is_alike { Some(latest.number) } else { None })
        };
        self.keel.remembering(look).await
    }

    pub(crate) async fn delete(&self, path: &str, condition: Condition) -> Result<Saved> {
        Saved::of(self.keel.user.delete(&self.key(path)?, condition).await?)
    }

    /// Saves a copy of a file in `source`, with its labels. See [`save_staged`].
    pub(crate) async fn save_copy(
        &self,
        source: &Self,
        file: &Live,
        to: &str,
        condition: Condition,
    ) -> Result<Option<Saved>> {
        self.require_takes_files()?;
        let user = &self.keel.user;
        let key = self.key(to)?;
        let staged = user.stage_copy(&source.key(&file.path)?, file.content, &key).await?;
        let mut labels = file.version.metadata.clone();
        user.label_copy(origin_of(&file.version), file.content.size, &mut labels);
        let send = |condition, labels| send(user, &key, &staged, condition, labels);
        save_staged(user, &key, staged.content.size, labels, condition, send).await
    }
}

fn is_live(version: &Version) -> bool {
    version.content.is_some()
}
