//! S3's operations. Those that are not listed here are answered with `NotImplemented`.

mod attributes;
mod body;
mod buckets;
mod chunk_limit;
mod copy;
mod delete;
mod get;
mod list;
mod mistyped;
mod multipart;
mod named;
mod public;
mod put;
mod render;
pub(crate) mod resume;
pub(crate) mod seal;
mod unfinished;
mod versions;
mod xml;

use std::collections::BTreeMap;
use std::sync::Arc;

use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::bucket::Account;
pub use attributes::BareETag;
pub use body::{UnknownLength, unreadable};
pub use chunk_limit::ChunkLimit;
pub use copy::Underway;
use named::NamedBuckets;
pub use public::PublicApi;
pub use render::escaped;
pub use xml::{XmlBody, escape_controls};

/// The accounts, by their access key's id.
#[derive(Clone)]
pub struct Api(Arc<BTreeMap<String, Account>>);

/// Marks a request that the front end has passed on, after it checked the signature and took out what s3s cannot parse.
#[derive(Clone)]
pub struct Forwarded {
    pub access_key: String,
    /// The bucket of a copy's source, if a stand-in has taken its place.
    pub source_bucket: Option<String>,
    /// The URL, the headers and the trailers as they were sent.
    pub uri: http::Uri,
    pub headers: http::HeaderMap,
    pub trailers: Option<s3s::TrailingHeaders>,
}

impl Forwarded {
    /// Gives a request back what was taken out of it.
    fn restore<T>(request: &mut S3Request<T>) {
        if let Some(Self { uri, headers, trailers, .. }) = request.extensions.get().cloned() {
            (request.uri, request.headers, request.trailing_headers) = (uri, headers, trailers);
        }
    }
}

/// Marks a request whose signature the front end has checked and taken out, in order to decode its XML.
#[derive(Clone)]
pub struct Decoded {
    pub access_key: String,
}

impl Api {
    pub fn new(accounts: impl IntoIterator<Item = (String, Account)>) -> Self {
        Self(Arc::new(accounts.into_iter().collect()))
    }

    fn account<T>(&self, request: &S3Request<T>) -> S3Result<&Account> {
        let forwarded = request.extensions.get::<Forwarded>().map(|forwarded| &forwarded.access_key);
        let forwarded = forwarded.or(request.extensions.get::<Decoded>().map(|decoded| &decoded.access_key));
        let key = request.credentials.as_ref().map(|signer| &signer.access_key).or(forwarded);
        self.account_of(key.map_or("", String::as_str))
    }

    pub fn account_of(&self, access_key: &str) -> S3Result<&Account> {
        self.0.get(access_key).ok_or_else(|| s3_error!(AccessDenied, "this gateway has no such access key"))
    }
}

macro_rules! operations {
    ($($module:ident::$name:ident($input:ty) -> $output:ty;)*) => {
        #[async_trait::async_trait]
        impl S3 for Api {
            $(async fn $name(&self, mut request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                Forwarded::restore(&mut request);
                XmlBody::check(&request).map_err(|failure| failure.0)?;
                let account = &self.account(&request)?.for_request(&request).map_err(|failure| failure.0)?;
                let answer = NamedBuckets::by(&request).run(account, $module::$name(account, request));
                let answer = account.remembering(answer).await;
                account.note_answer(answer.as_ref().err());
                answer.map_err(|failure| failure.0)
            })*
        }
    };
}

operations! {
    buckets::list_buckets(ListBucketsInput) -> ListBucketsOutput;
    buckets::create_bucket(CreateBucketInput) -> CreateBucketOutput;
    buckets::delete_bucket(DeleteBucketInput) -> DeleteBucketOutput;
    buckets::head_bucket(HeadBucketInput) -> HeadBucketOutput;
    buckets::get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput;
    buckets::get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput;
    buckets::put_bucket_versioning(PutBucketVersioningInput) -> PutBucketVersioningOutput;
    get::get_object(GetObjectInput) -> GetObjectOutput;
    get::head_object(HeadObjectInput) -> HeadObjectOutput;
    get::get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput;
    attributes::get_object_attributes(GetObjectAttributesInput) -> GetObjectAttributesOutput;
    put::put_object(PutObjectInput) -> PutObjectOutput;
    copy::copy_object(CopyObjectInput) -> CopyObjectOutput;
    copy::upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput;
    delete::delete_object(DeleteObjectInput) -> DeleteObjectOutput;
    delete::delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput;
    list::list_objects(ListObjectsInput) -> ListObjectsOutput;
    list::list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output;
    versions::list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput;
    multipart::create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput;
    multipart::upload_part(UploadPartInput) -> UploadPartOutput;
    multipart::complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput;
    multipart::abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput;
    unfinished::list_parts(ListPartsInput) -> ListPartsOutput;
    unfinished::list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput;
}
