//! `--wan packets`: the kernel's own TCP, over links that a shaper in user space delays, limits and makes lossy.
//!
//! Each host is a network namespace whose only way out is a TUN device. Each site has a thread (`worker`), which
//! reads `burst`s of packets from its hosts' devices, passes them through the site's links (`site`), and hands
//! them to the thread of the site that they are for.

mod buffers;
mod burst;
mod lateness;
mod site;
mod worker;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::SeedableRng;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::Namespace;
use super::namespace::Namespaces;
use crate::clock::Clock;
use crate::formats::run_info::Shaping;
use crate::formats::topology::Topology;
use crate::plan::{Link, Links, Node, Rng};
use buffers::Buffers;
use lateness::Lateness;
use site::Site;
use worker::{Device, Shared, State, Worker};

/// The name of the TUN device in each namespace.
const DEVICE: &str = "wan";

/// How many bursts a device holds for the shaper to read. The kernel drops any more, but a shaper that is this far
/// behind has already made its run void by being late.
const DEVICE_QUEUE: u32 = 32_000;

/// The running shaper. Dropping it ends its threads, and removes its devices.
pub struct Shaper {
    shared: Arc<Shared>,
    /// The state of each site's thread.
    states: Vec<Arc<Mutex<State>>>,
    threads: Vec<JoinHandle<()>>,
}

impl Shaper {
    pub fn start(hosts: &Namespaces, topology: &Topology, links: &Links, mut rng: Rng) -> Result<Self> {
        let (inboxes, receivers): (Vec<_>, Vec<_>) = topology.sites.iter().map(|_| mpsc::channel()).unzip();
        let (clock, is_stopping) = Default::default();
        let shared = Arc::new(Shared { started: Instant::now(), clock, is_stopping, inboxes });
        let mut shaper = Self { shared, states: Vec::new(), threads: Vec::new() };
        for (site, inbox) in receivers.into_iter().enumerate() {
            let mut devices = BTreeMap::new();
            for (node, namespace) in hosts.iter().filter(|(node, _)| node.site == site) {
                let tun = attach(*node, namespace, links.table.mtu)
                    .context("--wan packets cannot set up a TUN device; --wan builtin needs none")?;
                devices.insert(*node, Device { tun, empty_at: shaper.shared.started.elapsed() });
            }
            let delay = |to| Duration::from_secs_f64(topology.delay_ms(site, to) / 1e3);
            let delays = (0..topology.sites.len()).map(delay).collect();
            let site = Site::new(site, links.clone(), delays, Rng::from_rng(&mut rng));
            let state = Arc::new(Mutex::new(State { site, lateness: Lateness::default(), failure: None }));
            shaper.states.push(Arc::clone(&state));
            let worker =
                Worker { shared: Arc::clone(&shaper.shared), inbox, devices, buffers: Buffers::new() };
            shaper
                .threads
                .push(thread::Builder::new().name("shaper".into()).spawn(move || worker.run(&state))?);
        }
        Ok(shaper)
    }

    /// Sets the clock by which the `degrade` faults begin and end.
    pub fn follow(&self, clock: Clock) {
        self.shared.clock.get_or_init(|| clock);
    }

    /// What the shaper did since this was last called. An error if one of its threads has failed.
    pub fn take_figures(&self, name: impl Fn(Link) -> String) -> Result<Shaping> {
        let (mut lateness, mut links) = (Lateness::default(), Vec::new());
        for state in &self.states {
            let mut state = state.lock();
            if let Some(failure) = state.failure.take() {
                return Err(failure.context("the shaper stopped"));
            }
            lateness.add(std::mem::take(&mut state.lateness));
            let carried = std::mem::take(&mut state.site.carried);
            links.extend(carried.into_iter().map(|(link, counters)| (name(link), counters)));
        }
        let [late_p50_ms, late_p99_ms, late_max_ms] = [50, 99, 100].map(|rank| lateness.percentile_ms(rank));
        Ok(Shaping { packets: lateness.packets(), late_p50_ms, late_p99_ms, late_max_ms, links })
    }
}

impl Drop for Shaper {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Gives a host its address, and a device through which it reaches all others.
fn attach(node: Node, namespace: &Namespace, mtu: u16) -> Result<SyncDevice> {
    let device = DeviceBuilder::new().name(DEVICE).mtu(mtu).tx_queue_len(DEVICE_QUEUE).offload(true);
    let tun = namespace.inside(|| Ok(device.build_sync()?))?;
    tun.set_nonblocking(true)?;
    namespace.run(&format!("ip address add {}/8 dev {DEVICE}", node.address()))?;
    Ok(tun)
}

#[cfg(test)]
impl Shaper {
    /// Blocks a site's thread while `meanwhile` runs.
    pub fn hold_up(&self, site: usize, meanwhile: impl FnOnce()) {
        let _state = self.states[site].lock();
        meanwhile();
    }
}
