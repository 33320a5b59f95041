//! `GetObjectAttributes`: an object's size, ETag, checksum and parts, in one reply.

use s3s::dto::{self, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts};
use s3s::dto::{ObjectAttributes, ObjectPart};
use s3s::{S3Request, S3Response};

use super::get::describe;
use super::render;
use super::render::Reply;
use crate::bucket::{Account, Labels};
use crate::checksum::with_checksum;
use crate::failure::fail;

/// Marks a reply from whose ETag the quotes must be removed after s3s has added them.
#[derive(Clone, Copy)]
pub struct BareETag;

pub async fn get_object_attributes(
    account: &Account,
    request: S3Request<GetObjectAttributesInput>,
) -> Reply<GetObjectAttributesOutput> {
    let S3Request { input, headers, .. } = request;
    let (size, after) = (render::page_size(input.max_parts)?, input.part_number_marker.unwrap_or_default());
    let found =
        describe(account.bucket(&input.bucket).await?, &input.key, input.version_id.as_deref()).await?;
    found.check_conditions(&headers)?;
    let labels = &found.object.labels;
    let mut reply = GetObjectAttributesOutput {
        last_modified: render::time(found.object.time),
        version_id: render::id(found.id),
        ..Default::default()
    };
    // SDKs put all the names in one header, which s3s does not split.
    for attribute in input.object_attributes.iter().flat_map(|names| names.as_str().split(',')) {
        match attribute.trim() {
            ObjectAttributes::ETAG => reply.e_tag = render::etag(found.etag()),
            ObjectAttributes::OBJECT_SIZE => reply.object_size = Some(found.content.size as i64),
            ObjectAttributes::STORAGE_CLASS => reply.storage_class = render::standard(),
            ObjectAttributes::CHECKSUM => reply.checksum = checksum(labels),
            ObjectAttributes::OBJECT_PARTS => reply.object_parts = parts(labels, after, size),
            other => fail!(InvalidArgument, "an object has no attribute {other:?}"),
        }
    }
    let mut response = S3Response::new(reply);
    response.extensions.insert(BareETag);
    Ok(response)
}

/// The object's checksum. In this reply, unlike in a header, S3 leaves the number of parts off a composite
/// checksum.
fn checksum(labels: &Labels) -> Option<dto::Checksum> {
    let mut checksum = labels.checksum()?;
    let reply = dto::Checksum { checksum_type: render::checksum_type(Some(&checksum)), ..Default::default() };
    checksum.value.truncate(checksum.value.find('-').unwrap_or(usize::MAX));
    Some(with_checksum!(reply, Some(checksum)))
}

/// As in S3, the parts themselves are listed only for an object that has a checksum.
fn parts(labels: &Labels, after: i32, page_size: usize) -> Option<GetObjectAttributesParts> {
    let counted =
        GetObjectAttributesParts { total_parts_count: Some(labels.part_count()?), ..Default::default() };
    let Some(sizes) = labels.part_sizes().filter(|_| labels.checksum().is_some()) else {
        return Some(counted);
    };
    let part = |(index, size): (usize, &u64)| {
        let part = ObjectPart {
            part_number: Some(index as i32 + 1),
            size: Some(*size as i64),
            ..Default::default()
        };
        with_checksum!(part, labels.part_checksum(index))
    };
    let skipped = usize::try_from(after).unwrap_or(0);
    let parts = Vec::from_iter(sizes.iter().enumerate().skip(skipped).take(page_size).map(part));
    Some(GetObjectAttributesParts {
        is_truncated: Some(skipped + parts.len() < sizes.len()),
        max_parts: Some(page_size as i32),
        part_number_marker: Some(after),
        next_part_number_marker: parts.last().and_then(|last| last.part_number).or(Some(after)),
        parts: Some(parts),
        ..counted
    })
}
