//! Reading an object. No byte is sent before it is verified, and a small object takes one round trip.

use std::ops;

use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_RANGE, CONTENT_TYPE, ETAG, EXPIRES, IF_RANGE, LAST_MODIFIED};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use keel::raw::Links;
use keel_client::{Error, Pick, WHOLE, printable};
use keel_http::FREE_BYTES;
use keel_proof::content::{CHUNK_BYTES, Content};
use keel_proof::{Key, Time, Version, Versioning};
use s3s::dto::{GetObjectInput, GetObjectOutput, GetObjectTaggingInput, GetObjectTaggingOutput};
use s3s::dto::{HeadObjectInput, HeadObjectOutput, Range};
use s3s::{S3Error, S3Request, S3Response, s3_error};

use super::multipart::part_number;
use super::render;
use super::render::Reply;
use crate::bucket::{Account, Bucket, Conditions, Object, STANDARD_HEADERS, Verdict, VersionId};
use crate::bucket::{LOST_ETAG, Labels, date_of_link, is_link, unlike_its_file};
use crate::failure::{Failure, Result, fail};

/// A version of an object that is not a delete marker.
pub struct Found {
    pub key: Key,
    pub object: Object,
    pub content: Content,
    /// `None` for a current version that was saved before the bucket was ever versioned.
    pub id: Option<VersionId>,
    /// The file's latest version, when this one was found.
    pub latest: Version,
    /// For a link, the file that it leads to. `object` and `content` are then that file's.
    target: Option<(Key, Version)>,
    /// The requested bytes, if the same read returned them.
    bytes: Option<Bytes>,
}

/// The parameters that GET and HEAD have in common.
struct ReadRequest<'a> {
    headers: &'a HeaderMap,
    query: &'a str,
    range: Option<Range>,
    part: Option<i32>,
}

pub async fn get_object(account: &Account, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
    let S3Request { input, headers, uri, .. } = &request;
    let bucket = account.bucket(&input.bucket).await?;
    let mut asked = match input.range {
        Some(Range::Int { first, last }) => first..last.map_or(u64::MAX, |last| last.saturating_add(1)),
        _ => WHOLE,
    };
    // An object of one chunk comes with its version, as far as it is asked for.
    let share =
        account.budget.answers.try_reserve(asked.end.saturating_sub(asked.start).min(CHUNK_BYTES) as usize);
    if share.is_none() {
        asked.end = asked.start.saturating_add(FREE_BYTES as u64);
    }
    let found = find(bucket, &input.key, input.version_id.as_deref(), Some(asked.clone())).await?;
    drop(share);
    let read = ReadRequest {
        headers,
        query: uri.query().unwrap_or_default(),
        range: input.range,
        part: input.part_number,
    };
    let (range, headers) = read.prepare_reply(&found)?;
    let key = found.holder().0.clone();
    let Found { content, bytes, .. } = found;
    let at_hand = bytes
        .filter(|_| asked.start <= range.start && range.end <= asked.end)
        .map(|bytes| bytes.slice((range.start - asked.start) as usize..(range.end - asked.start) as usize));
    let body = account.body(key, content, range, at_hand).await?;
    let mut reply =
        S3Response::with_headers(GetObjectOutput { body: Some(body), ..Default::default() }, headers);
    reply.extensions.insert(super::xml::ObjectBody);
    Ok(reply)
}

pub async fn head_object(account: &Account, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
    let S3Request { input, headers, uri, .. } = &request;
    let bucket = account.bucket(&input.bucket).await?;
    let mut found = describe(bucket, &input.key, input.version_id.as_deref()).await?;
    let (key, latest) = found.holder();
    if input.version_id.is_none()
        && bucket.user.doubts(key, latest)
        && !account.lost_among(bucket, vec![((), key.clone(), latest.clone())]).await.is_empty()
    {
        (found.object.labels, found.object.time) = (Labels::default().with_digests(LOST_ETAG, None), Time(0));
    }
    let read = ReadRequest {
        headers,
        query: uri.query().unwrap_or_default(),
        range: input.range,
        part: input.part_number,
    };
    Ok(S3Response::with_headers(Default::default(), read.prepare_reply(&found)?.1))
}

/// Returns no tags, since the gateway supports none. The `aws` command asks for an object's tags before it copies
/// it.
pub async fn get_object_tagging(
    account: &Account,
    request: S3Request<GetObjectTaggingInput>,
) -> Reply<GetObjectTaggingOutput> {
    let input = request.input;
    let found =
        describe(account.bucket(&input.bucket).await?, &input.key, input.version_id.as_deref()).await?;
    Ok(S3Response::new(GetObjectTaggingOutput { tag_set: Vec::new(), version_id: render::id(found.id) }))
}

/// As [`find`], for a request that reads no bytes. A link that cannot be read is described as it is listed.
pub async fn describe(bucket: Bucket<'_>, path: &str, id: Option<&str>) -> Result<Found> {
    let mut found = find_saved(bucket, path, id, None).await?;
    match found.follow(bucket, id).await {
        Err(failure) if !failure.is_of_a_link() => Err(failure),
        _ => Ok(found),
    }
}

/// Finds the version with this id, or else the current version. `bytes` is a range to fetch in the same round
/// trip.
pub async fn find(
    bucket: Bucket<'_>,
    path: &str,
    id: Option<&str>,
    bytes: Option<ops::Range<u64>>,
) -> Result<Found> {
    let mut found = find_saved(bucket, path, id, bytes).await?;
    found.follow(bucket, id).await?;
    Ok(found)
}

async fn find_saved(
    bucket: Bucket<'_>,
    path: &str,
    id: Option<&str>,
    bytes: Option<ops::Range<u64>>,
) -> Result<Found> {
    let (key, id) = (bucket.key(path), id.map(str::parse::<VersionId>).transpose()?);
    let (latest, bytes) = match bytes.filter(|_| id.is_none()) {
        Some(range) => bucket.keel.peek(bucket.user, &key, Pick::Latest, range, bucket.recency).await?,
        None => (bucket.user.stat(&key, Pick::Latest, bucket.recency).await?.value, None),
    };
    let missing = || match id {
        Some(_) => s3_error!(NoSuchVersion, "there is no such version"),
        None => s3_error!(NoSuchKey, "there is no such object"),
    };
    if latest.as_ref().is_none_or(|latest| latest.content.is_none())
        && id.is_none()
        && let Some(links) = bucket.links()
    {
        Box::pin(links.after_reading(path).require_none_above(path)).await?;
    }
    let latest = latest.ok_or_else(missing)?;
    let is_versioned =
        id.is_some() || latest.stack.versioning != Versioning::Never || latest.is_restoration();
    let object = match id {
        Some(id) => match bucket.find(&key, &latest, id).await? {
            None => bucket.find_in_history(&key, &latest, id).await?,
            shown => shown,
        },
        None => Object::current(latest.clone()),
    };
    let object = object.ok_or_else(missing)?;
    let Some(content) = object.content else {
        let mut headers =
            vec![("x-amz-delete-marker", "true".into()), ("x-amz-version-id", object.id.to_string())];
        if id.is_none() {
            return Err(with_headers(missing(), header_map(headers)));
        }
        headers.extend([("last-modified", http_date(object.time)), ("allow", "DELETE".into())]);
        return Err(with_headers(
            s3_error!(MethodNotAllowed, "that is a delete marker"),
            header_map(headers),
        ));
    };
    let id = is_versioned.then_some(object.id);
    Ok(Found { key, object, content, id, latest, target: None, bytes })
}

fn not_followed(link: &str, file: &str) -> Error {
    Error::Link(format!(
        "\"{}\" is a link to \"{}\", and is followed only where nothing can be deleted; read that file, or use a \
         snapshot or `keel s3 --at 0s`",
        printable(link),
        printable(file)
    ))
}

impl Found {
    /// The file that holds the content, and its latest version.
    pub fn holder(&self) -> (&Key, &Version) {
        self.target.as_ref().map_or((&self.key, &self.latest), |(key, latest)| (key, latest))
    }

    /// Makes a link stand for the file that it leads to. It then has no id, since a tool would ask for it by that.
    ///
    /// Where links are not followed it fails, and leaves the link as it is listed.
    async fn follow(&mut self, bucket: Bucket<'_>, asked_id: Option<&str>) -> Result<()> {
        let path = &self.key.path;
        let Some(links) = bucket.links().filter(|_| is_link(path, self.content.size, &self.object.labels.0))
        else {
            return Ok(());
        };
        if asked_id.is_some() {
            return Err(Links::refuse_version(path).into());
        }
        let target = Box::pin(links.after_reading(path).file_behind(path)).await;
        if !bucket.follows_links {
            (self.content.size, self.object.time) = unlike_its_file(self.content.size, target.as_ref().ok());
            self.object.labels.drop_compared();
            return Err(not_followed(path, &target?.entry.path).into());
        }
        let target = target?;
        let version = target.entry.version.expect("a link leads to a file");
        self.content = version.content.expect("a file has content");
        let file = Object::with_id(version.clone(), VersionId::Null);
        let labels = file.labels.through_a_link(self.content);
        self.object = Object { time: date_of_link(&version, target.since), labels, ..file };
        self.target = Some((bucket.key(&target.entry.path), version));
        self.id = None;
        self.bytes = None;
        Ok(())
    }

    /// For a copy, which is a file of its own: a link has all its file's labels.
    pub fn for_a_copy(mut self) -> Self {
        if let Some((_, file)) = &self.target {
            self.object.labels = Labels::of_version(file.metadata.clone());
        }
        self
    }

    pub fn etag(&self) -> String {
        self.object.labels.etag(self.content)
    }

    /// Checks the request's preconditions. Returns the headers that a full reply and a "304 Not Modified" both
    /// have.
    pub fn check_conditions(&self, request: &HeaderMap) -> Result<HeaderMap> {
        let (etag, time) = (self.etag(), self.object.time);
        let mut headers = header_map([(ETAG, format!("\"{etag}\"")), (LAST_MODIFIED, http_date(time))]);
        headers.extend(header_map(self.id.map(|id| ("x-amz-version-id", id.to_string()))));
        headers
            .extend(self.object.labels.headers().filter(|(name, _)| [CACHE_CONTROL, EXPIRES].contains(name)));
        match Conditions::of(request, "")?.judge(&etag, time) {
            Verdict::Fails => fail!(PreconditionFailed, "the object is not as the condition requires"),
            Verdict::NotModified => Err(with_headers(s3_error!(NotModified), headers)),
            Verdict::Holds => Ok(headers),
        }
    }
}

impl ReadRequest<'_> {
    /// Returns the range of bytes to send, and the reply's headers.
    fn prepare_reply(&self, found: &Found) -> Result<(ops::Range<u64>, HeaderMap)> {
        let (Found { object, content, .. }, mut headers) = (found, found.check_conditions(self.headers)?);
        let mut more = vec![("accept-ranges", "bytes".to_owned())];
        let range = self.range(found, &mut more)?;
        if let Some(ops::Range { start, end }) = range {
            more.push(("content-range", format!("bytes {start}-{}/{}", end - 1, content.size)));
        }
        // SDKs compare a checksum with the bytes that they get, so the reply for a range has no checksum.
        let checksum = match (self.part, range.is_some()) {
            (Some(number), _) if object.labels.is_multipart() => {
                object.labels.part_checksum(number as usize - 1)
            }
            (None, true) => None,
            _ => object.labels.checksum(),
        };
        if let Some((checksum, whole)) = checksum.zip(object.labels.checksum())
            && self.headers.contains_key("x-amz-checksum-mode")
        {
            more.extend([
                ("x-amz-checksum-type", whole.kind().into()),
                (checksum.algorithm.header(), checksum.value),
            ]);
        }
        let range = range.unwrap_or(0..content.size);
        more.push(("content-length", (range.end - range.start).to_string()));

        headers.insert(CONTENT_TYPE, HeaderValue::from_static("binary/octet-stream"));
        headers.extend(HeaderMap::from_iter(object.labels.headers()));
        headers.extend(header_map(self.overrides()));
        headers.extend(header_map(more));
        Ok((range, headers))
    }

    /// The range that the request asks for, directly or by a part's number. `None` means the whole object.
    fn range(&self, found: &Found, headers: &mut Vec<(&str, String)>) -> Result<Option<ops::Range<u64>>> {
        let (size, labels) = (found.content.size, &found.object.labels);
        // Two versions may have one date, so only an ETag shows that a resumed download is of the same bytes.
        let is_resumable =
            |sent: &HeaderValue| sent.to_str().is_ok_and(|sent| sent.trim_matches('"') == found.etag());
        let asked = self.range.filter(|_| self.headers.get_all(IF_RANGE).iter().all(is_resumable));
        let range = match (asked, self.part) {
            (None, None) => return Ok(None),
            (Some(_), Some(_)) => fail!(InvalidRequest, "ask for a range or for a part, not both"),
            (Some(Range::Suffix { length: 1.. }), None) if size == 0 => return Ok(None),
            (Some(range), None) => range.check(size).unwrap_or_default(),
            (None, Some(number)) => {
                let Some(sizes) =
                    (if labels.is_multipart() { labels.part_sizes() } else { Some(vec![size]) })
                else {
                    fail!(NotImplemented, "this object's parts are too uneven to be read by number");
                };
                let Some((part_size, earlier)) =
                    sizes.get(..part_number(number)?.into()).and_then(<[_]>::split_last)
                else {
                    let message = format!("the object has {} parts", sizes.len());
                    return Err(Failure::custom(
                        "InvalidPartNumber",
                        StatusCode::RANGE_NOT_SATISFIABLE,
                        message,
                    ));
                };
                if labels.is_multipart() {
                    headers.push(("x-amz-mp-parts-count", sizes.len().to_string()));
                }
                let start = earlier.iter().fold(0, |start: u64, size| start.saturating_add(*size));
                if size == 0 {
                    return Ok(None);
                }
                start..start.saturating_add(*part_size).min(size)
            }
        };
        if range.is_empty() {
            let error = s3_error!(InvalidRange, "the object has {size} bytes, none of them in that range");
            return Err(with_headers(error, header_map([(CONTENT_RANGE, format!("bytes */{size}"))])));
        }
        Ok(Some(range))
    }

    /// The headers that the query overrides, with parameters such as `response-content-type`.
    fn overrides(&self) -> impl Iterator<Item = (&'static str, String)> {
        form_urlencoded::parse(self.query.as_bytes()).filter_map(|(name, value)| {
            let name = name.strip_prefix("response-")?;
            Some((*STANDARD_HEADERS.iter().find(|header| **header == name)?, value.into_owned()))
        })
    }
}

fn http_date(time: Time) -> String {
    httpdate::fmt_http_date(render::system_time(time))
}

/// Builds headers, and skips any name or value that HTTP does not allow.
fn header_map<Name: TryInto<HeaderName>>(headers: impl IntoIterator<Item = (Name, String)>) -> HeaderMap {
    headers
        .into_iter()
        .filter_map(|(name, value)| {
            Some((name.try_into().ok()?, HeaderValue::from_bytes(value.as_bytes()).ok()?))
        })
        .collect()
}

fn with_headers(mut error: S3Error, mut headers: HeaderMap) -> Failure {
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    error.set_headers(headers);
    error.into()
}
