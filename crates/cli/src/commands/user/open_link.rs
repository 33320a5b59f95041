//! `keel link open`: a profile for a link's holder, who then verifies everything herself.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keel::{Keel, ShareLink};
use keel_client::Profile;
use keel_proof::{Directory, DirectoryFile, Right, SiteId};
use serde_json::json;

use super::exit::{absent, usage};
use super::show::{self, Line, printable};
use super::user_ctx::{Options, site_named};
use crate::commands::files;

/// Make a profile that acts as a link, so that you need not trust a web site with its files.
#[derive(clap::Args)]
#[command(after_help = "Example:
  keel link open https://keel.example.org/link/demo/3f…/ ~/their-link
  KEEL_HOME=~/their-link keel cp -r keel://demo/results/ results")]
pub struct Args {
    /// The link's address.
    link: String,
    /// A new folder for the profile. Your own stays as it is.
    folder: PathBuf,
    /// The cluster's founding.keel, if the link's site cannot be reached. The link shows whether it is the right one.
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

pub async fn run(args: &Args, options: &Options) -> Result<()> {
    let link: ShareLink = args.link.parse()?;
    if args.folder.symlink_metadata().is_ok() {
        return usage(format!("{} exists already; choose another name", args.folder.display()));
    }
    let (directory, near) = find_cluster(args, &link).await?;
    let site = options.site.as_deref().map_or(Ok(near), |name| site_named(&directory, name))?;
    Profile::join(&args.folder, &directory, &link.key(), site)?;
    let line = describe(&link, &args.folder, options).await;
    if line.is_err() {
        std::fs::remove_dir_all(&args.folder).with_context(|| args.folder.display().to_string())?;
    }
    show::print([line?], options.json)
}

/// Nothing here is trusted: the link names its cluster by a hash.
async fn find_cluster(args: &Args, link: &ShareLink) -> Result<(Directory, SiteId)> {
    let own = Profile::usual_place().and_then(Profile::open);
    let file: DirectoryFile = match (&args.cluster, own, ShareLink::site_in(args.link.trim())) {
        (Some(path), ..) => files::read(path)?,
        (None, Ok(own), _) => return Ok((own.directory().clone(), own.site())),
        (None, Err(_), Some(site)) => ask_site(&link.url(site)).await?,
        (None, Err(_), None) => return usage("the link names no site; name the cluster with --cluster"),
    };
    let directory = file.open().context("the cluster's file is damaged")?;
    let first = *directory.sites.keys().next().context("the cluster has no site")?;
    Ok((directory, first))
}

async fn ask_site(link: &str) -> Result<DirectoryFile> {
    let answer = keel_web::cluster_at(link).await;
    match answer.context("cannot ask the link's site; name the cluster with --cluster")? {
        Some(file) => Ok(file),
        None => absent(
            "its site says that this link has ended, or was withdrawn; ask whoever sent it for another",
        ),
    }
}

async fn describe(link: &ShareLink, folder: &Path, options: &Options) -> Result<Line> {
    let mut settings = keel::Options::default();
    settings.profile = Some(folder.into());
    settings.timeout = options.timeout;
    let keel = Keel::open_with(settings).await?;
    let keel::Visit { project, grant, .. } = keel.visit(link).await?;
    // The profile keeps to this project, whoever takes its name later.
    keel.project(link.project_name()).await?;
    let address = project.address(&grant.folder).to_string();
    let may = if grant.right == Right::Add { "add files to" } else { "read" };
    let until = grant.until.map(show::date).unwrap_or_default();
    let folder = folder.display().to_string();
    Ok(Line {
        text: format!("With KEEL_HOME={folder}, you may {may} {} until {until}.", printable(&address)),
        json: json!({ "profile": folder, "address": address, "right": super::share::word(grant.right), "until": until }),
    })
}
