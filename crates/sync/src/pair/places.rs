//! Gives each change of a plan its place in the [order](crate::order).

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Pair;
use super::judge::Action;
use super::plan::{AT_ONCE, Update};
use crate::Entry;
use crate::order::{Commit, Finish, Moment, Place, sequence};

impl Pair<'_> {
    /// For all but a watch's uploads, whose notices tell more. `updates` are in the order of their names.
    pub(super) async fn give_places(&self, updates: &mut [Update]) -> Result<()> {
        let is_upload = self.destination.remote().is_some();
        if is_upload && self.options.keep_going {
            return Ok(());
        }
        let moments = stream::iter(updates.iter()).map(|update| self.moment_of(update));
        let moments = moments.buffered(AT_ONCE).try_collect().await?;
        let order = order_of(updates, moments);
        put_in_line(updates, order);
        if is_upload {
            return Ok(());
        }
        // The drafts in a folder need it at once.
        for at in 0..updates.len() {
            let Update { name, source, old, .. } = &updates[at];
            let holds_any = updates.get(at + 1).is_some_and(|next| next.name.starts_with(name));
            if source.is_folder() && (holds_any || old.is_some() || name.is_empty()) {
                updates[at].place = Place::Free;
            }
        }
        Ok(())
    }

    async fn moment_of(&self, update: &Update) -> Result<Option<Moment>> {
        Ok(match (&update.source, &update.action) {
            (Entry::Implied, _) | (_, Action::Keep(_)) => None,
            (Entry::Local(file), _) => Some(Moment::Local(Finish::of(file))),
            (Entry::Keel(file), Action::SetAttributes(_)) => Some(Moment::Keel(Commit::of(file))),
            (Entry::Keel(file), Action::Copy(_)) => {
                let synced = self.record.borrow().get(&update.name).and_then(|last| last.source.version);
                Some(Moment::Keel(Commit::of_bytes(file, synced, self.session.user).await?))
            }
        })
    }
}

pub fn order_of(updates: &[Update], moments: Vec<Option<Moment>>) -> Vec<usize> {
    sequence(updates.iter().zip(moments).map(|(update, moment)| {
        (&*update.name, moment.filter(|_| update.is_change() && !update.is_only_a_folders_time()))
    }))
}

/// A database and its logs have the place of the last among them.
pub fn put_in_line(updates: &mut [Update], order: Vec<usize>) {
    let mut databases = BTreeMap::new();
    for (place, at) in order.into_iter().enumerate() {
        updates[at].place = Place::InLine(place);
        databases.extend(updates[at].database.as_ref().map(|database| (database.name.clone(), place)));
    }
    for update in updates {
        if let Some(place) = update.database.as_ref().and_then(|database| databases.get(&database.name)) {
            update.place = Place::InLine(*place);
        }
    }
}
