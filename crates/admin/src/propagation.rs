//! Finding the rings that lack a change which another ring has decided (see [`keel_proof::propagation`]).

use std::iter::repeat;
use std::time::Duration;

use futures_util::future::join_all;
use keel_client::{Recency, User};
use keel_proof::group::Membership;
use keel_proof::propagation::Watermarks;
use keel_proof::{Committee, Key, ProjectId, PublicKey, RingId};

use crate::{RingSurvey, Watched};

/// How long a ring that is saving gets to apply a change. Its members need a second or two.
const GRACE: Duration = Duration::from_secs(5);

/// How long to wait for a member of a ring that has stopped.
const STOPPED_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Lack {
    News,
    ProjectChange,
    Differs,
    /// The catalog has lost the removal of this user from this group. The ring has not.
    LostRemoval {
        group: String,
        user: PublicKey,
    },
    /// The ring's watermarks, or the end of a log, could not be read.
    Unknown,
}

impl Lack {
    pub fn in_words(&self) -> String {
        let words = match self {
            Self::LostRemoval { group, user } => &format!(
                "it has removed a user from a group, and a recovery of the catalog has lost that; the group's manager \
                 must run `keel group remove {group} {user}` again, or `keel group add`"
            ),
            Self::News => "it has yet to apply a revocation, a change of a group or a removal",
            Self::ProjectChange => "it has yet to apply a change of a split project's rights or settings",
            Self::Differs => {
                "it differs from a split project's first ring in rights, settings or cap, or refused the last change \
                 to them; see `keel project members` and `keel project show`, and set again what differs"
            }
            Self::Unknown => "could not check whether it has every change that other rings have decided",
        };
        words.to_owned()
    }
}

/// Compares each ring's watermarks with the ends of the logs that it follows.
pub(crate) async fn check(user: &User, watched: &Watched) -> Vec<(RingId, Lack)> {
    let checker = Checker { user, watched };
    let news = checker.end_of_log(ProjectId::CATALOG).await;
    let rings = Vec::from_iter(checker.committees().filter(|committee| committee.ring != RingId::CATALOG));
    let lacks = join_all(rings.iter().map(|committee| checker.lack(committee, news))).await;
    rings.iter().zip(lacks).flat_map(|(committee, lacks)| repeat(committee.ring).zip(lacks)).collect()
}

/// The removal that the catalog has lost, if any. A ring that is behind the end of the catalog's log may only have heard
/// of a removal before it has come to it in the log.
fn lost_removal(reached: Watermarks, news: Option<u64>) -> Option<Membership> {
    reached.lost_removal.filter(|_| Some(reached.news) >= news)
}

struct Checker<'a> {
    user: &'a User,
    watched: &'a Watched,
}

impl Checker<'_> {
    fn committees(&self) -> impl Iterator<Item = &Committee> {
        self.watched.survey.rings.values().map(|ring| -> &Committee { RingSurvey::committee(ring) })
    }

    async fn lack(&self, committee: &Committee, news: Option<u64>) -> Vec<Lack> {
        let changes = match committee.range.continued_project() {
            Some(project) => self.end_of_log(project).await,
            None if news == Some(0) => return Vec::new(),
            None => Some(0),
        };
        let has_all = |it: &Watermarks| Some(it.news) >= news && Some(it.project.number) >= changes;
        let Some(reached) = self.watermarks(&committee.range.start, has_all).await else {
            return vec![Lack::Unknown];
        };
        let is_ahead = Some(reached.project.number) > changes && self.is_ahead(committee, reached).await;
        let lacks = [
            (Lack::News, Some(reached.news) < news),
            (Lack::ProjectChange, Some(reached.project.number) < changes),
            (Lack::Differs, reached.project.differs || is_ahead),
            (Lack::Unknown, news.and(changes).is_none()),
        ];
        let mut lacks = Vec::from_iter(lacks.into_iter().filter_map(|(lack, holds)| holds.then_some(lack)));
        if let Some(Membership { group, user, .. }) = lost_removal(reached, news) {
            lacks.push(Lack::LostRemoval { group: self.name_of(group).await, user });
        }
        lacks
    }

    async fn name_of(&self, group: PublicKey) -> String {
        let groups = self.user.with_patience(STOPPED_PATIENCE).groups(Recency::NEVER_BACKWARD).await;
        let named = groups.unwrap_or_default().into_iter().find(|it| it.key() == group);
        named.map_or_else(|| "GROUP".into(), |group| group.name)
    }

    /// Whether the ring has applied a change that a recovery of the project's first ring has lost. The log's end is
    /// read again, since it may have moved on. A ring that has stopped may show an old end.
    async fn is_ahead(&self, committee: &Committee, reached: Watermarks) -> bool {
        let Some(project) = committee.range.continued_project() else { return false };
        !self.has_stopped(&Key::new(project, ""))
            && self.end_of_log(project).await.is_some_and(|end| end < reached.project.number)
    }

    fn has_stopped(&self, key: &Key) -> bool {
        self.committees().any(|it| it.range.contains(key) && self.watched.stopped.contains_key(&it.ring))
    }

    async fn end_of_log(&self, project: ProjectId) -> Option<u64> {
        Some(self.watermarks(&Key::new(project, ""), |_| true).await?.project.number)
    }

    /// The watermarks of the ring that holds this key, once they are as wanted or its time is up. A ring that has
    /// stopped gives no fresh read, and will not change.
    async fn watermarks(&self, key: &Key, is_wanted: impl Fn(&Watermarks) -> bool) -> Option<Watermarks> {
        self.committees().find(|committee| committee.range.contains(key))?;
        let read = if self.has_stopped(key) {
            self.user.with_patience(STOPPED_PATIENCE).watermarks(key, Recency::NEVER_BACKWARD).await
        } else {
            self.user.with_patience(GRACE).await_watermarks(key, GRACE, is_wanted).await
        };
        read.ok().map(|watermarks| watermarks.value)
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::propagation::Watermark;

    use super::*;

    #[test]
    fn a_ring_that_is_level_with_the_catalog_reports_a_lost_removal_with_the_command_that_settles_it() {
        let listed = Membership { group: PublicKey([1; 32]), user: PublicKey([2; 32]), is_member: true };
        let reached = Watermarks { news: 7, project: Watermark::default(), lost_removal: Some(listed) };
        assert_eq!([7, 8].map(|end| lost_removal(reached, Some(end))), [Some(listed), None]);

        let words = Lack::LostRemoval { group: "lab".into(), user: listed.user }.in_words();
        let key = words.split('`').find_map(|command| command.strip_prefix("keel group remove lab "));
        assert_eq!(key.and_then(|key| key.parse().ok()), Some(listed.user), "{words}");
    }
}
