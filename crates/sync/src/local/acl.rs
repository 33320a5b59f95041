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

/// Gives a file the list of the one that it replaces, or none if that has none. Call it before copying the mode.
pub fn inherit_acl(old: &Path, new: &File) -> io::Result<()> {
    let mut acl = Vec::with_capacity(ACL_BYTES);
    match lgetxattr(old, ACL, spare_capacity(&mut acl)) {
        Ok(_) => fsetxattr(new, ACL, &acl, XattrFlags::empty())?,
        Err(Errno::NODATA) => _ = fremovexattr(new, ACL),
        Err(Errno::NOTSUP | Errno::NOENT) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
