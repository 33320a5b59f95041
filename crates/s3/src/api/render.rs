//! Converts Keel's values to the forms that S3's replies use.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use keel_proof::{PublicKey, Time};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::S3Response;
use s3s::dto::{ChecksumAlgorithm, ChecksumType, CommonPrefix, ETag, EncodingType, Owner, Timestamp};

use super::xml::RawNames;
use crate::bucket::VersionId;
use crate::checksum::{Algorithm, Checksum};
use crate::failure::{Result, fail};

/// The most names in one reply.
const PAGE: i32 = 1000;

/// The last moment of the year 9999, past which no date can be written.
const LAST_DATE: Time = Time(253_402_300_799_000_000);

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');

/// How a listing writes names. XML cannot hold every character, so a tool may ask for them escaped.
#[derive(Clone, Copy)]
pub struct Names {
    escaped: bool,
}

impl Names {
    pub fn new(encoding: Option<&EncodingType>) -> Result<Self> {
        if encoding.is_some_and(|encoding| encoding.as_str() != EncodingType::URL) {
            fail!(InvalidArgument, "the only encoding type is url");
        }
        Ok(Self { escaped: encoding.is_some() })
    }

    pub fn of(self, name: &str) -> String {
        if self.escaped { escaped(name) } else { name.to_owned() }
    }

    /// XML can hold no lower character than a tab.
    pub fn lowest_character(self) -> char {
        if self.escaped { '\0' } else { '\t' }
    }

    pub fn of_some(self, name: Option<&str>) -> Option<String> {
        name.map(|name| self.of(name))
    }

    /// The reply of a listing whose names are written in this way.
    pub fn reply<T>(self, listing: T) -> S3Response<T> {
        let mut reply = S3Response::new(listing);
        if !self.escaped {
            reply.extensions.insert(RawNames);
        }
        reply
    }

    pub fn folder(self, path: &str) -> CommonPrefix {
        CommonPrefix { prefix: Some(self.of(path)) }
    }
}

pub fn escaped(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED).to_string()
}

pub fn page_size(asked: Option<i32>) -> Result<usize> {
    match usize::try_from(asked.unwrap_or(PAGE).min(PAGE)) {
        Ok(size) => Ok(size),
        Err(_) => fail!(InvalidArgument, "a page cannot have fewer than no items"),
    }
}

pub fn system_time(time: Time) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(time.min(LAST_DATE).0)
}

pub fn time(time: Time) -> Option<Timestamp> {
    Some(system_time(time).into())
}

/// The time in whole seconds, as an object's headers have it. Tools compare the two.
pub fn time_in_seconds(time: Time) -> Option<Timestamp> {
    self::time(Time(time.0 - time.0 % 1_000_000))
}

pub fn date_of(timestamp: Timestamp) -> SystemTime {
    time::OffsetDateTime::from(timestamp).into()
}

pub fn etag(etag: String) -> Option<ETag> {
    Some(ETag::Strong(etag))
}

pub fn checksum_type(checksum: Option<&Checksum>) -> Option<ChecksumType> {
    checksum.map(|checksum| ChecksumType::from_static(checksum.kind()))
}

pub fn algorithm(algorithm: Algorithm) -> ChecksumAlgorithm {
    algorithm.name().to_uppercase().into()
}

/// The checksum's algorithm without its value, as a listing shows it.
pub fn algorithms(checksum: Option<&Checksum>) -> Option<Vec<ChecksumAlgorithm>> {
    checksum.map(|checksum| vec![algorithm(checksum.algorithm)])
}

pub fn id(id: Option<VersionId>) -> Option<String> {
    id.map(|id| id.to_string())
}

pub fn owner(user: PublicKey) -> Option<Owner> {
    Some(Owner { id: Some(user.to_string()), display_name: None })
}

pub fn standard<Class: From<String>>() -> Option<Class> {
    Some("STANDARD".to_owned().into())
}

/// What an operation returns.
pub type Reply<T> = Result<S3Response<T>>;
