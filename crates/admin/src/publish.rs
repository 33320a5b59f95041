//! Changing the catalog's records: servers, sites, rings, users and the administrators themselves.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join_all, try_join_all};
use keel_client::{Pick, Recency, User};
use keel_proof::catalog::{Invitation, Record, user_key};
use keel_proof::{Command, Document, Key, Op, Order, ProjectId, PublicKey, RingId, Roster, SecretKey};
use keel_proof::{SiteId, Succession, Time};

use crate::{Authority, Error, Operator, Remote};

/// So many of the largest records fit in one request.
const RECORDS_AN_ORDER: usize = 50;

/// All that a new user needs. It enrols one key, once, so it should travel as a password would.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Invite {
    pub roster: Roster,
    /// So that the new user never trusts a catalog whose members have been replaced already.
    pub catalog: Vec<Succession>,
    pub site: SiteId,
    ticket: [u8; 32],
}

impl Document for Invite {
    const KIND: &'static str = "invite";
    const FORMAT: u32 = 1;
}

impl Invite {
    /// Enrols this user's key. It is safe to do again.
    pub async fn redeem(&self, user: &User) -> Result<(), keel_client::Error> {
        user.client().follow(RingId::CATALOG, &self.catalog).map_err(keel_client::Error::Invalid)?;
        if user.enrolment(Recency::Fresh).await?.is_none() {
            let bearer = user.client().user(SecretKey::from_seed(self.ticket));
            let request = bearer.prepare(Key::new(ProjectId::CATALOG, ""), Op::Enrol(user.key()))?;
            bearer.submit(&request).await?.saved()?;
        }
        Ok(())
    }
}

impl Operator<Remote> {
    /// Writes these records, in order, over whatever the catalog has now. This operator's own directory stays
    /// as it was, and its user's client learns the new one.
    pub async fn publish(&self, authority: &dyn Authority, records: Vec<Record>) -> Result<(), Error> {
        let user = self.user();
        let replacing = async |record: Record| {
            let found = user.stat(&record.key(), Pick::Latest, Recency::Fresh).await?;
            Ok::<_, Error>((found.value.map(|version| version.number).unwrap_or_default(), record))
        };
        let records = try_join_all(records.into_iter().map(replacing)).await?;
        let order = |some: &[_]| Order::new(self.directory.cluster, Command::Publish(some.to_vec()));
        for order in authority.sign(records.chunks(RECORDS_AN_ORDER).map(order).collect())? {
            user.order(order).await?.saved()?;
        }
        Ok(user.client().refresh_layout().await?)
    }

    pub async fn invite(
        &self,
        authority: &dyn Authority,
        name: &str,
        expires: Time,
    ) -> Result<Invite, Error> {
        let (ticket, client) = (keel_net::random_key(), self.user().client());
        let invitation = Invitation { ticket: ticket.public(), name: name.to_owned(), expires };
        self.publish(authority, vec![Record::Invitation(invitation)]).await?;
        let (roster, catalog) = (client.directory().roster(), client.catalog_successions());
        Ok(Invite { roster, catalog, site: client.site(), ticket: ticket.seed() })
    }

    /// Takes the retired administrators' say away in every ring. Gives the rings that did not answer. It is
    /// complete once their new epochs are announced.
    pub async fn spread_appointment(&self) -> Result<Vec<(RingId, keel_client::Error)>, Error> {
        let (user, directory) = (self.user(), self.user().client().directory());
        user.appoint(&directory.rings[&RingId::CATALOG].range).await?;
        let rings = directory.rings.values().filter(|founded| founded.ring != RingId::CATALOG);
        let told = rings
            .map(async |founded| user.appoint(&founded.range).await.err().map(|error| (founded.ring, error)));
        Ok(join_all(told).await.into_iter().flatten().collect())
    }

    /// Brings a published revocation into every ring, which is when it takes effect there. Gives the rings
    /// that did not take it.
    pub async fn spread_revocation(
        &self,
        revoked: &PublicKey,
    ) -> Result<Vec<(RingId, keel_client::Error)>, Error> {
        let (user, directory) = (self.user(), self.user().client().directory());
        let fact = user.prove(user_key(revoked), Recency::Fresh).await?;
        let rings = directory.rings.values().filter(|founded| founded.ring != RingId::CATALOG);
        let imports = rings.map(async |founded| {
            user.import(fact.clone(), &founded.range).await.err().map(|error| (founded.ring, error))
        });
        Ok(join_all(imports).await.into_iter().flatten().collect())
    }
}
