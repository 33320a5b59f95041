//! Checks what a signature covers, before s3s checks the signature itself.
//!
//! s3s 0.14 obeys `x-amz-` headers that were not signed. Someone with a presigned PUT could add
//! `x-amz-copy-source`, and have any object copied to where they can read it. So every such header must be signed,
//! and only Signature Version 4 is accepted: no form uploads, and no Version 2.

use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use s3s::S3Result;

use super::keys::REGION;
use crate::failure::fail;

const OLD_SIGNATURE: &str =
    "use Signature Version 4 (AWS4-HMAC-SHA256); in boto3, name a region other than us-east-1";

/// The one `x-amz-` header that need not be listed as signed. Either the signature covers its value anyway, or the
/// header only adds a check.
const PAYLOAD_HASH: &str = "x-amz-content-sha256";

const LENGTHS: [&str; 2] = ["content-length", "x-amz-decoded-content-length"];

/// S3's limit on how long a presigned URL is valid: seven days.
const LONGEST_VALIDITY_SECONDS: u32 = 7 * 24 * 3600;

pub(super) fn check(method: &Method, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let is_form = |kind: &[u8]| kind.trim_ascii().to_ascii_lowercase().starts_with(b"multipart/form-data");
    if method == Method::POST && headers.get_all(CONTENT_TYPE).iter().any(|kind| is_form(kind.as_bytes())) {
        fail!(NotImplemented, "uploads from a form are not supported; presign a PUT instead");
    }
    let lists = signed_headers(uri, headers)?;
    if lists.is_empty() {
        fail!(AccessDenied, "the request is not signed");
    }
    // A request may have several lists of signed headers. A header must be in all of them, whichever s3s uses.
    let is_signed = |name| lists.iter().all(|list| list.split(';').any(|signed| signed == name));
    // The gateway adds a length of 0 to a request that has none, which would match a signed length of 0.
    let is_listed =
        |name: &str| lists.iter().any(|list| list.split(';').any(|it| it.eq_ignore_ascii_case(name)));
    if let Some(name) = LENGTHS.into_iter().find(|name| is_listed(name) && !headers.contains_key(*name)) {
        fail!(AccessDenied, "the header {name} is signed, but was not sent");
    }
    let is_hidden = |(name, value): &(&HeaderName, &HeaderValue)| {
        !is_checked_whole(value) && (is_listed(name.as_str()) || *name == PAYLOAD_HASH)
    };
    if let Some((name, _)) = headers.iter().find(is_hidden) {
        fail!(InvalidRequest, "the header {name} is not UTF-8, or has a space that is not ASCII");
    }
    let mut names = headers.keys().map(|name| name.as_str());
    match names.find(|name| name.starts_with("x-amz-") && *name != PAYLOAD_HASH && !is_signed(*name)) {
        Some(name) => fail!(AccessDenied, "the header {name} is not signed"),
        None => Ok(()),
    }
}

/// Whether s3s checks the signature over this value as the gateway reads it. It skips a value that is not UTF-8, and
/// trims every space of Unicode, so anyone could add either to a signed request.
fn is_checked_whole(value: &HeaderValue) -> bool {
    let is_plain = |text: &str| text.chars().all(|char| char.is_ascii() || !char.is_whitespace());
    str::from_utf8(value.as_bytes()).is_ok_and(is_plain)
}

fn signed_headers(uri: &Uri, headers: &HeaderMap) -> S3Result<Vec<String>> {
    let mut lists = Vec::new();
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        match &*name {
            "Signature" => fail!(InvalidRequest, "{OLD_SIGNATURE}"),
            "X-Amz-Expires"
                if !value.parse().is_ok_and(|seconds: u32| seconds <= LONGEST_VALIDITY_SECONDS) =>
            {
                fail!(
                    AuthorizationQueryParametersError,
                    "a presigned URL may be valid for at most seven days"
                )
            }
            "X-Amz-SignedHeaders" => lists.push(value.into_owned()),
            _ => {}
        }
    }
    for authorization in headers.get_all(AUTHORIZATION) {
        let Some(fields) =
            authorization.to_str().ok().and_then(|text| text.strip_prefix("AWS4-HMAC-SHA256 "))
        else {
            fail!(InvalidRequest, "{OLD_SIGNATURE}");
        };
        // s3cmd signs for the region "US" until it is told another, and s3s takes only lower case.
        if fields.split('/').nth(2).is_some_and(|region| region.bytes().any(|byte| byte.is_ascii_uppercase()))
        {
            fail!(AuthorizationHeaderMalformed, "a region's name is in lower case; use {REGION}");
        }
        let listed = fields.split("SignedHeaders=").skip(1).filter_map(|rest| rest.split(',').next());
        lists.extend(listed.map(str::to_owned));
    }
    Ok(lists)
}
