//! Accepts HTTP/1.1 connections, with or without TLS, and bounds their number and their idle time.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::body::{Body, Incoming};
use hyper::http::Extensions;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use keel_client::Error;
use keel_net::{Claim, Places};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::AnyError;
use crate::tls::{Renewing, Tls};

/// The most connections that are open at once. A further one displaces a stranger's, or else waits.
const CONNECTIONS: usize = 1000;

/// The size of a connection's buffer in each direction, and so the limit on a request's head.
const BUFFER_BYTES: usize = 128 * 1024;

/// How long a new connection has to show a user's credentials, while others wait for a place.
const PROTECTED_FOR: Duration = Duration::from_secs(2);

/// How long a connection may go without a request, or take over its handshake.
const IDLE: Duration = Duration::from_secs(60);

/// How long a client may go on sending after its last answer.
const LINGER: Duration = Duration::from_secs(30);

pub struct Listener {
    socket: TcpListener,
    tls: Option<Renewing>,
    url: String,
    port: u16,
    connections: usize,
    buffer_bytes: usize,
}

/// The address that a request comes from, among its extensions.
#[derive(Clone, Copy)]
pub struct Peer(pub IpAddr);

/// One connection's part of a user's allowance.
#[derive(Clone, Default)]
struct Kept(Arc<OnceLock<OwnedSemaphorePermit>>);

impl Listener {
    /// Starts to listen. It must be called within a tokio runtime.
    pub fn bind(address: SocketAddr, tls: Option<&Tls>) -> Result<Self, Error> {
        let tls = tls.map(Renewing::new).transpose()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let bind = || {
            let socket = std::net::TcpListener::bind(address)?;
            socket.set_nonblocking(true)?;
            let bound = socket.local_addr()?;
            let (url, port) = (format!("{scheme}://{bound}"), bound.port());
            Ok(Self {
                socket: TcpListener::from_std(socket)?,
                tls,
                url,
                port,
                connections: CONNECTIONS,
                buffer_bytes: BUFFER_BYTES,
            })
        };
        bind().map_err(Error::io(format!("cannot listen on {address}")))
    }

    /// The same listener, with other limits than the usual on its connections and on the buffers of each.
    pub fn with_limits(self, connections: usize, buffer_bytes: usize) -> Self {
        Self { connections, buffer_bytes, ..self }
    }

    /// The listener's URL, with the port that was bound and with no path.
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// Serves connections for ever. An error ends only the connection on which it happens.
    pub async fn serve<S, B>(mut self, service: S)
    where
        S: Service<Request<Incoming>, Response = Response<B>, Future: Send, Error: Into<AnyError>>,
        S: Clone + Send + 'static,
        B: Body<Data: Send, Error: Into<AnyError>> + Send + 'static,
    {
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(TokioTimer::new())
            .header_read_timeout(IDLE)
            .max_headers(256)
            .max_buf_size(self.buffer_bytes);
        let mut places = Places::new(self.connections, PROTECTED_FOR);
        loop {
            let Ok((mut stream, peer)) = self.socket.accept().await else {
                // The likely cause is a lack of file descriptors, so wait for some to be freed.
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            _ = stream.set_nodelay(true);
            // Without keepalives, a client that vanishes in the middle of an upload would keep its place for
            // ever.
            _ = SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE));
            let (tls, http, service) =
                (self.tls.as_mut().map(Renewing::acceptor), http.clone(), service.clone());
            let place = places.take().await;
            let claim = place.claim();
            let kept = Kept::default();
            let service = service_fn(move |mut request: Request<Incoming>| {
                request.extensions_mut().insert(claim.clone());
                request.extensions_mut().insert(kept.clone());
                request.extensions_mut().insert(Peer(peer.ip()));
                service.call(request)
            });
            tokio::spawn(place.hold(async move {
                let served = match tls {
                    None => http.serve_connection(TokioIo::new(&mut stream), service).await,
                    Some(tls) => match tokio::time::timeout(IDLE, tls.accept(&mut stream)).await {
                        Ok(Ok(stream)) => http.serve_connection(TokioIo::new(stream), service).await,
                        _ => return,
                    },
                };
                // hyper answers a head that is too large by itself, and then reports an error.
                if served.is_ok() || served.is_err_and(|error| error.is_parse_too_large()) {
                    linger(stream).await;
                }
            }));
        }
    }
}

/// Discards what the client still sends, until it closes. hyper has already shut the sending side.
///
/// Bytes that reach a closed socket draw a reset, which can cost the client its last answer (RFC 9112, section 9.6).
async fn linger(mut stream: TcpStream) {
    _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
}

/// Keeps the connection of the request with these extensions from being displaced. Call it once the request has shown
/// a user's credentials.
pub fn keep_connection(request: &Extensions) {
    request.get::<Claim>().into_iter().for_each(Claim::keep);
}

/// As [`keep_connection`], if the user's allowance has a permit left. The connection holds that until it closes.
pub fn keep_connection_within(request: &Extensions, allowance: &Arc<Semaphore>) {
    if let Some(Kept(kept)) = request.get()
        && kept.get().is_none()
        && let Ok(permit) = Arc::clone(allowance).try_acquire_owned()
    {
        _ = kept.set(permit);
        keep_connection(request);
    }
}
