//! The MD5 of a file, which S3 tools compare with their own copy's. Keel's own hash is what protects the bytes.

use std::io;

use keel_proof::Blob;
use md5::Digest;

/// The label of a version's metadata that S3 shows as the ETag.
pub const ETAG_LABEL: &str = "s3.etag";

/// Write a file's bytes to it.
#[derive(Default)]
pub struct Md5(md5::Md5);

impl Md5 {
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// An entry for the version's metadata.
    pub fn into_label(self) -> (String, Blob) {
        (ETAG_LABEL.into(), hex::encode(self.0.finalize()).into_bytes().into())
    }
}

impl io::Write for Md5 {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
