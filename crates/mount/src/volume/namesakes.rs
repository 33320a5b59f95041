//! Keel lets a file and a folder have one name, and a mount then shows only the file. Of two sites that make such a pair,
//! the later finds the other's, once it has saved its own. A new path makes every folder on the way to it.

use futures_util::future::{try_join, try_join_all};

use super::Volume;
use crate::journal::Notice;
use crate::tree::folders_of;
use crate::{Error, Result};

impl Volume {
    /// ⚠ Must follow each update that makes a path. That has applied, so no error here passes for its refusal.
    pub(super) async fn report_namesakes(&self, path: &str) -> Result<()> {
        let folders = folders_of(path).filter(|folder| folder.len() > self.settings.top.len());
        let above = try_join_all(folders.map(|folder| self.report_if_hidden(folder, path)));
        let beside = async {
            let folder = format!("{path}/");
            let is_removed = self.state.lock().pending.removals().has(&folder);
            if !path.ends_with('/') && !is_removed && self.remote.find(&folder).await?.is_some() {
                self.report_if_hidden(&folder, path).await?;
            }
            Ok(())
        };
        try_join(above, beside).await.map(drop).map_err(|why| Error::Unavailable(why.to_string()))
    }

    async fn report_if_hidden(&self, folder: &str, made: &str) -> Result<()> {
        let file = &folder[..folder.len() - 1];
        if self.state.lock().pending.removals().has(file) {
            return Ok(());
        }
        let (number, is_live) = self.remote.latest(file).await?;
        let mut state = self.state.lock();
        if is_live && !state.pending.removals().has(made) {
            state.failures.add(made, None, &Error::Conflict);
            if state.hiding.insert((file.into(), number)) {
                (self.settings.tell)(Notice::Hidden { path: file.into() });
            }
        }
        Ok(())
    }
}
