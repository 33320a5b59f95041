//! Receives the body of a PUT. The body streams to the ring, and is saved only if every digest that came with it
//! matches.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use http::{Extensions, HeaderMap};
use keel_client::{Error, Staged};
use keel_http::{Budget, Share};
use keel_proof::Key;
use s3s::dto::StreamingBlob;
use s3s::{TrailingHeaders, s3_error};
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;
use tokio_util::io::StreamReader;

use super::ChunkLimit;
use crate::bucket::{Attempt, Bucket};
use crate::checksum::{Algorithm, Checksum, Hasher};
use crate::failure::{Failure, Result, fail};

/// How long a body may go without a byte.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A smaller piece of a body is not worth waking another thread for.
const HANDED_OVER_BYTES: usize = 100 * 1024;

pub struct Body<'a> {
    pub bytes: Option<StreamingBlob>,
    pub headers: &'a HeaderMap,
    pub trailers: Option<TrailingHeaders>,
    pub extensions: Extensions,
    pub budget: &'a Budget,
}

/// Marks a request whose length header is a placeholder that the gateway added.
#[derive(Clone, Copy)]
pub struct UnknownLength;

pub struct Received {
    pub staged: Staged,
    pub etag: String,
    pub checksum: Option<Checksum>,
    /// It must be kept until the save, with which a small object's bytes travel.
    pub share: Arc<Share>,
}

impl Body<'_> {
    /// The algorithm of the checksum that the client sends, or else S3's default.
    pub fn algorithm_or_default(&self) -> Result<Algorithm> {
        Ok(self.promised()?.unwrap_or(Algorithm::Crc64Nvme))
    }

    /// Uploads the body to the ring without saving it, and checks its length and digests. `wanted` is a checksum
    /// to compute even if the client sends none.
    ///
    /// A call's token is made from its body, so without the body a retry can neither find an earlier attempt's
    /// effect nor cancel one that is in transit. It is told that the outcome is not known.
    pub async fn stage(self, bucket: Bucket<'_>, key: &Key, wanted: Option<Algorithm>) -> Result<Received> {
        let is_retry = Attempt::of(self.headers, "").is_retry;
        match self.receive(bucket, key, wanted).await {
            Err(failure) if is_retry && failure.is_final() => Err(failure.of_one_attempt()),
            received => received,
        }
    }

    async fn receive(mut self, bucket: Bucket<'_>, key: &Key, wanted: Option<Algorithm>) -> Result<Received> {
        let (promised_md5, promised) = (self.content_md5()?, self.promised()?);
        if promised.zip(wanted).is_some_and(|(promised, wanted)| promised != wanted) {
            fail!(InvalidRequest, "the checksum is not of the algorithm that was chosen");
        }
        let length = self.length();
        let share = match self.extensions.get() {
            Some(taken) => Arc::clone(taken),
            None => Arc::new(self.budget.for_upload(length.flatten()).await),
        };
        self.extensions.get().into_iter().for_each(|limit: &ChunkLimit| limit.charge_to(self.budget));
        let mut hashing = Hashing { idle: Some(Hasher::new(promised.or(wanted))), busy: JoinSet::new() };
        let bytes = with_idle_timeout(self.bytes.take())
            .inspect_ok(|_| self.extensions.get().into_iter().for_each(ChunkLimit::clear));
        let bytes = stream::try_unfold((bytes.boxed(), &mut hashing), |(mut bytes, hashing)| async move {
            let Some(piece) = bytes.try_next().await? else { return io::Result::Ok(None) };
            hashing.begin(piece.clone()).await;
            Ok(Some((piece, (bytes, hashing))))
        });
        // The share covers only the stated length. One more byte shows that the body is longer.
        let source =
            StreamReader::new(bytes.boxed()).take(length.flatten().unwrap_or(u64::MAX).saturating_add(1));
        let staged = bucket.user.stage(key, source).await.map_err(body_failure)?;
        let (md5, checksum) = hashing.take().await.finish();

        // s3s does not notice a chunked body that ends early between two chunks, so the length is checked here.
        if length.is_some_and(|length| length != Some(staged.content.size)) {
            fail!(IncompleteBody, "the body is not as long as the request says");
        }
        if promised_md5.is_some_and(|promised| promised != md5) {
            fail!(BadDigest, "the body does not match its Content-MD5");
        }
        if let (Some(algorithm), Some(checksum)) = (promised, &checksum)
            && self.claimed(algorithm).as_deref() != Some(&checksum.value)
        {
            fail!(BadDigest, "the body does not match its {}", algorithm.header());
        }
        Ok(Received { staged, etag: hex::encode(md5), checksum, share })
    }

    /// The length that the request states, if it does. That in turn is `None` if it is no number.
    fn length(&self) -> Option<Option<u64>> {
        let length = self.text("x-amz-decoded-content-length").or(self.text("content-length"));
        length.filter(|_| self.extensions.get::<UnknownLength>().is_none()).map(|length| length.parse().ok())
    }

    fn content_md5(&self) -> Result<Option<[u8; 16]>> {
        let Some(text) = self.headers.get("content-md5") else { return Ok(None) };
        match BASE64_STANDARD.decode(text).ok().and_then(|md5| md5.try_into().ok()) {
            None => fail!(InvalidDigest, "Content-MD5 is not 16 bytes in base64"),
            md5 => Ok(md5),
        }
    }

    /// The algorithm of the checksum that the request has in a header, or announces for its trailer.
    fn promised(&self) -> Result<Option<Algorithm>> {
        let trailer = self.text("x-amz-trailer").unwrap_or_default().trim();
        let mut promised = Algorithm::ALL.into_iter().filter(|algorithm| {
            self.headers.contains_key(algorithm.header()) || trailer.eq_ignore_ascii_case(algorithm.header())
        });
        match (promised.next(), promised.next()) {
            (first, None) => Ok(first),
            _ => fail!(InvalidRequest, "a request may have only one x-amz-checksum- header"),
        }
    }

    fn claimed(&self, algorithm: Algorithm) -> Option<String> {
        let find =
            |headers: &HeaderMap| Some(headers.get(algorithm.header())?.to_str().ok()?.trim().to_owned());
        find(self.headers).or_else(|| self.trailers.as_ref()?.read(find)?)
    }

    fn text(&self, header: &str) -> Option<&str> {
        self.headers.get(header)?.to_str().ok()
    }
}

/// A hasher that may be at work on another thread. MD5 takes as long as the rest of an upload, so they run side by side.
struct Hashing {
    idle: Option<Hasher>,
    busy: JoinSet<Hasher>,
}

impl Hashing {
    /// Waits until the last piece is hashed.
    async fn take(&mut self) -> Hasher {
        let returned = self.busy.join_next().await.and_then(|hasher| hasher.ok());
        returned.or(self.idle.take()).expect("hashing does not fail")
    }

    async fn begin(&mut self, piece: bytes::Bytes) {
        let (mut hasher, is_small) = (self.take().await, piece.len() < HANDED_OVER_BYTES);
        let hash = move || {
            hasher.update(&piece);
            hasher
        };
        if is_small { self.idle = Some(hash()) } else { _ = self.busy.spawn_blocking(hash) }
    }
}

fn with_idle_timeout(body: Option<StreamingBlob>) -> impl Stream<Item = io::Result<bytes::Bytes>> {
    stream::try_unfold(body, async |body| {
        let Some(mut body) = body else { return Ok(None) };
        let bytes =
            tokio::time::timeout(IDLE_TIMEOUT, body.next()).await?.transpose().map_err(io::Error::other)?;
        Ok(bytes.map(|bytes| (bytes, Some(body))))
    })
    .fuse()
}

fn body_failure(error: Error) -> Failure {
    let Error::Io { cause, .. } = error else { return error.into() };
    unreadable(&cause)
}

/// Turns an error in reading a body into an S3 error. The types of s3s's errors are private, so their text is
/// matched.
pub fn unreadable(cause: &io::Error) -> Failure {
    let why = cause.to_string();
    if why.contains("Sha256Mismatch") {
        Failure::sha256_mismatch()
    } else if why.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch, "a chunk of the body does not match its signature").into()
    } else if why.contains(ChunkLimit::TOO_LARGE) {
        s3_error!(EntityTooLarge, "{}", ChunkLimit::TOO_LARGE).into()
    } else if cause.kind() == io::ErrorKind::TimedOut {
        s3_error!(RequestTimeout, "the body stopped coming").into()
    } else {
        s3_error!(IncompleteBody, "cannot read the body: {why}").into()
    }
}
