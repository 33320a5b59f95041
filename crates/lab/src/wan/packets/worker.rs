//! One site's thread: it moves packets between the TUN devices of the site's hosts and the site's [`Site`].

use std::collections::BTreeMap;
use std::io::{ErrorKind, IoSlice};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use tun_rs::SyncDevice;

use super::buffers::Buffers;
use super::burst::Burst;
use super::lateness::Lateness;
use super::site::{Output, Site, Transit};
use crate::clock::Clock;
use crate::plan::{BEFORE_THE_RUN, Node};
use crate::wan::command;

/// Other sites hand packets over without waking the thread, since those packets are not due for a whole
/// one-way delay. The thread looks for them at least this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(1);

/// A busy thread starts a round at most this often, so that a wake-up serves many packets.
const SHORTEST_ROUND: Duration = Duration::from_micros(250);

/// The most reads from one device in a round, so that one host's flood does not keep other packets waiting.
const READS_PER_ROUND: usize = 256;

/// What all the threads of a shaper have in common.
pub struct Shared {
    pub started: Instant,
    /// The run's clock. No fault is in force until it is set.
    pub clock: OnceLock<Clock>,
    pub is_stopping: AtomicBool,
    /// The channel to each site's thread.
    pub inboxes: Vec<Sender<(Duration, Transit)>>,
}

/// The part of a thread's state that the lab reads. The thread holds the lock during each round.
pub struct State {
    pub site: Site,
    pub lateness: Lateness,
    pub failure: Option<anyhow::Error>,
}

pub struct Worker {
    pub shared: Arc<Shared>,
    pub inbox: Receiver<(Duration, Transit)>,
    pub devices: BTreeMap<Node, Device>,
    pub buffers: Buffers,
}

pub struct Device {
    pub tun: SyncDevice,
    /// When the device was last known to have no packet waiting.
    pub empty_at: Duration,
}

impl Worker {
    pub fn run(mut self, state: &Mutex<State>) {
        // The shaper emulates wires, which never wait for a core, so it asks for real-time priority. If that is
        // refused, the shaper runs without it, and its lateness shows whether that mattered.
        command::run(&format!("chrt --fifo --pid 1 {}", rustix::thread::gettid().as_raw_pid())).ok();
        if let Err(failure) = self.run_until_stopped(state) {
            state.lock().failure = Some(failure);
        }
    }

    fn run_until_stopped(&mut self, state: &Mutex<State>) -> Result<()> {
        let (mut header, mut deadline) = (Vec::new(), Duration::ZERO);
        while !self.shared.is_stopping.load(Ordering::Relaxed) {
            let idle = self.wait_for_packets(deadline)?;
            self.devices.values_mut().for_each(|device| device.empty_at += idle);
            let began = self.now();
            let mut state = state.lock();
            self.read(&mut state.site)?;
            self.inbox.try_iter().for_each(|(at, transit)| state.site.accept(at, transit));
            self.forward(&mut state, &mut header)?;
            deadline = state.site.deadline().unwrap_or(Duration::MAX).min(began + LONGEST_SLEEP);
            drop(state);
            thread::sleep((began + SHORTEST_ROUND).saturating_sub(self.now()));
        }
        Ok(())
    }

    /// Waits for a packet or the deadline, and returns how long no device had a packet. Time past the deadline
    /// does not count, since it was spent waiting for a core.
    fn wait_for_packets(&self, deadline: Duration) -> Result<Duration> {
        let began = self.now();
        let mut devices: Vec<_> =
            self.devices.values().map(|device| PollFd::new(&device.tun, PollFlags::IN)).collect();
        match poll(&mut devices, Some(&deadline.saturating_sub(began).try_into()?)) {
            Ok(_) | Err(Errno::INTR) => Ok(self.now().min(deadline).saturating_sub(began)),
            Err(error) => Err(error).context("cannot wait for packets"),
        }
    }

    fn read(&mut self, site: &mut Site) -> Result<()> {
        for (node, device) in &mut self.devices {
            for _ in 0..READS_PER_ROUND {
                let read = device.tun.recv(self.buffers.room());
                let now = self.shared.started.elapsed();
                if read.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                    device.empty_at = now;
                    break;
                }
                let bytes = self.buffers.take(read.context("cannot read a packet")?);
                if let Some(burst) = Burst::parse(bytes) {
                    site.accept(now, Transit::new(*node, burst, now - device.empty_at));
                }
            }
        }
        Ok(())
    }

    fn forward(&self, state: &mut State, header: &mut Vec<u8>) -> Result<()> {
        let (now, run_us) = (self.now(), self.shared.clock.get().map_or(BEFORE_THE_RUN, Clock::now));
        while let Some(output) = state.site.next(now, run_us) {
            match output {
                // This fails only if that site's thread has ended, which reports its own failure.
                Output::HandOver(at, transit) => {
                    drop(self.shared.inboxes[transit.to.site].send((at, transit)))
                }
                Output::Deliver(due, Transit { burst, to, unread, .. }) => {
                    let Some(device) = self.devices.get(&to) else { continue };
                    state.lateness.count(unread + (self.now() - due), burst.packets().len());
                    let rest = burst.encode(header);
                    let written = device.tun.send_vectored(&[IoSlice::new(header), IoSlice::new(rest)]);
                    written.context("cannot deliver a packet")?;
                }
            }
        }
        Ok(())
    }

    fn now(&self) -> Duration {
        self.shared.started.elapsed()
    }
}
