//! Rule R5, on the side of a server that was added after the founding. A primary whose disk is older than that refuses
//! its links, and would never hear what it knows. So it shows that primary the layout, as any client may.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keel_proof::{Directory, RingId, Role, Server, ServerId};
use keel_wire::Message;
use keel_wire::reads::ToReads;

use crate::dial::HANDSHAKE;
use crate::{Dialled, Endpoint};

/// How often the primaries are called, and their refusals answered.
const BETWEEN_CALLS: Duration = Duration::from_millis(200);
/// The same while every primary lists us, so that there is nothing to do.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

/// This bounds what a primary can make us send by refusing us.
const BETWEEN_SHOWINGS: Duration = Duration::from_secs(1);

/// Our own record, unless every primary lists us. The founding document sees to that, unless the catalog has lost our removal.
fn added<'a>(directory: &'a Directory, endpoint: &Endpoint) -> Option<&'a Server> {
    let is_me = |server: &&Server| server.identity == endpoint.key();
    let is_founder = directory.founding.servers.iter().any(|server| is_me(&server));
    let catalogs = directory.layouts().last().map_or(&[][..], |layout| layout.catalog().committees());
    directory
        .servers
        .values()
        .find(is_me)
        .filter(|_| !is_founder || catalogs.iter().any(|it| it.is_provisional))
}

pub(crate) fn pause(directory: &Directory, endpoint: &Endpoint) -> Duration {
    if added(directory, endpoint).is_some() { BETWEEN_CALLS } else { BETWEEN_LOOKS }
}

/// The primaries that we dial even with nothing to send, so that one which does not list us says so. That falls to the
/// added primaries, and to the added secondaries that a roll call would ask.
pub(crate) fn to_call(directory: &Directory, endpoint: &Endpoint) -> Vec<ServerId> {
    let vouches = |me: &Server| directory.vouchers(RingId::CATALOG).any(|site| site.contains(&me.id));
    let Some(me) = added(directory, endpoint).filter(|me| me.role == Role::Primary || vouches(me)) else {
        return Vec::new();
    };
    directory.primaries().map(|primary| primary.id).filter(|id| *id != me.id).collect()
}

/// A client's link to each primary that has lately refused us, and when the layout was last sent on it.
#[derive(Default)]
pub(crate) struct Showings(BTreeMap<ServerId, (Dialled, Instant)>);

impl Showings {
    pub fn answer(&mut self, refusers: BTreeSet<ServerId>, directory: &Directory, endpoint: &Endpoint) {
        self.0.retain(|_, (_, sent)| sent.elapsed() < HANDSHAKE);
        let Some(layout) = directory.layouts().last() else { return };
        if refusers.is_empty() || added(directory, endpoint).is_none() {
            return;
        }
        for primary in directory.primaries().filter(|primary| refusers.contains(&primary.id)) {
            let last = self.0.get(&primary.id);
            if last.is_some_and(|(link, sent)| sent.elapsed() < BETWEEN_SHOWINGS || link.backlog() > 0) {
                continue;
            }
            let message = Message::Reads(ToReads::ShowLayout(Box::new(layout.proof())));
            let dial = || endpoint.as_client().link(primary, message.lane(), drop);
            let link = self.0.remove(&primary.id).map_or_else(dial, |(link, _)| link);
            link.send(&message);
            self.0.insert(primary.id, (link, Instant::now()));
        }
    }
}
