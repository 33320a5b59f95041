//! The pages that a public gateway shows a browser: its folders, a folder's files, and a snapshot's citation.

use http::header::{ACCEPT, CONTENT_TYPE};
use http::{HeaderValue, Method, Request, StatusCode, Uri};
use keel::{Attributes, Kind, printable};
use keel_admin::words::{date, signers};
use keel_proof::Listed;
use keel_proof::snapshot::At;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use percent_encoding::percent_decode_str;
use s3s::HttpResponse;

use crate::api::{PublicApi, escaped};
use crate::bucket::{Account, Bucket, Listing};
use crate::failure::{Result, fail};

const ROWS: usize = 1000;

/// The parameter that names the last entry of the page before.
const AFTER: &str = "after";

const STYLE: &str = "\
    :root { color-scheme: light dark } \
    body { font: 1rem/1.5 system-ui, sans-serif; max-width: 60rem; margin: 2rem auto; padding: 0 1rem } \
    h1, th, td:first-child, dd, pre { overflow-wrap: anywhere; white-space: pre-wrap; text-align: left } \
    table { width: 100%; border-collapse: collapse } \
    th, td { padding: .3rem .5rem; border-bottom: 1px solid #8884 } \
    th + th, td + td { text-align: right } \
    section { border: 1px solid #8886; border-radius: .5rem; padding: 0 1rem; margin-bottom: 1.5rem } \
    dt { font-weight: 600 } dd { margin: 0 0 .5rem }";

/// Whether a browser asks for the top, a bucket or a folder. An S3 tool's listing has parameters, or takes any type.
pub(super) fn is_wanted(request: &Request<()>) -> bool {
    let takes_html = |types: &HeaderValue| types.to_str().is_ok_and(|types| types.contains("text/html"));
    let path = named_by(request.uri()).1;
    request.method() == Method::GET
        && request.headers().get_all(ACCEPT).iter().any(takes_html)
        && (path.is_empty() || path.ends_with('/'))
        && parameters(request.uri()).all(|(name, _)| name == AFTER)
}

pub(super) async fn answer(api: &PublicApi, uri: &Uri) -> HttpResponse {
    let ((bucket, path), after) = (&named_by(uri), parameters(uri).next().unwrap_or_default().1);
    let shown = match bucket.as_str() {
        "" => Ok(index(api)),
        name => api.read(name, |account| async move { folder(&account, name, path, &after).await }).await,
    };
    let mut response = http::Response::new(());
    let page = shown.unwrap_or_else(|error| {
        *response.status_mut() = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        frame(
            "This cannot be shown",
            html! { p { (error.message().unwrap_or_default()) } a href="/" { "Public folders" } },
        )
    });
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/html; charset=utf-8"));
    response.map(|()| page.into_string().into())
}

pub(super) fn link(bucket: &str, path: &str) -> String {
    format!("/{}/{}", escaped(bucket), escaped(path))
}

/// The bucket and the path.
fn named_by(uri: &Uri) -> (String, String) {
    let whole = percent_decode_str(uri.path().strip_prefix('/').unwrap_or_default()).decode_utf8_lossy();
    let (bucket, path) = whole.split_once('/').unwrap_or((&whole, ""));
    (bucket.into(), path.into())
}

fn parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

fn index(api: &PublicApi) -> Markup {
    let main = html! {
        ul {
            @for (bucket, folder) in api.buckets() {
                li { a href=(link(&bucket, &folder.path)) { (printable(&format!("{bucket}/{}", folder.path))) } }
            }
        }
    };
    frame("Public folders", main)
}

async fn folder(account: &Account, name: &str, path: &str, after: &str) -> Result<Markup> {
    let top = account.folder();
    let path = if top.starts_with(path) { top } else { path };
    if !path.starts_with(top) {
        fail!(NoSuchKey);
    }
    let bucket = account.bucket(name).await?;
    let (mut listing, mut items) = (Listing::new(bucket, bucket.key(path), after), Vec::new());
    (listing.delimiter, listing.wanted) = (Some("/"), ROWS as u32 + 1);
    while items.len() <= ROWS
        && let Some(item) = listing.next().await?
    {
        items.push(item);
    }
    if items.is_empty() && after.is_empty() && path != top {
        fail!(NoSuchKey);
    }
    let goes_on = items.len() > ROWS;
    items.truncate(ROWS);
    let above = path.strip_suffix('/').and_then(|path| path.rfind('/')).map_or("", |slash| &path[..=slash]);
    let main = html! {
        (citation(bucket, [path, top]).await?)
        @if path != top { p { a href=(link(name, above)) { "Up" } } }
        table {
            thead { tr { th { "Name" } th { "Bytes" } th { "Saved" } } }
            tbody { @for item in &items { (row(name, path, item)) } }
        }
        @if let Some(Listed::File { path: last, .. } | Listed::Folder { path: last }) = items.last().filter(|_| goes_on) {
            p { a href={ (link(name, path)) "?" (AFTER) "=" (escaped(last)) } { "More" } }
        }
    };
    Ok(frame(&printable(&format!("{}/{path}", account.in_keel(name))), main))
}

fn row(bucket: &str, folder: &str, item: &Listed) -> Markup {
    let (Listed::File { path, .. } | Listed::Folder { path }) = item;
    html! {
        @if path != folder {
            tr {
                td { a href=(link(bucket, path)) { (printable(&path[folder.len()..])) } }
                @if let Listed::File { version, .. } = item {
                    td { @if Attributes::of_version(path, version).kind == Kind::Link { "link" } @else { (version.size()) } }
                    td { (date(version.original_time())) }
                } @else {
                    td {} td {}
                }
            }
        }
    }
}

/// What the ring has recorded of the first of these folders that an owner has cited.
///
/// ⚠ The citation's file is not offered. Its proofs have the names of other projects, snapshots and folders in them.
async fn citation(bucket: Bucket<'_>, folders: [&str; 2]) -> Result<Markup> {
    let Some(At::Snapshot(snapshot)) = bucket.user.earlier() else {
        return Ok(html! { p { "This is not a snapshot, so it has no citation." } });
    };
    for folder in folders {
        let found = bucket.user.cited(&snapshot.name, &bucket.key(folder)).await?;
        let Some(cited) = &found.value else { continue };
        let directory = bucket.user.client().directory();
        return Ok(html! {
            section #citation {
                h2 { "Citation" }
                dl {
                    dt { "Data set" }
                    dd { (printable(&format!("keel://{}/{folder}", bucket.name.replacen(".AT.", "@", 1)))) }
                    dt { "Files" } dd { (cited.files) }
                    dt { "Id" }
                    dd { @if bucket.project.is_private() { "Only its certificate has it." } @else { code { (cited.digest) } } }
                    dt { "Snapshot taken" } dd { (date(cited.taken)) }
                    dt { "Signed by" } dd { (printable(&signers(&directory, &found).join(", "))) }
                    dt { "Cluster" } dd { code { (directory.cluster) } }
                }
                p { "To check a download without trusting this gateway, ask the publisher for the certificate, and run:" }
                pre { "keel certificate check FILE --local FOLDER --cluster " (directory.cluster) }
            }
        });
    }
    Ok(html! { p { "This snapshot never changes. No owner has cited this folder of it yet." } })
}

fn frame(title: &str, main: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { (title) }
                style { (PreEscaped(STYLE)) }
            }
            body { main { h1 { (title) } (main) } }
        }
    }
}
