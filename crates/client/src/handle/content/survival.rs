//! Whether a version's bytes have outlived its ring's recoveries (rule T6).

use keel_proof::content::Content;
use keel_proof::{Era, Key, Refusal, VersionNumber};

use crate::private::encoder::Roots;
use crate::{Client, Error, User, WHOLE};

impl Client {
    /// The era of the ring that holds this key, as of the last read there.
    pub fn era_at(&self, key: &Key) -> Result<Era, Error> {
        Ok(self.committee(self.ring_of(key)?).era)
    }

    /// Whether this key's ring is known to have kept every save of this era. A recovery that may lose one begins with a
    /// provisional epoch (rule W16).
    pub fn has_kept_all_of(&self, key: &Key, era: Era) -> Result<bool, Error> {
        let ring = self.ring_of(key)?;
        Ok(self.driver().cluster_view(|cluster_view| {
            cluster_view.epoch_chains().filter(|chain| chain.ring() == ring).any(|chain| {
                chain.committees().iter().any(|it| it.era == era)
                    && !chain.committees().iter().any(|it| it.era > era && it.is_provisional)
            })
        }))
    }
}

impl User {
    /// Whether the ring has this version's bytes now. A writer has a quorum sign receipts for them. Members sign
    /// none for a reader, who fetches the bytes.
    pub async fn has_bytes(&self, key: &Key, number: VersionNumber, content: Content) -> Result<bool, Error> {
        if content.size == 0 {
            return Ok(true);
        }
        let roots = match Roots::of(key.project, content) {
            Some(roots) => roots,
            None => Roots { readers: content, stored: self.stored_content(key, number).await? },
        };
        let shown = match self.get_receipts(key, roots, keel_net::now()).await {
            Err(Error::Refused(Refusal::Denied)) => {
                self.download(key, content, WHOLE, tokio::io::sink()).await
            }
            receipts => receipts.map(drop),
        };
        match shown {
            Err(Error::BytesLost(_)) => Ok(false),
            Err(Error::NotStored(report)) if report.most_lack_content() => Ok(false),
            shown => shown.map(|()| true),
        }
    }
}
