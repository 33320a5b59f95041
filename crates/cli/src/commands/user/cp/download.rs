//! Downloads one file or link from Keel to this machine.

use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use keel_client::WHOLE;
use serde_json::json;

use super::Copied;
use crate::commands::user::folder::{
    Attributes, DownloadedLinks, Expect, Kind, LocalEntry, LocalPath, link_target, on_disk,
};
use crate::commands::user::show::{Line, printable};
use crate::commands::user::user_ctx::{Stored, UserCtx};

/// Nothing appears at `path` until the whole file is verified and synced. If a large download is interrupted, the
/// next download resumes it.
pub async fn download(user_ctx: &UserCtx, file: &Stored, path: LocalPath, expect: Expect) -> Result<Copied> {
    let line = wrote(file, &path.to_path());
    let written = write(user_ctx, file, path.clone(), expect).await;
    let written = written.with_context(|| format!("{} to {path}", file.address))?;
    Ok(Copied { line, source: file.state(), destination: written.state(file.content) })
}

async fn write(user_ctx: &UserCtx, file: &Stored, path: LocalPath, expect: Expect) -> Result<LocalEntry> {
    let stored = file.attributes();
    let attributes = Attributes { modified: stored.modified.or(Some(file.time.into())), ..stored };
    if attributes.kind == Kind::Link {
        let target = link_target(user_ctx, file).await?;
        let links = DownloadedLinks::of(&user_ctx.profile);
        return on_disk(move || {
            links.note(&path, &target).context("cannot note the link")?;
            path.write_link(&target, attributes, expect)
        })
        .await;
    }
    // A file of one chunk has nothing to resume. Thousands may be in flight, so none holds a file open while it
    // waits.
    if file.content.depth == 0 {
        let bytes = user_ctx.user.fetch(&file.key, file.content, WHOLE).await?;
        return on_disk(move || write_whole(&path, &bytes, attributes, expect)).await;
    }
    let draft = path.open_draft(attributes)?;
    user_ctx.user.download_draft(&file.key, file.content, &draft).await?;
    on_disk(move || path.publish(draft, attributes, expect)).await
}

fn write_whole(path: &LocalPath, bytes: &[u8], attributes: Attributes, expect: Expect) -> Result<LocalEntry> {
    let draft = path.open_draft(attributes)?;
    let file = draft.file();
    match file.set_len(0).and_then(|()| file.write_all_at(bytes, 0)).and_then(|()| file.sync_data()) {
        Ok(()) => path.publish(draft, attributes, expect),
        Err(error) => {
            draft.discard();
            Err(error.into())
        }
    }
}

/// Writes to a device or a pipe that the user named.
pub async fn to_stream(user_ctx: &UserCtx, file: &Stored, path: &Path) -> Result<Line> {
    ensure!(file.attributes().kind == Kind::File, "{} is a link, and Keel follows no links", file.address);
    let stream = tokio::fs::File::options().write(true).truncate(true).open(path).await;
    let stream = stream.with_context(|| format!("cannot write {}", path.display()))?;
    let written = user_ctx.user.download(&file.key, file.content, WHOLE, stream).await;
    written.with_context(|| file.address.to_string())?;
    Ok(wrote(file, path))
}

fn wrote(file: &Stored, path: &Path) -> Line {
    let (path, number, size) = (path.display().to_string(), file.number, file.content.size);
    Line {
        text: format!(
            "wrote {} from version {number} of {}: {size} bytes, verified",
            printable(&path),
            file.address
        ),
        json: json!({ "url": file.address.url(), "version": number.0, "size": size, "local": path }),
    }
}

/// The result line for a local change that moved no bytes. `did` is its verb, such as "deleted".
pub fn local_line(did: &str, path: &LocalPath, kind: Kind) -> Line {
    let local = path.to_path().display().to_string();
    let json = json!({ "local": local, "outcome": did, "folder": kind == Kind::Folder });
    Line { text: format!("{did} {path}"), json }
}
