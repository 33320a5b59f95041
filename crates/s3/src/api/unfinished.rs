//! Listing unfinished uploads, and their parts.

use std::collections::BTreeMap;

use s3s::dto::{Initiator, ListMultipartUploadsInput, ListMultipartUploadsOutput, ListPartsInput};
use s3s::dto::{ListPartsOutput, MultipartUpload, Part};
use s3s::{S3Request, S3Response};

use super::Reply;
use super::show::{self, Names};
use crate::bucket::{Account, Upload};
use crate::checksum::with_checksum;

pub async fn list_parts(account: &Account, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
    let input = request.input;
    let (size, after) = (show::page_size(input.max_parts)?, input.part_number_marker.unwrap_or_default());
    let bucket = account.bucket(&input.bucket).await?;
    let upload = bucket.upload(&input.key, &input.upload_id).await?;
    let mut parts = bucket.parts(&upload).await?;
    parts.retain(|part| part.number > after);
    let is_truncated = parts.len() > size;
    parts.truncate(size);
    let shown = parts.iter().map(|part| {
        let shown = Part {
            part_number: Some(part.number),
            size: Some(part.content.size as i64),
            e_tag: show::etag(part.labels.etag(part.content)),
            last_modified: show::time(part.time),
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
        checksum_algorithm: upload.algorithm.map(|algorithm| algorithm.name().to_uppercase().into()),
        owner: show::owner(upload.author),
        initiator: initiator(&upload),
        storage_class: show::standard(),
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(upload.id),
        ..Default::default()
    }))
}

/// Uploads are kept by id and shown by key, so every page reads them all.
pub async fn list_multipart_uploads(
    account: &Account,
    request: S3Request<ListMultipartUploadsInput>,
) -> Reply<ListMultipartUploadsOutput> {
    let input = request.input;
    let (names, size) = (Names::new(input.encoding_type.as_ref())?, show::page_size(input.max_uploads)?);
    let (prefix, after) =
        (input.prefix.as_deref().unwrap_or_default(), input.key_marker.as_deref().unwrap_or_default());
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let after_id = input.upload_id_marker.as_deref().filter(|id| !id.is_empty());

    // By name and id. A folder has no upload.
    let mut first = BTreeMap::<(String, String), Option<Upload>>::new();
    let keep = |upload: Upload| {
        let Some(rest) = upload.path.strip_prefix(prefix) else { return };
        let folder = delimiter
            .and_then(|delimiter| Some(format!("{prefix}{}{delimiter}", rest.split_once(delimiter)?.0)));
        let (place, upload) = match folder {
            Some(folder) => ((folder, String::new()), None),
            None => ((upload.path.clone(), upload.id.clone()), Some(upload)),
        };
        if *place.0 > *after || place.0 == after && after_id.is_some_and(|id| *place.1 > *id) {
            first.insert(place, upload);
        }
        if first.len() > size + 1 {
            first.pop_last();
        }
    };
    account.bucket(&input.bucket).await?.each_upload(keep).await?;
    let is_truncated = first.len() > size && first.pop_last().is_some();

    let last = first.keys().next_back().filter(|_| is_truncated);
    let folders =
        first.iter().filter(|(_, upload)| upload.is_none()).map(|((path, _), _)| names.folder(path));
    let uploads = first.values().flatten().map(|upload| MultipartUpload {
        key: Some(names.of(&upload.path)),
        upload_id: Some(upload.id.clone()),
        initiated: show::time(upload.started),
        owner: show::owner(upload.author),
        initiator: initiator(upload),
        storage_class: show::standard(),
        ..Default::default()
    });
    Ok(S3Response::new(ListMultipartUploadsOutput {
        uploads: Some(uploads.collect()),
        common_prefixes: Some(folders.collect()),
        is_truncated: Some(last.is_some()),
        next_key_marker: last.map(|(path, _)| names.of(path)),
        next_upload_id_marker: last.map(|(_, id)| id.clone()),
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

fn initiator(upload: &Upload) -> Option<Initiator> {
    Some(Initiator { id: Some(upload.author.to_string()), display_name: None })
}
