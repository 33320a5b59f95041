//! Requests that move bytes: a file in either direction, its certificate, and the evidence against a liar.

use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, TryStreamExt};
use headers::{AcceptRanges, ContentLength, ContentRange, ETag, HeaderMapExt, IfRange};
use keel_client::{Error, Pick, Recency, is_plain_path};
use keel_proof::Document;
use maud::Markup;
use serde::Deserialize;
use tokio_util::io::StreamReader;

use crate::account::{Account, Target};
use crate::failure::{Failure, Result};
use crate::folders::require_no_clash;
use crate::forms::Seen;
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

/// A response that the browser saves as a file, or draws in an `<img>`. In neither case does a script in an SVG
/// run.
fn attachment(name: &str, media_type: &str, body: impl Into<Body>) -> Response {
    let headers = [
        (header::CONTENT_TYPE, media_type.to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{}", escape_name(name))),
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY.to_owned()),
    ];
    (headers, body.into()).into_response()
}

/// Serves a version's bytes, or one range of them so that a browser can resume.
pub async fn download(target: Target, request: HeaderMap) -> Result<Response> {
    let (version, _) = target.version().await?;
    let content = version.content.ok_or_else(|| Error::NotFound("that version is a delete".into()))?;
    let tag: ETag = format!("\"{}\"", content.root).parse().expect("a quoted hash is an entity tag");
    let part = wanted_range(&request, &tag, content.size);
    let range = part.clone().unwrap_or(0..content.size);

    // If the download fails, the body ends in an error, and the browser sees a broken transfer.
    let body = Body::from_stream(target.account.stream(target.key.clone(), content, range.clone()));
    let mut response =
        attachment(pages::name_of(target.path()), image_type(target.path()).unwrap_or(OPAQUE), body);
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

/// The range that the request asks for. `None` means the whole file, which HTTP allows in answer to any such
/// request.
fn wanted_range(request: &HeaderMap, tag: &ETag, size: u64) -> Option<Range<u64>> {
    if request.typed_get::<IfRange>().is_some_and(|condition| condition.is_modified(Some(tag), None)) {
        return None;
    }
    let range = match request.typed_get::<headers::Range>()?.satisfiable_ranges(size).next()? {
        (Bound::Included(first), Bound::Included(last)) => first..last.saturating_add(1).min(size),
        (Bound::Included(first), Bound::Unbounded) => first..size,
        _ => return None,
    };
    (!range.is_empty()).then_some(range)
}

/// Tells the script which version an upload would replace: the latest version's number, whether that is a live
/// file, and the time and the height of its block. It fails if a new file of that name would clash with a folder.
pub async fn latest(target: Target) -> Result<impl IntoResponse> {
    let stat = async { Ok(target.user().stat(&target.key, Pick::Latest, Recency::Fresh).await?.value) };
    let (found, clash) =
        tokio::try_join!(stat, require_no_clash(&target, target.path()).map(Ok::<_, Failure>))?;
    // A file that exists can be saved again, even if another program has given its name to a folder too.
    if found.as_ref().is_none_or(|version| version.content.is_none()) {
        clash?;
    }
    let (number, is_live, time, height) =
        found.map_or((0, false, 0, 0), |it| (it.number.0, it.content.is_some(), it.time.0, it.born.0));
    let json = format!(r#"{{"latest":"{number}","live":{is_live},"time":{time},"height":{height}}}"#);
    Ok(([(header::CONTENT_TYPE, "application/json")], json))
}

/// Saves the request's body. A body that is cut short is an error, and saves nothing.
pub async fn upload(target: Target, Query(seen): Query<Seen>, body: Body) -> Result<Markup> {
    let (user, key) = (target.user(), &target.key);
    // A file that an S3 tool gave such a path can still be saved again.
    if !is_plain_path(&key.path)
        && user.stat(key, Pick::Latest, Recency::Fresh).await?.as_ref().is_none_or(|it| it.content.is_none())
    {
        return Err(Failure::malformed(
            "a new file's path may not begin with a slash, or have //, . or .. in it",
        ));
    }
    let _share = target.account.budget.for_upload(body.size_hint().upper()).await;
    let bytes = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let (ref staged, labels) = target.account.stage(key, bytes).await?;
    let save = |condition, labels| async move {
        user.submit(&user.prepare_staged(key, staged.clone(), condition, labels).await?).await
    };
    let outcome = user.keeping_mode(key, seen.condition(), labels, save).await?;
    Ok(pages::receipt(&target, outcome.saved()?, &outcome))
}

/// Serves the same file as `keel certificate export` writes.
pub async fn certificate(target: Target) -> Result<Response> {
    let (version, _) = target.version().await?;
    let save_proof = target.user().save_proof(&target.project.name, &target.key, version.number).await?;
    Ok(attachment(&pages::certificate_name(target.path(), version.number), OPAQUE, save_proof.to_text()))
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
