//! The emulated wide-area network between the sites, in each form that `--wan` offers, and an echo that measures
//! it.

mod builtin;
mod command;
mod echo;
mod namespace;
mod netem;
mod packets;
pub mod plain;
mod queues;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use tokio::sync::oneshot;

pub use builtin::{Builtin, ServerLinks};
pub use echo::echoes;
pub use namespace::enter;
pub use queues::{Queues, QueuesFile};

use crate::clock::Clock;
use crate::cores::CpuAccount;
use crate::formats::run_info::{RunInfo, Shaping};
use crate::plan::{Links, Node, Plan, Wan};
use namespace::Namespace;
use namespace::Namespaces;
use netem::Netem;
use packets::Shaper;

/// A process has one plan, and so at most one set of namespaces, which last until the process ends.
static NAMESPACES: OnceLock<Namespaces> = OnceLock::new();

/// The part of the wide area that lives in the lab's own process.
pub enum WideArea {
    /// The links are shaped already, or the servers delay them with no help from here.
    Elsewhere,
    Builtin(QueuesFile),
    Netem(Netem<'static>),
    Packets {
        shaper: Shaper,
        before_the_run: Option<Shaping>,
        during_the_run: Option<Shaping>,
    },
}

impl WideArea {
    pub fn of(plan: &Plan) -> Result<Self> {
        let (setup, links) = (&plan.setup, Links::of(&plan.setup));
        if setup.has_stamps() {
            keel_net::stamp_frames();
        }
        Ok(match setup.wan {
            Wan::Builtin if setup.workload.has_limits() => Self::Builtin(QueuesFile::new(plan)?),
            Wan::Builtin | Wan::None => Self::Elsewhere,
            Wan::Netem => Self::Netem(Netem::shaped(namespaces(plan)?, &setup.topology, links)?),
            Wan::Packets => Self::Packets {
                shaper: Shaper::start(namespaces(plan)?, &setup.topology, &links, setup.rng("loss", 0))?,
                before_the_run: None,
                during_the_run: None,
            },
        })
    }

    /// The file in which the servers of `--wan builtin` share the limited links.
    pub fn queues(&self) -> Option<PathBuf> {
        if let Self::Builtin(file) = self { Some(file.path()) } else { None }
    }

    /// Makes the `degrade` faults take effect by this clock, and records what the shaper does in the measured run.
    pub async fn follow(&mut self, plan: &Plan, clock: Clock) -> Result<()> {
        match self {
            Self::Elsewhere | Self::Builtin(_) => {}
            Self::Netem(netem) => netem.follow(clock).await?,
            Self::Packets { shaper, before_the_run, during_the_run } => {
                shaper.follow(clock);
                clock.reach(0).await;
                *before_the_run = Some(shaper.take_figures(|link| plan.link_name(link))?);
                clock.reach(plan.duration_us()).await;
                *during_the_run = Some(shaper.take_figures(|link| plan.link_name(link))?);
            }
        }
        Ok(())
    }

    pub fn account(&self, info: &mut RunInfo) {
        let Self::Packets { before_the_run, during_the_run, .. } = self else { return };
        let earlier_lag = before_the_run.as_ref().and_then(Shaping::fell_behind);
        info.remarks.extend(earlier_lag.map(|how| format!("before the measured run, {how}")));
        info.void.extend(during_the_run.as_ref().and_then(Shaping::fell_behind));
        info.shaping.clone_from(during_the_run);
    }

    /// What the shaper did since it started, for a command that has no measured run.
    pub fn shaping_so_far(&self, plan: &Plan) -> Result<Option<Shaping>> {
        let Self::Packets { shaper, .. } = self else { return Ok(None) };
        shaper.take_figures(|link| plan.link_name(link)).map(Some)
    }
}

fn namespaces(plan: &Plan) -> Result<&'static Namespaces> {
    let sites = (0..plan.setup.sites()).map(Node::site);
    let nodes: BTreeSet<Node> =
        sites.chain(plan.servers.iter().map(|server| server.node(&plan.setup))).collect();
    let made = nodes.into_iter().map(|node| Ok((node, Namespace::new()?))).collect::<Result<_>>();
    let made = made.with_context(|| {
        format!("--wan {} needs root, ip and network namespaces; --wan builtin needs none", plan.setup.wan)
    })?;
    Ok(NAMESPACES.get_or_init(|| made))
}

/// The network namespace of a host, if the run has any.
pub fn namespace(node: Node) -> Option<PathBuf> {
    NAMESPACES.get().map(|namespaces| namespaces[&node].path())
}

/// Moves this thread into the host's network namespace, so that the sockets which it opens from now on are there.
pub fn enter_node(node: Node) -> Result<()> {
    namespace(node).as_deref().map_or(Ok(()), enter)
}

/// Starts `work` at once, on a thread and a runtime of its own whose sockets are at this site.
pub fn at_site<T, W, F>(plan: &Plan, site: usize, work: W) -> impl Future<Output = Result<T>> + use<T, W, F>
where
    T: Send + 'static,
    W: FnOnce() -> F + Send + 'static,
    F: Future<Output = Result<T>>,
{
    at_node(plan, Node::site(site), work)
}

fn at_node<T, W, F>(plan: &Plan, node: Node, work: W) -> impl Future<Output = Result<T>> + use<T, W, F>
where
    T: Send + 'static,
    W: FnOnce() -> F + Send + 'static,
    F: Future<Output = Result<T>>,
{
    let (done, outcome) = oneshot::channel();
    let run = move || {
        let _cpu_account = CpuAccount::this_thread(node.site);
        enter_node(node)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async { work().await })
    };
    let thread = std::thread::Builder::new().name(plan.site_name(node.site).into());
    let started = thread.spawn(move || drop(done.send(run())));
    async move {
        started.context("cannot start a thread")?;
        outcome.await.context("a thread of the lab panicked")?
    }
}
