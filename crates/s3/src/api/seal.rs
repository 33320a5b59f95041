//! Seals the places at which a public gateway's listings go on.
//!
//! Such a place names the moment of the listing. A stranger who could choose that would list the folder as it was
//! before it was public, with the files that have been deleted since.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use keel_client::{Error, Profile};
use keel_proof::Hash;
use s3s::{S3Result, s3_error};

/// The profile's file that holds the secret, so that a listing outlives a restart.
const SECRET: &str = "public.secret";

/// How long after its first page a listing may go on.
const LONGEST_LISTING: Duration = Duration::from_secs(3600);

/// No URL escapes it.
const SEPARATOR: &str = "~seal~";

#[derive(Clone)]
pub struct Seals(Arc<str>);

/// The seal of one listing.
pub struct Seal {
    key: Hash,
    /// In seconds since 1970.
    deadline: u64,
}

impl Seals {
    pub fn of(profile: &Profile) -> Result<Self, Error> {
        Ok(Self(keel_http::secret(profile, SECRET)?.into()))
    }

    pub fn for_listing(&self, bucket: &str, prefix: Option<&str>) -> Seal {
        let key = Hash::of("keel/s3/seal-key/1", &(&*self.0, bucket, prefix.unwrap_or_default()));
        Seal { key, deadline: now() + LONGEST_LISTING.as_secs() }
    }

    /// The text without its seal, if it has one.
    pub fn strip(text: &str) -> &str {
        split(text).map_or(text, |(place, _)| place)
    }
}

impl Seal {
    /// What to append to a place.
    pub fn ending_for(&self, place: &str) -> String {
        format!(
            "{SEPARATOR}{}.{}",
            self.deadline,
            Hash::of("keel/s3/seal/1", &(self.key, self.deadline, place))
        )
    }

    /// Returns the place, and takes on its listing's deadline.
    pub fn open(&mut self, sealed: &str) -> S3Result<String> {
        let place;
        (place, self.deadline) = split(sealed).unwrap_or_default();
        // The time that a comparison of keyed hashes takes tells nothing of the seal.
        let [sent, expected] = [sealed, &(place.to_owned() + &self.ending_for(place))]
            .map(|text| Hash::of("keel/s3/sealed/1", &(self.key, text)));
        if sent != expected || self.deadline < now() {
            return Err(s3_error!(
                OperationAborted,
                "this listing began over an hour ago, or not here; list again from the start"
            ));
        }
        Ok(place.into())
    }
}

/// A marker with a moment ends in a bracket, so none is taken for a sealed name.
fn split(sealed: &str) -> Option<(&str, u64)> {
    let (place, ending) = sealed.rsplit_once(SEPARATOR)?;
    let (deadline, hash) = ending.split_once('.')?;
    hash.parse::<Hash>().ok().and(Some((place, deadline.parse().ok()?)))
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
        let sealed = format!("é{}", seal("s", "b", "p").ending_for("é"));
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
        let old = Seal { deadline: now() - 1, ..seal("s", "b", "p") }.ending_for("");
        assert!(seal("s", "b", "p").open(&old).is_err());
    }
}
