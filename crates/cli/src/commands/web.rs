//! `keel web`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, Result};
use keel_web::{LabSettings, Site};
use serde_json::json;

use super::gateway::GatewayArgs;
use super::user::Options;
use crate::commands::user::exit::{self, note};

/// Show your files and the cluster's health in a browser. It verifies everything that it shows.
///
/// The site signs with your key, so run it on your own machine. Open the address that it prints, which holds your
/// token. Whoever has that token can do all that you can.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel web
  keel web --listen 127.0.0.1:17480      on a login node, for ssh to forward
  keel web --listen 0.0.0.0:7443 --tls-cert lab.pem --tls-key lab.key --lab site.toml")]
pub struct Args {
    /// Where to listen. Port 0 is any free one.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Be a lab's site, at which people sign in with their institution's account. The file names the provider.
    #[arg(long, value_name = "FILE")]
    lab: Option<PathBuf>,
    #[command(flatten)]
    gateway: GatewayArgs,
}

pub fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    let settings = match args.gateway.prepare(args.listen, options, "take a token and act as its user") {
        Ok(settings) => settings,
        Err(error) => return Ok(exit::report(Err(error), options.json)),
    };
    let profile = options.profile()?;
    let lab = args
        .lab
        .as_ref()
        .map(|file| LabSettings::read(file).with_context(|| format!("cannot use {}", file.display())));
    let lab = lab.transpose()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let site = match lab {
            Some(lab) => Site::start_for_lab(&profile, &settings, lab)?,
            None => Site::start(&profile, &settings)?,
        };
        if options.json {
            println!("{}", json!({ "profile": profile.folder().to_string_lossy(), "url": site.entrance() }));
        } else {
            println!("Open\n\n  {}\n", site.entrance());
        }
        note!("Serving the site at {}. Press Ctrl-C to stop.", site.url());
        // The site holds no state that a signal could lose, so it just runs until it is killed.
        std::future::pending().await
    })
}
