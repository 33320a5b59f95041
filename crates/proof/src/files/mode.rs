//! The label that says whether a file is a symbolic link, and gives its permissions.

use crate::Metadata;

/// `st_mode`, with the bits for the kind. It is written in octal with a leading zero, which both rclone and s3fs-fuse
/// read. It is also read without the zero, and in decimal, as s3fs-fuse writes it. The bits for the kind tell which.
pub const MODE: &str = "x-amz-meta-mode";

pub const LINK_BITS: u32 = 0o120_000;
pub const KIND_BITS: u32 = 0o170_000;

/// The mode in these labels, if it can be read as one with these bits for its kind.
pub fn mode_of_kind(metadata: &Metadata, kind_bits: u32) -> Option<u32> {
    let text = str::from_utf8(metadata.get(MODE)?).ok()?;
    let octal = u32::from_str_radix(text, 8).ok();
    let decimal = text.parse::<u16>().ok().filter(|_| !text.starts_with('0'));
    [octal, decimal.map(u32::from)].into_iter().flatten().find(|mode| mode & KIND_BITS == kind_bits)
}
