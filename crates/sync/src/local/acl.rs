//! A file's access control list. If it has one, the group's bits in its mode are that list's mask, and not the group's rights.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, lgetxattr};
use rustix::io::Errno;

const ACL: &str = "system.posix_acl_access";

/// Linux's limit for an extended attribute.
const ACL_BYTES: usize = 1 << 16;

/// The list is a header and then entries, each with a tag, rights and an id.
const HEADER_BYTES: usize = 4;
type Entry = [u8; 8];

/// The tags of a named user and a named group.
const NAMED: [u8; 2] = [0x02, 0x08];
/// The tags of the file's group, a named group and everyone else.
const SHARED: [u8; 3] = [0x04, 0x08, OTHERS];
const OTHERS: u8 = 0x20;
/// The tag of the entry that limits all but those of the owner and everyone else.
const MASK: u8 = 0x10;

/// Gives a file the list of the one that it replaces, or none if that has none. Call it before copying the mode.
pub fn inherit_acl(old: &Path, new: &File) -> io::Result<()> {
    let mut acl = Vec::with_capacity(ACL_BYTES);
    match lgetxattr(old, ACL, spare_capacity(&mut acl)) {
        Ok(_) => fsetxattr(new, ACL, &without_unmapped(&acl)?, XattrFlags::empty())?,
        Err(Errno::NODATA) => _ = fremovexattr(new, ACL),
        Err(Errno::NOTSUP | Errno::NOENT) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

/// Leaves out those whom this user namespace cannot name, unless one of them could then do more.
fn without_unmapped(acl: &[u8]) -> io::Result<Vec<u8>> {
    let (header, entries) = acl.split_at(HEADER_BYTES.min(acl.len()));
    let is_unmapped = |[tag, _, _, _, id @ ..]: &Entry| NAMED.contains(tag) && *id == [0xff; 4];
    let (unmapped, kept): (Vec<Entry>, Vec<Entry>) =
        entries.as_chunks().0.iter().copied().partition(is_unmapped);
    let mask = kept.iter().find(|[tag, ..]| *tag == MASK).map_or(u8::MAX, |[_, _, rights, ..]| *rights);
    let rights = |[tag, _, rights, ..]: &Entry| if *tag == OTHERS { *rights } else { rights & mask };
    let shared = kept.iter().filter(|[tag, ..]| SHARED.contains(tag)).fold(0, |all, it| all | rights(it));
    if unmapped.iter().any(|it| shared & !rights(it) != 0) {
        return Err(io::Error::other(
            "its ACL restricts someone whom this user namespace cannot name; remove the file first, or choose another name",
        ));
    }
    Ok([header, kept.as_flattened()].concat())
}
