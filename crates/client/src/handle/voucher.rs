//! Evidence to take away.

use keel_proof::catalog::{Fact, announcement_key, project_key, ring_key};
use keel_proof::{Answer, Epoch, Key, Lineage, VersionNumber, Voucher};

use super::{Pick, User};
use crate::{Error, Recency};

/// The parts of a voucher are read one after another, and do not fit if the ring begins a new epoch in between.
const ATTEMPTS: usize = 3;

impl User {
    /// Proof that this version was saved in the project of this name. It has been checked as a stranger would.
    pub async fn voucher(&self, name: &str, key: &Key, number: VersionNumber) -> Result<Voucher, Error> {
        let verifier = self.verifier();
        let mut attempt = 1;
        loop {
            let voucher = self.gather_voucher(name, key, number).await?;
            match verifier.voucher(&voucher) {
                Ok(_) => return Ok(voucher),
                Err(why) if attempt == ATTEMPTS => return Err(Error::Invalid(why)),
                Err(_) => attempt += 1,
            }
        }
    }

    async fn gather_voucher(&self, name: &str, key: &Key, number: VersionNumber) -> Result<Voucher, Error> {
        let project = self.prove(project_key(name), Recency::Fresh).await?;
        let found = self.stat_stored(key, Pick::Version(number), Recency::Fresh).await?;
        found.as_ref().ok_or_else(|| Error::NotFound(format!("there is no version {number}")))?;
        let (certificate, proof) = found.evidence();
        let lineage = self.client.driver().knowledge(|it| it.ring(certificate.head.ring).lineage.clone());
        let (founding, ring) =
            ((*self.client.directory().founding).clone(), self.prove_root(&lineage).await?);
        let answer = Answer { successions: lineage.since(Epoch(0)).to_vec(), certificate, proof };
        Ok(Voucher { founding, project, ring, path: key.path.clone(), number, answer })
    }

    /// The catalog's record of some committee in this lineage, or `None` if the founding document has one.
    ///
    /// The ring's own record comes first. Its parent's may have gone on past the split, to another branch.
    async fn prove_root(&self, lineage: &Lineage) -> Result<Option<Fact>, Error> {
        let founded = lineage.ring().founded();
        let rings = [lineage.ring()].into_iter().chain(lineage.ancestors());
        let announcements = rings.map(announcement_key).filter(|_| lineage.first_epoch() > Epoch(0));
        let is_founder = self.client.directory().founding.rings.iter().any(|plan| plan.ring == founded);
        for key in announcements.chain((!is_founder).then(|| ring_key(founded))) {
            let found = self.stat(&key, Pick::Latest, Recency::Fresh).await?;
            if found.is_some() {
                return Ok(Some(self.fact(key, found)));
            }
        }
        Ok(None)
    }
}
