//! Measures spread: the time from a save until another site can read it. The save and the read may be made on
//! different machines, so each is recorded as a probe of its own, and they are joined afterwards.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// The serial number of the save in the schedule.
    pub save: u64,
    pub site: String,
    pub sighting: ProbeEvent,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeEvent {
    Saved {
        at_us: i64,
        version: u64,
    },
    /// The first plain read that returned a recent version.
    Read {
        at_us: i64,
        version: u64,
    },
    /// The reader gave up.
    Missed {
        at_us: i64,
    },
}

/// Pairs each read with its save. A read that returned an earlier version, or gave up before the save ended, is
/// left out.
pub fn join(probes: &[Probe]) -> Vec<Spread> {
    let is_save = |probe: &&Probe| matches!(probe.sighting, ProbeEvent::Saved { .. });
    let saves: HashMap<u64, &Probe> =
        probes.iter().filter(is_save).map(|probe| (probe.save, probe)).collect();
    let spread = |read: &Probe| {
        let save = saves.get(&read.save)?;
        let ProbeEvent::Saved { at_us: saved_us, version: saved } = save.sighting else { return None };
        let after_us = match read.sighting {
            ProbeEvent::Read { at_us, version } if version >= saved => Some((at_us - saved_us).max(0)),
            ProbeEvent::Missed { at_us } if at_us > saved_us => None,
            _ => return None,
        };
        Some(Spread { saved_us, from: save.site.clone(), to: read.site.clone(), after_us })
    };
    probes.iter().filter_map(spread).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(read: ProbeEvent) -> Vec<Option<i64>> {
        let halves = [read, ProbeEvent::Saved { at_us: 100, version: 2 }];
        let probes = halves.map(|sighting| Probe { save: 1, site: String::new(), sighting });
        join(&probes).into_iter().map(|spread| spread.after_us).collect()
    }

    #[test]
    fn spread_runs_from_the_end_of_the_save() {
        assert_eq!(after(ProbeEvent::Read { at_us: 130, version: 2 }), [Some(30)]);
        assert_eq!(after(ProbeEvent::Read { at_us: 90, version: 3 }), [Some(0)]);
        assert_eq!(after(ProbeEvent::Read { at_us: 130, version: 1 }), []);
        assert_eq!(after(ProbeEvent::Missed { at_us: 900 }), [None]);
    }
}

/// The time from a save's end until a plain read at another site returned it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spread {
    pub saved_us: i64,
    pub from: String,
    pub to: String,
    /// `None` if no read returned it before the reader gave up.
    pub after_us: Option<i64>,
}
