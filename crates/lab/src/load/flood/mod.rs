//! Carries out a workload's `[flood]`. The attacker has a thread at every site, so no wide-area delay slows it.

mod messages;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use keel_machine::Instant;
use keel_machine::flow::RateLimit;
use keel_net::{Dialled, Endpoint, Frame, random_key};
use keel_proof::{
    Condition, Delegation, Key, ProjectId, Right, Role, SecretKey, Server, ServerId, SiteId, catalog, encode,
};
use keel_wire::{FRAME_BYTES, Lane, Message};

use self::messages::{LARGE_FILE, Messages, large_content};
use super::{new_client, preload};
use crate::clock::{Clock, duration, seconds};
use crate::formats::workload::{Flood, FloodKind, Flooder};
use crate::plan::{Plan, PlannedServer, Project};
use crate::wan::at_site;

/// Small messages are written this many bytes at a time.
const WRITE_BYTES: usize = 16 * 1024;

/// How many bytes a handshake counts as against the rate. It is far smaller, but costs the attacker as much CPU
/// time as the server.
const HANDSHAKE_BYTES: usize = 20_000;
/// How many connections to each server a flood of handshakes leaves open.
const CONNECTIONS_LEFT_OPEN: usize = 1000;

/// The largest frame that a secondary takes from a client.
const SECONDARY_FRAME_BYTES: usize = 16 * 1024;

/// The flood of one kind at one site.
struct Attacker {
    plan: &'static Plan,
    flood: &'static Flood,
    kind: FloodKind,
    site: SiteId,
    /// The server whose identity key the attacker has.
    stolen: Option<&'static PlannedServer>,
    messages: Messages,
}

struct Target {
    server: &'static Server,
    rate: RateLimit<50>,
    /// The connections to the server, in the order in which they are written to.
    links: VecDeque<Connection>,
}

struct Connection {
    link: Dialled,
    delegation: Delegation,
    writes: usize,
}

/// Gives the attacker its projects, each with one large file.
pub async fn prepare(plan: &'static Plan) -> Result<()> {
    let Some(flood) = &plan.setup.workload.flood else { return Ok(()) };
    let prepare = |site: usize| {
        at_site(plan, site, move || async move {
            let (client, project) = (new_client(plan, site), project_at(plan, site)?);
            if site == 0 {
                preload::create(plan, &client, &project).await?;
            }
            let (owner, home) = (client.user(project.owner.clone()), SiteId(site as u16));
            if site > 0 {
                let faults = plan.setup.workload.faults_tolerated as u8;
                owner
                    .found_project(catalog::Project::new(
                        project.ring,
                        &project.name,
                        home,
                        faults,
                        owner.key(),
                        0,
                    ))
                    .await?;
            }
            owner
                .save(&Key::new(project.id, LARGE_FILE), large_content().0, Condition::Always)
                .await?
                .saved()?;
            let grants = Vec::from_iter(guests(plan, flood).map(|guest| (guest.public(), Some(Right::Own))));
            for grants in grants.chunks(preload::GRANTS_PER_REQUEST) {
                owner.share(project.id, grants.to_vec()).await?.saved()?;
            }
            Ok(())
        })
    };
    // Site 0 comes first, since it enrols the user who owns all the projects.
    if plan.setup.me == 0 {
        prepare(0).await.context("cannot enrol the attacker")?;
        try_join_all((1..plan.setup.sites()).map(prepare))
            .await
            .context("cannot create the attacker's projects")?;
    }
    Ok(())
}

/// Floods this machine's servers for the measured run. Returns a remark on each kind, with what was sent.
pub async fn run(plan: &'static Plan, clock: Clock) -> Result<Vec<String>> {
    let Some(flood) = &plan.setup.workload.flood else { return Ok(Vec::new()) };
    let stolen = plan.flooding_server();
    let targets =
        move || plan.local_servers().filter(move |server| stolen.is_none_or(|it| it.id != server.id));
    let (span, mut remarks) = (plan.duration_us() / flood.kinds().len() as i64, Vec::new());
    for (from, &kind) in (0..).map(|nth| nth * span).zip(flood.kinds()) {
        clock.reach(from).await;
        let attack = |site: usize| {
            at_site(plan, site, move || async move {
                let (project, is_user) = (project_at(plan, site)?, flood.by == Flooder::User);
                let author = if is_user { project.owner } else { random_key() };
                let messages = Messages::new(Arc::clone(&plan.directory), author, project.id, is_user)
                    .with_guests(guests(plan, flood));
                let attacker = Attacker { plan, flood, kind, site: SiteId(site as u16), stolen, messages };
                let here = targets()
                    .filter(|server| server.site == site)
                    .map(|server| &plan.directory.servers[&server.id]);
                Ok(attacker.flood(here.collect(), clock, from + span).await)
            })
        };
        let bytes: u64 = try_join_all((0..plan.setup.sites()).map(attack)).await?.into_iter().sum();
        let rate = bytes as f64 / 1e6 / seconds(span) / targets().count().max(1) as f64;
        let (from, until) = (seconds(from), seconds(from + span));
        remarks.push(format!(
            "from {from:.0} to {until:.0} s, the flood sent each server {rate:.1} MB/s of {kind}"
        ));
    }
    Ok(remarks)
}

fn guests(plan: &Plan, flood: &Flood) -> impl Iterator<Item = SecretKey> {
    (1..=flood.guests).map(|number| plan.setup.key("flooder", number))
}

fn project_at(plan: &Plan, site: usize) -> Result<Project> {
    let mut project = Project::empty(&plan.setup, &plan.directory, format!("flood{site}"), site)?;
    project.owner = plan.setup.key("flooder", 0);
    project.id = ProjectId::new(project.ring, &project.name, &project.owner.public(), 0);
    Ok(project)
}

impl Attacker {
    /// Returns how many bytes the connections took. That includes what the kernel's buffers hold.
    async fn flood(mut self, servers: Vec<&'static Server>, clock: Clock, until: i64) -> u64 {
        let target = |server| Target { server, rate: RateLimit::default(), links: VecDeque::new() };
        let (mut targets, mut sent) = (Vec::from_iter(servers.into_iter().map(target)), 0);
        while clock.now() < until {
            let (now, mut is_idle) = (Instant(duration(clock.now())), true);
            for target in targets.iter_mut().filter(|target| target.rate.is_open(now)) {
                let Some(bytes) = self.write(target) else { continue };
                let cost = if self.kind == FloodKind::Handshakes { HANDSHAKE_BYTES } else { bytes };
                target.rate.spend(now, cost as u64, (self.flood.megabytes_s * 1e6).ceil() as u64);
                (sent, is_idle) = (sent + bytes, false);
            }
            if is_idle {
                tokio::time::sleep(Duration::from_millis(1)).await
            } else {
                tokio::task::yield_now().await
            }
        }
        let unsent = targets.iter().flat_map(|target| &target.links).map(|it| it.link.backlog()).sum();
        sent.saturating_sub(unsent) as u64
    }

    /// Writes to the next connection that has no backlog, and returns the number of bytes. `None` if all have a
    /// backlog.
    fn write(&mut self, target: &mut Target) -> Option<usize> {
        let wanted = if self.stolen.is_some() { 1 } else { self.flood.connections };
        if self.kind == FloodKind::Handshakes || target.links.len() < wanted {
            target.links.push_front(self.connect(target.server));
            target.links.truncate(CONNECTIONS_LEFT_OPEN.max(wanted));
        }
        let is_used_up = |it: &Connection| self.kind == FloodKind::UnfinishedFrames && it.writes > 0;
        let next = target.links.iter().position(|it| it.link.backlog() == 0 && !is_used_up(it))?;
        let bytes = self.bytes(target, next);
        target.links[next].writes += 1;
        let size = bytes.len();
        target.links[next].link.send_frame(Frame::raw(bytes));
        if self.kind != FloodKind::Handshakes {
            target.links.rotate_left(next + 1);
        }
        Some(size)
    }

    fn connect(&mut self, to: &Server) -> Connection {
        let (setup, cluster) = (&self.plan.setup, self.plan.directory.cluster);
        let endpoint = match self.stolen {
            Some(server) => Endpoint::server(
                cluster,
                &server.identity(setup),
                &Server { site: self.site, ..server.record(setup) },
            ),
            None => Endpoint::client(cluster, &random_key(), self.site),
        };
        let endpoint = endpoint.without_stamps();
        let (delegation, link) =
            (self.messages.delegation(&endpoint.key()), endpoint.link(to, Lane::Votes, drop));
        if self.flood.by == Flooder::User {
            link.send(&self.messages.introduction(delegation));
        }
        link.warm();
        Connection { link, delegation, writes: 0 }
    }

    fn bytes(&mut self, target: &Target, link: usize) -> Vec<u8> {
        let (delegation, me) =
            (target.links[link].delegation, self.stolen.map_or(ServerId(0), |server| server.id));
        if self.kind == FloodKind::UnfinishedFrames {
            let takes_large = self.stolen.is_some() || target.server.role == Role::Primary;
            let length = if takes_large { FRAME_BYTES } else { SECONDARY_FRAME_BYTES };
            // Most frames stop early. Those on the first and every eighth connection stop one byte short of the
            // end.
            let sent = if target.links.len() % 8 == 1 { length - 1 } else { length / 400 };
            return [&(length as u32).to_le_bytes()[..], &vec![0; sent]].concat();
        }
        let mut bytes = framed(&self.messages.next(self.kind, delegation, me));
        while bytes.len() < WRITE_BYTES && self.kind != FloodKind::Handshakes {
            bytes.extend(framed(&self.messages.next(self.kind, delegation, me)));
        }
        bytes
    }
}

fn framed(message: &Message) -> Vec<u8> {
    let body = encode(message);
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}
