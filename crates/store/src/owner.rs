//! Whose a data folder is: which server's, and in which cluster.
//!
//! ⚠ Nothing in another cluster's folder verifies, so it would all be taken for damage, and overwritten. Another
//! server's folder holds that server's voting key. Like the format, each owner is the name of an empty file, so a
//! bad sector cannot change it.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use keel_proof::{ClusterId, PublicKey};

use crate::Error;
use crate::device::Device;

pub struct Owner {
    kind: &'static str,
    id: String,
    /// The part of the store that is written first, once the folder has this owner.
    first_written: &'static str,
}

impl Owner {
    pub fn server(identity: PublicKey) -> Self {
        Self { kind: "server", id: identity.to_string(), first_written: "log" }
    }

    pub fn cluster(cluster: ClusterId) -> Self {
        Self { kind: "cluster", id: cluster.to_string(), first_written: "index" }
    }

    /// Fails if the folder names another owner of this kind, or holds data and names none.
    pub fn check(&self, folder: &Path) -> Result<(), Error> {
        let Self { kind, id, first_written } = self;
        let owners = owners_of(folder, kind).map_err(|error| Error::at(folder, error))?;
        if let Some(theirs) = owners.iter().find(|owner| *owner != id) {
            let (folder, theirs, ours) = (folder.into(), theirs.to_string(), id.clone());
            return Err(match *kind {
                "server" => Error::OtherServer { folder, theirs, ours },
                _ => Error::OtherCluster { folder, theirs, ours },
            });
        }
        let has_data = names_in(&folder.join(first_written))
            .is_ok_and(|names| names.iter().any(|name| name != "lost+found"));
        if owners.is_empty() && has_data {
            return Err(Error::NoOwner { folder: folder.into(), kind, mark: self.file_name() });
        }
        Ok(())
    }

    pub fn mark(&self, folder: &Path) -> io::Result<()> {
        let path = folder.join(self.file_name());
        if !path.exists() {
            File::create(path)?;
        }
        Device::default().sync_folder(folder)
    }

    fn file_name(&self) -> String {
        format!("{}-{}", self.kind, self.id)
    }
}

/// The ids of the folder's owners of this kind.
pub fn owners_of(folder: &Path, kind: &str) -> io::Result<Vec<String>> {
    let names = names_in(folder)?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(kind)?.strip_prefix('-')).map(String::from).collect())
}

pub fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
