//! How much of the site one person may use at once, so that she cannot starve the others.
//!
//! She has a few turns of each kind. Work that may hold much memory also needs one of the site's turns. She waits for at
//! most one of those at a time, so they go round.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::{Extensions, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::{Stream, StreamExt, stream};
use keel_http::Peer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::failure::Failure;

/// Her requests that wait, run or are being answered. One more is refused.
const OPEN: usize = 32;
/// Her connections that no stranger's can displace.
const KEPT: usize = 24;
const KEPT_BY_LINKS: usize = 400;
const PAGES: usize = 3;
const UPLOADS: usize = 4;
const ZIPS: usize = 2;
/// Searches, plans and long listings, of all people together. Each may hold 10,000 names.
const LONG_JOBS: usize = 8;

/// What a stranger can make the site ask of another server waits in one of these queues, by her address.
const QUEUES: usize = 32;
const TURNS_OF_A_QUEUE: usize = 4;
/// Those that have a turn or wait for one. One more is refused.
const LENGTH_OF_A_QUEUE: usize = 128;

/// A request whose body stalls for this long has failed.
const STALL: Duration = Duration::from_secs(60);

/// One person's turns.
pub struct Turns {
    open: Arc<Semaphore>,
    kept: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    uploads: Arc<Semaphore>,
    zips: Arc<Semaphore>,
    long_job: Arc<Semaphore>,
    all_long_jobs: Arc<Semaphore>,
    kept_by_links: Arc<Semaphore>,
}

/// It is given back when it is dropped.
pub type Turn = OwnedSemaphorePermit;

/// The turns of a long job. A short one has none.
#[derive(Default)]
pub struct LongJob {
    _turns: Option<[Turn; 2]>,
}

impl Default for Turns {
    fn default() -> Self {
        Self::among(Semaphore::new(LONG_JOBS).into(), Semaphore::new(KEPT_BY_LINKS).into())
    }
}

impl Turns {
    fn among(all_long_jobs: Arc<Semaphore>, kept_by_links: Arc<Semaphore>) -> Self {
        let [open, kept, pages, uploads, zips, long_job] =
            [OPEN, KEPT, PAGES, UPLOADS, ZIPS, 1].map(|turns| Arc::new(Semaphore::new(turns)));
        Self { open, kept, pages, uploads, zips, long_job, all_long_jobs, kept_by_links }
    }

    /// The turns of another person at the same site.
    pub fn for_another(&self) -> Self {
        Self::among(Arc::clone(&self.all_long_jobs), Arc::clone(&self.kept_by_links))
    }

    /// The turns of a link. All links together keep only so many connections. Many people may share one, so no upload waits
    /// for a turn.
    pub fn for_a_link(&self) -> Self {
        Self {
            kept: Arc::clone(&self.kept_by_links),
            uploads: Semaphore::new(OPEN).into(),
            ..self.for_another()
        }
    }

    pub fn open(&self, request: &Extensions) -> Result<Turn, Failure> {
        let turn = one_of(&self.open)?;
        keel_http::keep_connection_within(request, &self.kept);
        Ok(turn)
    }

    pub async fn upload(&self) -> Turn {
        take(&self.uploads).await
    }

    pub fn zip(&self) -> Result<Turn, Failure> {
        let busy = |_| too_many("two folders are being downloaded already; try again when one has ended");
        Arc::clone(&self.zips).try_acquire_owned().map_err(busy)
    }

    pub async fn long_job(&self) -> LongJob {
        LongJob { _turns: Some([take(&self.long_job).await, take(&self.all_long_jobs).await]) }
    }
}

pub struct Queues {
    all: [Queue; QUEUES],
    hasher: RandomState,
}

struct Queue {
    places: Arc<Semaphore>,
    turns: Arc<Semaphore>,
}

impl Default for Queues {
    fn default() -> Self {
        let queue = |_| Queue {
            places: Semaphore::new(LENGTH_OF_A_QUEUE).into(),
            turns: Semaphore::new(TURNS_OF_A_QUEUE).into(),
        };
        Self { all: std::array::from_fn(queue), hasher: RandomState::new() }
    }
}

impl Queues {
    pub async fn turn_of(&self, Peer(address): Peer) -> Result<[Turn; 2], Failure> {
        // One IPv6 network has any number of addresses.
        let network = match address.to_canonical() {
            IpAddr::V4(address) => u128::from(address.to_bits()),
            IpAddr::V6(address) => address.to_bits() >> 80,
        };
        let queue = &self.all[self.hasher.hash_one(network) as usize % QUEUES];
        Ok([one_of(&queue.places)?, take(&queue.turns).await])
    }
}

/// For a site behind a proxy: a request is from the address that the proxy has added last.
pub async fn as_the_proxy_reports(mut request: Request) -> Request {
    let list =
        request.headers().get_all("x-forwarded-for").iter().next_back().and_then(|it| it.to_str().ok());
    if let Some(address) = list.and_then(|list| list.rsplit(',').next()?.trim().parse().ok()) {
        request.extensions_mut().insert(Peer(address));
    }
    request
}

async fn take(turns: &Arc<Semaphore>) -> Turn {
    Arc::clone(turns).acquire_owned().await.expect("the semaphore is never closed")
}

fn too_many(detail: &str) -> Failure {
    Failure::new(StatusCode::TOO_MANY_REQUESTS, detail)
}

pub fn one_of(turns: &Arc<Semaphore>) -> Result<Turn, Failure> {
    let busy = |_| too_many("too many of these requests are under way; let some end, and try again");
    Arc::clone(turns).try_acquire_owned().map_err(busy)
}

/// Counts a request as open until its answer has been sent.
pub async fn count_as_open(
    State(turns): State<Arc<Turns>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let turn = turns.open(request.extensions())?;
    Ok(holding(turn, next.run(request).await))
}

/// The same answer, which holds these turns until it has been sent.
pub fn holding(turns: impl Send + 'static, response: Response) -> Response {
    let (mut head, body) = response.into_parts();
    // A stream does not know its length.
    if let Some(length) = body.size_hint().exact() {
        head.headers.entry(header::CONTENT_LENGTH).or_insert(HeaderValue::from(length));
    }
    let body = body.into_data_stream().inspect(move |_| _ = &turns);
    Response::from_parts(head, Body::from_stream(body))
}

pub async fn as_a_page(State(turns): State<Arc<Turns>>, request: Request, next: Next) -> Response {
    let _turn = take(&turns.pages).await;
    next.run(request).await
}

/// The bytes of an upload, which end in an error if they stall.
pub fn unless_stalled(body: Body) -> impl Stream<Item = io::Result<Bytes>> + Unpin {
    Box::pin(stream::try_unfold(body.into_data_stream(), async |mut body| {
        let next = tokio::time::timeout(STALL, body.next()).await?;
        Ok(next.transpose().map_err(io::Error::other)?.map(|bytes| (bytes, body)))
    }))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_persons_long_jobs_take_one_of_the_sites_turns_and_a_stalled_upload_ends() {
        let ada = Turns::default();
        let mut hers = Vec::from_iter((0..2 * LONG_JOBS).map(|_| Box::pin(ada.long_job())));
        let running = Vec::from_iter(hers.iter_mut().filter_map(FutureExt::now_or_never));
        let others =
            Vec::from_iter((0..LONG_JOBS).filter_map(|_| ada.for_another().long_job().now_or_never()));
        assert_eq!((running.len(), others.len()), (1, LONG_JOBS - 1));

        let silent = Body::from_stream(stream::pending::<io::Result<Bytes>>());
        assert!(unless_stalled(silent).next().await.unwrap().is_err());
    }

    #[tokio::test]
    async fn a_queue_that_strangers_fill_is_short_and_goes_by_the_address_that_a_proxy_adds() {
        let queues = Queues::default();
        let stranger = Peer([192, 0, 2, 1].into());
        let mut his =
            Vec::from_iter((0..1000).map(|_| Box::pin(tokio::task::unconstrained(queues.turn_of(stranger)))));
        let answered = Vec::from_iter(his.iter_mut().filter_map(FutureExt::now_or_never));
        assert_eq!(answered.iter().flatten().count(), TURNS_OF_A_QUEUE);
        assert_eq!(his.len() - answered.len(), LENGTH_OF_A_QUEUE - TURNS_OF_A_QUEUE);

        let request = Request::builder().header("x-forwarded-for", "192.0.2.2, 192.0.2.1");
        let request = as_the_proxy_reports(request.body(Body::empty()).unwrap()).await;
        assert_eq!(request.extensions().get::<Peer>().unwrap().0, stranger.0);
    }
}
