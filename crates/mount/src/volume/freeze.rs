//! Preparing paths for an update that Keel decides while the caller waits.

use std::time::Duration;

use super::{State, Volume};
use crate::{Error, Result};

/// Keeps paths frozen until it is dropped.
pub struct Frozen<'a> {
    volume: &'a Volume,
    paths: Vec<String>,
}

impl Volume {
    /// Freezes a folder of which nothing has been sent, so that it stays so, unless that would [break the order](crate::order)
    /// under its new name. Also returns the last close that comes before all of its own.
    pub(super) async fn freeze_if_held(
        &self,
        folder: &str,
        new_name: &str,
    ) -> Result<Option<(Frozen<'_>, u64)>> {
        let path = folder.trim_end_matches('/');
        // Other saves may wait for the removal of what had its name before.
        let removals = {
            let state = self.state.lock();
            let removals = state.pending.removals();
            Vec::from_iter(removals.at(path).chain(removals.below(folder).map(|(_, token)| token)))
        };
        self.flush(removals).await.or_else(Error::unless_conflict)?;
        let mut state = self.state.lock();
        let last =
            state.pending.last_before_folder(folder, new_name).filter(|_| state.pending.is_held(folder));
        Ok(last.map(|last| {
            state.frozen.push(path.into());
            (Frozen { volume: self, paths: vec![path.into()] }, last)
        }))
    }

    /// Freezes these files at once. An attempt that is under way goes on.
    pub(super) fn freeze(&self, state: &mut State, paths: Vec<String>) -> Frozen<'_> {
        state.frozen.extend(paths.clone());
        Frozen { volume: self, paths }
    }

    /// Saves all that is pending at or below these paths. Then it keeps lookups and later saves away from them, so that
    /// the caller can change them in Keel and in the tree as if in one step.
    pub(super) async fn flush_and_freeze(&self, paths: &[&str]) -> Result<Frozen<'_>> {
        let paths = Vec::from_iter(paths.iter().map(|path| path.trim_end_matches('/').to_owned()));
        let changes = |state: &State| {
            let at = |path| state.pending.saves().at(path).chain(state.pending.removals().at(path));
            Vec::from_iter(
                paths.iter().flat_map(|path| at(path).chain(state.changes_below(&format!("{path}/")))),
            )
        };
        let tokens = {
            let mut state = self.state.lock();
            paths.iter().for_each(|path| state.pending.end_holds(path));
            changes(&state)
        };
        self.flush(tokens).await?;
        let frozen = self.freeze(&mut self.state.lock(), paths.clone());
        // A program may have written again meanwhile, and that save may be under way.
        loop {
            {
                let state = self.state.lock();
                let entries =
                    Vec::from_iter(changes(&state).into_iter().filter_map(|it| state.pending.get(it)));
                // One may wait for the turn of another that is frozen.
                entries.iter().flat_map(|entry| &entry.sending).for_each(|sending| sending.cancel.cancel());
                if entries.iter().all(|entry| entry.sending.is_none()) {
                    let is_settled = entries.iter().all(|entry| entry.change.in_doubt.is_empty());
                    drop(state);
                    let unsettled = || Error::Unavailable("an earlier save has not been answered".into());
                    return is_settled.then_some(frozen).ok_or_else(unsettled);
                }
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        let frozen = &mut self.volume.state.lock().frozen;
        for path in &self.paths {
            if let Some(index) = frozen.iter().position(|other| other == path) {
                frozen.swap_remove(index);
            }
        }
        self.volume.thawed.notify_waiters();
    }
}
