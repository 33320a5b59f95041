//! Knows the files in which Keel keeps a secret key, by their first bytes.

use keel_proof::{Hash, SecretKey};

use super::{Profile, parse};
use crate::{Error, User};

const FIRST_WORDS: [&str; 5] =
    ["keel key-backup ", "keel device-invite ", "keel recovery-key ", "keel invite ", "keel lab-key "];

impl Profile {
    /// Whether a file that begins so is a key's backup, a recovery key or an invitation.
    pub fn begins_like_a_key(start: &[u8]) -> bool {
        FIRST_WORDS.iter().any(|words| start.starts_with(words.as_bytes()))
    }
}

impl User {
    /// Whether a file holds one of Keel's keys, given its first 100 bytes or more. A bare key looks like any hash. It is
    /// known by its public half, if that is a user's, an administrator's or a server's. A guest of the catalog knows no other user's.
    ///
    /// ⚠ That half is a digest of the file, by which a server could test a guess at it. So it is compared only here.
    pub async fn is_secret(&self, start: &[u8]) -> Result<bool, Error> {
        let Some(Hash(seed)) = parse(start) else { return Ok(Profile::begins_like_a_key(start)) };
        let (key, directory) = (SecretKey::from_seed(seed).public(), self.client().directory());
        Ok(key == self.key()
            || directory.administrators.keys.contains(&key)
            || directory.servers.values().any(|server| server.identity == key)
            || match Box::pin(self.enrolled_keys()).await {
                Err(Error::NotEnrolled) => false,
                keys => keys?.contains(&key),
            })
    }
}
