//! Where a version's chunks end, so that its certificate can be compared with a file offline.

use std::io::{self, Read};

use keel_proof::content::{CHUNK_BYTES, Content, Piece};
use keel_proof::{ChunkRun, Hash, Invalid, Key, ProjectId, VersionNumber};
use tokio::sync::mpsc;

use crate::private::encoder::Encoder;
use crate::{Error, Pick, Recency, User, WHOLE};

/// A few indexes can describe any number of chunks.
const MOST_CHUNKS: u32 = 1 << 24;

impl User {
    /// None for a file of one chunk, or for a plain one that is cut as any upload cuts it.
    pub(in crate::handle) async fn chunk_runs(
        &self,
        key: &Key,
        number: VersionNumber,
    ) -> Result<Vec<ChunkRun>, Error> {
        let version = self.stat(key, Pick::Version(number), Recency::NEVER_BACKWARD).await?.value;
        let Some(content) = version.and_then(|it| it.content).filter(|it| it.depth > 0) else {
            return Ok(Vec::new());
        };
        let ((found, mut pieces), is_private) = (mpsc::channel(1024), key.project.is_private());
        let gather = async {
            let (mut runs, mut chunks) = (Vec::<ChunkRun>::new(), 0..MOST_CHUNKS);
            while let Some(Piece { hash, size, .. }) = pieces.recv().await {
                chunks.next().ok_or(Error::Invalid(Invalid::Content))?;
                let (size, tag) = (size as u32, if is_private { tag_of(hash) } else { 0 });
                match runs.last_mut().filter(|last| (last.size, last.tag) == (size, tag)) {
                    Some(last) => last.count += 1,
                    None => runs.push(ChunkRun { size, count: 1, tag }),
                }
            }
            Ok(runs)
        };
        let ((), runs) = tokio::try_join!(self.walk(key, content, WHOLE, found), gather)?;
        let is_usual = matches!(runs[..], [first] | [first, ChunkRun { count: 1, .. }] if u64::from(first.size) == CHUNK_BYTES);
        Ok(if is_usual && !is_private { Vec::new() } else { runs })
    }

    /// As [`Self::is_content_of`], for bytes that are cut into these chunks.
    pub fn is_content_in_runs(
        &self,
        project: ProjectId,
        roots: (Content, Content),
        runs: &[ChunkRun],
        mut source: impl Read,
    ) -> io::Result<bool> {
        let (encoders, mut chunks) = (self.past_encoders(project), Vec::new());
        for run in runs.iter().flat_map(|run| std::iter::repeat_n(run, run.count as usize)) {
            let mut bytes = Vec::new();
            source
                .by_ref()
                .take(u64::from(run.size).min(Encoder::chunk_bytes(project)))
                .read_to_end(&mut bytes)?;
            let bytes = bytes::Bytes::from(bytes);
            let mut candidates = encoders.iter().map(|encoder| encoder.chunk(bytes.clone()).0.readers);
            match candidates.find(|chunk| chunk.size > 0 && tag_of(chunk.root) == run.tag) {
                Some(chunk) => chunks.push(chunk),
                None => return Ok(false),
            }
        }
        let mut trees = encoders.iter().map(|encoder| encoder.roots_over(&chunks));
        Ok(!chunks.is_empty()
            && source.read(&mut [0])? == 0
            && trees.any(|tree| (tree.readers, tree.stored) == roots))
    }
}

fn tag_of(Hash([a, b, c, d, ..]): Hash) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}
