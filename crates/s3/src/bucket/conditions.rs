//! HTTP's preconditions, in the order of RFC 9110.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use http::HeaderMap;
use keel_proof::Time;

use super::Object;
use crate::failure::{Result, fail};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// `If-Match`. Like `none_matching`, it is `*` or a list of ETags.
    matching: Option<String>,
    none_matching: Option<String>,
    /// `If-Modified-Since`. The dates here are Unix times in whole seconds, as precise as HTTP's.
    modified_since: Option<u64>,
    unmodified_since: Option<u64>,
    /// Whether these are the conditions of a delete. `size` and `modified_at` apply only to a delete.
    is_delete: bool,
    size: Option<i64>,
    modified_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Holds,
    NotModified,
    Fails,
}

impl Conditions {
    /// Reads the conditions from the headers whose names begin with `prefix` and then `if-`.
    pub fn of(headers: &HeaderMap, prefix: &str) -> Result<Self> {
        let text = |name| {
            let values = headers.get_all(format!("{prefix}if-{name}")).into_iter();
            values
                .map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned())
                .reduce(|a, b| a + "," + &b)
        };
        let date = |name| match text(name).map(|date| httpdate::parse_http_date(&date)) {
            Some(Ok(date)) => Ok(Some(date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())),
            Some(Err(_)) => fail!(InvalidArgument, "{prefix}if-{name} is not a date"),
            None => Result::<_>::Ok(None),
        };
        Ok(Self {
            matching: text("match"),
            none_matching: text("none-match"),
            modified_since: date("modified-since")?,
            unmodified_since: date("unmodified-since")?,
            ..Self::default()
        })
    }

    /// The conditions of a delete. `etags` is `*` or a list of ETags.
    pub fn of_delete(etags: Option<String>, size: Option<i64>, modified_at: Option<SystemTime>) -> Self {
        let modified_at =
            modified_at.map(|date| date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs());
        Self { matching: etags, is_delete: true, size, modified_at, ..Self::default() }
    }

    /// The conditions of a delete, with the ETags from the request's `If-Match` header.
    pub fn of_delete_request(
        headers: &HeaderMap,
        size: Option<i64>,
        modified_at: Option<SystemTime>,
    ) -> Result<Self> {
        Ok(Self::of_delete(Self::of(headers, "")?.matching, size, modified_at))
    }

    pub fn is_none(&self) -> bool {
        *self == Self { is_delete: self.is_delete, ..Self::default() }
    }

    /// Whether the conditions require only that the object does not exist.
    pub(super) fn is_absence(&self) -> bool {
        self.matching.is_none() && self.none_matching.as_deref() == Some("*")
    }

    pub fn judge(&self, etag: &str, modified: Time) -> Verdict {
        let modified = Duration::from_micros(modified.0).as_secs();
        let is_same = match &self.matching {
            Some(list) => list_matches(list, etag, ""),
            None => self.unmodified_since.is_none_or(|since| modified <= since),
        };
        let is_new = match &self.none_matching {
            Some(list) => !list_matches(list, etag, "W/"),
            None => self.modified_since.is_none_or(|since| modified > since),
        };
        match (is_same, is_new) {
            (false, _) => Verdict::Fails,
            (true, false) => Verdict::NotModified,
            (true, true) => Verdict::Holds,
        }
    }

    /// Fails unless the conditions allow a write to replace or delete this object, which may be a delete marker.
    pub(super) fn admit(&self, object: Option<&Object>) -> Result<()> {
        let holds = match object {
            Some(Object { content: Some(content), labels, time, .. }) => {
                self.judge(&labels.etag(*content), *time) == Verdict::Holds
                    && self.size.is_none_or(|size| u64::try_from(size) == Ok(content.size))
                    && self.modified_at.is_none_or(|date| date == Duration::from_micros(time.0).as_secs())
            }
            // S3 documents this one case of a missing object as a failed condition.
            Some(_) if self.is_delete && self.matching.as_deref() == Some("*") => false,
            _ if self.matching.is_some() => fail!(NoSuchKey, "there is no such object"),
            _ => true,
        };
        if !holds {
            fail!(PreconditionFailed, "the object is not as the condition requires");
        }
        Ok(())
    }
}

/// Whether a list of ETags is `*` or has this ETag, with or without the prefix `ignored`. Tools often leave out
/// the quotes.
fn list_matches(list: &str, etag: &str, ignored: &str) -> bool {
    let mut tags = list.split(',').map(|tag| tag.trim()).map(|tag| tag.strip_prefix(ignored).unwrap_or(tag));
    tags.any(|tag| tag == "*" || tag.trim_matches('"') == etag)
}
