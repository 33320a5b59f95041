//! What comes back with a deleted file.

use keel_client::{Error, Pick, Recency};
use keel_proof::{Key, Version};

use super::{Handle, first_in};

impl Handle {
    /// Brings back the deleted folders that held this version, with their permissions and labels. Call it before the
    /// file is restored. A folder that exists stays as it is.
    pub async fn restore_folders_above(&self, file: &Key, version: &Version) -> Result<(), Error> {
        let user = &self.user;
        for (slash, _) in file.path.trim_end_matches('/').match_indices('/') {
            let marker = Key::new(file.project, &file.path[..=slash]);
            let latest = user.stat(&marker, Pick::Latest, Recency::Fresh).await?.value;
            if let Some(delete) = latest.filter(|it| it.content.is_none() && it.time >= version.time)
                && first_in(user, marker.clone(), Recency::Fresh).await?.is_none()
                && let Some(kept) = user.last_kept(&marker, &delete).await?
            {
                match user.restore(&marker, &kept, delete.number).await?.saved() {
                    Ok(_) | Err(Error::Conflict { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}
