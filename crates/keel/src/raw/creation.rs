//! Which projects a gateway may create.

use keel_client::Error;

use super::Handle;

impl Handle {
    /// What to tell the user, if a new project of this name would be private. A gateway cannot hand over a recovery key,
    /// and without one a lost profile loses the files.
    pub async fn why_only_the_command_creates(&self, name: &str) -> Result<Option<String>, Error> {
        Ok(self.user.is_private_by_default(name).await?.then(|| {
            format!(
                "new projects are private in this cluster, and need a recovery key; run `keel project create {name} \
                 --recovery-key FILE`"
            )
        }))
    }
}
