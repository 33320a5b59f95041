//! Writes a download so that its blocks of zeros take no room on the disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;
use tokio::task::JoinHandle;

const BLOCK_BYTES: usize = 4096;

/// Appends to a file on another thread, one write behind its caller.
pub(super) struct SparseWriter {
    file: Arc<File>,
    length: u64,
    under_way: Option<JoinHandle<io::Result<()>>>,
}

/// Appends `bytes` to a file that has `length` bytes.
pub(super) fn write_sparse(file: &File, bytes: &[u8], length: u64) -> io::Result<()> {
    let write = |from: usize, to: usize| file.write_all_at(&bytes[from..to], length + from as u64);
    let (mut unwritten, mut at) = (0, 0);
    while at < bytes.len() {
        let end = bytes.len().min(at + BLOCK_BYTES - (length as usize + at) % BLOCK_BYTES);
        if bytes[at..end] == [0; BLOCK_BYTES][..end - at] {
            write(unwritten, at)?;
            unwritten = end;
        }
        at = end;
    }
    if unwritten < at { write(unwritten, at) } else { file.set_len(length + at as u64) }
}

impl SparseWriter {
    pub fn new(file: File, length: u64) -> Self {
        Self { file: file.into(), length, under_way: None }
    }
}

impl AsyncWrite for SparseWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let (file, owned, length) = (self.file.clone(), bytes.to_vec(), self.length);
        self.under_way = Some(tokio::task::spawn_blocking(move || write_sparse(&file, &owned, length)));
        self.length += bytes.len() as u64;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(write) = &mut self.under_way else { return Poll::Ready(Ok(())) };
        let written = ready!(Pin::new(write).poll(context));
        self.under_way = None;
        Poll::Ready(written?)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn zeros_take_no_room_wherever_the_pieces_end() {
        for (marks, piece) in [(&[][..], 100_000), (&[0, 499_999], 4096), (&[4095, 4096, 250_000], 3001)] {
            let mut bytes = vec![0; 500_000];
            marks.iter().for_each(|at| bytes[*at] = 1);
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut writer = SparseWriter::new(file.reopen().unwrap(), 0);
            for piece in bytes.chunks(piece) {
                writer.write_all(piece).await.unwrap();
            }
            writer.flush().await.unwrap();
            assert!(std::fs::read(&file).unwrap() == bytes);
            assert!(file.as_file().metadata().unwrap().blocks() * 512 < 200_000);
        }
    }
}
