//! Keel can hold a file and a folder of one name, as S3 can, but no disk can.

use keel_client::{Error, Pick, Recency, User};
use keel_proof::Key;

use super::{Handle, first_in};

impl Handle {
    /// Whether there is a folder at this key, and no file.
    pub async fn is_only_a_folder(&self, key: &Key) -> Result<bool, Error> {
        let look = async |user: User| Ok(is_a_folder(&user, key).await? && !is_a_file(&user, key).await?);
        let user = self.reader.before_update();
        match look(user.clone()).await {
            // This only tells a save where to go.
            Err(Error::Rewound { .. }) => look(user.past_losses()).await,
            found => found,
        }
    }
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
