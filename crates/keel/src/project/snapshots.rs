//! Taking, listing and removing a project's snapshots.

use keel_client::{Erased, Erasure, ListedSnapshot, Recency, TakenSnapshot};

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
        let user = &self.keel.user;
        let remove = async {
            let all = user.snapshots(self.id(), Recency::Fresh).await?;
            user.remove_snapshot(self.id(), name).await?;
            for listed in all.into_iter().filter(|it| it.snapshot.id.name == name) {
                self.note_erasure(Erased::Snapshot(listed.snapshot.id)).await?;
            }
            Ok(())
        };
        self.keel.updating(Box::pin(remove)).await
    }

    pub(crate) async fn note_erasure(&self, what: Erased) -> Result<()> {
        Ok(self
            .keel
            .user
            .note_erasure(Erasure { project: self.id(), name: self.name().into(), what })
            .await?)
    }
}
