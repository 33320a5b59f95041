//! Taking, listing and removing a project's snapshots.

use keel_client::{ListedSnapshot, TakenSnapshot};

use crate::{Project, Result};

impl Project {
    /// The project's snapshots, oldest first. [`Keel::project`](crate::Keel::project) opens one.
    pub async fn snapshots(&self) -> Result<Vec<ListedSnapshot>> {
        Ok(self.keel.remembering(self.keel.user.snapshots(self.id(), self.keel.recency)).await?)
    }

    /// Names the project's present state. Only an owner may, and a name is never used twice.
    pub async fn take_snapshot(&self, name: &str) -> Result<TakenSnapshot> {
        self.keel.updating(async { Ok(self.keel.user.take_snapshot(self.id(), name).await?) }).await
    }

    /// Removes a snapshot for good, with the versions that only it keeps.
    pub async fn remove_snapshot(&self, name: &str) -> Result<()> {
        self.keel
            .updating(async { Ok(self.keel.user.remove_snapshot(self.id(), name).await.map(drop)?) })
            .await
    }
}
