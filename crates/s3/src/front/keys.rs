//! S3 access keys. Each profile has one, which is valid only at gateways that serve that profile.

use std::collections::BTreeMap;

use keel_client::{Error, Profile};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};

/// The profile's file that holds the secret. If it is removed, the profile gets a new secret at the next start.
const SECRET: &str = "s3.secret";

pub struct AccessKey {
    pub id: String,
    pub secret: String,
}

pub(super) struct Secrets(BTreeMap<String, SecretKey>);

impl AccessKey {
    pub(super) fn of(profile: &Profile) -> Result<Self, Error> {
        let id = format!("KEEL{}", hex::encode_upper(&profile.key().public().0[..8]));
        Ok(Self { id, secret: keel_http::secret(profile.folder(), SECRET)? })
    }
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

/// The region that the gateway suggests, though it accepts any in lower case. With `us-east-1`, boto3 would
/// presign with Signature Version 2, which is refused.
pub const REGION: &str = "keel";
