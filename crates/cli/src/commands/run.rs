//! `keel run`: one job, with an S3 gateway that is fresh once (rule Q6).

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::IntoRawFd;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{ExitCode, ExitStatus};
use std::{env, io};

use anyhow::Result;
use keel_s3::Gateway;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::process::Command;

use super::job_signals::{listen, pass_signals_on};
use super::user::Options;
use super::user::exit::note;

/// A shell reports this plus the signal's number for a process that a signal ended.
pub const SIGNALLED: i32 = 128;

/// A shell's codes for a command that it cannot run, and for one that it cannot find.
const CANNOT_RUN: u8 = 126;
const NOT_FOUND: u8 = 127;

/// The variables that some tool prefers to `AWS_ENDPOINT_URL`. Without its own, such a tool may turn to Amazon.
const OTHER_ENDPOINTS: [&str; 4] = ["AWS_ENDPOINT", "AWS_S3_ENDPOINT", "RCLONE_S3_ENDPOINT", "S3_ENDPOINT"];

/// Another store's settings that would override the gateway's, and the proxies that `no_proxy` does not turn off.
const REMOVED: [&str; 12] = [
    "AWS_ENDPOINT_URL_S3",
    "AWS_PROXY_URL",
    "AWS_SESSION_TOKEN",
    "FSSPEC_S3A_CLIENT_KWARGS",
    "FSSPEC_S3A_ENDPOINT_URL",
    "FSSPEC_S3_ENDPOINT_URL",
    "RCLONE_HTTP_PROXY",
    "RCLONE_S3_ACCESS_KEY_ID",
    "RCLONE_S3_DOWNLOAD_URL",
    "RCLONE_S3_NO_CHECK_BUCKET",
    "RCLONE_S3_SECRET_ACCESS_KEY",
    "RCLONE_S3_SESSION_TOKEN",
];

/// Run a job that reads at the speed of your own site, through S3 or through keel:// in Python.
///
/// The job sees every save that ended before it began, and its own, and never anything older than it has seen. It may
/// miss what others save while it runs.
#[derive(clap::Args)]
#[command(after_help = "It exits with the command's code.

Examples:
  keel run -- python3 analyse.py
  keel run -- aws s3 sync s3://demo/inputs inputs")]
pub struct Args {
    /// The program and its arguments.
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    keel_server::log_to_stderr();
    let (recency, patience) = (options.recency(), options.timeout);
    let settings = keel_s3::Options { recency, patience, is_fresh_once: true, ..Default::default() };
    let gateway = Gateway::start(&options.profile()?, &[], &settings)?;
    let mut command = with_gateway(&args.command, &gateway)?;
    command.env(keel::JOB_VARIABLE, "1").envs(options.site.iter().map(|site| ("KEEL_SITE", site)));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listeners = listen()?;
        let job = match command.spawn() {
            Ok(job) => job,
            Err(error) => {
                note!("keel: cannot run {}: {error}", args.command[0].display());
                return Ok(
                    if error.kind() == io::ErrorKind::NotFound { NOT_FOUND } else { CANNOT_RUN }.into()
                );
            }
        };
        // Only now, so that the job inherits the user's own limit.
        keel_server::raise_file_limit();
        Ok(ExitCode::from(code_of(pass_signals_on(job, listeners).await?) as u8))
    })
}

/// A command whose S3 tools reach this gateway, as its first user.
pub fn with_gateway(words: &[OsString], gateway: &Gateway) -> io::Result<Command> {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).kill_on_drop(true);
    command.envs(gateway.environment(&gateway.keys()[0])).envs(gateway.rclone_environment());
    // ⚠ With another store's endpoint, or through a proxy, files would leave this machine in the clear.
    for name in REMOVED {
        command.env_remove(name);
    }
    for name in OTHER_ENDPOINTS.into_iter().filter(|name| env::var_os(name).is_some()) {
        command.env(name, gateway.url());
    }
    // s5cmd reads no other.
    command.env("S3_ENDPOINT_URL", gateway.url());
    // These two override the tools' files of configuration too.
    command.env("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "false");
    if fsspec_has_an_endpoint() {
        // s3fs reads the settings of `s3a` last. With no endpoint of its own, it takes `AWS_ENDPOINT_URL`.
        command.env("FSSPEC_S3A", r#"{"endpoint_url": null, "client_kwargs": null}"#);
    }
    for (name, other) in [("no_proxy", "NO_PROXY"), ("NO_PROXY", "no_proxy")] {
        match env::var(name).or_else(|_| env::var(other)).unwrap_or_default().as_str() {
            "*" => command.env(name, "*"),
            hosts => command.env(name, format!("{hosts},127.0.0.1").trim_start_matches(',')),
        };
    }
    command.env("S3CMD_CONFIG", s3cmd_configuration(gateway)?);
    Ok(command)
}

/// The path of a file that is only in memory, and lasts as long as this process. s3cmd takes its host from no variable.
fn s3cmd_configuration(gateway: &Gateway) -> io::Result<String> {
    let mut file = File::from(memfd_create("s3cfg", MemfdFlags::CLOEXEC)?);
    let host = gateway.url().trim_start_matches("http://");
    writeln!(file, "[default]\nhost_base = {host}\nhost_bucket = {host}\nuse_https = false")?;
    Ok(format!("/proc/{}/fd/{}", std::process::id(), file.into_raw_fd()))
}

/// Whether fsspec's configuration may give s3fs an endpoint.
fn fsspec_has_an_endpoint() -> bool {
    let usual = || env::home_dir().unwrap_or_default().join(".config/fsspec");
    let folder = env::var_os("FSSPEC_CONFIG_DIR").map_or_else(usual, PathBuf::from);
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let read = files.filter(|path| path.extension().is_some_and(|it| it == "ini" || it == "json"));
    let variables = ["FSSPEC_S3", "FSSPEC_S3A", "FSSPEC_S3_CLIENT_KWARGS"].into_iter().flat_map(env::var);
    read.flat_map(fs::read_to_string)
        .chain(variables)
        .any(|text| text.to_lowercase().contains("endpoint_url"))
}

/// The code that a shell would report.
pub fn code_of(status: ExitStatus) -> i32 {
    status.code().unwrap_or_else(|| SIGNALLED + status.signal().unwrap_or_default())
}
