//! Keeps names whole on their way through XML, where s3s does not.
//!
//! s3s parses a request's XML without comparing it with its digests, and skips CDATA sections. Either could make a
//! bulk delete name another object. In a reply it leaves a carriage return raw, which parsers read as a line feed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::TryStreamExt;
use http::Method;
use http::header::CONTENT_LENGTH;
use percent_encoding::percent_decode_str;
use s3s::dto::StreamingBlob;
use s3s::xml::{DeError, DeResult, Deserializer};
use s3s::{HttpRequest, HttpResponse, S3Request};

use super::{Decoded, escaped};
use crate::checksum::{Algorithm, Hasher};
use crate::failure::{Result, fail};

/// Each element that may hold others, and those that the gateway reads in it.
const ELEMENTS: [(&str, &str); 6] = [
    ("CompleteMultipartUpload", "Part"),
    ("CreateBucketConfiguration", "LocationConstraint"),
    ("Delete", "Object Quiet"),
    ("Object", "ETag Key LastModifiedTime Size VersionId"),
    // Some tools send back a part as it was listed, with its time and size.
    (
        "Part",
        "ChecksumCRC32 ChecksumCRC32C ChecksumCRC64NVME ChecksumSHA1 ChecksumSHA256 ETag LastModified PartNumber Size",
    ),
    ("VersioningConfiguration", "MfaDelete Status"),
];

/// A copy of as much of a request's XML as s3s has read. s3s limits that.
#[derive(Clone, Default)]
pub struct XmlBody {
    bytes: Arc<Mutex<Vec<u8>>>,
    is_sound: Arc<AtomicBool>,
}

/// Marks a reply whose body is an object's bytes. Every other body is XML.
#[derive(Clone, Copy)]
pub struct ObjectBody;

/// Marks a listing whose names are not escaped. It is better unreadable than with a name that no object has.
#[derive(Clone, Copy)]
pub struct RawNames;

impl XmlBody {
    /// Whether a body of this request is an object's or a part's, if it is read at all.
    pub fn would_be_an_object(request: &HttpRequest) -> bool {
        let path = percent_decode_str(request.uri().path()).decode_utf8_lossy();
        let names_an_object = path.splitn(3, '/').nth(2).is_some_and(|key| !key.is_empty());
        names_an_object && request.method() != Method::POST
    }

    /// If the request has a body that is not an object's, has it copied into the request's extensions.
    pub fn watch(mut request: HttpRequest) -> HttpRequest {
        let has_body = request.headers().get(CONTENT_LENGTH).is_some_and(|length| length != "0")
            || request.extensions().get::<Decoded>().is_some();
        if !has_body || Self::would_be_an_object(&request) {
            return request;
        }
        let copy = Self::default();
        request.extensions_mut().insert(copy.clone());
        let keep = move |bytes: &bytes::Bytes| {
            copy.bytes.lock().unwrap_or_else(PoisonError::into_inner).extend_from_slice(bytes)
        };
        request.map(|body| StreamingBlob::wrap(body.map_err(std::io::Error::other).inspect_ok(keep)).into())
    }

    /// Refuses XML that was changed on its way, or that s3s has misread.
    pub(super) fn check<T>(request: &S3Request<T>) -> Result<()> {
        let Some(Self { bytes, is_sound }) = request.extensions.get() else { return Ok(()) };
        let xml = bytes.lock().unwrap_or_else(PoisonError::into_inner);
        let differs = |header: &str, digest: &str| {
            request
                .headers
                .get_all(header)
                .iter()
                .any(|sent| sent.as_bytes().trim_ascii() != digest.as_bytes())
        };
        let digests = |algorithm| {
            let mut hasher = Hasher::new(algorithm);
            hasher.update(&xml);
            hasher.finish()
        };
        if differs("content-md5", &BASE64_STANDARD.encode(digests(None).0)) {
            fail!(BadDigest, "the body does not match its Content-MD5");
        }
        // The checksum that completes an upload is the object's, and not the list's.
        let query = form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
        let is_of_the_body = query.into_iter().all(|(name, _)| name != "uploadId");
        for algorithm in Algorithm::ALL {
            if is_of_the_body
                && request.headers.contains_key(algorithm.header())
                && digests(Some(algorithm)).1.is_none_or(|sum| differs(algorithm.header(), &sum.value))
            {
                fail!(BadDigest, "the body does not match its {}", algorithm.header());
            }
        }
        if xml.windows(3).any(|bytes| bytes == b"<![") {
            fail!(MalformedXML, "CDATA sections are not supported; escape the text instead");
        }
        is_sound.store(true, Ordering::Relaxed);
        let mut unknown = None;
        _ = Deserializer::new(&xml).for_each_element(|inside, root| find_unknown(inside, root, &mut unknown));
        if let Some(name) = unknown {
            fail!(NotImplemented, "the element {name:.64} is not supported");
        }
        Ok(())
    }

    /// Whether all `length` bytes have come, and have another SHA-256 than this one.
    pub fn contradicts(&self, length: usize, sha256: &[u8]) -> bool {
        let xml = self.bytes.lock().unwrap_or_else(PoisonError::into_inner);
        let mut hasher = Hasher::new(Some(Algorithm::Sha256));
        hasher.update(&xml);
        xml.len() == length
            && hasher.finish().1.is_some_and(|sum| sum.value != BASE64_STANDARD.encode(sha256))
    }

    /// Whether the XML has been parsed, and has passed [`Self::check`].
    pub fn is_sound(&self) -> bool {
        self.is_sound.load(Ordering::Relaxed)
    }
}

/// Stops at the first element that the gateway does not read. s3s would pass over it.
fn find_unknown(xml: &mut Deserializer<'_>, parent: &[u8], unknown: &mut Option<String>) -> DeResult {
    let known =
        ELEMENTS.iter().find(|(name, _)| name.as_bytes() == parent).map_or("", |(_, children)| children);
    xml.for_each_element(|inside, name| {
        if known.split_whitespace().any(|child| child.as_bytes() == name) {
            return find_unknown(inside, name, unknown);
        }
        *unknown = Some(String::from_utf8_lossy(name).into_owned());
        Err(DeError::UnexpectedTagName)
    })
}

/// Escapes each carriage return in a reply's XML, and percent-encodes what XML cannot hold at all. Outside a listing, that
/// is only in a message or in a name that the request had. An SDK takes a reply that it cannot parse for a failure.
pub fn escape_controls(response: &mut HttpResponse) {
    let is_xml = response.extensions().get::<ObjectBody>().is_none();
    let has_raw_names = response.extensions().get::<RawNames>().is_some();
    let Some(xml) = response.body().bytes().filter(|_| is_xml) else { return };
    let xml = String::from_utf8_lossy(&xml);
    if !xml.contains(|letter| letter == '\r' || is_forbidden(letter)) {
        return;
    }
    let mut mended = String::new();
    for letter in xml.chars() {
        if letter == '\r' {
            mended.push_str("&#13;");
        } else if is_forbidden(letter) && !has_raw_names {
            mended.push_str(&escaped(&letter.to_string()));
        } else {
            mended.push(letter);
        }
    }
    *response.body_mut() = mended.into();
}

fn is_forbidden(letter: char) -> bool {
    matches!(letter, '\0'..='\u{8}' | '\u{b}' | '\u{c}' | '\u{e}'..='\u{1f}' | '\u{fffe}' | '\u{ffff}')
}
