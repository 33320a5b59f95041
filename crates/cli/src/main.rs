//! The `keel` command, for users and operators. Each subcommand is one module of [`commands`].

mod commands;
mod version;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, fs};

use anyhow::Context;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use keel_client::HOME_VARIABLE;

use crate::commands::typed;

#[global_allocator]
static ALLOCATOR: keel_server::Recycling<keel_server::Heap> = keel_server::Recycling(keel_server::Heap);

/// A file store that keeps saved work safe from lost sites and lying servers.
#[derive(Parser)]
#[command(name = "keel", version = version::VERSION.as_str(), after_help = commands::user::CODES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: commands::user::Options,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    User(commands::user::Command),
    #[command(flatten)]
    Mounts(commands::mount::Command),
    #[command(flatten)]
    Operator(commands::admin::Command),
    Run(commands::run::Args),
    S3(commands::s3::Args),
    Web(commands::web::Args),
    Demo(commands::demo::Args),
    Serve(commands::serve::Args),
    /// Print a script that makes your shell complete keel's commands.
    #[command(after_help = "Example:\n  source <(keel completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
    /// Write a manual page for each command into a folder.
    #[command(after_help = "Example:\n  keel manual ~/.local/share/man/man1")]
    Manual {
        folder: PathBuf,
    },
}

/// Exits without running C's destructors. Once that of the TLS library has run, a thread that begins its first
/// handshake aborts the process, and the command's own exit code would be lost.
#[expect(unsafe_code, reason = "the standard library has no `_exit`")]
fn main() {
    let code = run();
    let number = (0..=u8::MAX).find(|number| ExitCode::from(*number) == code).expect("a code is one byte");
    _ = std::io::stdout().flush();
    // SAFETY: it only ends the process.
    unsafe { libc::_exit(number.into()) }
}

fn parse() -> Cli {
    let mut keel = typed::with_checked_paths(Cli::command());
    let matches = keel.get_matches_mut();
    if let Some(Err(why)) = env::var_os(HOME_VARIABLE).map(|home| typed::local_path(home.into())) {
        keel.error(ErrorKind::InvalidValue, format!("{HOME_VARIABLE}: {why}")).exit();
    }
    Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.format(&mut keel).exit())
}

fn run() -> ExitCode {
    let Cli { mut command, options } = parse();
    if let Command::Operator(commands::admin::Command::Admin { signing, .. }) = &mut command {
        signing.gather_keys(Cli::command());
    }
    let result = match command {
        Command::User(command) => commands::user::run(&command, &options),
        Command::Mounts(command) => commands::mount::run(&command, &options),
        Command::Operator(command) => commands::admin::run(&command, &options),
        Command::Run(args) => commands::run::run(&args, &options),
        Command::S3(args) => commands::s3::run(&args, &options),
        Command::Web(args) => commands::web::run(&args, &options),
        Command::Demo(args) => commands::demo::run(&args),
        Command::Serve(args) => commands::serve::run(&args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "keel", &mut script);
            Ok(commands::user::exit::report(std::io::stdout().write_all(&script).map_err(Into::into), false))
        }
        Command::Manual { folder } => fs::create_dir_all(&folder)
            .and_then(|()| clap_mangen::generate_to(Cli::command(), &folder))
            .map(|()| ExitCode::SUCCESS)
            .with_context(|| format!("cannot write in {}", folder.display())),
    };
    result.unwrap_or_else(|error| {
        commands::user::exit::note!("keel: {error:#}");
        ExitCode::FAILURE
    })
}
