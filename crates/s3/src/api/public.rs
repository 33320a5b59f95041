//! The operations of a public gateway. To them a bucket has only the current files of its one public folder.
//!
//! ⚠ Whatever is not listed here is answered with `NotImplemented`. What is hidden gets the same answer as what does not
//! exist.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keel::raw::first_in;
use keel_client::Error;
use keel_proof::{Key, ProjectId};
use s3s::dto::*;
use s3s::{S3, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::resume::{Resume, decoded};
use super::seal::Seals;
use super::{get, list, render};
use crate::bucket::Account;
use crate::failure::{Failure, Result};

#[derive(Clone)]
pub struct PublicApi {
    /// By the name of a project, with its `@` if it has one. Each account is confined to one folder.
    accounts: Arc<BTreeMap<String, Account>>,
    seals: Seals,
}

impl PublicApi {
    /// Each folder comes with the name of its project. It fails unless the user can read all of them.
    pub async fn new(user: &Account, folders: &[(String, String)]) -> Result<Self, Error> {
        let mut accounts = BTreeMap::new();
        for (name, folder) in folders {
            assert!(folder.is_empty() || folder.ends_with('/'), "a folder's path ends in a slash");
            let (reader, project) = user.reader.open_project(name, user.recency).await?;
            let folder = Key::new(project.id, folder);
            if first_in(&reader, folder.clone(), user.recency).await?.is_none() && !folder.path.is_empty() {
                return Err(Error::NotFound(format!("there is no folder {:?} in {name:?}", folder.path)));
            }
            if accounts.insert(name.clone(), user.confined_to(folder)).is_some() {
                let advice =
                    io::Error::other("it is one bucket, so name one folder of it, or run another gateway");
                return Err(Error::io(format!("cannot serve {name:?} twice"))(advice));
            }
        }
        Ok(Self { accounts: Arc::new(accounts), seals: Seals::of(&user.profile)? })
    }

    /// The name of each bucket, and its public folder.
    pub fn buckets(&self) -> impl Iterator<Item = (String, &Key)> {
        let folders = self.accounts.iter().filter_map(|(name, account)| Some((name, account.only.as_ref()?)));
        folders.map(|(name, folder)| (name.replacen('@', ".AT.", 1), folder))
    }

    /// Runs a read of a bucket. Keel's own errors name servers, paths and the profile, so they only go to the log.
    pub async fn read<T, F>(&self, bucket: &str, read: impl FnOnce(Account) -> F) -> S3Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let no_bucket = || s3_error!(NoSuchBucket, "no bucket of that name is public here");
        let account = self.accounts.get(&bucket.replacen(".AT.", "@", 1)).ok_or_else(no_bucket)?;
        let Failure(mut error) = match account.remembering(read(account.clone())).await {
            Ok(answer) => return Ok(answer),
            Err(failure) => failure,
        };
        match error.code() {
            S3ErrorCode::NoSuchBucket => return Err(no_bucket()),
            S3ErrorCode::NoSuchKey => return Err(s3_error!(NoSuchKey, "there is no such object")),
            _ if error.source().is_none() => return Err(error),
            _ => tracing::warn!(bucket, error = error.message(), "a public read failed"),
        }
        error = Failure(error).of_a_read().0;
        error.set_message("the gateway cannot read this now; its log says why");
        Err(error)
    }

    async fn read_object<T, F>(
        &self,
        bucket: &str,
        path: &str,
        read: impl FnOnce(Account) -> F,
    ) -> S3Result<S3Response<T>>
    where
        F: Future<Output = render::Reply<T>>,
    {
        let read = |account: Account| async move {
            if path.starts_with(account.folder()) {
                read(account).await
            } else {
                Err(s3_error!(NoSuchKey).into())
            }
        };
        self.read(bucket, read).await
    }
}

#[async_trait::async_trait]
impl S3 for PublicApi {
    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> S3Result<S3Response<ListBucketsOutput>> {
        // Tools need a date.
        let bucket = |(name, _)| Bucket {
            name: Some(name),
            creation_date: render::time(Default::default()),
            bucket_region: None,
        };
        Ok(S3Response::new(ListBucketsOutput {
            buckets: Some(self.buckets().map(bucket).collect()),
            ..Default::default()
        }))
    }

    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.read(&request.input.bucket, |_| async { Ok(S3Response::new(Default::default())) }).await
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> S3Result<S3Response<GetBucketLocationOutput>> {
        self.read(&request.input.bucket, |_| async { Ok(S3Response::new(Default::default())) }).await
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        let (bucket, path) = (request.input.bucket.clone(), request.input.key.clone());
        self.read_object(&bucket, &path, |account| async move { get::get_object(&account, request).await })
            .await
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let (bucket, path) = (request.input.bucket.clone(), request.input.key.clone());
        self.read_object(&bucket, &path, |account| async move { get::head_object(&account, request).await })
            .await
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> S3Result<S3Response<ListObjectsOutput>> {
        let ListObjectsInput { bucket, prefix, marker, encoding_type, .. } = request.input.clone();
        let mut seal = self.seals.for_listing(&bucket, prefix.as_deref());
        let is_more_than_a_name =
            |marker: &str| Resume::has_a_moment(marker) || Seals::ending(marker).is_some();
        let mut meant = decoded(marker.as_deref().unwrap_or_default(), is_more_than_a_name).into_owned();
        let mut place = meant.clone();
        if is_more_than_a_name(&meant) {
            let ending = Seals::ending(&meant).unwrap_or_default();
            place = seal.open(ending)?;
            // The seal reads the same when the name before it comes back still encoded.
            let as_made = Resume::of_marker(ProjectId::CATALOG, &place).after + ending;
            meant = decoded(&meant, |marker| marker == as_made).into_owned();
        }
        let list =
            |account| async move { list::list_objects_after(&account, request.input, &meant, &place).await };
        let mut reply = self.read(&bucket, list).await?;
        let (output, is_escaped) = (&mut reply.output, encoding_type.is_some());
        if let Some(next) = &mut output.next_marker {
            let unescaped = percent_encoding::percent_decode_str(next).decode_utf8_lossy();
            let plain = if is_escaped { &*unescaped } else { &**next };
            if is_more_than_a_name(plain) {
                // The name stays in front, so that markers are in order.
                let name = Resume::of_marker(ProjectId::CATALOG, plain).after;
                let name = if is_escaped { render::escaped(&name) } else { name };
                *next = name + &seal.close(plain);
            }
        }
        output.contents.iter_mut().flatten().for_each(|object| object.owner = None);
        Ok(reply)
    }

    async fn list_objects_v2(
        &self,
        mut request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let ListObjectsV2Input { bucket, prefix, continuation_token: token, .. } = request.input.clone();
        let mut seal = self.seals.for_listing(&bucket, prefix.as_deref());
        let opened = token.as_deref().filter(|token| !token.is_empty()).map(|token| seal.open(token));
        (request.input.continuation_token, request.input.fetch_owner) = (opened.transpose()?, None);
        let mut reply = self
            .read(&bucket, |account| async move { list::list_objects_v2(&account, request).await })
            .await?;
        reply.output.continuation_token = token;
        reply.output.next_continuation_token.iter_mut().for_each(|next| *next = seal.close(next));
        Ok(reply)
    }
}
