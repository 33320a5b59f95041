//! The zip format, written as it is sent.
//!
//! A checksum is known only after a file's bytes. Readers of a stream, such as Java's, take that only for a deflated entry.
//! So every file is a deflate stream, whose blocks are not compressed.

use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;

use axum::body::Bytes;
use futures_util::{Stream, TryStreamExt};
use parking_lot::Mutex;
use rawzip::extra_fields::ExtraFieldId;
use rawzip::path::EntryPath;
use rawzip::time::UtcDateTime;
use rawzip::{CompressionMethod, Header, ZipArchiveWriter};
use tokio::io::DuplexStream;

/// RFC 1951, section 3.2.4.
const BLOCK_BYTES: u64 = u16::MAX as u64;
const BLOCK_HEADER_BYTES: u64 = 5;

/// Bit 11 of an entry's flags, as a bit of their second byte.
const UTF8: u8 = 0x08;

/// If it is dropped before [`Self::finish`], no index is sent, so a part of a folder cannot pass for the whole.
pub struct Writer {
    zip: ZipArchiveWriter<Unsent>,
    unsent: Unsent,
    sink: DuplexStream,
}

/// A file or a folder in the archive.
pub struct Entry<'a> {
    pub name: &'a str,
    pub permissions: u32,
    /// Its time, since 1970.
    pub seconds: i64,
}

/// What the library has written. It cannot wait for the network.
#[derive(Clone, Default)]
struct Unsent(Arc<Mutex<Vec<u8>>>);

/// Cuts a file into deflate's blocks. A compressor's length would not be known beforehand, as the choice of zip64 must be.
struct Blocks<W> {
    sink: W,
    left_in_file: u64,
    left_in_block: u64,
}

impl Writer {
    pub fn new(sink: DuplexStream) -> Self {
        let unsent = Unsent::default();
        Self { zip: ZipArchiveWriter::new(unsent.clone()), unsent, sink }
    }

    pub async fn add_folder(&mut self, entry: Entry<'_>) -> io::Result<()> {
        let folder = self.zip.new_dir(entry.path()).unix_permissions(0o040_000 | entry.permissions);
        let folder = folder.last_modified(entry.time()).extra_field(
            ExtraFieldId::EXTENDED_TIMESTAMP,
            &entry.timestamp(),
            Header::LOCAL,
        );
        folder.and_then(|folder| folder.create()).map_err(io::Error::other)?;
        self.unsent.mark_entry_as_utf8();
        self.unsent.send(&mut self.sink).await
    }

    /// `pieces` must have `size` bytes in all.
    pub async fn add_file(
        &mut self,
        entry: Entry<'_>,
        size: u64,
        pieces: impl Stream<Item = keel::Result<Bytes>>,
    ) -> io::Result<()> {
        let file = self.zip.new_file(entry.path()).unix_permissions(0o100_000 | entry.permissions);
        let mut file = file
            .compression_method(CompressionMethod::DEFLATE)
            .last_modified(entry.time())
            .extra_field(ExtraFieldId::EXTENDED_TIMESTAMP, &entry.timestamp(), Header::LOCAL);
        if size + size.div_ceil(BLOCK_BYTES) * BLOCK_HEADER_BYTES >= u32::MAX.into() {
            // It tells a reader of the stream that the sizes after the file have eight bytes each.
            file = file.and_then(|file| file.extra_field(ExtraFieldId::ZIP64, &[0; 16], Header::LOCAL));
        }
        let (stored, checksum) = file.and_then(|file| file.start()).map_err(io::Error::other)?;
        self.unsent.mark_entry_as_utf8();
        let mut content = checksum.wrap(Blocks::begin(stored, size)?);
        let mut pieces = pin!(pieces);
        while let Some(piece) = pieces.try_next().await.map_err(io::Error::other)? {
            for part in piece.chunks(BLOCK_BYTES as usize) {
                content.write_all(part)?;
                self.unsent.send(&mut self.sink).await?;
            }
        }
        let (blocks, descriptor) = content.finish().map_err(io::Error::other)?;
        blocks.sink.finish(descriptor).map_err(io::Error::other)?;
        self.unsent.send(&mut self.sink).await
    }

    pub async fn finish(mut self) -> io::Result<()> {
        self.zip.finish().map_err(io::Error::other)?;
        self.unsent.mark_index_as_utf8();
        self.unsent.send(&mut self.sink).await
    }
}

impl<'a> Entry<'a> {
    /// ⚠ Given text, the library would cut it at a colon and split it at a backslash. Given bytes, it does not mark them as
    /// UTF-8, so [`Unsent`] does.
    fn path(&self) -> EntryPath<'a> {
        EntryPath::verbatim(self.name.as_bytes())
    }

    fn time(&self) -> UtcDateTime {
        UtcDateTime::from_unix(self.seconds_that_fit().into())
    }

    /// Tools take the format's own field for local time, and prefer this one. The library puts it only in the index.
    fn timestamp(&self) -> [u8; 5] {
        let [a, b, c, d] = self.seconds_that_fit().to_le_bytes();
        [1, a, b, c, d]
    }

    fn seconds_that_fit(&self) -> u32 {
        self.seconds.clamp(0, u32::MAX.into()) as u32
    }
}

impl<W: Write> Blocks<W> {
    fn begin(sink: W, size: u64) -> io::Result<Self> {
        let mut blocks = Self { sink, left_in_file: size, left_in_block: 0 };
        blocks.begin_block()?;
        Ok(blocks)
    }

    fn begin_block(&mut self) -> io::Result<()> {
        self.left_in_block = self.left_in_file.min(BLOCK_BYTES);
        let is_last = self.left_in_block == self.left_in_file;
        let [low, high] = (self.left_in_block as u16).to_le_bytes();
        self.sink.write_all(&[is_last.into(), low, high, !low, !high])
    }
}

impl<W: Write> Write for Blocks<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = bytes.len().min(self.left_in_block as usize);
        self.sink.write_all(&bytes[..count])?;
        self.left_in_block -= count as u64;
        self.left_in_file -= count as u64;
        if self.left_in_block == 0 && self.left_in_file > 0 {
            self.begin_block()?;
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

impl Unsent {
    /// It must begin with an entry's header (APPNOTE 4.3.7).
    fn mark_entry_as_utf8(&self) {
        self.0.lock()[7] |= UTF8;
    }

    /// It must begin with the index (APPNOTE 4.3.12).
    fn mark_index_as_utf8(&self) {
        let mut bytes = self.0.lock();
        let mut rest = &mut bytes[..];
        while rest.starts_with(b"PK\x01\x02") {
            rest[9] |= UTF8;
            let lengths = [28, 30, 32].map(|at| usize::from(u16::from_le_bytes([rest[at], rest[at + 1]])));
            rest = &mut rest[46 + lengths.iter().sum::<usize>()..];
        }
    }

    async fn send(&self, sink: &mut DuplexStream) -> io::Result<()> {
        let bytes = std::mem::take(&mut *self.0.lock());
        tokio::io::AsyncWriteExt::write_all(sink, &bytes).await
    }
}

impl Write for Unsent {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
