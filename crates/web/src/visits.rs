//! What the holder of a link may do, in a browser or with `curl`. The site acts as the link's key, and stores nothing.
//!
//! The address is the only credential, so these routes take no cookie, and need no check of a request's origin.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use axum::extract::{Query, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use axum::{Extension, Json, Router};
use futures_util::future::join_all;
use futures_util::stream;
use keel::raw::Cause;
use keel::{Condition, Keel, Pages, Project, Saved, Scan, ShareLink, Visit, printable};
use keel_admin::words::size;
use keel_http::{Budget, Peer};
use keel_proof::grant::{Grant, odd_part_in};
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Document, PublicKey, Right};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use tokio::sync::Semaphore;

use crate::account::Host;
use crate::bounds::{self, Queues, Turns};
use crate::failure::{Failure, Result};
use crate::pages::{LinkPage, name_of, path_of};
use crate::uploads::{self, Receipt};
use crate::{content, zip};

/// The requests of all links together. An owner can make any number of links, and must not starve members by them.
const ALL_OPEN: usize = 256;
const PAGE_NAMES: usize = 250;

struct Visits {
    host: Host,
    keel: Keel,
    /// All links together count as one user.
    budget: Budget,
    all_open: Arc<Semaphore>,
    turns: Mutex<HashMap<PublicKey, Weak<Turns>>>,
    /// For finding out whether a link works, which anyone can ask.
    checks: Queues,
}

#[derive(Deserialize)]
struct Asked {
    /// The rest of the path, from the script.
    #[serde(default)]
    name: String,
    /// Where a long listing goes on.
    #[serde(default)]
    from: String,
    zip: Option<String>,
    cluster: Option<String>,
}

/// One request of a link that works.
struct Visitor<'a> {
    visits: &'a Visits,
    turns: Arc<Turns>,
    link: ShareLink,
    project: Project,
    grant: Grant,
    /// What follows the link's own address.
    rest: String,
}

pub fn routes(host: &Host) -> Router {
    let keel = Keel::from(host.handle.clone());
    let visits = Visits {
        keel,
        budget: host.budget.for_another(),
        all_open: Semaphore::new(ALL_OPEN).into(),
        turns: Mutex::default(),
        checks: Queues::default(),
        host: host.clone(),
    };
    Router::new().route("/link/{*rest}", any(serve)).with_state(Arc::new(visits))
}

async fn serve(
    State(visits): State<Arc<Visits>>,
    Extension(peer): Extension<Peer>,
    request: Request,
) -> Response {
    let wants_a_page = wants_a_page(request.headers()) || is_from_a_browser(request.headers());
    let mut response = match visits.serve(peer, request).await {
        Ok(response) => response,
        Err(failure) if wants_a_page => failure.into_response(),
        Err(failure) => (failure.status, format!("{}\n", printable(&failure.detail))).into_response(),
    };
    response.headers_mut().insert(header::REFERRER_POLICY, HeaderValue::from_static("no-referrer"));
    response.headers_mut().insert("x-robots-tag", HeaderValue::from_static("noindex"));
    response
}

fn wants_a_page(headers: &HeaderMap) -> bool {
    headers.get(header::ACCEPT).and_then(|it| it.to_str().ok()).is_some_and(|it| it.contains("text/html"))
}

/// Browsers send the first only over HTTPS and to loopback, and the second with each change.
fn is_from_a_browser(headers: &HeaderMap) -> bool {
    headers.contains_key("sec-fetch-site") || headers.contains_key(header::ORIGIN)
}

impl Visits {
    async fn serve(&self, peer: Peer, request: Request) -> Result<Response> {
        let (request, body) = request.into_parts();
        let link: ShareLink = request.uri.path().parse()?;
        let Query(asked) = Query::<Asked>::try_from_uri(&request.uri).map_err(Failure::malformed)?;
        // The link ends in a slash, and people add another.
        let rest = request.uri.path().splitn(5, '/').nth(4).unwrap_or_default().trim_start_matches('/');
        let rest =
            percent_decode_str(rest).decode_utf8().map_err(Failure::malformed)?.into_owned() + &asked.name;
        if rest.len() > PATH_BYTES {
            return Err(Failure::malformed(format!("a path may have at most {PATH_BYTES} bytes")));
        }
        let check = self.checks.turn_of(peer).await?;
        let Visit { project, grant, .. } = Box::pin(self.keel.visit(&link)).await?;
        drop(check);

        let turns = self.turns_of(link.key().public());
        let open = (turns.open(&request.extensions)?, bounds::one_of(&self.all_open)?, Arc::clone(&turns));
        let visitor = Visitor { visits: self, turns, link, project, grant, rest };
        Ok(bounds::holding(open, Box::pin(visitor.answer(&request, &asked, body)).await?))
    }

    /// It has the servers' addresses, so only a link that works gets it. ⚠ A layout that was proved under earlier rules
    /// would show other records of the catalog (rule Q13).
    async fn cluster_file(&self) -> Result<Response> {
        let client = self.host.handle.user.client();
        client.refresh_layout().await.map_err(keel::Error::from)?;
        let mut file = client.directory().directory_file();
        file.layouts = Vec::from_iter(file.layouts.pop());
        Ok(file.to_text().into_response())
    }

    fn turns_of(&self, link: PublicKey) -> Arc<Turns> {
        let mut all = self.turns.lock();
        all.retain(|_, turns| turns.strong_count() > 0);
        let turns =
            all.get(&link).and_then(Weak::upgrade).unwrap_or_else(|| self.host.turns.for_a_link().into());
        all.insert(link, Arc::downgrade(&turns));
        turns
    }
}

impl Visitor<'_> {
    async fn answer(&self, request: &Parts, asked: &Asked, body: Body) -> Result<Response> {
        let wants_a_page = wants_a_page(&request.headers);
        match request.method {
            Method::PUT => self.take(body, &request.headers).await,
            Method::POST if is_from_a_browser(&request.headers) => self.take_many(body).await,
            Method::GET if asked.cluster.is_some() => self.visits.cluster_file().await,
            Method::GET | Method::HEAD if self.grant.right == Right::Add => self.show_box(wants_a_page).await,
            Method::GET | Method::HEAD if !self.grant.covers_all_of(&self.grant.folder) => {
                self.show_its_file(&request.headers, wants_a_page).await
            }
            Method::GET | Method::HEAD if self.rest.is_empty() || self.rest.ends_with('/') => {
                self.show_folder(asked, wants_a_page).await
            }
            Method::GET | Method::HEAD => self.send(&self.path(), &request.headers).await,
            _ => Err(Failure::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "a link can only read, or add with PUT, as `curl -T FILE LINK/` does",
            )),
        }
    }

    fn path(&self) -> String {
        format!("{}{}", self.grant.folder, self.rest)
    }

    fn page(&self) -> LinkPage<'_> {
        LinkPage {
            address: self.link.to_string(),
            project: self.project.name(),
            grant: &self.grant,
            rest: &self.rest,
        }
    }

    async fn bytes_left(&self) -> Result<u64> {
        let grants = self.project.own_grants_at(&self.path()).await?;
        Ok(grants.iter().find_map(|grant| grant.link).map_or(0, |link| link.bytes_left))
    }

    async fn send(&self, path: &str, headers: &HeaderMap) -> Result<Response> {
        let version = self.project.look_up(path, None).await?.value.filter(|it| it.content.is_some());
        let Some(version) = version else {
            self.project.require_no_link_above(path).await?;
            return Err(Failure::new(
                StatusCode::NOT_FOUND,
                "there is no such file; a folder's address ends in a slash",
            ));
        };
        content::send(&self.project, path, version, headers).await
    }

    async fn show_its_file(&self, headers: &HeaderMap, wants_a_page: bool) -> Result<Response> {
        let path = &self.grant.folder;
        if self.rest.is_empty() && wants_a_page {
            let version = self.project.look_up(path, None).await?.value.filter(|it| it.content.is_some());
            return Ok(self.page().file(&version.ok_or_else(no_such_file)?).into_response());
        }
        if self.rest.is_empty() || self.rest == name_of(path) {
            self.send(path, headers).await
        } else {
            Err(no_such_file())
        }
    }

    async fn show_folder(&self, asked: &Asked, wants_a_page: bool) -> Result<Response> {
        let folder = self.path();
        if asked.zip.is_some() {
            return zip::of_folder(self.project.clone(), folder, &self.turns, &self.visits.budget).await;
        }
        let from = format!("{folder}{}", asked.from);
        let window =
            self.project.scan_from(&folder, &from, Scan::Level).window(PAGE_NAMES, PAGE_NAMES).await?;
        if window.items.is_empty() && window.next.is_none() && !self.rest.is_empty() {
            self.project.require_no_link_above(&folder).await?;
            return Err(Failure::new(StatusCode::NOT_FOUND, "there is no such folder"));
        }
        if wants_a_page {
            return Ok(self.page().folder(&window).into_response());
        }
        let mut pages = self.project.scan(&folder, Scan::Level);
        pages.fix_every_moment().await?;
        let lines = stream::try_unfold((pages, folder), next_lines);
        Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], Body::from_stream(lines)).into_response())
    }

    async fn show_box(&self, wants_a_page: bool) -> Result<Response> {
        if !self.rest.is_empty() {
            return Err(Failure::new(StatusCode::FORBIDDEN, "this link takes files, and shows none"));
        }
        let room = self.bytes_left().await?;
        if wants_a_page {
            return Ok(self.page().drop_box(room).into_response());
        }
        Ok(format!("This link takes up to {}: curl -T FILE LINK/\n", size(room)).into_response())
    }

    fn require_a_drop_box(&self) -> Result<()> {
        if self.grant.right != Right::Add {
            return Err(Failure::new(StatusCode::FORBIDDEN, "this link only reads"));
        }
        Ok(())
    }

    async fn take(&self, body: Body, headers: &HeaderMap) -> Result<Response> {
        self.require_a_drop_box()?;
        uploads::require_a_whole_file(headers)?;
        if self.rest.is_empty() || self.rest.ends_with('/') {
            return Err(Failure::malformed("name the file, as `curl -T FILE LINK/` does"));
        }
        require_a_plain_name(&self.rest)?;
        // The ring decides. This only spares everyone an upload that it would refuse.
        let bytes_left = self.bytes_left().await?;
        if body.size_hint().lower() > bytes_left {
            let why = format!("this link has only {} left", size(bytes_left));
            return Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        let _room = uploads::room_for(body.size_hint().upper(), &self.turns, &self.visits.budget).await;
        let bytes = uploads::at_most(body, bytes_left);
        let receipt = Receipt::for_a_drop_box(
            &self.visits.keel,
            &as_dropped(self.project.write_from(&self.path(), bytes, Condition::Absent).await)?,
        );
        Ok(if is_from_a_browser(headers) {
            Json(receipt).into_response()
        } else {
            format!("{}\n", receipt.words).into_response()
        })
    }

    async fn take_many(&self, body: Body) -> Result<Response> {
        self.require_a_drop_box()?;
        let (files, _room) = uploads::read_files(body, &self.turns, &self.visits.budget).await?;
        let saves = files.iter().map(|file| async move {
            if let Err(failure) = require_a_plain_name(&format!("{}{}", self.rest, file.name)) {
                return failure.into();
            }
            let path = self.path() + &file.name;
            match as_dropped(
                Box::pin(self.project.write_from(&path, &file.bytes[..], Condition::Absent)).await,
            ) {
                Ok(saved) => Receipt::for_a_drop_box(&self.visits.keel, &saved),
                Err(failure) => failure.into(),
            }
        });
        Ok(Json(join_all(saves).await).into_response())
    }
}

/// The ring would only deny it, as it does a name that is taken.
fn require_a_plain_name(path: &str) -> Result<()> {
    odd_part_in(path).map_or(Ok(()), |why| Err(Failure::malformed(why)))
}

/// Words a refusal for someone who can see nothing of the folder.
fn as_dropped(saved: keel::Result<Saved>) -> Result<Saved> {
    use keel::ErrorKind::{Conflict, Denied, Quota};
    saved.map_err(|error| match error.kind() {
        Conflict | Denied => Failure::new(
            StatusCode::CONFLICT,
            "that name is taken, or the link has ended; give the file another name",
        ),
        Quota => {
            Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "the link or its project has no room left for this")
        }
        _ if matches!(error.as_raw(), Cause::Io { cause, .. } if cause.kind() == io::ErrorKind::FileTooLarge) => {
            Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "the link has no room left for this")
        }
        _ => error.into(),
    })
}

async fn next_lines((mut pages, folder): (Pages, String)) -> keel::Result<Option<(String, (Pages, String))>> {
    let Some(items) = pages.next_of(PAGE_NAMES).await? else { return Ok(None) };
    let names = items.iter().map(|item| &path_of(item)[folder.len()..]).filter(|name| !name.is_empty());
    let lines = names.map(|name| printable(name) + "\n").collect();
    Ok(Some((lines, (pages, folder))))
}

fn no_such_file() -> Failure {
    Failure::new(StatusCode::NOT_FOUND, "there is no such file")
}
