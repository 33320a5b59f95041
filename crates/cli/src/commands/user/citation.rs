//! `keel certificate`, for a folder of a snapshot.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keel_proof::citation::{Citation, CitedFile, ProvenCitation, id_of};
use keel_proof::{Directory, Document, Hash};
use keel_sync::LocalPath;
use serde_json::json;

use super::address::Address;
use super::certificate::{describe_project, with_project};
use super::exit::{mismatch, usage};
use super::show::{self, Line};
use super::user_ctx::UserCtx;
use crate::commands::files;

pub async fn export(user_ctx: &UserCtx, folder: &Address, file: &Path) -> Result<()> {
    let citation = user_ctx.project_of(folder).await?.citation(&folder.path).await;
    let citation = citation.with_context(|| folder.to_string())?;
    files::write_public(file, &citation.to_text())?;
    user_ctx.show([Line {
        text: format!("wrote {}, which cites {folder}\nid {}", file.display(), citation.id),
        json: json!({ "url": folder.url(), "id": citation.id.to_string(), "local": file.display().to_string() }),
    }])
}

/// Fails unless the folder has exactly the cited files. The citation's own `file` may lie among them, if it holds nothing else.
pub fn check_folder(citation: &Citation, proven: &ProvenCitation, top: &Path, file: &Path) -> Result<()> {
    let shown = LocalPath::top(top);
    if !top.is_dir() {
        return usage(format!("the certificate is of a folder, and {shown} is none"));
    }
    let files = files_in(top, own_name(top, file)?.as_deref())?;
    let (found, cited) = (files.len() as u64, proven.cited.files);
    if id_of(files) == citation.id {
        return Ok(());
    }
    let why = match found == cited {
        true => "some file has another name or other bytes".into(),
        false => format!("it has {found} files, hidden ones included, and {cited} are cited"),
    };
    let address = address_of(citation, proven);
    mismatch(format!(
        "the certificate is sound, but it is not of {shown}: {why}. With access to the project, `keel diff {address} {shown}` shows which"
    ))
}

/// Where the citation lies below `top`. The user has typed that name, so a link there is not followed.
fn own_name(top: &Path, file: &Path) -> Result<Option<PathBuf>> {
    if !file.symlink_metadata()?.is_file() || !files::is_only_a_document(&fs::read(file)?) {
        return Ok(None);
    }
    Ok(file.canonicalize()?.strip_prefix(top.canonicalize()?).ok().map(|name| top.join(name)))
}

/// Every file and link below `top`. Nothing is left out but `own`, since anything else may change what a program reads.
fn files_in(top: &Path, own: Option<&Path>) -> Result<Vec<CitedFile>> {
    let (mut folders, mut files) = (vec![top.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in
            fs::read_dir(&folder).with_context(|| format!("cannot list {}", LocalPath::top(&folder)))?
        {
            let path = entry?.path();
            let unreadable = || format!("cannot read {}", LocalPath::top(&path));
            let found = path.symlink_metadata().with_context(unreadable)?;
            if found.is_dir() {
                folders.push(path);
            } else if Some(&*path) != own {
                let is_link = found.is_symlink();
                let Some(name) = path.strip_prefix(top)?.to_str().filter(|_| is_link || found.is_file())
                else {
                    return mismatch(format!("no snapshot can have {}", LocalPath::top(&path)));
                };
                files.push(CitedFile {
                    name: name.into(),
                    is_link,
                    hash: hash_of(&path, is_link).with_context(unreadable)?,
                });
            }
        }
    }
    Ok(files)
}

fn hash_of(path: &Path, is_link: bool) -> std::io::Result<Hash> {
    if is_link {
        return Ok(Hash::of_bytes(path.read_link()?.as_os_str().as_bytes()));
    }
    Ok(Hash(blake3::Hasher::new().update_reader(fs::File::open(path)?)?.finalize().into()))
}

fn address_of(citation: &Citation, proven: &ProvenCitation) -> Address {
    Address {
        project: format!("{}@{}", proven.name.of(&proven.project), citation.snapshot),
        path: citation.folder.clone(),
    }
}

pub fn describe(
    citation: &Citation,
    proven @ ProvenCitation { project, name, cited, committee, certificate }: &ProvenCitation,
) -> Result<Line> {
    let (directory, address) = (Directory::new(citation.founding.clone())?, address_of(citation, proven));
    let (signers, cluster) =
        (show::signing_sites(&directory, committee, certificate), directory.cluster.to_string());
    let rows = [
        ("cites", format!("{address}, {} file{}", cited.files, if cited.files == 1 { "" } else { "s" })),
        ("id", citation.id.to_string()),
        ("taken", show::date(cited.taken)),
        ("recorded", format!("{} by the owner {}", show::date(cited.time), cited.author)),
        ("project", describe_project(project, name)),
        ("signed by", format!("{}, at {}", signers.join(", "), show::date(certificate.header.time))),
        ("cluster", cluster.clone()),
    ];
    let json = json!({
        "url": address.url(), "id": citation.id.to_string(), "files": cited.files, "taken": show::date(cited.taken),
        "time": show::date(cited.time), "author": cited.author.to_string(), "signers": signers, "cluster": cluster,
    });
    Ok(Line { text: show::table(&rows), json: with_project(json, project, name) })
}
