//! Copies an object, or a range of an object into a part. Within a project, the copy shares the source's chunks.

use std::ops::Range;
use std::sync::Arc;

use http::{Extensions, HeaderMap};
use keel_client::Error;
use keel_proof::content::CHUNK_BYTES;
use s3s::dto::{CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource};
use s3s::dto::{MetadataDirective, UploadPartCopyInput, UploadPartCopyOutput};
use s3s::{S3ErrorCode, S3Request, S3Response};
use tokio::sync::Notify;
use tokio_util::io::InspectWriter;

use super::Forwarded;
use super::get::{Found, find};
use super::multipart::part_number;
use super::render;
use super::render::Reply;
use crate::bucket::{Account, Change, Conditions, Labels, Part, Verdict, Written};
use crate::bucket::{ROUNDS, contended};
use crate::checksum::{Algorithm, Checksum, Hasher, with_checksum};
use crate::failure::{Result, fail};

/// Tells the front end that a copy has passed its checks, and has enough bytes to move that it may take long.
#[derive(Clone, Default)]
pub struct Underway(Arc<Notify>);

impl Underway {
    pub fn begin(&self) {
        self.0.notify_one();
    }

    pub async fn wait(&self) {
        self.0.notified().await;
    }

    fn note(request: &Extensions, bytes: u64) {
        request.get().filter(|_| bytes > CHUNK_BYTES).into_iter().for_each(Self::begin);
    }
}

pub async fn copy_object(account: &Account, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
    let S3Request { mut input, headers, extensions, .. } = request;
    restore_bucket(&mut input.copy_source, &extensions);
    let bucket = account.fresh_bucket(&input.bucket).await?;
    let (key, conditions) = (bucket.key(&input.key), Conditions::of(&headers, "")?);
    let (attempt, mut own) =
        (bucket.attempt(&key, &headers, &input.copy_source.format_to_string()).await?, None);
    // The source is read within the attempt, since an earlier attempt may have replaced it.
    let copy = async {
        for _ in 0..ROUNDS {
            let (source, is_of_a_version, is_earlier) = source(account, &input.copy_source, &headers).await?;
            let is_onto_itself = source.key == key && !is_of_a_version && !is_earlier;
            Underway::note(&extensions, source.content.size);
            let _share = account.budget.for_upload(Some(source.content.size)).await;
            let labels = labels_of_copy(account, &input, &headers, &source, is_onto_itself).await?;
            let staged = bucket.user.stage_copy(source.holder().0, source.content, &key).await?;
            own = Some((labels.clone(), source.id));
            let change = Change::Save { staged, labels, completes: None };
            if source.key != key || is_earlier {
                return bucket.write(&key, change, &conditions, attempt).await;
            }
            // ⚠ The bytes that were read must not replace a save that has come since.
            if let Some(applied) =
                bucket.write_over(&key, source.latest, change, &conditions, attempt).await?
            {
                return Ok(applied);
            }
        }
        Err(contended())
    };
    let applied = bucket.once(&key, attempt, copy).await?;
    let (written, (labels, source_id)) = (Written::of(applied)?, own.filter(|_| !applied.is_repeat).unzip());
    let labels = bucket.labels_of(&key, &written, labels).await?;
    if applied.is_repeat {
        let has_the_sources_bytes = async {
            let now = source(account, &input.copy_source, &headers).await;
            Ok(now.is_ok_and(|(now, ..)| labels.saved_etag().is_some_and(|copied| *copied == now.etag())))
        };
        attempt.accept_earlier(has_the_sources_bytes).await?;
    }
    let result = CopyObjectResult {
        e_tag: labels.saved_etag().and_then(render::etag),
        last_modified: render::time(written.time),
        checksum_type: render::checksum_type(labels.checksum().as_ref()),
        ..Default::default()
    };
    Ok(S3Response::new(CopyObjectOutput {
        copy_object_result: Some(with_checksum!(result, labels.checksum())),
        copy_source_version_id: render::id(source_id.flatten()),
        version_id: render::id(written.id),
        ..Default::default()
    }))
}

async fn labels_of_copy(
    account: &Account,
    input: &CopyObjectInput,
    headers: &HeaderMap,
    source: &Found,
    is_onto_itself: bool,
) -> Result<Labels> {
    let old = &source.object.labels;
    let mut labels = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
        Some(MetadataDirective::REPLACE) => Labels::of_request(headers)?,
        None | Some(MetadataDirective::COPY) if is_onto_itself => {
            fail!(InvalidRequest, "a copy of an object onto itself must replace its metadata");
        }
        None | Some(MetadataDirective::COPY) => old.description(),
        Some(_) => fail!(InvalidArgument, "the metadata directive is COPY or REPLACE"),
    };
    account.user.label_copy(source.object.origin, source.content.size, &mut labels.0);
    let mut checksum = old.checksum();
    let wanted = input.checksum_algorithm.as_ref().and_then(|name| Algorithm::named(name.as_str()));
    // An empty object gets S3's default checksum, since a folder's marker without one would pass for Keel's.
    let wanted = wanted.or((source.content.size == 0 && checksum.is_none()).then_some(Algorithm::Crc64Nvme));
    if wanted.is_some() && wanted != checksum.as_ref().map(|checksum| checksum.algorithm) {
        checksum = digests(account, source, 0..source.content.size, wanted).await?.1;
    }
    Ok(labels.with_digests(&source.etag(), checksum.as_ref()))
}

/// The gateway downloads the range, since only its bytes can give its MD5, but does not upload it again.
pub async fn upload_part_copy(
    account: &Account,
    request: S3Request<UploadPartCopyInput>,
) -> Reply<UploadPartCopyOutput> {
    let S3Request { mut input, headers, extensions, .. } = request;
    restore_bucket(&mut input.copy_source, &extensions);
    let (bucket, number) = (account.fresh_bucket(&input.bucket).await?, part_number(input.part_number)?);
    let key = bucket.key(&input.key);
    let what = format!("part {} {number} {}", input.upload_id, input.copy_source.format_to_string());
    let (attempt, mut own) = (bucket.attempt(&key, &headers, &what).await?, None);
    // The source is read within the attempt, since it may have changed after an earlier attempt read it.
    let copy = async {
        let (upload, (source, is_of_a_version, is_earlier)) = tokio::try_join!(
            bucket.upload(&key, &input.upload_id),
            source(account, &input.copy_source, &headers)
        )?;
        let range = source_range(input.copy_source_range.as_deref(), source.content.size)?;
        Underway::note(&extensions, range.end - range.start);
        let _share = account.budget.for_upload(Some(range.end - range.start)).await;
        let ranges = [(source.content, range.clone())];
        let ((md5, checksum), staged) = tokio::try_join!(
            digests(account, &source, range, upload.plan.algorithm),
            bucket.user.stage_joined(source.holder().0, &ranges, &key)
        )?;
        let mut labels = Labels::default().with_digests(&hex::encode(md5), checksum.as_ref());
        if source.key == key && !is_of_a_version && !is_earlier {
            labels = labels.with_copied_over(source.latest.number);
        }
        if source.object.origin != Some(bucket.user.key()) {
            labels = labels.with_other_origin(source.object.origin);
        }
        own = Some((labels.clone(), source.id));
        bucket.save_part(&upload, number, staged, labels, attempt).await
    };
    let applied = bucket.once(&key, attempt, copy).await?;
    let time = Part::saved_at(applied)?;
    let (labels, source_id) = match own.filter(|_| !applied.is_repeat) {
        Some(own) => own,
        None => (bucket.labels_of_part(&key, &input.upload_id, number, attempt).await?, None),
    };
    let result = CopyPartResult {
        e_tag: labels.saved_etag().and_then(render::etag),
        last_modified: render::time(time),
        ..Default::default()
    };
    Ok(S3Response::new(UploadPartCopyOutput {
        copy_part_result: Some(with_checksum!(result, labels.checksum())),
        copy_source_version_id: render::id(source_id),
        ..Default::default()
    }))
}

/// Puts back the name of the source's bucket, if the front end took it out.
fn restore_bucket(source: &mut CopySource, request: &Extensions) {
    if let (CopySource::Bucket { bucket, .. }, Some(Forwarded { source_bucket: Some(source_bucket), .. })) =
        (source, request.get())
    {
        *bucket = source_bucket.as_str().into();
    }
}

/// Finds the source of a copy and checks its conditions. Also returns whether the request named a version of it, and
/// whether it named an earlier state.
async fn source(account: &Account, source: &CopySource, headers: &HeaderMap) -> Result<(Found, bool, bool)> {
    let CopySource::Bucket { bucket, key, version_id } = source else {
        fail!(NotImplemented, "access points are not supported");
    };
    let bucket = account.bucket_to_read(bucket, keel_client::Recency::Fresh).await?;
    let found = match find(bucket, key, version_id.as_deref(), None).await {
        Err(failure) if *failure.0.code() == S3ErrorCode::MethodNotAllowed => {
            fail!(InvalidRequest, "the source is a delete marker")
        }
        found => found?,
    };
    if Conditions::of(headers, "x-amz-copy-source-")?.judge(&found.etag(), found.object.time)
        != Verdict::Holds
    {
        fail!(PreconditionFailed, "the source is not as the condition requires");
    }
    Ok((found.for_a_copy(), version_id.is_some(), bucket.user.earlier().is_some()))
}

fn source_range(asked: Option<&str>, size: u64) -> Result<Range<u64>> {
    match asked.map(s3s::dto::Range::parse) {
        None => Ok(0..size),
        Some(Ok(s3s::dto::Range::Int { first, last: Some(last) })) if last < size => Ok(first..last + 1),
        Some(Ok(s3s::dto::Range::Int { last: Some(_), .. })) => {
            fail!(InvalidRange, "the source has only {size} bytes")
        }
        Some(_) => fail!(InvalidArgument, "the source's range must have the form bytes=first-last"),
    }
}

async fn digests(
    account: &Account,
    source: &Found,
    range: Range<u64>,
    wanted: Option<Algorithm>,
) -> Result<([u8; 16], Option<Checksum>), Error> {
    let mut hasher = Hasher::new(wanted);
    let sink = InspectWriter::new(tokio::io::sink(), |bytes| hasher.update(bytes));
    account.user.download(source.holder().0, source.content, range, sink).await?;
    Ok(hasher.finish())
}
