//! Encrypting ("sealing") what a save carries, and decrypting ("opening") what a read returns. In a project that is
//! not private, these functions change nothing.

use std::io::{self, Read, Seek};
use std::ops::Range;

use bytes::Bytes;
use keel_proof::call::{Action, Call};
use keel_proof::content::{CHUNK_BYTES, Content, Piece};
use keel_proof::upload::Upload;
use keel_proof::{Blob, Hash, Key, Metadata, ProjectId, Version};

use crate::private::cipher::{Kind, generation_of, stored_range, stored_size};
use crate::private::encoder::{Builder, Encoder, Roots, is_unreadable};
use crate::private::envelope;
use crate::{Error, PrivacyError, User};

impl User {
    /// The metadata to send with this content. `roots` is `None` at the start of a multipart upload.
    pub(in crate::handle) async fn seal(
        &self,
        file @ Key { project, path }: &Key,
        roots: Option<Roots>,
        metadata: Metadata,
    ) -> Result<Metadata, Error> {
        if !project.is_private() {
            return Ok(metadata);
        }
        let key = self.current_key(*project).await?;
        let sealed =
            envelope::seal(&key, path, keel_net::entropy(), roots, metadata).map_err(Error::Invalid)?;
        self.await_copy(file).await?;
        Ok(sealed)
    }

    /// Seals a call. `roots` are those of the staged content that the call names, if any.
    pub(in crate::handle) async fn seal_call(
        &self,
        key: &Key,
        mut call: Call,
        roots: Option<Roots>,
    ) -> Result<Call, Error> {
        if !key.project.is_private() {
            return Ok(call);
        }
        // A token is derived from an ETag, so it must be hidden. The secret is the user's own key, so that a retry
        // still matches after the project's key has changed.
        let hide = |token: Hash| Hash::of("keel/private-token/1", &(self.session.secret().seed(), token));
        (call.token, call.alias) = (call.token.map(hide), call.alias.map(hide));
        match &mut call.action {
            Action::Save { content, metadata, .. }
            | Action::SavePart { content, metadata, .. }
            | Action::CompleteFromPart { content, metadata, .. } => {
                let roots = roots.filter(|roots| roots.readers == *content).ok_or(PrivacyError::Bypassed)?;
                *metadata = self.seal(key, Some(roots), std::mem::take(metadata)).await?;
                *content = roots.stored;
            }
            Action::BeginUpload { metadata } => {
                *metadata = self.seal(key, None, std::mem::take(metadata)).await?
            }
            _ => {}
        }
        Ok(call)
    }

    /// Opens each of these versions of one file, and fails if one does not open.
    pub(in crate::handle) async fn open_all(
        &self,
        key: &Key,
        versions: Vec<&mut Version>,
    ) -> Result<(), Error> {
        Ok(self
            .open_each(key.project, versions.into_iter().map(|version| (&*key.path, version)).collect())
            .await??)
    }

    /// Opens versions for a listing, which one bad version must not spoil. A version that does not open is marked,
    /// so that reading its content fails. The inner error is that of the first such version.
    pub(in crate::handle) async fn open_each(
        &self,
        project: ProjectId,
        versions: Vec<(&str, &mut Version)>,
    ) -> Result<Result<(), PrivacyError>, Error> {
        let saves = versions
            .iter()
            .map(|(_, version)| version)
            .filter(|version| project.is_private() && version.content.is_some());
        let Some(generation) = saves.map(|version| envelope::generation(&version.metadata)).max() else {
            return Ok(Ok(()));
        };
        let keys = self.keys_up_to(project, generation).await?;
        let open =
            |(path, version)| envelope::open_version(keys.as_deref().map_err(Clone::clone), path, version);
        Ok(versions.into_iter().map(open).fold(Ok(()), Result::and))
    }

    /// Opens an unfinished upload's metadata. If that fails, the upload is left with none, and the inner error
    /// says why.
    pub(in crate::handle) async fn open_upload(
        &self,
        project: ProjectId,
        upload: &mut Upload,
    ) -> Result<Result<(), PrivacyError>, Error> {
        if !project.is_private() {
            return Ok(Ok(()));
        }
        let sealed = std::mem::take(&mut upload.metadata);
        let keys = self.keys_up_to(project, envelope::generation(&sealed)).await?;
        Ok(keys
            .and_then(|keys| envelope::open(&keys, None, &sealed))
            .map(|(_, metadata)| upload.metadata = metadata))
    }

    /// Opens a version that did not come from a read, such as an exported certificate's. Nothing is sent.
    pub fn open_version(&self, Key { project, path }: &Key, mut version: Version) -> Result<Version, Error> {
        if project.is_private() {
            envelope::open_version(
                self.known_keys(*project).as_deref().map_err(Clone::clone),
                path,
                &mut version,
            )?;
        }
        Ok(version)
    }

    /// The tag with which a private version, as the servers have it at `from`, belongs at `to`.
    pub(in crate::handle) async fn retag(
        &self,
        from: &Key,
        stored: &Version,
        to: &str,
    ) -> Result<Hash, Error> {
        let keys = self.keys_up_to(from.project, envelope::generation(&stored.metadata)).await??;
        Ok(envelope::retag(&keys, &stored.metadata, &from.path, to)?)
    }

    /// A secret for citing this folder of a snapshot, which every member of a private project can derive. It rests on the
    /// first key, since later ones come and go. So a former member can derive it too.
    pub(in crate::handle) async fn salt_for(
        &self,
        project: ProjectId,
        cited: &impl borsh::BorshSerialize,
    ) -> Result<Option<Hash>, Error> {
        if !project.is_private() {
            return Ok(None);
        }
        let keys = self.keys_up_to(project, 0).await??;
        Ok(Some(Hash(keys.newest_first().last().ok_or(PrivacyError::NoKey)?.derive("citation", cited))))
    }

    /// Refuses the content of a listed version that did not open.
    pub(in crate::handle) fn require_readable(
        &self,
        project: ProjectId,
        content: Content,
    ) -> Result<(), Error> {
        if project.is_private() && is_unreadable(content) {
            return Err(self.known_keys(project).err().unwrap_or(PrivacyError::Undecryptable).into());
        }
        Ok(())
    }

    /// Decrypts a range of a data chunk that has `size` bytes of plain text. `segments` are the range's stored
    /// bytes.
    pub(in crate::handle) async fn decrypt_data(
        &self,
        project: ProjectId,
        size: u64,
        range: Range<u64>,
        segments: Blob,
    ) -> Result<Bytes, Error> {
        let range = range.start..range.end.min(size);
        if !project.is_private() {
            return Ok(segments.0);
        } else if range.is_empty() {
            return Ok(Bytes::new());
        }
        let keys = self.keys_up_to(project, generation_of(&segments)).await??;
        Ok(keys.decrypt_data(size, range, &segments)?.into())
    }

    pub(in crate::handle) async fn decrypt_index(
        &self,
        project: ProjectId,
        chunk: &[u8],
    ) -> Result<Vec<u8>, Error> {
        Ok(self.keys_up_to(project, generation_of(chunk)).await??.decrypt(Kind::Index, chunk)?)
    }

    /// An encoder for each key that this project's content may have been saved under, newest first. Nothing is
    /// sent.
    pub(in crate::handle) fn past_encoders(&self, project: ProjectId) -> Vec<Encoder> {
        match Encoder::public(project) {
            Some(encoder) => vec![encoder],
            None => self
                .known_keys(project)
                .iter()
                .flat_map(|keys| keys.newest_first())
                .cloned()
                .map(Encoder::private)
                .collect(),
        }
    }

    /// Whether saving these bytes in this project would have given this content, and had the servers keep `stored`.
    /// It blocks, and sends nothing.
    ///
    /// `parts` are the sizes of the parts that it was joined from, if any. It returns false for content that was joined
    /// from other parts, or saved across a change of key, since that has other chunks. [`Self::matches_file`] handles
    /// those cases.
    pub fn is_content_of(
        &self,
        project: ProjectId,
        content: Content,
        stored: Content,
        parts: &[u64],
        mut source: impl Read + Seek,
    ) -> io::Result<bool> {
        let (encoders, is_it) =
            (self.past_encoders(project), |roots: Roots| roots.readers == content && roots.stored == stored);
        for encoder in &encoders {
            source.rewind()?;
            let chunks = encoder.data_chunks_of_parts(&mut source, parts)?;
            // A copy or a restore after a change of key has the old chunks under new indexes.
            if encoders.iter().any(|of_indexes| is_it(of_indexes.roots_over(&chunks))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The contents that saving these bytes may have given: one for each key that the project has had.
    pub fn contents_of(&self, project: ProjectId, mut source: impl Read + Seek) -> io::Result<Vec<Content>> {
        self.past_encoders(project)
            .iter()
            .map(|encoder| Ok(roots_under(encoder, &mut source)?.readers))
            .collect()
    }
}

fn roots_under(encoder: &Encoder, source: &mut (impl Read + Seek)) -> io::Result<Roots> {
    let (mut builder, mut bytes) = (Builder::new(encoder), Vec::new());
    source.rewind()?;
    while source.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)? > 0 {
        builder.push(encoder, &bytes, &mut Vec::new());
        bytes.clear();
    }
    Ok(builder.finish(encoder, &mut Vec::new()))
}

/// The stored bytes that hold this range of a file of one chunk.
pub(in crate::handle) fn stored_span(project: ProjectId, range: &Range<u64>) -> Range<u64> {
    if project.is_private() && !range.is_empty() { stored_range(range) } else { range.clone() }
}

/// The stored piece to fetch for this piece of the readers' tree.
pub(in crate::handle) fn stored_piece(project: ProjectId, piece: &Piece) -> Piece {
    let size = if project.is_private() { stored_size(piece.size) } else { piece.size };
    let range = stored_span(project, &piece.range);
    Piece { size, range: range.start..range.end.min(size), ..piece.clone() }
}
