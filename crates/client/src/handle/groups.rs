//! Groups, and what their managers can do.
//!
//! The catalog decides who is in a group. Like a revocation, a change takes effect in another ring only once that
//! ring has imported it. Each ring's members see to that, but the client that makes the change does not wait for them.

use futures_util::future::join_all;
use keel_proof::catalog::{GROUPS, Invitation, MEMBERSHIPS, Record, group_key, user_key};
use keel_proof::group::{Group, Inviter, Membership};
use keel_proof::{KeyRange, Op, ProjectId, PublicKey, Right, RingId, Time};

use super::{PlaceOfRight, User};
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

    /// Whether the user is in the group now. `None` if no manager has ever added or removed her.
    pub async fn is_member(&self, group: PublicKey, user: PublicKey) -> Result<Option<bool>, Error> {
        let key = Record::Membership(Membership { group, user, is_member: true }).key();
        let record = self.record(key, Recency::Fresh).await?;
        Ok(if let Some(Record::Membership(it)) = record { Some(it.is_member) } else { None })
    }

    /// As the group's manager, adds or removes a member. A ring that was missed gets the change once it is back.
    pub async fn set_member(&self, membership: Membership) -> Result<MissedRings, Error> {
        let (place, grant) = (
            PlaceOfRight::Group(membership.group),
            (membership.user, membership.is_member.then_some(Right::Own)),
        );
        let decided = self.submit_change(ProjectId::CATALOG, Op::SetMember(membership)).await?;
        decided.saved()?;
        let noted = self.note_rights(place, vec![grant], &decided.certificate.header).await;
        noted.and(self.spread_news().await)
    }

    /// As the group's manager, lets the holder of `ticket` enrol one key as `name`, and join the group. That ends the
    /// name's earlier invitation. If `expires` is zero, it does nothing else.
    pub async fn invite(
        &self,
        group: &Group,
        name: &str,
        ticket: PublicKey,
        expires: Time,
    ) -> Result<(), Error> {
        group.check_invitee(name).map_err(Error::Invalid)?;
        let inviter = Some(Inviter { group: group.key(), manager: self.person() });
        let name = name.to_owned();
        let op = Op::Invite(Box::new(Invitation { ticket, name, expires, inviter, appointment: None }));
        self.submit_change(ProjectId::CATALOG, op).await?.saved().map(drop)
    }

    /// Brings every ring up to date with the catalog's revocations, memberships and removals.
    pub async fn spread_news(&self) -> Result<MissedRings, Error> {
        self.in_every_ring(|range| async move { self.import_all_news(&range).await }).await
    }

    /// As [`Self::spread_news`], after the revocation of this user. A ring gets that first, however far behind it
    /// is, and as a request of the administrators, which no flood holds up.
    pub async fn spread_revocation(&self, user: &PublicKey) -> Result<MissedRings, Error> {
        let fact = self.prove(user_key(user), Recency::Fresh).await?;
        let fact = &fact;
        self.in_every_ring(|range| async move {
            self.import(fact.clone(), &range).await?;
            self.import_all_news(&range).await
        })
        .await
    }

    /// Does something for the range of each founded ring but the catalog, all at once.
    async fn in_every_ring<Act: Future<Output = Result<(), Error>>>(
        &self,
        act: impl Fn(KeyRange) -> Act,
    ) -> Result<MissedRings, Error> {
        self.client.refresh_layout().await?;
        let directory = self.client.directory();
        let rings =
            Vec::from_iter(directory.rings.values().filter(|founded| founded.ring != RingId::CATALOG));
        let results = join_all(rings.iter().map(|founded| act(founded.range.clone()))).await;
        Ok(rings
            .iter()
            .zip(results)
            .filter_map(|(founded, result)| Some((founded.ring, result.err()?)))
            .collect())
    }
}
