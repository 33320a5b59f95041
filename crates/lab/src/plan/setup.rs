//! The arguments and the workload of a run. They are kept in the run's folder, so that the run can be resumed.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::formats::hosts::{Host, HostRole};
use crate::formats::topology::Topology;
use crate::formats::workload::Workload;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    pub workload: Workload,
    /// The topology, with `delay_scale` applied.
    pub topology: Topology,
    pub wan: Wan,
    pub sharing: Sharing,
    /// A run on one machine has one host, which takes every role.
    pub hosts: Vec<Host>,
    /// This machine's index in `hosts`.
    pub me: usize,
    /// Server n listens on this port plus n, and each site's echo after the last of them.
    pub first_port: u16,
    /// When the measured run begins, if several machines agreed on that.
    pub start_unix_us: Option<i64>,
    /// For `keel-lab up`: the first project is named `demo`, and has its home here.
    pub demo_site: Option<usize>,
    /// Where the servers' folders are, if not in the run's folder.
    pub data: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Wan {
    /// Delay and rates in user space, with no loss. Needs no root.
    #[default]
    Builtin,
    /// The kernel's TCP in network namespaces, with its packets shaped in user space. Needs root.
    Packets,
    /// Network namespaces, shaped with tc. Needs root and netem.
    Netem,
    /// For links that are shaped already.
    None,
}

/// What the load's users have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Sharing {
    /// Nothing: each user has connections of their own.
    User,
    /// A lab's users share connections and checked certificates, as the contract allows.
    #[default]
    Lab,
    /// A site's labs share checked certificates too, which is more than the contract allows.
    Site,
}

impl Wan {
    pub fn has_namespaces(self) -> bool {
        matches!(self, Self::Packets | Self::Netem)
    }
}

impl Setup {
    /// Refuses a workload whose links the chosen `--wan` cannot emulate.
    pub(super) fn check_wan(&self) -> Result<()> {
        let (wan, is_one_machine) = (self.wan, self.hosts.len() == 1);
        if wan.has_namespaces() {
            ensure!(is_one_machine, "--wan {wan} is for one machine; shape the links, and use --wan none");
            ensure!(self.sites() <= MOST_SITES, "--wan {wan} allows at most {MOST_SITES} sites");
        }
        if wan == Wan::Builtin {
            ensure!(
                !self.workload.has_loss(),
                "--wan builtin cannot lose packets; use --wan packets, or shape the links and use --wan none"
            );
            ensure!(
                is_one_machine || !self.workload.has_limits(),
                "--wan builtin limits rates on one machine only; shape the links, and use --wan none"
            );
        }
        Ok(())
    }

    /// Whether senders stamp their frames for the delay line. That needs one clock, and so one machine.
    pub fn has_stamps(&self) -> bool {
        self.wan == Wan::Builtin && self.hosts.len() == 1
    }

    pub fn sites(&self) -> usize {
        self.topology.sites.len()
    }

    /// The machine for a site's n-th server or lab. A site with no machine for the role uses another site's.
    pub(super) fn machine(&self, site: usize, role: HostRole, nth: usize) -> Result<usize> {
        let able = || (0..self.hosts.len()).filter(|machine| self.hosts[*machine].takes(role));
        let local: Vec<usize> = able().filter(|machine| self.hosts[*machine].site == site).collect();
        let (machines, turn) = if local.is_empty() { (able().collect(), site + nth) } else { (local, nth) };
        let turn = turn.checked_rem(machines.len());
        turn.map(|turn| machines[turn])
            .with_context(|| format!("no machine has the role {} or all", format!("{role:?}").to_lowercase()))
    }
}

impl fmt::Display for Wan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A site's number is one byte of its hosts' addresses.
pub const MOST_SITES: usize = 256;
