//! Servers as an administrator names them.

use anyhow::Result;
use keel_proof::{Directory, Server, ServerId};

use crate::commands::user::exit::usage;

/// Between a machine's name and the number of one of its primaries, as in `oslo-1+2`. No name in a cluster's file has it.
pub const NUMBER_MARK: &str = "+";

pub fn machine_of(server: &str) -> &str {
    server.split_once(NUMBER_MARK).map_or(server, |(machine, _)| machine)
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
