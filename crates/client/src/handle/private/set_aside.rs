//! Decrypting a private version that a server has set aside (rule F6).

use std::sync::Arc;

use keel_proof::content::{Need, Piece, Walk};
use keel_proof::{Hash, Invalid, SealedKeys, SealedVersion, Version};

use super::stored_piece;
use crate::private::envelope;
use crate::private::keyring::Keyring;
use crate::{Error, User};

impl User {
    /// This user with the keys that were set aside, unless those do not open the version for her, as when she joined later.
    /// ⚠ Her profile must not remember them, since the project may have gone on with others.
    pub fn with_keys_set_aside(&self, sealed: &SealedVersion, keys: &SealedKeys) -> Option<Self> {
        let (project, verifier) = (sealed.key.project, self.verifier());
        let mut keyring = Keyring::empty(self.client.directory().cluster, project);
        for (position, entry) in (0..).zip(&keys.0) {
            keyring.apply(&verifier, position, entry);
        }
        let apart = Self { private: Arc::default(), ..self.clone() };
        apart.learn_keyring(&keyring.into(), None);
        let opened = apart.known_keys(project).ok()?;
        envelope::open_version(Ok(&opened), &sealed.key.path, &mut sealed.version.clone()).ok()?;
        Some(apart)
    }

    /// Passes the version's plain text to `write`, and returns the version as readers see it. `read` gives a chunk by
    /// its hash.
    pub async fn decrypt_set_aside<E: From<Error>>(
        &self,
        SealedVersion { key, mut version }: SealedVersion,
        read: impl Fn(Hash) -> Result<Vec<u8>, E>,
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Version, E> {
        self.open_all(&key, vec![&mut version]).await?;
        let content = version.content.filter(|_| key.project.is_private());
        let content = content.ok_or(Error::Invalid(Invalid::Malformed("it is no private file's version")))?;
        let mut walk = Walk::range(content, 0..content.size).map_err(Error::Invalid)?;
        while let Some(need) = walk.need() {
            let (Need::Index(hash) | Need::Data(Piece { hash, .. })) = need;
            let chunk = Some(read(hash)?).filter(|it| Hash::of_bytes(it) == hash);
            let chunk = chunk.ok_or(Error::Invalid(Invalid::Content))?;
            if let Need::Data(piece) = need {
                // The rest is padding.
                let segments = chunk.into_iter().take(stored_piece(key.project, &piece).range.end as usize);
                write(
                    &self
                        .decrypt_data(key.project, piece.size, piece.range, Vec::from_iter(segments).into())
                        .await?,
                )?;
            } else {
                walk.open_decrypted(&self.decrypt_index(key.project, &chunk).await?)
                    .map_err(Error::Invalid)?;
            }
        }
        Ok(version)
    }
}
