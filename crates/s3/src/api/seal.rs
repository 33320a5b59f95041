//! Seals the places at which a public gateway's listings go on.
//!
//! Such a place names the moment of the listing. A stranger who could choose that would list the folder as it was
//! before it was public, with the files that have been deleted since. It also has the path at which its ring ends, which
//! need not be public, so it is encrypted.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keel_client::{Error, Profile};
use keel_proof::Hash;
use s3s::{S3Result, s3_error};

/// The profile's file that holds the secret, so that a listing outlives a restart.
const SECRET: &str = "public.secret";

/// How long after its first page a listing may go on.
const LONGEST_LISTING: Duration = Duration::from_secs(3600);

/// No URL escapes it.
const SEPARATOR: &str = "~seal~";

/// The bytes of a deadline and a tag.
const LEAST_BYTES: usize = 8 + 16;

#[derive(Clone)]
pub struct Seals(pub Arc<str>);

/// The seal of one listing.
pub struct Seal {
    key: LessSafeKey,
    /// In seconds since 1970.
    deadline: u64,
}

impl Seals {
    pub fn of(profile: &Profile) -> Result<Self, Error> {
        Ok(Self(keel_http::secret(profile.folder(), SECRET)?.into()))
    }

    pub fn for_listing(&self, bucket: &str, prefix: Option<&str>) -> Seal {
        let key = Hash::of("keel/s3/seal-key/1", &(&*self.0, bucket, prefix.unwrap_or_default()));
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &key.0).expect("a hash has 32 bytes"));
        Seal { key, deadline: now() + LONGEST_LISTING.as_secs() }
    }

    /// The end of a marker, if that looks like a sealed place.
    pub fn ending(marker: &str) -> Option<&str> {
        Some(&marker[marker.rfind(SEPARATOR)?..]).filter(|ending| bytes_of(ending).is_some())
    }
}

impl Seal {
    pub fn close(&self, place: &str) -> String {
        let mut bytes = [&self.deadline.to_le_bytes(), place.as_bytes()].concat();
        self.key.seal_in_place_append_tag(nonce(), Aad::empty(), &mut bytes).expect("a place is short");
        format!("{SEPARATOR}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Returns the place, and takes on its listing's deadline.
    pub fn open(&mut self, sealed: &str) -> S3Result<String> {
        let open = || {
            let mut bytes = bytes_of(sealed)?;
            let (deadline, place) =
                self.key.open_in_place(nonce(), Aad::empty(), &mut bytes).ok()?.split_first_chunk()?;
            Some((u64::from_le_bytes(*deadline), String::from_utf8(place.to_vec()).ok()?))
        };
        let Some((deadline, place)) = open().filter(|(deadline, _)| *deadline >= now()) else {
            return Err(s3_error!(
                OperationAborted,
                "this listing began over an hour ago, or not here; list again from the start"
            ));
        };
        self.deadline = deadline;
        Ok(place)
    }
}

fn bytes_of(sealed: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD
        .decode(sealed.strip_prefix(SEPARATOR)?)
        .ok()
        .filter(|bytes| bytes.len() >= LEAST_BYTES)
}

/// With GCM-SIV, a nonce that is used again shows only that two places are the same.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_opens_only_unchanged_for_its_own_listing_and_in_time() {
        let seal = |secret: &str, bucket, prefix| Seals(secret.into()).for_listing(bucket, Some(prefix));
        let sealed = seal("s", "b", "p").close("é");
        assert_eq!(seal("s", "b", "p").open(&sealed).unwrap(), "é");
        for mut other in [seal("t", "b", "p"), seal("s", "c", "p"), seal("s", "b", "q")] {
            assert!(other.open(&sealed).is_err());
        }
        for (at, _) in sealed.char_indices() {
            let (start, end) = sealed.split_at(at);
            for changed in [start.into(), format!("{start}1{end}"), format!("{start}{SEPARATOR}{end}")] {
                assert!(seal("s", "b", "p").open(&changed).is_err(), "{changed}");
            }
        }
        let old = Seal { deadline: now() - 1, ..seal("s", "b", "p") }.close("");
        assert!(seal("s", "b", "p").open(&old).is_err());
    }
}
