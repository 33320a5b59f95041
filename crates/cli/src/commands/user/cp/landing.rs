//! Where a download lands. A name that came from Keel never leads out of the folder that the user chose.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

pub enum Landing {
    /// The user typed this path.
    At(PathBuf),
    /// Someone else chose this name.
    Within { folder: PathBuf, name: String },
}

impl Landing {
    /// Whether the user named a device or a pipe, which is to be written to rather than replaced.
    pub fn is_stream(&self) -> bool {
        matches!(self, Self::At(path) if path.exists() && !path.is_file())
    }

    /// Makes the folders on the way, and gives the path. Only a link that the user named is followed.
    pub fn make_way(self) -> Result<PathBuf> {
        let (mut path, name) = match self {
            Self::At(path) if path.is_symlink() && path.is_file() => return Ok(path.canonicalize()?),
            Self::At(path) => return Ok(path),
            Self::Within { folder, name } => (folder, name),
        };
        ensure!(
            name.split('/').all(is_plain),
            "its name is not safe as a local path; copy it alone, and give it one"
        );
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut parts = name.split('/');
        let last = parts.next_back().unwrap_or_default();
        for part in parts {
            path.push(part);
            match fs::create_dir(&path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    ensure!(
                        fs::symlink_metadata(&path)?.is_dir(),
                        "{} is a link or a file, not a folder",
                        path.display()
                    );
                }
                made => made.with_context(|| format!("cannot create {}", path.display()))?,
            }
        }
        Ok(path.join(last))
    }
}

/// A file named like a download in progress could take that download's place.
fn is_plain(part: &str) -> bool {
    let partial = part.starts_with(".keel-") && part.ends_with(".part");
    !(matches!(part, "" | "." | "..") || part.contains('\0') || partial)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder() {
        let outside = tempfile::tempdir().unwrap();
        let folder = outside.path().join("in");
        let land = |name: &str| Landing::Within { folder: folder.clone(), name: name.into() }.make_way();
        assert_eq!(land("a/b").unwrap(), folder.join("a/b"));
        std::os::unix::fs::symlink(outside.path(), folder.join("up")).unwrap();

        for hostile in ["../x", "a/../../x", "/etc/x", "up/x", "..", "", "a//x", "a\0", ".keel-00.part"] {
            assert!(land(hostile).is_err(), "{hostile}");
        }
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 1);
    }
}
