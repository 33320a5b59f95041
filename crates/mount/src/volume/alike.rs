//! Two sites that make one new file with the same bytes and mode have no conflict, since nothing can be lost.
//!
//! That is not so of two changes to a file. Both may have added one to the same counter.

use keel::Attributes;

use super::Volume;
use crate::journal::{Contents, Source};
use crate::remote::Stored;
use crate::{Error, Result};

const PIECE_BYTES: u64 = 1 << 20;

impl Volume {
    /// The version that has this path, if it has these bytes and this mode. It reads them, since in a private project equal
    /// bytes need not have one hash.
    pub(super) async fn find_alike(
        &self,
        path: &str,
        contents: &Contents,
        attributes: Attributes,
    ) -> Result<Option<Stored>> {
        let found = self.remote.find(path).await?.filter(|item| item.path == path);
        let Some(theirs) = found.and_then(|item| item.stored) else { return Ok(None) };
        let size = contents.size();
        if (theirs.content.size, theirs.attributes.kind, theirs.attributes.mode)
            != (size, attributes.kind, attributes.mode)
        {
            return Ok(None);
        }
        let reader = self.remote.open(&Source { path: path.into(), content: theirs.content });
        let source = contents.source().map(|source| self.remote.open(source));
        for start in (0..size).step_by(PIECE_BYTES as usize) {
            let range = start..size.min(start + PIECE_BYTES);
            match tokio::try_join!(contents.plan(range.clone()).read(source.as_ref()), reader.read(range)) {
                Ok((own, other)) if own == other => {}
                Err(error @ Error::Unavailable(_)) => return Err(error),
                _ => return Ok(None),
            }
        }
        Ok(Some(theirs))
    }
}
