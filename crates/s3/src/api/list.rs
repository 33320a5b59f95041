//! `ListObjects` and `ListObjectsV2`, which differ only in how they name the start of the next page.

use keel::raw::Links;
use keel_client::{Pick, Recency};
use keel_proof::limits::PATH_BYTES;
use keel_proof::{Listed, Time, Version};
use s3s::dto::{CommonPrefix, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input, ListObjectsV2Output};
use s3s::{S3Request, dto};

use super::render::Reply;
use super::render::{self, Names};
use super::resume::{Resume, decoded};
use crate::bucket::{
    Account, Bucket, LOST_ETAG, Labels, Listing, date_of_link, is_link, path_of, unlike_its_file,
};
use crate::failure::Result;

struct ListRequest<'a> {
    prefix: &'a str,
    delimiter: Option<&'a str>,
    from: Resume,
    /// The whole of a `Marker`. Whatever it says besides, only later names are listed.
    marker: &'a str,
    size: usize,
    names: Names,
    owners: bool,
}

#[derive(Default)]
struct Page {
    objects: Vec<dto::Object>,
    folders: Vec<CommonPrefix>,
    /// If more names follow, where the listing goes on, and the first of them.
    next: Option<(Resume, String)>,
}

struct File {
    name: String,
    /// For a link, the path of the file that it leads to. `version` is then that file's.
    holder: Option<String>,
    version: Version,
    size: u64,
    time: Time,
}

pub async fn list_objects(
    account: &Account,
    request: S3Request<ListObjectsInput>,
) -> Reply<ListObjectsOutput> {
    let marker = request.input.marker.as_deref().unwrap_or_default();
    let marker = decoded(marker, Resume::has_a_moment).into_owned();
    list_objects_after(account, request.input, &marker, &marker).await
}

/// Lists the names after `marker`. `place` is what it says besides, in the form that [`Resume::marker`] gives.
pub async fn list_objects_after(
    account: &Account,
    input: ListObjectsInput,
    marker: &str,
    place: &str,
) -> Reply<ListObjectsOutput> {
    let bucket = account.bucket(&input.bucket).await?;
    let mut from = Resume::of_marker(bucket.project, place);
    // A tool may send its last key. If that only looks like a marker, the moment in it is of no listing of this tool's.
    if from.fixed.is_some() && marker.len() <= PATH_BYTES && marker.starts_with(account.folder()) {
        let named =
            bucket.user.stat_stored(&bucket.key(marker), Pick::Latest, Recency::NEVER_BACKWARD).await?;
        from.fixed.take_if(|_| named.is_some());
    }
    let list = ListRequest {
        prefix: input.prefix.as_deref().unwrap_or_default(),
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        from,
        marker,
        size: render::page_size(input.max_keys)?,
        names: Names::new(input.encoding_type.as_ref())?,
        owners: true,
    };
    let page = list.page(account, bucket).await?;
    Ok(list.names.reply(ListObjectsOutput {
        // S3 does not encode the prefix in this reply, and SDKs rely on that.
        prefix: Some(list.prefix.to_owned()),
        delimiter: list.names.of_some(list.delimiter),
        marker: Some(list.names.of(input.marker.as_deref().unwrap_or_default())),
        max_keys: Some(list.size as i32),
        is_truncated: Some(page.next.is_some()),
        next_marker: page
            .next
            .map(|(last, next)| list.names.of(&last.marker_before(bucket.project, &next, list.names))),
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
        marker: "",
        size: render::page_size(input.max_keys)?,
        names: Names::new(input.encoding_type.as_ref())?,
        owners: input.fetch_owner == Some(true),
    };
    let page = list.page(account, bucket).await?;
    Ok(list.names.reply(ListObjectsV2Output {
        prefix: Some(list.names.of(list.prefix)),
        delimiter: list.names.of_some(list.delimiter),
        start_after: list.names.of_some(input.start_after.as_deref()),
        max_keys: Some(list.size as i32),
        key_count: Some((page.objects.len() + page.folders.len()) as i32),
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.map(|(last, _)| last.token(bucket.project)),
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
        let is_shown = self.size > 0 && above > self.from.after.as_str().max(self.marker);
        Ok(Page { folders: Vec::from_iter(is_shown.then(|| self.names.folder(above))), ..Page::default() })
    }

    async fn page_of(&self, account: &Account, bucket: Bucket<'_>) -> Result<Page> {
        let mut listing =
            Listing::within(bucket, bucket.key(self.prefix), &self.from.after, account.folder());
        listing.resume(self.from.fixed.clone());
        (listing.delimiter, listing.wanted) = (self.delimiter, self.size as u32 + 1);
        let (mut page, mut files, mut last) = (Page::default(), Vec::new(), None);
        while let Some(item) = listing.next_shown().await? {
            if path_of(&item) <= self.marker {
                continue;
            }
            if files.len() + page.folders.len() == self.size {
                page.next = last.map(|last| (last, path_of(&item).to_owned()));
                break;
            }
            bucket.keel.note_listing(bucket.project, std::slice::from_ref(&item));
            last = Some(Resume { after: path_of(&item).to_owned(), fixed: listing.fixed.clone() });
            match item {
                Listed::Folder { path } => page.folders.push(self.names.folder(&path)),
                Listed::File { path, version } => files.push(File::of(path, version)),
            }
        }
        if let Some(links) = &listing.links {
            Box::pin(links.require_none_above_listing(self.prefix, files.len() + page.folders.len())).await?;
            show_links(bucket, links, &mut files).await?;
        }
        let mut doubted = Vec::new();
        for file in files {
            let key = bucket.key(file.holder.as_ref().unwrap_or(&file.name));
            if bucket.user.doubts(&key, &file.version) {
                doubted.push((page.objects.len(), key, file.version.clone()));
            }
            page.objects.extend(self.object(file));
        }
        for lost in account.lost_among(bucket, doubted).await {
            let object = &mut page.objects[lost];
            (object.e_tag, object.last_modified) = (render::etag(LOST_ETAG.into()), render::time(Time(0)));
        }
        Ok(page)
    }

    fn object(&self, File { name, holder, version, size, time }: File) -> Option<dto::Object> {
        let content = version.content?;
        let mut labels = Labels(version.metadata);
        if holder.is_some() {
            labels = labels.through_a_link(content);
        }
        let checksum = labels.checksum();
        Some(dto::Object {
            key: Some(self.names.of(&name)),
            size: Some(size as i64),
            last_modified: render::time_in_seconds(time),
            checksum_algorithm: render::algorithms(checksum.as_ref()),
            checksum_type: render::checksum_type(checksum.as_ref()),
            owner: self.owners.then(|| render::owner(version.author)).flatten(),
            e_tag: render::etag(labels.etag(content)),
            storage_class: render::standard(),
            ..Default::default()
        })
    }
}

impl File {
    fn of(name: String, version: Version) -> Self {
        Self { name, holder: None, size: version.size(), time: version.original_time(), version }
    }
}

/// Shows each link that is followed as the file that it leads to. Any other stays a name whose read fails.
async fn show_links(bucket: Bucket<'_>, links: &Links, files: &mut [File]) -> Result<()> {
    let is_to_follow = |file: &&mut File| is_link(&file.name, file.version.size(), &file.version.metadata);
    let files = Vec::from_iter(files.iter_mut().filter(is_to_follow));
    let listed = Vec::from_iter(files.iter().map(|link| (link.name.clone(), link.version.clone())));
    for (link, target) in files.into_iter().zip(links.targets(listed).await?) {
        if !bucket.follows_links {
            (link.size, link.time) = unlike_its_file(link.size, target.as_ref());
        } else if let Some(target) = target
            && let Some(version) = target.entry.version
        {
            link.holder = Some(target.entry.path);
            link.time = date_of_link(&version, target.since);
            link.size = version.size();
            link.version = version;
        }
    }
    Ok(())
}
