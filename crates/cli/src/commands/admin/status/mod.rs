//! `keel status`: whether everything is safe, on one screen.

mod metrics;
mod screen;

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use keel_admin::status::{FULL_PERCENT, Severity, Status};

use super::admin_ctx::AdminCtx;
use super::signing::Signing;
use crate::commands::user::Options;
use crate::commands::user::show::Line;

/// The exit code if a ring is not saving. Every command exits with it when the cluster is unavailable.
const STOPPED: u8 = 5;

/// The exit code if all work is being saved, but something needs an operator.
pub const NEEDS_ATTENTION: u8 = 8;

/// While its members change, a ring briefly looks as if it had no quorum. So a warning is checked again after this
/// time.
const HANDOVER: Duration = Duration::from_millis(1500);

/// It is checked this many times while a member checks its content, which takes seconds in a small ring.
const CHECKING_LOOKS: usize = 3;

/// Show whether everything is safe. Exits with 8 if something needs attention, and 5 if a ring is not saving.
#[derive(clap::Args)]
pub struct Args {
    /// A disk that is fuller than this needs attention.
    #[arg(long, value_name = "PERCENT", default_value_t = FULL_PERCENT)]
    full: u64,
    /// Keep looking, and serve what is found to Prometheus at /metrics on this address. The alerts that page go by it.
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
}

pub async fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    if let Some(address) = args.metrics {
        return metrics::serve(address, args.full, options).await;
    }
    let (mut admin_ctx, mut status, mut is_checking) = look(args, options).await?;
    for nth in 0..CHECKING_LOOKS {
        let may_pass = status.servers.iter().all(|server| server.answers) && (nth == 0 || is_checking);
        if status.verdict == Severity::Degraded && may_pass {
            tokio::time::sleep(HANDOVER).await;
            (admin_ctx, status, is_checking) = look(args, options).await?;
        }
    }
    admin_ctx.user_ctx.show([Line { text: screen::draw(&status), json: serde_json::to_value(&status)? }])?;
    Ok(ExitCode::from(exit_code(&status)))
}

fn exit_code(status: &Status) -> u8 {
    match status.verdict {
        Severity::Fine => 0,
        Severity::Degraded => NEEDS_ATTENTION,
        Severity::Stopped => STOPPED,
    }
}

/// Also returns whether a member is checking its content.
async fn look(args: &Args, options: &Options) -> Result<(AdminCtx, Status, bool)> {
    let admin_ctx = AdminCtx::open(options, &Signing::default()).await?;
    let (status, survey) = Status::look(&admin_ctx.operator, args.full).await;
    Ok((admin_ctx, status, survey.is_checking()))
}
