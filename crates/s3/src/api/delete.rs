//! Deleting objects, and single versions.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use http::HeaderMap;
use keel_client::Recency;
use keel_proof::Versioning;
use keel_proof::call::Effect;
use s3s::dto::{DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput};
use s3s::dto::{DeletedObject, ETag, Error, ObjectIdentifier};
use s3s::{S3ErrorCode, S3Request, S3Response};

use super::render;
use super::render::Reply;
use crate::bucket::{Account, Attempt, Bucket, Change, Conditions, VersionId, Written};
use crate::failure::{Failure, Result, fail};

const MOST_OBJECTS: usize = 1000;
const KEYS_AT_ONCE: usize = 256;

/// What became of one object of a bulk delete.
type Outcome = Result<Deletion, (ObjectIdentifier, Failure)>;

struct Deletion {
    reply: DeletedObject,
    /// False if there was nothing to delete, or a version was erased.
    left_a_folder: bool,
}

impl Deletion {
    /// The path, if its folder's marker may go with it. A tool that erases versions is shown the marker's too, and
    /// would not expect one more.
    fn emptied_path(&self) -> Option<&str> {
        self.reply.key.as_deref().filter(|_| self.left_a_folder)
    }
}

pub async fn delete_object(
    account: &Account,
    request: S3Request<DeleteObjectInput>,
) -> Reply<DeleteObjectOutput> {
    let S3Request { input, headers, .. } = request;
    let modified_at = input.if_match_last_modified_time.map(render::date_of);
    let conditions = Conditions::of_delete_request(&headers, input.if_match_size, modified_at)?;
    let bucket = account.fresh_bucket(&input.bucket).await?;
    let deletion = delete(bucket, &input.key, input.version_id, &conditions, &headers).await?;
    bucket.drop_emptied_folders(deletion.emptied_path().into_iter()).await;
    let deleted = deletion.reply;
    let version_id = deleted.version_id.or(deleted.delete_marker_version_id);
    Ok(S3Response::new(DeleteObjectOutput {
        delete_marker: deleted.delete_marker,
        version_id,
        ..Default::default()
    }))
}

pub async fn delete_objects(
    account: &Account,
    request: S3Request<DeleteObjectsInput>,
) -> Reply<DeleteObjectsOutput> {
    let S3Request { input, headers, .. } = request;
    if !(1..=MOST_OBJECTS).contains(&input.delete.objects.len()) {
        fail!(MalformedXML, "name from 1 to {MOST_OBJECTS} objects");
    }
    let bucket = account.fresh_bucket(&input.bucket).await?;
    // The versions of one key are deleted one after another, since concurrent deletes would conflict.
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for object in input.delete.objects {
        keys.entry(object.key.clone()).or_default().push(object);
    }
    let results = stream::iter(keys).map(|(_, objects)| delete_in_turn(bucket, objects, &headers));
    let is_retry = Attempt::of(&headers, "").is_retry;
    let results = results.buffered(KEYS_AT_ONCE).concat().await;
    bucket.drop_emptied_folders(results.iter().flatten().filter_map(Deletion::emptied_path)).await;
    let mut output = report(results, is_retry)?;
    if input.delete.quiet == Some(true) {
        output.deleted = Some(Vec::new());
    }
    Ok(S3Response::new(output))
}

/// Lists what became of each object, unless one's failure must fail the whole call.
fn report(results: Vec<Outcome>, is_retry: bool) -> Result<DeleteObjectsOutput> {
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(deletion) => deleted.push(deletion.reply),
            // No SDK retries an error inside a success, and some tools never look at one.
            Err((_, failure)) if !failure.is_final() => return Err(failure.of_one_object()),
            // The name may now mean another project.
            Err((_, failure)) if *failure.0.code() == S3ErrorCode::NoSuchBucket => {
                return Err(failure.of_one_object());
            }
            // A retry that is denied cannot cancel its call, so it must not report a failure for good.
            Err((_, failure)) if is_retry && failure.is_denial() => return Err(failure.of_one_object()),
            Err((object, Failure(error))) => errors.push(Error {
                code: Some(error.code().as_str().to_owned()),
                message: error.message().map(str::to_owned),
                key: Some(object.key),
                version_id: object.version_id,
            }),
        }
    }
    Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
}

async fn delete_in_turn(
    bucket: Bucket<'_>,
    objects: Vec<ObjectIdentifier>,
    headers: &HeaderMap,
) -> Vec<Outcome> {
    let mut results = Vec::new();
    for object in objects {
        let ObjectIdentifier { key, version_id, e_tag, last_modified_time, size } = object.clone();
        let conditions =
            Conditions::of_delete(e_tag.map(ETag::into_value), size, last_modified_time.map(render::date_of));
        let result = delete(bucket, &key, version_id, &conditions, headers).await;
        results.push(result.map_err(|failure| (object, failure)));
    }
    results
}

async fn delete(
    bucket: Bucket<'_>,
    path: &str,
    version_id: Option<String>,
    conditions: &Conditions,
    headers: &HeaderMap,
) -> Result<Deletion> {
    let key = bucket.key(path);
    let id = version_id.as_deref().map(str::parse).transpose()?;
    let attempt = bucket.attempt(&key, headers, &format!("delete {id:?}")).await?;
    let work = async {
        // The null version of a bucket that was never versioned is the object itself, which any writer may delete.
        if id == Some(VersionId::Null)
            && bucket.user.versioning_at(&key, Recency::Fresh).await? == Versioning::Never
        {
            match bucket.write(&key, Change::DeleteUnversioned, conditions, attempt).await {
                // Versioning was enabled after the check above, so the version is erased like any other.
                Err(failure) if *failure.0.code() == S3ErrorCode::OperationAborted => {}
                result => return result,
            }
        }
        match id {
            Some(id) => bucket.erase(&key, id, conditions, attempt).await,
            None => bucket.write(&key, Change::Delete, conditions, attempt).await,
        }
    };
    let applied = bucket.once(&key, attempt, work).await?;
    let marker = match applied.effect {
        Effect::Nothing => None,
        Effect::Erased { was_delete } => id.filter(|_| was_delete),
        _ => Written::of(applied)?.id,
    };
    let left_a_folder = bucket.removed_from_folder(&key, applied).await;
    let reply = DeletedObject {
        key: Some(key.path),
        version_id,
        delete_marker: marker.map(|_| true),
        delete_marker_version_id: render::id(marker),
    };
    Ok(Deletion { reply, left_a_folder })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bulk_delete_that_deleted_an_object_never_says_not_saved() {
        let removed = keel_client::Error::NotFound("not saved: the project has just been removed".into());
        for (error, code) in [
            (keel_client::Error::NotSent, S3ErrorCode::ServiceUnavailable),
            (keel_client::Error::Stalled(Default::default()), S3ErrorCode::ServiceUnavailable),
            (removed, S3ErrorCode::NoSuchBucket),
        ] {
            let deleted = Deletion { reply: DeletedObject::default(), left_a_folder: false };
            let results = vec![Ok(deleted), Err((ObjectIdentifier::default(), error.into()))];
            let Failure(told) = report(results, false).unwrap_err();
            let message = told.message().unwrap();
            assert!(!message.contains("not saved") && message.contains("may have been deleted"), "{message}");
            assert_eq!(*told.code(), code);
        }
    }
}
