//! Evidence to take away.

use keel_proof::catalog::{announcement_key, project_key, ring_key};
use keel_proof::{Answer, Epoch, Key, VersionNumber, Voucher};

use super::{Pick, User};
use crate::{Error, Recency};

impl User {
    /// Proof that this version was saved in the project of this name. It has been checked as a stranger would.
    pub async fn voucher(&self, name: &str, key: &Key, number: VersionNumber) -> Result<Voucher, Error> {
        let project = self.prove(project_key(name), Recency::Fresh).await?;
        let (value, evidence) = self.stat(key, Pick::Version(number), Recency::Fresh).await?.split();
        value.ok_or_else(|| Error::NotFound(format!("there is no version {number}")))?;
        let (ring, founding) = (evidence.certificate.head.ring, (*self.client.directory().founding).clone());
        let (lineage, verifier) = self
            .client
            .driver()
            .knowledge(|knowledge| (knowledge.ring(ring).lineage.clone(), knowledge.verifier().clone()));
        let first = lineage.committee_at(lineage.first_epoch()).expect("a lineage has a first epoch");
        let ring = if first.epoch > Epoch(0) {
            Some(self.prove(announcement_key(first.ring), Recency::NEVER_BACKWARD).await?)
        } else if founding.rings.iter().all(|plan| plan.ring != first.ring) {
            Some(self.prove(ring_key(first.ring), Recency::NEVER_BACKWARD).await?)
        } else {
            None
        };
        let successions = lineage.since(Epoch(0)).to_vec();
        let answer =
            Answer { successions, certificate: evidence.certificate.into_inner(), proof: evidence.proof };
        let voucher = Voucher { founding, project, ring, path: key.path.clone(), number, answer };
        verifier.voucher(&voucher).map_err(Error::Invalid)?;
        Ok(voucher)
    }
}
