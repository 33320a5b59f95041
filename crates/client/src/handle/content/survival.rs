//! Whether a version's bytes have outlived its ring's recoveries (rule T6).

use keel_proof::content::Content;
use keel_proof::{Era, Key, Refusal, VersionNumber};

use crate::private::encoder::Roots;
use crate::{Client, Error, Pick, Recency, User, WHOLE};

impl Client {
    /// The era of the ring that holds this key, as of the last read there.
    pub fn era_at(&self, key: &Key) -> Result<Era, Error> {
        Ok(self.committee(self.ring_of(key)?).era)
    }

    /// The same for each ring that has paths with this prefix.
    pub fn eras_below(&self, prefix: &Key) -> Result<Vec<Era>, Error> {
        let (mut eras, mut next) = (Vec::new(), Some(prefix.clone()));
        while let Some(key) = next {
            eras.push(self.era_at(&key)?);
            next = self.next_ring(&key)?.filter(|next| next.path.starts_with(&prefix.path));
        }
        Ok(eras)
    }
}

/// How many answers may fail to bring a ring's earlier epochs.
const FRUITLESS_READS: u32 = 3;

impl User {
    /// Whether this key's ring is known to have kept every save of this era.
    pub async fn has_kept_all_of(&self, key: &Key, era: Era) -> Result<bool, Error> {
        let (mut furthest, mut fruitless) = (None, 0);
        while fruitless < FRUITLESS_READS {
            let ring = self.client().ring_of(key)?;
            match self.client().driver().cluster_view(|cluster_view| cluster_view.has_kept_all_of(ring, era))
            {
                Ok(has_kept) => return Ok(has_kept),
                Err(reached) if Some(reached) > furthest => furthest = Some(reached),
                Err(_) => fruitless += 1,
            }
            Box::pin(self.stat_stored(key, Pick::Latest, Recency::NEVER_BACKWARD)).await?;
        }
        Ok(false)
    }

    /// Whether the ring has this version's bytes now. A writer has a quorum sign receipts for them. Members sign
    /// none for a reader or a guest, who fetches the bytes.
    pub async fn has_bytes(&self, key: &Key, number: VersionNumber, content: Content) -> Result<bool, Error> {
        if content.size == 0 {
            return Ok(true);
        }
        let roots = match Roots::of(key.project, content) {
            Some(roots) => roots,
            None => Roots { readers: content, stored: self.stored_content(key, number).await? },
        };
        let fetch = || self.download(key, content, WHOLE, tokio::io::sink());
        let shown = match self.get_receipts(key, roots, keel_net::now()).await {
            Err(Error::Refused(Refusal::Denied)) => fetch().await,
            Err(Error::NotStored(_)) if self.is_guest_at(key).await => fetch().await,
            receipts => receipts.map(drop),
        };
        match shown {
            Err(Error::BytesLost(_)) => Ok(false),
            Err(Error::NotStored(report)) if report.most_lack_content() => Ok(false),
            shown => shown.map(|()| true),
        }
    }
}
