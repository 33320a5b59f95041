//! Access keys. A profile has one, which opens the gateways that serve that profile and nothing else.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use keel_client::{Error, Profile};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

/// Removing this file from a profile gives it a new secret at the next start.
const SECRET: &str = "s3.secret";
const SECRET_LENGTH: usize = 40;

pub struct AccessKey {
    pub id: String,
    pub secret: String,
}

pub(super) struct Secrets(BTreeMap<String, SecretKey>);

impl AccessKey {
    pub(super) fn of(profile: &Profile) -> Result<Self, Error> {
        let id = format!("KEEL{}", hex::encode_upper(&profile.key().public().0[..8]));
        let path = profile.folder().join(SECRET);
        let secret = secret_in(profile.folder(), &path)
            .map_err(Error::io(format!("cannot use {}", path.display())))?;
        Ok(Self { id, secret })
    }
}

/// Of two gateways that start at once, both take the secret of the first.
fn secret_in(folder: &Path, path: &Path) -> io::Result<String> {
    if !path.exists() {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        writeln!(draft, "{}", hex::encode(&keel_net::entropy().0[..SECRET_LENGTH / 2]))?;
        draft.as_file().sync_data()?;
        match draft.persist_noclobber(path) {
            Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => return Err(failed.error),
            _ => {}
        }
    }
    let secret = fs::read_to_string(path)?.trim().to_owned();
    if secret.len() < SECRET_LENGTH {
        return Err(io::Error::other("the secret is too short; remove the file to get a new one"));
    }
    Ok(secret)
}

impl Secrets {
    pub fn of(keys: &[AccessKey]) -> Self {
        Self(keys.iter().map(|key| (key.id.clone(), key.secret.as_str().into())).collect())
    }
}

#[async_trait::async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        self.0
            .get(id)
            .cloned()
            .ok_or_else(|| s3_error!(InvalidAccessKeyId, "this gateway has no such access key"))
    }
}
