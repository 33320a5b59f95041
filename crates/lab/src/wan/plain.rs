//! Plain TCP streams to and from a server's host, which measure what the path carries without Keel. `--wan
//! builtin` does not delay or limit them.

use std::time::Duration;

use anyhow::{Context, Result};
use keel_net::probe::{self, Flow, Responder};

use super::{at_node, at_site};
use crate::plan::{Plan, PlannedServer};

/// Listens beside each of this machine's servers, until the process ends.
pub async fn listen(plan: &'static Plan) -> Result<()> {
    for server in plan.local_servers() {
        let address = plan.beside(server).listen_address(&plan.setup);
        let bind = async move || Responder::bind(&address).context(format!("cannot listen on {address}"));
        at_node(plan, server.node(&plan.setup), bind).await?.start();
    }
    Ok(())
}

/// Measures the bytes a second over this many streams, between a user at `site` and the host of `server`.
pub async fn rate(
    plan: &'static Plan,
    (site, server): (usize, &PlannedServer),
    (streams, flow): (usize, Flow),
    lasting: Duration,
) -> Result<f64> {
    let address = plan.beside(server).address(&plan.setup);
    let measure =
        async move || probe::rate(&address, streams, flow, lasting).context(format!("TCP to {address}"));
    at_site(plan, site, measure).await
}
