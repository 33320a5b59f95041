//! Writing an object in parts.

use keel_client::{Applied, Pick, Recency, WHOLE};
use keel_proof::Key;
use keel_proof::upload::MOST_PARTS;
use s3s::dto::{AbortMultipartUploadInput, AbortMultipartUploadOutput, ChecksumType, CompletedPart};
use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput};
use s3s::dto::{CreateMultipartUploadInput, CreateMultipartUploadOutput, UploadPartInput, UploadPartOutput};
use s3s::{S3Request, S3Response};

use super::body::{Body, Received};
use super::render;
use super::render::Reply;
use crate::bucket::{Account, Attempt, Bucket, Change, Conditions, Labels, Part, Plan, Written};
use crate::checksum::{Algorithm, Checksum, Hasher, with_checksum};
use crate::failure::{Result, fail};

/// S3's minimum size for every part but the last.
const SMALLEST_PART: u64 = 5 * 1024 * 1024;

pub async fn create_multipart_upload(
    account: &Account,
    request: S3Request<CreateMultipartUploadInput>,
) -> Reply<CreateMultipartUploadOutput> {
    let S3Request { input, headers, .. } = request;
    let bucket = account.fresh_bucket(&input.bucket).await?;
    let algorithm = input.checksum_algorithm.as_ref().and_then(|name| Algorithm::named(name.as_str()));
    let full_object = match input.checksum_type.as_ref().map(ChecksumType::as_str) {
        None => algorithm == Some(Algorithm::Crc64Nvme),
        Some(ChecksumType::FULL_OBJECT) if algorithm.and_then(Algorithm::crc).is_some() => true,
        Some(ChecksumType::COMPOSITE) if algorithm.is_some_and(|it| it != Algorithm::Crc64Nvme) => false,
        Some(_) => fail!(InvalidRequest, "that type of checksum does not go with that algorithm"),
    };
    let plan = Plan { description: Labels::of_request(&headers)?, algorithm, full_object };
    let checksum_type = plan.checksum_type();
    let key = bucket.key(&input.key);
    let id = bucket.begin_upload(&key, plan, bucket.attempt(&key, &headers, "begin").await?).await?;
    Ok(S3Response::new(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(id.to_string()),
        checksum_algorithm: input.checksum_algorithm,
        checksum_type,
        ..Default::default()
    }))
}

pub async fn upload_part(account: &Account, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
    let S3Request { input, headers, trailing_headers: trailers, extensions, .. } = request;
    let (bucket, number) = (account.fresh_bucket(&input.bucket).await?, part_number(input.part_number)?);
    let key = bucket.key(&input.key);
    let upload = match bucket.upload(&key, &input.upload_id).await {
        // A retry continues even if the upload is gone, since an earlier attempt may have saved the part before
        // the upload ended.
        Err(failure) if !Attempt::of(&headers, "").is_retry => return Err(failure),
        upload => upload,
    };
    let algorithm = upload.as_ref().ok().and_then(|upload| upload.plan.algorithm);
    let body = Body { bytes: input.body, headers: &headers, trailers, extensions, budget: &account.budget };
    let Received { staged, etag, checksum, share: _share } = body.stage(bucket, &key, algorithm).await?;
    let labels = Labels::default().with_digests(&etag, checksum.as_ref());
    let attempt =
        bucket.attempt(&key, &headers, &format!("part {} {number} {etag}", input.upload_id)).await?;
    let save = async { bucket.save_part(&upload?, number, staged, labels, attempt).await };
    Part::saved_at(bucket.once(&key, attempt, save).await?)?;
    Ok(S3Response::new(with_checksum!(
        UploadPartOutput { e_tag: render::etag(etag), ..Default::default() },
        checksum
    )))
}

/// Ends the upload and saves the object, in one request to the ring. Completing an upload again with the same
/// parts gets the first answer.
pub async fn complete_multipart_upload(
    account: &Account,
    request: S3Request<CompleteMultipartUploadInput>,
) -> Reply<CompleteMultipartUploadOutput> {
    let S3Request { mut input, headers, .. } = request;
    let bucket = account.fresh_bucket(&input.bucket).await?;
    let (key, conditions) = (bucket.key(&input.key), Conditions::of(&headers, "")?);
    let named = input.multipart_upload.take().and_then(|upload| upload.parts).unwrap_or_default();
    let etag = etag_of(&named)?;
    let (attempt, mut own) = (Attempt::to_complete(&headers, &input.upload_id, &etag), None);
    let complete = async {
        let completion = Completion {
            bucket,
            key: &key,
            input: &input,
            headers: &headers,
            conditions: &conditions,
            named: &named,
            etag: &etag,
            attempt,
        };
        // The ring checks a lone part itself. Any refusal may be due to a stale read, though.
        if named.len() == 1 {
            match Box::pin(completion.apply(Recency::NEVER_BACKWARD, &mut own)).await {
                Err(failure) if failure.is_final() => {}
                result => return result,
            }
        }
        Box::pin(completion.apply(Recency::Fresh, &mut own)).await
    };
    let applied = bucket.once(&key, attempt, complete).await?;
    let written = Written::of(applied)?;
    let labels = bucket.labels_of(&key, &written, own.filter(|_| !applied.is_repeat)).await?;
    Ok(completed(input, etag, &written, labels.checksum()))
}

/// One attempt to complete an upload.
struct Completion<'a> {
    bucket: Bucket<'a>,
    key: &'a Key,
    input: &'a CompleteMultipartUploadInput,
    headers: &'a http::HeaderMap,
    conditions: &'a Conditions,
    named: &'a [CompletedPart],
    etag: &'a str,
    attempt: Attempt,
}

impl Completion<'_> {
    /// Reads the parts with this recency, and saves the object. `own` is set to the labels that it is saved with.
    async fn apply(&self, recency: Recency, own: &mut Option<Labels>) -> Result<Applied> {
        let Self { bucket, key, input, headers, conditions, named, etag, attempt } = *self;
        let upload = bucket.upload(key, &input.upload_id).await?;
        let parts = chosen(named, bucket.parts(&upload, recency).await?)?;
        let sizes: Vec<_> = parts.iter().map(|part| part.content.size).collect();
        if input.mpu_object_size.is_some_and(|size| size as u64 != sizes.iter().sum::<u64>()) {
            fail!(InvalidRequest, "the parts do not add up to x-amz-mp-object-size");
        }
        let checksum = checksum_of(&upload.plan, &parts, headers)?;
        if input.checksum_type.is_some()
            && checksum.is_some()
            && input.checksum_type != render::checksum_type(checksum.as_ref())
        {
            fail!(BadDigest, "the upload was begun with another type of checksum");
        }
        let mut labels =
            upload.plan.description.with_digests(etag, checksum.as_ref()).with_part_sizes(&sizes);
        if let Some(origin) = parts.iter().find_map(|part| part.labels.other_origin()) {
            bucket.user.label_copy(origin, sizes.iter().sum(), &mut labels.0);
        }
        let labels = labels.with_part_checksums(parts.iter().map(|part| part.labels.checksum()));
        let ranges: Vec<_> = parts.iter().map(|part| (part.content, WHOLE)).collect();
        let staged = match &parts[..] {
            [part] => bucket.user.stage_copy(key, part.content, key).await?,
            _ => bucket.user.stage_joined(key, &ranges, key).await?,
        };
        *own = Some(labels.clone());
        let change = match (&parts[..], recency) {
            (&[Part { number, saved_by, .. }], Recency::Within(_) | Recency::Newest) => {
                Change::CompleteFromPart {
                    staged,
                    labels,
                    upload: upload.id,
                    number: part_number(number)?,
                    saved_by,
                }
            }
            _ => Change::Save { staged, labels, completes: Some(upload.id) },
        };
        let Some(read) = parts.iter().filter_map(|part| part.labels.copied_over()).min() else {
            return bucket.write(key, change, conditions, attempt).await;
        };
        // ⚠ Bytes that were copied from the object itself must not replace a save that has come since.
        let latest = bucket.user.stat(key, Pick::Latest, Recency::Fresh).await?.value;
        if let Some(latest) = latest.filter(|latest| latest.number == read)
            && let Some(applied) = bucket.write_over(key, latest, change, conditions, attempt).await?
        {
            return Ok(applied);
        }
        fail!(
            ConditionalRequestConflict,
            "the object has changed since parts were copied from it; begin again"
        )
    }
}

fn completed(
    input: CompleteMultipartUploadInput,
    etag: String,
    written: &Written,
    checksum: Option<Checksum>,
) -> S3Response<CompleteMultipartUploadOutput> {
    let reply = CompleteMultipartUploadOutput {
        location: Some(format!("/{}/{}", input.bucket, render::escaped(&input.key))),
        bucket: Some(input.bucket),
        key: Some(input.key),
        e_tag: render::etag(etag),
        version_id: render::id(written.id),
        checksum_type: render::checksum_type(checksum.as_ref()),
        ..Default::default()
    };
    S3Response::new(with_checksum!(reply, checksum))
}

pub async fn abort_multipart_upload(
    account: &Account,
    request: S3Request<AbortMultipartUploadInput>,
) -> Reply<AbortMultipartUploadOutput> {
    let S3Request { input, headers, .. } = request;
    let bucket = account.fresh_bucket(&input.bucket).await?;
    let key = bucket.key(&input.key);
    let attempt = bucket.attempt(&key, &headers, &input.upload_id).await?;
    bucket.abort_upload(&key, &input.upload_id, attempt).await?;
    Ok(S3Response::new(Default::default()))
}

pub fn part_number(number: i32) -> Result<u16> {
    match u16::try_from(number) {
        Ok(number @ 1..=MOST_PARTS) => Ok(number),
        _ => fail!(InvalidArgument, "a part's number is from 1 to {MOST_PARTS}"),
    }
}

/// The ETag of a multipart object: the MD5 of the parts' MD5s, a dash, and the number of parts.
fn etag_of(named: &[CompletedPart]) -> Result<String> {
    if named.is_empty() {
        fail!(MalformedXML, "name at least one part");
    }
    if !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
        fail!(InvalidPartOrder, "name the parts in rising order");
    }
    let mut hasher = Hasher::new(None);
    for part in named {
        match part.e_tag.as_ref().map(|etag| hex::decode(etag.value())) {
            Some(Ok(md5)) => hasher.update(&md5),
            _ => fail!(InvalidPart, "name each part with the ETag that it was given"),
        }
    }
    Ok(format!("{}-{}", hex::encode(hasher.finish().0), named.len()))
}

/// Picks the saved parts that the request names. Both lists are in rising order of number.
fn chosen(named: &[CompletedPart], saved: Vec<Part>) -> Result<Vec<Part>> {
    let (mut saved, mut chosen) = (saved.into_iter(), Vec::new());
    for name in named {
        let number = name.part_number.unwrap_or_default();
        match saved.find(|part| part.number == number).filter(|part| is_named_by(part, name)) {
            Some(part) => chosen.push(part),
            None => fail!(InvalidPart, "part {number} was not uploaded, or has another ETag or checksum"),
        }
    }
    if let Some(small) = chosen.iter().rev().skip(1).find(|part| part.content.size < SMALLEST_PART) {
        fail!(EntityTooSmall, "part {} has under 5 MiB, and is not the last", small.number);
    }
    Ok(chosen)
}

fn is_named_by(part: &Part, name: &CompletedPart) -> bool {
    let kept = with_checksum!(CompletedPart::default(), part.labels.checksum());
    let checksums = |part: &CompletedPart| {
        let CompletedPart {
            checksum_crc32,
            checksum_crc32c,
            checksum_crc64nvme,
            checksum_sha1,
            checksum_sha256,
            ..
        } = part.clone();
        [checksum_crc32, checksum_crc32c, checksum_crc64nvme, checksum_sha1, checksum_sha256]
    };
    name.e_tag.as_ref().is_some_and(|etag| etag.value() == part.labels.etag(part.content))
        && checksums(name)
            .into_iter()
            .zip(checksums(&kept))
            .all(|(named, kept)| named.is_none() || named == kept)
}

/// The object's checksum, which must be the one that the request claims, if it claims one.
fn checksum_of(plan: &Plan, parts: &[Part], headers: &http::HeaderMap) -> Result<Option<Checksum>> {
    let claimed =
        Algorithm::ALL.into_iter().find_map(|algorithm| Some((algorithm, headers.get(algorithm.header())?)));
    let Some(algorithm) = plan.algorithm.or(claimed.map(|(algorithm, _)| algorithm)) else {
        return Ok(None);
    };
    let parts: Option<Vec<_>> =
        parts.iter().map(|part| Some((part.labels.checksum()?, part.content.size))).collect();
    let checksum = parts.and_then(|parts| match plan.full_object || plan.algorithm.is_none() {
        true => Checksum::combined(algorithm, &parts),
        false => Checksum::composite(algorithm, &parts),
    });
    let Some(checksum) = checksum else {
        fail!(InvalidRequest, "not every part has a checksum of that algorithm")
    };
    let digest = |value: &[u8]| value.split(|byte| *byte == b'-').next().map(<[u8]>::to_vec);
    if claimed.is_some_and(|(of, value)| {
        of != algorithm || digest(value.as_bytes()) != digest(checksum.value.as_bytes())
    }) {
        fail!(BadDigest, "the parts do not match the object's checksum");
    }
    Ok(Some(checksum))
}
