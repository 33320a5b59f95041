//! `keel certificate`

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use keel::Scan;
use keel_proof::catalog::Project;
use keel_proof::citation::Citation;
use keel_proof::content::{Builder, CHUNK_BYTES, Content};
use keel_proof::{ClusterId, Directory, Document, Hash, Metadata, ProvenSave, SaveProof, Verifier};
use keel_proof::{Founding, ProvenName, Unreadable};
use serde_json::{Value, json};

use super::address::Address;
use super::citation;
use super::exit::{Mismatch, mismatch};
use super::show::{self, Line};
use super::user_ctx::{Options, UserCtx};
use crate::commands::files;

/// Export the proof that a version was saved, or the citation of a snapshot, or check one with no network.
#[derive(clap::Subcommand)]
pub enum Command {
    Export(Export),
    Check(Check),
}

/// Write the proof to a file. It shows nothing of any other file.
///
/// A snapshot, or a folder of one, gets a citation, with an id that depends only on its files' names and bytes. That reads
/// each file over 1 MiB, or each file of a private project. An owner must be the first to export it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel certificate export keel://demo/notes.txt notes.cert
  keel certificate export keel://demo@paper-1/results results.cert")]
pub struct Export {
    address: Address,
    file: PathBuf,
    /// This version, rather than the latest.
    #[arg(long, value_name = "N")]
    version: Option<u64>,
}

/// Check an exported proof. It needs no network, and with --cluster no profile.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel certificate check notes.cert --local notes.txt
  keel certificate check results.cert --local results")]
pub struct Check {
    file: PathBuf,
    /// Also check that this file has the version's bytes, or this folder exactly the cited files.
    #[arg(long, value_name = "PATH")]
    local: Option<PathBuf>,
    /// The id of the cluster that you trust [default: your profile's].
    #[arg(long, value_name = "ID")]
    cluster: Option<Hash>,
}

pub async fn export(user_ctx: &UserCtx, Export { address, file, version }: &Export) -> Result<()> {
    files::require_replaceable(file, &[SaveProof::KIND, Citation::KIND])?;
    if address.path.is_empty() || address.is_folder() && address.is_earlier() {
        return citation::export(user_ctx, address, file).await;
    }
    let version = match user_ctx.find(address, *version).await {
        Ok(found) => found.version.value,
        Err(_) if is_folder(user_ctx, address).await => {
            return citation::export(user_ctx, &address.join(""), file).await;
        }
        Err(error) => return Err(error),
    };
    let number = version.number;
    let save_proof = user_ctx.project_of(address).await?.proof_of(&address.path, &version).await?;
    files::write_public(file, &save_proof.to_text())?;
    let ProvenSave { project, name, .. } = Verifier::default().save_proof(&save_proof)?.into_inner();
    let proven = Address {
        project: if name.is_proven() { address.project.clone() } else { name.of(&project) },
        path: address.path.clone(),
    };
    user_ctx.show([Line {
        text: format!("wrote {}, which proves version {number} of {proven}", file.display()),
        json: json!({ "url": address.url(), "version": number.0, "local": file.display().to_string() }),
    }])
}

async fn is_folder(user_ctx: &UserCtx, address: &Address) -> bool {
    let Ok(project) = user_ctx.project_of(address).await else { return false };
    project.scan(&address.join("").path, Scan::Below).window(1, 1).await.is_ok_and(|it| !it.items.is_empty())
}

pub fn check(Check { file, local, cluster }: &Check, options: &Options) -> Result<()> {
    let trusted = match cluster {
        Some(id) => ClusterId(*id),
        None => options.profile().context("give the cluster's id with --cluster")?.directory().cluster,
    };
    let text =
        files::document_in(&fs::read(file).with_context(|| format!("cannot read {}", file.display()))?);
    let unsound = |why: &dyn std::fmt::Display| Mismatch(format!("{} proves nothing: {why}", file.display()));
    let unreadable = |why| match why {
        Unreadable::Format { .. } => anyhow!("cannot check {}: {why}", file.display()),
        _ => unsound(&why).into(),
    };
    let require_trusted = |founding: &Founding| {
        if founding.cluster() != trusted { Err(unsound(&"it is from another cluster")) } else { Ok(()) }
    };
    if text.starts_with(format!("keel {} ", Citation::KIND).as_bytes()) {
        let cited = Citation::from_text(&text).map_err(unreadable)?;
        require_trusted(&cited.founding)?;
        let proven = Verifier::default().citation(&cited).map_err(|why| unsound(&why))?;
        local.iter().try_for_each(|folder| citation::check_folder(&cited, &proven, folder, file))?;
        return show::print([citation::describe(&cited, &proven)?], options.json);
    }
    let save_proof = SaveProof::from_text(&text).map_err(unreadable)?;
    require_trusted(&save_proof.founding)?;
    let proven = Verifier::default().save_proof(&save_proof).map_err(|why| unsound(&why))?.into_inner();
    if let (Some(_), Some(fact)) = (local, fact_without_bytes(&save_proof.path, &proven)) {
        return mismatch(format!("the certificate is of no file's bytes. It proves {fact}"));
    }
    if let Some(path) = local
        && !is_of_file(&proven, &save_proof, path, options)?
    {
        return mismatch(format!(
            "the certificate is sound, but it is not shown to be of {}",
            path.display()
        ));
    }
    show::print([describe(&save_proof, &proven)?], options.json)
}

/// Whether the local file has the proven version's bytes. It needs no profile, unless the project is private.
fn is_of_file(
    ProvenSave { project, version, .. }: &ProvenSave,
    SaveProof { path: saved_at, chunks, .. }: &SaveProof,
    path: &Path,
    options: &Options,
) -> Result<bool> {
    let unreadable = || format!("cannot read {}", path.display());
    if !project.id.is_private() {
        if !chunks.is_empty() {
            let sizes =
                chunks.iter().flat_map(|run| std::iter::repeat_n(run.size.into(), run.count as usize));
            return Ok(Some(content_of(path, sizes).with_context(unreadable)?) == version.content);
        }
        let matches = |parts: &[u64]| {
            Ok(Some(content_of(path, parts.iter().copied().filter(|size| *size > 0))?) == version.content)
        };
        return matches_in_parts_or_whole(&version.metadata, matches).with_context(unreadable);
    }
    let open = || {
        let user = options.profile()?.connect()?;
        anyhow::Ok((user.open_version(&keel_proof::Key::new(project.id, saved_at), version.clone())?, user))
    };
    let (opened, user) =
        open().context("a private file can be compared only in a profile that has read it")?;
    let Some((content, stored)) = opened.content.zip(version.content) else { return Ok(false) };
    if !chunks.is_empty() {
        let matches = |file| user.is_content_in_runs(project.id, (content, stored), chunks, file);
        return File::open(path).and_then(matches).with_context(unreadable);
    }
    let matches = |parts: &[u64]| user.is_content_of(project.id, content, stored, parts, File::open(path)?);
    matches_in_parts_or_whole(&opened.metadata, matches).with_context(unreadable)
}

/// For a certificate that lists no chunks, as one of an earlier format. Tries the sizes of parts that the metadata gives, and then none. A copy of a joined file keeps its labels, and may
/// have been cut anew.
fn matches_in_parts_or_whole(
    metadata: &Metadata,
    matches: impl Fn(&[u64]) -> std::io::Result<bool>,
) -> std::io::Result<bool> {
    Ok(keel_s3::part_sizes(metadata).map_or(Ok(false), |parts| matches(&parts))? || matches(&[])?)
}

/// The content of all of a file, if it begins with parts of these sizes.
fn content_of(path: &Path, parts: impl Iterator<Item = u64>) -> std::io::Result<Content> {
    let (mut file, mut builder, mut bytes) =
        (File::open(path)?, Builder::default(), vec![0; CHUNK_BYTES as usize]);
    for size in parts.chain([u64::MAX]) {
        let (mut part, mut is_first) = (file.by_ref().take(size), true);
        while let length @ 1.. = part.read(&mut bytes)? {
            if std::mem::take(&mut is_first) {
                builder.cut(&mut Vec::new());
            }
            builder.push(&bytes[..length], &mut Vec::new());
        }
        if is_first {
            break;
        }
    }
    Ok(builder.finish(&mut Vec::new()))
}

/// What a certificate proves, if it is of a delete or of a folder's marker. Neither may read as an empty file.
fn fact_without_bytes(path: &str, ProvenSave { project, name, version, .. }: &ProvenSave) -> Option<String> {
    let address = Address { project: name.of(project), path: path.into() };
    if version.content.is_none() {
        return Some(format!("that {address} was deleted, by version {}", version.number));
    }
    let is_marker = address.is_folder() && (version.size() == 0 || project.id.is_private());
    is_marker.then(|| format!("only that the folder {address} was made, and nothing about the files in it"))
}

fn describe(
    save_proof: &SaveProof,
    proven @ ProvenSave { project, name, version, committee, certificate }: &ProvenSave,
) -> Result<Line> {
    let directory = Directory::new(save_proof.founding.clone())?;
    let address = Address { project: name.of(project), path: save_proof.path.clone() };
    let signers = show::signing_sites(&directory, committee, certificate);
    let remark = if project.id.is_private() { " when encrypted" } else { "" };
    let saved = format!("version {} of {address}, {} bytes{remark}", version.number, version.size());
    let rows = [
        ("proves", fact_without_bytes(&save_proof.path, proven).unwrap_or(saved)),
        (
            if version.content.is_some() { "saved" } else { "deleted" },
            format!("{} by {}", show::date(version.time), version.author),
        ),
        ("project", describe_project(project, name)),
        ("signed by", format!("{}, at {}", signers.join(", "), show::date(certificate.header.time))),
        ("cluster", directory.cluster.to_string()),
    ];
    let mut json = show::version(&address, version);
    (json["signers"], json["cluster"]) = (signers.into(), directory.cluster.to_string().into());
    Ok(Line { text: show::table(&rows), json: with_project(json, project, name) })
}

/// Which project a certificate or a citation is of, since several may have had its name.
pub fn describe_project(project: &Project, name: &ProvenName) -> String {
    let doubt = match (name.is_proven(), name.held.clone().into_inner()) {
        (true, _) => String::new(),
        (false, (since, until)) => {
            let (side, time) = if name.needed < since { ("from", since) } else { ("until", until) };
            format!(
                "; its name at that time is NOT proven: it is shown to be {:?} only {side} {}",
                project.name,
                show::date(time)
            )
        }
    };
    format!("{:x}, created by {}{doubt}", project.id.0, project.owner)
}

pub fn with_project(mut json: Value, project: &Project, name: &ProvenName) -> Value {
    json["project_id"] = format!("{:x}", project.id.0).into();
    (json["project_creator"], json["name_proven"]) =
        (project.owner.to_string().into(), name.is_proven().into());
    json
}
