//! `keel demo`: a complete cluster on this machine, which cleans up after itself.

mod founding;
mod lab;
mod processes;
mod tour;

use std::ffi::OsString;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, io, iter};

use anstream::println;
use anyhow::{Context, Result, bail};
use keel_client::HOME_VARIABLE;
use keel_s3::Gateway;
use keel_web::Site;

use self::founding::Demo;
use self::lab::Lab;
use self::processes::{Scratch, Servers};
use crate::commands::run::{SIGNALLED, code_of, with_gateway};
use crate::commands::stop::Stop;
use crate::commands::user::exit::note;

/// The variable that gives the demo's command the web site's sign-in address.
const WEB_VARIABLE: &str = "KEEL_WEB_URL";

/// These give it the address of the lab's site, the provider's, and the provider's password.
const LAB_VARIABLES: [&str; 3] = ["KEEL_LAB_URL", "KEEL_LAB_ISSUER", "KEEL_LAB_PASSWORD"];

/// Run a cluster of eight sites on this machine, until Ctrl-C.
#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster's data in this folder, and resume the cluster if it is there already.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run this, with `keel` and S3 tools set up to reach the cluster, and the web site's address in
    /// $KEEL_WEB_URL. The lab's site is at $KEEL_LAB_URL, for any name and $KEEL_LAB_PASSWORD. Then stop, and exit with its code.
    #[arg(last = true)]
    command: Vec<OsString>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut stop = Stop::listen()?;
        let scratch = args.dir.is_none().then(Scratch::new).transpose()?;
        let folder = args.dir.as_deref().or(scratch.as_ref().map(Scratch::path)).expect("one or the other");
        let demo = Demo::open(folder)?;
        let mut servers = Servers::start(&demo, scratch.as_ref())?;
        let code = tokio::select! {
            code = show(args, &demo, &mut servers) => code,
            signal = stop.signalled() => Ok(if args.command.is_empty() { 0 } else { SIGNALLED + signal }),
        };
        servers.stop().await;
        code.map(|code| ExitCode::from(code as u8))
    })
}

async fn show(args: &Args, demo: &Demo, servers: &mut Servers) -> Result<i32> {
    let story = tokio::select! {
        story = tour::take(demo) => story?,
        stopped = servers.next_stopped() => bail!("{stopped}"),
    };
    let gateway = Gateway::start(&demo.profile, &[], &Default::default())?;
    let site = Site::start(&demo.profile, &Default::default())?;
    let lab = Lab::start(&demo.profile, &demo.folder_of_site())?;
    let address = site.entrance();
    let report = async {
        loop {
            note!("keel: {}", servers.next_stopped().await);
        }
    };
    if args.command.is_empty() {
        println!("{story}\n{}", tour::what_next(demo, &gateway, address, &lab, &own_folder()?));
        return report.await;
    }
    if io::stderr().is_terminal() {
        note!("The demo's web site is at {address}");
    }
    tokio::select! {
        code = run_command(&args.command, demo, &gateway, address, &lab) => code,
        never = report => never,
    }
}

async fn run_command(
    words: &[OsString],
    demo: &Demo,
    gateway: &Gateway,
    web_address: &str,
    lab: &Lab,
) -> Result<i32> {
    let path = env::var_os("PATH").unwrap_or_default();
    let path = env::join_paths(iter::once(own_folder()?).chain(env::split_paths(&path)))?;
    let mut command = with_gateway(words, gateway)?;
    command.env("PATH", path).env(HOME_VARIABLE, demo.profile.folder()).env(WEB_VARIABLE, web_address);
    let of_lab = [lab.site.entrance(), &lab.provider.settings().issuer, lab.provider.password()];
    command.envs(LAB_VARIABLES.into_iter().zip(of_lab));
    let status = command.status().await.with_context(|| format!("cannot run {}", words[0].display()))?;
    Ok(code_of(status))
}

/// The folder that holds this `keel` program.
fn own_folder() -> io::Result<PathBuf> {
    Ok(env::current_exe()?.parent().map(Path::to_owned).unwrap_or_default())
}
