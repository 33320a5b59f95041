//! What a file's mode allows. Every file belongs to the mount's owner, and no other user can reach the mount.

use fuser::{AccessFlags, Request};
use keel::Kind;
use rustix::io::Errno;

use crate::Result;
use crate::volume::Stat;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caller {
    Root,
    Owner,
}

impl Caller {
    pub fn of(request: &Request) -> Self {
        if request.uid() == Some(0) { Self::Root } else { Self::Owner }
    }

    pub fn require(self, wanted: AccessFlags, Stat { attributes, .. }: Stat) -> Result<()> {
        let mode = attributes.mode.unwrap_or_default();
        let allowed = match self {
            Self::Root if attributes.kind == Kind::Folder || mode & 0o111 != 0 => 0o7,
            Self::Root => 0o6,
            Self::Owner => mode >> 6,
        };
        if wanted.bits() as u32 & !allowed == 0 { Ok(()) } else { Err(Errno::ACCESS.into()) }
    }
}
