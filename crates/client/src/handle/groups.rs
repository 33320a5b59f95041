//! Groups, and what their managers can do.
//!
//! The catalog decides who is in a group. Like a revocation, a change takes effect in another ring only once that
//! ring has imported it. So the client that makes the change carries it to every ring.

use futures_util::future::join_all;
use keel_proof::catalog::{GROUPS, Invitation, MEMBERSHIPS, Record, group_key};
use keel_proof::group::{Group, Inviter, Membership};
use keel_proof::{Key, Op, ProjectId, PublicKey, RingId, Time};

use super::User;
use crate::{Error, Recency};

/// The founded rings that did not import a record, or whose child rings did not, each with the error.
pub type MissedRings = Vec<(RingId, Error)>;

impl User {
    pub async fn group(&self, name: &str) -> Result<Group, Error> {
        match self.record(group_key(&Group::key_of(name)), Recency::Fresh).await? {
            Some(Record::Group(group)) => Ok(group),
            _ => Err(Error::NotFound(format!("there is no group named {name:?}; see `keel group ls`"))),
        }
    }

    /// All groups, sorted by name.
    pub async fn groups(&self, recency: Recency) -> Result<Vec<Group>, Error> {
        let records = self.records_under(GROUPS.into(), recency).await?;
        let group =
            |record: &Record| if let Record::Group(group) = record { Some(group.clone()) } else { None };
        let mut groups = Vec::from_iter(records.all().filter_map(group));
        groups.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(groups)
    }

    /// The memberships of one group, or of all groups, including memberships that have ended.
    pub async fn memberships(
        &self,
        group: Option<PublicKey>,
        recency: Recency,
    ) -> Result<Vec<Membership>, Error> {
        let prefix = group.map_or(MEMBERSHIPS.into(), |group| format!("{MEMBERSHIPS}{group}/"));
        let membership = |record: &Record| if let Record::Membership(it) = record { Some(*it) } else { None };
        Ok(self.records_under(prefix, recency).await?.all().filter_map(membership).collect())
    }

    /// As the group's manager, adds or removes a member. If some rings were missed, calling it again finishes the
    /// job.
    pub async fn set_member(&self, membership: Membership) -> Result<MissedRings, Error> {
        self.submit(&self.prepare(Key::new(ProjectId::CATALOG, ""), Op::SetMember(membership))?)
            .await?
            .saved()?;
        self.spread(Record::Membership(membership).key()).await
    }

    /// As the group's manager, lets the holder of `ticket` enrol one key as `name`, and join the group.
    pub async fn invite(
        &self,
        group: &Group,
        name: &str,
        ticket: PublicKey,
        expires: Time,
    ) -> Result<(), Error> {
        group.check_invitee(name).map_err(Error::Invalid)?;
        let inviter = Some(Inviter { group: group.key(), manager: self.key() });
        let op = Op::Invite(Box::new(Invitation { ticket, name: name.to_owned(), expires, inviter }));
        self.submit(&self.prepare(Key::new(ProjectId::CATALOG, ""), op)?).await?.saved().map(drop)
    }

    /// Imports the catalog's record at this key, such as a membership or a revocation, into every other ring.
    pub async fn spread(&self, record: Key) -> Result<MissedRings, Error> {
        self.client.refresh_layout().await?;
        self.spread_to(record, &Vec::from_iter(self.client.directory().rings.keys().copied())).await
    }

    /// Imports the catalog's record at this key into these founded rings, and into all their child rings.
    pub async fn spread_to(&self, record: Key, rings: &[RingId]) -> Result<MissedRings, Error> {
        let (fact, directory) = (self.prove(record, Recency::Fresh).await?, self.client.directory());
        let rings = rings.iter().filter(|ring| **ring != RingId::CATALOG);
        let imports = rings.filter_map(|ring| directory.rings.get(ring)).map(|founded| {
            let fact = fact.clone();
            async move { self.import(fact, &founded.range).await.err().map(|error| (founded.ring, error)) }
        });
        Ok(join_all(imports).await.into_iter().flatten().collect())
    }
}
