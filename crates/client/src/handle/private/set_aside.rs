//! Decrypting a private version that a server has set aside (rule F6).

use keel_proof::content::{Need, Piece, Walk};
use keel_proof::{Hash, Invalid, SealedVersion, Version};

use super::stored_piece;
use crate::{Error, User};

impl User {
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
