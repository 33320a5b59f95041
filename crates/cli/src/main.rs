//! The `keel` command, for users and operators. Each subcommand is one module of [`commands`].

mod commands;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A file store that keeps saved work safe from lost sites and lying servers.
#[derive(Parser)]
#[command(name = "keel", version, after_help = commands::user::CODES)]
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
    Operator(commands::admin::Command),
    S3(commands::s3::Args),
    Demo(commands::demo::Args),
    Serve(commands::serve::Args),
}

fn main() -> ExitCode {
    let Cli { command, options } = Cli::parse();
    let result = match command {
        Command::User(command) => commands::user::run(&command, &options),
        Command::Operator(command) => commands::admin::run(&command, &options),
        Command::S3(args) => commands::s3::run(&args, &options),
        Command::Demo(args) => commands::demo::run(&args),
        Command::Serve(args) => commands::serve::run(&args),
    };
    result.unwrap_or_else(|error| {
        eprintln!("keel: {error:#}");
        ExitCode::FAILURE
    })
}
