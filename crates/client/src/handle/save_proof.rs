//! Building a save proof, with which a third party can check offline that a version was saved.

use std::time::Duration;

use keel_proof::catalog::{Fact, announcement_key, project_key, ring_key};
use keel_proof::limits::{CLOCK_TOLERANCE, REQUEST_LIFETIME};
use keel_proof::{Answer, Attested, Blob, Epoch, EpochChain, Founding, Invalid, Key, Op, Outcome, Request};
use keel_proof::{SaveProof, Time, VersionNumber};
use tokio::time::{Instant, sleep};

use super::propagation::PAUSE;
use super::settings::OVERTAKEN;
use super::{Pick, UPDATE_PATIENCE, User};
use crate::{Certified, Error, Recency};

/// The parts of a save proof are read one after another, and do not match if the ring begins a new epoch in
/// between. The proof is then built again.
const ATTEMPTS: usize = 3;

/// How far the catalog's last header may be behind another ring's. Each leader's stamp may be off, and a header takes time.
const CATALOG_LAG: Duration = CLOCK_TOLERANCE.saturating_mul(4);

impl User {
    /// Proof that this version was saved in the project of this name. It is verified as a third party would verify
    /// it. A folder's marker has none, since people would take it for proof of the folder's files.
    pub async fn save_proof(&self, name: &str, key: &Key, number: VersionNumber) -> Result<SaveProof, Error> {
        let is_marker = async || {
            let found = self.stat(key, Pick::Version(number), Recency::Fresh).await?;
            Result::<_, Error>::Ok(found.as_ref().is_some_and(|version| version.size() == 0))
        };
        if key.path.ends_with('/') && is_marker().await? {
            return Err(Error::folder_has_no_certificate());
        }
        let user = self.in_the_present();
        let proof = until_sound(
            || user.gather_save_proof(name, key, number),
            |proof| self.verifier().save_proof(proof).map(drop),
        )
        .await?;
        let chunks = match Box::pin(user.chunk_runs(key, number)).await {
            // The proof holds without the bytes, and without the project's key.
            Err(Error::BytesLost(_) | Error::Privacy(_) | Error::Invalid(_)) => Vec::new(),
            runs => runs?,
        };
        Ok(SaveProof { chunks, ..proof })
    }

    async fn gather_save_proof(
        &self,
        name: &str,
        key: &Key,
        number: VersionNumber,
    ) -> Result<SaveProof, Error> {
        let found = self.stat_stored(key, Pick::Version(number), Recency::Fresh).await?;
        let version =
            found.as_ref().ok_or_else(|| Error::NotFound(format!("there is no version {number}")))?;
        let project = self.prove_name(name, version.time).await?;
        let (request, outcome) = Box::pin(self.attest(key, Attested::Version(version.clone()))).await?;
        let (founding, ring, answer) = self.prove_answer(&outcome).await?;
        Ok(SaveProof {
            founding,
            project,
            ring,
            request: Some(request),
            chunks: Vec::new(),
            path: key.path.clone(),
            number,
            answer,
        })
    }

    /// Rule W23: has the ring of `key` confirm what this user has just read there. If that has changed since, the outcome
    /// proves nothing, and [`until_sound`] reads again.
    pub(super) async fn attest(
        &self,
        key: &Key,
        attested: Attested,
    ) -> Result<(Request, Certified<Outcome>), Error> {
        // ⚠ An id confirms guesses at its request once the nonce is known, and this request is published. So its nonce
        // must say nothing of any other's, as the client's counter would.
        let nonce = u64::from_le_bytes(*keel_net::entropy().0.first_chunk().expect("a hash has eight bytes"));
        let (time, op) = (self.time_to_attest(key).await?, Op::Attest(attested.into()));
        let update = self.session.prepare(time, nonce, key.clone(), op, Blob::default())?;
        let outcome = match self.submit_once(&update).await {
            Err(Error::Unknown { report, .. }) => Err(Error::Unavailable(report)),
            outcome => outcome,
        }?;
        if outcome.value != OVERTAKEN {
            outcome.saved()?;
        }
        Ok((update.request().clone(), outcome))
    }

    /// The ring's time, since a reader needs no right clock. If a ring has just started, its header may be from before it stopped.
    async fn time_to_attest(&self, key: &Key) -> Result<Time, Error> {
        let (until, mut first) = (Instant::now() + self.patience.unwrap_or(UPDATE_PATIENCE), None);
        loop {
            let ledger = self.ledger_at(key, Recency::Fresh).await?;
            let time = ledger.certificate.header.time;
            let is_present =
                *first.get_or_insert(time) != time || keel_net::now().since(time) < REQUEST_LIFETIME / 8;
            if is_present || Instant::now() >= until {
                return Ok(time);
            }
            sleep(PAUSE).await;
        }
    }

    /// Rule W22: the record of this name, under a header of the catalog that is no older than `time`. A time from wrong
    /// clocks may be too far ahead to wait for, and the name is then not proven.
    pub(super) async fn prove_name(&self, name: &str, time: Time) -> Result<Fact, Error> {
        let until = Instant::now() + CATALOG_LAG;
        loop {
            let fact = self.prove(project_key(name), Recency::Fresh).await?;
            let lag = time.since(fact.answer.certificate.header.time);
            if lag.is_zero() || lag > until.saturating_duration_since(Instant::now()) {
                return Ok(fact);
            }
            sleep(PAUSE).await;
        }
    }

    /// An answer, with all that leads to its certificate from the cluster's id.
    pub(super) async fn prove_answer<T>(
        &self,
        found: &Certified<T>,
    ) -> Result<(Founding, Option<Fact>, Answer), Error> {
        let (certificate, proof) = found.certificate_and_proof();
        let epoch_chain = self
            .client
            .driver()
            .cluster_view(|cluster_view| cluster_view.ring(certificate.header.ring).epoch_chain.clone());
        let (founding, ring) =
            ((*self.client.directory().founding).clone(), self.prove_root(&epoch_chain).await?);
        let answer = Answer { epoch_changes: epoch_chain.since(Epoch(0)).to_vec(), certificate, proof };
        Ok((founding, ring, answer))
    }

    /// The catalog's record of some committee in this epoch chain, or `None` if the founding document names one.
    ///
    /// The ring's own record is preferred. Its parent's record may be of an epoch after the split, which is not in
    /// this chain.
    async fn prove_root(&self, epoch_chain: &EpochChain) -> Result<Option<Fact>, Error> {
        let founded = epoch_chain.ring().founded();
        let rings = [epoch_chain.ring()].into_iter().chain(epoch_chain.ancestors());
        let announcements = rings.map(announcement_key).filter(|_| epoch_chain.first_epoch() > Epoch(0));
        let is_founder = self.client.directory().founding.rings.iter().any(|plan| plan.ring == founded);
        for key in announcements.chain((!is_founder).then(|| ring_key(founded))) {
            let found = self.stat(&key, Pick::Latest, Recency::Fresh).await?;
            if found.is_some() {
                return self.fact(key, found).map(Some);
            }
        }
        Ok(None)
    }
}

/// Gathers a proof until it passes `check`.
pub(super) async fn until_sound<T, F: Future<Output = Result<T, Error>>>(
    gather: impl Fn() -> F,
    check: impl Fn(&T) -> Result<(), Invalid>,
) -> Result<T, Error> {
    let mut attempt = 1;
    loop {
        let proof = gather().await?;
        match check(&proof) {
            Ok(()) => return Ok(proof),
            Err(why) if attempt == ATTEMPTS => return Err(Error::Invalid(why)),
            Err(_) => attempt += 1,
        }
    }
}
