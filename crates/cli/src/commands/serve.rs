//! `keel serve`

use std::path::PathBuf;
use std::process::ExitCode;

use keel_server::{Folder, Hooks, Server};

/// Run a server until it is stopped. Any way of stopping it is safe; SIGTERM hands over its rings first.
#[derive(clap::Args)]
pub struct Args {
    /// The server's folder, which holds its server.toml.
    folder: PathBuf,
    /// Stop when standard input closes, as it does when the program that started this one dies.
    #[arg(long)]
    exit_with_parent: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    keel_server::log_to_stderr();
    if args.exit_with_parent {
        keel_server::exit_with_parent();
    }
    if args.folder.is_absolute() {
        // The index needs a valid working directory, and the current one may be deleted later.
        std::env::set_current_dir("/")?;
    }
    let server = Server::start(&Folder::new(&args.folder), Hooks::default())?;
    server.stop_on_sigterm();
    Err(server.wait().into())
}
