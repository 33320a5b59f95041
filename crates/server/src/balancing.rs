//! Runs the [`Balancer`] on a member of the catalog, once there is a policy.
//!
//! The balancer has a thread of its own, since it verifies every ring's certificates, and no vote may wait for
//! that.

use std::sync::Arc;
use std::thread;

use keel_admin::balance::Balancer;
use keel_client::Client;
use keel_proof::{Directory, SecretKey, SiteId, Verifier};
use tokio::runtime;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

/// What the balancer needs from its server.
pub(crate) struct Balancing {
    identity: SecretKey,
    site: SiteId,
    directory: watch::Sender<Arc<Directory>>,
}

impl Balancing {
    pub fn new(identity: SecretKey, site: SiteId, directory: Arc<Directory>) -> Self {
        Self { identity, site, directory: watch::Sender::new(directory) }
    }

    pub fn set_directory(&self, directory: Arc<Directory>) {
        self.directory.send_replace(directory);
    }

    /// Starts the balancer's thread. Call it once, when this server first votes in the catalog.
    pub fn start(&self) {
        let job = run(self.identity.clone(), self.site, self.directory.subscribe());
        let started = runtime::Builder::new_current_thread().enable_all().build().and_then(|runtime| {
            thread::Builder::new().name("balance".into()).spawn(move || runtime.block_on(job))
        });
        if let Err(error) = started {
            tracing::error!("cannot start a thread, so this server will not help to balance: {error}");
        }
    }
}

async fn run(identity: SecretKey, site: SiteId, mut directory: watch::Receiver<Arc<Directory>>) {
    let Ok(first) = directory
        .wait_for(|directory| directory.policy.is_some())
        .await
        .map(|directory| Arc::clone(&directory))
    else {
        return;
    };
    let Some(mut policy) = first.policy.clone() else { return };
    let client = Client::connecting_as(&identity, first, site, Verifier::default());
    let mut balancer = Balancer::new(client.user(identity));
    sleep(balancer.first_wait(&policy)).await;
    loop {
        let began = Instant::now();
        if let Err(error) = balancer.round().await {
            tracing::info!("a round of balancing was cut short, and will be repeated: {error}");
        }
        loop {
            policy = directory.borrow_and_update().policy.clone().unwrap_or(policy);
            // A new policy may have a shorter period.
            tokio::select! {
                () = sleep_until(began + balancer.spacing(&policy)) => break,
                Ok(()) = directory.changed() => {}
            }
        }
    }
}
