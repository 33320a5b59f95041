//! `keel admin targets`: the catalog's servers, as a file for Prometheus's `file_sd_configs`.

use anyhow::{Context, Result};
use keel_proof::{Directory, Role, Server};
use serde_json::{Value, json};

use super::admin_ctx::AdminCtx;
use super::server_names::{nth_port, number_of};
use crate::commands::user::show::Line;

/// Print the servers as a file of targets for Prometheus.
#[derive(clap::Args)]
pub struct Args {
    /// Only these servers, or those of these sites.
    #[arg(value_name = "SERVER|SITE")]
    names: Vec<String>,
    /// The port of the servers' `metrics` setting, which the catalog does not hold. A machine's later primaries have
    /// every tenth after it.
    #[arg(long, default_value_t = 7401, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
}

pub fn run(admin_ctx: &AdminCtx, Args { names, port }: &Args) -> Result<()> {
    let (directory, named) = (admin_ctx.directory(), admin_ctx.servers(names)?);
    let servers = directory.servers.values().filter(|server| names.is_empty() || named.contains(&server.id));
    let json: Value = servers.map(|server| target(directory, server, *port)).collect::<Result<_>>()?;
    admin_ctx.user_ctx.show([Line { text: format!("{json:#}"), json }])
}

fn target(directory: &Directory, server: &Server, port: u16) -> Result<Value> {
    let (host, _) =
        server.address.rsplit_once(':').with_context(|| format!("{} has no port", server.name))?;
    let port = nth_port(port, number_of(&server.name))?;
    let role = if server.role == Role::Primary { "primary" } else { "secondary" };
    Ok(json!({
        "targets": [format!("{host}:{port}")],
        "labels": { "instance": server.name, "site": directory.site_name(server.site), "role": role },
    }))
}
