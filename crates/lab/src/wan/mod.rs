//! The wide area between the sites: delay in user space or in the kernel, and an echo that measures it.

mod builtin;
mod echo;
mod netem;
pub mod plain;

use anyhow::{Context, Result};
use tokio::sync::oneshot;

pub use builtin::{Builtin, Reach};
pub use echo::echoes;
pub use netem::{Namespaces, enter};

use crate::cores::Lodger;
use crate::plan::{Plan, Wan};

/// The network namespace of a site, if the run has any.
pub fn namespace(plan: &Plan, site: usize) -> Option<String> {
    (plan.setup.wan == Wan::Netem).then(|| netem::name(site))
}

/// Starts `work` at once, on a thread and a runtime of its own whose sockets are at this site.
pub fn at_site<T, W, F>(plan: &Plan, site: usize, work: W) -> impl Future<Output = Result<T>> + use<T, W, F>
where
    T: Send + 'static,
    W: FnOnce() -> F + Send + 'static,
    F: Future<Output = Result<T>>,
{
    let (namespace, (done, outcome)) = (namespace(plan, site), oneshot::channel());
    let run = move || {
        let _lodger = Lodger::this_thread(site);
        namespace.as_deref().map_or(Ok(()), enter)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async { work().await })
    };
    let thread = std::thread::Builder::new().name(plan.site_name(site).into());
    let started = thread.spawn(move || drop(done.send(run())));
    async move {
        started.context("cannot start a thread")?;
        outcome.await.context("a thread of the lab panicked")?
    }
}
