//! Moves one file.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use keel_client::{Staged, WHOLE};
use keel_proof::content::CHUNK_BYTES;
use keel_proof::{Condition, Key, Metadata, Time};
use serde_json::json;

use super::landing::Landing;
use crate::commands::user::address::Address;
use crate::commands::user::desk::{Desk, MODIFIED, Stored};
use crate::commands::user::pipes;
use crate::commands::user::show::{self, Line, printable};

pub struct Copy {
    pub source: Source,
    pub target: Target,
}

pub enum Source {
    /// A pipe or a device has no size.
    Local {
        path: PathBuf,
        size: Option<u64>,
        modified: Time,
    },
    Standard,
    Keel(Stored),
}

pub enum Target {
    Keel(Address),
    Local(Landing),
}

impl Source {
    pub fn size(&self) -> u64 {
        match self {
            Self::Local { size, .. } => size.unwrap_or(u64::MAX),
            Self::Standard => u64::MAX,
            Self::Keel(file) => file.content.size,
        }
    }

    /// A small file is quicker to read again than its time is worth keeping.
    fn metadata(&self) -> Metadata {
        match self {
            Self::Local { size: Some(size), modified, .. } if *size > CHUNK_BYTES => {
                Metadata::from([(MODIFIED.into(), modified.0.to_string().into_bytes().into())])
            }
            Self::Keel(file) => file.metadata.clone(),
            _ => Metadata::new(),
        }
    }

    /// Reads the source to its end. Nothing is saved yet.
    async fn stage(&self, desk: &Desk, key: &Key) -> Result<Staged> {
        Ok(match self {
            Self::Local { path, .. } => desk.user.stage_file(key, path).await?,
            Self::Standard => desk.user.stage(key, pipes::input()).await?,
            Self::Keel(file) => desk.user.stage_copy(&file.key, file.content, key).await?,
        })
    }
}

impl Copy {
    pub async fn run(self, desk: &Desk, condition: Condition) -> Result<Line> {
        match (self.source, self.target) {
            (source, Target::Keel(to)) => {
                save(desk, &source, &to, condition).await.with_context(|| to.to_string())
            }
            (Source::Keel(file), Target::Local(landing)) => {
                download(desk, &file, landing).await.with_context(|| file.address.to_string())
            }
            _ => unreachable!("one side is in Keel"),
        }
    }
}

pub async fn save(desk: &Desk, source: &Source, to: &Address, condition: Condition) -> Result<Line> {
    let key = desk.key(to).await?;
    let staged = source.stage(desk, &key).await?;
    let outcome =
        desk.user.submit(&desk.user.prepare_staged(&key, staged, condition, source.metadata())?).await?;
    Ok(show::update(&desk.user.client().directory(), "saved", to, &outcome)?)
}

async fn download(desk: &Desk, file: &Stored, landing: Landing) -> Result<Line> {
    let is_stream = landing.is_stream();
    let path = landing.make_way()?;
    if is_stream {
        let device = tokio::fs::File::options().write(true).open(&path).await;
        let device = device.with_context(|| format!("cannot write {}", path.display()))?;
        desk.user.download(&file.key, file.content, WHOLE, device).await?;
    } else {
        desk.user.download_file(&file.key, file.content, &path).await?;
        if file.content.size > CHUNK_BYTES {
            // It only spares the next sync a read, so a file system that cannot do it is no error.
            let time = UNIX_EPOCH + file.modified().since(Time(0));
            _ = std::fs::File::open(&path).and_then(|local| local.set_modified(time));
        }
    }
    let (path, number, size) = (path.display().to_string(), file.number, file.content.size);
    Ok(Line {
        text: format!(
            "wrote {} from version {number} of {}: {size} bytes, verified",
            printable(&path),
            file.address
        ),
        json: json!({ "url": file.address.url(), "version": number.0, "size": size, "local": path }),
    })
}
