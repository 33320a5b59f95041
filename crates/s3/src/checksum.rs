//! S3's checksums. Keel's own hash protects the bytes. These checksums are kept only because tools compare them.

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use s3s::crypto::{Checksum as _, Md5, Sha1, Sha256};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checksum {
    pub algorithm: Algorithm,
    /// The digest in base64. A checksum of parts' checksums ends in a dash and the number of parts.
    pub value: String,
}

/// Computes the MD5 of a stream of bytes, and optionally one checksum.
pub struct Hasher {
    md5: Md5,
    wanted: Option<(Algorithm, Digest)>,
}

enum Digest {
    Crc(Box<crc_fast::Digest>),
    Sha1(Sha1),
    Sha256(Sha256),
}

/// Puts a checksum in the field that one of S3's replies has for its algorithm.
macro_rules! with_checksum {
    ($reply:expr, $checksum:expr) => {{
        use $crate::checksum::{Algorithm, Checksum};
        let mut reply = $reply;
        if let Some(Checksum { algorithm, value }) = $checksum {
            *match algorithm {
                Algorithm::Crc32 => &mut reply.checksum_crc32,
                Algorithm::Crc32c => &mut reply.checksum_crc32c,
                Algorithm::Crc64Nvme => &mut reply.checksum_crc64nvme,
                Algorithm::Sha1 => &mut reply.checksum_sha1,
                Algorithm::Sha256 => &mut reply.checksum_sha256,
            } = Some(value);
        }
        reply
    }};
}
pub(crate) use with_checksum;

impl Algorithm {
    pub const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|algorithm| algorithm.name().eq_ignore_ascii_case(name))
    }

    pub fn name(self) -> &'static str {
        &self.header()["x-amz-checksum-".len()..]
    }

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }

    fn of_crc(self, crc: u64) -> Checksum {
        self.of_digest(&crc.to_be_bytes()[8 - self.digest_bytes()..])
    }

    /// The length of a digest, in bytes.
    pub fn digest_bytes(self) -> usize {
        match self {
            Self::Crc32 | Self::Crc32c => 4,
            Self::Crc64Nvme => 8,
            Self::Sha1 => 20,
            Self::Sha256 => 32,
        }
    }

    pub fn of_digest(self, digest: &[u8]) -> Checksum {
        Checksum { algorithm: self, value: BASE64_STANDARD.encode(digest) }
    }
}

impl Checksum {
    pub fn is_composite(&self) -> bool {
        self.value.contains('-')
    }

    pub fn kind(&self) -> &'static str {
        if self.is_composite() { "COMPOSITE" } else { "FULL_OBJECT" }
    }

    /// The checksum of the parts' checksums.
    pub fn composite(algorithm: Algorithm, parts: &[(Self, u64)]) -> Option<Self> {
        let mut digest = Digest::new(algorithm);
        for (part, _) in parts {
            digest.update(&part.digest(algorithm)?);
        }
        Some(Self { algorithm, value: format!("{}-{}", digest.finish(algorithm).value, parts.len()) })
    }

    /// The CRC of all the parts' bytes, from each one's CRC and size.
    pub fn combined(algorithm: Algorithm, parts: &[(Self, u64)]) -> Option<Self> {
        let mut whole = 0;
        for (part, size) in parts {
            let crc = part.digest(algorithm)?.into_iter().fold(0, |crc, byte| crc << 8 | u64::from(byte));
            whole = crc_fast::checksum_combine(algorithm.crc()?, whole, crc, *size);
        }
        Some(algorithm.of_crc(whole))
    }

    /// The digest's bytes. `None` unless the checksum is of this algorithm.
    pub fn digest(&self, algorithm: Algorithm) -> Option<Vec<u8>> {
        BASE64_STANDARD.decode(&self.value).ok().filter(|_| self.algorithm == algorithm)
    }
}

impl Hasher {
    pub fn new(wanted: Option<Algorithm>) -> Self {
        Self { md5: Md5::new(), wanted: wanted.map(|algorithm| (algorithm, Digest::new(algorithm))) }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        if let Some((_, digest)) = &mut self.wanted {
            digest.update(bytes);
        }
    }

    pub fn finish(self) -> ([u8; 16], Option<Checksum>) {
        (self.md5.finalize(), self.wanted.map(|(algorithm, digest)| digest.finish(algorithm)))
    }
}

impl Digest {
    fn new(algorithm: Algorithm) -> Self {
        match algorithm.crc() {
            Some(crc) => Self::Crc(Box::new(crc_fast::Digest::new(crc))),
            None if algorithm == Algorithm::Sha1 => Self::Sha1(Sha1::new()),
            None => Self::Sha256(Sha256::new()),
        }
    }

    fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Crc(digest) => digest.update(bytes),
            Self::Sha1(digest) => digest.update(bytes),
            Self::Sha256(digest) => digest.update(bytes),
        }
    }

    fn finish(self, algorithm: Algorithm) -> Checksum {
        match self {
            Self::Crc(digest) => algorithm.of_crc(digest.finalize()),
            Self::Sha1(digest) => algorithm.of_digest(&digest.finalize()),
            Self::Sha256(digest) => algorithm.of_digest(&digest.finalize()),
        }
    }
}
