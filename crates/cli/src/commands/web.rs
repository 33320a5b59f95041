//! `keel web`

use std::net::SocketAddr;
use std::process::ExitCode;

use anstream::println;
use anyhow::Result;
use keel_web::Site;
use serde_json::json;

use super::gateway::GatewayArgs;
use super::user::Options;
use crate::commands::user::exit::{self, note};

/// Show your files and the cluster's health in a browser. It verifies everything that it shows.
///
/// The site signs with your key, so run it on your own machine or in your own lab. Open the address that it prints,
/// which holds your token. Whoever has that token can do all that you can.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel web
  keel web --listen 127.0.0.1:17480      on a login node, for ssh to forward
  keel web --listen 0.0.0.0:7443 --tls-cert lab.pem --tls-key lab.key --user /srv/keel/ada")]
pub struct Args {
    /// Where to listen. Port 0 is any free one.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    #[command(flatten)]
    gateway: GatewayArgs,
}

pub fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    let settings = match args.gateway.prepare(args.listen, options, "take a token and act as its user") {
        Ok(settings) => settings,
        Err(error) => return Ok(exit::report(Err(error), options.json)),
    };
    let profile = options.profile()?;
    let others = args.gateway.other_profiles()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let site = Site::start(&profile, &others, &settings)?;
        for (user, url) in [&profile].into_iter().chain(&others).zip(site.sign_in_urls()) {
            if options.json {
                println!("{}", json!({ "profile": user.folder().to_string_lossy(), "url": url }));
            } else {
                println!("For the user of {}, open\n\n  {url}\n", user.folder().display());
            }
        }
        note!("Serving the site at {}. Press Ctrl-C to stop.", site.url());
        // The site holds no state that a signal could lose, so it just runs until it is killed.
        std::future::pending().await
    })
}
