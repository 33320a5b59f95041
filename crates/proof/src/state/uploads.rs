//! Unfinished uploads and their parts: changing them, and the lookups that list them.

use super::Changes;
use super::reading::is_full;
use super::schema::{self, Part, part_key, section, upload_key};
use crate::map::{Fetch, MissingNode, Reader};
use crate::upload::{PartsPage, Upload, UploadId, UploadsPage};
use crate::{Key, KeyRange, Version};

impl Changes {
    pub fn upload(&self, key: &Key, id: UploadId) -> Result<Option<Upload>, MissingNode> {
        self.map.get(&section(key.project, Part::Uploads), &upload_key(&key.path, id))
    }

    pub fn set_upload(&mut self, key: &Key, upload: &Upload) -> Result<(), MissingNode> {
        self.map.insert(&section(key.project, Part::Uploads), &upload_key(&key.path, upload.id), upload)
    }

    pub fn part(&self, key: &Key, id: UploadId, number: u16) -> Result<Option<Version>, MissingNode> {
        self.map.get(&section(key.project, Part::UploadParts), &part_key(&key.path, id, number))
    }

    pub fn set_part(
        &mut self,
        key: &Key,
        id: UploadId,
        number: u16,
        part: &Version,
    ) -> Result<(), MissingNode> {
        self.map.insert(&section(key.project, Part::UploadParts), &part_key(&key.path, id, number), part)
    }

    /// Removes an upload and its parts. That takes no longer for many parts than for few.
    pub fn remove_upload(&mut self, key: &Key, id: UploadId) -> Result<(), MissingNode> {
        let [first, past] = [0, u16::MAX].map(|number| part_key(&key.path, id, number));
        self.map.remove_range(&section(key.project, Part::UploadParts), &first, &past)?;
        self.map.remove(&section(key.project, Part::Uploads), &upload_key(&key.path, id))
    }
}

pub(super) fn parts(
    map: &mut Reader<impl Fetch>,
    key: &Key,
    id: UploadId,
    from: u16,
    limit: u32,
) -> Result<Option<PartsPage>, MissingNode> {
    let prefix = upload_key(&key.path, id);
    let Some(upload) = map.get(&section(key.project, Part::Uploads), &prefix)? else { return Ok(None) };
    let mut page = PartsPage { upload, parts: Vec::new(), next: None };
    let mut cursor = map.section(&section(key.project, Part::UploadParts))?;
    let mut item = cursor.seek(map, &part_key(&key.path, id, from))?;
    while let Some(entry) = item.filter(|item| item.key().starts_with(&prefix)) {
        let part: Version = entry.decode()?;
        if is_full(map, page.parts.len(), limit) {
            page.next = Some(part.number.0 as u16);
            break;
        }
        page.parts.push(part);
        item = cursor.next(map)?;
    }
    Ok(Some(page))
}

pub(super) fn uploads(
    map: &mut Reader<impl Fetch>,
    range: &KeyRange,
    prefix: &Key,
    (from_path, from_id): &(String, UploadId),
) -> Result<UploadsPage, MissingNode> {
    let is_asked = |path: &String| path.starts_with(&prefix.path);
    let start = upload_key(from_path, *from_id).max(schema::history_prefix(&prefix.path));
    let mut uploads = Vec::new();
    let mut cursor = map.section(&section(prefix.project, Part::Uploads))?;
    let mut item = cursor.seek(map, &start)?;
    while let Some(entry) = item
        && let Some(path) = schema::path_in_history(entry.key()).filter(is_asked)
        && range.contains(&Key::new(prefix.project, &path))
    {
        let upload: Upload = entry.decode()?;
        if is_full(map, uploads.len(), u32::MAX) {
            return Ok(UploadsPage { uploads, next: Some((path, upload.id)) });
        }
        uploads.push((path, upload));
        item = cursor.next(map)?;
    }
    let next_ring = (range.end.project == prefix.project).then(|| range.end.path.clone());
    Ok(UploadsPage { uploads, next: next_ring.filter(is_asked).map(|path| (path, UploadId::default())) })
}
