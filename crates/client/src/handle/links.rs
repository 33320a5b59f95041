//! Whose link it is. A download makes a link that leads out of its folder only for the user who chose its target.
//!
//! ⚠ A copy, a move or a restore makes its user the author of a target that the user may never have seen. So each of
//! them labels a link that is not that user's own.

use keel_proof::{Key, Metadata, Move, ProjectId, PublicKey, Version};

use super::User;
use crate::{Attributes, Error, Kind, Pick, Recency};

/// The label of a link whose author did not choose its target. It holds the key of whoever did, if that is known.
const LINK_OF: &str = "keel.link-of";

/// Who chose a version's bytes, if its author did. The author of a restoration only removed the version after it.
pub fn origin_of(version: &Version) -> Option<PublicKey> {
    (!version.is_restoration() && !version.metadata.contains_key(LINK_OF)).then_some(version.author)
}

impl User {
    /// Labels this user's copy of `size` bytes from this [origin](origin_of), if it is a link and they are another's.
    pub fn label_copy(&self, origin: Option<PublicKey>, size: u64, metadata: &mut Metadata) {
        if origin != Some(self.key()) && Attributes::of_labels("", size, metadata).kind == Kind::Link {
            let key = origin.map(|key| key.to_string()).unwrap_or_default();
            metadata.entry(LINK_OF.into()).or_insert_with(|| key.into_bytes().into());
        }
    }

    /// A move keeps a file's labels, and can add none. So a link that needs one is first saved again where it is.
    pub(super) async fn label_before_move(&self, project: ProjectId, link: &mut Move) -> Result<(), Error> {
        let key = Key::new(project, &link.from);
        // If the latest version is not the one to be moved, the ring reports a conflict.
        let latest = self.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
        if let Some(old) = latest.filter(|it| it.number == link.version && !it.metadata.contains_key(LINK_OF))
            && origin_of(&old) != Some(self.key())
        {
            link.version =
                self.restore(&key, &old, old.number).await.map_err(Error::without_ticket)?.saved()?;
        }
        Ok(())
    }
}
