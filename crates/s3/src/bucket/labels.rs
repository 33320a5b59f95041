//! Stores what S3 knows about an object in the metadata of a Keel version. Each entry of the metadata is a label.
//!
//! An object's own headers are kept under their names, and the gateway's own labels under `s3.`. Any writer of the
//! project may have put anything there, so a malformed label counts as absent, and no label affects another
//! version.

use base64::prelude::{BASE64_STANDARD, Engine};
use http::header::CONTENT_ENCODING;
use http::{HeaderMap, HeaderName, HeaderValue};
use keel_client::ETAG_LABEL;
use keel_proof::content::Content;
use keel_proof::mode::{KIND_BITS, LINK_BITS, MODE, mode_of_kind};
use keel_proof::{Hash, Metadata, PublicKey, VersionNumber};

use crate::checksum::{Algorithm, Checksum};
use crate::failure::{Result, fail};

const CHECKSUM: &str = "s3.checksum";
const PARTS: &str = "s3.parts";
/// The label with the parts' digests, concatenated. They use the algorithm of the object's checksum.
const PART_CHECKSUMS: &str = "s3.part-checksums";
/// The label of a part that was copied from the object that its upload will replace, with the number of that file's
/// latest version at the time.
const COPIED_OVER: &str = "s3.copied-over";
/// The label of a part whose bytes another user chose, with that user's key if it is known.
const ORIGIN: &str = "s3.origin";

/// The labels in which s3fs-fuse looks for a file's mode.
const MODES: [&str; 3] = [MODE, "x-amz-meta-permissions", "x-amz-meta-goog-reserved-posix-mode"];
/// The labels in which tools keep a file's time and its MD5.
const COMPARED: [&str; 3] = ["x-amz-meta-mtime", "x-amz-meta-md5chksum", "x-amz-meta-s3cmd-attrs"];

const USER_METADATA_PREFIX: &str = "x-amz-meta-";
pub const STANDARD_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// S3's limit on the names and values of a user's metadata.
const USER_METADATA_BYTES: usize = 2048;

/// How much of a version's 4096 bytes of metadata the object's headers may take. The rest is for the gateway's
/// labels.
const HEADERS_BYTES: usize = 3400;

/// What all labels may take together. A private project needs the rest of the 4096 bytes for their encryption.
const LABELS_BYTES: usize = 3800;

/// The parts' sizes are stored as runs of equal sizes. With more runs than this, parts cannot be read by number.
const MOST_SIZE_RUNS: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Labels(pub Metadata);

impl Labels {
    /// The labels of a stored version.
    ///
    /// s3fs-fuse reads a mode in decimal unless it begins with 0, and rclone always in octal. So an octal mode that
    /// `keel` saved without that 0 gets it here. What an S3 tool saved is returned as it was.
    ///
    /// ⚠ But a file is a symbolic link to a tool only if it is one to the ring, which lets no guest save any.
    pub fn of_version(mut metadata: Metadata) -> Self {
        if mode_of_kind(&metadata, LINK_BITS).is_none() {
            metadata.retain(|name, value| !could_mark_a_link(name, value));
        }
        let mut labels = Self(metadata);
        let is_bare = |mode: &&str| {
            let kind = u32::from_str_radix(mode, 8).map(|mode| mode >> 12);
            matches!(kind, Ok(0o10 | 0o12 | 0o4)) && !mode.starts_with('0')
        };
        if let Some(mode) = labels.text(MODE).filter(is_bare).filter(|_| !is_from_s3(&labels.0)) {
            labels.set(MODE, format!("0{mode}"));
        }
        labels
    }

    /// A file's labels, as a link to it shows them.
    ///
    /// ⚠ A tool deletes a file once it finds a copy. So the ETag is another, and no MD5, and the file's time is left out.
    pub fn through_a_link(mut self, content: Content) -> Self {
        let own = Hash::of("keel/s3/link/1", &self.etag(content));
        let parts = self.part_count().unwrap_or(1);
        self.set(ETAG_LABEL, format!("{}-{parts}", hex::encode(&own.0[..16])));
        self.drop_compared();
        self
    }

    pub fn drop_compared(&mut self) {
        self.0.retain(|name, _| !COMPARED.contains(&name.as_str()));
    }

    /// The headers of a request that describe the object it writes.
    pub fn of_request(headers: &HeaderMap) -> Result<Self> {
        let mut labels = Self::default();
        for (name, value) in headers.iter().filter(|(name, _)| describes(name.as_str())) {
            labels.set(name.as_str(), value.as_bytes());
        }
        // aws-chunked describes the request's body, and not the object.
        if let Some(codings) = labels.text(CONTENT_ENCODING.as_str()).map(str::to_owned) {
            let kept: Vec<_> = codings.split(',').filter(|coding| coding.trim() != "aws-chunked").collect();
            labels.0.remove(CONTENT_ENCODING.as_str());
            if !kept.is_empty() {
                labels.set(CONTENT_ENCODING.as_str(), kept.join(",").trim());
            }
        }
        let users = labels
            .0
            .iter()
            .filter_map(|(name, value)| Some(name.strip_prefix(USER_METADATA_PREFIX)?.len() + value.len()));
        if users.sum::<usize>() > USER_METADATA_BYTES || labels.bytes() > HEADERS_BYTES {
            fail!(MetadataTooLarge, "an object's metadata may have at most {USER_METADATA_BYTES} bytes");
        }
        Ok(labels)
    }

    /// A copy that has only the labels which describe the object, without the gateway's own.
    pub fn description(&self) -> Self {
        let kept = self.0.iter().filter(|(name, _)| !name.starts_with("s3."));
        Self(kept.map(|(name, value)| (name.clone(), value.clone())).collect())
    }

    pub fn headers(&self) -> impl Iterator<Item = (HeaderName, HeaderValue)> {
        self.0
            .iter()
            .filter(|(name, _)| describes(name))
            .filter_map(|(name, value)| Some((name.parse().ok()?, self.header_value(name, value)?)))
    }

    /// SDKs read a header as Latin-1, so a user's label that is not ASCII is sent by RFC 2047, as in S3. What an S3 tool
    /// saved is returned as it was, since rclone sends UTF-8 and decodes nothing.
    fn header_value(&self, name: &str, value: &[u8]) -> Option<HeaderValue> {
        let is_foreign = !value.is_ascii() && str::from_utf8(value).is_ok();
        if is_foreign && name.starts_with(USER_METADATA_PREFIX) && !is_from_s3(&self.0) {
            format!("=?UTF-8?B?{}?=", BASE64_STANDARD.encode(value)).try_into().ok()
        } else {
            HeaderValue::from_bytes(value).ok()
        }
    }

    /// The object's ETag. A file that was saved through the library may have no MD5. Its ETag is then made from
    /// Keel's hash, in the form of a multipart ETag, so that no tool takes it for an MD5.
    pub fn etag(&self, content: Content) -> String {
        self.saved_etag().unwrap_or_else(|| format!("{}-1", hex::encode(&content.root.0[..16])))
    }

    pub fn saved_etag(&self) -> Option<String> {
        let is_sound = |etag: &&str| etag.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
        self.text(ETAG_LABEL).filter(is_sound).map(str::to_owned)
    }

    pub fn checksum(&self) -> Option<Checksum> {
        let (algorithm, value) = self.text(CHECKSUM)?.split_once(':')?;
        Some(Checksum { algorithm: Algorithm::named(algorithm)?, value: value.to_owned() })
    }

    pub fn with_digests(mut self, etag: &str, checksum: Option<&Checksum>) -> Self {
        self.set(ETAG_LABEL, etag);
        if let Some(Checksum { algorithm, value }) = checksum {
            self.set(CHECKSUM, format!("{}:{value}", algorithm.name()));
        }
        self
    }

    pub fn copied_over(&self) -> Option<VersionNumber> {
        self.text(COPIED_OVER)?.parse().ok().map(VersionNumber)
    }

    pub fn with_copied_over(mut self, latest: VersionNumber) -> Self {
        self.set(COPIED_OVER, latest.0.to_string());
        self
    }

    /// The [origin](keel_client::origin_of) of a part's bytes, unless they are its author's own.
    pub fn other_origin(&self) -> Option<Option<PublicKey>> {
        self.text(ORIGIN).map(|key| key.parse().ok())
    }

    pub fn with_other_origin(mut self, origin: Option<PublicKey>) -> Self {
        self.set(ORIGIN, origin.map(|key| key.to_string()).unwrap_or_default());
        self
    }

    pub fn is_multipart(&self) -> bool {
        self.0.contains_key(PARTS)
    }

    /// `None` for an object that was not uploaded in parts.
    pub fn part_count(&self) -> Option<i32> {
        self.saved_etag().filter(|_| self.is_multipart())?.split_once('-')?.1.parse().ok()
    }

    /// The sizes of the parts that the object was uploaded in. `None` if it had no parts, or their sizes were too
    /// uneven to store.
    pub fn part_sizes(&self) -> Option<Vec<u64>> {
        let mut sizes = Vec::new();
        for run in self.text(PARTS)?.split(',').take(MOST_SIZE_RUNS) {
            let (count, size) = run.split_once('x')?;
            sizes.extend(std::iter::repeat_n(size.parse::<u64>().ok()?, count.parse::<u16>().ok()?.into()));
        }
        Some(sizes)
    }

    pub fn with_part_sizes(mut self, sizes: &[u64]) -> Self {
        let runs: Vec<_> = sizes.chunk_by(u64::eq).map(|run| format!("{}x{}", run.len(), run[0])).collect();
        self.set(PARTS, if runs.len() <= MOST_SIZE_RUNS { runs.join(",") } else { String::new() });
        self
    }

    /// One part's checksum. `None` unless the object has a checksum, and there was room to store those of its
    /// parts.
    pub fn part_checksum(&self, index: usize) -> Option<Checksum> {
        let algorithm = self.checksum()?.algorithm;
        Some(
            algorithm
                .of_digest(self.0.get(PART_CHECKSUMS)?.chunks_exact(algorithm.digest_bytes()).nth(index)?),
        )
    }

    /// Adds the parts' checksums if they fit. Call it last, since it uses whatever room the other labels leave.
    pub fn with_part_checksums(mut self, parts: impl Iterator<Item = Option<Checksum>>) -> Self {
        let Some(Checksum { algorithm, .. }) = self.checksum() else { return self };
        if let Some(digests) = parts.map(|part| part?.digest(algorithm)).collect::<Option<Vec<_>>>() {
            self.set(PART_CHECKSUMS, digests.concat());
        }
        if self.bytes() > LABELS_BYTES {
            self.0.remove(PART_CHECKSUMS);
        }
        self
    }

    /// The size of the labels, counted as a ring counts metadata.
    fn bytes(&self) -> usize {
        self.0.iter().map(|(name, value)| 8 + name.len() + value.len()).sum()
    }

    pub(super) fn text(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.0.get(name)?).ok()
    }

    pub(super) fn set(&mut self, name: &str, value: impl AsRef<[u8]>) {
        self.0.insert(name.to_owned(), value.as_ref().to_vec().into());
    }
}

/// Whether the gateway saved a version with this metadata. It gives each upload a checksum or its parts' sizes.
pub(super) fn is_from_s3(metadata: &Metadata) -> bool {
    metadata.contains_key(CHECKSUM) || metadata.contains_key(PARTS)
}

fn describes(header: &str) -> bool {
    header.starts_with(USER_METADATA_PREFIX) || STANDARD_HEADERS.contains(&header)
}

/// Whether a tool could read this label as a symbolic link's mode. Headers' names have no case, and `strtoll` takes the digits
/// that come first, in whichever base it is given.
fn could_mark_a_link(name: &str, value: &[u8]) -> bool {
    if !MODES.iter().any(|mode| name.eq_ignore_ascii_case(mode)) {
        return false;
    }
    let text = String::from_utf8_lossy(value).trim().to_ascii_lowercase();
    let digits = text.trim_start_matches(['+', '-']);
    let is_link = |digits: &str, base: u32| {
        let digits = digits.chars().map_while(|digit| digit.to_digit(base));
        let number = digits.fold(0_u32, |number, digit| number.wrapping_mul(base).wrapping_add(digit));
        let mode = if text.starts_with('-') { number.wrapping_neg() } else { number };
        mode & KIND_BITS == LINK_BITS
    };
    is_link(digits, 8) || is_link(digits, 10) || digits.strip_prefix("0x").is_some_and(|hex| is_link(hex, 16))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// OU1.
    #[test]
    fn no_label_makes_a_symbolic_link_of_what_the_ring_takes_for_a_file() {
        let is_served = |name: &str, text: &str| {
            let metadata = Metadata::from([(name.into(), text.as_bytes().to_vec().into())]);
            Labels::of_version(metadata).headers().next().is_some()
        };
        for text in ["107007", "0xA1FF", " 41471", "41471x", "-24065", "4295008767"] {
            assert!(MODES.iter().all(|name| !is_served(name, text)), "{text}");
        }
        for name in [MODES[1], MODES[2], "x-amz-meta-MODE"] {
            assert!(!is_served(name, "41471") && !is_served(name, "120777"), "{name}");
        }
        for text in ["0100644", "100755", "33188", "40755", "16877", "read-only", ""] {
            assert!(MODES.iter().all(|name| is_served(name, text)), "{text}");
        }
        assert!(
            is_served(MODE, "41471") && is_served(MODE, "0120777") && is_served("x-amz-meta-sample", "41471")
        );
    }

    #[test]
    fn a_mode_that_keel_saved_without_a_leading_zero_gets_one() {
        let served = |labels: &[(&str, &str)]| {
            let metadata =
                labels.iter().map(|(name, text)| ((*name).into(), text.as_bytes().to_vec().into()));
            Labels::of_version(metadata.collect()).text(MODE).unwrap().to_owned()
        };
        for mode in ["100644", "120777", "40755", "42775"] {
            assert_eq!(served(&[(MODE, mode), (ETAG_LABEL, "ab")]), format!("0{mode}"));
            assert_eq!(served(&[(MODE, mode), (CHECKSUM, "crc32:AAAAAA==")]), mode);
        }
        for mode in ["0100644", "33188", "644", "rwx"] {
            assert_eq!(served(&[(MODE, mode)]), mode);
        }
    }
}
