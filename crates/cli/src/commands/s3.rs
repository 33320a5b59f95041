//! `keel s3`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Result;
use keel_client::Profile;
use keel_s3::{AccessKey, Gateway, PublicFolder, Serving};
use serde_json::json;

use super::gateway::GatewayArgs;
use super::user::Options;
use super::user::address::{Address, When};
use crate::commands::user::exit::{self, note};

/// Serve your projects as S3 buckets, verifying every answer for the tools that cannot.
///
/// The gateway signs with your key, so run it on your own machine or in your own lab.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel s3
  keel s3 --max-stale 30s
  keel s3 --at 7d                     # read-only, as it was a week ago
  keel s3 --public keel://demo@paper-1/data
  KEEL_LOG=keel_s3=debug keel s3      # logs each request
  keel s3 --listen 0.0.0.0:9443 --tls-cert lab.pem --tls-key lab.key --user /srv/keel/ada")]
pub struct Args {
    /// Where to listen. Port 0 is any free one.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Serve Prometheus's metrics at /metrics on this address.
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// The gateway's host name, if that has a dot and is not in its certificate. May be repeated.
    #[arg(long = "host", value_name = "NAME", value_parser = host_name)]
    hosts: Vec<String>,
    /// Serve each link as an object that holds its target's path, as s3fs-fuse wants.
    #[arg(long)]
    keep_links: bool,
    /// Serve only this project, folder or snapshot, to anyone, read-only. May be repeated.
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["at", "users"])]
    public: Vec<Address>,
    /// Let --public decrypt a private project's folder for anyone.
    #[arg(short, long, requires = "public")]
    yes: bool,
    /// Also serve the user of this profile, who gets separate credentials. May be repeated.
    #[arg(long = "user", value_name = "FOLDER")]
    users: Vec<PathBuf>,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    gateway: GatewayArgs,
}

impl Args {
    fn serving(&self) -> Serving {
        Serving { at: self.when.at, hosts: self.hosts.clone(), keeps_links: self.keep_links }
    }
}

fn host_name(text: &str) -> Result<String, &'static str> {
    if !text.is_empty()
        && text.chars().all(|letter| letter.is_ascii_alphanumeric() || "-._:".contains(letter))
    {
        Ok(text.into())
    } else {
        Err("give one name such as s3.lab.example, with no https:// and no wildcard")
    }
}

pub fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    let started = if args.public.is_empty() { start(args, options) } else { start_public(args, options) };
    let gateway = match started {
        Ok(gateway) => gateway,
        Err(error) => return Ok(exit::report(Err(error), options.json)),
    };
    note!("Serving S3 at {}. Press Ctrl-C to stop.", gateway.url());
    // The gateway holds no state that a signal could lose, so it just runs until it is killed.
    loop {
        std::thread::park();
    }
}

fn start_public(args: &Args, options: &Options) -> Result<Gateway> {
    let settings = args.gateway.prepare(args.listen, options, "alter what readers get")?;
    let folders =
        Vec::from_iter(args.public.iter().map(|address| (address.project.clone(), address.join("").path)));
    let Some((gateway, served)) =
        Gateway::start_public(&args.serving(), &options.profile()?, &folders, args.yes, &settings)?
    else {
        return exit::usage(
            "this would decrypt a private project's folder for anyone; add --yes to go ahead",
        );
    };
    serve_metrics(args, &gateway)?;
    for PublicFolder { bucket, url } in served {
        if options.json {
            println!("{}", json!({ "endpoint": gateway.url(), "bucket": bucket, "url": url }));
        } else {
            println!("Anyone who can reach it may read {url}");
        }
    }
    Ok(gateway)
}

fn serve_metrics(args: &Args, gateway: &Gateway) -> Result<()> {
    if let Some(address) = args.metrics {
        note!("Serving metrics at {}", gateway.serve_metrics(address)?);
    }
    Ok(())
}

fn start(args: &Args, options: &Options) -> Result<Gateway> {
    let settings = args.gateway.prepare(args.listen, options, "read and alter files")?;
    let profile = options.profile()?;
    let others: Vec<_> = args.users.iter().map(Profile::open).collect::<Result<_, _>>()?;
    let gateway = Gateway::start_with(&args.serving(), &profile, &others, &settings)?;
    serve_metrics(args, &gateway)?;
    for (user, key) in [&profile].into_iter().chain(&others).zip(gateway.keys()) {
        if options.json {
            let environment: serde_json::Map<_, _> = gateway
                .environment(key)
                .into_iter()
                .map(|(name, value)| (name.into(), value.into()))
                .collect();
            println!("{}", json!({ "profile": user.folder().to_string_lossy(), "environment": environment }));
        } else {
            println!("# For the user of {}:\n{}\n", user.folder().display(), what_to_paste(&gateway, key));
        }
    }
    Ok(gateway)
}

fn what_to_paste(gateway: &Gateway, key: &AccessKey) -> String {
    let exports = gateway.environment(key).map(|(name, value)| format!("export {name}={value}\n")).concat();
    let rclone = gateway.rclone_options().map(|(name, value)| format!("{name}={value}")).join(" ");
    let host = gateway.url().split_once("://").map_or("", |(_, host)| host);
    let s3cmd = format!(
        "host_base = {host}\\nhost_bucket = {host}\\nuse_https = {}",
        gateway.url().starts_with("https")
    );
    format!(
        "{exports}# and, once, for rclone's remote `keel:`\n\
         rclone config create keel s3 {rclone}\n\
         # and for s3cmd\n\
         export S3CMD_CONFIG=~/.s3cfg-keel; printf '[default]\\n{s3cmd}\\n' > $S3CMD_CONFIG"
    )
}
