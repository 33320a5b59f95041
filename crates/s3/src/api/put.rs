//! Writing an object in one request.

use s3s::dto::{PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Response};

use super::body::{Body, Received};
use super::render;
use super::render::Reply;
use crate::bucket::{Account, Change, Conditions, Labels, Written};
use crate::checksum::with_checksum;

pub async fn put_object(account: &Account, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
    let S3Request { input, headers, trailing_headers: trailers, extensions, .. } = request;
    let bucket = account.fresh_bucket(&input.bucket).await?;
    let (key, labels, conditions) =
        (bucket.key(&input.key), Labels::of_request(&headers)?, Conditions::of(&headers, "")?);

    let body = Body { bytes: input.body, headers: &headers, trailers, extensions, budget: &account.budget };
    let algorithm = body.algorithm_or_default()?;
    let Received { staged, etag, checksum, share: _share } =
        body.stage(bucket, &key, Some(algorithm)).await?;
    let labels = labels.with_digests(&etag, checksum.as_ref());
    let change = Change::Save { staged, labels, completes: None };
    let attempt = bucket.attempt(&key, &headers, &etag).await?;
    let written =
        Written::of(bucket.once(&key, attempt, bucket.write(&key, change, &conditions, attempt)).await?)?;

    let reply = PutObjectOutput {
        e_tag: render::etag(etag),
        version_id: render::id(written.id),
        checksum_type: render::checksum_type(checksum.as_ref()),
        ..Default::default()
    };
    Ok(S3Response::new(with_checksum!(reply, checksum)))
}
