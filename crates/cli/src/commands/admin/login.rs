//! `keel login`

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use keel_admin::Invite;
use keel_client::{Error, Profile, Recency};
use keel_proof::{Document, Refusal, Roster, SiteId};

use super::files;
use crate::commands::user::Options;
use crate::commands::user::desk::site_named;
use crate::commands::user::exit::usage;
use crate::commands::user::show::printable;

/// Make your key, pin the cluster, and enrol. Your private key never leaves this machine.
#[derive(clap::Args)]
pub struct Args {
    /// The file that an administrator sent you. With a cluster's founding.keel instead, nobody is enrolled.
    #[arg(value_name = "INVITE")]
    file: PathBuf,
}

pub async fn run(args: &Args, options: &Options) -> Result<()> {
    if let Some(roster) = fs::read(&args.file).ok().and_then(|text| Roster::from_text(&text).ok()) {
        return pin(&roster, None, options).map(drop);
    }
    let invite: Invite = files::read(&args.file)?;
    let profile = pin(&invite.roster, Some(invite.site), options)?;
    let user = profile.connect()?;
    let redeemed = invite.redeem(&user).await;
    let spent = matches!(redeemed, Err(Error::Refused(Refusal::Outdated)));
    redeemed.context(if spent {
        "the invitation is used or has expired; ask for another"
    } else {
        "cannot enrol"
    })?;
    let enrolled =
        user.enrolment(Recency::Fresh).await?.context("the catalog does not show the enrolment")?;
    profile.remember(&user)?;
    if enrolled.revoked {
        return Err(Error::Refused(Refusal::Denied)).with_context(|| {
            format!(
                "the key in {} is revoked; move that folder away, and log in again",
                profile.folder().display()
            )
        });
    }
    say!("You are enrolled as {}. Try `keel project ls`.", printable(&enrolled.name));
    Ok(())
}

fn pin(roster: &Roster, suggested: Option<SiteId>, options: &Options) -> Result<Profile> {
    let (directory, folder) = (roster.clone().open()?, Profile::usual_place()?);
    let chosen = options.site.as_deref().map(|name| site_named(&directory, name)).transpose()?;
    let Some(site) = chosen.or(suggested) else { return usage("say where you work, with --site") };
    let profile = Profile::join(&folder, roster, &Profile::key_in(&folder)?, site)?;
    let (name, site) = (printable(&directory.founding.name), printable(&directory.site_name(site)));
    say!(
        "Pinned {name}, cluster {}.\nYou work from {site}, and your key is in {}.",
        directory.cluster,
        folder.display()
    );
    Ok(profile)
}
