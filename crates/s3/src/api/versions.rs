//! Listing every version of every object.

use keel_client::{Pick, Recency};
use keel_proof::{Key, Listed, Version};
use s3s::S3Request;
use s3s::dto::{
    CommonPrefix, DeleteMarkerEntry, ListObjectVersionsInput, ListObjectVersionsOutput, ObjectVersion,
};

use super::render::Reply;
use super::render::{self, Names};
use crate::bucket::{Account, Bucket, Listing, Object, VersionId};
use crate::failure::{Result, fail};

struct Page {
    names: Names,
    shows_history: bool,
    room: usize,
    versions: Vec<ObjectVersion>,
    markers: Vec<DeleteMarkerEntry>,
    folders: Vec<CommonPrefix>,
    last: Option<(String, Option<VersionId>)>,
    is_truncated: bool,
}

pub async fn list_object_versions(
    account: &Account,
    request: S3Request<ListObjectVersionsInput>,
) -> Reply<ListObjectVersionsOutput> {
    let input = request.input;
    let (names, size) = (Names::new(input.encoding_type.as_ref())?, render::page_size(input.max_keys)?);
    let (prefix, after) =
        (input.prefix.as_deref().unwrap_or_default(), input.key_marker.as_deref().unwrap_or_default());
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let bucket = account.bucket(&input.bucket).await?;
    let mut page = Page::new(names, size, bucket.shows_history(&bucket.key(prefix)).await?);

    if let Some(id) = input.version_id_marker.as_deref().filter(|id| !id.is_empty()) {
        if after.is_empty() {
            fail!(InvalidArgument, "a version id marker needs a key marker");
        }
        let (key, id) = (bucket.key(after), id.parse()?);
        let latest = bucket.user.stat(&key, Pick::Latest, bucket.recency).await?.value;
        if let Some(latest) = latest.filter(|_| after.starts_with(prefix)) {
            page.add_file(bucket, &key, latest, Some(id)).await?;
        }
    }
    let mut listing = Listing::new(bucket, bucket.key(prefix), after);
    (listing.delimiter, listing.deleted, listing.wanted) = (delimiter, true, size as u32 + 1);
    while !page.is_truncated {
        match listing.next().await? {
            Some(Listed::File { path, version }) => {
                page.add_file(bucket, &bucket.key(&path), version, None).await?
            }
            Some(Listed::Folder { path }) => page.add_folder(bucket, &path).await?,
            None => break,
        }
    }
    if let Some(links) = &listing.links {
        Box::pin(links.require_none_above_listing(prefix, size - page.room)).await?;
    }
    if page.shows_history {
        Box::pin(bucket.require_true_history(prefix)).await?;
    }

    let next = page.last.filter(|_| page.is_truncated);
    Ok(names.reply(ListObjectVersionsOutput {
        prefix: Some(names.of(prefix)),
        delimiter: names.of_some(delimiter),
        key_marker: Some(names.of(after)),
        max_keys: Some(size as i32),
        is_truncated: Some(next.is_some()),
        next_key_marker: next.as_ref().map(|(path, _)| names.of(path)),
        next_version_id_marker: render::id(next.and_then(|(_, id)| id)),
        versions: Some(page.versions),
        delete_markers: Some(page.markers),
        common_prefixes: Some(page.folders),
        name: Some(input.bucket),
        version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
        encoding_type: input.encoding_type,
        ..Default::default()
    }))
}

impl Page {
    fn new(names: Names, room: usize, shows_history: bool) -> Self {
        let (versions, markers, folders) = Default::default();
        Self { names, shows_history, room, versions, markers, folders, last: None, is_truncated: false }
    }

    /// Adds the file's versions to the page. With `after`, only those that are older than that version.
    async fn add_file(
        &mut self,
        bucket: Bucket<'_>,
        key: &Key,
        latest: Version,
        after: Option<VersionId>,
    ) -> Result<()> {
        let stack = bucket.stack(key, &latest, after);
        let mut stack = if self.shows_history { stack.for_history() } else { stack.for_listing() };
        while let Some(object) = stack.next().await?
            && self.take_room(&key.path, Some(object.id))
        {
            let is_latest = object.number == latest.original_number();
            self.add(&key.path, object, is_latest);
        }
        Ok(())
    }

    /// Adds a folder to the page, unless none of its files has a version that S3 would show.
    async fn add_folder(&mut self, mut bucket: Bucket<'_>, path: &str) -> Result<()> {
        bucket.recency = Recency::NEVER_BACKWARD;
        if (self.shows_history || bucket.shows_versions(path).await?) && self.take_room(path, None) {
            self.folders.push(self.names.folder(path));
        }
        Ok(())
    }

    fn take_room(&mut self, path: &str, id: Option<VersionId>) -> bool {
        self.is_truncated = self.room == 0;
        if !self.is_truncated {
            (self.room, self.last) = (self.room - 1, Some((path.to_owned(), id)));
        }
        !self.is_truncated
    }

    fn add(&mut self, path: &str, object: Object, is_latest: bool) {
        let (key, version_id, is_latest) =
            (Some(self.names.of(path)), render::id(Some(object.id)), Some(is_latest));
        let (last_modified, owner) = (render::time(object.time), render::owner(object.author));
        let checksum = object.labels.checksum();
        match object.content {
            None => self.markers.push(DeleteMarkerEntry { key, version_id, is_latest, last_modified, owner }),
            Some(content) => self.versions.push(ObjectVersion {
                key,
                version_id,
                is_latest,
                last_modified,
                owner,
                size: Some(content.size as i64),
                e_tag: render::etag(object.labels.etag(content)),
                checksum_algorithm: render::algorithms(checksum.as_ref()),
                checksum_type: render::checksum_type(checksum.as_ref()),
                storage_class: render::standard(),
                ..Default::default()
            }),
        }
    }
}
