//! `ListObjects` and `ListObjectsV2`, which differ only in how they name the start of the next page.

use keel_proof::{Listed, Time};
use s3s::dto::{CommonPrefix, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input, ListObjectsV2Output};
use s3s::{S3Request, S3Response, dto};

use super::render::Reply;
use super::render::{self, Names};
use super::resume::{Resume, decoded};
use crate::bucket::{Account, Bucket, LOST_ETAG, Labels, Listing};
use crate::failure::Result;

struct ListRequest<'a> {
    prefix: &'a str,
    delimiter: Option<&'a str>,
    from: Resume,
    size: usize,
    names: Names,
    owners: bool,
}

#[derive(Default)]
struct Page {
    objects: Vec<dto::Object>,
    folders: Vec<CommonPrefix>,
    /// Set if more names follow.
    next: Option<Resume>,
}

pub async fn list_objects(
    account: &Account,
    request: S3Request<ListObjectsInput>,
) -> Reply<ListObjectsOutput> {
    let input = request.input;
    let (bucket, marker) =
        (account.bucket(&input.bucket).await?, input.marker.as_deref().unwrap_or_default());
    let list = ListRequest {
        prefix: input.prefix.as_deref().unwrap_or_default(),
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        from: Resume::of_marker(bucket.project, &decoded(marker, Resume::has_a_moment)),
        size: render::page_size(input.max_keys)?,
        names: Names::new(input.encoding_type.as_ref())?,
        owners: true,
    };
    let page = list.page(account, bucket).await?;
    Ok(S3Response::new(ListObjectsOutput {
        // S3 does not encode the prefix in this reply, and SDKs rely on that.
        prefix: Some(list.prefix.to_owned()),
        delimiter: list.names.of_some(list.delimiter),
        marker: Some(list.names.of(marker)),
        max_keys: Some(list.size as i32),
        is_truncated: Some(page.next.is_some()),
        next_marker: page.next.map(|next| list.names.of(&next.marker(bucket.project))),
        contents: Some(page.objects),
        common_prefixes: Some(page.folders),
        name: Some(input.bucket),
        encoding_type: input.encoding_type,
        ..Default::default()
    }))
}

pub async fn list_objects_v2(
    account: &Account,
    request: S3Request<ListObjectsV2Input>,
) -> Reply<ListObjectsV2Output> {
    let input = request.input;
    let bucket = account.bucket(&input.bucket).await?;
    let from = match input.continuation_token.as_deref().filter(|token| !token.is_empty()) {
        None => Resume { after: input.start_after.clone().unwrap_or_default(), fixed: None },
        Some(token) => Resume::of_token(bucket.project, token)?,
    };
    let list = ListRequest {
        prefix: input.prefix.as_deref().unwrap_or_default(),
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        from,
        size: render::page_size(input.max_keys)?,
        names: Names::new(input.encoding_type.as_ref())?,
        owners: input.fetch_owner == Some(true),
    };
    let page = list.page(account, bucket).await?;
    Ok(S3Response::new(ListObjectsV2Output {
        prefix: Some(list.names.of(list.prefix)),
        delimiter: list.names.of_some(list.delimiter),
        start_after: list.names.of_some(input.start_after.as_deref()),
        max_keys: Some(list.size as i32),
        key_count: Some((page.objects.len() + page.folders.len()) as i32),
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.map(|next| next.token(bucket.project)),
        contents: Some(page.objects),
        common_prefixes: Some(page.folders),
        name: Some(input.bucket),
        continuation_token: input.continuation_token,
        encoding_type: input.encoding_type,
        ..Default::default()
    }))
}

impl ListRequest<'_> {
    /// The page, as if the bucket had nothing outside the account's folder.
    async fn page(&self, account: &Account, bucket: Bucket<'_>) -> Result<Page> {
        let folder = account.folder();
        if self.prefix.starts_with(folder) {
            return self.page_of(account, bucket).await;
        }
        let Some(rest) = folder.strip_prefix(self.prefix) else { return Ok(Page::default()) };
        let Some((_, below)) = self.delimiter.and_then(|delimiter| rest.split_once(delimiter)) else {
            return self.page_of(account, bucket).await;
        };
        let above = &folder[..folder.len() - below.len()];
        let is_shown = self.size > 0 && above > self.from.after.as_str();
        Ok(Page { folders: Vec::from_iter(is_shown.then(|| self.names.folder(above))), ..Page::default() })
    }

    async fn page_of(&self, account: &Account, bucket: Bucket<'_>) -> Result<Page> {
        let mut listing =
            Listing::within(bucket, bucket.key(self.prefix), &self.from.after, account.folder());
        listing.resume(self.from.fixed.clone());
        (listing.delimiter, listing.wanted) = (self.delimiter, self.size as u32 + 1);
        let (mut page, mut last, mut doubted) = (Page::default(), None, Vec::new());
        while let Some(item) = listing.next_shown().await? {
            if page.objects.len() + page.folders.len() == self.size {
                page.next = last;
                break;
            }
            bucket.keel.note_listing(bucket.project, std::slice::from_ref(&item));
            let after = match item {
                Listed::Folder { path } => {
                    page.folders.push(self.names.folder(&path));
                    path
                }
                Listed::File { path, version } => {
                    let key = bucket.key(&path);
                    if bucket.user.doubts(&key, &version) {
                        doubted.push((page.objects.len(), key, version.clone()));
                    }
                    let (time, labels) = (version.original_time(), Labels(version.metadata));
                    let checksum = labels.checksum();
                    page.objects.extend(version.content.map(|content| dto::Object {
                        key: Some(self.names.of(&path)),
                        size: Some(content.size as i64),
                        last_modified: render::time_in_seconds(time),
                        checksum_algorithm: render::algorithms(checksum.as_ref()),
                        checksum_type: render::checksum_type(checksum.as_ref()),
                        owner: self.owners.then(|| render::owner(version.author)).flatten(),
                        e_tag: render::etag(labels.etag(content)),
                        storage_class: render::standard(),
                        ..Default::default()
                    }));
                    path
                }
            };
            last = Some(Resume { after, fixed: listing.fixed.clone() });
        }
        for lost in account.lost_among(bucket, doubted).await {
            let object = &mut page.objects[lost];
            (object.e_tag, object.last_modified) = (render::etag(LOST_ETAG.into()), render::time(Time(0)));
        }
        Ok(page)
    }
}
