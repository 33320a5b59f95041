//! A bare echo between each two sites. It crosses the same links and delays as the cluster's messages, with no
//! protocol and no fault, so it shows how late the emulated network itself is.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use keel_net::{Arrival, Deferred, Dialled, Endpoint, Inbox, LinkEvent, Network};
use keel_proof::SiteId;
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Lane, Message, Tag};

use super::{Builtin, ServerLinks, at_site};
use crate::clock::{Clock, SECOND};
use crate::formats::run_info::Echo;
use crate::plan::Plan;

const PING_US: i64 = SECOND / 5;

/// How long to wait for the last answers.
const GRACE: Duration = Duration::from_millis(500);

struct Responder(Network);

/// Sends and answers the echoes of this machine's sites until the measured run is over.
pub async fn echoes(plan: &'static Plan, clock: Clock) -> Result<Vec<Echo>> {
    let sites = (0..plan.setup.sites()).filter(|site| plan.echo(*site).machine == plan.setup.me);
    let ends = sites.map(|site| at_site(plan, site, move || one_end(plan, site, clock)));
    Ok(futures_util::future::try_join_all(ends).await?.concat())
}

async fn one_end(plan: &'static Plan, site: usize, clock: Clock) -> Result<Vec<Echo>> {
    answer(plan, site)?;
    let (sender, heard) = mpsc::channel();
    let links: Vec<Dialled> =
        (site + 1..plan.setup.sites()).map(|to| dial(plan, site, to, clock, sender.clone())).collect();
    for due in (clock.now().max(-3 * SECOND)..plan.duration_us()).step_by(PING_US as usize) {
        clock.reach(due).await;
        for link in &links {
            link.send(&Message::Reply(Tag(clock.now().cast_unsigned()), Reply::Declined(Declined::Busy)));
        }
    }
    tokio::time::sleep(GRACE).await;
    Ok(heard.try_iter().collect())
}

fn answer(plan: &Plan, site: usize) -> Result<()> {
    let (setup, server) = (&plan.setup, plan.echo(site));
    let endpoint = Endpoint::server(plan.directory.cluster, &server.identity(setup), &server.record(setup));
    let wan = Builtin { reach: ServerLinks::of(plan, &server), queues: None, clock: Arc::default() };
    let responder =
        Arc::new(Responder(Network::new(endpoint, Arc::clone(&plan.directory), Some(Arc::new(wan)))));
    let address = server.listen_address(setup);
    let listener = keel_net::listen(&address).with_context(|| format!("cannot listen on {address}"))?;
    responder.0.serve(listener, Arc::clone(&responder));
    Ok(())
}

fn dial(plan: &'static Plan, from: usize, to: usize, clock: Clock, heard: mpsc::Sender<Echo>) -> Dialled {
    let endpoint = Endpoint::client(plan.directory.cluster, &keel_net::random_key(), SiteId(from as u16));
    // Echoes that were sent before the first answer came have waited for the handshake, and are left out.
    let mut open_since = None;
    endpoint.link(&plan.echo(to).record(&plan.setup), Lane::Votes, move |event| match event {
        LinkEvent::Message(Message::Reply(Tag(sent), _)) => {
            let (at_us, now) = (sent.cast_signed(), clock.now());
            if at_us >= *open_since.get_or_insert(now.max(0)) {
                let (from, to) = (plan.site_name(from).into(), plan.site_name(to).into());
                let _ = heard.send(Echo { from, to, at_us, round_trip_us: now - at_us });
            }
        }
        _ => open_since = None,
    })
}

impl Inbox for Responder {
    fn deliver(&self, Arrival { from, message, .. }: Arrival) -> Option<Deferred> {
        self.0.send(from, &message);
        None
    }
}
