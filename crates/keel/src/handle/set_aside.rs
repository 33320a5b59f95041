//! Reading a private version that a server has set aside.

use std::io::Write;
use std::path::Path;

use keel_client::Error as Cause;
use keel_proof::{SealedKeys, SealedVersion, Version};

use super::Keel;
use crate::Result;

impl Keel {
    /// Writes the version's plain bytes to `out`, and returns the version as readers see it. `folder` has its chunks.
    /// `keys` are those that were set aside with it, which never reach the profile.
    pub async fn decrypt_set_aside(
        &self,
        sealed: SealedVersion,
        keys: Option<&SealedKeys>,
        folder: &Path,
        mut out: impl Write,
    ) -> Result<Version> {
        let read = |hash| {
            let chunk = folder.join(format!("{hash}.chunk"));
            let failure = format!("cannot read {}; another server may have it", chunk.display());
            std::fs::read(&chunk).map_err(Cause::io(failure))
        };
        let write = |bytes: &[u8]| out.write_all(bytes).map_err(Cause::io("cannot write what was read"));
        let apart = keys.and_then(|keys| self.0.user.with_keys_set_aside(&sealed, keys));
        Ok(apart.as_ref().unwrap_or(&self.0.user).decrypt_set_aside(sealed, read, write).await?)
    }
}
