//! Servers as an administrator names them.

use anyhow::{Context, Result};
use keel_proof::{Directory, Server, ServerId};

use crate::commands::user::exit::usage;

/// Between a machine's name and the number of one of its primaries, as in `oslo-1+2`. No name in a cluster's file has it.
pub const NUMBER_MARK: &str = "+";

pub fn machine_of(server: &str) -> &str {
    server.split_once(NUMBER_MARK).map_or(server, |(machine, _)| machine)
}

/// Between the ports of a machine's primaries. The next port after a server's is often that of its metrics.
pub const PORT_STEP: u16 = 10;

/// A server's number on its machine, from 1.
pub fn number_of(server: &str) -> u16 {
    server.split_once(NUMBER_MARK).and_then(|(_, number)| number.parse().ok()).unwrap_or(1)
}

/// The port that this primary of a machine has, where the first has `first`.
pub fn nth_port(first: u16, number: u16) -> Result<u16> {
    let step = PORT_STEP.saturating_mul(number.saturating_sub(1));
    first.checked_add(step).context("a port can be at most 65535")
}

/// Resolves the names of servers. A site's or a machine's name stands for all its servers. A removed server keeps its name, and
/// its site's, until another takes it. So a removal can be run again.
pub fn servers(directory: &Directory, names: &[String]) -> Result<Vec<ServerId>> {
    let mut found = Vec::new();
    for name in names {
        let (site, before) = (directory.site_named(name), found.len());
        let is_named = |server: &&Server| {
            server.name == *name
                || machine_of(&server.name) == name
                || site.is_some_and(|it| directory.is_one_site(it, server.site))
        };
        found.extend(directory.servers.values().filter(is_named).map(|server| server.id));
        if found.len() == before {
            found.extend(directory.departed.values().filter(is_named).map(|server| server.id));
        }
        if found.len() == before {
            return usage(format!(
                "no server is named {name:?}, or is at a site of that name; see `keel status`"
            ));
        }
    }
    found.sort_unstable();
    found.dedup();
    Ok(found)
}
