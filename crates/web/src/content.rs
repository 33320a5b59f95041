//! Downloads: a file, its certificate, and the evidence against a liar.

use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use headers::{AcceptRanges, ContentLength, ContentRange, ETag, HeaderMapExt, IfRange};
use http_range::{HttpRange, HttpRangeParseError};
use keel::{Project, Version};
use keel_proof::Document;
use serde::Deserialize;

use crate::account::{Account, Target};
use crate::failure::{Failure, Result};
use crate::guard::CONTENT_POLICY;
use crate::links::escape_name;
use crate::pages;
use crate::pages::image_type;

const OPAQUE: &str = "application/octet-stream";

#[derive(Deserialize)]
pub struct Accused {
    ring: String,
    server: String,
}

/// What a request's `Range` asks for.
enum Wanted {
    Whole,
    Part(Range<u64>),
    PastTheEnd,
}

/// A response that the browser saves as a file, or draws in an `<img>`. In neither case does a script in an SVG
/// run.
pub fn attachment(name: &str, media_type: &str, body: impl Into<Body>) -> Response {
    let headers = [
        (header::CONTENT_TYPE, media_type.to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{}", escape_name(name))),
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY.to_owned()),
    ];
    (headers, body.into()).into_response()
}

pub async fn download(target: Target, request: HeaderMap) -> Result<Response> {
    let (version, _) = target.version().await?;
    send(&target.project, target.path(), version, &request).await
}

/// Serves a version's bytes, or one range of them so that a browser can resume.
pub async fn send(project: &Project, path: &str, version: Version, request: &HeaderMap) -> Result<Response> {
    let file = project.open_followed(path, version).await?;
    let content = file.entry().version.as_ref().and_then(|it| it.content).expect("a delete cannot be opened");
    let tag: ETag = format!("\"{}\"", content.root).parse().expect("a quoted hash is an entity tag");
    let part = match wanted(request, &tag, content.size) {
        Wanted::Whole => None,
        Wanted::Part(part) => Some(part),
        Wanted::PastTheEnd => {
            let mut response = StatusCode::RANGE_NOT_SATISFIABLE.into_response();
            response.headers_mut().typed_insert(ContentRange::unsatisfied_bytes(content.size));
            return Ok(response);
        }
    };
    let range = part.clone().unwrap_or(0..content.size);

    // If the download fails, the body ends in an error, and the browser sees a broken transfer.
    let body = Body::from_stream(file.stream(range.clone()));
    let mut response = attachment(pages::name_of(path), image_type(path).unwrap_or(OPAQUE), body);
    // The length tells a browser that a download was cut short, and the tag lets it resume.
    response.headers_mut().typed_insert(tag);
    response.headers_mut().typed_insert(AcceptRanges::bytes());
    response.headers_mut().typed_insert(ContentLength(range.end - range.start));
    if let Some(part) = part.and_then(|part| ContentRange::bytes(part, content.size).ok()) {
        response.headers_mut().typed_insert(part);
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    Ok(response)
}

/// RFC 9110, section 14.2. A header that is malformed is ignored, and of several ranges the first that can be met is sent.
fn wanted(request: &HeaderMap, tag: &ETag, size: u64) -> Wanted {
    let Some(ranges) = request.get(header::RANGE) else { return Wanted::Whole };
    if request.typed_get::<IfRange>().is_some_and(|condition| condition.is_modified(Some(tag), None)) {
        return Wanted::Whole;
    }
    match HttpRange::parse_bytes(ranges.as_bytes(), size) {
        Ok(ranges) => match ranges.iter().find(|range| range.length > 0) {
            Some(range) => Wanted::Part(range.start..range.start + range.length),
            None => Wanted::Whole,
        },
        Err(HttpRangeParseError::NoOverlap) => Wanted::PastTheEnd,
        Err(HttpRangeParseError::InvalidRange) => Wanted::Whole,
    }
}

/// Serves the same file as `keel certificate export` writes.
pub async fn certificate(target: Target) -> Result<Response> {
    let (version, _) = target.version().await?;
    let proof = target.project.proof_of(target.path(), &version).await?.to_text();
    Ok(attachment(&pages::certificate_name(target.path(), version.number), OPAQUE, proof))
}

/// Serves the same file as `keel admin evidence export` writes.
pub async fn evidence(
    State(account): State<Arc<Account>>,
    Query(accused): Query<Accused>,
) -> Result<Response> {
    let Accused { ring, server } = accused;
    let report = account.monitor.report().await;
    let evidence_file =
        report.snapshot.iter().flat_map(|snapshot| &snapshot.evidence_files).find(|evidence_file| {
            evidence_file.evidence.ring.to_string() == ring
                && evidence_file.evidence.culprit.to_string() == server
        });
    let evidence_file = evidence_file
        .ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, "no member has shown such evidence"))?;
    Ok(attachment(&format!("ring-{ring}-server-{server}.keel"), OPAQUE, evidence_file.to_text()))
}
