//! `keel admin evidence`

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keel_admin::EvidenceFile;
use keel_admin::words::charge;
use keel_client::Profile;
use keel_proof::{Directory, DirectoryFile, Document, Evidence};
use serde_json::json;

use super::admin_ctx::AdminCtx;
use crate::commands::files;
use crate::commands::user::exit::note;
use crate::commands::user::show::Line;

/// List, export or check proofs that a member signed two conflicting statements.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Show all the evidence that the members have kept.
    List,
    /// Write each proof to a file in this folder.
    Export { folder: PathBuf },
    /// Check an exported proof, with no network.
    Check {
        file: PathBuf,
        /// The cluster's founding.keel [default: your profile's].
        #[arg(long, value_name = "FILE")]
        cluster: Option<PathBuf>,
    },
}

pub async fn run(command: &Command, open: impl AsyncFnOnce() -> Result<AdminCtx>) -> Result<()> {
    let folder = match command {
        Command::Check { file, cluster } => return check(file, cluster.as_deref()),
        Command::Export { folder } => fs::create_dir_all(folder).map(|()| Some(folder))?,
        Command::List => None,
    };
    let admin_ctx = open().await?;
    let (directory, survey, mut lines) =
        (admin_ctx.directory(), admin_ctx.operator.survey().await, Vec::new());
    for evidence_file in survey.evidence_files() {
        let Evidence { ring, epoch, culprit, .. } = evidence_file.evidence;
        let file = folder.map(|folder| folder.join(format!("ring-{ring}-server-{culprit}.keel")));
        file.as_ref().map(|file| files::write(file, &evidence_file.to_text())).transpose()?;
        let place = file.as_ref().map(|file| format!(": {}", file.display())).unwrap_or_default();
        lines.push(Line {
            text: charge(directory, &evidence_file.evidence) + &place,
            json: json!({ "ring": ring.to_string(), "epoch": epoch.0, "culprit": directory.server_name(culprit), "file": file }),
        });
    }
    if lines.is_empty() {
        note!("None of the {} primaries that answered has any evidence.", survey.voting.len());
    }
    admin_ctx.user_ctx.show(lines)
}

/// What a check with no network goes by: this founding.keel, or else the profile's.
pub fn trusted_directory(cluster: Option<&Path>) -> Result<Directory> {
    Ok(match cluster {
        Some(cluster) => files::read::<DirectoryFile>(cluster)?.open()?,
        None => Profile::open(Profile::usual_place()?)?.directory().clone(),
    })
}

fn check(file: &Path, cluster: Option<&Path>) -> Result<()> {
    let directory = trusted_directory(cluster)?;
    let checked = files::read::<EvidenceFile>(file)?.check(&directory);
    let evidence = checked.with_context(|| format!("{} proves nothing", file.display()))?;
    say!("Proven, for cluster {}:\n{}", directory.cluster, charge(&directory, &evidence));
    Ok(())
}
