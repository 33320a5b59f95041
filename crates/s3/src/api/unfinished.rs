//! Listing unfinished uploads, and their parts.

use keel_client::Recency;
use keel_proof::PublicKey;
use keel_proof::upload::UploadId;
use s3s::dto::{Initiator, ListMultipartUploadsInput, ListMultipartUploadsOutput, ListPartsInput};
use s3s::dto::{ListPartsOutput, MultipartUpload, Part};
use s3s::{S3Request, S3Response};

use super::render::Reply;
use super::render::{self, Names};
use crate::bucket::{Account, Labels, Plan};
use crate::checksum::with_checksum;

pub async fn list_parts(account: &Account, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
    let input = request.input;
    let (size, after) = (render::page_size(input.max_parts)?, input.part_number_marker.unwrap_or_default());
    let bucket = account.bucket(&input.bucket).await?;
    let upload = bucket.upload(&bucket.key(&input.key), &input.upload_id).await?;
    let mut parts = bucket.parts(&upload, Recency::Fresh).await?;
    parts.retain(|part| part.number > after);
    let is_truncated = parts.len() > size;
    parts.truncate(size);
    let shown = parts.iter().map(|part| {
        let shown = Part {
            part_number: Some(part.number),
            size: Some(part.content.size as i64),
            e_tag: render::etag(part.labels.etag(part.content)),
            last_modified: render::time(part.time),
            ..Default::default()
        };
        with_checksum!(shown, part.labels.checksum())
    });
    Ok(S3Response::new(ListPartsOutput {
        parts: Some(shown.collect()),
        is_truncated: Some(is_truncated),
        max_parts: Some(size as i32),
        part_number_marker: Some(after),
        next_part_number_marker: parts.last().map(|part| part.number),
        checksum_algorithm: upload.plan.algorithm.map(render::algorithm),
        checksum_type: upload.plan.checksum_type(),
        owner: render::owner(upload.author),
        initiator: initiator(upload.author),
        storage_class: render::standard(),
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(input.upload_id),
        ..Default::default()
    }))
}

pub async fn list_multipart_uploads(
    account: &Account,
    request: S3Request<ListMultipartUploadsInput>,
) -> Reply<ListMultipartUploadsOutput> {
    let input = request.input;
    let (names, size) = (Names::new(input.encoding_type.as_ref())?, render::page_size(input.max_uploads)?);
    let (prefix, after) =
        (input.prefix.as_deref().unwrap_or_default(), input.key_marker.as_deref().unwrap_or_default());
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let after_id = input.upload_id_marker.as_deref().filter(|id| !id.is_empty());

    let bucket = account.bucket(&input.bucket).await?;
    let (mut uploads, mut folders, mut is_truncated) = (Vec::new(), Vec::new(), false);
    // The name and upload id of the last entry listed. A folder has no id.
    let mut last = (after.to_owned(), after_id.and_then(|id| id.parse::<UploadId>().ok()));
    let mut next = Some((after.to_owned(), last.1.unwrap_or_default()));
    while let Some(from) = next.take().filter(|_| !is_truncated) {
        let page = bucket.user.uploads(&bucket.key(prefix), from, bucket.recency).await?;
        next = page.next;
        for (path, upload) in page.uploads {
            let folder = delimiter.and_then(|delimiter| {
                Some(format!("{prefix}{}{delimiter}", path[prefix.len()..].split_once(delimiter)?.0))
            });
            let place = folder.map_or((path, Some(upload.id)), |folder| (folder, None));
            if place <= last || place.0 == last.0 && last.1.is_none() {
                continue;
            }
            is_truncated = uploads.len() + folders.len() == size;
            let plan = Plan::of(&Labels(upload.metadata));
            match place {
                _ if is_truncated => break,
                (ref folder, None) => folders.push(names.folder(folder)),
                (ref path, Some(id)) => uploads.push(MultipartUpload {
                    key: Some(names.of(path)),
                    upload_id: Some(id.to_string()),
                    initiated: render::time(id.begun),
                    checksum_algorithm: plan.algorithm.map(render::algorithm),
                    checksum_type: plan.checksum_type(),
                    owner: render::owner(upload.author),
                    initiator: initiator(upload.author),
                    storage_class: render::standard(),
                }),
            }
            last = place;
        }
    }
    let last = Some(&last).filter(|_| is_truncated && size > 0);
    Ok(names.reply(ListMultipartUploadsOutput {
        uploads: Some(uploads),
        common_prefixes: Some(folders),
        is_truncated: Some(last.is_some()),
        next_key_marker: last.map(|(path, _)| names.of(path)),
        next_upload_id_marker: last.and_then(|(_, id)| Some(id.as_ref()?.to_string())),
        max_uploads: Some(size as i32),
        prefix: Some(names.of(prefix)),
        delimiter: names.of_some(delimiter),
        key_marker: Some(names.of(after)),
        upload_id_marker: after_id.map(str::to_owned),
        bucket: Some(input.bucket),
        encoding_type: input.encoding_type,
        ..Default::default()
    }))
}

fn initiator(author: PublicKey) -> Option<Initiator> {
    Some(Initiator { id: Some(author.to_string()), display_name: None })
}
